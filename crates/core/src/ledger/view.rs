//! Reading a node's ledger.

use std::sync::Arc;

use bytes::Bytes;
use parmix_crypto::{BatchId, Digest, MemberId};
use parmix_protocol::{
    Extension, Mix, Place, Roll, Round, SignedChange, Submission,
    chain::{NodeId, ShortName},
    store::StoreError,
};

use super::{Decision, Ledger, Snapshot};
use crate::job::JobError;

/// A handle for reading a node's ledger. Nothing can be changed through it, so its methods may be called in any
/// order.
#[derive(Clone)]
pub struct LedgerView(Arc<Ledger>);

impl LedgerView {
    pub(crate) fn new(ledger: Arc<Ledger>) -> Self {
        Self(ledger)
    }

    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        &self.0.round
    }

    /// The node whose ledger this is.
    pub fn me(&self) -> NodeId {
        self.0.me
    }

    /// The roll.
    pub fn roll(&self) -> &Arc<Roll> {
        &self.0.roll
    }

    /// The latest final state.
    pub fn snapshot(&self) -> Snapshot {
        self.0.snapshot()
    }

    /// What the final state says of a submission. `None` means that it may yet become an input.
    pub fn decision(&self, submission: &Submission) -> Option<Decision> {
        self.0.decision(submission)
    }

    /// What the final state says of an authentic change. `None` means that it may yet get on the board.
    pub fn change_decision(&self, change: &SignedChange) -> Option<Decision> {
        self.0.change_decision(change)
    }

    /// Where the member's input is on the board, if they have one.
    pub fn place_of(&self, member: MemberId) -> Result<Option<Place>, StoreError> {
        self.0.state.read().inputs().place_of(member)
    }

    /// A bit for each of these slots, lowest first, which is set if it has an input. Blocks do not wait for this.
    pub fn voters(&self, slots: std::ops::Range<u32>) -> Result<Vec<u8>, StoreError> {
        let inputs = self.0.state.read().inputs().clone();
        inputs.voters(slots)
    }

    /// The extension in force at this node. It may not be on the board yet.
    pub fn extension(&self) -> Option<Extension> {
        let progress = self.snapshot().progress;
        if progress.closed() {
            return progress.extensions().last().cloned();
        }
        // In a meeting, one to an earlier time takes effect only if the chair brings the cutoff before it.
        let held = self.0.intake.lock().closing.extensions().complete().cloned();
        held.filter(|extension| extension.cutoff_ms > progress.times().cutoff_ms)
    }

    /// The cutoff in force at this node.
    pub fn cutoff_ms(&self) -> u64 {
        let held_ms = self.extension().map_or(0, |extension| extension.cutoff_ms);
        held_ms.max(self.snapshot().progress.times().cutoff_ms)
    }

    /// The cutoff that belongs to the close in force at this node. Waiting does not move it.
    pub fn base_cutoff_ms(&self) -> u64 {
        self.0.intake.lock().closing.period().cutoff_ms
    }

    /// The close in force at this node.
    pub fn close_ms(&self) -> u64 {
        self.0.intake.lock().closing.period().close_ms
    }

    /// Until when a member who is turned away may matter to this server's word: the last moment, or after the seal the
    /// cutoff.
    pub fn watch_until_ms(&self) -> u64 {
        let is_closed = self.snapshot().progress.closed();
        let last_ms = if is_closed { 0 } else { self.0.intake.lock().closing.last_moment_ms() };
        last_ms.max(self.cutoff_ms())
    }

    /// For each digest, the large statement that waits here for a block, if one does.
    pub fn pooled(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        let statements = self.0.statements.lock().named();
        digests.iter().map(|digest| statements.get(digest).cloned()).collect()
    }

    /// For each name in the block with the digest `block`, the submission that waits here, if one does.
    pub fn pooled_submissions(&self, names: &[ShortName], block: Digest) -> Vec<Option<Bytes>> {
        let pool = &self.0.intake.lock().pool;
        let find = |&name: &ShortName| {
            let mut rivals = pool.of_member(MemberId(name.key)).iter().map(|it| &it.submission);
            rivals.find(|it| ShortName::new(name.key, it.digest(), block) == name)
        };
        names.iter().map(|name| Some(find(name)?.bytes().clone())).collect()
    }

    /// The ciphertexts that the coin assigned to a batch.
    pub(crate) fn batch(&self, mix: &Mix, batch: BatchId) -> Result<Vec<u8>, JobError> {
        self.0.batch(mix, batch)
    }
}
