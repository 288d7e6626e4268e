//! How a track's inputs are divided into batches, and dealt again between the two phases.
//!
//! Lay the batches end to end and number the rows from 0. As many rows of a batch go to batch `j`
//! as have a number that is `j` modulo the number of batches. That deals each batch evenly, and
//! gives each batch the same size in both phases.
//!
//! A layout is that of one attempt at one track. Tracks number their batches one after the other, and each
//! further attempt takes the same place in a further run of numbers. So a batch's number also names its track
//! and its attempt, whatever the order of the remixes.
//!
//! After an [early seal](crate::early), phase one has batches of its own: the early ones and then the late ones. Their
//! numbers come before all others. So every batch has one size, and goes through one phase or both.

use std::ops::Range;

use parmix_crypto::{BatchId, Digest, permutation};

use crate::{Track, constituency::ConstituencyId, early::EarlyPlan};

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
    /// Whether a lone batch goes through phase two as well, as it did in version 3.
    repeats_lone_batch: bool,
    split: Option<Split>,
}

/// The batches of phase one after an early seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Split {
    early_coin: Digest,
    /// The inputs at the early seal.
    sealed: u32,
    early: Run,
    /// Empty until the real seal.
    late: Run,
}

/// Batches with consecutive numbers, which share some rows evenly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Run {
    first: u32,
    batches: u16,
    /// The number of its first row, among those of its phase.
    first_row: u32,
    rows: u32,
}

impl Run {
    fn numbers(self) -> Range<u32> {
        self.first..self.first + u32::from(self.batches)
    }

    fn position(self, batch: BatchId) -> Option<usize> {
        self.numbers().contains(&batch.0).then(|| (batch.0 - self.first) as usize)
    }

    fn rows(self, batch: BatchId) -> Option<Range<usize>> {
        let (position, batches) = (self.position(batch)?, usize::from(self.batches));
        let (least, longer) = (self.rows as usize / batches, self.rows as usize % batches);
        let start = |at: usize| self.first_row as usize + at * least + at.min(longer);
        Some(start(position)..start(position + 1))
    }
}

impl Layout {
    /// The layout of `inputs` in `batches`, which is at least one.
    pub fn new(inputs: u32, batches: u16) -> Self {
        Self {
            inputs,
            batches: batches.max(1),
            track: Track::Ballots,
            constituency: ConstituencyId(0),
            attempt: 0,
            first: BatchId(0),
            repeats_lone_batch: false,
            split: None,
        }
    }

    /// The same in a round of this protocol version.
    #[must_use]
    pub fn in_version(self, version: u32) -> Self {
        Self { repeats_lone_batch: version == 3, ..self }
    }

    /// The early batches of a track of everybody's inputs. It has no others until the real seal.
    pub fn early(track: Track, plan: EarlyPlan, early_coin: Digest, first: BatchId) -> Self {
        let early = Run {
            first: first.0,
            batches: plan.early_batches,
            first_row: 0,
            rows: plan.early_rows(),
        };
        let split = Some(Split { early_coin, sealed: plan.inputs, early, late: Run::default() });
        Self { track, first, split, ..Self::new(plan.inputs, plan.batches) }
    }

    /// An early layout once the real seal has fixed its `inputs` and its `late` batches. [`Self::of`] numbers phase two.
    #[must_use]
    pub fn with_late(self, inputs: u32, late: Range<u32>) -> Self {
        let split = self.split.map(|split| {
            let (first_row, batches) = (split.early.rows, late.len() as u16);
            Split {
                late: Run { first: late.start, batches, first_row, rows: inputs - first_row },
                ..split
            }
        });
        Self { inputs, split, ..self }
    }

    /// Whether it has only its early batches so far.
    pub fn is_early(self) -> bool {
        self.split.is_some_and(|split| split.late.batches == 0)
    }

    /// The batches that the early coin filled, if any.
    pub fn early_batches(self) -> impl ExactSizeIterator<Item = BatchId> {
        self.split.map_or(0..0, |split| split.early.numbers()).map(BatchId)
    }

    /// The coin that names the inputs of `batch`, in a round with this `coin`.
    pub fn coin_of(self, batch: BatchId, coin: Digest) -> Digest {
        let early = self.split.filter(|split| split.early.position(batch).is_some());
        early.map_or(coin, |split| split.early_coin)
    }

    /// The steps that `batch` goes through, where a phase has `phase_steps`.
    pub fn steps(self, batch: BatchId, phase_steps: u16) -> Range<u16> {
        match (self.split, self.is_decrypted(batch)) {
            (Some(_), true) => phase_steps..2 * phase_steps,
            // With nothing to distribute, one honest shuffle hides everybody.
            (None, _) if self.batches > 1 || self.repeats_lone_batch => 0..2 * phase_steps,
            _ => 0..phase_steps,
        }
    }

    /// The same sizes, for the first attempt at a track with this kind, first constituency and first batch.
    #[must_use]
    pub fn of(self, track: Track, constituency: ConstituencyId, first: BatchId) -> Self {
        Self { track, constituency, attempt: 0, first, ..self }
    }

    /// The layout of a remix, in a round whose tracks have `all_batches` together. The numbers last for
    /// years of one remix after another. It keeps no early work.
    pub fn next_attempt(self, all_batches: u32) -> Option<Self> {
        self.numbers().end.checked_add(all_batches)?;
        Some(Self {
            attempt: self.attempt + 1,
            first: BatchId(self.first.0 + all_batches),
            split: None,
            ..self
        })
    }

    /// How many remixes of its track came before it.
    pub fn attempt(self) -> u32 {
        self.attempt
    }

    /// The batch that names it: the first that is decrypted, or until there is one, the first early batch.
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

    /// The number of batches that are decrypted, or will be.
    pub fn batches(self) -> u16 {
        self.batches
    }

    /// Whether `batch` is one of this track's, in either phase.
    pub fn contains(self, batch: BatchId) -> bool {
        self.runs().iter().any(|run| run.position(batch).is_some())
    }

    /// Whether `batch` is one of those that the inputs are assigned to.
    pub fn is_assigned(self, batch: BatchId) -> bool {
        self.contains(batch) && (self.split.is_none() || !self.is_decrypted(batch))
    }

    /// Whether `batch` is one of those that are decrypted.
    pub fn is_decrypted(self, batch: BatchId) -> bool {
        self.numbers().contains(&batch.0)
    }

    /// A batch's place among those of its phase.
    pub fn position(self, batch: BatchId) -> usize {
        let [early, late, last] = self.runs();
        let among_late = late.position(batch).map(|at| at + usize::from(early.batches));
        last.position(batch).or(early.position(batch)).or(among_late).unwrap_or(0)
    }

    /// The batches that are decrypted, in order.
    pub fn batch_ids(self) -> impl ExactSizeIterator<Item = BatchId> + Clone {
        self.numbers().map(BatchId)
    }

    /// The batches that the inputs are assigned to, in order.
    pub fn first_phase(self) -> impl Iterator<Item = BatchId> + Clone {
        self.all_batches().take(self.first_phase_len())
    }

    /// How many those are.
    pub fn first_phase_len(self) -> usize {
        self.split.map_or(self.batches, |split| split.early.batches + split.late.batches).into()
    }

    /// Every batch of either phase, in order.
    pub fn all_batches(self) -> impl Iterator<Item = BatchId> + Clone {
        self.runs().into_iter().flat_map(Run::numbers).map(BatchId)
    }

    /// The number of rows in `batch`.
    pub fn size(self, batch: BatchId) -> usize {
        self.rows(batch).len()
    }

    /// The number of rows that go from batch `from` of phase one to batch `to` of phase two.
    pub fn dealt(self, from: BatchId, to: BatchId) -> usize {
        self.dealt_at(self.rows(from), self.position(to))
    }

    /// The same for each batch of phase two, which need not have its number yet.
    pub fn parts(self, from: BatchId) -> impl Iterator<Item = usize> {
        let rows = self.rows(from);
        (0..self.batches.into()).map(move |position| self.dealt_at(rows.clone(), position))
    }

    /// The inputs of each batch of phase one, by its [position](Self::position), as the coins order them.
    /// The track's own inputs are numbered from 0, in board order.
    pub fn assign(self, coin: &Digest) -> Vec<Vec<u32>> {
        let seed = Digest::tagged("parmix v3 assignment", &[&coin.0, &self.tag()]);
        let mut order = self.order(&seed).into_iter();
        self.first_phase().map(|batch| order.by_ref().take(self.size(batch)).collect()).collect()
    }

    /// The input in each row of phase one.
    fn order(self, seed: &Digest) -> Vec<u32> {
        let Some(Split { early_coin, sealed, early, late }) = self.split else {
            return permutation::from_seed(seed, self.inputs as usize);
        };
        let early_seed =
            Digest::tagged("parmix v4 early assignment", &[&early_coin.0, &self.tag()]);
        let mut order = permutation::from_seed(&early_seed, sealed as usize);
        let mut waiting = order.split_off(early.rows as usize);
        waiting.extend(sealed..self.inputs);
        let late_order = permutation::from_seed(seed, late.rows as usize);
        order.extend(late_order.iter().filter_map(|&at| waiting.get(at as usize)));
        order
    }

    fn dealt_at(self, rows: Range<usize>, position: usize) -> usize {
        let going_there = |rows: usize| rows.saturating_sub(position).div_ceil(self.batches.into());
        going_there(rows.end) - going_there(rows.start)
    }

    /// The early batches, the late ones, and those that are decrypted.
    fn runs(self) -> [Run; 3] {
        let (early, late) = self.split.map(|split| (split.early, split.late)).unwrap_or_default();
        let batches = if self.is_early() { 0 } else { self.batches };
        [early, late, Run { first: self.first.0, batches, first_row: 0, rows: self.inputs }]
    }

    fn numbers(self) -> Range<u32> {
        let [.., decrypted] = self.runs();
        decrypted.numbers()
    }

    fn rows(self, batch: BatchId) -> Range<usize> {
        self.runs().iter().find_map(|run| run.rows(batch)).unwrap_or_default()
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
        let batches = |inputs, known| crate::manifest::most_batches(inputs, known, 9, 100);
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
