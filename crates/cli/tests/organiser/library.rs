//! What the console asks of a folder before any node runs.

use std::path::Path;

use parmix_office::{
    Folder, Refusal,
    help_desk::Directory,
    organiser::{
        check::{About, check, preview},
        propose::{Prepared, Request, prepare},
    },
    table::outline,
};

use super::{Desk, PLAN};

const QUESTION: &str = "[[question]]\ntitle = 'Who?'\noptions = ['A', 'B']\n";

#[test]
fn every_problem_of_the_list_and_the_plan_shows_at_once() {
    let desk = Desk::with_server_at("https://north.example");
    desk.write("members.csv", "id,name\n1,Ada\n,Bo\n1,Chen\n2,Dara\n");
    let plan = PLAN
        .replace("in 2h", "tomorrow")
        .replace("vote.example", "north.example")
        .replace("fewest_ballots = 1", "");
    desk.write(
        "round.toml",
        &format!("member_count = 4{plan}{QUESTION}seats = 5\n{QUESTION}{QUESTION}quorum = '5%'\n"),
    );
    let problems = check(&Folder::silent(desk.0.path())).problems;
    let found = Vec::from_iter(problems.iter().map(|it| (it.about, it.line)));
    let of_plan = [About::Times, About::Pages, About::Questions, About::Questions, About::Turnout]
        .map(|about| (about, None));
    assert_eq!(
        found,
        [&[(About::List, Some(3)), (About::List, Some(4))][..], &of_plan].concat(),
        "{problems:#?}"
    );
}

#[test]
fn a_preview_is_the_ballot_that_is_then_proposed_and_writes_nothing() {
    for rest in [QUESTION, "[series]\n"] {
        let desk = Desk::with_server_at("https://north.example");
        let folder = &Folder::silent(desk.0.path());
        desk.write("round.toml", &format!("member_count = 4{PLAN}{rest}"));
        let files = || std::fs::read_dir(&desk.0).unwrap().count();
        let (before, checked, shown) = (files(), check(folder), preview(folder).unwrap());
        assert!(
            checked.problems.is_empty() && !checked.warnings.is_empty(),
            "{:?}",
            checked.problems
        );
        assert_eq!((checked.members, files()), (Some(4), before));
        let Ok(Prepared::New(proposal)) = prepare(folder, &Request::default()) else {
            unreachable!()
        };
        let second = prepare(folder, &Request::default()).err().unwrap();
        assert_eq!(Refusal::of(&second), Some(&Refusal::Busy));
        assert!(desk.run("propose").unwrap_err().contains("in this folder; let it end first"));
        assert!(!desk.has("register.json"));
        assert_eq!(proposal.accept().unwrap().document().manifest().unwrap().form, shown.form);
    }
}

#[test]
fn an_outline_needs_no_heading_to_be_known() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("list.csv"), "Our members\nNr;Navn;By\n7;Åse;Bodø\n").unwrap();
    std::fs::write(dir.path().join("list.xlsx"), include_bytes!("two-sheets.xlsx")).unwrap();
    let read = |name| outline(&Folder::silent(dir.path()), Path::new(name)).unwrap();
    assert_eq!(read("list.csv")[0].headings, ["Nr", "Navn", "By"]);
    assert_eq!(read("list.csv")[0].rows, [["7", "Åse", "Bodø"]]);
    assert_eq!(read("list.xlsx").iter().filter(|sheet| !sheet.rows.is_empty()).count(), 2);
}

#[test]
fn a_search_forgives_accents_case_and_punctuation_and_puts_the_closest_first() {
    let desk = Desk(tempfile::tempdir().unwrap());
    let others =
        String::from_iter((100..9000).map(|id| format!("{id},Joann Leeds,{id} High St\n")));
    desk.write("members.csv", &format!("id,name,address\n{others}1,Seán O’Brien,SW1A 1AA\n12,Bjørn Łukasz,Große Straße\n3,Ann Lee,Αθήνα\n4,Catherine Thompson,Oslo\n5,Katharine Thomsen,Oslo\n"));
    desk.write("round.toml", &format!("member_count = 8905{PLAN}"));
    let folder = &Folder::silent(desk.0.path());
    let directory = Directory::load(folder).unwrap();
    for (words, ids) in [
        ("obrien, SEAN", "1"),
        ("o brien sw1a1aa", "1"),
        ("lukasz bjorn strasse", "12"),
        ("ΑΘΗΝΑ", "3"),
        ("ann lee", "3 100"),
        ("12", "12 112"),
        ("8999 high", "8999"),
        ("leeds 10 high", "110 210"),
        ("sean lee", ""),
        (" - ", ""),
    ] {
        let found = directory.search(folder, words, 2).unwrap();
        assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.id)).join(" "), ids, "{words}");
    }
    for (words, ids) in [
        ("Katherine Thomson", "4 5"),
        ("katherine thomsen", "5"),
        ("thompsno cath", "4"),
        ("Shaun O'Brian", ""),
        ("Shean O'Brian", "1"),
        ("αθινα", "3"),
        ("joan 8998x", ""),
        (" - ", ""),
    ] {
        let found = directory.search_similar(folder, words, 2).unwrap();
        assert!(found.iter().all(|it| it.is_similar));
        assert_eq!(Vec::from_iter(found.into_iter().map(|it| it.id)).join(" "), ids, "{words}");
    }
    assert!(directory.search(folder, &"a ".repeat(200), 2).is_err());
}
