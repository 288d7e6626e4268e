//! Two lying servers and a lying witness cannot change what the overview says of the board.

use parmix_api::{Status, Usage};
use parmix_client::{Error, NodeError};
use parmix_conformance::Parties;
use parmix_crypto::ServerId;
use parmix_protocol::{GiveUp, Signed, Stage};
use serde_json::{Value, json};

use crate::nodes::{Nodes, PLAY, honest, say};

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

fn notice(server: u16, signer: u16) -> Signed<GiveUp> {
    let key = Parties::node_key(ServerId(signer).into());
    let body = GiveUp { reason: "No quorum".into(), time_ms: 0 };
    Signed::new(PLAY.round().id(), ServerId(server), &key, body)
}

/// The status of a node that stands still, and has the notices of these servers.
fn standing_still(gave_up: impl IntoIterator<Item = u16>) -> Value {
    let notices = Vec::from_iter(gave_up.into_iter().map(|server| notice(server, server)));
    json!({"stalled": {"for_ms": 9000, "nodes": [], "message": ""}, "height": 2, "gave_up": notices})
}

fn with(mut changes: Value, field: &str, value: Value) -> Value {
    changes[field] = value;
    changes
}

/// Whether the round is given up if the liars say `lie`, the first honest servers say their `truths`, and the
/// others are silent.
async fn is_given_up(nodes: &Nodes, lie: &Value, truths: &[Value]) -> bool {
    let mut truths = truths.iter();
    let answer = |node| {
        let changes = if LIARS.contains(&node) { Some(lie) } else { truths.next() };
        changes.map(|changes| status(node, changes)).ok_or(NodeError::Slow)
    };
    nodes.client().given_up(&Vec::from_iter((0..8).map(answer))).await.is_some()
}

#[tokio::test]
async fn a_round_is_given_up_only_on_fresh_notices_of_a_majority_and_no_progress() {
    let (nodes, lie) = (Nodes::start(honest).await, standing_still(0..7));
    let majority = standing_still(0..4);
    assert!(is_given_up(&nodes, &lie, std::slice::from_ref(&majority)).await);
    assert!(!is_given_up(&nodes, &lie, &[]).await);
    let forged = json!([notice(0, 0), notice(1, 1), notice(2, 2), notice(3, 0)]);
    for truth in [
        standing_still(0..3),
        standing_still([0, 1, 2, 2]),
        with(majority.clone(), "gave_up", forged),
        with(majority.clone(), "stalled", Value::Null),
        with(majority.clone(), "now_ms", json!(GiveUp::LIFE_MS + 1)),
    ] {
        assert!(!is_given_up(&nodes, &lie, &vec![truth.clone(); 5]).await, "{truth}");
    }
}

#[tokio::test]
async fn giving_up_yields_to_one_node_with_an_ending_and_not_to_a_bare_claim() {
    let (still, ended) = (standing_still(0..4), json!({"phase": "published"}));
    let nodes = Nodes::start(honest).await;
    assert!(!is_given_up(&nodes, &still, &[still.clone(), ended.clone()]).await);

    let truths = vec![still.clone(); 3];
    let blockless = Nodes::start(|_| say("")).await;
    assert!(is_given_up(&blockless, &ended, &truths).await);
    let first = &PLAY.blocks[0];
    let old = borsh::to_vec(&vec![(first, PLAY.parties.certify(first.header()))]).unwrap();
    assert!(is_given_up(&Nodes::start(move |_| say(old.clone())).await, &ended, &truths).await);
    assert!(!is_given_up(&blockless, &ended, &[truths, vec![ended.clone()]].concat()).await);
}

#[tokio::test]
async fn liars_and_a_server_that_is_cut_off_cannot_give_up_a_round_that_goes_on() {
    let (nodes, still) = (Nodes::start(honest).await, standing_still(0..4));
    let going_on = with(with(still.clone(), "stalled", Value::Null), "caught_up", json!(true));
    let truths = [vec![still.clone()], vec![going_on.clone(); 4]].concat();
    assert!(!is_given_up(&nodes, &still, &truths).await);
    assert!(is_given_up(&nodes, &going_on, &vec![still; 4]).await);
}

#[tokio::test]
async fn a_round_that_is_stuck_in_its_comments_is_given_up() {
    let stuck = with(standing_still(0..7), "phase", json!("answers-published"));
    let blockless = Nodes::start(|_| say("")).await;
    let is_over = is_given_up(&blockless, &stuck, &vec![stuck.clone(); 6]).await;
    assert!(is_over, "bug 48: the wait for the comments never ends");
}

#[tokio::test]
async fn the_answers_stand_only_if_an_honest_server_has_them() {
    let (still, blockless) = (standing_still(0..4), Nodes::start(|_| say("")).await);
    let stuck = with(still.clone(), "phase", json!("answers-published"));
    for (honest, answers_stand) in [(&still, false), (&stuck, true)] {
        let answer = |node| Ok(status(node, if LIARS.contains(&node) { &stuck } else { honest }));
        let given_up = blockless.client().given_up(&Vec::from_iter((0..8).map(answer))).await;
        assert_eq!(given_up.unwrap().answers_stand, answers_stand);
    }
}

#[tokio::test]
async fn a_wait_as_short_as_a_healthy_rounds_is_no_standstill() {
    let nodes = Nodes::start(honest).await;
    for recent in [true, false] {
        let wait = json!({"nodes": [], "message": "", "recent": recent});
        let waits = with(with(standing_still(0..4), "stalled", Value::Null), "waiting", wait);
        assert_eq!(is_given_up(&nodes, &waits, &vec![waits.clone(); 5]).await, !recent);
    }
}
