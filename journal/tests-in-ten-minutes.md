# All the tests in ten minutes

2027-01-05. Replaced by [a-short-ci](a-short-ci.md).

**The problem.** `make test` took 19 minutes from a fresh clone on 32 cores, against an aim of 12. `cargo test` runs one test program after another, and the Makefile ran its stages in turn.
Most of that time the cores waited for clusters that waited for their cutoffs.

| change | why |
|---|---|
| Compile everything first, side by side, and then test everything side by side. | Clusters need little CPU, but need it on time. So whatever only computes runs at the lowest priority. |
| `cargo-nextest` runs the Rust tests. | It runs all programs at once, sorts tests into profiles, and ends a test that hangs. |
| `make soak` has the seven tests of many random seeds, and the audit page on the whole corpus. | `make test` gives that page every eighth record. CI runs both targets. |
| Node.js comes from PyPI where the system's is too old. | Debian 12 has version 18. |

At `b7b13ce`, from a fresh clone with the system's packages installed, `make test` took 9 minutes 49 s and `make soak` 3 minutes 55 s, once each. Compiling took 3.5 minutes, and the
browser tests, which run one file at a time, took six. In a clean Debian 12 with Rust copied in, every tool installed, and the web's unit tests passed. The rest was not run there, nor on 2 cores.

**What we got wrong.** Each simulation starts a thread for every core, and 32 ran at once. A thousand threads of the lowest priority weigh as much as fifteen ordinary ones, so now eight run at a time.
The more crowded runs also found [a fault at the port](the-door.md#a-proxys-line), and a browser test that waited for only one node's clock.
