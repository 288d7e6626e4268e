//! Changes to the roll of a round that has its letters.

use crate::{
    federation::Federation,
    guide::{Desk, block, cell},
    office::{
        await_all_servers, extend, invited_vote, invited_vote_with_two_issuers, issuer, link,
        links, lose_every_journal, new_vote, open, propose, restart_all, stall, start, votes,
    },
};
use serde_json::Value;

#[test]
fn a_board_that_has_taken_a_change_never_begins_again() {
    let (mut federation, organiser) = invited_vote(toml::Table::new());
    issuer(&organiser, 0, "revoke 3");
    lose_every_journal(&mut federation);
    for body in &federation.bodies {
        let is_stopped = r#"curl "$URL/registers/$(ls node/registers | cut -c-16)/v1/status" | grep 'Waiting will not help'"#;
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
fn a_named_reissue_is_carried_out_once_and_a_later_one_says_that_it_voids_a_replacement() {
    let (federation, organiser) = invited_vote(toml::toml! { reissues = 3 });
    let run = |command: &str| organiser.expect(0, command);
    let (kept, lost) = (
        issuer(&organiser, 0, "reissue 1 --request a"),
        issuer(&organiser, 0, "reissue 2 --request a"),
    );
    let again = block("step=reissue-again").replace("0315", "2");
    assert!(run(&again).contains("was itself a replacement"));
    // The opening begins a new stage, and the three reissues are spent.
    open(&federation);
    let said = run("parmix issuer reissue 1 --request a");
    assert!(said.contains(link(&kept)) && said.contains("THE SAME"), "{said}");
    assert!(run(&again).contains("THE SAME"));
    let undone = issuer(&organiser, 3, "reissue 2 --request a");
    assert!(undone["state"] == "superseded" && undone["link"].is_null(), "{undone}");
    assert!(votes(&organiser, &[link(&kept)]) && !votes(&organiser, &[link(&lost)]));
}

#[test]
fn adding_a_member_again_gives_the_same_code_and_says_so_and_writes_nothing() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    let added = issuer(&organiser, 0, "add eve --unusual-id --constituency North");
    assert!(added["left_over"].is_null());
    organiser.expect(0, "cp -r . ../other");
    for folder in [".", "../other"] {
        let said = organiser.expect(
            0,
            &format!("cd {folder} && parmix issuer add eve --unusual-id --constituency North"),
        );
        assert!(said.contains(link(&added)) && said.contains("done BEFORE"), "{said}");
    }
    organiser.expect(0, "diff -r -x acts.log . ../other");
    open(&federation);
    assert!(votes(&organiser, &[link(&added)]));
}

#[test]
fn a_reissued_letter_has_the_columns_of_the_members_list() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    let letter = "{% for letter in letters %}{{ letter.name }} of {{ letter.region }}: {{ letter.code }}{% endfor %}";
    organiser.write("letter.html", letter);
    issuer(&organiser, 0, "add eve --unusual-id --constituency North");
    organiser.expect(0, "parmix issuer reissue 7 eve --out again");
    assert!(organiser.read("again/letters-00001.html").contains("Member 7 of Isles"));
    assert_eq!(cell(&organiser.read("again/credentials.csv"), 1, "id"), "eve");
}

#[test]
fn one_issuer_takes_back_its_half_of_an_addition_even_with_no_reissue_left() {
    let (_federation, first, second) = invited_vote_with_two_issuers(toml::toml! { reissues = 1 });
    let number = &issuer(&first, 0, "add eve --unusual-id --constituency North")["voter_number"];
    issuer(&first, 0, "reissue eve");
    assert_eq!(issuer(&first, 0, "revoke eve")["state"], "revoked");
    issuer(&second, 3, &format!("add eve --unusual-id --constituency North --number {number}"));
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
        run(
            desk,
            code,
            &format!("add {id} --unusual-id --constituency Isles {}", number.unwrap_or_default()),
        )
    };
    let (eve, fay) = (add(&first, 0, "eve", &Value::Null), add(&first, 0, "fay", &Value::Null));
    add(&second, 3, "eve", &fay);
    let eve_too = add(&second, 0, "eve", &eve);

    let mistaken = run(&first, 0, "add gus --unusual-id --constituency North");
    add(&second, 3, "gus", &mistaken);
    assert_eq!(run(&first, 0, "revoke gus")["state"], "revoked");
    assert_eq!(run(&first, 0, "look-up gus")["state"], "revoked");
    run(
        &second,
        3,
        &format!("add gus --unusual-id --constituency North --number {}", mistaken["voter_number"]),
    );
    let gus = add(&first, 0, "gus", &Value::Null);
    let gus_too = add(&second, 0, "gus", &gus);

    open(&federation);
    assert!(votes(&first, &[link(&eve), link(&eve_too)]));
    assert!(votes(&first, &[link(&gus), link(&gus_too)]));
}

#[test]
fn a_move_revokes_only_those_who_get_a_place_and_adding_them_gives_the_code() {
    let (federation, organiser) = invited_vote(toml::toml! { late_members = 2 });
    organiser.expect(0, "parmix issuer revoke 1 2 --to Isles");
    for command in
        ["revoke 3 --to Isles", "move 3 --to Isles", "add eve --unusual-id --constituency Isles"]
    {
        assert!(issuer(&organiser, 3, command)["why"].as_str().unwrap().contains("no place left"));
    }
    let moved = issuer(&organiser, 0, "add 1 --constituency Isles");
    assert!(organiser.expect(0, &block("step=move").replace("2207", "1")).contains(link(&moved)));
    open(&federation);
    let letters = links(&organiser, "letters");
    assert!(!votes(&organiser, &[&letters["1"]]) && !votes(&organiser, &[&letters["2"]]));
    assert!(votes(&organiser, &[&letters["3"]]) && votes(&organiser, &[link(&moved)]));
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
    let number =
        issuer(&first, 0, "add eve --unusual-id --constituency North")["voter_number"].clone();
    await_all_servers(&federation);
    let add = format!("add eve --unusual-id --constituency North --number {number}");
    stall(&mut federation);
    issuer(&second, 4, &format!("{add} --patience 5"));
    // The servers that took the addition forget it.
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
    assert!(add(3, "315").contains("is a member 0315"));
    issuer(&organiser, 0, "paper 2");
    assert!(add(3, "02").contains("is a member 2"));
    assert_eq!(add(3, "55 055").matches("is added").count(), 1);
    add(0, "44");
    assert!(add(3, "044").contains("044 FAILED: there is a member 44"));
    assert!(add(3, "44.0").contains("44.0 FAILED: there is a member 44"));

    // A true late member has a way in, and that command can be run again.
    assert!(
        add(0, "044 --other-person").contains("is added")
            && add(0, "044").contains("done BEFORE")
            && add(0, "44 --other-person").contains("done BEFORE")
    );
    // The list says that these are two people, so one of them can move.
    issuer(&organiser, 0, "revoke 7");
    add(0, "7");
    // A revoked member may come back, so another spelling of their id stays taken.
    issuer(&organiser, 0, "revoke 0315");
    assert!(add(3, "315").contains("is a member 0315"));
    add(0, "0315");
}

#[test]
fn nobody_is_revoked_or_loses_a_code_unless_the_allowance_is_enough_for_all() {
    let (federation, first, _second) = invited_vote_with_two_issuers(toml::toml! { reissues = 2 });
    issuer(&first, 0, "add eve --unusual-id --constituency North");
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
    organiser.expect(0, "parmix issuer revoke 1 2 && parmix issuer paper 4");
    let added = issuer(&organiser, 0, "add 2 --constituency Isles");
    let reissued = issuer(&organiser, 0, "reissue 3");
    let said = organiser.follow("invite");
    assert!(said.contains("codes of 9 members") && said.contains("in doubt: 1."), "{said}");
    let letters = links(&organiser, "letters");
    assert!([&letters["2"], &letters["3"]] == [link(&added), link(&reissued)]);
    let ids = Vec::from_iter(letters.into_keys());
    // A mark voids a code for one round only.
    assert_eq!(ids, ["10", "2", "3", "4", "5", "6", "7", "8", "9"]);
}

#[test]
fn a_new_letter_has_the_row_on_file_or_no_code_is_voided() {
    let (federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    organiser.write("lost.csv", "id,name\n1,A caller\n");
    issuer(&organiser, 0, "reissue --list lost.csv --expect 1 --out again");
    let merged = organiser.read("again/credentials.csv");
    assert!(merged.contains("Member 1,North") && !merged.contains("caller"), "{merged}");

    organiser.write("late.csv", "id,Full name,region\n77,Eve,North\n");
    assert!(organiser.expect(1, "parmix issuer add --list late.csv").contains("Full name"));

    let (list, reissue) = (organiser.read("members.csv"), "parmix issuer reissue 2 --out second");
    for id in ["02", "99"] {
        organiser.write("members.csv", &list.replace("\n2,", &format!("\n{id},")));
        assert!(organiser.expect(1, reissue).contains("parmix issuer import"));
    }
    organiser.expect(0, "rm members.csv; parmix issuer reissue 3 --out third");
    assert!(organiser.read("third/credentials.csv").contains("Member 3,North"));
    open(&federation);
    assert!(votes(&organiser, &[&links(&organiser, "letters")["2"]]));
}
