//! The board's [`App`]: it hands the board's calls to the register's core, and its gossip to the chain that it is for.

use std::{
    collections::BTreeSet,
    io,
    sync::{Arc, OnceLock},
    thread::JoinHandle,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_board::{App, Proposal, Stored, Verdict, Work};
use parmix_core::{
    gossip::{MAX_MESSAGE_BYTES, addressee},
    job::JobError,
    register::{RegisterCore, RegisterSetup},
};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Round, Submission,
    chain::{Block, Fork, NodeId, ShortName, chains_in},
    register::{Register, RegisterState, Standing},
};
use parmix_system::durable::write_durably;
use tokio::sync::{mpsc, watch};

use super::{
    backing::Backing,
    checkpoint::{Checkpoint, Checkpoints},
    followed::{Common, Followed},
    kept_inputs::RoundCheckpoint,
    live_rounds::LiveRounds,
    own_sections::OwnSections,
};
use crate::{
    Error,
    clock::RoundClock,
    folder::{FolderError, RegisterFolder, RoundState},
    node::{Heights, kept_series, section_of, series_file},
};

/// What the board's threads tell the register's tasks.
pub(super) enum Notice {
    /// The core is ready. Only a failure can come before this.
    Resumed(Arc<RegisterCore>),
    Began(Arc<Followed>),
    /// This round had finished before the checkpoint.
    FinishedEarlier(RoundId),
    Failed(Error),
}

pub(super) struct BoardApp {
    pub backing: Arc<Backing>,
    pub register: Arc<Register>,
    pub first_state: RegisterState,
    pub folder: RegisterFolder,
    pub common: Arc<Common>,
    pub clock: RoundClock,
    pub core: OnceLock<Arc<RegisterCore>>,
    pub rounds: Arc<LiveRounds>,
    pub finished: Mutex<Vec<RoundId>>,
    pub checkpoints: Checkpoints,
    pub own_sections: OwnSections,
    /// The thread that has last written rounds' checkpoints. No block waits for it.
    pub saver: Mutex<Option<JoinHandle<()>>>,
    /// Those of the register's own chain.
    pub heights: Heights,
    /// For gossip about the register's own chain, by sender.
    pub inboxes: Vec<mpsc::Sender<Bytes>>,
    pub blocks: watch::Sender<u64>,
    pub notices: mpsc::UnboundedSender<Notice>,
}

impl BoardApp {
    fn tell(&self, notice: Notice) {
        let _ = self.notices.send(notice);
    }

    /// An error stops the register on this node.
    fn unless_failed<T>(&self, outcome: Result<T, Error>) -> Option<T> {
        outcome.map_err(|error| self.tell(Notice::Failed(error))).ok()
    }

    /// The last checkpoint, if it is of these blocks and all that it relies on is still here.
    fn sound_checkpoint(&self, stored: &Stored) -> Result<Option<Checkpoint>, Error> {
        let Some(checkpoint) = self.checkpoints.last() else { return Ok(None) };
        let is_whole = |&id: &RoundId| {
            let folder = self.common.resources.folder.round(id);
            // A replay writes a lost or damaged manifest again. At one that is only unreadable it would stop the register.
            let has_manifest = match folder.manifest() {
                Err(FolderError::Io(_, error)) => error.kind() != io::ErrorKind::NotFound,
                read => read.is_ok(),
            };
            folder.state() == RoundState::Removed
                || (has_manifest && self.checkpoints.heights_of(id).is_some())
        };
        let block = stored.block(checkpoint.height)?.map(|block| block.digest());
        // Only a replay can write the file of a series again, once that has ended.
        let mut series = BTreeSet::new();
        for id in checkpoint.live.keys().map(|&id| RoundId(id)).chain(checkpoint.finished.clone()) {
            let round = self.common.resources.folder.round(id).manifest().ok();
            series.extend(round.and_then(|round| Some(round.manifest().series?.id)));
        }
        let is_sound = block == Some(checkpoint.block)
            && checkpoint.finished.iter().all(is_whole)
            && series.into_iter().all(|id| kept_series(&self.folder, id).is_some());
        Ok(is_sound.then_some(checkpoint))
    }

    /// Replays the register's own sections up to the checkpoint, and those of the rounds that had not finished then.
    fn start_core(&self, stored: &Stored) -> Result<(), Error> {
        let Checkpoint { height, live, finished, .. } =
            self.sound_checkpoint(stored)?.unwrap_or_default();
        let (id, mut state) = (self.register.id().0, self.first_state.clone());
        let heights_of = move |chain: Digest| {
            Vec::from_iter(live.get(&chain).into_iter().flatten().cloned().flatten())
        };
        let heights = heights_of(id);
        heights.iter().for_each(|&height| self.heights.push(height));
        let apply = |state: &mut RegisterState, section: &Block| state.apply(section).is_ok();
        let digest_of = |number: usize| {
            Some(stored_section(stored, *heights.get(number - 1)?, id).ok()?.digest())
        };
        let copied = self.own_sections.replay(&mut state, heights.len(), apply, digest_of);
        for &height in heights.iter().skip(copied) {
            let section = stored_section(stored, height, id)?;
            state.apply(&section)?;
            self.own_sections.push(&section);
        }
        let (rounds, stored) = (self.rounds.clone(), stored.clone());
        let begin = move |round: &Arc<Round>| {
            let (id, heights) = (round.id().0, heights_of(round.id().0));
            let parent_of = |number| {
                let section = stored_section(&stored, *heights.get(number as usize - 1)?, id);
                Some(section.ok()?.header().parent)
            };
            let followed = rounds.begin(round, &parent_of)?;
            heights.iter().for_each(|&height| followed.heights.push(height));
            for &height in heights.iter().skip(followed.ledger.snapshot().height as usize) {
                followed.replay(&stored_section(&stored, height, id)?)?;
            }
            Ok::<_, Error>(followed.core.clone())
        };
        let setup =
            RegisterSetup { state, height, me: self.common.me, key: self.common.key.clone() };
        let core =
            RegisterCore::start(setup, Box::new(move |it| begin(it).map_err(io::Error::other)));
        let core = Arc::new(core.map_err(Error::from_disk)?);
        core.note_held_prekeys(self.folder.prekeys_at_hand().ok());
        self.backing.refresh(&core)?;
        self.backing.settle(&core)?;
        self.blocks.send_replace(height);
        self.tell(Notice::Resumed(self.core.get_or_init(|| core).clone()));
        finished.iter().for_each(|&id| self.tell(Notice::FinishedEarlier(id)));
        *self.finished.lock() = finished;
        self.rounds.all().into_iter().for_each(|round| self.tell(Notice::Began(round)));
        Ok(())
    }

    fn apply(&self, core: &RegisterCore, block: &Block) -> Result<(), Error> {
        // A receipt may be asked for as soon as a core has applied its section.
        let (height, mut due) = (block.header().height, Vec::new());
        let may_save = self.saver.lock().as_ref().is_none_or(JoinHandle::is_finished);
        for chain in chains_in(block) {
            if chain == self.register.id().0 {
                self.heights.push(height);
            } else if let Some(round) = self.rounds.get(chain) {
                round.heights.push(height);
                if may_save {
                    due.extend(round.inputs.checkpoint_if_due(&round.ledger.snapshot()));
                }
            }
        }
        let now_in =
            |id: RoundId| self.rounds.get(id.0).map(|it| it.clock.now()).unwrap_or_default();
        let finalized = core.finalize(block, now_in)?;
        self.backing.settle(core)?;
        for (section, entries) in &finalized.sections {
            if section.chain == self.register.id().0 {
                self.own_sections.push(&section.block);
            } else if let Some(round) = self.rounds.get(section.chain) {
                round.announce(&section.block, entries)?;
            }
        }
        let age = Duration::from_millis(self.clock.now_ms().saturating_sub(block.header().time_ms));
        for round in self.rounds.all() {
            if finalized.sections.iter().all(|(section, _)| section.chain != round.folder.id().0) {
                round.ledger.note_other_block(age);
            }
        }
        for began in &finalized.began {
            let round = began.ledger().round().clone();
            self.keep_series(core, &round).map_err(JobError::Disk)?;
            self.rounds.get(round.id().0).into_iter().for_each(|it| self.tell(Notice::Began(it)));
        }
        for &(id, _) in &finalized.left {
            let Some(round) = self.rounds.finish(id)? else { continue };
            self.checkpoints.save_heights(id, &round.heights.to_vec()).map_err(JobError::Disk)?;
            self.finished.lock().push(id);
            round.is_finished.send_replace(true);
        }
        self.blocks.send_replace(height);
        if !finalized.left.is_empty() {
            self.checkpoints.save(&self.checkpoint_at(block)).map_err(JobError::Disk)?;
        }
        if !due.is_empty() {
            self.save_in_background(self.checkpoint_at(block), due);
        }
        Ok(())
    }

    fn draft(
        &self,
        core: &RegisterCore,
        pending: &[Arc<Block>],
        now_ms: u64,
        room: usize,
    ) -> Result<Proposal, Error> {
        self.backing.refresh(core)?;
        let proposal = core.propose(pending, now_ms, room).save().map_err(Error::from_disk)?;
        // Read after the draft, it is at worst too high, which only keeps the note for longer.
        let height = pending.last().map_or(0, |last| last.header().height).max(core.height()) + 1;
        let may_back = self.backing.may_back(core, height, &proposal.entries)?;
        Ok(if may_back { proposal } else { Proposal { entries: Vec::new(), ..proposal } })
    }

    fn judge(
        &self,
        core: &RegisterCore,
        pending: &[Arc<Block>],
        block: &Block,
        now_ms: u64,
    ) -> Result<Verdict, Error> {
        /// The node may only be waiting for its peers' word on the line.
        const LOOK_AGAIN_MS: u64 = 100;
        self.backing.refresh(core)?;
        let verdict = core.vote(pending, block, now_ms).save().map_err(Error::from_disk)?;
        let height = block.header().height;
        if verdict == Verdict::Accept
            && height > core.height()
            && !self.backing.may_back(core, height, block.entries())?
        {
            return Ok(Verdict::NotBefore(now_ms + LOOK_AGAIN_MS));
        }
        Ok(verdict)
    }

    fn save_in_background(&self, board: Checkpoint, rounds: Vec<RoundCheckpoint>) {
        let checkpoints = self.checkpoints.clone();
        let save = move || {
            // A round's checkpoint is of use only with a later one of the board.
            let saved = checkpoints.save(&board);
            if let Err(error) =
                saved.and_then(|()| rounds.iter().try_for_each(RoundCheckpoint::save))
            {
                tracing::warn!(%error, "cannot save a checkpoint, so a restart would take longer");
            }
        };
        match parmix_system::spawn_thread("checkpoint", save) {
            Ok(saver) => *self.saver.lock() = Some(saver),
            Err(error) => tracing::warn!("cannot save a checkpoint: {error}"),
        }
    }

    fn keep_series(&self, core: &RegisterCore, round: &Round) -> io::Result<()> {
        let Some(id) = round.manifest().series.as_ref().map(|it| it.id) else { return Ok(()) };
        match (core.state().series(id), series_file(&self.folder, id)) {
            (Some(series), path) if kept_series(&self.folder, id).is_none() => {
                write_durably(&path, &series.file().to_bytes())
            }
            _ => Ok(()),
        }
    }

    fn checkpoint_at(&self, block: &Block) -> Checkpoint {
        let rounds = self.rounds.all();
        let of_rounds = rounds.iter().map(|round| (round.folder.id().0, round.heights.runs()));
        Checkpoint {
            height: block.header().height,
            block: block.digest(),
            live: of_rounds.chain([(self.register.id().0, self.heights.runs())]).collect(),
            finished: self.finished.lock().clone(),
        }
    }
}

fn stored_section(stored: &Stored, height: u64, chain: Digest) -> Result<Block, Error> {
    let section = stored.block(height)?.and_then(|block| section_of(&block, chain));
    Ok(section.ok_or(Error::MissingSection)?.block)
}

impl App for BoardApp {
    fn resume(&self, stored: &Stored) -> Result<(), parmix_board::Error> {
        self.unless_failed(self.start_core(stored)).ok_or(parmix_board::Error::Stopped)
    }

    fn height(&self) -> u64 {
        *self.blocks.borrow()
    }

    fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
        self.core.get().map_or(Work::None, |core| core.work(pending, now_ms))
    }

    fn propose(&self, pending: &[Arc<Block>], now_ms: u64, room: usize) -> Proposal {
        let Some(core) = self.core.get() else { return Proposal::default() };
        self.unless_failed(self.draft(core, pending, now_ms, room)).unwrap_or_default()
    }

    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        self.core.get().map_or_else(|| vec![None; digests.len()], |core| core.pooled(digests))
    }

    fn key_of(&self, entry: &[u8]) -> Option<u32> {
        Submission::key_of(entry)
    }

    fn relayed(&self, names: &[ShortName], block: Digest) -> Vec<Option<Bytes>> {
        let find = |core: &Arc<RegisterCore>| core.pooled_submissions(names, block);
        self.core.get().map_or_else(|| vec![None; names.len()], find)
    }

    fn verify(&self, pending: &[Arc<Block>], block: &Block, now_ms: u64) -> Verdict {
        let Some(core) = self.core.get() else { return Verdict::Reject };
        self.unless_failed(self.judge(core, pending, block, now_ms)).unwrap_or(Verdict::Reject)
    }

    fn finalize(&self, block: Arc<Block>) {
        // After a failure, later blocks may still come until the board has stopped.
        if let Some(core) = self.core.get().filter(|_| block.header().height == self.height() + 1) {
            self.unless_failed(self.apply(core, &block));
        }
    }

    fn forked(&self, fork: Fork) {
        self.unless_failed(self.rounds.spread_fork(Some(fork)));
    }

    fn is_sealed(&self) -> bool {
        let Some(state) = self.core.get().map(|core| core.state()) else { return false };
        state.opening().and_then(|(_, round)| state.standing(round.0)) == Some(Standing::Sealed)
    }

    fn takes_input(&self, block: &Block) -> bool {
        // Statements, acts and markers have these first bytes (spec 5.2).
        !block.entries().iter().all(|entry| matches!(entry.first(), Some(1 | 7 | 9)))
    }

    fn is_dormant(&self) -> bool {
        self.rounds.all().is_empty()
    }

    fn message(&self, from: NodeId, bytes: Bytes) {
        let Some((chain, message)) = addressee(bytes) else { return };
        if chain != self.register.id().0 {
            self.rounds.deliver(from, chain, message);
        } else if let Some(inbox) = self.inboxes.get(from.index())
            && message.len() <= MAX_MESSAGE_BYTES
        {
            let _ = inbox.try_send(message);
        }
    }
}
