//! Near the cutoff, a lone ballot waits for no timer but the closing retry, whichever of its requests is lost.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Json, http::StatusCode, response::Response};
use parmix_client::{Client, Options, Outcome};
use parmix_protocol::chain::NodeId;
use serde_json::json;

use crate::{BRIEF, assert_receipt, before_cutoff, input, nodes::*, status::status, submit};

fn lone() -> Options {
    Options { clock: before_cutoff::<600>, closing_retry: Some(BRIEF), ..untimed() }
}

/// Nodes whose `script` is also told how many requests that node has had before.
async fn counting(script: fn(&Request, usize) -> Option<Response>) -> Nodes {
    let asked = Arc::<[AtomicUsize; 8]>::default();
    Nodes::start(move |it| script(it, asked[usize::from(it.node)].fetch_add(1, SeqCst))).await
}

/// T servers are silent, and each of the others misses two requests.
async fn after_a_blackout() -> Nodes {
    counting(|request, earlier| match request.path.as_str() {
        _ if request.node < 2 || earlier < 2 => None,
        "/v1/status" => say(Json(status(request.node.into(), &json!({})))),
        _ => honest(request),
    })
    .await
}

async fn soon<T>(answer: impl Future<Output = T>) -> T {
    let answer = tokio::time::timeout(Duration::from_secs(120), answer).await;
    answer.expect("the client waits for a request that was lost")
}

#[tokio::test]
async fn in_an_extension_a_lost_request_for_the_time_is_repeated() {
    let options = Options { clock: before_cutoff::<0>, ..lone() };
    soon(after_a_blackout().await.client_with(options).status(NodeId(2))).await.unwrap();
}

#[tokio::test]
async fn near_the_cutoff_a_lost_request_for_the_key_is_repeated() {
    let client = after_a_blackout().await.client_with(lone());
    assert_eq!(soon(client.key()).await.unwrap(), PLAY.key());
}

#[tokio::test]
async fn near_the_cutoff_silent_servers_do_not_use_up_the_tries_of_a_lost_ballot() {
    assert_receipt(&after_a_blackout().await.client_with(lone()), input(0)).await;
}

#[tokio::test]
async fn a_lost_request_for_the_manifest_is_repeated() {
    let urls = after_a_blackout().await.urls;
    soon(Client::connect(Some(PLAY.round().id()), &urls[2..3], lone())).await.unwrap();
}

#[tokio::test]
async fn a_copy_that_is_turned_away_does_not_end_the_request() {
    let nodes = counting(|request, earlier| match earlier {
        0 => None,
        1 => say(StatusCode::SERVICE_UNAVAILABLE),
        _ => honest(request),
    });
    let urls = nodes.await.urls;
    // The pause is long enough for the requests to arrive in their order on a busy machine.
    let options = Options { closing_retry: Some(Duration::from_secs(2)), ..lone() };
    soon(Client::connect(None, &urls[..1], options)).await.unwrap();
}

#[tokio::test]
async fn a_request_is_repeated_twice_at_most_and_only_for_a_lone_ballot_near_the_cutoff() {
    let early = Options { clock: before_cutoff::<2001>, ..lone() };
    for (options, most) in [(lone(), 3), (early, 1), (Options { closing_retry: None, ..lone() }, 1)]
    {
        let nodes = Nodes::start(|_| None).await;
        let client = nodes.client_with(Options { patience: 25 * BRIEF, ..options });
        assert!(matches!(submit(&client, input(0)).await, Outcome::Unknown(_)));
        assert!(nodes.asked().iter().all(|&count| count <= most), "{:?}", nodes.asked());
    }
}
