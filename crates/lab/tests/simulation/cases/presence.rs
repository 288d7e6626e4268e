//! The failure detector on links that are full.

use parmix_core::{
    peers::{Link, Presence},
    tuning::presence::HEARTBEAT_MS,
};
use parmix_protocol::chain::NodeId;

use crate::{model::Setup, random::Dice, scenario::Scenario};

const SILENT: NodeId = NodeId(8);

/// Whether a node that has been silent for 4 s is absent, after `late` others were each held up once.
fn is_absent(late: u16) -> bool {
    let round = Setup::new(&Scenario::nine_batches(0), &mut Dice::new(0, 0)).round;
    let mut presence = Presence::new(round.clone(), NodeId(0));
    for now_ms in (HEARTBEAT_MS..=5000).step_by(HEARTBEAT_MS as usize) {
        let held_up = |node: NodeId| (1..=late).contains(&node.0) && (2000..3000).contains(&now_ms);
        let silent = |node| node == SILENT && now_ms > 1000;
        for node in round.nodes().filter(|&node| !held_up(node) && !silent(node)) {
            presence.heartbeat(node, true, now_ms);
        }
    }
    presence.absent(&Link::default(), 5000).contains(&SILENT)
}

#[test]
fn silence_is_borne_longer_when_more_than_t_nodes_were_held_up_and_not_when_liars_feign_it() {
    assert_eq!([0, 3, 4].map(is_absent), [true, true, false]);
}

#[test]
fn one_late_heartbeat_is_blamed_on_a_full_link_and_not_when_liars_let_blobs_trickle() {
    const BEST_RATE: u64 = 10_000_000;
    let round = Setup::new(&Scenario::nine_batches(0), &mut Dice::new(0, 0)).round;
    let is_absent = |bytes_a_second: u64, one_is_late: bool| {
        let mut link = Link::default();
        link.note_download(BEST_RATE, 1000);
        let mut presence = Presence::new(round.clone(), NodeId(0));
        for now_ms in (HEARTBEAT_MS..=5000).step_by(HEARTBEAT_MS as usize) {
            let held_up = |node| one_is_late && node == NodeId(1) && (2000..3000).contains(&now_ms);
            let heard = round.nodes().filter(|&node| node != SILENT && !held_up(node));
            heard.for_each(|node| presence.heartbeat(node, true, now_ms));
            link.add(bytes_a_second * HEARTBEAT_MS / 1000);
            link.sample(now_ms);
        }
        presence.absent(&link, 5000).contains(&SILENT)
    };
    assert!(!is_absent(BEST_RATE, true));
    assert!(is_absent(BEST_RATE, false) && is_absent(BEST_RATE / 10, true));
}
