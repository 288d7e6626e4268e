//! Reads the engine's vote journal before the engine starts, to compare it with what peers know.

use std::{collections::BTreeSet, num::NonZeroUsize};

use commonware_consensus::{Viewable, simplex::types::Artifact};
use commonware_runtime::{
    ReadOptions, Supervisor,
    buffer::paged::{self, CacheRef},
};
use commonware_storage::journal::{self, segmented::variable};
use commonware_utils::NZUsize;

use super::context::{Context, Environment};
use crate::{
    error::Error,
    votes::{AnyCertificate, Certificates, Keys, Payload, Scheme, Vote, VoteId},
};

pub(super) const PARTITION: &str = "votes";
pub(super) const BUFFER: NonZeroUsize = NZUsize!(1 << 15);

pub(super) fn page_cache() -> CacheRef {
    CacheRef::new(paged::page_size(4096), NZUsize!(64))
}

/// The votes that a node remembers.
#[derive(Default)]
pub(crate) struct Journal {
    /// The engine never votes at or below this view again.
    final_view: u64,
    votes: BTreeSet<VoteId>,
}

impl Journal {
    /// Reads the votes, and adds the journal's certificates to `certificates`. `None` if it is corrupt.
    pub async fn read<E: Environment>(
        context: &mut Context<E>,
        keys: &Keys,
        certificates: &Certificates,
    ) -> Result<Option<Self>, Error> {
        if context.storage.is_damaged() {
            return Ok(None);
        }
        let mut journal = Self::default();
        let artifacts = match replay(context, keys.in_order().len()).await {
            Ok(artifacts) => artifacts,
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "the engine cannot read its votes");
                return Ok(None);
            }
            Err(error) => return Err(Error::Engine(error.to_string())),
        };
        for artifact in artifacts {
            let certificate = match artifact {
                Artifact::Notarization(certificate) => AnyCertificate::Notarization(certificate),
                Artifact::Nullification(certificate) => AnyCertificate::Nullification(certificate),
                Artifact::Finalization(certificate) => {
                    journal.final_view = journal.final_view.max(certificate.view().get());
                    AnyCertificate::Finalization(certificate)
                }
                other => {
                    journal.votes.extend(as_vote(other).as_ref().map(VoteId::of));
                    continue;
                }
            };
            if !keys.is_valid(context, &certificate) {
                return Err(Error::OtherRound);
            }
            certificates.learn(certificate);
        }
        Ok(Some(journal))
    }

    /// Gives up a corrupt journal, and returns an empty one.
    pub async fn discard<E: Environment>(context: &Context<E>) -> Result<Self, Error> {
        tracing::warn!(
            "the vote journal cannot be read, or lacks votes that it had; starting a new one"
        );
        context.storage.clone().discard().await.map(|()| Self::default())
    }

    /// Whether the engine will not contradict `vote`.
    pub fn holds(&self, vote: &VoteId) -> bool {
        vote.view <= self.final_view || self.votes.contains(vote)
    }
}

/// Whether the bytes were read, and are wrong. After any other error the votes may be intact, and cannot be replaced.
fn is_damage(error: &journal::Error) -> bool {
    use commonware_runtime::Error::{BlobCorrupt, BlobInsufficientLength, InvalidChecksum};
    use journal::Error::{ChecksumMismatch, Codec, Corruption, InvalidBlobSize, Runtime};
    matches!(
        error,
        Runtime(BlobCorrupt(..) | BlobInsufficientLength | InvalidChecksum)
            | ChecksumMismatch(..)
            | Codec(_)
            | Corruption(_)
            | InvalidBlobSize(..)
    )
}

fn as_vote(artifact: Artifact<Scheme, Payload>) -> Option<Vote> {
    match artifact {
        Artifact::Notarize(vote) => Some(Vote::Notarize(vote)),
        Artifact::Nullify(vote) => Some(Vote::Nullify(vote)),
        Artifact::Finalize(vote) => Some(Vote::Finalize(vote)),
        _ => None,
    }
}

async fn replay<E: Environment>(
    context: &Context<E>,
    nodes: usize,
) -> Result<Vec<Artifact<Scheme, Payload>>, journal::Error> {
    let config = variable::Config {
        partition: PARTITION.into(),
        compression: None,
        codec_config: nodes,
        page_cache: page_cache(),
        write_buffer: BUFFER,
    };
    let journal = variable::Journal::init(context.child("journal"), config).await?;
    let mut replay = journal.replay(0, 0, BUFFER, ReadOptions::default()).await?;
    let mut artifacts = Vec::new();
    while let Some(item) = replay.next().await {
        let (.., artifact) = item?;
        artifacts.push(artifact);
    }
    replay.finish()?.sync_all().await?;
    Ok(artifacts)
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{BlobVersion, Error::*};

    use super::*;

    #[test]
    fn only_wrong_bytes_are_a_sign_of_a_corrupt_journal() {
        let (known, found) = (BlobVersion::new(0), BlobVersion::new(1));
        let newer = BlobVersionMismatch { expected: known..=known, found };
        for error in [ReadFailed, PartitionCorrupt("votes".into()), Closed, Timeout, newer] {
            assert!(!is_damage(&journal::Error::Runtime(error)));
        }
        assert!(!is_damage(&journal::Error::InvalidBlobName("abcd".into())));
        assert!(is_damage(&journal::Error::Runtime(BlobInsufficientLength)));
    }
}
