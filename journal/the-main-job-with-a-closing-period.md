# The main job with a closing period

2027-01-08. In force.

A server gives no [word](../docs/spec-closing.md) if a bundle has waited 1 s in the first half of the closing period. That rule had not been measured at 200,000 submissions, where the closing rush fills the cores.
If it fired there, an ordinary large round would extend its own cutoff.

We played `checker/play crashes-and-liars --apart` on 0.3.0 (`3abadb8a`) and on `f25d709e` in turn, each with its own checker, on an idle 32-core host without IFMA. The seeds were new, 914221 to 914223.
These six are all the runs that were made. [The benchmarks](../docs/benchmarks.md#what-the-closing-period-costs) have the table, and [the raw lines](../bench/results/closing-period-main-job.csv) are kept.

- **All six passed, and named both liars. No cutoff moved.** The new seal came 0.03 s after the cutoff at the latest, with two liars and a server that was killed in the last second before the close.
- **The new code lost no ballot.** 0.3.0 lost one, sent 4 ms before its cutoff, which its promise allowed.
- **From the close, the result is verified 4.5 to 5.7 s later:** after 56.5 to 57.7 s, against 51.7 to 52.0. The period costs 10 s, and the old seal took 6 s under these faults. Without faults the old seal was quicker,
  so expect nearly the whole period as the cost there.
- **From the seal it is 0.6 to 1.8 s slower:** 46.5 to 47.7 s against 45.6 to 45.9. The servers' CPU time for mixing is no greater (1,054 to 1,084 s against 1,080 to 1,087). The host kept the new runs waiting for a core
  for 8 to 10 s in all, and the old ones for 1 to 3 s. Three pairs cannot tell that from a real cost.
- **The new rounds have 188 to 273 fewer inputs, and that is no loss.** 0.3.0 counted 257, 190 and 273 ballots that were sent after its cutoff, within the tolerance. The new rounds counted none, and had 249, 188 and 273 fewer inputs.
- Receipts are the same at p50 and p99. The largest node held 30 and 53 MiB more in two pairs, and 6 MiB less in the third.

## The meeting

[Three more pairs](../bench/results/closing-period-meeting.csv) played the case `meeting-cut` of `bench/waits.py` on such a host, with a draft of version 4. 0.3.0 lost 608 to 633 of 15,000 ballots, and the new code none.
The result came about 4 s later. **Receipts were slower:** 924 to 928 ms at p99 against 509 to 521, which is close to the bound of 1 s. The cause is not traced. The old lab gives the browsers many addresses, so the loads are not quite the same.

## What this does not show

We did not record how many servers gave their word, or how long a bundle waited. So at least T + 1 words came in time, but the margin is unknown. Slower servers, a larger closing rush and 2.4 million ballots were not run.
Nor was the code after `f25d709e`, which also counts the eviction of a slow handshake as busy.
