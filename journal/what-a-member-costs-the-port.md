# What a member costs the public port

2027-01-10. In force. It follows [where-a-members-wait-goes](where-a-members-wait-goes.md), whose cache of freed blocks is now in use. **The target of 2,500 members a second on one core is missed by more than half.** A member costs the port about a tenth less, and an idle connection well under half the memory.

**The problem.** One core of ports served 700 browsers a second, and the target is 2,500. A member now keeps one connection from the opening to the ballot, so there are also far more idle connections than a table of 8,192 holds.

## Where the time goes

Release builds on an idle host of 32 EPYC cores, with three votes side by side on ten cores each. All nine ports of a vote shared one core, and 1,200 browsers came each second for 22 s. The core was full in every run.
The figures are microseconds a member, from `perf`. A full core always gives 830 in all, so they show shares. The second table shows who kept up.

| | 0.6.0 | today's pages, without the changes below | with them | the limit | how the limit was counted |
|---|---|---|---|---|---|
| the kernel | 265 | 284 | 294 | 70 | a C program that accepts, reads and writes five times and closes, 64 connections at a time |
| TLS's cryptography | 137 | 104 | 128 | 100 | `openssl speed`: 37 for X25519 and 22 for the signature. We allow 40 for a key, the hashes and AES |
| checks of presences and ballots | 50 | 44 | 59 | 45 | one signature |
| the allocator | 96 | 116 | 58 | | |
| axum and tower | 26 | 28 | 2 | | |
| hyper | 50 | 60 | 60 | | |
| tokio | 49 | 45 | 52 | | |
| the rest of rustls | 43 | 37 | 43 | | |
| our own code, JSON, libc and the standard library | 114 | 117 | 131 | | |
| **all** | 830 | 835 | 827 | **215** | |

The limit was counted on another host, which was busy. **A member costs about 0.8 ms, or nearly four times the limit.** A vote of 3,000 a second whose ports had cores enough gave 816 µs too.
A member makes about 35 system calls with five requests, and wakes a port's thread seven times, or once when the core is full.

## What each change gains

The same runs, one each. None lost a ballot. A port that is 100 ms slow makes pages ask other servers, so a small saving shows as a large change in the wait.

| at 1,200 a second | p99, ms | connections a member | the largest node, MiB |
|---|---|---|---|
| 0.6.0, whose page presumes | 451 | 1.6 | 130 |
| today's pages, with no change below | 8,563; 9,519 | 4.8; 5.2 | 176; 170 |
| **with all** | 892; 1,022 | 2.5; 2.5 | 118; 119 |
| all but the cache of blocks | 1,390 | 3.1 | 115 |
| all but the shortcut | 575 | 1.8 | 118 |
| all but freeing hyper's buffers, and the shared packet | 838 | 2.5 | 170 |
| all, with one thread for each port | 2,734 | 3.2 | 119 |

So only the cache shows by itself, and hyper's buffers in the memory. The run without the shortcut was the best of ours, so runs differ by more than the shortcut gains. In the profile the cache takes 45 µs off the allocator, and the shortcut 28 off axum and 12 off the allocator.

0.6.0 toppled at 1,700 a second, with 11 s at p99. Today's build toppled at 2,500, and **left 6,740 of 55,000 timely ballots out.** That was before the door served first those who still wait. Three more runs at 2,500 and 3,300 were stopped after 105 s.

On a busy host, with the debug build and five requests a member, two pairs of runs at 500 a second gave 1,798 against 1,392 µs, and 1,327 against 1,297. Measured by each run's own kernel and cryptography, which we did not change, the gain is 11% and 6%.
All nodes together took 6.1 against 5.1 ms a member, and 5.1 against 5.6: the board's noise hides the port.

## What stands in the way

**We read the time as waiting for memory,** though this host has no counters to show it. On the busy host, a load that misses the core's 1 MiB takes 160 ns, as the shared cache is of no use, and a miss in the TLB adds 50 to 120 ns.
The same code is cheap when it is warm:

| | µs |
|---|---|
| accepting, answering a hello and closing, 13,000 times a second on one node | 60 |
| a whole visit, when one process serves 32 browsers in a loop | 380 to 530 |
| a real visit, whose connection lies idle for seconds between its requests | 816 |

The kernel's part is four times its limit. On loopback it includes the browser's side of each packet, and a quarter of it wakes the lab's processes. Outside the allocator, no function of ours has more than 1%.
With no cost at all outside the kernel, TLS's cryptography and the checks, that core would have served 2,100 a second. The run had some repeated handshakes, so the true bound is a little higher, and still leaves no room for HTTP.

## The changes

**A cache of freed blocks** for each of the port's workers (`budget/thread_cache.rs`). It hands out the block that was freed last, which is still in the processor's cache. It costs 2 MiB a worker at most, and some unsafe code.

**A shortcut past the router** for a member's four kinds of request (`server/http/shortcuts.rs`). It calls the same handlers. Only two constant headers are written twice, and a case compares both ways.

**Hyper has a connection only while it has work** (`port/net/http1.rs`). Between requests its buffers are freed, and the connection *rests* in under 10 KiB, where hyper alone took 16. One timer replaces one for each head.
A connection whose request's body was not read stays with hyper, which alone knows where the next request begins.

**The last answer shares its packet** with the end of TLS and of TCP. They were three packets.

**A resting connection takes a quarter of a place,** so the table holds 32,768 in the same memory, for up to five minutes each. It rests only if its client has sent at most 4 KiB since it last did, since TLS would keep most of a record that was sent behind a request.
Its first byte gives it a whole place again, from whoever has been idle longest. So a flood that wakes all its connections at once holds no more memory than before.

**Files are counted by their numbers.** We first gave resting connections a fixed share of the files. With a limit of 20,000 that was nothing, since two thirds are promised to lines and tables that are nearly always empty.
The kernel gives the lowest free number, so the door sees how many the whole process has. Resting connections now use all but 4,096, and give way to any other use. The first form of that [took every file](bugs/bug-1611-resting-connections-took-every-file.md).

**Those who think go before those who review.** A server with 1,770 members a second would need 53,000 connections. Evicting the oldest of 15,900 takes each after 4.5 s, which is just before the ballot of a member who reviews for 5 s.
So a connection that has only had the opening gets the least grace. Its member makes a second handshake at the review, where nobody waits for it.
We worked this out and tested the order, but played no vote that was large enough to need it.

## What failed, and wrong guesses

- **Mimalloc for the port's threads** ([the patch](patches/port-mimalloc.patch)) took the allocator from 432 to 351 µs of 3,200, with five connections a member, and 20 MiB more. The whole did not move. It goes round all free blocks of a page before it reuses one, so its first touch of each still missed.
- **We expected fresh buffers for hyper to save CPU,** since they are warm. They save memory, and no time that we could measure.
- **Letting a port gather events.** Taking the core away for 25 ms of every 50 halved the wake-ups, and changed the cost by less than the noise. So we did not build it.
- **One thread for each port** halved the wake-ups of a full core too, and was no better.
- **Our first measurements were of an overload.** Pages that open before the round does hold T + 1 connections, and at 600 a second that toppled the ports on this host. The runs here begin with 13 idle seconds.
- TLS had nothing left to give. It already uses X25519, a P-256 key, no tickets and one write for its flight.

## Not tried

- Huge pages for the program's code. They cut a miss in the TLB from 61 to 9 ns here, but need a linker flag and a kernel that few servers have. They would mostly help nine processes on one core.
- Sending the members of a server that is short of files to one with room. They make two connections each, as they did before.
- Checking presences together, which would save about 20 µs.
- Rustls's unbuffered interface, which would take 4 KiB off a resting connection.

## Tests

`port/tests/costs.rs` counts a resting connection's bytes and a request's blocks. `http1.rs` pauses a client at every byte of five requests, and has the time limits. `table.rs` has the places and the files, and `socket.rs` counts the packets.

## The last runs

These are of release builds with bug 1611 mended, played by `bench/intake.py`. Four rounds ran side by side on a quiet host, each on eight cores, once. "Five connections" is `460b63dc`, whose page asks T + 1 servers, much as 0.6.0's does in a later vote.

| | a second | p99, ms | connections | the share of the ports' core |
|---|---|---|---|---|
| 0.6.0, a first vote | 1,000 | 355 | 1.0 | 0.76 |
| five connections | 500 | 384 | 5.0 | 0.74 |
| now, a first vote | 1,000 | 366 | 1.0 | 0.62 |
| now, a later vote | 1,000 | 373 | 1.0 | 0.70 |

So a first vote costs the port a fifth less than in 0.6.0, and a later vote under half of what five connections did. At 1,400 a second our first vote was past capacity, with a p99 of 2.7 s in a void run. Our later vote and 0.6.0 at that rate, and five connections at 750, were stopped after 80 s with no figure.
**The capacity lies between 1,000 and 1,400, where 2,500 was asked.**

We also played three turns on another host, whose cores waited for their own host for 91 to 1,415 s in each. Of its 24 rounds, 12 were stopped after 112 s and 9 were void.
The other three had a p99 of 4.1 s for 0.6.0 at 700 a second, 1.1 s for us at 700, and 0.59 s for our later vote at 400. So we have no three good runs in turn.
