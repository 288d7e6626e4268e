//! The early seal: how the inputs so far go through phase one before the cutoff, and whether that work is kept.
//!
//! An attacker can send its own inputs early and delay everybody else's, or the other way round. A sender with few
//! hidden companions in its first batch is then traced to a few output batches. So a coin holds some early inputs back as
//! cover for the late ones, and the real seal keeps the early work only if every batch of phase one has a
//! crowd, however the known inputs were timed. The rules are in spec 3.19.

use crate::manifest::{Manifest, most_batches};

/// At least one early input in so many is held back.
const HELD_BACK_DIVISOR: u128 = 16;
/// The cover alone is enough for so many late batches. With fewer, most servers would idle after the cutoff.
const LEAST_LATE_BATCHES: u128 = 4;
/// An early batch begins with so many times its crowd, since each late input lets the attacker know more early ones.
const EARLY_SLACK: u128 = 2;

/// What an early seal fixes for each track that it concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct EarlyPlan {
    /// The inputs at the early seal, E.
    pub inputs: u32,
    /// How many of them are held back, H.
    pub held_back: u32,
    /// The batches that the others go into.
    pub early_batches: u16,
    /// The batches of phase two. An early batch is dealt before the cutoff, so this cannot wait for the real seal.
    pub batches: u16,
}

impl EarlyPlan {
    /// The plan for so many inputs, unless they are too few to divide.
    pub fn new(manifest: &Manifest, inputs: u32, assumed_known: u32) -> Option<Self> {
        if inputs <= manifest.one_batch_rows {
            return None;
        }
        let slots = manifest.members + manifest.issuing.late_members;
        let room_for = inputs.saturating_add(inputs / 2).min(slots);
        let wanted = manifest.batches_wanted(room_for, manifest.batches);
        let batches = most_batches(inputs, assumed_known, wanted, manifest.min_cell);
        if batches == 1 {
            return None;
        }
        let (early, crowd) = (u128::from(inputs), crowd(manifest, batches));
        let hidden = early - known(inputs, assumed_known);
        let cover = (LEAST_LATE_BATCHES * crowd * early).div_ceil(hidden);
        let held_back = cover.max(early.div_ceil(HELD_BACK_DIVISOR));
        let rows = early.checked_sub(held_back)?;
        let most = rows * hidden / (EARLY_SLACK * crowd * early);
        let early_batches = batches_within(manifest, rows as u32, most)?;
        Some(Self { inputs, held_back: held_back as u32, early_batches, batches })
    }

    /// The rows of all early batches together.
    pub fn early_rows(self) -> u32 {
        self.inputs - self.held_back
    }

    /// The late batches, if a real seal of so many inputs keeps the early work.
    pub fn late_batches(self, manifest: &Manifest, inputs: u32, assumed_known: u32) -> Option<u16> {
        let (all, early) = (u128::from(inputs), u128::from(self.inputs));
        let (known, crowd) = (known(inputs, assumed_known), crowd(manifest, self.batches));
        // The hidden senders to expect in the early batches if the known inputs came first, and in the late batches if
        // they came last.
        let hidden_early = u128::from(self.early_rows()) * early.saturating_sub(known) / early;
        let hidden_cover =
            u128::from(self.held_back) * early.min(all.saturating_sub(known)) / early;
        let hidden_late = hidden_cover + (all - early).saturating_sub(known);
        if hidden_early / crowd < self.early_batches.into() {
            return None;
        }
        if self.batches < manifest.batches_wanted(inputs, 1) {
            return None;
        }
        batches_within(manifest, inputs - self.early_rows(), hidden_late / crowd)
    }
}

/// The inputs that an attacker may know: two fifths, whatever the manifest assumes.
fn known(inputs: u32, assumed_known: u32) -> u128 {
    (u128::from(inputs) * 2 / 5).max(assumed_known.into())
}

/// The hidden senders that a batch of phase one needs. With the default `min_cell` a sender then loses under 0.01 bit.
fn crowd(manifest: &Manifest, batches: u16) -> u128 {
    let cell = u128::from(manifest.min_cell);
    cell * (u128::from(batches) + cell.min(60))
}

/// The batches for `rows`, of which the crowd allows `most`. There are none if those would be too large for a server.
fn batches_within(manifest: &Manifest, rows: u32, most: u128) -> Option<u16> {
    let batches = most.min(manifest.batches_wanted(rows, manifest.batches).into()) as u16;
    (batches >= manifest.batches_wanted(rows, 1)).then_some(batches)
}
