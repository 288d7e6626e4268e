//! A link names only a register. Liars can neither choose the round nor make one up.

use std::sync::{Arc, OnceLock};

use axum::{Json, http::StatusCode, response::Response};
use bytes::Bytes;
use data_encoding::HEXLOWER;
use parmix_api::{
    NoBallot, Voting,
    register::{self, Item, RegisterStatus},
};
use parmix_client::{Client, Error, Issuer, Opened, Opening, Options, Purpose, RegisterClient};
use parmix_conformance::Parties;
use parmix_crypto::{Digest, MemberId, sign::SigningKey};
use parmix_protocol::{
    Receipt, Round, Submission,
    chain::{Block, Certificate, Finality, NodeId, join},
    federation::round_name,
    manifest::{Issuing, Manifest, NodeInfo, VERSION},
    register::{Register, RegisterFile, Standing},
};

use crate::nodes::*;

/// A register whose rounds have all opened, one after another.
struct World {
    register: Arc<Register>,
    rounds: Vec<Arc<Round>>,
}

impl World {
    fn new(urls: &[String], rounds: u8, edit: fn(&mut Manifest)) -> Self {
        let model = PLAY.round().manifest();
        let at = |(node, url): (&NodeInfo, &String)| NodeInfo {
            url: url.clone(),
            box_key: None,
            ..node.clone()
        };
        let mut servers = Vec::from_iter(model.nodes().zip(urls).map(at));
        let register = Register::new(RegisterFile {
            version: VERSION,
            name: "A term".into(),
            nonce: model.nonce,
            tolerate: model.tolerate,
            witnesses: servers.split_off(model.servers.len()),
            servers,
            members: model.members,
            roll: model.roll,
            issuing: Issuing { paper: 0, ..model.issuing.clone() },
            constituencies: vec![],
            organiser: SigningKey::from_seed(&[99; 32]).public(),
            begin_by_ms: model.times.open_ms,
            ends_ms: model.times.latest_cutoff_ms,
            previous: None,
        });
        let register = Arc::new(register.unwrap());
        let box_keys = Vec::from_iter(model.servers.iter().map(|server| server.box_key));
        let round = |number| {
            let nonce = Digest([number; 32]);
            let mut manifest = Manifest {
                nonce,
                register: Some(register.id()),
                servers: register.servers_for(nonce, &box_keys),
                witnesses: register.witnesses_for(nonce),
                ..model.clone()
            };
            edit(&mut manifest);
            Arc::new(Round::new(manifest).unwrap())
        };
        Self { rounds: (0..rounds).map(round).collect(), register }
    }

    /// Those of the test's keys that the manifest lists certify a section with this entry.
    fn receipt(&self, round: &Round, entry: Bytes) -> Vec<u8> {
        let section = Block::new(1, Digest([0; 32]), round.manifest().times.open_ms, vec![entry]);
        let block = Block::new(1, Digest([0; 32]), 0, join([(round.id().0, &section)]));
        let own = |node: &NodeInfo| {
            round.nodes().map(Parties::node_key).find(|key| key.public() == node.key).unwrap()
        };
        let keys = Vec::from_iter(round.manifest().nodes().map(own));
        let signers = Vec::from_iter(round.nodes().zip(&keys));
        let certificate = Certificate::sign(self.register.committee(), block.header(), &signers);
        let whole = Finality { anchor: None, descendants: vec![], certificate };
        let finality = Finality::of_section(&block, &block.tree(), 0, whole);
        Receipt::new(&section, &section.tree(), 0, finality).unwrap().to_bytes()
    }

    fn opening(&self, number: usize) -> register::Opening {
        let (round, stage) = (&self.rounds[number], 2 * number as u32 + 1);
        let entry = [&[0x0B][..], &stage.to_le_bytes()].concat().into();
        let receipt = Some(HEXLOWER.encode(&self.receipt(round, entry)));
        register::Opening {
            stage,
            round: round.id(),
            name: name_of(round),
            news: 0,
            receipt,
            close: None,
            withdrawn_in: Vec::new(),
            enclosed: None,
            standing: None,
            assured: None,
        }
    }

    fn status(&self, node: u16, rounds: &[Arc<Round>]) -> Option<Response> {
        let item = |(vote, round): (u16, &Arc<Round>)| Item {
            id: round.id().0,
            standing: Standing::Open,
            name: Some(name_of(round)),
            title: None,
            follows: round.manifest().follows,
            has_opened: true,
            opened_at: Some(2 * u32::from(vote) + 1),
            vote: Some(vote),
            open_ms: None,
            reveal_ms: None,
            approvals: vec![],
            shortlists: None,
            next_call: None,
            ends_ms: None,
            enders: vec![],
        };
        say(Json(RegisterStatus {
            has_signed_over: false,
            unlisted: vec![],
            serials: vec![],
            successor: None,
            register: self.register.id(),
            node: NodeId(node),
            caught_up: true,
            trouble: None,
            now_ms: 0,
            height: 0,
            stage: 0,
            changes: 0,
            rounds: (0..).zip(rounds).map(item).collect(),
            series: vec![],
            prekeys: vec![],
        }))
    }

    /// The first T servers know only the first round.
    fn answer(&self, &Request { node, ref path, .. }: &Request) -> Option<Response> {
        let known =
            if usize::from(node) + 1 < self.register.threshold() { 1 } else { self.rounds.len() };
        let is_named = |round: &Arc<Round>| {
            path.contains(&name_of(round)) || path.contains(&round.id().to_string())
        };
        let named = self.rounds.iter().position(is_named);
        let what = path.split_once("/v1/").unwrap().1.split(['/', '?']).next().unwrap();
        match (what, named) {
            ("register", _) => say(self.register.file().to_bytes()),
            ("status", _) => self.status(node, &self.rounds[..known]),
            ("opening", _) => say(Json(self.opening(known - 1))),
            ("manifest" | "files", Some(at)) => say(self.rounds[at].manifest().to_bytes()),
            ("key", Some(at)) => say(self.receipt(&self.rounds[at], key_entry(&PLAY))),
            ("members", Some(at)) => {
                let (voting, opened) = (Voting::Open, self.opening(at).receipt);
                let answer = NoBallot {
                    assured: None,
                    voting,
                    halves: vec![],
                    now_ms: 0,
                    extension: None,
                    opened,
                    withdrawn: vec![],
                };
                say((StatusCode::NOT_FOUND, Json(answer)))
            }
            _ => say(StatusCode::NOT_FOUND),
        }
    }

    async fn by_link(&self, url: String) -> Result<Client, Error> {
        Client::connect(Some(self.register.line().as_round()), &[url], untimed()).await
    }
}

fn name_of(round: &Round) -> String {
    round_name(round.manifest().nonce)
}

/// Returns the world and the address of its first server, which lies.
async fn serve(rounds: u8, edit: fn(&mut Manifest)) -> (Arc<World>, String) {
    let world = Arc::new(OnceLock::<Arc<World>>::new());
    let served = world.clone();
    let nodes = Nodes::start(move |request| served.get().unwrap().answer(request)).await;
    (
        world.get_or_init(|| World::new(&nodes.urls, rounds, edit).into()).clone(),
        nodes.urls[0].clone(),
    )
}

#[tokio::test]
async fn a_link_alone_finds_a_registers_only_vote_and_signs_for_that_round() {
    let (world, host) = serve(1, |_| ()).await;
    let client = world.by_link(host).await.unwrap();
    let Ok(Opening::Proved { key, .. }) = client.opening(MemberId(0)).await else { panic!() };
    let credential =
        Issuer::new(&[1; 32]).credential(world.register.line().as_round(), MemberId(0));
    let round = &world.rounds[0];
    let bytes = credential.submission(key, &round.manifest().form.spoiled(), &[2; 32]).unwrap();
    Submission::parse(round, bytes).unwrap().check_proof(round, key).unwrap();
}

#[tokio::test]
async fn a_link_alone_chooses_neither_one_of_two_votes_nor_a_correction() {
    let corrected = serve(1, |manifest| manifest.follows = Some(PLAY.round().id())).await;
    for (world, host) in [serve(2, |_| ()).await, corrected] {
        let Err(Error::WhichRound(listed)) = world.by_link(host.clone()).await else { panic!() };
        assert!(listed.iter().map(|it| it.id).eq(world.rounds.iter().map(|it| it.id())));
        for round in &world.rounds {
            let client = world.by_link(format!("{host}/rounds/{}", name_of(round))).await.unwrap();
            assert_eq!(client.round().id(), round.id());
        }
    }
}

#[tokio::test]
async fn liars_cannot_pass_off_an_old_opening_as_the_latest() {
    let (world, host) = serve(2, |_| ()).await;
    let latest = Opened { stage: 3, round: world.rounds[1].id() };
    let client = RegisterClient::new(world.register.clone(), vec![], untimed()).unwrap();
    assert_eq!(
        (client.opening().await.unwrap(), client.next_opening(1).await),
        (Some(latest), latest)
    );
    let address = format!("{host}/registers/{}/", world.register.name());
    let observer = Client::connect(None, &[address], untimed()).await.unwrap();
    assert_eq!(observer.round().id(), latest.round);
}

#[tokio::test]
async fn liars_and_a_server_that_is_behind_turn_no_desk_to_an_old_vote() {
    let (world, _) = serve(2, |_| ()).await;
    let (served, asked) = (world.clone(), Arc::new(parking_lot::Mutex::new(Vec::new())));
    let late = world.register.threshold() as u16 - 1;
    let nodes = Nodes::start(move |&Request { node, .. }| {
        let mut asked = asked.lock();
        asked.push(node);
        // A server is asked again once its first answer has been judged. The late one has caught up by then.
        let is_heard = |server| asked.iter().filter(|&&it| it == server).count() > 1;
        let is_old = node < late || (node == late && !(0..=late).all(is_heard));
        if node > late && !(0..=late).all(is_heard) {
            return say(StatusCode::SERVICE_UNAVAILABLE);
        }
        served.status(node, &served.rounds[..if is_old { 1 } else { 2 }])
    })
    .await;
    let options = Options { retry: Options::default().retry, ..untimed() };
    let client = RegisterClient::new(world.register.clone(), nodes.urls.clone(), options).unwrap();
    let meant = client.meant(Purpose::LookUp).await.unwrap();
    assert_eq!(meant, [(world.rounds[1].id(), Standing::Open)]);
}

#[tokio::test]
async fn a_manifest_with_other_nodes_gets_nothing_signed_though_they_certify_its_opening() {
    let (world, _) = serve(1, |manifest| {
        std::mem::swap(&mut manifest.servers[0].key, &mut manifest.witnesses[0].key)
    })
    .await;
    let client = Client::new(world.rounds[0].clone(), vec![], untimed()).unwrap();
    let found = client.opening(MemberId(0)).await;
    assert!(matches!(found, Err(Error::Misfit(_))), "{found:?}");
}
