# Bug 703: after an abort, `submit` said that the void ballot stands

2027-01-09. In force.

**How it showed.** A tester of the clients cast a ballot, had the vote aborted and held again, and ran `submit` with the old manifest. It said "the first submission stands". A member who trusts that has no vote in the rerun.

**Cause.** A receipt and a refusal stay true after an abort, and the command asked for nothing else.

**Fix.** After any outcome but a fresh ballot's receipt, it asks T + 1 servers for the round's standing. If the round is aborted or withdrawn it says so, and exits with 5. We ask afterwards and not first, so that casting waits for nothing more.

At first only a saved receipt's answer said so when the servers could not tell. A tester of the fix got the old words on a slow link, and without a quorum. Every answer now says it, and a final standing needs no quorum.

**Test.** `tests/cases/members/bug_703_…`.

**Cost.** A script that submits to an aborted round gets 5, where it got 3 or 0. With a saved receipt and no network, the command takes 3 s more, and says that it cannot tell.
