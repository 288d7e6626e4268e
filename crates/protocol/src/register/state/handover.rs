//! Replaying how a board of version 4 passed its roll to a successor (spec 5.9). No voter takes such an act any more.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, ServerId};

use super::{CarriedVote, RegisterState, Standing};
use crate::{
    Invalid, Reason, Receipt, SignedChange,
    encode::encode,
    register::{Act, Register, RegisterError, RegisterId},
};

/// How often a server may agree to a handover. A change to the roll makes it start again.
const MAX_AGREEMENTS: usize = 64;

/// What a successor inherits. Nothing may follow its encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// The register that it succeeds.
    pub register: RegisterId,
    /// That register's last stage.
    pub stage: u32,
    /// All the changes of the line, in order.
    pub changes: Vec<SignedChange>,
    /// The votes that have marks or shortlists.
    #[borsh(serialize_with = "write_votes", deserialize_with = "read_votes")]
    pub votes: Vec<CarriedVote>,
}

/// The votes have no count, so that a handover from release 0.4.0 reads as one with none.
fn write_votes(votes: &[CarriedVote], writer: &mut impl io::Write) -> io::Result<()> {
    votes.iter().try_for_each(|vote| vote.serialize(writer))
}

fn read_votes(reader: &mut impl io::Read) -> io::Result<Vec<CarriedVote>> {
    let (mut reader, mut votes) = (io::BufReader::new(reader), Vec::new());
    while !io::BufRead::fill_buf(&mut reader)?.is_empty() {
        votes.push(CarriedVote::deserialize_reader(&mut reader)?);
    }
    Ok(votes)
}

/// All that a node needs to start a successor. It proves itself, so any peer may supply it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    /// The `register.json` of the register that is succeeded.
    pub predecessor: Vec<u8>,
    /// That board's receipts for the [`Act::Handover`] of M − T servers.
    pub receipts: Vec<Receipt>,
    /// What they agreed to pass on.
    pub handover: Handover,
}

/// One more change in the running hash of a line's changes.
pub(super) fn link(before: Digest, entry: &[u8]) -> Digest {
    Digest::tagged("parmix v4 changes", &[&before.0, entry])
}

fn digest_of(register: RegisterId, stage: u32, changes: Digest, votes: &[CarriedVote]) -> Digest {
    digest_of_encoded(register, stage, changes, &Vec::from_iter(votes.iter().flat_map(encode)))
}

fn digest_of_encoded(register: RegisterId, stage: u32, changes: Digest, votes: &[u8]) -> Digest {
    Digest::tagged("parmix v4 handover", &[&encode(&(register, stage, changes)), votes])
}

fn link_all(changes: &[SignedChange]) -> Digest {
    changes.iter().fold(Digest::default(), |before, change| link(before, &change.to_entry()))
}

impl Handover {
    /// What the servers sign, and the successor names.
    pub fn digest(&self) -> Digest {
        digest_of(self.register, self.stage, link_all(&self.changes), &self.votes)
    }
}

fn named_handover(successor: &Register) -> Option<Digest> {
    successor.file().previous.as_ref()?.handover
}

impl Succession {
    /// No succession is longer: a line's changes take under 48 MiB, which leaves room for six million marks.
    pub const MAX_BYTES: u64 = 256 << 20;

    /// Decodes what anyone may have sent. Votes can take twenty times their bytes in memory, so they are decoded only if
    /// they hash to the handover that `successor` names.
    pub fn parse(mut bytes: &[u8], successor: &Register) -> Result<Self, RegisterError> {
        let (predecessor, receipts, register, stage, changes): (_, _, _, _, Vec<SignedChange>) =
            BorshDeserialize::deserialize(&mut bytes).or(Err(RegisterError::Successor))?;
        let digest = digest_of_encoded(register, stage, link_all(&changes), bytes);
        if named_handover(successor) != Some(digest) {
            return Err(RegisterError::Successor);
        }
        let votes = read_votes(&mut bytes).or(Err(RegisterError::Successor))?;
        Ok(Self { predecessor, receipts, handover: Handover { register, stage, changes, votes } })
    }

    /// Checks that `register` is the one successor that the old servers agreed to, with this handover.
    fn founds(&self, register: &Register) -> Result<(), RegisterError> {
        let Self { predecessor, receipts, handover } = self;
        let old = Register::parse(predecessor)?;
        register.continues(&old)?;
        let named = named_handover(register).ok_or(RegisterError::Successor)?;
        let mut agreed = BTreeSet::new();
        for receipt in receipts.iter().take(old.server_count()) {
            if let Ok(Act::Handover { server, digest, successor }) =
                receipt.act(&old).map(|it| it.body)
                && (digest, successor) == (named, register.id())
            {
                agreed.insert(server);
            }
        }
        if agreed.len() < old.approvals_needed() {
            return Err(RegisterError::Successor);
        }
        if handover.digest() != named {
            return Err(RegisterError::Successor);
        }
        Ok(())
    }
}

impl RegisterState {
    /// The state of a successor before its first section.
    pub fn succeeding(
        register: Arc<Register>,
        succession: &Succession,
    ) -> Result<Self, RegisterError> {
        succession.founds(&register)?;
        let handover = &succession.handover;
        // The old register has refused changes at its last stage, and nobody must be able to replay them here.
        let stage = handover.stage.checked_add(2).ok_or(RegisterError::Successor)?;
        let mut state = Self { stage, has_roll: true, ..Self::new(register) };
        for change in &handover.changes {
            state.credentials.allows(&change.body).map_err(|_| RegisterError::Successor)?;
            state.add_change(change);
        }
        // The marks have followed those changes already.
        state.take_over(&handover.votes).ok_or(RegisterError::Successor)?;
        Ok(state)
    }

    /// What a successor would inherit now.
    pub fn handover(&self) -> Handover {
        let changes = self.changes().filter_map(|entry| SignedChange::parse(entry).ok()).collect();
        let is_bare = self.handover_digest() == self.digest_without_votes();
        let votes = if is_bare { Vec::new() } else { self.votes_to_carry() };
        Handover { register: self.register.id(), stage: self.stage, changes, votes }
    }

    /// The digest of that.
    pub fn handover_digest(&self) -> Digest {
        if let Some((agreed, _)) = self.handed_to {
            return agreed;
        }
        digest_of(self.register.id(), self.stage, self.changes_digest, &self.votes_to_carry())
    }

    /// A board of release 0.4.0 handed over no vote, and must replay.
    fn digest_without_votes(&self) -> Digest {
        digest_of(self.register.id(), self.stage, self.changes_digest, &[])
    }

    /// Whether the register could hand its roll over now.
    fn can_hand_over(&self) -> bool {
        self.has_roll && self.has_begun && self.pending_rounds().next().is_none()
    }

    /// The register to which this one has handed its roll.
    pub fn successor(&self) -> Option<RegisterId> {
        self.handed_to.map(|(_, successor)| successor)
    }

    /// Whether the roll is this register's. It is not after a handover, nor for a successor that was given none.
    pub fn has_roll(&self) -> bool {
        self.has_roll
    }

    pub(super) fn hand_over(
        &mut self,
        server: ServerId,
        digest: Digest,
        successor: RegisterId,
    ) -> Result<(), Invalid> {
        if self.agreements.contains(&(digest, successor, server)) {
            return Err(Reason::AlreadyDone.into());
        }
        self.check_roll()?;
        if self.agreements.iter().filter(|(.., by)| *by == server).count() >= MAX_AGREEMENTS {
            return Err(Reason::RegisterFull.into());
        }
        if !self.can_hand_over()
            || ![self.handover_digest(), self.digest_without_votes()].contains(&digest)
        {
            return Err(Invalid::OutOfTurn);
        }
        Arc::make_mut(&mut self.agreements).insert((digest, successor, server));
        let alike = self.agreements.iter().filter(|it| (it.0, it.1) == (digest, successor));
        if alike.count() < self.register.approvals_needed() {
            return Ok(());
        }
        self.handed_to = Some((digest, successor));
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
