# Bug 142: a long ranked count hid every other outcome on the members' pages

2027-01-06. In force. Fixed.

**How it showed.** A ranked count can take minutes. Until T + 1 servers had its winners, the ballot page and the checker showed no outcome at all, and said that too few servers had answered.
If the count failed, they never showed one. A tester of the clients suspected it, and a test confirmed it.

**The cause.** The pages needed both the summary and the winners before they showed either.

**The fix.** They show the summary, say "Not counted yet" of the ranked election as the public page does, and keep the button for another look.

**Test.** "a ranked count that is not done hides no other outcome" in `web/test/browser/outcome.test.ts` fails without the fix.

**The cost.** None. The page still waits up to 30 s for the winners first.
