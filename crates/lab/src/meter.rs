//! Each node's CPU, memory and traffic at open, at the cutoff, at the result and at the end.

use parmix_api::{Status, Usage};

use crate::summary::{Costs, NodeCosts, OwnAccount, mib, rounded};

/// A node's own counts of its usage, added up over its restarts.
#[derive(Clone, Copy, Default)]
pub struct UsageTotal {
    earlier_runs: Usage,
    this_run: Usage,
    /// Whether early batches were being mixed at the last reading.
    pub is_mixing_early: bool,
}

impl UsageTotal {
    /// Takes the node's latest figures.
    pub fn note(&mut self, now: Usage) {
        let before = self.this_run;
        if now.cpu_s < before.cpu_s || now.received_bytes < before.received_bytes {
            self.earlier_runs = self.total();
        }
        self.this_run = now;
    }

    /// All its runs together.
    pub fn total(self) -> Usage {
        let (a, b) = (self.earlier_runs, self.this_run);
        Usage {
            cpu_s: a.cpu_s + b.cpu_s,
            peak_rss_bytes: a.peak_rss_bytes.max(b.peak_rss_bytes),
            received_bytes: a.received_bytes + b.received_bytes,
            received: a.received.plus(b.received),
        }
    }
}

/// Every node's totals at open, at the cutoff, at the result and at the end.
pub struct Readings(pub [Vec<Usage>; 4]);

impl Readings {
    /// What was used in between. The first `servers` nodes are servers, and `statuses` are the
    /// last that each gave.
    pub fn costs(&self, servers: usize, statuses: &[Option<Status>], early_cpu_s: f64) -> Costs {
        let [open, cutoff, result, end] = &self.0;
        let nodes: Vec<_> = (open.iter().zip(cutoff).zip(result).zip(end).zip(statuses))
            .map(|((((open, cutoff), result), end), status)| NodeCosts {
                cpu_s: rounded(result.cpu_s - cutoff.cpu_s),
                window_cpu_s: rounded(cutoff.cpu_s - open.cpu_s),
                after_result_cpu_s: rounded(end.cpu_s - result.cpu_s),
                peak_rss_mib: mib(end.peak_rss_bytes),
                received_mib: mib(result.received_bytes.saturating_sub(cutoff.received_bytes)),
                seal_to_result: status.as_ref().and_then(|it| it.seal_to_result).map(own_account),
            })
            .collect();
        let sum = |of: fn(&NodeCosts) -> f64| rounded(nodes.iter().map(of).sum());
        let most =
            |of: fn(&NodeCosts) -> f64| nodes.iter().take(servers).map(of).fold(0.0, f64::max);
        Costs {
            server_cpu_s: sum(|node| node.cpu_s),
            window_cpu_s: sum(|node| node.window_cpu_s),
            early_cpu_s: rounded(early_cpu_s),
            after_result_cpu_s: sum(|node| node.after_result_cpu_s),
            peak_rss_mib: most(|node| node.peak_rss_mib),
            received_mib: most(|node| node.received_mib),
            nodes,
        }
    }
}

fn own_account(used: Usage) -> OwnAccount {
    let by_kind = used.received.by_kind().map(|(kind, bytes)| (kind.to_owned(), mib(bytes)));
    OwnAccount { cpu_s: rounded(used.cpu_s), received_mib: by_kind.collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_that_start_again_after_a_restart_are_added() {
        let mut usage_total = UsageTotal::default();
        for (cpu_s, peak_rss_bytes, received_bytes) in [(1.0, 5, 10), (3.0, 9, 30), (0.5, 2, 40)] {
            usage_total.note(Usage { cpu_s, peak_rss_bytes, received_bytes, ..Usage::default() });
        }
        let total = usage_total.total();
        assert_eq!((total.cpu_s, total.peak_rss_bytes, total.received_bytes), (3.5, 9, 70));
    }
}
