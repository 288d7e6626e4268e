//! Whose word a node takes that a round's key is retired. It destroys its secret on that word.

use parmix_core::disk::{Disk, Note};

use super::*;

/// Node 0 has a round, and asks `peers`. Returns whether `answer(bodies, peer, round)` makes it destroy the secret.
async fn is_retired_by(peers: [u16; 2], answer: impl Fn(&Bodies, u16, &Sent) -> Vec<u8>) -> bool {
    let bodies = Bodies::new();
    let (sent, exchange) = (bodies.propose(), bodies.exchange_at(0, bodies.now_ms));
    let round = bodies.approve(&sent, 0);
    for peer in peers {
        let answer = answer(&bodies, peer, &sent);
        let _ = exchange.read_news(NodeId(peer), NONCE, &answer[..]).await;
    }
    exchange.tidy().unwrap();
    assert_eq!(round.has_secret(), round.state() == RoundState::Approved);
    !round.has_secret()
}

/// The news of a node whose board has retired the round's key.
fn news_of(bodies: &Bodies, author: u16, sent: &Sent, asker: u16, nonce: Digest) -> Vec<u8> {
    if !bodies.folders[usize::from(author)].round(sent.id()).is_retired() {
        bodies.approve(sent, author.into()).follow_ending(Ending::KeyRetired).unwrap();
    }
    bodies.exchange_at(author.into(), bodies.now_ms).news(NodeId(asker), nonce).unwrap()
}

fn true_news(bodies: &Bodies, peer: u16, sent: &Sent) -> Vec<u8> {
    news_of(bodies, peer, sent, 0, NONCE)
}

fn bare_news(retired: &[RoundId]) -> Vec<u8> {
    serde_json::json!({"box_keys": [], "proposals": [], "retired": retired}).to_string().into()
}

#[tokio::test]
async fn a_stranger_who_answers_for_the_peers_retires_no_round() {
    assert!(is_retired_by([1, 2], true_news).await);
    let signed =
        |bodies: &Bodies, peer, sent: &Sent| bodies.signed_by(peer, &bare_news(&[sent.id()]));
    assert!(is_retired_by([1, 2], signed).await);

    assert!(!is_retired_by([1, 2], |_, _, sent| bare_news(&[sent.id()])).await, "unsigned news");
    let altered = |bodies: &Bodies, peer, sent: &Sent| {
        let truth = bodies.signed_by(peer, &bare_news(&[]));
        [&truth[..SIGNATURE_BYTES], &bare_news(&[sent.id()])].concat()
    };
    assert!(!is_retired_by([1, 2], altered).await, "true news with a round added");
}

#[tokio::test]
async fn an_answer_to_another_question_retires_no_round() {
    for (asker, nonce) in [(0, Digest::default()), (3, NONCE)] {
        let other = |bodies: &Bodies, peer, sent: &Sent| news_of(bodies, peer, sent, asker, nonce);
        assert!(!is_retired_by([1, 2], other).await, "news for node {asker}");
    }
    let relayed = |bodies: &Bodies, _, sent: &Sent| true_news(bodies, 1, sent);
    assert!(!is_retired_by([1, 2], relayed).await, "the news of one node in the name of both");
    let reflected = |bodies: &Bodies, _, sent: &Sent| bodies.signed_by(0, &bare_news(&[sent.id()]));
    assert!(!is_retired_by([1, 2], reflected).await, "the asker's own news");
}

/// T liars and an honest server on the other branch are T + 1.
#[tokio::test]
async fn a_node_that_knows_of_a_fork_keeps_its_secret_whatever_its_peers_say() {
    let forked = |bodies: &Bodies, peer, sent: &Sent| {
        let round = bodies.folders[0].round(sent.id());
        let files = crate::disk::Files::open(&round.data_dir(), &round.journal_dir()).unwrap();
        files.write_note(Note::Fork, b"evidence").unwrap();
        true_news(bodies, peer, sent)
    };
    assert!(!is_retired_by([1, 2], forked).await);
}

#[tokio::test]
async fn a_witness_and_t_servers_retire_no_round() {
    assert!(!is_retired_by([1, WITNESS as u16], true_news).await, "a witness counted");
    assert!(!is_retired_by([1, 1], true_news).await, "a server counted twice");
}

#[tokio::test]
async fn operators_who_retire_a_round_by_hand_retire_it_nowhere_else() {
    let by_hand = |bodies: &Bodies, peer: u16, sent: &Sent| {
        bodies.approve(sent, peer.into()).retire().unwrap();
        true_news(bodies, peer, sent)
    };
    assert!(!is_retired_by([1, 2], by_hand).await);
}

#[tokio::test]
async fn peers_that_have_removed_a_round_still_say_that_its_key_is_retired() {
    let removed = |bodies: &Bodies, peer: u16, sent: &Sent| {
        let round = bodies.approve(sent, peer.into());
        round.follow_ending(Ending::KeyRetired).and_then(|()| round.remove()).unwrap();
        true_news(bodies, peer, sent)
    };
    assert!(is_retired_by([1, 2], removed).await);
}

#[tokio::test]
async fn a_stranger_cannot_make_a_node_forget_the_keys_of_an_absent_peer() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    bodies.tell_news(&exchange, 1).await;
    let known = bodies.folders[0].peers_keys();
    assert!(known.values().any(|keys| !keys.is_empty()));
    let forged = [&[0; SIGNATURE_BYTES][..], &bare_news(&[])].concat();
    let _ = exchange.read_news(NodeId(1), NONCE, &forged[..]).await;
    assert!(bodies.folders[0].peers_keys() == known, "forged news changed the keys on offer");
}

#[tokio::test]
async fn a_lost_round_or_register_is_fetched_again_on_the_word_of_t_plus_one_servers() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    let (round, register) = (Digest::of(b"round"), Digest::of(b"register"));
    let declined = bodies.deliver(&bodies.propose(), &bodies.folders[0]).unwrap();
    let earlier =
        serde_json::json!({"rounds": [round, declined.digest()], "registers": [register]});
    let news = serde_json::json!({"box_keys": [], "proposals": [], "earlier": earlier}).to_string();
    for (peer, is_enough) in [(1, false), (WITNESS as u16, false), (2, true)] {
        let answer = bodies.signed_by(peer, news.as_bytes());
        exchange.read_news(NodeId(peer), NONCE, &answer[..]).await.unwrap();
        exchange.tidy().unwrap();
        for id in [round, register] {
            let item = bodies.folders[0].find_item(id);
            assert_eq!(item.is_some_and(|item| item.was_approved().unwrap()), is_enough);
        }
    }
    assert_eq!(declined.state(), RoundState::Proposed);
}

#[tokio::test]
async fn a_node_is_told_to_upgrade_once_t_plus_one_servers_run_a_newer_program() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    let version = parmix_protocol::version::VERSION + 1;
    let news = serde_json::json!({"box_keys": [], "proposals": [], "version": version}).to_string();
    bodies.tell_news(&exchange, 3).await;
    for (peer, is_enough) in [(1, false), (WITNESS as u16, false), (2, true)] {
        let answer = bodies.signed_by(peer, news.as_bytes());
        exchange.read_news(NodeId(peer), NONCE, &answer[..]).await.unwrap();
        let troubles = exchange.follow_plan().0.troubles;
        assert_eq!(troubles.contains(&crate::life::Trouble::Outdated), is_enough);
    }
}

#[test]
fn a_node_at_rest_does_not_read_a_finished_rounds_manifest_again() {
    const WORDS_BYTES: u64 = 1 << 20;
    let bytes_read = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|it| it.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    };
    let bodies = Bodies::new();
    let words = Some("x".repeat(WORDS_BYTES as usize).into());
    let sent = bodies
        .propose_with(bodies.offered(), None, |manifest| manifest.description = words.clone());
    bodies.approve(&sent, 0).follow_ending(Ending::KeyRetired).unwrap();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    let rest = || {
        exchange.tidy().unwrap();
        exchange.news(NodeId(1), NONCE).unwrap();
    };
    rest();
    let before = bytes_read();
    rest();
    let read = bytes_read() - before;
    assert!((1..WORDS_BYTES).contains(&read), "{read} bytes");
}
