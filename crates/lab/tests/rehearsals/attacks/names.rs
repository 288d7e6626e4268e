//! Host names that are slow to look up, or never answer.

use std::{fs, process::Command};

use parmix_protocol::chain::NodeId;
use parmix_server::folder::Peer;

use super::nodes::{Nodes, WITNESS};
use crate::harness::parmix;

/// An open round without its witness, so that the board needs every server. Node 0 is about to start again, with a
/// bad resolver, and knows each peer by what `rename` makes of its number and its address.
fn with_names(rename: impl Fn(usize, &str) -> String) -> Nodes {
    let mut nodes = Nodes::new();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rehearsals/attacks/bad_resolver.rs");
    let mut rustc = Command::new("rustc");
    rustc.args(["--edition=2024", "--crate-type=cdylib", source, "-o"]);
    assert!(rustc.arg(nodes.path("bad_resolver.so")).status().unwrap().success());
    nodes.open();
    nodes.kill(WITNESS);
    nodes.kill(0);
    let mut settings = nodes.settings(0);
    for (number, node) in nodes.stage.round.manifest().nodes().enumerate().skip(1) {
        let [board, blobs] = [&node.board, &node.blobs].map(|address| {
            let (host, port) = address.rsplit_once(':').unwrap();
            format!("{}:{port}", rename(number, host))
        });
        settings.peers.insert(NodeId(number as u16), Peer { board, blobs });
    }
    nodes.configure(0, &settings);
    nodes.prelude = "export LD_PRELOAD=./bad_resolver.so".into();
    nodes
}

#[test]
fn a_node_votes_although_look_ups_outlast_a_dial_and_a_dark_name_holds_one_thread() {
    let mut nodes = with_names(|node, host| match node {
        WITNESS => "dark.test".into(),
        _ => format!("{host}.slow.test"),
    });
    nodes.start(0);
    nodes.vote(8);
    nodes.finish(0);
    assert_eq!(fs::read(nodes.path("dark")).unwrap().len(), 1);
}

#[test]
fn preflight_tells_a_slow_name_from_a_closed_port() {
    let nodes = with_names(|_, host| format!("{host}.slow.test"));
    let mut preflight = parmix();
    preflight.current_dir(nodes.path("")).env("LD_PRELOAD", "./bad_resolver.so");
    let said = String::from_utf8(preflight.args(["preflight", "0"]).output().unwrap().stdout);
    let said = said.unwrap();
    let peers = said.lines().find(|line| line.contains(" peers ")).unwrap();
    let (closed, slow) = peers.split_once("seconds to look up").expect(peers);
    assert!(closed.contains("(node 4)") && slow.contains("(node 1)"), "{peers}");
}
