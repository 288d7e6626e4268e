//! What a ledger does as time passes.

use parmix_crypto::sign::SigningKey;
use parmix_protocol::{Signed, State, Statement, chain::NodeId};

use super::{Ledger, intake::Intake, pool::Pooled};
use crate::{
    Now, WallTime,
    closing::{
        Reading, SealWait, Trouble,
        timers::{
            CLOSING_RELAY_AGAIN_MS, GATHER_MS, LONG_GATHER_MS, PRUNE_MS, RELAY_AGAIN_MS,
            SHARED_CHECK_MS, SHORT_TICK_MS, TICK_MS,
        },
    },
    gossip::{Gossip, Outgoing},
};

/// When a driver's timers should next fire.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The least time until the next tick. Submissions that are accepted meanwhile are relayed together.
    pub min_tick_ms: u64,
    /// The most time until the next tick. None is needed once the round has ended, unless a remix follows.
    pub max_tick_ms: Option<u64>,
    /// The least time until the next check of relayed submissions.
    pub gather_ms: u64,
    /// Whether a member's submission should wait for that check. In a rush it then costs a tenth as much. Near the
    /// close none waits, since until its check it is in no pool, and so holds up no word.
    pub shares_checks: bool,
}

impl Ledger {
    pub(crate) fn pace(&self, now_ms: u64) -> Pace {
        let progress = self.snapshot().progress;
        let min_tick_ms = self.round.spread_ms(SHORT_TICK_MS);
        let (cutoff_ms, close_ms) = {
            let closing = &self.intake.lock().closing;
            (closing.cutoff_ms(), closing.period().close_ms)
        };
        let may_gather = self.may_gather(now_ms);
        let is_near = !progress.closed() && now_ms + TICK_MS >= cutoff_ms;
        let tick_ms = if is_near { min_tick_ms } else { TICK_MS };
        Pace {
            min_tick_ms,
            max_tick_ms: progress.ending().is_none().then_some(tick_ms),
            gather_ms: if may_gather { LONG_GATHER_MS } else { GATHER_MS },
            shares_checks: !may_gather && now_ms + SHARED_CHECK_MS < close_ms,
        }
    }

    /// Notes trouble that lasted from one time to another, by the node's clock.
    pub(crate) fn note_trouble(&self, trouble: Trouble, from_ms: u64, until_ms: u64) {
        self.intake.lock().closing.note_trouble(trouble, from_ms, until_ms);
    }

    /// Notes that a listed sender has a backlog just now.
    pub(crate) fn note_backlog(&self, clock: WallTime) {
        self.intake.lock().closing.note_backlog(clock);
    }

    /// Takes a peer's claim that it sees a backlog. Returns whether an honest node could have sent it.
    pub(crate) fn hear_backlog(&self, from: NodeId, now: Now) -> bool {
        let Some(server) = self.round.as_server(from) else { return false };
        self.intake.lock().closing.hear_backlog(server, now);
        true
    }

    /// Whether this server would refuse the seal, so that other operators can join its own.
    pub(crate) fn holds_back(&self, clock: WallTime) -> bool {
        let board = self.snapshot().progress;
        !board.closed() && self.intake.lock().closing.holds_back(clock)
    }

    /// What the seal waits for, if the board's cutoff has passed.
    pub(crate) fn seal_wait(&self, clock: WallTime) -> Option<SealWait> {
        let board = self.snapshot().progress;
        if board.closed() || !clock.has_reached(board.cutoff_ms()) {
            return None;
        }
        self.intake.lock().closing.leader_waits_for(&board, clock)
    }

    /// Takes a reading of how the node is doing, and returns the gossip that is due.
    pub(crate) fn tick(&self, reading: Reading, key: &SigningKey) -> Vec<Outgoing> {
        let in_the_way = self.in_the_way.lock().upgrade().map(|open| open.snapshot().progress);
        self.admit_early();
        let (state, now) = (self.state.read(), reading.now);
        if state.progress().closed() {
            return self.share_sightings(&state, key, now.clock.unix_ms());
        }
        // Members' ballots must not wait for the review, so intake is not locked meanwhile.
        let (period, word_due_ms) = {
            let closing = &mut self.intake.lock().closing;
            closing.note_reading(reading);
            closing.note_if_shut(state.progress(), now.clock);
            (closing.period(), closing.word_due_ms())
        };
        let of_presence = self.tend_presence(&state, period, word_due_ms, now);
        let (missing, mut intake) = (self.missing(now), self.intake.lock());
        if let Some(missing) = missing {
            intake.closing.note_missing(missing, now.clock);
        }
        let mut relays = Vec::from_iter(of_presence.into_iter().map(Outgoing::to_all));
        relays.extend(intake.closing.claim_backlog(now.steady).map(Outgoing::to_all));
        // A node that is behind the board might sign for a round that was sealed long ago.
        if reading.caught_up {
            relays.extend(intake.tend_pool(&state, now));
            intake.give_word(&state, key, now.clock);
            let (board, has_ballots) = (state.progress(), intake.pool.len() > 0);
            intake.closing.consent_if_due(key, board, has_ballots, now.clock);
            intake.closing.consent_if_late(key, board, in_the_way.as_deref(), now.clock);
        }
        // Consents are sent even by a node that has not caught up, since none can while the board is down.
        let Some(mut gossip) = intake.closing.gossip(state.progress(), now.steady) else {
            return relays;
        };
        let held = intake.closing.extensions().complete().cloned();
        drop(intake);
        gossip.extend(held.and_then(|extension| self.post_extension(extension, &state, key)));
        gossip.into_iter().map(Outgoing::to_all).chain(relays).collect()
    }

    /// Passes on the offers that could be evidence. A server also brings complete evidence to the board.
    fn share_sightings(&self, state: &State, key: &SigningKey, now_ms: u64) -> Vec<Outgoing> {
        let (me, mut statements) = (self.round.as_server(self.me), self.statements.lock());
        let mut due = statements.sightings.due(state.progress(), me.is_some(), now_ms);
        if let Some(me) = me {
            for evidence in due.evidence {
                let statement = Statement::Expose(Box::new(evidence));
                let signed = Signed::new(self.round.id(), me, key, statement);
                statements.insert(state, signed.clone(), true);
                due.offers.push(signed);
            }
        }
        due.offers.into_iter().map(Gossip::Statement).map(Outgoing::to_all).collect()
    }
}

impl Intake {
    fn tend_pool(&mut self, state: &State, now: Now) -> Vec<Outgoing> {
        if self.prune.is_due(now.steady, PRUNE_MS) {
            self.pool.prune(state);
        }
        let period = self.closing.period();
        let is_closing = (period.close_ms..self.closing.cutoff_ms()).contains(&now.clock.unix_ms());
        let again_ms = if is_closing { CLOSING_RELAY_AGAIN_MS } else { RELAY_AGAIN_MS };
        // From the close on, a wait could cost a ballot its place.
        let is_urgent = now.clock.unix_ms() >= period.close_ms;
        let mut outgoing = self.relay.just_accepted(&self.pool, is_urgent, now);
        outgoing.extend(self.relay.overdue(&self.pool, again_ms, now));
        outgoing.extend(self.changes.relay(now.steady));
        outgoing
    }

    /// Only what members gave this server can hold up its word. A liar could relay a ballot to it and to no leader
    /// (spec: The word, rule 3).
    fn give_word(&mut self, state: &State, key: &SigningKey, clock: WallTime) {
        let middle_ms = self.closing.middle_ms();
        let is_owed = |pooled: &Pooled| {
            pooled.given_ms.is_some_and(|given_ms| given_ms < middle_ms)
                && state.refusal(&pooled.submission).is_none()
        };
        let is_decided =
            || !self.early.are_due(state.progress()) && !self.pool.accepted().any(is_owed);
        self.closing.give_word(key, clock, is_decided);
    }
}
