//! The latest attempt at each track, kept so that a statement costs next to nothing more with 2,000 tracks than with one.
//!
//! Every statement is tried on a copy of the mix, and then asks whether all tracks have come so far. So copies share
//! whole runs of attempts, and each run knows which of its attempts are in which [`Condition`].

use std::sync::Arc;

use super::Attempt;

const RUN_LEN: usize = u32::BITS as usize;

/// Something that attempts are looked for by.
#[derive(Clone, Copy)]
pub(super) enum Condition {
    Unshuffled,
    /// It may not be decrypted yet.
    Unreleased,
    Unpublished,
    /// It has [unsettled offers](Attempt::unsettled_offers).
    Unsettled,
}

impl Condition {
    const ALL: [Self; 4] = [Self::Unshuffled, Self::Unreleased, Self::Unpublished, Self::Unsettled];

    pub(super) fn holds_for(self, attempt: &Attempt) -> bool {
        match self {
            Self::Unshuffled => !attempt.is_shuffled(),
            Self::Unreleased => !attempt.may_decrypt(),
            Self::Unpublished => !attempt.is_published(),
            Self::Unsettled => attempt.unsettled_offers().next().is_some(),
        }
    }
}

/// The attempts, in the order of their tracks.
#[derive(Clone)]
pub(super) struct Attempts(Vec<Arc<Run>>);

#[derive(Clone)]
struct Run {
    attempts: Vec<Arc<Attempt>>,
    /// For each condition, a bit for each attempt that is in it.
    conditions: [u32; Condition::ALL.len()],
}

impl Run {
    fn note_conditions(&mut self, place: usize) {
        let Some(attempt) = self.attempts.get(place) else { return };
        for (bits, condition) in self.conditions.iter_mut().zip(Condition::ALL) {
            *bits = *bits & !(1 << place) | u32::from(condition.holds_for(attempt)) << place;
        }
    }

    fn bits(&self, condition: Condition) -> u32 {
        self.conditions.get(condition as usize).copied().unwrap_or(0)
    }

    fn all_in(&self, condition: Condition) -> impl Iterator<Item = &Attempt> {
        let mut left = self.bits(condition);
        std::iter::from_fn(move || {
            let attempt = self.attempts.get(left.trailing_zeros() as usize)?;
            left &= left - 1;
            Some(attempt.as_ref())
        })
    }
}

impl Attempts {
    pub(super) fn new(attempts: &[Arc<Attempt>]) -> Self {
        let run = |attempts: &[Arc<Attempt>]| {
            let mut run = Run { attempts: attempts.to_vec(), conditions: Default::default() };
            (0..attempts.len()).for_each(|place| run.note_conditions(place));
            Arc::new(run)
        };
        Self(attempts.chunks(RUN_LEN).map(run).collect())
    }

    pub(super) fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * RUN_LEN + last.attempts.len())
    }

    pub(super) fn get(&self, position: usize) -> Option<&Attempt> {
        self.0.get(position / RUN_LEN)?.attempts.get(position % RUN_LEN).map(Arc::as_ref)
    }

    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Attempt>> {
        self.0.iter().flat_map(|run| &run.attempts)
    }

    /// Those that are in `condition`, in order.
    pub(super) fn all_in(&self, condition: Condition) -> impl Iterator<Item = &Attempt> {
        self.0.iter().flat_map(move |run| run.all_in(condition))
    }

    pub(super) fn count(&self, condition: Condition) -> usize {
        self.0.iter().map(|run| run.bits(condition).count_ones() as usize).sum()
    }

    /// Those that this copy does not share with an `earlier` one.
    pub(super) fn changed_since(&self, earlier: Option<&Self>) -> impl Iterator<Item = &Attempt> {
        let runs = self.0.iter().zip(0..).filter_map(move |(run, number)| {
            let old: Option<&Arc<Run>> = earlier.and_then(|earlier| earlier.0.get(number));
            (!old.is_some_and(|old| Arc::ptr_eq(old, run))).then_some((run, old))
        });
        runs.flat_map(|(run, old)| {
            let mut before = old.into_iter().flat_map(|old| &old.attempts);
            let is_changed =
                move |it: &&Arc<Attempt>| !before.next().is_some_and(|old| Arc::ptr_eq(old, it));
            run.attempts.iter().filter(is_changed).map(Arc::as_ref)
        })
    }

    /// The only way to change an attempt.
    pub(super) fn change<T>(
        &mut self,
        position: usize,
        change: impl FnOnce(&mut Arc<Attempt>) -> T,
    ) -> Option<T> {
        let run = Arc::make_mut(self.0.get_mut(position / RUN_LEN)?);
        let outcome = change(run.attempts.get_mut(position % RUN_LEN)?);
        run.note_conditions(position % RUN_LEN);
        Some(outcome)
    }
}
