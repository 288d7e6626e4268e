# Bug 44: slow phones never got the result, and the public page offered a record too early

2027-01-06. In force. Fixed.

A reviewer of the pages held rounds with 200 constituencies. At 1.6 Mbit/s the checker said "Too few servers answered". And the public page took a result of the answers and the
local questions for the whole one.

**Cause.** The page read `/v1/status`, 242 KB with that many batches, from up to nine servers within 5 s. The public page looked only at the last of a result's tracks.

**Fix.** The pages read `/v1/overview`, which has the same fields in 500 bytes, and wait 30 s for the summary ([bug 26](bug-26-compressed-answer.md)). A result awaits the comments if it has
answers and no comments.

**Tests.** "a slow phone gets the result of two hundred constituencies" in `web/test/browser/outcome.test.ts`, and `web/test/unit/result.test.ts`. The reviewer's
real round of 200 constituencies, at 1.6 Mbit/s, now passes.

**Cost.** The news may be a second older, or ten behind a cache.
