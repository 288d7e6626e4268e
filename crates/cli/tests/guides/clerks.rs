//! The help desk's library, as the console uses it, beside the commands in one folder.

use parmix_office::{
    Folder, Refusal,
    help_desk::{self, Change, Directory, Outcome, Standing},
    organiser::{
        finish::{Ending, finish},
        votes::{self as listing, Step},
        watch,
    },
};

use crate::{
    federation::Federation,
    guide::Desk,
    office::{
        await_all_servers, invited_vote, issuer, link, links, new_vote, open, propose, resume,
        stall, start, votes,
    },
};

fn cells(cells: &[(&str, &str)]) -> std::collections::BTreeMap<String, String> {
    cells.iter().map(|&(heading, cell)| (heading.into(), cell.into())).collect()
}

fn refusal<T>(outcome: anyhow::Result<T>) -> Refusal {
    Refusal::of(&outcome.err().unwrap()).unwrap().clone()
}

/// The number in the row of a report that ends with these words.
fn figure(desk: &Desk, report: &str, row: &str) -> u32 {
    let html = desk.read(report);
    html.split_once(&format!("{row}<td class=\"n\">"))
        .unwrap()
        .1
        .lines()
        .next()
        .unwrap()
        .parse()
        .unwrap()
}

#[test]
fn a_change_takes_two_people_and_the_report_holds_the_log_against_the_board() {
    // This process does not trust the nodes' certificates.
    let mut federation = Federation::set_up_with("http", "");
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    organiser.follow("invite");
    organiser.expect(0, "cp -r . ../hall");
    let folder = &Folder::silent(&organiser.dir);
    assert_eq!(
        (watch::approvals(folder).unwrap().approved, listing::step(folder).unwrap()),
        (5, Step::Invited)
    );
    let directory = Directory::load(folder).unwrap();
    let ask = |change| help_desk::request(folder, &directory, "Ann", change).map(|it| it.ticket);
    let stands = |id, standing| matches!(help_desk::look_up(folder, "Ann", id).unwrap(), Outcome::Found(found) if found.standing == standing);

    let revoke = ask(Change::Revoke { id: "3".into() }).unwrap();
    assert_eq!(refusal(help_desk::confirm(folder, " ANN", revoke)), Refusal::SamePerson);
    assert!(stands("3", Standing::NotVoted));
    let confirmed = std::thread::scope(|scope| {
        ["Bo", "Cy"]
            .map(|by| scope.spawn(move || help_desk::confirm(folder, by, revoke).ok()))
            .map(|it| it.join().unwrap())
    });
    assert!(confirmed.contains(&Some(Outcome::Done)) && confirmed.contains(&None));
    assert!(stands("3", Standing::Revoked));
    let declined = ask(Change::Revoke { id: "4".into() }).unwrap();
    help_desk::decline(folder, "Bo", declined).unwrap();
    assert_eq!(refusal(help_desk::confirm(folder, "Bo", declined)), Refusal::Settled);

    let add = |id: &str, region| {
        ask(Change::Add {
            id: id.into(),
            cells: cells(&[("name", "Évelyne"), ("region", region)]),
            other_person: false,
        })
    };
    assert!(add("86753091", "Nowhere").is_err());
    let twice = help_desk::confirm(folder, "Bo", add("1", "Isles").unwrap()).unwrap();
    assert!(matches!(twice, Outcome::Refused { .. }));
    let eve = add("86753091", "Isles").unwrap();
    // An error after the change leaves the request to be confirmed again.
    organiser.expect(0, "echo damaged > to-post.json");
    assert!(
        help_desk::confirm(folder, "Bo", eve).is_err() && stands("86753091", Standing::NotVoted)
    );
    assert_eq!(refusal(help_desk::decline(folder, "Bo", eve)), Refusal::Sent);
    organiser.expect(0, "rm to-post.json");
    assert_eq!(help_desk::confirm(folder, "Cy", eve).unwrap(), Outcome::Done);
    let copy = add("86753092", "North").unwrap();
    assert_eq!(add("86753092", "North").unwrap(), copy, "a second press makes a second request");
    assert_eq!(help_desk::pending(folder).unwrap()[0].alike[0]["id"], "86753091");
    let refused = help_desk::confirm(folder, "Bo", copy).unwrap();
    assert!(
        matches!(&refused, Outcome::Refused { why } if why.contains("86753091, Évelyne")),
        "{refused:?}"
    );
    let found = |words| {
        Vec::from_iter(directory.search(folder, words, 9).unwrap().into_iter().map(|it| it.id))
    };
    assert_eq!(found("evelyne"), ["86753091"]);

    let address =
        |heading| ask(Change::Address { id: "2".into(), cells: cells(&[(heading, "Isles Road")]) });
    assert!(["id", "region", "street"].into_iter().all(|heading| address(heading).is_err()));
    let moved = address("name").unwrap();
    assert!(found("road").is_empty());
    help_desk::confirm(folder, "Bo", moved).unwrap();
    assert_eq!((found("road"), found("member 2")), (vec!["2".into()], vec![]));
    issuer(&organiser, 0, "reissue 2 --out again");
    assert!(organiser.read("again/credentials.csv").contains("Isles Road"));
    assert!(help_desk::pending(folder).unwrap().is_empty());

    organiser.expect(0, "cd ../hall && parmix issuer paper 5");
    open(&federation);
    let letters = links(&organiser, "letters");
    assert!(["1", "4", "6", "7", "8"].iter().all(|&id| votes(&organiser, &[&letters[id]])));
    assert!(votes(&organiser, &[&links(&organiser, "again")["2"]]));
    await_all_servers(&federation);
    let turnout = watch::turnout(folder).unwrap().constituencies;
    assert_eq!(
        Vec::from_iter(turnout.iter().map(|it| (&*it.name, it.voted, it.members))),
        [("Isles", 3, 6), ("North", 3, 4)]
    );

    federation.skip_minutes(90);
    assert!(matches!(finish(folder).unwrap(), Ending::Written { is_aborted: false, .. }));
    let rows =
        ["another confirmed", "made alone", "in no log", "the board lacks", "Addresses changed"];
    assert_eq!(rows.map(|row| figure(&organiser, "result/report.html", row)), [2, 1, 1, 0, 1]);
    organiser.expect(0, "cp ../hall/acts.log acts-hall.log && parmix finish");
    assert!(organiser.read("result/report.html").contains("The logs and the board agree"));
    organiser.expect(0, r#"sed '/"reissue"/s/"change":"/&0/' acts.log > altered && parmix report record --log altered --log acts-hall.log"#);
    assert_eq!(rows.map(|row| figure(&organiser, "report.html", row)), [2, 1, 1, 1, 1]);

    let unusual = |other_person| {
        let cells = cells(&[("name", "Fay"), ("region", "Isles")]);
        let request = ask(Change::Add { id: "fay-late".into(), cells, other_person })?;
        help_desk::confirm(folder, "Bo", request)
    };
    assert!(!matches!(unusual(false), Ok(Outcome::Done)));
    assert_eq!(unusual(true).unwrap(), Outcome::Done);

    let named =
        || help_desk::history(folder).unwrap().iter().filter(|it| it.subject.is_some()).count();
    ask(Change::Reissue { id: "86753091".into() }).unwrap();
    assert!(named() > 0);
    organiser.expect(0, "echo yes | parmix forget --everything && test -s acts.log");
    organiser.expect(1, "grep -r 86753091 .");
    assert_eq!(named(), 0);
}

#[test]
fn no_change_is_made_that_the_log_cannot_take() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    assert!(organiser.expect(1, "mkdir acts.log && parmix issuer revoke 3").contains("acts.log"));
    assert_eq!(issuer(&organiser, 0, "look-up 3")["state"], "not-voted");
}

#[test]
fn resuming_a_reissue_that_reached_the_board_says_that_the_letter_is_void_and_to_send_the_code() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    let letter = &links(&organiser, "letters")["1"];
    organiser.expect(1, "parmix issuer reissue 1 --patience 500 > /dev/full");
    let said = organiser.expect(0, "parmix issuer resume");
    assert!(said.contains("1 has a new credential, and any old one no longer works"), "{said}");
    assert!(said.contains("Send it") && !said.contains("NOTHING WAS VOIDED"), "{said}");
    open(&federation);
    assert!(!votes(&organiser, &[letter]));
    let shown = said.lines().find_map(|line| line.strip_prefix("  Link  ")).unwrap();
    assert!(votes(&organiser, &[shown]));
}

#[test]
fn a_second_loss_voids_the_first_replacement_and_resuming_a_reissue_voids_nothing_more() {
    let (mut federation, organiser) = invited_vote(toml::toml! { reissues = 5 });
    stall(&mut federation);
    issuer(&organiser, 4, "reissue 1 --patience 2");
    resume(&mut federation);
    organiser.expect(1, "parmix issuer resume --patience 500 > /dev/full");
    let [first, second] = ["resume", "reissue 1"].map(|command| issuer(&organiser, 0, command));
    assert!(first["left_over"] == true && second["left_over"].is_null());
    // A new reissue takes the place of one that is unfinished, which would otherwise void its code.
    stall(&mut federation);
    issuer(&organiser, 4, "reissue 2 --patience 2");
    resume(&mut federation);
    let anew = issuer(&organiser, 0, "reissue 2 --patience 500");
    assert!(
        anew["left_over"].is_null()
            && organiser.expect(0, "parmix issuer resume").contains("Nothing is")
    );

    open(&federation);
    assert!(!votes(&organiser, &[link(&first)]) && votes(&organiser, &[link(&second)]));
    assert!(votes(&organiser, &[link(&anew)]));
}

#[test]
fn a_backup_of_an_unfinished_reissue_never_gives_a_lost_code_for_a_new_one() {
    let (federation, organiser) = invited_vote(toml::toml! { reissues = 6 });
    organiser.expect(1, "parmix issuer reissue 1 --patience 500 > /dev/full");
    organiser.expect(0, "cp -a . ../backup");
    let lost = issuer(&organiser, 0, "resume");
    organiser.expect(0, "cp -aT ../backup .");
    let lost_too = issuer(&organiser, 0, "reissue 1");
    organiser.expect(1, "cp -aT ../backup . && parmix issuer resume");
    organiser.answer(0, "take-over", "yes");
    assert!(issuer(&organiser, 3, "resume")["link"].is_null());
    let new = issuer(&organiser, 0, "reissue 1");
    open(&federation);
    assert!(!votes(&organiser, &[link(&lost)]) && !votes(&organiser, &[link(&lost_too)]));
    assert!(votes(&organiser, &[link(&new)]));
}
