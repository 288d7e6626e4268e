# Bug 34: a ranked question outgrew a node's memory

2027-01-06. In force. Fixed.

**How it showed.** With 2.4 million ranked ballots every node held 1,207 to 1,363 MiB on a budget of 1,024, and eight strangers' BLT downloads added 375.
Reviewers of the mix and of the result, and a tester of scale, found it.

**Cause.** Each distinct ranking was a heap allocation in a map, about 100 bytes. A node kept the map for each track and for the total, beside its JSON, and all that twice with comments apart.
Each reader of a BLT file got a whole copy. `expected_peak` counted none of it.

**Fix.** `protocol/rankings.rs` packs a ranking into two bytes more than it has options, and clones share those bytes. The later results share the first one's.
`result.json` and the BLT files are made from that as they are sent, a few kilobytes at a time. The Meek count packs its paths in the same way, with the same arithmetic. `expected_peak` counts the rankings at their worst.

Keeping the files on disk was proposed. Making them as they are sent needs no room on a disk that may be full, and no check of what is read back.

**Test.** `tests/cases/timed/bug_34_rankings_fit_in_a_nodes_memory.py`, and `conformance/tests/result_text.rs` for the chunks. A property test holds the packed form to a map.
`bench/ranked_round.py` plays the round that showed it. With 120,000 members, in one run each, the largest server went from 223 to 194 MiB, and the witnesses from 134 and 108 to 78 and 77. With 480,000 they held 332 and 113.

**Cost.** Memory still grows with the distinct rankings: at most 17 bytes a ballot for 15 candidates, twice with results by constituency. So `preflight` asks for more memory for a ranked vote, and refuses
a budget that many ranked questions would pass. Each download of a ranked result costs the node the time to format it.

**At full size,** in one run of `bench/ranked_round.py` on `30089d59` with no mirrors, all 2.4 million ballots were counted. Servers held 565 to 605 MiB, and witnesses 244 and 251.
