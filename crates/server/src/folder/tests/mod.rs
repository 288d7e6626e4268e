//! Four servers, a witness and an organiser, as folders. No node runs.

#![allow(clippy::indexing_slicing, reason = "this is a test")]

mod evidence;
mod life;
mod lines;
mod lives;
mod news;
mod organiser;
mod registers;
mod secrets;
mod served;

use std::sync::{Arc, atomic::Ordering};

use parmix_conformance::{Parties, Plan};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Round,
    federation::{Document, OnRegister, RoundKeys, SignedTerms, Terms},
    manifest::Manifest,
    register::{Register, Standing},
};
use parmix_system::unix_ms;
use tempfile::TempDir;

use super::*;
use crate::{clock::Clock, exchange::Exchange, life::Ending};

const DAY_MS: u64 = 24 * 3_600_000;
const WITNESS: usize = 4;
const SIGNATURE_BYTES: usize = 64;
const NONCE: Digest = Digest([7; 32]);

struct Bodies {
    temp: TempDir,
    folders: Vec<Folder>,
    federation: Federation,
    organiser: SigningKey,
    /// The source of a manifest and a roll to begin from.
    template: Parties,
    now_ms: u64,
}

/// What the organiser sends.
#[derive(Clone)]
struct Sent {
    founding: SignedTerms,
    register: Document,
    proposal: SignedTerms,
    manifest: Manifest,
}

impl Sent {
    fn id(&self) -> RoundId {
        RoundId(self.proposal.terms.id)
    }
}

impl Bodies {
    fn new() -> Self {
        let (temp, organiser) = (TempDir::new().unwrap(), SigningKey::from_seed(&[1; 32]));
        let folders =
            Vec::from_iter((0..5).map(|node| Folder::new(temp.path().join(node.to_string()))));
        let init = |(node, folder): (usize, &Folder)| {
            folder.init(new_node(node), &settings(), unix_ms()).unwrap()
        };
        let federation = Federation {
            version: parmix_protocol::federation::VERSION,
            name: String::new(),
            organiser: organiser.public(),
            tolerate: 1,
            nodes: folders.iter().enumerate().map(init).collect(),
        };
        folders.iter().for_each(|folder| _ = folder.join(&federation).unwrap());
        let template = Parties::new(Plan::nine(1));
        Self { temp, folders, federation, organiser, template, now_ms: unix_ms() }
    }

    /// The first key that each node offers.
    fn offered(&self) -> RoundKeys {
        let of_nodes = self.folders.iter().map(|it| it.unused_keys().unwrap().first().copied());
        RoundKeys { salt: Digest(*random_seed()), of_nodes: of_nodes.collect() }
    }

    /// Keys that no other call gives, whether or not a node hears of a proposal that takes them.
    fn new_keys(&self) -> RoundKeys {
        let add = |folder: &Folder| folder.add_key(&random_seed(), self.now_ms + 9 * DAY_MS).ok();
        RoundKeys { salt: Digest::default(), of_nodes: self.folders.iter().map(add).collect() }
    }

    fn propose(&self) -> Sent {
        self.propose_with(self.new_keys(), None, |_| ())
    }

    /// A round that opens in a day and closes in two, on a register of its own unless it `corrects` another.
    fn propose_with(
        &self,
        keys: RoundKeys,
        corrects: Option<&Sent>,
        change: impl Fn(&mut Manifest),
    ) -> Sent {
        let mut manifest = self.template.round.manifest().clone();
        (manifest.servers, manifest.witnesses) = keys.nodes(&self.federation);
        (manifest.nonce, manifest.tolerate) = (keys.nonce(&self.federation), 1);
        let times = &mut manifest.times;
        times.open_ms = self.now_ms + DAY_MS;
        (times.cutoff_ms, times.latest_cutoff_ms) =
            (times.open_ms + DAY_MS, times.open_ms + DAY_MS);
        (times.deal_by_ms, times.close_ms) = (times.open_ms, times.cutoff_ms - 10_000);
        let (founding, register) = match corrects {
            Some(earlier) => (earlier.founding.clone(), earlier.register.clone()),
            None => self.found(&manifest),
        };
        manifest.register = Some(parmix_protocol::register::RegisterId(register.id()));
        manifest.follows = corrects.map(Sent::id);
        change(&mut manifest);
        let round = Document::Round(Round::new(manifest.clone()).unwrap().into());
        let earlier = corrects.and_then(|earlier| earlier.proposal.terms.on.as_ref());
        let at_ms = earlier.map_or(0, |earlier| earlier.at_ms + 1);
        let on = OnRegister::new(&round, earlier, at_ms, &self.organiser);
        let terms = Terms::of(&self.federation, keys, &round, on);
        Sent { founding, register, proposal: SignedTerms::new(terms, &self.organiser), manifest }
    }

    fn found(&self, manifest: &Manifest) -> (SignedTerms, Document) {
        let (keys, begin_by_ms) = (self.new_keys(), manifest.times.deal_by_ms);
        let ends_ms = begin_by_ms + 300 * DAY_MS;
        let file = self.federation.register_for(manifest, &keys, begin_by_ms, ends_ms);
        let register = Document::Register(Register::new(file).unwrap().into());
        (SignedTerms::of(&self.federation, keys, &register, &self.organiser), register)
    }

    fn deliver_register(&self, sent: &Sent, to: &Folder) -> Result<ItemFolder, FolderError> {
        let roll = self.template.roll.to_bytes().unwrap();
        to.take_proposal(&sent.founding, &sent.register.to_bytes(), &roll[..], self.now_ms)
    }

    fn deliver(&self, sent: &Sent, to: &Folder) -> Result<RoundFolder, FolderError> {
        to.store_proposal(&sent.proposal, self.now_ms)?;
        self.deliver_register(sent, to)?;
        if to.round(sent.id()).state() == RoundState::Fetching {
            to.take_proposal(&sent.proposal, &sent.manifest.to_bytes(), &[][..], self.now_ms)?;
        }
        Ok(to.round(sent.id()))
    }

    fn approve(&self, sent: &Sent, node: usize) -> RoundFolder {
        let round = self.deliver(sent, &self.folders[node]).unwrap();
        self.folders[node].approve(sent.id().0, self.now_ms).unwrap();
        round
    }

    /// A node that has just started, with a clock that says `now_ms`.
    fn exchange_at(&self, node: usize, now_ms: u64) -> Arc<Exchange> {
        let (folder, clock) = (&self.folders[node], Clock::new());
        clock.offset_ms.store(now_ms as i64 - unix_ms() as i64, Ordering::Relaxed);
        Arc::new(Exchange::new(folder.clone(), folder.membership().unwrap(), clock.into()))
    }

    /// Any JSON as the answer of `peer` to node 0, signed as the specification says.
    fn signed_by(&self, peer: u16, json: &[u8]) -> Vec<u8> {
        let parts = [&self.federation.id().0[..], &peer.to_le_bytes(), &[0, 0], &NONCE.0, json];
        let key = self.folders[usize::from(peer)].membership().unwrap().key;
        [&key.sign(&Digest::tagged("parmix v3 news", &parts).0).0[..], json].concat()
    }

    /// `asker` gets the news of `peer`.
    async fn tell_news(&self, asker: &Arc<Exchange>, peer: u16) {
        let news =
            self.exchange_at(peer.into(), self.now_ms).news(asker.membership.me, NONCE).unwrap();
        asker.read_news(NodeId(peer), NONCE, &news[..]).await.unwrap();
    }
}

fn has_journal(round: &RoundFolder) -> bool {
    round.register().unwrap().has_journal().unwrap()
}

fn new_node(node: usize) -> NewNode {
    NewNode {
        name: format!("Body {node}"),
        witness: node == WITNESS,
        board: "north.example:7001".into(),
        blobs: "127.0.0.1:7002".into(),
        url: "https://north.example".into(),
    }
}

fn settings() -> Settings {
    let NewNode { board, blobs, url, .. } = new_node(0);
    Settings::new(Listen::as_published(&board, &blobs, &url).unwrap())
}

#[test]
fn a_node_listens_on_the_ports_that_it_published() {
    let Listen { board, blobs, http } = settings().listen;
    assert_eq!(format!("{board} {blobs} {http}"), "[::]:7001 127.0.0.1:7002 [::]:443");
}

#[test]
fn a_round_opens_only_once_approved_and_for_one_run_at_a_time() {
    let bodies = Bodies::new();
    let sent = bodies.propose();
    let round = bodies.deliver(&sent, &bodies.folders[0]).unwrap();
    assert!(matches!(round.open(), Err(FolderError::NotApproved(_))));
    let opened = bodies.approve(&sent, 0).open().unwrap();
    assert_eq!(
        opened.joined.round_secret.as_ref().map(|it| it.box_key()),
        sent.manifest.servers[0].box_key
    );
    assert!(matches!(round.open(), Err(FolderError::InUse(_))));
}

#[test]
fn a_node_joins_only_as_it_described_itself_and_changes_federation_only_between_rounds() {
    let bodies = Bodies::new();
    let (folder, mut other) = (&bodies.folders[0], bodies.federation.clone());
    assert!(matches!(
        folder.init(new_node(0), &settings(), unix_ms()),
        Err(FolderError::NotEmpty(_))
    ));
    other.nodes[0].url = "https://elsewhere.example".into();
    assert!(matches!(folder.join(&other), Err(FolderError::Misdescribed)));

    let other = Federation { name: "Renamed".into(), ..bodies.federation.clone() };
    let (round, waiting) = (bodies.approve(&bodies.propose(), 0), bodies.propose());
    let waiting = bodies.deliver(&waiting, folder).unwrap();
    assert!(matches!(folder.join(&other), Err(FolderError::Unretired(..))));
    round.retire().unwrap();
    folder.join(&other).unwrap();
    assert!(round.open().is_ok() && !waiting.has_secret());
    assert!(bodies.deliver(&bodies.propose(), folder).is_err());
}

#[test]
fn a_moved_peer_is_called_at_its_own_machine_in_the_rounds_of_both_federations() {
    let bodies = Bodies::new();
    let (folder, old) = (&bodies.folders[0], bodies.approve(&bodies.propose(), 0));
    old.retire().unwrap();
    let moved = Peer { board: "moved:1".into(), blobs: "moved:2".into() };
    let note_move = |numbers: &[u16]| {
        let peers = numbers.iter().map(|&number| (NodeId(number), moved.clone())).collect();
        folder.set_settings(&Settings { peers, ..settings() }).unwrap();
    };
    let mut next = bodies.federation.clone();
    next.nodes.swap(1, 2);
    note_move(&[2]);
    assert!(matches!(
        folder.join(&next),
        Err(FolderError::Renumbered(_, NodeId(2), Some(NodeId(1))))
    ));
    note_move(&[3]);
    folder.join(&next).unwrap();

    note_move(&[1]);
    let Joined { round, settings, .. } = old.read().unwrap();
    assert_eq!(settings.addresses(&round).iter().position(|peer| *peer == moved), Some(2));
}
