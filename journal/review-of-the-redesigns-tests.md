# The tests that changed with the three redesigns

2027-01-10. In force.

A model reader who wrote none of it compared the tests, cases, models, judges and CI of 0.5.0 with those at `15a87d17`. It only read, so no repair below has been tried. It did not read the mutations, nor every new unit test.

Most successors are as strict, and what was deleted tested the ladder, the roll call, copies of a desk, or votes that cross registers. CI runs every suite that it ran, and fails on a failed job or an empty stage.

## What became looser

| where | how | repair |
|---|---|---|
| the checker's limit on the seal | One server that turns anybody away raises it from 1 s to 17 s | Count busy servers with the faulty ones, and require more than the round can spare |
| both judges | A node that was killed before the close earns a calm, which servers do not give it | A calm only for pauses, cuts, and outages of too many nodes |
| the simulation's owed ballots | It takes the last moment from the code under test | Hold that against the watch's own |
| `models/Closing.*` | Runs with an extension by hand stop once the ballot is counted, and outages are shorter | Endless outages after an extension by hand, and the old allowance |
| `attacks/outage.rs` | The cutoff may be as early as the nodes' return | Require a period more |
| `closing/allowance.rs` | Nothing bounds the grace of three words and no ballot | One test |
| `guides/desks.rs` | A race passes if nothing was sent, or if its loser crashes | Require the exit codes again |
| the case of 882 | It holds for no letters | Count them |
| the stage `seeds` | A hang never ends | The limit that other jobs have |

## Limits, and not mends

Three expected failures would still fail as they stood: two members whom no server has heard (682), the abort of a round whose board is lost (799), and the opening after every node is restored late (848). Their successors ask for less, and the documents state each limit.

## A second reading

Another model reader checked the repairs, and all that changed after them. Seven of the nine were repaired. The race of two desk commands took any exit code with any state, and now pairs them. A hung job of `seeds` still has no limit.
The case of bug 684 could pass with no caller dropped, and now asserts that some were.

One change came after that reading. The race's test wanted both commands to have sent a change. Since the desk says truly that a request was not begun, the second sends nothing while the first one's serial number is not on the board. The test now asks it of the first, as the first reader had proposed.
