//! The closing period: when a node lets the board be sealed, and when it asks for a later cutoff instead.
//!
//! `docs/spec-closing.md` has the rules, and the comments here name its headings. In short:
//!
//! 1. From the close on, a client whose ballot has no receipt reaches every server in each half of the period.
//! 2. At the cutoff, a server that was well and has none of the first half's ballots undecided gives its [`Word`].
//! 3. The seal needs the words of T + 1 servers. One of them is honest, so every timely ballot is on the board.
//! 4. A server that lacks those words consents to the next rung of the [`Ladder`], and a majority's consents move the
//!    cutoff. When no rung is left, the seal needs no words.
//!
//! Nothing here knows of single ballots. The [`ledger`](crate::ledger) keeps those, and refuses late ones.

mod extensions;
mod ladder;
pub mod timers;
mod waiting;
mod wellness;
mod words;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub(crate) use extensions::Extensions;
pub use ladder::Ladder;
use parmix_crypto::{ServerId, sign::SigningKey};
pub use parmix_protocol::Word;
use parmix_protocol::{
    Consent, Progress, Round, Signed,
    manifest::{DEFAULT_CLOSING_MS, Times},
};
use timers::{HOLD, PATIENCE, PAUSE, REPEAT_MS, RETURN_MS, SILENT_MS, Timer, WAKING};
pub(crate) use wellness::Trouble;
use wellness::Wellness;
use words::Words;

use crate::{Now, WallTime, gossip::Gossip};

/// The closing period of one cutoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Period {
    pub(crate) close_ms: u64,
    pub(crate) cutoff_ms: u64,
}

impl Period {
    pub(crate) fn until(cutoff_ms: u64, times: Times) -> Self {
        Self { close_ms: cutoff_ms.saturating_sub(period_ms(times)), cutoff_ms }
    }
}

/// A manifest of version 3 names no close.
fn period_ms(times: Times) -> u64 {
    Some(times.closing_ms()).filter(|&ms| ms > 0).unwrap_or(DEFAULT_CLOSING_MS)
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

/// One node's part in the closing period of the cutoff in force at it.
pub(crate) struct Closing {
    round: Arc<Round>,
    me: Option<ServerId>,
    period: Period,
    extensions: Extensions,
    /// The cutoffs to which this server's operator has consented.
    by_hand: BTreeSet<u64>,
    wellness: Wellness,
    words: Words,
    last: Option<Reading>,
    /// When the node last woke from a pause, by its uptime.
    woke: Option<Duration>,
    /// While it hears no quorum: its uptime at the last reading that had one.
    cut_off: Option<Duration>,
    /// For how long it has had a quorum since the cutoff, without a break.
    unbroken: Duration,
    /// The same in all.
    waited: Duration,
    repeat: Timer,
}

impl Closing {
    pub(crate) fn new(round: Arc<Round>, me: Option<ServerId>) -> Self {
        let times = round.manifest().times;
        Self {
            me,
            period: Period::until(times.cutoff_ms, times),
            extensions: Extensions::default(),
            by_hand: BTreeSet::new(),
            wellness: Wellness::default(),
            words: Words::new(&round),
            last: None,
            woke: None,
            cut_off: None,
            unbroken: Duration::ZERO,
            waited: Duration::ZERO,
            repeat: Timer::default(),
            round,
        }
    }

    /// The period of the cutoff in force, which the board may not have reached yet.
    pub(crate) fn period(&self) -> Period {
        self.period
    }

    pub(crate) fn extensions(&self) -> &Extensions {
        &self.extensions
    }

    /// Changes what is known of extensions. If that moves the cutoff, a new period begins (spec: Extensions).
    pub(crate) fn update_extensions(&mut self, update: impl FnOnce(&mut Extensions)) {
        update(&mut self.extensions);
        let held_ms = self.extensions.complete().map(|extension| extension.cutoff_ms);
        let Some(cutoff_ms) = held_ms.filter(|&ms| ms > self.period.cutoff_ms) else { return };
        tracing::info!(cutoff_ms, "a majority of the servers has extended the cutoff");
        self.begin_period(cutoff_ms);
    }

    fn begin_period(&mut self, cutoff_ms: u64) {
        self.period = Period::until(cutoff_ms, self.round.manifest().times);
        self.wellness.restart(self.period);
        self.words = Words::new(&self.round);
        (self.unbroken, self.waited) = Default::default();
        // The extension may be in a race with the seal.
        self.repeat.expire();
    }

    /// Learns of an extension that is in a block, final or not.
    pub(crate) fn follow(&mut self, board: &Progress) {
        if let Some(extension) = board.extensions().last() {
            self.update_extensions(|extensions| extensions.adopt(extension));
        }
    }

    /// Learns of a chair's close that is in a final block. An extension that this node holds overrules it.
    pub(crate) fn follow_chair(&mut self, board: &Progress) {
        let held_ms = self.extensions.complete().map_or(0, |extension| extension.cutoff_ms);
        let cutoff_ms = board.cutoff_ms().max(held_ms);
        if cutoff_ms < self.period.cutoff_ms {
            self.begin_period(cutoff_ms);
            // Until now this server has told members of the later close.
            let learnt_ms = self.last.map_or(0, |last| last.now.clock.unix_ms());
            self.note_trouble(Trouble::Absent, 0, learnt_ms);
        }
    }

    /// Notes trouble that lasted from one time to another, by the node's clock.
    pub(crate) fn note_trouble(&mut self, trouble: Trouble, from_ms: u64, until_ms: u64) {
        let end_ms = match trouble {
            Trouble::Absent => self.period.cutoff_ms,
            Trouble::Busy => self.middle_ms(),
        };
        let was_well = self.wellness.was_well();
        self.wellness.note(self.period.close_ms..end_ms, from_ms, until_ms);
        if was_well && !self.wellness.was_well() && self.me.is_some() {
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

    /// When the first half ends, by this node's clock. Clients have until most nodes' clocks show that.
    pub(crate) fn middle_ms(&self) -> u64 {
        let Period { close_ms, cutoff_ms } = self.period;
        let lead_ms = self.last.map_or(0, |last| last.clock_lead_ms);
        close_ms.midpoint(cutoff_ms).saturating_add(lead_ms).min(cutoff_ms)
    }

    /// Accounts for the time since the last reading (spec: The word of a server that was well, rule 1).
    pub(crate) fn note_reading(&mut self, reading: Reading) {
        let Now { clock, uptime, .. } = reading.now;
        let Some(Reading { now: last, .. }) = self.last.replace(reading) else {
            return self.note_trouble(Trouble::Absent, 0, clock.unix_ms());
        };
        let elapsed = uptime.saturating_sub(last.uptime);
        let was_paused = elapsed > PAUSE;
        if was_paused {
            self.woke = Some(uptime);
        }
        let was_put_back = last.clock.is_beyond(clock, PAUSE);
        let was_stepped = was_put_back || clock.is_beyond(last.clock, PAUSE);
        if was_put_back {
            self.wellness.note_step_back(self.period, clock);
        }
        let had_quorum = !was_paused && reading.caught_up && reading.silence_ms <= SILENT_MS;
        // By a clock that is this fast, the cutoff comes too soon after clients have had their first half.
        let is_fast = reading.clock_lead_ms > (self.period.cutoff_ms - self.period.close_ms) / 4;
        if !had_quorum || was_stepped || is_fast || reading.lacks_changes {
            self.note_trouble(Trouble::Absent, last.clock.min(clock).unix_ms(), clock.unix_ms());
        }
        // Members may have been cut off too, and need as long again to find this server before the first half ends.
        if reading.silence_ms > SILENT_MS {
            // The reading says nothing of how long, if peers are catching up or have never been heard.
            let noticed_for = uptime.saturating_sub(*self.cut_off.get_or_insert(last.uptime));
            let back_ms = (noticed_for.as_millis() as u64 + SILENT_MS).min(RETURN_MS);
            let half_ms = (self.period.cutoff_ms - self.period.close_ms) / 2;
            let until_ms = clock.unix_ms() + back_ms.saturating_sub(half_ms);
            self.note_trouble(Trouble::Absent, clock.unix_ms(), until_ms);
        } else {
            self.cut_off = None;
        }
        // The port is watched only until the cutoff, so a later period must not reach back into this time.
        if clock.has_reached(self.period.cutoff_ms) {
            self.note_trouble(Trouble::Absent, self.period.cutoff_ms, clock.unix_ms());
        }

        // A consent cannot be taken back, so a clock that is ahead of most must not start the wait for one.
        match clock.past(self.period.cutoff_ms.saturating_add(reading.clock_lead_ms)) {
            None => (self.unbroken, self.waited) = Default::default(),
            Some(past) if had_quorum => {
                self.unbroken += elapsed.min(past);
                self.waited += elapsed.min(past);
            }
            Some(_) => self.unbroken = Duration::ZERO,
        }
    }

    /// Gives this server's word, if the cutoff has passed and it was well. `is_first_half_decided` answers rule 3.
    pub(crate) fn give_word(
        &mut self,
        key: &SigningKey,
        clock: WallTime,
        is_first_half_decided: impl FnOnce() -> bool,
    ) {
        let Some(me) = self.me.filter(|&me| self.words.lacks(me)) else { return };
        let cutoff_ms = self.period.cutoff_ms;
        if clock.has_reached(cutoff_ms) && self.wellness.was_well() && is_first_half_decided() {
            self.words.add(Signed::new(self.round.id(), me, key, Word { cutoff_ms }));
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

    /// Consents to the next rung, if this server has lacked words for long enough (spec: The allowance).
    pub(crate) fn consent_if_due(&mut self, key: &SigningKey, board: &Progress, clock: WallTime) {
        let Some(me) = self.me.filter(|_| self.unbroken >= PATIENCE) else { return };
        if board.cutoff_ms() < self.period.cutoff_ms || !self.needs_words(board, clock) {
            return;
        }
        let cutoff_ms = Ladder::of(board).next_rung(self.period.cutoff_ms, clock);
        if self.extensions.incomplete_of(me).any(|ms| ms == cutoff_ms) {
            return;
        }
        tracing::warn!(
            cutoff_ms,
            was_well = self.wellness.was_well(),
            words_of = ?Vec::from_iter(self.words.all().iter().map(|word| word.server.0)),
            "too few servers were well in the closing period, so this one consents to a later cutoff"
        );
        self.consent(me, key, cutoff_ms);
    }

    fn consent(&mut self, me: ServerId, key: &SigningKey, cutoff_ms: u64) {
        let (round, body) = (self.round.clone(), Consent { cutoff_ms });
        let consent = Signed::new(round.id(), me, key, body);
        self.update_extensions(|extensions| extensions.add(&round, &[consent]));
        self.repeat.expire();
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
        if board.cutoff_ms() < self.period.cutoff_ms {
            Some(SealWait::Extension)
        } else if self.needs_words(board, clock) {
            Some(SealWait::Words)
        } else if self.holds_back(board, clock) {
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
        !self.words.are_enough() && Ladder::of(board).has_allowance(self.period.cutoff_ms, clock)
    }

    /// Whether this server waits for other operators to join its own (spec: Holding back).
    pub(crate) fn holds_back(&self, board: &Progress, clock: WallTime) -> bool {
        let Some(me) = self.me.filter(|_| self.waited < HOLD) else { return false };
        let is_by_hand = |ms| self.by_hand.contains(&ms) || !Ladder::ever_had_rung(board, ms);
        let mut ahead = self.extensions.incomplete_of(me).filter(|&ms| !clock.has_reached(ms));
        self.is_waking(clock) || ahead.any(is_by_hand)
    }

    /// Notes that this server's consent to `cutoff_ms` is its operator's, even if that time is a rung.
    pub(crate) fn note_by_hand(&mut self, cutoff_ms: u64) {
        self.by_hand.insert(cutoff_ms);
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
        self.extensions.note_seal_vote(self.period.cutoff_ms);
    }
}
