//! One desk for each issuer: commands that race, copies of its folder, and later exports of its list.

use serde_json::{Value, json};

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{
        invited_vote, invited_vote_with_two_issuers, issuer, link, links, new_vote, open, propose,
        restart_all, resume, stall, start, votes,
    },
};

const STALE: &str = "another copy of this desk has made changes";

/// The usual vote, in which member 3 lives at 3 High Street.
pub fn with_addresses(organiser: &Desk) {
    organiser
        .expect(0, r"sed -i '1s/$/,address/; 2,$s/^\([0-9]*\).*/&,\1 High Street/' members.csv");
}

fn invited_with_addresses() -> (Federation, Desk) {
    let mut federation = Federation::set_up();
    let mut organiser =
        new_vote(&federation, "vote", toml::toml! { late_members = 20 reissues = 20 });
    with_addresses(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    organiser.follow("invite");
    (federation, organiser)
}

fn copy(desk: &Desk, name: &str) -> Desk {
    desk.expect(0, &format!("cp -rT . ../{name}"));
    let mut copy = desk.clone();
    copy.dir.set_file_name(name);
    copy
}

/// The row of the letter that a resend puts in the post.
fn resent(desk: &Desk, id: &str) -> String {
    desk.expect(0, &format!("parmix mail --again {id} > /dev/null 2>&1 && grep -h ^{id}, letters-by-post-*/credentials.csv"))
}

/// Runs both commands while the board takes nothing, so that neither is carried out. Returns what each is told when it
/// is run again.
fn at_once(federation: &mut Federation, desks: [&Desk; 2], commands: [&str; 2]) -> [Value; 2] {
    let run = |desk: usize, patience: u32| {
        let command = format!("parmix issuer {} --json --patience {patience}", commands[desk]);
        let said = desks[desk].expect(0, &format!("{command} 2> errors && echo 0 || echo $?"));
        match said.trim().split_once('\n') {
            Some((answer, exit @ ("0" | "3" | "4"))) => {
                let answer: Value = answer.parse().unwrap();
                for (state, wanted) in [("issued", "0"), ("refused", "3"), ("unknown", "4")] {
                    assert!(answer["state"] != state || exit == wanted, "{said}");
                }
                answer
            }
            None if said.trim() == "1" && desks[desk].read("errors").contains(STALE) => {
                json!({"state": "stale"})
            }
            _ => panic!("{said}{}", desks[desk].read("errors")),
        }
    };
    stall(federation);
    let first: [Value; 2] = [0, 1].map(|desk| run(desk, 3));
    assert!(first.iter().any(|said| said["state"] == "unknown"), "{first:?}");
    // The later command may rightly send nothing, while the earlier one's serial number is not on the board.
    // Either copy may have lost an earlier race, and be stale.
    let earlier = first.iter().find(|said| said["state"] != "stale").unwrap();
    let why = earlier["why"].as_str().unwrap();
    assert!(
        why.contains("a change may yet be made") && !why.contains("agree on"),
        "nothing was sent: {first:?}"
    );
    resume(federation);
    let second = [0, 1].map(|desk| run(desk, 500));
    assert!(second.iter().all(|said| said["state"] != "unknown"), "{second:?}");
    second
}

/// The one answer that has a code, and the other.
fn one_issued(mut said: [Value; 2]) -> [Value; 2] {
    said.sort_by_key(|said| said["state"] != "issued");
    assert!(
        said[0]["state"] == "issued"
            && (said[1]["state"] == "refused" || said[1]["state"] == "stale"),
        "{said:?}"
    );
    said
}

#[test]
fn an_addition_that_was_cut_short_is_not_finished_once_another_has_been_made() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    stall(&mut federation);
    organiser.expect(4, "parmix issuer add bob eve --unusual-id --constituency North --patience 2");
    restart_all(&mut federation);
    organiser.expect(0, "parmix issuer add hal fay gus eve --unusual-id --constituency Isles");
    let resumed = issuer(&organiser, 0, "resume");
    assert!(resumed["id"] == "bob" && resumed["state"] == "issued", "{resumed}");
    let said = issuer(&organiser, 3, "add eve --unusual-id --constituency North");
    assert!(said["why"].as_str().unwrap().contains("in Isles"), "{said}");
    assert!(organiser.follow("resume").contains("Nothing is unfinished"));
}

#[test]
fn copies_that_add_one_member_at_once_leave_them_one_vote_and_one_copy_in_charge() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    let desks = [&organiser, &copy(&organiser, "hall")];
    let commands =
        ["add 2024-0315 --unusual-id --to North", "add 2024-315 --unusual-id --to Isles"];
    let [added, _] = one_issued(at_once(&mut federation, desks, commands));
    let reissue = format!("reissue {}", added["id"].as_str().unwrap());
    let [new, _] = one_issued(at_once(&mut federation, desks, [&reissue; 2]));
    assert_eq!(
        organiser
            .expect(3, "parmix issuer look-up 2024-0315 2024-315")
            .matches("has not voted")
            .count(),
        1
    );
    open(&federation);
    assert!(!votes(&organiser, &[link(&added)]) && votes(&organiser, &[link(&new)]));
}

#[test]
fn an_addition_with_no_answer_keeps_another_spelling_out() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    let commands = ["add 01041 --constituency North", "add 1041 --constituency Isles"];
    let [_, refused] = one_issued(at_once(&mut federation, [&organiser; 2], commands));
    assert!(refused["why"].as_str().unwrap().contains("--other-person"), "{refused}");
    // The board has no slot for the other spelling, so a reissue gives it no code either.
    issuer(&organiser, 3, &format!("reissue {}", refused["id"].as_str().unwrap()));
    let raced = "for id in M0400 400; do parmix issuer add $id --unusual-id --to North 2>&1 || true & done; wait";
    assert_eq!(organiser.expect(0, raced).matches("is added").count(), 1);
}

#[test]
fn no_other_spelling_or_unusual_id_or_copy_of_a_row_is_added_unasked() {
    let (_federation, organiser) = invited_with_addresses();
    let add = |code, words: &str| {
        organiser.expect(code, &format!("parmix issuer add {words} --to North"))
    };
    assert!(add(3, "late.csv").contains("--unusual-id"));
    add(0, "1028 K70 --unusual-id");
    organiser.expect(0, "rm members.csv");
    for (spelling, member) in [("1’028", "1028"), ("2,", "2"), ("٣", "3"), ("K-070", "k70")] {
        let said = add(3, &format!("{spelling} --unusual-id"));
        assert!(said.contains(&format!("there is a member {member},")), "{said}");
    }
    assert!(add(0, "K70").contains("done BEFORE"));
    assert!(
        add(0, "K-070 --other-person").contains("is added")
            && add(0, "K-070").contains("done BEFORE")
    );

    // Whoever comes back is compared too, with all who have a vote by then.
    organiser.expect(0, "parmix issuer revoke K70");
    assert!(add(3, "K70 --request back").contains("there is a member k-070,"));
    assert!(add(3, "K.70 --unusual-id").contains("there is a member"));

    let rows = "id,name,region,address\n88,Member 3,North,3 High Street\n91,Eve,North,1 Oak Road\n92,EVE,Isles,1 Oak Road\n";
    organiser.write("late.csv", rows);
    let said = organiser.expect(3, "parmix issuer add --list late.csv");
    assert!(
        said.contains("88 FAILED") && said.contains("3, Member 3, North, 3 High Street"),
        "{said}"
    );
    assert!(said.contains("91 is added") && said.contains("92 FAILED"), "{said}");
    issuer(&organiser, 3, "look-up 88");
    organiser.expect(0, "parmix issuer add --list late.csv --other-person");
}

#[test]
fn a_stale_copy_changes_and_sends_nothing_until_it_is_merged_or_takes_over() {
    let (federation, organiser) = invited_with_addresses();
    let [hall, backup] = ["hall", "backup"].map(|name| copy(&organiser, name));
    organiser.expect(0, &block("step=amend").replace("0315", "3"));
    for command in
        ["mail --again 3", "issuer reissue 3", "issuer revoke 4", "issuer amend 3 --set address=x"]
    {
        assert!(hall.expect(1, &format!("parmix {command}")).contains(STALE));
    }
    hall.expect(0, "parmix issuer look-up 3 && parmix issuer paper 5");
    organiser.write("late.csv", "id,name,region,address\n2024-0315,Eve,North,1 Oak Road\n");
    let eve = issuer(&organiser, 0, "add --list late.csv --unusual-id");

    assert!(
        hall.expect(0, &block("step=merge").replace("../hall", "../vote")).contains("in charge")
    );
    assert!(
        resent(&hall, "3").contains("2 New Road")
            && resent(&hall, "2024-0315").contains("1 Oak Road")
    );
    assert!(organiser.expect(1, "parmix mail --again 3").contains(STALE));

    // All but the backup are lost. It knows that someone was added, and not who.
    backup.answer(1, "take-over", "no");
    assert!(backup.expect(1, "parmix issuer revoke 4").contains(STALE));
    backup.answer(0, "take-over", "yes");
    assert!(hall.expect(1, "parmix issuer revoke 4").contains(STALE));
    backup.write("zed.csv", "id,name,region,address\n2024-0315,Zed,North,9 Other Road\n");
    for (command, words) in [
        ("add 2024-315 --unusual-id --to North", "1 member whose"),
        ("add --list zed.csv --unusual-id", "no record of adding"),
        ("reissue 2024-0315", "no record of adding"),
        ("paper 2024-0315", "no record of adding"),
        ("move 2024-0315 --to Isles", "no record of adding"),
    ] {
        assert!(issuer(&backup, 3, command)["why"].as_str().unwrap().contains(words));
    }
    organiser.send("late.csv", &backup, "late.csv");
    backup.expect(0, "echo yes | parmix issuer import --list late.csv");
    assert!(
        backup
            .expect(3, "parmix issuer add 2024-315 --unusual-id --to North")
            .contains("member 2024-0315,")
    );
    assert!(resent(&backup, "2024-0315").contains(link(&eve)));
    open(&federation);
    assert!(votes(&organiser, &[link(&eve)]));
}

#[test]
fn a_merge_lists_each_conflict_and_sends_that_member_nothing_until_it_is_settled() {
    let (_federation, organiser) = invited_with_addresses();
    let hall = copy(&organiser, "hall");
    hall.expect(
        0,
        "parmix issuer amend 1 --set address=Hall && parmix issuer amend 2 --set address=Hall",
    );
    organiser.answer(0, "take-over", "yes");
    organiser.expect(
        0,
        "parmix issuer amend 2 --set address=Office && parmix issuer amend 3 --set address=Office",
    );
    let said = organiser.expect(3, block("step=merge"));
    assert!(
        said.contains(r#"2 address: "Office" here, and "Hall" there"#) && said.contains("(1):"),
        "{said}"
    );
    assert!(resent(&organiser, "1").contains("Hall") && resent(&organiser, "3").contains("Office"));
    assert!(organiser.expect(1, "parmix mail --again 2").contains("disagree"));
    issuer(&organiser, 3, "reissue 2");
    organiser.expect(0, "parmix issuer amend 2 --set address=Office");
    organiser.follow("merge");
    assert!(resent(&organiser, "2").contains("Office"));
}

#[test]
fn a_later_export_counts_once_it_is_imported_and_brings_back_no_replaced_address() {
    let (_federation, organiser) = invited_with_addresses();
    let list = organiser.read("members.csv");
    organiser.expect(0, "parmix issuer amend 1 --set 'address=2 New Road'");
    organiser.write("members.csv", &list.replace(',', ";").replace('\n', "\r\n"));
    assert!(
        resent(&organiser, "1").contains("2 New Road"),
        "a list that is only saved again stops mail"
    );

    let export = list
        .replace("2 High Street", "9 Low Road")
        .replace("Member 3,North,3 High", "Bob,North,8 Mill")
        .replace("4,Member 4,North,4 High Street\n", "40,Zed,North,1 Elm Road\n");
    organiser.write("members.csv", &export);
    for command in ["mail --again 2", "issuer reissue 2 --out again"] {
        assert!(organiser.expect(1, &format!("parmix {command}")).contains("parmix issuer import"));
    }
    let said = organiser.answer(1, "import", "no");
    for line in [
        r#"2 address: "2 High Street" becomes "9 Low Road""#,
        r#"1 address: "2 New Road" stays"#,
        r#"3 address: "3 High Street" is on file, and "8 Mill Street" is against it"#,
        "gives one (1):\n  40\n",
        "takes it (1):\n  4\n",
    ] {
        assert!(said.contains(line), "{line} is not in {said}");
    }
    organiser.expect(1, "parmix mail --again 2");
    organiser.answer(0, "import", "yes");
    assert!(organiser.expect(1, "parmix mail --again 3").contains("disagree"));
    organiser
        .expect(0, "parmix issuer amend 3 --set 'name=Member 3' --set 'address=3 High Street'");
    for (id, address) in
        [("1", "2 New Road"), ("2", "9 Low Road"), ("3", "3 High Street"), ("4", "4 High Street")]
    {
        assert!(resent(&organiser, id).contains(address));
    }
    assert!(organiser.expect(1, "parmix mail --again 40").contains("has no vote"));
    let twice = "echo 2,Member 2,North,Elsewhere >> members.csv; parmix issuer import";
    assert!(organiser.expect(1, twice).contains("a second time"));

    organiser.expect(0, "rm members.csv; echo yes | parmix forget --everything");
    organiser.expect(1, "grep -r -e Road -e 'High Street' .");
}

#[test]
fn a_member_is_not_both_moved_and_handed_paper_for_the_old_place() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    let commands = ["move 1 --to Isles", "paper 1 --desk hall --stub 1"];
    let [moved, marked] =
        at_once(&mut federation, [&organiser, &copy(&organiser, "hall")], commands);
    assert_eq!(marked["state"], "hand-out");
    open(&federation);
    assert!(moved["state"] == "refused" || !votes(&organiser, &[link(&moved)]), "{moved}");
    assert!(!votes(&organiser, &[&links(&organiser, "letters")["1"]]));
}

#[test]
fn a_member_who_is_moved_in_turn_has_one_vote() {
    let (federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    let first = issuer(&organiser, 0, "add eve --unusual-id --constituency North");
    organiser.expect(
        0,
        "parmix issuer revoke eve && parmix issuer add eve --unusual-id --constituency Isles",
    );
    for done_before in ["revoke eve", "move eve --to North"] {
        assert!(issuer(&organiser, 3, done_before)["why"].as_str().unwrap().contains("--request"));
    }
    let last = issuer(&organiser, 0, "move eve --to North --request back");
    issuer(&organiser, 3, "add eve --unusual-id --constituency Isles --request new");
    open(&federation);
    assert!(!votes(&organiser, &[link(&first)]) && votes(&organiser, &[link(&last)]));
    for command in ["move eve --to Isles", "revoke eve"] {
        let said = issuer(&organiser, 3, &format!("{command} --request late"));
        assert!(said["why"].as_str().unwrap().contains("was cast"), "{said}");
    }
}

/// The first issuer has two slots for the second to fill, whose two requests take both for one person's.
#[test]
fn a_second_issuer_s_requests_that_add_one_member_at_once_fill_one_slot() {
    let (mut federation, first, second) =
        invited_vote_with_two_issuers(toml::toml! { late_members = 10 });
    let add = |id| format!("add {id} --unusual-id --constituency North");
    let [own, other] =
        ["Evelyn", "Fay"].map(|id| issuer(&first, 0, &add(id))["voter_number"].clone());
    issuer(&second, 3, &format!("{} --number {other}", add("Evelyn")));
    let commands = [add("Evelyn"), add("Evelyn --request other")];
    let [added, _] =
        one_issued(at_once(&mut federation, [&second; 2], commands.each_ref().map(String::as_str)));
    assert_eq!(added["voter_number"], own);
}

#[test]
fn a_request_that_was_never_begun_says_so_and_does_not_promise_to_be_resumed() {
    let (mut federation, organiser) = invited_vote(toml::Table::new());
    federation.nodes.fill_with(|| None);
    let said = organiser.expect(4, "parmix issuer revoke 3 --patience 1");
    assert!(said.contains("3 is NOT DONE") && !said.contains("resume"), "{said}");
}
