//! The register's founding, and what its organiser, its bodies and its members do.

use std::sync::Arc;

use parmix_client::{Credential, Issuer};
use parmix_core::{Event, ledger::Admission};
use parmix_crypto::{Digest, RoundId, RoundSecret, sign::SigningKey, submission::encrypt};
use parmix_desk::{Desk, People, PseudonymKey};
use parmix_protocol::{
    IssuerId, Round, Signed, Statement, Submission,
    ballot::{Kind, Question},
    constituency::Constituency,
    manifest::{IssuerInfo, Issuing, Manifest, NodeInfo, Times},
    register::{Act, Register, RegisterFile, Seats, SignedAct, Standing, propose_round},
};

use super::{EPOCH_MS, World};
use crate::{model::Setup, random::Dice, scenario::Scenario};

/// The ids on the list, in two constituencies.
pub const LISTED: [&[&str]; 2] = [&["1", "2", "03"], &["4", "5"]];
const CLOSING_MS: u64 = 2000;
/// After this an act that the board has not decided is given up, such as the approval of a correction that came too late.
const ERRAND_MS: u64 = 8000;

pub struct Founding {
    pub register: Arc<Register>,
    pub roll: Vec<u8>,
    /// The first so many servers lie.
    pub liars: usize,
    /// One for each issuer. It has no state, so all that issuer's clerks share it.
    pub desks: Vec<Desk>,
    /// The source of a manifest's fields that do not matter here.
    template: Manifest,
}

/// Something that is sent to the servers until one has decided it.
pub struct Errand {
    entry: Sent,
    until_ms: u64,
}

enum Sent {
    Act(SignedAct),
    Ballot(RoundId, Submission),
}

fn seed(kind: &'static str, number: usize) -> [u8; 32] {
    Digest::tagged(kind, &[&number.to_le_bytes()]).0
}

pub fn node_key(node: usize) -> SigningKey {
    SigningKey::from_seed(&seed("node", node))
}

fn organiser_key() -> SigningKey {
    SigningKey::from_seed(&seed("organiser", 0))
}

pub fn round_secret(nonce: Digest, node: usize) -> RoundSecret {
    RoundSecret::from_bytes(Digest::tagged("round secret", &[&nonce.0, &node.to_le_bytes()]).0)
}

impl Founding {
    pub fn new(dice: &mut Dice) -> Self {
        let (servers, witnesses, tolerate) =
            dice.one_of(&[(4, 0, 1), (4, 1, 1), (3, 2, 1), (7, 1, 2), (9, 2, 3)]);
        let plain = Setup::new(&Scenario::calm(0, servers, witnesses, tolerate), dice);
        let template = plain.round.manifest().clone();
        let issuers = 0..dice.between(1, 2) as usize;
        let issuers =
            Vec::from_iter(issuers.map(|at| Issuer::at(IssuerId(at as u8), &seed("issuer", at))));
        let key = PseudonymKey(dice.bytes());
        let people = People::sort(
            &key,
            LISTED.map(|ids| (String::new(), ids.iter().map(|id| id.as_bytes()).collect())),
        );
        let roll = Vec::from_iter(issuers.iter().flat_map(|issuer| issuer.roll(people.count())));
        let late = [dice.one_of(&[2, 30]), dice.one_of(&[4, 30])];
        let nodes = template.nodes().enumerate().map(|(at, node)| NodeInfo {
            key: node_key(at).public(),
            box_key: None,
            url: format!("http://node{at}"),
            ..node.clone()
        });
        let nodes = Vec::from_iter(nodes);
        let info = |issuer: &Issuer| IssuerInfo {
            name: format!("{:?}", issuer.id()),
            key: issuer.key().public(),
        };
        let file = RegisterFile {
            nonce: Digest(dice.bytes()),
            servers: nodes[..servers].to_vec(),
            witnesses: nodes[servers..].to_vec(),
            members: people.count(),
            roll: Digest::of(&roll),
            issuing: Issuing {
                issuers: issuers.iter().map(info).collect(),
                late_members: late.iter().sum(),
                reissues: dice.one_of(&[4, 100, 100]),
                paper: 0,
            },
            constituencies: [0, 1]
                .map(|at| Seats { members: LISTED[at].len() as u32, late_members: late[at] })
                .into(),
            organiser: organiser_key().public(),
            begin_by_ms: EPOCH_MS + 1000,
            ends_ms: EPOCH_MS + 3_600_000,
            ..plain.founded.register().file().clone()
        };
        let register = Arc::new(Register::new(file).unwrap());
        let desk = |issuer| {
            Desk::new(issuer, key.clone(), people.clone(), register.line().as_round(), late)
        };
        let desks = issuers.into_iter().map(desk).collect();
        Self { register, roll, liars: dice.one_of(&[0, tolerate, tolerate]), desks, template }
    }

    fn round(&self, nonce: Digest, follows: Option<RoundId>, open_ms: u64, close_ms: u64) -> Round {
        let (file, mut form) = (self.register.file(), self.template.form.clone());
        form.constituencies =
            Vec::from_iter(file.constituencies.iter().map(|seats| Constituency {
                name: "".into(),
                members: seats.members,
                late_members: seats.late_members,
                assumed_known: 0,
                min_inputs: 1,
                questions: vec![Question::new("", [""; 3], Kind::One)],
            }));
        let box_keys = Vec::from_iter(
            (0..file.servers.len()).map(|node| Some(round_secret(nonce, node).box_key())),
        );
        let cutoff_ms = close_ms + CLOSING_MS;
        let times = Times {
            deal_by_ms: open_ms,
            open_ms,
            close_ms,
            cutoff_ms,
            latest_cutoff_ms: cutoff_ms,
            auto_extend_ms: 0,
            ..self.template.times
        };
        let manifest = Manifest {
            nonce,
            register: Some(self.register.id()),
            follows,
            servers: self.register.servers_for(nonce, &box_keys),
            witnesses: self.register.witnesses_for(nonce),
            form,
            members: file.members,
            roll: file.roll,
            issuing: Issuing { paper: 3, ..file.issuing.clone() },
            times,
            min_inputs: 1,
            batches: 1,
            ..self.template.clone()
        };
        self.register.fits(&manifest).unwrap();
        Round::new(manifest).unwrap()
    }
}

impl World {
    /// Proposes a round that opens after a while, and has every body approve it.
    pub(super) fn propose(
        &mut self,
        follows: Option<RoundId>,
        after_ms: u64,
        window_ms: u64,
    ) -> RoundId {
        let (register, open_ms) = (self.founding.register.clone(), self.clock_ms + after_ms);
        let round =
            self.founding.round(Digest(self.dice.bytes()), follows, open_ms, open_ms + window_ms);
        let (id, mut acts) = (round.id(), propose_round(&round, register.id(), &organiser_key()));
        for server in register.servers() {
            acts.push(
                Act::Approve { id: id.0, server }.sign(register.id(), &node_key(server.index())),
            );
        }
        acts.into_iter().for_each(|act| self.begin_errand(Sent::Act(act)));
        self.model.proposed(round);
        id
    }

    /// Now and then a new vote is proposed, a round is corrected, in time or not, or the bodies abort one.
    pub(super) fn draw_organising(&mut self) {
        let (state, listed) = (&self.model.state, self.model.state.listed());
        let is_idle = state.pending_rounds().next().is_none() && self.errands.is_empty();
        let recent = &listed[listed.len().saturating_sub(2)..];
        let (after_ms, window_ms) = (self.dice.between(1500, 4000), self.dice.between(2000, 5000));
        let earlier = (!recent.is_empty()).then(|| RoundId(self.dice.one_of(recent).id));
        match (self.dice.below(800), earlier) {
            (0..2, _) => _ = self.propose(None, after_ms, window_ms),
            (2..6, Some(_)) => _ = self.propose(earlier, after_ms, window_ms),
            (6..8, Some(round)) => self.abort(round),
            (8..30, _) if is_idle => _ = self.propose(None, after_ms, window_ms),
            _ => {}
        }
    }

    fn abort(&mut self, round: RoundId) {
        for server in self.founding.register.servers() {
            let signed = Signed::new(
                round,
                server,
                &node_key(server.index()),
                Statement::Abort(String::new()),
            );
            self.handle(server.index(), round, Event::Statement(signed));
        }
    }

    pub(super) fn draw_ballot(&mut self) {
        let open = self
            .model
            .state
            .opening()
            .filter(|(_, id)| self.model.state.standing(id.0) == Some(Standing::Open));
        if let Some((_, round)) = open.filter(|_| self.dice.percent(5)) {
            // Mostly someone whom a desk is working on, so that the two race.
            let person = self.clerks.last().map(|clerk| clerk.asked.person());
            let person = person.unwrap_or_else(|| self.dice.one_of(LISTED[1]).into());
            self.cast_with_every_code(round, Some(person));
        }
    }

    /// One person, or everybody, tries each code that they were ever given, with each of the other issuer's.
    pub(super) fn cast_with_every_code(&mut self, round: RoundId, person: Option<Vec<u8>>) {
        let cores = (0..self.nodes.len()).filter_map(|node| self.core(node)?.round(round));
        let progress =
            cores.map(|core| core.ledger().snapshot().progress).find(|it| it.key().is_some());
        let Some(progress) = progress else { return };
        let (key, plaintext) =
            (progress.key().unwrap(), progress.round().manifest().form.spoiled());
        for halves in self.model.codes_of(person) {
            let member = halves[0].member();
            let body = encrypt(round, key, member, &plaintext, &self.dice.bytes()).unwrap();
            let halves = Vec::from_iter(
                halves.iter().map(|it: &Credential| (it.version(), it.signing_key())),
            );
            let bytes = Submission::sign_with(round, member, &halves, &body);
            self.begin_errand(Sent::Ballot(
                round,
                Submission::parse(progress.round(), bytes).unwrap(),
            ));
        }
    }

    fn begin_errand(&mut self, entry: Sent) {
        self.errands.push(Errand { entry, until_ms: self.clock_ms + ERRAND_MS });
    }

    pub(super) fn run_errands(&mut self) {
        for errand in std::mem::take(&mut self.errands) {
            let server = self.dice.below(self.founding.register.server_count());
            let admission = self.core(server).and_then(|core| match &errand.entry {
                Sent::Act(act) => Some(core.admit_act(act, self.clock_ms)),
                Sent::Ballot(round, ballot) => {
                    Some(core.round(*round)?.admit(ballot, self.clock_ms))
                }
            });
            if !matches!(admission, Some(Admission::Decided(_))) && self.clock_ms < errand.until_ms
            {
                self.errands.push(errand);
            }
        }
    }
}
