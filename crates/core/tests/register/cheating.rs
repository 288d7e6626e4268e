//! One vote through random moves, marks, withdrawals, aborts, corrections and handovers, while one issuer of two cheats.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use parmix_conformance::{Parties, Plan};
use parmix_core::ledger::Admission;
use parmix_crypto::MemberId;
use parmix_protocol::{IssuerId, Round, SignedChange, register::Standing};
use proptest::prelude::*;

use crate::{
    handovers::{hand_over, propose_rerun},
    marks::abort,
    net::{FOUR, Net},
    withdrawals::withdrawal,
};

/// The first three are on the roll, each in the slot of their number.
const PEOPLE: usize = 4;
const LATE_SLOTS: u32 = 90;

/// What the cheat signs for a late slot, in place of the honest issuer's change.
#[derive(Clone, Copy, Debug)]
enum Lie {
    Newcomer,
    OriginOf(usize),
    PseudonymOf(usize),
}

#[derive(Clone, Debug)]
enum Step {
    /// An addition, a move or a return, whichever the person needs.
    Place {
        person: usize,
        lie: Option<Lie>,
    },
    Revoke {
        person: usize,
        by: [bool; 2],
    },
    Mark {
        person: usize,
        issuer: u8,
    },
    Withdraw,
    Abort,
    Correct,
    ChangeBodies,
}

fn step() -> impl Strategy<Value = Step> {
    let lie = prop_oneof![
        Just(Lie::Newcomer),
        (0..PEOPLE).prop_map(Lie::OriginOf),
        (0..PEOPLE).prop_map(Lie::PseudonymOf),
    ];
    prop_oneof![
        8 => (0..PEOPLE, prop::option::of(lie)).prop_map(|(person, lie)| Step::Place { person, lie }),
        2 => (0..PEOPLE, any::<[bool; 2]>()).prop_map(|(person, by)| Step::Revoke { person, by }),
        3 => (0..PEOPLE, 0..2_u8).prop_map(|(person, issuer)| Step::Mark { person, issuer }),
        1 => Just(Step::Withdraw),
        2 => Just(Step::Abort),
        3 => Just(Step::Correct),
        2 => Just(Step::ChangeBodies),
    ]
}

struct Vote {
    net: Net,
    honest: u8,
    /// The slots that the honest issuer has given each person, oldest first.
    slots: [Vec<u32>; PEOPLE],
    have_paper: BTreeSet<usize>,
    /// The election's first candidates withdraw one by one.
    withdrawn: usize,
    rounds: Vec<Arc<Round>>,
}

impl Vote {
    fn pending(&self) -> Option<Arc<Round>> {
        self.net.state().pending_rounds().next().cloned()
    }

    /// Whether a half has a key, and whether it is revoked.
    fn half(&self, slot: u32, issuer: u8) -> (bool, bool) {
        let state = self.net.state();
        let half = state.credentials().halves(MemberId(slot)).nth(issuer.into()).unwrap();
        (half.version() == self.version(slot), half.is_revoked())
    }

    fn version(&self, slot: u32) -> u8 {
        (slot >= self.net.register.file().members).into()
    }

    fn is_filled(&self, slot: u32) -> bool {
        self.half(slot, 0).0 && self.half(slot, 1).0
    }

    fn live_slots(&self, person: usize) -> Vec<u32> {
        let is_revoked = |slot| self.half(slot, 0).1 && self.half(slot, 1).1;
        self.slots[person]
            .iter()
            .copied()
            .filter(|&it| self.is_filled(it) && !is_revoked(it))
            .collect()
    }

    fn held(&self, person: usize, issuer: u8) -> Option<u32> {
        self.slots[person].iter().copied().rfind(|&slot| self.half(slot, issuer) == (true, false))
    }

    fn send(&mut self, change: Bytes) -> bool {
        let change = self.net.stamped(change);
        let is_taken = self.net.first().admit_change(&change) == Admission::Accepted;
        if is_taken {
            self.net.run_until(|net| net.state().place_of_change(&change).is_some());
        }
        is_taken
    }

    /// What a desk signs to bring the person `from` to a slot, but under any pseudonym.
    fn arrival(&self, issuer: u8, from: Option<usize>, pseudonym: usize, to: u32) -> Bytes {
        let (state, parties) = (self.net.state(), &self.net.parties);
        let earlier =
            state.credentials().slots_of(IssuerId(issuer), (pseudonym as u128).to_le_bytes());
        let (pseudonym, earlier) = (pseudonym as u32, earlier.count() as u32);
        let last_filled =
            |from: usize| self.slots[from].iter().copied().rfind(|&it| self.is_filled(it));
        match (from.and_then(|from| self.held(from, issuer)), from.and_then(last_filled)) {
            (Some(held), _) => {
                parties.move_to((held, self.version(held)), to, issuer, pseudonym, earlier)
            }
            (None, Some(last)) => parties.return_to(last, to, issuer, pseudonym, earlier),
            (None, None) => parties.add(to, issuer, pseudonym, earlier),
        }
    }

    fn place(&mut self, person: usize, lie: Option<Lie>) {
        let to = self.net.state().credentials().first_free(0..u32::MAX).unwrap().0;
        for issuer in [0, 1] {
            let (from, pseudonym) = match lie.filter(|_| issuer != self.honest) {
                None => (Some(person), person),
                Some(Lie::Newcomer) => (None, person),
                Some(Lie::OriginOf(other)) => (Some(other), person),
                Some(Lie::PseudonymOf(other)) => (Some(other), other),
            };
            if self.send(self.arrival(issuer, from, pseudonym, to)) && issuer == self.honest {
                self.slots[person].push(to);
            }
        }
    }

    fn mark(&mut self, round: &Round, person: usize, issuer: u8) {
        let Some(slot) = self.live_slots(person).pop() else { return };
        let mark = self.net.parties.mark(slot, issuer, self.version(slot));
        let mark =
            SignedChange::parse(&mark).unwrap().body.sign(round.id(), &Parties::issuer_key(issuer));
        let answer = self.net.first().round(round.id()).unwrap().admit(&mark, self.net.now_ms);
        if answer == Admission::Accepted {
            self.net.run_until(|net| net.progress(round).credentials().place_of(&mark).is_some());
            assert!(self.have_paper.insert(person), "person {person} gets a second paper");
        }
    }

    /// Proposes the vote's next round, without so many of the first candidates.
    fn propose(&mut self, struck: usize) -> Arc<Round> {
        let title = format!("Round {}", self.rounds.len());
        let mut manifest = self.net.round(&title, 600_000, self.rounds.last()).manifest().clone();
        manifest.withdrawals = Some(Parties::organiser_key().public());
        manifest.form.questions[2].options.drain(..struck);
        let round = Arc::new(Round::new(manifest).unwrap());
        match self.rounds.last().map(|last| self.net.state().standing(last.id().0)) {
            Some(None) => propose_rerun(&mut self.net, &round),
            _ => self.net.propose(&round),
        }
        self.rounds.push(round.clone());
        round
    }

    fn correct(&mut self) {
        if self.withdrawn > 0 {
            let careless = self.propose(self.withdrawn - 1);
            assert_eq!(self.net.standing(&careless), Standing::Void, "a candidate returns");
        }
        let round = self.propose(self.withdrawn);
        self.net.approve(round.id().0);
        self.net.run_for(1000);
    }

    fn take(&mut self, step: &Step) {
        match (step, self.pending()) {
            (&Step::Place { person, lie }, _) => self.place(person, lie),
            (&Step::Revoke { person, by }, _) => {
                for issuer in [0, 1].into_iter().filter(|&issuer| by[usize::from(issuer)]) {
                    if let Some(slot) = self.held(person, issuer) {
                        self.send(self.net.parties.revoke(slot, issuer, self.version(slot)));
                    }
                }
            }
            (&Step::Mark { person, issuer }, Some(round)) => self.mark(&round, person, issuer),
            (Step::Withdraw, Some(round)) if self.withdrawn < 2 => {
                let (options, name) = (
                    &round.manifest().form.questions[2].options,
                    format!("Option {}", self.withdrawn),
                );
                let option = options.iter().position(|option| *option.title == *name).unwrap();
                self.net.post(&withdrawal(&self.net, &round, 2, option as u16));
                self.withdrawn += 1;
            }
            (Step::Abort, Some(round)) => abort(&mut self.net, &round),
            (Step::Correct, _) => self.correct(),
            (Step::ChangeBodies, None) => hand_over(&mut self.net, "https://new.example"),
            _ => {}
        }
    }

    fn check(&self) {
        for person in 0..PEOPLE {
            assert!(self.live_slots(person).len() <= 1, "person {person} has two live codes");
        }
        if let Some(round) = self.pending() {
            let progress = self.net.progress(&round);
            let marked =
                BTreeSet::from_iter(progress.credentials().marks().map(|(slot, _)| slot.0));
            let holders = self.have_paper.iter().flat_map(|&person| self.live_slots(person));
            assert_eq!(marked, holders.collect(), "the marked slots are not those of the papers");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 64, ..ProptestConfig::default() })]

    #[test]
    fn nobody_gets_a_second_vote_and_no_candidate_returns(
        honest in 0..2_u8,
        steps in prop::collection::vec(step(), 30..50),
    ) {
        let plan = Plan { issuers: 2, late_members: LATE_SLOTS, rules: Plan::MEETING.rules, ..FOUR };
        let mut vote = Vote {
            net: Net::new(plan),
            honest,
            slots: [vec![0], vec![1], vec![2], vec![]],
            have_paper: BTreeSet::new(),
            withdrawn: 0,
            rounds: Vec::new(),
        };
        for step in [Step::Correct].iter().chain(&steps).chain(&[Step::Correct]) {
            vote.take(step);
            vote.check();
        }
    }
}
