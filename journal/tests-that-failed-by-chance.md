# Tests that failed by chance

2027-01-08. In force.

CI failed on a commit that had passed it twice on the same machine, and its log was lost. So we repeated the Rust suites on 16 cores of a host
with a load of 500 to 1,200, far above CI's, kept every failure, and looked for its cause. We cannot say which test failed in the lost run.

| repeated | runs of a test | failed by chance |
|---|---|---|
| rehearsals, once | 181 | 3 |
| guides, ACME and sockets, three times | 369 | 2 |
| tests of the logic profile that use files, sockets or clocks, twelve times | 5,400 | 0 |
| 49 property tests, with new cases each time | 1,747 | 0 |
| 13 of those, with 100,000 cases | 13 | 0 |
| two floods of bundles, 25 times | 50 | 8 |

The simulations and the soak profile have fixed seeds, and were not repeated. Neither were the taint test and the other arithmetic backends.

## Causes

**A member stood in the flood's line.** `bundles_that_wait_for_their_turn_take_no_permits_from_single_submissions` failed 8 times in 25, with a reset of the member's connection.
It had failed so twice before, and had then been set to run last and alone. That did not keep the other suites away.
Its 330 attackers were new and listed addresses, so they stood as well as the member, and a full queue drops blindly among equals.
The test now waits until each attacker has been answered five times, and each member comes from a new address. No member may be dropped or told "busy", as before. It passed 40 times in 40.

**A node tidied away what the test was waiting for.** A witness that missed a round must warn that it is over. But it also removes that proposal within seconds of the key's retirement,
and an abort retires the key at once. The test's round now ends with a result that too few servers verify, so its key stays.

**A correction started before the last body had approved it.** The guides' test demands that `approve` removes the mistaken round. A latecomer did that only if the old board had withdrawn it,
and this one's board had never started. The two bodies that had approved the mistake now approve the correction first.
That was a fault in `approve`, which has since been mended, with a test of its own.

**One thread played a hall of 500 browsers.** It fell behind, the pages tried again, and each member made 112 connections. The nodes used 9 s of CPU in all, and the lab called the run void.
The three tests that need every browser served now run with no other Rust test beside them.

**No blob was lost.** Two tests of the remix found nothing to remix. They need a blob of the liars that only one honest server has fetched.
In these runs the mix took 16 and 21 s, the liars had only 5 and 4 of the 32 accepted shuffles, and the emptied server found all its blobs again.
The eight tests that need a loss now run alone too. At a load of 30 to 230, they and the hall passed 36 times in 36, which does not rule it out. The cure would be a lab that decides who gets a blob.

We also took the 45 real seconds out of the guides' first vote, and fixed the seed of the property tests under `make`. Neither was seen to fail.

## Wrong guesses

- That the `cargo build` inside the rehearsals replaces programs that other tests are running. Their inodes stay the same.
- That two rigs pick the same port. The lab holds the UDP port of the same number, and no run met a taken port.
- That a node misreads a half-written clock file. It keeps its last offset.

## What a second reader found

Three tests now cover less. No member comes in the first moments of the flood of bundles. No test expects the warning for a missed round that was aborted. And with a fixed seed, CI tries no new cases of the property tests.

## A cure for the remixes that failed

We had the liars' one honest holder serve the proofs of their shuffles to nobody. Of three rounds on a loaded host, all had a remix. But in one it came before decryption, where the disk was to be lost after the result.
We think that a checker named a hidden proof as lost, and did not trace it. The change is out again, and the eight tests still run alone. The next to try is a holder that serves a proof once it is named.
