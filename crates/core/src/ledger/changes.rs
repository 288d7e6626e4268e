//! Issuers' changes to the roll, from their arrival to a block.
//!
//! Only an authentic change that is valid on the final state is pooled, so nobody but an issuer can fill the
//! pool, and each issuer has its own share. A change has the same cutoff as a ballot, but the seal waits for none.

use std::collections::BTreeMap;
use std::time::Duration;

use parmix_protocol::{
    Invalid, IssuerId, Progress, Reason, SignedChange, State, manifest::MAX_ISSUERS,
};

use super::{Admission, Decision, Ledger, Retry};
use crate::{
    closing::timers::{RELAY_AGAIN_MS, RELAY_CHANGES_MS, Timer},
    gossip::{Gossip, Outgoing},
};

/// How many changes each issuer may have waiting.
const MAX_WAITING_PER_ISSUER: usize = 512;
/// How many of each issuer's go in one block: about 1% of it, so that a flood of changes delays no ballot.
const MAX_PER_ISSUER_PER_BLOCK: usize = 128;

struct Waiting {
    change: SignedChange,
    /// Whether this server took it from the issuer, and so must relay it.
    is_own: bool,
    is_relayed: bool,
}

/// Each issuer's waiting changes, oldest first, with at most one for a slot.
#[derive(Default)]
pub(crate) struct ChangePool {
    queues: BTreeMap<IssuerId, Vec<Waiting>>,
    relay: Timer,
    relay_again: Timer,
}

impl ChangePool {
    /// The most that an honest server relays at once.
    pub(crate) const MAX_RELAYED: usize = MAX_WAITING_PER_ISSUER * MAX_ISSUERS;

    /// Whether this very change is waiting, and so is known to be authentic.
    pub(crate) fn contains(&self, change: &SignedChange) -> bool {
        let Some(queue) = self.queues.get(&change.body.issuer) else { return false };
        queue.iter().any(|waiting| waiting.change == *change)
    }

    /// Returns whether the change, or a rival for its slot, is waiting afterwards.
    pub(crate) fn insert(&mut self, change: SignedChange, is_own: bool) -> bool {
        let queue = self.queues.entry(change.body.issuer).or_default();
        if let Some(waiting) =
            queue.iter_mut().find(|waiting| waiting.change.body.member == change.body.member)
        {
            waiting.is_own |= is_own;
        } else if queue.len() < MAX_WAITING_PER_ISSUER {
            queue.push(Waiting { change, is_own, is_relayed: false });
        } else {
            return false;
        }
        true
    }

    /// Drops what a new final block has decided.
    pub(crate) fn retain(&mut self, keep: impl Fn(&SignedChange) -> bool) {
        for queue in self.queues.values_mut() {
            queue.retain(|waiting| keep(&waiting.change));
        }
    }

    /// The changes for the next block.
    pub(crate) fn next(&self) -> impl Iterator<Item = &SignedChange> {
        self.queues
            .values()
            .flat_map(|queue| queue.iter().take(MAX_PER_ISSUER_PER_BLOCK))
            .map(|waiting| &waiting.change)
    }

    /// The changes that this server accepted and has not relayed, and now and then all that still wait.
    pub(crate) fn relay(&mut self, steady: Duration) -> Option<Outgoing> {
        if self.queues.values().all(Vec::is_empty) || !self.relay.is_due(steady, RELAY_CHANGES_MS) {
            return None;
        }
        let again = self.relay_again.is_due(steady, RELAY_AGAIN_MS);
        let mut changes = Vec::new();
        for waiting in self.queues.values_mut().flatten() {
            if waiting.is_own && (again || !waiting.is_relayed) {
                waiting.is_relayed = true;
                changes.push(waiting.change.clone());
            }
        }
        (!changes.is_empty()).then(|| Outgoing::to_all(Gossip::Changes(changes)))
    }
}

/// How many changes to the roll `board` has.
pub(super) fn change_count(board: &Progress) -> u64 {
    let reissued = board.credentials().changes().into_iter().flat_map(|all| all.reissued);
    reissued.chain(board.credentials().alterations()).map(u64::from).sum()
}

impl Ledger {
    /// Whether the final state allows an authentic change to come next.
    pub(crate) fn allows(&self, change: &SignedChange) -> Result<(), Invalid> {
        self.state.read().allows(&change.body)
    }

    /// Whether the round can get this change only as a copy from its register.
    fn is_for_register(&self, change: &SignedChange) -> bool {
        self.round.manifest().register.is_some() && change.body.stamp.is_some()
    }

    /// What the final state says of an authentic change. `None` means that it may yet get on the board.
    pub(crate) fn change_decision(&self, change: &SignedChange) -> Option<Decision> {
        decision(&self.state.read(), change)
    }

    /// How many changes the final board has.
    pub(crate) fn change_count(&self) -> u64 {
        change_count(&self.snapshot().progress)
    }

    /// Checks and pools an issuer's change.
    pub(crate) fn admit_change(&self, change: &SignedChange) -> Admission {
        if self.round.as_server(self.me).is_none() {
            return Admission::Retry(Retry::Witness);
        }
        if self.is_for_register(change) {
            return Admission::Decided(Decision::Refused(Reason::Malformed));
        }
        if let Err(reason) = change.check(&self.round) {
            let issuing = &self.round.manifest().issuing;
            let reason = self.explain(reason, |other| change.check_in(other, issuing).is_ok());
            return Admission::Decided(Decision::Refused(reason));
        }
        let (state, mut intake) = (self.state.read(), self.intake.lock());
        if let Some(decision) = decision(&state, change) {
            Admission::Decided(decision)
        } else if state.allows(&change.body).is_err() {
            // It builds on a change that is not final here yet.
            Admission::Retry(Retry::Early)
        } else if intake.changes.insert(change.clone(), true) {
            Admission::Accepted
        } else {
            Admission::Retry(Retry::Busy)
        }
    }

    /// Takes the changes that a peer relayed. Returns whether an honest node could have sent them.
    pub(crate) fn hear_changes(&self, mut changes: Vec<SignedChange>) -> bool {
        if changes.len() > MAX_WAITING_PER_ISSUER * self.round.issuer_count()
            || changes.iter().any(|change| self.is_for_register(change))
        {
            return false;
        }
        {
            let (state, intake) = (self.state.read(), self.intake.lock());
            changes.retain(|change| {
                state.allows(&change.body).is_ok() && !intake.changes.contains(change)
            });
        }
        // Signatures are checked with no lock held.
        if changes.iter().any(|change| change.check(&self.round).is_err()) {
            return false;
        }
        let (state, mut intake) = (self.state.read(), self.intake.lock());
        for change in changes {
            // A block may have decided the change meanwhile.
            if state.allows(&change.body).is_ok() {
                intake.changes.insert(change, false);
            }
        }
        true
    }
}

fn decision(state: &State, change: &SignedChange) -> Option<Decision> {
    match (state.progress().credentials().place_of(change), state.allows(&change.body)) {
        (Some(place), _) => Some(Decision::Input(place)),
        (None, Err(Invalid::Refused(reason))) => Some(Decision::Refused(reason)),
        (None, _) => None,
    }
}
