//! A shuffle's output travels while it is being proved: what its author does, and what its checkers make of that.

use std::collections::BTreeMap;

use parmix_crypto::Step;
use parmix_protocol::{Held, Mix, OfferId, Task};

use super::{Mixer, is_small};
use crate::{job::Job, peers::Contact, scheduler::follows_on};

impl Mixer {
    /// Replaces each shuffle among `jobs` by the parts of it that can be done now.
    ///
    /// A shuffle whose output is made goes first, so that the worker has few of them in memory.
    pub(super) fn in_parts(&self, mix: &Mix, jobs: Vec<Job>) -> Vec<Job> {
        let (mut begun, mut others) = (Vec::new(), Vec::new());
        for job in jobs {
            match permutation_for(mix, &job).filter(|_| !is_small(mix, &job)) {
                Some(permute) if self.done.contains_key(&permute) => {
                    // Only a duty has an accepted input. A shuffle in advance lets nothing out.
                    if let Job::Shuffle { batch, step } = job {
                        begun.push(Job::SendOutput { batch, step });
                    }
                    begun.push(job);
                }
                Some(permute) => others.push(permute),
                None => others.push(job),
            }
        }
        [begun, others].concat()
    }

    /// Whether `job` is a shuffle whose output is made.
    pub(super) fn has_begun(&self, mix: &Mix, job: &Job) -> bool {
        permutation_for(mix, job).is_some_and(|permute| self.done.contains_key(&permute))
    }
}

/// The job that makes the output of a shuffle. It is the same for a shuffle in advance and for the duty that follows.
fn permutation_for(mix: &Mix, job: &Job) -> Option<Job> {
    let task @ Task::Shuffle { batch, step } = job.duty()?.task() else { return None };
    let input = match job {
        Job::ShuffleAhead { input, .. } => Some(*input),
        Job::Shuffle { .. } if follows_on(mix, task) => {
            let before = Task::Shuffle { batch, step: Step(step.0 - 1) };
            Some(*mix.accepted_offer(before)?.offer().blobs.first()?)
        }
        Job::Shuffle { .. } => None,
        _ => return None,
    };
    Some(Job::Permute { batch, step, input })
}

/// The outputs that other servers have sent ahead, for the shuffles that are due or pledged.
#[derive(Default)]
pub(super) struct EarlyOutputs(BTreeMap<OfferId, Vec<Held>>);

impl EarlyOutputs {
    pub(super) fn update(&mut self, mix: &Mix, contact: &Contact) {
        let is_wanted = |id: OfferId| {
            let is_pledged = mix.pledge(id.task).is_some_and(|pledge| pledge.server == id.author);
            mix.is_due(id.task) || (is_pledged && mix.accepted_offer(id.task).is_none())
        };
        self.0.retain(|&id, _| is_wanted(id));
        for (&author, latest) in &contact.early_outputs {
            for early in latest {
                let (task, id) = (early.task, OfferId { task: early.task, author });
                if !matches!(task, Task::Shuffle { .. }) || !is_wanted(id) {
                    continue;
                }
                // A false announcement must cost the checkers no more than one download of the usual size. So
                // the lengths must be right, and only an author's first announcement for a task counts.
                let mut lens = mix.blob_lens(task);
                lens.pop();
                if early
                    .blobs
                    .iter()
                    .map(|blob| blob.len)
                    .eq(lens.into_iter().map(|len| len as u64))
                {
                    let held = |&blob| Held { blob, task, holders: vec![author] };
                    self.0.entry(id).or_insert_with(|| early.blobs.iter().map(held).collect());
                }
            }
        }
    }

    pub(super) fn of(&self, id: OfferId) -> Vec<Held> {
        self.0.get(&id).cloned().unwrap_or_default()
    }
}
