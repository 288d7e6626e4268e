//! How a track's inputs are divided into batches, and dealt again between the two phases.
//!
//! Lay the batches end to end and number the rows from 0. As many rows of a batch go to batch `j`
//! as have a number that is `j` modulo the number of batches. That deals each batch evenly, and
//! gives each batch the same size in both phases.
//!
//! A layout is that of one attempt at one track. Tracks number their batches one after the other, and each
//! further attempt takes the same place in a further run of numbers. So a batch's number also names its track
//! and its attempt, whatever the order of the remixes.

use std::ops::Range;

use parmix_crypto::{BatchId, Digest, permutation};

use crate::{Track, constituency::ConstituencyId};

/// The sizes of one track's batches, and of the parts that they exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    inputs: u32,
    batches: u16,
    track: Track,
    /// The first of its constituencies, which tells it from the other tracks of its kind.
    constituency: ConstituencyId,
    attempt: u32,
    first: BatchId,
}

impl Layout {
    /// The most batches, up to `most`, at which each pair of batches still exchanges `min_cell`
    /// unknown messages on average. Small rounds get fewer, down to one.
    pub fn batches_for(inputs: u32, assumed_known: u32, most: u16, min_cell: u32) -> u16 {
        let cells = inputs.saturating_sub(assumed_known) / min_cell.max(1);
        u16::try_from(cells.isqrt()).unwrap_or(u16::MAX).min(most).max(1)
    }

    /// The layout of `inputs` in `batches`, which is at least one.
    pub fn new(inputs: u32, batches: u16) -> Self {
        Self {
            inputs,
            batches: batches.max(1),
            track: Track::Ballots,
            constituency: ConstituencyId(0),
            attempt: 0,
            first: BatchId(0),
        }
    }

    /// The same sizes, for the first attempt at a track with this kind, first constituency and first batch.
    #[must_use]
    pub fn of(self, track: Track, constituency: ConstituencyId, first: BatchId) -> Self {
        Self { track, constituency, attempt: 0, first, ..self }
    }

    /// The layout of a remix, in a round whose tracks have `all_batches` together. The numbers last for
    /// years of one remix after another.
    pub fn next_attempt(self, all_batches: u32) -> Option<Self> {
        self.numbers().end.checked_add(all_batches)?;
        Some(Self { attempt: self.attempt + 1, first: BatchId(self.first.0 + all_batches), ..self })
    }

    /// How many remixes of its track came before it.
    pub fn attempt(self) -> u32 {
        self.attempt
    }

    /// Its lowest batch number.
    pub fn first_batch(self) -> BatchId {
        self.first
    }

    /// The number after that of its last batch.
    pub fn end(self) -> BatchId {
        BatchId(self.numbers().end)
    }

    /// What sets this attempt at this track apart in each use of the coin.
    pub fn tag(self) -> Vec<u8> {
        let constituency = self.constituency.0.to_le_bytes();
        [&[self.track.tag()][..], &constituency, &self.attempt.to_le_bytes()].concat()
    }

    /// The first of its track's constituencies.
    pub fn constituency(self) -> ConstituencyId {
        self.constituency
    }

    /// Whether `other` is an attempt at the same track.
    pub fn has_track_of(self, other: Self) -> bool {
        (self.track, self.constituency) == (other.track, other.constituency)
    }

    /// Its track's kind.
    pub fn track(self) -> Track {
        self.track
    }

    /// The number of inputs in the track.
    pub fn inputs(self) -> u32 {
        self.inputs
    }

    /// The number of batches.
    pub fn batches(self) -> u16 {
        self.batches
    }

    /// Whether `batch` is one of this track's.
    pub fn contains(self, batch: BatchId) -> bool {
        self.numbers().contains(&batch.0)
    }

    /// A batch's place among those of its own track.
    pub fn position(self, batch: BatchId) -> usize {
        batch.index().saturating_sub(self.first.index()) % self.count()
    }

    /// Every batch of this track, in order.
    pub fn batch_ids(self) -> impl ExactSizeIterator<Item = BatchId> + Clone {
        self.numbers().map(BatchId)
    }

    /// The number of rows in `batch`, in either phase.
    pub fn size(self, batch: BatchId) -> usize {
        self.rows(batch).len()
    }

    /// The number of rows that go from batch `from` of phase one to batch `to` of phase two.
    pub fn dealt(self, from: BatchId, to: BatchId) -> usize {
        let going_there =
            |rows: usize| rows.saturating_sub(self.position(to)).div_ceil(self.count());
        let rows = self.rows(from);
        going_there(rows.end) - going_there(rows.start)
    }

    /// The inputs of each batch, by its [position](Self::position), as the coin orders them.
    /// The track's own inputs are numbered from 0, in board order.
    pub fn assign(self, coin: &Digest) -> Vec<Vec<u32>> {
        let seed = Digest::tagged("parmix v3 assignment", &[&coin.0, &self.tag()]);
        let mut order = permutation::from_seed(&seed, self.inputs as usize).into_iter();
        self.batch_ids().map(|batch| order.by_ref().take(self.size(batch)).collect()).collect()
    }

    fn numbers(self) -> Range<u32> {
        self.first.0..self.first.0 + u32::from(self.batches)
    }

    fn count(self) -> usize {
        self.batches.into()
    }

    fn rows(self, batch: BatchId) -> Range<usize> {
        let inputs = self.inputs as usize;
        let (least, longer) = (inputs / self.count(), inputs % self.count());
        let start = |batch: usize| (batch * least + batch.min(longer)).min(inputs);
        start(self.position(batch))..start(self.position(batch) + 1)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn spread(values: &[usize]) -> usize {
        values.iter().max().unwrap() - values.iter().min().unwrap()
    }

    #[test]
    fn small_rounds_use_fewer_batches() {
        let batches = |inputs, known| Layout::batches_for(inputs, known, 9, 100);
        assert_eq!([0, 399, 400, 8099, 8100, u32::MAX].map(|n| batches(n, 0)), [1, 1, 2, 8, 9, 9]);
        assert_eq!([7700, 7701, 9000].map(|known| batches(8100, known)), [2, 1, 1]);
    }

    #[test]
    fn another_coin_gives_another_assignment() {
        let layout = Layout::new(82, 9);
        assert_ne!(layout.assign(&Digest::of(b"heads")), layout.assign(&Digest::of(b"tails")));
    }

    fn track(kind: Track, constituency: u16, first_batch: u32) -> Layout {
        Layout::new(82, 9).of(kind, ConstituencyId(constituency), BatchId(first_batch))
    }

    #[test]
    fn each_track_has_batches_and_an_assignment_of_its_own() {
        let (answers, comments) = (track(Track::Answers, 0, 0), track(Track::Comments, 0, 9));
        assert!(answers.batch_ids().chain(comments.batch_ids()).eq((0..18).map(BatchId)));
        let coin = Digest::of(b"heads");
        assert_ne!(answers.assign(&coin), comments.assign(&coin));
        assert_ne!(answers.assign(&coin), track(Track::Answers, 1, 9).assign(&coin));
    }

    #[test]
    fn each_attempt_has_batches_and_an_assignment_of_its_own() {
        let first = [track(Track::Answers, 0, 0), track(Track::Comments, 0, 9)];
        let second = first.map(|it| it.next_attempt(18).unwrap());
        let numbers = first.into_iter().chain(second).flat_map(Layout::batch_ids);
        assert!(numbers.eq((0..36).map(BatchId)));
        let coin = Digest::of(b"heads");
        assert_ne!(first[0].assign(&coin), second[0].assign(&coin));
    }

    proptest! {
        #[test]
        fn batches_are_even_and_evenly_dealt(inputs in prop_oneof![0..200u32, any::<u32>()], batches in 1..20u16) {
            let layout = Layout::new(inputs, batches);
            let sizes: Vec<_> = layout.batch_ids().map(|batch| layout.size(batch)).collect();
            prop_assert_eq!(sizes.iter().sum::<usize>(), inputs as usize);
            prop_assert!(spread(&sizes) <= 1);
            for batch in layout.batch_ids() {
                let sent: Vec<_> = layout.batch_ids().map(|to| layout.dealt(batch, to)).collect();
                let received: usize = layout.batch_ids().map(|from| layout.dealt(from, batch)).sum();
                prop_assert!(spread(&sent) <= 1);
                prop_assert_eq!(sent.iter().sum::<usize>(), layout.size(batch));
                prop_assert_eq!(received, layout.size(batch));
            }
        }

        #[test]
        fn every_input_is_assigned_once(inputs in 0..300u32, batches in 1..20u16, coin: [u8; 32]) {
            let layout = Layout::new(inputs, batches);
            let assigned = layout.assign(&Digest(coin));
            prop_assert!(assigned.iter().map(Vec::len).eq(layout.batch_ids().map(|b| layout.size(b))));
            let mut all = assigned.concat();
            all.sort_unstable();
            prop_assert!(all.into_iter().eq(0..inputs));
        }
    }
}
