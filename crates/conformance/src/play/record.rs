//! What a played round leaves behind, and what the state machine makes of it.

use bytes::Bytes;
use parmix_protocol::{
    Entry, Invalid, Receipt, State, Track, anonymity,
    chain::{Extent, Finality},
    partition,
    result::{
        AbortReason, AbortRequest, Blame, ConstituencyReport, Outcome, RoundResult, TrackOutcome,
        TrackReport, TrackResult,
    },
    tally::Tally,
};
use parmix_record::folder;

use super::Play;
use crate::Files;

impl Play {
    /// The result as the play works it out: published if any batch has an output.
    pub fn result(&self) -> RoundResult {
        let outcome = self.published().unwrap_or_else(|| self.aborted());
        let result =
            RoundResult {
                declarations: Vec::new(),
                round: self.round().id(),
                inputs: self.inputs.len() as u32,
                by_proxy: self.turnout().iter().map(|it| it.by_proxy).sum(),
                electorate: self.round().manifest().electors.as_ref().map(|it| {
                    it.members.saturating_add_signed(self.electorate_changes.values().sum())
                }),
                constituencies: self.constituency_reports(),
                outcome,
                blamed: Blame::all(&self.blamed),
                extensions: self.extensions.iter().map(Into::into).collect(),
                changes: self.changes.clone(),
                remixes: self.remixes.clone(),
            };
        result.declared(self.round().manifest(), &self.withdrawn)
    }

    fn constituency_reports(&self) -> Vec<ConstituencyReport> {
        let mut reports = Vec::new();
        let entitled = self.round().manifest().entitled_by_constituency();
        let listed = &self.round().manifest().form.constituencies;
        for (position, (constituency, turnout)) in listed.iter().zip(self.turnout()).enumerate() {
            let change = self.electorate_changes.get(&position).copied().unwrap_or(0);
            reports.push(ConstituencyReport {
                electorate: entitled[position].saturating_add_signed(change),
                inputs: turnout.inputs,
                late_inputs: turnout.late_inputs,
                short: turnout.counted() < constituency.min_inputs,
            });
        }
        reports
    }

    fn published(&self) -> Option<Outcome> {
        let (mixing, form) = (self.mixing.as_ref()?, &self.round().manifest().form);
        let (mut tracks, mut by_track, mut common, mut comments) = (vec![], vec![], vec![], None);
        for run in mixing.tracks.values() {
            let (track, layout) = (&run.track, run.track.layout());
            let batches = layout.batch_ids().map(|it| &mixing.batches[&it]);
            let outputs: Vec<_> = batches.filter_map(|it| it.plaintexts.as_deref()).collect();
            if outputs.is_empty() {
                continue;
            }
            let tally = Tally::of(track.form(), &outputs.concat());
            let anonymity = anonymity::report(
                layout,
                &run.decrypted_before,
                &mixing.coin,
                track.assumed_known(),
            );
            tracks.push(track.name());
            if track.name() == Track::Comments {
                comments = Some(TrackResult { tally, anonymity });
                continue;
            }
            if track.name().is_common() {
                common.push((layout.inputs(), tally.clone(), anonymity.clone()));
            }
            by_track.push(TrackReport {
                track: track.name(),
                constituencies: track.constituencies().to_vec(),
                inputs: layout.inputs(),
                outcome: TrackOutcome::Published { tally, anonymity },
            });
        }
        for ((id, constituency), turnout) in
            self.round().constituencies().iter().zip(self.turnout())
        {
            let is_own = |it: &TrackReport| it.track == Track::Local && it.constituencies == [id];
            if !constituency.questions.is_empty() && !by_track.iter().any(is_own) {
                let outcome = TrackOutcome::Aborted { reason: AbortReason::TooFewInputs };
                let (constituencies, inputs) = (vec![id], turnout.inputs);
                by_track.push(TrackReport { track: Track::Local, constituencies, inputs, outcome });
            }
        }
        by_track.sort_by_key(|it| (it.track, it.constituencies[0]));
        by_track.retain(|_| !form.constituencies.is_empty());
        tracks.dedup();
        let anonymity = common.iter().min_by_key(|(inputs, ..)| *inputs)?.2.clone();
        let tally = common.into_iter().map(|(_, tally, _)| tally).reduce(Tally::merge)?;
        Some(Outcome::Published { tracks, coin: mixing.coin, tally, anonymity, comments, by_track })
    }

    fn aborted(&self) -> Outcome {
        let too_few =
            self.seal.is_some() && partition::tracks(self.round(), &self.turnout()).is_none();
        let requests = self.abort_requests.clone().into_iter();
        Outcome::Aborted {
            reason: if too_few { AbortReason::TooFewInputs } else { AbortReason::Requested },
            requests: requests.map(|(server, reason)| AbortRequest { server, reason }).collect(),
        }
    }

    /// The proof that the last block is final.
    pub fn finality(&self) -> Finality {
        self.parties.certify(self.blocks.last().unwrap().header())
    }

    /// The record of the round as it stands.
    pub fn files(&self) -> Files {
        let is_aborted = self.abort_requests.len() >= self.round().majority();
        let blobs = self
            .blobs
            .iter()
            .filter(|_| !is_aborted)
            .map(|(&digest, blob)| (folder::blob_name(digest), blob.clone()));
        let register = self
            .parties
            .register
            .iter()
            .map(|register| (folder::REGISTER.into(), register.file().to_bytes()));
        let series = self
            .parties
            .series
            .iter()
            .map(|series| (folder::SERIES.into(), series.file().to_bytes()));
        Files(blobs.chain(register).chain(series).collect())
            .with(folder::MANIFEST, self.round().manifest().to_bytes())
            .with(folder::ROLL, self.parties.roll.to_bytes().unwrap())
            .with(folder::RESULT, self.result().to_bytes())
            .with_board(&self.blocks, &self.finality())
    }

    /// The same with short blocks, as the answers' record has them.
    pub fn short_files(&self) -> Files {
        self.files_with(self.round().answers_extent())
    }

    /// The same with blocks of any extent.
    pub fn files_with(&self, extent: Extent) -> Files {
        let blocks = Vec::from_iter(self.blocks.iter().map(|block| block.shortened(extent)));
        self.files().with_board(&blocks, &self.finality())
    }

    /// The receipt for an entry on the board.
    pub fn receipt(&self, entry: &[u8]) -> Receipt {
        let found = self.blocks.iter().find_map(|block| {
            Some((block, block.entries().iter().position(|other| other == entry)? as u32))
        });
        let (block, index) = found.unwrap();
        Receipt::new(block, &block.tree(), index, self.parties.certify(block.header())).unwrap()
    }

    /// The state machine after the board so far, which must be valid.
    pub fn state(&self) -> State {
        let mut state = State::new(self.round().clone());
        self.blocks.iter().for_each(|block| drop(state.apply(block).unwrap()));
        state
    }

    /// What an honest voter would say of `entry` at the head of the next block.
    pub fn judge(&self, entry: Bytes) -> Result<(), Invalid> {
        let state = self.state();
        let entry = Entry::parse(self.round(), entry)?;
        entry.authenticate(&self.parties.roll, state.progress())?;
        let mut draft = state.draft();
        draft.begin_block(self.now_ms);
        draft.apply(&entry)
    }
}
