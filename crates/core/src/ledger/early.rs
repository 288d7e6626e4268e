//! Ballots under codes that this server's board does not have yet.
//!
//! Nobody can tell whether one is authentic, so it is no trouble in itself. It is kept until it can be checked, and
//! then holds up the word like any other (spec: The word, rule 3).

use parmix_protocol::{Progress, Submission};

use super::{Admission, Ledger, Retry, changes::change_count};
use crate::closing::Trouble;

/// Each tick looks at all of them.
const MAX_KEPT: usize = 1024;

#[derive(Default)]
pub(super) struct EarlyBallots {
    /// Each with the time at which it arrived.
    kept: Vec<(Submission, u64)>,
    /// When the latest arrived that found no room, and the fewest changes that the board had for any of those.
    dropped: Option<(u64, u64)>,
}

impl EarlyBallots {
    /// Whether `board` has a code that one of them may be under.
    pub(super) fn are_due(&self, board: &Progress) -> bool {
        self.dropped.is_some_and(|(_, changes)| changes < change_count(board))
            || self.kept.iter().any(|(ballot, _)| !board.credentials().is_early(ballot))
    }
}

impl Ledger {
    /// Answers a ballot under a code that `board` lacks. Only those of the first half matter to the word.
    pub(super) fn keep_early(
        &self,
        ballot: &Submission,
        board: &Progress,
        arrived_ms: u64,
    ) -> Admission {
        let mut intake = self.intake.lock();
        if (intake.closing.period().close_ms..intake.closing.middle_ms()).contains(&arrived_ms) {
            let early = &mut intake.early;
            if early.kept.len() < MAX_KEPT {
                early.kept.push((ballot.clone(), arrived_ms));
            } else {
                let before = early.dropped.map_or(u64::MAX, |(_, changes)| changes);
                early.dropped = Some((arrived_ms, before.min(change_count(board))));
            }
        }
        Admission::Retry(Retry::Early)
    }

    /// Takes in those that can now be checked, as of their arrival.
    pub(super) fn admit_early(&self) {
        let (board, mut intake) = (self.snapshot().progress, self.intake.lock());
        let is_outdated = |&mut (_, changes): &mut _| changes < change_count(&board);
        if let Some((at_ms, _)) = intake.early.dropped.take_if(is_outdated) {
            intake.closing.note_trouble(Trouble::Busy, at_ms, at_ms);
        }
        let is_due = |(ballot, _): &mut _| !board.credentials().is_early(ballot);
        let due = Vec::from_iter(intake.early.kept.extract_if(.., is_due));
        drop(intake);
        for (ballot, arrived_ms) in due {
            self.admit(&ballot, arrived_ms);
        }
    }
}
