//! How much to ask for at a time, and how long an answer should take. Both are learned from the answers.
//!
//! Left alone, TCP fills the queues of a thin link. The board's votes then wait behind blobs, and some
//! connections starve others. So a node asks only for what its link carries in a few round trips.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parmix_protocol::{Blob, chain::NodeId};

use crate::tuning::download::{
    ALL_WINDOWS, ALL_WINDOWS_BESIDE_INTAKE, BURST_BYTES, BURST_MS, FIRST_OVERDUE_MS,
    LEAST_REQUEST_MS_BESIDE_INTAKE, OVERDUE_FLOOR_MS, OVERDUE_SLACK, RATE_SAMPLE_MS, REMEMBERED,
    REQUEST_BYTES, REQUEST_MS,
};

#[derive(Default)]
pub(super) struct Pace {
    /// Whether members are still voting.
    pub(super) is_beside_intake: bool,
    /// Whether a request has ever taken longer than a whole burst should.
    has_been_slow: bool,
    /// When the newest sample began. Pieces that come after a pause begin a new one.
    sample_ms: u64,
    /// The bytes that arrived in each recent sample, newest first.
    samples: VecDeque<u64>,
    /// How long recent requests took, newest first.
    durations_ms: VecDeque<u64>,
    /// For each peer, the shortest time from a request to a piece, which is about a round trip.
    quickest_ms: BTreeMap<NodeId, u64>,
}

impl Pace {
    /// Notes a piece that came `waited_ms` after it was asked for.
    pub(super) fn note_piece(&mut self, from: NodeId, bytes: u64, waited_ms: u64, now_ms: u64) {
        match self.samples.front_mut().filter(|_| now_ms < self.sample_ms + RATE_SAMPLE_MS) {
            Some(newest) => *newest += bytes,
            None => {
                self.sample_ms = now_ms;
                remember(&mut self.samples, bytes);
            }
        }
        let quickest_ms = self.quickest_ms.entry(from).or_insert(waited_ms);
        *quickest_ms = waited_ms.min(*quickest_ms);
    }

    pub(super) fn note_answered(&mut self, took_ms: u64) {
        remember(&mut self.durations_ms, took_ms);
        self.has_been_slow |= took_ms > BURST_MS;
    }

    /// The least size of a request, when these blobs are `wanted`. They may be named more than once.
    ///
    /// A meeting's batch is over before it has shown the link's rate, so it would come in many round trips at every step.
    pub(super) fn burst_request_bytes(&self, wanted: impl Iterator<Item = Blob>) -> u64 {
        let mut seen = BTreeSet::new();
        let mut distinct = wanted.filter(|&blob| seen.insert(blob));
        let left = distinct.try_fold(BURST_BYTES, |left, blob| left.checked_sub(blob.len));
        let is_burst = left.is_some() && !self.has_been_slow && !self.is_beside_intake;
        if is_burst { BURST_BYTES / ALL_WINDOWS } else { 0 }
    }

    /// The size of one request: what the link has lately carried in a third of a round trip.
    pub(super) fn request_bytes(&self) -> u64 {
        let round_trip_ms = median(self.quickest_ms.values().copied()).unwrap_or(0);
        let least_ms =
            if self.is_beside_intake { LEAST_REQUEST_MS_BESIDE_INTAKE } else { REQUEST_MS.0 };
        let request_ms = (round_trip_ms / 3).clamp(least_ms, REQUEST_MS.1);
        // The highest samples are bursts, so the upper quartile is taken. The newest two count even if they are
        // higher, so that a fast link is found quickly.
        let mut sorted = Vec::from_iter(&self.samples);
        sorted.sort_unstable();
        let upper_quartile = sorted.get(sorted.len() * 3 / 4).copied();
        let sample = self.samples.iter().take(2).chain(upper_quartile).max().unwrap_or(&0);
        let bytes = sample * request_ms / RATE_SAMPLE_MS;
        bytes.clamp(REQUEST_BYTES.0, REQUEST_BYTES.1)
    }

    /// How many requests all downloads may count on together.
    pub(super) fn all_windows(&self) -> u64 {
        if self.is_beside_intake { ALL_WINDOWS_BESIDE_INTAKE } else { ALL_WINDOWS }
    }

    /// The age at which a request is no longer counted on.
    pub(super) fn overdue_ms(&self) -> u64 {
        median(self.durations_ms.iter().copied())
            .map_or(FIRST_OVERDUE_MS, |usual_ms| OVERDUE_FLOOR_MS + OVERDUE_SLACK * usual_ms)
    }
}

fn remember(recent: &mut VecDeque<u64>, newest: u64) {
    recent.truncate(REMEMBERED - 1);
    recent.push_front(newest);
}

fn median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
