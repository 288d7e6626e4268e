//! Servers 1, 2 and 3 try to make an honest scheduler wait for them.
//!
//! Server 3 sits on its check of server 0's shuffle. Its accomplices offer shuffles that nobody asked
//! for and withhold them, and accuse each other's, so that they stay open after they are beaten.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use parmix_conformance::{Attempt, Plan, Play};
use parmix_core::{
    peers::{Contact, Peers},
    scheduler::{Duty, Scheduler},
};
use parmix_crypto::ServerId;
use parmix_protocol::{Blob, Held, OfferId, State, chain::NodeId};

const TICK_MS: u64 = 500;
const STALLER: u16 = 3;

struct Stall {
    play: Play,
    state: State,
    scheduler: Scheduler,
    now_ms: u64,
    victim: OfferId,
    decoys: Vec<Attempt>,
    /// The staller's downloads.
    peers: Peers,
}

impl Stall {
    /// Every shuffle and every check takes a tick.
    fn new() -> Self {
        let play = Play::new(Plan::nine(81)).start_mixing().clone();
        let in_turn = Vec::from_iter((0..9).map(|batch| play.shuffle(batch, 0, batch as u16)));
        let (held_up, others) = in_turn.split_first().unwrap();
        let unasked =
            |author| (1..9).filter(move |&batch| batch != author).map(move |b| (b, author));
        let decoys =
            unasked(1).chain(unasked(2)).map(|(batch, liar)| play.shuffle(batch.into(), 0, liar));
        let (decoys, state) = (Vec::from_iter(decoys), play.state());
        let mut stall = Self {
            peers: Peers::new(play.round().clone(), NodeId(STALLER)),
            play,
            state,
            scheduler: Scheduler::new(None),
            now_ms: 0,
            victim: held_up.id,
            decoys,
        };
        stall.tick();
        for decoy in &stall.decoys {
            let accomplice = 3 - decoy.id.author.0;
            stall.play.offer(decoy, 0).say(accomplice, decoy.accusation());
        }
        for attempt in &in_turn {
            stall.play.offer(attempt, 0);
        }
        stall.tick();
        stall.play.say(1, held_up.vouch(1)).say(2, held_up.vouch(2));
        for attempt in others {
            stall.vouch(attempt, (1..=3).map(|after| (attempt.id.author.0 + after) % 9));
        }
        stall.tick();
        stall
    }

    fn vouch(&mut self, attempt: &Attempt, servers: impl IntoIterator<Item = u16>) {
        for server in servers {
            self.play.say(server, attempt.vouch(server));
        }
    }

    fn tick(&mut self) {
        for block in self.play.blocks.iter().skip(self.state.height() as usize) {
            self.state.apply(block).unwrap();
        }
        self.now_ms += TICK_MS;
        let present = self.play.round().servers().collect();
        let starved = self.peers.contact(true, self.now_ms).starved;
        let contact = Contact { in_step: true, present, starved, ..Contact::default() };
        self.scheduler.update(self.state.progress(), &contact, self.now_ms);
    }

    /// When another checker is called, if the liars make a move at each tick.
    fn relieved_ms(mut self, mut make_move: impl FnMut(&mut Self)) -> u64 {
        let relief = (Duty::Check(self.victim), ServerId(STALLER + 1));
        while !self.scheduler.pending().any(|(duty, server, _)| (duty, server) == relief) {
            assert!(self.now_ms < 3_600_000, "no other checker was called");
            make_move(&mut self);
            self.tick();
        }
        self.now_ms
    }
}

#[test]
fn a_checker_gains_no_time_by_working_through_its_accomplices_offers() {
    let one_now_and_then = |stall: &mut Stall| {
        if stall.now_ms.is_multiple_of(3000)
            && let Some(decoy) = stall.decoys.pop()
        {
            stall.vouch(&decoy, [STALLER]);
        }
    };
    assert_eq!(Stall::new().relieved_ms(one_now_and_then), Stall::new().relieved_ms(|_| ()));
}

#[test]
fn offers_that_were_served_late_on_purpose_do_not_set_the_pace() {
    let all_at_the_last_moment = |stall: &mut Stall| {
        if stall.now_ms == 3500 {
            for decoy in std::mem::take(&mut stall.decoys) {
                stall.vouch(&decoy, [STALLER, 4, 5]);
            }
        }
    };
    assert_eq!(Stall::new().relieved_ms(all_at_the_last_moment), Stall::new().relieved_ms(|_| ()));
}

/// A liar can put an honest blob's hash into its own offer, with another length. Nobody can get that blob.
#[test]
fn a_server_that_is_starved_of_a_namesake_is_not_taken_to_be_starved_of_the_true_blob() {
    let asking_in_vain = |extra_bytes| {
        move |stall: &mut Stall| {
            let offered = stall.state.progress().mix().unwrap().offer(stall.victim).unwrap();
            let Blob { digest, len } = offered.offer().blobs[0];
            let blob = Blob { digest, len: len + extra_bytes };
            let held = Held { blob, task: stall.victim.task, holders: vec![] };
            stall.peers.requests(&[held], &[], stall.now_ms);
        }
    };
    let timeout_ms = Stall::new().relieved_ms(|_| ());
    assert!(Stall::new().relieved_ms(asking_in_vain(0)) < timeout_ms);
    assert_eq!(Stall::new().relieved_ms(asking_in_vain(1)), timeout_ms);
}
