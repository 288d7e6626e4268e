//! A stock nginx that serves a copy of the record's folder is all that an auditor needs.

use std::{fs, net::TcpListener, process::Command};

use parmix_api::Mirror;
use parmix_lab::Front;
use serde_json::{Value, json};

use super::nodes::{Nodes, WITNESS, eventually};
use crate::harness::parmix;

#[track_caller]
fn run(nodes: &Nodes, line: &str) -> Value {
    let line = format!("{line} --json --round {}", nodes.stage.round.id());
    let output = parmix().current_dir(nodes.path("www")).args(line.split(' ')).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn with_every_node_gone_a_record_is_verified_from_nginx_even_if_each_copy_is_damaged() {
    // The roll and each batch are long enough to travel in pieces.
    let mut nodes = Nodes::with(json!({"members": 70_000, "comment_bytes": 1000, "batches": 1,
                                       "comments": "apart", "questions": [{"options": 3, "max": 1}]}));
    nodes.open();
    (0..20).for_each(|_| drop(nodes.vote(100)));
    nodes.close();
    nodes.until_status(0, |status| status.mirror == Mirror::Verified);
    for node in [0, WITNESS] {
        let saved = nodes.in_round(node, "data/signatures.json");
        eventually("signatures were gathered", || {
            fs::read(&saved).ok().filter(|it| it.ends_with(b"]"))
        });
    }
    let (www, node) = (nodes.path("www"), nodes.url(0));
    fs::create_dir(&www).unwrap();
    run(&nodes, &format!("fetch fetched --url {node}"));
    let right = run(&nodes, "verify fetched");
    let unpack = format!("curl -fsS --noproxy '*' {node}/v1/record.tar | tar x");
    assert!(Command::new("sh").current_dir(&www).args(["-c", &unpack]).status().unwrap().success());
    (0..WITNESS).for_each(|node| nodes.kill(node));
    assert_eq!(run(&nodes, &format!("result --url {}", nodes.url(WITNESS))), right["result"]);
    nodes.kill(WITNESS);

    // No other test listens on this address, so the port stays free.
    let address = TcpListener::bind("127.2.1.2:0").unwrap().local_addr().unwrap();
    let _nginx = Front::of_files(&nodes.path("nginx"), address, &www).unwrap();
    let [fetched, unpacked] =
        ["fetched", "record"].map(|it| format!("--mirror http://{address}/{it}/"));
    for mirror in [&fetched, &unpacked] {
        assert_eq!(run(&nodes, &format!("verify --follow {mirror}")), right);
        assert_eq!(run(&nodes, &format!("result {mirror}")), right["result"]);
    }
    run(&nodes, &format!("fetch answers --answers {fetched}"));
    let answers =
        run(&nodes, &format!("verify --follow --answers --mirror http://{address}/answers"));
    assert_eq!(answers["result"]["tracks"], json!(["answers"]));
    assert_eq!(answers["result"]["tally"], right["result"]["tally"]);

    let blobs = fs::read_dir(www.join("fetched/blobs")).unwrap().flatten();
    let long = blobs.filter(|blob| www.join("fetched/index").join(blob.file_name()).exists());
    let long = Vec::from_iter(long.map(|blob| format!("blobs/{}", blob.file_name().display())));
    assert!(!long.is_empty());
    for name in long.iter().map(String::as_str).chain(["roll.bin"]) {
        for (copy, place) in [("fetched", 5), ("record", 1 << 20)] {
            let path = www.join(copy).join(name);
            let mut bytes = fs::read(&path).unwrap();
            bytes[place] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }
    run(&nodes, &format!("fetch mended {fetched} {unpacked}"));
    assert_eq!(run(&nodes, "verify mended"), right);

    // A download that goes on needs only the first pieces. This mirror has the second ones wrong.
    fs::rename(www.join("fetched"), www.join("resumed.unfinished")).unwrap();
    run(&nodes, &format!("fetch resumed {unpacked}"));
    assert_eq!(run(&nodes, "verify resumed"), right);
}
