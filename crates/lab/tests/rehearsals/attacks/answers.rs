//! With comments apart, the vote stands whatever becomes of the comments.

use std::{fs, process::Output};

use parmix_api::Mirror;
use parmix_protocol::Stage;
use serde_json::{Value, json};

use super::nodes::{Nodes, WITNESS, eventually};
use crate::harness::parmix;

fn run(nodes: &Nodes, line: &str) -> Output {
    parmix().current_dir(nodes.path("")).args(line.split(' ')).output().unwrap()
}

#[track_caller]
fn json_of(output: &Output) -> Value {
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn the_answers_are_served_fetched_and_verified_while_the_comments_are_stalled() {
    let questions = json!([{"options": 3, "max": 1}]);
    let mut nodes = Nodes::with(json!({"comments": "apart", "questions": questions}));
    // Three of the four servers show nobody their work on the comments, which stalls that mix.
    (1..4).for_each(|server| nodes.start_liar(server, "--as withhold@comments"));
    nodes.open();
    nodes.vote(20);
    nodes.close();
    for node in 0..=WITNESS {
        nodes.until_status(node, |status| status.stage == Stage::AnswersPublished);
    }
    // Then the board loses its quorum. The three nodes that come back are honest, and cannot catch up.
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    (0..3).for_each(|server| nodes.start(server));

    let source = format!("--manifest 0/rounds/{}/manifest.json", nodes.stage.round.id());
    let served = eventually("the answers were served", || {
        Some(run(&nodes, &format!("result --answers --json {source}")))
            .filter(|it| it.status.success())
    });
    assert_eq!(run(&nodes, &format!("fetch whole {source}")).status.code(), Some(4));
    json_of(&run(&nodes, &format!("fetch answers --answers --json {source}")));
    let verdict = json_of(&run(&nodes, "verify answers --json"));
    assert_eq!(verdict["result"], json_of(&served));
    assert_eq!(verdict["result"]["tracks"], json!(["answers"]));
    let words = String::from_utf8(run(&nodes, "verify answers").stdout).unwrap();
    assert!(words.contains("the answers only"), "{words}");
    eventually("a server verified the answers", || {
        let lines = run(&nodes, &format!("status --nodes {source}")).stdout;
        String::from_utf8(lines).unwrap().contains("has verified the answers").then_some(())
    });

    (3..=WITNESS).for_each(|node| nodes.start(node));
    let whole = json_of(&run(&nodes, &format!("verify whole --follow --json {source}")));
    assert_eq!(whole["result"]["tracks"], json!(["answers", "comments"]));
    assert_eq!(whole["result"]["tally"], verdict["result"]["tally"]);
    let later = json_of(&run(&nodes, &format!("verify later --follow --answers --json {source}")));
    assert_eq!(later["result"], verdict["result"]);
    nodes.until_status(0, |status| status.mirror == Mirror::Verified);
    let blobs = |record: &str| fs::read_dir(nodes.path(record).join("blobs")).unwrap().count();
    assert!(blobs("later") == blobs("answers") && blobs("answers") < blobs("whole"));
    let log = |record: &str| fs::read(nodes.path(record).join("board.log")).unwrap();
    assert!(
        log("answers").starts_with(b"parmix v3 short")
            && log("whole").starts_with(b"parmix v3 board")
    );
}
