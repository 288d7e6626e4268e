# Bug 835: a page that sent to a removed round never showed the next vote

2027-01-09. In force.

A tester found this by reading. A new round waits until the ballot that is on its way has its outcome. If the bodies had removed the old round while the page was cut off, no server could give one, and the member missed every later vote.

**The fix.** The page waits 30 s. Only one round takes ballots at a time, so the ballot is then in already, or never will be. The next screen says that it got no receipt, and points to the checker.

**The test.** "A ballot for a round that no server has any more" in `web/test/browser/following.test.ts`.

**The cost.** A page that loses its network again within those 30 s does not fetch that receipt.
