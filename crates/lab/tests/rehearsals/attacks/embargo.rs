//! An embargo of twenty days, with real nodes whose clocks are set forward.

use parmix_api::Happened;
use parmix_protocol::{Stage, Task};
use serde_json::json;

use super::nodes::{HOUR_MS, Nodes, SERVERS, WITNESS};

const DAY_MS: u64 = 24 * HOUR_MS;
/// How far the clocks are set forward to end the embargo.
const REVEAL_MS: u64 = 2 * HOUR_MS + 20 * DAY_MS;

#[test]
fn nodes_decrypt_nothing_under_embargo_and_keep_their_secrets_until_the_record_is_archived() {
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

    // The latest cutoff is weeks ago.
    assert!((0..SERVERS).all(|node| nodes.round_folder(node).has_secret()), "retired too soon");
    assert!(!later.secret_overdue);

    nodes.set_clocks(REVEAL_MS);
    (0..SERVERS).for_each(|node| nodes.until_retired(node));
    assert!(nodes.events.lock().unwrap().iter().any(|event| decrypts(&event.what)));
    assert_eq!(nodes.until_status(1, |status| status.stage == Stage::Published).blamed, []);
}
