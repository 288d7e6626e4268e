//! Exponential backoff for the view timeout.
//!
//! A short timeout skips a dead leader soon, but would skip every leader on a loaded machine or a
//! thin link. So it grows while views are slow. The engine's own intervals are fixed, and its clock
//! runs slow to match.
//!
//! Views are slow in an outage too, where a longer timeout helps nobody. So when a quorum was out of reach,
//! or waited for its disks, and is quick again, the timeout starts afresh.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;

use crate::message::DiskPace;

const GROWTH: f64 = 1.5;
const DECAY: f64 = 0.8;
const MAX_STRETCH: f64 = 60.0;
/// An outage is over when a quorum has answered so many probes in a row.
const GOOD_PROBES: u32 = 2;

pub(crate) struct Backoff {
    base: Duration,
    inner: Mutex<Inner>,
}

struct Inner {
    /// How many real seconds pass in one second of the engine's clock.
    stretch: f64,
    real_time: SystemTime,
    engine_time: SystemTime,
    /// The view that is being timed, and the engine's time when its block became due.
    timed: Option<(u64, SystemTime)>,
    probes: BTreeMap<DiskPace, Probes>,
}

/// What probes have shown of the nodes whose disks keep a certain pace.
#[derive(Default)]
struct Probes {
    /// The nodes that answered the last probe in time, if they were a quorum.
    quick: Option<BTreeSet<NodeId>>,
    /// In an outage, how many probes in a row have been good.
    outage: Option<u32>,
    /// The stretch that was last given up, if no block has come in time since.
    given_up: f64,
}

impl Backoff {
    pub fn new(base: Duration, now: SystemTime) -> Self {
        let inner = Inner {
            stretch: 1.0,
            real_time: now,
            engine_time: now,
            timed: None,
            probes: BTreeMap::new(),
        };
        Self { base, inner: Mutex::new(inner) }
    }

    /// The timeout when all is well.
    pub fn base(&self) -> Duration {
        self.base
    }

    /// The real time that a view may take just now.
    pub fn current(&self) -> Duration {
        self.stretched(self.base)
    }

    /// How long `duration` on the engine's clock really takes.
    pub fn stretched(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.inner.lock().stretch)
    }

    /// The engine's clock. It never goes back, even if the real one does.
    pub fn engine_time(&self, now: SystemTime) -> SystemTime {
        self.inner.lock().tick(now)
    }

    /// Starts to time `view`, whose block has become due.
    pub fn begin(&self, view: u64, now: SystemTime) {
        let mut inner = self.inner.lock();
        inner.timed = Some((view, inner.tick(now)));
    }

    /// Notes that `view` has ended, with a block or without.
    pub fn view_ended(&self, view: u64, with_block: bool, now: SystemTime) {
        let mut inner = self.inner.lock();
        let Some((_, began)) = inner.timed.take_if(|(timed, _)| *timed == view) else { return };
        let used =
            inner.tick(now).duration_since(began).unwrap_or_default().div_duration_f64(self.base);
        let factor = match used {
            0.95.. => GROWTH,
            // Aims at twice the time that views need.
            _ if with_block => (2.0 * used).clamp(DECAY, 1.0),
            _ => 1.0,
        };
        inner.stretch = (inner.stretch * factor).clamp(1.0, MAX_STRETCH);
        if with_block && factor <= 1.0 {
            inner.probes.values_mut().for_each(|probes| probes.given_up = 0.0);
        }
        if inner.stretch <= 1.0 {
            inner.forget_outages();
        }
    }

    /// Notes which nodes have answered a probe within the usual timeout, with disks that keep `pace`,
    /// or `None` if too few have.
    pub fn note_probe(&self, pace: DiskPace, quick: Option<BTreeSet<NodeId>>, now: SystemTime) {
        let mut inner = self.inner.lock();
        let stretch = inner.stretch;
        if stretch <= 1.0 {
            return;
        }
        let probes = inner.probes.entry(pace).or_default();
        probes.outage = if quick.is_some() { probes.outage.map(|good| good + 1) } else { Some(0) };
        probes.quick = quick;
        if probes.outage.take_if(|good| *good >= GOOD_PROBES).is_none() {
            return;
        }
        // Large blocks on thin links look like outages too. The timeout must still outgrow those in the end.
        if stretch >= 2.0 * probes.given_up {
            // Links that come back end the outage at several paces at once, which must not earn a fresh start each.
            probes.given_up = stretch;
            for other in
                inner.probes.values_mut().filter(|it| it.outage.is_some_and(|good| good > 0))
            {
                other.given_up = other.given_up.max(stretch);
            }
            inner.tick(now);
            (inner.stretch, inner.timed) = (1.0, None);
            inner.forget_outages();
        }
    }

    /// The time that a view may take whose leader has given no sign of life. It is not stretched for a node
    /// that is silent while a quorum is quick.
    pub fn for_absent(&self, leader: NodeId) -> Duration {
        let leaves_out = |it: &Probes| it.quick.as_ref().is_some_and(|it| !it.contains(&leader));
        let is_left_out = self.inner.lock().probes.values().any(leaves_out);
        if is_left_out { self.base } else { self.current() }
    }
}

impl Inner {
    fn forget_outages(&mut self) {
        for probes in self.probes.values_mut() {
            (probes.quick, probes.outage) = (None, None);
        }
    }

    fn tick(&mut self, now: SystemTime) -> SystemTime {
        // Threads may arrive out of order with their readings; only a real step back is adopted.
        match now.duration_since(self.real_time) {
            Ok(passed) => self.engine_time += passed.div_f64(self.stretch),
            Err(back) if back.duration() < Duration::from_secs(1) => return self.engine_time,
            Err(_) => {}
        }
        self.real_time = now;
        self.engine_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_grows_until_slow_views_succeed_and_returns_once_they_are_quick() {
        let (base, slow) = (Duration::from_secs(1), Duration::from_secs(9));
        let mut now = SystemTime::UNIX_EPOCH;
        let backoff = Backoff::new(base, now);
        let mut play = |view, needed: Duration| {
            let limit = backoff.current();
            backoff.begin(view, now);
            now += needed.min(limit);
            backoff.view_ended(view, needed < limit, now);
            needed < limit
        };
        let failures = (1..=100).filter(|view| !play(*view, slow)).count();
        assert_eq!(failures, 6);
        assert!((101..=120).all(|view| play(view, base / 50)));
        assert_eq!(backoff.current(), base);
    }

    /// Every view needs 9 s, and every second one is followed by what looks like the end of an outage.
    #[test]
    fn links_that_seem_to_recover_again_and_again_do_not_keep_the_timeout_short() {
        let mut now = SystemTime::UNIX_EPOCH;
        let backoff = Backoff::new(Duration::from_secs(1), now);
        let mut view = 0;
        while backoff.current() < Duration::from_secs(9) {
            view += 1;
            assert!(view < 30, "the timeout stays short");
            backoff.begin(view, now);
            now += backoff.current();
            backoff.view_ended(view, true, now);
            for is_good in [false, true, true].into_iter().filter(|_| view % 2 == 0) {
                for pace in DiskPace::ALL {
                    backoff.note_probe(pace, is_good.then(BTreeSet::new), now);
                }
            }
        }
        assert!(view > 6, "no outage was noticed");
    }
}
