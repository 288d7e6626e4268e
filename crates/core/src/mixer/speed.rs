//! A server's word on its own speed, by which all nodes share out the work.

use parmix_protocol::{Progress, Statement};

use super::Mixer;
use crate::{peers::Contact, tuning::repeat::STATEMENT_MS};

/// A shuffle is as much work as this many checks.
const CHECKS_PER_SHUFFLE: u64 = 3;

impl Mixer {
    /// The statement, if it is time to send it. It waits until a closing period before the seal, so that it also shows who is alive.
    pub(super) fn state_speed(
        &mut self,
        progress: &Progress,
        contact: &Contact,
        now_ms: u64,
    ) -> Option<Statement> {
        let (round, deadline_ms) = (progress.round(), progress.speed_due(self.me)?);
        if contact.clock_ms + round.manifest().times.closing_ms() < deadline_ms
            || now_ms < self.next_speed_ms
        {
            return None;
        }
        // A member of a committee shuffles a batch once, checks it T times, and downloads it T + 1 times.
        let seats = round.threshold() as u64;
        let by_cores =
            contact.shuffle_rate? * CHECKS_PER_SHUFFLE / (CHECKS_PER_SHUFFLE + seats - 1);
        let by_link = contact.thin_link_rate.map_or(u64::MAX, |rate| rate / seats);
        self.next_speed_ms = now_ms + round.spread_ms(STATEMENT_MS);
        let speed = by_cores.min(by_link).div_ceil(1024).try_into().unwrap_or(u32::MAX);
        Some(Statement::Speed { deadline_ms, speed })
    }
}
