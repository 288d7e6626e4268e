//! Finding out that links and disks are quick again, while the timeout is still long.
//!
//! Views cannot show that soon enough: after an outage, a single one with a dead leader could take a minute.
//!
//! Every vote waits for its sender's disks. So an answer to a ping says how quick those are, and a quorum is counted
//! for each [`DiskPace`]. One disk that always lags then cannot hide the end of an outage. Only timeouts depend on this.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::SystemTime,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use parmix_protocol::chain::{NodeId, quorum_for};

use crate::{
    backoff::Backoff,
    error::Error,
    links::{Channel, Links},
    message::{Control, DiskPace, encode},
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
    latest: Mutex<(u64, BTreeMap<NodeId, DiskPace>)>,
    disks: Mutex<Disks>,
}

/// What this node knows of its own disks.
#[derive(Default)]
struct Disks {
    /// Whether a peer has pinged since the last sync began.
    is_asked: bool,
    /// The pace of the last sync that ended.
    pace: DiskPace,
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
            *latest.lock() = (number, BTreeMap::new());
            let is_stretched = backoff.current() > backoff.base();
            if is_stretched {
                links.send(links.others(), Channel::Control, encode(&Control::Ping(number)));
                self.note_pong(links.me(), number, self.ask_disks());
            }
            tasks.sleep(backoff.base()).await;
            if is_stretched {
                let answers = std::mem::take(&mut latest.lock().1);
                for pace in DiskPace::ALL {
                    let keeping_pace = answers.iter().filter(|(_, theirs)| **theirs <= pace);
                    let quick = BTreeSet::from_iter(keeping_pace.map(|(node, _)| *node));
                    backoff.note_probe(pace, (quick.len() >= quorum).then_some(quick), tasks.now());
                }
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
                if !disks.is_asked && disks.pace == DiskPace::Quick {
                    continue;
                }
                (disks.is_asked, disks.syncing_since) = (false, Some(began));
            }
            (self.sync_disks)().await?;
            let mut disks = self.disks.lock();
            (disks.pace, disks.syncing_since) = (self.pace_since(began), None);
        }
    }

    pub fn note_ping(&self, from: NodeId, number: u64) {
        self.links.send_control(from, &Control::Pong(number, self.ask_disks()));
    }

    pub fn note_pong(&self, from: NodeId, number: u64, pace: DiskPace) {
        let (latest, answered) = &mut *self.latest.lock();
        if number == *latest {
            answered.insert(from, pace);
        }
    }

    /// The pace of the disks, as far as is known. Also asks for them to be timed again.
    fn ask_disks(&self) -> DiskPace {
        let mut disks = self.disks.lock();
        disks.is_asked = true;
        let so_far = disks.syncing_since.map(|began| self.pace_since(began));
        disks.pace.max(so_far.unwrap_or_default())
    }

    fn pace_since(&self, sync_began: SystemTime) -> DiskPace {
        let (took, timeout) = (self.tasks.since(sync_began), self.backoff.base());
        if took <= timeout / SYNCS_IN_A_VIEW {
            DiskPace::Quick
        } else if took <= timeout {
            DiskPace::Lagging
        } else {
            DiskPace::Slow
        }
    }
}
