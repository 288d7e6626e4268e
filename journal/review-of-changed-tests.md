# The tests that changed for version 3, checked independently

2027-01-05. In force.

A fault test's limits, timing, workload or seed may not be changed to make it pass, and a wrong test may be replaced only by one as strict.
So a reader who wrote none of the changes went through every removed or altered line of the tests, judges, referees and mutations since `06a8b35`,
and held each against the design. The authors' own list was read, and not relied on.

## One test had been made to pass

`three_neighbours_that_are_always_just_in_time_cost_less_than_twice_the_healthy_time` had been pinned to a model of the board that makes idle blocks, which no node does now.
With the same seed and limit on the quiet board it took 56.4 s against 26.9 s healthy, 2.10 times. That was a change of timing to make a test pass, and it was refused.
[The scheduler was then mended](a-quiet-board.md), and the test is again as it was, on the quiet board.

## Looser without need, and tightened

The tests in the first three rows had not been edited at all. **Nobody votes on an idle board, so a test that demands silence passes whatever the node would do.** No diff shows that. Reading them again, and applying the mutations, did.

| test | what could pass | now |
|---|---|---|
| the board's three tests that a restored node does not vote (`…stays_silent…`, `seven_peers…`, `with_five_of_eleven…`) | a node that would vote at the first entry | an entry waits while the silence is watched |
| `nodes_left_behind_catch_up…` | no view passed, so nobody was left behind | entries flow, and the test requires that six are behind. Heartbeats are now a second way to get a certificate, so its mutation removes both |
| `restored_nodes_never_begin_a_second_board` | the mutation `board-restarts-despite-certificates`: such a node is now silent for two views, and those never pass | it also requires that no such node settles on a bound. Its author found the same |
| the lab's judge, `may_decrypt` | comments decrypted while the round can still be aborted. The old order of shuffles had implied that rule | it is a rule of its own, for rehearsals and the simulation |
| the lab's excuse for overloaded browsers | a round that never served anyone well had a capacity of 0, so one that counted 1 ballot of 10 a second was excused | at least 800 must be waiting: two seconds at the least capacity that we accept |
| `serving.py`, `record.tar` after a remix | a record with any blobs missing, or with none | it holds a whole published attempt at each track |
| `serving.py`, waiting after a remix | no answer, to anything, for ever | only a request from before the record's last block is excused |
| `status.py`, no blocks | a whole board that stands still during intake and calls itself ready | a block is also due while a ballot waits |
| the page's timing | nothing watched silence past the first second, or T slow clocks now that the page takes the second latest time | a test of each |

## Sound

| change | verdict |
|---|---|
| a node that lacks blobs: `Watch::is_ready`, `ready-unrepaired` | rightly replaced. The same check applies when it calls itself ready, and real processes show that it votes and names the blob everywhere |
| the opening, in the simulation, rehearsals and the checker | unchanged |
| the board's referee: views 1 and 2 may be skipped, and may hold no block | as strict: each seed must also come to rest |
| board, disk and host tests that now offer an entry or demand a receipt | as strict, or stricter |
| comments may be shuffled beside the answers, in the rules, the corpus, the second verifier and `secrecy.py` | rightly replaced. Each makes the same demand of decryption |
| the judge and the checker for remixes | as strict: each attempt is held to every rule, and a remix with T faults is a breach |
| the connection table's eviction, and bundles from listed addresses | rightly replaced, with the same assertions |
| the page's nine tests of timing, the stolen link, reloads | rightly replaced: a reset is "busy", the hedge is measured, and one server's "no" is not certain |
| numbering from 1, 32-bit batches, version tags, the roll's cap, vectors | follow the format |
| asking for AVX2 where there is none gives the plain backend | follows the new backend |
| mutations that were rewritten for moved code | the same rule each. Thirteen of the board's and six of the mix's were applied, and are caught; the others were not run |

## What stays looser, and why

- **Browsers have 250 ms and five round trips before the cutoff,** and 5 s under a flood. The design says so. The library's client keeps 250 ms.
- **Overload excuses a lost ballot of a browser from 800 waiting,** where the library's client needs about 5,000, since the port now sheds by delay. The run exits with 0, and says that promise 7 was not kept.
  The checker still needs 5,000, and its timed check excuses nothing. A ballot with a receipt is never excused.
- **Tests accept a void run** (exit 5), since they take no timings. Broken promises and unanswered clients still fail it.
- **A server that lost its disk may compute an accepted shuffle again,** once more than T servers have failed or lied. The bytes must be the same.
- **The seal may be 60 s later** where those who want an extension and the faulty are a majority. That is the hold.
- **After a remix that followed decryption,** the checker holds the exact anonymity figures only to an upper bound.
- **A board that stands still in the mix with a quorum** is not caught by `status.py`, which cannot know when a block is due there. The round must still end.
- **T servers can put a page's clock back by a second,** or ten if no others answer. It hurries from 1.5 s before the cutoff, which covers the first.

## The second pass: constituencies, outcomes, the smaller record and one node

Another reader who wrote none of the changes went through the tests, the judge, the liars, the checker and the mutations from `2ba92a0` to `6a4aadb`, and compared the lists of test names.
No limit, timing, workload or seed of a fault test had been changed to make it pass, and no mutation was removed. The tests of random faults moved to `make soak`, which `.ci/run` calls.

The simulation's model now drives `Core`. A diff cannot show that it still notices what it did, so its 25 older mutations were applied one by one, and each was caught.
So were the two `lists-*` patches, and seven for the four rules that no rehearsal used to notice: a seal vote is saved first, a server that lacks blobs votes but is not ready,
nothing is served after a fork, and no node reports that it has drained while a relay is unread.

| looser without need | what could pass | now |
|---|---|---|
| the tests of the transferable vote drew the lot themselves, while the pages and the report each draw their own | a lot that is known before the vote; a tie that gives the report other winners than the pages | the vectors go through `count_all`, a test compares the two draws, and each has a mutation |
| the organiser's tests took exit code 4 for success, from any command | an `invite` or a `forget` that only said "try again later" | only commands that need a node may end so |
| "nothing was written" after a bad list looked for two names | any other file, such as `letters.secret` | it counts the files again |

**Two pinned seeds no longer show what their test's name says.** `a_dripping_liar_does_not_keep_a_blob_from_being_fetched…` passes with the patch `holder-not-asked-again`.
A seed means another run after any change to the model or the downloads, and we did not find out which change it was. The downloads' own test catches that patch.

What stays looser, and why:

- **With T + 1 requests unanswered, a page asks a further server after 8 to 16 s,** where it was about a second, and gives a request 30 s, where it was 15. Its test was changed to match.
  That is [the cure for a backlog](the-end-of-a-backlog.md), and its price is paid by a member who meets three silent liars and one dead server.
- **Two tests of the failure detector went with [their heuristics](taking-heuristics-out.md):** a peer whose blob is arriving, and the grace after a stall. They guarded time, and no answer.
- **The board's test of `may_vote` went with that hook,** which no real node used. Two tests that borrowed it now keep their node from voting by a cut link, and by rejecting every block.
- **The test of a full port takes either wording,** "dropped some connections" or "overloaded", since which is right depends on the host's speed. Every member must still get a receipt.
- **The checker sends no letters for its two rounds that never open.** Nobody used them.
- **`make test` gives the audit page every eighth record of the corpus.** `make soak` gives it all of them on 16 cores or more.
