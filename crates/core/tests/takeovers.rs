//! When one server takes over from another.

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is test code")]

use parmix_conformance::{Plan, Play};
use parmix_core::{
    peers::Contact,
    scheduler::{Duty, Scheduler},
};
use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::{OfferId, Statement, Task};

const TICK_MS: u64 = 10;

/// A witness's view of a mix in which nobody delivers.
struct Watch<'a> {
    play: &'a Play,
    scheduler: Scheduler,
    now_ms: u64,
}

impl<'a> Watch<'a> {
    fn new(play: &'a Play) -> Self {
        let mut watch = Self { play, scheduler: Scheduler::new(None), now_ms: 0 };
        watch.tick(None);
        watch
    }

    fn tick(&mut self, absent: Option<ServerId>) {
        let present = self.play.round().servers().filter(|&it| Some(it) != absent).collect();
        let contact = Contact { in_step: true, present, ..Contact::default() };
        self.now_ms += TICK_MS;
        self.scheduler.update(self.play.state().progress(), &contact, self.now_ms);
    }

    fn calls(&self, duty: Duty, server: ServerId) -> bool {
        self.scheduler.pending().any(|call| (call.0, call.1) == (duty, server))
    }

    fn order(&self, duty: Duty) -> Vec<ServerId> {
        self.scheduler.candidates(self.play.state().progress(), duty)
    }

    /// The time at which a second server is called to the duty.
    fn takeover_ms(&mut self, duty: Duty, absent: Option<ServerId>) -> u64 {
        loop {
            self.tick(absent);
            if self.scheduler.pending().filter(|call| call.0 == duty).count() > 1 {
                return self.now_ms;
            }
            assert!(self.now_ms < 600_000, "nobody takes over");
        }
    }
}

#[test]
fn a_stand_in_that_is_called_again_has_only_the_rest_of_its_timeout() {
    let play = Play::new(Plan::nine(81)).start_mixing().clone();
    let mut watch = Watch::new(&play);
    let (duty, first, _) = watch.scheduler.pending().next().unwrap();
    let stand_in = watch.order(duty)[1];
    let timeout_ms = Watch::new(&play).takeover_ms(duty, Some(first));

    while watch.now_ms < timeout_ms / 2 {
        watch.tick(Some(first));
    }
    assert!(watch.calls(duty, stand_in));
    watch.tick(None);
    assert!(!watch.calls(duty, stand_in), "the first server is back, so its stand-in is let go");
    assert_eq!(watch.takeover_ms(duty, Some(first)), timeout_ms + TICK_MS);
}

#[test]
fn its_first_timeout_demotes_only_a_server_that_said_it_was_fast() {
    for (speed, is_demoted) in [(100, false), (400, true)] {
        let mut play = Play::new(Plan::nine(81));
        let deadline_ms = play.open().round().manifest().times.cutoff_ms;
        for server in 0..9 {
            let speed = if server == 0 { speed } else { 100 };
            play.say(server, Statement::Speed { deadline_ms, speed });
        }
        let mut watch = Watch::new(play.start_mixing());
        let (duty, server, _) = watch.scheduler.pending().find(|it| it.1 == ServerId(0)).unwrap();
        watch.takeover_ms(duty, None);
        assert_eq!(watch.order(duty).last() == Some(&server), is_demoted, "at speed {speed}");
    }
}

/// The committee of batch 0 after these handovers.
fn committee_after(handovers: &[(u16, u16)]) -> Vec<u16> {
    let mut play = Play::new(Plan::nine(81)).start_mixing().clone();
    let (batch, first_step) = (BatchId(0), Step(0));
    for &(from, to) in handovers {
        play.say(from, Statement::Handover { batch, first_step, to: ServerId(to) });
    }
    let order = Watch::new(&play).order(Duty::Do(Task::Shuffle { batch, step: first_step }));
    order[..4].iter().map(|server| server.0).collect()
}

#[test]
fn a_server_can_give_away_its_own_seat_but_can_neither_take_one_nor_pass_one_on() {
    assert_eq!(committee_after(&[]), [0, 1, 2, 3]);
    assert_eq!(committee_after(&[(0, 7), (2, 5)]), [7, 1, 5, 3]);
    assert_eq!(committee_after(&[(7, 0), (1, 2)]), [0, 1, 2, 3]);
    assert_eq!(committee_after(&[(0, 6), (6, 8), (1, 6)]), [6, 1, 2, 3]);
}

#[test]
fn the_heir_of_a_server_that_has_shuffled_checks_in_its_place_and_does_not_shuffle() {
    let mut play = Play::new(Plan::nine(81)).start_mixing().clone();
    let batch = BatchId(0);
    for step in 0..3 {
        play.accept(&play.shuffle(0, step, step));
    }
    play.say(2, Statement::Handover { batch, first_step: Step(0), to: ServerId(7) });
    let (watch, task) = (Watch::new(&play), Task::Shuffle { batch, step: Step(3) });
    assert_eq!(watch.order(Duty::Do(task))[0], ServerId(3));
    let checkers = watch.order(Duty::Check(OfferId { task, author: ServerId(3) }));
    assert_eq!(checkers[..3], [0, 1, 7].map(ServerId));
}
