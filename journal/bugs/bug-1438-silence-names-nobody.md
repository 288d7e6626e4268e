# Bug 1438: silence names nobody

2027-01-10. In force. Open.

**Who found it.** A review of blame.

**How it shows.** A server that stays silent, withholds or censors is outlasted, but never named. No fix is possible.

Nor is the author of a false offer that misses the board.

**Cause.** Silence leaves no evidence. It looks the same as a failed link, so any rule that named a silent server would let liars have an honest one named.

**Left to try.** Nothing.

Expected to fail: `bug_1438_*`.
