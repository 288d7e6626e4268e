//! What a round takes of a node's disk and link, worked out from its sizes. [`memory`](crate::memory) does the same for memory.

use parmix_crypto::{ciphertext_len, decrypt};
use parmix_protocol::{Roll, Round, Submission, chain::ENTRY_OVERHEAD, tally::Tally};
use parmix_record::Size;
use parmix_store::DiskInputs;

/// Ballots gather for a block for this long, or until there are so many.
const BLOCK: (u64, u64) = (100, 64);
/// What a block takes beside its entries: so much, and so much for each vote in its certificate.
const BLOCK_BYTES: (u64, u64) = (400, 66);

/// All figures are in bytes. A server's part is an equal one: a faster server is given more, and a slower one less.
#[derive(Clone, Copy, Debug, Default)]
pub struct Needs {
    /// What every node stores: the roll, the board, the inputs and the outputs.
    pub common: u64,
    /// The blobs that a server signs for, and their inputs.
    pub own_blobs: u64,
    /// The shuffles of the record.
    pub record_blobs: u64,
    /// What a node receives for the board.
    pub board_received: u64,
    /// What a server receives for phase one of the mix, and for the rest of it.
    pub mix_received: [u64; 2],
}

impl Needs {
    /// For so many inputs.
    pub fn of(round: &Round, inputs: u32) -> Self {
        let (manifest, rows) = (round.manifest(), inputs as usize);
        let (seats, servers) = (round.threshold() as u64, round.server_count() as u64);
        let phases = Size::phases(round, inputs) as u64;
        let block_bytes = BLOCK_BYTES.0 + BLOCK_BYTES.1 * round.committee().quorum() as u64;
        let board = (rows * (ENTRY_OVERHEAD + Submission::len(round))) as u64
            + blocks(round, inputs) * block_bytes;
        let mut needs = Self {
            common: Roll::file_len(round) + board + DiskInputs::disk_bytes(round, inputs),
            // A block names its ballots by their digests.
            board_received: board + 32 * u64::from(inputs),
            ..Self::default()
        };
        let tallies = Tally::limit(&manifest.form, rows) as u64;
        let mut outputs =
            tallies.min(4 * Tally::most_ranking_bytes(manifest) * batches(round, inputs));
        for &track in manifest.form.tracks() {
            let width = manifest.form.columns(track).len();
            let step = (rows * ciphertext_len(width)
                + manifest.shuffle_argument().proof_len(rows, width)) as u64;
            let share = decrypt::share_len(rows, width) as u64;
            outputs += (rows * manifest.form.packed_len(track)) as u64;
            needs.record_blobs += phases * seats * step;
            // Each member of a committee holds all its shuffles, and in phase two its input. One holds all its shares.
            let for_a_batch =
                seats * (phases * seats + phases - 1) * step + (2 * seats - 1) * share;
            needs.own_blobs += for_a_batch / servers;
            let [first, rest] = &mut needs.mix_received;
            *first += seats * (seats - 1) * step / servers;
            *rest += ((phases - 1) * seats * seats * step + (seats - 1) * share) / servers;
        }
        needs.common += outputs;
        let [first, rest] = needs.mix_received;
        // Some pieces come twice, and some steps are taken over.
        needs.mix_received = [first, rest + (seats - 1) * outputs / servers].map(with_slack);
        needs
    }

    /// What a node stores if it copies the whole record, with the room that it leaves free.
    pub fn with_record(self) -> u64 {
        self.common + with_slack(self.record_blobs).max(self.own_blobs)
    }
}

/// A quarter more. A node does not begin to copy a record with less free space than that.
pub fn with_slack(bytes: u64) -> u64 {
    bytes + bytes / 4
}

/// The most blocks that so many inputs take, if they come evenly.
pub fn blocks(round: &Round, inputs: u32) -> u64 {
    let (times, inputs) = (round.manifest().times, u64::from(inputs));
    let window_ms = times.latest_cutoff_ms.saturating_sub(times.open_ms);
    inputs.min(window_ms / BLOCK.0 + inputs / BLOCK.1)
}

fn batches(round: &Round, inputs: u32) -> u64 {
    round.manifest().batches_wanted(inputs, round.manifest().batches).into()
}
