//! The changes that a successor starts with, and what a node knows of an earlier register's (spec 5.8).

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use indexmap::IndexMap;
use parmix_crypto::{Digest, RoundId};
use rayon::prelude::*;

use super::{ChangeList, Register, RegisterError, RegisterId, RegisterState};
use crate::{Action, Change, SignedChange, Stamp, encode::encode};

/// Reads a list of changes, and checks their shape only.
pub fn parse_changes(mut list: &[u8]) -> Result<Vec<SignedChange>, RegisterError> {
    let mut changes = Vec::new();
    while !list.is_empty() {
        let change = SignedChange::deserialize(&mut list).or(Err(RegisterError::ChangeList))?;
        changes.push(change);
    }
    Ok(changes)
}

impl Register {
    /// The changes in `list`, if that is the list which this register names.
    pub fn inherited(&self, list: &[u8]) -> Result<Vec<SignedChange>, RegisterError> {
        if self.change_list() != Some(ChangeList::of(list)) {
            return Err(RegisterError::ChangeList);
        }
        parse_changes(list)
    }

    /// Checks all of a successor's list: its hash, each change's signature, and that they can be made in this order.
    pub fn check_list(self: &Arc<Self>, list: &[u8]) -> Result<(), RegisterError> {
        if !self.inherited(list)?.par_iter().all(|change| self.is_authentic(change)) {
            return Err(RegisterError::ChangeList);
        }
        RegisterState::inheriting(self.clone(), list).map(drop)
    }

    fn is_authentic(&self, change: &SignedChange) -> bool {
        change.check_in(self.line().as_round(), &self.file().issuing).is_ok()
    }
}

/// What one node knows of one register.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Knowledge {
    /// Whether its board has a final block.
    pub has_run: bool,
    /// The register of version 4 to which its board has passed the roll.
    pub handed_over: Option<RegisterId>,
    /// Its final changes in order, with those that it inherited.
    pub changes: Vec<SignedChange>,
    /// The changes in blocks that the node has voted for, and that may be final without its knowledge.
    pub backed: Vec<SignedChange>,
    /// Its approved rounds that have neither all their results nor an abort.
    pub unfinished: Vec<RoundId>,
}

impl Knowledge {
    /// No encoding of one is longer.
    pub const MAX_BYTES: usize = ChangeList::MAX_BYTES as usize + (16 << 20);

    /// Its final changes, as a list.
    pub fn list(&self) -> Vec<u8> {
        self.changes.iter().flat_map(encode).collect()
    }

    /// The list for a successor of `register`: each authentic change that these nodes know, as far as they fit together.
    ///
    /// What T+1 nodes call final goes first, so that liars cannot displace it with a change that the board refused.
    pub fn gather(register: &Register, known: &[Self]) -> Vec<u8> {
        let attested = attested_prefix(known, register.threshold());
        let mut named = IndexMap::<Digest, (&SignedChange, BTreeSet<usize>)>::new();
        for (node, knowledge) in known.iter().enumerate() {
            let shared = shared_length(&knowledge.changes, attested);
            for change in knowledge.changes.iter().skip(shared).chain(&knowledge.backed) {
                named.entry(change.digest()).or_insert((change, BTreeSet::new())).1.insert(node);
            }
        }
        named.sort_by_cached_key(|_, (_, nodes)| Reverse(nodes.len()));
        let attested = attested.iter().map(|change| (change, false));
        let all: Vec<_> =
            attested.chain(named.values().map(|&(change, _)| (change, true))).collect();
        let mut waiting: Vec<_> =
            all.into_par_iter().filter(|(change, _)| register.is_authentic(change)).collect();

        // A change may rest on one that fewer nodes have named, so they are tried until no more fits.
        let mut state = RegisterState::new(Arc::new(register.clone()));
        loop {
            let before = waiting.len();
            waiting.retain(|&(change, is_new)| !state.inherit(change, is_new));
            if waiting.len() == before {
                return state.changes().flatten().copied().collect();
            }
        }
    }

    /// How many of these changes a successor would lose, if it began with this `list` and so in this `state`.
    pub(super) fn omitted_from(&self, list: &HashSet<Vec<u8>>, state: &RegisterState) -> usize {
        let is_listed = |change: &&SignedChange| list.contains(&without_stage(&change.body));
        // A change that was never final may have lost to another. That excuses no revocation, which can always be made again.
        let is_still_due = |change: &&SignedChange| {
            let (change, roll) = (&change.body, state.credentials());
            let own_half = roll.halves(change.member).nth(change.issuer.index());
            let revokes = change.parts().any(|part| part.action == Action::Revoke);
            state.may_inherit(change, true)
                || (revokes && own_half.is_some_and(|half| !half.is_revoked()))
        };
        let backed = self.backed.iter().filter(is_still_due);
        self.changes.iter().chain(backed).filter(|change| !is_listed(change)).count()
    }
}

/// The longest beginning that the final changes of `needed` nodes share.
fn attested_prefix(known: &[Knowledge], needed: usize) -> &[SignedChange] {
    let mut best: &[SignedChange] = &[];
    for list in known.iter().map(|knowledge| &knowledge.changes) {
        if list.len() > best.len() {
            let mut shared =
                Vec::from_iter(known.iter().map(|other| shared_length(list, &other.changes)));
            shared.sort_unstable_by_key(|&length| Reverse(length));
            let prefix = shared.get(needed - 1).and_then(|&length| list.get(..length));
            best = prefix.filter(|prefix| prefix.len() > best.len()).unwrap_or(best);
        }
    }
    best
}

fn shared_length(one: &[SignedChange], other: &[SignedChange]) -> usize {
    one.iter().zip(other).take_while(|(own, its)| own == its).count()
}

/// What tells one change from another, though a desk has signed it again for a later stage.
pub(super) fn without_stage(change: &Change) -> Vec<u8> {
    let stamp = change.stamp.map(|stamp| Stamp { stage: 0, ..stamp });
    encode(&(stamp, change.member, change.issuer, change.version, change.action))
}
