//! Watches the time of day for jumps against a clock that NTP can neither step nor slew.

use std::{
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use parmix_core::clock_jump::MIN_JUMP_MS;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{Error, durable::write_durably};

/// Its name in the node's folder. An operator deletes it to say that the time is right.
pub(crate) const ANCHOR_FILE: &str = "clock-anchor.json";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The two clocks may drift apart by a millisecond in this many. That is 200 ppm, several times a usual crystal's error.
const MS_PER_DRIFT_MS: i64 = 5000;
const SAVE_PAUSE: Duration = Duration::from_millis(500);
/// The file is written again once the anchor has moved this far.
const UNSAVED_MS: u64 = 100;

/// One moment by both clocks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Reading {
    /// The time since the machine started.
    raw_ms: i64,
    /// When that was, by the time of day.
    booted_ms: i64,
}

impl Reading {
    fn now() -> Self {
        loop {
            let (before_ms, day, after_ms) = (raw_ms(), SystemTime::UNIX_EPOCH.elapsed(), raw_ms());
            let day_ms = day.unwrap_or_default().as_millis() as i64;
            // A thread that was held up between its readings would see a jump.
            if after_ms - before_ms <= 2 {
                return Self { raw_ms: after_ms, booted_ms: day_ms - after_ms };
            }
        }
    }

    /// How far the time of day has run ahead since this reading, which meanwhile follows as much as drift explains.
    fn follow(&mut self, now: Self) -> i64 {
        let drift_ms = (now.raw_ms - self.raw_ms).max(0) / MS_PER_DRIFT_MS;
        self.raw_ms += drift_ms * MS_PER_DRIFT_MS;
        self.booted_ms += (now.booted_ms - self.booted_ms).clamp(-drift_ms, drift_ms);
        now.booted_ms - self.booted_ms
    }
}

/// The hardware's count since the machine started, with the time for which it was suspended.
fn raw_ms() -> i64 {
    let [raw, boot, awake] =
        [ClockId::MonotonicRaw, ClockId::Boottime, ClockId::Monotonic].map(|clock| {
            let time = clock_gettime(clock);
            time.tv_sec * 1_000_000 + time.tv_nsec / 1000
        });
    (raw + boot - awake) / 1000
}

#[derive(Serialize, Deserialize)]
struct Saved {
    boot_id: String,
    anchor: Reading,
}

/// The last reading at which the time of day was taken to be right.
pub(crate) struct Anchor(Mutex<Reading>);

impl Anchor {
    pub(crate) fn new() -> Self {
        Self(Mutex::new(Reading::now()))
    }

    /// How far the time of day has jumped ahead, or back if negative.
    pub(crate) fn jump_ms(&self) -> i64 {
        self.0.lock().follow(Reading::now())
    }

    /// Takes a jump ahead to be a true correction, as far as it leads up to `vouched_ms`.
    pub(crate) fn accept_up_to(&self, vouched_ms: i64) {
        let (mut anchor, now) = (self.0.lock(), Reading::now());
        let booted_ms = vouched_ms.saturating_sub(now.raw_ms).min(now.booted_ms);
        anchor.booted_ms = anchor.booted_ms.max(booted_ms);
    }

    /// Takes the anchor from `file` at once, so that a restart hides no jump. Returns a task that keeps the file, and
    /// logs each jump.
    pub(crate) fn keep(
        self: Arc<Self>,
        file: PathBuf,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let boot_id = fs::read_to_string(BOOT_ID).unwrap_or_default();
        let saved =
            fs::read(&file).ok().and_then(|json| serde_json::from_slice::<Saved>(&json).ok());
        // The raw clock starts afresh with the machine.
        let saved = saved.filter(|saved| saved.boot_id == boot_id && !boot_id.is_empty());
        let saved = saved.map(|saved| saved.anchor);
        if let Some(anchor) = saved {
            *self.0.lock() = anchor;
        }
        let mut keeper = Keeper { anchor: self, file, boot_id, saved, logged_ms: 0 };
        async move {
            loop {
                keeper = tokio::task::spawn_blocking(move || keeper.look()).await?;
                tokio::time::sleep(SAVE_PAUSE).await;
            }
        }
    }
}

struct Keeper {
    anchor: Arc<Anchor>,
    file: PathBuf,
    boot_id: String,
    /// What the file holds.
    saved: Option<Reading>,
    logged_ms: i64,
}

impl Keeper {
    fn look(mut self) -> Self {
        if self.saved.is_some() && matches!(self.file.try_exists(), Ok(false)) {
            tracing::info!("{ANCHOR_FILE} was deleted, so the time is taken to be right");
            (*self.anchor.0.lock(), self.saved, self.logged_ms) = (Reading::now(), None, 0);
        }
        let jump_ms = self.anchor.jump_ms();
        if jump_ms.abs_diff(self.logged_ms) >= MIN_JUMP_MS {
            tracing::warn!(
                jump_ms,
                "the time of day has moved against the monotonic clock; check NTP"
            );
            self.logged_ms = jump_ms;
        }
        let anchor = *self.anchor.0.lock();
        if self.saved.is_none_or(|saved| saved.booted_ms.abs_diff(anchor.booted_ms) >= UNSAVED_MS) {
            // A full disk is reported by those who cannot do without it. This is tried again.
            if self.save(anchor).is_ok() {
                self.saved = Some(anchor);
            }
        }
        self
    }

    fn save(&self, anchor: Reading) -> io::Result<()> {
        let saved = Saved { boot_id: self.boot_id.clone(), anchor };
        write_durably(&self.file, &serde_json::to_vec(&saved)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The jump after a day in which the time of day gains so much in each second.
    fn after_a_day(gain_us: i64) -> i64 {
        let (mut anchor, mut jump_ms) = (Reading { raw_ms: 0, booted_ms: 0 }, 0);
        for second in 0..=86_400 {
            jump_ms = anchor
                .follow(Reading { raw_ms: second * 1000, booted_ms: second * gain_us / 1000 });
        }
        jump_ms
    }

    #[test]
    fn drift_is_no_jump_but_small_steps_add_up_to_one() {
        assert_eq!([after_a_day(100), after_a_day(-100)], [0, 0]);
        assert_eq!(after_a_day(1200), 86_400);
    }

    #[test]
    fn a_long_quiet_time_excuses_no_jump() {
        let mut anchor = Reading { raw_ms: 0, booted_ms: 0 };
        assert_eq!(anchor.follow(Reading { raw_ms: 1 << 33, booted_ms: 0 }), 0);
        assert_eq!(anchor.follow(Reading { raw_ms: 1 << 33, booted_ms: 30_000 }), 30_000);
    }

    #[test]
    fn others_can_vouch_for_a_jump_and_for_no_more() {
        let anchor = Anchor::new();
        anchor.0.lock().booted_ms -= 3_600_000;
        anchor.accept_up_to(0);
        assert!(anchor.jump_ms() > 3_500_000);
        anchor.accept_up_to(i64::MAX);
        assert!(anchor.jump_ms().unsigned_abs() < MIN_JUMP_MS);
    }
}
