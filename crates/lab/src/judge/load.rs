//! When the host was so loaded that promise 7, which assumes short delays, did not apply.

/// A ballot that the ordinary client begins this long before the cutoff must count.
pub const IN_TIME_MS: f64 = 250.0;
/// If this host kept the clients' own timers waiting, it kept the nodes waiting too, and a ballot must be
/// earlier than so many times that lag.
const LAG_FACTOR: f64 = 10.0;
/// Lag counts in requests that were sent this close to the cutoff.
const CLOSING_MS: f64 = 2000.0;

/// The load on a round, as its clients saw it.
pub struct Load {
    /// When requests began and ended, each in order.
    sent_ms: Vec<f64>,
    done_ms: Vec<f64>,
    cutoff_ms: f64,
    /// How long a ballot may take to reach an honest server.
    margin_ms: f64,
    queue_len: usize,
}

impl Load {
    /// Takes the times at which each request was due, was sent and ended. No server says "busy" with
    /// `queue_len` requests waiting, or fewer.
    pub fn new(requests: impl Iterator<Item = [f64; 3]>, cutoff_ms: f64, queue_len: usize) -> Self {
        let (mut sent_ms, mut done_ms, mut margin_ms) = (Vec::new(), Vec::new(), IN_TIME_MS);
        for [due, sent, done] in requests {
            // After the cutoff the mix takes every core, which says nothing about intake.
            if due < cutoff_ms && (sent - cutoff_ms).abs() < CLOSING_MS {
                margin_ms = margin_ms.max(LAG_FACTOR * (sent - due));
            }
            sent_ms.push(sent);
            done_ms.push(done);
        }
        sent_ms.sort_by(f64::total_cmp);
        done_ms.sort_by(f64::total_cmp);
        Self { sent_ms, done_ms, cutoff_ms, margin_ms, queue_len }
    }

    /// Gives each ballot at least `margin_ms` to reach an honest server.
    pub fn allowing(self, margin_ms: f64) -> Self {
        Self { margin_ms: self.margin_ms.max(margin_ms), ..self }
    }

    /// Whether a ballot that was sent at this time had to be accepted. Full queues excuse it only if
    /// they were full both when it was due at a server and at the cutoff.
    pub fn owes_input(&self, sent_ms: f64) -> bool {
        let arrived_ms = sent_ms + self.margin_ms;
        let is_excused = self.may_be_busy(arrived_ms) && self.may_be_busy(self.cutoff_ms);
        arrived_ms <= self.cutoff_ms && !is_excused
    }

    fn may_be_busy(&self, at_ms: f64) -> bool {
        let so_far = |times: &[f64]| times.partition_point(|&ms| ms <= at_ms);
        so_far(&self.sent_ms).saturating_sub(so_far(&self.done_ms)) > self.queue_len
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(requests: &[[f64; 3]]) -> Load {
        Load::new(requests.iter().copied(), 10_000.0, 2)
    }

    #[test]
    fn only_lag_before_the_cutoff_widens_the_margin() {
        let after = load(&[[10_500.0, 11_000.0, 11_001.0]]);
        assert!(after.owes_input(9750.0) && !after.owes_input(9751.0));
        let before = load(&[[9000.0, 9050.0, 9100.0]]);
        assert!(before.owes_input(9500.0) && !before.owes_input(9501.0));
    }

    #[test]
    fn full_queues_excuse_no_ballot_that_came_before_they_filled() {
        let waiting = [9000.0, 9000.0, 11_000.0];
        let full = load(&[waiting; 3]);
        assert!(full.owes_input(8700.0) && !full.owes_input(8800.0));
        assert!(load(&[waiting; 2]).owes_input(9750.0));
        assert!(load(&[[9000.0, 9000.0, 9900.0]; 3]).owes_input(9100.0));
    }
}
