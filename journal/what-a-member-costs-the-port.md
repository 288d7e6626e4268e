# What a member costs the public port

2027-01-10. In force. It follows [where-a-members-wait-goes](where-a-members-wait-goes.md), whose cache of freed blocks is now in use.

**The problem.** One core of ports served 700 browsers a second, and the target is 2,500. A member now keeps one connection from the opening to the ballot, so there are also far more idle connections than a table of 8,192 holds.

## Where the time goes

Microseconds a member, from `perf` on the ports' core, at 600 browsers a second. Each member made one connection and five requests. The build is the optimised debug one, on a host of 32 EPYC cores with a load of 150 to 240 from other work.
That host made everything about twice as dear as it is on a quiet one, the limit too.

| | before | after | the limit | how the limit was counted |
|---|---|---|---|---|
| the kernel | 391 | 367 | 70 | a C program that accepts, reads and writes five times and closes, 64 connections at a time |
| TLS's cryptography | 149 | 141 | 100 | `openssl speed`: 37 for X25519 and 22 for the signature; about 40 for a key, the hashes and AES |
| checks of presences and ballots | 54 | 85 | 45 | one signature. At 400 a second, as in "after", more ballots are checked alone |
| the allocator | 246 | 96 | | |
| axum and tower | 66 | 28 | | |
| hyper | 109 | 90 | | |
| tokio | 103 | 95 | | |
| the rest of rustls | 63 | 60 | | |
| our own code, JSON, libc and the standard library | 279 | 259 | | |
| **all** | **1,460** | **1,220** | **215** | |

A quarter of the kernel's part wakes the lab's processes, which is loopback's doing. A member makes about 35 system calls, and wakes a port's thread seven times, or once or twice when the core is full.

**The time goes in waiting for memory, and not in any function.** On this host a load that misses the core's 1 MiB takes 160 ns, as the shared cache is of no use, and a miss in the TLB adds 50 to 120 ns. So a member is about 5,000 misses.
Nine processes take turns on the core, and each request wakes code and data that have lain idle. The same visit costs 380 µs when one process serves 32 browsers in a loop.

## What each change gains

QUIET

## The changes

**A cache of freed blocks** for each of the port's workers (`budget/thread_cache.rs`). It hands out the block that was freed last, which is still in the processor's cache. It costs 2 MiB a worker at most, and some unsafe code.

**A shortcut past the router** for a member's four kinds of request (`server/http/shortcuts.rs`). It calls the same handlers. Only two constant headers are written twice, and a case compares both ways.

**Hyper has a connection only while it has work** (`port/net/http1.rs`). Between requests its buffers are freed, and the connection *rests* in 9 KiB where it took about 30. One timer replaces one for each head.
A connection whose request's body was not read stays with hyper, which alone knows where the next request begins.

**The last answer shares its packet** with the end of TLS and of TCP. They were three packets, and each woke the client.

**A resting connection takes a quarter of a place,** so the table holds 32,768 in the same memory, for up to five minutes each. It rests only if its client has sent at most 4 KiB since it last did, since TLS would keep most of a record that was sent behind a request.
Its first byte gives it a whole place again, from whoever has been idle longest. So a flood that wakes all its connections at once holds no more memory than before.

**Files are counted by their numbers.** We first gave resting connections a fixed share of the files. With a limit of 20,000 that was nothing, since two thirds are promised to lines and tables that are nearly always empty.
The kernel gives the lowest free number, so the door sees how many the whole process has. Resting connections now use all but 4,096, and give way to any other use.

**Those who think go before those who review.** A server with 1,770 members a second would need 53,000 connections. Evicting the oldest of 15,900 takes each after 4.5 s, which is just before the ballot of a member who reviews for 5 s.
So a connection that has only had the opening gets the least grace. Its member makes a second handshake at the review, where nobody waits for it.

## What failed, and wrong guesses

- **Mimalloc for the port's threads** ([the patch](patches/port-mimalloc.patch)) took the allocator from 432 to 351 µs of 3,200, with five connections a member, and 20 MiB more. The whole did not move. It goes round all free blocks of a page before it reuses one, so its first touch of each still missed.
- **We expected fresh buffers for hyper to save CPU,** since they are warm. They save memory, and no time that we could measure.
- **Letting a port gather events.** Taking the core away for 25 ms of every 50 halved the wake-ups, and changed the cost by less than the noise. A full core gathers by itself, so it cannot raise the capacity, and we did not build it.
- **Our first measurements were of an overload.** Pages that open before the round does hold T + 1 connections, and at 600 a second that toppled the ports on this host. The runs here begin with 13 idle seconds.
- TLS had nothing left to give. It already uses X25519, a P-256 key, no tickets and one write for its flight.

## Not tried

- Huge pages for the program's code. They cut a miss in the TLB from 61 to 9 ns here, but need a linker flag and a kernel that few servers have. They would mostly help nine processes on one core.
- One single-threaded runtime for each core. Tokio wakes a sibling three or four times a member, which is about 5%.
- Checking presences together, which would save about 20 µs.
- Rustls's unbuffered interface, which would take 4 KiB off a resting connection.

## Tests

`port/tests/costs.rs` counts a resting connection's bytes and a request's blocks. `http1.rs` pauses a client at every byte of five requests, and has the time limits. `table.rs` has the places and the files, and `socket.rs` counts the packets.
