//! The search for a span of one closing period in which members could reach this server (spec: The word).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Period,
    timers::{LONGEST_CALM_MS, PAUSE, SILENT_MS},
};
use crate::WallTime;

/// What kept members from a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// It was paused, it heard no quorum, or members were missing. That counts anywhere in the span, and earns a calm
    /// even if it ended before the close.
    CutOff,
    /// It was down, behind or overloaded. That counts anywhere in the span.
    Absent,
    /// Its clock was stepped. That counts anywhere in the span, but kept nobody out, and so earns no calm.
    Stepped,
    /// It turned a member away or kept one waiting, however briefly. That counts in the first half.
    Busy,
}

/// What a server saves of its trouble, so that after a restart it knows how long a calm it owes. The default stands for
/// a server that may have been down since the close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastWell {
    /// Members could reach it until then.
    until_ms: u64,
    /// The calm for its earlier trouble lets no span begin before then.
    ready_ms: u64,
}

/// A server's memory of its own trouble. No span outlasts a restart, which is trouble too.
pub(super) struct Wellness {
    close_ms: u64,
    period_ms: u64,
    /// When the first span begins that no trouble has spoiled so far.
    start_ms: u64,
    /// No span that is chosen from now on begins before this.
    ready_ms: u64,
    /// The latest run of trouble without a break.
    spell_from_ms: u64,
    spell_until_ms: u64,
}

impl Wellness {
    pub(super) fn new(period: Period) -> Self {
        Self {
            close_ms: period.close_ms,
            period_ms: period.cutoff_ms - period.close_ms,
            start_ms: period.close_ms,
            ready_ms: 0,
            spell_from_ms: u64::MAX,
            spell_until_ms: 0,
        }
    }

    /// Turns to another close. Until `learnt_ms` this server has told members of the old one.
    pub(super) fn turn_to(&mut self, period: Period, learnt_ms: u64) {
        self.close_ms = period.close_ms;
        self.start_ms = period.close_ms.max(self.ready_ms).max(learnt_ms);
    }

    /// What to save at `now_ms`.
    pub(super) fn last_well(&self, now_ms: u64) -> LastWell {
        // Trouble may have begun that is not noticed yet, and would be one spell with any that ended just before it.
        let sure_ms = now_ms.saturating_sub(SILENT_MS);
        let goes_on = sure_ms <= self.spell_until_ms + PAUSE.as_millis() as u64;
        let until_ms = if goes_on { self.spell_from_ms.min(sure_ms) } else { sure_ms };
        LastWell { until_ms, ready_ms: self.ready_ms }
    }

    /// Goes on from what was `saved` before a start at `now_ms`, and returns when the absence began.
    pub(super) fn resume(&mut self, saved: LastWell, now_ms: u64) -> u64 {
        // A clock that has been put back cannot say how long the server was away.
        let saved = if saved.until_ms <= now_ms { saved } else { LastWell::default() };
        let owed_ms = saved.ready_ms.clamp(now_ms + 1, now_ms + LONGEST_CALM_MS);
        self.ready_ms = self.ready_ms.max(owed_ms);
        self.start_ms = self.start_ms.max(self.ready_ms);
        saved.until_ms
    }

    /// Notes trouble that lasted from one time to another, by the node's clock.
    pub(super) fn note(&mut self, trouble: Trouble, from_ms: u64, until_ms: u64, lead_ms: u64) {
        let noticed_ms = match trouble {
            Trouble::CutOff => from_ms,
            // A port drops a stranger's flood before the close as a matter of course, and that must not delay the seal.
            Trouble::Absent | Trouble::Busy => from_ms.max(self.close_ms),
            Trouble::Stepped => until_ms,
        };
        let goes_on = trouble != Trouble::Stepped
            && from_ms <= self.spell_until_ms + PAUSE.as_millis() as u64;
        if until_ms >= self.spell_until_ms {
            self.spell_from_ms =
                if goes_on { self.spell_from_ms.min(noticed_ms) } else { noticed_ms };
            self.spell_until_ms = until_ms;
        }
        // TCP doubles its pauses, so members may need as long as the trouble lasted to connect again.
        let calm_ms = until_ms.saturating_sub(self.spell_from_ms).min(LONGEST_CALM_MS);
        let ready_ms = until_ms + 1 + calm_ms.saturating_sub(self.period_ms / 2);
        self.ready_ms = self.ready_ms.max(ready_ms);

        let counts_until_ms = match trouble {
            Trouble::CutOff | Trouble::Stepped | Trouble::Absent => self.end_ms(),
            Trouble::Busy => self.middle_ms(lead_ms),
        };
        if from_ms < counts_until_ms && ready_ms > self.start_ms {
            self.start_ms = self.ready_ms;
        }
    }

    /// Forgets the trouble that a fast clock dated in the future, or the mended clock would meet it again.
    pub(super) fn note_step_back(&mut self, clock: WallTime) {
        let now_ms = clock.unix_ms();
        (self.ready_ms, self.spell_from_ms, self.spell_until_ms) = (now_ms, now_ms, now_ms);
        self.start_ms = self.close_ms.max(now_ms);
    }

    /// When the span's first half ends. Clients have until most nodes' clocks show that, which this node's leads by
    /// `lead_ms`.
    pub(super) fn middle_ms(&self, lead_ms: u64) -> u64 {
        (self.start_ms + self.period_ms / 2).saturating_add(lead_ms).min(self.end_ms())
    }

    /// When the span ends, if no more trouble comes.
    pub(super) fn end_ms(&self) -> u64 {
        self.start_ms + self.period_ms
    }

    /// The span ends a moment after a sender's backlog at the earliest. That earns no calm, and needs no further period,
    /// since its end shows that every timely ballot has an outcome.
    pub(super) fn note_backlog(&mut self, now_ms: u64) {
        let end_ms = now_ms + 1 + PAUSE.as_millis() as u64;
        if end_ms > self.end_ms() {
            self.start_ms = self.ready_ms.max(end_ms - self.period_ms);
        }
    }
}
