# Bug 40: remixes come a few at a time

2027-01-06. In force. Fixed in part.

**How it showed.** A reviewer of the mix found that if the one honest holder of three liars' blobs never returns, the remixes took more than the two waits that are promised: 17 took four. A real wait is eleven minutes.

**Cause.** Only the holder names all that it owed. Other servers name only what they are downloading, and a mirror asked for two blobs at a time.

**Fix.** While one of a mirror's downloads is overdue, each track has a turn of its own (`server/node/turns.rs`).

**Test.** `tests/cases/timed/bug_40_a_lost_machine_costs_two_waits_at_most.py`, and a test of the turns with paused time.

**Cost.** On a link so slow that a blob takes a minute, a mirror asks for one blob of every track at once.

**Still open.** Liars who hold several lost blobs of one track can serve each in the tenth minute, and each time the wait begins anew.
`known_issue_40_liars_who_serve_each_lost_blob_at_the_last_moment_cost_two_waits_at_most` shows that for one server. A loss beyond 32 tracks, or 64 MiB for each server, takes one more wait for each such part.
Two more tests named `known_issue_40` show a third wait: with 65 tracks, and with three blobs and the limit of bytes scaled down to one of them. With 64 tracks, or two such blobs, two waits are enough.

Two fixes were considered, and neither was built. One keeps a track's clock running from blob to blob, and the other pursues all of a track's blobs at once. Both undo the argument that T faults alone cause no remix,
which needs each blob to have had five minutes ahead of all else on the link. With either, liars who name many blobs could make a thin link look like a loss.

**Why no rule keeps both promises.** Liars can serve exactly as a sound holder on a thin link would, whatever a server asks for and in whatever order. Take the thinnest link that the limits allow for, 16 Mbit/s,
and eight servers that ask one holder. Each gets a blob of 25 MB in 100 s, so two dozen take 40 minutes. A server that consented within two waits would therefore also consent with only T faults,
and a needless remix leaks twice. We keep the promise that T faults cause none. A shorter wait for each further blob would bring the time down, but not to two waits, and was not built.
