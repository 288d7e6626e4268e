//! Where some consecutive final blocks are stored.

use parmix_protocol::chain::Header;

use super::log::Place;

/// The final blocks between two checkpoints, or since the last. It has whole runs only.
#[derive(Default)]
pub(super) struct Span {
    /// The height before its first block.
    pub after: u64,
    /// Each block, and the proof of its run.
    pub finals: Vec<(Place, Place)>,
    /// In order, the headers of the blocks that are not the first of their runs.
    pub descendants: Vec<Header>,
}

impl Span {
    pub fn holds(&self, height: u64) -> bool {
        self.places(height).is_some()
    }

    pub fn places(&self, height: u64) -> Option<(Place, Place)> {
        self.finals.get(usize::try_from(height.checked_sub(self.after + 1)?).ok()?).copied()
    }

    /// The height at which the run ends that holds the block at `height`.
    pub fn end_of_run(&self, height: u64) -> Option<u64> {
        let (_, proof) = self.places(height)?;
        Some(self.after + self.finals.partition_point(|(_, other)| *other <= proof) as u64)
    }

    /// The headers that follow the block at `height` in its run.
    pub fn later_in_run(&self, height: u64) -> Option<Vec<Header>> {
        let [first, end] = [height, self.end_of_run(height)?]
            .map(|height| self.descendants.partition_point(|header| header.height <= height));
        self.descendants.get(first..end).map(Vec::from)
    }
}
