# Bug 1611: resting connections took every file

2027-01-10. In force. Fixed.

**Who found it.** The vote of 2.4 million browsers on separate machines, and a tester of the port. No release had it.

**How it showed.** The busiest server used up its 20,000 files in 15 s. It accepted nobody for 20 s and could not open its own files, and the whole vote collapsed at 125,000 ballots. With 900 files it took 1,135 members.

**Cause.** [The door counts files by their numbers](../what-a-member-costs-the-port.md), and evicted one connection for each number past the limit. The next caller got the number that was freed, which is low, and evicted nobody. So the count rose by one for every two callers.
The test had given each caller the *count* of open files as its number, which is not what the kernel does. No real node had been run short of files.

**Fix.** A high number evicts the whole excess, less those that are leaving already. The count still creeps up, by about the root of twice the limit, until the connections with high numbers have their own turn to go. That is some 180 files of a reserve of 4,096.
An accept that fails for lack of files evicts as many as the reserve.

**Cost.** None that we know.

**Tests.** `table.rs` hands out the lowest free number, to single callers and to bursts. `bug_1611_resting_connections_leave_a_node_its_files.py` brings 3,600 members to a node with 900 files.

**What is left.** Files that others open are noticed only at the public port's next accept. A flood that fills the port of other nodes can take most of the reserve until then.
