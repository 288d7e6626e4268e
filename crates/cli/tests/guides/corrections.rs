//! What a round's folder keeps must belong to that very round, through corrections, copies and second thoughts.

use std::{fs, ops::Range, thread, time::Duration};

use parmix_client::Issuer;
use parmix_crypto::MemberId;
use parmix_protocol::RoundChanges;
use rustix::process::Signal;
use serde_json::Value;

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{
        await_all_servers, correct, issuer, links, list_of, make_roll_with, new_vote, open,
        propose, start, usual_members, votes,
    },
};

fn link(said: &Value) -> &str {
    said["link"].as_str().unwrap()
}

fn started_vote(settings: toml::Table) -> (Federation, Desk) {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", settings);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    (federation, organiser)
}

fn started_vote_with_two_issuers(mut settings: toml::Table) -> (Federation, Desk, Desk) {
    let mut federation = Federation::set_up();
    settings.extend(toml::toml! { second_issuer = "The scrutineers" });
    let (mut first, second) = (new_vote(&federation, "vote", settings), federation.desk("second"));
    propose(&mut first, 0, "");
    make_roll_with(&first, &second, "");
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    first.send("manifest.json", &second, "manifest.json");
    (federation, first, second)
}

/// The folder in which `propose` says to begin again, once there are letters.
fn begin_again(federation: &Federation, old: &Desk, name: &str) -> Desk {
    let new = federation.desk(&format!("organiser/{name}"));
    ["round.toml", "members.csv"].into_iter().for_each(|file| old.send(file, &new, file));
    correct(&new);
    new
}

fn issuer_in(folder: &std::path::Path) -> Issuer {
    Issuer::new(fs::read(folder.join("issuer.secret")).unwrap().first_chunk().unwrap())
}

/// The folders of an open round, and of its correction, which has started.
fn open_vote_and_its_correction() -> (Federation, Desk, Desk) {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    start(&mut federation, &new);
    (federation, old, new)
}

#[test]
fn a_declined_correction_moves_no_member_and_forgets_no_late_one() {
    let (federation, organiser) = started_vote(toml::Table::new());
    let added = issuer(&organiser, 0, "add eve --constituency North");
    await_all_servers(&federation);
    let look_up = || organiser.expect(0, "parmix issuer look-up 1 2 3 4 5 6 7 8 9 10 eve");
    let (before, list) = (look_up(), organiser.read("members.csv"));

    organiser.write("members.csv", &list.replace("\n1,", "\nada,").replace("\n6,", "\nbo,"));
    organiser.answer(4, "propose", "no");
    organiser.write("members.csv", &list);
    assert_eq!(look_up(), before);
    assert_eq!(issuer(&organiser, 0, "add eve --constituency North"), added);
}

#[test]
fn a_corrected_round_gets_no_letters_until_each_change_is_made_again_listed_or_dropped() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    assert_eq!(issuer(&organiser, 0, "paper 2")["state"], "hand-out");
    organiser.expect(0, "parmix issuer revoke 3 4 5 6");
    await_all_servers(&federation);
    let first_move = issuer(&organiser, 0, "add 3 --constituency Isles");
    organiser.expect(0, "parmix issuer add eve fay --constituency North");

    let mut members = usual_members();
    members.remove("4");
    members.insert("fay".into(), "North");
    organiser.write("members.csv", &list_of(&members));
    assert!(propose(&mut organiser, 0, "").contains("lacks 5 changes"));
    start(&mut federation, &organiser);
    // A copy that knows of no change gives every member's first code.
    organiser.expect(
        0,
        "cp -r . ../copy && cd ../copy && parmix issuer drop 2 3 5 6 eve && parmix invite",
    );
    let first_letters = links(&organiser, "../copy/letters");
    for (lacking, command) in [
        ("2 was marked for paper", "paper 2"),
        ("3 was added or moved to Isles", "revoke 3"),
        ("3 was added or moved to Isles", "add 3 --constituency Isles --out moved"),
        ("5 was revoked", "revoke 5"),
        ("6 was revoked", "drop 6"),
        ("eve was added or moved to North", "add eve --constituency North --out late"),
    ] {
        assert!(organiser.expect(1, "parmix invite").contains(lacking));
        organiser.expect(0, "test ! -e letters");
        assert_ne!(issuer(&organiser, 0, command)["state"], "hand-out", "a second paper");
        await_all_servers(&federation);
    }
    organiser.follow("invite");

    open(&federation);
    let letters = links(&organiser, "letters");
    for (id, may_vote) in [("2", false), ("3", false), ("5", false), ("6", true), ("fay", true)] {
        assert_eq!(letters.get(id), may_vote.then(|| &first_letters[id]), "member {id}");
        assert_eq!(votes(&organiser, &[&first_letters[id]]), may_vote, "member {id}");
    }
    let moved = &links(&organiser, "moved")["3"];
    assert!(votes(&organiser, &[moved]) && votes(&organiser, &[&links(&organiser, "late")["eve"]]));
    assert_ne!(moved, link(&first_move));
}

#[test]
fn a_late_slot_of_a_replaced_round_gives_no_second_vote_and_no_other_constituency() {
    let (mut federation, mut organiser) = started_vote(toml::toml! { late_members = 2 });
    issuer(&organiser, 0, "revoke 3");
    await_all_servers(&federation);
    issuer(&organiser, 0, "add 3 --constituency Isles");
    issuer(&organiser, 0, "add eve --constituency North");

    let plan = organiser.read("round.toml").replace("late_members = 2", "late_members = 20");
    organiser.write("round.toml", &plan);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert_eq!(issuer(&organiser, 0, "look-up 3")["state"], "not-voted");
    assert!(
        organiser.expect(3, "parmix issuer add 3 --constituency Isles").contains("on the roll")
    );
    assert!(organiser.expect(0, "parmix issuer add eve --constituency North").contains("in North"));
}

#[test]
fn a_correction_from_a_new_folder_takes_over_both_issuers_changes() {
    let (mut federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    first.follow("invite");
    second.follow("invite");
    issuer(&second, 0, "paper 2");

    let (mut new_first, new_second) =
        (begin_again(&federation, &first, "again"), federation.desk("second-again"));
    propose(&mut new_first, 0, &format!("--replaces {}", first.get("ROUND")));
    for file in ["for-second-issuer.secret", "round.toml", "members.csv"] {
        new_first.send(file, &new_second, file);
    }
    assert!(new_second.expect(1, "parmix issuer second").contains("--changes-from FOLDER"));
    make_roll_with(&new_first, &new_second, "--changes-from ../second");
    assert!(propose(&mut new_first, 0, "").contains("This replaces round"));
    // The old round goes on until the bodies approve.
    issuer(&first, 0, "paper 3");
    start(&mut federation, &new_first);
    new_first.send("manifest.json", &new_second, "manifest.json");

    for (desk, id) in [(&new_first, 3), (&new_second, 2)] {
        assert!(desk.expect(1, "parmix invite").contains(&format!("{id} was marked for paper")));
        assert_eq!(issuer(desk, 0, &format!("paper {id}"))["state"], "on-paper");
        desk.follow("invite");
    }
}

#[test]
fn a_second_issuer_who_alone_begins_again_or_is_left_out_loses_no_paper_mark() {
    let (mut federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    second.follow("invite");
    issuer(&second, 0, "paper 2");
    correct(&first);
    let plan = first.read("round.toml");
    first.write("round.toml", &plan.replace("second_issuer", "#"));
    first.expect(0, "cp roll.bin roll.json ..");
    assert!(propose(&mut first, 1, "").contains("had a second issuer"));
    first.expect(0, "cp ../roll.bin ../roll.json .");
    first.write("round.toml", &plan);

    let new_second = federation.desk("second-again");
    make_roll_with(&first, &new_second, "");
    assert!(propose(&mut first, 0, "").contains("to the second issuer"));
    make_roll_with(&first, &new_second, "--changes-from ../second");
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    first.send("manifest.json", &new_second, "manifest.json");
    assert!(new_second.expect(1, "parmix invite").contains("2 was marked for paper"));
}

/// The nodes cannot tell this from a round that never began.
pub fn lose_every_journal(federation: &mut Federation) {
    federation.nodes.fill_with(|| None);
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
        body.expect(0, r#"cd "node/rounds/$ROUND" && rm -r journal data"#);
        *node = Some(body.start("serve"));
    }
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
}

#[test]
fn a_revocation_outlasts_the_loss_of_every_journal_before_the_opening() {
    let (mut federation, organiser) = started_vote(toml::Table::new());
    organiser.follow("invite");
    assert_eq!(issuer(&organiser, 0, "revoke 3")["state"], "revoked");

    lose_every_journal(&mut federation);
    let state = &issuer(&organiser, 0, "look-up 3 --patience 500")["state"];
    assert!(state == "revoked", "a confirmed revocation is still on the board");
}

#[test]
fn a_command_that_could_not_look_for_lost_changes_does_not_hide_them_from_the_next() {
    let (mut federation, organiser) = started_vote(toml::Table::new());
    organiser.follow("invite");
    // The first change and the last are to one slot.
    for command in ["reissue 1", "revoke 2", "revoke 1"] {
        issuer(&organiser, 0, command);
    }
    lose_every_journal(&mut federation);

    // The nodes come back after the command has given up its check, and before it gives up its own look-up.
    federation.nodes.fill_with(|| None);
    organiser.expect(0, "(parmix issuer look-up 1 || true; echo ended) > said 2>&1 &");
    organiser.wait_for("grep -E 'too few servers answered|^ended' said");
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
        *node = Some(body.start("serve"));
    }
    organiser.wait_for("grep ^ended said");
    assert!(organiser.read("said").contains("too few servers answered"));

    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
    issuer(&organiser, 0, "look-up 3 --patience 500");
    open(&federation);
    assert!(!votes(&organiser, &[&links(&organiser, "letters")["2"]]), "a revoked code has voted");
}

#[test]
fn invite_puts_every_kind_of_change_back_on_a_board_that_began_again() {
    let (mut federation, organiser) = started_vote(toml::Table::new());
    organiser.follow("invite");
    let (_, eve) =
        (issuer(&organiser, 0, "paper 2"), issuer(&organiser, 0, "add eve --constituency North"));
    await_all_servers(&federation);
    let (new_eve, new_4) =
        (issuer(&organiser, 0, "reissue eve"), issuer(&organiser, 0, "reissue 4"));
    let letters = links(&organiser, "letters");

    lose_every_journal(&mut federation);
    assert!(organiser.follow("invite").contains("Sending those again"));
    open(&federation);
    for void in [&letters["2"], &letters["4"], link(&eve)] {
        assert!(!votes(&organiser, &[void]));
    }
    assert!(votes(&organiser, &[link(&new_eve)]) && votes(&organiser, &[link(&new_4)]));
    assert!(!organiser.expect(0, "parmix issuer look-up 4").contains("WARNING"));
}

#[test]
fn a_change_that_could_not_be_put_back_at_first_is_tried_again() {
    let (mut federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    issuer(&first, 0, "reissue 1");
    let number = &issuer(&first, 0, "add eve --constituency North")["voter_number"];
    await_all_servers(&federation);
    issuer(&second, 0, &format!("add eve --constituency North --number {number}"));
    first.expect(0, "parmix issuer paper eve && parmix issuer reissue 2");

    lose_every_journal(&mut federation);
    // The mark has to wait for the second issuer's half of the addition.
    first.wait_for("parmix issuer look-up 1 2 --patience 20");
    issuer(&second, 0, "look-up 1 --patience 500");
    issuer(&first, 0, "look-up 1 --patience 500");
    await_all_servers(&federation);
    assert_eq!(issuer(&second, 0, "look-up eve")["state"], "on-paper");
    assert!(!first.expect(0, "parmix issuer look-up 1").contains("WARNING"));
}

#[test]
fn finish_sends_the_organiser_to_the_second_issuer_whose_lost_change_it_cannot_see() {
    let (mut federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    first.follow("invite");
    second.follow("invite");
    issuer(&second, 0, "paper 3");
    lose_every_journal(&mut federation);
    open(&federation);
    assert!(votes(&first, &[&links(&first, "letters")["3"], &links(&second, "letters")["3"]]));
    federation.skip_minutes(90);
    assert!(first.follow("finish").contains("has passed in the other's folder"));
    assert!(second.expect(3, "parmix finish").contains("had confirmed: 3 (voter number"));
}

/// Returns whether the revoked member's ballot was counted.
fn revoke_lose_every_journal_and_vote() -> (Federation, Desk, bool) {
    let (mut federation, organiser) = started_vote(toml::Table::new());
    organiser.follow("invite");
    issuer(&organiser, 0, "revoke 3");
    lose_every_journal(&mut federation);
    open(&federation);
    let is_counted = votes(&organiser, &[&links(&organiser, "letters")["3"]]);
    (federation, organiser, is_counted)
}

#[test]
fn finish_names_a_confirmed_change_that_the_record_lacks() {
    let (federation, organiser, _) = revoke_lose_every_journal_and_vote();
    let names_it = |said: String| said.contains("had confirmed: 3 (voter number");
    assert!(names_it(organiser.expect(0, "parmix issuer look-up 1 --patience 500")));
    federation.skip_minutes(90);
    assert!(names_it(organiser.expect(3, "parmix finish")));
}

/// Only the issuer has the change by then, and it runs no command.
#[test]
#[should_panic(expected = "bug 61: a revoked member cannot vote")]
fn known_issue_61_a_revocation_outlasts_the_loss_of_every_journal_without_its_issuer() {
    let (_federation, _, is_counted) = revoke_lose_every_journal_and_vote();
    assert!(!is_counted, "bug 61: a revoked member cannot vote");
}

#[test]
fn dropping_one_change_keeps_those_of_the_current_round() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "parmix issuer revoke 2 3 4 5");
    await_all_servers(&federation);
    organiser.expect(0, "parmix issuer add 2 3 4 5 --constituency Isles && parmix issuer paper 2");
    let list = organiser.read("members.csv");
    organiser.write("members.csv", &list.replace("Member 5,North", "Member 5,Isles"));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    // The list has made the move of 5, so that mark can come before the drop.
    organiser.expect(3, "parmix issuer paper 2 3");
    organiser
        .expect(0, "parmix issuer paper 5 && parmix issuer revoke 4 && parmix issuer drop 2 3 4 5");
    assert_eq!(issuer(&organiser, 0, "paper 2")["state"], "on-paper");
    assert_eq!(issuer(&organiser, 0, "paper 3")["state"], "hand-out");
    organiser.write("members.csv", &list);
    correct(&organiser);
    let said = propose(&mut organiser, 0, "");
    assert!([2, 3, 5].iter().all(|id| said.contains(&format!("{id} was marked for paper"))));
    assert!(said.contains("4 was revoked") && !said.contains("moved"));
}

#[test]
fn a_mark_is_given_up_only_by_itself_and_even_then_gives_no_second_paper() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "parmix issuer add eve --constituency Isles && parmix issuer paper eve");
    let list = organiser.read("members.csv") + "eve,Eve,Isles\n";
    organiser.write("members.csv", &list.replace("Isles", "Islands"));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert!(organiser.expect(3, "parmix issuer paper eve").contains("parmix issuer drop"));
    assert!(organiser.expect(0, "parmix issuer drop eve").contains("STILL OWED"));
    assert!(organiser.expect(1, "parmix invite").contains("eve was marked for paper"));
    assert!(organiser.expect(0, "parmix issuer drop eve").contains("take their paper back"));
    organiser.follow("invite");
    assert_eq!(issuer(&organiser, 0, "paper eve")["state"], "on-paper");
}

#[test]
fn a_drop_in_an_aborted_correction_cancels_no_change_of_the_round_that_is_kept() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    old.expect(0, "parmix issuer paper 4 && parmix issuer revoke 7");
    let replaces = format!("--replaces {}", old.get("ROUND"));
    let mut aborted = begin_again(&federation, &old, "aborted");
    propose(&mut aborted, 0, &replaces);
    start(&mut federation, &aborted);
    aborted.expect(0, "parmix issuer drop 4 7");
    aborted.follow("invite");
    abort(&federation, &aborted);

    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &replaces);
    start(&mut federation, &new);
    abort(&federation, &old);
    let said = new.expect(1, "parmix invite");
    assert!(said.contains("4 was marked for paper") && said.contains("7 was revoked"), "{said}");
    new.wait_for("parmix issuer revoke 7");
    assert_eq!(issuer(&new, 0, "paper 4")["state"], "on-paper");
    new.follow("invite");
}

#[test]
fn the_second_issuer_takes_over_from_the_round_that_is_really_replaced() {
    let (mut federation, first, _second) = started_vote_with_two_issuers(toml::Table::new());
    let replaces = format!("--replaces {}", first.get("ROUND"));
    let (mut b, b2) = (begin_again(&federation, &first, "b"), federation.desk("b2"));
    propose(&mut b, 0, &replaces);
    make_roll_with(&b, &b2, "--changes-from ../second");
    propose(&mut b, 0, "");
    start(&mut federation, &b);
    b.send("manifest.json", &b2, "manifest.json");
    issuer(&b2, 0, "paper 2");

    let (mut c, c2) = (begin_again(&federation, &b, "c"), federation.desk("c2"));
    propose(&mut c, 0, &replaces);
    for file in ["for-second-issuer.secret", "round.toml", "members.csv"] {
        c.send(file, &c2, file);
    }
    c2.expect(1, "parmix issuer second --changes-from ../second");
    make_roll_with(&c, &c2, "--changes-from ../b2");
    propose(&mut c, 0, "");
    c.send("manifest.json", &c2, "manifest.json");
    assert!(c2.expect(1, "parmix invite --unapproved").contains("2 was marked for paper"));
    assert!(propose(&mut c, 0, &replaces).contains("unchanged"));
}

#[test]
fn a_draft_that_was_deleted_hides_no_change_and_a_late_mark_gets_no_second_paper() {
    let (mut federation, old) = started_vote(toml::Table::new());
    issuer(&old, 0, "revoke 3");
    let replaces = format!("--replaces {}", old.get("ROUND"));
    propose(&mut begin_again(&federation, &old, "draft"), 0, &replaces);
    old.expect(0, "rm -r ../draft");
    let mut new = begin_again(&federation, &old, "again");
    assert!(
        propose(&mut new, 0, &format!("{replaces} --without-changes")).contains("3 was revoked")
    );
    assert_eq!(issuer(&old, 0, "paper 2")["state"], "hand-out");
    start(&mut federation, &new);
    assert_eq!(issuer(&new, 0, "paper 2")["state"], "on-paper");
}

#[test]
fn a_revoked_member_does_not_come_back_under_another_id() {
    let (_federation, mut organiser) = started_vote(toml::Table::new());
    issuer(&organiser, 0, "revoke 3");
    organiser.write("members.csv", &organiser.read("members.csv").replace("\n3,", "\n003,"));
    assert!(organiser.answer(4, "propose", "no").contains("3 was revoked"));
    organiser.write("round.toml", &format!("id_column = 'name'\n{}", organiser.read("round.toml")));
    propose(&mut organiser, 0, "");
    assert!(organiser.expect(1, "parmix invite --unapproved").contains("3 was revoked, when ids"));
    issuer(&organiser, 0, "drop 3");
    organiser.expect(0, "parmix invite --unapproved --without-changes");
}

#[test]
fn a_second_issuer_who_is_new_to_the_vote_must_do_its_half_of_each_change() {
    let (mut federation, mut first) = started_vote(toml::Table::new());
    issuer(&first, 0, "revoke 3");
    issuer(&first, 0, "add eve --constituency North");
    first.write("round.toml", &format!("second_issuer = 'B'\n{}", first.read("round.toml")));
    let second = federation.desk("second");
    propose(&mut first, 0, "");
    make_roll_with(&first, &second, "");
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    first.send("manifest.json", &second, "manifest.json");
    issuer(&first, 0, "revoke 3");
    let number = &issuer(&first, 0, "add eve --constituency North")["voter_number"];
    await_all_servers(&federation);
    for (lacking, command) in [
        ("3 was revoked", "revoke 3".to_owned()),
        ("eve was added", format!("add eve --constituency North --number {number}")),
    ] {
        assert!(first.expect(1, "parmix invite").contains(lacking));
        issuer(&second, 0, &command);
        await_all_servers(&federation);
    }
    first.follow("invite");
}

#[test]
fn a_correction_is_refused_while_the_old_board_has_changes_from_another_desk() {
    let (federation, mut organiser) = started_vote(toml::Table::new());
    issuer(&organiser, 0, "revoke 4");
    issuer(&organiser, 0, "reissue 5");
    organiser.expect(0, "cp -r . ../desk && cd ../desk && parmix issuer paper 3");
    await_all_servers(&federation);
    correct(&organiser);
    assert!(propose(&mut organiser, 1, "").contains("only 1 are noted here"));
    assert!(
        propose(&mut organiser, 0, "--changes-from ../desk").contains("3 was marked for paper")
    );
}

/// A crash tears the last batch of notes, and with it the empty batch that follows.
const LOSE_THE_ANSWER: &str = "truncate -s -50 issuer.secret";

#[test]
fn an_addition_that_got_no_answer_does_not_stop_a_correction_or_undo_a_revocation() {
    let (federation, mut organiser) = started_vote(toml::Table::new());
    issuer(&organiser, 0, "add eve --constituency North");
    organiser.expect(0, LOSE_THE_ANSWER);
    await_all_servers(&federation);
    issuer(&organiser, 0, "revoke eve");
    await_all_servers(&federation);
    correct(&organiser);
    assert!(!propose(&mut organiser, 0, "").contains("eve was added"));
}

#[test]
fn an_unanswered_change_counts_only_if_the_old_board_has_it() {
    let (federation, mut organiser) = started_vote(toml::toml! { paper_ballots = 1 });
    issuer(&organiser, 0, "revoke 4");
    organiser.expect(0, LOSE_THE_ANSWER);
    organiser.expect(0, "cp -r . ../desk && cd ../desk && parmix issuer paper 3");
    await_all_servers(&federation);
    issuer(&organiser, 3, "paper 5");
    organiser.expect(0, LOSE_THE_ANSWER);
    correct(&organiser);
    assert!(propose(&mut organiser, 1, "").contains("only 1 are noted here"));
    let said = propose(&mut organiser, 0, "--changes-from ../desk");
    assert!(said.contains("3 was marked for paper") && said.contains("4 was revoked"));
}

#[test]
fn an_unreadable_old_folder_stops_a_corrections_letters_and_no_other_command() {
    let (mut federation, old) = started_vote(toml::Table::new());
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    start(&mut federation, &new);
    let damage = "mv issuer.secret kept && seq 999 > issuer.secret";
    old.expect(0, damage);
    assert!(new.expect(1, "parmix invite").contains("cannot read the changes"));
    old.expect(0, "mv kept issuer.secret");
    new.follow("invite");
    old.expect(0, damage);
    for command in ["issuer look-up 1", "issuer reissue 2", "issuer revoke 3"] {
        assert!(new.expect(0, &format!("parmix {command}")).contains("cannot read the changes"));
    }
    assert!(new.expect(1, "parmix invite").contains("cannot read the changes"));
}

#[test]
fn a_secret_from_before_the_letters_does_not_condemn_them() {
    let (_federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    for desk in [&first, &second] {
        desk.expect(0, "cp issuer.secret backup");
        desk.follow("invite");
        desk.answer(0, "forget", "yes");
        desk.expect(0, "cp backup issuer.secret");
    }
    assert!(first.expect(0, "parmix invite").contains("The letters were made"));
    assert!(second.expect(1, "parmix invite").contains("they may be sound"));
}

#[test]
fn invite_fails_after_a_later_change_to_the_replaced_round() {
    let (federation, old) = started_vote(toml::Table::new());
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    new.expect(0, "parmix invite --unapproved --without-changes");
    issuer(&old, 0, "revoke 3");
    assert!(new.expect(1, "parmix invite --unapproved").contains("3 was revoked"));
}

#[test]
fn the_second_issuer_s_forgotten_letters_do_not_pass_for_those_of_a_correction() {
    let (_federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    second.follow("invite");
    second.answer(0, "forget", "yes");
    correct(&first);
    propose(&mut first, 0, "");
    first.send("manifest.json", &second, "manifest.json");
    assert!(second.expect(1, "parmix invite --unapproved").contains("no letters for this round"));
}

#[test]
fn a_member_whom_only_one_issuer_has_added_is_not_revoked_unless_the_code_can_be_voided() {
    let (federation, first, second) = started_vote_with_two_issuers(toml::toml! { reissues = 1 });
    let number = &issuer(&first, 0, "add eve --constituency North")["voter_number"];
    await_all_servers(&federation);
    issuer(&first, 0, "reissue eve");
    await_all_servers(&federation);
    issuer(&first, 3, "revoke eve");
    issuer(&second, 0, &format!("add eve --constituency North --number {number}"));
}

#[test]
fn a_correction_is_refused_until_the_old_folder_is_found() {
    let (federation, old) = started_vote(toml::Table::new());
    old.follow("invite");
    issuer(&old, 0, "revoke 3");
    let mut new = begin_again(&federation, &old, "again");
    new.expect(0, "mv ../vote ../moved");
    let replaces = format!("--replaces {}", old.get("ROUND"));
    assert!(propose(&mut new, 1, &replaces).contains("--changes-from FOLDER"));
    let said = propose(&mut new, 0, &format!("{replaces} --changes-from ../moved"));
    assert!(said.contains("3 was revoked"));
    new.expect(0, "rm -r ../moved");
    assert!(new.expect(1, "parmix invite --unapproved").contains("3 was revoked"));
}

#[test]
fn the_last_correction_removes_the_first_round_though_no_node_heard_of_one_between() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    let first = organiser.get("ROUND").to_owned();
    federation.nodes.fill_with(|| None);
    correct(&organiser);
    propose(&mut organiser, 4, "");
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
        *node = Some(body.start("serve"));
        body.wait_for(r#"curl -f "$URL/healthz""#);
    }
    correct(&organiser);
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, 0..5);
    for body in &federation.bodies {
        body.expect(0, &format!("test -e node/rounds/{first}/removed"));
    }
}

#[test]
fn a_corrected_round_can_be_approved_only_once_the_others_have_opened_it() {
    let mut federation = Federation::set_up();
    // Bodies approve a round that is due, and the organiser then corrects it.
    let mut corrected = |name, approvers: &[usize], has_opened| {
        let mut organiser = new_vote(&federation, name, toml::toml! { open = "in 0s" });
        propose(&mut organiser, 0, "");
        let round = organiser.get("ROUND").to_owned();
        federation.approve(&organiser, approvers.iter().copied());
        if has_opened {
            federation.bodies[0].wait_for(r#"curl -f "$AT/v1/key""#);
        }
        correct(&organiser);
        propose(&mut organiser, 0, "");
        round
    };
    let (withdrawn, opened) =
        (corrected("one", &[0], false), corrected("two", &[0, 1, 2, 4], true));
    let latecomer = &federation.bodies[3];
    let approve = |code, round: &str| {
        latecomer.wait_for(&format!("parmix rounds node | grep '{round:.12}  corrected'"));
        latecomer.expect(code, &format!("echo yes | parmix approve node --round {round}"))
    };
    assert!(approve(1, &withdrawn).contains("no node shows that it has opened"));
    assert!(!approve(0, &opened).contains("lacks its secret"));
}

#[test]
fn a_latecomer_fetches_the_roll_of_a_shelved_round_once_it_has_approved_it() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::toml! { open = "in 0s" });
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, [0, 1, 2, 4]);
    federation.bodies[0].wait_for(r#"curl -f "$AT/v1/key""#);
    let mut correction = begin_again(&federation, &organiser, "again");
    propose(&mut correction, 0, &format!("--replaces {}", organiser.get("ROUND")));
    let round = format!("node/rounds/{}", organiser.get("ROUND"));
    federation.bodies[3].wait_for(&format!("test -e {round}/manifest.json"));
    federation.bodies[3].expect(0, &format!("touch {round}/shelved && rm {round}/roll.bin"));
    federation.approve(&organiser, [3]);
    federation.bodies[3].wait_for(r#"curl -f "$AT/v1/key""#);
}

#[test]
fn replaces_is_never_ignored_and_a_replaced_round_gets_no_letters() {
    let (federation, old) = started_vote(toml::Table::new());
    let replaces = format!("--replaces {}", old.get("ROUND"));
    let mut forgetful = begin_again(&federation, &old, "forgetful");
    propose(&mut forgetful, 0, "");
    assert!(propose(&mut forgetful, 1, &replaces).contains("does not replace round"));

    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &replaces);
    assert!(propose(&mut new, 0, &replaces).contains("unchanged"));
    assert!(old.expect(4, "parmix invite").contains("replaces this one"));
    new.expect(0, "parmix invite --unapproved --without-changes");
    assert!(old.expect(1, "echo yes | parmix invite").contains("has its own letters"));
    old.expect(0, "test ! -e letters");
}

#[test]
fn a_second_issuer_who_was_named_after_the_proposal_stops_the_letters() {
    let (_federation, organiser) = started_vote(toml::Table::new());
    organiser
        .write("round.toml", &format!("second_issuer = 'B'\n{}", organiser.read("round.toml")));
    assert!(organiser.expect(1, "parmix invite").contains("changed since you proposed"));
}

#[test]
fn no_round_is_proposed_beside_an_earlier_one_s_totals_record_or_result() {
    let federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    for name in ["totals.toml", "record", "result"] {
        organiser.expect(0, &format!("touch {name}"));
        assert!(propose(&mut organiser, 1, "").contains(&format!("{name} is from before")));
        organiser.expect(0, &format!("rm {name} && test ! -e manifest.json"));
    }
}

#[test]
fn the_second_issuer_reads_its_own_list_whatever_the_first_names() {
    let federation = Federation::set_up();
    let settings = toml::toml! { second_issuer = "The scrutineers" members = "theirs.csv" };
    let (mut first, second) = (new_vote(&federation, "vote", settings), federation.desk("second"));
    first.write("theirs.csv", &(first.read("members.csv") + "made-up,Nobody,North\n"));
    propose(&mut first, 0, "");
    for file in ["for-second-issuer.secret", "round.toml", "members.csv", "theirs.csv"] {
        first.send(file, &second, file);
    }
    assert!(second.expect(1, "parmix issuer second").contains("you have 10, and it has 11"));
}

#[test]
fn two_issuers_share_the_paper_ballots() {
    let (_federation, first, second) =
        started_vote_with_two_issuers(toml::toml! { paper_ballots = 3 });
    issuer(&first, 0, "paper 1");
    issuer(&second, 0, "paper 2");
    issuer(&first, 3, "paper 3");
    issuer(&second, 3, "paper 4");
    assert!(
        first.expect(0, "parmix explain").contains("up to 1 codes, for 2 paper ballots in all")
    );
}

#[test]
fn two_issuers_can_mend_a_wrong_number_and_a_wrong_constituency() {
    let (federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    let run = |desk: &Desk, code, command: &str| {
        let said = issuer(desk, code, command);
        await_all_servers(&federation);
        said
    };
    let add = |desk: &Desk, code, id: &str, beside: &Value| {
        let number = beside.get("voter_number").map(|number| format!("--number {number}"));
        run(desk, code, &format!("add {id} --constituency Isles {}", number.unwrap_or_default()))
    };
    let (eve, fay) = (add(&first, 0, "eve", &Value::Null), add(&first, 0, "fay", &Value::Null));
    add(&second, 0, "eve", &fay);
    add(&second, 3, "eve", &eve);
    run(&second, 0, "revoke eve");
    run(&first, 0, "revoke fay");
    let eve_too = add(&second, 0, "eve", &eve);

    let mistaken = run(&first, 0, "add gus --constituency North");
    assert_eq!(run(&first, 0, "revoke gus")["state"], "revoked");
    assert_eq!(run(&first, 0, "look-up gus")["state"], "revoked");
    run(&second, 3, &format!("add gus --constituency North --number {}", mistaken["voter_number"]));
    let gus = add(&first, 0, "gus", &Value::Null);
    let gus_too = add(&second, 0, "gus", &gus);

    open(&federation);
    assert!(votes(&first, &[link(&eve), link(&eve_too)]));
    assert!(votes(&first, &[link(&gus), link(&gus_too)]));
}

#[test]
fn a_move_revokes_nobody_unless_all_have_a_place() {
    let (_federation, organiser) = started_vote(toml::toml! { late_members = 2 });
    assert!(
        organiser.expect(1, "parmix issuer revoke 1 2 3 --to Isles").contains("has 2 places left")
    );
    assert!(!organiser.expect(0, "parmix issuer look-up 1 2 3").contains("revoked"));
    organiser.expect(0, "parmix issuer revoke 1 2 --to Isles");
}

#[test]
fn a_move_keeps_its_places_until_they_are_taken_or_given_up() {
    let (_federation, organiser) = started_vote(toml::toml! { late_members = 3 });
    let run = |code, command: &str| organiser.expect(code, &format!("parmix issuer {command}"));
    run(3, "revoke 1 2 nobody --to Isles");
    assert!(run(1, "revoke 3 4 --to Isles").contains("kept for members"));
    assert!(!run(0, "look-up 3 4").contains("revoked"));
    let said = run(3, "add eve fay 1 --constituency Isles");
    assert!(said.contains("eve is added") && said.contains("\n1 is added"), "{said}");
    assert!(said.contains("fay FAILED: too few places"), "{said}");
    run(0, "revoke 2 --to Isles");
    run(1, "revoke 3 --to Isles");
    run(0, "add gus --constituency North");

    // One move is given up, and another ends elsewhere.
    run(0, "revoke 2");
    run(0, "revoke 3 --to Isles");
    run(3, "add fay --constituency Isles");
    run(0, "add 3 --constituency North");
    run(0, "add fay --constituency Isles");
}

#[test]
#[should_panic(expected = "bug 182: a place is kept through a correction")]
fn known_issue_182_a_move_keeps_its_place_through_a_correction() {
    let (mut federation, mut organiser) = started_vote(toml::toml! { late_members = 1 });
    organiser.expect(0, "parmix issuer revoke 2 --to Isles");
    organiser.expect(3, "parmix issuer add eve --constituency Isles");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let said = organiser.expect(0, "parmix issuer add eve --constituency Isles 2>&1 || true");
    assert!(
        !said.contains("eve is added"),
        "bug 182: a place is kept through a correction: {said}"
    );
    assert!(said.contains("kept for members"), "{said}");
}

#[test]
fn a_move_that_is_begun_again_in_a_correction_keeps_its_place() {
    let (mut federation, mut organiser) = started_vote(toml::toml! { late_members = 1 });
    organiser.expect(0, "parmix issuer revoke 2 --to Isles");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    organiser.expect(0, "parmix issuer revoke 2 --to Isles");
    await_all_servers(&federation);
    let said = organiser.expect(3, "parmix issuer add eve --constituency Isles");
    assert!(said.contains("kept for members"), "{said}");
    organiser.expect(0, "parmix issuer add 2 --constituency Isles");
}

#[test]
fn an_aborted_round_gets_no_letters() {
    let (federation, organiser) = started_vote(toml::Table::new());
    federation.bodies[..3].iter().for_each(|body| _ = body.follow("abort"));
    organiser.expect(5, "parmix status --watch");
    await_all_servers(&federation);
    assert!(organiser.expect(5, "parmix invite").contains("was aborted"));
    organiser.expect(0, "test ! -e letters");
}

#[test]
fn an_extension_of_a_round_that_has_since_been_aborted_is_not_called_certain() {
    let (mut federation, organiser) = started_vote(toml::Table::new());
    let until = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(5);
    for body in &mut federation.bodies[..3] {
        body.set("UNTIL", until.strftime("%F %R[UTC]"));
        body.expect(0, &format!("{} || test $? = 4", block("step=extend").trim()));
    }
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl -f "$AT/v1/status" | grep '"extension":{'"#);
    }
    federation.bodies[..3].iter().for_each(|body| _ = body.follow("abort"));
    organiser.expect(5, "parmix status --watch");
    await_all_servers(&federation);
    assert!(federation.bodies[0].expect(3, block("step=extend")).contains("too late"));
}

#[test]
fn a_letter_that_is_reissued_after_an_extension_gives_the_new_cutoff() {
    let (mut federation, organiser) = started_vote(toml::Table::new());
    let until = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(5);
    for body in &mut federation.bodies[..3] {
        body.set("UNTIL", until.strftime("%F %R[UTC]"));
        body.expect(0, &format!("{} || test $? = 4", block("step=extend").trim()));
    }
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl -f "$AT/v1/status" | grep '"extension":{'"#);
    }
    organiser.expect(0, "TZ=UTC parmix issuer reissue 1 --out again");
    let closes = until.strftime("%B %Y, %R UTC</b>").to_string();
    assert!(organiser.read("again/letters-00001.html").contains(&closes));
}

#[test]
fn a_mark_from_an_unnamed_copy_after_the_proposal_stops_the_letters() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "cp -r . ../desk");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    assert!(organiser.expect(0, "cd ../desk && parmix issuer paper 3").contains("HAND OUT"));
    start(&mut federation, &organiser);
    organiser.expect(0, "parmix invite || test $? = 1");
    let has_letters = organiser.dir.join("letters").exists();
    assert!(!has_letters, "a corrected round gets no letters while it lacks a paper mark");
}

#[test]
fn an_unnamed_copy_s_changes_are_owed_by_name_though_every_node_was_down_for_the_correction() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "cp -r . ../desk && cd ../desk && parmix issuer paper 3");
    organiser.expect(0, "cd ../desk && parmix issuer revoke 4 && parmix issuer reissue 5");
    // The slots of the old roll are not those of the new one.
    organiser.write("members.csv", &(organiser.read("members.csv") + "a,A,Isles\nb,B,North\n"));
    federation.nodes.fill_with(|| None);
    propose(&mut organiser, 4, "");
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
        *node = Some(body.start("serve"));
        body.wait_for(r#"curl -f "$URL/healthz""#);
    }
    propose(&mut organiser, 0, "");
    federation.nodes.fill_with(|| None);
    for body in &federation.bodies {
        body.expect(
            0,
            &format!("echo yes | parmix approve node --round {}", organiser.get("ROUND")),
        );
    }
    // One node's disk keeps nothing of the old round, and one node stays down.
    federation.bodies[0]
        .expect(0, r#"rm "node/rounds/$ROUND/approved" "node/rounds/$ROUND/roll-changes""#);
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies).take(4) {
        *node = Some(body.start("serve"));
    }
    organiser.wait_for("parmix issuer look-up 1");

    assert_eq!(issuer(&organiser, 0, "paper 3 --patience 500")["state"], "on-paper");
    assert!(organiser.expect(3, "parmix issuer reissue 4").contains("4 was revoked"));
    let said = organiser.expect(1, "parmix invite");
    assert!(said.contains("lacks 1 change ") && said.contains("4 was revoked"), "{said}");
    issuer(&organiser, 0, "revoke 4");
    organiser.follow("invite");
}

#[test]
fn an_addition_that_never_arrived_does_not_hide_a_copy_s_addition_to_that_slot() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "cp -r . ../desk");
    // Two servers answer a look-up, and make no quorum. A block that one of them has proposed must go too.
    federation.nodes[2..].fill_with(|| None);
    issuer(&organiser, 4, "add eve --constituency North --patience 5");
    lose_every_journal(&mut federation);
    organiser.expect(0, "cd ../desk && parmix issuer add fay --constituency North --patience 500");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    issuer(&organiser, 0, "drop eve");
    assert!(organiser.expect(1, "parmix invite").contains("was given a code"));
    assert!(organiser.expect(1, "parmix invite --changes-from ../desk").contains("fay was added"));
    issuer(&organiser, 0, "add fay --constituency North");
    organiser.follow("invite");
}

#[test]
fn a_second_issuer_who_keeps_its_folder_learns_of_its_copy_s_mark() {
    let (mut federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    second.expect(0, "cp -r . ../desk && cd ../desk && parmix issuer paper 3");
    correct(&first);
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    first.send("manifest.json", &second, "manifest.json");
    first.follow("invite");
    assert!(second.expect(1, "parmix invite").contains("3 was marked for paper"));
}

#[test]
fn a_correction_s_letters_wait_for_the_bodies_and_need_no_old_folder_to_find_a_late_change() {
    let (mut federation, old) = started_vote(toml::Table::new());
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    assert!(new.expect(1, "parmix invite --unapproved").contains("Wait for them"));
    new.expect(0, "test ! -e letters && parmix invite --unapproved --without-changes");
    issuer(&old, 0, "revoke 3");
    new.expect(0, "mv ../vote ../moved");
    start(&mut federation, &new);
    let said = new.expect(1, "cp -r . ../copy && cd ../copy && parmix invite");
    assert!(said.contains("3 was revoked"), "{said}");
    // The copied roll names only those who are in the list.
    new.write("members.csv", &new.read("members.csv").replace("\n3,", "\nthree,"));
    assert!(new.expect(1, "parmix invite").contains("was revoked. Name that copy"));
    assert!(new.expect(1, "parmix invite --changes-from ../moved").contains("3 was revoked"));
}

#[test]
fn a_replaced_round_that_has_opened_shows_its_changes_and_takes_no_more() {
    let (mut federation, mut organiser) = started_vote(toml::toml! { open = "in 0s" });
    organiser.expect(0, "cp -r . ../desk");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    organiser.expect(0, "cd ../desk && parmix issuer revoke 3");
    start(&mut federation, &organiser);
    assert!(organiser.expect(1, "parmix invite").contains("3 was revoked"));
    for command in ["revoke 4", "paper 4", "reissue 5", "add eve --constituency North"] {
        let said = organiser.expect(1, &format!("cd ../desk && parmix issuer {command}"));
        assert!(said.contains("has started, and replaces this one"), "{said}");
    }
    organiser.expect(0, "cd ../desk && parmix issuer look-up 4");

    // A change that had passed that check before the start reaches the old board only now.
    let desk = organiser.dir.join("../desk");
    let manifest = fs::read_to_string(desk.join("manifest.json")).unwrap();
    let old_round = parmix_protocol::Round::new(serde_json::from_str(&manifest).unwrap()).unwrap();
    let slot = organiser.expect(0, "cd ../desk && parmix issuer look-up 6 --json 2> /dev/null");
    let slot = serde_json::from_value(slot.parse::<Value>().unwrap()["voter_number"].clone());
    let late = issuer_in(&desk).revoke(old_round.id(), slot.unwrap(), 0);
    fs::write(organiser.dir.join("late.bin"), late.to_entry()).unwrap();
    let at = &old_round.manifest().servers[0].url;
    let send = format!(r#"curl -f -o receipt --data-binary @late.bin "{at}/v1/changes""#);
    organiser.wait_for(&send);
    issuer(&organiser, 0, "drop 3");
    await_all_servers(&federation);
    assert!(organiser.expect(1, "parmix invite").contains("6 was revoked"));

    federation.bodies[..3].iter().for_each(|body| _ = body.follow("abort"));
    organiser.expect(5, "parmix status --watch");
    await_all_servers(&federation);
    organiser.expect(0, "cd ../desk && parmix issuer revoke 4");
}

#[test]
fn a_change_that_the_letters_missed_is_named_by_every_command_and_by_finish() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    new.expect(0, "parmix invite --unapproved --without-changes");
    old.expect(
        0,
        "parmix issuer revoke 3 && cp -r . ../desk && cd ../desk && parmix issuer paper 4",
    );
    start(&mut federation, &new);
    assert!(new.expect(0, "parmix issuer look-up 1").contains("3 was revoked"));
    assert!(votes(&new, &[&links(&new, "letters")["1"]]));
    federation.skip_minutes(90);
    old.expect(5, "parmix status --watch");
    let said = new.expect(3, "parmix finish");
    assert!(said.contains("3 was revoked") && said.contains("4 was marked for paper"), "{said}");
    new.expect(0, "parmix issuer drop 3 4");
    new.follow("finish");
}

#[test]
fn an_addition_that_was_cut_short_does_not_fill_a_slot_that_the_other_issuer_has_voided() {
    let (mut federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    let number = issuer(&first, 0, "add eve --constituency North")["voter_number"].clone();
    await_all_servers(&federation);
    let add = format!("add eve --constituency North --number {number}");
    federation.nodes[2..].fill_with(|| None);
    issuer(&second, 4, &format!("{add} --patience 5"));
    lose_every_journal(&mut federation);
    assert_eq!(issuer(&first, 0, "revoke eve --patience 500")["state"], "revoked");
    await_all_servers(&federation);
    issuer(&second, 3, &add);
    issuer(&second, 3, "paper eve");
}

#[test]
fn after_the_letters_a_changed_list_is_not_called_unchanged() {
    let (_federation, mut organiser) = started_vote(toml::Table::new());
    organiser.follow("invite");
    organiser.answer(0, "forget", "yes");
    let list = organiser.read("members.csv");
    organiser.write("members.csv", &list.replace("3,Member 3,North\n", ""));
    assert!(propose(&mut organiser, 4, "").contains("list has changed"));
    organiser.write("members.csv", &list.replace("Member 3", "Ada"));
    assert!(propose(&mut organiser, 0, "").contains("unchanged"));
}

#[test]
fn a_round_that_was_aborted_before_it_had_a_key_is_not_waited_for() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, [0, 1, 2, 4]);
    for body in &federation.bodies[..3] {
        body.wait_for(r#"curl -f "$AT/v1/status""#);
        body.wait_for(block("step=abort").trim());
    }
    organiser.expect(5, "parmix status --watch");
    assert!(organiser.expect(5, "parmix invite").contains("was aborted"));
}

#[test]
fn following_an_outdated_list_undoes_no_later_change() {
    let (mut federation, old) = started_vote(toml::Table::new());
    old.expect(0, "parmix issuer add eve fay --constituency North && parmix issuer revoke 3");
    await_all_servers(&federation);
    let mut new = begin_again(&federation, &old, "again");
    let said = propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    assert!(said.contains("eve was added") && said.contains("3 was revoked"));
    old.expect(0, "parmix issuer revoke eve fay");
    await_all_servers(&federation);
    old.expect(0, "parmix issuer add 3 --constituency North");
    old.expect(0, "parmix issuer add fay --constituency Isles");
    start(&mut federation, &new);
    for command in ["add eve --constituency North", "add fay --constituency North", "revoke 3"] {
        assert!(new.expect(3, &format!("parmix issuer {command}")).contains("would undo"));
    }
    issuer(&new, 0, "add fay --constituency Isles");
    new.follow("invite");
    new.expect(0, "parmix issuer drop 3 eve && parmix issuer revoke 3");
    issuer(&new, 0, "add eve --constituency North");
}

/// The bodies abort the round that is in this folder.
pub fn abort(federation: &Federation, desk: &Desk) {
    for body in &federation.bodies[..3] {
        body.expect(0, &format!("ROUND={}; {}", desk.get("ROUND"), block("step=abort")));
    }
    desk.expect(5, "parmix status --watch");
}

#[test]
fn a_revocation_outlasts_the_abort_of_its_correction_without_its_issuer() {
    let (federation, old, new) = open_vote_and_its_correction();
    for command in ["revoke 3", "paper 4", "reissue 5", "add eve --constituency North"] {
        let said = new.expect(1, &format!("parmix issuer {command}"));
        assert!(said.contains("is still running"), "{said}");
    }
    assert!(!new.expect(0, "parmix issuer look-up 3 4").contains(" is "));
    abort(&federation, &new);
    await_all_servers(&federation);
    issuer(&old, 0, "revoke 3");
    let letters = links(&old, "letters");
    assert!(!votes(&old, &[&letters["3"]]), "a revoked member cannot vote");
    assert!(votes(&old, &[&letters["4"]]) && votes(&old, &[&letters["5"]]));
}

#[test]
fn a_correction_takes_changes_once_too_few_nodes_run_the_round_before_it() {
    let (mut federation, old, new) = open_vote_and_its_correction();
    let round = old.get("ROUND");
    let remove = |body: &Desk| {
        body.expect(0, &format!("parmix retire node --round {round} --unfinished --remove"));
        body.wait_for(r#"curl -f "$URL/v1/rounds" | grep -F '"rivals":[]'"#);
    };
    // One of these two may be a liar, and with it the other three are a quorum. Their silence shows nothing.
    federation.bodies[..2].iter().for_each(remove);
    new.expect(1, "parmix issuer revoke 3");
    federation.nodes[3..].fill_with(|| None);
    assert_eq!(issuer(&new, 4, "revoke 3 --patience 3")["state"], "unknown");
    federation.nodes[3] = Some(federation.bodies[3].start("serve"));
    remove(&federation.bodies[2]);
    assert_eq!(issuer(&new, 0, "look-up 3 --patience 500")["state"], "not-voted");
    issuer(&new, 0, "revoke 3 --patience 500");
}

/// Corrects an open vote, with a later cutoff. The old round then closes, and so stops no change.
fn correct_and_close(federation: &mut Federation, old: &Desk) -> Desk {
    let mut new = begin_again(federation, old, "again");
    new.write("round.toml", &new.read("round.toml").replace("in 1h", "in 3h"));
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    start(federation, &new);
    assert!(votes(old, &[&links(old, "letters")["1"]]));
    federation.skip_minutes(90);
    for body in &federation.bodies {
        body.wait_for(r#"curl -f "$URL/v1/rounds" | grep -F '"rivals":[]'"#);
    }
    new
}

#[test]
fn the_changes_of_an_aborted_correction_are_owed_in_the_round_that_is_kept() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    let new = correct_and_close(&mut federation, &old);
    new.expect(0, "parmix issuer revoke 3 && parmix issuer paper 4");
    abort(&federation, &new);
    let said = old.expect(0, "parmix issuer look-up 1");
    assert!(said.contains("3 was revoked") && said.contains("4 was marked for paper"), "{said}");
    issuer(&old, 0, "drop 4");
    let said = old.expect(3, "parmix finish");
    assert!(said.contains("3 was revoked") && !said.contains("4 was marked"), "{said}");
    issuer(&old, 0, "drop 3");
    old.follow("finish");
}

/// Makes `changes` in a correction of an open round, and then has the bodies abort it. The old round is hidden
/// meanwhile, as liars and late approvals could hide it, and so can still take changes afterwards.
fn change_an_aborted_correction(federation: &mut Federation, old: &Desk, changes: &str) {
    let mut new = begin_again(federation, old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    start(federation, &new);
    let restart = |federation: &mut Federation, from: &str, to: &str| {
        federation.nodes.fill_with(|| None);
        for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
            body.expect(0, &format!("cd node/rounds/{} && mv {from} {to}", old.get("ROUND")));
            *node = Some(body.start("serve"));
        }
        federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
    };
    restart(federation, "approved", "hidden");
    new.expect(0, changes);
    restart(federation, "hidden", "approved");
    abort(federation, &new);
    await_all_servers(federation);
    old.wait_for("parmix issuer look-up 1");
}

#[test]
fn the_changes_of_an_aborted_correction_are_made_again_in_a_kept_round_that_is_open() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    let changes = "parmix issuer revoke 3 && parmix issuer paper 4";
    change_an_aborted_correction(&mut federation, &old, changes);
    let said = old.expect(0, "parmix issuer look-up 1");
    assert!(said.contains("3 was revoked") && said.contains("4 was marked for paper"), "{said}");
    assert_eq!(issuer(&old, 0, "paper 4")["state"], "on-paper");
    assert!(votes(&old, &[&links(&old, "letters")["1"]]));
    federation.skip_minutes(90);
    let said = old.expect(3, "parmix finish");
    assert!(said.contains("3 was revoked") && !said.contains("4 was marked"), "{said}");
    issuer(&old, 0, "drop 3");
    old.follow("finish");
}

#[test]
fn an_aborted_correction_s_revocation_of_a_moved_member_is_made_again_in_an_open_round() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    old.expect(0, "parmix issuer revoke 3 5 && parmix issuer add 3 5 --constituency Isles");
    let changes = "parmix issuer revoke 3 5 && parmix issuer drop 3";
    change_an_aborted_correction(&mut federation, &old, changes);
    assert!(old.expect(0, "parmix issuer look-up 1").contains("3 was revoked"));
    old.expect(0, "parmix issuer revoke 3 && parmix issuer drop 5");
    assert!(!old.expect(0, "parmix issuer look-up 1").contains("was revoked"));
}

#[test]
#[should_panic(expected = "bug 171: a change is made")]
fn known_issue_171_a_replaced_round_that_never_started_stops_no_change() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::toml! { open = "in 0s" });
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, 0..3);
    for body in &federation.bodies[..3] {
        body.wait_for(r#"curl -f "$AT/v1/status""#);
    }
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    federation.nodes[3] = None;
    let said = organiser.expect(0, "parmix issuer revoke 3 --patience 500 --json 2>&1 || true");
    assert!(said.contains(r#""state":"revoked""#), "bug 171: a change is made: {said}");
}

#[test]
fn a_round_with_receipts_is_kept_when_nodes_with_empty_disks_approve_its_correction() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    assert!(votes(&old, &[&links(&old, "letters")["1"]]));
    let (id, mut new) = (old.get("ROUND"), begin_again(&federation, &old, "again"));
    propose(&mut new, 0, &format!("--replaces {id}"));
    federation.nodes.fill_with(|| None);
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies).take(3) {
        body.expect(0, &format!("rm -r node/rounds/{id}/data"));
        *node = Some(body.start("serve"));
    }
    federation.bodies[..3].iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/status""#));
    federation.approve(&new, 0..3);
    for body in &federation.bodies {
        body.expect(0, &format!("test ! -e node/rounds/{id}/removed"));
    }
}

#[test]
fn a_node_whose_blocks_hold_the_key_removes_no_round_on_its_peers_word() {
    let (mut federation, old, _new) = open_vote_and_its_correction();
    federation.nodes.fill_with(|| None);
    let (id, body) = (old.get("ROUND"), &federation.bodies[0]);
    let folder = parmix_server::folder::Folder::new(body.dir.join("node"));
    let follow = || folder.follow_peers(id.parse().unwrap(), federation.bodies.len() - 1).unwrap();
    assert!(!follow());
    body.expect(0, &format!("rm -r node/rounds/{id}/data"));
    assert!(follow());
}

/// Every other node approves the correction before the opening, so the old round can never take a ballot.
#[test]
#[should_panic(expected = "a round that can never run stays")]
fn known_issue_162_a_late_node_that_had_seen_the_key_removes_a_replaced_round() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 1h" cutoff = "in 2h" });
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    let (id, correction) = (old.get("ROUND").parse().unwrap(), new.get("ROUND").parse().unwrap());
    for body in &federation.bodies {
        body.wait_for(&format!("test -e node/rounds/{correction}/manifest.json"));
    }
    federation.nodes.fill_with(|| None);
    let folder_of = |body: &Desk| parmix_server::folder::Folder::new(body.dir.join("node"));
    let (late, peers) = (folder_of(&federation.bodies[0]), &federation.bodies[1..]);
    let open_ms = late.round(id).manifest().unwrap().manifest().times.open_ms;
    for peer in peers {
        assert_eq!(folder_of(peer).approve(correction, open_ms - 1).unwrap(), [id]);
    }
    assert_eq!(late.approve(correction, open_ms).unwrap(), []);
    assert!(late.follow_peers(id, peers.len()).unwrap(), "a round that can never run stays");
}

#[test]
fn changes_made_after_the_proposal_are_known_though_the_old_folder_is_forgotten() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    old.expect(0, "parmix issuer paper 7 8 && parmix issuer revoke 3");
    start(&mut federation, &new);
    abort(&federation, &old);
    let said = old.expect(0, "echo yes | parmix forget --everything");
    assert!(said.contains("holds a copy of this round's map"), "{said}");

    // A member who is missing from the list cannot be named.
    let list = new.read("members.csv");
    new.write("members.csv", &list.replace("\n8,", "\neight,"));
    new.wait_for("parmix issuer paper 7");
    let said = new.expect(0, "parmix issuer paper 8");
    assert!(said.contains("cannot tell who") && !said.contains("HAND OUT"), "{said}");
    new.write("members.csv", &list);
    assert!(new.expect(3, "parmix issuer paper 3").contains("3 was revoked"));
    assert_eq!(issuer(&new, 0, "paper 9")["state"], "hand-out");
}

/// The folder of an aborted round in which 3 had paper and 4 was revoked, and what `forget` asked there.
fn abort_and_forget() -> (Federation, Desk, String) {
    let (federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    old.expect(0, "parmix issuer paper 3 && parmix issuer revoke 4");
    abort(&federation, &old);
    // This leaves a result, which says that the round was aborted.
    old.expect(5, "parmix finish");
    let asked = old.answer(0, "forget", "yes");
    (federation, old, asked)
}

#[test]
fn forget_says_that_a_correction_needs_an_aborted_round_s_secret() {
    let (_federation, _, asked) = abort_and_forget();
    assert!(asked.contains("a correction needs issuer.secret"), "{asked}");
}

#[test]
fn a_sole_issuer_who_cannot_tell_who_has_had_paper_says_so_after_the_letters_too() {
    let (mut federation, old, _) = abort_and_forget();
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {} --without-changes", old.get("ROUND")));
    start(&mut federation, &new);
    let invited = new.expect(0, "parmix invite");
    for id in [3, 4] {
        let said = new.expect(0, &format!("parmix issuer paper {id}"));
        assert!(said.contains("cannot tell who") && !said.contains("HAND OUT"), "{said}");
    }
    assert!(invited.contains("cannot tell who"), "{invited}");
}

/// Restarts these nodes with something else for the changes that they have kept of the `old` round.
fn rewrite_kept_changes(
    federation: &mut Federation,
    old: &str,
    nodes: Range<usize>,
    rewrite: impl Fn(RoundChanges) -> Vec<u8>,
) {
    let file = format!("node/rounds/{old}/roll-changes");
    for node in nodes {
        let body = &federation.bodies[node];
        body.wait_for(&format!("test -e {file}"));
        federation.nodes[node] = None;
        let kept = borsh::from_slice(&fs::read(body.dir.join(&file)).unwrap()).unwrap();
        fs::write(body.dir.join(&file), rewrite(kept)).unwrap();
        federation.nodes[node] = Some(body.start("serve"));
        body.wait_for(r#"curl -f "$AT/v1/key""#);
    }
}

/// A correction of a round in which 3 had paper, and whose key is lost. Of five nodes, one comes to lie and one to lack
/// the mark, and two cannot answer. Returns what `paper 3` says then.
fn paper_beside_one_teller(is_invited_first: bool) -> String {
    let (mut federation, old) = started_vote(toml::Table::new());
    issuer(&old, 0, "paper 3");
    await_all_servers(&federation);
    old.expect(0, "rm issuer.secret");
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {} --without-changes", old.get("ROUND")));
    start(&mut federation, &new);
    if is_invited_first {
        assert!(new.expect(0, "parmix invite").contains("cannot tell who"));
    }
    let emptied = |kept| borsh::to_vec(&RoundChanges { changes: Vec::new(), ..kept }).unwrap();
    rewrite_kept_changes(&mut federation, old.get("ROUND"), 0..2, emptied);
    rewrite_kept_changes(&mut federation, old.get("ROUND"), 3..5, |_| Vec::new());
    new.expect(0, "parmix issuer paper 3 --patience 500")
}

#[test]
fn a_mark_that_could_not_be_named_is_remembered_when_too_few_nodes_tell_of_it() {
    let said = paper_beside_one_teller(true);
    assert!(said.contains("cannot tell who") && !said.contains("HAND OUT"), "{said}");
}

#[test]
#[should_panic(expected = "a second paper ballot")]
fn known_issue_183_a_lost_key_s_mark_that_too_few_nodes_ever_told_of_gives_no_second_paper() {
    assert!(!paper_beside_one_teller(false).contains("HAND OUT"), "a second paper ballot");
}

#[test]
fn a_liar_who_lists_true_changes_under_another_round_keeps_nobody_from_a_paper_ballot() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    let old = organiser.get("ROUND").to_owned();
    issuer(&organiser, 0, "revoke 4");
    await_all_servers(&federation);
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let round = "ab".repeat(32).parse().unwrap();
    let misplaced = |kept| borsh::to_vec(&RoundChanges { round, ..kept }).unwrap();
    rewrite_kept_changes(&mut federation, &old, 0..1, misplaced);
    // The liar's answer is needed now.
    rewrite_kept_changes(&mut federation, &old, 3..5, |_| Vec::new());
    assert_eq!(issuer(&organiser, 0, "paper 9 --patience 500")["state"], "hand-out");
}

#[test]
fn a_late_member_whom_a_correction_cannot_name_keeps_nobody_from_a_paper_ballot() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    issuer(&old, 0, "add eve --constituency North");
    start(&mut federation, &new);
    abort(&federation, &old);
    old.expect(0, "echo yes | parmix forget --everything");

    new.wait_for("parmix issuer paper 7");
    assert_eq!(issuer(&new, 0, "paper 9")["state"], "hand-out");
}

#[test]
fn a_dropped_mark_gives_no_second_paper_though_the_id_column_is_renamed() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    issuer(&organiser, 0, "paper 7");
    let (list, plan) = (organiser.read("members.csv"), organiser.read("round.toml"));
    let mut plan: toml::Table = plan.parse().unwrap();
    plan.insert("id_column".into(), "renamed".into());
    organiser.write("round.toml", &plan.to_string());
    organiser.write("members.csv", &format!("renamed,{}", list.split_once(',').unwrap().1));
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    issuer(&organiser, 0, "drop 7");
    assert_eq!(issuer(&organiser, 0, "paper 7")["state"], "on-paper");
    assert_eq!(issuer(&organiser, 0, "paper 8")["state"], "hand-out");
}

/// Whether a correction's folder has the old round's order secret, after this answer to `propose` and `forget`.
fn order_outlasts_forget(answer: &str, exit: i32) -> bool {
    let (federation, old) = started_vote(toml::Table::new());
    old.follow("invite");
    let order = fs::read(old.dir.join("issuer.secret")).unwrap()[32..64].to_vec();
    let new = begin_again(&federation, &old, "again");
    new.expect(exit, &format!("echo {answer} | parmix propose --replaces {}", old.get("ROUND")));
    old.expect(0, "echo yes | parmix forget --everything");
    fs::read(new.dir.join("issuer.secret")).unwrap().windows(32).any(|it| it == order)
}

#[test]
fn a_declined_correction_keeps_no_copy_of_the_old_map() {
    assert!(!order_outlasts_forget("no", 4));
}

#[test]
#[should_panic(expected = "bug 170: no copy of the map is left")]
fn known_issue_170_a_correction_that_nobody_approves_keeps_no_copy_of_the_old_map() {
    assert!(!order_outlasts_forget("yes", 0), "bug 170: no copy of the map is left");
}

#[test]
fn silence_does_not_show_that_no_correction_has_started() {
    let (federation, old, _new) = open_vote_and_its_correction();
    let signal = |signal| federation.nodes.iter().flatten().for_each(|node| node.signal(signal));
    signal(Signal::STOP);
    assert_eq!(issuer(&old, 4, "paper 4 --patience 1")["state"], "unknown");
    let said = thread::scope(|scope| {
        let desk = scope.spawn(|| old.expect(1, "parmix issuer paper 4 --patience 500"));
        thread::sleep(Duration::from_secs(4));
        signal(Signal::CONT);
        desk.join().unwrap()
    });
    assert!(said.contains("has started, and replaces this one"), "{said}");
}

#[test]
fn finish_says_so_if_it_cannot_see_the_replaced_round_s_board() {
    let (mut federation, old, new) = open_vote_and_its_correction();
    new.follow("invite");
    assert!(votes(&new, &[&links(&new, "letters")["1"]]));
    federation.skip_minutes(90);
    old.expect(5, "parmix status --watch");
    new.follow("finish");
    federation.nodes[2..].fill_with(|| None);
    assert!(new.expect(4, "parmix finish").contains("ANNOUNCE NOTHING YET"));
    new.expect(0, "parmix finish --without-changes");
}

/// Waits until every server shows the round of this folder in that phase.
fn await_phase(federation: &Federation, desk: &Desk, phase: &str) {
    let manifest: Value = desk.read("manifest.json").parse().unwrap();
    let name = &manifest["nonce"].as_str().unwrap()[..16];
    for body in &federation.bodies[..4] {
        body.wait_for(&format!(
            r#"curl -f "$URL/rounds/{name}/v1/status" | grep -F '"phase":"{phase}"'"#
        ));
    }
}

#[test]
fn finish_announces_neither_of_two_results_of_one_vote() {
    let (mut federation, old, new) = open_vote_and_its_correction();
    await_phase(&federation, &old, "intake");
    let said = new.follow("invite");
    let warning = format!("round {:.12} of this vote still takes ballots", old.get("ROUND"));
    assert!(said.contains(&warning), "{said}");
    for desk in [&old, &new] {
        assert!(votes(desk, &[&links(desk, "letters")["1"]]));
    }
    federation.skip_minutes(90);
    for (desk, other) in [(&old, &new), (&new, &old)] {
        await_phase(&federation, other, "published");
        let said = desk.expect(3, "parmix finish");
        let stop = format!("ANNOUNCE NOTHING YET: round {:.12} has opened too", other.get("ROUND"));
        assert!(said.contains(&stop) && !said.contains("Next: announce"), "{said}");
        desk.expect(0, "test -s result/result.json");
    }
    // One server and a witness could both be lying.
    federation.nodes[1..4].fill_with(|| None);
    assert!(old.follow("finish").contains("Next: announce"));
}

#[test]
fn finish_warns_of_uncounted_paper_whatever_else_stops_it() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    old.expect(0, "parmix issuer paper 3");
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    start(&mut federation, &new);
    new.expect(0, "parmix issuer drop 3");
    new.follow("invite");
    for desk in [&old, &new] {
        assert!(votes(desk, &[&links(desk, "letters")["1"]]));
    }
    federation.skip_minutes(90);
    await_phase(&federation, &new, "published");
    let said = old.expect(3, "parmix finish");
    assert!(said.contains("NOT COUNTED YET") && !said.contains("are complete"), "{said}");
    assert!(said.contains("has opened too") && said.contains("replaced on purpose"), "{said}");

    old.expect(0, "mv issuer.secret kept && mkdir issuer.secret");
    assert!(old.expect(1, "parmix finish").contains("NOT COUNTED YET"));
}

#[test]
fn a_round_that_never_started_and_an_unapproved_correction_stop_no_finish() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::toml! { open = "in 0s" });
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, 0..3);
    for body in &federation.bodies[..3] {
        body.wait_for(r#"curl -f "$AT/v1/status""#);
    }
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert!(!organiser.follow("invite").contains("still takes ballots"));
    let mut unapproved = begin_again(&federation, &organiser, "again");
    propose(&mut unapproved, 0, &format!("--replaces {}", organiser.get("ROUND")));
    assert!(votes(&organiser, &[&links(&organiser, "letters")["1"]]));
    federation.skip_minutes(90);
    assert!(organiser.follow("finish").contains("Next: announce"));
}

#[test]
fn finish_announces_nothing_if_the_issuer_s_secret_is_there_and_cannot_be_read() {
    let (federation, organiser) = started_vote(toml::toml! { open = "in 0s" });
    organiser.follow("invite");
    assert!(votes(&organiser, &[&links(&organiser, "letters")["1"]]));
    federation.skip_minutes(90);
    organiser.expect(0, "mv issuer.secret kept && mkdir issuer.secret");
    let said = organiser.expect(1, "parmix finish");
    assert!(said.contains("ANNOUNCE NOTHING YET") && !said.contains("Next: announce"), "{said}");
    organiser.expect(0, "test -s result/result.json && rmdir issuer.secret");
    assert!(organiser.follow("finish").contains("Next: announce"));
}

#[test]
fn lost_leading_zeros_give_no_second_vote_and_no_second_paper() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "parmix issuer add 0011 0012 --constituency North");
    await_all_servers(&federation);
    issuer(&organiser, 0, "paper 0012");
    organiser.write("members.csv", &(organiser.read("members.csv") + "11,A,North\n12,B,North\n"));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let said = organiser.expect(3, "parmix issuer add 0011 --constituency North");
    assert!(said.contains("has a member 11"), "{said}");
    assert_eq!(issuer(&organiser, 0, "paper 12")["state"], "on-paper");
    organiser.expect(0, "parmix issuer drop 0011 0012");
    assert!(organiser.expect(1, "parmix invite").contains("0012 was marked for paper"));
    issuer(&organiser, 0, "drop 0012");
    organiser.follow("invite");
}

#[test]
fn an_id_with_other_leading_zeros_is_added_only_as_another_person() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::toml! { late_members = 20 });
    let more = "0315,A,North\n007,B,North\n";
    organiser.write("members.csv", &(organiser.read("members.csv") + more));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let add = |code, ids: &str| {
        organiser.expect(code, &format!("parmix issuer add {ids} --constituency Isles"))
    };
    assert!(add(3, "315").contains("has a member 0315"));
    issuer(&organiser, 0, "paper 2");
    assert!(add(3, "02").contains("has a member 2"));
    assert!(add(3, "44 044").contains("044 FAILED: this round has a member 44"));

    // A true late member has a way in, and that command can be run again.
    assert_eq!(add(0, "044 --other-person"), add(0, "044"));
    // The list says that these are two people, so one of them can move.
    issuer(&organiser, 0, "revoke 7");
    add(0, "7");
    // An id is mended, and the old one must not come back beside it.
    issuer(&organiser, 0, "revoke 0315");
    add(0, "315");
    assert!(add(3, "0315").contains("has a member 315"));
}

#[test]
fn a_liar_s_reissues_and_refused_additions_stop_no_letters() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    let old = organiser.get("ROUND").to_owned();
    let eve = issuer(&organiser, 0, "add eve --constituency North")["voter_number"].clone();
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let liar = &federation.bodies[0];
    liar.wait_for(&format!("test -e node/rounds/{old}/roll-changes"));
    let file = liar.dir.join(format!("node/rounds/{old}/roll-changes"));
    let mut kept: RoundChanges = borsh::from_slice(&fs::read(&file).unwrap()).unwrap();
    let eve = serde_json::from_value(eve).unwrap();
    for (slot, version) in [(MemberId(2), 0), (eve, 1), (eve, 0)] {
        kept.changes.push(issuer_in(&organiser.dir).issue(kept.round, slot, version, b"salt").1);
    }
    fs::write(file, borsh::to_vec(&kept).unwrap()).unwrap();
    issuer(&organiser, 0, "drop eve");
    // The liar's answer is needed now.
    federation.nodes[3..].fill_with(|| None);
    organiser.follow("invite");
}

#[test]
fn the_changes_of_two_copies_count_in_the_order_of_the_board() {
    let (federation, old) = started_vote(toml::Table::new());
    old.expect(0, "cp -r . ../desk");
    for (folder, command) in [
        ("../desk", "add eve fay --constituency North"),
        (".", "revoke eve"),
        ("../desk", "revoke fay"),
        (".", "add fay --constituency Isles"),
    ] {
        old.expect(0, &format!("cd {folder} && parmix issuer {command}"));
        await_all_servers(&federation);
    }
    let mut new = begin_again(&federation, &old, "again");
    let both = "--changes-from ../vote --changes-from ../desk";
    let said = propose(&mut new, 0, &format!("--replaces {} {both}", old.get("ROUND")));
    assert!(said.contains("fay was added or moved to Isles") && !said.contains("eve was added"));
}

#[test]
fn nobody_is_revoked_or_loses_a_code_unless_the_allowance_is_enough_for_all() {
    let (federation, first, _second) = started_vote_with_two_issuers(toml::toml! { reissues = 2 });
    issuer(&first, 0, "add eve --constituency North");
    assert!(first.expect(3, "parmix issuer revoke 1 2 3").contains("2 revocations left"));
    first.expect(0, "parmix issuer revoke 4 5");
    await_all_servers(&federation);
    first.expect(0, "parmix issuer revoke 4 5");
    issuer(&first, 3, "revoke eve");
    first.expect(0, "parmix issuer reissue 6 7");
}

#[test]
fn a_mark_withholds_no_paper_from_another_member_whose_id_differs_by_zeros() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    organiser.write("members.csv", &(organiser.read("members.csv") + "007,A,North\n"));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    issuer(&organiser, 0, "paper 007");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert_eq!(issuer(&organiser, 0, "paper 7")["state"], "hand-out");
    assert_eq!(issuer(&organiser, 0, "paper 007")["state"], "on-paper");
}

#[test]
fn an_outdated_move_gives_a_revoked_member_no_vote() {
    let (mut federation, old) = started_vote(toml::Table::new());
    for command in ["revoke 3", "add 3 --constituency Isles"] {
        issuer(&old, 0, command);
        await_all_servers(&federation);
    }
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    issuer(&old, 0, "revoke 3");
    start(&mut federation, &new);
    issuer(&new, 0, "revoke 3 --to Isles");
    await_all_servers(&federation);
    assert!(new.expect(3, "parmix issuer add 3 --constituency Isles").contains("would undo"));
    new.follow("invite");
    issuer(&new, 0, "drop 3");
    issuer(&new, 0, "add 3 --constituency Isles");
}

#[test]
fn an_aborted_correction_s_revocation_of_a_moved_member_is_owed() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.follow("invite");
    for command in ["revoke 3 5", "add 3 5 --constituency Isles"] {
        old.expect(0, &format!("parmix issuer {command}"));
        await_all_servers(&federation);
    }
    let new = correct_and_close(&mut federation, &old);
    new.expect(0, "parmix issuer revoke 3 5 && parmix issuer drop 3");
    abort(&federation, &new);
    assert!(old.expect(0, "parmix issuer look-up 1").contains("3 was revoked"));
    old.expect(0, "parmix issuer drop 3 5");
    assert!(!old.expect(0, "parmix issuer look-up 1").contains("was revoked"));
}

#[test]
fn a_late_member_s_mark_withholds_no_paper_from_a_listed_namesake() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    issuer(&organiser, 0, "add 007 --constituency North --other-person");
    await_all_servers(&federation);
    issuer(&organiser, 0, "paper 007");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let said = issuer(&organiser, 0, "paper 7");
    assert!(said["state"] == "hand-out", "bug 64: a member who had no paper gets one");
}

#[test]
fn a_late_namesake_is_added_and_marked_again_and_gets_no_second_paper() {
    let (mut federation, old) = started_vote(toml::Table::new());
    old.expect(
        0,
        "parmix issuer add 007 --constituency North --other-person && parmix issuer paper 007",
    );
    old.expect(
        0,
        "parmix issuer revoke 7 && parmix issuer add 7 --constituency North --other-person",
    );
    // This one only mends an id.
    old.expect(
        0,
        "parmix issuer add 08 --constituency Isles --other-person && parmix issuer revoke 8",
    );
    issuer(&old, 0, "paper 08");
    let mut new = begin_again(&federation, &old, "again");
    propose(&mut new, 0, &format!("--replaces {}", old.get("ROUND")));
    start(&mut federation, &new);
    new.expect(0, "parmix issuer revoke 7 && parmix issuer add 7 --constituency North");
    assert_eq!(issuer(&new, 0, "paper 7")["state"], "hand-out");
    issuer(&new, 0, "add 007 --constituency North");
    assert_eq!(issuer(&new, 0, "paper 007")["state"], "on-paper");
    let said = new.expect(0, "parmix issuer drop 8 && parmix issuer paper 8");
    assert!(said.contains("08 was marked for paper. If that is") && !said.contains("HAND OUT"));
}

#[test]
fn no_paper_is_handed_out_while_a_revocation_or_a_move_is_owed() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "parmix issuer revoke 3 4 && parmix issuer add 4 --constituency Isles");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    assert!(organiser.expect(3, "parmix issuer paper 3").contains("3 was revoked"));
    assert!(organiser.expect(3, "parmix issuer paper 4").contains("moved to Isles"));
    organiser.expect(0, "parmix issuer revoke 3 4 && parmix issuer add 4 --constituency Isles");
    assert_eq!(issuer(&organiser, 0, "paper 4")["state"], "hand-out");
}

#[test]
fn neither_issuer_hands_out_a_paper_that_the_other_gave_in_the_replaced_round() {
    let (mut federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    let number = &issuer(&first, 0, "add eve --constituency North")["voter_number"];
    await_all_servers(&federation);
    issuer(&second, 0, &format!("add eve --constituency North --number {number}"));
    second.expect(0, "parmix issuer paper 7 eve");
    issuer(&first, 0, "paper 8");

    let (mut new_first, new_second) =
        (begin_again(&federation, &first, "again"), federation.desk("second-again"));
    propose(&mut new_first, 0, &format!("--replaces {}", first.get("ROUND")));
    make_roll_with(&new_first, &new_second, "--changes-from ../second");
    propose(&mut new_first, 0, "");
    start(&mut federation, &new_first);
    new_first.send("manifest.json", &new_second, "manifest.json");
    let number = &issuer(&new_first, 0, "add eve --constituency North")["voter_number"];
    await_all_servers(&federation);
    issuer(&new_second, 0, &format!("add eve --constituency North --number {number}"));
    second.expect(0, "rm issuer.secret");
    for (desk, id) in [(&new_first, "7"), (&new_first, "eve"), (&new_second, "8")] {
        assert_eq!(issuer(desk, 0, &format!("paper {id}"))["state"], "on-paper", "{id}");
    }
    assert_eq!(issuer(&new_second, 0, "paper 9")["state"], "hand-out");
}

/// The second issuer gives 7 a paper, and the first 8. Both then lose their folders of that round, before or after
/// they have begun its correction.
fn correct_and_lose_both_folders(is_before: bool) -> (Federation, Desk, Desk) {
    let (mut federation, first, second) = started_vote_with_two_issuers(toml::Table::new());
    issuer(&second, 0, "paper 7");
    issuer(&first, 0, "paper 8");
    let lose = || [&first, &second].map(|desk| desk.expect(0, "rm -f issuer.secret"));
    let (mut new_first, new_second) =
        (begin_again(&federation, &first, "again"), federation.desk("second-again"));
    let waiver = "--without-changes";
    let options = if is_before { [waiver; 2] } else { ["", "--changes-from ../second"] };
    if is_before {
        lose();
    }
    propose(&mut new_first, 0, &format!("--replaces {} {}", first.get("ROUND"), options[0]));
    make_roll_with(&new_first, &new_second, options[1]);
    propose(&mut new_first, 0, options[0]);
    lose();
    start(&mut federation, &new_first);
    new_first.send("manifest.json", &new_second, "manifest.json");
    (federation, new_first, new_second)
}

#[test]
fn the_other_issuer_s_marks_are_known_though_the_old_folders_are_gone() {
    let (_federation, first, second) = correct_and_lose_both_folders(false);
    for (desk, id) in [(&first, 7), (&second, 8), (&second, 7)] {
        assert_eq!(issuer(desk, 0, &format!("paper {id}"))["state"], "on-paper", "{id}");
    }
    assert_eq!(issuer(&first, 0, "paper 9")["state"], "hand-out");
    assert_eq!(issuer(&second, 0, "paper 10")["state"], "hand-out");
}

#[test]
fn neither_issuer_says_hand_out_if_it_cannot_tell_who_has_had_paper() {
    let (_federation, first, second) = correct_and_lose_both_folders(true);
    assert!(second.expect(1, "parmix issuer paper 7").contains("Leave paper ballots to the first"));
    let said = first.expect(0, "parmix issuer paper 7");
    assert!(said.contains("cannot tell who") && !said.contains("HAND OUT"), "{said}");
}

#[test]
fn a_second_issuer_who_is_new_to_the_vote_leaves_paper_to_the_first() {
    let (mut federation, mut first) = started_vote(toml::Table::new());
    issuer(&first, 0, "paper 3");
    await_all_servers(&federation);
    first.write("round.toml", &format!("second_issuer = 'B'\n{}", first.read("round.toml")));
    let second = federation.desk("second");
    propose(&mut first, 0, "");
    make_roll_with(&first, &second, "");
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    first.send("manifest.json", &second, "manifest.json");
    assert!(second.expect(1, "parmix issuer paper 3").contains("Leave paper ballots to the first"));
    assert_eq!(issuer(&first, 0, "paper 4")["state"], "hand-out");
}

#[test]
fn a_deleted_manifest_hides_no_mark_from_a_second_issuer_in_a_fresh_folder() {
    let (mut federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    issuer(&second, 0, "paper 7");
    first.write("members.csv", &(first.read("members.csv") + "a,A,Isles\n"));
    first.expect(0, "rm manifest.json");
    let new_second = federation.desk("second-again");
    propose(&mut first, 0, "");
    make_roll_with(&first, &new_second, "");
    assert!(propose(&mut first, 0, "").contains("to the second issuer"));
    make_roll_with(&first, &new_second, "--changes-from ../second");
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    first.send("manifest.json", &new_second, "manifest.json");
    assert!(new_second.expect(1, "parmix invite").contains("7 was marked for paper"));
}

#[test]
fn invite_writes_no_letter_whose_code_it_has_made_void() {
    let (_federation, organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "parmix issuer revoke 1 2 && parmix issuer add 2 --constituency Isles");
    organiser.expect(0, "parmix issuer reissue 3 && parmix issuer paper 4");
    let said = organiser.follow("invite");
    assert!(
        said.contains("codes of 6 members") && said.contains("marked them: 1, 2, 3, 4."),
        "{said}"
    );
    let ids = Vec::from_iter(links(&organiser, "letters").into_keys());
    assert_eq!(ids, ["10", "5", "6", "7", "8", "9"]);
}
