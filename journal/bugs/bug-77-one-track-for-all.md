# Bug 77: `verify --known` gave one track's figure

2027-01-06. In force. Fixed.

**How it showed.** It gave the worst-hidden sender 4 bits where one had 1.6, and refused a true set from two constituencies. Found by a tester of the
clients.

**Cause.** It took the track of the file's first line.

**Fix.** Each line goes to the track of its output. Every track is reported by name, the worst first. A submission may be known once in each of its
tracks.

**Test.** `a_known_set_gives_the_worst_hidden_sender_of_any_track` in `cli/tests/verify.rs`. It fails without the fix, and the case that first showed
the bug now passes.

**Cost.** `Record::anonymity` returns a list. In the JSON, `known` is the worst track, and `known_by_track` has all.
