//! `result.json`: what a round came to. Nothing in it is signed, because all of it follows from the
//! board and the outputs.

use std::collections::BTreeSet;

use parmix_crypto::{Digest, RoundId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Blamed, Blob, Changes, Ending, Evidence, Extension, Mix, MixTrack, Progress, Remixed,
    Task, Track,
    anonymity::Scenario,
    ballot::Form,
    constituency::ConstituencyId,
    is_zero,
    manifest::Manifest,
    outcome::{Candidate, Declaration, Returns},
    partition::is_short,
    tally::Tally,
    weighting::Bloc,
};

/// The content of `result.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RoundResult {
    /// The round.
    pub round: RoundId,
    /// The submissions that the board admitted.
    pub inputs: u32,
    /// Those of them that the holders of proxies cast.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub by_proxy: u32,
    /// How many were entitled to vote, if the round has its own electorate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub electorate: Option<u32>,
    /// The turnout of each constituency, if the manifest lists any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<ConstituencyReport>,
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

/// The turnout of one constituency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ConstituencyReport {
    /// Its members on the roll, with those added and without those who are revoked or no electors.
    pub electorate: u32,
    /// Its submissions that the board admitted.
    pub inputs: u32,
    /// Those of them that members cast from late slots, which do not count towards its `min_inputs`.
    pub late_inputs: u32,
    /// Whether it has fewer than its `min_inputs`.
    pub short: bool,
}

impl ConstituencyReport {
    /// One for each constituency that the manifest lists, as the board stands.
    pub fn all(progress: &Progress) -> Vec<Self> {
        let round = progress.round();
        let (all, listed) = (round.constituencies(), round.manifest().form.constituencies.len());
        let mut reports = Vec::new();
        for ((id, constituency), &turnout) in all.iter().zip(progress.turnout()).take(listed) {
            let slots = [all.slots(id), all.late_slots(id)];
            reports.push(Self {
                electorate: progress.credentials().electorate_in(&slots).entitled,
                inputs: turnout.inputs,
                late_inputs: turnout.late_inputs,
                short: is_short(constituency, turnout),
            });
        }
        reports
    }
}

/// A remix, without its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RemixReport {
    /// The kind of the track that was mixed again.
    pub track: Track,
    /// Its constituencies, if the manifest lists any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<ConstituencyId>,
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
            constituencies: replaced.track().listed_constituencies(),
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
    /// The track's kind.
    pub track: Track,
    /// Its constituencies, if the manifest lists any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<ConstituencyId>,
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
            let layout = earlier.track().layout();
            let latest = mix.attempts().find(|it| it.track().layout().has_track_of(layout));
            if let Some(((first, signers), (last, later_signers))) =
                total(earlier).zip(latest.and_then(total))
                && first != last
            {
                let (track, attempt) = (layout.track(), layout.attempt());
                let constituencies = earlier.track().listed_constituencies();
                found.push(Self { track, constituencies, attempt, signers, later_signers });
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
    /// Every track was mixed and decrypted.
    Published {
        /// The kinds of track that this result covers. The answers have a result before the comments are decrypted.
        tracks: Vec<Track>,
        /// The round's one coin, which no remix changes. The lot of a ranked count takes it in.
        coin: Digest,
        /// The counts of the common questions, over all constituencies.
        tally: Tally,
        /// The [`crate::anonymity::report`] of their track. If they have several, it is that of the smallest.
        anonymity: Vec<Scenario>,
        /// The same for the comments, if they are apart and this result covers them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        comments: Option<TrackResult>,
        /// Every track of questions, if the manifest lists constituencies: the common ones, then the local ones.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        by_track: Vec<TrackReport>,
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
    /// The counts of the common questions, or else of a constituency's own. What was aborted has none.
    pub fn tally_of(&self, constituency: Option<ConstituencyId>) -> Option<&Tally> {
        let Self::Published { tally, by_track, .. } = self else { return None };
        let Some(id) = constituency else { return Some(tally) };
        by_track.iter().find(|it| it.track == Track::Local && it.constituencies == [id])?.tally()
    }

    /// A copy whose size does not grow with the turnout.
    #[must_use]
    pub fn without_rankings(&self) -> Self {
        let Self::Published { tracks, coin, tally, anonymity, comments, by_track } = self else {
            return self.clone();
        };
        let (tracks, anonymity, comments) = (tracks.clone(), anonymity.clone(), comments.clone());
        let by_track = by_track.iter().map(TrackReport::without_rankings).collect();
        let tally = tally.without_rankings();
        Self::Published { tracks, coin: *coin, tally, anonymity, comments, by_track }
    }

    fn published<B: AsRef<[u8]>, E>(
        progress: &Progress,
        mix: &Mix,
        mut read: impl FnMut(Blob) -> Result<B, E>,
    ) -> Result<Self, E> {
        let form = &progress.round().manifest().form;
        let (mut common, mut smallest) = (Vec::new(), None);
        let (mut comments, mut by_track) = (None, Vec::new());
        for track in mix.published_tracks() {
            let TrackResult { tally, anonymity } = TrackResult::of(mix, track, &mut read)?;
            let inputs = track.layout().inputs();
            if track.name() == Track::Comments {
                comments = Some(TrackResult { tally, anonymity });
                continue;
            }
            if track.name().is_common() && smallest.as_ref().is_none_or(|&(it, _)| inputs < it) {
                smallest = Some((inputs, anonymity.clone()));
            }
            if !form.constituencies.is_empty() {
                let outcome = TrackOutcome::Published { tally: tally.clone(), anonymity };
                let constituencies = track.constituencies().to_vec();
                by_track.push(TrackReport { track: track.name(), constituencies, inputs, outcome });
            }
            if track.name().is_common() {
                common.push(tally);
            }
        }
        by_track.extend(TrackReport::aborted(progress));
        by_track.sort_by_key(|it| (it.track, it.constituencies.first().copied()));

        let mut tracks = Vec::from_iter(mix.published_tracks().map(MixTrack::name));
        tracks.dedup();
        let anonymity = smallest.map(|(_, anonymity)| anonymity).unwrap_or_default();
        Ok(Self::Published {
            tracks,
            coin: mix.coin(),
            tally: Tally::sum(form, common),
            anonymity,
            comments,
            by_track,
        })
    }
}

impl TrackReport {
    /// The local questions of each short constituency that has any.
    fn aborted(progress: &Progress) -> Vec<Self> {
        let mut reports = Vec::new();
        for ((id, constituency), &turnout) in
            progress.round().constituencies().iter().zip(progress.turnout())
        {
            if !constituency.questions.is_empty() && is_short(constituency, turnout) {
                reports.push(Self {
                    track: Track::Local,
                    constituencies: vec![id],
                    inputs: turnout.inputs,
                    outcome: TrackOutcome::Aborted { reason: AbortReason::TooFewInputs },
                });
            }
        }
        reports
    }

    /// Its counts, unless it was aborted.
    pub fn tally(&self) -> Option<&Tally> {
        match &self.outcome {
            TrackOutcome::Published { tally, .. } => Some(tally),
            TrackOutcome::Aborted { .. } => None,
        }
    }

    fn without_rankings(&self) -> Self {
        let TrackOutcome::Published { tally, anonymity } = &self.outcome else {
            return self.clone();
        };
        let (tally, anonymity) = (tally.without_rankings(), anonymity.clone());
        let outcome = TrackOutcome::Published { tally, anonymity };
        Self { outcome, constituencies: self.constituencies.clone(), ..*self }
    }
}

/// What one track came to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TrackResult {
    /// The counts of its outputs.
    pub tally: Tally,
    /// See [`crate::anonymity::report`].
    pub anonymity: Vec<Scenario>,
}

/// One track of questions, in a round with constituencies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TrackReport {
    /// Its kind.
    pub track: Track,
    /// Whose inputs it holds, in ascending order.
    pub constituencies: Vec<ConstituencyId>,
    /// How many those are.
    pub inputs: u32,
    /// What became of them.
    #[serde(flatten)]
    pub outcome: TrackOutcome,
}

/// What became of one track.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "outcome", rename_all = "kebab-case")]
pub enum TrackOutcome {
    /// It was mixed and decrypted.
    Published {
        /// The counts of its outputs.
        tally: Tally,
        /// See [`crate::anonymity::report`].
        anonymity: Vec<Scenario>,
    },
    /// It holds the local answers of a short constituency, which are never decrypted.
    Aborted {
        /// Always too few inputs.
        reason: AbortReason,
    },
}

/// The rule by which a round, or a constituency's local questions, were aborted.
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

impl Progress {
    /// The electors who are marked as voting on paper, in one constituency or in all.
    pub fn on_paper_among(&self, constituency: Option<ConstituencyId>) -> u32 {
        let all = self.round().constituencies();
        let slots = match constituency {
            Some(id) => [all.slots(id), all.late_slots(id)],
            None => [0..u32::MAX, 0..0],
        };
        self.credentials().electorate_in(&slots).on_paper
    }
}

impl RoundResult {
    /// Whether anybody is marked as voting on paper, in its electorate or not.
    pub fn has_marks(&self) -> bool {
        self.changes.as_ref().is_some_and(|changes| changes.on_paper > 0)
    }

    /// The result of a round that has ended, or `None` if it has not.
    ///
    /// `read` is asked for each batch's tally. It is asked for plaintexts only where a tally cannot be
    /// decoded, which takes T+1 liars.
    pub fn of<B: AsRef<[u8]>, E>(
        progress: &Progress,
        mut read: impl FnMut(Blob) -> Result<B, E>,
    ) -> Result<Option<Self>, E> {
        let aborted = |reason| {
            let requests = progress.abort_requests().iter();
            let requests =
                requests.map(|(&server, why)| AbortRequest { server, reason: why.clone() });
            Outcome::Aborted { reason, requests: requests.collect() }
        };
        let outcome = match (progress.ending(), progress.mix()) {
            (Some(Ending::Published), Some(mix)) => Outcome::published(progress, mix, &mut read)?,
            (Some(Ending::TooFewInputs), _) => aborted(AbortReason::TooFewInputs),
            (Some(Ending::Requested(_)), _) => aborted(AbortReason::Requested),
            _ => return Ok(None),
        };
        let (round, inputs) = (progress.round().id(), progress.inputs());
        let result = Self {
            round,
            inputs,
            by_proxy: progress.turnout().iter().map(|it| it.by_proxy).sum(),
            electorate: progress.round().electors().map(|_| progress.credentials().entitled()),
            declarations: Vec::new(),
            constituencies: ConstituencyReport::all(progress),
            outcome,
            blamed: Blame::all(progress.blamed()),
            extensions: progress.extensions().iter().map(Extended::from).collect(),
            changes: progress.credentials().changes(),
            remixes: RemixReport::all(progress),
        };
        Ok(Some(result.declared(progress.round().manifest(), progress.withdrawn())))
    }

    /// This result, with the declarations that follow from the rest of it.
    #[must_use]
    pub fn declared(self, manifest: &Manifest, withdrawn: &BTreeSet<Candidate>) -> Self {
        let mut declarations = Vec::new();
        for (constituency, entitled) in self.electorates(manifest) {
            if let Some(tally) = self.outcome.tally_of(constituency) {
                let questions = manifest.form.questions_of(constituency);
                declarations.extend(Declaration::all(
                    constituency,
                    questions,
                    tally,
                    entitled.into(),
                    withdrawn,
                ));
            }
        }
        if let Some(weighting) = &manifest.form.weighting {
            let returns = self.returns(&manifest.form);
            for declaration in declarations.iter_mut().filter(|it| it.constituency.is_none()) {
                if let Some(question) = manifest.form.questions.get(declaration.question) {
                    declaration.weigh(question, weighting, &returns);
                }
            }
        }
        Self { declarations, ..self }
    }

    /// What each bloc answered to the common questions. There are none without a weighting.
    pub fn returns(&self, form: &Form) -> Vec<Returns> {
        let blocs = form.weighting.iter().flat_map(|weighting| &weighting.blocs);
        blocs.map(|bloc| self.returns_of(form, bloc)).collect()
    }

    fn returns_of(&self, form: &Form, bloc: &Bloc) -> Returns {
        let tracks = match &self.outcome {
            Outcome::Published { by_track, .. } => by_track.as_slice(),
            Outcome::Aborted { .. } => &[],
        };
        let is_own = |track: &&TrackReport| {
            let first = track.constituencies.first();
            track.track.is_common() && first.is_some_and(|id| bloc.constituencies.contains(id))
        };
        let tallies = tracks.iter().filter(is_own).filter_map(TrackReport::tally);
        let none = Tally::new(form).without_rankings();
        let reports =
            bloc.constituencies.iter().filter_map(|id| self.constituencies.get(id.index()));
        Returns {
            tally: tallies.map(Tally::without_rankings).fold(none, Tally::merge),
            electorate: reports.map(|report| u64::from(report.electorate)).sum(),
        }
    }

    /// How many were entitled to vote: the round's own electors, or the roll with those added and without those revoked.
    pub fn entitled(&self, manifest: &Manifest) -> u32 {
        let (added, revoked) = self.changes.as_ref().map_or((0, 0), |it| (it.added, it.revoked));
        self.electorate.unwrap_or(manifest.members.saturating_add(added).saturating_sub(revoked))
    }

    /// The options that withdrew from a common question, or from a constituency's own.
    pub fn withdrawn(&self, constituency: Option<ConstituencyId>, question: usize) -> &[u16] {
        let is_of_it =
            |it: &&Declaration| (it.constituency, it.question) == (constituency, question);
        self.declarations.iter().find(is_of_it).map_or(&[], |declared| &declared.withdrawn)
    }

    /// How many were entitled to answer the common questions, and then each constituency's own.
    pub fn electorates(&self, manifest: &Manifest) -> Vec<(Option<ConstituencyId>, u32)> {
        let mut all = vec![(None, self.entitled(manifest))];
        for (id, report) in (0..).zip(&self.constituencies) {
            all.push((Some(ConstituencyId(id)), report.electorate));
        }
        all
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
        mut read: impl FnMut(Blob) -> Result<B, E>,
    ) -> Result<Self, E> {
        let (form, layout) = (track.form(), track.layout());
        let mut parts = Vec::new();
        for batch in layout.batch_ids() {
            let Some(plaintexts) = mix.output(batch) else { continue };
            let stated = mix.tally(batch).map(|held| read(held.blob)).transpose()?;
            parts.push(match stated.and_then(|it| Tally::from_bytes(form, it.as_ref())) {
                Some(stated) => stated,
                // If these are malformed too, the check of the output reports it.
                None => Tally::of(
                    form,
                    &track.unpack(batch, read(plaintexts)?.as_ref()).unwrap_or_default(),
                ),
            });
        }
        Ok(Self { tally: Tally::sum(form, parts), anonymity: mix.anonymity(track) })
    }
}
