//! What a node has used: processor time, memory, and bytes from other nodes.

use std::sync::Arc;

use parmix_api::{Usage, traffic::Meter};

use super::Chain;
use crate::transfer::Fetcher;

#[derive(Clone)]
pub(crate) struct Meters {
    pub chain: Chain,
    pub gossip_received: Arc<Meter>,
    pub fetcher: Arc<Fetcher>,
}

impl Meters {
    pub fn usage(&self) -> Usage {
        use nix::sys::{resource, time::TimeValLike};
        let on_board = self.chain.health().received.plus(self.gossip_received.read());
        let received = on_board.plus(self.fetcher.received());
        let traffic = Usage { received, received_bytes: received.total(), ..Usage::default() };
        let Ok(used) = resource::getrusage(resource::UsageWho::RUSAGE_SELF) else {
            return traffic;
        };
        Usage {
            cpu_s: (used.user_time() + used.system_time()).num_microseconds() as f64 / 1e6,
            peak_rss_bytes: 1024 * used.max_rss() as u64,
            ..traffic
        }
    }
}
