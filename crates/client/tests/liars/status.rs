//! Two lying servers and a lying witness cannot change what the overview says of the board.

use parmix_api::{Status, Usage};
use parmix_client::{Error, NodeError};
use parmix_protocol::Stage;
use serde_json::{Value, json};

use crate::nodes::{Nodes, PLAY, honest};

const LIARS: [usize; 3] = [0, 1, 7];

/// An open round's status, with these changes.
fn status(node: usize, changes: &Value) -> Status {
    let mut status = json!({
        "round": PLAY.round().id(), "node": node, "ready": true, "caught_up": true, "now_ms": 0, "height": 9,
        "phase": "intake", "cutoff_ms": PLAY.round().manifest().times.cutoff_ms, "inputs": 5, "electorate": 10,
        "turned_away": [], "lost_secret": false, "absent": [], "batches": [], "blamed": [], "abort_requests": [],
        "gave_up": [], "missing": [], "remixes": [], "remixing": false, "tallies_differ": [],
        "mirror": {"state": "partial"}, "usage": Usage::default(),
    });
    status.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    serde_json::from_value(status).unwrap()
}

/// The overview if the liars say `lie`, the first honest servers say their `truths`, and the others are silent.
async fn overview(lie: Value, truths: &[Value]) -> Result<Status, Error> {
    let mut truths = truths.iter();
    let answer = |node| {
        let changes = if LIARS.contains(&node) { Some(&lie) } else { truths.next() };
        changes.map(|changes| status(node, changes)).ok_or(NodeError::Slow)
    };
    let statuses = Vec::from_iter((0..8).map(answer));
    Nodes::start(honest).await.client().overview_of(&statuses)
}

#[tokio::test]
async fn liars_whose_numbers_are_right_can_add_nothing_and_hide_nothing() {
    let blame = |server| json!([{"server": server, "evidence": {"lie": "bad-deal"}}]);
    let lie = json!({
        "blamed": blame(2), "abort_requests": [1, 3], "electorate": 7, "cutoff_ms": 1, "forked_at": 3,
        "remixing": true, "end_height": 9,
    });
    let stalled = json!({"for_ms": 9000, "nodes": [], "message": "no quorum"});
    let truth = json!({"blamed": blame(0), "abort_requests": [4], "stalled": stalled});
    let seen = overview(lie, &vec![truth.clone(); 5]).await.unwrap();
    assert_eq!(json!(seen), json!(status(2, &truth)));
}

#[tokio::test]
async fn liars_who_are_heard_alone_confirm_nothing() {
    let aborted = json!({"phase": "aborted"});
    assert!(matches!(overview(aborted.clone(), &[]).await, Err(Error::Unavailable { .. })));
    assert!(overview(aborted.clone(), &[json!({})]).await.is_err());
    assert!(overview(json!({"phase": "published"}), &[aborted]).await.is_err());
    assert!(
        overview(json!({"phase": "mixing", "inputs": 0}), &[json!({"phase": "mixing"})])
            .await
            .is_err()
    );
}

#[tokio::test]
async fn liars_between_two_honest_servers_cannot_raise_the_turnout() {
    let (ahead, behind) = (json!({"phase": "sealed", "inputs": 6}), json!({}));
    let truths = [ahead, behind.clone(), behind];
    let seen = overview(json!({"inputs": 999}), &truths).await.unwrap();
    assert_eq!((seen.stage, seen.inputs), (Stage::Intake, 6));
}

#[tokio::test]
async fn an_extension_that_only_liars_hold_moves_no_cutoff() {
    let cutoff_ms = PLAY.round().manifest().times.cutoff_ms;
    let holds = json!({"extension": PLAY.parties.extension(0..4, cutoff_ms + 1000)});
    let seen = overview(holds.clone(), &vec![json!({}); 5]).await.unwrap();
    assert_eq!((seen.cutoff_ms, seen.extension), (cutoff_ms, None));
    let seen = overview(holds.clone(), &[holds]).await.unwrap();
    assert_eq!(seen.cutoff_ms, cutoff_ms + 1000);
}
