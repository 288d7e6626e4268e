//! The record of when this node dropped connections or turned ballots away, for its status and its log.
//!
//! A node cannot tell whose connection it dropped, and anyone can make it drop some for a moment. So it says that it
//! was overloaded, which is cause for an extension, only if it had no room for a ballot or the trouble lasted.
//! Briefer trouble is passed to the core too, for which it is cause just before the cutoff.

use std::collections::VecDeque;

use parking_lot::Mutex;
use parmix_api::TurnedAway;

/// A spell ends once nobody has been turned away for this long.
const SPELL_GAP_MS: u64 = 10_000;
const MAX_SPELLS: usize = 16;
/// Dropped connections are an overload if they fall in this many of the last [`SECONDS_WATCHED`] seconds. Anything
/// shorter costs no ballot while the page has time to try again.
const OVERLOADED_SECONDS: usize = 5;
const SECONDS_WATCHED: u64 = 10;
/// A ballot that is begun this long before the cutoff must count.
const SPARE_MS: u64 = 250;
/// The margin on that, for a caller's time before and after the queue, which the queue does not show.
const UNSEEN_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Spells(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    /// The latest, oldest first.
    spells: VecDeque<TurnedAway>,
    /// The latest seconds of the node's clock in which the port could not keep up.
    busy_seconds: Vec<u64>,
    last_overloaded_ms: Option<u64>,
    /// When the port could not keep up, however briefly, if the core has not been told yet.
    busy_ms: Option<u64>,
    /// When a caller last waited for [`SPARE_MS`] or more.
    kept_waiting_ms: Option<u64>,
}

impl Spells {
    /// Notes that `ballots` were told "busy". Only valid ballots can fill a node so far.
    pub(crate) fn note_ballots(&self, now_ms: u64, ballots: u64) {
        self.note_busy(now_ms);
        self.0.lock().note(now_ms, ballots, 0, true);
    }

    /// Notes that `connections` were dropped unread. `is_busy` says that a small flood would not explain it.
    pub(crate) fn note_connections(&self, now_ms: u64, connections: u64, is_busy: bool) {
        let (mut inner, second) = (self.0.lock(), now_ms / 1000);
        inner.busy_seconds.retain(|&earlier| earlier.abs_diff(second) < SECONDS_WATCHED);
        if is_busy && !inner.busy_seconds.contains(&second) {
            inner.busy_seconds.push(second);
        }
        if is_busy {
            inner.busy_ms.get_or_insert(now_ms);
        }
        let is_overloaded = is_busy && inner.busy_seconds.len() >= OVERLOADED_SECONDS;
        inner.note(now_ms, 0, connections, is_overloaded);
    }

    /// Notes that a caller has been waiting for its handshake for `wait_ms`, which is a tenth of a second or more.
    pub(crate) fn note_wait(&self, now_ms: u64, wait_ms: u64, cutoff_ms: u64) {
        if wait_ms >= SPARE_MS {
            self.0.lock().kept_waiting_ms = Some(now_ms);
        }
        let is_long = wait_ms >= SPARE_MS || now_ms + SPARE_MS - UNSEEN_MS >= cutoff_ms;
        // A port that stood still over the cutoff finds its timely callers only afterwards.
        let was_timely = now_ms.saturating_sub(wait_ms) + UNSEEN_MS < cutoff_ms;
        if is_long && was_timely {
            self.note_busy(now_ms.min(cutoff_ms - 1));
        }
    }

    /// Notes that the port could not keep up, though it may have turned nobody away.
    fn note_busy(&self, at_ms: u64) {
        // The first since the last tick is kept, since a later one may be past the cutoff.
        self.0.lock().busy_ms.get_or_insert(at_ms);
    }

    pub(crate) fn take_busy_ms(&self) -> Option<u64> {
        self.0.lock().busy_ms.take()
    }

    pub(crate) fn all(&self) -> Vec<TurnedAway> {
        self.0.lock().spells.iter().copied().collect()
    }

    pub(crate) fn kept_waiting_ms(&self) -> Option<u64> {
        self.0.lock().kept_waiting_ms
    }

    pub(crate) fn last_overloaded_ms(&self) -> Option<u64> {
        self.0.lock().last_overloaded_ms
    }
}

impl Inner {
    fn note(&mut self, now_ms: u64, ballots: u64, connections: u64, is_overloaded: bool) {
        if self.spells.back().is_none_or(|last| now_ms >= last.until_ms + SPELL_GAP_MS) {
            self.begin_spell(now_ms);
        }
        let Some(spell) = self.spells.back_mut() else { return };
        let has_lasted = now_ms.saturating_sub(spell.from_ms) / SPELL_GAP_MS
            > (spell.until_ms - spell.from_ms) / SPELL_GAP_MS;
        let is_first = spell.ballots + spell.connections == 0;
        spell.until_ms = spell.until_ms.max(now_ms);
        spell.ballots += ballots;
        spell.connections += connections;
        let TurnedAway { ballots, connections, .. } = *spell;
        if is_overloaded && (!spell.overloaded || has_lasted) {
            tracing::warn!(
                ballots,
                connections,
                "overloaded: turning away ballots or connections; pages send again"
            );
        } else if is_first || has_lasted {
            tracing::warn!(
                connections,
                "dropped connections unread, which may be members'; pages send again"
            );
        }
        if is_overloaded {
            spell.overloaded = true;
            self.last_overloaded_ms = Some(now_ms);
        }
    }

    fn begin_spell(&mut self, now_ms: u64) {
        if self.spells.len() == MAX_SPELLS {
            // Brief floods must not push a real overload out of the list.
            let first_mild = self.spells.iter().position(|spell| !spell.overloaded);
            self.spells.remove(first_mild.unwrap_or(0));
        }
        let (from_ms, until_ms) = (now_ms, now_ms);
        self.spells.push_back(TurnedAway {
            from_ms,
            until_ms,
            ballots: 0,
            connections: 0,
            overloaded: false,
        });
    }
}

#[test]
fn a_quiet_gap_ends_a_spell_and_only_the_latest_are_kept() {
    let spells = Spells::default();
    spells.note_ballots(1_000, 3);
    spells.note_connections(9_000, 5, false);
    let first = TurnedAway {
        from_ms: 1_000,
        until_ms: 9_000,
        ballots: 3,
        connections: 5,
        overloaded: true,
    };
    assert_eq!(spells.all(), [first]);
    for minute in 1..=100 {
        spells.note_ballots(minute * 60_000, 1);
    }
    assert_eq!((spells.all().len(), spells.last_overloaded_ms()), (MAX_SPELLS, Some(6_000_000)));
}

#[test]
fn dropped_connections_are_cause_for_an_extension_only_if_the_port_was_busy_in_five_of_ten_seconds()
{
    let spells = Spells::default();
    // A small flood all the time, and in each ten seconds a burst that takes four.
    for now_ms in (0..60_000).step_by(100) {
        spells.note_connections(now_ms, 1000, now_ms % 10_000 >= 6_000);
    }
    assert_eq!((spells.last_overloaded_ms(), spells.all()[0].overloaded), (None, false));
    spells.note_connections(60_000, 1, true);
    assert_eq!((spells.last_overloaded_ms(), spells.all()[0].overloaded), (Some(60_000), true));
}

#[test]
fn the_core_is_told_once_of_each_moment_at_which_the_port_could_not_keep_up() {
    let spells = Spells::default();
    spells.note_connections(1000, 5, false);
    assert_eq!(spells.take_busy_ms(), None);
    spells.note_connections(2000, 1, true);
    spells.note_ballots(2005, 1);
    assert_eq!([spells.take_busy_ms(), spells.take_busy_ms()], [Some(2000), None]);
    spells.note_ballots(3000, 1);
    assert_eq!(spells.take_busy_ms(), Some(3000));
}

#[test]
fn a_short_wait_counts_only_if_it_may_make_a_timely_ballot_late() {
    const C: u64 = 100_000;
    let cases = [
        (C - 1000, 240, None),
        (C - 1000, 250, Some(C - 1000)),
        (C - 100, 100, Some(C - 100)),
        (C + 10, 200, Some(C - 1)),
        (C + 1000, 1050, None),
    ];
    for (now_ms, wait_ms, busy_ms) in cases {
        let spells = Spells::default();
        spells.note_wait(now_ms, wait_ms, C);
        assert_eq!(spells.take_busy_ms(), busy_ms, "{wait_ms} ms until {now_ms}");
    }
}

#[test]
fn a_slow_line_is_shown_as_a_wait_and_not_as_members_turned_away() {
    let spells = Spells::default();
    spells.note_wait(1000, 100, 100_000);
    assert_eq!(spells.kept_waiting_ms(), None);
    spells.note_wait(2000, 1000, 100_000);
    assert_eq!((spells.kept_waiting_ms(), spells.all()), (Some(2000), vec![]));
}
