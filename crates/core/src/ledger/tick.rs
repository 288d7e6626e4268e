//! What a ledger does as time passes.

use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{Signed, State, Statement};

use super::{Ledger, intake::Intake};
use crate::{
    drain::{
        extensions::Extensions,
        holdings::{Arrival, HeldList},
        pulse::{PULSES_FROM_MS, Pulse},
        reports::Drained,
    },
    gossip::{Gossip, Outgoing},
};

const TICK_MS: u64 = 100;
/// The time between ticks near the cutoff, and while submissions come in. The seal waits for two or three
/// ticks.
const SHORT_TICK_MS: u64 = 10;
/// How often the pool is searched for submissions that repeat an input's randomness.
const PRUNE_MS: u64 = 1000;
const DRAIN_PRUNE_MS: u64 = 100;
/// The most digests of a silent server's lists that a node passes on at a time.
const MAX_DIGESTS_PASSED_ON: usize = 2 * HeldList::MAX_DIGESTS;
/// The least time between two checks of relayed submissions. Each check has a fixed cost of about ten
/// submissions, so it pays to gather them.
const GATHER_MS: u64 = 16;
/// The same while they would have to wait for a block anyway.
const LONG_GATHER_MS: u64 = 50;

/// When a driver's timers should next fire.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The least time until the next tick. Submissions that are accepted meanwhile are relayed together.
    pub min_tick_ms: u64,
    /// The most time until the next tick. None is needed once the round has ended, unless a remix follows.
    pub max_tick_ms: Option<u64>,
    /// The least time until the next check of relayed submissions.
    pub gather_ms: u64,
}

/// What a ledger must be told at each tick.
pub(crate) struct Tick<'a> {
    /// The node's clock.
    pub now_ms: u64,
    /// Every submission that arrived from a peer before this has been given to the ledger.
    pub read_until_ms: u64,
    /// Whether the node has caught up with the board.
    pub caught_up: bool,
    /// The node's key.
    pub key: &'a SigningKey,
}

impl Ledger {
    pub(crate) fn pace(&self, now_ms: u64) -> Pace {
        let progress = self.snapshot().progress;
        let min_tick_ms = self.round.spread_ms(SHORT_TICK_MS);
        let lead_ms =
            if self.round.manifest().times.auto_extend_ms > 0 { PULSES_FROM_MS } else { 0 };
        let is_near =
            !progress.closed() && now_ms + lead_ms + TICK_MS >= self.intake.lock().cutoff.at_ms;
        let tick_ms = if is_near { min_tick_ms } else { TICK_MS };
        Pace {
            min_tick_ms,
            max_tick_ms: progress.ending().is_none().then_some(tick_ms),
            gather_ms: if self.may_gather(now_ms) { LONG_GATHER_MS } else { GATHER_MS },
        }
    }

    /// Returns the gossip that is due.
    pub(crate) fn tick(&self, tick: &Tick) -> Vec<Outgoing> {
        self.revisit_early(tick.now_ms);
        let state = self.state.read();
        if state.progress().closed() {
            return self.share_sightings(&state, tick);
        }
        let mut intake = self.intake.lock();
        let mut outgoing = Vec::new();
        if tick.caught_up {
            // A node that is behind the board might sign for a round that was sealed long ago.
            self.consent_if_cause(&mut intake, tick);
            outgoing = self.tend_pool(&mut intake, &state, tick);
        }
        // Consents are sent even by a node that has not caught up, since none can while the board is down.
        let has_report = outgoing.iter().any(|sent| matches!(sent.gossip, Gossip::Report(_)));
        // A leader that hears a report must have heard of the sender's trouble, so the pulse goes first.
        outgoing.splice(..0, self.pulse(&mut intake, has_report, tick.now_ms));
        if intake.relay.consents_are_due(has_report, tick.now_ms) {
            let extensions = intake.extensions.clone();
            drop(intake);
            outgoing.splice(..0, self.spread(&extensions, &state, tick.key));
        }
        outgoing
    }

    /// This node's pulse, if one is due.
    fn pulse(&self, intake: &mut Intake, has_report: bool, now_ms: u64) -> Option<Outgoing> {
        let Intake { cutoff, outage, holdings, relay, .. } = intake;
        let may_extend = self.round.manifest().times.auto_extend_ms > 0;
        let watched = cutoff.at_ms.saturating_sub(PULSES_FROM_MS)..=cutoff.approve_by_ms();
        let is_watched =
            may_extend && watched.contains(&now_ms) && relay.pulse_is_due(&self.round, now_ms);
        let had_trouble = may_extend && outage.had_last_trouble(cutoff.at_ms);
        let has_news = had_trouble || !holdings.lists_of(self.me).is_empty();
        let pulse = Pulse {
            cutoff_ms: cutoff.at_ms,
            clock_ms: now_ms,
            had_trouble,
            trusts_stamps: intake.has_watched_clock && intake.behind_ms == 0,
        };
        (is_watched || (has_report && has_news)).then(|| Outgoing::to_all(Gossip::Pulse(pulse)))
    }

    /// Passes on the offers that could be evidence. A server also brings complete evidence to the board.
    fn share_sightings(&self, state: &State, tick: &Tick) -> Vec<Outgoing> {
        let (me, mut statements) = (self.round.as_server(self.me), self.statements.lock());
        let mut due = statements.sightings.due(state.progress(), me.is_some(), tick.now_ms);
        if let Some(me) = me {
            for evidence in due.evidence {
                let statement = Statement::Expose(Box::new(evidence));
                let signed = Signed::new(self.round.id(), me, tick.key, statement);
                statements.insert(state, signed.clone(), true);
                due.offers.push(signed);
            }
        }
        due.offers.into_iter().map(Gossip::Statement).map(Outgoing::to_all).collect()
    }

    /// Passes on the consents that the board lacks. A server also brings a complete extension to the board.
    fn spread(&self, extensions: &Extensions, state: &State, key: &SigningKey) -> Vec<Outgoing> {
        let is_new = |cutoff_ms| cutoff_ms > state.progress().cutoff_ms();
        let mut consents = extensions.consents();
        consents.retain(|consent| is_new(consent.body.cutoff_ms));
        let mut gossip = Vec::new();
        if !consents.is_empty() {
            gossip.push(Gossip::Consents(consents));
        }
        if let Some(me) = self.round.as_server(self.me)
            && let Some(extension) = extensions.complete()
            && is_new(extension.cutoff_ms)
        {
            let signed =
                Signed::new(self.round.id(), me, key, Statement::Extend(extension.clone()));
            self.statements.lock().insert(state, signed.clone(), true);
            gossip.push(Gossip::Statement(signed));
        }
        gossip.into_iter().map(Outgoing::to_all).collect()
    }

    fn tend_pool(&self, intake: &mut Intake, state: &State, tick: &Tick) -> Vec<Outgoing> {
        let now_ms = tick.now_ms;
        let is_draining = now_ms >= intake.cutoff.at_ms;
        intake.saver.restore_into(&mut intake.pool, state);
        intake.saver.restore_lists_into(&mut intake.holdings, intake.cutoff);
        if intake.prune.is_due(now_ms, if is_draining { DRAIN_PRUNE_MS } else { PRUNE_MS }) {
            intake.pool.retain(|submission| state.refusal(submission).is_none());
        }
        let mut outgoing =
            intake.relay.just_accepted(&intake.pool, state.progress().cutoff_ms(), now_ms);
        if is_draining {
            outgoing.extend(self.drain(intake, state, tick));
        } else {
            // The clock may have been set back since this node reported.
            intake.reports.withdraw_own();
            outgoing.extend(intake.relay.overdue(&intake.pool, now_ms));
            outgoing.extend(intake.changes.relay(now_ms));
        }
        outgoing
    }

    fn drain(&self, intake: &mut Intake, state: &State, tick: &Tick) -> Vec<Outgoing> {
        let (cutoff, now_ms) = (intake.cutoff, tick.now_ms);
        let (drained, has_listed) = (drained(intake, tick), has_listed_submission(intake));
        let wants = (intake.wants_extension(now_ms), intake.holds_back_seal(now_ms));
        let report = intake.reports.update_own(drained, has_listed, wants, state.height(), now_ms);
        let mut outgoing = Vec::from_iter(intake.relay.report(&self.round, report, now_ms));

        // Others take a list over their own clocks, so a slow clock must not put a late submission in one.
        let by_ms = cutoff.approve_by_ms().saturating_sub(intake.behind_ms);
        let (unlisted, is_repeat) =
            intake.relay.unlisted(&intake.pool, by_ms, state.height(), now_ms);
        let mut lists = Vec::new();
        for part in unlisted.chunks(HeldList::MAX_DIGESTS) {
            let list = HeldList::new(&self.round, self.me, tick.key, cutoff.at_ms, part.to_vec());
            intake.holdings.note_list(list.clone(), Arrival::InTime);
            lists.push(list);
        }
        if is_repeat {
            lists.extend(self.lists_of_silent_servers(intake, now_ms));
            if intake.reports.is_in_overtime() {
                lists.extend(self.next_proofs(intake));
            }
            intake.relay.note_repeated(&lists);
        }
        outgoing.extend(lists.into_iter().map(Gossip::Held).map(Outgoing::to_all));

        let peers = self.round.nodes().filter(|&node| node != self.me);
        let known = (&intake.pool, &intake.holdings);
        outgoing.extend(intake.relay.echoes(peers, known, cutoff, now_ms));
        outgoing
    }

    /// For each node, one of its lists that names a submission which holds up the seal. A node that listed the
    /// submission and then lost its disk no longer votes for it, until it gets the lists back.
    fn next_proofs(&self, intake: &mut Intake) -> Vec<HeldList> {
        let Intake { pool, holdings, relay, .. } = intake;
        let holds_up_seal =
            |&digest: &Digest| pool.get(digest).is_some() && holdings.is_listed_by_quorum(digest);
        let (turn, mut chosen) = (relay.next_proof(), Vec::new());
        for node in self.round.nodes() {
            let lists = holdings.lists_of(node).iter();
            let proofs =
                Vec::from_iter(lists.filter(|list| list.submissions.iter().any(holds_up_seal)));
            // The lists take turns, since all of them at once could fill the peers' queues.
            if let Some(index) = turn.checked_rem(proofs.len())
                && let Some(&list) = proofs.get(index)
            {
                chosen.push(list.clone());
            }
        }
        chosen
    }

    /// The lists of servers that no longer report, which a node that was away at the cutoff may need.
    fn lists_of_silent_servers(&self, intake: &Intake, now_ms: u64) -> Vec<HeldList> {
        // Without a quorum no list is of any use. And if full links are why so many seem silent, passing on all
        // their lists would keep them full.
        if !intake.reports.hears_a_quorum(now_ms) {
            return Vec::new();
        }
        let mut passed_on = Vec::new();
        for server in self.round.servers() {
            if intake.reports.hears(server.into(), now_ms) {
                continue;
            }
            let mut digests = 0;
            for list in intake.holdings.lists_of(server.into()) {
                // A list whose submissions are all decided is of no use to anyone.
                if list.submissions.iter().all(|&digest| intake.pool.get(digest).is_none()) {
                    continue;
                }
                digests += list.submissions.len();
                if digests > MAX_DIGESTS_PASSED_ON {
                    break;
                }
                passed_on.push(list.clone());
            }
        }
        passed_on
    }
}

/// How far this node has drained. It has drained all only if nothing that arrived by C + δ is unread, was dropped
/// for lack of room, waits for its key, or waits for a block.
fn drained(Intake { pool, early, cutoff, has_overflowed, .. }: &Intake, tick: &Tick) -> Drained {
    let by_ms = cutoff.propose_by_ms();
    if pool.accepted().next().is_some() {
        Drained::No
    } else if tick.read_until_ms <= by_ms
        || *has_overflowed
        || early.has_any_by(by_ms)
        || pool.since(0).any(|(_, pooled)| pooled.held_ms <= by_ms)
    {
        Drained::Own
    } else {
        Drained::All
    }
}

/// Whether this node may still propose a submission that a quorum has listed.
fn has_listed_submission(Intake { pool, holdings, cutoff, .. }: &Intake) -> bool {
    pool.since(0).any(|(_, pooled)| {
        pooled.held_ms <= cutoff.propose_by_ms()
            && holdings.is_listed_by_quorum(pooled.submission.digest())
    })
}
