//! Logs and events are passed around when something goes wrong, so they must hold no secret.

use std::{fs, net::IpAddr};

use base64::{
    Engine,
    engine::general_purpose::{STANDARD, URL_SAFE},
};
use parmix_client::Outcome;
use parmix_crypto::{MemberId, RoundSecret, ServerId, hazmat, keygen::KeyShare};
use parmix_protocol::{Progress, Receipt, chain::NodeId};
use parmix_record::Record;

use super::nodes::{Nodes, SERVERS, WITNESS, eventually};
use crate::harness::parmix;

const MEMBERS_ADDRESS: &str = "127.77.77.77";

/// The ways in which a secret's first bytes would be printed. Even those few would be a leak.
fn spellings(secret: &[u8]) -> [String; 6] {
    let start = &secret[..6];
    let listed = format!("{start:?}").replace(['[', ']'], "");
    let (base64, url_safe) = (STANDARD.encode(start), URL_SAFE.encode(start));
    [
        hex::encode(start),
        hex::encode_upper(start),
        listed.replace(' ', ""),
        listed,
        base64,
        url_safe,
    ]
}

fn key_share(progress: &Progress, server: ServerId, round_secret: &[u8]) -> Vec<[u8; 32]> {
    let secret = RoundSecret::from_bytes(round_secret.try_into().unwrap());
    let (keys, deals) = (progress.keygen().keys().unwrap(), progress.keygen().qualified().values());
    let dealt = deals.map(|deal| deal.open(progress.round().setup(), server, &secret).unwrap());
    hazmat::reveal(keys, &KeyShare::combine(keys, server, &Vec::from_iter(dealt)).unwrap()).unwrap()
}

/// Every node's signing key, and every server's round secret and key share.
fn secrets(nodes: &Nodes, round_secrets: Vec<Vec<u8>>) -> Vec<(String, Vec<u8>)> {
    let dir = nodes.path("record");
    nodes.runtime.block_on(nodes.client.fetch_record(NodeId(0), &dir, |_| ())).unwrap();
    let record = Record::open(&dir).unwrap();
    let read = |node| fs::read(nodes.path(format!("{node}/secrets/signing.key"))).unwrap();
    let signing = |node| (format!("node {node}'s signing key"), read(node));
    let mut secrets = Vec::from_iter((0..=WITNESS).map(signing));
    for (server, round_secret) in record.round().servers().zip(round_secrets) {
        for share in key_share(record.progress(), server, &round_secret) {
            secrets.push((format!("server {server}'s key share"), share.to_vec()));
        }
        secrets.push((format!("server {server}'s round secret"), round_secret));
    }
    secrets
}

fn vote_from_own_address(nodes: &Nodes, url: &str) {
    let address: IpAddr = MEMBERS_ADDRESS.parse().unwrap();
    let http = reqwest::Client::builder().no_proxy().local_address(address).build().unwrap();
    let ballot = nodes.ballot();
    let receipt = eventually("the member had a receipt", || {
        let request = http.post(format!("{url}/v1/submissions")).body(ballot.clone());
        let answer = nodes.runtime.block_on(async { request.send().await?.bytes().await });
        Receipt::from_bytes(&answer.ok()?).ok()
    });
    nodes.keep(Outcome::Receipt(receipt));
}

/// Returns all that `parmix submit` printed.
fn vote_by_command(nodes: &Nodes, url: &str, link: &str) -> String {
    let path = nodes.path("receipt.bin");
    let output = parmix()
        .args(["submit", link, "--url", url, "--message", "Hello", "--receipt"])
        .arg(&path)
        .output()
        .unwrap();
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{printed}");
    nodes.keep(Outcome::Receipt(Receipt::from_bytes(&fs::read(path).unwrap()).unwrap()));
    printed
}

#[test]
fn the_most_verbose_logs_and_events_of_a_round_hold_no_secret_and_no_members_address() {
    let mut nodes = Nodes::new();
    // A node is killed when its pipe closes, so that is kept open beside the file.
    nodes.prelude = r#"export PARMIX_LOG=trace; exec 3>&1 >>"$1.all" 2>&1"#.to_owned();
    nodes.open();
    let url = nodes.url(0);
    let credential = nodes
        .stage
        .issuer
        .credential(parmix_client::named_by_codes(&nodes.stage.round), MemberId(999));
    let mut printed = vote_by_command(&nodes, &url, &credential.link("https://vote.example/"));
    vote_from_own_address(&nodes, &url);
    nodes.kill(1);
    nodes.start(1);
    let read = |server| fs::read(nodes.in_round(server, "secrets/round.secret")).unwrap();
    let round_secrets = (0..SERVERS).map(read).collect();
    nodes.finish(0);
    (0..SERVERS).for_each(|server| nodes.until_retired(server));

    let secrets = secrets(&nodes, round_secrets);
    for node in 0..=WITNESS {
        nodes.kill(node);
        let all = fs::read_to_string(nodes.path(format!("{node}.all"))).unwrap();
        assert!(
            all.contains("TRACE") && all.contains(r#"{"at_ms":"#),
            "node {node} said too little"
        );
        printed += &all;
    }
    for (name, secret) in secrets {
        assert!(!spellings(&secret).iter().any(|it| printed.contains(it)), "{name} was printed");
    }
    // A credential begins with the round's id and the member's number, which are public.
    assert!(!printed.contains(&credential.to_text()[48..]), "a credential was printed");
    assert!(!printed.contains(MEMBERS_ADDRESS), "a member's address was printed");
}
