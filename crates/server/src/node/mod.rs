//! A node's part in one round: the core, driven by the board, the disk and the clock.

mod backlogs;
mod chain;
mod challenges;
mod disk_room;
mod driver;
mod events;
mod inbox;
mod ledger;
mod meters;
mod mirror;
mod mixing;
mod proxy;
mod register;
mod results;
mod shared_checks;
mod signatures;
mod speed;
mod status;
mod turned_away;
mod turns;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

pub(crate) use backlogs::Backlogs;
use bytes::Bytes;
pub(crate) use chain::{Chain, Heights, section_of};
pub use driver::Driver;
pub(crate) use events::Events;
pub(crate) use inbox::{Inboxes, QUEUED_MESSAGES, Unread};
pub use ledger::WatchedLedger;
pub(crate) use meters::Meters;
pub(crate) use mirror::Mirror;
pub(crate) use mixing::Mixing;
use parmix_budget::memory::Budget;
use parmix_core::{Core, Health, mixer::owed};
use parmix_crypto::{ServerId, sign::SigningKey};
use parmix_protocol::{
    Held, Round, Signable, Signed, Statement, chain::NodeId, register::Standing,
};
pub(crate) use register::{RegisterNode, kept_series, series_file};
pub(crate) use results::{Published, Results};
pub(crate) use status::Wait;
use tokio::{sync::watch, task::JoinSet};
use tracing::{Instrument, Span};
use turned_away::Spells;

use crate::{
    Error, clock::Clock, disk::Files, folder::RoundFolder, peers::SharedPeers, transfer::Fetcher,
};

/// A round's tasks, which name it in the log.
pub(crate) struct Tasks {
    pub set: JoinSet<Result<(), Error>>,
    pub span: Span,
}

impl Tasks {
    pub(crate) fn spawn(&mut self, task: impl Future<Output = Result<(), Error>> + Send + 'static) {
        self.set.spawn(task.instrument(self.span.clone()));
    }
}

/// The parts of a running round, for the request handlers and for the node's status. The driver, mixing and the
/// results each run on their own, and hold only the parts that they need.
pub struct Node {
    pub(crate) me: NodeId,
    pub(crate) key: SigningKey,
    /// A round of version 3 has none.
    pub(crate) register: Option<Arc<RegisterNode>>,
    pub(crate) is_finished: watch::Receiver<bool>,
    pub(crate) is_secret_damaged: AtomicBool,
    pub(crate) folder: RoundFolder,
    pub(crate) clock: Arc<Clock>,
    pub(crate) budget: Budget,
    pub(crate) core: Arc<Core>,
    pub(crate) ledger: Arc<WatchedLedger>,
    pub(crate) chain: Chain,
    pub(crate) files: Arc<Files>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) peers: Arc<SharedPeers>,
    pub(crate) turned_away: Arc<Spells>,
    pub(crate) results: Arc<Results>,
    pub(crate) wait: parking_lot::Mutex<Wait>,
}

impl Node {
    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        self.ledger.round()
    }

    /// Its copy of the state machine.
    pub fn ledger(&self) -> &WatchedLedger {
        &self.ledger
    }

    /// What carries events to its core.
    pub fn driver(&self) -> &Driver {
        &self.driver
    }

    /// Its number as a server, unless it is a witness.
    pub fn server(&self) -> Option<ServerId> {
        self.round().as_server(self.me)
    }

    /// Signs as a server, unless it is a witness.
    pub fn sign<T: Signable>(&self, body: T) -> Option<Signed<T>> {
        Some(Signed::new(self.round().id(), self.server()?, &self.key, body))
    }

    /// Signs that it holds the record which ends at `end_height`. That is the one statement that a witness makes.
    pub(crate) fn sign_archived(&self, end_height: u64) -> Signed<Statement> {
        let statement = Statement::Archived { end_height };
        Signed::new(self.round().id(), ServerId(self.me.0), &self.key, statement)
    }

    /// Whether it has caught up with the board, and so votes.
    pub fn caught_up(&self) -> bool {
        self.driver.caught_up()
    }

    /// Whether it may answer the public. A node that has seen the round end has missed nothing, so
    /// it goes on serving the record when the other nodes are long gone.
    pub fn may_answer(&self) -> bool {
        self.caught_up() || self.results.published.get().is_some() || self.is_withdrawn()
    }

    /// How the round stands on its register, unless it is of version 3.
    pub(crate) fn standing(&self) -> Option<Standing> {
        self.register.as_ref()?.core.state().standing(self.round().id().0)
    }

    /// The round's own chain does not show a withdrawal. It only stops.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.standing() == Some(Standing::Withdrawn)
    }

    pub(crate) fn health(&self) -> Health {
        let mut health = self.core.health(self.caught_up(), self.driver.clock.now());
        if self.is_finished() {
            // Nodes send no heartbeats for a finished round, and it has no deadline left.
            health.absent = self.chain.health().unheard;
            health.catching_up.clear();
            (health.stalled_for_ms, health.seal_wait) = (None, None);
            (health.is_behind, health.has_just_woken, health.is_seal_overdue) =
                (false, false, false);
        }
        health
    }

    /// The blobs of the record that it signed for, and does not hold.
    pub(crate) fn owed_blobs(&self) -> Vec<Held> {
        let progress = self.ledger.snapshot().progress;
        self.server().map(|me| owed(&progress, me, self.files.as_ref())).unwrap_or_default()
    }

    /// Whether the round's chain takes nothing more.
    pub fn is_finished(&self) -> bool {
        *self.is_finished.borrow()
    }

    /// Whether it has ever lost its journal, and so may have forgotten a vote in this round.
    pub(crate) fn has_lost_votes(&self) -> bool {
        self.register.as_ref().is_some_and(|register| register.has_lost_votes)
    }

    /// `register.json`, unless the round is of version 3.
    pub(crate) fn register_file(&self) -> Option<Bytes> {
        Some(self.register.as_ref()?.register.file().to_bytes().into())
    }

    /// `series.json`, if the round has one.
    pub(crate) async fn series_file(&self) -> Option<Bytes> {
        self.register.as_ref()?.file(self.round().manifest().series.as_ref()?.id).await
    }

    fn has_worker(&self) -> bool {
        self.driver.has_worker.load(SeqCst)
    }

    /// Returns once the blob is on this node's disk, however long that takes.
    pub async fn fetch(&self, held: &Held) -> io::Result<()> {
        self.fetcher.fetch(held).await
    }
}
