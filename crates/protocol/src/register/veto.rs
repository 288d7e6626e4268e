//! When a node refuses to sign a successor (spec 5.8).

use std::collections::{BTreeMap, HashSet};

use parmix_crypto::RoundId;

use super::{
    Knowledge, Lineage, Missing, Register, RegisterError, RegisterId, RegisterState,
    change_list::without_stage,
};

/// Why a node does not sign a successor.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Veto {
    #[error("{0}")]
    NotReady(Missing),
    #[error(
        "its list lacks {count} of the changes to the roll that this node knows; the organiser must run `parmix propose` \
         again while this node runs"
    )]
    Omits { count: usize },
    #[error(
        "round {0:.12} is unfinished, as far as this node knows; let the node run until that has ended, or have the \
         bodies abort it or give it up"
    )]
    Unfinished(RoundId),
    #[error("a later register has been proposed in its place; wait for that one")]
    Superseded,
    #[error(
        "it passes over register {0:.12}, which may have the roll; the organiser must run `parmix propose` again while \
         this node runs"
    )]
    LeavesOut(RegisterId),
    #[error(
        "it says that register {0:.12} never ran, and that has run; the organiser must run `parmix propose` again while \
         this node runs"
    )]
    HasRun(RegisterId),
    #[error("this node has no part in the registers that it follows")]
    NotListed,
    #[error(transparent)]
    Invalid(#[from] RegisterError),
}

impl Lineage {
    /// Whether a node may sign the successor `id`, by what it knows of the line's registers. It must leave out of
    /// [`Knowledge::unfinished`] the rounds that are given up.
    ///
    /// This does not ask who else has signed, and takes the list's changes to be [authentic](Register::check_list).
    pub fn vet(
        &self,
        id: RegisterId,
        list: &[u8],
        known: &BTreeMap<RegisterId, Knowledge>,
    ) -> Result<(), Veto> {
        let successor = self.get(id).filter(|successor| self.is_well_placed(successor));
        let successor = successor.ok_or(RegisterError::Successor)?;
        self.check_order(successor)?;
        for (&other, knowledge) in known.iter().filter(|&(&other, _)| other != id) {
            self.check_covered(successor, other, knowledge)?;
        }
        // The list of an attempt that was never founded binds nobody.
        let founded = successor.predecessors().filter(|&earlier| self.is_founded(earlier));
        let earlier: Vec<_> = founded.filter_map(|earlier| known.get(&earlier)).collect();
        if let Some(&round) = earlier.iter().find_map(|knowledge| knowledge.unfinished.first()) {
            return Err(Veto::Unfinished(round));
        }

        let changes = successor.inherited(list)?;
        let finals = earlier.iter().flat_map(|knowledge| &knowledge.changes);
        let finals: HashSet<_> = finals.map(|change| without_stage(&change.body)).collect();
        // A change that no board has taken must keep the rules by which one issuer holds the other to account.
        let is_new = |change: &_| !earlier.is_empty() && !finals.contains(&without_stage(change));
        let state = RegisterState::from_changes(successor.clone(), &changes, is_new)?;
        let listed = changes.iter().map(|change| without_stage(&change.body)).collect();
        match earlier.iter().map(|knowledge| knowledge.omitted_from(&listed, &state)).max() {
            None | Some(0) => Ok(()),
            Some(count) => Err(Veto::Omits { count }),
        }
    }

    /// Checks that `successor` is the latest, and names each register since its parent that may have been founded.
    fn check_order(&self, successor: &Register) -> Result<(), Veto> {
        let parent = successor.parent().and_then(|id| self.get(id));
        let since = parent.map_or(0, |parent| parent.number());
        for other in self.registers().filter(|other| other.id() != successor.id()) {
            let (id, number) = (other.id(), other.number());
            let is_issued = number > 0 && self.missing(id).issuers.is_empty();
            if (number > successor.number() && is_issued)
                || (number == successor.number() && self.is_released(id))
            {
                return Err(Veto::Superseded);
            }
            let is_named = successor.predecessors().any(|earlier| earlier == id);
            if number > since && self.is_released(id) && !is_named {
                return Err(Veto::LeavesOut(id));
            }
        }
        Ok(())
    }

    /// Checks that `successor` accounts for another register whose board this node has followed.
    fn check_covered(
        &self,
        successor: &Register,
        other: RegisterId,
        knowledge: &Knowledge,
    ) -> Result<(), Veto> {
        let is_parent = successor.parent() == Some(other);
        if let Some(heir) = knowledge.handed_over {
            return if is_parent { Err(Veto::LeavesOut(heir)) } else { Ok(()) };
        }
        if is_parent || !knowledge.has_run || self.successor_of(other).is_some() {
            return Ok(());
        }
        // Only the boards prove a successor of version 4, so one that was made up could hide the true register.
        let is_attempt = successor.predecessors().any(|earlier| earlier == other);
        Err(if is_attempt { Veto::HasRun(other) } else { Veto::LeavesOut(other) })
    }
}
