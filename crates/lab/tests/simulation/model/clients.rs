//! Members, honest and not, and the way from a request to a node's core and back.

use std::collections::{BTreeMap, BTreeSet};

use parmix_core::{
    gossip::{Gossip, Outgoing},
    ledger::{Admission, Decision},
};
use parmix_crypto::{MemberId, PublicKey, hazmat};
use parmix_lab::lies::Answer;
use parmix_protocol::{Reason, Submission, ballot::Ballot, chain::Block};

use super::{
    World,
    issuer::new_key,
    setup::{EPOCH_MS, SPARE_MEMBERS},
};
use crate::{
    scenario::{CUTOFF_MS, Demand, OPEN_MS, TOLERANCE_MS},
    watch::Content,
};

const HEDGE_MS: u64 = 2000;
/// A ballot that the ordinary client begins this long before the cutoff must count.
const IN_TIME_MS: u64 = 250;
const GIVE_UP_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug)]
enum Kind {
    Ballot,
    /// A ballot of a member whose slot the issuer changes, under the key of this version.
    Changed(u8),
    Garbage,
    /// Another client's ciphertext and proof, under this member's signature.
    Copy(usize),
    Resend(usize),
}

pub struct Client {
    member: MemberId,
    kind: Kind,
    at_ms: u64,
    submission: Option<Submission>,
    next_server: usize,
    asked: u64,
    refusers: BTreeMap<Reason, BTreeSet<usize>>,
    receipted: bool,
    pub done: bool,
}

impl World {
    pub(super) fn plan_clients(&mut self) {
        let members = self.scenario.members;
        let early = (OPEN_MS, OPEN_MS + 1000);
        let (close, late) =
            ((CUTOFF_MS - 500, CUTOFF_MS + 500), (CUTOFF_MS + 1300, CUTOFF_MS + 2500));
        let odd_ones = [
            (0, Kind::Ballot, early),
            (members, Kind::Garbage, early),
            (members + 1, Kind::Copy(0), (OPEN_MS + 1000, CUTOFF_MS)),
            (members + 2, Kind::Ballot, close),
            (members + 3, Kind::Ballot, close),
            (members + 4, Kind::Ballot, late),
            (members + 5, Kind::Ballot, late),
            (0, Kind::Resend(0), late),
        ];
        for (member, kind, (from_ms, to_ms)) in
            (0..members).map(|it| (it, Kind::Ballot, early)).chain(odd_ones)
        {
            let (at_ms, number) = self.add_client(member, kind, (from_ms, to_ms));
            self.after(at_ms, move |world| world.try_next(number, 0));
        }
        self.plan_closing_clients();
    }

    fn plan_closing_clients(&mut self) {
        let first = self.scenario.members + SPARE_MEMBERS;
        for member in first..first + self.scenario.closing_members {
            if let Some(ahead_ms) = self.scenario.last_instant_ms {
                let times = (CUTOFF_MS - ahead_ms, CUTOFF_MS - 1);
                let (at_ms, number) = self.add_client(member, Kind::Ballot, times);
                self.after(at_ms, move |world| world.ask_t_plus_1(number));
                continue;
            }
            let (times, start): (_, fn(&mut Self, usize)) = match member % 4 {
                0 => ((CUTOFF_MS - 1500, CUTOFF_MS - IN_TIME_MS), Self::ask_t_plus_1),
                1 => ((CUTOFF_MS - IN_TIME_MS, CUTOFF_MS - IN_TIME_MS), Self::ask_t_plus_1),
                2 => ((CUTOFF_MS - IN_TIME_MS, CUTOFF_MS + 3000), Self::ask_t_plus_1),
                _ => ((CUTOFF_MS - 1000, CUTOFF_MS + TOLERANCE_MS), Self::ask_a_liar),
            };
            // A member in league with the liars gives them rival ballots.
            for _ in 0..if member % 4 == 3 { 3 } else { 1 } {
                let (at_ms, number) = self.add_client(member, Kind::Ballot, times);
                self.after(at_ms, move |world| start(world, number));
            }
        }
    }

    /// Starts a client of a member whose slot the issuer changes.
    pub(super) fn add_changed_client(&mut self, member: MemberId, version: u8, times: (u64, u64)) {
        let (at_ms, number) = self.add_client(member.0, Kind::Changed(version), times);
        self.after(at_ms - self.now_ms, move |world| world.try_next(number, 0));
    }

    /// Returns when the client starts, and its number.
    fn add_client(
        &mut self,
        member: u32,
        kind: Kind,
        (from_ms, to_ms): (u64, u64),
    ) -> (u64, usize) {
        let at_ms = self.dice.between(from_ms, to_ms);
        self.clients.push(Client {
            member: MemberId(member),
            kind,
            at_ms,
            submission: None,
            next_server: self.dice.below(self.scenario.servers),
            asked: 0,
            refusers: BTreeMap::new(),
            receipted: false,
            done: false,
        });
        (at_ms, self.clients.len() - 1)
    }

    /// What the ordinary client does near the cutoff.
    fn ask_t_plus_1(&mut self, number: usize) {
        for asked in 0..=self.scenario.tolerate as u64 {
            self.try_next(number, asked);
        }
        if self.now_ms <= CUTOFF_MS - IN_TIME_MS {
            self.owe_input(number);
        }
    }

    fn ask_a_liar(&mut self, number: usize) {
        let (first, servers) = (self.clients[number].next_server, self.scenario.servers);
        let mut ring = (first..first + servers).map(|server| server % servers);
        if let Some(liar) = ring.find(|&server| self.scenario.is_liar(server)) {
            self.clients[number].next_server = liar;
            self.try_next(number, 0);
        }
        self.clients[number].done = true;
    }

    fn owe_input(&mut self, number: usize) {
        match self.clients[number].kind {
            // The change may win the race.
            Kind::Changed(0) => return,
            Kind::Changed(_) => self.count("new credential accepted"),
            _ => {}
        }
        if let Some(submission) = &self.clients[number].submission
            && self.scenario.owes_drain()
        {
            self.watch.owes_input(submission.bytes());
            self.count("input owed");
        }
    }

    /// Notes how long the ballots of the last instant have waited for `block`, which has become final.
    pub(super) fn time_last_ballots(&mut self, block: &Block) {
        let Some(ahead_ms) = self.scenario.last_instant_ms else { return };
        for client in &self.clients {
            let is_last = (CUTOFF_MS - ahead_ms..CUTOFF_MS).contains(&client.at_ms);
            let bytes = client.submission.as_ref().map(Submission::bytes);
            if is_last && bytes.is_some_and(|bytes| block.entries().contains(bytes)) {
                let longest_ms = &mut self.report.last_instant_wait_ms;
                *longest_ms = (self.now_ms - client.at_ms).max(*longest_ms);
            }
        }
    }

    /// Every member who was in good time has a receipt, for one submission or another.
    pub(super) fn check_receipts(&self) {
        let served: BTreeSet<_> =
            self.clients.iter().filter(|it| it.receipted).map(|it| it.member).collect();
        let kept_out =
            (0..=self.scenario.members).map(MemberId).find(|member| !served.contains(member));
        assert!(
            self.scenario.demand < Demand::Receipts || kept_out.is_none(),
            "{kept_out:?} was kept out"
        );
    }

    fn prepare(&mut self, number: usize, key: &PublicKey) -> Option<Submission> {
        let Client { member, kind, .. } = self.clients[number];
        let (round, seed) = (self.setup.round.clone(), self.dice.bytes());
        let choices = vec![vec![number as u16 % 3]; round.manifest().form.questions.len()];
        let local =
            vec![vec![member.0 as u16 % 3]; round.manifest().form.has_local_questions().into()];
        let ballot = Ballot { choices, local, comment: format!("ballot {number}") };
        let (body, content) = match kind {
            Kind::Ballot | Kind::Changed(_) => {
                let plaintext = round.encode(member, &ballot).unwrap();
                let body =
                    parmix_crypto::submission::encrypt(round.id(), key, member, &plaintext, &seed);
                (body.unwrap(), Content::Ballot(ballot))
            }
            Kind::Garbage => {
                (hazmat::encrypt_garbage(round.id(), key, member, &seed).unwrap(), Content::Spoiled)
            }
            Kind::Copy(of) => {
                (self.clients[of].submission.as_ref()?.body().to_vec(), Content::Invalid)
            }
            Kind::Resend(of) => return self.clients[of].submission.clone(),
        };
        let half = match kind {
            Kind::Changed(version @ 1..) => (version, new_key(member)),
            _ => (0, self.setup.members[member.index()].clone()),
        };
        let bytes = Submission::sign_with(round.id(), member, &[half], &body);
        self.watch.sends(bytes.clone(), member, content, self.now_ms);
        Submission::parse(&round, bytes).ok()
    }

    /// Asks the next server, unless the client has moved on since it had asked `asked` times.
    fn try_next(&mut self, number: usize, asked: u64) {
        let client = &mut self.clients[number];
        client.done |= self.now_ms > client.at_ms + GIVE_UP_MS;
        if client.done || client.asked != asked {
            return;
        }
        client.asked += 1;
        let server = client.next_server;
        client.next_server = (server + 1) % self.scenario.servers;
        self.after(HEDGE_MS, move |world| world.try_next(number, asked + 1));

        if let Some(receipt) = self.liar(server).and_then(|liar| liar.false_key()) {
            assert!(receipt.key(&self.setup.round).is_err(), "a client takes a false key");
        }
        let key = self.board.progress.as_ref().and_then(|progress| progress.key().cloned());
        if let (None, Some(key)) = (&self.clients[number].submission, key) {
            self.clients[number].submission = self.prepare(number, &key);
        }
        let delay_ms = self.latency();
        if self.nodes[server].process.is_none() || self.clients[number].submission.is_none() {
            return self.move_on(number);
        }
        self.in_process(server, delay_ms, move |world| world.take(server, number));
    }

    fn move_on(&mut self, number: usize) {
        let asked = self.clients[number].asked;
        let rest_ms = 50 * asked.min(20);
        self.after(rest_ms, move |world| world.try_next(number, asked));
    }

    /// What a node's HTTP handler does with its core.
    fn take(&mut self, node: usize, number: usize) {
        let submission = self.clients[number].submission.clone().unwrap();
        let (core, clock_ms) = (self.process(node).core.clone(), self.clock_ms(node));
        match self.liar(node).and_then(|liar| liar.answer(&submission)) {
            Some(Answer::Never) => return,
            Some(Answer::Refuse { reason, posts }) => {
                if posts {
                    self.relay(node, &submission);
                }
                return self.hear(node, number, Decision::Refused(reason));
            }
            None => {}
        }
        if !self.process(node).votes {
            return self.move_on(number);
        }
        let admission = core.admit(&submission, clock_ms);
        match admission {
            Admission::Decided(decision) => return self.hear(node, number, decision),
            Admission::Retry(_) => return self.move_on(number),
            Admission::Accepted => {
                self.tick_ledger(node);
                // Under an extension that then loses to the seal, nothing is promised.
                if self.scenario.is_sound_at_cutoff(node) && clock_ms < EPOCH_MS + CUTOFF_MS {
                    self.owe_input(number);
                }
            }
            Admission::Wait => {}
        }
        self.process(node).asked_by.push(number);
        self.answer_clients(node);
    }

    fn relay(&mut self, node: usize, submission: &Submission) {
        self.send(node, Outgoing::to_all(Gossip::Submissions(submission.bytes().to_vec())));
    }

    pub(super) fn answer_clients(&mut self, node: usize) {
        let ledger = self.process(node).core.ledger();
        for number in std::mem::take(&mut self.process(node).asked_by) {
            match ledger.decision(self.clients[number].submission.as_ref().unwrap()) {
                None => self.process(node).asked_by.push(number),
                Some(decision) => self.hear(node, number, decision),
            }
        }
    }

    fn hear(&mut self, node: usize, number: usize, decision: Decision) {
        if !self.speaks(node) {
            return;
        }
        self.trace(format_args!("node {node} tells client {number} {decision:?}"));
        let stored = &self.board.chain[..self.nodes[node].disk.platter().data.blocks];
        let client = &mut self.clients[number];
        let bytes = client.submission.as_ref().unwrap().bytes();
        match decision {
            Decision::Input(place) => {
                let entry = stored
                    .get(place.height as usize - 1)
                    .and_then(|it| it.entries().get(place.index as usize));
                assert_eq!(
                    entry,
                    Some(bytes),
                    "node {node} gives a receipt for what is not final on its disk"
                );
                self.watch.gives_receipt(bytes);
                (client.receipted, client.done) = (true, true);
            }
            Decision::Refused(reason) => {
                let refusers = client.refusers.entry(reason).or_default();
                refusers.insert(node);
                client.done |= refusers.len() > self.scenario.tolerate;
                self.watch.refuses(node, bytes, reason, self.now_ms);
                if matches!(reason, Reason::Replaced | Reason::Revoked) {
                    self.count("old credential refused");
                }
                self.move_on(number);
            }
        }
    }
}
