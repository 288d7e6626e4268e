//! The part of a round that its chain feeds: its core and its files. It has no task, so the board's threads can make it.

use std::sync::Arc;

use parking_lot::Mutex;
use parmix_budget::{
    memory::Budget,
    needs::{Needs, with_slack},
};
use parmix_core::{Core, Event, Setup, job::JobError};
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{
    Entry, Progress, Roll, Round,
    chain::{Block, Fork, NodeId},
};
use parmix_system::durable::create_dir_durably;
use tokio::sync::watch;

use super::{
    Resources,
    kept_inputs::{KeptInputs, ParentOf},
    wiring::Wiring,
};
use crate::{
    Error,
    clock::RoundClock,
    disk::Files,
    folder::{Lock, RoundFolder, Settings},
    node::{Events, Heights, Inboxes, Unread, WatchedLedger},
};

/// What is the same for all the rounds of a register on this node.
pub(super) struct Common {
    pub me: NodeId,
    pub key: SigningKey,
    pub roll: Arc<Roll>,
    pub settings: Settings,
    pub resources: Arc<Resources>,
    pub wiring: Box<dyn Wiring>,
}

pub(super) struct Followed {
    pub folder: RoundFolder,
    pub core: Arc<Core>,
    pub ledger: Arc<WatchedLedger>,
    pub files: Arc<Files>,
    pub clock: RoundClock,
    pub events: Arc<Events>,
    pub inboxes: Inboxes,
    pub unread: Mutex<Option<Unread>>,
    pub inputs: KeptInputs,
    budget: Budget,
    pub heights: Heights,
    /// Whether its chain takes nothing more.
    pub is_finished: watch::Sender<bool>,
    /// Names the round in the log.
    pub span: tracing::Span,
    /// A failed write of a live round stops its whole register, so nothing may delete its files.
    _held: Option<Lock>,
}

/// Why a round is brought into memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It has not finished.
    TakePart,
    /// It has finished, and this node has yet to copy and verify its record.
    Complete,
    Serve,
}

impl Followed {
    /// The round at its checkpoint, or else before its first section.
    pub(super) fn open(
        common: &Common,
        folder: RoundFolder,
        round: &Arc<Round>,
        purpose: Purpose,
        parent_of: ParentOf,
    ) -> Result<Self, Error> {
        let (resources, is_live) = (&common.resources, purpose == Purpose::TakePart);
        let held = is_live.then(|| folder.hold()).transpose()?;
        for dir in [folder.journal_dir(), folder.inputs_dir()] {
            create_dir_durably(&dir).map_err(JobError::Disk)?;
        }
        let files =
            Files::open(&folder.data_dir(), &folder.journal_dir()).map_err(JobError::Disk)?;
        let files = Arc::new(files);
        let (inputs, state) = KeptInputs::open(&folder.inputs_dir(), round, is_live, parent_of)?;
        if is_live {
            make_way(resources.budget, &files, state.progress());
        }
        let setup = Setup {
            state,
            roll: common.roll.clone(),
            me: common.me,
            key: common.key.clone(),
            // The secret may come later, and until then the server's heartbeats say that it cannot work.
            has_worker: is_live,
            remix_after_ms: common.wiring.remix_after_ms(),
        };
        let core = Arc::new(Core::start(setup, files.clone()).map_err(JobError::from)?);
        let clock = RoundClock::start(resources.clock.clone());
        let (inboxes, unread) = Inboxes::new(core.clone(), files.clone(), clock.clone());
        let print_events = resources.print_events && purpose != Purpose::Serve;
        let followed = Self {
            folder,
            ledger: Arc::new(WatchedLedger::new(core.ledger())),
            core,
            files,
            clock,
            events: Arc::new(Events::new(round.id(), print_events)),
            inboxes,
            unread: Mutex::new(is_live.then_some(unread)),
            inputs,
            budget: resources.budget,
            heights: Heights::default(),
            is_finished: watch::Sender::new(!is_live),
            span: tracing::error_span!(parent: None, "round", id = %format_args!("{:.12}", round.id())),
            _held: held,
        };
        followed.take_consents()?;
        Ok(followed)
    }

    /// Picks up the consents that `parmix extend` left in the folder. Only there are they known to be the operator's own.
    pub(super) fn take_consents(&self) -> Result<(), Error> {
        for consent in self.folder.kept_consents()? {
            // Nobody waits for the answer, and an extension that it completes is saved before any vote.
            drop(self.core.handle(Event::OwnConsent(consent), self.clock.now()));
        }
        Ok(())
    }

    pub(super) fn take_fork(&self, fork: Fork) -> Result<(), Error> {
        // The evidence goes out with the next heartbeat, so there is nothing to carry out.
        let unsaved = self.core.handle(Event::Fork(fork.into()), self.clock.now());
        Ok(unsaved.save(self.files.as_ref()).map(drop).map_err(JobError::Disk)?)
    }

    /// Applies a stored section, which the register's core does not see.
    pub(super) fn replay(&self, section: &Block) -> Result<(), Error> {
        let entries = self.core.finalize(section, self.clock.now())?;
        self.announce(section, &entries)
    }

    /// Tells the round's tasks, and the log, that the core has applied a section with these entries.
    pub(super) fn announce(&self, section: &Block, entries: &[Entry]) -> Result<(), Error> {
        let (before, after) =
            (self.ledger.announce_block().progress, self.ledger.snapshot().progress);
        self.inputs.note((section, entries), &before, &after)?;
        if *self.is_finished.borrow() {
            return Ok(());
        }
        // The caches fill only after a seal.
        if before.passed_ms() != after.passed_ms() {
            make_way(self.budget, &self.files, &after);
        }
        let _within = self.span.enter();
        self.events.saw(entries.iter().filter_map(|entry| match entry {
            Entry::Statement(signed) => Some(signed),
            _ => None,
        }));
        self.events.changed(&before, &after);
        Ok(())
    }
}

/// Has the caches and the hints leave the memory and the disk that a live round's inputs need.
fn make_way(budget: Budget, files: &Files, progress: &Progress) {
    let (round, inputs) = (progress.round(), progress.inputs());
    files.set_cache_bytes(budget.make_way(round, inputs));
    files.hint_file().leave_room(with_slack(Needs::of(round, inputs).record_blobs));
}
