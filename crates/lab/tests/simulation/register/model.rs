//! Who may vote, worked out from the requests in the order in which the board took them.
//!
//! It knows people and requests, and nothing of pseudonyms, versions or stages. A broken promise is a panic.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    sync::Arc,
};

use bytes::Bytes;
use parmix_client::Credential;
use parmix_crypto::{Digest, MemberId, RoundId};
use parmix_desk::{Ask, Done, Refusal, Turnout, ids};
use parmix_protocol::{
    Entry, Reason, Round, SignedChange, Stub,
    chain::{self, Block},
    register::{RegisterState, Standing},
};

use super::{
    desks::Asked,
    rounds::{Founding, LISTED},
};

pub struct Model {
    founding: Arc<Founding>,
    verbose: bool,
    /// The final state, from which the model takes only how the rounds stand.
    pub state: RegisterState,
    /// The height and the name of each chain's last section.
    pub tips: BTreeMap<Digest, (u64, Digest)>,
    pub asked: Vec<Asked>,
    pub seen: BTreeSet<&'static str>,
    rounds: BTreeMap<RoundId, Round>,
    people: BTreeMap<Vec<u8>, Person>,
    /// Every change that a desk has sent.
    pub sent: BTreeMap<Bytes, Asked>,
    on_board: BTreeSet<Bytes>,
    /// The changes that an honest server has refused, or whose clerk was told that the request is refused.
    refused: BTreeSet<Bytes>,
}

#[derive(Default)]
struct Person {
    /// Their seats at the start, and after each change.
    history: Vec<Vec<Seat>>,
    /// How much of that history some clerk has been told.
    told: usize,
    codes: Vec<(Option<Asked>, Credential)>,
    votes: BTreeMap<RoundId, Vote>,
}

#[derive(Clone, Debug)]
struct Seat {
    slot: MemberId,
    /// One for each issuer.
    grants: Vec<Grant>,
}

#[derive(Clone, Debug, PartialEq)]
enum Grant {
    NotYet,
    /// With the request that gave the present code, unless the letter did.
    Given(Option<Asked>),
    Revoked,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Vote {
    Ballot,
    Paper(usize, Stub),
}

/// One run of a command.
pub struct Run {
    /// How much of its person's history had been told when it began.
    told: usize,
    sent: BTreeSet<Bytes>,
}

fn held(seats: &[Seat], issuer: usize) -> Option<usize> {
    seats.iter().position(|seat| matches!(seat.grants[issuer], Grant::Given(_)))
}

fn voting(seats: &[Seat]) -> Option<MemberId> {
    let has_vote = |seat: &&Seat| {
        !seat.grants.contains(&Grant::NotYet) && seat.grants.iter().any(|it| *it != Grant::Revoked)
    };
    assert!(seats.iter().filter(has_vote).count() <= 1, "one person has two votes: {seats:?}");
    seats.iter().find(has_vote).map(|seat| seat.slot)
}

/// What two requests share if they are one.
fn essence(asked: &Asked) -> Asked {
    let mut essence = Asked { round: None, ..asked.clone() };
    if let Ask::Move(placing) = asked.request.ask {
        essence.request.ask = Ask::Add(placing);
    }
    essence
}

impl Model {
    pub fn new(founding: Arc<Founding>, verbose: bool) -> Self {
        let (desks, line, mut people) =
            (&founding.desks, founding.register.line().as_round(), BTreeMap::new());
        for id in LISTED.concat() {
            let slot = desks[0].people().slot(desks[0].key(), id.as_bytes()).unwrap().unwrap();
            let history = vec![vec![Seat { slot, grants: vec![Grant::Given(None); desks.len()] }]];
            let codes =
                desks.iter().map(|desk| (None, desk.issuer().credential(line, slot))).collect();
            people.insert(ids::bare(id.as_bytes()), Person { history, codes, ..Person::default() });
        }
        let (tips, asked, seen, rounds, sent, on_board, refused) = Default::default();
        let state = RegisterState::new(founding.register.clone());
        Self {
            founding,
            verbose,
            state,
            tips,
            asked,
            seen,
            rounds,
            people,
            sent,
            on_board,
            refused,
        }
    }

    pub fn note(&mut self, what: &'static str, about: impl Debug) {
        self.seen.insert(what);
        if self.verbose {
            println!("stage {}: {what}: {about:?}", self.state.stage());
        }
    }

    pub fn proposed(&mut self, round: Round) {
        self.rounds.insert(round.id(), round);
    }

    pub fn begins(&mut self, asked: &Asked) -> Run {
        self.asked.push(asked.clone());
        let new = || Person { history: vec![Vec::new()], ..Person::default() };
        Run {
            told: self.people.entry(asked.person()).or_insert_with(new).told,
            sent: BTreeSet::new(),
        }
    }

    pub fn sends(&mut self, asked: &Asked, run: &mut Run, change: &SignedChange) {
        assert!(
            change.stage() <= Some(self.state.stage()),
            "a desk has signed for a stage to come"
        );
        run.sent.insert(change.to_entry());
        self.sent.insert(change.to_entry(), asked.clone());
    }

    pub fn refuses(&mut self, change: &SignedChange, reason: Reason) {
        assert!(
            !self.on_board.contains(&change.to_entry()),
            "a change on the board is refused as {reason:?}"
        );
        self.refused.insert(change.to_entry());
        match reason {
            Reason::OtherStage => self.note("stage moved on", ""),
            Reason::RequestUsed => self.note("request used", ""),
            Reason::PseudonymUsed => self.note("pseudonym used", ""),
            _ => {}
        }
    }

    pub fn not_on_board(&self) -> impl Iterator<Item = &Bytes> {
        self.sent.keys().filter(|entry| !self.on_board.contains(*entry))
    }

    pub fn replays(&mut self, entry: &Bytes) {
        self.seen.extend(self.refused.contains(entry).then_some("refused change replayed"));
    }

    /// The requests whose changes are in the register's chain.
    pub fn carried_out(&self) -> Vec<Asked> {
        let all = self.on_board.iter().map(|entry| self.sent[entry].clone());
        all.filter(|asked| !matches!(asked.request.ask, Ask::Paper { .. })).collect()
    }

    pub fn block(&mut self, block: &Block) {
        for section in chain::split(block).unwrap() {
            self.tips
                .insert(section.chain, (section.block.header().height, section.block.digest()));
            let (round, entries) = (RoundId(section.chain), section.block.entries());
            if section.chain == self.founding.register.id().0 {
                entries
                    .iter()
                    .filter_map(|entry| SignedChange::parse(entry).ok())
                    .for_each(|it| self.change(&it));
                self.state.apply(&section.block).unwrap();
                self.check_rounds();
            } else {
                entries.iter().for_each(|entry| self.entry_of_round(round, entry));
            }
        }
    }

    fn lands(&mut self, change: &SignedChange) -> Asked {
        let (entry, asked) = (change.to_entry(), self.sent[&change.to_entry()].clone());
        assert!(!self.refused.contains(&entry), "a refused change is on the board: {asked:?}");
        assert!(self.on_board.insert(entry), "a change is on the board twice: {asked:?}");
        asked
    }

    fn change(&mut self, change: &SignedChange) {
        let earlier = self.carried_out();
        let asked = self.lands(change);
        assert!(
            earlier.iter().all(|it| essence(it) != essence(&asked)),
            "carried out twice: {asked:?}"
        );
        let (issuer, desk) = (asked.issuer, &self.founding.desks[0]);
        let history = &mut self.people.get_mut(&asked.person()).unwrap().history;
        let mut seats = history.last().unwrap().clone();
        let (before, given) = (held(&seats, issuer), Grant::Given(Some(essence(&asked))));
        let fits = match (asked.request.ask, before) {
            // An addition may undo the other issuer's revocation, and then moves nobody elsewhere.
            (Ask::Add(placing), Some(at)) => {
                seats[at].grants.contains(&Grant::Revoked)
                    && desk.constituency_of(seats[at].slot) == Some(placing.home)
            }
            (ask, _) => before.is_none() == matches!(ask, Ask::Add(_)),
        };
        assert!(fits, "{asked:?} with {seats:?}");
        if let Some(at) = before {
            seats[at].grants[issuer] =
                if asked.request.ask == Ask::Reissue { given.clone() } else { Grant::Revoked };
        }
        if let Ask::Add(placing) | Ask::Move(placing) = asked.request.ask {
            let slot = change.body.parts().last().unwrap().member;
            assert_eq!(desk.constituency_of(slot), Some(placing.home));
            seats.extend(
                (issuer == 0)
                    .then(|| Seat { slot, grants: vec![Grant::NotYet; self.founding.desks.len()] }),
            );
            let seat = seats
                .iter_mut()
                .find(|seat| seat.slot == slot)
                .expect("the second issuer filled another's slot");
            assert!(
                !seat.grants.contains(&Grant::Revoked),
                "an addition that was taken back is completed"
            );
            seat.grants[issuer] = given;
        }
        voting(&seats);
        history.push(seats);
        self.note(
            if matches!(asked.request.ask, Ask::Move(_)) { "moved" } else { "changed" },
            asked,
        );
    }

    fn entry_of_round(&mut self, round: RoundId, entry: &Bytes) {
        let (slot, vote) = match Entry::parse(&self.rounds[&round], entry.clone()).unwrap() {
            Entry::Submission(ballot) => (ballot.member(), Vote::Ballot),
            Entry::Change(copy) if copy.stage().is_some() => {
                return assert!(
                    self.on_board.contains(entry),
                    "a round has a change that the register lacks"
                );
            }
            Entry::Change(mark) => {
                let Asked { issuer, request, .. } = self.lands(&mark);
                let Ask::Paper { stub, round: wanted } = request.ask else {
                    panic!("{request:?} made a mark")
                };
                assert_eq!(wanted, round);
                (mark.body.member, Vote::Paper(issuer, stub))
            }
            Entry::Inherited(mark) => (mark.member, Vote::Paper(mark.issuer.index(), mark.stub)),
            _ => return,
        };
        let has_slot = |person: &&mut Person| {
            person.history.last().unwrap().iter().any(|seat| seat.slot == slot)
        };
        let person = self.people.values_mut().find(has_slot).unwrap();
        let earlier = person.votes.insert(round, vote);
        assert!(earlier.is_none(), "{vote:?} after {earlier:?}, with {:?}", person.history.last());
        self.note("vote", (slot, vote));
    }

    /// One round takes ballots at a time, and of those that correct each other at most one can have a result.
    fn check_rounds(&mut self) {
        let listed = self.state.listed().to_vec();
        assert!(
            listed.iter().filter(|it| it.standing == Standing::Open).count() <= 1,
            "two rounds are open"
        );
        let mut votes = BTreeSet::new();
        for round in listed.iter().filter(|it| it.has_opened && it.standing != Standing::Aborted) {
            let line = std::iter::successors(Some(RoundId(round.id)), |id| {
                self.rounds[id].manifest().follows
            });
            let line = Vec::from_iter(line);
            assert!(votes.insert(line.last().copied()), "one vote can have two results");
            match line.get(1).and_then(|earlier| self.state.standing(earlier.0)) {
                Some(Standing::Aborted) => _ = self.seen.insert("held again"),
                Some(_) => _ = self.seen.insert("corrected"),
                None => {}
            }
        }
    }

    /// Checks what a clerk is told.
    pub fn ends(&mut self, asked: &Asked, run: &Run, outcome: &Result<Done, Refusal>) {
        let (issuer, person) = (asked.issuer, self.people.get_mut(&asked.person()).unwrap());
        // Two sets of M − T servers share M − 2T. If one of those is honest, no clerk is told less than an earlier one.
        let file = self.founding.register.file();
        let is_fresh = file.servers.len() - 2 * usize::from(file.tolerate) > self.founding.liars;
        let from = if is_fresh { run.told } else { 0 };
        let vote = asked.round.and_then(|round| person.votes.get(&round)).copied();
        let holds = |seats: &[Seat]| {
            match outcome {
            Err(Refusal::DamagedMap) => unreachable!("the map is in memory"),
            Ok(Done::Code { credential, .. }) => held(seats, issuer).is_some_and(|at| {
                seats[at].slot == credential.member()
                    && seats[at].grants[issuer] == Grant::Given(Some(essence(asked)))
                    // A reissue leaves none of this issuer's older codes working.
                    && (asked.request.ask != Ask::Reissue || voting(seats).is_none_or(|slot| slot == seats[at].slot))
            }),
            Ok(Done::Revoked { can_still_vote, .. }) => {
                held(seats, issuer).is_none() && voting(seats).is_some() == *can_still_vote
            }
            Ok(Done::HandOut { stub, .. }) => vote == Some(Vote::Paper(issuer, *stub)),
            Ok(Done::Found { slot, turnout }) => match turnout {
                Turnout::Voted => vote == Some(Vote::Ballot),
                Turnout::OnPaper(stub) => {
                    matches!(vote, Some(Vote::Paper(_, marked)) if Some(marked) == *stub)
                }
                Turnout::Abstained => vote.is_none(),
                Turnout::LeftOut => false,
                Turnout::NotYet | Turnout::Entitled => voting(seats) == Some(*slot),
                Turnout::HalfAdded | Turnout::Revoked => voting(seats).is_none(),
            },
            Err(Refusal::Stranger) => seats.iter().all(|seat| seat.grants[issuer] == Grant::NotYet),
            Err(Refusal::Revoked) => seats.iter().any(|seat| seat.grants.contains(&Grant::Revoked)),
            Err(Refusal::HalfRevoked) => seats.iter().any(|seat| voting(seats) == Some(seat.slot) && seat.grants[issuer] == Grant::Revoked),
            Err(Refusal::HasSlot(slot)) => {
                held(seats, issuer).is_some_and(|at| seats[at].slot == *slot)
            }
            Err(Refusal::OtherSpelling(other)) => !seats.is_empty() && *other != asked.request.id,
            // Only a desk's store gives these.
            Err(Refusal::UnusualId | Refusal::InOldList | Refusal::SameAsRow(_) | Refusal::Incomparable(_) | Refusal::OtherName(_) | Refusal::Withheld(_)) => false,
            Err(Refusal::Voted) => person.votes.values().any(|vote| *vote == Vote::Ballot),
            Err(Refusal::OnPaper(_)) => person.votes.values().any(|vote| *vote != Vote::Ballot),
            Err(Refusal::Superseded) => {
                self.on_board.iter().any(|entry| essence(&self.sent[entry]) == essence(asked))
            }
            Err(Refusal::Full | Refusal::AwaitsOtherIssuer | Refusal::Board(_)) => true,
        }
        };
        let words = describe(outcome);
        let since = person.history[from..].iter().position(|seats| holds(seats));
        let since = since.unwrap_or_else(|| {
            panic!("{asked:?} is told {words:?}, with {:?}", &person.history[from..])
        });
        match outcome {
            Ok(Done::Code { credential, .. }) => {
                person.told = person.told.max(from + since);
                let request = Some(essence(asked));
                match person.codes.iter().find(|(earlier, _)| *earlier == request) {
                    Some((_, first)) => {
                        assert!(first.code() == credential.code(), "two codes for {asked:?}")
                    }
                    None => person.codes.push((request, credential.clone())),
                }
            }
            Ok(Done::Revoked { .. }) => person.told = person.told.max(from + since),
            Ok(_) | Err(Refusal::Superseded) => {}
            Err(_) => {
                assert!(
                    run.sent.is_disjoint(&self.on_board),
                    "{asked:?} was carried out, and is told {words:?}"
                );
                self.refused.extend(run.sent.iter().cloned());
            }
        }
        self.note(words, asked);
    }

    /// For one person or for all, every way to pick one code of each issuer for one slot.
    pub fn codes_of(&self, only: Option<Vec<u8>>) -> Vec<Vec<Credential>> {
        let mut all = Vec::new();
        for (_, person) in
            self.people.iter().filter(|(id, _)| only.as_ref().is_none_or(|only| only == *id))
        {
            let of = |issuer| {
                person
                    .codes
                    .iter()
                    .map(|(_, code)| code)
                    .filter(move |code| code.issuer().0 == issuer)
            };
            for first in of(0) {
                all.extend((self.founding.desks.len() == 1).then(|| vec![first.clone()]));
                let seconds = of(1).filter(|second| second.member() == first.member());
                all.extend(seconds.map(|second| vec![first.clone(), second.clone()]));
            }
        }
        all
    }

    /// Everybody has tried every code in this round.
    pub fn check_turnout(&self, round: RoundId) {
        for person in self.people.values() {
            let seats = person.history.last().unwrap();
            let seat = seats.iter().position(|seat| Some(seat.slot) == voting(seats));
            // An issuer that has revoked its half owes no code, and its last one may never have been handed over.
            let can_vote = seat.is_some_and(|at| {
                let mut grants = seats[at].grants.iter().enumerate();
                grants.all(|(issuer, grant)| {
                    *grant != Grant::Revoked || person.has_last_code(at, issuer)
                })
            });
            assert_eq!(person.votes.contains_key(&round), can_vote, "the last vote of {seats:?}");
        }
    }
}

impl Person {
    fn has_last_code(&self, seat: usize, issuer: usize) -> bool {
        let mut grants =
            self.history.iter().filter_map(|seats| seats.get(seat)?.grants.get(issuer));
        let last = grants.rfind(|grant| matches!(grant, Grant::Given(_)));
        self.codes.iter().any(|(request, _)| last == Some(&Grant::Given(request.clone())))
    }
}

fn describe(outcome: &Result<Done, Refusal>) -> &'static str {
    match outcome {
        Err(Refusal::DamagedMap) => unreachable!("the map is in memory"),
        Ok(Done::Code { is_repeat: false, .. }) => "new code",
        Ok(Done::Code { .. }) => "same code",
        Ok(Done::Revoked { can_still_vote: false, .. }) => "revoked",
        Ok(Done::Revoked { .. }) => "half revoked",
        Ok(Done::HandOut { .. }) => "hand out",
        Ok(Done::Found { .. }) => "found",
        Err(Refusal::Stranger) => "stranger",
        Err(Refusal::OtherSpelling(_)) => "other spelling",
        Err(
            Refusal::SameAsRow(_)
            | Refusal::Incomparable(_)
            | Refusal::OtherName(_)
            | Refusal::Withheld(_),
        ) => "by the store",
        Err(Refusal::UnusualId) => "unusual id",
        Err(Refusal::InOldList) => "in an old list",
        Err(Refusal::HasSlot(_)) => "has a slot",
        Err(Refusal::Revoked) => "was revoked",
        Err(Refusal::HalfRevoked) => "was half revoked",
        Err(Refusal::Voted) => "has voted",
        Err(Refusal::OnPaper(_)) => "is on paper",
        Err(Refusal::Superseded) => "superseded",
        Err(Refusal::Full) => "full",
        Err(Refusal::AwaitsOtherIssuer) => "awaits the other issuer",
        Err(Refusal::Board(_)) => "spent or closed",
    }
}
