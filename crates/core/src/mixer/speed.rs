//! A server's word on its own speed, by which all nodes share out the work.

use parmix_protocol::{Progress, Round, Statement};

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
        let speed = own_speed(round, contact)?;
        self.next_speed_ms = now_ms + round.spread_ms(STATEMENT_MS);
        Some(Statement::Speed { deadline_ms, speed })
    }

    /// The rate by which others judge whether to hand this server a seat. On a thin link the cores are not the limit, and a
    /// seat that moves costs a download.
    pub(super) fn work_rate(&self, progress: &Progress, contact: &Contact) -> Option<u32> {
        let rate = self.throughput.rate().or_else(|| self.expected_rate(progress, contact));
        rate.filter(|_| contact.thin_link_rate.is_none())
    }

    /// A server whose speed missed the seal has no seats, and so nothing to measure. It expects to do as much for its speed
    /// as the median server does.
    fn expected_rate(&self, progress: &Progress, contact: &Contact) -> Option<u32> {
        if !progress.closed() || progress.speeds().contains_key(&self.me) {
            return None;
        }
        let own = u64::from(own_speed(progress.round(), contact)?);
        let mut rates = Vec::new();
        for (server, &rate) in &contact.work_rates {
            let speed = progress.speeds().get(server).copied().unwrap_or(0);
            rates.extend((own * u64::from(rate)).checked_div(speed.into()));
        }
        rates.sort_unstable();
        rates.get(rates.len() / 2).and_then(|&rate| rate.try_into().ok())
    }
}

/// In KiB of ciphertexts a second.
fn own_speed(round: &Round, contact: &Contact) -> Option<u32> {
    // A member of a committee shuffles a batch once, checks it T times, and downloads it T + 1 times.
    let seats = round.threshold() as u64;
    let by_cores = contact.shuffle_rate? * CHECKS_PER_SHUFFLE / (CHECKS_PER_SHUFFLE + seats - 1);
    let by_link = contact.thin_link_rate.map_or(u64::MAX, |rate| rate / seats);
    Some(by_cores.min(by_link).div_ceil(1024).try_into().unwrap_or(u32::MAX))
}
