# Bug 121: the checker stopped asking honest servers

2027-01-06. In force. Fixed.

**How it showed.** In Chromium, after about 15 look-ups on one page, every voter number without a ballot got "Too few servers answered". A tester of the clients found it.

**The cause.** The fix of [bug 26](bug-26-compressed-answer.md). A look-up cancels its other requests at the first receipt, and an answer that had begun then counted as one that never ends. Five of those
ban a server.

**The fix.** An answer that has begun gets two more seconds to end before it is broken off.

**Test.** "a server whose answers are no longer wanted once they have begun is still asked", in `web/test/unit/request.test.ts`, failed before the fix.

**The cost.** A liar whose answer never ends delays each of the audit page's surveys by two seconds, five times at most.
