//! The board's [`App`]: it hands the board's calls to the core, and its gossip to the inboxes.

use std::sync::Arc;

use bytes::Bytes;
use parmix_board::{App, Proposal, Verdict, Work};
use parmix_core::{Core, Event, Unsaved, job::JobError};
use parmix_crypto::Digest;
use parmix_protocol::{
    BadBlock, Entry,
    chain::{Block, Fork, NodeId},
};
use tokio::sync::mpsc;

use crate::{
    Error,
    clock::RoundClock,
    disk::Files,
    node::{Events, Inboxes, WatchedLedger},
};

pub(super) struct BoardApp {
    pub(super) core: Arc<Core>,
    pub(super) ledger: Arc<WatchedLedger>,
    pub(super) clock: RoundClock,
    pub(super) files: Arc<Files>,
    pub(super) events: Arc<Events>,
    pub(super) inboxes: Inboxes,
    pub(super) fatal: mpsc::UnboundedSender<Error>,
}

impl BoardApp {
    /// If the write fails, this stops the node and returns `None`.
    fn save<T>(&self, unsaved: Unsaved<T>) -> Option<T> {
        let saved = unsaved.save(self.files.as_ref());
        saved.map_err(|error| self.fatal.send(JobError::Disk(error).into())).ok()
    }
}

impl App for BoardApp {
    fn height(&self) -> u64 {
        self.ledger.snapshot().height
    }

    fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
        self.core.work(pending, now_ms)
    }

    fn propose(&self, pending: &[Arc<Block>], now_ms: u64) -> Proposal {
        self.save(self.core.propose(pending, now_ms)).unwrap_or_default()
    }

    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        self.ledger.pooled(digests)
    }

    fn verify(&self, pending: &[Arc<Block>], block: &Block, now_ms: u64) -> Verdict {
        self.save(self.core.vote(pending, block, now_ms)).unwrap_or(Verdict::Reject)
    }

    fn finalize(&self, block: Arc<Block>) {
        let before = self.ledger.snapshot().progress;
        match self.core.finalize(&block, self.clock.now()) {
            Ok(entries) => {
                self.ledger.announce_block();
                for entry in &entries {
                    if let Entry::Statement(signed) = entry {
                        self.events.saw(signed);
                    }
                }
                self.events.changed(&before, &self.ledger.snapshot().progress);
            }
            Err(BadBlock::Store(error)) => drop(self.fatal.send(error.into())),
            Err(error) => drop(self.fatal.send(Error::BadBlock(error))),
        }
    }

    fn forked(&self, fork: Fork) {
        // The evidence goes out with the next heartbeat, so there is nothing to carry out.
        self.save(self.core.handle(Event::Fork(fork.into()), self.clock.now()));
    }

    fn is_sealed(&self) -> bool {
        self.ledger.snapshot().progress.seal().is_some()
    }

    fn takes_input(&self, block: &Block) -> bool {
        !block.entries().iter().all(|entry| matches!(entry.first(), Some(1 | 7 | 9)))
    }

    fn message(&self, from: NodeId, bytes: Bytes) {
        self.inboxes.deliver(from, bytes);
    }
}
