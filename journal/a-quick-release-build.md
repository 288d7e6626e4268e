# A release build without link-time optimisation

2027-01-10. In force.

**The problem.** Testers waited 13 minutes for the release's programs on a shared host of 32 cores, most of it in the last crate. With `lto = "thin"` the libraries hold only bitcode, so each of the three programs optimised and emitted the whole of itself again, with line tables. On a busy host we measured 12:09, of which `parmix` alone took the last 5:00.

| option | |
|---|---|
| A further profile for testers | They would test other code than users run, and every script names `target/release` |
| Keep link-time optimisation for the package only | Our first change. It has the same fault, and is worth it only if the package gains |
| **Neither it nor line tables, anywhere** (chosen) | |

**Measured** on an idle host of 32 AMD EPYC cores without IFMA. Each build was made once, from nothing. The round is `parmix-lab workload w -n 200000 --window-s 20 --seed 7`, three times each in turn.

| | with both | with neither |
|---|---|---|
| `cargo build --release`, s | 242 | 165 |
| all nodes' CPU until the result, s | 925, 911, 910 | 908, 864, 893 |
| the auditor's CPU, s | 82, 81, 82 | 79, 78, 80 |
| from the cutoff to verified, s | 17.1, 16.6, 16.5 | 16.7, 16.1, 16.6 |

**Our guess was wrong.** We expected to pay a few percent, and to keep the option for the package. The programs are no slower without it. The hot loops lie within one crate each, and dalek is still built as one unit. We did not measure a host with IFMA, or the ports under browsers.

**The cost.** A backtrace of a release has no line numbers. The package never had them, and a panic still names its line.
