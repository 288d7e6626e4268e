# Bug 1360: every region's track held its own copy of the candidates' statements

2027-01-10. In force. Fixed.

**How it showed.** A tester of the limits held a vote of 400 regions, with results by region and 1.5 MB of statements. `preflight` gave 173 MiB. At the seal each node took 1.3 to 3.6 GB. Under a limit of 1 GiB the five nodes died 95 times in 90 s, since each start replays the seal.

**Cause.** `MixTrack::all` gave each track `Form::part`, which is a deep copy of the questions with all their words. A node has several mixes at once: the ledger's, the early one and its own verifier's. A remix made another copy.

**Fix.** The tracks of one kind share one form, and so do their remixes. Local tracks each have their own questions, which add up to one manifest.

A form without words was the other way. It would still take 96 bytes for each option in each track, which is 1.9 GB for 1,000 regions and 20,000 options.

**Siblings.** Encoding and decoding a ballot copied the form too, for each ballot. They now borrow it (`ballot/part.rs`). See also [1362](bug-1362-sizing-the-record-for-each-blob.md).

**Cost.** None. The same vote now peaks at 82 MiB, and has its result 8 s after the cutoff.

**Tests.** `crates/conformance/tests/large_forms.rs` counts the bytes that 400 tracks and their remixes allocate. The tester's case is in `tests/cases/timed`.
