# What the first fixes after 0.4.0 cost

2027-01-09. In force.

We timed `parmix-lab demo --submissions 200000` on release builds of 0.4.0 (`4c7c8802`) and of `a6013457`, in turn, on an idle host with 32 cores. Every promise held in all six runs.

| | 0.4.0 | with the fixes |
|---|---|---|
| verified, after the cutoff | 49.3, 48.4, 49.6 s | 49.7, 48.1, 49.9 s |
| receipts at p99 | 185, 183, 177 ms | 182, 178, 183 ms |
| the slowest receipt | 485, 334, 298 ms | 488, 377, 466 ms |
| the nodes' CPU in the window | 568, 588, 601 s | 597, 593, 608 s |
| the same from the cutoff on | 1,145, 1,129, 1,146 s | 1,157, 1,131, 1,152 s |
| the largest server | 711, 691, 697 MiB | 697, 706, 711 MiB |

The medians of time and CPU are about 1% higher, and all ranges overlap. Three runs cannot tell that from nothing. The repairs after `a6013457` were not timed, and neither was any fix by itself.
These runs have no fault. After a long outage the result comes [about two minutes later](bugs/bug-680-a-silent-outage.md#the-cost). Each bug's entry has its other costs.
