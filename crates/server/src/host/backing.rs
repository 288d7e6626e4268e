//! What stands between a register's board and a later register of its line (spec 5.8).
//!
//! Whatever a node votes for, it either has noted before it signs a successor, or refuses because it has signed one.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_core::register::RegisterCore;
use parmix_protocol::{SignedChange, Stage, chain::entries_of, register::Kind};
use tokio::{task::block_in_place, time::sleep};

use crate::{
    Error,
    exchange::Exchange,
    folder::{Folder, FolderError, KnownLog, LineStanding, LineWatch},
    node::RegisterNode,
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) struct Backing {
    pub folder: Folder,
    pub exchange: Arc<Exchange>,
    pub line: Mutex<LineWatch>,
    pub log: Mutex<KnownLog>,
}

impl Backing {
    /// Tells the core if the node has stopped, which the operator's command may have brought about at any moment.
    pub(super) fn refresh(&self, core: &RegisterCore) -> Result<LineStanding, FolderError> {
        let standing = self.line.lock().standing()?;
        if standing.is_stopped && !core.is_stopped() {
            tracing::info!(
                "register {:.12} takes no more changes or ballots here, since a later one has been signed",
                core.register().id()
            );
            core.stop();
        }
        Ok(standing)
    }

    /// Whether the node may now vote for a block at `height` with these entries, which the core has accepted.
    pub(crate) fn may_back(
        &self,
        core: &RegisterCore,
        height: u64,
        entries: &[Bytes],
    ) -> Result<bool, FolderError> {
        if !entries.iter().any(|entry| matches!(Kind::of(entry), Kind::Change | Kind::Opening)) {
            return Ok(true);
        }
        // Asked first, so that the lineage below has all that those peers said.
        let has_heard = self.exchange.has_heard_of_line(core.register());
        let _lock = self.folder.lock_lines()?;
        let standing = self.refresh(core)?;
        if standing.is_stopped || (standing.may_have_forgotten && !has_heard) {
            return Ok(false);
        }
        // The rounds' sections only repeat its changes, and older ones.
        let own = entries_of(entries, core.register().id().0);
        let changes = own.filter(|entry| Kind::of(entry) == Kind::Change);
        let changes = changes.filter_map(|entry| SignedChange::parse(entry).ok()).collect();
        // The core may be a moment ahead of the log, and an opening rests on its round being noted.
        self.settle(core)?;
        self.log.lock().back(height, changes)?;
        Ok(true)
    }

    /// Notes the core's final state.
    pub(super) fn settle(&self, core: &RegisterCore) -> Result<(), FolderError> {
        let mut log = self.log.lock();
        let (height, state, rounds) = core.snapshot();
        let ledgers = rounds.iter().map(|round| round.ledger());
        let unfinished =
            ledgers.filter(|ledger| ledger.snapshot().progress.stage() < Stage::Published);
        log.settle(height, &state, unfinished.map(|ledger| ledger.round().id()).collect())
    }
}

/// Follows the node's lineage while the board rests, and notes the rounds that a majority of the servers has given up.
pub(super) async fn keep_watching(
    backing: Arc<Backing>,
    node: Arc<RegisterNode>,
) -> Result<(), Error> {
    let mut last_trouble = None;
    loop {
        let looked = block_in_place(|| {
            *node.founded_successor.lock() = backing.refresh(&node.core)?.successor;
            if node.successor().is_none() && node.trouble().is_some() {
                backing.exchange.note_stalled(node.register.line());
            }
            for round in node.core.rounds() {
                let folder = node.host_folder.round(round.ledger().round().id());
                folder.follow_notices(|| round.given_up(node.clock.now_ms()))?;
            }
            Ok::<_, FolderError>(())
        });
        let trouble = looked.err().map(|error| error.to_string());
        if let Some(error) = trouble.as_ref().filter(|_| trouble != last_trouble) {
            tracing::warn!(error, "cannot follow a change of bodies");
        }
        last_trouble = trouble;
        sleep(LOOK_EVERY).await;
    }
}
