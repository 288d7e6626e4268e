//! What a node that was away does about a round that the others have replaced.

use std::sync::Arc;

use super::*;
use crate::{clock::Clock, exchange::Exchange};

/// Node 0 has approved a round, and has then missed its correction.
struct Away {
    bodies: Bodies,
    first: Sent,
    correction: Sent,
    round: RoundFolder,
    exchange: Arc<Exchange>,
}

fn exchange_of(folder: &Folder) -> Arc<Exchange> {
    Arc::new(Exchange::new(folder.clone(), folder.membership().unwrap(), Clock::new().into()))
}

impl Away {
    /// The nodes `in_time` approve the correction before the opening, and the other peers after it.
    fn new(in_time: &[usize]) -> Self {
        let mut bodies = Bodies::new();
        let first = bodies.propose();
        let correction = bodies.propose_with(bodies.new_keys(), Some(first.id()), |_| ());
        let [round, ..] = [0, 1, 2, 3, WITNESS].map(|node| bodies.approve(&first, node));
        for &node in in_time {
            bodies.approve(&correction, node);
        }
        bodies.now_ms += DAY_MS;
        for node in (1..=WITNESS).filter(|node| !in_time.contains(node)) {
            bodies.approve(&correction, node);
        }
        let exchange = exchange_of(&bodies.folders[0]);
        Self { bodies, first, correction, round, exchange }
    }

    /// Node 0 asks `peer` for its news, and it passes off those of `author` as its own.
    async fn hear(&self, peer: u16, author: usize) {
        let news = exchange_of(&self.bodies.folders[author]).news(NodeId(0), NONCE).unwrap();
        let news = self.bodies.signed_by(peer, &news[SIGNATURE_BYTES..]);
        self.exchange.read_news(NodeId(peer), NONCE, &news[..]).await.unwrap();
        self.exchange.tidy().unwrap();
    }

    async fn hear_all(&self) {
        for peer in 1..=4 {
            self.hear(peer, peer.into()).await;
        }
    }

    fn is_gone(&self) -> bool {
        self.round.state() == RoundState::Removed && self.round.is_secret_gone()
    }

    fn is_whole(&self) -> bool {
        self.round.state() == RoundState::Approved && self.round.has_secret()
    }
}

#[tokio::test]
async fn a_node_that_approves_a_correction_late_removes_the_round_that_the_others_removed() {
    let away = Away::new(&[1, 2, WITNESS]);
    away.bodies.deliver(&away.correction, &away.bodies.folders[0]).unwrap();
    away.hear_all().await;
    assert!(away.is_whole(), "its operator has yet to approve the correction");
    away.bodies.approve(&away.correction, 0);
    away.exchange.tidy().unwrap();
    assert!(away.is_gone());
}

#[tokio::test]
async fn a_replaced_round_is_removed_though_nobody_has_its_manifest() {
    let away = Away::new(&[1, 2, 3]);
    std::fs::remove_file(away.round.manifest_file()).unwrap();
    away.bodies.approve(&away.correction, 0);
    assert!(away.round.has_secret());
    away.hear_all().await;
    assert!(away.is_gone());
}

#[tokio::test]
async fn the_word_of_too_few_peers_removes_no_round_however_often_it_is_passed_on() {
    // If one of the two lies, a quorum may have opened the round.
    let away = Away::new(&[1, 2]);
    away.bodies.approve(&away.correction, 0);
    away.hear_all().await;
    for peer in 1..=4 {
        away.hear(peer, 1).await;
    }
    assert!(away.is_whole());
}

#[tokio::test]
async fn a_round_that_opened_stays_though_every_peer_has_since_removed_it() {
    let away = Away::new(&[]);
    away.bodies.approve(&away.correction, 0);
    for folder in &away.bodies.folders[1..] {
        folder.round(away.first.id()).remove().unwrap();
    }
    away.hear_all().await;
    assert!(away.is_whole());
}

#[tokio::test]
#[should_panic(expected = "a round that can never run stays")]
async fn known_issue_162_a_round_that_half_the_nodes_replaced_is_gone() {
    let away = Away::new(&[1, 2]);
    away.bodies.approve(&away.correction, 0);
    away.hear_all().await;
    assert!(away.is_gone(), "a round that can never run stays");
}
