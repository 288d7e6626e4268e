//! `parmix verify`, as an auditor or a script runs it.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{fs, process::Command};

use parmix_conformance::{Plan, Play};
use parmix_crypto::BatchId;
use parmix_record::{Input, Record};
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
        self.run(&format!("verify {args}"))
    }

    fn write(&self, file: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(file), bytes).unwrap();
    }

    fn run(&self, args: &str) -> (i32, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_parmix"));
        let run = command.current_dir(&self.0).args(args.split(' ')).output().unwrap();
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
fn verify_and_report_name_a_parent_folder_and_pass_over_a_file_managers_litter() {
    for command in ["verify", "report"] {
        let desk = Desk::with_record(Play::new(Plan::SMALL).finish());
        let (code, words) = desk.run(&format!("{command} ."));
        assert!(code == 1 && words.contains("name ./record"), "{words}");
        desk.write("record/.DS_Store", "");
        desk.write("record/blobs/._ab", "");
        assert_eq!(desk.run(&format!("{command} record")).0, 0);
        desk.write("record/notes.txt", "");
        let (code, words) = desk.run(&format!("{command} record"));
        assert!(code == 3 && words.contains("notes.txt"), "{words}");
    }
}

#[test]
fn a_report_is_never_written_into_its_record() {
    let desk = Desk::with_record(Play::new(Plan::SMALL).finish());
    let (code, words) = desk.run("report record --out record/report.html");
    assert!(code == 1 && words.contains("--out"), "{words}");
    assert_eq!(desk.words("record").0, 0);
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

#[test]
fn the_answers_alone_or_another_rounds_record_never_pass_for_the_whole_round() {
    let mut play = Play::new(Plan::APART);
    let desk = Desk(tempfile::tempdir().unwrap());
    play.finish_track().short_files().write(&desk.0.path().join("record")).unwrap();
    desk.write("manifest.json", play.round().manifest().to_bytes());
    assert_eq!(desk.words("--follow record --manifest manifest.json --answers").0, 0);
    for command in ["finish", "verify --follow record --manifest manifest.json"] {
        let (code, words) = desk.run(command);
        assert!(code == 1 && words.contains("holds the answers alone, and not"), "{words}");
    }
    assert!(!desk.0.path().join("result").exists());

    let desk = Desk::with_record(Play::new(Plan::SMALL).finish());
    desk.write("manifest.json", play.round().manifest().to_bytes());
    let (code, words) = desk.words("--follow record --manifest manifest.json");
    assert!(code == 1 && words.contains("another round"), "{words}");
}

const MEETING: &str = "[[totals]]\nfrom = 'meeting'\nquestion = 1\nballots = 0\n";

#[test]
fn finish_says_that_a_round_was_aborted_also_beside_a_meetings_totals() {
    let mut play = Play::new(Plan::SMALL);
    let desk = Desk::with_record(play.open().intake().abort(0..4));
    desk.write("manifest.json", play.round().manifest().to_bytes());
    desk.write("totals.toml", format!("round = '{}'\n{MEETING}", play.round().id()));
    let (code, words) = desk.run("finish");
    assert!(code == 5 && words.contains("are left out"), "{words}");
}

#[test]
fn totals_count_only_in_the_round_that_they_name() {
    let mut play = Play::new(Plan::SMALL);
    let desk = Desk::with_record(play.finish());
    desk.write("manifest.json", play.round().manifest().to_bytes());
    let own = play.round().id();
    for command in ["finish", "result record --add totals.toml", "report record --add totals.toml"]
    {
        for (line, code, said) in [
            (String::new(), 1, "does not say which round"),
            ("round = ''".into(), 1, "does not say which round"),
            ("round = '0123456789ab'".into(), 1, "has the totals of round"),
            (format!("round = '{own:.12}'"), 0, ""),
        ] {
            desk.write("totals.toml", format!("{line}\n{MEETING}"));
            let ended = desk.run(command);
            assert!(ended.0 == code && ended.1.contains(said), "{command}, {line}: {ended:?}");
        }
    }
}

#[test]
fn a_known_set_gives_the_worst_hidden_sender_of_any_track() {
    let play = Play::new(Plan { batches: 1, ..Plan::REGIONS }).finish().clone();
    let desk = Desk::with_record(&play);
    let inputs = Record::open(&desk.0.path().join("record")).unwrap().inputs().unwrap();
    // Each track has one batch, so an input comes out where it went in.
    let known = |lines: &[(&Input, Option<BatchId>)]| {
        let line = |(input, batch): &(&Input, _)| json!({"submission": input.submission, "output_batch": batch});
        desk.write("known", String::from_iter(lines.iter().map(|it| format!("{}\n", line(it)))));
        desk.json("record --known known").1
    };
    let bits = |figures: &Value| figures["worst_sender_entropy_bits"].as_f64().unwrap();

    let (first, last) = (inputs.first().unwrap(), inputs.last().unwrap());
    let largest =
        inputs.iter().max_by_key(|one| inputs.iter().filter(|it| it.batch == one.batch).count());
    let one = known(&[(largest.unwrap(), largest.unwrap().batch)]);
    let tracks = one["known_by_track"].as_array().unwrap();
    assert!(tracks.len() > 2 && tracks.iter().all(|track| bits(track) >= bits(&one["known"])));
    assert!(bits(&one["known"]) <= bits(&one["result"]["anonymity"][0]) + 1e-9);

    assert_ne!(first.batch, last.batch);
    let three = known(&[(first, first.batch), (last, last.batch), (last, last.comment_batch)]);
    let tracks = three["known_by_track"].as_array().unwrap();
    assert_eq!(tracks.iter().filter(|track| track["known_inputs"] == 1).count(), 3);
}

/// Runs one share, and saves what it prints for `--join`.
fn run_share(desk: &Desk, args: &str, file: &str) -> i32 {
    let (code, said) = desk.words(args);
    desk.write(file, said.lines().next().unwrap());
    code
}

#[test]
fn all_shares_together_give_the_one_verdict_and_fewer_give_none() {
    let desk = Desk::with_record(Play::new(Plan::SMALL).finish());
    for number in 1..=3 {
        let args = format!("record --receipt receipt --share {number}/3");
        assert_eq!(run_share(&desk, &args, &number.to_string()), 6);
    }
    assert_eq!(desk.words("--join 3 1 2"), desk.words("record --receipt receipt"));
    assert_eq!(desk.json("--join 1 2 3"), desk.json("record --receipt receipt"));

    run_share(&desk, "record --receipt receipt --share 3/4", "of-four");
    run_share(&desk, "record --share 3/3", "no-receipt");
    let other = Play::new(Plan { title: "Another", ..Plan::SMALL }).finish().clone();
    other.files().write(&desk.0.path().join("another")).unwrap();
    run_share(&desk, "another --receipt receipt --share 3/3", "other");
    desk.write("empty", "");
    let elsewhere = format!("3 --round {}", other.round().id());
    for (third, why) in [
        ("2", "missing: 3/3"),
        ("of-four", "different numbers"),
        ("no-receipt", "differ in --receipt"),
        ("other", "different rounds"),
        ("empty", "not the whole output"),
        (&elsewhere, "and not of"),
    ] {
        let (code, words) = desk.words(&format!("--join 1 2 {third}"));
        assert!(code == 1 && words.contains(why), "{words}");
    }

    desk.write("record/result.json", "{}");
    assert_eq!(run_share(&desk, "record --share 3/3", "wrong"), 3);
    assert_eq!(desk.words("--join 1 empty wrong").0, 3);
    assert_eq!(desk.words("--join other wrong").0, 1);
    for share in ["0/3", "4/3", "3", "1/0"] {
        assert_eq!(desk.words(&format!("record --share {share}")).0, 2);
    }
}
