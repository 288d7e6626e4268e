//! A driver for tests. It saves and checks at once, on the caller's thread.

#![allow(dead_code, clippy::unwrap_used, reason = "this is test code, and each test uses a part")]

use std::{
    collections::BTreeMap,
    io,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_conformance::{Parties, Play};
use parmix_core::{
    Core, Effects, Event, Now, PENALTY_MS, Request, Setup,
    disk::{Disk, Note, Release},
    gossip::Gossip,
    ledger::{Admission, LedgerView},
    tuning::{presence::HEARTBEAT_MS, remix::PATIENCE_MS},
};
use parmix_crypto::Digest;
use parmix_protocol::{
    BadBlock, Blob, Consent, Entry, ExtensionState, Roll, Signed, State, Submission,
    chain::{Block, NodeId, Proposal, ShortName, Verdict},
};

/// A core with its disk. It reads like its ledger.
pub struct Node {
    pub core: Core,
    pub disk: Arc<MemoryDisk>,
    ledger: LedgerView,
    /// It stands still unless a test moves it, so that every peer counts as present.
    steady_ms: AtomicU64,
    uptime_ms: AtomicU64,
}

impl Node {
    /// Node `me` of the round, with a new disk and no blocks.
    pub fn new(play: &Play, me: NodeId) -> Self {
        Self::start(play, me, State::new(play.round().clone()), Arc::default())
    }

    pub fn start(play: &Play, me: NodeId, state: State, disk: Arc<MemoryDisk>) -> Self {
        Self::with_roll(play.parties.roll.clone(), me, state, disk)
    }

    pub fn with_roll(roll: Roll, me: NodeId, state: State, disk: Arc<MemoryDisk>) -> Self {
        let (roll, key) = (Arc::new(roll), Parties::node_key(me));
        let setup = Setup { state, roll, me, key, has_worker: true, remix_after_ms: PATIENCE_MS };
        let core = Core::start(setup, disk.clone()).unwrap();
        Self { ledger: core.ledger(), core, disk, steady_ms: 0.into(), uptime_ms: 0.into() }
    }

    pub fn now(&self, clock_ms: u64) -> Now {
        Now::from_ms(clock_ms, self.steady_ms.load(Relaxed), self.uptime_ms.load(Relaxed))
    }

    /// Moves its monotonic clocks. A longer time than between two heartbeats is a pause, which the steady one leaves out.
    pub fn pass(&self, ms: u64) {
        self.steady_ms.fetch_add(ms.min(HEARTBEAT_MS), Relaxed);
        self.uptime_ms.fetch_add(ms, Relaxed);
    }

    pub fn handle(&self, event: Event, clock_ms: u64) -> Effects {
        self.core.handle(event, self.now(clock_ms)).save(self.disk.as_ref()).unwrap()
    }

    /// Returns whether the node takes the sender for honest. If not, it waits until the penalty is over.
    pub fn hear(&self, from: NodeId, gossip: Gossip, clock_ms: u64) -> bool {
        self.hear_bytes(from, gossip.to_bytes(), clock_ms)
    }

    pub fn hear_bytes(&self, from: NodeId, message: Bytes, clock_ms: u64) -> bool {
        let mut liars = self.handle(Event::Gossip { from, message }, clock_ms).liars;
        while let Some(effects) = self.core.check_relays(self.now(clock_ms)) {
            liars.extend(effects.liars);
        }
        if !liars.is_empty() {
            self.steady_ms.fetch_add(PENALTY_MS, Relaxed);
        }
        liars.is_empty()
    }

    pub fn admit<'a>(&self, request: impl Into<Request<'a>>, arrived_ms: u64) -> Admission {
        self.core.admit(request, arrived_ms)
    }

    pub fn is_pooled(&self, submission: &Submission) -> bool {
        let (key, block) =
            (Submission::key_of(submission.bytes()).unwrap(), Digest::of(b"a block"));
        self.pooled_submissions(&[ShortName::new(key, submission.digest(), block)], block) != [None]
    }

    pub fn propose(&self, clock_ms: u64) -> Proposal {
        self.core.propose(&[], clock_ms).save(self.disk.as_ref()).unwrap()
    }

    pub fn vote(&self, block: &Block, clock_ms: u64) -> Verdict {
        self.core.vote(&[], block, clock_ms).save(self.disk.as_ref()).unwrap()
    }

    pub fn finalize(&self, block: &Block) -> Result<Vec<Entry>, BadBlock> {
        self.core.finalize(block, self.now(0))
    }

    /// Returns whether the consents are valid. The node gives no answer, and so saves nothing yet.
    pub fn hear_consents(&self, consents: &[Signed<Consent>]) -> bool {
        self.core.extend(consents, 0).is_some()
    }

    pub fn consents(&self) -> Vec<Signed<Consent>> {
        self.core.extend(&[], 0).unwrap().save(self.disk.as_ref()).unwrap().consents
    }

    pub fn extension_state(&self, cutoff_ms: u64) -> ExtensionState {
        self.core.extend(&[], cutoff_ms).unwrap().save(self.disk.as_ref()).unwrap().state
    }
}

impl Deref for Node {
    type Target = LedgerView;

    fn deref(&self) -> &LedgerView {
        &self.ledger
    }
}

#[derive(Default)]
pub struct MemoryDisk {
    pub blobs: Mutex<BTreeMap<Blob, Bytes>>,
    pub releases: Mutex<BTreeMap<Release, Digest>>,
    pub notes: Mutex<BTreeMap<Note, Bytes>>,
}

impl Disk for MemoryDisk {
    fn holds(&self, blob: Blob) -> bool {
        self.blobs.lock().contains_key(&blob)
    }

    fn read(&self, blob: Blob) -> Option<Bytes> {
        self.blobs.lock().get(&blob).cloned()
    }

    fn write(&self, blob: Blob, bytes: &[u8]) -> io::Result<()> {
        self.blobs.lock().insert(blob, Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn released(&self, release: Release) -> io::Result<Option<Digest>> {
        Ok(self.releases.lock().get(&release).copied())
    }

    fn note_release(&self, release: Release, digest: Digest) -> io::Result<()> {
        self.releases.lock().insert(release, digest);
        Ok(())
    }

    fn note(&self, note: Note) -> Option<Bytes> {
        self.notes.lock().get(&note).cloned()
    }

    fn write_note(&self, note: Note, bytes: &[u8]) -> io::Result<()> {
        self.notes.lock().insert(note, Bytes::copy_from_slice(bytes));
        Ok(())
    }
}
