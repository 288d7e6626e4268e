//! The exact anonymity of a round, for inputs that an auditor assumes an attacker to recognize.

use std::collections::{HashMap, HashSet};

use parmix_crypto::{BatchId, Digest};
use parmix_protocol::{
    Stage, Track,
    anonymity::{self, Figures, TooManyKnown},
    chain::Extent,
    constituency::ConstituencyId,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Output, Record};

/// An input that the attacker can follow through the mix.
#[derive(Clone, Debug, Deserialize)]
pub struct Known {
    /// The plain hash of the submission.
    pub submission: Digest,
    /// Its output.
    #[serde(flatten)]
    pub output: Recognized,
}

/// How a known input's output is found.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recognized {
    /// It is the only one with this comment.
    Comment(String),
    /// It is somewhere in this batch.
    OutputBatch(BatchId),
}

/// The anonymity that a known set leaves in one track.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TrackAnonymity {
    /// The track's kind.
    pub track: Track,
    /// Its constituencies, if the manifest lists any.
    pub constituencies: Vec<ConstituencyId>,
    /// The figures, for the known inputs of this track.
    #[serde(flatten)]
    pub figures: Figures,
}

/// Why a known set gives no figures.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum KnownError {
    #[error("the round was aborted, so it has no outputs to recognize")]
    Aborted,
    #[error("the answers' record lacks the digests of whole submissions; use the whole record")]
    Short,
    #[error("known submission {0} is not an input of this round; leave it out")]
    NotAnInput(Digest),
    #[error("known submission {0} repeats the submission or the comment of an earlier one")]
    Repeated(Digest),
    #[error(
        "{outputs} outputs have the comment of known submission {submission}; give its output_batch instead"
    )]
    NotUnique { submission: Digest, outputs: usize },
    #[error(
        "known submission {submission} cannot have come out in batch {batch}, which is in none of its tracks"
    )]
    OtherTrack { submission: Digest, batch: BatchId },
    #[error(transparent)]
    TooMany(#[from] TooManyKnown),
    #[error(transparent)]
    Record(#[from] Error),
}

impl Record {
    /// The anonymity that is left to the other senders when these inputs are known, in every track. The track with the
    /// worst-hidden sender comes first. A submission may be known once in each of its tracks.
    pub fn anonymity(&self, known: &[Known]) -> Result<Vec<TrackAnonymity>, KnownError> {
        let progress = self.progress();
        let mix = progress.mix().filter(|_| progress.stage() == Stage::Published);
        let mix = mix.ok_or(KnownError::Aborted)?;
        if self.extent() != Extent::Whole {
            return Err(KnownError::Short);
        }
        let submissions = HashSet::<_>::from_iter(known.iter().map(|known| known.submission));
        let mut inputs = self.inputs()?;
        inputs.retain(|input| submissions.contains(&input.submission));
        let inputs =
            HashMap::<_, _>::from_iter(inputs.iter().map(|input| (input.submission, input)));

        let (mut paths, mut seen) = (Vec::new(), HashSet::new());
        for (&Known { submission, .. }, batch) in known.iter().zip(self.output_batches(known)?) {
            let input = inputs.get(&submission).ok_or(KnownError::NotAnInput(submission))?;
            let layout = mix.tracks().map(|track| track.layout()).find(|it| it.is_decrypted(batch));
            let from =
                layout.and_then(|it| input.batch_in(it.track()).filter(|&from| it.contains(from)));
            let from = from.ok_or(KnownError::OtherTrack { submission, batch })?;
            if !seen.insert((submission, from)) {
                return Err(KnownError::Repeated(submission));
            }
            paths.push((from, batch));
        }

        let mut tracks = Vec::new();
        for track in mix.tracks() {
            let layout = track.layout();
            let own =
                Vec::from_iter(paths.iter().copied().filter(|&(from, _)| layout.contains(from)));
            // The record lacks the outputs of replaced attempts, so their leaks are estimated as in the report.
            let figures = anonymity::exact(layout, own)?
                .less_leaks_of(&mix.decrypted_before(track), &mix.coin());
            let constituencies = track.listed_constituencies().to_vec();
            tracks.push(TrackAnonymity { track: track.name(), constituencies, figures });
        }
        let bits = |track: &TrackAnonymity| track.figures.worst_sender_entropy_bits;
        tracks.sort_by(|one, other| bits(one).total_cmp(&bits(other)));
        Ok(tracks)
    }

    /// The batch in which each known input came out.
    fn output_batches(&self, known: &[Known]) -> Result<Vec<BatchId>, KnownError> {
        let mut batches_with = HashMap::new();
        for Known { submission, output } in known {
            if let Recognized::Comment(comment) = output
                && batches_with.insert(comment.as_str(), Vec::new()).is_some()
            {
                return Err(KnownError::Repeated(*submission));
            }
        }
        for outputs in self.outputs() {
            for Output { batch, track, ballot, .. } in outputs? {
                let has_comment = matches!(track, Track::Ballots | Track::Comments);
                if let Some(ballot) = ballot.filter(|_| has_comment)
                    && let Some(batches) = batches_with.get_mut(ballot.comment.as_str())
                {
                    batches.push(batch);
                }
            }
        }
        let batch_of = |&Known { submission, ref output }: &Known| match output {
            Recognized::OutputBatch(batch) => Ok(*batch),
            Recognized::Comment(comment) => {
                match batches_with.get(comment.as_str()).map_or(&[][..], Vec::as_slice) {
                    [batch] => Ok(*batch),
                    all => Err(KnownError::NotUnique { submission, outputs: all.len() }),
                }
            }
        };
        known.iter().map(batch_of).collect()
    }
}
