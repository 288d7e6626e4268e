# Bug 153: the ballot page and the checker are over 150 KB

2027-01-10. Replaced: the target is withdrawn, since no user had asked for it. The pages are now held to 100 KB compressed, in `web/test/unit/build.test.ts`. The old target left the ballot page 9 compressed bytes, which blocked every mend of it.

**How it showed.** A test once held each page to 150 KB. When the pages grew, it was changed to 175 KB, or 62 KB compressed. A reviewer of the tests found that. No promise rests on the size.

**What was tried.** Laying out the words by language, and moving the checker's styles out of the ballot page, saved about a kilobyte, which later fixes took. The ballot page has 173 KB: 43 are words,
and about 60 are the libraries for the curve, the hashes and the QR code. It would just fit without French, which is 23 KB. Packing the words would need a newer browser than the pages ask for, and nobody could read them in the file.

A smaller QR encoder has since paid for [more words](../what-a-page-knows.md), and left the ballot page at 167 KB.

[Following a register](../one-page-for-a-register.md) took it to 181 KB, over the limit in force. The limit stayed. Joining each list of words into one string, shortening the names that end in `Ms`,
and emptying error texts that no member sees brought it to 174 KB, or 61.9 KB compressed. Shortening every camel-case name would save 5 KB more, but would need a list of all the browser's own.

**Test.** `known_issue_153` in `web/test/unit/build.test.ts` keeps the old limit, beside the limits in force.
