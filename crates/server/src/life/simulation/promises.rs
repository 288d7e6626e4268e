//! What must hold of every honest node, judged by what has really happened in the [`World`].

use std::collections::BTreeMap;

use parmix_crypto::Digest;
use parmix_protocol::register::{RegisterId, Standing};

use super::{Rules, world::World};
use crate::life::{Asked, Ending, Plan, Register, Stored, Trouble, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Broken {
    DestroysTheSecretOfALiveRound,
    HidesARoundThatHasARecord,
    ApprovesWhatItsOperatorHasNot,
    RunsABoardWithNoYesAndNoBlock,
    /// Restores in turn would then lose the board, and its records.
    ReadyOutsideABoardThatRuns,
    ReadyWithoutAQuorumForALiveVote,
    NeedsASecondApproval,
    TroubleForAWithdrawnRound,
    SentToABoardThatNobodyRuns,
    AskedForAnApprovalThatItNeverGave,
    MissesASecretThatNobodyNeeds,
    ToldByLiarsToUpgrade,
    /// Its operator would go on to restore the next node.
    ReadyWithoutWhatOthersHold,
    MissesWhatItHolds,
}

impl World {
    /// Judges what a node is about to do.
    pub(super) fn check_steps(&mut self, me: usize, plan: &Plan) {
        for &(id, ending) in &plan.ended {
            let standing = self.entry(id.0).map(|entry| entry.standing);
            self.require(
                standing.is_some_and(Standing::is_final),
                Broken::DestroysTheSecretOfALiveRound,
            );
            let is_true = ending != Ending::Withdrawn || standing == Some(Standing::Withdrawn);
            self.require(is_true, Broken::HidesARoundThatHasARecord);
        }
        for id in &plan.approvals_to_restore {
            self.require(
                self.nodes[me].approved.contains(id),
                Broken::ApprovesWhatItsOperatorHasNot,
            );
        }
    }

    /// Judges the nodes once all are up, and have heard each other.
    pub(super) fn check_at_rest(&mut self) {
        for me in 0..self.nodes.len() {
            if self.nodes[me].lies {
                continue;
            }
            let plan = self.plan(me);
            plan.troubles.iter().for_each(|trouble| self.check_trouble(me, trouble));
            for id in Vec::from_iter(self.registers.keys().copied()) {
                self.check_register(me, id, plan.troubles.is_empty());
            }
            if plan.troubles.is_empty() && self.rules == Rules::Present && me + 1 == self.servers {
                self.check_failed_fetches(me);
            }
        }
    }

    /// Tries a ready node without each thing that T + 1 other honest servers take part in, as if it had failed to fetch
    /// that after a restore.
    fn check_failed_fetches(&mut self, me: usize) {
        let (whole, mut backers) = (self.nodes[me].disk.stored.clone(), BTreeMap::new());
        let all = Vec::from_iter(
            whole.votes.keys().chain(whole.registers.keys().map(|id| &id.0)).copied(),
        );
        for peer in (0..self.servers).filter(|&peer| peer != me && !self.nodes[peer].lies) {
            for id in self.nodes[peer].disk.stored.report(&all).backed {
                *backers.entry(id).or_insert(0) += 1;
            }
        }
        backers.retain(|_, count| *count > self.tolerate);
        // A body owes nothing on a register that it has removed.
        let is_removed =
            |it: &super::world::Proposal| whole.registers[&it.place.register].is_removed;
        backers.retain(|id, _| !self.proposals.get(id).is_some_and(is_removed));
        for id in backers.into_keys() {
            for has_proposal in [false, true] {
                let Stored { registers, votes, .. } = &mut self.nodes[me].disk.stored;
                if registers.remove(&RegisterId(id)).is_some() && has_proposal {
                    registers.insert(RegisterId(id), Register::default());
                }
                if let Some(vote) = votes.remove(&id).filter(|_| has_proposal) {
                    votes.insert(id, Vote { has_files: false, asked: Asked::Nothing, ..vote });
                }
                self.require(
                    !self.plan(me).troubles.is_empty(),
                    Broken::ReadyWithoutWhatOthersHold,
                );
                self.nodes[me].disk.stored = whole.clone();
            }
        }
    }

    fn check_trouble(&mut self, me: usize, trouble: &Trouble) {
        match *trouble {
            Trouble::Awaited(id) | Trouble::AwaitedOnSuccessor(id) => {
                let mut stored = self.nodes.iter().map(|node| &node.disk.stored);
                let is_run = stored.any(|stored| stored.registers[&id].is_joined());
                self.require(is_run, Broken::SentToABoardThatNobodyRuns);
            }
            Trouble::RestoringApproval(id) => {
                let has_approved = self.nodes[me].approved.contains(&id);
                self.require(has_approved, Broken::AskedForAnApprovalThatItNeverGave);
            }
            Trouble::Round(id, _) => {
                let is_live = !self.is_known_as_withdrawn(me, id.0);
                self.require(is_live, Broken::TroubleForAWithdrawnRound);
            }
            Trouble::Board(register, _) => {
                let is_behind = |&(id, proposal): &(&Digest, &super::world::Proposal)| {
                    let has_moved = |later: &super::world::Proposal| {
                        later.place.corrects(proposal.place) && later.place.register != register
                    };
                    self.is_known_as_withdrawn(me, *id) && self.proposals.values().any(has_moved)
                };
                let mut votes = self.proposals.iter().filter(|it| it.1.place.register == register);
                let is_left = votes.all(|vote| is_behind(&vote));
                self.require(!is_left, Broken::TroubleForAWithdrawnRound);
            }
            Trouble::LostSecret(id) => {
                let is_wanted = self.nodes.iter().any(|node| node.approved.contains(&id.0));
                self.require(is_wanted, Broken::MissesASecretThatNobodyNeeds);
            }
            Trouble::Outdated => self.require(false, Broken::ToldByLiarsToUpgrade),
            Trouble::Lacking { .. } => self.require(false, Broken::MissesWhatItHolds),
            _ => {}
        }
    }

    fn check_register(&mut self, me: usize, id: RegisterId, is_ready: bool) {
        let (runs, chain) = (self.runs(me, id), self.registers[&id].chain.clone());
        let has_reason = chain.height > 0 || self.nodes[me].approved.contains(&id.0);
        self.require(!runs || has_reason, Broken::RunsABoardWithNoYesAndNoBlock);
        if self.nodes[me].disk.stored.registers[&id].is_removed {
            return;
        }
        let has_blocks = |node: usize| {
            let has_any = self.nodes[node].disk.chains.get(&id).is_some_and(|it| it.height > 0);
            !self.nodes[node].lies && self.runs(node, id) && has_any
        };
        if !(0..self.nodes.len()).any(has_blocks) {
            return;
        }
        self.require(runs || !is_ready, Broken::ReadyOutsideABoardThatRuns);
        self.require(
            runs || !self.nodes[me].approved.contains(&id.0),
            Broken::NeedsASecondApproval,
        );
        let seen = self.nodes[me].disk.chains.get(&id).cloned().unwrap_or_default();
        for (vote_id, entry) in seen.listed.iter().filter(|_| runs) {
            let vote = self.nodes[me].disk.stored.votes[vote_id].clone();
            let is_live = self.entry(*vote_id).is_some_and(|it| it.standing.is_pending());
            if entry.standing.is_pending() && is_live && !self.has_successor(id) {
                self.require(
                    !is_ready || self.has_quorum(id),
                    Broken::ReadyWithoutAQuorumForALiveVote,
                );
            }
            if vote.is_series
                && entry.standing == Standing::Approved
                && entry.approvals.contains(&me)
            {
                let is_decided = vote.is_approved || vote.asked != Asked::Nothing;
                self.require(is_decided, Broken::NeedsASecondApproval);
            }
        }
    }

    /// Whether T + 1 other honest servers have seen a round withdrawn.
    fn is_known_as_withdrawn(&self, me: usize, id: Digest) -> bool {
        let knows = |&node: &usize| {
            node != me
                && !self.nodes[node].lies
                && self.nodes[node].disk.stored.votes[&id].is_withdrawn
        };
        (0..self.servers).filter(knows).count() > self.tolerate
    }

    fn require(&mut self, holds: bool, otherwise: Broken) {
        self.broken.extend((!holds).then_some(otherwise));
    }
}
