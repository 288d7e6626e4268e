//! Watches the time of day for jumps against a clock that NTP can neither step nor slew.

use std::{
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{Error, durable::write_durably};

const MIN_JUMP_MS: u64 = 1000;

/// Its name in the node's folder. An operator deletes it to say that the time is right.
pub(crate) const ANCHOR_FILE: &str = "clock-anchor.json";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// The two clocks may drift apart by a millisecond in this many. That is 200 ppm, several times a usual crystal's error.
const MS_PER_DRIFT_MS: i64 = 5000;
/// A smaller step leaves the clock steady. It is half of the default δ.
const STEADY_MS: u64 = 250;
const SAVE_PAUSE: Duration = Duration::from_millis(500);
/// The file is written again once an anchor, or the time of day, has moved this far.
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

    /// Keeps no more of a jump ahead than the last process saw, at `seen_booted_ms`.
    ///
    /// A step made while the node was down is taken to be right, as after a reboot. Otherwise nodes that were stopped
    /// to have their clocks mended would wait out the whole correction before they ended an embargo.
    fn resume(&mut self, seen_booted_ms: i64, now: Self) {
        let seen_jump_ms = (seen_booted_ms - self.booted_ms).max(0);
        self.booted_ms = self.booted_ms.max(now.booted_ms - seen_jump_ms);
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
    /// The last [`Reading::booted_ms`] that a running process saw.
    seen_booted_ms: i64,
    anchors: Readings,
}

impl Saved {
    /// Whether `latest` differs too little to be worth a write.
    fn stands_for(&self, latest: &Self) -> bool {
        let is_saved = |(round, anchor): (&String, &Anchor)| {
            self.anchors.get(round).is_some_and(|saved| {
                saved.steady_since_ms == anchor.steady_since_ms
                    && saved.reading.booted_ms.abs_diff(anchor.reading.booted_ms) < UNSAVED_MS
                    && saved.lasting.booted_ms.abs_diff(anchor.lasting.booted_ms) < UNSAVED_MS
                    && saved.lasting_offset_ms.abs_diff(anchor.lasting_offset_ms) < UNSAVED_MS
            })
        };
        self.seen_booted_ms.abs_diff(latest.seen_booted_ms) < UNSAVED_MS
            && latest.anchors.iter().all(is_saved)
    }
}

/// What is kept for one round.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Anchor {
    reading: Reading,
    /// The same, but a step that was made while the node was down counts too.
    lasting: Reading,
    /// How much of a rehearsal's offset is no jump, on those terms.
    lasting_offset_ms: i64,
    /// The [`Reading::booted_ms`] since the last step, with a rehearsal's offset.
    steady_booted_ms: i64,
    /// When that step was first seen, by the time of day.
    steady_since_ms: i64,
}

/// By a round's id, or by [`HOST`].
type Readings = BTreeMap<String, Anchor>;
/// The anchor that only the log goes by.
const HOST: &str = "host";

/// The last readings at which the time of day was taken to be right.
///
/// Each round has its own, from when it first runs. Corrections before that took no time from its members, and with
/// no round running no peer could have vouched for them.
#[derive(Default)]
pub(crate) struct Anchors(Mutex<Readings>);

impl Anchors {
    /// How far the time of day has jumped ahead in a round, or back if negative.
    pub(crate) fn jump_ms(&self, round: &str, offset_ms: i64) -> i64 {
        let (mut anchors, now) = (self.0.lock(), Reading::now());
        let steady_booted_ms = now.booted_ms + offset_ms;
        let fresh = Anchor {
            reading: now,
            lasting: now,
            lasting_offset_ms: offset_ms,
            steady_booted_ms,
            steady_since_ms: steady_booted_ms + now.raw_ms,
        };
        let anchor = anchors.entry(round.to_owned()).or_insert(fresh);
        if anchor.steady_booted_ms.abs_diff(steady_booted_ms) > STEADY_MS {
            anchor.steady_booted_ms = fresh.steady_booted_ms;
            anchor.steady_since_ms = fresh.steady_since_ms;
        }
        anchor.reading.follow(now)
    }

    /// As [`Anchors::jump_ms`], with the steps that were made while the node was down and its machine was not. Also
    /// returns how far a rehearsal's offset has jumped in that time.
    pub(crate) fn lasting_jumps_ms(&self, round: &str, offset_ms: i64) -> (i64, i64) {
        self.jump_ms(round, offset_ms);
        let (mut anchors, now) = (self.0.lock(), Reading::now());
        let Some(anchor) = anchors.get_mut(round) else { return (0, 0) };
        (anchor.lasting.follow(now), offset_ms - anchor.lasting_offset_ms)
    }

    /// Since when a round's clock is known not to have been stepped, by that clock.
    pub(crate) fn steady_since_ms(&self, round: &str, offset_ms: i64) -> u64 {
        self.jump_ms(round, offset_ms);
        self.0.lock().get(round).map_or(u64::MAX, |anchor| anchor.steady_since_ms.unsigned_abs())
    }

    /// Takes a jump ahead to be a true correction, as far as it leads up to `vouched_ms`.
    pub(crate) fn accept_up_to(&self, round: &str, vouched_ms: i64) {
        let (mut anchors, now) = (self.0.lock(), Reading::now());
        let Some(Anchor { reading: anchor, .. }) = anchors.get_mut(round) else { return };
        let booted_ms = vouched_ms.saturating_sub(now.raw_ms).min(now.booted_ms);
        anchor.booted_ms = anchor.booted_ms.max(booted_ms);
    }

    /// The same for the [lasting jumps](Anchors::lasting_jumps_ms).
    pub(crate) fn accept_lasting_up_to(&self, round: &str, vouched_ms: i64, offset_ms: i64) {
        let (mut anchors, now) = (self.0.lock(), Reading::now());
        let Some(Anchor { lasting, lasting_offset_ms, .. }) = anchors.get_mut(round) else {
            return;
        };
        let booted_ms = vouched_ms.saturating_sub(now.raw_ms);
        lasting.booted_ms =
            lasting.booted_ms.max(now.booted_ms.min(booted_ms - *lasting_offset_ms));
        *lasting_offset_ms = offset_ms.min(booted_ms - now.booted_ms).max(*lasting_offset_ms);
    }

    /// Takes the anchors from `file` at once, so that a restart hides no jump that was seen. Returns a task that keeps
    /// the file, and logs each jump.
    pub(crate) fn keep(
        self: Arc<Self>,
        file: PathBuf,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let boot_id = fs::read_to_string(BOOT_ID).unwrap_or_default();
        let saved =
            fs::read(&file).ok().and_then(|json| serde_json::from_slice::<Saved>(&json).ok());
        // The raw clock starts afresh with the machine.
        let saved = saved.filter(|saved| saved.boot_id == boot_id && !boot_id.is_empty());
        if let Some(saved) = &saved {
            let (mut anchors, now) = (self.0.lock(), Reading::now());
            anchors.clone_from(&saved.anchors);
            for anchor in anchors.values_mut() {
                anchor.reading.resume(saved.seen_booted_ms, now);
            }
        }
        let mut keeper = Keeper { anchors: self, file, boot_id, saved, logged_ms: 0 };
        async move {
            loop {
                keeper = tokio::task::spawn_blocking(move || keeper.look()).await?;
                tokio::time::sleep(SAVE_PAUSE).await;
            }
        }
    }
}

struct Keeper {
    anchors: Arc<Anchors>,
    file: PathBuf,
    boot_id: String,
    /// What the file holds.
    saved: Option<Saved>,
    logged_ms: i64,
}

impl Keeper {
    fn look(mut self) -> Self {
        if self.saved.is_some() && matches!(self.file.try_exists(), Ok(false)) {
            tracing::info!("{ANCHOR_FILE} was deleted, so the time is taken to be right");
            self.anchors.0.lock().clear();
            (self.saved, self.logged_ms) = (None, 0);
        }
        let jump_ms = self.anchors.jump_ms(HOST, 0);
        if jump_ms.abs_diff(self.logged_ms) >= MIN_JUMP_MS {
            tracing::warn!(
                jump_ms,
                "the time of day has moved against the monotonic clock; check NTP"
            );
            self.logged_ms = jump_ms;
        }
        let anchors = self.anchors.0.lock().clone();
        let seen_booted_ms = Reading::now().booted_ms;
        let latest = Saved { boot_id: self.boot_id.clone(), seen_booted_ms, anchors };
        let is_saved = self.saved.as_ref().is_some_and(|saved| saved.stands_for(&latest));
        // A full disk is reported by those who cannot do without it. This is tried again.
        if !is_saved && self.save(&latest).is_ok() {
            self.saved = Some(latest);
        }
        self
    }

    fn save(&self, saved: &Saved) -> io::Result<()> {
        write_durably(&self.file, &serde_json::to_vec(saved)?)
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

    /// The jump after a restart, if the last process saw one of `seen_ms` and the clock was then stepped.
    fn after_a_restart(seen_ms: i64, step_ms: i64) -> i64 {
        let mut anchor = Reading { raw_ms: 0, booted_ms: 0 };
        let now = Reading { raw_ms: 0, booted_ms: seen_ms + step_ms };
        anchor.resume(seen_ms, now);
        anchor.follow(now)
    }

    #[test]
    fn a_restart_keeps_the_jump_that_was_seen_and_adds_none() {
        assert_eq!(after_a_restart(0, 60_000), 0);
        assert_eq!(after_a_restart(-30_000, 60_000), 0);
        assert_eq!(after_a_restart(30_000, 0), 30_000);
        assert_eq!(after_a_restart(30_000, 60_000), 30_000);
    }

    #[test]
    fn a_clock_that_is_put_back_while_the_node_is_down_loses_its_jump() {
        assert_eq!(after_a_restart(30_000, -30_000), 0);
        assert_eq!(after_a_restart(30_000, -10_000), 20_000);
    }

    /// The clock has jumped an hour ahead while the round "old" ran.
    fn after_a_jump() -> Anchors {
        let anchors = Anchors::default();
        anchors.jump_ms("old", 0);
        anchors.0.lock().get_mut("old").unwrap().reading.booted_ms -= 3_600_000;
        anchors
    }

    #[test]
    fn others_can_vouch_for_a_jump_and_for_no_more() {
        let anchors = after_a_jump();
        anchors.accept_up_to("old", 0);
        assert!(anchors.jump_ms("old", 0) > 3_500_000);
        anchors.accept_up_to("old", i64::MAX);
        assert!(anchors.jump_ms("old", 0).unsigned_abs() < MIN_JUMP_MS);
    }

    #[test]
    fn a_step_while_the_node_was_down_is_a_lasting_jump_until_others_vouch_for_it() {
        let anchors = Anchors::default();
        anchors.jump_ms("round", 0);
        anchors.0.lock().get_mut("round").unwrap().lasting.booted_ms -= 3_600_000;
        anchors.accept_lasting_up_to("round", 0, 5000);
        let (step_ms, offset_ms) = anchors.lasting_jumps_ms("round", 5000);
        assert!(step_ms > 3_500_000 && offset_ms == 5000);

        anchors.accept_lasting_up_to("round", i64::MAX, 5000);
        let (step_ms, offset_ms) = anchors.lasting_jumps_ms("round", 5000);
        assert!(step_ms.unsigned_abs() < MIN_JUMP_MS && offset_ms == 0);
    }

    #[test]
    fn a_clock_is_steady_since_its_last_step() {
        let anchors = Anchors::default();
        let since_ms = anchors.steady_since_ms("round", 0);
        assert_eq!(anchors.steady_since_ms("round", 100), since_ms);
        assert!(anchors.steady_since_ms("round", 4000) >= since_ms + 3900);
    }

    #[test]
    fn a_new_round_inherits_no_jump_and_hides_none_from_an_older_one() {
        let anchors = after_a_jump();
        assert_eq!(anchors.jump_ms("new", 0), 0);
        assert!(anchors.jump_ms("old", 0) > 3_500_000);
    }
}
