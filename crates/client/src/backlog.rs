//! The ballots that a client has been handed, and that have no outcome yet.
//!
//! Servers cannot see those that wait here, so the client tells them of a backlog. It says when the oldest was handed
//! over, and each server holds that against its own close: only a server knows of extensions, and of a chair's close.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use parmix_api::bundle::{BacklogNotice, Oldest};
use tokio::time::Instant;

/// A healthy round gives a receipt within this long, so no server need hear of a younger ballot.
pub(crate) const USUAL_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Backlog {
    sender: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When each ballot was handed over, by both clocks, and in that order.
    ballots: BTreeMap<u64, (Instant, u64)>,
    handed: u64,
    /// How often a backlog has begun or ended.
    changes: u64,
    /// Whether a task calls [`Backlog::review`].
    is_reviewed: bool,
    /// Whether a backlog has begun since the client last had no ballot.
    owes_end: bool,
}

/// What a review asks of its caller.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Review {
    /// Tell the servers, and review again.
    Changed,
    Unchanged,
    /// There is no ballot, so review no more.
    Idle,
}

impl State {
    /// Returns whether that is a change.
    fn set_standing(&mut self, stands: bool) -> bool {
        let is_change = stands == self.changes.is_multiple_of(2);
        self.changes += u64::from(is_change);
        self.owes_end |= stands;
        is_change
    }
}

impl Backlog {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { sender: rand::random(), state: Mutex::default() })
    }

    /// What to tell the servers, unless there has never been a backlog.
    pub fn notice(&self) -> Option<(BacklogNotice, Option<Oldest>)> {
        let state = self.state.lock();
        let notice = BacklogNotice { sender: self.sender, changes: state.changes };
        let oldest = state.ballots.values().next().map(|&(at, handed_ms)| Oldest {
            handed_ms,
            waited_ms: at.elapsed().as_millis().try_into().unwrap_or(u64::MAX),
        });
        (state.changes > 0).then_some((notice, oldest.filter(|_| notice.stands())))
    }

    /// Adds a ballot at the device's `now_ms`. Returns its number, and whether the caller must start the reviews.
    pub fn add(&self, now_ms: u64) -> (u64, bool) {
        let mut state = self.state.lock();
        state.handed += 1;
        let number = state.handed;
        state.ballots.insert(number, (Instant::now(), now_ms));
        (number, !std::mem::replace(&mut state.is_reviewed, true))
    }

    /// Begins a backlog at once, for a ballot that cannot even leave. Returns whether none stood.
    pub fn begin(&self) -> bool {
        self.state.lock().set_standing(true)
    }

    /// A backlog stands while any ballot has waited for longer than is usual.
    pub fn review(&self) -> Review {
        let mut state = self.state.lock();
        let Some(waited) = state.ballots.values().next().map(|(at, _)| at.elapsed()) else {
            state.is_reviewed = false;
            return Review::Idle;
        };
        // It ends only well short of that, so that it does not come and go.
        let is_change = (waited >= USUAL_WAIT && state.set_standing(true))
            || (waited < USUAL_WAIT / 4 && state.set_standing(false));
        if is_change { Review::Changed } else { Review::Unchanged }
    }

    /// Takes a ballot away. Returns whether it was the last, and the servers must yet hear that a backlog has ended.
    pub fn remove(&self, number: u64) -> bool {
        let mut state = self.state.lock();
        state.ballots.remove(&number);
        if !state.ballots.is_empty() {
            return false;
        }
        state.set_standing(false);
        std::mem::take(&mut state.owes_end)
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn one_ballot_that_waits_for_a_second_is_a_backlog_and_the_notice_dates_the_oldest() {
    let backlog = Backlog::new();
    let (first, _) = backlog.add(5000);
    assert_eq!((backlog.review(), backlog.notice()), (Review::Unchanged, None));
    tokio::time::advance(USUAL_WAIT).await;
    let (second, _) = backlog.add(6000);
    assert_eq!(backlog.review(), Review::Changed);
    let told = || backlog.notice().map(|(notice, oldest)| (notice.changes, oldest));
    assert_eq!(told(), Some((1, Some(Oldest { handed_ms: 5000, waited_ms: 1000 }))));
    assert!(!backlog.remove(first));
    assert_eq!(told(), Some((1, Some(Oldest { handed_ms: 6000, waited_ms: 0 }))));
    assert!(backlog.remove(second));
    assert_eq!((told(), backlog.review()), (Some((2, None)), Review::Idle));
}
