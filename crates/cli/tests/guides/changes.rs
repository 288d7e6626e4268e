//! Changes to the roll of a round that has its letters.

use crate::{
    federation::Federation,
    guide::{Desk, cell},
    office::{
        await_all_servers, extend, invited_vote, invited_vote_with_two_issuers, issuer, link,
        links, lose_every_journal, new_vote, open, propose, restart_all, start, votes,
    },
};
use serde_json::Value;

#[test]
fn a_board_that_has_taken_a_change_never_begins_again() {
    let (mut federation, organiser) = invited_vote(toml::Table::new());
    issuer(&organiser, 0, "revoke 3");
    lose_every_journal(&mut federation);
    for body in &federation.bodies {
        let is_stopped = r#"curl "$AT/v1/status" | grep '"for_good":true'"#;
        body.wait_for(&format!(r#"{is_stopped} || curl -f "$AT/v1/key""#));
        body.expect(0, is_stopped);
    }
    // Ten minutes are left until the opening, and each node has heard from all the others.
    organiser.expect(4, "parmix issuer look-up 3 --patience 5");
    federation.skip_minutes(30);
    let revoked = &links(&organiser, "letters")["3"];
    organiser.expect(0, &format!("! parmix submit {revoked} --answer Yes --patience 5"));
    organiser.expect(0, "test ! -e receipt.bin");
}

#[test]
fn a_desk_is_told_to_wait_while_the_board_could_begin_again() {
    let (mut federation, organiser) =
        invited_vote(toml::toml! { open = "in 25m" approve_by = "in 20m" });
    assert!(organiser.expect(1, "parmix issuer revoke 3").contains("the roll can change from"));
    lose_every_journal(&mut federation);
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
    open(&federation);
    assert_eq!(issuer(&organiser, 0, "revoke 3")["state"], "revoked");
    let letters = links(&organiser, "letters");
    assert!(!votes(&organiser, &[&letters["3"]]) && votes(&organiser, &[&letters["4"]]));
}

#[test]
fn no_desk_voids_another_s_new_code_unless_it_is_told_to() {
    let (federation, organiser) = invited_vote(toml::toml! { reissues = 10 });
    organiser.expect(0, "cp -r . ../other");
    let other = |code, command: &str| {
        organiser.expect(code, &format!("cd ../other && parmix issuer {command}"))
    };
    let (kept, lost) = (issuer(&organiser, 0, "reissue 1"), issuer(&organiser, 0, "reissue 2"));
    await_all_servers(&federation);
    for _ in 0..2 {
        assert!(other(3, "reissue 1").contains("another desk has given this member a new code"));
    }
    other(0, "reissue 2 --void-other-desks");
    other(0, "reissue 2");
    open(&federation);
    assert!(votes(&organiser, &[link(&kept)]) && !votes(&organiser, &[link(&lost)]));
}

#[test]
fn adding_a_member_again_shows_their_code_only_if_nobody_can_have_seen_it() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    organiser.expect(0, "cp -r . ../other");
    let add = "parmix issuer add eve --constituency North";
    let added = issuer(&organiser, 0, "add eve --constituency North");
    await_all_servers(&federation);
    for folder in [".", "../other", "../other"] {
        let said = organiser
            .expect(0, &format!("cd {folder} && {add} && {add} --out again && test ! -e again"));
        assert!(said.contains("was added before") && !said.contains("Link"), "{said}");
    }
    open(&federation);
    assert!(votes(&organiser, &[link(&added)]));
}

#[test]
fn a_reissued_letter_has_the_columns_of_the_members_list() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    let letter = "{% for letter in letters %}{{ letter.name }} of {{ letter.region }}: {{ letter.code }}{% endfor %}";
    organiser.write("letter.html", letter);
    issuer(&organiser, 0, "add eve --constituency North");
    organiser.expect(0, "parmix issuer reissue 7 eve --out again");
    assert!(organiser.read("again/letters-00001.html").contains("Member 7 of Isles"));
    assert_eq!(cell(&organiser.read("again/credentials.csv"), 1, "id"), "eve");
}

#[test]
fn a_member_whom_only_one_issuer_has_added_is_not_revoked_unless_the_code_can_be_voided() {
    let (federation, first, second) = invited_vote_with_two_issuers(toml::toml! { reissues = 1 });
    let number = &issuer(&first, 0, "add eve --constituency North")["voter_number"];
    await_all_servers(&federation);
    issuer(&first, 0, "reissue eve");
    await_all_servers(&federation);
    issuer(&first, 3, "revoke eve");
    issuer(&second, 0, &format!("add eve --constituency North --number {number}"));
}

#[test]
fn two_issuers_share_the_paper_ballots() {
    let (_federation, first, second) =
        invited_vote_with_two_issuers(toml::toml! { paper_ballots = 3 });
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
    let (federation, first, second) = invited_vote_with_two_issuers(toml::Table::new());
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
    let (_federation, organiser) = invited_vote(toml::toml! { late_members = 2 });
    assert!(
        organiser.expect(1, "parmix issuer revoke 1 2 3 --to Isles").contains("has 2 places left")
    );
    assert!(!organiser.expect(0, "parmix issuer look-up 1 2 3").contains("revoked"));
    organiser.expect(0, "parmix issuer revoke 1 2 --to Isles");
}

#[test]
fn a_move_keeps_its_places_until_they_are_taken_or_given_up() {
    let (_federation, organiser) = invited_vote(toml::toml! { late_members = 3 });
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
fn a_letter_that_is_reissued_after_an_extension_gives_the_new_cutoff() {
    let (mut federation, organiser) = invited_vote(toml::Table::new());
    let until = extend(&mut federation);
    organiser.expect(0, "TZ=UTC parmix issuer reissue 1 --out again");
    let closes = until.strftime("%B %Y, %R UTC</b>").to_string();
    assert!(organiser.read("again/letters-00001.html").contains(&closes));
}

#[test]
fn an_addition_that_was_cut_short_does_not_fill_a_slot_that_the_other_issuer_has_voided() {
    let (mut federation, first, second) = invited_vote_with_two_issuers(toml::Table::new());
    let number = issuer(&first, 0, "add eve --constituency North")["voter_number"].clone();
    await_all_servers(&federation);
    let add = format!("add eve --constituency North --number {number}");
    federation.nodes[2..].fill_with(|| None);
    issuer(&second, 4, &format!("{add} --patience 5"));
    // The two servers that took the addition forget it.
    restart_all(&mut federation);
    assert_eq!(issuer(&first, 0, "revoke eve --patience 500")["state"], "revoked");
    await_all_servers(&federation);
    issuer(&second, 3, &add);
    issuer(&second, 3, "paper eve");
}

#[test]
fn an_id_with_other_leading_zeros_is_added_only_as_another_person() {
    let mut federation = Federation::set_up();
    let mut organiser =
        new_vote(&federation, "vote", toml::toml! { late_members = 20 member_count = 12 });
    let more = "0315,A,North\n007,B,North\n";
    organiser.write("members.csv", &(organiser.read("members.csv") + more));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    organiser.follow("invite");
    let add = |code, ids: &str| {
        organiser.expect(code, &format!("parmix issuer add {ids} --constituency Isles"))
    };
    assert!(add(3, "315").contains("has a member 0315"));
    issuer(&organiser, 0, "paper 2");
    assert!(add(3, "02").contains("has a member 2"));
    assert!(add(3, "44 044").contains("044 FAILED: this round has a member 44"));
    assert!(add(3, "44.0").contains("44.0 FAILED: this round has a member 44"));

    // A true late member has a way in, and that command can be run again.
    assert!(
        add(0, "044 --other-person").contains("is added")
            && add(0, "044").contains("was added before")
    );
    // The list says that these are two people, so one of them can move.
    issuer(&organiser, 0, "revoke 7");
    add(0, "7");
    // An id is mended, and the old one must not come back beside it.
    issuer(&organiser, 0, "revoke 0315");
    add(0, "315");
    assert!(add(3, "0315").contains("has a member 315"));
}

#[test]
fn nobody_is_revoked_or_loses_a_code_unless_the_allowance_is_enough_for_all() {
    let (federation, first, _second) = invited_vote_with_two_issuers(toml::toml! { reissues = 2 });
    issuer(&first, 0, "add eve --constituency North");
    assert!(first.expect(3, "parmix issuer revoke 1 2 3").contains("2 revocations left"));
    first.expect(0, "parmix issuer revoke 4 5");
    await_all_servers(&federation);
    first.expect(0, "parmix issuer revoke 4 5");
    issuer(&first, 3, "revoke eve");
    first.expect(0, "parmix issuer reissue 6 7");
}

#[test]
fn invite_writes_no_letter_whose_code_it_has_made_void() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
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
