//! Two registers in the same processes: what happens to one leaves the other alone.

use std::{fs, sync::Arc};

use parmix_api::Status;
use parmix_client::{Client, Issuer, Options, Outcome};
use parmix_crypto::{MemberId, ServerId, sign::SigningKey};
use parmix_lab::NodeOptions;
use parmix_protocol::{Round, Stage, chain::NodeId, federation::upload_digest};
use parmix_server::folder::{Folder, RoundState};
use parmix_system::unix_ms;
use reqwest::StatusCode;
use serde_json::json;

use super::nodes::{HOUR_MS, Nodes, SERVERS, WITNESS, eventually};

/// Open nodes that outlive a round's failure, and a second round that they were given while running. It closes
/// long after the first.
fn with_two_rounds() -> (Nodes, Arc<Round>, Issuer) {
    let mut nodes = Nodes::new();
    (0..=WITNESS).for_each(|node| nodes.start_lasting(node));
    nodes.open();
    let settings = json!({"members": 10, "window_s": 3600 * 24 * 30, "servers": SERVERS, "tolerate": 1, "comment_bytes": 10});
    let settings = serde_json::from_value(settings).unwrap();
    let (second, issuer) =
        nodes.stage.add_round(&settings, unix_ms() + HOUR_MS / 2, &NodeOptions::default()).unwrap();
    (0..=WITNESS)
        .for_each(|node| _ = until_in(&nodes, &second, node, |it| it.stage == Stage::Intake));
    (nodes, second, issuer)
}

/// Requires that the round still gives a receipt, and that node 0 counts the ballot.
fn assert_takes_a_ballot(nodes: &Nodes, round: &Arc<Round>, issuer: &Issuer) {
    let client = Client::new(round.clone(), vec![], Options::default()).unwrap();
    let key = nodes.runtime.block_on(client.key()).unwrap();
    let credential = issuer.credential(round.id(), MemberId(0));
    let ballot = credential.submission(key, &round.manifest().form.spoiled(), &[0; 32]).unwrap();
    let outcome = nodes.runtime.block_on(client.submit(ballot, ServerId(0)));
    assert!(matches!(outcome, Outcome::Receipt(_)), "{outcome:?}");
    until_in(nodes, round, 0, |status| status.stage == Stage::Intake && status.inputs == 1);
}

fn until_in(
    nodes: &Nodes,
    round: &Arc<Round>,
    node: usize,
    wanted: impl Fn(&Status) -> bool,
) -> Status {
    let client = Client::new(round.clone(), vec![], Options::default()).unwrap();
    let status = || nodes.runtime.block_on(client.status(NodeId(node as u16))).ok();
    eventually("the round was as wanted", || status().filter(|it| it.caught_up && wanted(it)))
}

fn ask_host(
    nodes: &Nodes,
    request: impl Fn(&reqwest::Client, String) -> reqwest::RequestBuilder,
) -> (StatusCode, String) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    nodes.runtime.block_on(async {
        let answer = request(&http, format!("http://{}", nodes.settings(0).listen.http))
            .send()
            .await
            .unwrap();
        (answer.status(), answer.text().await.unwrap())
    })
}

#[test]
fn a_register_that_fails_leaves_the_other_alone_and_starts_again_once_mended() {
    let (mut nodes, second, issuer) = with_two_rounds();
    // Without the witness, the first round gives no receipt unless node 0 votes.
    nodes.kill(WITNESS);
    let failing = Folder::new(nodes.path(0)).register(second.manifest().register.unwrap());
    let (journal, aside) = (failing.journal_dir(), nodes.path("journal"));
    fs::rename(&journal, &aside).unwrap();
    // The engine panics when it cannot write its journal. It may make the folder anew in between.
    while fs::write(&journal, "not a folder").is_err() {
        let _ = fs::remove_dir_all(&journal);
    }
    let stopped = format!("register {:.12} has stopped", failing.id().0);
    eventually("the register failed twice", || {
        (nodes.log(0).matches(&stopped).count() > 1).then_some(())
    });
    nodes.vote(8);
    let (status, said) = ask_host(&nodes, |http, host| http.get(host + "/readyz"));
    assert!(
        status == StatusCode::SERVICE_UNAVAILABLE
            && said.contains(&format!("{:.12}", failing.id().0))
    );
    let (_, metrics) = ask_host(&nodes, |http, host| http.get(host + "/metrics"));
    assert!(
        metrics.contains(&format!("parmix_running{{round=\"{:.12}\"}} 0", second.id())),
        "{metrics}"
    );
    assert!(
        metrics.contains(&format!("parmix_inputs{{round=\"{:.12}\"}}", nodes.stage.round.id()))
    );
    let synced = metrics.lines().find(|line| {
        line.starts_with("parmix_view_part_seconds_total{") && line.contains("part=\"sync_vote\"")
    });
    assert!(synced.is_some_and(|line| !line.ends_with(" 0.0")), "{metrics}");

    // The journal is lost, and so is the roll, which peers supply.
    fs::remove_file(&journal).unwrap();
    fs::remove_file(failing.roll_file()).unwrap();
    nodes.start_lasting(WITNESS);
    assert_takes_a_ballot(&nodes, &second, &issuer);
    nodes.finish(0);
}

#[test]
fn an_archived_round_loses_its_secret_and_no_other_does() {
    let (mut nodes, second, issuer) = with_two_rounds();
    nodes.vote(8);
    let folders = Vec::from_iter((0..SERVERS).map(|node| Folder::new(nodes.path(node))));
    let secret_of = |round: &Round, node: usize| folders[node].round(round.id()).has_secret();
    assert!((0..SERVERS).all(|node| secret_of(&nodes.stage.round, node)));
    nodes.finish(0);
    for node in 0..SERVERS {
        eventually("the secret was destroyed", || {
            (!secret_of(&nodes.stage.round, node)).then_some(())
        });
        assert!(
            nodes.round_folder(node).state() == RoundState::Retired && secret_of(&second, node)
        );
        until_in(&nodes, &nodes.stage.round, node, |status| status.stage == Stage::Published);
    }
    assert_takes_a_ballot(&nodes, &second, &issuer);
}

#[test]
fn a_node_reads_no_upload_and_tells_no_news_without_a_pass() {
    let mut nodes = Nodes::new();
    nodes.start(0);
    nodes.until_listening([0]);
    let (round, proposal) = (&nodes.stage.round, nodes.round_folder(0).proposal().unwrap());
    let peer = SigningKey::from_seed(&nodes.round_folder(1).read().unwrap().key_seed);
    let peers_pass = peer.sign(&upload_digest(round.id().0, round.manifest().servers[0].key).0);
    let blobs = nodes.settings(0).listen.blobs;
    for pass in [
        String::new(),
        peers_pass.to_string(),
        format!("1 {peers_pass}"),
        proposal.signature.to_string(),
    ] {
        let (status, _) = ask_host(&nodes, |http, host| {
            http.put(format!("{host}/v1/proposals/{}", round.id()))
                .header("parmix-pass", &pass)
                .body(proposal.framed())
        });
        assert_eq!(status, StatusCode::FORBIDDEN);
        for path in ["news".to_owned(), format!("proposals/{}", round.id())] {
            let (status, _) = ask_host(&nodes, |http, _| {
                http.get(format!("http://{blobs}/{path}")).header("parmix-pass", &pass)
            });
            assert_eq!(status, StatusCode::FORBIDDEN);
        }
    }
}
