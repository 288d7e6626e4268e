# Bug 911: browsers past capacity

2027-01-10. In force. Open.

**Who found it.** The benchmarks of the ports, and a tester of overload.

**How it shows.** Past capacity, browsers make up to 45 connections each, and wait for minutes.

As a backlog drains, the ports count as little as a quarter of their capacity.

**Cause.** Waiting pages try further servers on new connections, and handshakes take the ports' core.

**Left to try.** Fewer repeats of a ballot that is held, or HTTP/2. [One connection a member](../one-connection-a-member.md) has what was tried.

**No test shows it.** Only the timed case of bug 27 shows the wait.
