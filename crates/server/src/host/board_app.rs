//! The board's [`App`]: it hands the board's calls to the ledger, and its gossip to the inboxes.

use std::sync::Arc;

use bytes::Bytes;
use parmix_board::{App, Proposal, Verdict, Work};
use parmix_core::job::JobError;
use parmix_core::{fork, ledger::Ledger};
use parmix_crypto::Digest;
use parmix_protocol::{
    BadBlock, Entry,
    chain::{Block, Fork, NodeId},
};
use tokio::sync::mpsc;

use crate::{
    Error,
    disk::Files,
    node::{Events, Inboxes},
};

pub(super) struct BoardApp {
    pub(super) ledger: Arc<Ledger>,
    pub(super) files: Arc<Files>,
    pub(super) events: Arc<Events>,
    pub(super) inboxes: Inboxes,
    pub(super) fatal: mpsc::UnboundedSender<Error>,
}

impl BoardApp {
    /// Saves the extensions and any vote for the seal, before that vote is sent. If the write fails, this stops
    /// the node and returns false.
    fn saved(&self) -> bool {
        let saved = self.ledger.save_extensions(self.files.as_ref());
        saved.map_err(|error| self.fatal.send(JobError::Disk(error).into())).is_ok()
    }
}

impl App for BoardApp {
    fn height(&self) -> u64 {
        self.ledger.snapshot().height
    }

    fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
        self.ledger.work(pending, now_ms)
    }

    fn propose(&self, pending: &[Arc<Block>], now_ms: u64) -> Proposal {
        let proposal = self.ledger.propose(pending, now_ms);
        if self.saved() { proposal } else { Proposal::default() }
    }

    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        self.ledger.pooled_submissions(digests)
    }

    fn verify(&self, pending: &[Arc<Block>], block: &Block, now_ms: u64) -> Verdict {
        let verdict = self.ledger.verify(pending, block, now_ms);
        if self.saved() { verdict } else { Verdict::Reject }
    }

    fn finalize(&self, block: Arc<Block>) {
        let before = self.ledger.snapshot().progress;
        match self.ledger.finalize(&block) {
            Ok(entries) => {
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
        if let Err(error) = fork::keep(self.files.as_ref(), self.ledger.round().committee(), &fork)
        {
            drop(self.fatal.send(JobError::Disk(error).into()));
        }
    }

    fn is_sealed(&self) -> bool {
        self.ledger.snapshot().progress.seal().is_some()
    }

    fn message(&self, from: NodeId, bytes: Bytes) {
        self.inboxes.deliver(from, bytes);
    }
}
