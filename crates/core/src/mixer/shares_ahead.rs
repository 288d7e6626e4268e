//! No batch is decrypted until the slowest has had its last shuffle. Meanwhile the committees of the others make their
//! shares, and keep them in memory.

use parmix_crypto::{BatchId, Step};
use parmix_protocol::{Blob, Mix, Progress, Task};

use super::Mixer;
use crate::{
    job::{Job, MAX_SHARES_AHEAD},
    scheduler::{Duty, is_small_batch},
};

impl Mixer {
    /// The next share that this server will be asked for, if it has the memory.
    pub(super) fn next_share(&self, progress: &Progress, mix: &Mix) -> Option<Job> {
        // Under an embargo there is time to spare, and shares would stay in memory for days.
        if !self.running.allows_pairs || mix.is_early() || mix.is_embargoed() {
            return None;
        }
        let waiting = self.scheduler.open_tracks(mix).filter(|attempt| !attempt.is_shuffled());
        let (mut made, mut next) = (0, None);
        for batch in waiting.flat_map(|attempt| attempt.track().layout().batch_ids()) {
            let Some(input) = last_output(mix, batch).filter(|_| !is_small_batch(mix, batch))
            else {
                continue;
            };
            let job = Job::ShareAhead { batch, input };
            if self.done.contains_key(&job) || self.running.has(|it| *it == job) {
                made += 1;
            } else if next.is_none() && self.disk.holds(input) {
                let sharers = self.scheduler.candidates(progress, Duty::Do(Task::Share { batch }));
                let mut committee = sharers.iter().take(progress.round().threshold());
                next = committee.any(|&server| server == self.me).then_some(job);
            }
        }
        next.filter(|_| made < MAX_SHARES_AHEAD)
    }
}

/// The job that makes ahead what `job` would, if that is a share.
pub(super) fn ahead_of(mix: &Mix, job: &Job) -> Option<Job> {
    let &Job::Share { batch } = job else { return None };
    Some(Job::ShareAhead { batch, input: last_output(mix, batch)? })
}

/// The output of a batch's last shuffle, once that is accepted.
fn last_output(mix: &Mix, batch: BatchId) -> Option<Blob> {
    let last = Task::Shuffle { batch, step: Step(mix.steps_of(batch).end - 1) };
    mix.accepted_offer(last)?.offer().blobs.first().copied()
}
