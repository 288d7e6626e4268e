//! An embargo of twenty days, with real nodes whose clocks are set forward.

use parmix_api::Happened;
use parmix_protocol::{Stage, Task};
use parmix_server::folder::KEPT_AFTER_CUTOFF_MS;
use serde_json::json;

use super::nodes::{HOUR_MS, Nodes, SERVERS, WITNESS, eventually};

const DAY_MS: u64 = 24 * HOUR_MS;
/// How far the clocks are set forward to end the embargo.
const REVEAL_MS: u64 = 2 * HOUR_MS + 20 * DAY_MS;

#[test]
fn nodes_decrypt_nothing_under_embargo_and_keep_their_secrets_for_a_week_after_the_result() {
    let mut nodes = Nodes::with(json!({"reveal_s": 20 * DAY_MS / 1000}));
    nodes.open();
    nodes.vote(8);
    nodes.close();
    nodes.until_status(WITNESS, |status| status.stage == Stage::Embargoed);

    // The board rests, and does not seem stalled. A restart changes nothing.
    nodes.set_clocks(REVEAL_MS - HOUR_MS);
    nodes.kill(1);
    nodes.start(1);
    let restarted = nodes.until_status(1, |status| status.ready);
    let later = nodes.until_status(1, |status| status.now_ms > restarted.now_ms + 6000);
    assert_eq!((later.stage, later.stalled, later.waiting), (Stage::Embargoed, None, None));
    let decrypts = |what: &Happened| {
        matches!(what, Happened::Started { task: Task::Share { .. } | Task::Output { .. }, .. })
    };
    assert!(!nodes.events.lock().unwrap().iter().any(|event| decrypts(&event.what)));

    nodes.set_clocks(REVEAL_MS);
    for node in 0..SERVERS {
        eventually("the ending was noted", || nodes.round_folder(node).ending().unwrap());
    }
    assert!(nodes.events.lock().unwrap().iter().any(|event| decrypts(&event.what)));

    // The latest cutoff is more than a week ago, and a restart must not begin the week again.
    nodes.set_clocks(REVEAL_MS + KEPT_AFTER_CUTOFF_MS - HOUR_MS);
    nodes.kill(1);
    nodes.start(1);
    let restarted = nodes.until_status(1, |status| status.stage == Stage::Published);
    // Retiring waits for the peers' news, which come every ten seconds.
    let later = nodes.until_status(1, |status| status.now_ms > restarted.now_ms + 16_000);
    assert_eq!(later.blamed, []);
    assert!((0..SERVERS).all(|node| nodes.round_folder(node).has_secret()), "retired too soon");
    nodes.set_clocks(REVEAL_MS + KEPT_AFTER_CUTOFF_MS + HOUR_MS);
    for node in 0..SERVERS {
        let is_gone = || (!nodes.round_folder(node).has_secret()).then_some(());
        eventually("the secret was destroyed", is_gone);
    }
}
