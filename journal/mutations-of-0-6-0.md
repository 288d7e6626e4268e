# The mutations of 0.6.0

2027-01-10. In force.

**All 258 mutations of `crypto`, `protocol`, `core` and `board` are caught, on the source of those crates as it is released.** Of the other 143, tests caught 133, and **ten did not run**. Seven mutations failed at first. Each showed a fault of a patch or a test, and none a bug in the product. [mutations.csv](../bench/results/mutations.csv) has each one's first and last verdict.

| part | mutations | caught at first | caught now | not run |
|---|---|---|---|---|
| `crypto` | 8 | 8 | 8 | |
| `protocol` | 116 | 116 | 116 | |
| `core` | 104 | 102 | 104 | |
| `board` | 30 | 29 | 30 | |
| other crates | 122 | 112 | 115 | 7 |
| the pages | 21 | 17 | 18 | 3 |

The ten are the seven `console-*`, `page-countdown-moves-cast`, `page-drops-a-tap-in-silence` and `page-takes-a-stale-tap`. Each needs a build and a browser, and the host was wanted for the check of the promises.

## What failed

| mutation | what happened | mend |
|---|---|---|
| `refusal-before-final` | It did not compile: it called a method of the pool that is gone | The patch uses today's method |
| `read-error-discards-the-journal` | It had become equivalent. It took the engine's read errors for damage, but the engine now reads its votes from memory | The patch breaks the read of the vote log, and the same test catches it |
| `word-forgets-trouble-at-an-extension` | All 32 tests of the word passed. **None had trouble that earns a calm, and then an extension** | A new test in `core/tests/closing/words.rs`. The mutant waits 3 s where it owes 15 |
| `neighbours-of-a-forger-refused` | The flood's rehearsal passed twice, and so did the port's 44 unit tests. The mutant refuses only while the debtors' budget is spent. We suppose that a flood on a crowded host is too slow to spend it | `port/tests/proxied.rs` spends the budget itself, just before the request |
| `look-up-after-the-handover` | The guide's test passed. It asks only a desk, which names the successor even if old servers still answer | The test also asks the old servers |
| `page-shows-an-aborted-rounds-receipt` | The test says in its name that the member is never told that they have voted, but it only waits for the correction. That came after 100 s | A unit test of `Knowledge`. The browser's test is as it was |
| `finished-round-trusts-a-lost-copy` | Its rehearsal passed | The case of bug 780 catches it, so a patch may now name a case |

We guessed wrong twice about the last. The rehearsal still passed when it waited for the node's note of its verdict, and when nobody asked the node anything. Probably the node is killed before its checkpoint, and so replays the round as a live one. The case waits for that checkpoint. We kept neither change.

The port's new test passed at first, but took two minutes: the port keeps a proxy's connection open. We saw that only when we tried to run it a hundred times.

## How they ran

`scripts/mutations.sh` compiles each mutant. Most patches are in `protocol` and `core`, under nearly every other crate, and we had about 500 minutes of CPU. Yet 255 of the 258 change only the bodies of functions. So a throwaway script put them into one copy of the tree, with 105 of the other crates':

```rust
fn rule(..) -> .. {
    match the_mutant() { 17 => { /* the body with patch 17 */ } _ => { /* the body */ } }
}
```

`the_mutant` reads a number from a file once, so the nodes that a test starts have it too. One `cargo check` then shows whether all of them compile.

For each mutant we ran the tests of its own command one by one, until one failed. It counts as caught only if that test passes in the same build with the switch off. Those whose names shared most words with the patch went first.

| step | minutes of CPU |
|---|---|
| the first build, with the tests | 49 |
| the build after the last change to the four crates | 35 |
| all 255 mutants, on that build | 54 |
| of that, the 23 that name the corpus, which has no way to make one forgery alone | 36 |

A first pass on an earlier commit found the failures in `core` and `board`. Patches of constants, of functions that return `impl Future`, of the pages, and those that need the taint test or `simd`, were applied and compiled one at a time. To check the switch, eleven mutants ran both ways, and the verdicts agree.

## What this does not show

- `make mutations` has not run in one go. It also needs each whole command to pass without its patch, and to end with it. We held only the failing test to that.
- `scripts/test-case.sh` has not run under `scripts/mutations.sh`. The case itself ran, with the switch on and off.
- With `order-follows-from-the-code` the browser's test fails, and its file then did not end in four minutes. We stopped it. `make mutations` has no time limit, and may hang there.
- `ready-without-its-secret` and `retired-at-the-result` are caught by a wait that runs out, on a host with a load of about 300. Each test passed there with the switch off.
- Property tests with a fresh seed catch `a-holder-pads-a-crowd`, `a-short-bloc-is-opened` and `answer-with-two-encodings`. They did in both passes.
- Seven files of `client` and `server` changed after the run. No patch touches them.

`--only-apply` passed while all seven faults were there. Building all mutants at once is cheap enough for every release, and would be worth a place in `scripts/`.
