//! What the organiser, the operators, the chair, the issuer and members do on a [`Net`].

use std::sync::Arc;

use bytes::Bytes;
use parmix_conformance::{Parties, series_like};
use parmix_core::{
    Event,
    ledger::{Admission, Decision},
};
use parmix_crypto::{Digest, MemberId, ServerId, submission::encrypt};
use parmix_protocol::{
    Reason, Round, Signed, SignedChange, Statement, Submission,
    chain::{self, Block, NodeId},
    manifest::{Manifest, Times},
    register::{
        Act, Call, Series, SeriesFile, SignedAct, Standing, Wording, propose_round, propose_series,
    },
};

use crate::net::Net;

pub fn refused(reason: Reason) -> Admission {
    Admission::Decided(Decision::Refused(reason))
}

/// The entries of each of a block's sections, for a liar to change.
pub type Sections = Vec<(Digest, Vec<Bytes>)>;

impl Net {
    /// A round that opens so long from now, and closes twenty seconds later.
    pub fn round(&self, title: &str, opens_in_ms: u64, follows: Option<&Arc<Round>>) -> Arc<Round> {
        let (manifest, nonce) =
            (self.parties.round.manifest().clone(), Digest::of(title.as_bytes()));
        let box_keys = Vec::from_iter(manifest.servers.iter().map(|server| server.box_key));
        let open_ms = self.now_ms + opens_in_ms;
        let (close_ms, cutoff_ms) = (open_ms + 20_000, open_ms + 22_000);
        let times = Times {
            deal_by_ms: 0,
            open_ms,
            close_ms,
            cutoff_ms,
            latest_cutoff_ms: cutoff_ms + 60_000,
            auto_extend_ms: 30_000,
            ..manifest.times
        };
        let manifest = Manifest {
            title: title.into(),
            nonce,
            follows: follows.map(|round| round.id()),
            servers: self.register.servers_for(nonce, &box_keys),
            witnesses: self.register.witnesses_for(nonce),
            times,
            ..manifest
        };
        Arc::new(Round::new(manifest).unwrap())
    }

    pub fn admit(&self, act: &SignedAct) -> Admission {
        self.first().admit_act(act, self.now_ms)
    }

    #[track_caller]
    pub fn post(&mut self, act: &SignedAct) {
        assert_eq!(self.admit(act), Admission::Accepted);
        self.run_until(|net| net.state().place_of(act).is_some());
    }

    pub fn by_server(&self, server: u16, act: impl Fn(ServerId) -> Act) -> SignedAct {
        act(ServerId(server)).sign(self.register.id(), &Parties::node_key(NodeId(server)))
    }

    pub fn approval(&self, id: Digest, server: u16) -> SignedAct {
        self.by_server(server, |server| Act::Approve { id, server })
    }

    pub fn proposal_of(&self, round: &Round) -> Vec<SignedAct> {
        propose_round(round, self.register.id(), &Parties::organiser_key())
    }

    pub fn propose(&mut self, round: &Round) {
        self.proposal_of(round).iter().for_each(|act| self.post(act));
    }

    pub fn approve(&mut self, id: Digest) {
        (0..self.register.approvals_needed() as u16)
            .for_each(|server| self.post(&self.approval(id, server)));
    }

    pub fn approved(
        &mut self,
        title: &str,
        opens_in_ms: u64,
        follows: Option<&Arc<Round>>,
    ) -> Arc<Round> {
        let round = self.round(title, opens_in_ms, follows);
        self.propose(&round);
        self.approve(round.id().0);
        round
    }

    pub fn standing(&self, round: &Round) -> Standing {
        self.state().standing(round.id().0).unwrap()
    }

    #[track_caller]
    pub fn await_standing(&mut self, round: &Round, standing: Standing) {
        self.run_until(|net| net.standing(round) == standing);
    }

    /// Every server says this of a round.
    pub fn all_say(&self, round: &Round, statement: Statement) {
        for node in &self.nodes {
            let signed = Signed::new(
                round.id(),
                ServerId(node.me.0),
                &Parties::node_key(node.me),
                statement.clone(),
            );
            self.handle(node, round.id(), Event::Statement(signed));
        }
    }

    /// Waits for a round's result, and then retires it.
    pub fn finish(&mut self, round: &Round) {
        self.run_until(|net| net.progress(round).ending().is_some());
        self.all_say(
            round,
            Statement::Archived { end_height: self.progress(round).end_height().unwrap() },
        );
        self.await_standing(round, Standing::Retired);
    }

    pub fn ballot(&self, round: &Round, member: u32, version: u8) -> Submission {
        let member = MemberId(member);
        let plaintext = round.manifest().form.spoiled();
        let body = encrypt(
            round.id(),
            self.progress(round).key().unwrap(),
            member,
            &plaintext,
            &Parties::seed("ballot", member.0),
        )
        .unwrap();
        let halves = [(version, Parties::half_key(member, 0, version))];
        Submission::parse(round, Submission::sign_with(round.id(), member, &halves, &body)).unwrap()
    }

    pub fn cast(&self, round: &Round, member: u32, version: u8) -> Admission {
        self.first()
            .round(round.id())
            .unwrap()
            .admit(&self.ballot(round, member, version), self.now_ms)
    }

    /// One of [`Parties`]' changes, signed for the present stage.
    pub fn stamped(&self, entry: Bytes) -> SignedChange {
        let mut change = SignedChange::parse(&entry).unwrap().body;
        change.stamp.as_mut().unwrap().stage = self.state().stage();
        change.sign(self.register.line().as_round(), &Parties::issuer_key(change.issuer.0))
    }

    pub fn reissue(&self, member: u32, version: u8) -> SignedChange {
        self.stamped(self.parties.issue(member, 0, version))
    }

    pub fn mark(&self, round: &Round, member: u32) -> SignedChange {
        SignedChange::parse(&self.parties.mark(member, 0, 0))
            .unwrap()
            .body
            .sign(round.id(), &Parties::issuer_key(0))
    }

    #[track_caller]
    pub fn change(&mut self, change: &SignedChange) {
        assert_eq!(self.first().admit_change(change), Admission::Accepted);
        self.run_until(|net| {
            matches!(net.first().change_decision(change), Some(Decision::Input(_)))
        });
    }

    /// A series with a large crowd, and so with no announcement.
    pub fn series_file(&self) -> SeriesFile {
        let manifest = Manifest {
            assumed_known: 5,
            min_inputs: 7,
            ..self.round("A meeting", 0, None).manifest().clone()
        };
        SeriesFile { announce_ms: 0, ..series_like(&manifest) }
    }

    /// Has a series approved, and waits for the servers' prekeys.
    pub fn sit(&mut self, file: SeriesFile) -> Digest {
        let series = Series::new(file).unwrap();
        propose_series(&series, &Parties::organiser_key()).iter().for_each(|act| self.post(act));
        self.approve(series.id());
        self.offers_prekeys = true;
        self.run_for(500);
        series.id()
    }

    pub fn wording(&self) -> Wording {
        Wording {
            title: "A motion".into(),
            description: None,
            questions: self.parties.round.manifest().form.questions.clone(),
        }
    }

    pub fn by_chair(&self, act: Act) -> SignedAct {
        act.sign(self.register.id(), &Parties::chair_key())
    }

    pub fn call(&self, series: Digest, open_ms: u64, close_ms: u64) -> SignedAct {
        let number = self.state().next_call(series).unwrap();
        self.by_chair(Act::Call(Call::new(series, number, open_ms, close_ms, &self.wording())))
    }

    /// Calls a round that opens so long from now, for a minute.
    pub fn called(&mut self, series: Digest, opens_in_ms: u64) -> Arc<Round> {
        let open_ms = self.now_ms + opens_in_ms;
        self.post(&self.call(series, open_ms, open_ms + 60_000));
        self.state()
            .live_rounds()
            .find(|round| round.manifest().times.open_ms == open_ms)
            .unwrap()
            .clone()
    }

    pub fn close(&self, round: &Round, close_ms: u64) -> SignedAct {
        self.by_chair(Act::Close { round: round.id(), close_ms })
    }

    /// The next block with these sections, each of which follows its chain and is dated `time_ms`.
    pub fn forge(&self, time_ms: u64, sections: Sections) -> Block {
        let mut made = Vec::new();
        for (id, entries) in sections {
            let (chain, genesis) =
                (self.chain(id), self.register.committee().of_chain(id).genesis());
            let section = Block::new(
                chain.len() as u64 + 1,
                chain.last().map_or(genesis, Block::digest),
                time_ms,
                entries,
            );
            made.push((id, section.in_view(self.next_height())));
        }
        Block::new(
            self.next_height(),
            Digest::default(),
            time_ms,
            chain::join(made.iter().map(|(id, section)| (*id, section))),
        )
    }

    /// Whether the nodes would vote for such a block now. They must agree.
    #[track_caller]
    pub fn takes(&self, sections: Sections) -> bool {
        let votes = self.votes_for(&self.forge(self.now_ms, sections));
        assert!(votes == 0 || votes == self.nodes.len());
        votes > 0
    }
}
