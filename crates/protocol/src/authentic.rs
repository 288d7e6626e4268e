//! Whether an entry comes from whom it names. Members' keys are on the roll, or in changes on the board.

use parmix_crypto::{
    Digest, MemberId, RoundId,
    sign::{self, Signature, VerifyingKey},
    submission as encrypted,
};
use rayon::prelude::*;

use crate::{Entry, Invalid, IssuerId, Progress, Reason, Roll, Submission};

/// A check of many together has a fixed cost of four to ten checks, depending on the processor.
pub(crate) const FEWEST_TOGETHER: usize = 8;

/// A key, the digest that it should have signed, and the signature.
pub(crate) type Signing = (VerifyingKey, [u8; 32], Signature);

impl Entry {
    /// Checks that it comes from whom it names, and a submission's proof.
    ///
    /// This is the costly half of validity, so callers run it only once. `board` may be any state that has the
    /// encryption key and the member's keys, such as one after the entry's block.
    /// [`Draft::apply`](crate::Draft::apply) is the other half.
    pub fn authenticate(&self, roll: &Roll, board: &Progress) -> Result<(), Invalid> {
        match self {
            Self::Submission(submission) => submission.check(roll, board),
            Self::Statement(signed) => Ok(signed.check(board.round())?),
            Self::Change(change) => Ok(change.check(board.round())?),
            Self::Opening(_) | Self::Inherited(_) => Ok(()),
            Self::Close(close) => {
                let manifest = board.round().manifest();
                let (register, terms) =
                    manifest.register.zip(manifest.early_close()).ok_or(Reason::OutsideSeries)?;
                Ok(close.check(register, &terms.chair.key)?)
            }
            Self::Withdrawal(withdrawal) => {
                let manifest = board.round().manifest();
                let (register, organiser) =
                    manifest.register.zip(manifest.withdrawals).ok_or(Reason::BadSignature)?;
                Ok(withdrawal.check(register, &organiser)?)
            }
        }
    }

    /// The position of the first that fails [`Entry::authenticate`], and why. It uses every core.
    pub fn first_forged(
        entries: &[&Self],
        roll: &Roll,
        board: &Progress,
    ) -> Option<(usize, Invalid)> {
        let parts = entries.par_chunks(Submission::CHECKED_TOGETHER).enumerate();
        parts.find_map_first(|(part, entries)| {
            let submissions = Vec::from_iter(entries.iter().filter_map(|it| it.submission()));
            let cleared = Submission::are_authentic(&submissions, roll, board);
            let statements = Vec::from_iter(entries.iter().filter_map(|entry| match entry {
                Self::Statement(signed) => Some(signed),
                _ => None,
            }));
            let are_signed = crate::Signed::are_authentic(&statements, board.round());
            let numbered = (part * Submission::CHECKED_TOGETHER..).zip(entries);
            numbered
                .filter(|(_, entry)| !cleared || entry.submission().is_none())
                .filter(|(_, entry)| !(are_signed && matches!(entry, Self::Statement(_))))
                .find_map(|(at, entry)| Some((at, entry.authenticate(roll, board).err()?)))
        })
    }
}

impl Submission {
    /// Checks the signatures, under the keys of the versions that it names, and the proof. No later block
    /// can change the verdict, unless it is [`Invalid::NotOpen`] or [`Invalid::Early`].
    pub fn check(&self, roll: &Roll, board: &Progress) -> Result<(), Invalid> {
        let key = board.key().ok_or(Invalid::NotOpen)?;
        self.check_signatures(roll, board, board.round().id())?;
        Ok(self.check_proof(board.round(), key)?)
    }

    /// Checks only that its member signed it for `round`, which may be another of the same register.
    pub fn check_signatures(
        &self,
        roll: &Roll,
        board: &Progress,
        round: RoundId,
    ) -> Result<(), Invalid> {
        let mut signings = Vec::new();
        self.push_signings(roll, board, round, &mut signings)?;
        for (signer, digest, signature) in signings {
            signer.verify(&digest, &signature).map_err(|_| Reason::BadSignature)?;
        }
        Ok(())
    }

    /// Whether each passes [`Submission::check`]. Many together take a fraction of the work.
    pub fn are_authentic(all: &[&Self], roll: &Roll, board: &Progress) -> bool {
        let Some(key) = board.key().filter(|_| all.len() >= FEWEST_TOGETHER) else {
            return all.iter().all(|one| one.check(roll, board).is_ok());
        };
        let mut signings = Vec::with_capacity(all.len() * board.round().issuer_count());
        let bodies = all.iter().map(|one| (one.member(), one.encrypted()));
        all.iter()
            .all(|one| one.push_signings(roll, board, board.round().id(), &mut signings).is_ok())
            && sign::verify_all(&signings).is_ok()
            && encrypted::check_all(board.round().id(), key, bodies).is_ok()
    }

    fn push_signings(
        &self,
        roll: &Roll,
        board: &Progress,
        round: RoundId,
        signings: &mut Vec<Signing>,
    ) -> Result<(), Invalid> {
        if self.is_by_proxy() {
            board.credentials().knows_parties(self)?;
        }
        push_signings(self.signer(), self.versions(), self.signed(round), roll, board, signings)
    }
}

/// Pairs each half's signature of a digest with the key of the version that it names.
pub(crate) fn push_signings(
    member: MemberId,
    versions: &[u8],
    (digest, signatures): (Digest, &[[u8; 64]]),
    roll: &Roll,
    board: &Progress,
    signings: &mut Vec<Signing>,
) -> Result<(), Invalid> {
    board.credentials().knows(member, versions)?;
    let halves = (0..).map(IssuerId).zip(board.credentials().halves(member));
    for ((issuer, half), (&version, &signature)) in halves.zip(versions.iter().zip(signatures)) {
        let key = if version == 0 { roll.key(issuer, member)? } else { half.key(version) };
        signings.push((key.ok_or(Reason::NotOnRoll)?, digest.0, Signature(signature)));
    }
    Ok(())
}
