# Bug 146: a node took its proxy's quick errors for health

2027-01-06. In force. Fixed.

**How it showed.** A reader of the fix of [bug 27](bug-27-overload-at-the-cutoff.md) suspected it, and a test confirmed it. A full proxy answers 502 or 429 at once. Members were then turned away at the cutoff, and no server had cause to extend it.

**The cause.** The node timed its call to its own public URL, and never looked at the answer.

**The fix.** A 429, or any status from 500 on, counts as a call that failed.

**The test.** `a_proxy_that_turns_a_call_away_at_once_is_behind` fails at the 429 when the fix is taken out.

**The cost.** A proxy that limits one address to under ten requests a second gives its server cause in a calm vote. The shipped `nginx.conf` has no such limit.
