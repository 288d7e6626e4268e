//! Reading a record: its inputs, its outputs and its result.

use std::{path::Path, sync::Arc};

use parmix_crypto::{BatchId, Digest};
use parmix_protocol::{
    MixTrack, Progress, Round, State, Track,
    ballot::Ballot,
    chain::{Block, Extent},
    constituency::ConstituencyId,
    result::RoundResult,
};
use rayon::prelude::*;
use serde::Serialize;

use crate::{
    Error, Flaw,
    folder::Folder,
    replay::{Replay, require_ending},
};

/// The record of a round that has ended, or of its answers alone.
pub struct Record {
    pub(crate) folder: Folder,
    pub(crate) state: State,
}

/// An input of the sealed board.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Input {
    /// The plain hash of the submission, as the record holds it.
    pub submission: Digest,
    /// Where the coin put it, unless the round was aborted before the coin.
    pub batch: Option<BatchId>,
    /// Where the coin put its local answers, if they are mixed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub local_batch: Option<BatchId>,
    /// With comments apart, where the coin put its comment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub comment_batch: Option<BatchId>,
}

/// A decrypted output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Output {
    /// The batch that it came out in.
    pub batch: BatchId,
    /// The kind of that batch's track. An output has only its own track's [part](Ballot::part) of a ballot.
    pub track: Track,
    /// The track's constituencies, if the manifest lists any.
    pub constituencies: Arc<[ConstituencyId]>,
    /// What it says, or `None` if it is spoiled.
    pub ballot: Option<Ballot>,
}

impl Input {
    /// The batch in which it entered its track of this kind.
    pub fn batch_in(&self, track: Track) -> Option<BatchId> {
        match track {
            Track::Ballots | Track::Answers => self.batch,
            Track::Local => self.local_batch,
            Track::Comments => self.comment_batch,
        }
    }

    /// The inputs of a board, in its order.
    pub fn all(state: &State) -> Result<Vec<Self>, Error> {
        let mut inputs = Vec::new();
        for number in 0..state.progress().inputs() {
            let submission = state.inputs().digest(number)?;
            inputs.push(Input { submission, batch: None, local_batch: None, comment_batch: None });
        }
        let Some(mix) = state.progress().sealed_mix() else { return Ok(inputs) };
        for track in mix.tracks() {
            for batch in track.layout().first_phase() {
                for &number in state.inputs().assigned(track, batch)? {
                    let Some(input) = inputs.get_mut(number as usize) else { continue };
                    match track.name() {
                        Track::Ballots | Track::Answers => input.batch = Some(batch),
                        Track::Local => input.local_batch = Some(batch),
                        Track::Comments => input.comment_batch = Some(batch),
                    }
                }
            }
        }
        Ok(inputs)
    }
}

impl Record {
    /// Reads the manifest and the board, and checks that a quorum certified the board.
    ///
    /// This checks no proof. [`verify`](crate::verify) does.
    pub fn open(dir: &Path) -> Result<Self, Error> {
        let folder = Folder::new(dir)?;
        let round = Arc::new(folder.round()?);
        let mut state = folder.new_state(&round)?.record_from(u64::MAX);
        state.replay(folder.board(&round)?)?;
        state.end_with_answers();
        require_ending(&state)?;
        Ok(Self { folder, state })
    }

    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        self.progress().round()
    }

    /// What the board decided: the ending, the blame, and every offer.
    pub fn progress(&self) -> &Progress {
        self.state.progress()
    }

    /// How much of each submission it holds. A short record is of the answers alone.
    pub fn extent(&self) -> Extent {
        self.state.extent()
    }

    /// The board's blocks, read again from the folder.
    pub fn blocks(&self) -> Result<impl Iterator<Item = Result<Block, Error>>, Error> {
        self.folder.board(self.round())
    }

    /// The inputs, in board order.
    pub fn inputs(&self) -> Result<Vec<Input>, Error> {
        Input::all(&self.state)
    }

    /// The outputs in order, in pieces that take little memory. No piece spans two batches. An aborted round has none.
    pub fn outputs(&self) -> impl Iterator<Item = Result<Vec<Output>, Error>> {
        let mix = self.progress().mix().into_iter();
        let blobs = mix
            .flat_map(|mix| mix.outputs().map(|(batch, blob)| (mix.track_of(batch), batch, blob)));
        blobs.flat_map(move |(track, batch, blob)| {
            let plaintexts = self.folder.blob(blob).and_then(|packed| {
                track.unpack(batch, &packed).ok_or_else(|| Flaw::Blob(blob.digest).into())
            });
            let (pieces, error) = match plaintexts {
                Ok(plaintexts) => (Some(outputs_in(track, batch, plaintexts)), None),
                Err(error) => (None, Some(Err(error))),
            };
            pieces.into_iter().flatten().map(Ok).chain(error)
        })
    }

    /// The result that follows from the board and the outputs. `result.json` is not consulted.
    pub fn result(&self) -> Result<RoundResult, Error> {
        let result = RoundResult::of(self.progress(), |blob| self.folder.blob(blob))?;
        Ok(result.ok_or(Flaw::Unfinished(self.state.height()))?)
    }
}

/// Decodes one batch, a piece at a time.
fn outputs_in(
    track: &MixTrack,
    batch: BatchId,
    plaintexts: Vec<u8>,
) -> impl Iterator<Item = Vec<Output>> {
    const PARTS_IN_A_PIECE: usize = 16;
    let constituencies = Arc::<[_]>::from(track.listed_constituencies());
    let (form, track) = (track.form(), track.name());
    let part_len = form.rows_at_once() * form.row_len();
    (0..plaintexts.len()).step_by(PARTS_IN_A_PIECE * part_len).map(move |start| {
        let parts = plaintexts.split_at(start).1.par_chunks(part_len).take(PARTS_IN_A_PIECE);
        let output =
            |ballot| Output { batch, track, constituencies: constituencies.clone(), ballot };
        parts.flat_map_iter(|rows| form.decode_rows(rows)).map(output).collect()
    })
}
