//! The exact anonymity of a round, for inputs that an auditor assumes an attacker to recognize.

use std::collections::{HashMap, HashSet};

use parmix_crypto::{BatchId, Digest};
use parmix_protocol::{
    Stage,
    anonymity::{self, Figures, TooManyKnown},
    chain::Extent,
};
use serde::Deserialize;

use crate::{Error, Record};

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
        "the comments are in several tracks; list the known inputs of one, each with its output_batch"
    )]
    SeveralTracks,
    #[error(transparent)]
    TooMany(#[from] TooManyKnown),
    #[error(transparent)]
    Record(#[from] Error),
}

impl Record {
    /// The anonymity that is left to the other senders when these inputs are known.
    /// With comments apart, it is that of the track in which they are recognized.
    pub fn anonymity(&self, known: &[Known]) -> Result<Figures, KnownError> {
        let progress = self.progress();
        let mix = progress.mix().filter(|_| progress.stage() == Stage::Published);
        let mix = mix.ok_or(KnownError::Aborted)?;
        if self.extent() != Extent::Whole {
            return Err(KnownError::Short);
        }
        let track = match known.first().map(|known| &known.output) {
            Some(&Recognized::OutputBatch(batch)) => mix.track_of(batch),
            _ => {
                let mut with_comments = mix.tracks().filter(|it| it.form().comment_bytes > 0);
                match (with_comments.next(), with_comments.next()) {
                    (Some(track), None) => track,
                    (None, _) => mix.tracks().next().ok_or(KnownError::Aborted)?,
                    (Some(_), Some(_)) => return Err(KnownError::SeveralTracks),
                }
            }
        };
        let layout = track.layout();

        let mut submissions = HashSet::new();
        let mut batches_with = HashMap::new();
        for Known { submission, output } in known {
            let same_comment = matches!(output, Recognized::Comment(comment)
                if batches_with.insert(comment.as_str(), Vec::new()).is_some());
            if !submissions.insert(*submission) || same_comment {
                return Err(KnownError::Repeated(*submission));
            }
        }
        for outputs in self.outputs() {
            for output in outputs?.into_iter().filter(|output| layout.contains(output.batch)) {
                let found = output.ballot.and_then(|b| batches_with.get_mut(b.comment.as_str()));
                found.into_iter().for_each(|batches| batches.push(output.batch));
            }
        }
        let inputs =
            self.inputs()?.into_iter().filter(|input| submissions.contains(&input.submission));
        let assigned: HashMap<_, _> = inputs
            .filter_map(|input| Some((input.submission, input.batch_in(layout.track())?)))
            .collect();

        let path = |&Known { submission, ref output }: &Known| {
            let from = *assigned.get(&submission).ok_or(KnownError::NotAnInput(submission))?;
            match output {
                Recognized::OutputBatch(to) => Ok((from, *to)),
                Recognized::Comment(comment) => {
                    match batches_with.get(comment.as_str()).map_or(&[][..], Vec::as_slice) {
                        [to] => Ok((from, *to)),
                        all => Err(KnownError::NotUnique { submission, outputs: all.len() }),
                    }
                }
            }
        };
        let paths = known.iter().map(path).collect::<Result<Vec<_>, _>>()?;
        // The record lacks the outputs of replaced attempts, so their leaks are estimated as in the report.
        Ok(anonymity::exact(layout, paths)?
            .less_leaks_of(&mix.decrypted_before(track), &mix.coin()))
    }
}
