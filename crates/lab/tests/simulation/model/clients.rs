//! Members, honest and not, and the way from a request to a node's core and back.

use std::collections::BTreeSet;

use bytes::Bytes;
use parmix_client::schedule::{Plan, RANDOM_RANGE, Schedule};
use parmix_core::{
    gossip::{Gossip, Outgoing},
    ledger::{Admission, Decision},
};
use parmix_crypto::{MemberId, PublicKey, ServerId, hazmat};
use parmix_lab::lies::Answer;
use parmix_protocol::{Reason, Submission, ballot::Ballot};

use super::{World, issuer::new_key, setup::SPARE_MEMBERS};
use crate::{
    scenario::{CLOSING_MS, CUTOFF_MS, Demand, OPEN_MS, TOLERANCE_MS},
    watch::Content,
};

/// The longest that a ballot page waits for its first server.
const HEDGE_MS: i64 = 1000;
/// How often a client asks for the key, or for what it copies.
const PREPARE_AGAIN_MS: u64 = 200;
/// A client runs for this long, besides what the cutoff may move by itself.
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
    /// When it begins, and then when it first sent its bytes.
    at_ms: u64,
    submission: Option<Submission>,
    first_server: usize,
    /// The real clients' policy. A member in league with the liars has none.
    schedule: Option<Schedule<Reason>>,
    /// When the schedule is next polled.
    wake_ms: u64,
    is_in_crowd: bool,
    receipted: bool,
    pub done: bool,
}

/// One request of one client.
#[derive(Clone, Copy)]
pub struct Call {
    client: usize,
    request: usize,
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
            self.after(at_ms, move |world| world.cast(number));
        }
        self.plan_closing_clients();
    }

    fn plan_closing_clients(&mut self) {
        let first = self.scenario.members + SPARE_MEMBERS;
        let (close_ms, rush_ms) = (self.scenario.told_close_ms, self.scenario.rush_ms.clone());
        let cutoff_ms = close_ms + CLOSING_MS;
        for member in first..first + self.scenario.closing_members {
            let (times, is_in_league) = match (&rush_ms, member % 8) {
                (Some(rush_ms), _) => ((rush_ms.start, rush_ms.end - 1), false),
                (None, 0 | 4) => ((close_ms - 1500, close_ms), false),
                (None, 1 | 5) => ((close_ms, close_ms), false),
                (None, 2) => ((close_ms, cutoff_ms), false),
                (None, 6) => ((cutoff_ms - 250, cutoff_ms + 3000), false),
                (None, 3) => ((close_ms - 1000, close_ms + CLOSING_MS / 2), true),
                (None, _) => ((cutoff_ms - 1000, cutoff_ms + TOLERANCE_MS), true),
            };
            // A member in league with the liars gives them rival ballots.
            for _ in 0..if is_in_league { 3 } else { 1 } {
                let (at_ms, number) = self.add_client(member, Kind::Ballot, times);
                self.clients[number].is_in_crowd = !is_in_league;
                let start = if is_in_league { Self::ask_a_liar } else { Self::cast };
                self.after(at_ms, move |world| start(world, number));
            }
        }
    }

    /// Starts a client of a member whose slot the issuer changes.
    pub(super) fn add_changed_client(&mut self, member: MemberId, version: u8, times: (u64, u64)) {
        let (at_ms, number) = self.add_client(member.0, Kind::Changed(version), times);
        self.after(at_ms - self.now_ms, move |world| world.cast(number));
    }

    /// A page's member casts now, and first asks the server that the page has told of their presence.
    pub(super) fn cast_from_page(&mut self, member: MemberId, server: usize) {
        let (_, number) = self.add_client(member.0, Kind::Ballot, (self.now_ms, self.now_ms));
        (self.clients[number].first_server, self.clients[number].is_in_crowd) = (server, true);
        self.count("cast from a page");
        self.cast(number);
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
            first_server: self.dice.below(self.scenario.servers),
            schedule: None,
            wake_ms: 0,
            is_in_crowd: false,
            receipted: false,
            done: false,
        });
        (at_ms, self.clients.len() - 1)
    }

    /// Makes the client's bytes, if the board has its key, and returns whether it could.
    fn has_bytes(&mut self, number: usize) -> bool {
        let key = self.board.progress.as_ref().and_then(|progress| progress.key().cloned());
        self.clients[number].submission = key.and_then(|key| self.prepare(number, &key));
        self.clients[number].submission.is_some()
    }

    fn has_given_up(&mut self, number: usize) -> bool {
        let client = &mut self.clients[number];
        let from_ms = client.at_ms.max(self.scenario.told_close_ms);
        client.done |= self.now_ms > from_ms + self.scenario.auto_extend_ms + GIVE_UP_MS;
        client.done
    }

    /// An ordinary client begins.
    fn cast(&mut self, number: usize) {
        if self.has_given_up(number) {
            return;
        }
        if !self.has_bytes(number) {
            return self.after(PREPARE_AGAIN_MS, move |world| world.cast(number));
        }
        let client = &mut self.clients[number];
        let first = ServerId(client.first_server as u16);
        let mut schedule =
            Schedule::new(Plan::new(&self.setup.round, client.member, first, HEDGE_MS));
        let told_ms =
            if client.is_in_crowd { self.scenario.told_close_ms } else { CUTOFF_MS - CLOSING_MS };
        schedule.set_close(told_ms as i64 - self.now_ms as i64);
        (client.at_ms, client.schedule) = (self.now_ms, Some(schedule));
        self.make_requests(number);
    }

    fn ask_a_liar(&mut self, number: usize) {
        let (first, servers) = (self.clients[number].first_server, self.scenario.servers);
        let mut ring = (first..first + servers).map(|server| server % servers);
        if let Some(liar) = ring.find(|&server| self.scenario.is_liar(server))
            && self.has_bytes(number)
        {
            self.call(liar, Call { client: number, request: 0 });
        }
        self.clients[number].done = true;
    }

    /// The ballots of the ordinary clients that began by `close_ms`.
    pub(super) fn cast_by(&self, close_ms: u64) -> Vec<Bytes> {
        let mut ballots = Vec::new();
        for client in self.clients.iter().filter(|it| it.schedule.is_some() && it.at_ms <= close_ms)
        {
            // A change may win the race with a ballot under the old key.
            if matches!(client.kind, Kind::Ballot | Kind::Garbage | Kind::Changed(1..)) {
                ballots.extend(client.submission.as_ref().map(|it| it.bytes().clone()));
            }
        }
        ballots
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

    /// Makes the requests that the client's schedule has due.
    fn make_requests(&mut self, number: usize) {
        if self.has_given_up(number) {
            return;
        }
        let (client, dice) = (&mut self.clients[number], &mut self.dice);
        let Some(schedule) = &mut client.schedule else { return };
        let random = || dice.below(RANDOM_RANGE.into()) as u16;
        let requests = schedule.poll((self.now_ms - client.at_ms) as i64, random);
        let wake_ms = client.at_ms + schedule.wake_ms() as u64;
        if std::mem::replace(&mut client.wake_ms, wake_ms) != wake_ms {
            self.after(wake_ms - self.now_ms, move |world| world.make_requests(number));
        }
        for request in requests {
            self.call(request.server.index(), Call { client: number, request: request.number });
        }
    }

    fn call(&mut self, server: usize, call: Call) {
        if let Some(receipt) = self.liar(server).and_then(|liar| liar.false_key()) {
            assert!(receipt.key(&self.setup.round).is_err(), "a client takes a false key");
        }
        let delay_ms = self.latency();
        if self.nodes[server].process.is_none() {
            return self.after(delay_ms, move |world| world.fail(call));
        }
        self.in_process(server, delay_ms, move |world| world.take(server, call));
    }

    fn fail(&mut self, call: Call) {
        if let Some(schedule) = &mut self.clients[call.client].schedule {
            schedule.failed(call.request);
        }
        self.make_requests(call.client);
    }

    /// What a node's HTTP handler does with its core.
    fn take(&mut self, node: usize, call: Call) {
        if self.keeps_members_out(node) {
            return;
        }
        let submission = self.clients[call.client].submission.clone().unwrap();
        let (core, clock_ms) = (self.process(node).core.clone(), self.clock_ms(node));
        match self.liar(node).and_then(|liar| liar.answer(&submission)) {
            Some(Answer::Never) => return,
            Some(Answer::Refuse { reason, posts }) => {
                if posts {
                    self.relay(node, &submission);
                }
                return self.hear(node, call, Decision::Refused(reason));
            }
            None => {}
        }
        if !self.process(node).votes {
            return self.fail(call);
        }
        let admission = core.admit(&submission, clock_ms);
        match admission {
            Admission::Decided(decision) => return self.hear(node, call, decision),
            Admission::Retry(_) => return self.fail(call),
            Admission::Accepted => {
                self.tick_ledger(node);
                if matches!(self.clients[call.client].kind, Kind::Changed(1..)) {
                    self.count("new credential accepted");
                }
            }
            Admission::Wait => {}
        }
        self.process(node).asked_by.push(call);
        self.answer_clients(node);
    }

    fn relay(&mut self, node: usize, submission: &Submission) {
        self.send(node, Outgoing::to_all(Gossip::Submissions(submission.bytes().to_vec())));
    }

    pub(super) fn answer_clients(&mut self, node: usize) {
        let ledger = self.process(node).core.ledger();
        for call in std::mem::take(&mut self.process(node).asked_by) {
            match ledger.decision(self.clients[call.client].submission.as_ref().unwrap()) {
                None => self.process(node).asked_by.push(call),
                Some(decision) => self.hear(node, call, decision),
            }
        }
    }

    fn hear(&mut self, node: usize, call: Call, decision: Decision) {
        let (number, was_done) = (call.client, self.clients[call.client].done);
        if !self.speaks(node) {
            return;
        }
        self.trace(format_args!("node {node} tells client {number} {decision:?}"));
        let (sections, blocks) =
            (&self.board.sections, self.nodes[node].disk.platter().data.blocks);
        let stored = &sections[..sections.partition_point(|it| it.header().view <= blocks as u64)];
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
                let since_ms = (self.now_ms - client.at_ms) as i64;
                let schedule = client.schedule.as_mut();
                client.done |=
                    schedule.is_some_and(|it| it.refused(since_ms, call.request, reason));
                self.watch.refuses(node, bytes, reason, self.now_ms);
                if matches!(reason, Reason::Replaced | Reason::Revoked) {
                    self.count("old credential refused");
                }
                self.make_requests(number);
            }
        }
        let Client { at_ms, is_in_crowd, done, .. } = self.clients[number];
        if is_in_crowd && done && !was_done {
            self.report.waits_ms.push(at_ms..self.now_ms);
        }
    }
}
