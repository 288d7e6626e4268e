# CI on a noisy host

2027-01-10. In force. It changes the schedule of [a-short-ci](a-short-ci.md).

**The problem.** A commit that had passed here failed three jobs on CI's host. We had only the end of the runner's output, and that said "a node panicked" and no more.

## The three failures

**A panic when a register stops (bug 1011, mended).** The checker's federation has a round that fails at every start, so each node ends that register's runtime about ten times.
A task in `block_in_place` runs on after its runtime is dropped, and panics at its next timer. That is [bug 851](bugs/bug-851-a-panic-at-a-stop.md), which was mended only for the host's own runtime.
A register's tasks are now aborted and awaited before its runtime goes. Nothing was lost by it. We cannot prove that CI's panic was this one.

| how we tried to bring it about | runs | with a panic |
|---|---|---|
| four at once on five cores | 4 | 0 |
| one `opendir` in ten takes 200 ms, through `LD_PRELOAD` | 2 | 1, with eight panics, of which those that we read were in `acts::post` |
| the same after the fix; three of them were whole and passed, and five missed a deadline of the set-up | 8 | 0 |

So a slow disk shows it, and busy cores did not. The test is `a_task_that_blocks_while_its_register_stops_can_still_set_a_timer`.

**Case 591 read a node that lacked the call.** The test was wrong: a receipt promises a quorum, and not that node.

**Case 128 had an approval refused (bug 1010).** Our first guess was that the nodes were still starting, and that `approve` should wait. They were not starting: they had left.
The case stopped its nodes straight after approving a round. On a slow host the board had not approved it by then, so it was later withdrawn without ever having begun.
The nodes then leave such a board within 5 s, and a body that came later could find no signed word of the withdrawal. Waiting would not have helped.
The case now waits until the round has begun, as it always had here. The other order is a case of its own, `bug_1010_*`, which failed every time until [a node noted how a round ended](membership-runs-a-board.md).

## The same kinds, elsewhere

We ran the 405 cases that need no cores of their own, 24 at once on five cores, which is twice CI's crowding. Each `fsync` of one chosen node, and of one other in eight, took 40 to 120 ms more.
With `n1` slow, which most cases read, eight failed:

| case | cause | what we did |
|---|---|---|
| 817 | **The product (bug 1012).** A restored node said "ready" while its board still caught up. A live round stood in for its register, and a round that has ended is ready before it is finished. A script that restores nodes in turn could lose the board | The register speaks unless one of its rounds has a trouble to tell. The case now asks every 10 ms: asking every 20 ms showed the fault in 3 runs of 3, and after the fix in none of 3 |
| 56, 705 | They read a node, or the console, before it had what a command had just done | They wait for it |
| 605, 773 | The set-up's ballots had to fit a window of 15 or 20 s | 40 or 45 s |
| 626 | A page had 5 s to show an abort, which a slow node may have lacked | It is opened once all have it. We first gave it 35 s, and a second reader objected |
| 806 | A fixed wait of 6 s for a page | It first waits for the page's words |
| 627 | A page had 15 s to hear of a rerun, and the case ran four times slower than usual | Nothing: that limit is its assertion |

With `n0` slow, six more failed, and all were the tests' races:

| case | cause | what we did |
|---|---|---|
| 720, 734 | They killed a node whose board had retired a round, before its folder had the mark | `await_standing` waits for that mark |
| 763, 921 | They acted at a node that had yet to hear of the round, or of the ballot | `await_standing` and `open_round` give every running node 5 s to draw level |
| 896 | It moved the clocks before the board had the correction, so the old round opened | It waits for the correction |
| 1010 | Our new case took the nodes to stay on the board until their operators left it | It waits for them to leave |

With `n2` slow, and those changes, 408 of 409 passed. Case 470 met bug 1010, which has since been mended.
Of the 131 tests of the guides, with one node in four slow, one failed: in `at_once` of `desks.rs`, either copy of a desk may win a race, and the test read the first copy's answer. It now reads that of the first which is not stale.
The rehearsals in Rust, the browser tests and the cases that need cores of their own were **not** tried in this way.

By reading we found the same in these. No assertion changed.

- Windows that only hold a set-up are now 30 to 45 s, from 10 to 25: in 601, 605, 627, 630, 777, 807, 821 and 884.
- The checker's federation has 45 s for its set-up, where it had 20. Its faults and windows are timed from the opening, as before. Under the slow `opendir` it missed the 20 s in 5 runs of 8.
- 639 and 700 wait for what they slept for.
- The rig's `start` now returns when the node's registers run or have failed, and no longer when its port answers. Cases 123, 714 and 893 act on a starting node on purpose, and keep the old `start_port`.

**Not done:** a barrier in the rig, which would wait after each command until all nodes are level. Many cases cut nodes off or pause them, so it would need a time limit, and would shift every real-time story by that.

## The runner

CI's log shows what ran beside the timed jobs: the release build until 16:14, the page's verifier until 9:21, clippy, the simulations and the seeds. Their priority keeps them off a busy core. It does nothing for the disk, and all three failures are what a slow sync gives.

- A job that compiles now ends with a sync, and no timed job starts until all of them have ended. The simulations fill the idle cores meanwhile.
- While timed jobs run, the others may reserve half of the cores, where it was one and a half times.
- Each job of `seeds` has a time limit.
- A failed job's output ends with the first panic and the last warning of each of its nodes' logs. The checker's breach has the panic's place and message.

From that log's costs we expect 25 to 28 minutes, where it was 20. That was calculated, **and the first run missed it: it took over 35 minutes.** It shared the host with nine developers, and skipped no stage.
The release build ended at 15:19, the timed jobs ran from then to about 29:00, and the seeds and the arithmetic waited behind the corpus until then. That run's timed jobs had one failure by chance, in the guides.
The next things to try are to give the release build more weight than the simulations, and the other jobs three quarters of the cores.

## Two whole runs after the speed work

The first shared the host with other work, and had nine failures. Six were tests, vectors or lints that a change had outdated. One was the vote log filling a small disk, one a stale build of the audit page's verifier, and one a test that gave a ballot a second to be signed.
The second had the host to itself, and one failure: the chair's screen showed an error in the moment between a call and the start of its round. That is mended, with no test of its own.
