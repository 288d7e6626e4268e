//! What a played round leaves behind, and what the state machine makes of it.

use bytes::Bytes;
use parmix_protocol::{
    Entry, Invalid, Receipt, State, anonymity,
    chain::Finality,
    outcome::Declaration,
    result::{AbortReason, AbortRequest, Outcome, RoundResult, TrackResult},
    result::{Blame, electorate},
    tally::Tally,
};
use parmix_record::folder;

use super::Play;
use crate::Files;

impl Play {
    /// The result as the play works it out: published if any batch has an output.
    pub fn result(&self) -> RoundResult {
        let (plan, inputs) = (self.parties.plan, self.inputs.len() as u32);
        let published = self.mixing.iter().flat_map(|mixing| {
            mixing.tracks.values().filter_map(move |run| {
                let track = &run.track;
                let batches = track.layout().batch_ids().map(|it| &mixing.batches[&it]);
                let outputs: Vec<_> = batches.filter_map(|it| it.plaintexts.as_deref()).collect();
                let result = TrackResult {
                    tally: Tally::of(track.form(), &outputs.concat()),
                    anonymity: anonymity::report(
                        track.layout(),
                        &run.decrypted_before,
                        &mixing.coin,
                        plan.assumed_known,
                    ),
                };
                (!outputs.is_empty()).then_some((track.name(), result))
            })
        });
        let (tracks, results): (Vec<_>, Vec<_>) = published.unzip();
        let outcome = match results.first().cloned() {
            Some(TrackResult { tally, anonymity }) => {
                Outcome::Published { tracks, tally, anonymity, comments: results.get(1).cloned() }
            }
            _ => {
                let too_few = self.seal.is_some() && inputs < plan.min_inputs;
                let requests = self.abort_requests.clone().into_iter();
                Outcome::Aborted {
                    reason: if too_few {
                        AbortReason::TooFewInputs
                    } else {
                        AbortReason::Requested
                    },
                    requests: requests
                        .map(|(server, reason)| AbortRequest { server, reason })
                        .collect(),
                }
            }
        };
        let manifest = self.round().manifest();
        let entitled = electorate(manifest.members, self.changes.as_ref()).into();
        let declarations = match &outcome {
            Outcome::Published { tally, .. } => {
                Declaration::all(None, &manifest.form.questions, tally, entitled)
            }
            Outcome::Aborted { .. } => Vec::new(),
        };
        RoundResult {
            declarations,
            round: self.round().id(),
            inputs,
            outcome,
            blamed: Blame::all(&self.blamed),
            extensions: self.extensions.iter().map(Into::into).collect(),
            changes: self.changes.clone(),
            remixes: self.remixes.clone(),
        }
    }

    /// The proof that the last block is final.
    pub fn finality(&self) -> Finality {
        self.parties.certify(self.blocks.last().unwrap().header())
    }

    /// The record of the round as it stands.
    pub fn files(&self) -> Files {
        let blobs =
            self.blobs.iter().map(|(&digest, blob)| (folder::blob_name(digest), blob.clone()));
        Files(blobs.collect())
            .with(folder::MANIFEST, self.round().manifest().to_bytes())
            .with(folder::ROLL, self.parties.roll.to_bytes().unwrap())
            .with(folder::RESULT, self.result().to_bytes())
            .with_board(&self.blocks, &self.finality())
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
