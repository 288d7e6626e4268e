# Simulating whole rounds

2027-01-04. In force.

## The problem

A rehearsal with eleven processes takes some ten seconds on an idle host, cannot be replayed, and hits a crash between two
disk writes only by luck. We wanted thousands of fault schedules, each one a seed.

## What is real and what is a model

The server could have run whole under the consensus engine's deterministic runtime, but its HTTP, files and threads would
all have needed a second form. Its logic has no I/O, so the simulation drives that instead: the real `Ledger` (proposing and
voting included), `Presence`, `Mixer`, worker and cryptography, and the same `Liar` that `parmix-liar` runs. The models are:

- **The board.** Leaders rotate and a block needs a quorum of real verdicts, each by that node's own clock. Blocks are built
  on before they are final, and some are abandoned. The engine has its own simulation in `crates/board`.
- **Disks.** Any write can be the one that fails or that the process dies in, leaving nothing, half or all. Blobs rot.
- **Transfers and the HTTP handler of intake** are rewritten in a few lines each. So a bug in `transfer/` or `http/` is out of
  its reach; the rehearsals cover those.

The watch keeps its own books from the bytes of final blocks. It counts vouchers and distinct servers itself, and sees every
blob that an honest server makes fetchable, whether or not an offer follows. It does trust the decoders and the proofs.

A seed picks one of eight boards (half are 9+2, 9+1 or 9 alone), one to four batches, the weather, and one of five stories:
anything at all happens to T nodes (55%); that, and passing faults on everyone (20%); every node wiped in turn (7%); operators
ask to abort, often in a race with the last shuffle (5%); more than T nodes fail or lose their disks (13%). In the last the
round may wait. In all others it must end, and every node that is left must catch up.

    cargo test -p parmix-lab --test simulation                          # 20 seeds a core, and the set cases
    PARMIX_SEEDS=10000 cargo test -p parmix-lab --test simulation every_promise -- --nocapture
    PARMIX_SEED=41 cargo test -p parmix-lab --test simulation every_promise -- --nocapture    # with its trace

Seeds 0 to 9,999 all passed: 9,125 published, 377 aborted with too few inputs, 250 aborted on request, and 248 were left waiting.
Each kind of fault struck in 968 runs or more. They took 3,217 s of CPU, 0.32 s a seed, and 17 minutes at the lowest priority on
a 32-core host that was busy with other work. That run and the table below were made before servers began to shuffle in
advance; all 10,000 seeds passed again at `873a759`, after the last change to the server.

## What it found

No wrong result, no second shuffle, no early share and no stuck round. We had expected several, so we checked that the
simulation can see them: see [breaking-the-rules.md](breaking-the-rules.md). What did turn up:

- **Key generation spares fewer servers than the rest of a round.** Three of the first 640 seeds (41, 269, 401) demanded
  receipts from a round that never opened. Each had M = 2T+1 and one server gone before it acknowledged its shares. That is
  the rule working as designed, since intake needs 2T+1 acknowledgements, and the demand was wrong. Such runs must now end
  (they abort with too few inputs) but need not give receipts. For nine servers it means that three which are down, or
  which lie by keeping quiet, *before* the opening can stop a round from opening; two cannot. Version 2
  [fixed that](key-generation.md), and no run is excused any more.
- **The first crash tests tested nothing.** A restarted server says that it cannot work until it has caught up, so its
  neighbour took the step and it never shuffled again. An assertion that the shuffle was really recomputed showed this. The
  other eligible servers are now paused, so that it has to try again.
- **Our guess at the cost of dying mid-mix was too low.** We allowed 2 s more than for servers that never came, and measured
  2.4 s. We raised the bound to the failure detector's 1.5 s plus a 1.1 s shuffle, which did not survive the check below.

## Those three changes, checked independently

Each changed a fault test after it had failed, so each was checked by someone who had written neither the test nor the code.

- **No receipts from a round that cannot open: the test was wrong, and its replacement was too lax.** Intake must wait for
  2T+1 acknowledgements, so with fewer there can be no receipts. But the demand was dropped for any fault that began before
  the opening, even one that healed in 50 ms or came after the key was made: 248 of seeds 0 to 9,999. Now a run is excused
  only if servers were killed, paused or cut off for long enough (103 of the 248) *and* there really was no key 5 s before the
  cutoff. All 248 pass under that demand, and only 29 of those with a reachable `min_inputs` end unpublished.
- **2.6 s for dying mid-mix: not justified, and back at 2.0 s.** No promise fixes this figure, but the new bound was fitted
  to the failure, and its reason does not hold: the servers die 0.3 s into a step, so a whole shuffle is not lost. Since
  servers began to shuffle in advance, that case ends 2.5 s *sooner* than with servers that never came. Over 80 runs (four seeds,
  four steps, five moments in the step) it ranged from 11.7 s sooner to 0.9 s later. Neighbouring moments differ by up to 3.7 s,
  so most of what the test measures is the luck of the schedule; the first 2.4 s may well have been that.
- **Pausing the stand-ins: the test was wrong, and the change is stricter but lost a case.** Without the pause the restarted
  server never shuffled again, so the one-shuffle rule went untried. With it, no set case had a server come back while
  another took its step. The same 88 deaths now also run with everybody present, three in four of them with a damaged secret.

## Two stuck rounds in 101,250 seeds

A sweep of 101,250 seeds at `f425b65` left two rounds stuck in mixing: 21154 and 29039. Both were within the promises, and
both had one cause, in `peers/downloads.rs`. A blob's only honest holder was down or cut off when it was asked. The download
moved on to a liar, which sent a byte a second and so kept its request open for ever. A peer that failed went back in line
only if another request was open at that moment, and the line started afresh only when none was. So the holder was never
asked again. With T liars every honest server's vouch is needed, and the offer was never accepted.

Now each hedge first puts every peer that has failed back in line. Doing that at every failure would be simpler, but the
line would never run out, and a lost blob would be asked for without a pause. Both seeds are pinned in `cases/seeds.rs`. A
seed's run changes with the code, so a unit test in `downloads.rs` also sets the case up directly. Both tests fail without
the fix.

A second sweep, of 100,000 new seeds at `3506baa` with twins in one seed of ten, broke no promise. It ran in parts of 200 or more. Two parts failed the test's last check,
that every kind of ending comes up, because no round in them was left waiting.

## Twins, and liars who win

One seed in ten is played twice more, as the two sides of a cut network. T servers, the liars among them, and some or all witnesses are twins
and live on both sides. The cut comes at a random time, up to the middle of the mix, and until then the two runs are the same. Half have
`strict_secrecy`, and in half of those the honest servers of the first side then join the second, with their journals. Each side must keep every promise.
Together they may decrypt two mixes only if the board forked, and never with `strict_secrecy`. The twins draw from a stream of their own, so no seed's
scenario changed. The sides never meet again, and the model board cannot fork on fewer twins than two quorums share: the board's own simulation tests that.

Seeds 0 to 3,199 passed, at 1.0 s of CPU each. Of 342 with twins, 139 forked. Of the 78 forks under `strict_secrecy` none decrypted two mixes, and 38 of the other 61 did.

Since the scheduler leaves offers out of turn unchecked, liars who grab every step hardly ever won one. So no simulated case tried the rule of distinct
servers. One case now has an honest server that checks everything at once, which the rules allow, and demands that three liars win three steps of every four.

## Time from cutoff to result, simulated

Nine batches, 9+2 nodes, 1 s a shuffle and 0.6 s a check, one seed. Liars take no time over their out-of-turn work, which
flatters them. Nobody failing takes 26.1 s.

| what servers do | server 4 | servers 3, 4, 5 | servers 1, 4, 7 |
|---|---|---|---|
| dead before the cutoff | 30.0 | 43.6 | 35.7 |
| present, and 500 times too slow | 35.1 | | |
| `withhold` | 36.1 | 41.6 | 33.1 |
| `tag`, `replace` or `duplicate` | 30.3 | 46.1 | 41.8 |
| `false-accuse` | 30.2 | 46.6 | 47.0 |
| `ration` | 48.9 | 48.5 | 38.1 |
| `identity`, grabbing every slot | 46.5 | 60.5 | 41.3 |

The dearest liar is the one that offers *valid* shuffles out of turn. It cannot be blamed, the T servers after it check
everything that it offers, and honest shuffles go to waste (73 with three such liars). Checking an out-of-turn offer only once
the called server is late should bring it down to the cost of a dead server. We have not tried that.
