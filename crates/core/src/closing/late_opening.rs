//! A round that opens late closes as much later (spec: A round that opens late).

use parmix_crypto::sign::SigningKey;
use parmix_protocol::Progress;

use super::{Closing, timers::LATE_OPENING_MS};
use crate::WallTime;

/// After this many steps of a wait they double, since each puts an extension in the record.
const STEPS_OF_ONE_LENGTH: u64 = 64;

/// A wait so far, on the steps that all servers share. It is at most a tenth of the window too short, and at most a 32nd
/// of itself too long.
fn rounded_wait_ms(wait_ms: u64, window_ms: u64) -> u64 {
    let first_ms = window_ms.div_ceil(10).next_multiple_of(1000);
    let step_ms = first_ms * (wait_ms / first_ms / STEPS_OF_ONE_LENGTH + 1).next_power_of_two();
    wait_ms - wait_ms % step_ms + (step_ms - first_ms)
}

/// What a node itself has seen of the time before its round opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lateness {
    /// Nothing shows that the round was approved before it was due. If not, the bodies approved its close as it stands.
    Unseen,
    /// It was approved in time.
    Awaited,
    /// It was approved in time, and then was due and shut. That was last so at this time, by the node's clock.
    Seen(u64),
    /// Its clock jumped ahead. An opening then looks late though nobody has waited, and a consent cannot be taken back.
    Jumped,
}

impl Lateness {
    /// Whether this node saw the round shut until about `opened_ms`. A leader dates an opening as it likes.
    fn bears_out(self, opened_ms: u64) -> bool {
        matches!(self, Self::Seen(shut_ms) if opened_ms <= shut_ms + LATE_OPENING_MS / 2)
    }
}

impl Closing {
    /// Notes the date of one of the round's final blocks. It has none until it is approved.
    pub(crate) fn note_block(&mut self, time_ms: u64) {
        if time_ms < self.times().open_ms && self.lateness == Lateness::Unseen {
            self.lateness = Lateness::Awaited;
        }
    }

    /// Notes whether the round of `board` is due and has not opened.
    pub(crate) fn note_if_shut(&mut self, board: &Progress, clock: WallTime) {
        let is_shut = board.opening().is_none() && clock.has_reached(self.times().open_ms);
        if is_shut && matches!(self.lateness, Lateness::Awaited | Lateness::Seen(_)) {
            self.lateness = Lateness::Seen(clock.unix_ms());
        }
    }

    /// Until when the `open` round is taken to keep this one shut. A chair or an abort can end a round hours before its
    /// cutoff, and a consent cannot be taken back. So the time follows the clock until that cutoff is near.
    fn shut_until_ms(&self, open: &Progress, clock: WallTime) -> u64 {
        let (times, now_ms) = (self.times(), clock.unix_ms());
        if open.cutoff_ms() <= now_ms + 2 * LATE_OPENING_MS {
            return open.cutoff_ms();
        }
        let wait_ms = rounded_wait_ms(now_ms - times.open_ms, times.cutoff_ms - times.open_ms);
        open.cutoff_ms().min(times.open_ms + wait_ms)
    }

    /// Whether this server has yet to see if it must move the close of a round that has not opened. After an outage that
    /// close has passed, and a seal would abort a vote that only waits for its turn.
    pub(super) fn may_yet_move_close(&self, board: &Progress) -> bool {
        self.me.is_some() && board.opening().is_none() && !self.has_judged_lateness
    }

    /// Consents to a later close for the round of `board`, if it has opened late or `in_the_way` keeps it shut.
    ///
    /// The time follows from final blocks and the manifest, so all servers sign the same one.
    pub(crate) fn consent_if_late(
        &mut self,
        key: &SigningKey,
        board: &Progress,
        in_the_way: Option<&Progress>,
        clock: WallTime,
    ) {
        let manifest = board.round().manifest();
        self.has_judged_lateness = true;
        // A chair can call a vote again, and could not close one that was extended.
        if manifest.series.is_some() || !clock.has_reached(manifest.times.open_ms) {
            return;
        }
        let (opens_ms, least_ms) = match (board.opening(), in_the_way) {
            (Some(opening), _) if self.lateness.bears_out(opening.time_ms) => {
                (opening.time_ms, LATE_OPENING_MS)
            }
            (None, Some(open)) if !open.closed() => (self.shut_until_ms(open, clock), 0),
            _ => return,
        };
        // A meeting does not move, and an extension would take the close out of its chair's hands, or undo it.
        let close_ms = manifest.times.close_ms;
        // The steps of a wait lag the clock, and the next may come after the cutoff.
        let soonest_ms = board.opening().map_or(opens_ms.max(clock.unix_ms()), |it| it.time_ms);
        if manifest.early_close().is_some_and(|terms| terms.earliest_ms(soonest_ms) <= close_ms) {
            return;
        }
        let wanted_ms = manifest.times.cutoff_if_opened_at(opens_ms, self.period.cutoff_ms);
        let wanted_ms = wanted_ms.filter(|&ms| ms >= self.period.cutoff_ms + least_ms);
        // The servers may be waiting past that time already, and an extension must be later than the last.
        let next_ms = manifest.times.latest_cutoff_ms.min(board.cutoff_ms() + 1);
        if let Some(cutoff_ms) = wanted_ms.map(|ms| ms.max(next_ms))
            && self.consent(key, [cutoff_ms])
        {
            tracing::warn!(
                cutoff_ms,
                "this round opens late, so this server consents to a later close"
            );
        }
    }
}

#[test]
fn a_week_of_waiting_takes_a_few_hundred_steps_that_keep_close_to_the_clock() {
    let (window_ms, mut steps) = (600_000, vec![0]);
    for wait_ms in (0..7 * 24 * 3_600_000).step_by(7000) {
        let rounded_ms = rounded_wait_ms(wait_ms, window_ms);
        assert!(wait_ms < rounded_ms + window_ms / 10 && rounded_ms <= wait_ms + wait_ms / 32);
        assert!(steps.last() <= Some(&rounded_ms));
        steps.push(rounded_ms);
        steps.dedup();
    }
    assert!(steps.len() < 320, "{} steps", steps.len());
}
