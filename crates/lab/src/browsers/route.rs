//! The way from one browser to one server, and what faults and lost packets do to it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::RwLock;

use crate::cluster::ClientCuts;

/// The shortest retransmission timeout of Linux. Bytes on a cut route are tried again this often.
pub const RETRANSMIT: Duration = Duration::from_millis(200);
/// How long Linux waits before it sends a SYN again.
const SYN_RETRANSMIT: Duration = Duration::from_secs(1);
/// What one packet carries.
const SEGMENT_BYTES: usize = 1448;

/// What the routes of all the browsers of a process have in common.
#[derive(Default)]
pub struct Conditions {
    pub round_trip: Duration,
    /// The chance that a packet is lost, below 1.
    pub loss: f64,
    pub cuts: RwLock<ClientCuts>,
}

/// The way from one browser to one server.
#[derive(Clone)]
pub struct Route {
    pub address: SocketAddr,
    pub server: usize,
    /// The number of the browser's visit.
    pub browser: u64,
    pub conditions: Arc<Conditions>,
}

impl Route {
    pub fn round_trip(&self) -> Duration {
        self.conditions.round_trip
    }

    /// Whether this browser is now cut off from every node.
    pub fn is_member_cut_off(&self) -> bool {
        self.conditions.cuts.read().members.iter().any(|share| share.includes(self.browser))
    }

    /// Whether a fault now holds back what the browser sends.
    pub fn is_cut_outward(&self) -> bool {
        self.is_member_cut_off() || self.server_cuts()[0]
    }

    /// Whether a fault now holds back what the server sends.
    pub fn is_cut_inward(&self) -> bool {
        self.is_member_cut_off() || self.server_cuts()[1]
    }

    fn server_cuts(&self) -> [bool; 2] {
        self.conditions.cuts.read().nodes.get(self.server).copied().unwrap_or_default()
    }

    /// What lost packets add to the making of a connection, which takes a SYN and its answer.
    pub fn connect_delay(&self) -> Duration {
        let kept = 1.0 - self.conditions.loss;
        resending(SYN_RETRANSMIT, 1.0 - kept * kept)
    }

    /// What lost packets add to the time that so many bytes take. A page's messages are too short for a fast
    /// retransmit, so each loss waits for the timeout.
    pub fn loss_delay(&self, bytes: usize) -> Duration {
        let Conditions { round_trip, loss, .. } = *self.conditions;
        let packets = 0..bytes.div_ceil(SEGMENT_BYTES).max(1);
        packets.map(|_| resending(round_trip + RETRANSMIT, loss)).max().unwrap_or_default()
    }
}

/// How long a packet waits until a copy of it gets through. The `timeout` doubles with each loss.
fn resending(mut timeout: Duration, loss: f64) -> Duration {
    const MAX_TIMEOUT: Duration = Duration::from_secs(120);
    let mut waited = Duration::ZERO;
    while loss > 0.0 && rand::random_bool(loss) {
        waited += timeout;
        timeout = MAX_TIMEOUT.min(2 * timeout);
    }
    waited
}

#[cfg(test)]
mod tests {
    use super::*;

    fn route(loss: f64) -> Route {
        let round_trip = Duration::from_millis(100);
        let conditions = Arc::new(Conditions { round_trip, loss, ..Conditions::default() });
        Route { address: ([127, 0, 0, 1], 9).into(), server: 0, browser: 0, conditions }
    }

    /// The share of 100,000 draws that are at least `least_ms`. Its standard deviation is under 0.0016.
    fn share_from(least_ms: u128, draw: impl Fn() -> Duration) -> f64 {
        (0..100_000).filter(|_| draw().as_millis() >= least_ms).count() as f64 / 100_000.0
    }

    #[test]
    fn each_packet_may_be_lost_and_each_further_loss_doubles_the_wait() {
        let (lossy, clean) = (route(0.2), route(0.0));
        let is_near = |share: f64, wanted: f64| (share - wanted).abs() < 0.012;
        assert!(is_near(share_from(300, || lossy.loss_delay(100)), 0.2));
        assert!(is_near(share_from(900, || lossy.loss_delay(100)), 0.04));
        assert!(is_near(share_from(300, || lossy.loss_delay(3 * SEGMENT_BYTES)), 0.488));
        assert!(is_near(share_from(1000, || lossy.connect_delay()), 0.36));
        assert_eq!(clean.loss_delay(1 << 20) + clean.connect_delay(), Duration::ZERO);
    }
}
