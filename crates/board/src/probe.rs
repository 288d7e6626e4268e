//! Finding out that links and disks are quick again, while the timeout is still long.
//!
//! Views cannot show that soon enough: after an outage, a single one with a dead leader could take a minute.
//!
//! Every vote waits for its sender's disks. So a node answers pings only while its disks are quick, and a quorum of
//! answers means that a view could be quick too. Only timeouts depend on this.

use std::{collections::BTreeSet, sync::Arc, time::SystemTime};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use parmix_protocol::chain::{NodeId, quorum_for};

use crate::{
    backoff::Backoff,
    error::Error,
    links::{Channel, Links},
    message::{Control, encode},
    tasks::Tasks,
};

/// A block is notarized after this many syncs in turn: the block and a vote, at its leader and then at each voter.
const SYNCS_IN_A_VIEW: u32 = 4;

/// Writes and syncs a file of no importance, on each disk that a vote waits for.
pub(crate) type SyncDisks = Box<dyn Fn() -> BoxFuture<'static, Result<(), Error>> + Send + Sync>;

pub(crate) struct Probe {
    links: Arc<Links>,
    backoff: Arc<Backoff>,
    sync_disks: SyncDisks,
    tasks: Tasks,
    /// The number of the latest ping, and who has answered it.
    latest: Mutex<(u64, BTreeSet<NodeId>)>,
    disks: Mutex<Disks>,
}

/// What this node knows of its own disks.
#[derive(Default)]
struct Disks {
    /// Whether a peer has pinged since the last sync began.
    is_asked: bool,
    /// Whether the last sync that ended was slow.
    were_slow: bool,
    syncing_since: Option<SystemTime>,
}

impl Probe {
    pub fn new(
        links: Arc<Links>,
        backoff: Arc<Backoff>,
        sync_disks: SyncDisks,
        tasks: Tasks,
    ) -> Self {
        let (latest, disks) = Default::default();
        Self { links, backoff, sync_disks, tasks, latest, disks }
    }

    /// While the timeout is stretched, pings every peer once in each usual timeout.
    pub async fn ping(self: Arc<Self>) -> Result<(), Error> {
        let Self { links, backoff, tasks, latest, .. } = &*self;
        let quorum = quorum_for(links.others().count() + 1);
        for number in 1.. {
            *latest.lock() = (number, BTreeSet::new());
            let is_stretched = backoff.current() > backoff.base();
            if is_stretched {
                links.send(links.others(), Channel::Control, encode(&Control::Ping(number)));
                if self.answers_ping() {
                    self.note_pong(links.me(), number);
                }
            }
            tasks.sleep(backoff.base()).await;
            if is_stretched {
                let quick = std::mem::take(&mut latest.lock().1);
                backoff.note_probe((quick.len() >= quorum).then_some(quick), tasks.now());
            }
        }
        Ok(())
    }

    /// Times a sync while pings come, and until a slow disk is quick again. No number of pings makes that more frequent.
    pub async fn time_disks(self: Arc<Self>) -> Result<(), Error> {
        loop {
            self.tasks.sleep(self.backoff.base()).await;
            let began = self.tasks.now();
            {
                let mut disks = self.disks.lock();
                if !disks.is_asked && !disks.were_slow {
                    continue;
                }
                (disks.is_asked, disks.syncing_since) = (false, Some(began));
            }
            (self.sync_disks)().await?;
            let mut disks = self.disks.lock();
            (disks.were_slow, disks.syncing_since) = (self.is_overdue(began), None);
        }
    }

    pub fn note_ping(&self, from: NodeId, number: u64) {
        if self.answers_ping() {
            self.links.send_control(from, &Control::Pong(number));
        }
    }

    pub fn note_pong(&self, from: NodeId, number: u64) {
        let (latest, answered) = &mut *self.latest.lock();
        if number == *latest {
            answered.insert(from);
        }
    }

    /// Whether the disks are quick, as far as is known. Also asks for them to be timed again.
    fn answers_ping(&self) -> bool {
        let mut disks = self.disks.lock();
        disks.is_asked = true;
        !disks.were_slow && !disks.syncing_since.is_some_and(|began| self.is_overdue(began))
    }

    fn is_overdue(&self, sync_began: SystemTime) -> bool {
        self.tasks.since(sync_began) > self.backoff.base() / SYNCS_IN_A_VIEW
    }
}
