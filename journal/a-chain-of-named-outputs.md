# A chain of named outputs

2027-01-10. Replaced by [a-chain-of-pledges](a-chain-of-pledges.md), and never built. It follows [a-meetings-timeline](a-meetings-timeline.md). The aim of 1.5 s for a meeting is missed.

## Where a meeting waits

15,000 ballots, two-core servers 40 ms apart, the busiest cut off, on a host with IFMA. One run, with the old proof and shares, and `bench/timeline.py`. It was verified 2.66 s after the cutoff. The 3.9 s before were on slower cores.

    parmix-lab workload vote --meeting --window-s 3 --closing-s 2 --faults cut-busiest --seed 1 --node-round-trip-ms 40 --server-cores 2,2,2,2,2,2,2,2,2
    # then set "clients" to "library" in round.json

| ms | |
|---|---|
| 100 | the seal |
| 125 | the coin |
| 625 | step 0: 267 until its offer, 120 to the end of its checks, and 238 until it is accepted. That is about 100 more than at later steps, probably for the silent server's turn to lead |
| 3 × 310 | each later step: 20 for the news, 90 for the download, 45 for the check, and 145 until the vouches are final |
| 235 | the shares, until they are final |
| 410 | combining 138, its offer 95, the check 30, and the vouches 145 |
| 235 | the auditor |

The servers were 11% busy. Later proofs are already made in advance, so a faster proof shortens only step 0. **The wait is thirteen blocks in a row.** What waits needlessly is small, and no part of it gains alone:

- A download from a new peer takes 88 ms and a second one 44, so half of it is the connection. But the check also waits for the offer to be final, which comes 10 ms later than the blob. Warm connections *and* checks of offers that are not final would save about 75 ms a step.
- Combining waits 65 ms for shares that are here to become final.

Together that is 0.4 s, and with the new proof and shares about 2.1 s are left, by estimate. The second needs jobs that run on a state which is not final, and the chain would replace it. So we built neither.

## The design

A server *names* its output on the board as soon as it has permuted, and proves afterwards. The next server may release its own output once that name is final. A step then takes one block and no check, about 130 ms, and the four proofs and their checks overlap.
By estimate the four steps take 0.8 s in place of 1.55, and the round about 1.5 s with warm connections.

[Its model](patches/named-outputs-model.patch) has one phase of one batch. With two liars of five servers, its four invariants hold in all 670,116 states. With one liar of three, every run ends in a decryption. Timeouts may be wrong at any time.
Each rule has a configuration that leaves it out, and TLC finds the break:

| rule | without it |
|---|---|
| Only a final name makes an input | a slot gets two inputs |
| When a step is discarded, each later step gets a new slot. The step itself keeps its own, since its input stays | a slot gets two inputs |
| A discarded step is never accepted, even if its proof is true and its input still the accepted one | a slot gets two inputs |
| A step is accepted only if its input is the accepted output before it | an honest proof over a false input is decrypted |
| The named steps have distinct authors | liars alone shuffle |
| A share that is made ahead leaves only after the last step is accepted | a false batch is decrypted |
| It leaves only for the very batch that was accepted | the same |
| T + 1 servers can abandon a named step | a liar who never proves stalls for ever |
| A discarded step does not bar its author | honest servers run out |
| A server that was abandoned names nothing more for that batch, and offers whole steps as today | slot numbers have no bound |

The third and the last came from writing the model. The last bounds a step's slots by the number of servers, and means that a wrong timeout costs only the overlap. So today's rules stay, as the fallback.

**The model leaves out** forks, where the journal of releases is the defence as it is today; the second phase, which must wait for acceptance; blame; and a lone batch without a coin. A liar can name an abandoned output again, so an honest server may shuffle one input under two slots. We think that harmless, since the two shuffles are independent and one at most is decrypted. A reader should check it.

## To build it

1. Two statements, for a name and for the word that a step is abandoned. A slot gains a number, in the proof's transcript, the derivation of secrets and the journal of releases.
2. `Attempt` keeps the named steps. `has_input`, `check_distinct` and `settle` follow the model's `Name`, `Offer`, `Accept` and `Discard`.
3. `Job::SendOutput` becomes the naming, with the journal's entry before it. The scheduler times a named step as it does an offer.
4. The specification, both verifiers, the checker and the vectors. New lies: name and never prove, name one output and prove another, and name an abandoned output again.
