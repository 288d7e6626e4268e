//! What an audit will take, for the page to say before it starts.

use std::hint::black_box;

use parmix_crypto::{ciphertext_len, keygen};
use parmix_protocol::{Round, Track};
use parmix_record::Size;
use parmix_simd::Backend;
use serde::Serialize;

const SAMPLE_POINTS: usize = 512;
// The costs of an audit, where decoding one point costs 1. They were fitted to runs in Chromium.
const COST_OF_AN_INPUT: f64 = 18.0;
const COST_OF_A_ROW: f64 = 1.5;
const COST_OF_A_POINT: f64 = 3.5;
const INDEX_BYTES_AN_INPUT: u64 = 150;

/// The needs of one audit.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Estimate {
    /// The size of the record.
    pub bytes: u64,
    /// The arithmetic, as a multiple of [`sample_work`].
    pub samples: f64,
    /// The memory of the leading worker.
    pub lead_bytes: u64,
    /// The memory of each helper.
    pub helper_bytes: u64,
}

impl Estimate {
    /// For a round with so many inputs, or for its answers alone.
    pub fn of(round: &Round, inputs: u32, answers_only: bool) -> Self {
        let (form, count) = (&round.manifest().form, u64::from(inputs));
        // Each row is checked after every shuffle, and once more with its plaintext.
        let checks = (Size::phases(round, inputs) * round.threshold() + 1) as f64;
        let (mut cost, mut all_rows, mut widest_rows) = (COST_OF_AN_INPUT, 0, 0);
        for &track in form.tracks() {
            if answers_only && track == Track::Comments {
                continue;
            }
            let width = form.columns(track).len();
            cost += checks * (COST_OF_A_ROW + COST_OF_A_POINT * (width + 1) as f64) + width as f64;
            let rows = count * ciphertext_len(width) as u64;
            (all_rows, widest_rows) = (all_rows + rows, widest_rows.max(rows));
        }
        let roll = parmix_protocol::Roll::file_len(round);
        let deals = (round.server_count() * keygen::deal_len(round.setup())) as u64;
        let manifest = round.manifest();
        let batch = widest_rows / u64::from(manifest.batches_for(inputs, 0, manifest.batches));
        Self {
            bytes: Size::of(round, inputs, answers_only).record + deals,
            samples: f64::from(inputs) * cost / SAMPLE_POINTS as f64,
            lead_bytes: roll + count * INDEX_BYTES_AN_INPUT + all_rows + 2 * widest_rows,
            helper_bytes: roll.max(8 * batch),
        }
    }
}

/// A little arithmetic, which the page times to learn how quick this device is.
pub fn sample_work() {
    black_box(Backend::get().decode(black_box(&[[0; 32]; SAMPLE_POINTS])));
}
