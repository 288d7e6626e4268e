//! Finding out that the links are quick again, while the timeout is still long.
//!
//! Views cannot show that soon enough: after an outage, a single one with a dead leader could take a minute.

use std::{collections::BTreeSet, sync::Arc};

use parking_lot::Mutex;
use parmix_protocol::chain::{NodeId, quorum_for};

use crate::{
    backoff::Backoff,
    error::Error,
    links::{Channel, Links},
    message::{Control, encode},
    tasks::Tasks,
};

pub(crate) struct Probe {
    links: Arc<Links>,
    backoff: Arc<Backoff>,
    tasks: Tasks,
    /// The number of the latest ping, and who has answered it.
    latest: Mutex<(u64, BTreeSet<NodeId>)>,
}

impl Probe {
    pub fn new(links: Arc<Links>, backoff: Arc<Backoff>, tasks: Tasks) -> Self {
        Self { links, backoff, tasks, latest: Mutex::default() }
    }

    /// While the timeout is stretched, pings every peer once in each usual timeout.
    pub async fn run(self: Arc<Self>) -> Result<(), Error> {
        let Self { links, backoff, tasks, latest } = &*self;
        let quorum = quorum_for(links.others().count() + 1);
        for number in 1.. {
            *latest.lock() = (number, BTreeSet::from([links.me()]));
            let is_stretched = backoff.current() > backoff.base();
            if is_stretched {
                links.send(links.others(), Channel::Control, encode(&Control::Ping(number)));
            }
            tasks.sleep(backoff.base()).await;
            if is_stretched {
                let quick = std::mem::take(&mut latest.lock().1);
                backoff.note_probe((quick.len() >= quorum).then_some(quick), tasks.now());
            }
        }
        Ok(())
    }

    pub fn note_pong(&self, from: NodeId, number: u64) {
        let (latest, answered) = &mut *self.latest.lock();
        if number == *latest {
            answered.insert(from);
        }
    }
}
