# Bug 899: old rules for a zone moved the close

2027-01-10. In force. Fixed in part.

With tzdata 2025b, 20:00 in Casablanca or Vancouver was an hour off, and nothing said so. Debian 13 also lacks old names such as `Asia/Calcutta`, which are the only ones that Chromium offers.

Rules that are built in mend both today, and grow old with the program, while a machine's are updated. So there are three sources, and none is trusted to be the newest:

- The program has 2026f, with the old names. The machine's version is in `tzdata.zi`, and the newer of the two counts.
- If the machine's version is unknown and the two disagree about the time, it is refused until an offset says which is meant.
- The console writes its browser's offset beside the zone, and one that fits no rules here is refused.

**Still possible:** a command on a machine where both are out of date. The review shows each time in UTC too.

Tests: `rules_that_disagree_move_no_time_in_silence`, `rules_of_2026_and_old_names_are_known_whatever_the_machine_has`.

**Still open on 2027-01-10.** If both the machine's rules for a time zone and parmix's own are out of date, the close is an hour off. Expected to fail: `bug_899_*`, whose control gives the machine the new rules.

**Why no fix is possible.** With stale rules, the program gets the same input whether a government has changed the clocks or not, so it gives the same moment for both. What we weighed:

| option | why not |
|---|---|
| Refuse a zone's name once the rules are some months old | Their age says nothing of this zone. Governments have given only days of notice, while most zones go unchanged for decades. Every user of an old release would be refused, and the fresh ones still be wrong. |
| Always ask for the offset | The organiser would copy it from the refusal, or from a machine with the same rules. It is taken already where it is written, and checked against the zone. |
| Fetch the rules | `propose` would depend on a third party, and a change of law after the proposal would still move nothing: the manifest has the moment, and the bodies have signed it. |
