//! Watches for a wrong clock, and logs when that or other trouble begins or ends.

use parking_lot::Mutex;
use parmix_core::health::ClockCheck;
use parmix_protocol::{Round, chain::NodeId};

pub(crate) struct Monitor {
    pub(super) clocks: Mutex<ClockCheck>,
    logged: Mutex<Option<String>>,
}

impl Monitor {
    pub(crate) fn new(round: &Round, me: NodeId) -> Self {
        let clocks = Mutex::new(ClockCheck::new(round, me));
        Self { clocks, logged: Mutex::default() }
    }

    /// Logs what is wrong, unless that was the last thing logged.
    pub(super) fn log(&self, trouble: Option<String>) {
        let mut logged = self.logged.lock();
        match &trouble {
            _ if trouble == *logged => {}
            Some(trouble) => tracing::warn!("{trouble}"),
            None => tracing::info!("this node is healthy again"),
        }
        *logged = trouble;
    }
}
