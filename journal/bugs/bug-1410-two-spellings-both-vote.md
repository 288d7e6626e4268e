# Bug 1410: two spellings of one id both voted

2027-01-10. In force. Fixed in part.

**Found** by reading, and shown by a tester: Ann Lee was listed as 01041 and 1041, with "Street" and "St", and got two receipts.

**Cause.** Any differing cell made two such rows two people, and drew only a warning.

**Fix.** They are two people only if they have two names, neither a slip nor a short form of the other, and share neither mailbox nor address. The first form went by names alone, which left [bug 1535](bug-1535-two-names-one-mailbox.md).

**Cost.** A list with such ids and no column of names is refused.

**Tests.** The case `bug_1410_*`.

**Left.** One person with two quite different names, and no address in common, still draws only the warning. Hidden rows and footers that fit the count were not tried.

Such rows are just what two members 01041 and 1041 of one export look like, so only refusing every such pair would end it. That would shut out lists which 0.6.0 takes, with no way out but new ids. A pair at one address under unusual headings was [bug 1696](bug-1696-an-address-under-other-headings.md).
