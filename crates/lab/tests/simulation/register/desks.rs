//! Clerks, who carry a desk's steps to the servers as the command does, and the lies that they are told.

use std::collections::{BTreeMap, BTreeSet};

use parmix_api::{
    HalfState,
    roll::{Agreement, CarriedOut, Findings, Inquiry},
};
use parmix_core::ledger::{Admission, Decision};
use parmix_crypto::{MemberId, RoundId};
use parmix_desk::{Ask, Heard, InRound, Job, Placing, Request, Step, ids};
use parmix_protocol::{Reason, SignedChange, Stub, constituency::ConstituencyId};

use super::{World, model::Run};

/// Those on the list, another spelling of one of them, and late members, of whom one has three spellings.
const IDS: [&str; 11] = ["1", "2", "03", "4", "5", "3", "eve", "fay", "41", "041", "41.0"];
const PATIENCE_MS: u64 = 4000;

/// A request, the issuer that makes it, and the round that a look-up is for.
#[derive(Clone, Debug, PartialEq)]
pub struct Asked {
    pub issuer: usize,
    pub request: Request,
    pub round: Option<RoundId>,
}

impl Asked {
    /// No clerk here says that two spellings are two people.
    pub fn person(&self) -> Vec<u8> {
        ids::bare(&self.request.id)
    }
}

pub struct Clerk {
    pub asked: Asked,
    run: Run,
    job: Job,
    step: Step,
    give_up_ms: u64,
    answers: Answers,
}

/// What the servers have said in one step.
#[derive(Default)]
struct Answers {
    agreement: Option<Agreement>,
    slots: BTreeMap<usize, InRound>,
    refusers: BTreeMap<Reason, BTreeSet<usize>>,
}

impl World {
    pub(super) fn draw_request(&mut self) {
        if !self.dice.percent(12) {
            return;
        }
        let earlier = self.model.asked.len();
        let asked = match earlier > 0 && self.dice.percent(25) {
            true => self.model.asked[self.dice.below(earlier)].clone(),
            false => self.new_request(None),
        };
        // The same again at another desk, or something else for the same person, at the same moment.
        match self.dice.below(5) {
            0 => self.begin_request(asked.clone()),
            1 | 2 => {
                let other = self.new_request(Some(asked.person()));
                self.begin_request(other);
            }
            _ => {}
        }
        self.begin_request(asked);
    }

    /// A change that a desk sent long ago reaches an honest server.
    pub(super) fn draw_straggler(&mut self) {
        let kept = Vec::from_iter(self.model.not_on_board().cloned());
        if !kept.is_empty() && self.dice.percent(10) {
            let (entry, servers) = (self.dice.one_of(&kept), self.founding.register.server_count());
            let asked = self.model.sent[&entry].clone();
            self.decide(servers - 1, &asked, &SignedChange::parse(&entry).unwrap());
        }
    }

    fn new_request(&mut self, person: Option<Vec<u8>>) -> Asked {
        let is_wanted =
            |id: &&str| person.as_ref().is_none_or(|person| ids::bare(id.as_bytes()) == *person);
        let id = self.dice.one_of(&Vec::from_iter(IDS.into_iter().filter(is_wanted)));
        let rounds = Vec::from_iter(self.model.state.pending_rounds().map(|round| round.id()));
        let round = (!rounds.is_empty()).then(|| self.dice.one_of(&rounds));
        let placing = Placing {
            home: ConstituencyId(self.dice.below(2) as u16),
            number: None,
            other_person: false,
        };
        let ask = match (self.dice.below(12), round) {
            (0..3, _) => Ask::Add(placing),
            (3..5, _) => Ask::Move(placing),
            (5..7, _) => Ask::Revoke,
            (7..9, _) => Ask::Reissue,
            (9..11, Some(round)) => {
                Ask::Paper { round, stub: Stub::new("hall", self.dice.below(3) as u32).unwrap() }
            }
            _ => Ask::LookUp { in_round: round.is_some() },
        };
        let request =
            Request { id: id.into(), name: self.dice.one_of(&["", "a", "b"]).into(), ask };
        Asked { issuer: self.dice.below(self.founding.desks.len()), request, round }
    }

    pub(super) fn begin_request(&mut self, asked: Asked) {
        let (job, step) = Job::begin(&self.founding.desks[asked.issuer], asked.request.clone());
        let (run, give_up_ms) = (self.model.begins(&asked), self.clock_ms + PATIENCE_MS);
        self.clerks.push(Clerk { asked, run, job, step, give_up_ms, answers: Answers::default() });
    }

    pub(super) fn run_clerks(&mut self) {
        for mut clerk in std::mem::take(&mut self.clerks) {
            if let Step::End(outcome) = &clerk.step {
                self.model.ends(&clerk.asked, &clerk.run, outcome);
                // The second issuer mostly does as the first tells it.
                let is_shared =
                    matches!(clerk.asked.request.ask, Ask::Add(_) | Ask::Move(_) | Ask::Revoke);
                let next = clerk.asked.issuer + 1;
                if outcome.is_ok()
                    && is_shared
                    && next < self.founding.desks.len()
                    && self.mishap(80)
                {
                    self.begin_request(Asked { issuer: next, ..clerk.asked });
                }
            } else if self.mishap(2) || self.clock_ms > clerk.give_up_ms {
                self.model.note("desk stopped", &clerk.asked);
            } else {
                if let Some(heard) = self.ask_servers(&mut clerk) {
                    clerk.step = clerk.job.hear(&self.founding.desks[clerk.asked.issuer], heard);
                    clerk.answers = Answers::default();
                }
                self.clerks.push(clerk);
            }
        }
    }

    /// The liars answer first. Some of the other requests are lost, and some of their answers.
    fn ask_servers(&mut self, clerk: &mut Clerk) -> Option<Heard> {
        let register = self.founding.register.clone();
        let (servers, threshold) = (register.server_count(), register.threshold());
        (0..servers).find_map(|server| {
            let is_liar = self.is_liar(server);
            let [is_sent, is_answered] = [(); 2].map(|()| is_liar || !self.mishap(25));
            is_sent.then_some(())?;
            let Answers { agreement, slots, refusers } = &mut clerk.answers;
            match &clerk.step {
                Step::Inquire { inquiry, least_height } => {
                    let findings = if is_liar {
                        self.false_findings(inquiry)
                    } else {
                        self.findings(server, inquiry)
                    };
                    let agreement = agreement.get_or_insert_with(|| {
                        Agreement::new(servers, threshold - 1, *least_height)
                    });
                    agreement.hear(server, findings.filter(|_| is_answered)?).map(Heard::Findings)
                }
                &(Step::LookUp(slot) | Step::LookUpMark(slot)) => {
                    let source = if is_liar { self.furthest_behind()? } else { server };
                    let state =
                        self.in_round(source, clerk.asked.round?, slot).filter(|_| is_answered)?;
                    let is_marked = matches!(&state, InRound::Unused { halves, .. } if halves.iter().any(|it| it.paper));
                    (is_marked || matches!(clerk.step, Step::LookUp(_))).then_some(())?;
                    slots.insert(server, state.clone());
                    let is_proved = state == InRound::Used
                        || slots.values().filter(|it| **it == state).count() >= threshold;
                    is_proved.then_some(Heard::Slot(state))
                }
                Step::Send(change) => {
                    self.model.sends(&clerk.asked, &mut clerk.run, change);
                    let decision = match is_liar {
                        true => Decision::Refused(self.dice.one_of(&[
                            Reason::AlreadySubmitted,
                            Reason::OtherStage,
                            Reason::OnPaper,
                        ])),
                        false => {
                            self.decide(server, &clerk.asked, change).filter(|_| is_answered)?
                        }
                    };
                    match decision {
                        Decision::Input(place) => Some(Heard::Receipt(place.height)),
                        Decision::Refused(reason) => {
                            refusers.entry(reason).or_default().insert(server);
                            (refusers[&reason].len() >= threshold).then_some(Heard::Refused(reason))
                        }
                    }
                }
                Step::End(_) => None,
            }
        })
    }

    fn findings(&self, server: usize, inquiry: &Inquiry) -> Option<Findings> {
        let state = self.core(server)?.state();
        Some(inquiry.answer(state.credentials(), state.stage(), state.height()))
    }

    /// Liars mostly back the honest server that is furthest behind, and otherwise make something up.
    fn false_findings(&mut self, inquiry: &Inquiry) -> Option<Findings> {
        let mut facts = self.findings(self.furthest_behind()?, inquiry)?.facts;
        match self.clock_ms / 1000 % 6 {
            0 => facts.stage += 1,
            1 => facts.done = inquiry.on_roll.map(|member| CarriedOut { member, version: 0 }),
            2 => facts.late = Default::default(),
            _ => {}
        }
        Some(Findings { height: u64::MAX, revocations_left: u32::MAX, facts })
    }

    fn furthest_behind(&self) -> Option<usize> {
        let honest = self.founding.liars..self.founding.register.server_count();
        honest
            .filter_map(|server| Some((self.core(server)?.height(), server)))
            .min()
            .map(|(_, server)| server)
    }

    fn in_round(&self, server: usize, round: RoundId, slot: MemberId) -> Option<InRound> {
        let ledger = self.core(server)?.round(round)?.ledger();
        let progress = ledger.snapshot().progress;
        let halves = progress.credentials().halves(slot).map(HalfState::from).collect();
        let unused = InRound::Unused { is_closed: progress.closed(), halves };
        Some(if ledger.place_of(slot).unwrap().is_some() { InRound::Used } else { unused })
    }

    fn decide(&mut self, server: usize, asked: &Asked, change: &SignedChange) -> Option<Decision> {
        let admission = match asked.request.ask {
            Ask::Paper { round, .. } => {
                self.core(server)?.round(round)?.admit(change, self.clock_ms)
            }
            _ => self.core(server)?.admit_change(change),
        };
        let Admission::Decided(decision) = admission else { return None };
        if let Decision::Refused(reason) = decision {
            self.model.refuses(change, reason);
        }
        Some(decision)
    }
}
