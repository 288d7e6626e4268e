# Bug 1436: a later vote's capacity

2027-01-10. In force. Open.

**Who found it.** The benchmarks of the ports.

**How it shows.** Every member takes five connections or more, so a server's capacity is down to two fifths of the benchmarks' figure.

A page asks T + 1 servers which round is open before it shows a ballot. `preflight`'s figure for that has not been measured.

**Cause.** The page asks T + 1 servers which round is open.

**Left to try.** Let one server prove T + 1 answers.

Expected to fail: `known_issue_1436`.
