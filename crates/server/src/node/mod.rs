//! A node's part in one round: the core, driven by the board, the disk and the clock.

mod events;
mod gossip;
mod heartbeat;
mod inbox;
mod meters;
mod mirror;
mod mixing;
mod monitor;
mod notices;
mod results;
mod saving;
mod status;
mod turned_away;

use std::{io, sync::Arc};

pub(crate) use events::Events;
pub use gossip::Gossiper;
pub(crate) use inbox::Inboxes;
pub(crate) use meters::Meters;
pub(crate) use mirror::Mirror;
pub(crate) use mixing::Mixing;
pub(crate) use monitor::Monitor;
use notices::Notices;
use parmix_board::{Board, Mode};
use parmix_core::{ledger::Ledger, peers::Contact};
use parmix_crypto::{Digest, ServerId, sign::SigningKey};
use parmix_protocol::{Held, Round, Signable, Signed, chain::NodeId};
pub(crate) use results::{Published, Results};
pub(crate) use saving::keep_saving;
use tokio::sync::watch;
use turned_away::Spells;

use crate::{
    Error, clock::Clock, disk::Files, folder::RoundFolder, memory::Budget, peers::SharedPeers,
    transfer::Fetcher,
};

/// The parts of a running round, for the request handlers and for the node's status. Gossip, mixing and the
/// results each run on their own, and hold only the parts that they need.
pub struct Node {
    pub(crate) me: NodeId,
    pub(crate) key: SigningKey,
    pub(crate) has_worker: bool,
    pub(crate) folder: RoundFolder,
    pub(crate) clock: Arc<Clock>,
    pub(crate) budget: Budget,
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) board: Board,
    pub(crate) files: Arc<Files>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) gossip: Arc<Gossiper>,
    pub(crate) peers: Arc<SharedPeers>,
    pub(crate) monitor: Monitor,
    pub(crate) notices: Notices,
    pub(crate) turned_away: Spells,
    pub(crate) results: Arc<Results>,
    /// The blobs that some server has named as lost, and that this one lacks.
    pub(crate) missing_blobs: watch::Sender<Vec<Digest>>,
}

impl Node {
    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        self.ledger.round()
    }

    /// Its copy of the state machine.
    pub fn ledger(&self) -> &Arc<Ledger> {
        &self.ledger
    }

    /// Its gossip.
    pub fn gossip(&self) -> &Gossiper {
        &self.gossip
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
        self.board.health().mode == Mode::Voting
    }

    /// Whether it may answer the public. A node that has seen the round end has missed nothing, so
    /// it goes on serving the record when the other nodes are long gone.
    pub fn may_answer(&self) -> bool {
        self.caught_up() || self.results.published.get().is_some()
    }

    /// When, by its own clock, it was last too busy for someone who may have been a member.
    pub fn last_shed_ms(&self) -> Option<u64> {
        self.turned_away.last_ms()
    }

    pub(crate) async fn watch_board(self: Arc<Self>) -> Result<(), Error> {
        let mut blocks = self.ledger.subscribe();
        while blocks.changed().await.is_ok() {
            let inputs = blocks.borrow_and_update().progress.inputs();
            self.peers.with(|peers, now_ms| peers.presence.block(inputs, now_ms));
        }
        Ok(())
    }

    pub(crate) fn contact(&self) -> Contact {
        let caught_up = self.caught_up();
        let contact = self.peers.with(|peers, now_ms| peers.contact(caught_up, now_ms));
        Contact { clock_ms: self.clock.now_ms(), ..contact }
    }

    /// Returns once the blob is on this node's disk, however long that takes.
    pub async fn fetch(&self, held: &Held) -> io::Result<()> {
        self.fetcher.fetch(held).await
    }
}
