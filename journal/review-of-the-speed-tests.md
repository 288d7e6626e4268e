# Which of today's changed tests are weaker

2027-01-10. In force. A model that wrote none of them read every changed or removed line of the integration tests, simulations, cases, checker, and the web's and verifier's tests,
and the unit tests that were removed. It ran only the crypto crate's. What is not named here is as strict as before, or stricter.

## Weaker, with no change of design behind it

| where | what is lost | remedy |
|---|---|---|
| `crypto/tests/suite/shuffle.rs` | The verifier of versions 3 and 4 met no proof of four to seven blocks | Mended: `old_proofs_are_accepted_with_each_number_of_blocks` |
| `tests/cases/rig/{cluster,life}.py` | `start` waits up to 20 s for the registers, and `open_round` and `await_standing` up to 5 s for the slowest node. So most cases no longer meet a node that starts or lags, which is how bug 1010 was found. Four keep `start_port` | Open: a case that gives each command to such a node. It must hold the node in that state, or it would depend on luck |
| case 626 | A phone may take 35 s to show an abort, where it had 5 | Mended: it has 5 s again, and is opened once every node has the abort |
| cases 639, 806 | A page may take 183 s and 66 s, where it had 3 and 6. Neither promise is about time | None |
| case 803, of restored servers | It no longer compares `preflight` with `/readyz` for a series. 781 does for a register | Mended: once the node is ready, `preflight` must pass and show the series as approved. No lasting unready state is left to compare |
| `client/tests/policy/promises.rs` | Its hedges are still 300 to 1,000 ms, and a page now hedges from 100. It also allows a grace on top of 1,000, which the specification does not | Mended: it draws from 100, and caps the sum |
| `board/src/engine/vote_log.rs` | No successor asserts that a failed sync cuts the file back | Mended: `a_failed_write_or_sync_cuts_off_only_its_own_record` |
| `core/tests/closing/{rations,submissions,words}.rs` | They take the quotas from the code, so none pins them. They, `core/tests/register` and the lab's simulations never propose over 1 MiB | One close with blocks of 4 MiB |

## Weaker, because the promise changed

| where | before | now |
|---|---|---|
| `lab/tests/simulation/cases/missing.rs` | A silent member holds the seal for a minute, tried with ten | 4.5 minutes, tried with five |
| `core/tests/closing/missing.rs` | A silent group holds nothing if as many get through | It holds the seal. The new cut of three in ten is watched for 5 s, and seven in ten for 40 |
| `board/src/simulation/latency.rs` | 44 blocks in 10 s, and a wait of 400 ms | 100 blocks, and 250 ms |
| `client/tests/policy/promises.rs` | T + 1 servers are asked after one hedge | So in a third of the runs. The others add a grace, or wait T hedges |
| `web/test/unit/timing.test.ts` | A server that is silent for 275 ms causes no hedge | It must say that it holds the ballot |
| `web/test/browser/generator.test.ts` | The lab is compared with Chromium beside the servers, for 350 ms at least | Behind a delay of 300 ms, for 250 at least. So no real browser is compared at the hedge of 100 ms |

Ten cases and the federated checker have longer windows for their set-up. None of those bounds an assertion.

## The vote log

No way was found for a vote to leave before it is durable. This is by reading.

| suspicion | why not |
|---|---|
| A message passes the outbox | All three of the engine's channels go through it, a leader's block follows its vote, and certificates are learned behind it |
| A sync finds no changes, since the writer has just taken them | It then waits for the number that the writer took with them |
| A killed process leaves a record in the page cache, and the next sends its votes again | `renew_journal` copies and syncs the log before it is read. The simulation has only power cuts, so it does not show this |
| A vote to finalize passes its block | `hold` waits for the block's sync, and the store names a block only after that |
| A sync succeeds after one that failed | `append` consumes the log, and the outbox never moves again |

Damage to the *last* record looks like a torn write, so a synced vote in it is forgotten without a warning. Only the comparison with peers at the start can notice that.
