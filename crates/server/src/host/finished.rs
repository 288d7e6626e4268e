//! Serving finished rounds from the disk.
//!
//! A finished round is in memory only while someone reads it, or while this node still copies and verifies its record.
//! To bring it back, the node replays that round's chain and no other. Only a few are in memory at once.

use std::{fs, sync::Arc, time::Duration};

use parmix_api::Mirror as Verdict;
use parmix_board::Stored;
use parmix_core::{Event, disk::Disk, job::JobError};
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{GiveUp, Round, Signed};
use parmix_system::durable::free_bytes;
use tokio::{
    runtime::Handle,
    sync::{Mutex, MutexGuard, Notify, Semaphore, SemaphorePermit},
    task::{block_in_place, spawn_blocking},
    time::{sleep, timeout},
};

use super::{
    Resources,
    checkpoint::Checkpoints,
    followed::{Common, Followed, Purpose},
    own_copy::OwnCopy,
    round::RunningRound,
    wiring::Plain,
};
use crate::{
    Error,
    exchange::OldBoard,
    folder::{Opened, RoundFolder, Settings},
    http::OnDisk,
    node::{Chain, Node, RegisterNode, section_of},
};

/// The most finished rounds that are in memory at once. A meeting has readers of its last two.
const MAX_IN_MEMORY: usize = 4;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A round stays in memory for at least this long, and longer the more it cost to load. That bounds the work that
/// readers cause by asking for one round after another.
const LEAST_STAY: Duration = Duration::from_secs(1);
const STAY_PER_INPUT: Duration = Duration::from_micros(100);
/// It leaves once nobody has read it for this many times as long.
const IDLE_STAYS: u32 = 10;
/// A record that cannot be completed gives way to the next one after this many times as long.
const COPYING_STAYS: u32 = 120;
/// A round is listed once it has its result again, or after this long if it must first fetch the tallies.
const RESULT_PATIENCE: Duration = Duration::from_secs(2);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// The room that a host has for finished rounds.
pub(super) struct Room {
    places: Semaphore,
    /// Asks the round that has stayed longest to leave.
    wanted: Notify,
    /// Rounds that this node missed are completed one at a time.
    completing: Mutex<()>,
}

impl Room {
    pub(super) fn new() -> Self {
        let places = Semaphore::new(MAX_IN_MEMORY);
        Self { places, wanted: Notify::new(), completing: Mutex::new(()) }
    }

    async fn take_place(&self) -> SemaphorePermit<'_> {
        let mut place = std::pin::pin!(self.places.acquire());
        loop {
            if let Ok(Ok(place)) = timeout(LOOK_EVERY / 5, &mut place).await {
                return place;
            }
            self.wanted.notify_one();
        }
    }
}

/// Where a finished round's blocks are.
pub(super) enum Source {
    Register {
        common: Arc<Common>,
        register: Arc<RegisterNode>,
        checkpoints: Checkpoints,
    },
    /// In its own folder, as version 3 left them.
    OwnBoard {
        board: Arc<OldBoard>,
        settings: Box<Settings>,
    },
}

pub(super) struct Finished {
    pub resources: Arc<Resources>,
    pub folder: RoundFolder,
    pub source: Source,
}

impl Finished {
    /// Serves the round until its operator removes it. No failure here stops another round.
    pub(super) async fn serve(self, mut running: Option<RunningRound>) -> Result<(), Error> {
        let (listing, _listed) = loop {
            match self.folder.manifest() {
                _ if self.is_removed() => return Ok(()),
                Ok(round) => {
                    // A round that is in memory shows at once what it lacks.
                    let is_owed = running.is_none() && self.may_owe(&round);
                    break self.resources.site.list_on_disk(&round, &self.folder, is_owed);
                }
                Err(error) => self.complain(error.into()).await,
            }
        };
        self.note_failure(None);
        let (mut notices, mut has_failed) = (Vec::new(), false);
        while !self.is_removed() {
            let turn = tokio::select! {
                () = async {}, if running.is_some() || has_failed => None,
                () = listing.wanted() => None,
                turn = self.turn_to_complete() => Some(turn),
            };
            let place = self.resources.room.take_place().await;
            let outcome = self.visit(running.take(), &listing, turn, &mut notices).await;
            // The round's tasks need a moment to end and let go of it.
            sleep(LOOK_EVERY / 10).await;
            drop(place);
            spawn_blocking(parmix_budget::memory::release_unused).await?;
            has_failed = outcome.is_err();
            if let Err(error) = outcome
                && !self.is_removed()
            {
                if self.resources.stop_on_failure && !error.is_mended_by_starting_again() {
                    return Err(error);
                }
                self.complain(error).await;
            }
        }
        Ok(())
    }

    async fn complain(&self, error: Error) {
        tracing::error!("cannot serve round {:.12} now: {error}", self.folder.id());
        self.note_failure(Some(error.to_string()));
        sleep(TRY_AGAIN_AFTER).await;
    }

    fn note_failure(&self, why: Option<String>) {
        self.resources.site.exchange.note_failure(self.folder.digest(), why);
    }

    fn is_removed(&self) -> bool {
        self.folder.is_let_go()
    }

    /// Whether this node has yet to find out if it holds what it owes.
    fn may_owe(&self, round: &Round) -> bool {
        let own_key = self.resources.site.exchange.membership.key.public();
        let is_server = round.manifest().servers.iter().any(|server| server.key == own_key);
        (is_server || self.owes_whole_copy()) && !self.is_withdrawn() && self.verdict().is_none()
    }

    /// Whether the node keeps whole records, and has once lost its disk. Restores in turn must not thin the copies.
    fn owes_whole_copy(&self) -> bool {
        matches!(&self.source, Source::Register { register, .. } if register.has_lost_votes)
            && self.settings().mirror
    }

    /// Waits until there is more to do for the record, and no live round needs this node's link and cores.
    async fn turn_to_complete(&self) -> MutexGuard<'_, ()> {
        // The operator may make room, and a reading that outlives the round's stay may set a blob aside.
        let mut pause = TRY_AGAIN_AFTER;
        while let Some(verdict) = self.verdict() {
            sleep(pause).await;
            if self.is_final(&verdict) || self.is_withdrawn() {
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        }
        let is_behind = || match &self.source {
            Source::Register { register, .. } => {
                !register.caught_up() && !self.resources.site.is_resting(register.register.id())
            }
            Source::OwnBoard { board, .. } => board.stops_short_at().is_some(),
        };
        while is_behind() {
            sleep(4 * LOOK_EVERY).await;
        }
        let turn = self.resources.room.completing.lock().await;
        while self.resources.site.is_closing_or_mixing() {
            sleep(LOOK_EVERY).await;
        }
        turn
    }

    /// Brings the round into memory for a while. Servers' `notices` of giving up are on no board, so they are carried
    /// from one stay to the next.
    async fn visit(
        &self,
        running: Option<RunningRound>,
        listing: &OnDisk,
        turn: Option<MutexGuard<'_, ()>>,
        notices: &mut Vec<Signed<GiveUp>>,
    ) -> Result<(), Error> {
        let running = match running {
            Some(running) => {
                listing.note_read();
                running
            }
            None => self.load(notices).await?,
        };
        self.note_failure(None);
        let node = running.node().clone();
        // A record that nobody serves must not hold up the others. It goes on asking for as long as it has its place.
        let give_way = async {
            until_starved(&node).await;
            drop(turn);
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = self.hold(running, listing) => outcome,
            never = give_way => never,
        };
        *notices = node.health().gave_up;
        outcome
    }

    /// Keeps the round in memory for as long as it is needed there.
    async fn hold(&self, mut running: RunningRound, listing: &OnDisk) -> Result<(), Error> {
        let node = running.node().clone();
        let (progress, height) = (node.ledger.snapshot().progress, node.ledger.snapshot().height);
        let least_stay = LEAST_STAY + STAY_PER_INPUT * progress.inputs();
        let is_noted = self.verdict().is_some();
        let complete = async {
            if let Source::OwnBoard { board, .. } = &self.source
                && progress.ending().is_none()
            {
                board.note_no_end_by(height);
                // Any verdict was on blocks that are now lost.
                let _ = fs::remove_file(OwnCopy::file(&self.folder));
                listing.set_owed(false);
                return Ok(());
            }
            let mirror = &node.results.mirror;
            // A round that was withdrawn has no record.
            while progress.ending().is_some() {
                let lacks_room = mirror.room.awaited_bytes() > 0;
                let owes = self.owes_blobs(&node, lacks_room || is_noted);
                listing.set_owed(owes);
                let is_done = is_noted || lacks_room || self.is_final(&mirror.status());
                if is_done && !owes && node.results.published.get().is_some() {
                    break;
                }
                sleep(LOOK_EVERY / 5).await;
            }
            if is_noted {
                return Ok(());
            }
            block_in_place(|| {
                let copy = OwnCopy::of(&node);
                node.files.settle().and_then(|()| copy.write(&self.folder))
            })
        };
        let needed = async {
            let completed = timeout(least_stay * COPYING_STAYS, complete).await;
            completed.unwrap_or(Ok(())).map_err(JobError::Disk)?;
            while listing.was_read_within(least_stay * IDLE_STAYS) {
                sleep(LOOK_EVERY).await;
            }
            Ok(())
        };
        let pushed_out = async {
            sleep(least_stay).await;
            self.resources.room.wanted.notified().await;
        };
        let removed = async {
            while !self.is_removed() {
                sleep(LOOK_EVERY).await;
            }
        };
        let outgrown = async {
            match &self.source {
                Source::Register { .. } => std::future::pending().await,
                Source::OwnBoard { board, .. } => board.grown_past(height).await,
            }
        };
        tokio::select! {
            () = outgrown => Ok(()),
            error = running.failed() => Err(error),
            outcome = needed => outcome,
            () = pushed_out => Ok(()),
            () = removed => Ok(()),
        }
    }

    async fn load(&self, notices: &[Signed<GiveUp>]) -> Result<RunningRound, Error> {
        let (folder, verdict) = (self.folder.clone(), self.verdict());
        let purpose = if verdict.is_some() { Purpose::Serve } else { Purpose::Complete };
        let (common, round, chain, sections, register) = block_in_place(|| match &self.source {
            Source::Register { common, register, checkpoints } => {
                let (id, manifest) = (folder.id(), Arc::new(folder.manifest()?));
                let all = checkpoints.heights_of(id).ok_or(Error::MissingSection)?;
                let parent_of = |number| {
                    let block = register.board.block(*all.get(number as usize - 1)?);
                    let block = Handle::current().block_on(block)?;
                    Some(section_of(&block, id.0)?.block.header().parent)
                };
                let round = Followed::open(common, folder, &manifest, purpose, &parent_of)?;
                all.iter().for_each(|&height| round.heights.push(height));
                let (board, heights) = (register.board.clone(), round.heights.clone());
                let chain = Chain::Sections { id: id.0, board, heights };
                Ok::<_, Error>((common.clone(), round, chain, all.len() as u64, Some(register)))
            }
            Source::OwnBoard { .. } => {
                let Opened { joined, roll, .. } = folder.open()?;
                let stored = Stored::open(&folder.data_dir(), joined.round.committee())?;
                let common = Arc::new(Common {
                    me: joined.me,
                    key: SigningKey::from_seed(&joined.key_seed),
                    roll,
                    settings: joined.settings,
                    resources: self.resources.clone(),
                    wiring: Box::new(Plain),
                });
                let round = Followed::open(&common, folder, &joined.round, purpose, &|_| None)?;
                let sections = stored.height();
                Ok((common, round, Chain::Stored(stored), sections, None))
            }
        })?;

        let (round, threads) = (Arc::new(round), self.resources.threads.clone());
        for number in round.ledger.snapshot().height + 1..=sections {
            let section = chain.block(number).await.ok_or(Error::MissingSection)?;
            let (round, threads) = (round.clone(), threads.clone());
            spawn_blocking(move || threads.spare.install(|| round.replay(&section))).await??;
        }
        let has_ended = round.ledger.snapshot().progress.ending().is_some();
        let mut running = RunningRound::start(round, &common, chain, register, verdict)?;
        let results = running.node().results.clone();
        // A refutation stands, whatever has become of the copy.
        if let Some(refuted @ Verdict::Refuted(_)) =
            OwnCopy::read(&self.folder).map(|it| it.verdict)
        {
            results.mirror.set_status(refuted);
        }
        for notice in notices {
            running.node().driver.handle(Event::GiveUp(notice.clone()))?;
        }
        let published = async {
            while has_ended && results.published.get().is_none() {
                sleep(Duration::from_millis(2)).await;
            }
        };
        let _ = timeout(RESULT_PATIENCE, published).await;
        running.list();
        Ok(running)
    }

    /// How this node's copy of the record stands, if there is no more to do for it.
    fn verdict(&self) -> Option<Verdict> {
        let copy = OwnCopy::read(&self.folder)?;
        let lacks_room = free_bytes(self.folder.path()).is_ok_and(|free| free < copy.awaited_bytes);
        let is_done = self.is_final(&copy.verdict) || lacks_room;
        (self.is_withdrawn() || (is_done && copy.is_whole(&self.folder))).then_some(copy.verdict)
    }

    /// Whether it lacks blobs that it signed for. A node that has said on the board that it holds the record has signed
    /// for them all, unless it is `excused` or its operator has since turned the mirror off.
    fn owes_blobs(&self, node: &Node, excused: bool) -> bool {
        let progress = node.ledger.snapshot().progress;
        let is_archive = progress.archived_by().contains(&node.me);
        if ((is_archive && self.settings().mirror) || self.owes_whole_copy()) && !excused {
            return progress.record_blobs().iter().any(|held| !node.files.holds(held.blob));
        }
        !node.owed_blobs().is_empty()
    }

    fn settings(&self) -> &Settings {
        match &self.source {
            Source::Register { common, .. } => &common.settings,
            Source::OwnBoard { settings, .. } => settings,
        }
    }

    fn is_withdrawn(&self) -> bool {
        use parmix_protocol::register::Standing::Withdrawn;
        let Source::Register { register, .. } = &self.source else { return false };
        register.core.state().standing(self.folder.id().0) == Some(Withdrawn)
    }

    /// Whether the operator's settings ask for no more than this.
    fn is_final(&self, verdict: &Verdict) -> bool {
        let settings = self.settings();
        match verdict {
            Verdict::Verified | Verdict::Refuted(_) => true,
            Verdict::Partial => !settings.mirror,
            Verdict::Complete | Verdict::AnswersVerified => !(settings.mirror && settings.verify),
        }
    }
}

/// Returns once the node lacks blobs of the record, and has got none for a while.
async fn until_starved(node: &Node) {
    loop {
        let before = node.files.held_bytes();
        sleep(TRY_AGAIN_AFTER).await;
        let record = node.ledger.snapshot().progress.record_blobs();
        if node.files.held_bytes() == before
            && record.iter().any(|held| !node.files.holds(held.blob))
        {
            return;
        }
    }
}
