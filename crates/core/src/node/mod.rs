//! [`Core`], the one interface between a node's decisions and the driver that carries them out.
//!
//! All its methods are on this page. The files beside it hold the longer ones' bodies.

mod assurances;
mod effects;
mod events;
mod health;
mod hearing;
mod heartbeat;
mod inbox;
mod mixing;
mod notices;
mod unsaved;

use std::{io, sync::Arc};

use assurances::Assurances;
pub use effects::{Assignments, Effects, ExtensionStatus};
pub use events::{Event, Request, Vitals};
pub use health::Health;
use inbox::Inbox;
pub use inbox::PENALTY_MS;
use notices::Notices;
use parking_lot::{Mutex, MutexGuard};
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    BadBlock, Consent, Entry, Presence, Reason, Roll, Signed, State, Submission,
    chain::{Block, NodeId, Proposal, Verdict, Work},
};
pub use unsaved::Unsaved;
use unsaved::Write;

use crate::{
    Now,
    clock_check::ClockCheck,
    closing::Trouble,
    disk::Disk,
    fork,
    job::{Job, JobError, Outcome},
    ledger::{Admission, Given, Ledger, LedgerView, Pace},
    mixer::{Debts, Losses, Mixer},
    peers::{Contact, Peers},
};

/// What a node starts a round with.
pub struct Setup {
    /// The round's state machine, before the first block. The driver replays the stored blocks into
    /// [`Core::finalize`].
    pub state: State,
    /// The round's roll.
    pub roll: Arc<Roll>,
    /// This node.
    pub me: NodeId,
    /// This node's key.
    pub key: SigningKey,
    /// Whether the driver has a [`Worker`](crate::job::Worker). A witness has none, nor has a server that has lost
    /// its round secret.
    pub has_worker: bool,
    /// How long to try to fetch a blob before consenting to a remix. A real node's is
    /// [`PATIENCE_MS`](crate::tuning::remix::PATIENCE_MS).
    pub remix_after_ms: u64,
}

/// One node's decisions about one round.
///
/// All the driver's threads share it, and may call any method at any time. Each part has its own lock, and none
/// that intake needs is held while a submission is checked or the disk is written.
pub struct Core {
    ledger: Arc<Ledger>,
    key: SigningKey,
    /// Only read here. Whatever the core writes goes through an [`Unsaved`].
    disk: Arc<dyn Disk>,
    inbox: Mutex<Inbox>,
    peers: Mutex<Peers>,
    clocks: Mutex<ClockCheck>,
    notices: Mutex<Notices>,
    assurances: Mutex<Assurances>,
    debts: Mutex<Debts>,
    mixer: Option<Mutex<Mixer>>,
}

impl Core {
    /// Starts from what the node saved on `disk` in its earlier runs.
    pub fn start(setup: Setup, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let Setup { state, roll, me, key, has_worker, remix_after_ms } = setup;
        let ledger = Ledger::new(state, roll, me);
        ledger.load_extensions(disk.as_ref())?;
        ledger.load_presence(disk.as_ref());
        ledger.load_last_well(disk.as_ref());
        let round = ledger.round().clone();
        let mixer = match round.as_server(me) {
            Some(server) if has_worker => {
                let losses = Losses::new(server, key.clone(), remix_after_ms);
                Some(Mutex::new(Mixer::new(server, disk.clone(), losses)))
            }
            _ => None,
        };
        Ok(Self {
            ledger: Arc::new(ledger),
            key,
            disk,
            inbox: Mutex::new(Inbox::new(&round)),
            clocks: Mutex::new(ClockCheck::new(&round, me)),
            peers: Mutex::new(Peers::new(round, me)),
            notices: Mutex::default(),
            assurances: Mutex::default(),
            debts: Mutex::default(),
            mixer,
        })
    }

    /// A handle for reading the board's final state. Nothing can be changed through it.
    pub fn ledger(&self) -> LedgerView {
        LedgerView::new(self.ledger.clone())
    }

    /// Takes an event, and returns what to save and then to do.
    pub fn handle(&self, event: Event, now: Now) -> Unsaved<Effects> {
        match event {
            Event::Gossip { from, message } => self.hear(from, message, now),
            Event::Tick { caught_up } => self.nothing_to_save(self.tick(caught_up, now)),
            Event::Heartbeat(vitals) => self.nothing_to_save(self.beat(vitals, now)),
            Event::Busy { at_ms } => {
                self.ledger.note_trouble(Trouble::Busy, at_ms, now.clock.unix_ms());
                self.nothing_to_save(Effects::default())
            }
            Event::Backlog => {
                self.ledger.note_backlog(now.clock);
                self.nothing_to_save(Effects::default())
            }
            Event::OwnConsent(consent) => {
                self.ledger.hear_consents(&[consent]);
                self.after(Write::Extensions, Effects::default())
            }
            Event::Statement(signed) => self.nothing_to_save(self.post(signed)),
            Event::GiveUp(notice) => self.nothing_to_save(self.take_notice(notice, now)),
            Event::Fork(fork) => self.hear_fork(self.ledger.me(), fork),
        }
    }

    /// Checks and pools some of the submissions that peers have relayed. Returns `None` if none waits.
    ///
    /// This is slow, and so is apart from [`Core::handle`], which only queues them.
    pub fn check_relays(&self, now: Now) -> Option<Effects> {
        self.check_queued_relays(&mut [], now)
    }

    /// The same, with submissions that members have given this server.
    pub fn check_relays_with(&self, given: &mut [Given], now: Now) -> Option<Effects> {
        self.check_queued_relays(given, now)
    }

    /// When the driver's timers should next fire.
    pub fn pace(&self, clock_ms: u64) -> Pace {
        self.ledger.pace(clock_ms)
    }

    /// Checks and pools a member's submission or an issuer's change, which arrived at `arrived_ms` by this node's
    /// clock. The check takes 0.1 ms, and runs on the caller's thread.
    pub fn admit<'a>(&self, request: impl Into<Request<'a>>, arrived_ms: u64) -> Admission {
        match request.into() {
            Request::Submission(submission) => self.ledger.admit(submission, arrived_ms),
            Request::Change(change) => self.ledger.admit_change(change),
        }
    }

    /// As [`Core::admit`] for each submission, at a lower cost. A submission that was checked together with a
    /// forgery gets `None`, and must be admitted alone.
    pub fn admit_together(
        &self,
        submissions: &[&Submission],
        arrived_ms: u64,
    ) -> Vec<Option<Admission>> {
        self.ledger.admit_together(submissions, arrived_ms)
    }

    /// Checks a presence that a member's page has sent to this server, and takes note of it. Returns whether it was
    /// news. The check takes 0.05 ms, and runs on the caller's thread.
    ///
    /// # Errors
    /// If it is forged.
    pub fn attend(&self, presence: &Presence, now: Now) -> Result<bool, Reason> {
        self.ledger.attend(presence, now)
    }

    /// Asks the servers for assurances that name the `root` of some pages' nonces. They come as [`Effects::assured`].
    /// Returns `None` if this node would give none itself.
    pub fn challenge(&self, root: Digest, now: Now) -> Option<Effects> {
        self.send_challenge(root, now)
    }

    /// Saves who is present, so that a restart in an outage does not hide it, and when this server was last well. Call it every
    /// [`SAVE_PRESENCE_MS`](crate::closing::timers::SAVE_PRESENCE_MS), and once after the seal.
    pub fn save_presence(&self) -> Unsaved<()> {
        self.after(Write::Presence, ())
    }

    /// Takes an operator's consents to later cutoffs, and says how far the extension to `cutoff_ms` has come.
    /// Returns `None` if a consent is invalid.
    pub fn extend(
        &self,
        consents: &[Signed<Consent>],
        cutoff_ms: u64,
    ) -> Option<Unsaved<ExtensionStatus>> {
        if !self.ledger.hear_consents(consents) {
            return None;
        }
        let state = self.ledger.extension_state(cutoff_ms);
        let status = ExtensionStatus { state, consents: self.ledger.consents() };
        // Operators count on a node that says "held" to vote for no earlier seal, also after a crash.
        Some(self.after(Write::Extensions, status))
    }

    /// Whether a block is needed after the `pending` ones, which are not final yet, and how soon.
    pub fn work(&self, pending: &[Arc<Block>], clock_ms: u64) -> Work {
        self.ledger.work(pending, clock_ms)
    }

    /// The content of this node's block after `pending`.
    pub fn propose(&self, pending: &[Arc<Block>], clock_ms: u64) -> Unsaved<Proposal> {
        // A leader's proposal is also its vote, and is saved for the same reason.
        self.after(Write::Extensions, self.ledger.propose(pending, clock_ms))
    }

    /// Whether to vote for `block` after `pending`.
    ///
    /// A vote rests on the blocks alone. A server that has lost blobs votes all the same, since a board that
    /// waited for it could not agree on the remix that replaces them.
    pub fn vote(&self, pending: &[Arc<Block>], block: &Block, clock_ms: u64) -> Unsaved<Verdict> {
        let verdict = self.ledger.judge(pending, block, clock_ms).err().unwrap_or(Verdict::Accept);
        // A node that forgot its vote for a seal would tell operators that an extension is safe from that seal.
        self.after(Write::Extensions, verdict)
    }

    /// Applies the next final block, and returns its entries.
    ///
    /// # Errors
    /// If the store fails, or the block is invalid, which takes more dishonest nodes than the round tolerates.
    pub fn finalize(&self, block: &Block, now: Now) -> Result<Vec<Entry>, BadBlock> {
        let entries = self.ledger.finalize(block)?;
        self.note_block(block.header().time_ms, now);
        Ok(entries)
    }

    /// Notes that the board moves. On a register, a block shows that to a round that has no section in it, too.
    pub(crate) fn note_block(&self, time_ms: u64, now: Now) {
        let progress = self.ledger.snapshot().progress;
        // Until the seal no block is dated after the cutoff, however late it is made.
        let is_held_back = time_ms.saturating_add(1) == progress.cutoff_ms();
        let age_ms = if is_held_back { 0 } else { now.clock.unix_ms().saturating_sub(time_ms) };
        let (mut peers, steady_ms) = self.peers(now);
        peers.yield_to_intake(!progress.closed());
        peers.presence.block(progress.inputs(), age_ms, steady_ms, now.uptime_ms());
    }

    /// What this node knows of the others. `caught_up` is the board's word on whether it has caught up.
    pub fn contact(&self, caught_up: bool, now: Now) -> Contact {
        let (peers, steady_ms) = self.peers(now);
        Contact { clock_ms: now.clock.unix_ms(), ..peers.contact(caught_up, steady_ms) }
    }

    /// The jobs to start and the blobs to fetch. Ask after each block, finished job and stored blob, and a few
    /// times a second.
    pub fn plan(&self, contact: &Contact, now: Now) -> Assignments {
        self.poll_mixer(contact, now)
    }

    /// Takes the outcome of a job that [`Core::plan`] assigned.
    ///
    /// # Errors
    /// If the disk failed. The node must then stop, since it can promise nothing more.
    pub fn finished(&self, job: Job, outcome: Result<Outcome, JobError>) -> Result<(), JobError> {
        match &self.mixer {
            Some(mixer) => mixer.lock().finished(job, outcome),
            None => Ok(()),
        }
    }

    /// A measure of the work that its plans have taken: see [`Scheduler::walks`](crate::scheduler::Scheduler::walks).
    pub fn planning_work(&self) -> u64 {
        self.mixer.as_ref().map_or(0, |mixer| mixer.lock().walks())
    }

    /// Locks the part that steers downloads, and returns it with the time to give to its methods.
    pub fn peers(&self, now: Now) -> (MutexGuard<'_, Peers>, u64) {
        let mut peers = self.peers.lock();
        let steady_ms = peers.advance_to(now.steady_ms());
        (peers, steady_ms)
    }

    /// Whether other nodes may fetch blobs from this one.
    pub fn may_serve_peers(&self) -> bool {
        // After a fork, the decryption shares that this node has already offered must not leave either.
        !fork::is_known(self.disk.as_ref())
    }

    /// What is amiss with this node, and with the others as it sees them.
    pub fn health(&self, caught_up: bool, now: Now) -> Health {
        self.examine(caught_up, now)
    }

    /// The round's chain, for its register.
    pub(crate) fn chain(&self) -> &Arc<Ledger> {
        &self.ledger
    }

    pub(crate) fn save_extensions(&self) -> io::Result<()> {
        self.ledger.save_extensions(self.disk.as_ref())
    }

    fn after<T>(&self, write: Write, value: T) -> Unsaved<T> {
        Unsaved::new(Some((write, self.ledger.clone())), value)
    }

    fn nothing_to_save<T>(&self, value: T) -> Unsaved<T> {
        Unsaved::new(None, value)
    }
}
