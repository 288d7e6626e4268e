//! The rule behind strict secrecy: a server confirms at most one mix for each attempt at a track, and only mixes
//! of one seal, whatever restarts come between.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{BatchId, Digest, RoundId};
use parmix_protocol::{Mix, Statement};

use crate::disk::{Disk, Note};
use crate::job::JobError;

/// All that a server has confirmed.
#[derive(BorshSerialize, BorshDeserialize)]
struct Confirmed {
    /// The coin, which commits to the seal.
    coin: Digest,
    /// The digest of each attempt's mix, by its first batch.
    attempts: BTreeMap<BatchId, Digest>,
}

/// The only way to a confirmation. What it covers is in the journal before the statement exists.
pub(crate) fn confirm(
    disk: &dyn Disk,
    round: RoundId,
    mix: &Mix,
    digest: Digest,
) -> Result<Statement, JobError> {
    // A worker may start while the server confirms without one, and both read the note before they write it.
    static TURN: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _turn = TURN.lock();
    let group = mix.to_confirm().into_iter().find(|group| group.digest == digest);
    let group = group.ok_or(JobError::NotDue)?;
    let mut confirmed = match disk.note(Note::Confirmations) {
        Some(bytes) => borsh::from_slice(&bytes).map_err(|_| Note::Confirmations.damaged(round))?,
        None => Confirmed { coin: mix.coin(), attempts: BTreeMap::new() },
    };
    // On a fork, a remix must not be a way to have a second set of inputs decrypted.
    if confirmed.coin != mix.coin() {
        return Err(JobError::SecondConfirmation);
    }
    for (attempt, digest) in group.attempts {
        if *confirmed.attempts.entry(attempt).or_insert(digest) != digest {
            return Err(JobError::SecondConfirmation);
        }
    }
    disk.write_note(Note::Confirmations, &borsh::to_vec(&confirmed)?)?;
    Ok(Statement::Confirm(digest))
}
