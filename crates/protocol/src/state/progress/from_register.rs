//! The entries that a register brings to a round: inherited marks, the opening, withdrawals and a chair's close.

use std::{collections::BTreeSet, sync::Arc};

use super::{Opened, Progress, Stage};
use crate::{Invalid, Mark, Place, Reason, manifest::Times, outcome::Candidate, register::Act};

impl Progress {
    /// Whether its own chain allows an opening next, in a section of this time. Its register must allow it too.
    pub fn may_open(&self, time_ms: u64) -> bool {
        let manifest = self.round.manifest();
        let close_ms = self.cutoff_ms() - self.times.closing_ms();
        let leaves_window = |least_ms| time_ms.saturating_add(least_ms) <= close_ms;
        manifest.register.is_some()
            && self.stage() == Stage::Ready
            && time_ms >= self.times.open_ms
            && manifest.series.is_none_or(|series| leaves_window(series.least_window_ms))
    }

    pub(super) fn open(&mut self, stage: u32, place: Place, time_ms: u64) -> Result<(), Invalid> {
        if stage.is_multiple_of(2) || !self.may_open(time_ms) {
            return Err(Invalid::OutOfTurn);
        }
        self.opening = Some(Opened { stage, place, time_ms });
        Ok(())
    }

    /// Whether the chair could bring the close forward to `close_ms` next.
    pub fn allows_close(&self, close_ms: u64) -> Result<(), Invalid> {
        let manifest = self.round.manifest();
        let terms = manifest.early_close().ok_or(Reason::OutsideSeries)?;
        if self.closed() {
            return Err(Reason::Closed.into());
        }
        let opened = self.opening.ok_or(Invalid::NotOpen)?;
        if self.times != manifest.times {
            return Err(Reason::AlreadyDone.into());
        }
        // The servers extend a round that members could not reach, and the chair must not undo that.
        if !self.extensions.is_empty() {
            return Err(Reason::Settled.into());
        }
        let earliest_ms = terms.earliest_ms(opened.time_ms);
        if !(earliest_ms..self.times.close_ms).contains(&close_ms) {
            return Err(Reason::OutsideSeries.into());
        }
        Ok(())
    }

    pub(super) fn bring_close_forward(&mut self, act: &Act, at: Place) -> Result<(), Invalid> {
        let &Act::Close { round, close_ms } = act else { return Err(Invalid::Malformed) };
        if round != self.round.id() {
            return Err(Reason::OtherRound.into());
        }
        self.allows_close(close_ms)?;
        self.times =
            Times { close_ms, cutoff_ms: close_ms + self.times.closing_ms(), ..self.times };
        self.close_place = Some(at);
        Ok(())
    }

    pub(super) fn inherit(&mut self, mark: Mark, at: Place) -> Result<(), Invalid> {
        // No slot may get both a mark and an input.
        let is_unused =
            self.opening().is_none() || self.credentials.is_added_just_before(mark.member, at);
        if self.round.manifest().follows.is_none() || !is_unused || self.closed() {
            return Err(Invalid::OutOfTurn);
        }
        self.credentials.inherit(mark, at)
    }

    /// The candidates who have withdrawn.
    pub fn withdrawn(&self) -> &BTreeSet<Candidate> {
        &self.withdrawn
    }

    pub(super) fn withdraw(&mut self, act: &Act) -> Result<(), Invalid> {
        let &Act::WithdrawCandidate { round, candidate } = act else {
            return Err(Invalid::Malformed);
        };
        if round != self.round.id() {
            return Err(Reason::OtherRound.into());
        }
        candidate.election(&self.round.manifest().form).ok_or(Invalid::Malformed)?;
        // Whoever had seen the counts could choose the winner, by choosing who withdraws.
        if self.closed() {
            return Err(Reason::Closed.into());
        }
        let is_new = Arc::make_mut(&mut self.withdrawn).insert(candidate);
        if is_new { Ok(()) } else { Err(Reason::AlreadyDone.into()) }
    }
}
