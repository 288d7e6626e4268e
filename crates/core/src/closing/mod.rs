//! The closing period: when a node lets the board be sealed, and when it asks for a later cutoff instead.
//!
//! `docs/spec-closing.md` has the rules, and the comments here name its headings. In short:
//!
//! 1. From the close on, a client whose ballot has no receipt reaches every server in each half of the period.
//! 2. A server gives its [`Word`] once it has been well for a whole period since the close, and has none of the first
//!    half's ballots undecided. It is not well while members are [`Missing`].
//! 3. The seal needs the words of T + 1 servers. One of them is honest, so every timely ballot is on the board.
//! 4. A server that lacks those words consents to waiting, and a majority's consents move the cutoff by a short step.
//!    At the last moment the seal needs no words.
//!
//! Nothing here knows of single ballots. The [`ledger`](crate::ledger) keeps those, and refuses late ones.

mod abandonment;
mod attendance;
mod backlog;
mod extensions;
mod late_opening;
pub mod timers;
mod wellness;
mod words;

use std::{sync::Arc, time::Duration};

pub use attendance::Missing;
use attendance::bought_ms;
pub(crate) use attendance::{Attendees, Seen, Vote};
use backlog::BacklogClaims;
pub(crate) use extensions::Extensions;
use late_opening::Lateness;
use parmix_crypto::{ServerId, sign::SigningKey};
pub use parmix_protocol::Word;
use parmix_protocol::{
    Consent, Progress, Round, Signed,
    manifest::{DEFAULT_CLOSING_MS, Times},
};
use timers::{
    GRACE_MS, HOLD, MAX_STEPS, PATIENCE, PAUSE, REPEAT_MS, SILENT_MS, STEP_MS, Timer, WAKING,
};
use wellness::Wellness;
pub(crate) use wellness::{LastWell, Trouble};
use words::Words;

use crate::{Now, WallTime, gossip::Gossip};

/// The closing period of one close. Waiting does not move it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Period {
    pub(crate) close_ms: u64,
    pub(crate) cutoff_ms: u64,
}

impl Period {
    pub(crate) fn until(cutoff_ms: u64, times: Times) -> Self {
        // A manifest of version 3 names no close.
        let period_ms = Some(times.closing_ms()).filter(|&ms| ms > 0).unwrap_or(DEFAULT_CLOSING_MS);
        Self { close_ms: cutoff_ms.saturating_sub(period_ms), cutoff_ms }
    }
}

/// The cutoffs to which servers may wait, from `from_ms` on. They are the same on every server.
pub fn steps_from(times: Times, from_ms: u64) -> impl Iterator<Item = u64> {
    let odd_ms = (times.cutoff_ms + 1) % STEP_MS;
    let first_ms = from_ms.saturating_sub(odd_ms).next_multiple_of(STEP_MS) + odd_ms;
    (first_ms..).step_by(STEP_MS as usize)
}

/// How a node is doing. It takes a reading at each tick.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    pub(crate) now: Now,
    pub(crate) caught_up: bool,
    /// Whether its roll is out of date, so that it turns away ballots under new codes.
    pub(crate) lacks_changes: bool,
    /// For how long it has not heard from all of any quorum of nodes that have caught up.
    pub(crate) silence_ms: u64,
    /// How far its clock is ahead of most nodes'.
    pub(crate) clock_lead_ms: u64,
    /// Whether some peers say that they hold back, and too few others are heard to make a quorum.
    pub(crate) peers_block_seal: bool,
}

/// What the seal waits for at one node, once the cutoff has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealWait {
    /// The node holds an extension that is not on the board yet.
    Extension,
    /// Fewer than T + 1 servers have given their word.
    Words,
    /// Some servers hold back, so that operators can join in an extension.
    Operators,
}

/// One node's part in the close.
pub(crate) struct Closing {
    round: Arc<Round>,
    me: Option<ServerId>,
    /// The period of the close in force, which the board may not have reached yet.
    period: Period,
    /// The cutoff in force. It is the period's, or a later one to which the servers wait.
    cutoff_ms: u64,
    /// The cutoff of the final board's close.
    board_base_ms: u64,
    extensions: Extensions,
    wellness: Wellness,
    /// What the node saved in its last run.
    before_start: LastWell,
    words: Words,
    lateness: Lateness,
    /// Whether it has judged if the round opens late, since it started or last fell behind the board.
    has_judged_lateness: bool,
    backlog: BacklogClaims,
    last: Option<Reading>,
    /// When the node last woke from a pause, by its uptime.
    woke: Option<Duration>,
    /// For how long it has had a quorum since the close's cutoff, without a break.
    unbroken: Duration,
    /// For how long it has had one in all, since the cutoff in force.
    waited: Duration,
    repeat: Timer,
}

impl Closing {
    pub(crate) fn new(round: Arc<Round>, me: Option<ServerId>) -> Self {
        let times = round.manifest().times;
        let period = Period::until(times.cutoff_ms, times);
        Self {
            me,
            period,
            cutoff_ms: times.cutoff_ms,
            board_base_ms: times.cutoff_ms,
            extensions: Extensions::default(),
            wellness: Wellness::new(period),
            before_start: LastWell::default(),
            words: Words::new(&round),
            lateness: Lateness::Unseen,
            has_judged_lateness: false,
            backlog: BacklogClaims::default(),
            last: None,
            woke: None,
            unbroken: Duration::ZERO,
            waited: Duration::ZERO,
            repeat: Timer::default(),
            round,
        }
    }

    pub(crate) fn period(&self) -> Period {
        self.period
    }

    pub(crate) fn cutoff_ms(&self) -> u64 {
        self.cutoff_ms
    }

    /// The latest cutoff to which servers may wait.
    pub(crate) fn last_moment_ms(&self) -> u64 {
        self.times().last_moment_ms(self.period.cutoff_ms)
    }

    pub(crate) fn extensions(&self) -> &Extensions {
        &self.extensions
    }

    fn times(&self) -> Times {
        self.round.manifest().times
    }

    /// Changes what is known of extensions, which may move the cutoff and the close (spec: Extensions).
    pub(crate) fn update_extensions(&mut self, update: impl FnOnce(&mut Extensions)) {
        update(&mut self.extensions);
        let held_ms = self.extensions.complete().map_or(0, |extension| extension.cutoff_ms);
        let cutoff_ms = held_ms.max(self.board_base_ms);
        if cutoff_ms != self.cutoff_ms {
            if cutoff_ms > self.cutoff_ms {
                tracing::info!(cutoff_ms, "a majority of the servers has extended the cutoff");
            }
            (self.cutoff_ms, self.waited) = (cutoff_ms, Duration::ZERO);
            // The extension may be in a race with the seal.
            self.repeat.expire();
        }
        let base_ms = if self.times().is_waiting(held_ms) { self.board_base_ms } else { cutoff_ms };
        if base_ms != self.period.cutoff_ms {
            self.period = Period::until(base_ms, self.times());
            let learnt_ms = self.last.map_or(0, |last| last.now.clock.unix_ms());
            self.wellness.turn_to(self.period, learnt_ms);
            (self.words, self.unbroken) = (Words::new(&self.round), Duration::ZERO);
        }
    }

    /// Learns of an extension that is in a block, final or not.
    pub(crate) fn follow(&mut self, board: &Progress) {
        if let Some(extension) = board.extensions().last() {
            self.update_extensions(|extensions| extensions.adopt(extension));
        }
    }

    /// The same of a final block, which may also hold a chair's close. An extension that this node holds overrules that.
    pub(crate) fn follow_final(&mut self, board: &Progress) {
        self.board_base_ms = board.base_cutoff_ms();
        let on_board = board.extensions().last();
        self.update_extensions(|held| on_board.into_iter().for_each(|last| held.adopt(last)));
    }

    /// What a restart should know, once the close has come. Before that, an absence has no length.
    pub(crate) fn last_well(&self) -> Option<LastWell> {
        let now_ms = self.last?.now.clock.unix_ms();
        (now_ms >= self.period.close_ms).then(|| self.wellness.last_well(now_ms))
    }

    /// Takes what [`Closing::last_well`] gave in an earlier run. It counts from the first reading on.
    pub(crate) fn recall(&mut self, saved: LastWell) {
        self.before_start = saved;
    }

    fn note_start(&mut self, now_ms: u64) {
        let from_ms = self.wellness.resume(self.before_start, now_ms);
        self.wellness.note(Trouble::Absent, from_ms, now_ms, self.clock_lead_ms());
        if self.word_due_ms() > self.period.cutoff_ms && self.me.is_some() {
            let down_ms = now_ms.saturating_sub(from_ms.max(self.period.close_ms));
            tracing::info!(down_ms, "this server has started after the close");
        }
    }

    /// Notes trouble that lasted from one time to another, by the node's clock.
    pub(crate) fn note_trouble(&mut self, trouble: Trouble, from_ms: u64, until_ms: u64) {
        let was_well = self.word_due_ms() == self.period.cutoff_ms;
        self.wellness.note(trouble, from_ms, until_ms, self.clock_lead_ms());
        if was_well && self.word_due_ms() > self.period.cutoff_ms && self.me.is_some() {
            tracing::info!(
                ?trouble,
                for_ms = until_ms.saturating_sub(from_ms.max(self.period.close_ms)),
                caught_up = self.last.map(|last| last.caught_up && !last.lacks_changes),
                silence_ms = self.last.map(|last| last.silence_ms),
                clock_lead_ms = self.last.map(|last| last.clock_lead_ms),
                "this server was not well in the closing period"
            );
        }
    }

    /// Missing members are trouble, for as long past the close's cutoff as their credentials buy.
    pub(crate) fn note_missing(&mut self, missing: Missing, clock: WallTime) {
        let bought_ms = bought_ms(missing.members as usize, self.times().auto_extend_ms);
        if !clock.has_reached(self.period.cutoff_ms + bought_ms) {
            self.note_trouble(Trouble::CutOff, missing.since_ms, clock.unix_ms());
        }
    }

    /// Notes that a listed sender has a backlog just now.
    pub(crate) fn note_backlog(&mut self, clock: WallTime) {
        if clock.has_reached(self.period.close_ms) {
            self.backlog.note_own();
        }
        self.wait_for_backlog(clock);
    }

    /// Takes another server's claim that it sees one. It counts once T + 1 make it, so liars can invent none.
    pub(crate) fn hear_backlog(&mut self, from: ServerId, now: Now) {
        if self.backlog.hear(from, now.steady) >= self.round.threshold() {
            self.wait_for_backlog(now.clock);
        }
    }

    /// Such a claim of this server's, if one is due.
    pub(crate) fn claim_backlog(&mut self, steady: Duration) -> Option<Gossip> {
        self.backlog.is_due(steady).then_some(Gossip::Backlog)
    }

    fn wait_for_backlog(&mut self, clock: WallTime) {
        let was_well = self.word_due_ms() == self.period.cutoff_ms;
        self.wellness.note_backlog(clock.unix_ms());
        if was_well && self.word_due_ms() > self.period.cutoff_ms {
            tracing::info!("a listed sender has a backlog in the closing period");
        }
    }

    fn clock_lead_ms(&self) -> u64 {
        self.last.map_or(0, |last| last.clock_lead_ms)
    }

    /// When the first half of this server's span ends, by its clock.
    pub(crate) fn middle_ms(&self) -> u64 {
        self.wellness.middle_ms(self.clock_lead_ms())
    }

    /// When this server can give its word at the earliest.
    pub(crate) fn word_due_ms(&self) -> u64 {
        self.wellness.end_ms()
    }

    /// Accounts for the time since the last reading (spec: The word, rule 1).
    pub(crate) fn note_reading(&mut self, reading: Reading) {
        let Now { clock, uptime, .. } = reading.now;
        self.has_judged_lateness &= reading.caught_up;
        let Some(Reading { now: last, silence_ms: silence_before_ms, .. }) =
            self.last.replace(reading)
        else {
            return self.note_start(clock.unix_ms());
        };
        let elapsed = uptime.saturating_sub(last.uptime);
        let was_paused = elapsed > PAUSE;
        if was_paused {
            self.woke = Some(uptime);
        }
        let was_put_back = last.clock.is_beyond(clock, PAUSE);
        let was_stepped = was_put_back || clock.is_beyond(last.clock, PAUSE);
        if clock.is_beyond(last.clock, elapsed + PAUSE) && clock.has_reached(self.times().open_ms) {
            self.lateness = Lateness::Jumped;
        }
        if was_put_back {
            self.wellness.note_step_back(clock);
        }
        let (from_ms, is_silent) =
            (last.clock.min(clock).unix_ms(), reading.silence_ms > SILENT_MS);
        // By a clock that is this fast, the span ends too soon after clients have had their first half.
        let is_fast = reading.clock_lead_ms > (self.period.cutoff_ms - self.period.close_ms) / 4;
        if was_paused || is_silent {
            // Members may have been cut off too. A silence is noticed only once it has lasted for a while.
            let unnoticed_ms =
                if is_silent && silence_before_ms <= SILENT_MS { SILENT_MS } else { 0 };
            self.note_trouble(
                Trouble::CutOff,
                from_ms.saturating_sub(unnoticed_ms),
                clock.unix_ms(),
            );
        } else if was_stepped {
            self.note_trouble(Trouble::Stepped, from_ms, clock.unix_ms());
        } else if !reading.caught_up || is_fast || reading.lacks_changes {
            self.note_trouble(Trouble::Absent, from_ms, clock.unix_ms());
        }

        // A consent cannot be taken back, so a clock that is ahead of most must not start the wait for one.
        let past = |cutoff_ms: u64| clock.past(cutoff_ms.saturating_add(reading.clock_lead_ms));
        let had_quorum = !was_paused && reading.caught_up && !is_silent;
        self.unbroken = match past(self.period.cutoff_ms) {
            Some(past) if had_quorum => self.unbroken + elapsed.min(past),
            _ => Duration::ZERO,
        };
        self.waited = match past(self.cutoff_ms) {
            None => Duration::ZERO,
            Some(past) if had_quorum => self.waited + elapsed.min(past),
            Some(_) => self.waited,
        };
    }

    /// Gives this server's word, if it has been well for a whole span. `is_first_half_decided` answers rule 3.
    pub(crate) fn give_word(
        &mut self,
        key: &SigningKey,
        clock: WallTime,
        is_first_half_decided: impl FnOnce() -> bool,
    ) {
        let Some(me) = self.me.filter(|&me| self.words.lacks(me)) else { return };
        if clock.has_reached(self.word_due_ms()) && is_first_half_decided() {
            let word = Word { cutoff_ms: self.period.cutoff_ms };
            self.words.add(Signed::new(self.round.id(), me, key, word));
            self.repeat.expire();
        }
    }

    /// Whether a word is worth the check of its signature.
    pub(crate) fn lacks_word(&self, word: &Signed<Word>) -> bool {
        word.body.cutoff_ms == self.period.cutoff_ms && self.words.lacks(word.server)
    }

    /// Takes an authentic word.
    pub(crate) fn add_word(&mut self, word: Signed<Word>) {
        if self.lacks_word(&word) {
            self.words.add(word);
            // Liars may have given theirs to this node alone, and the others need them to vote for its seal.
            if self.words.are_enough() {
                self.repeat.expire();
            }
        }
    }

    /// Consents to waiting, if this server has lacked words for long enough (spec: Waiting). `has_ballots` says whether any
    /// ballot waits for a block here.
    pub(crate) fn consent_if_due(
        &mut self,
        key: &SigningKey,
        board: &Progress,
        has_ballots: bool,
        clock: WallTime,
    ) {
        let Some(me) = self.me.filter(|_| self.unbroken >= PATIENCE) else { return };
        if board.cutoff_ms() < self.cutoff_ms || !self.needs_words(board, clock) {
            return;
        }
        let (now_ms, soon_ms) = (clock.unix_ms(), clock.unix_ms() + PATIENCE.as_millis() as u64);
        let due_ms = if self.words.lacks(me) { self.word_due_ms() } else { 0 };
        let is_time = if self.cutoff_ms == self.period.cutoff_ms {
            // After faults in turn the last words follow shortly, and only a ballot has any use for a later cutoff.
            has_ballots
                || self.words.all().is_empty()
                || due_ms.max(now_ms) > self.cutoff_ms + GRACE_MS
        } else {
            // A server that cannot give its word in time asks ahead, so that ballots are taken without a break.
            let is_in_time = due_ms == 0 || (now_ms..=self.cutoff_ms).contains(&due_ms);
            self.waited >= PATIENCE || (soon_ms >= self.cutoff_ms && !is_in_time)
        };
        let steps = || self.steps(soon_ms.max(self.cutoff_ms + 1), due_ms);
        if is_time && self.consent(key, steps()) && self.cutoff_ms == self.period.cutoff_ms {
            tracing::warn!(
                own_word_in_ms = due_ms.saturating_sub(now_ms),
                words_of = ?Vec::from_iter(self.words.all().iter().map(|word| word.server.0)),
                "too few servers were well in the closing period, so this one consents to a later cutoff"
            );
        }
    }

    /// The cutoffs of waiting from `from_ms` on, up to the first that reaches `wanted_ms`. Each server signs all that
    /// suit it, so the latest that suits a majority comes into force.
    fn steps(&self, from_ms: u64, wanted_ms: u64) -> Vec<u64> {
        let (last_ms, mut steps) = (self.last_moment_ms(), Vec::new());
        for step_ms in steps_from(self.times(), from_ms).take(MAX_STEPS) {
            steps.push(step_ms.min(last_ms));
            if step_ms >= wanted_ms.min(last_ms) {
                break;
            }
        }
        steps
    }

    /// Signs those of these cutoffs that are later than the one in force. Returns whether any was new.
    fn consent(&mut self, key: &SigningKey, cutoffs_ms: impl IntoIterator<Item = u64>) -> bool {
        let Some(me) = self.me else { return false };
        let (round, mut consents) = (self.round.clone(), Vec::new());
        for cutoff_ms in cutoffs_ms {
            let is_signed = self.extensions.incomplete_of(me).any(|ms| ms == cutoff_ms);
            if cutoff_ms > self.cutoff_ms && !is_signed {
                consents.push(Signed::new(round.id(), me, key, Consent { cutoff_ms }));
            }
        }
        if !consents.is_empty() {
            self.update_extensions(|extensions| extensions.add(&round, &consents));
            self.repeat.expire();
        }
        !consents.is_empty()
    }

    /// The consents that `board` lacks and the words, if it is time to send them.
    pub(crate) fn gossip(&mut self, board: &Progress, steady: Duration) -> Option<Vec<Gossip>> {
        if !self.repeat.is_due(steady, self.round.spread_ms(REPEAT_MS)) {
            return None;
        }
        let (mut gossip, mut consents) = (Vec::new(), self.extensions.consents());
        consents.retain(|consent| consent.body.cutoff_ms > board.cutoff_ms());
        if !consents.is_empty() {
            gossip.push(Gossip::Consents(consents));
        }
        if !self.words.all().is_empty() {
            gossip.push(Gossip::Words(self.words.all().to_vec()));
        }
        Some(gossip)
    }

    /// Why this node would not vote for the seal of `board`, whose cutoff has passed (spec: The seal).
    pub(crate) fn voter_waits_for(&self, board: &Progress, clock: WallTime) -> Option<SealWait> {
        if board.cutoff_ms() < self.cutoff_ms {
            Some(SealWait::Extension)
        } else if self.needs_words(board, clock) {
            Some(SealWait::Words)
        } else if self.holds_back(clock) || self.may_yet_move_close(board) {
            Some(SealWait::Operators)
        } else {
            None
        }
    }

    /// The same of a leader, which also proposes no seal that would fail for the peers that hold back. Each view that
    /// fails lengthens the timeouts of the next, and each vote for a seal makes an extension less certain.
    pub(crate) fn leader_waits_for(&self, board: &Progress, clock: WallTime) -> Option<SealWait> {
        // Peers are believed for no longer than an honest one holds back.
        let is_blocked = self.waited < HOLD && self.last.is_some_and(|last| last.peers_block_seal);
        self.voter_waits_for(board, clock).or(is_blocked.then_some(SealWait::Operators))
    }

    fn needs_words(&self, board: &Progress, clock: WallTime) -> bool {
        // Blocks that are not final yet may have moved the close, and words for an earlier one say nothing of it.
        let has_words = self.words.are_enough() && board.base_cutoff_ms() == self.period.cutoff_ms;
        !has_words && board.last_moment_ms() > self.cutoff_ms.max(clock.unix_ms())
    }

    /// Whether this server waits for other operators to join its own (spec: Holding back).
    pub(crate) fn holds_back(&self, clock: WallTime) -> bool {
        let Some(me) = self.me.filter(|_| self.waited < HOLD) else { return false };
        let is_by_hand = |ms| !self.times().is_waiting(ms);
        let mut ahead = self.extensions.incomplete_of(me).filter(|&ms| !clock.has_reached(ms));
        self.is_waking(clock) || ahead.any(is_by_hand)
    }

    /// Whether this server may have a consent of its operator's that it has not read yet. One that starts reads it
    /// before anything else.
    fn is_waking(&self, clock: WallTime) -> bool {
        let Some(Reading { now: last, .. }) = self.last else { return false };
        // A vote may be asked for before the first tick after a pause.
        clock.is_beyond(last.clock, PAUSE)
            || self.woke.is_some_and(|woke| last.uptime < woke + WAKING)
    }

    /// Notes that this node proposes the seal or votes for it. That must be saved before it is sent.
    pub(crate) fn note_seal_vote(&mut self) {
        self.extensions.note_seal_vote(self.cutoff_ms);
    }
}
