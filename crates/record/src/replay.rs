//! Runs the state machine over a record's board.

use std::{borrow::Borrow, ops::ControlFlow};

use parmix_protocol::{
    BadBlock, Entry, Place, Progress, State,
    chain::{Block, ChainError},
};

use crate::{Error, Flaw, Signer};

/// Entries are checked in *stretches* of consecutive blocks. This many entries keep every core busy while the
/// next stretch is read.
const STRETCH_ENTRIES: usize = 1 << 15;
/// A stretch pins the memory of its blocks, so it is limited in bytes as well.
const STRETCH_BYTES: usize = 32 << 20;

/// Consecutive entries that the state machine took, on the assumption that they are authentic.
#[derive(Clone, Default)]
pub(crate) struct Stretch {
    pub entries: Vec<(Place, Entry)>,
    /// The state after its last block, which has every key that its entries need.
    pub after: Option<Progress>,
    /// The last block of the stretch, or 0.
    pub height: u64,
}

/// What takes a board's blocks in order: a [`State`], which takes the entries to be authentic, or a
/// [`Verifier`](crate::Verifier), which checks that too.
pub trait Replay {
    /// Applies the next blocks. A block after the end of the record is [`Flaw::Overlong`], and changes nothing.
    fn replay(
        &mut self,
        blocks: impl Iterator<Item = Result<impl Borrow<Block>, Error>> + Send,
    ) -> Result<(), Error>;

    /// What the blocks so far have decided.
    fn state(&self) -> &State;

    /// Consumes the replay, and returns its state.
    fn into_state(self) -> State;
}

impl Replay for State {
    fn replay(
        &mut self,
        blocks: impl Iterator<Item = Result<impl Borrow<Block>, Error>> + Send,
    ) -> Result<(), Error> {
        replay(self, blocks, |_| Ok(()))
    }

    fn state(&self) -> &State {
        self
    }

    fn into_state(self) -> State {
        self
    }
}

/// Applies `blocks`. `inspect` sees every entry in order, while later ones are being applied; its errors
/// come first, because they are about earlier entries.
pub(crate) fn replay(
    state: &mut State,
    mut blocks: impl Iterator<Item = Result<impl Borrow<Block>, Error>> + Send,
    mut inspect: impl FnMut(&Stretch) -> Result<(), Error> + Send,
) -> Result<(), Error> {
    let mut stretch = Stretch::default();
    let mut applied = apply_stretch(&mut blocks, state, &mut stretch);
    while matches!(applied, Ok(ControlFlow::Continue(()))) {
        let earlier = std::mem::take(&mut stretch);
        let inspected;
        (applied, inspected) =
            rayon::join(|| apply_stretch(&mut blocks, state, &mut stretch), || inspect(&earlier));
        inspected?;
    }
    inspect(&stretch)?;
    applied.map(drop)
}

/// Fails unless the round has ended, in the last block.
pub(crate) fn require_ending(state: &State) -> Result<(), Flaw> {
    match state.progress().end_height() {
        None => Err(Flaw::Unfinished(state.height())),
        Some(end) if end < state.height() => Err(Flaw::Overlong(end)),
        Some(_) => Ok(()),
    }
}

fn apply_stretch(
    blocks: &mut impl Iterator<Item = Result<impl Borrow<Block>, Error>>,
    state: &mut State,
    stretch: &mut Stretch,
) -> Result<ControlFlow<()>, Error> {
    let mut bytes = 0;
    while stretch.entries.len() < STRETCH_ENTRIES && bytes < STRETCH_BYTES {
        let Some(block) = blocks.next().transpose()? else { return Ok(ControlFlow::Break(())) };
        let block = block.borrow();
        let height = block.header().height;
        let places = (0..).map(|index| Place { height, index });
        stretch.entries.extend(places.zip(apply(state, block)?));
        stretch.after = Some(state.progress().clone());
        stretch.height = height;
        bytes += block.encoded_len();
    }
    Ok(ControlFlow::Continue(()))
}

/// Applies the next block of a record.
fn apply(state: &mut State, block: &Block) -> Result<Vec<Entry>, Error> {
    if let Some(end) = state.record_end() {
        return Err(Flaw::Overlong(end).into());
    }
    state.apply(block).map_err(|bad| match bad {
        BadBlock::OutOfOrder { height, .. } => {
            Flaw::Uncertified { height, why: ChainError::BrokenChain(height) }.into()
        }
        BadBlock::Entry { height, index, signer, why } => {
            let place = Place { height, index: index as u32 };
            Flaw::Entry { place, signer: signer.map(Signer::Server), why }.into()
        }
        BadBlock::Store(error) => error.into(),
    })
}
