# Bug 625: the checker denied a ballot that counted, and called that final

2027-01-09. In force.

Testers of the members' pages and of the results each got "The box holds no ballot with this number. Voting has closed, so this is final", for a member whose ballot counted. The answer was true of another vote, which it did not name.

**The causes.** A look-up used the round of the last drawing of the screen, so a checker that stayed open never saw the next vote. A checker that loaded with no network kept the round for which it was built.
And "the latest" was the last one proposed, where an urgent vote is proposed later and held first. The audit page and the public list had that mistake too.

**The fix.** Each look-up reads [the agenda](../one-rule-for-which-vote-is-meant.md) anew, from servers that have caught up. If too few answer, it says so, and asks no round. An answer of "no ballot" names its vote, and says how to choose another.
In a vote that was called off, the answer says that, and not that the ballot is in the box.

A saved receipt does not name its round. The checker now tries its certificate against the id of each round that has opened, which needs no manifest, and judges it in the one that fits.
A tested ballot of an unknown round accused the ballot page even when no server had answered. That is now "Too few servers answered".

**The tests.** `web/test/unit/agenda.test.ts`, "the checker looks in the vote that opened last" in `web/test/browser/following.test.ts`, and `tests/cases/pages/bug_625_*` on real nodes.

**The cost.** T + 1 more requests for each look-up. With no network, a saved receipt may wait 5 s for its verdict.
