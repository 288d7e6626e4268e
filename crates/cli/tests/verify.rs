//! `parmix verify`, as an auditor or a script runs it.

#![allow(clippy::unwrap_used, reason = "this is test code")]

use std::{fs, process::Command};

use parmix_conformance::{Plan, Play};
use serde_json::{Value, json};
use tempfile::TempDir;

struct Desk(TempDir);

impl Desk {
    fn with_record(play: &Play) -> Self {
        let dir = tempfile::tempdir().unwrap();
        play.files().write(&dir.path().join("record")).unwrap();
        let receipt = play.receipt(play.inputs.first().unwrap().bytes());
        fs::write(dir.path().join("receipt"), receipt.to_bytes()).unwrap();
        Self(dir)
    }

    fn words(&self, args: &str) -> (i32, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_parmix"));
        let run =
            command.current_dir(&self.0).arg("verify").args(args.split(' ')).output().unwrap();
        (run.status.code().unwrap(), String::from_utf8([run.stdout, run.stderr].concat()).unwrap())
    }

    fn json(&self, args: &str) -> (i32, Value) {
        let (code, text) = self.words(&format!("{args} --json"));
        (code, text.parse().unwrap())
    }
}

#[test]
fn a_right_record_gives_its_result_the_receipts_place_and_the_exact_anonymity() {
    let play = Play::new(Plan::SMALL).finish().clone();
    let desk = Desk::with_record(&play);
    let known = json!({"submission": play.inputs[0].digest(), "comment": "№\u{0}10"});
    fs::write(desk.0.path().join("known"), format!("{known}\n")).unwrap();
    let args = format!("record --round {} --receipt receipt --known known", play.round().id());

    let (code, json) = desk.json(&args);
    assert_eq!((code, &json["valid"]), (0, &json!(true)));
    assert_eq!(json["result"]["tally"]["ballots"], 10);
    assert_eq!(json["receipt"]["input"]["member"], 10);
    assert_eq!(json["known"]["known_inputs"], 1);
    assert_eq!(desk.json(&format!("{args} --reference")), (code, json));
    let (_, words) = desk.words(&args);
    assert!(
        words.contains("voter number 10 is input 0") && words.contains("your 1 known"),
        "{words}"
    );
}

#[test]
fn a_false_proof_exits_with_3_and_names_its_signers() {
    let mut play = Play::new(Plan::SMALL);
    let lie = play.mix_until(4).shuffle(1, 4, 6).marked();
    let desk = Desk::with_record(play.accept(&lie).finish());
    let (code, json) = desk.json("record");
    assert_eq!((code, &json["check"]), (3, &json!("proof")));
    assert_eq!(json["signers"], json!([{"server": 6}, {"server": 0}, {"server": 1}]));
    let (_, words) = desk.words("record");
    assert!(words.contains("server 6's shuffle of batch 1 at step 4 fails its proof"), "{words}");
}

#[test]
fn the_exit_code_tells_an_abort_from_a_lie_and_from_a_slip() {
    let desk = Desk::with_record(Play::new(Plan::SMALL).open().intake().abort(0..4));
    for (args, code) in [
        ("record", 0),
        ("record --receipt receipt", 5),
        ("record --receipt record/roll.bin", 3),
        (&format!("record --round {}", "0".repeat(64)), 3),
        ("record --receipt nowhere", 1),
        ("record --known receipt", 1),
        ("nowhere", 1),
    ] {
        assert_eq!(desk.words(args).0, code, "{args}");
    }
}
