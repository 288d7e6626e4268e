//! What a ledger does as time passes.

use parmix_crypto::sign::SigningKey;
use parmix_protocol::{Signed, State, Statement};

use super::{Ledger, intake::Intake};
use crate::{
    drain::{extensions::Extensions, holdings::HeldList, reports::Drained},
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
const MOST_PASSED_ON: usize = 2 * HeldList::MOST;
/// The least time between two checks of relayed submissions. Each check has a fixed cost of about ten
/// submissions, so it pays to gather them.
const GATHER_MS: u64 = 16;
/// The same while they would have to wait for a block anyway.
const LONG_GATHER_MS: u64 = 50;

/// When a driver's timers should next fire.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// The least time until the next tick. Submissions that are accepted meanwhile are relayed together.
    pub least_tick_ms: u64,
    /// The most time until the next tick. None is needed once the round has ended, unless a remix follows.
    pub most_tick_ms: Option<u64>,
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
        let least_tick_ms = self.round.spread_ms(SHORT_TICK_MS);
        let is_near = !progress.closed() && now_ms + TICK_MS >= self.intake.lock().cutoff.at_ms;
        let tick_ms = if is_near { least_tick_ms } else { TICK_MS };
        Pace {
            least_tick_ms,
            most_tick_ms: progress.ending().is_none().then_some(tick_ms),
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
        let reports = outgoing.iter().any(|it| matches!(it.gossip, Gossip::Report(_)));
        if intake.relay.consents_are_due(reports, tick.now_ms) {
            let extensions = intake.extensions.clone();
            drop(intake);
            outgoing.splice(..0, self.spread(&extensions, &state, tick.key));
        }
        outgoing
    }

    /// Passes on the offers that could be evidence. A server also brings complete evidence to the board.
    fn share_sightings(&self, state: &State, tick: &Tick) -> Vec<Outgoing> {
        let (me, mut statements) = (self.round.as_server(self.me), self.statements.lock());
        let mut due = statements.sightings.due(state.progress(), me.is_some(), tick.now_ms);
        for (evidence, me) in due.evidence.into_iter().filter_map(|it| Some((it, me?))) {
            let statement = Statement::Expose(Box::new(evidence));
            let signed = Signed::new(self.round.id(), me, tick.key, statement);
            statements.insert(state, signed.clone(), true);
            due.offers.push(signed);
        }
        due.offers.into_iter().map(Gossip::Statement).map(Outgoing::to_all).collect()
    }

    /// Passes on the consents that the board lacks. A server also brings a complete extension to the board.
    fn spread(&self, extensions: &Extensions, state: &State, key: &SigningKey) -> Vec<Outgoing> {
        let is_new = |cutoff_ms| cutoff_ms > state.progress().cutoff_ms();
        let mut consents = extensions.consents();
        consents.retain(|consent| is_new(consent.body.cutoff_ms));
        let mut gossip =
            Vec::from_iter((!consents.is_empty()).then_some(Gossip::Consents(consents)));
        let complete = extensions.complete().filter(|it| is_new(it.cutoff_ms));
        if let Some((me, extension)) = self.round.as_server(self.me).zip(complete) {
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
        if intake.prune.is_due(now_ms, if is_draining { DRAIN_PRUNE_MS } else { PRUNE_MS }) {
            intake.pool.retain(|submission| state.refusal(submission).is_none());
        }
        let mut outgoing = intake.relay.just_accepted();
        if is_draining {
            outgoing.extend(self.drain(intake, state, tick));
        } else {
            intake.reports.withdraw_own();
            outgoing.extend(intake.relay.overdue(&intake.pool, now_ms));
            outgoing.extend(intake.changes.relay(now_ms));
        }
        outgoing
    }

    fn drain(&self, intake: &mut Intake, state: &State, tick: &Tick) -> Vec<Outgoing> {
        let (cutoff, now_ms) = (intake.cutoff, tick.now_ms);
        let (drained, has_sure) = (drained(intake, tick), has_sure_submission(intake));
        let wants = intake.wants_extension(now_ms);
        let report = intake.reports.update_own(drained, has_sure, wants, state.height(), now_ms);
        let mut outgoing = Vec::from_iter(intake.relay.report(&self.round, report, now_ms));

        let (unlisted, is_repeat) = intake.relay.unlisted(&intake.pool, cutoff, now_ms);
        let mut lists = Vec::new();
        for part in unlisted.chunks(HeldList::MOST) {
            let list = HeldList::new(&self.round, self.me, tick.key, cutoff.at_ms, part.to_vec());
            intake.holdings.note_list(list.clone());
            lists.push(list);
        }
        if is_repeat {
            lists.extend(self.lists_of_silent_servers(intake, now_ms));
            if intake.reports.is_in_overtime() {
                lists.extend(self.next_proofs(intake));
            }
        }
        outgoing.extend(lists.into_iter().map(Gossip::Held).map(Outgoing::to_all));

        let peers = self.round.nodes().filter(|&node| node != self.me);
        let known = (&intake.pool, &intake.holdings);
        outgoing.extend(intake.relay.echoes(peers, known, cutoff, now_ms));
        outgoing
    }

    /// One more list of each node that names a submission which holds up the seal. Listers that have lost
    /// their disks no longer vote for it, and need their own lists back.
    fn next_proofs(&self, intake: &mut Intake) -> Vec<HeldList> {
        let Intake { pool, holdings, relay, .. } = intake;
        let turn = relay.next_proof();
        let is_proof = |list: &&HeldList| {
            let mut digests = list.submissions.iter();
            digests.any(|&it| pool.get(it).is_some() && holdings.is_listed_by_quorum(it))
        };
        let next_of = |node| {
            let proofs = Vec::from_iter(holdings.lists_of(node).iter().filter(is_proof));
            proofs.get(turn.checked_rem(proofs.len())?).copied().cloned()
        };
        self.round.nodes().filter_map(next_of).collect()
    }

    /// A node that was away may need the lists of servers that have gone since.
    fn lists_of_silent_servers(&self, intake: &Intake, now_ms: u64) -> Vec<HeldList> {
        let servers = self.round.servers().map(Into::into);
        let silent = servers.filter(|&server| !intake.reports.hears(server, now_ms));
        let is_of_use =
            |list: &&HeldList| list.submissions.iter().any(|&it| intake.pool.get(it).is_some());
        let lists_of = |server| {
            let mut digests = 0;
            intake.holdings.lists_of(server).iter().filter(is_of_use).take_while(move |list| {
                digests += list.submissions.len();
                digests <= MOST_PASSED_ON
            })
        };
        silent.flat_map(lists_of).cloned().collect()
    }
}

fn drained(Intake { pool, early, cutoff, has_overflowed, .. }: &Intake, tick: &Tick) -> Drained {
    let by_ms = cutoff.propose_by_ms();
    if pool.accepted().next().is_some() {
        Drained::No
    } else if tick.read_until_ms <= by_ms
        || *has_overflowed
        || early.has_any_by(by_ms)
        || pool.since(0).any(|(_, it)| it.held_ms <= by_ms)
    {
        Drained::Own
    } else {
        Drained::All
    }
}

/// Whether this node may still propose a submission that a quorum has listed.
fn has_sure_submission(Intake { pool, holdings, cutoff, .. }: &Intake) -> bool {
    let mut proposable = pool.since(0).filter(|(_, it)| it.held_ms <= cutoff.propose_by_ms());
    proposable.any(|(_, it)| holdings.is_listed_by_quorum(it.submission.digest()))
}
