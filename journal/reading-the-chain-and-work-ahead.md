# A second reading of the chain, the handovers and the work ahead

2027-01-10. In force. A record of a test, by a reader who wrote none of the code. It decides nothing.

The code was read against [the specification](../docs/spec.md) before any author's entry. The host was overloaded throughout, so no time here is a figure.

## Found

| | what | how it was found | state |
|---|---|---|---|
| 1130 | Two accusations left before their blob was on the disk: of an output that does not unpack, and of a share that a combiner finds false. Spec 3.10 forbids that. With three lying accusers and a power cut, the record could name a blob that no honest node holds | reading; `unwritten_blobs.rs` then failed on both | mended, and those tests pass |
| 1131 | The Python verifier forgot early pledges at the real coin, so it would accept a forged record that the Rust one refuses | reading | mended. Two forged records in the corpus show it: the old verifier took both, and now both verifiers refuse them |
| | With 36 batches, early work is kept only if more ballots come before the early seal: from 60% of 2.4 million, where it was 45%, in steps of 5% | the model in `bench/early_anonymity.py`, with two fifths known | open. It costs time after a very large closing surge, and no anonymity |

## Examined

| change | tried | verdict |
|---|---|---|
| Pledges, and shares, checks and the coin ahead | Read with `models/Chain.tla`. 1,000 simulated rounds of a lone batch, with baits, false pledges, deaths within a shuffle, old and empty disks and embargoes: a pledge lost in 415. Seven rounds of real processes with liars, restores, an embargo and a disk that takes 1.5 s to sync; the Python verifier took the five records that it was given | No second shuffle or proof, early share, false blame or stall |
| Handovers | Read. 132 simulated rounds with random faults and shirkers. Real processes: three shirkers, and two slow servers with a restore, in which 25 seats were handed over. Both verifiers took both records | Held. A server has one statement for a batch and phase, and four distinct authors are still required. Liars can seat one victim in every batch, and no more |
| Blocks ahead of the sync, and short names | Read. One real round with a backlog, second ballots, slow disks, two quick restarts and a leader that equivocates | Votes still wait in the outbox, and a block binds nobody. A name's tag depends on the block, and a clash could cost only that view |
| The allocator | Read | Layouts go back as they came. Wiping comes before freeing, and a kept block is zeroed for whoever asks for zeros |
| `simd`, hashes in lanes, the cached report | Read. Sums against dalek for every length of weight, with lopsided weights, on each backend of this host | Right. The report is keyed by the earlier attempts, and its other inputs are fixed in the track |
| Bug 922 | Read. 600 simulated closing periods on new seeds | No ballot lost. A lost, old or damaged note only lengthens the calm |

Two of the 132 rounds stopped on a fault of the simulator, which gave a dead node's next job a turn on its core. That is mended, and both seeds pass.

The bits that the worst sender loses to an attacker who knows two fifths, on a roll of 2.4 million with rows of five points:

| inputs | batches before, now | no early work: before | now | early work kept: before | now |
|---|---|---|---|---|---|
| 2,400,000 | 18, 36 | 0.0001 | 0.0004 | 0.0020 | 0.0035 |
| 500,000 | 9, 36 | 0.0001 | 0.0019 | 0.0027 | 0.0029 |
| 130,000 | 9, 36 | 0.0004 | 0.0074 | 0.0009 | 0.0016 |
| 30,000 | 9, 17 | 0.0018 | 0.0074 | | |
| 15,000 | 9, 12 | 0.0040 | 0.0076 | | |

These come from that model, and not from a node's report. The change is under a hundredth of a bit at each turnout, since `min_cell` caps the batches.

## Not tried

- Power cuts, and full or hung disks, under real processes. A failed write was tried on a mock only.
- Forks beside baits, and a remix of a chain that was set up on purpose. Those were only reasoned through.
- 36 batches at full size, shares made ahead in a large round, and the allocator under a limit of memory.
- Bug 922 with real processes. The TLA+ model was not run.
- What was merged during the test was only read, and the real processes did not have it: blocks built ahead, one term for a run of signatures, proofs on more threads, and the auditor's short blobs.
