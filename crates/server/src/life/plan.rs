//! The one function from a node's facts to what it does next, and to whether it is ready.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    register::{RegisterId, Standing},
    version::VERSION,
};

use super::{Asked, Board, LiveRound, Observed, Place, Register, Report, Stored, Trouble, Vote};

#[derive(Clone, Debug, Default)]
pub(crate) struct Plan {
    /// The registers that it joins as soon as any peer shows a certificate of their boards.
    pub certificates_wanted: BTreeSet<RegisterId>,
    /// The series whose approvals it has lost, and finds on their boards.
    pub approvals_to_restore: Vec<Digest>,
    /// The rounds whose ends it takes from its peers. Their secrets go.
    pub ended: Vec<(RoundId, Ending)>,
    /// Whether each register that it runs, or is awaited on, is ready.
    pub registers: BTreeMap<RegisterId, bool>,
    /// The running boards that have nothing left to decide. Other bodies may leave them, and this node only serves their records.
    pub resting: BTreeSet<RegisterId>,
    /// What the operator has approved on successors whose boards cannot start yet.
    pub awaiting_roll: Vec<(RegisterId, Digest)>,
    /// The live rounds that can still get anywhere.
    pub going_on: BTreeSet<RoundId>,
    /// The proposals that wait for the operator.
    pub undecided: Vec<Digest>,
    /// The node is ready if there are none.
    pub troubles: Vec<Trouble>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// It may have a record.
    KeyRetired,
    Withdrawn,
}

pub(crate) fn plan(stored: &Stored, observed: &Observed) -> Plan {
    let (node, mut plan) = (Node { stored, observed }, Plan::default());
    let newer = observed.reports.iter().filter(|report| report.version > VERSION);
    plan.troubles.extend((newer.count() > stored.tolerate).then_some(Trouble::Outdated));
    plan.troubles.extend(observed.is_clock_wrong.then_some(Trouble::WrongClock));
    plan.troubles.extend(observed.lacks_certificate.then_some(Trouble::NoCertificate));
    plan.troubles.extend(stored.is_newly_restored.then_some(Trouble::NewlyRestored));
    plan.troubles.extend(stored.unreadable.iter().cloned().map(Trouble::Unreadable));
    plan.troubles.extend(stored.lost_registers.iter().copied().map(Trouble::Fetching));
    for (&id, register) in &stored.registers {
        node.plan_register(id, register, &mut plan);
    }
    for round in observed.live_rounds.iter().filter(|round| node.goes_on(round)) {
        plan.going_on.insert(round.id);
        plan.troubles.extend(round.trouble.clone().map(|why| Trouble::Round(round.id, why)));
    }
    if let Some((&first, more)) = observed.owed_records.split_first() {
        plan.troubles.push(Trouble::OwedRecord { first, more: more.len() });
    }
    for (&id, vote) in &stored.votes {
        node.plan_vote(id, vote, &mut plan);
    }
    // What cannot be read is missing from the facts too, and fetching would not help.
    if let Some((&first, more)) = node.lacking().split_first()
        && stored.unreadable.is_empty()
    {
        plan.troubles.push(Trouble::Lacking { first, more: more.len() });
    }
    plan
}

struct Node<'a> {
    stored: &'a Stored,
    observed: &'a Observed,
}

impl Node<'_> {
    /// What T + 1 servers take part in, and this node has not stored.
    fn lacking(&self) -> Vec<Digest> {
        let named = self.observed.reports.iter().flat_map(|report| &report.backed).copied();
        let is_lacking = |id: &Digest| {
            match (self.stored.registers.get(&RegisterId(*id)), self.stored.votes.get(id)) {
                // One that it has joined has a trouble of its own.
                (Some(it), _) => !(it.has_files || it.is_removed || it.is_left || it.is_joined()),
                (_, Some(vote)) => {
                    let register =
                        vote.place.and_then(|it| self.stored.registers.get(&it.register));
                    let stays_out = register.is_some_and(|it| it.is_removed || it.is_left);
                    !vote.has_files && vote.asked == Asked::Nothing && !stays_out
                }
                (None, None) => true,
            }
        };
        let lacking = BTreeSet::from_iter(named).into_iter().filter(is_lacking);
        lacking.filter(|&id| self.is_attested(id, |report| &report.backed)).collect()
    }

    fn plan_register(&self, id: RegisterId, register: &Register, plan: &mut Plan) {
        if register.is_removed || register.is_left {
            return;
        }
        if register.has_files && register.is_of_present_federation && !register.has_run {
            plan.certificates_wanted.insert(id);
        }
        let trouble = if let Some(board) = self.observed.boards.get(&id) {
            return self.plan_board(id, register, board, plan);
        } else if !register.is_joined()
            && register.has_files
            && self.is_attested(id.0, |report| &report.running)
        {
            Trouble::Joining(id)
        } else if !register.is_joined() {
            if !self.is_awaited(id, register) {
                return;
            }
            if register.awaits_roll {
                Trouble::AwaitedOnSuccessor(id)
            } else {
                Trouble::Awaited(id)
            }
        } else if !register.has_files {
            Trouble::Fetching(id)
        } else if register.awaits_roll {
            return self.plan_successor(id, register, plan);
        } else if register.lacks_proof {
            Trouble::LacksProof(id)
        } else if let Some(why) = self.observed.failures.get(&id.0) {
            Trouble::Stopped(id, why.clone())
        } else {
            Trouble::NotRunning(id)
        };
        plan.registers.insert(id, false);
        plan.troubles.push(trouble);
    }

    /// Whether others wait for a board's first block, and this node may have lost its own yes with its journal. No
    /// certificate can tell it, and with a few more such nodes the board could never begin.
    fn is_awaited(&self, id: RegisterId, register: &Register) -> bool {
        register.has_files
            && register.is_of_present_federation
            && !register.has_journal
            && !register.is_passed_over
            && !self.stored.is_newly_restored
            && self.observed.now_ms >= register.begin_by_ms
            && !self.is_called_off(id)
            && self.is_attested(id.0, |report| &report.backed)
    }

    /// A successor that waits for its roll leaves the node ready, since the node serves its other votes meanwhile.
    fn plan_successor(&self, id: RegisterId, register: &Register, plan: &mut Plan) {
        for (vote_id, vote, place) in self.votes_on(id) {
            if vote.is_approved && vote.asked == Asked::Nothing && !self.is_replaced(place) {
                plan.awaiting_roll.push((id, vote_id));
            }
        }
        if !register.has_journal && !register.is_passed_over && !self.is_called_off(id) {
            plan.troubles.push(Trouble::NoJournalYet(id));
        }
    }

    fn plan_board(&self, id: RegisterId, register: &Register, board: &Board, plan: &mut Plan) {
        let is_resting = self.is_resting(id, register, board);
        plan.resting.extend(is_resting.then_some(id));
        let trouble = board.trouble.clone().filter(|_| !is_resting);
        let mut is_ready = trouble.is_none();
        // A round's secret comes back only with its backup, which brings its approval too. A series has no backup.
        for series in board.listed.iter().filter(|it| it.is_series && it.has_own_approval) {
            let is_lost = |vote: &Vote| {
                vote.is_series
                    && vote.place.is_some_and(|place| place.register == id)
                    && !vote.is_approved
                    && vote.asked == Asked::Nothing
            };
            if self.stored.votes.get(&series.id).is_some_and(is_lost) {
                plan.approvals_to_restore.push(series.id);
                plan.troubles.push(Trouble::RestoringApproval(series.id));
                is_ready = false;
            }
        }
        plan.registers.insert(id, is_ready);
        // An unready round says all that its board would. One that has ended is ready while its board catches up.
        let mut live = self.observed.live_rounds.iter().filter(|round| self.goes_on(round));
        if !live.any(|round| round.register == Some(id) && round.trouble.is_some()) {
            plan.troubles.extend(trouble.map(|why| Trouble::Board(id, why)));
        }
    }

    fn is_resting(&self, id: RegisterId, register: &Register, board: &Board) -> bool {
        if board.has_successor || board.is_stopped {
            return true;
        }
        // A node with no block may lack records, and only its peers can tell it that there are none.
        if board.height == 0 {
            return self.is_called_off(id)
                && self.votes_on(id).all(|(_, vote, _)| vote.is_withdrawn);
        }
        let (mut is_used, mut has_live_round) = (false, false);
        for listing in board.listed.iter().filter(|it| !self.is_withdrawn(it.id)) {
            let is_in_force =
                !listing.standing.is_final() && listing.standing != Standing::Proposed;
            is_used |= listing.has_opened || is_in_force;
            has_live_round |= is_in_force && !listing.is_series;
        }
        !register.is_of_present_federation
            || (self.observed.now_ms > register.ends_ms && !has_live_round)
            || (!is_used && self.is_called_off(id))
    }

    /// Whether a round that has not finished here can still get anywhere.
    fn goes_on(&self, round: &LiveRound) -> bool {
        let board = round.register.and_then(|id| self.observed.boards.get(&id));
        let is_left_behind = board.is_some_and(|it| it.has_successor && it.trouble.is_some());
        !round.is_superseded && !is_left_behind && !self.is_withdrawn(round.id.0)
    }

    fn plan_vote(&self, id: Digest, vote: &Vote, plan: &mut Plan) {
        let failure = self.observed.failures.get(&id).filter(|_| vote.asked != Asked::Remove);
        plan.troubles.extend(failure.map(|why| Trouble::Unserved(RoundId(id), why.clone())));
        // After a fork, T liars and an honest server on the other branch are T + 1.
        if !vote.is_series && !vote.knows_of_fork {
            if !vote.is_withdrawn && self.is_attested(id, |report| &report.withdrawn) {
                plan.ended.push((RoundId(id), Ending::Withdrawn));
            } else if !vote.is_key_retired && self.is_attested(id, |report| &report.retired) {
                plan.ended.push((RoundId(id), Ending::KeyRetired));
            }
        }
        let Some(place) = vote.place else { return };
        if !vote.has_files || vote.is_approved || vote.asked != Asked::Nothing {
            return;
        }
        // A server that is restored without a round's backup hears of that round as a proposal, although it may be open.
        let lacks_secret = self.stored.is_server && !vote.is_series && !vote.has_secret;
        if lacks_secret
            && !vote.has_begun
            && !self.is_replaced(place)
            && self.is_attested(id, |report| &report.backed)
        {
            plan.troubles.push(Trouble::LostSecret(RoundId(id)));
        }
        let board = self.observed.boards.get(&place.register);
        let listing = board.and_then(|board| board.listed.iter().rfind(|it| it.id == id));
        if self.observed.now_ms <= vote.cutoff_ms
            && !listing.is_some_and(|it| it.has_own_approval || it.standing.is_final())
            && self.corrections_of(place).next().is_none()
        {
            plan.undecided.push(id);
        }
    }

    /// Whether T + 1 servers list `id` there, so that an honest one does.
    fn is_attested(&self, id: Digest, list: impl Fn(&Report) -> &BTreeSet<Digest>) -> bool {
        let servers = self.observed.reports.iter().filter(|report| list(report).contains(&id));
        servers.count() > self.stored.tolerate
    }

    fn is_withdrawn(&self, id: Digest) -> bool {
        self.stored.votes.get(&id).is_some_and(|vote| vote.is_withdrawn)
    }

    /// Whether each vote that was proposed on a register has since moved to another, or is declined here.
    fn is_called_off(&self, id: RegisterId) -> bool {
        let has_moved = |place| self.corrections_of(place).any(|(_, later)| later.register != id);
        let mut votes = self.votes_on(id).peekable();
        votes.peek().is_some() && votes.all(|(_, vote, place)| vote.is_declined || has_moved(place))
    }

    /// Whether a correction is approved, by this operator or by a board that the node follows.
    fn is_replaced(&self, place: Place) -> bool {
        self.corrections_of(place).any(|(vote, _)| vote.is_approved || vote.has_begun)
    }

    fn corrections_of(&self, place: Place) -> impl Iterator<Item = (&Vote, Place)> {
        let placed = self.stored.votes.values().filter_map(|vote| Some((vote, vote.place?)));
        placed.filter(move |(_, later)| later.corrects(place))
    }

    fn votes_on(&self, register: RegisterId) -> impl Iterator<Item = (Digest, &Vote, Place)> {
        let placed = self.stored.votes.iter().filter_map(|(&id, it)| Some((id, it, it.place?)));
        placed.filter(move |(.., place)| place.register == register)
    }
}
