//! `result.json`: what a round came to. Nothing in it is signed, because all of it follows from the
//! board and the outputs.

use std::collections::BTreeSet;

use parmix_crypto::{Digest, RoundId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Blamed, Blob, Changes, Ending, Evidence, Extension, Mix, MixTrack, Progress, Remixed,
    Task, Track,
    anonymity::{self, Scenario},
    outcome::Declaration,
    tally::Tally,
};

/// The content of `result.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RoundResult {
    /// The round.
    pub round: RoundId,
    /// The submissions that the board admitted.
    pub inputs: u32,
    /// How it ended.
    #[serde(flatten)]
    pub outcome: Outcome,
    /// What each question that has a rule has decided, by the online ballots alone.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub declarations: Vec<Declaration>,
    /// The servers proved to have lied, in ascending order.
    pub blamed: Vec<Blame>,
    /// Each time that the servers moved the cutoff.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub extensions: Vec<Extended>,
    /// What the issuers changed on the roll, if anything.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<Changes>,
    /// Each time that a track was mixed again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub remixes: Vec<RemixReport>,
}

/// A remix, without its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RemixReport {
    /// The track that was mixed again.
    pub track: Track,
    /// The number of the attempt that it began. A track's first is 0.
    pub attempt: u32,
    /// The task whose blob was lost.
    pub task: Task,
    /// That blob's hash.
    pub blob: Digest,
    /// Who consented.
    pub servers: Vec<ServerId>,
    /// Whether the attempt that it replaced may have been decrypted.
    pub decrypted: bool,
}

impl RemixReport {
    /// Every remix so far, in order.
    pub fn all(progress: &Progress) -> Vec<Self> {
        progress.mix().into_iter().flat_map(Mix::remixes).map(|it| Self::of(it)).collect()
    }

    fn of(Remixed { lost, servers, replaced, .. }: &Remixed) -> Self {
        Self {
            track: replaced.track().name(),
            attempt: replaced.track().layout().attempt() + 1,
            task: lost.task,
            blob: lost.blob.digest,
            servers: servers.clone(),
            decrypted: replaced.may_decrypt(),
        }
    }
}

/// Two attempts at one track that were published with different totals, which takes more than T liars.
///
/// It is no part of a result, since a record need not hold the earlier tallies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TalliesDiffer {
    /// The track.
    pub track: Track,
    /// The number of the earlier attempt.
    pub attempt: u32,
    /// Who signed for its tallies.
    pub signers: Vec<ServerId>,
    /// Who signed for those of the latest attempt, whose record shows whether they are right.
    pub later_signers: Vec<ServerId>,
}

impl TalliesDiffer {
    /// Compares each published attempt that a remix has replaced with the latest, if `read` has their tallies.
    pub fn find<B: AsRef<[u8]>>(mix: &Mix, read: impl Fn(Blob) -> Option<B>) -> Vec<Self> {
        let total = |attempt: &Attempt| {
            let (form, mut signers) = (attempt.track().form(), BTreeSet::new());
            let mut total = Tally::new(form);
            for batch in attempt.track().layout().batch_ids() {
                let output = attempt.accepted_offer(Task::Output { batch })?;
                total =
                    total.merge(Tally::from_bytes(form, read(output.held_at(1)?.blob)?.as_ref())?);
                signers.extend(output.vouchers());
            }
            Some((total, Vec::from_iter(signers)))
        };
        let mut found = Vec::new();
        for earlier in mix.remixes().iter().map(|remix| remix.replaced.as_ref()) {
            let (track, attempt) = (earlier.track().name(), earlier.track().layout().attempt());
            let latest = mix.attempts().find(|it| it.track().name() == track);
            if let Some(((first, signers), (last, later_signers))) =
                total(earlier).zip(latest.and_then(total))
                && first != last
            {
                found.push(Self { track, attempt, signers, later_signers });
            }
        }
        found
    }
}

/// An extension of the cutoff, without its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Extended {
    /// The new cutoff.
    pub cutoff_ms: u64,
    /// Who signed it.
    pub servers: Vec<ServerId>,
}

/// How many members are entitled to take part: the roll's, with those added and without those revoked.
pub fn electorate(on_roll: u32, changes: Option<&Changes>) -> u32 {
    let (added, revoked) = changes.map_or((0, 0), |changes| (changes.added, changes.revoked));
    on_roll.saturating_add(added).saturating_sub(revoked)
}

impl From<&Extension> for Extended {
    fn from(extension: &Extension) -> Self {
        let servers = extension.signatures.iter().map(|it| it.server).collect();
        Self { cutoff_ms: extension.cutoff_ms, servers }
    }
}

/// A server and its lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Blame {
    /// Who.
    pub server: ServerId,
    /// What.
    pub evidence: Evidence,
}

impl Blame {
    /// Every blamed server, in ascending order.
    pub fn all(blamed: &Blamed) -> Vec<Self> {
        blamed.iter().map(|(&server, &evidence)| Self { server, evidence }).collect()
    }
}

/// How a round ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "outcome", rename_all = "kebab-case")]
pub enum Outcome {
    /// Every input was mixed and decrypted.
    Published {
        /// The tracks that this result covers. The answers have a result before the comments are decrypted.
        tracks: Vec<Track>,
        /// The counts of the first track: whole ballots, or the answers.
        tally: Tally,
        /// The first track's [`anonymity::report`].
        anonymity: Vec<Scenario>,
        /// The same for the comments, if they are apart and this result covers them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        comments: Option<TrackResult>,
    },
    /// Nothing was decrypted.
    Aborted {
        /// The rule that ended it.
        reason: AbortReason,
        /// Who asked for that.
        requests: Vec<AbortRequest>,
    },
}

impl Outcome {
    /// What each question that has a rule has decided.
    fn declarations(&self, progress: &Progress) -> Vec<Declaration> {
        let Self::Published { tally, .. } = self else { return Vec::new() };
        let questions = &progress.round().manifest().form.questions;
        let entitled = progress.credentials().electorate().entitled;
        Declaration::all(None, questions, tally, entitled.into())
    }

    /// A copy whose size does not grow with the turnout.
    #[must_use]
    pub fn without_rankings(&self) -> Self {
        let Self::Published { tracks, tally, anonymity, comments } = self else {
            return self.clone();
        };
        let (tracks, anonymity, comments) = (tracks.clone(), anonymity.clone(), comments.clone());
        Self::Published { tracks, tally: tally.without_rankings(), anonymity, comments }
    }
}

/// What one track came to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TrackResult {
    /// The counts of its outputs.
    pub tally: Tally,
    /// See [`anonymity::report`].
    pub anonymity: Vec<Scenario>,
}

/// The rule by which a round was aborted.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum AbortReason {
    #[error("it closed with fewer inputs than its manifest requires")]
    TooFewInputs,
    #[error("a majority of the servers asked for it")]
    Requested,
}

/// One server's request to abort.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AbortRequest {
    /// Who asked.
    pub server: ServerId,
    /// Why, in its own words.
    pub reason: String,
}

impl RoundResult {
    /// The result of a round that has ended, or `None` if it has not.
    ///
    /// `read` is asked for each batch's tally. It is asked for plaintexts only where a tally cannot be
    /// decoded, which takes T+1 liars.
    pub fn of<B: AsRef<[u8]>, E>(
        progress: &Progress,
        mut read: impl FnMut(Blob) -> Result<B, E>,
    ) -> Result<Option<Self>, E> {
        let assumed_known = progress.round().manifest().assumed_known;
        let aborted = |reason| {
            let requests = progress.abort_requests().iter();
            let requests =
                requests.map(|(&server, why)| AbortRequest { server, reason: why.clone() });
            Outcome::Aborted { reason, requests: requests.collect() }
        };
        let outcome = match (progress.ending(), progress.mix()) {
            (Some(Ending::Published), Some(mix)) => {
                let of = |track| TrackResult::of(mix, track, assumed_known, &mut read);
                let mut results = mix.published_tracks().map(of);
                let Some(TrackResult { tally, anonymity }) = results.next().transpose()? else {
                    return Ok(None);
                };
                let comments = results.next().transpose()?;
                let tracks = mix.published_tracks().map(MixTrack::name).collect();
                Outcome::Published { tracks, tally, anonymity, comments }
            }
            (Some(Ending::TooFewInputs), _) => aborted(AbortReason::TooFewInputs),
            (Some(Ending::Requested(_)), _) => aborted(AbortReason::Requested),
            _ => return Ok(None),
        };
        let (round, inputs) = (progress.round().id(), progress.inputs());
        Ok(Some(Self {
            round,
            inputs,
            declarations: outcome.declarations(progress),
            outcome,
            blamed: Blame::all(progress.blamed()),
            extensions: progress.extensions().iter().map(Extended::from).collect(),
            changes: progress.credentials().changes(),
            remixes: RemixReport::all(progress),
        }))
    }

    /// The file's bytes. They are not indented: a ranked question can list a million rankings.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = serde_json::to_vec(self).expect("a result has only string keys");
        bytes.push(b'\n');
        bytes
    }
}

impl TrackResult {
    fn of<B: AsRef<[u8]>, E>(
        mix: &Mix,
        track: &MixTrack,
        assumed_known: u32,
        mut read: impl FnMut(Blob) -> Result<B, E>,
    ) -> Result<Self, E> {
        let (form, layout) = (track.form(), track.layout());
        let mut tally = Tally::new(form);
        for (batch, plaintexts) in mix.outputs().filter(|&(batch, _)| layout.contains(batch)) {
            let stated = mix.tally(batch).map(|held| read(held.blob)).transpose()?;
            tally = tally.merge(match stated.and_then(|it| Tally::from_bytes(form, it.as_ref())) {
                Some(stated) => stated,
                None => Tally::of(form, read(plaintexts)?.as_ref()),
            });
        }
        let earlier = mix.decrypted_before(track);
        Ok(Self {
            tally,
            anonymity: anonymity::report(layout, &earlier, &mix.coin(), assumed_known),
        })
    }
}
