//! The questions and the comments, side by side.
//!
//! Each group of tracks has a scheduler and queues of its own. One group is *in front*: the questions until
//! they are published, and then the comments. The other gets only what that leaves, since jobs cannot be
//! interrupted: its jobs run on threads of the lowest priority, and its downloads come last.

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Group, Mix, Progress, Task};

use crate::{peers::Contact, scheduler::Scheduler, tuning::link::THIN_MS};

/// One group's part of the mix, and who is called to its duties.
pub(super) struct Work<'a> {
    pub(super) mix: Mix,
    pub(super) group: Group,
    pub(super) scheduler: &'a Scheduler,
}

pub(super) struct Groups {
    questions: Scheduler,
    comments: Scheduler,
    /// Whether this machine has the cores and the memory to work on two batches at once.
    has_room: bool,
    /// The groups that are worked on, the one in front first.
    active: Vec<Group>,
}

impl Groups {
    pub(super) fn new(me: ServerId) -> Self {
        Self {
            questions: Scheduler::new(Some(me), Group::Questions),
            comments: Scheduler::new(Some(me), Group::Comments),
            has_room: false,
            active: Vec::new(),
        }
    }

    pub(super) fn allow_side_by_side(&mut self) {
        self.has_room = true;
    }

    pub(super) fn update(&mut self, progress: &Progress, contact: &Contact, now_ms: u64) {
        self.questions.update(progress, contact, now_ms);
        self.active = vec![Group::Questions];
        let Some(mix) = progress.mix() else { return };
        let Some(comments) = mix.attempts().find(|it| it.group() == Group::Comments) else {
            return;
        };
        if mix.answers_are_published() {
            self.active.insert(0, Group::Comments);
            return self.comments.update(progress, contact, now_ms);
        }
        // On a thin link, every byte of a comment would hold up the answers.
        let batch = comments.track().layout().first_batch();
        let offer_bytes: usize = mix.blob_lens(Task::Shuffle { batch, step: Step(0) }).iter().sum();
        if self.has_room && offer_bytes as u64 <= contact.link_rate * THIN_MS / 1000 {
            self.active.push(Group::Comments);
        }
        self.comments.update_behind(&self.questions, progress, contact, now_ms);
    }

    /// The groups that are worked on, the one in front first.
    pub(super) fn work(&self, mix: &Mix) -> Vec<Work<'_>> {
        let work = |&group| {
            let scheduler =
                if group == Group::Questions { &self.questions } else { &self.comments };
            Work { mix: mix.only(group), group, scheduler }
        };
        self.active.iter().map(work).collect()
    }

    pub(super) fn is_in_front(&self, group: Group) -> bool {
        self.active.first().is_none_or(|&first| first == group)
    }
}
