//! The jobs that make a decryption share.
//!
//! A share of anything but the accepted mix could open a ballot. So one that is made ahead stays in memory, and is taken out
//! only by showing an [`AcceptedMix`] that names the very blob which it was made of.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use parmix_crypto::{BatchId, decrypt};
use parmix_protocol::{AcceptedMix, Blob, Mix, Progress, Statement, Task};
use zeroize::Zeroizing;

use super::{Honest, new_offer, shuffling::stored};
use crate::job::JobError;

/// For each batch, the latest share that was made ahead, with its input.
#[derive(Default)]
pub(super) struct HeldBack(Mutex<BTreeMap<BatchId, (Blob, Share)>>);

type Share = Zeroizing<Vec<u8>>;

impl HeldBack {
    fn take(&self, accepted: AcceptedMix<'_>) -> Option<Share> {
        let (input, share) = self.0.lock().remove(&accepted.batch())?;
        accepted.source()?.blobs().iter().map(|held| held.blob).eq([input]).then_some(share)
    }
}

impl Honest {
    /// Makes a share of an output that is not accepted yet, and holds it back.
    pub(super) fn share_ahead(
        &self,
        progress: &Progress,
        mix: &Mix,
        batch: BatchId,
        input: Blob,
    ) -> Result<(), JobError> {
        let rows = self.load(mix, Some(stored(input, Task::Share { batch })))?;
        let (keys, key_share) = (mix.track_of(batch).keys(), self.key_share(progress)?);
        // An input that does not decode is a false offer, and checking that offer will show it.
        if let Ok(share) = decrypt::share(keys, key_share, batch, &rows) {
            self.held_back.0.lock().insert(batch, (input, share.into()));
        }
        Ok(())
    }

    pub(super) fn share(
        &self,
        progress: &Progress,
        accepted: AcceptedMix<'_>,
    ) -> Result<Statement, JobError> {
        let (batch, keys) = (accepted.batch(), accepted.track().keys());
        let blobs = match self.held_back.take(accepted) {
            Some(share) => self.store(&share)?,
            None => {
                let rows = self.final_batch(progress, accepted)?;
                self.store(&decrypt::share(keys, self.key_share(progress)?, batch, &rows)?)?
            }
        };
        Ok(Statement::Offer(new_offer(progress, Task::Share { batch }, blobs)?))
    }
}
