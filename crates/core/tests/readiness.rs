//! When a node votes, serves and calls itself ready.

#![allow(clippy::unwrap_used, reason = "this is test code")]

mod support;

use std::time::Duration;

use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_core::{
    Event, Health, Now, Vitals,
    disk::Disk,
    gossip::{Gossip, Heartbeat},
    tuning::presence::{BOARD_STALLED_MS, HEARTBEAT_MS},
};
use parmix_crypto::ServerId;
use parmix_protocol::{
    GiveUp, Signed, State,
    chain::{FinalHeader, Fork, Header, NodeId, Verdict},
};
use support::Node;

const ME: NodeId = NodeId(0);

fn node_after(play: &Play) -> Node {
    let node = Node::new(play, ME);
    for block in &play.blocks {
        node.finalize(block).unwrap();
    }
    node
}

fn health(node: &Node) -> Health {
    node.core.health(true, node.now(TIMES.open_ms))
}

fn give_back_owed_blobs(node: &Node, play: &Play) {
    for held in health(node).owed_blobs {
        node.disk.write(held.blob, play.blobs.get(&held.blob.digest).unwrap()).unwrap();
    }
}

fn fork_of(play: &Play) -> Box<Fork> {
    let header = *play.blocks.last().unwrap().header();
    let prove = |header: Header| FinalHeader { header, finality: play.parties.certify(&header) };
    let rival = Header { time_ms: header.time_ms + 1, ..header };
    Box::new(Fork { first: prove(header), second: prove(rival) })
}

#[test]
fn a_server_that_lacks_blobs_which_it_signed_for_votes_fetches_them_and_is_not_ready() {
    let mut play = Play::new(Plan::SMALL);
    let node = node_after(play.finish());
    let owed = health(&node).owed_blobs;
    assert!(!owed.is_empty() && !health(&node).is_ready());

    let next = play.clone().post([]).blocks.pop().unwrap();
    assert_eq!(node.vote(&next, play.now_ms), Verdict::Accept);
    let now = node.now(play.now_ms);
    let fetch = node.core.plan(&node.core.contact(true, now), now).fetch;
    assert!(owed.iter().all(|held| fetch.contains(held)));

    give_back_owed_blobs(&node, &play);
    assert!(health(&node).is_ready());
}

#[test]
fn a_node_that_hears_of_a_fork_serves_no_blob_and_tells_the_others_even_after_a_restart() {
    let mut play = Play::new(Plan::SMALL);
    let node = node_after(play.open());
    let mut forged = fork_of(&play);
    forged.second.header.time_ms += 1;
    assert!(!node.hear(NodeId(1), Gossip::Fork(forged), 0) && node.core.may_serve_peers());
    assert!(node.hear(NodeId(1), Gossip::Fork(fork_of(&play)), 0));

    let restarted = Node::start(&play, ME, State::new(play.round().clone()), node.disk.clone());
    for node in [node, restarted] {
        assert!(!node.core.may_serve_peers());
        let sent = node.handle(Event::Heartbeat(Vitals::default()), 0).send;
        assert!(sent.iter().any(|outgoing| matches!(outgoing.gossip, Gossip::Fork(_))));
    }
}

/// The word that the board rests has waited in the node's sockets, and looks new when it wakes.
#[test]
fn a_node_that_wakes_from_a_pause_is_not_ready_until_old_news_has_aged() {
    let node = node_after(Play::new(Plan::SMALL).open());
    let mut now = Now::from_ms(TIMES.open_ms, 0, 0);
    let beat_and_ask = |now: Now| {
        let vitals = Vitals { caught_up: true, board_rested_ago_ms: Some(0), ..Vitals::default() };
        let _ = node.core.handle(Event::Heartbeat(vitals), now).save(node.disk.as_ref()).unwrap();
        node.core.health(true, now).is_ready()
    };
    assert!(beat_and_ask(now));

    now.uptime += Duration::from_millis(BOARD_STALLED_MS + 1);
    let health = node.core.health(true, now);
    assert!(health.has_just_woken && !health.is_ready(), "it is asked before its first heartbeat");
    for _ in 0..=BOARD_STALLED_MS / HEARTBEAT_MS {
        assert!(!beat_and_ask(now));
        now.steady += Duration::from_millis(HEARTBEAT_MS);
        now.uptime += Duration::from_millis(HEARTBEAT_MS);
    }
    assert!(beat_and_ask(now));
}

/// The node was cut off, and the first of the blocks that it missed has just come.
#[test]
fn a_node_is_not_ready_until_it_has_the_blocks_that_it_missed_in_a_cut() {
    let mut play = Play::new(Plan::SMALL);
    let node = node_after(play.open());
    let first_missed = play.post([]).blocks.last().unwrap().clone();
    let now = Now::from_ms(first_missed.header().time_ms + 36_000, 36_000, 36_000);
    assert!(!node.core.health(true, now).is_ready());
    node.core.finalize(&first_missed, now).unwrap();
    let is_ready = node.core.health(true, now).is_ready();
    assert!(!is_ready, "a node that is far behind says that it is ready");

    play.now_ms = now.clock.unix_ms();
    node.core.finalize(play.post([]).blocks.last().unwrap(), now).unwrap();
    assert!(node.core.health(true, now).is_ready());
}

#[test]
fn a_node_is_not_ready_while_the_board_stands_still_or_its_clock_is_behind() {
    let node = node_after(Play::new(Plan::SMALL).open());
    assert!(health(&node).is_ready());
    let stalled =
        Now { steady: Duration::from_millis(BOARD_STALLED_MS + 1), ..node.now(TIMES.open_ms) };
    assert!(!node.core.health(true, stalled).is_ready());

    let node = node_after(Play::new(Plan::SMALL).open());
    let heartbeat = Heartbeat {
        can_work: true,
        catching_up: false,
        gave_up: None,
        clock_ms: TIMES.open_ms + TIMES.tolerance_ms,
        holds_back: false,
        changes: 0,
        ahead: Vec::new(),
        work_rate: None,
    };
    for peer in node.round().nodes().filter(|&peer| peer != ME) {
        assert!(node.hear(peer, Gossip::Heartbeat(heartbeat.clone()), TIMES.open_ms));
    }
    assert!(!health(&node).is_ready());
}

#[test]
fn a_node_is_not_ready_if_it_has_had_no_news_for_seconds_of_which_it_ran_few() {
    let node = node_after(Play::new(Plan::SMALL).open());
    let now = node.now(TIMES.open_ms);
    let later = |ms| Now::from_ms(TIMES.open_ms, now.steady_ms() + 100, now.uptime_ms() + ms);
    assert!(node.core.health(true, later(100)).is_ready());
    assert!(node.core.health(true, later(BOARD_STALLED_MS + 1)).is_behind);
}

#[test]
fn a_node_that_runs_for_a_moment_each_second_is_not_ready_though_the_board_seems_to_rest() {
    let node = node_after(Play::new(Plan::SMALL).open());
    let mut now = node.now(TIMES.open_ms);
    let mut is_ready_after = |gap_ms: u64| {
        now.uptime += Duration::from_millis(gap_ms);
        now.steady += Duration::from_millis(gap_ms.min(HEARTBEAT_MS));
        let vitals = Vitals { caught_up: true, board_rested_ago_ms: Some(0), ..Vitals::default() };
        drop(node.core.handle(Event::Heartbeat(vitals), now));
        node.core.health(true, now).is_ready()
    };
    assert!(is_ready_after(HEARTBEAT_MS));
    assert!((0..20).all(|_| !is_ready_after(1000)));
    assert_eq!([(); 5].map(|()| is_ready_after(HEARTBEAT_MS)), [false, false, false, false, true]);
}

#[test]
fn a_notice_of_giving_up_lapses_can_be_renewed_and_retires_no_key() {
    let node = node_after(Play::new(Plan::SMALL).open());
    let notice = |server, time_ms| {
        let (server, reason) = (ServerId(server), "No quorum".into());
        let key = Parties::node_key(server.into());
        Signed::new(node.round().id(), server, &key, GiveUp { reason, time_ms })
    };
    let is_taken = |notice, now_ms| node.handle(Event::GiveUp(notice), now_ms).liars.is_empty();
    let shown = |now_ms| node.core.health(true, node.now(now_ms)).gave_up;
    let (first_ms, later_ms) = (TIMES.open_ms, TIMES.open_ms + GiveUp::LIFE_MS);

    assert!((0..7).all(|server| is_taken(notice(server, first_ms), first_ms)));
    assert!(shown(later_ms).len() == 7 && !node.snapshot().progress.is_key_retired());
    // A replay of the earlier notice does not displace the renewed one.
    assert!(is_taken(notice(2, later_ms), later_ms) && is_taken(notice(2, first_ms), later_ms));
    assert!(!is_taken(notice(3, first_ms), later_ms + 1));
    assert_eq!(shown(later_ms + 1), [notice(2, later_ms)]);
}
