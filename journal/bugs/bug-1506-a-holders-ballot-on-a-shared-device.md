# Bug 1506: a shared browser offered a giver their holder's ballot

2027-01-10. In force. Fixed.

**Found** by a tester of the page. Release 0.6.0 has it too. A holder's unconfirmed ballot by proxy was offered to its giver as their own, on the same browser.

**Cause.** What the browser keeps was named by the slot, which two people can cast. So the holder was also offered the giver's ballot, each was shown the other's receipt as their own, and either could discard the other's ballot.

**Fix.** It is named by the member whose code was entered, and a proxy's slot lies under its holder. Comparing the ballot's mark for a proxy with the code would have mended only the offer. The same change mends [bug 1507](bug-1507-a-holders-receipts-stay.md).

**Cost.** None for a member's own ballot, whose name is as before. If a body replaces a page of 0.6.0 in mid-vote, a holder's page no longer finds what it had kept for a proxy, and asks the servers.

**Test.** The tester's case, in `tests/cases/pages`.
