//! Exponential backoff for the view timeout.
//!
//! A short timeout skips a dead leader soon, but would skip every leader on a loaded machine or a
//! thin link. So it grows while views are slow. The engine's own intervals are fixed, and its clock
//! runs slow to match.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

const GROWTH: f64 = 1.5;
const DECAY: f64 = 0.8;
const MAX_STRETCH: f64 = 60.0;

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
}

impl Backoff {
    pub fn new(base: Duration, now: SystemTime) -> Self {
        let inner = Inner { stretch: 1.0, real_time: now, engine_time: now, timed: None };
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
    }
}

impl Inner {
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
}
