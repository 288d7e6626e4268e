//! The record of when this node dropped connections or turned ballots away, for its status and its log.
//!
//! A node cannot tell whose connection it dropped. So it is *busy* whenever it drops anyone or keeps anyone waiting,
//! and the core is told of each such moment. It is *overloaded* only if it had no room for a ballot, or the trouble
//! lasted and no small flood explains it (specification, 3.11).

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

#[derive(Default)]
pub(crate) struct Spells(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    /// The latest, oldest first.
    spells: VecDeque<TurnedAway>,
    /// The latest seconds of the node's clock in which the port could not keep up.
    strained_seconds: Vec<u64>,
    last_overloaded_ms: Option<u64>,
    /// The earliest moment at which the node was busy, of those that the core has not been told.
    busy_ms: Option<u64>,
    /// When a caller last had a long wait.
    kept_waiting_ms: Option<u64>,
    own_call_failed: bool,
}

impl Spells {
    /// Notes that `ballots` were told "busy". Only valid ballots can fill a node so far.
    pub(crate) fn note_ballots(&self, now_ms: u64, ballots: u64) {
        self.note_busy(now_ms);
        self.0.lock().note(now_ms, ballots, 0, true);
    }

    /// Notes that callers were dropped unread, of which `connections` had addresses that are not known only to cost.
    /// `is_strained` says that a small flood would not explain it.
    pub(crate) fn note_connections(&self, now_ms: u64, connections: u64, is_strained: bool) {
        self.note_busy(now_ms);
        if connections == 0 {
            return;
        }
        let (mut inner, second) = (self.0.lock(), now_ms / 1000);
        inner.strained_seconds.retain(|&earlier| earlier.abs_diff(second) < SECONDS_WATCHED);
        if is_strained && !inner.strained_seconds.contains(&second) {
            inner.strained_seconds.push(second);
        }
        let is_overloaded = is_strained && inner.strained_seconds.len() >= OVERLOADED_SECONDS;
        inner.note(now_ms, 0, connections, is_overloaded);
    }

    /// Notes that a caller has been waiting for `wait_ms`, which is long.
    pub(crate) fn note_wait(&self, now_ms: u64, wait_ms: u64) {
        self.0.lock().kept_waiting_ms = Some(now_ms);
        self.note_busy(now_ms.saturating_sub(wait_ms));
    }

    /// Notes the outcome of a call that the node began to make to itself at `began_ms`.
    pub(crate) fn note_own_call(&self, began_ms: u64, was_answered: bool) {
        self.0.lock().own_call_failed = !was_answered;
        if !was_answered {
            self.note_busy(began_ms);
        }
    }

    pub(crate) fn own_call_failed(&self) -> bool {
        self.0.lock().own_call_failed
    }

    /// Notes that a member may have been turned away.
    pub(crate) fn note_busy(&self, at_ms: u64) {
        let busy_ms = &mut self.0.lock().busy_ms;
        *busy_ms = Some(busy_ms.unwrap_or(at_ms).min(at_ms));
    }

    /// Since when members may have been kept out, if that was so at any time after the last call.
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
fn dropped_connections_are_an_overload_only_if_the_port_was_strained_in_five_of_ten_seconds() {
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
fn the_core_is_told_when_anyone_at_all_was_dropped() {
    let spells = Spells::default();
    spells.note_connections(1000, 0, false);
    assert_eq!((spells.take_busy_ms(), spells.all()), (Some(1000), vec![]));
    spells.note_connections(2000, 1, true);
    spells.note_connections(2002, 5, false);
    spells.note_ballots(2005, 1);
    assert_eq!([spells.take_busy_ms(), spells.take_busy_ms()], [Some(2000), None]);
}

#[test]
fn a_wait_is_busy_from_its_start_and_is_not_shown_as_members_turned_away() {
    let spells = Spells::default();
    spells.note_busy(1900);
    spells.note_wait(2000, 300);
    assert_eq!(spells.take_busy_ms(), Some(1700));
    assert_eq!((spells.kept_waiting_ms(), spells.all()), (Some(2000), vec![]));
}

#[test]
fn a_failed_call_to_itself_makes_a_node_busy_and_shows_until_one_is_answered() {
    let spells = Spells::default();
    spells.note_own_call(1000, false);
    assert_eq!((spells.take_busy_ms(), spells.own_call_failed()), (Some(1000), true));
    spells.note_own_call(2000, true);
    assert_eq!((spells.take_busy_ms(), spells.own_call_failed()), (None, false));
}
