//! A round gets either letters or a correction, whatever is copied, and whichever issuer is first.

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{
        await_all_servers, correct, extend, issuer, links, make_roll_with, new_vote, open, propose,
        start, started_vote, started_vote_with_two_issuers, votes,
    },
};

const TOO_LATE: &str = "can no longer be corrected";

/// Another folder with the same vote, and one slip mended.
fn begin_again(federation: &Federation, old: &Desk, name: &str) -> Desk {
    let new = federation.desk(&format!("organiser/{name}"));
    ["round.toml", "members.csv"].into_iter().for_each(|file| old.send(file, &new, file));
    correct(&new);
    new
}

/// These rounds start within minutes, so a node takes a correction only once its operator has removed the round.
fn remove_round(bodies: &[Desk]) {
    bodies.iter().for_each(|body| {
        body.expect(0, "echo yes | parmix retire node --round $ROUND --remove --unfinished");
    });
}

#[test]
fn before_the_letters_the_roll_changes_only_by_a_correction() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    for command in ["revoke 3", "reissue 3", "paper 3", "add eve --constituency North"] {
        assert!(
            organiser.expect(1, &format!("parmix issuer {command}")).contains("made no letters")
        );
    }
    organiser.write("members.csv", &organiser.read("members.csv").replace("\n3,", "\neve,"));
    assert!(propose(&mut organiser, 0, "").contains("This replaces round"));
    remove_round(&federation.bodies);
    start(&mut federation, &organiser);
    organiser.follow("invite");
    issuer(&organiser, 0, "revoke 4");
    open(&federation);
    let letters = links(&organiser, "letters");
    assert!(votes(&organiser, &[&letters["eve"]]) && !letters.contains_key("3"));
}

#[test]
fn no_folder_or_copy_corrects_a_round_that_has_letters_even_unapproved_ones() {
    let federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    organiser.expect(0, "cp -r . ../copy && parmix invite --unapproved");
    let mut new = begin_again(&federation, &organiser, "again");
    assert!(
        propose(&mut new, 1, &format!("--replaces {}", organiser.get("ROUND"))).contains(TOO_LATE)
    );
    let in_copy = "cp round.toml ../copy && cd ../copy && echo yes | parmix propose";
    assert!(new.expect(1, in_copy).contains(TOO_LATE));
    correct(&organiser);
    assert!(propose(&mut organiser, 1, "").contains(TOO_LATE));
    federation.bodies[0].expect(0, "test $(parmix rounds node | wc -l) = 1");
}

#[test]
fn a_copy_from_before_a_correction_makes_no_letters_for_the_replaced_round() {
    let (_federation, mut organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "cp -r . ../copy");
    correct(&organiser);
    propose(&mut organiser, 0, "");
    for option in ["", "--unapproved"] {
        let said = organiser.expect(1, &format!("cd ../copy && echo yes | parmix invite {option}"));
        assert!(said.contains("replaces this one"));
    }
    organiser.expect(0, "test ! -e ../copy/letters");
}

#[test]
fn a_backup_of_both_folders_from_before_the_letters_replaces_no_round_that_is_in_use() {
    let (federation, organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "cp -r .. ../../backup && parmix invite");
    let in_backup =
        "cd ../../backup/vote && sed -i s/Annual/Annual,/ round.toml && echo yes | parmix propose";
    assert!(organiser.expect(1, in_backup).contains(TOO_LATE));
    // With the round's own folder out of reach, only the organiser's yes is in the way while the board is blank.
    organiser.expect(0, "mv proposed elsewhere");
    let said = organiser.expect(
        0,
        &format!("cp -r ../../backup ../../again && {}", in_backup.replace("backup", "again")),
    );
    let correction = said.lines().find_map(|line| line.strip_prefix("Round ")).unwrap();
    issuer(&organiser, 0, "revoke 3");
    await_all_servers(&federation);
    assert!(organiser.expect(1, in_backup).contains(TOO_LATE));
    let approve = format!("echo yes | parmix approve node --round {correction}");
    assert!(federation.bodies[0].expect(1, &approve).contains("whose letters are in use"));
}

#[test]
fn a_round_with_a_receipt_is_not_replaced_and_is_kept_by_a_node_that_cannot_see_it() {
    let (mut federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.expect(0, "cp -r .. ../../backup && parmix invite && mv proposed elsewhere");
    let mut backup = old.clone();
    backup.dir = old.dir.join("../../backup/vote");
    correct(&backup);
    propose(&mut backup, 0, "");
    assert!(votes(&old, &[&links(&old, "letters")["1"]]));
    await_all_servers(&federation);
    let approve = format!("echo yes | parmix approve node --round {}", backup.get("ROUND"));
    assert!(federation.bodies[0].expect(1, &approve).contains("whose letters are in use"));

    federation.nodes.fill_with(|| None);
    let body = &federation.bodies[0];
    body.expect(1, &format!("rm -r node/rounds/$ROUND/data && {approve}"));
    body.expect(0, "cd node/rounds/$ROUND && test ! -e removed -a -e secrets/round.secret");
}

#[test]
fn two_restored_folders_give_a_vote_one_result() {
    let (federation, old) = started_vote(toml::toml! { open = "in 0s" });
    old.expect(0, "cp -r .. ../../backup && parmix invite && mv proposed elsewhere");
    let mut backup = old.clone();
    backup.dir = old.dir.join("../../backup/vote");
    correct(&backup);
    propose(&mut backup, 0, "");
    let round = backup.get("ROUND");
    for body in &federation.bodies {
        let said = body.expect(1, &format!("echo yes | parmix approve node --round {round}"));
        assert!(said.contains("of the same vote"), "{said}");
    }
    assert!(votes(&old, &[&links(&old, "letters")["1"]]));
}

#[test]
fn what_version_0_3_0_did_to_a_roll_is_neither_undone_nor_added_to() {
    let federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/issuer-0.3.0");
    organiser.expect(0, &format!("cp {fixture}/issuer.secret ."));
    assert!(propose(&mut organiser, 1, "").contains("a correction would undo that"));

    organiser.expect(0, &format!("cp {fixture}/issuer.secret {fixture}/manifest.json ."));
    for command in ["paper 4", "add fay --constituency North"] {
        let said = organiser.expect(1, &format!("parmix issuer {command} --patience 1"));
        assert!(said.contains("with that version"), "{said}");
    }
    organiser.expect(0, &format!("cmp {fixture}/issuer.secret issuer.secret"));
}

#[test]
fn a_correction_needs_the_second_issuer_who_then_makes_no_letters_for_the_old_round() {
    let (mut federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    correct(&first);
    assert!(propose(&mut first, 0, "").contains("to the second issuer"));
    make_roll_with(&first, &second);
    for desk in [&first, &second] {
        assert!(desk.expect(1, "parmix invite").contains("have begun a correction"));
    }
    assert!(propose(&mut first, 0, "").contains("This replaces round"));
    assert!(propose(&mut first, 0, "").contains("unchanged"));
    remove_round(&federation.bodies);
    start(&mut federation, &first);
    first.send("manifest.json", &second, "manifest.json");
    let letters = [&first, &second].map(|desk| (desk.follow("invite"), links(desk, "letters")).1);
    open(&federation);
    assert!(votes(&first, &[&letters[0]["1"], &letters[1]["1"]]));
}

#[test]
fn a_round_for_which_only_the_second_issuer_has_made_letters_is_not_corrected() {
    let (federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    second.follow("invite");
    let seconds_link = links(&second, "letters")["1"].clone();
    let (plan, roll) = (first.read("round.toml"), "roll.bin roll.json");
    first.expect(0, &format!("cp {roll} .."));
    correct(&first);
    assert!(propose(&mut first, 0, "").contains("to the second issuer"));
    first.send("for-second-issuer.secret", &second, "for-second-issuer.secret");
    assert!(second.expect(1, block("step=second-issuer")).contains("cannot be corrected"));
    second.answer(0, "forget", "yes");
    first.send("for-second-issuer.secret", &second, "for-second-issuer.secret");
    assert!(second.expect(1, block("step=second-issuer")).contains("cannot be corrected"));

    // Nor is there a way round that folder.
    make_roll_with(&first, &federation.desk("second-again"));
    assert!(propose(&mut first, 1, "").contains("may have made its letters"));
    first.write("round.toml", &plan.replace("second_issuer", "#"));
    assert!(propose(&mut first, 1, "").contains("may have made its letters"));

    // The round that has those letters still runs.
    first.write("round.toml", &plan);
    first.expect(0, &format!("cd .. && mv {roll} vote"));
    assert!(first.answer(4, "invite", "no").contains("Has it refused"));
    first.answer(0, "invite", "yes");
    open(&federation);
    assert!(votes(&first, &[&links(&first, "letters")["1"], &seconds_link]));
}

#[test]
fn a_replaced_round_that_can_never_run_leaves_every_node_ready_and_holds_nothing_up() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::toml! { open = "in 0s" });
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, [0, 1]);
    correct(&organiser);
    propose(&mut organiser, 0, "");
    remove_round(&federation.bodies[..2]);
    start(&mut federation, &organiser);
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$URL/readyz""#));
    organiser.follow("invite");
    assert_eq!(issuer(&organiser, 0, "paper 2")["state"], "hand-out");
    assert!(votes(&organiser, &[&links(&organiser, "letters")["1"]]));
}

#[test]
fn metrics_show_the_version_and_a_proposal_that_waits() {
    let mut federation = Federation::set_up();
    let shows = |federation: &Federation, line: &str| {
        federation.bodies[0].wait_for(&format!(r#"curl -f "$URL/metrics" | grep -Fx '{line}'"#));
    };
    shows(&federation, concat!("parmix_version{version=\"", env!("CARGO_PKG_VERSION"), "\"} 1"));
    let organiser = federation.propose("vote", "in 1h", "in 2h");
    shows(&federation, "parmix_proposals_waiting 1");
    federation.approve(&organiser, [0]);
    shows(&federation, "parmix_proposals_waiting 0");
}

#[test]
fn a_declined_correction_moves_no_member() {
    let (_federation, organiser) = started_vote(toml::Table::new());
    let look_up = || organiser.expect(0, "parmix issuer look-up 1 2 3 4 5 6 7 8 9 10");
    let (before, list) = (look_up(), organiser.read("members.csv"));
    organiser.write("members.csv", &list.replace("\n1,", "\nada,").replace("\n6,", "\nbo,"));
    organiser.answer(4, "propose", "no");
    organiser.write("members.csv", &list);
    assert_eq!(look_up(), before);
    assert!(organiser.follow("propose").contains("unchanged"));
    organiser.follow("invite");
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
fn the_last_correction_removes_the_first_round_though_no_node_heard_of_one_between() {
    let (mut federation, mut organiser) =
        started_vote(toml::toml! { open = "in 50m" approve_by = "in 40m" });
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
    assert!(approve(1, &withdrawn).contains("no node shows that it has started"));
    assert!(!approve(0, &opened).contains("lacks its secret"));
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
    assert!(old.expect(1, "parmix invite").contains("replaces this one"));
    new.expect(0, "parmix invite --unapproved");
    assert!(old.expect(1, "echo yes | parmix invite").contains("replaces this one"));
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
    first.write("theirs.csv", &(first.read("members.csv") + "99,Nobody,North\n"));
    propose(&mut first, 0, "");
    for file in ["for-second-issuer.secret", "round.toml", "members.csv", "theirs.csv"] {
        first.send(file, &second, file);
    }
    assert!(second.expect(1, "parmix issuer second").contains("you have 10, and it has 11"));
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
    extend(&mut federation);
    federation.bodies[..3].iter().for_each(|body| _ = body.follow("abort"));
    organiser.expect(5, "parmix status --watch");
    await_all_servers(&federation);
    assert!(federation.bodies[0].expect(3, block("step=extend")).contains("too late"));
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
fn a_federation_s_folder_from_before_the_letters_lets_no_other_folder_correct_their_round() {
    let (federation, organiser) = started_vote(toml::Table::new());
    organiser.expect(0, "cp -r ../federation ../backup && cp -r . ../copy && parmix invite");
    organiser.expect(0, "rm -r ../federation && mv ../backup ../federation");
    let mut new = begin_again(&federation, &organiser, "again");
    let replaces = format!("--replaces {}", organiser.get("ROUND"));
    assert!(propose(&mut new, 1, &replaces).contains(TOO_LATE));
    let in_copy = "cp round.toml ../copy && cd ../copy && echo yes | parmix propose";
    assert!(new.expect(1, in_copy).contains(TOO_LATE));
}
