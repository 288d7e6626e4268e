# Clients on several machines, and one judge

2027-01-08. In force.

A rehearsal encrypted every request before the opening, and held it until the verdict. For 12 million that is minutes of waiting and about 10 GB, on the machine whose auditor is being timed.

| option | |
|---|---|
| Each machine judges its own part | Not built. No part can say that an input was sent by nobody, or that the outputs are the inputs. |
| Players leave files, and a judge reads them later | Not built. The files are gigabytes, and all that was seen of the nodes would need a format too. |
| Players report each answer over one connection | Kept. Only data travels, and each role is started by its own command. |

A player encrypts 100,000 requests ahead, and keeps only those that a later request resends or copies. Parts follow the member, since the rule for a second ballot compares two of one member's times, and so needs one clock.
The rules did not change. The judge gives no verdict unless it has one report for each request, and every reading of them was whole.

| at 12 million | peak memory |
|---|---|
| a player | 0.3 to 0.8 GiB |
| the judge during the round | 150 MiB |
| the judge at its verdict, with the reports in memory | 9.0 GiB |
| the same, with the reports on disk and equal ballots kept once | 3.8 GiB; 9.7 at 30 million |

**So the judge's memory is not bounded.** It takes about 330 bytes a request, where we had counted on 190. Its table of digests, and the lists of inputs and outputs, would have to be sorted on disk.
Its passes run on one core, and took about five minutes at 30 million.

Encrypting during the window needs cores. Two players of 4 cores sent up to 2 s late at 27,000 a second, and two of 8 without IFMA up to 13 s late at 19,000 with comments.
That shows in `send_lag_ms`, and counts towards the receipts' times.
