# Bug 1344: the second verifier called a right record wrong

2027-01-10. In force. Fixed.

**Found** by a tester of the auditor's tools, who ran both verifiers on real and on changed boards. There were four differences.

| what showed | cause | fix |
|---|---|---|
| After one fast clock and a chair's close, the second verifier called the record wrong, and named an honest server | The specification sealed once the *greatest* time so far had passed the cutoff. The nodes go by the present block's time. The two differ only when a chair moves the cutoff back | The nodes are right, since the other rule takes away the members' notice. Section 3.9 and the verifier follow them |
| A `Speed` before the opening was refused by one only | The specification did not ask for the opening | It does. It also asks, as the nodes do, only that a server's *latest* speed is for another deadline, which the tester had found by reading |
| The specification put `chair`, `electors` and `proxies` last in a manifest | The second verifier had the program's order, so no test read the table | The table is mended, since the order is in every round's id. A case holds a real manifest against it |
| A file padded to 8 GiB exhausted the second verifier's memory | It read each file before it looked at its length | It compares lengths first, and maps the log |

**Cost.** The mapped log is hashed once and read later, so a program that changes it meanwhile is not noticed. Blobs are still hashed at each read.

**Tests.** The five cases `bug_1344_…`.

**Left.** No generated boards with wrong clocks are held against both verifiers. The case of the table has a chair, but no electorate or proxies.
