//! The proof that founds a successor, and when a node refuses to sign one (spec 5.8).

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use parmix_conformance::{Home, Parties, Plan};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    SignedChange, Stamp,
    chain::NodeId,
    register::{
        Endorsement, Knowledge, Lineage, Previous, Register, RegisterError, RegisterFile,
        RegisterId, Role, Veto, parse_changes,
    },
};
use proptest::prelude::*;

const ELEVEN: Plan =
    Plan { home: Home::Register, servers: 9, witnesses: 2, tolerate: 3, issuers: 2, ..Plan::SMALL };
const FIVE: Plan = Plan { servers: 4, witnesses: 1, tolerate: 1, ..ELEVEN };

struct Line {
    parties: Parties,
    first: Arc<Register>,
    lineage: Lineage,
}

impl Line {
    fn new(plan: Plan) -> Self {
        let parties = Parties::new(plan);
        let first = parties.register.clone().unwrap();
        Self { lineage: Lineage::new(&first), parties, first }
    }

    /// A successor whose nodes have the keys from number `from` on. Nobody has signed it.
    fn draft(&self, previous: Previous, from: u16) -> Arc<Register> {
        let mut file = RegisterFile { previous: Some(previous), ..self.first.file().clone() };
        for (node, number) in file.servers.iter_mut().chain(&mut file.witnesses).zip(from..) {
            (node.key, node.name) =
                (Parties::node_key(NodeId(number)).public(), number.to_string());
        }
        Arc::new(Register::new(file).unwrap())
    }

    /// Has the issuers and all its own nodes sign it.
    fn ripen(&mut self, successor: &Register, from: u16) -> RegisterId {
        let id = successor.id();
        self.lineage.insert(successor).unwrap();
        for issuer in [0, 1] {
            let signed = Endorsement::sign(Role::Issuer, id, &Parties::issuer_key(issuer));
            self.lineage.endorse(id, signed).unwrap();
        }
        self.sign(id, Role::Successor, from..from + successor.nodes().count() as u16);
        id
    }

    fn propose(&mut self, parent: RegisterId, list: &[u8], from: u16) -> RegisterId {
        self.ripen(&self.draft(self.lineage.next(parent, list), from), from)
    }

    fn sign(&mut self, id: RegisterId, role: Role, nodes: Range<u16>) {
        for node in nodes {
            let signed = Endorsement::sign(role, id, &Parties::node_key(NodeId(node)));
            self.lineage.endorse(id, signed).unwrap();
        }
    }

    /// What a node says to a successor with this list, if it knows so much of the first register.
    fn vet(&mut self, list: &[&Bytes], known: Knowledge) -> Result<(), Veto> {
        let list = Vec::from_iter(list.iter().copied().flatten().copied());
        let id = self.propose(self.first.id(), &list, 20);
        self.lineage.vet(id, &list, &[(self.first.id(), known)].into())
    }
}

fn changes(entries: &[&Bytes]) -> Vec<SignedChange> {
    entries.iter().map(|entry| SignedChange::parse(entry).unwrap()).collect()
}

fn knowing(finals: &[&Bytes], backed: &[&Bytes]) -> Knowledge {
    let (changes, backed) = (changes(finals), changes(backed));
    Knowledge { has_run: true, changes, backed, ..Knowledge::default() }
}

#[test]
fn a_successor_needs_every_issuer_a_quorum_of_its_nodes_and_eight_old_ones() {
    let mut whole = Line::new(ELEVEN);
    let id = whole.propose(whole.first.id(), &[], 20);
    let successor = whole.lineage.get(id).unwrap().clone();
    for (issuers, new, old, is_founded) in
        [(2, 8, 8, true), (1, 11, 11, false), (2, 7, 11, false), (2, 11, 7, false)]
    {
        let mut line = Line::new(ELEVEN);
        line.lineage.insert(&successor).unwrap();
        for issuer in 0..issuers {
            let signed = Endorsement::sign(Role::Issuer, id, &Parties::issuer_key(issuer));
            line.lineage.endorse(id, signed).unwrap();
        }
        line.sign(id, Role::Successor, 20..20 + new);
        line.sign(id, Role::Predecessor, 11 - old..11);
        let mut copy = Lineage::new(&successor);
        copy.merge(&line.lineage).unwrap();
        assert_eq!(copy.is_founded(id), is_founded, "{issuers} {new} {old}");
        assert_eq!(copy.current().id(), if is_founded { id } else { line.first.id() });
    }
}

#[test]
fn witnesses_cannot_stand_in_for_the_old_servers() {
    let mut line = Line::new(Plan { servers: 4, witnesses: 3, ..FIVE });
    let id = line.propose(line.first.id(), &[], 20);
    line.sign(id, Role::Predecessor, 2..7);
    assert!(line.first.committee().quorum() <= 5 && !line.lineage.is_founded(id));
    line.sign(id, Role::Predecessor, 1..2);
    assert!(line.lineage.is_founded(id));
}

#[test]
fn a_lineage_takes_no_false_signature_and_no_register_that_an_issuer_has_not_signed() {
    let mut line = Line::new(FIVE);
    let id = line.propose(line.first.id(), &[], 0);
    let (own, stranger) = (Parties::node_key(NodeId(0)), Parties::node_key(NodeId(50)));
    for wrong in [
        Endorsement::sign(Role::Predecessor, id, &stranger),
        Endorsement::sign(Role::Issuer, id, &own),
        Endorsement::sign(Role::Predecessor, line.first.id(), &own),
        Endorsement { role: Role::Predecessor, ..Endorsement::sign(Role::Successor, id, &own) },
    ] {
        assert_eq!(line.lineage.endorse(id, wrong), Err(RegisterError::Endorsement));
    }
    let mut json: Vec<serde_json::Value> =
        serde_json::from_slice(&line.lineage.to_bytes()).unwrap();
    for entry in &mut json {
        entry["endorsements"].as_array_mut().unwrap().retain(|one| one["role"] != "issuer");
    }
    let mut fresh = Lineage::new(&line.first);
    assert!(fresh.merge_json(&serde_json::to_vec(&json).unwrap()).is_err());
    assert!(fresh.get(id).is_none());
    let other_roll =
        RegisterFile { roll: Digest::default(), ..line.lineage.get(id).unwrap().file().clone() };
    assert!(fresh.insert(&Register::new(other_roll).unwrap()).is_err());
}

/// A node that could not read its own lineage again would forget that it has stopped.
#[test]
fn an_issuer_cannot_make_a_lineage_that_fits_and_cannot_be_read() {
    let mut line = Line::new(FIVE);
    let (first, issuer) = (line.first.id(), Parties::issuer_key(0));
    let sound = line.lineage.next(first, &[]);
    let unsigned = line.draft(Previous { number: 9, ..sound.clone() }, 20);
    let (reader, backwards) =
        (line.draft(sound.clone(), 40), Previous { register: unsigned.id(), ..sound });
    line.lineage.insert(&unsigned).unwrap();
    let early = Endorsement::sign(Role::Successor, unsigned.id(), &Parties::node_key(NodeId(20)));
    assert!(line.lineage.endorse(unsigned.id(), early).is_err());
    for number in 1..=256 {
        let successor = line.draft(Previous { number, ..backwards.clone() }, 30);
        line.lineage.insert(&successor).unwrap();
        line.lineage
            .endorse(successor.id(), Endorsement::sign(Role::Issuer, successor.id(), &issuer))
            .unwrap();
        if number >= 255 {
            let is_read = Lineage::new(&reader).merge(&line.lineage).is_ok();
            assert_eq!((line.lineage.fits(), is_read), (number == 255, number == 255));
        }
    }
}

#[test]
fn a_successor_of_an_unfounded_register_is_not_founded_by_that_ones_nodes() {
    let mut line = Line::new(FIVE);
    let made_up = line.propose(line.first.id(), &[], 20);
    let next = line.propose(made_up, &[], 30);
    line.sign(next, Role::Predecessor, 20..25);
    assert!(!line.lineage.is_founded(next));
    assert!(line.lineage.vet(next, &[], &BTreeMap::new()).is_err());
}

#[test]
fn a_register_that_a_bare_quorum_never_started_is_replaced_by_the_seven_that_remain() {
    let mut line = Line::new(ELEVEN);
    let (first, stuck) = (line.first.id(), line.propose(line.first.id(), &[], 20));
    line.sign(stuck, Role::Predecessor, 0..8);
    let again = line.propose(first, &[], 0);
    assert_eq!(Vec::from_iter(line.lineage.get(again).unwrap().predecessors()), [first, stuck]);
    line.sign(again, Role::Predecessor, 0..8);
    line.sign(again, Role::Predecessor, 20..26);
    assert_eq!(line.lineage.current().id(), stuck);
    line.sign(again, Role::Predecessor, 26..27);
    assert_eq!(line.lineage.current().id(), again);

    let mut line = Line::new(ELEVEN);
    let running = line.propose(first, &[], 20);
    line.sign(running, Role::Predecessor, 0..8);
    let again = line.propose(first, &[], 0);
    let known = [(running, knowing(&[], &[]))].into();
    assert_eq!(line.lineage.vet(again, &[], &known), Err(Veto::HasRun(running)));
}

#[test]
fn a_node_signs_only_the_latest_successor_and_only_if_that_names_each_attempt() {
    let mut line = Line::new(FIVE);
    let (first, nothing) = (line.first.id(), BTreeMap::new());
    let (rival, dropped) =
        (line.draft(line.lineage.next(first, &[]), 40), line.propose(first, &[], 20));
    let careless = line.draft(line.lineage.next(first, &[]), 30);
    line.sign(dropped, Role::Predecessor, 0..1);
    let rival = line.ripen(&rival, 40);
    assert_eq!(line.lineage.vet(rival, &[], &nothing), Err(Veto::Superseded));
    let careless = line.ripen(&careless, 30);
    assert_eq!(line.lineage.vet(careless, &[], &nothing), Err(Veto::LeavesOut(dropped)));
    assert_eq!(line.lineage.vet(dropped, &[], &nothing), Err(Veto::Superseded));
    let sound = line.propose(first, &[], 30);
    assert_eq!(line.lineage.vet(sound, &[], &nothing), Ok(()));
}

#[test]
fn a_made_up_successor_of_version_4_does_not_get_round_the_old_nodes() {
    let mut line = Line::new(FIVE);
    let first = line.first.id();
    let handover = Some(Digest::default());
    let previous =
        Previous { register: first, first, handover, number: 0, changes: None, attempts: vec![] };
    let file = RegisterFile { version: 4, previous: Some(previous), ..line.first.file().clone() };
    let anchor = Register::new(file).unwrap();
    line.lineage.insert(&anchor).unwrap();
    let next = line.propose(anchor.id(), &[], 0);
    let running = knowing(&[], &[]);
    assert_eq!(
        line.lineage.vet(next, &[], &[(first, running.clone())].into()),
        Err(Veto::LeavesOut(first))
    );
    let handed = [(first, Knowledge { handed_over: Some(anchor.id()), ..running })].into();
    assert_eq!(line.lineage.vet(next, &[], &handed), Ok(()));
    let past_it = line.propose(first, &[], 0);
    assert_eq!(line.lineage.vet(past_it, &[], &handed), Err(Veto::LeavesOut(anchor.id())));
}

#[test]
fn a_node_refuses_a_list_that_lacks_a_change_which_it_has_seen_or_backed() {
    let mut line = Line::new(FIVE);
    let (reissue, revocation) = (line.parties.issue(1, 0, 0), line.parties.revoke(2, 0, 0));
    let (rival, later) = (line.parties.issue(2, 0, 0), line.parties.revoke(2, 0, 1));
    let request = SignedChange::parse(&reissue).unwrap().body.stamp.unwrap().request;
    let signed_again = line.parties.restamped(&reissue, Some(Stamp { stage: 2, request }));
    let omits = Err(Veto::Omits { count: 1 });
    assert_eq!(line.vet(&[&reissue], knowing(&[&reissue, &revocation], &[])), omits);
    assert_eq!(line.vet(&[&reissue], knowing(&[&reissue], &[&revocation])), omits);
    assert_eq!(line.vet(&[], knowing(&[], &[&reissue])), omits);
    assert_eq!(
        line.vet(&[&revocation, &signed_again], knowing(&[&reissue], &[&revocation])),
        Ok(())
    );
    // A backed change may have lost to another, but no other change excuses a revocation.
    assert_eq!(line.vet(&[&revocation], knowing(&[], &[&rival])), Ok(()));
    assert_eq!(line.vet(&[&rival], knowing(&[], &[&revocation])), omits);
    assert_eq!(line.vet(&[&rival, &later], knowing(&[], &[&revocation])), Ok(()));

    let round = RoundId(Digest::of(b"a round"));
    let unfinished = Knowledge { unfinished: vec![round], ..Knowledge::default() };
    assert_eq!(line.vet(&[], unfinished), Err(Veto::Unfinished(round)));
}

#[test]
fn a_list_gives_the_issuers_no_change_that_a_board_would_refuse() {
    let mut line = Line::new(FIVE);
    let (parties, late) = (&line.parties, line.first.file().members);
    let forged = parties.change(1, 0, 0, parmix_protocol::Action::Revoke, 1);
    let over_allowance =
        Vec::from_iter((0..=FIVE.reissues).map(|member| parties.issue(member, 0, 0)));
    let twice = [parties.issue(1, 0, 0), parties.issue(1, 0, 0)];
    for list in [
        forged.to_vec(),
        over_allowance.concat(),
        twice.concat(),
        parties.mark(1, 0, 0).to_vec(),
        vec![5],
    ] {
        let successor = line.draft(line.lineage.next(line.first.id(), &list), 0);
        assert_eq!(successor.check_list(&list), Err(RegisterError::ChangeList));
    }
    let sound = parties.issue(1, 0, 0);
    let successor = line.draft(line.lineage.next(line.first.id(), &sound), 0);
    assert!(successor.check_list(&sound).is_ok() && successor.check_list(&[]).is_err());
    let (one, other) = (parties.add(late, 0, 1, 0), parties.add(late, 1, 2, 0));
    assert_eq!(
        line.vet(&[&one, &other], knowing(&[&one], &[])),
        Err(RegisterError::ChangeList.into())
    );
}

#[test]
fn the_gathered_list_satisfies_every_honest_node_whatever_a_liar_adds() {
    let mut line = Line::new(FIVE);
    let parties = &line.parties;
    let (first, second, backed) =
        (parties.issue(1, 0, 0), parties.issue(1, 0, 1), parties.revoke(1, 0, 2));
    let (refused, forged) =
        (parties.revoke(1, 0, 0), parties.change(3, 0, 0, parmix_protocol::Action::Revoke, 1));
    let known = [
        knowing(&[&forged, &refused], &[]),
        knowing(&[&first], &[&backed]),
        knowing(&[&first], &[&backed]),
        knowing(&[&first, &second], &[]),
    ];
    let list = Knowledge::gather(&line.first, &known);
    assert_eq!(parse_changes(&list).unwrap(), changes(&[&first, &second, &backed]));
    for honest in &known[1..] {
        assert_eq!(line.vet(&[&first, &second, &backed], honest.clone()), Ok(()));
    }
}

/// The issuer signed the revocation, and the board refused it. A liar has kept it.
#[test]
#[should_panic(expected = "bug 1407")]
fn known_issue_1407_one_liar_puts_no_refused_change_on_a_successors_list() {
    let line = Line::new(FIVE);
    let refused = line.parties.revoke(1, 0, 0);
    let mut known = vec![knowing(&[], &[]); 4];
    known.push(knowing(&[], &[&refused]));
    let list = Knowledge::gather(&line.first, &known);
    assert!(list.is_empty(), "bug 1407: a change that only one node names is listed");
}

/// An honest node that is cut off, and so knows only what it is shown for signing.
struct Honest {
    lineage: Lineage,
    known: BTreeMap<RegisterId, Knowledge>,
}

/// A line whose organiser and issuers lie, as does each node whose number is a multiple of five.
struct Contest {
    line: Line,
    honest: BTreeMap<u16, Honest>,
    /// Each register, with its first node's number and its list.
    registers: Vec<(Arc<Register>, u16, Vec<u8>)>,
    revocations: Vec<(RegisterId, Bytes)>,
}

impl Contest {
    fn new() -> Self {
        let line = Line::new(FIVE);
        let blank = |node| (node, Honest { lineage: line.lineage.clone(), known: BTreeMap::new() });
        let honest = (0..15).filter(|node| node % 5 != 0).map(blank).collect();
        Self {
            registers: vec![(line.first.clone(), 0, Vec::new())],
            line,
            honest,
            revocations: Vec::new(),
        }
    }

    fn pick(&self, choice: u8) -> (Arc<Register>, u16, Vec<u8>) {
        self.registers[usize::from(choice) % self.registers.len()].clone()
    }

    /// The honest nodes that would vote on a register, if they make a quorum with its liar.
    fn backers(&self, register: &Register, from: u16) -> Option<Vec<u16>> {
        let backs = |(&node, own): (&u16, &Honest)| {
            let key = Parties::node_key(NodeId(node)).public();
            (!own.lineage.stops(register, key, false)).then_some(node)
        };
        let backers = Vec::from_iter(self.honest.range(from..from + 5).filter_map(backs));
        (self.line.lineage.is_founded(register.id()) && backers.len() >= 3).then_some(backers)
    }

    fn propose(&mut self, [parent, from, lie]: [u8; 3]) {
        let kept = self.revocations.len().saturating_sub(usize::from(lie % 4 == 0));
        let list =
            Vec::from_iter(self.revocations[..kept].iter().flat_map(|(_, entry)| entry.to_vec()));
        let (parent, from) = (self.pick(parent).0.id(), u16::from(from % 11));
        let mut previous = self.line.lineage.next(parent, &list);
        previous.attempts.truncate(if lie % 3 == 0 { 0 } else { usize::MAX });
        previous.number = (previous.number - u16::from(lie % 5 == 0)).max(1);
        let successor = self.line.draft(previous, from);
        self.line.ripen(&successor, from);
        self.registers.push((successor, from, list));
    }

    fn gather_signatures(&mut self, choice: u8, absent: u16) {
        let (successor, _, list) = self.pick(choice);
        let id = successor.id();
        // A node is shown the chain of parents with their proofs, and nothing of any rival.
        let mut json: Vec<serde_json::Value> =
            serde_json::from_slice(&self.line.lineage.to_bytes()).unwrap();
        let mut shown = BTreeSet::from([id]);
        for (register, ..) in self.registers.iter().rev() {
            if shown.contains(&register.id()) {
                shown.extend(register.predecessors());
            }
        }
        let id_of = |entry: &serde_json::Value| {
            Register::new(serde_json::from_value(entry["register"].clone()).unwrap()).unwrap().id()
        };
        json.retain(|entry| shown.contains(&id_of(entry)));
        let json = serde_json::to_vec(&json).unwrap();
        for node in 0..15_u16 {
            let key = Parties::node_key(NodeId(node));
            if absent >> node & 1 == 1
                || !self.line.lineage.may_sign(id, Role::Predecessor, key.public())
            {
                continue;
            }
            let signed = Endorsement::sign(Role::Predecessor, id, &key);
            if let Some(own) = self.honest.get_mut(&node) {
                let mut seen = own.lineage.clone();
                seen.merge_json(&json).unwrap();
                if seen.vet(id, &list, &own.known).is_err() {
                    continue;
                }
                seen.endorse(id, signed).unwrap();
                own.lineage = seen;
            }
            self.line.lineage.endorse(id, signed).unwrap();
        }
        // Its nodes have held its list since they signed it.
        for (register, from, list) in &self.registers {
            for (_, own) in self.honest.range_mut(*from..*from + 5) {
                let inherited =
                    || Knowledge { changes: parse_changes(list).unwrap(), ..Knowledge::default() };
                own.known.entry(register.id()).or_insert_with(inherited);
            }
        }
    }

    /// A revocation becomes final, and no honest voter learns that.
    fn revoke(&mut self, choice: u8) {
        let (register, from, _) = self.pick(choice);
        let Some(backers) = self.backers(&register, from).filter(|_| self.revocations.len() < 2)
        else {
            return;
        };
        let entry = self.line.parties.revoke(self.revocations.len() as u32, 0, 0);
        for node in backers.into_iter().cycle().skip(choice.into()).take(3) {
            let known = self.honest.get_mut(&node).unwrap().known.entry(register.id()).or_default();
            known.backed.extend(changes(&[&entry]));
        }
        self.revocations.push((register.id(), entry));
    }

    fn check(&self) {
        let running = self
            .registers
            .iter()
            .filter(|(register, from, _)| self.backers(register, *from).is_some());
        let running = BTreeMap::from_iter(running.map(|(register, _, list)| (register.id(), list)));
        assert!(running.len() <= 1, "two registers can take ballots");
        for (id, list) in running {
            let inherited = parse_changes(list).unwrap();
            for (made_on, entry) in &self.revocations {
                assert!(
                    *made_on == id || inherited.contains(&changes(&[entry])[0]),
                    "a revocation is dropped"
                );
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 96, ..ProptestConfig::default() })]

    #[test]
    fn one_register_runs_at_a_time_and_keeps_every_revocation(
        steps in prop::collection::vec((0..7_u8, any::<[u8; 3]>(), any::<[u16; 3]>()), 8..20),
    ) {
        let mut contest = Contest::new();
        for (kind, choices, [one, two, three]) in steps {
            let latest = (contest.registers.len() - 1) as u8;
            match kind {
                0 | 1 => contest.propose(choices),
                2 | 3 => contest.gather_signatures(latest, one & two & three),
                4 => contest.gather_signatures(choices[0], one & two),
                _ => contest.revoke(choices[0]),
            }
            contest.check();
        }
    }
}
