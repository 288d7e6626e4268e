# Faults without root, and how far to believe them

2027-01-04. In force.

Anyone must be able to run the fault tests, so there are no network namespaces, packet filters or device mappers. Each
fault is made of something that an ordinary user may do, and each falls short of the real thing in a way worth knowing.

**Cuts hold bytes back.** A proxy that closed its connections would be kinder than a lost route: both ends would learn at
once. Ours stops forwarding and closes nothing, so nodes must find out by their own timeouts, and what was held arrives
stale when the cut ends. A one-way cut stops one direction of each stream. That is harsher than dropping packets one way,
which would soon stop TCP in both: the node goes on hearing everything. Only links that some cut names get a proxy, so runs
for speed have none.

**Children die with the parent.** A signal handler cannot cover SIGKILL, and a node that watches a pipe cannot notice while it
is stopped, which `pause` and `slow` make common. The kernel's parent-death signal covers both. It costs one `unsafe`
block, and it follows the *thread* that started the child, so a node started from a pool's thread would die when that
thread retired. Each node therefore has its own thread, which also reads its events. A test kills a rehearsal while one node
is paused and waits for all eleven to go.

**Ports.** Finding a port free is not enough when its node will be dead for a while and eight rehearsals run at once. The
rehearsal holds the UDP port of the same number as a lock, which needs no files and ends with the process.

**Snapshots** stop the node, wait until the kernel says that every thread has stopped, and copy. Files named by their hash
are linked instead.

**Usage comes from `/proc`,** read before each kill, since a node's own count dies with it.

**What is not tested here:** SIGKILL leaves unsynced writes in the page cache, so a missing `fsync` goes unseen. That needs
the simulation, or machines that lose power, which is what `--prepare` and `--attach` are for.

## What the first runs showed

All 19 tests of faults passed the first time that they ran, at a load of up to 180 on 32 cores. Since that could also mean
that they test nothing, each asserts that its faults struck before the round ended, and several assert a trace that the fault
must leave: a dead server has no accepted shuffle, a board of nine names whom it waits for, and restored nodes are needed for
the quorum. The judge has its own tests, with one spoilt history for each rule.

**A fault that did not always strike.** One test killed three servers as each offered its shuffle of step 5, and failed
because one of them never had that step: within a phase, a step goes to whoever follows the last author. It was moved to step 4,
whose turns are fixed. Checked independently: the test was wrong, since a takeover breaks no promise, but the change left only
the first steps of the phases, and so no shuffle that is made in advance. Step 5 is back as a test of its own, in which at least
one of the three faults must strike.

**Clients never wait for each other,** and latency counts from the workload's time. That is what showed an overload for what
it was. With 10,000 submissions a second offered to a host at a load of 200 to 330, where the nodes got six cores between
them, 47,867 requests got a receipt, 9,404 a refusal and 149,774 no answer in a minute; no promise was broken. But the
rehearsal was starved too, and sent its median request 6 s late. `send_lag_ms` is in the summary so that such a run is not
mistaken for a measurement of the nodes.

**A stall that was real, and was not the cause.** A second overloaded run had the same 6 s of lag, and we suspected the
kernel: a threaded process waits each time its table of open files doubles. Timed alone, each doubling took 29 to 40 ms, so
about 0.2 s on the way to 16,000 connections. That does not explain 6 s (the rehearsal had had 0.6 of a core), but it would
fall on every node in the opening rush, so nodes and the rehearsal now grow the table when they start. Its effect on p99 has
not been measured. At 2,000 requests a second on that host, the rehearsal used 160 µs of CPU a request, receipts included.
