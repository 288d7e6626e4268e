//! A node's part in one round: the core, driven by the board, the disk and the clock.

mod driver;
mod events;
mod inbox;
mod ledger;
mod meters;
mod mirror;
mod mixing;
mod proxy;
mod results;
mod speed;
mod status;
mod turned_away;
mod turns;

use std::{io, sync::Arc};

pub use driver::Driver;
pub(crate) use events::Events;
pub(crate) use inbox::Inboxes;
pub use ledger::WatchedLedger;
pub(crate) use meters::Meters;
pub(crate) use mirror::Mirror;
pub(crate) use mixing::Mixing;
use parmix_board::Board;
use parmix_core::{Core, Health};
use parmix_crypto::{ServerId, sign::SigningKey};
use parmix_protocol::{Held, Round, Signable, Signed, chain::NodeId};
pub(crate) use results::{Published, Results};
pub(crate) use status::Wait;
use turned_away::Spells;

use crate::{
    clock::Clock, disk::Files, folder::RoundFolder, memory::Budget, peers::SharedPeers,
    transfer::Fetcher,
};

/// The parts of a running round, for the request handlers and for the node's status. The driver, mixing and the
/// results each run on their own, and hold only the parts that they need.
pub struct Node {
    pub(crate) me: NodeId,
    pub(crate) key: SigningKey,
    pub(crate) has_worker: bool,
    /// Whether it has ever lost its journal in this round.
    pub(crate) has_lost_votes: bool,
    pub(crate) folder: RoundFolder,
    pub(crate) clock: Arc<Clock>,
    pub(crate) budget: Budget,
    pub(crate) core: Arc<Core>,
    pub(crate) ledger: Arc<WatchedLedger>,
    pub(crate) board: Board,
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

    /// Whether it has caught up with the board, and so votes.
    pub fn caught_up(&self) -> bool {
        self.driver.caught_up()
    }

    /// Whether it may answer the public. A node that has seen the round end has missed nothing, so
    /// it goes on serving the record when the other nodes are long gone.
    pub fn may_answer(&self) -> bool {
        self.caught_up() || self.results.published.get().is_some()
    }

    pub(crate) fn health(&self) -> Health {
        self.core.health(self.caught_up(), self.driver.clock.now())
    }

    /// Returns once the blob is on this node's disk, however long that takes.
    pub async fn fetch(&self, held: &Held) -> io::Result<()> {
        self.fetcher.fetch(held).await
    }
}
