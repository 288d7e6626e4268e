//! Passing a roll, with its changes, to a successor (spec 5.8).

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, ServerId};

use super::{RegisterState, Standing};
use crate::{
    Invalid, Reason, Receipt, SignedChange,
    encode::encode,
    register::{Act, Previous, Register, RegisterError, RegisterId},
};

/// How often a server may agree to a handover. A change to the roll makes it start again.
const MAX_AGREEMENTS: usize = 64;

/// What a successor inherits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// The register that it succeeds.
    pub register: RegisterId,
    /// That register's last stage.
    pub stage: u32,
    /// All the changes of the line, in order.
    pub changes: Vec<SignedChange>,
}

/// One more change in the running hash of a line's changes.
pub(super) fn link(before: Digest, entry: &[u8]) -> Digest {
    Digest::tagged("parmix v4 changes", &[&before.0, entry])
}

fn digest_of(register: RegisterId, stage: u32, changes: Digest) -> Digest {
    Digest::tagged("parmix v4 handover", &[&encode(&(register, stage, changes))])
}

impl Register {
    /// Checks that this is the one successor of `old`, by the receipts of M − T servers' [`Act::Handover`].
    pub fn succeeds(&self, old: &Self, receipts: &[Receipt]) -> Result<(), RegisterError> {
        let (file, before) = (self.file(), old.file());
        let Previous { register, first, handover } =
            file.previous.ok_or(RegisterError::Successor)?;
        let mut agreed = BTreeSet::new();
        for act in receipts.iter().filter_map(|receipt| receipt.act(old).ok()) {
            if let Act::Handover { server, digest, nonce } = act.body
                && (digest, nonce) == (handover, file.nonce)
            {
                agreed.insert(server);
            }
        }
        let keeps_roll = (file.members, file.roll, &file.issuing, &file.constituencies)
            == (before.members, before.roll, &before.issuing, &before.constituencies);
        let is_founded =
            agreed.len() >= old.approvals_needed() && file.nonce == file.successor_nonce();
        let succeeds = (register, first) == (old.id(), old.line()) && keeps_roll && is_founded;
        if succeeds { Ok(()) } else { Err(RegisterError::Successor) }
    }
}

impl RegisterState {
    /// The state of a successor before its first section.
    pub fn succeeding(register: Arc<Register>, handover: &Handover) -> Result<Self, RegisterError> {
        let previous = register.file().previous.ok_or(RegisterError::Successor)?;
        let changes = handover
            .changes
            .iter()
            .fold(Digest::default(), |before, change| link(before, &change.to_entry()));
        if handover.register != previous.register
            || digest_of(handover.register, handover.stage, changes) != previous.handover
        {
            return Err(RegisterError::Successor);
        }
        // The old register has refused changes at its last stage, and nobody must be able to replay them here.
        let stage = handover.stage.checked_add(2).ok_or(RegisterError::Successor)?;
        let mut state = Self { stage, has_roll: true, ..Self::new(register) };
        for change in &handover.changes {
            state.credentials.allows(&change.body).map_err(|_| RegisterError::Successor)?;
            state.add_change(change);
        }
        Ok(state)
    }

    /// What a successor would inherit now.
    pub fn handover(&self) -> Handover {
        let changes = self.changes().filter_map(|entry| SignedChange::parse(entry).ok()).collect();
        Handover { register: self.register.id(), stage: self.stage, changes }
    }

    /// The digest of that.
    pub fn handover_digest(&self) -> Digest {
        digest_of(self.register.id(), self.stage, self.changes_digest)
    }

    /// Whether the roll is this register's. It is not after a handover, nor for a successor that was given none.
    pub fn has_roll(&self) -> bool {
        self.has_roll
    }

    pub(super) fn hand_over(
        &mut self,
        server: ServerId,
        digest: Digest,
        nonce: Digest,
    ) -> Result<(), Invalid> {
        if self.agreements.contains(&(digest, nonce, server)) {
            return Err(Reason::AlreadyDone.into());
        }
        self.check_roll()?;
        if self.agreements.iter().filter(|(.., by)| *by == server).count() >= MAX_AGREEMENTS {
            return Err(Reason::RegisterFull.into());
        }
        if !self.has_begun
            || self.pending_rounds().next().is_some()
            || digest != self.handover_digest()
        {
            return Err(Invalid::OutOfTurn);
        }
        Arc::make_mut(&mut self.agreements).insert((digest, nonce, server));
        let alike = self.agreements.iter().filter(|agreed| (agreed.0, agreed.1) == (digest, nonce));
        if alike.count() < self.register.approvals_needed() {
            return Ok(());
        }
        self.has_roll = false;
        for listed in self.listed.clone().iter() {
            match listed.standing {
                Standing::Proposed => self.set_standing(listed.id, Standing::Withdrawn),
                // No round is pending, so this is a series.
                Standing::Approved => self.set_standing(listed.id, Standing::Ended),
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn check_roll(&self) -> Result<(), Reason> {
        if self.has_roll { Ok(()) } else { Err(Reason::HandedOver) }
    }
}
