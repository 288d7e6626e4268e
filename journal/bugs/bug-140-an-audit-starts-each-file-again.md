# Bug 140: the audit page began a file again after every pause or break

2027-01-06. In force. Fixed.

**How it showed.** When the reader's connection paused for a few seconds, the page threw away what it had of each file. If connections kept breaking off, as a crowded node's do, a long file
never arrived. A tester of the clients suspected it, and tests confirmed both.

**The cause.** Of two silent downloads the page kept the newer, however far the older had come. And it never asked for the rest of a file.

**The fix.** The download that is furthest stays open while it is silent. If the roll or a blob breaks off, the page asks the same node for the rest, for as long as each try brings 16 KB.
One node still answers for all of a file's bytes.

**Tests.** `a_thin_or_pausing_link_is_kept_full_and_little_comes_twice` in `crates/download`, and "a blob that breaks off goes on where it was" in `web/test/unit/transfers.test.ts` fail without the fix.

**Firefox** reports no error when a connection is closed in the middle of an answer, so there the page took the part for the whole and never asked for the rest. A tester of the fix found it.
An answer that is shorter than its `Content-Range` or `Content-Length` now counts as broken off. The two tests of "a blob that ends with no error" failed before that.

**The cost.** A liar that stalls near a file's end keeps one connection and one partial copy in memory, until an honest node's copy passes it.

For a while the result was exempt from that check, which was [bug 176](bug-176-a-result-that-breaks-off.md).
