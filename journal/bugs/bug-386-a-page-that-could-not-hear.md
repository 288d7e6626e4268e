# Bug 386: a page that could not hear promised the next vote

2027-01-08. In force.

Between a meeting's votes, the page says "If the chair calls another vote, it appears here by itself." It went on saying so
when it reached no server. A member whose Wi-Fi had failed would wait through the next vote with no sign of trouble.
The page knew, in `Watch.isCurrent`, but told the member only on its first load.

That sentence now belongs to the code that follows the register. Once a page in view has not been current for over 3 s,
it gives way to the usual warning of no connection. That needed no new words, and 80 compressed bytes.
`web/test/browser/absence.test.ts` tests it on real nodes. The fault was found by reading.

An answer counts for 30 s, so the warning can be 34 s late, which is longer than the shortest vote.
