# Version 3 on separate machines

2027-01-08. Replaced by [twelve-million](twelve-million.md).

2.4 million ballots of two questions (one of 3 options, and up to four of 12) with comments apart, nine servers and two 2-core witnesses 40 ms apart, and one 8-core machine for the library's client and the auditor.
**Each figure is of one run.** The clean round on fast servers had an opening rush and a closing surge of 24,000 a second, and the others had steady traffic. Version 2 was measured on other such
machines, with a surge and 14 questions, so this is no comparison in turn. Virtual machines differ in speed by up to 1.75 times, and from minute to minute. [The runs](../bench/results/version-3-machines.csv).

| fast servers: 8 cores with IFMA, at `3622eaa` | version 2 | version 3 | target | |
|---|---|---|---|---|
| the answers are served | 21 s | 15.7 s; 21.1 s on a slower set | no later | met; a tie on the slower set |
| everything is verified by the auditor | 65 s | 50.6 s | 45 s | **missed** |
| the same, three neighbours cut off silently | 88 s, cut at 11 s | 60.8 s; 74.5 s on the slower set; cut at 31 and 32 s | 65 s | **met on one set of two,** with a late cut |
| CPU a ballot from the cutoff to the result | 1.12 ms | 0.88 ms | 0.85 ms | **missed** |
| the auditor's memory | 3.5 GiB | 835 MiB | 1 GiB | met |
| the record, before [it was made smaller](a-smaller-record.md) | 7.1 GB | 7.0 GB | no larger | met |

The bottlenecks are the CPU of the slowest server, since version 3 does not share out work by speed, and then the auditor's, which is busy nearly throughout. A cut at 11 s would cost more, and was not run. Five more rounds with drafts of this code
were verified after 48 to 58 s. [The journal](the-slowest-server.md) has them, and the profile.

| small servers: 2 cores, AVX2, 100 Mbit/s from 4 s after the cutoff, a hard limit of 1 GiB; at `3622eaa` | version 2 | version 3 | target | |
|---|---|---|---|---|
| the answers are served | 214 s | 132 s | 150 s | met on even machines |
| everything is verified by the auditor | 752 s | 474 s | 500 s | met on even machines |
| every node holds and has verified the record, at `66c45d2` | | 21.4 minutes | 45 minutes | met |
| a node's memory until the result | 3.4 GiB | 709 MiB | 1 GiB | met |

**Uneven machines miss both times.** At `35a96b2`, a set whose slowest server was busy 95% of the time and whose quickest 46% served the answers after 217 s, and was halfway through the
comments at 630 s. Version 4 [shares work by speed](work-follows-speed.md), and has not been run on such a set.

| also | version 3 | target | |
|---|---|---|---|
| a small server with 2.4 million inputs is ready after a restart, with a cold disk, at `35a96b2` | 11.5 s | 10 s | **missed**; the replay has since been made a quarter faster, at 600,000 |
| [the arithmetic that ARM runs](plain-integers.md), against dalek's serial code, both on x86 | 1.65 times as fast; 1.34 with no roots cached | 1.7 | **missed** |
| `verify --follow` with no folder, of that round after its end, from those links | 199 s, in 800 MiB and 1.5 GB of disk | | |
| 10 million ballots without comments on small servers, once, at `2ba92a0` | 754 MiB; served after 654 s, and verified after 735 s in 945 MiB | 1 GiB | met |
