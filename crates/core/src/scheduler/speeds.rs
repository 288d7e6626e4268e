//! How far the speeds that servers have stated on the board are believed.

use std::collections::BTreeMap;

use parmix_crypto::ServerId;
use parmix_protocol::Progress;

use crate::tuning::routes::{MAX_SPEED, NO_SPEED, SAME_SPEED, SAME_SPEED_WITH_MANY_SEATS};

/// Each server's speed, as a multiple of the (T+1)th highest. An honest server is at least as fast as that one.
#[derive(Clone, Default)]
pub(super) struct Speeds(Vec<f64>);

impl Speeds {
    pub(super) fn of(progress: &Progress) -> Self {
        let round = progress.round();
        Self::new(progress.speeds(), round.server_count(), round.threshold() - 1)
    }

    /// The same, for a phase of so many large `batches`. Smaller differences count if there are seats enough to follow them.
    pub(super) fn for_batches(progress: &Progress, batches: usize) -> Self {
        let (servers, liars) = (progress.round().server_count(), progress.round().threshold() - 1);
        let same = if batches >= 2 * servers { SAME_SPEED_WITH_MANY_SEATS } else { SAME_SPEED };
        Self::within(same, progress.speeds(), servers, liars)
    }

    pub(super) fn new(stated: &BTreeMap<ServerId, u32>, servers: usize, liars: usize) -> Self {
        Self::within(SAME_SPEED, stated, servers, liars)
    }

    /// Speeds that differ from the usual one by less than the factor `same` count as equal to it.
    pub(super) fn within(
        same: f64,
        stated: &BTreeMap<ServerId, u32>,
        servers: usize,
        liars: usize,
    ) -> Self {
        let Some(unit) = usual(stated, servers, liars) else { return Self(vec![1.0; servers]) };
        let believed = |server| {
            let speed =
                f64::from(stated.get(&ServerId(server)).copied().unwrap_or(0)) / f64::from(unit);
            let is_same = speed < same && speed * same > 1.0;
            if is_same { 1.0 } else { speed.clamp(NO_SPEED, MAX_SPEED) }
        };
        Self((0..servers as u16).map(believed).collect())
    }

    pub(super) fn get(&self, server: ServerId) -> f64 {
        self.0.get(server.index()).copied().unwrap_or(1.0)
    }

    /// Whether the routes give `server` no seat, since it has stated no speed.
    pub(super) fn is_left_out(&self, server: ServerId) -> bool {
        self.get(server) <= NO_SPEED
    }

    pub(super) fn are_equal(&self) -> bool {
        self.0.iter().all(|&speed| speed == 1.0)
    }

    pub(super) fn servers(&self) -> impl Iterator<Item = ServerId> + Clone {
        (0..self.0.len() as u16).map(ServerId)
    }

    /// The same, but that a server of half the usual speed counts as a quarter, and one of a third as a ninth.
    pub(super) fn sparing_the_slow(&self) -> Self {
        Self(self.0.iter().map(|speed| speed * speed.min(1.0)).collect())
    }

    /// The same, but that these servers are to get no work.
    pub(super) fn without(&self, failed: &[ServerId]) -> Self {
        let speed = |server| if failed.contains(&server) { NO_SPEED } else { self.get(server) };
        Self(self.servers().map(speed).collect())
    }
}

/// The (T+1)th highest of the stated speeds.
pub(super) fn usual(stated: &BTreeMap<ServerId, u32>, servers: usize, liars: usize) -> Option<u32> {
    let mut sorted = Vec::from_iter(stated.values().copied());
    sorted.sort_unstable();
    // More than T servers cannot all be down. If they seem so, the board took too few statements in time.
    sorted.into_iter().nth_back(liars).filter(|&speed| speed > 0 && stated.len() + liars >= servers)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn believed(stated: &[u32]) -> Vec<f64> {
        Speeds::new(&(0..).map(ServerId).zip(stated.iter().copied()).collect(), 7, 2).0
    }

    #[test]
    fn liars_count_as_twice_as_fast_at_most_and_change_no_other_speed() {
        assert_eq!(believed(&[u32::MAX, u32::MAX, 9, 9, 9, 9, 9]), [2., 2., 1., 1., 1., 1., 1.]);
    }

    #[test]
    fn nothing_is_believed_if_more_than_t_servers_are_silent() {
        assert_eq!(believed(&[8, 4, 2, 1]), [1.0; 7]);
    }
}
