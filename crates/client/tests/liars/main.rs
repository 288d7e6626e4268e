//! The client against nodes that lie, stall and flood.

#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used, reason = "this is a test")]

mod following;
mod nodes;
mod opening;
mod registers;
mod remixes;
mod senders;
mod status;

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    time::{Duration, SystemTime},
};

use axum::http::StatusCode;
use bytes::Bytes;
use nodes::*;
use parmix_client::{Client, Error, NodeError, Options, Outcome, Slot};
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{
    Reason, Receipt,
    chain::{Block, Finality, NodeId},
};

const BRIEF: Duration = Duration::from_millis(20);

/// The inputs by member, so that the first ones go round the servers in the order of their numbers.
fn input(number: usize) -> Bytes {
    let mut inputs = Vec::from_iter(&PLAY.inputs);
    inputs.sort_by_key(|input| input.member());
    inputs[number].bytes().clone()
}

async fn submit(client: &Client, bytes: Bytes) -> Outcome {
    let outcome = tokio::time::timeout(Duration::from_secs(120), client.submit(bytes, ServerId(0)));
    outcome.await.expect("the client waits for a timer, or for ever")
}

async fn assert_receipt(client: &Client, bytes: Bytes) {
    match submit(client, bytes.clone()).await {
        Outcome::Receipt(receipt) => {
            assert_eq!(receipt.submission(PLAY.round()).unwrap().bytes(), &bytes)
        }
        other => panic!("{other:?}"),
    }
}

fn edited(request: &Request, edit: impl Fn(&mut Receipt)) -> Vec<u8> {
    let mut receipt = Receipt::from_bytes(&truth(&PLAY, request)).unwrap();
    edit(&mut receipt);
    receipt.to_bytes()
}

#[tokio::test]
async fn only_the_manifest_of_the_named_round_is_taken() {
    let nodes = Nodes::start(|request| match request.node {
        0 => say(truth(&OTHER, request)),
        1 => endless(1 << 20, Duration::ZERO),
        _ => honest(request),
    });
    let (urls, id) = (nodes.await.urls, PLAY.round().id());
    assert_eq!(Client::connect(Some(id), &urls, untimed()).await.unwrap().round().id(), id);
    assert!(Client::connect(Some(id), &urls[..2], untimed()).await.is_err());
}

#[tokio::test]
async fn only_the_certified_key_is_taken() {
    let nodes = Nodes::start(|request| match request.node {
        0 => say(truth(&OTHER, request)),
        1 => say(edited(request, |receipt| receipt.entry = key_entry(&OTHER).into())),
        2 => say(PLAY.receipt(&input(0)).to_bytes()),
        _ => honest(request),
    });
    let nodes = nodes.await;
    assert_eq!(&**nodes.client().key().await.unwrap(), PLAY.key());
    assert_eq!(nodes.asked(), [1, 1, 1, 1, 0, 0, 0, 0]);
}

#[tokio::test]
async fn silent_servers_do_not_hold_up_the_key() {
    let nodes = Nodes::start(|request| if request.node < 2 { None } else { honest(request) }).await;
    let client = nodes.client_with(hedging());
    let key = tokio::time::timeout(Duration::from_secs(60), client.key()).await;
    assert_eq!(&**key.expect("the client waits for a timer").unwrap(), PLAY.key());
}

#[tokio::test]
async fn a_false_receipt_sends_the_client_on() {
    let nodes = Nodes::start(|request| match request.node {
        0 => say(PLAY.receipt(&input(1)).to_bytes()),
        1 => say(edited(request, |receipt| receipt.inclusion.index ^= 1)),
        2 => say(edited(request, |it| it.inclusion.finality.certificate.votes.truncate(5))),
        3 => say("thank you for voting"),
        4 => endless(1 << 16, Duration::ZERO),
        5 => say(edited(request, |receipt| receipt.entry = input(1).into())),
        _ => honest(request),
    });
    assert_receipt(&nodes.await.client(), input(0)).await;
}

#[tokio::test]
async fn a_false_certificate_is_noticed_even_for_a_block_known_to_be_final() {
    static LYING: AtomicBool = AtomicBool::new(false);
    let nodes = Nodes::start(|request| match request.node {
        0 if LYING.swap(true, SeqCst) => {
            say(edited(request, |it| it.inclusion.finality.certificate.view += 1))
        }
        _ => honest(request),
    });
    let client = nodes.await.client();
    assert_receipt(&client, input(0)).await;
    assert_receipt(&client, input(0)).await;
}

/// A client that soon asks a server again.
fn persistent() -> Options {
    Options { retry: Duration::from_millis(500), ..untimed() }
}

/// `receipt` as it would be if its block had become final only with so many `later` ones.
fn lengthened(mut receipt: Receipt, later: usize) -> Vec<u8> {
    let (mut last, finality) = (receipt.inclusion.header, &mut receipt.inclusion.finality);
    for _ in 0..later {
        last = *Block::new(last.height + 1, last.digest(), last.time_ms, vec![]).header();
        finality.descendants.push(last);
    }
    *finality =
        Finality { descendants: finality.descendants.clone(), ..PLAY.parties.certify(&last) };
    receipt.to_bytes()
}

/// Whether the client takes a true receipt with so many `later` headers, which the first so many `servers` have.
async fn takes_a_receipt_with(later: usize, servers: u16, options: Options) -> bool {
    let bytes = lengthened(PLAY.receipt(&input(0)), later);
    let nodes =
        Nodes::start(move |it| if it.node < servers { say(bytes.clone()) } else { honest(it) });
    let outcome = submit(&nodes.await.client_with(options), input(0)).await;
    matches!(outcome, Outcome::Receipt(it) if it.inclusion.finality.descendants.len() == later)
}

#[tokio::test]
async fn a_receipt_is_taken_after_hours_of_blocks_that_were_not_final() {
    assert!(takes_a_receipt_with(2700, 1, untimed()).await);
    for later in [3000, 60_000] {
        assert!(
            takes_a_receipt_with(later, u16::MAX, persistent()).await,
            "a true receipt is too long"
        );
    }
}

#[tokio::test]
async fn too_few_servers_cannot_make_the_client_read_a_long_answer() {
    assert!(!takes_a_receipt_with(3000, PLAY.round().threshold() as u16 - 1, untimed()).await);
}

/// No other server has an answer, so the client comes back to these with whatever limit it has by then.
#[tokio::test]
async fn too_few_servers_raise_no_limit_however_often_they_are_asked() {
    let threshold = PLAY.round().threshold() as u16;
    for servers in [threshold - 1, threshold] {
        let nodes = Nodes::start(move |request| {
            let key = Receipt::from_bytes(&truth(&PLAY, request)).unwrap();
            if request.node < servers { say(lengthened(key, 3000)) } else { say("no key") }
        });
        let client = nodes.await.client();
        let is_read = client.key().await.is_ok() || client.key().await.is_ok();
        assert_eq!(is_read, servers == threshold, "a long answer from {servers} servers");
    }
}

#[tokio::test]
async fn the_key_and_a_look_up_are_taken_after_days_of_blocks_that_were_not_final() {
    let long = |request: &Request| {
        say(lengthened(Receipt::from_bytes(&truth(&PLAY, request)).unwrap(), 60_000))
    };
    Nodes::start(long).await.client().key().await.unwrap();
    let bytes = lengthened(PLAY.receipt(&input(0)), 60_000);
    let client = Nodes::start(move |_| say(bytes.clone())).await.client_with(persistent());
    assert!(matches!(client.look_up(MemberId(0)).await, Ok(Slot::Used(_))));
}

#[tokio::test]
async fn a_certified_statement_is_no_receipt() {
    let nodes = Nodes::start(|request| match request.node {
        0 => honest(request),
        _ => refusal(request, Reason::Malformed),
    });
    let outcome = submit(&nodes.await.client(), key_entry(&PLAY)).await;
    assert!(matches!(outcome, Outcome::Refused(Reason::Malformed)), "{outcome:?}");
}

#[tokio::test]
async fn refusals_count_only_if_genuine_distinct_alike_and_for_these_bytes() {
    let nodes = Nodes::start(|request| match request.node {
        _ if request.path == "/v1/key" => honest(request),
        0 | 5 => refusal(request, Reason::Closed),
        1 => refusal_by(0, 0, &request.body, Reason::Closed),
        2 => refusal_by(2, 0, &request.body, Reason::Closed),
        3 => refusal_by(3, 3, &input(1), Reason::Closed),
        4 => refusal(request, Reason::BadProof),
        _ => honest(request),
    });
    let client = nodes.await.client();
    client.key().await.unwrap();
    assert_receipt(&client, input(0)).await;
}

#[tokio::test]
async fn enough_refusals_are_gathered_without_waiting_for_silent_servers() {
    let nodes = Nodes::start(|request| match request.node {
        0 | 1 | 6 => refusal(request, Reason::Repeated),
        _ => None,
    });
    let outcome = submit(&nodes.await.client_with(hedging()), input(0)).await;
    assert!(matches!(outcome, Outcome::Refused(Reason::Repeated)), "{outcome:?}");
}

#[tokio::test]
async fn one_false_refusal_costs_one_more_request() {
    let nodes =
        Nodes::start(|it| if it.node == 0 { refusal(it, Reason::Closed) } else { honest(it) });
    let nodes = nodes.await;
    assert_receipt(&nodes.client(), input(0)).await;
    assert_eq!(nodes.asked(), [1, 1, 0, 0, 0, 0, 0, 0]);
}

#[tokio::test]
async fn one_no_is_final_for_a_flaw_that_the_client_can_see() {
    let nodes = Nodes::start(|request| match (request.node, request.path.as_str()) {
        (_, "/v1/key") => honest(request),
        (0, _) => say(StatusCode::BAD_REQUEST),
        _ => None,
    });
    let client = nodes.await.client();
    client.key().await.unwrap();
    for (bytes, reason) in [
        (input(0).slice(1..), Reason::Malformed),
        (vec![0; 1 << 22].into(), Reason::Malformed),
        (OTHER.inputs[0].bytes().clone(), Reason::BadProof),
    ] {
        assert!(matches!(submit(&client, bytes).await, Outcome::Refused(found) if found == reason));
    }
}

#[tokio::test]
async fn silent_and_busy_servers_are_passed_and_then_asked_again() {
    static ASKED_BEFORE: AtomicBool = AtomicBool::new(false);
    let nodes = Nodes::start(|request| match request.node {
        0..3 => None,
        3 if ASKED_BEFORE.swap(true, SeqCst) => honest(request),
        _ => say(StatusCode::SERVICE_UNAVAILABLE),
    });
    let nodes = nodes.await;
    assert_receipt(
        &nodes.client_with(Options { hedge: BRIEF, retry: BRIEF, ..untimed() }),
        input(0),
    )
    .await;
    assert_eq!(nodes.asked()[7], 0, "a witness takes no submissions");
}

#[tokio::test]
async fn one_hedge_gets_past_every_silent_server() {
    let nodes = Nodes::start(|it| if it.node < 2 { None } else { honest(it) }).await;
    assert_receipt(&nodes.client_with(Options { hedge: BRIEF, ..untimed() }), input(0)).await;
    assert_eq!(nodes.asked()[3..], [0; 5]);
}

#[tokio::test]
async fn servers_that_only_say_that_they_hold_a_ballot_do_not_keep_it_from_one_that_does() {
    let nodes = Nodes::start(|request| {
        let mut response = match request.node {
            0..4 => unfinished(vec![0; 2]),
            _ => say(honest_frame(0, &request.body)),
        }?;
        *response.status_mut() = StatusCode::ACCEPTED;
        Some(response)
    });
    assert_receipt(&nodes.await.client_with(hedging()), input(0)).await;
}

/// A clock that stands a second after the close.
fn closing() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(PLAY.round().manifest().times.close_ms + 1000)
}

/// A client that soon asks T+1 servers.
fn hedging() -> Options {
    Options { hedge: BRIEF, ..untimed() }
}

#[tokio::test]
async fn from_the_close_on_a_ballot_goes_round_silent_servers_without_waiting_for_a_hedge() {
    let nodes = Nodes::start(|it| if it.node < 5 { None } else { honest(it) }).await;
    let options = Options { clock: closing, ..untimed() };
    assert_receipt(&nodes.client_with(options), input(0)).await;
}

#[tokio::test]
async fn a_ballot_that_is_cast_outlasts_the_patience_that_ends_a_submission() {
    let nodes = Nodes::start(|it| if it.node < 4 { None } else { honest(it) }).await;
    let client = nodes.client_with(Options { patience: BRIEF, ..hedging() });
    assert!(matches!(submit(&client, input(0)).await, Outcome::Unknown(_)));
    assert!(matches!(client.cast(input(0), ServerId(0)).await, Outcome::Receipt(_)));
}

/// Submits every input of the round at once, and returns how many there are.
async fn assert_all_receipts(client: &Client) -> usize {
    let all = (0..PLAY.inputs.len()).map(|number| assert_receipt(client, input(number)));
    futures::future::join_all(all).await.len()
}

#[tokio::test]
async fn many_submissions_get_past_silent_servers_in_few_requests() {
    static SENT_BYTES: AtomicUsize = AtomicUsize::new(0);
    let nodes = Nodes::start(|request| {
        SENT_BYTES.fetch_add(request.body.len(), SeqCst);
        if request.node < 2 { None } else { bundled(request, honest_frame) }
    })
    .await;
    let inputs = assert_all_receipts(&nodes.client_with(hedging())).await;
    assert!(inputs > 8);
    let copies = SENT_BYTES.load(SeqCst) / input(0).len();
    assert!(copies <= inputs * PLAY.round().threshold(), "{copies} copies of {inputs}");
    assert!(nodes.asked().iter().all(|&count| count <= 3), "{:?}", nodes.asked());
}

/// No server answers a ballot, so the backlog stands until the ballots are given up. Server 3 fails to hear the end once.
#[tokio::test]
async fn a_client_tells_every_server_of_a_backlog_again_and_again_and_then_of_its_end() {
    static HAS_FAILED: AtomicBool = AtomicBool::new(false);
    let (heard, mut notices) = tokio::sync::mpsc::unbounded_channel();
    let nodes = Nodes::start(move |request| {
        let notice = request.backlog.filter(|_| request.body.is_empty())?;
        if request.node == 3 && !notice.stands() && !HAS_FAILED.swap(true, SeqCst) {
            return say(StatusCode::SERVICE_UNAVAILABLE);
        }
        let _ = heard.send((request.node, notice.changes));
        say("")
    });
    let client = nodes.await.client_with(Options { submissions: 1, connections: 1, ..untimed() });
    let mut until_each_is_told = async |wanted: u64, times: usize| {
        let mut told = [0; 7];
        while told.iter().any(|&count| count < times) {
            let (server, changes) = notices.recv().await.unwrap();
            assert!(changes <= wanted);
            told[usize::from(server)] += usize::from(changes == wanted);
        }
    };
    tokio::select! {
        _ = assert_all_receipts(&client) => panic!("no ballot was answered"),
        () = until_each_is_told(1, 2) => {}
    }
    until_each_is_told(2, 1).await;
}

#[tokio::test]
async fn a_client_tells_the_servers_of_a_backlog_only_while_it_has_one() {
    let (heard, mut notices) = tokio::sync::mpsc::unbounded_channel();
    let nodes = Nodes::start(move |request| {
        if let Some(notice) = request.backlog {
            let _ = heard.send(notice.changes);
        }
        bundled(request, honest_frame)
    })
    .await;
    assert_all_receipts(&nodes.client()).await;
    assert!(notices.is_empty());
    assert_all_receipts(&nodes.client_with(Options { submissions: 4, ..untimed() })).await;
    while notices.recv().await != Some(2) {}
}

#[tokio::test]
async fn a_client_whose_bundles_are_forbidden_gets_through_a_backlog() {
    let nodes = Nodes::start(|request| match request.path.as_str() {
        "/v1/bundles" => say(StatusCode::FORBIDDEN),
        _ => honest(request),
    });
    assert_all_receipts(&nodes.await.client_with(Options { submissions: 1, ..untimed() })).await;
}

#[tokio::test]
async fn false_and_missing_answers_to_a_bundle_send_the_client_on() {
    let nodes = Nodes::start(|request| match request.node {
        0 => bundled(request, |index, bytes| honest_frame(index ^ 1, bytes)),
        1 => bundled(request, |_, bytes| honest_frame(u16::MAX, bytes)),
        2 => say(""),
        3 => say(StatusCode::NOT_FOUND),
        4 => endless(1 << 16, Duration::ZERO),
        5 => unfinished(vec![0xff; 1 << 20]),
        _ => bundled(request, honest_frame),
    });
    assert_all_receipts(&nodes.await.client()).await;
}

#[tokio::test]
async fn a_client_whose_bundles_are_forbidden_sends_its_submissions_one_by_one() {
    let nodes = Nodes::start(|request| match request.path.as_str() {
        "/v1/bundles" => say(StatusCode::FORBIDDEN),
        _ => honest(request),
    })
    .await;
    assert_all_receipts(&nodes.client_with(untimed())).await;
    assert_eq!(nodes.asked()[1..], [0; 7]);
}

#[tokio::test]
async fn an_answer_in_a_bundle_does_not_wait_for_the_others() {
    let nodes = Nodes::start(|_| unfinished(honest_frame(1, &input(1)))).await;
    let client = nodes.client();
    tokio::select! {
        biased;
        outcome = submit(&client, input(0)) => panic!("{outcome:?}"),
        () = assert_receipt(&client, input(1)) => {}
    }
}

#[tokio::test]
async fn at_the_close_busy_and_silent_servers_do_not_keep_a_ballot_from_one_with_room() {
    let nodes = Nodes::start(|request| match request.node {
        0..2 => None,
        2..6 => say(StatusCode::SERVICE_UNAVAILABLE),
        _ => honest(request),
    });
    let options = Options { clock: closing, ..untimed() };
    assert_receipt(&nodes.await.client_with(options), input(0)).await;
}

#[tokio::test]
async fn a_refusal_takes_only_the_requests_that_it_needs() {
    let options = untimed();
    let nodes = Nodes::start(|request| refusal(request, Reason::Closed)).await;
    let outcome = submit(&nodes.client_with(options.clone()), input(0)).await;
    assert!(matches!(outcome, Outcome::Refused(Reason::Closed)), "{outcome:?}");
    assert_eq!(nodes.asked(), [1, 1, 1, 0, 0, 0, 0, 0]);

    let nodes =
        Nodes::start(|it| if it.node < 2 { None } else { refusal(it, Reason::Closed) }).await;
    let outcome = submit(&nodes.client_with(Options { hedge: BRIEF, ..options }), input(0)).await;
    assert!(matches!(outcome, Outcome::Refused(Reason::Closed)), "{outcome:?}");
}

#[tokio::test]
async fn at_the_close_false_refusals_do_not_keep_a_ballot_from_an_honest_server() {
    let nodes = Nodes::start(|request| match request.node {
        0 | 3 => refusal(request, Reason::Closed),
        1 | 2 => say(StatusCode::SERVICE_UNAVAILABLE),
        _ => honest(request),
    });
    let options = Options { clock: closing, ..untimed() };
    assert_receipt(&nodes.await.client_with(options), input(0)).await;
}

#[tokio::test]
async fn with_no_answer_to_check_the_outcome_is_unknown() {
    let nodes = Nodes::start(|it| if it.node < 2 { refusal(it, Reason::Closed) } else { None });
    let client = nodes.await.client_with(Options {
        hedge: BRIEF,
        retry: BRIEF,
        patience: 25 * BRIEF,
        ..untimed()
    });
    assert!(matches!(submit(&client, input(0)).await, Outcome::Unknown(_)));
}

#[tokio::test]
async fn a_node_that_drips_its_answer_is_left() {
    let nodes = Nodes::start(|_| endless(1, BRIEF)).await;
    let client = nodes.client_with(Options { timeout: 10 * BRIEF, ..untimed() });
    assert_eq!(client.status(NodeId(0)).await.err(), Some(NodeError::Slow));
}

#[tokio::test]
async fn a_result_needs_more_servers_than_can_lie() {
    // Two servers sign twice, and a witness signs too. Or enough servers have signed, but for another round.
    let false_one = OTHER.result().to_bytes();
    for list in
        [signatures(&PLAY, &false_one, [0, 0, 1, 1, 7]), signatures(&OTHER, &false_one, 0..7)]
    {
        let lie = move |request: &Request| match request.path.as_str() {
            "/v1/signatures" => say(list.clone()),
            _ => say(truth(&OTHER, request)),
        };
        assert!(Nodes::start(lie.clone()).await.client().result().await.is_err());
        let nodes = Nodes::start(move |it| if it.node < 2 { lie(it) } else { honest(it) });
        assert_eq!(nodes.await.client().result().await.unwrap(), PLAY.result().to_bytes());
    }
}

#[tokio::test]
async fn one_node_is_enough_for_a_long_result_that_others_change_or_withhold() {
    let long = || [PLAY.result().to_bytes(), vec![b' '; 9 << 20]].concat();
    let nodes = Nodes::start(move |request| match (request.node, request.path.as_str()) {
        (0 | 1 | 7, "/v1/signatures") => say(signatures(&PLAY, &long(), 0..3)),
        (0 | 1, _) => say(truth(&OTHER, request)),
        (7, _) => say(long()),
        _ => None,
    });
    assert!(nodes.await.client().result().await.unwrap() == long());
}

/// Each node is truthful about the parts before the one that it lies about.
fn false_record(request: &Request) -> Option<axum::response::Response> {
    let mut bytes = truth(&PLAY, request);
    let about = |part| request.path.contains(part);
    match request.node {
        0 if about("roll") => bytes[0] ^= 1,
        1 if about("blocks") => bytes = truth(&OTHER, request),
        2 if first_block(&request.path) == Some(6) => {
            let next = PLAY.blocks[5].header();
            let forged = Block::new(next.height, next.parent, next.time_ms, vec![]);
            bytes = borsh::to_vec(&vec![(forged, PLAY.parties.certify(next))]).unwrap();
        }
        3 if about("blocks") => bytes = vec![0; 4],
        ..5 if about("blobs") => bytes[0] ^= 1,
        5 if about("blobs") => return endless(1 << 16, Duration::ZERO),
        _ => {}
    }
    say(bytes)
}

#[tokio::test]
async fn the_record_is_right_whichever_nodes_lie_about_its_parts() {
    let (client, dir) = (Nodes::start(false_record).await.client(), tempfile::tempdir().unwrap());
    client.fetch_record(NodeId(0), dir.path(), |_| {}).await.unwrap();
    for (name, bytes) in PLAY.files().0 {
        assert!(std::fs::read(dir.path().join(&name)).unwrap() == bytes, "{name} differs");
    }
}

#[tokio::test]
async fn with_only_liars_there_is_no_record() {
    let nodes = Nodes::start(|it| {
        false_record(&Request { node: 4, path: it.path.clone(), body: Bytes::new(), backlog: None })
    });
    let client = nodes.await.client_with(Options { patience: Duration::ZERO, ..untimed() });
    let dir = tempfile::tempdir().unwrap();
    let fetched = client.fetch_record(NodeId(0), dir.path(), |_| {}).await;
    assert!(matches!(fetched, Err(Error::Unavailable { what: "a blob", .. })));
}

#[tokio::test]
async fn a_submission_that_gets_no_turn_is_not_sent_and_ends_with_its_patience() {
    let nodes = Nodes::start(|request| bundled(request, honest_frame)).await;
    let client = nodes.client_with(Options { submissions: 0, patience: BRIEF, ..untimed() });
    let outcome = submit(&client, input(0)).await;
    assert!(matches!(&outcome, Outcome::Unknown(tried) if tried.0.is_empty()), "{outcome:?}");

    let client = nodes.client_with(Options { submissions: 1, ..untimed() });
    tokio::join!(assert_receipt(&client, input(0)), assert_receipt(&client, input(1)));
}
