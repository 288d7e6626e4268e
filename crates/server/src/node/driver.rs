//! Brings gossip and timers to the core as events, and carries out their effects.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use parmix_board::Mode;
use parmix_core::{
    Core, Effects, Event, PENALTY_MS, Vitals,
    closing::timers::SAVE_PRESENCE_MS,
    disk::Note,
    gossip::{Cost, Outgoing},
    job::JobError,
    ledger::Admission,
    tuning::presence::HEARTBEAT_MS,
};
use parmix_protocol::{Submission, chain::NodeId};
use tokio::{
    sync::{Notify, mpsc},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    Backlogs, Chain, Tasks, challenges::Challenges, events::Events, inbox::Unread,
    ledger::WatchedLedger, shared_checks::SharedChecks, turned_away::Spells,
};
use crate::{Error, clock::RoundClock, disk::Files, transfer::Fetcher};

/// The core of one round, with all that its effects act on.
pub struct Driver {
    pub(crate) core: Arc<Core>,
    pub(crate) ledger: Arc<WatchedLedger>,
    pub(crate) chain: Chain,
    pub(crate) files: Arc<Files>,
    pub(crate) fetcher: Arc<Fetcher>,
    pub(crate) clock: RoundClock,
    pub(crate) events: Arc<Events>,
    /// Whether the node has its round secret, and so does a server's jobs.
    pub(crate) has_worker: AtomicBool,
    pub(crate) turned_away: Arc<Spells>,
    pub(crate) backlogs: Backlogs,
    pub(crate) shared_checks: SharedChecks,
    pub(crate) challenges: Challenges,
    pub(crate) tick_soon: Notify,
    pub(crate) plan_soon: Notify,
}

impl Driver {
    /// Starts its tasks.
    pub(crate) fn start(self: &Arc<Self>, unread: Unread, tasks: &mut Tasks) {
        for (from, queue) in unread.queues {
            tasks.spawn(self.clone().keep_reading(from, queue));
        }
        tasks.spawn(self.clone().keep_checking_relays(unread.has_relays));
        tasks.spawn(self.clone().keep_ticking());
        tasks.spawn(self.clone().keep_beating());
        tasks.spawn(self.clone().keep_challenging());
        tasks.spawn(self.clone().keep_saving_presence());
        tasks.spawn(self.clone().keep_saving_backlogs());
    }

    /// Gives the core an event, on this thread, and carries out what follows. Returns whether the event's sender
    /// was honest.
    pub fn handle(&self, event: Event) -> Result<bool, Error> {
        let now = self.clock.now();
        let unsaved = self.core.handle(event, now);
        let effects = unsaved.save(self.files.as_ref()).map_err(JobError::Disk)?;
        let was_honest = effects.liars.is_empty();
        self.carry_out(effects);
        Ok(was_honest)
    }

    /// Sends a message.
    pub fn send(&self, outgoing: &Outgoing) {
        self.chain.send(outgoing);
    }

    /// Checks and pools a submission that a member has just sent.
    pub(crate) async fn admit(&self, submission: &Submission) -> Admission {
        let arrived_ms = self.clock.now_ms();
        if self.core.pace(arrived_ms).shares_checks
            && let Some(admission) = self.shared_checks.join(submission, arrived_ms).await
        {
            return admission;
        }
        self.core.admit(submission, arrived_ms)
    }

    /// Says that the core has accepted something to relay and to propose.
    pub(crate) fn wake(&self) {
        self.tick_soon.notify_one();
        self.chain.wake();
    }

    /// Whether the node has caught up with the board, and so votes.
    pub(crate) fn caught_up(&self) -> bool {
        self.chain.is_voting()
    }

    pub(crate) fn carry_out(&self, effects: Effects) {
        // Only `Inboxes` hands over messages that are queued, and so only it is asked to check relays.
        let Effects {
            send,
            wake_board,
            check_relays: _,
            review_downloads,
            review_plan,
            liars,
            statements,
            assured,
        } = effects;
        if let Some(by) = assured {
            self.challenges.settle(by);
        }
        self.events.saw(&statements);
        for outgoing in &send {
            self.send(outgoing);
        }
        if wake_board {
            self.chain.wake();
        }
        if review_plan {
            self.plan_soon.notify_one();
        }
        if review_downloads {
            self.fetcher.review();
        }
        // Anyone can send an operator's request, and must not be able to fill the log that way.
        for peer in liars.into_iter().filter(|&node| node != self.ledger.me()) {
            tracing::warn!(%peer, "a peer sent forged or malformed gossip");
        }
    }

    async fn handle_slow(self: &Arc<Self>, event: Event) -> Result<bool, Error> {
        let this = self.clone();
        spawn_blocking(move || this.handle(event)).await?
    }

    async fn keep_reading(
        self: Arc<Self>,
        from: NodeId,
        mut queue: mpsc::Receiver<Bytes>,
    ) -> Result<(), Error> {
        while let Some(message) = queue.recv().await {
            let (cost, event) = (Cost::of(&message), Event::Gossip { from, message });
            let was_honest = match cost {
                Cost::Queued | Cost::Quick => self.handle(event)?,
                Cost::Slow => self.handle_slow(event).await?,
            };
            if !was_honest {
                sleep(Duration::from_millis(PENALTY_MS)).await;
            }
        }
        Ok(())
    }

    async fn keep_checking_relays(self: Arc<Self>, has_relays: Arc<Notify>) -> Result<(), Error> {
        loop {
            let gather_ms = self.core.pace(self.clock.now_ms()).gather_ms;
            let (gathered, this) = (sleep(Duration::from_millis(gather_ms)), self.clone());
            let check = move || {
                this.shared_checks
                    .settle(|given| this.core.check_relays_with(given, this.clock.now()))
            };
            match spawn_blocking(check).await? {
                Some(effects) => {
                    self.carry_out(effects);
                    gathered.await;
                }
                None => tokio::select! {
                    () = has_relays.notified() => {}
                    () = self.shared_checks.has_any.notified() => {}
                },
            }
        }
    }

    async fn keep_ticking(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let pace = self.core.pace(self.clock.now_ms());
            let Some(max_ms) = pace.max_tick_ms else {
                // A remix takes the round up again.
                let mut blocks = self.ledger.subscribe();
                let _ = blocks.wait_for(|now| now.progress.ending().is_none()).await;
                continue;
            };
            if let Some(at_ms) = self.turned_away.take_busy_ms() {
                self.handle(Event::Busy { at_ms })?;
            }
            let inputs = self.ledger.snapshot().progress.inputs();
            if self.backlogs.any_stands(inputs, self.clock.now_ms()) {
                self.handle(Event::Backlog)?;
            }
            self.handle(Event::Tick { caught_up: self.caught_up() })?;
            sleep(Duration::from_millis(pace.min_tick_ms)).await;
            if let Some(more_ms @ 1..) = max_ms.checked_sub(pace.min_tick_ms) {
                let _ = timeout(Duration::from_millis(more_ms), self.tick_soon.notified()).await;
            }
        }
    }

    /// The last write, after the seal, leaves nobody on the disk.
    async fn keep_saving_presence(self: Arc<Self>) -> Result<(), Error> {
        let mut has_warned = false;
        loop {
            let (is_last, this) = (self.ledger.snapshot().progress.closed(), self.clone());
            let saved = spawn_blocking(move || this.core.save_presence().save(this.files.as_ref()));
            // No promise of this node's rests on it, so the node carries on.
            let (mut saved, files) = (saved.await?, self.files.clone());
            if is_last && saved.is_err() {
                saved = spawn_blocking(move || files.erase_note(Note::Presence)).await?;
            }
            if let Err(error) = saved
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "cannot save which members are about to vote");
            }
            if is_last {
                return Ok(());
            }
            let mut blocks = self.ledger.subscribe();
            let sealed = blocks.wait_for(|now| now.progress.closed());
            let _ = timeout(Duration::from_millis(SAVE_PRESENCE_MS), sealed).await;
        }
    }

    async fn keep_saving_backlogs(self: Arc<Self>) -> Result<(), Error> {
        loop {
            self.backlogs.has_changed.notified().await;
            let this = self.clone();
            // A sender that runs tells a restarted server again, so the node carries on.
            if let Err(error) = spawn_blocking(move || this.backlogs.save()).await? {
                tracing::warn!(%error, "cannot save which senders have a backlog");
            }
            // Many short backlogs must not keep the disk from the board.
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn keep_challenging(self: Arc<Self>) -> Result<(), Error> {
        let challenge = |root| self.core.challenge(root, self.clock.now());
        self.challenges.run(challenge, |effects| self.carry_out(effects)).await
    }

    async fn keep_beating(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let board = self.chain.health();
            let was_well =
                board.last_seen_resting.into_iter().chain(self.ledger.last_other_block());
            self.handle(Event::Heartbeat(Vitals {
                caught_up: board.mode == Mode::Voting,
                board_rested_ago_ms: was_well.min().map(|ago| ago.as_millis() as u64),
                lacks_secret: !self.has_worker.load(SeqCst),
                shed_ms: self.turned_away.last_overloaded_ms(),
            }))?;
            sleep(Duration::from_millis(HEARTBEAT_MS)).await;
        }
    }
}
