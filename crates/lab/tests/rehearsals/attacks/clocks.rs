//! Steps of a machine's own time of day. The lab's clock offset is added above the board's links, which never see it.

use std::{fs, process::Command};

use parmix_server::unix_ms;

use super::nodes::{HOUR_MS, Nodes, WITNESS};

#[test]
fn nodes_whose_clocks_are_put_back_stay_on_the_board() {
    let mut nodes = Nodes::new();
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rehearsals/attacks/bad_clock.rs");
    let mut rustc = Command::new("rustc");
    rustc.args(["--edition=2024", "--crate-type=cdylib", source, "-o"]);
    assert!(rustc.arg(nodes.path("bad_clock.so")).status().unwrap().success());
    nodes.prelude = "export LD_PRELOAD=./bad_clock.so".into();
    fs::write(nodes.path("fast"), "").unwrap();
    nodes.open();
    nodes.vote(8);
    nodes.until_status(WITNESS, |status| status.now_ms > unix_ms() + HOUR_MS + HOUR_MS / 4);

    fs::remove_file(nodes.path("fast")).unwrap();
    nodes.until_status(WITNESS, |status| status.now_ms < unix_ms() + HOUR_MS + HOUR_MS / 4);
    nodes.vote(8);
    nodes.finish(0);
}
