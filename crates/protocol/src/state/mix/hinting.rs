//! Which blobs have [hints](parmix_crypto::hints): the ciphertexts that a shuffle puts out.

use bytes::Bytes;
use parmix_crypto::hints::Batch;

use super::Mix;
use crate::{Held, Offered, Task};

impl Mix {
    /// The batch that consists of these `parts` of shuffles' outputs, which have these `bytes`.
    pub fn hinted<'a>(&self, parts: &[Held], bytes: &'a [Bytes]) -> Option<Batch<'a>> {
        let key = self.track_of(parts.first()?.task.batch()).key();
        Batch::of(
            key,
            parts.iter().map(|held| held.blob.digest).zip(bytes.iter().map(|it| &it[..])),
        )
    }

    /// The output of an offer with these `blobs`, if it is of a shuffle.
    pub fn hinted_output<'a>(&self, offered: &Offered, blobs: &'a [Bytes]) -> Option<Batch<'a>> {
        let Task::Shuffle { .. } = offered.id().task else { return None };
        let (_proof, parts) = blobs.split_last()?;
        self.hinted(&offered.held(), parts)
    }
}
