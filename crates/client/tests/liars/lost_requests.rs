//! Near the cutoff, a request is repeated only if its first packet is lost. A timed case in `tests/known-issues` loses one.

use parmix_client::{Client, Options, Outcome};
use parmix_protocol::chain::NodeId;
use tokio::time::timeout;

use crate::{BRIEF, before_cutoff, input, nodes::*, submit};

/// On a narrow link every request is slow, and the handshakes of copies made the ballot late.
#[tokio::test]
async fn a_request_that_is_only_slow_is_not_repeated() {
    let patience = 25 * BRIEF;
    let lone =
        Options { clock: before_cutoff::<0>, closing_retry: Some(BRIEF), patience, ..untimed() };
    for request in ["manifest", "time", "key", "ballot"] {
        let nodes = Nodes::start(|_| None).await;
        let client = nodes.client_with(lone.clone());
        let ask = async {
            match request {
                "manifest" => _ = Client::connect(None, &nodes.urls[..1], lone.clone()).await,
                "time" => _ = client.status(NodeId(2)).await,
                "key" => _ = client.key().await,
                _ => assert!(matches!(submit(&client, input(0)).await, Outcome::Unknown(_))),
            }
        };
        _ = timeout(patience, ask).await;
        assert!(nodes.asked().iter().all(|&count| count <= 1), "{request}: {:?}", nodes.asked());
    }
}
