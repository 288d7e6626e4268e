//! How large a record will be.

use parmix_crypto::ciphertext_len;
use parmix_protocol::{Roll, Round, Submission, Track, chain::Extent};

/// The sizes of a record's parts, in bytes. They leave out what does not grow with the turnout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// The whole record, if every comment is as long as it may be.
    pub record: u64,
    /// About the most that a verifier has on its disk at once, if it keeps no record.
    pub scratch: u64,
    /// What a verifier needs beside a record that it keeps, for its index of the inputs.
    pub index: u64,
}

impl Size {
    /// The most phases that a track of a round with so many inputs can have.
    pub fn phases(round: &Round, inputs: u32) -> usize {
        if inputs <= round.manifest().one_batch_rows { 1 } else { 2 }
    }

    /// For a round with so many inputs, or for the record of its answers alone.
    pub fn of(round: &Round, inputs: u32, answers_only: bool) -> Self {
        let steps = (Self::phases(round, inputs) * round.threshold()) as u64;
        let (form, inputs) = (&round.manifest().form, u64::from(inputs));
        let (roll, index) =
            (Roll::file_len(round), parmix_store::DiskInputs::disk_bytes(round, inputs as u32));
        let extent = if answers_only { round.answers_extent() } else { Extent::Whole };
        let mut size = Self {
            record: roll + inputs * (4 + Submission::len_in(round, extent) as u64),
            scratch: roll + index,
            index,
        };
        for &track in form.tracks() {
            if answers_only && track == Track::Comments {
                continue;
            }
            let width = form.columns(track).len();
            let layer = inputs * ciphertext_len(width) as u64;
            let proofs =
                round.manifest().shuffle_argument().proof_len(inputs as usize, width) as u64;
            size.record += steps * (layer + proofs) + inputs * form.packed_len(track) as u64;
            // One layer waits for the next step, and about as much again is being checked.
            size.scratch += 2 * layer;
        }
        size
    }
}
