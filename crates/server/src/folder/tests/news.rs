//! Whose word a node takes for the date. One whose own date is as wrong destroys its secrets by it.

use super::*;

/// Node 0 starts a month ahead, and asks two servers. Returns whether `answer(bodies, peer, date)` confirms that date.
async fn is_confirmed_by(answer: impl Fn(&Bodies, u16, u64) -> Vec<u8>) -> bool {
    let bodies = Bodies::new();
    let forged_ms = bodies.now_ms + 30 * DAY_MS;
    let exchange = bodies.exchange_at(0, forged_ms);
    for peer in [1, 2] {
        let answer = answer(&bodies, peer, forged_ms);
        let _ = exchange.read_news(NodeId(peer), NONCE, &answer[..]).await;
    }
    exchange.peers_agree_with(forged_ms)
}

fn news_of(bodies: &Bodies, author: u16, now_ms: u64, asker: u16, nonce: Digest) -> Vec<u8> {
    bodies.exchange_at(author.into(), now_ms).news(NodeId(asker), nonce).unwrap()
}

fn bare_news(now_ms: u64) -> Vec<u8> {
    serde_json::json!({"box_keys": [], "proposals": [], "now_ms": now_ms}).to_string().into()
}

#[tokio::test]
async fn a_stranger_who_answers_for_the_peers_confirms_no_date() {
    assert!(is_confirmed_by(|bodies, peer, ms| news_of(bodies, peer, ms, 0, NONCE)).await);
    assert!(is_confirmed_by(|bodies, peer, ms| bodies.signed_by(peer, &bare_news(ms))).await);

    assert!(!is_confirmed_by(|_, _, ms| bare_news(ms)).await, "news that no peer signed");
    let redated = |bodies: &Bodies, peer, ms| {
        let truth = bodies.signed_by(peer, &bare_news(bodies.now_ms));
        [&truth[..SIGNATURE_BYTES], &bare_news(ms)].concat()
    };
    assert!(!is_confirmed_by(redated).await, "true news with another date");
}

#[tokio::test]
async fn an_answer_to_another_question_confirms_no_date() {
    let earlier = |bodies: &Bodies, peer, ms| news_of(bodies, peer, ms, 0, Digest::default());
    assert!(!is_confirmed_by(earlier).await, "news from when the peers' clocks were wrong");
    let anothers = |bodies: &Bodies, peer, ms| news_of(bodies, peer, ms, 3, NONCE);
    assert!(!is_confirmed_by(anothers).await, "news for another asker");
    for author in [0, 1] {
        let relayed = |bodies: &Bodies, _, ms| news_of(bodies, author, ms, 0, NONCE);
        assert!(!is_confirmed_by(relayed).await, "the news of node {author} in the name of both");
    }
}

#[tokio::test]
async fn a_stranger_cannot_make_a_node_forget_the_keys_of_an_absent_peer() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    bodies.tell_time(&exchange, 1, bodies.now_ms).await;
    let known = bodies.folders[0].peers_keys();
    assert!(known.values().any(|keys| !keys.is_empty()));
    let forged = [&[0; SIGNATURE_BYTES][..], &bare_news(bodies.now_ms)].concat();
    let _ = exchange.read_news(NodeId(1), NONCE, &forged[..]).await;
    assert!(bodies.folders[0].peers_keys() == known, "forged news changed the keys on offer");
}

#[tokio::test]
async fn a_witness_and_too_few_servers_confirm_no_date() {
    let bodies = Bodies::new();
    let forged_ms = bodies.now_ms + 30 * DAY_MS;
    let exchange = bodies.exchange_at(0, forged_ms);
    for liar in [1, WITNESS as u16] {
        bodies.tell_time(&exchange, liar, forged_ms).await;
    }
    assert!(!exchange.peers_agree_with(forged_ms), "a witness counted as the honest one");
}

/// Node 1 has the same wrong date as node 0, node 2 lies, and the rest are cut off.
#[tokio::test]
#[should_panic(expected = "fewer than a quorum confirmed their own wrong date")]
async fn known_issue_144_nodes_that_are_cut_off_together_confirm_no_wrong_date() {
    let is_confirmed = is_confirmed_by(|bodies, peer, ms| news_of(bodies, peer, ms, 0, NONCE));
    assert!(!is_confirmed.await, "fewer than a quorum confirmed their own wrong date");
}
