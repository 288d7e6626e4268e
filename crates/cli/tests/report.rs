//! The declaration: `parmix result` and `parmix report`, with totals that were counted by hand.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::{fs, process::Command, sync::LazyLock};

use parmix_conformance::{Plan, Play, TIMES};
use parmix_crypto::RoundId;
use parmix_protocol::Changes;
use serde_json::{Value, json};
use tempfile::TempDir;

/// Of 20 members, 17 vote online, and two of the fourth region are marked for paper. The motion has 5 for and 4 against.
static MEETING: LazyLock<Play> = LazyLock::new(|| {
    let mut play = Play::new(Plan { title: "The <annual> meeting", ..Plan::MEETING });
    let marks = [17, 18].map(|member| play.parties.mark(member, 0, 0));
    play.changes =
        Some(Changes { reissued: vec![0], added: 0, revoked: 0, inputs: 0, on_paper: 2 });
    play.open().post(marks).finish();
    play
});

struct Desk(TempDir, RoundId);

impl Desk {
    fn with_record(play: &Play) -> Self {
        let dir = tempfile::tempdir().unwrap();
        play.files().write(&dir.path().join("record")).unwrap();
        Self(dir, play.round().id())
    }

    /// Runs a command, with these inline tables in the file `totals`.
    fn run(&self, args: &str, totals: &[&str]) -> (i32, String) {
        let tables = String::from_iter(totals.iter().map(|table| format!("{{ {table} }},\n")));
        fs::write(
            self.0.path().join("totals"),
            format!("round = '{}'\ntotals = [\n{tables}]", self.1),
        )
        .unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_parmix"));
        let run = command.current_dir(&self.0).args(args.split(' ')).output().unwrap();
        (run.status.code().unwrap(), String::from_utf8([run.stdout, run.stderr].concat()).unwrap())
    }

    fn report(&self) -> Option<String> {
        fs::read_to_string(self.0.path().join("report.html")).ok()
    }
}

const PAPER: &str =
    r#"from = "paper", question = "Choose one", ballots = 2, votes = { "Option 1" = 2 }"#;

#[track_caller]
fn assert_says(text: &str, phrases: &[&str]) {
    for phrase in phrases {
        assert!(text.contains(phrase), "{phrase:?} is not in:\n{text}");
    }
}

/// Each draws the lot by itself. With two lots, a tie would give the report other winners than the pages.
#[test]
fn the_command_line_counts_transferable_votes_with_the_same_lot_as_the_pages() {
    let (_, said) = Desk::with_record(&MEETING).run("verify record --json", &[]);
    let counts =
        parmix_stv::count_all(&MEETING.round().manifest().form, &MEETING.result()).unwrap();
    assert!(!counts.is_empty());
    assert_eq!(said.parse::<Value>().unwrap()["winners"], json!(counts));
}

#[test]
fn the_result_opens_with_the_outcomes_and_says_that_paper_is_missing() {
    let desk = Desk::with_record(&MEETING);
    for command in ["result record", "verify record"] {
        let (code, words) = desk.run(command, &[]);
        assert_eq!(code, 0, "{words}");
        assert_says(
            &words,
            &[
                "Outcomes\n  Choose one  Carried, without the paper ballots.",
                "Region 0: Choose any  Elected: Option 3. Tied for 1 seat: Option 0; Option 1; Option 2.",
                "Region 1: Choose any  No outcome.",
                "It needed 6 to take part, and 4 did.",
                "Region 0 + Region 1.  Option 0: 3; Option 1: 1;",
                "having reached the quota of",
                "In local questions the least crowd is 3, in Region 3.",
            ],
        );
    }
    let (_, csv) = desk.run("result record --csv", &[]);
    assert_says(&csv, &[",all,\r\n", ",region,\"Region 0 + Region 1\"", ",local,\"Region 3\""]);
}

#[test]
fn totals_may_spell_a_name_otherwise_but_not_give_it_twice() {
    let desk = Desk::with_record(&MEETING);
    let run = |totals: &str| desk.run("result record --add totals", &[totals]);
    assert_eq!(run(&PAPER.replace("Option 1", "option\u{a0}1 ")), run(PAPER));
    assert_eq!(run(PAPER).0, 0);
    let twice = PAPER.replace("= 2 }", "= 1, \"option 1\" = 1 }");
    assert_says(&run(&twice).1, &["twice, in two spellings"]);
}

#[test]
fn added_totals_change_an_outcome_and_the_online_count_stands_beside_them() {
    let desk = Desk::with_record(&MEETING);
    let local = r#"from = "paper", constituency = "Region 3", question = "Choose any", ballots = 2, blank = 1, spoiled = 1"#;
    let ranked = r#"from = "meeting", question = "Rank three", ballots = 3, rankings = [{ order = ["Option 4", "Option 1"], ballots = 3 }]"#;
    let totals = [PAPER, local, ranked];
    let (_, words) = desk.run("result record --add totals", &totals);
    assert_says(
        &words,
        &["Choose one  Lost.", "By the online ballots alone: Carried.", "does NOT prove"],
    );

    let json: Value = desk.run("result record --add totals --json", &totals).1.parse().unwrap();
    let findings =
        |at: usize| ["online", "total"].map(|it| json["questions"][at][it]["finding"].clone());
    assert_eq!(findings(0), [json!("carried"), json!("lost")]);
    assert_eq!(
        findings(5),
        [json!("inquorate"), json!("elected")],
        "paper counts towards a quorum"
    );
    assert_eq!(json["questions"][2]["total"]["transfers"]["winners"][0], 4);
    assert_eq!(json["result"]["declarations"][0]["finding"], "carried");

    let (code, said) = desk.run("report record --add totals", &totals);
    assert_eq!(code, 0, "{said}");
    assert_says(
        &desk.report().unwrap(),
        &[
            "The &lt;annual&gt; meeting",
            "The record does not prove those.",
            "By the online ballots alone: Carried",
            "Online, verified",
            "Paper, not proved",
            "never decrypted",
            &format!("parmix verify record --round {}", MEETING.round().id()),
        ],
    );
}

#[test]
fn the_count_sheet_and_the_ranked_ballots_have_the_paper_ballots_or_say_that_they_do_not() {
    let desk = Desk::with_record(&MEETING);
    assert_says(&desk.run("result record --count-sheet", &[]).1, &["WITHOUT THE PAPER BALLOTS"]);
    assert_says(&desk.run("result record --blt 3", &[]).1, &["Warning: this leaves out"]);

    let paper = r#"from = "paper", question = "Rank three", ballots = 2, rankings = [{ order = ["Option 4"], ballots = 2 }]"#;
    let (code, sheet) = desk.run("result record --count-sheet --add totals", &[paper]);
    assert!(code == 0 && !sheet.contains("PAPER") && !sheet.contains("Warning"), "{sheet}");
    let ballots = |blt: String| {
        let piles = blt.lines().skip(1).take_while(|line| *line != "0");
        piles.map(|pile| pile.split(' ').next().unwrap().parse::<u32>().unwrap()).sum::<u32>()
    };
    let (code, with_paper) = desk.run("result record --blt 3 --add totals", &[paper]);
    assert!(code == 0 && !with_paper.contains("Warning"), "{with_paper}");
    assert_eq!(ballots(with_paper), ballots(desk.run("result record --blt 3", &[]).1) + 2);
}

#[test]
fn totals_that_the_record_rules_out_are_refused() {
    let desk = Desk::with_record(&MEETING);
    let blank = |from, more: &str, ballots| {
        let title = if more.is_empty() { "Choose one" } else { "Choose any" };
        format!(
            "from = \"{from}\", question = {title:?}, ballots = {ballots}, blank = {ballots}{more}"
        )
    };
    let region = |number| format!(", constituency = \"Region {number}\"");
    let (paper, meeting) = (
        |more: &str, ballots| blank("paper", more, ballots),
        |ballots| blank("meeting", "", ballots),
    );
    let cases: [(&[&str], &str); 11] = [
        (&[&PAPER.replace("\"Choose one\"", "1")], "give the question's title"),
        (&[&PAPER.replace("Choose one", "Choose any")], "needs its constituency too"),
        (&[&paper("", 3)], "3 paper ballots, and 2 members marked"),
        (&[&paper(&region(0), 1)], "1 paper ballots, and 0 members marked"),
        (&[&meeting(4)], "4 ballots, and 3 members had not voted"),
        (&[PAPER, &meeting(2)], "2 ballots, and 1 member had not voted"),
        (&[&paper(&region(1), 0)], "was aborted"),
        (&[&paper("", 1), &paper("", 1)], "already"),
        (&[&PAPER.replace("= 2 }", "= 9 }")], "cannot give these 9 votes"),
        (
            &[&PAPER.replace("Choose one", "choose up to  four").replace("= 2 }", "= 3 }")],
            "cannot give these 3 votes",
        ),
        (&[&PAPER.replace("Option 1", "Yes")], "exactly one of the options"),
    ];
    for (totals, why) in cases {
        let (code, words) = desk.run("result record --add totals", totals);
        assert!(code == 1 && words.contains(why), "{totals:?}: {words}");
    }
    assert_eq!(desk.run("result record --add totals", &[PAPER, &meeting(1)]).0, 0);
}

#[test]
fn a_wrong_record_gets_no_report_and_an_aborted_round_gets_one_with_no_outcome() {
    let mut play = Play::new(Plan::SMALL);
    let lie = play.mix_until(4).shuffle(1, 4, 6).marked();
    let wrong = Desk::with_record(play.accept(&lie).finish());
    assert_eq!((wrong.run("report record", &[]).0, wrong.report()), (3, None));

    let aborted = Desk::with_record(Play::new(Plan::MEETING).open().abort(0..3));
    assert_eq!(aborted.run("report record", &[]).0, 0);
    let report = aborted.report().unwrap();
    assert!(report.contains("The round was aborted") && !report.contains("Outcomes"));
}

#[test]
fn the_report_tells_of_an_extension_a_remix_and_a_liar() {
    let mut play = Play::new(Plan::SMALL);
    let extension = play.parties.extension(0..4, TIMES.cutoff_ms + 60_000);
    play.open().extend(extension).mix_until(1);
    let desk = Desk::with_record(play.convict(&play.shuffle(0, 1, 6).marked()).remix(0).finish());
    assert_eq!(desk.run("report record", &[]).0, 0);
    assert_says(
        &desk.report().unwrap(),
        &[
            "Close, as extended",
            "Cutoff, as extended",
            "by Body 0, Body 1, Body 2, Body 3.",
            "Ballots were mixed again",
            "Caught cheating: <bdi>Body 6",
        ],
    );
}

#[test]
fn result_and_verify_tell_of_a_remix() {
    for is_remixed in [false, true] {
        let mut play = Play::new(Plan::SMALL);
        play.mix_until(1);
        if is_remixed {
            play.remix(0);
        }
        let desk = Desk::with_record(play.finish());
        for command in ["result record", "verify record"] {
            let (code, words) = desk.run(command, &[]);
            let tells = words.contains("Ballots were mixed again");
            assert_eq!((code, tells), (0, is_remixed), "{words}");
        }
    }
}

#[test]
fn whoever_adds_a_few_paper_ballots_is_told_that_they_are_not_secret() {
    let desk = Desk::with_record(&MEETING);
    assert!(desk.run("result record --add totals", &[PAPER]).1.contains("NOT secret"));
    assert!(!desk.run("result record", &[]).1.contains("NOT secret"));
    for (command, is_exposed) in [("report record --add totals", true), ("report record", false)] {
        let said = desk.run(command, &[PAPER]).1;
        let warnings = [said.contains("NOT secret"), desk.report().unwrap().contains("not secret")];
        assert_eq!(warnings, [is_exposed; 2], "{said}");
    }
}
