//! The organiser's list of members, and the hosts of the pages. No node needs to run.

#![allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is a test")]

#[path = "support/counts.rs"]
mod counts;
#[path = "organiser/library.rs"]
mod library;
#[path = "organiser/lists.rs"]
mod lists;

use std::{
    collections::BTreeMap,
    fs,
    io::{Seek, Write},
    process::Command,
};

use parmix_client::Credential;
use serde_json::{Value, json};
use tempfile::TempDir;

const LIST: &str = "id,name\n7,Dara\n3,Ada\n12,Chen\n5,Bo\n";
const PLAN: &str = r#"
title = "Vote"
federation = "federation"
open = "in 1h"
cutoff = "in 2h"
fewest_ballots = 1
comment_bytes = 20
ballot_page = "https://vote.example"
checker_page = "https://check.example"
"#;
const INVITE: &str = "invite --unapproved";

struct Desk(TempDir);

impl Desk {
    /// Goes as far as the manifest, for a round with one server, on `north.example`.
    fn with_manifest() -> Self {
        let desk = Self::with_server_at("https://north.example");
        desk.propose(PLAN).unwrap();
        desk
    }

    fn with_server_at(url: &str) -> Self {
        let desk = Self(TempDir::new().unwrap());
        desk.write("members.csv", LIST);
        desk.run(&format!("init north --name North --host peer.example --url {url}")).unwrap();
        let federation = toml::toml! { name = "A" tolerate = 0 servers = ["north/public.json"] };
        desk.write("federation.toml", &federation.to_string());
        desk.run("federation federation.toml").unwrap();
        desk
    }

    /// What a command printed, or its complaint. Every question gets a yes.
    fn run(&self, command: &str) -> Result<String, String> {
        self.answer(command, "yes")
    }

    fn answer(&self, command: &str, answer: &str) -> Result<String, String> {
        if command == "propose" {
            counts::state_counts(self.0.path());
        }
        let mut typed = tempfile::tempfile().unwrap();
        writeln!(typed, "{answer}").and_then(|()| typed.rewind()).unwrap();
        let mut parmix = Command::new(env!("CARGO_BIN_EXE_parmix"));
        let output =
            parmix.current_dir(&self.0).args(command.split(' ')).stdin(typed).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        // No node runs, so a proposal or a mark for paper ends with "try again later".
        let needs_nodes = command == "propose" || command.starts_with("issuer paper");
        let is_done = output.status.success() || (needs_nodes && output.status.code() == Some(4));
        if is_done { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn propose(&self, plan: &str) -> Result<String, String> {
        self.write("round.toml", plan);
        self.run("propose")
    }

    /// What `propose` shows of a plan, which is then not sent.
    fn preview(&self, plan: &str) -> Result<String, String> {
        self.write("round.toml", plan);
        self.answer("propose", "no")
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.0.path().join(file), text).unwrap();
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.path().join(file)).unwrap()
    }

    fn has(&self, file: &str) -> bool {
        self.0.path().join(file).exists()
    }

    /// Makes letters as if there had been none, so that the list is read again.
    fn invite_afresh(&self) -> Result<String, String> {
        _ = fs::remove_file(self.0.path().join("letters.for"));
        self.run(INVITE)
    }

    /// The columns that `parmix invite` adds to `list`, by each row's name.
    fn letters(&self, list: &str) -> Result<BTreeMap<String, Vec<String>>, String> {
        self.write("members.csv", list);
        self.run(INVITE)?;
        let letter = |row: &str| {
            let cells = Vec::from_iter(row.split(',').map(String::from));
            (cells[1].clone(), cells[cells.len() - 5..].to_vec())
        };
        Ok(self.read("letters/credentials.csv").lines().skip(1).map(letter).collect())
    }
}

#[test]
fn the_file_that_new_writes_lacks_only_the_count_and_the_turnout_and_is_never_overwritten() {
    let desk = Desk::with_server_at("https://north.example");
    desk.run("new .").unwrap();
    // Its dates are too far off for a one-time key.
    let mut plan = desk.read("round.toml").replace("#federation = \"../", "federation = \"");
    for (day, hours) in
        [("03-01 08", 2), ("03-08 20", 3), ("03-09 20", 5), ("03-12 18", 6), ("02-05 12", 1)]
    {
        plan = plan.replace(&format!("2030-{day}:00[Europe/Oslo]"), &format!("in {hours}h"));
    }
    plan = plan.replace("2030-12-31 23:59[Europe/Oslo]", "in 9 days");
    desk.write("round.toml", &plan);
    assert!(desk.run("propose --json").unwrap_err().contains("say how many members you have"));
    assert!(desk.preview(&plan).unwrap_err().contains("say how few members"));
    let plan = plan.replacen("#lowest_turnout", "lowest_turnout", 1);
    assert!(desk.preview(&plan).unwrap_err().contains("as in fewest_ballots"));

    // Every setting that it shows is one that exists, but these three need further files or columns.
    desk.write("members.csv", &regional_list(&[("North", 60), ("South", 9)]));
    desk.write("candidates.csv", "region,name\nSouth,A\nSouth,B\n");
    let mut all = String::new();
    for line in plan
        .lines()
        .filter(|it| !["#second", "#words", "#address"].iter().any(|name| it.starts_with(name)))
    {
        let is_setting = !line.starts_with("# ") && line != "#";
        all += if is_setting { line.trim_start_matches('#') } else { line };
        all.push('\n');
    }
    let shown = desk.preview(&all).unwrap();
    for part in [
        "nothing is decrypted before",
        "may void up to 50 codes",
        "Outcome: Carried if \"Yes\" gets more than half of the votes",
        "unless at least 10% of those entitled",
        "to elect 1, shown in random order",
    ] {
        assert!(shown.contains(part), "{part} is not in {shown}");
    }
    desk.run("new .").unwrap();
    assert_eq!(desk.read("round.toml"), all);
}

/// Members with ids from 0, in turn from each region that has some left.
fn regional_list(regions: &[(&str, usize)]) -> String {
    let (mut list, mut id) = ("id,name,region\n".to_owned(), 0);
    for place in 0..regions.iter().map(|region| region.1).max().unwrap() {
        for (region, _) in regions.iter().filter(|region| place < region.1) {
            list += &format!("{id},{region} {place},{region}\n");
            id += 1;
        }
    }
    list
}

const REGIONS: &str = r#"
constituency_column = "region"
lowest_turnout = "50%"

[[question]]
title = "Who?"
options_from = "candidates.csv"
rank_up_to = 3
seats = 1
"#;

#[test]
fn each_constituency_reserves_seats_for_the_candidates_that_its_table_puts_in_a_category() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("members.csv", &regional_list(&[("South", 200), ("North", 200)]));
    let plan = PLAN.to_owned() + REGIONS + "reserved = [{ category = 'Youth', seats = 1 }]";
    let candidates = "region,name,category\nSouth,A,\nSouth,B,youth\nNorth,C,\nNorth,D,\n";
    desk.write("candidates.csv", &candidates.replace("youth", "yuoth"));
    assert!(desk.preview(&plan).unwrap_err().contains("line 3: no seats are reserved for"));
    desk.write("candidates.csv", candidates);
    let shown = desk.propose(&plan).unwrap();
    assert!(shown.contains(r#"At least 1 must go to "Youth" ("B")"#), "{shown}");
    assert_eq!(shown.matches("must go to").count(), 1);
}

#[test]
fn each_member_gets_a_slot_in_their_own_constituency_and_a_tiny_one_takes_an_explicit_setting() {
    let desk = Desk::with_server_at("https://north.example");
    let list = regional_list(&[("South", 200), ("Isles", 6), ("North", 100), ("Abroad", 2)]);
    desk.write("members.csv", &list);
    let candidates = "Region;name;description\nSouth;A;\nIsles;C;A nurse.\nSouth;B;\nIsles;D;\n";
    desk.write("candidates.csv", candidates);
    let plan = PLAN.replace("fewest_ballots = 1", "") + REGIONS;
    // Abroad is tiny too, but gets no count of its own.
    assert!(desk.preview(&plan).unwrap_err().contains("well in \"Isles\" (3 of 6). Look"));
    let by_region = desk.preview(&format!("results_by_constituency = true{plan}"));
    assert!(by_region.unwrap_err().contains("\"Abroad\" (1 of 2), \"Isles\""));

    let plan = plan + "[constituency.Isles]\nfewest_ballots = 4\nlate_members = 1\n";
    let plan = plan + "[constituency.North]\nlowest_turnout = '10%'\n";
    let shown = desk.propose(&plan).unwrap();
    assert!(shown.contains("may well be short: Isles (67%)."), "{shown}");
    assert!(shown.contains("under 100 in Isles (2), South (25)."), "{shown}");
    assert!(shown.contains("Isles\n  Local question 1 (rank up to 2, to elect 1)"), "{shown}");
    let manifest: Value = desk.read("manifest.json").parse().unwrap();
    let of_each = |field: &str| {
        let constituencies = manifest["form"]["constituencies"].as_array().unwrap();
        Value::from_iter(constituencies.iter().map(|it| it[field].clone()))
    };
    assert_eq!(of_each("name"), json!(["Abroad", "Isles", "North", "South"]));
    assert_eq!(of_each("min_inputs"), json!([1, 4, 5, 50]));
    assert_eq!(of_each("late_members"), json!([10, 1, 10, 10]));
    assert_eq!(
        (&manifest["min_inputs"], &manifest["form"]["comments"]),
        (&json!(57), &json!("apart"))
    );

    let moved = desk.letters(&list.replace("Isles 0,Isles", "Isles 0,North")).unwrap_err();
    assert!(moved.contains("line 3: this id is not on the roll in this constituency"), "{moved}");
    for (name, letter) in desk.letters(&list).unwrap() {
        let slots = [("Abroad", 0..2), ("Isles", 2..8), ("North", 8..108), ("South", 108..308)];
        let (_, own) = slots.into_iter().find(|(region, _)| name.starts_with(region)).unwrap();
        assert!(own.contains(&letter[2].parse().unwrap()), "{name} has slot {}", letter[2]);
    }
    assert!(desk.read("letters/letters-00001.html").contains("constituency is <b>Isles"));
}

#[test]
fn fewest_ballots_in_many_small_constituencies_cannot_abort_a_round_that_has_its_turnout() {
    let desk = Desk::with_server_at("https://north.example");
    let names = Vec::from_iter((0..20).map(|number| format!("Branch {number}")));
    desk.write("members.csv", &regional_list(&Vec::from_iter(names.iter().map(|it| (&**it, 40)))));
    desk.write("candidates.csv", "region,name\nBranch 0,A\nBranch 0,B\n");
    let plan = PLAN.replace("fewest_ballots = 1", "fewest_ballots = 50") + REGIONS;

    // Each branch casts 20 ballots, and if 25 were assumed known in each, the 400 would hide nobody.
    let by_region = format!("results_by_constituency = true{plan}");
    let refusal = desk.preview(&by_region).unwrap_err();
    assert!(refusal.contains("with 400 ballots, the whole round would abort"), "{refusal}");
    let unstated = desk.preview(&by_region.replace("lowest_turnout = \"50%\"", "")).unwrap();
    assert!(unstated.contains("whole round aborts even if 66% take part"), "{unstated}");
    let cost = "if even one is short, the largest constituencies lose their own results";
    assert!(unstated.contains(cost), "{unstated}");

    // The setting is for those that are counted apart. The others hide among everybody.
    let shown = desk.propose(&plan).unwrap();
    assert!(!shown.contains("whole round aborts") && !shown.contains(cost), "{shown}");
    let manifest: Value = desk.read("manifest.json").parse().unwrap();
    let least = |at: usize| &manifest["form"]["constituencies"][at]["min_inputs"];
    assert_eq!([least(0), least(1), &manifest["min_inputs"]], [50, 10, 200]);
}

#[test]
fn two_hundred_constituencies_add_little_to_the_ballot_page() {
    let weight = |count: usize| {
        let desk = Desk::with_server_at("https://north.example");
        let names = Vec::from_iter((0..count).map(|number| format!("Branch {number}")));
        let regions = Vec::from_iter(names.iter().map(|name| (name.as_str(), 2)));
        desk.write("members.csv", &regional_list(&regions));
        let mut candidates = "region,name\n".to_owned();
        for (number, name) in (0u64..).zip(names.iter().cycle().take(4 * count)) {
            // As little alike as real names are.
            candidates +=
                &format!("{name},{:x}\n", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16);
        }
        desk.write("candidates.csv", &candidates);
        desk.propose(&format!("{PLAN}printed_letters = false{REGIONS}")).unwrap();
        desk.run(INVITE).unwrap();
        fs::metadata(desk.0.path().join("pages/ballot.html.gz")).unwrap().len()
    };
    let added = weight(200) - weight(1);
    assert!(added < 10_000, "{added} bytes");
}

#[test]
fn slips_in_the_names_of_constituencies_are_refused() {
    let desk = Desk::with_server_at("https://north.example");
    let (list, candidates) =
        (regional_list(&[("North", 3), ("South", 3)]), "region,name\nSouth,A\nSouth,B\n");
    let plan = format!("{PLAN}{REGIONS}");
    for (list, candidates, plan, why) in [
        (
            list.replace("1,North", "1,north"),
            candidates.into(),
            plan.clone(),
            "line 4: \"north\" is spelled",
        ),
        (
            list.replace("1,North", "1, "),
            candidates.into(),
            plan.clone(),
            "line 4: its region is empty",
        ),
        (
            list.clone(),
            format!("{candidates}Nort,C\n"),
            plan.clone(),
            "line 4: no member has \"Nort\"",
        ),
        (
            list.clone(),
            format!("{candidates}North,C\n"),
            plan.clone(),
            "no more candidates than seats",
        ),
        (
            list.clone(),
            candidates.into(),
            format!("{plan}[constituency.East]"),
            "no member has \"East\"",
        ),
    ] {
        desk.write("members.csv", &list);
        desk.write("candidates.csv", &candidates);
        let complaint = desk.preview(&plan).unwrap_err();
        assert!(complaint.contains(why), "{complaint}");
    }
}

#[test]
fn titles_that_could_not_be_told_apart_are_refused() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("members.csv", &regional_list(&[("North", 3), ("South", 3)]));
    let titled = |north, south| {
        format!(
            "[constituency.North]\ntitle = {north:?}\n[constituency.South]\ntitle = {south:?}\n"
        )
    };
    for (candidates, more, why) in [
        ("South,Jan Berg\nSouth,jan  berg\n", String::new(), "two options are called"),
        ("South,A\nSouth,\"B\nSouth,C\nSouth,\"D\n", String::new(), "begins with a quote"),
        ("South,A\nSouth,B\n", titled("Newport", "Newport"), "two constituencies have the title"),
        ("South,A\nSouth,B\n", titled("South", "Coast"), "another constituency's name"),
    ] {
        desk.write("candidates.csv", &format!("region,name\n{candidates}"));
        let complaint = desk.preview(&format!("{PLAN}{REGIONS}{more}")).unwrap_err();
        assert!(complaint.contains(why), "{complaint}");
    }
}

#[test]
fn a_constituencys_settings_hold_with_a_space_after_its_name() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("members.csv", &regional_list(&[("North", 3), ("South ", 3)]));
    desk.write("candidates.csv", "region,name\nSouth,A\nSouth,B\n");
    let plan = format!("{PLAN}{REGIONS}[constituency.\"South \"]\ntitle = \"The coast\"\n");
    assert!(desk.preview(&plan).unwrap().contains("The coast"));
    let complaint = desk.preview(&format!("{plan}[constituency.South]")).unwrap_err();
    assert!(complaint.contains("two tables of settings"), "{complaint}");
}

/// The second issuer gets the manifest from the first, who may have moved a member to another constituency in it.
#[test]
fn an_issuer_sends_no_letters_if_the_manifest_has_moved_a_border() {
    let desk = Desk::with_server_at("https://north.example");
    let list = regional_list(&[("North", 3), ("South", 5)]);
    desk.write("members.csv", &list);
    desk.propose(&format!("{PLAN}constituency_column = 'region'")).unwrap();
    let id = || {
        parmix_protocol::register::Register::parse(desk.read("register.json").as_bytes())
            .unwrap()
            .id()
            .to_string()
    };
    let old = id();
    for file in ["register.json", "manifest.json"] {
        let text = desk.read(file).replace("\"members\": 3", "\"members\": 4").replace(&old, &id());
        desk.write(file, &text.replace("\"members\": 5", "\"members\": 4"));
    }
    assert!(desk.letters(&list).unwrap_err().contains("other issuers, members or constituencies"));
}

#[test]
fn proposing_again_makes_a_new_round_only_after_a_change_and_a_yes() {
    let desk = Desk::with_server_at("https://north.example");
    desk.preview(PLAN).unwrap();
    assert!(!desk.has("manifest.json"));
    desk.propose(PLAN).unwrap();
    let first = desk.read("manifest.json");
    desk.write("members.csv", &LIST.replace("Dara", "Dara D."));
    assert!(desk.propose(&format!("# A note.{PLAN}")).unwrap().contains("unchanged"));

    let corrected = PLAN.replace("Vote", "Poll");
    assert!(desk.preview(&corrected).unwrap().contains("This replaces round"));
    assert_eq!(desk.read("manifest.json"), first);
    assert!(desk.run(INVITE).unwrap_err().contains("changed since you proposed"));

    desk.write("members.csv", &LIST.replace("12,Chen", "13,Eve"));
    assert!(desk.preview(PLAN).unwrap().contains("This replaces round"));
    assert!(desk.run(INVITE).unwrap_err().contains("changed since you proposed"));
    desk.write("members.csv", LIST);
    assert!(desk.propose(PLAN).unwrap().contains("unchanged"));

    desk.propose(&corrected).unwrap();
    assert!(desk.read("manifest.json").contains("Poll"));
    desk.letters(LIST).unwrap();
}

#[test]
fn commands_that_were_cut_short_go_on_with_the_same_codes() {
    let desk = Desk::with_manifest();
    let remove = |file| fs::remove_file(desk.0.path().join(file)).unwrap();
    remove("roll.json");
    remove("roll.bin");
    let secret = fs::File::options().write(true).open(desk.0.path().join("issuer.secret"));
    secret.unwrap().set_len(70).unwrap();
    assert!(desk.run("propose").unwrap().contains("unchanged"));

    assert!(desk.run("forget").unwrap_err().contains("no letters to forget yet"));
    let letters = desk.letters(LIST).unwrap();
    remove("letters/letters-00001.html");
    desk.write("letters/.unfinished-1", "a secret");
    assert_eq!(desk.letters(LIST).unwrap(), letters);
    assert!(desk.has("letters/letters-00001.html") && !desk.has("letters/.unfinished-1"));
}

#[test]
fn the_letters_secret_outlasts_an_invite_that_could_not_note_its_beginning() {
    let desk = Desk::with_manifest();
    let marker = desk.0.path().join(parmix_office::issuer::letters::UNFINISHED_INVITE);
    // No file can be made where this folder is.
    fs::create_dir(&marker).unwrap();
    desk.run(INVITE).unwrap_err();
    fs::remove_dir(&marker).unwrap();
    assert!(desk.run("forget").unwrap_err().contains("no letters to forget yet"));
    assert_eq!(desk.letters(LIST).unwrap().len(), 4);
}

#[test]
fn the_help_of_submit_asks_for_what_a_code_needs() {
    let desk = Desk::with_manifest();
    let refusal = desk.run("submit 0000 --url http://127.0.0.1:1 --answer Yes").unwrap_err();
    assert!(refusal.contains("a code needs --manifest;"), "{refusal}");
    assert!(desk.run("submit --help").unwrap().contains("A code needs --manifest\n"));
}

#[test]
fn the_letters_secret_outlasts_an_invite_that_failed() {
    let desk = Desk::with_manifest();
    // No folder can be made where this file is.
    desk.write("letters", "");
    desk.run(INVITE).unwrap_err();
    fs::remove_file(desk.0.path().join("letters")).unwrap();
    assert!(
        desk.run("forget").unwrap_err().contains("did not finish") && desk.has("letters.secret")
    );
    assert_eq!(desk.letters(LIST).unwrap().len(), 4);
    assert!(!desk.has(parmix_office::issuer::letters::UNFINISHED_INVITE));
}

#[test]
fn a_member_gets_the_same_link_however_the_list_is_sorted() {
    let desk = Desk::with_manifest();
    let letters = desk.letters(LIST).unwrap();
    fs::remove_file(desk.0.path().join("letters.for")).unwrap();
    assert_eq!(desk.letters("id,name\n3,Ada\n5,Bo\n12,Chen\n7,Dara\n").unwrap(), letters);

    let mut numbers = vec![];
    for letter in letters.values() {
        assert!(letter[0].starts_with("https://vote.example/#"));
        assert_eq!(letter[0].parse::<Credential>().unwrap().member().to_string(), letter[2]);
        assert_eq!(letter[3..], ["https://check.example/", "https://check.example/audit.html"]);
        numbers.push(letter[2].as_str());
    }
    numbers.sort_unstable();
    assert_eq!(numbers, ["0", "1", "2", "3"]);
}

#[test]
fn a_list_whose_members_changed_since_the_roll_gets_no_links() {
    let desk = Desk::with_manifest();
    let swapped = desk.letters(&LIST.replace("12,Chen", "13,Eve")).unwrap_err();
    assert!(swapped.contains("line 4: this id is not on the roll"), "{swapped}");
    let shorter = desk.letters(&LIST.replace("12,Chen\n", "")).unwrap_err();
    assert!(shorter.contains("lacks 1 of the roll's 4 members"), "{shorter}");
    let doubled = desk.letters(&LIST.replace("12,Chen", "3,Ada")).unwrap_err();
    assert!(doubled.contains("line 4: it has the same id as line 3"), "{doubled}");
}

#[test]
fn repeated_empty_and_short_rows_get_no_vote_and_are_named_by_line() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("round.toml", PLAN);
    let files = || fs::read_dir(&desk.0).unwrap().count();
    let files_before = files();
    let start = "\u{feff}Email,name\nada@a.example,\"Ada\nA.\"\n\n,\n";
    for (row, why) in [
        (",Bo", "line 6: its email is empty"),
        (" ADA@a.example,Ada", "line 6: it has the same email as line 2"),
        ("bo@a.example", "line 6: it has 1 cells, under 2 headings"),
    ] {
        for line_end in ["\n", "\r\n", "\r"] {
            desk.write("members.csv", &format!("{start}{row}\n").replace('\n', line_end));
            let complaint =
                desk.propose(&format!("{PLAN}id_column = 'email'\nmember_count = 2")).unwrap_err();
            assert!(complaint.contains(why) && complaint.lines().count() == 2, "{complaint}");
        }
    }
    assert!(desk.propose(PLAN).unwrap_err().contains("as id_column"));
    assert_eq!(files(), files_before, "something was written");
}

#[test]
fn a_list_that_would_give_someone_two_votes_or_none_is_refused() {
    let desk = Desk::with_server_at("https://north.example");
    let cases: [(&[u8], &str); 16] = [
        (
            b"id,name\n1,\"Ann Lee\n2,Bo\n3,Bob Bud\"\n4,Dara\n",
            "line 2: a quoted cell holds what looks like",
        ),
        (b"id,name,town\n1,Ann,\"\r\n2,Bo,\"\r\n", "line 2: a quoted cell holds what looks like"),
        (b"id,name\n1,Ada\nMember no,name\n2,Bo\n", "line 3: it repeats the headings"),
        ("id\nA 1\nA\u{a0}1\n".as_bytes(), "line 3: it has the same id as line 2"),
        (b"id\n3\n \"3\"\n", "line 3: its id has several lines, a quote"),
        (b"id,name\r1,Ada\r2,Bo\r1,Ada\r", "line 4: it has the same id as line 2"),
        ("id\njos\u{e9}\njose\u{301}\n".as_bytes(), "line 3: it has the same id as line 2"),
        ("id\n17\n1\u{200b}7\n".as_bytes(), "line 3: it has the same id as line 2"),
        (b"id,name\n1,Ada\nID,Name\n2,Bo\n", "line 3: it repeats the headings"),
        (b"id,name\n1,Ada\nname,id\nBo,2\n", "line 3: it repeats the headings"),
        ("id,name\n1,Ada\n\u{feff}\"id\",\"name\"\n".as_bytes(), "line 3: it repeats the headings"),
        (b"id,name\n1,\"Ada\n2,Bo\n3,\"Chen\n4,Dara\n", "line 2: a cell begins with a quote"),
        (b"id,name\r1,Ada\r2,\"Bo\r3,Chen\r", "line 3: a cell begins with a quote"),
        (b"id\n\"1\n2\n3\"\n4\n", "line 2: its id has several lines"),
        (b"id,name\n1,Ada\n2,Bj\xf8rn\n", "line 3: it cannot be read"),
        (b"id,n\xe5me\n1,Ada\n", "line 1: it cannot be read"),
    ];
    for (list, why) in cases {
        fs::write(desk.0.path().join("members.csv"), list).unwrap();
        let complaint = desk.preview(PLAN).unwrap_err();
        assert!(complaint.contains(why), "{why} is not in {complaint}");
    }

    desk.write("members.csv", "id,Member\n1,member\nbo@a.example,Member\n");
    desk.preview(PLAN).unwrap();
    let quoted =
        "\u{feff}\"id\",name\n1,\"Ada \"\"A\"\"\"\n2,Bo \"B\" Berg\n3,\"\"\n4,\"Dara,\nD.\"";
    desk.write("members.csv", quoted);
    desk.propose(PLAN).unwrap();
    assert_eq!(desk.read("manifest.json").parse::<Value>().unwrap()["members"], 4);
}

#[test]
fn lists_of_one_column_that_are_joined_without_a_line_end_are_refused() {
    let desk = Desk::with_server_at("https://north.example");
    for second in ["id\n3\n", "ID\r\n3", "\u{feff}id\n3\n", "\"id\"\n3\n"] {
        desk.write("members.csv", &format!("id\n1\n2{second}"));
        let complaint = desk.preview(&format!("{PLAN}member_count = 2")).unwrap_err();
        assert!(complaint.contains("line 3: "), "{second}");
    }
    desk.write("members.csv", "id,name\nastrid,\ndavid,\n");
    desk.preview(PLAN).unwrap();
}

#[test]
fn a_members_name_can_run_neither_in_a_spreadsheet_nor_in_the_letters() {
    let desk = Desk::with_manifest();
    let list =
        LIST.replace("Bo", "<script>").replace("Ada", "+47 (0) 22-33").replace("Chen", "=C3");
    let letters = desk.letters(&list).unwrap();
    assert!(letters.contains_key("'=C3") && letters.contains_key("+47 (0) 22-33"));
    assert!(desk.read("letters/letters-00001.html").contains("<address>=C3"));
    assert!(desk.read("letters/letters-00001.html").contains("&lt;script&gt;"));
}

#[test]
fn a_list_with_semicolons_is_read_and_the_mail_merge_file_keeps_them() {
    let desk = Desk::with_manifest();
    let list =
        "\u{feff}id;\"name, as printed\";name\r\n7;;Dara\r\n3;;Ada\r\n12;;Chen\r\n5;;Berg, Bo\r\n";
    desk.write("members.csv", &list.replace(", Bo", ",=C3"));
    desk.run(INVITE).unwrap();
    assert!(desk.read("letters/credentials.csv").contains("5;;Berg,'=C3;"));

    desk.write("members.csv", list);
    desk.invite_afresh().unwrap();
    assert!(desk.read("letters/credentials.csv").contains("5;;Berg, Bo;https://vote.example/#"));
    assert!(desk.read("letters/letters-00001.html").contains("<address>Berg, Bo"));
}

/// Only a code's check digits depend on the round, and anyone can compute those.
#[test]
fn what_version_0_3_0_did_to_a_roll_is_not_undone() {
    let desk = Desk::with_manifest();
    fs::write(
        desk.0.path().join("issuer.secret"),
        include_bytes!("fixtures/issuer-0.3.0/issuer.secret"),
    )
    .unwrap();
    assert!(desk.propose(PLAN).unwrap_err().contains("a correction would undo that"));
}

#[test]
fn a_roll_gives_letters_for_one_register_only() {
    let desk = Desk::with_manifest();
    let first = ["register.json", "manifest.json"].map(|file| (file, desk.read(file)));
    let plan = format!("{PLAN}reissues = 7");
    desk.propose(&plan).unwrap();
    let letters = desk.letters(LIST).unwrap();
    desk.propose(&plan.replace("Vote", "Poll")).unwrap();
    assert_eq!(desk.letters(LIST).unwrap(), letters);
    assert!(desk.propose(PLAN).unwrap_err().contains("which fixes late_members"));
    assert!(
        desk.propose(&plan.replace("in 1h", "in 1m"))
            .unwrap_err()
            .contains("which fixes its beginning")
    );

    first.iter().for_each(|(file, text)| desk.write(file, text));
    assert!(desk.run(INVITE).unwrap_err().contains("has given letters for another register"));

    desk.run("forget --everything").unwrap();
    assert!(desk.propose(&plan).unwrap_err().contains("which fixes late_members"));
    assert!(!desk.has("letters.secret") && !desk.has("issuer.secret"));
}

#[test]
fn a_setting_that_the_letters_have_fixed_is_refused() {
    let desk = Desk::with_server_at("https://north.example");
    let day = jiff::Zoned::now().date() + jiff::Span::new().days(50);
    let plan = |hour| format!("{PLAN}member_count = 4\nterm_ends = '{day} {hour}:00+00:00'");
    desk.propose(&plan(10)).unwrap();
    assert!(desk.propose(&plan(11)).unwrap().contains("It takes a new register"));
    desk.letters(LIST).unwrap();
    assert!(desk.propose(&plan(12)).unwrap_err().contains("which fixes term_ends"));
    let recounted = plan(11).replace("= 4", "= 5");
    assert!(desk.propose(&recounted).unwrap_err().contains("member_count is not"));
    // A folder of 0.5.0 has no count.
    assert!(desk.propose(&plan(11).replace("member_count = 4", "")).unwrap().contains("unchanged"));
}

#[test]
fn a_later_vote_refuses_every_setting_that_it_cannot_obey() {
    let (first, later) = (Desk::with_manifest(), Desk(TempDir::new().unwrap()));
    first.letters(LIST).unwrap();
    let federation = format!("{:?}", first.0.path().join("federation"));
    let plan = PLAN.replace("\"federation\"", &federation).replace("in 2h", "in 4h");
    let plan = format!("register = {:?}{}", first.0.path(), plan.replace("in 1h", "in 3h"));
    for setting in [
        "members = 'members.csv'",
        "members = 3",
        "member_count = 3",
        "id_column = 'name'",
        "email_column = 'mail'",
        "address_columns = ['name']",
        "issuer = 'Another'",
        "second_issuer = 'Another'",
        "printed_letters = false",
        "term_ends = 'in 9 days'",
    ] {
        let complaint = later.preview(&format!("{plan}{setting}")).unwrap_err();
        let name = setting.split(' ').next().unwrap();
        assert!(complaint.contains(&format!("cannot obey {name};")), "{complaint}");
    }
    let moved = later.preview(&plan.replace("vote.example", "new.example")).unwrap_err();
    assert!(moved.contains("cannot obey another ballot_page"), "{moved}");
    later.write("members.csv", &LIST.replace("5,Bo\n", ""));
    assert!(later.preview(&plan).unwrap_err().contains("cannot obey members.csv here"));
    later.write("members.csv", LIST);
    later.preview(&format!("{plan}member_count = 4")).unwrap();
}

#[test]
fn two_questions_cannot_share_a_name() {
    let question = "[[question]]\ntitle = 'Agreed?'\noptions = ['A', 'B']\n";
    let plan = format!("{PLAN}{question}{}", question.replace("Agreed", "agreed"));
    let complaint = Desk::with_server_at("https://north.example").preview(&plan).unwrap_err();
    assert!(complaint.contains("two questions are called"), "{complaint}");
}

#[test]
fn a_copy_of_a_folder_neither_repeats_its_codes_nor_adds_a_second_round() {
    let desk = Desk::with_manifest();
    let copy = Desk(TempDir::new().unwrap());
    for file in ["members.csv", "issuer.secret", "letters.secret", "pseudonyms.secret"] {
        fs::copy(desk.0.path().join(file), copy.0.path().join(file)).unwrap();
    }
    let federation = format!("{:?}", desk.0.path().join("federation"));
    let plan = PLAN.replace("\"federation\"", &federation);
    assert!(copy.propose(&plan).unwrap().contains("This replaces round"));

    assert!(desk.letters(LIST).unwrap_err().contains("replaces this one"));
    copy.letters(LIST).unwrap();
    assert!(desk.letters(LIST).unwrap_err().contains("replaces this one"));
    assert!(desk.preview(&PLAN.replace("Vote", "Poll")).unwrap().contains("they stop working"));
    assert!(!desk.has("letters"));
}

/// While the federation's folder is from a backup, a copy can propose a round that replaces none.
#[test]
fn secrets_that_have_given_letters_give_none_from_another_folder() {
    let desk = Desk::with_manifest();
    let copy = Desk(TempDir::new().unwrap());
    for file in ["members.csv", "issuer.secret", "letters.secret", "pseudonyms.secret"] {
        fs::copy(desk.0.path().join(file), copy.0.path().join(file)).unwrap();
    }
    desk.letters(LIST).unwrap();
    let federation = desk.0.path().join("federation");
    for proposal in fs::read_dir(federation.join("proposed")).unwrap() {
        fs::remove_file(proposal.unwrap().path()).unwrap();
    }
    let plan = PLAN.replace("\"federation\"", &format!("{federation:?}"));
    assert!(!copy.propose(&plan).unwrap().contains("This replaces round"));
    // This gives the federation's folder back what it has lost.
    assert!(desk.propose(PLAN).unwrap().contains("This replaces round"));
    assert!(copy.letters(LIST).unwrap_err().contains("replaces this one"));
    assert!(!copy.has("letters"));
}

#[test]
fn links_lead_only_to_a_named_host_that_is_neither_a_node_nor_the_checker() {
    let desk = Desk::with_manifest();
    for (good, bad, why) in [
        ("vote.example", "north.example/vote/", "the node \"North\""),
        ("vote.example", "NORTH.example.:8443", "the node \"North\""),
        ("check.example", "peer.example", "the node \"North\""),
        ("check.example", "vote.example:444/check", "both pages are on one host"),
        ("https://vote", "http://vote", "no HTTPS"),
    ] {
        let plan = PLAN.replace(good, bad);
        let when_proposing = desk.preview(&plan.replace("Vote", "Poll")).unwrap_err();
        desk.write("round.toml", &plan);
        for complaint in [when_proposing, desk.run(INVITE).unwrap_err()] {
            assert!(complaint.contains(why), "{complaint}");
        }
    }
    let other = Desk::with_manifest();
    other.run(INVITE).unwrap();
    let foreign = format!("pages --like {}/pages/pages.json", other.0.path().display());
    assert!(desk.run(&foreign).unwrap_err().contains("for another round"));
}

#[test]
fn a_min_inputs_that_is_tiny_for_the_roll_draws_a_warning() {
    let desk = Desk::with_manifest();
    let manifest = desk.read("manifest.json").replace("\"members\": 4", "\"members\": 2400000");
    let warns = |least: u32| {
        let least = format!("\"min_inputs\": {least}");
        desk.write("large.json", &manifest.replace("\"min_inputs\": 1", &least));
        desk.run("explain large.json").unwrap().contains("turnout is tiny")
    };
    assert_eq!([1000, 23_999, 24_000].map(warns), [true, true, false]);
}

#[test]
fn anyone_with_the_manifest_builds_the_same_pages_and_hashes() {
    let desk = Desk::with_manifest();
    desk.run(INVITE).unwrap();
    let listing: Value = desk.read("pages/pages.json").parse().unwrap();
    desk.write("elsewhere.json", &listing.to_string().replace(".example", ".elsewhere"));
    // The pages link to the audit page, so their hashes fix its address.
    assert!(desk.run("pages --like elsewhere.json --out again").is_err());
    desk.run("pages --like pages/pages.json --out again").unwrap();
    assert!(desk.read("again/ballot.html").contains(listing["audit"]["url"].as_str().unwrap()));
    for page in ["ballot", "checker", "audit"] {
        let file = format!("again/{page}.html");
        assert!(desk.read(&file).contains(listing["round"].as_str().unwrap()));
        let hash =
            Command::new("sha256sum").arg(desk.0.path().join(&file)).output().unwrap().stdout;
        assert_eq!(&hash[..64], listing[page]["sha256"].as_str().unwrap().as_bytes());
        let packed = desk.0.path().join(format!("pages/{page}.html.gz"));
        let unpacked = Command::new("gzip").arg("-dc").arg(packed).output().unwrap().stdout;
        assert!(unpacked == desk.read(&file).as_bytes());
    }
}

const TRANSLATED: &str = r#"
languages = ["nb", "en"]
help = "hjelp@example.org or https://north.example/help"

[[question]]
title = { en = "Who?", nb = "Hvem?" }
description.nb = "Les dette."
description.en = "Read this.\n\n  2  Nobody"
options = [
    { en = "Ada", nb = "Bo" },
    { title = { en = "Bo", nb = "A\u200bda" }, description = "[CV](javascript:alert(1))" },
]
rank_up_to = 2
seats = 1
"#;

#[test]
fn a_body_is_shown_every_language_side_by_side_with_nothing_hidden() {
    let desk = Desk::with_manifest();
    let long = "Far down. ".repeat(100) + "The end.";
    let plan = desk.read("round.toml") + &TRANSLATED.replace("Les dette.", &long);
    desk.propose(&plan).unwrap();
    let shown = desk.run("explain").unwrap();
    let expected = format!(
        "  Question 1 (rank up to 2, to elect 1)
    [nb] Hvem?
    [en] Who?
    | [nb] {long}
    | [en] Read this.
    | [en]\x20
    | [en] 2 Nobody
      1  [nb] Bo
         [en] Ada
      2  [nb] A<U+200B>da
         [en] Bo
         | [CV](javascript:alert(1))
"
    );
    assert!(shown.contains(&expected) && shown.contains("| hjelp@example.org"), "{shown}");
    assert!(shown.contains("Options 1 and 2 of question 1 are both called \"Bo\""), "{shown}");
    assert!(shown.contains("links to a node"), "{shown}");
    assert!(shown.contains("a link that will show as plain text"), "{shown}");

    for (good, bad, why) in [
        ("en = \"Who?\", ", "", "\"Hvem?\" is given in [\"nb\"]"),
        ("Who?", "\\u202eWho?", "can hide or reorder text"),
        ("seats = 1", "seats = 9", "fewer seats than options"),
    ] {
        let complaint = desk.preview(&plan.replace(good, bad)).unwrap_err();
        assert!(complaint.contains(why), "{complaint}");
    }
}

#[test]
fn a_language_without_the_pages_words_draws_a_warning_and_only_a_whole_translation_is_taken() {
    let desk = Desk::with_manifest();
    let shown = desk.propose(&format!("{PLAN}{TRANSLATED}")).unwrap();
    let with_words = |file| {
        desk.write("round.toml", &format!("words = [{file:?}]{PLAN}{TRANSLATED}"));
        desk.run(INVITE)
    };
    assert!(shown.contains("no buttons or warnings in nb") && !shown.contains("warnings in en"));

    let words = desk.run("pages --show-words").unwrap();
    for (file, good, bad, why) in [
        ("nb.json", "\"retry\": \"Try again\",", "", "it lacks \"retry\""),
        ("nb.json", "{cutoff}", "{frist}", "must keep each name in braces"),
        ("sv.json", "", "", "not among the round's languages"),
    ] {
        desk.write(file, &words.replace(good, bad));
        let complaint = with_words(file).unwrap_err();
        assert!(complaint.contains(why), "{complaint}");
    }
    // A file from release 0.5.0 has one wording, and none of the later strings.
    let mut old: serde_json::Map<_, _> = serde_json::from_str(&words).unwrap();
    old.retain(|name, _| !name.contains(':') && name != "next.over");
    desk.write("nb.json", &serde_json::to_string(&old).unwrap());
    with_words("nb.json").unwrap();
    desk.write("nb.json", &words.replace("Try again", "Prøv igjen"));
    with_words("nb.json").unwrap();

    // The listing is all that anyone else needs to check the pages.
    desk.run("pages --like pages/pages.json --out again").unwrap();
    assert!(desk.read("again/ballot.html") == desk.read("pages/ballot.html"));
    desk.write("false.json", &desk.read("pages/pages.json").replace("Prøv", "Ikke"));
    let complaint = desk.run("pages --like false.json --out other").unwrap_err();
    assert!(complaint.contains("is not the one that this version"), "{complaint}");
}

const GUIDE: &str = include_str!("../../../docs/organiser.md");

#[test]
fn the_guide_stays_short() {
    let words = GUIDE.split_whitespace().count();
    assert!(words <= 4400, "it has {words} words; take out as much as you add");
}

#[test]
fn the_guide_s_translated_round_is_valid() {
    let desk = Desk::with_manifest();
    let page = include_str!("../../../docs/languages.md");
    let example = page.split("```").find_map(|it| it.strip_prefix("toml file=translated.toml"));
    let mut plan: toml::Table = desk.read("round.toml").parse().unwrap();
    plan.extend(example.unwrap().parse::<toml::Table>().unwrap());
    let shown = desk.preview(&plan.to_string()).unwrap();
    assert!(shown.contains("[fr] Oui") && shown.contains("| [en] A porter."), "{shown}");
}

#[test]
fn every_command_that_the_guide_s_text_and_tables_name_exists() {
    let desk = Desk(TempDir::new().unwrap());
    let spans = GUIDE.split("```").step_by(2).flat_map(|text| text.split('`'));
    let commands = spans.filter_map(|it| it.strip_prefix("parmix "));
    let helped = commands.map(|command| desk.run(&format!("{command} --help")).unwrap());
    assert!(helped.count() > 10);
}

#[test]
fn auto_extend_is_explained_and_may_be_two_hours_at_most() {
    let desk = Desk::with_manifest();
    let plan = desk.read("round.toml");
    let manifest = |setting: &str| desk.propose(&format!("auto_extend = {setting:?}\n{plan}"));
    assert!(manifest("121 minutes").unwrap_err().contains("two hours at most"));
    assert!(manifest("30").unwrap_err().contains("not a length of time"));
    assert!(manifest("20m").unwrap().contains("By themselves"));
    assert!(desk.read("manifest.json").contains(r#""auto_extend_ms": 1200000"#));
}

#[test]
fn auto_extend_is_on_by_default_as_far_as_there_is_room_and_its_absence_draws_a_warning() {
    let desk = Desk::with_manifest();
    let plan = desk.read("round.toml");
    // The plan's cutoff is in two hours.
    let cases = [
        ("", 90),
        ("embargo_until = 'in 2h 20m'", 10),
        ("embargo_until = 'in 9h'", 90),
        ("latest_cutoff = 'in 2h 5m'", 5),
        ("latest_cutoff = 'in 2h'", 0),
        ("auto_extend = 'off'", 0),
    ];
    for (setting, minutes) in cases {
        desk.propose(&format!("{setting}\n{plan}")).unwrap();
        let manifest: serde_json::Value =
            serde_json::from_str(&desk.read("manifest.json")).unwrap();
        let auto_extend_ms = manifest["times"]["auto_extend_ms"].as_u64().unwrap_or(0);
        assert_eq!(auto_extend_ms, minutes * 60_000, "{setting}");
        let said = desk.run("explain").unwrap();
        assert_eq!(said.contains("By themselves"), minutes > 0, "{setting}");
        assert_eq!(said.contains("does not move by itself"), minutes == 0, "{setting}");
    }
}

#[test]
fn a_letter_says_that_the_cutoff_may_move_if_it_may() {
    for (setting, may_move) in [("", true), ("auto_extend = 'off'", false)] {
        let desk = Desk::with_server_at("https://north.example");
        desk.write("members.csv", "id\n1\n2\n");
        desk.propose(&format!("{PLAN}{setting}")).unwrap();
        desk.run(INVITE).unwrap();
        let letters = desk.read("letters/letters-00001.html");
        assert_eq!(letters.contains("may stay open"), may_move);
    }
}

#[test]
fn a_letter_gives_the_close_as_it_was_written() {
    let day = jiff::Zoned::now().date() + jiff::Span::new().days(5);
    for (key, before) in [("close", ""), ("cutoff", "10 seconds before ")] {
        let desk = Desk::with_server_at("https://north.example");
        let plan = PLAN.replace("cutoff = \"in 2h\"", &format!("{key} = '{day} 08:00+10:00'"));
        let shown = desk.propose(&plan).unwrap();
        assert!(shown.contains("  Close  ") && shown.contains("  Cutoff  "), "{shown}");
        desk.run(INVITE).unwrap();
        let close = format!("<b>{before}{}, 08:00 UTC+10:00</b>", day.strftime("%A %-d %B %Y"));
        assert!(desk.read("letters/letters-00001.html").contains(&close), "{close}");
    }
}

#[test]
fn a_command_that_cannot_write_its_error_keeps_its_exit_code() {
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut explain = Command::new(env!("CARGO_BIN_EXE_parmix"));
    assert_eq!(
        explain.args(["explain", "no-such-file"]).stderr(full).status().unwrap().code(),
        Some(1)
    );
}

#[test]
fn a_letter_without_a_name_still_says_whose_it_is() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("members.csv", "Numéro;Nom\n0042;Zoé\n0043;Noël\n");
    assert!(desk.propose(PLAN).unwrap_err().contains(r#"headings are ["Numéro", "Nom"]"#));
    desk.propose(&format!("{PLAN}id_column = 'Numéro'")).unwrap();
    desk.run(INVITE).unwrap();
    let letters = fs::read_to_string(desk.0.path().join("letters/letters-00001.html")).unwrap();
    assert!(letters.contains("Member 0042") && letters.contains("Member 0043"));
}

#[test]
fn a_long_address_is_printed_whole_and_named() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write(
        "members.csv",
        "id,name,address\n1,Ada,\"a\nb\nc\nd\ne\"\n2,Bo,\"a\nb\nc\nd\ne\nf\"\n",
    );
    desk.propose(PLAN).unwrap();
    let mut invite = Command::new(env!("CARGO_BIN_EXE_parmix"));
    let said = invite.current_dir(&desk.0).args(INVITE.split(' ')).output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("See the list: line 7."));
    let letters = desk.read("letters/letters-00001.html");
    let style = letters.lines().find(|line| line.starts_with("address {")).unwrap();
    assert!(!style.contains("overflow") && !style.contains(" height"), "{style}");
}

#[test]
fn the_tolerance_is_shown_and_a_hostile_manifest_cannot_steer_the_terminal() {
    let desk = Desk::with_manifest();
    let manifest = desk.read("manifest.json");
    desk.write("late.json", &manifest.replace("\"tolerance_ms\": 1000", "\"tolerance_ms\": 60000"));
    assert!(desk.run("explain late.json").unwrap().contains("up to 60 s after the cutoff"));
    desk.write("hostile.json", &manifest.replace("\"tolerance_ms\"", "\"\\u001b[2Jx\""));
    let complaint = desk.run("explain hostile.json").unwrap_err();
    assert!(complaint.contains("[2Jx") && !complaint.contains('\u{1b}'), "{complaint:?}");
}

#[test]
fn the_organiser_is_told_how_few_ballots_read_a_voter_of_the_smallest_constituency() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("members.csv", &regional_list(&[("South", 200), ("Isles", 6)]));
    desk.write("candidates.csv", "Region;name\nSouth;A\nIsles;C\nSouth;B\nIsles;D\n");
    let plan = PLAN.replace("fewest_ballots = 1", "") + REGIONS;
    let shown = desk.propose(&(plan + "[constituency.Isles]\nfewest_ballots = 4\n")).unwrap();
    assert!(shown.contains("Whoever casts 3 in Isles"), "{shown}");
}

#[test]
fn two_nodes_with_one_address_make_no_federation() {
    let desk = Desk::with_server_at("https://north.example");
    let both = toml::toml! { name = "A" tolerate = 0 servers = ["north/public.json", "south/public.json"] };
    desk.write("both.toml", &both.to_string());
    let init = "init south --name south --host south.example --url https://North.example:443";
    desk.run(&format!("{init} --proxy 127.0.0.1:8080")).unwrap();
    let refusal = desk.run("federation both.toml --out both").unwrap_err();
    assert!(refusal.contains("both give the address") && !desk.has("both"), "{refusal}");
}

#[test]
fn one_address_in_two_spellings_makes_no_federation() {
    let spellings = [
        ("https://north.example", "https://north.example."),
        ("https://[::1]:8443", "https://[0::1]:8443"),
        ("http://127.0.0.1", "http://127.0.0.1:80"),
    ];
    for (north, south) in spellings {
        let desk = Desk::with_server_at(&format!("{north} --proxy 127.0.0.1:8080"));
        let both = toml::toml! { name = "A" tolerate = 0 servers = ["north/public.json", "south/public.json"] };
        desk.write("both.toml", &both.to_string());
        let init = "init south --name south --host south.example --proxy 127.0.0.1:8080";
        desk.run(&format!("{init} --url {south}")).unwrap();
        let refusal = desk.run("federation both.toml --out both").unwrap_err();
        assert!(refusal.contains("both give the address"), "{south}: {refusal}");
    }
}
