//! The tracks that servers work on side by side.
//!
//! All tracks of questions are one group, and their batches are scheduled as one set. So a round with 200
//! constituencies takes no more steps than one with none. The comments are the other group, and come second.
//! If they were begun before the cutoff, they go on in spare time meanwhile: their late batches are too few to keep all servers busy.

use parmix_crypto::BatchId;
use parmix_protocol::{Attempt, Mix, Task};

use crate::tuning::small::{MAX_POINTS, MIN_BATCHES, TRACKS_THAT_FILL_WAITS};

/// The questions' tracks, or the comments'.
#[derive(Clone, Copy)]
pub struct Group<'a> {
    mix: &'a Mix,
    has_questions: bool,
}

/// The group that servers work on: that of the first track that is not published. While an embargo holds the
/// questions back after their last shuffle, they go on to the comments.
pub fn current(mix: &Mix) -> Group<'_> {
    let first = if mix.is_early() {
        mix.attempts().find(|attempt| !attempt.has_passed_phase_one())
    } else if mix.is_embargoed() {
        mix.first_unshuffled()
    } else {
        mix.first_unpublished()
    };
    let first = first.or_else(|| mix.attempts().next_back());
    let has_questions = first.is_some_and(Attempt::has_questions);
    Group { mix, has_questions }
}

impl<'a> Group<'a> {
    /// The group of `batch`.
    pub fn of(mix: &'a Mix, batch: BatchId) -> Self {
        Self { mix, has_questions: mix.attempt_of(batch).is_some_and(Attempt::has_questions) }
    }

    /// Whether it is the questions', and not the comments'.
    pub fn has_questions(self) -> bool {
        self.has_questions
    }

    /// The latest attempt at each of its tracks.
    pub fn attempts(self) -> impl Iterator<Item = &'a Attempt> {
        self.mix.attempts().filter(move |attempt| attempt.has_questions() == self.has_questions)
    }

    /// The comments, if servers work on them in the time that this group leaves.
    pub(super) fn beside(self) -> Option<&'a Attempt> {
        let comments = self.mix.attempts().next_back().filter(|last| !last.has_questions())?;
        let were_begun =
            !self.mix.is_early() && comments.track().layout().early_batches().len() > 0;
        (self.has_questions && were_begun).then_some(comments)
    }
}

/// Whether `task` is done in spare time.
pub(crate) fn is_spare(mix: &Mix, task: Task) -> bool {
    !Group::of(mix, task.batch()).has_questions && current(mix).beside().is_some()
}

/// Whether `batch` is one of many small ones.
pub(crate) fn is_small_batch(mix: &Mix, batch: BatchId) -> bool {
    mix.batch_count() >= MIN_BATCHES && weight(mix, batch) <= MAX_POINTS
}

/// Tells whether a task's blobs are worth fetching before their job is due. Among hundreds of small tracks they are not:
/// the others fill the wait, and foreseeing every server's next job costs a third of all planning.
pub(crate) fn worth_fetching_ahead(mix: &Mix) -> impl Fn(Task) -> bool {
    let is_crowded = mix.tracks_under_way() >= TRACKS_THAT_FILL_WAITS;
    move |task| !(is_crowded && is_small_batch(mix, task.batch()))
}

/// A measure of the work on a batch: its points.
pub(super) fn weight(mix: &Mix, batch: BatchId) -> u64 {
    let track = mix.track_of(batch);
    (track.layout().size(batch) * (track.width() + 1)) as u64
}
