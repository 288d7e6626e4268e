# Intake past its capacity

2027-01-04. In force for the library's client. [the-door](the-door.md) says how a node sheds browsers.

**The problem.** Three benchmarks at about 10,000 submissions a second collapsed on hosts that were short of processors, and two left
over a million requests unanswered. Past its capacity a round should take in what it can. Ours took in less the more it was offered,
and so could not recover from a hiccup. We had kept no history of those runs, and had guessed that the board was too slow.

**Finding it.** We held eleven nodes and the clients to 12 cores, offered more than that carries, and read every node's `/metrics`
every 4 s. At 9,000 a second:

| seconds into the window | 0 to 4 | 8 to 12 | 20 to 24 |
|---|---|---|---|
| inputs a second | 6,900 | 5,000 | 4,000 |
| blocks a second | 9 | 18 | 23 |
| receipts that servers gave, for each input | 1.0 | 1.3 | 1.5 |

So the guess was wrong. A board that is behind makes few, full blocks. This one made more and emptier ones as things got worse: it was
starved, and the queue was in front of it. There were three causes.

1. **A server handed each check to another thread, four at a time.** The check takes 0.1 ms, but on a busy host the two wake-ups around
   it take milliseconds. Servers answered about 700 requests a second each, while the board spent the spare processors on empty turns.
   The same limit is why refusals after the cutoff came at a few hundred a second while the mix ran.
2. **Clients that shared connections queued at every server.** After 2 s a client asks the next server too, and its first request stayed
   in the queue for a connection. Both were sent in the end. The second wasted a place, and when it was given up it closed its
   connection, so the next request had to open another: 7,000 a second.
3. **Every waiting client ran its timers.** With a backlog of 250,000, the one process that plays them all spent its share of the host
   on going round the servers without sending anything. This is likely what we saw on eleven machines, where the servers were idle.

**What changed**, with inputs a second in the last 8 s of a window of 24 s. One run each, on a host whose other cores were busy.

| | 9,000 offered, 12 shared cores | 14,000, the same | 14,000, nodes on 8 cores and clients on 4 |
|---|---|---|---|
| before | 4,200 | | |
| the check runs on the request's own thread; submissions from peers are checked together | 9,100: all | 4,100 | 5,200 |
| and a request that is still unsent when its client moves on is dropped | | 9,900; but 3,800 in a second run | 10,300 |
| and at most 32,768 submissions of one client are under way | | 7,100 and 6,700, level from 8 s on | |

Each step looked like the cure until the load was raised or the run repeated. Twelve threads for the clients, in the run of 6,700, were
no better than six. With the nodes on 3 cores and 6,000 offered, intake then stayed at
about 4,000 a second for 40 s, though every answer took longer than the clients' 2 s. There the gossip grew to 1.7 times the inputs,
since a server passed each waiting submission on again every 2 s. It no longer does while more than a block's worth is waiting: its own
turn to lead still comes, and takes the oldest first. [The benchmarks](version-1-benchmarks.md#intake) have old against new, in turn.

Checking on the request's thread had a cost that we missed: one address could keep a thread with requests sent back to back.
[The review](attack-review.md) found and mended that.

**Checking together.** Signatures go to the batch verifier of `ed25519-zebra`, which under ZIP-215 accepts the same set as single checks.
Proofs fold into one multiscalar multiplication. The weights come from a hash of everything, so the crate
still does no I/O. Messages that queue up are merged, so a node gets cheaper as it falls behind. When a batch fails, each is checked
alone for its reason. Members' own requests were not batched ([they are now](intake-for-less.md)): one forgery would spoil the batch, anyone can send one, and those checks
are only one in eleven. `parmix verify` uses the same code. That a batch takes about half the work is our count of operations: we
timed it only together with the first change.

**What is left.** A refusal costs about eight receipts: it takes up to nine requests, and T+1 signatures to check. When 190,000 ballots
were still waiting at the cutoff on those 12 cores, two thirds of them had no answer within their minute, since the mix had the
processors. They were not counted, and can ask again.

**Not done.** Refusing as `closed` without checking, after the seal, would be cheaper, but the specification gives the first reason
that applies. Telling clients "busy" sooner [was tried earlier](bad-disks-and-floods.md), and a waiting connection costs less than a retry.

**The rehearsal hid it.** It said "Every promise held" and exited with 0 however many clients went unanswered. It now exits with 4 unless
the workload's faults explain that. It also once reported negative CPU. It took a file in `/proc` that it could not open for zero, and
its clients can use up every descriptor, which is the likely cause. Those files now stay open.
