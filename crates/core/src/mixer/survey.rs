//! The part of a poll that looks at every batch.
//!
//! A server is polled after each job and each download. With hundreds of tracks there are thousands of those, and a
//! look at every batch each time would cost far more than the mix. Most polls then go by the last survey.

use parmix_protocol::{Held, Mix, Progress};

use super::{Mixer, Plan};
use crate::{
    job::Job,
    peers::Contact,
    tuning::survey::{BATCHES_PER_PAUSE, PAUSE_MS},
};

/// What the last look at every batch found.
#[derive(Default)]
pub(super) struct Survey {
    /// When the next one is due.
    next_ms: u64,
    /// The blobs that this server wants for its duties, most urgent first.
    pub(super) wanted: Vec<Held>,
    /// The blobs that it signed for and lacks.
    pub(super) lost: Vec<Held>,
    /// The shuffles that it could make in advance.
    pub(super) ahead: Vec<Job>,
}

impl Mixer {
    /// Brings the scheduler and the survey up to date, if that is due. Returns the jobs that do lost work again.
    pub(super) fn survey(
        &mut self,
        progress: &Progress,
        contact: &Contact,
        is_working: bool,
        now_ms: u64,
        plan: &mut Plan,
    ) -> Vec<Job> {
        if !self.will_survey(now_ms) {
            return Vec::new();
        }
        let batches = progress.mix().map_or(0, Mix::batch_count) as u64;
        let next_ms = now_ms + batches / BATCHES_PER_PAUSE * PAUSE_MS;
        let (redo, lost) = self.repair(progress, contact, now_ms, plan);
        self.survey = Survey { next_ms, lost, ..Survey::default() };
        if is_working {
            self.scheduler.update(progress, contact, self.scheduler_ms);
            if let Some(mix) = progress.mix() {
                self.early_outputs.update(mix, contact);
                self.survey.wanted =
                    self.wanted(progress, mix, self.expected.as_ref().unwrap_or(mix));
                self.survey.ahead = self.shuffles_ahead(progress, mix);
            }
        }
        redo
    }

    /// Whether the next poll will look at every batch, and so has a use for [`Mixer::expect`].
    pub fn will_survey(&self, now_ms: u64) -> bool {
        now_ms >= self.survey.next_ms
    }
}
