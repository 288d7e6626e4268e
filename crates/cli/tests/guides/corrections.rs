//! A correction keeps the letters and the changes, and a vote has one result, whatever is copied or restored.

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{
        await_all_servers, correct, extend, invited_vote, issuer, link, links, new_vote, open,
        propose, resume, start, started_vote, started_vote_with_two_issuers, votes,
    },
};

/// Another folder with the same vote, and one slip mended.
fn begin_again(federation: &Federation, old: &Desk, name: &str) -> Desk {
    let new = federation.desk(&format!("organiser/{name}"));
    ["round.toml", "members.csv"].into_iter().for_each(|file| old.send(file, &new, file));
    correct(&new);
    new
}

/// A copy of the vote's folder and of the federation's, as from a backup.
pub fn restored(old: &Desk, name: &str) -> Desk {
    old.expect(0, &format!("cp -r .. ../../{name}"));
    let mut copy = old.clone();
    copy.dir = old.dir.join(format!("../../{name}/vote"));
    copy
}

pub fn replace_member(organiser: &Desk, old: &str, new: &str) {
    let list = organiser.read("members.csv").replace(&format!("\n{old},"), &format!("\n{new},"));
    organiser.write("members.csv", &list);
}

/// Every body is asked to approve the round in this folder, and says why it does not.
pub fn assert_declined(federation: &Federation, organiser: &Desk, why: &str) {
    let approve = format!("echo yes | parmix approve node --round {}", organiser.get("ROUND"));
    federation.bodies.iter().for_each(|body| assert!(body.expect(1, &approve).contains(why)));
}

fn await_withdrawal(federation: &Federation, round: &str) {
    for body in &federation.bodies {
        body.wait_for(&format!(
            "(cd node/rounds/{round} && test -e key-retired -a ! -e secrets/round.secret)"
        ));
    }
}

#[test]
fn a_correction_keeps_the_letters_the_pages_and_every_change() {
    let (mut federation, mut organiser) = invited_vote(toml::toml! { term_ends = "in 3 days" });
    let (old, letters) = (restored(&organiser, "old"), links(&organiser, "letters"));
    let page = organiser.read("pages/ballot.html");
    organiser.answer(0, "forget", "yes");
    issuer(&organiser, 0, "revoke 3");
    let eve = issuer(&organiser, 0, "add eve --unusual-id --constituency North");
    let plan = organiser.read("round.toml");
    for (changed, fixed) in [
        (plan.replace("in 1h", "in 4 days"), "its term"),
        (format!("reissues = 99\n{plan}"), "late_members and reissues"),
        (plan.replace("The secretariat", "Another"), "its issuers"),
    ] {
        organiser.write("round.toml", &changed);
        assert!(propose(&mut organiser, 1, "").contains(&format!("which fixes {fixed}")));
    }
    organiser.write("round.toml", &plan);
    correct(&organiser);
    assert!(propose(&mut organiser, 0, "").contains("Any letters stay valid"));
    // This paper is handed out while the correction waits.
    assert_eq!(issuer(&old, 0, "paper 5")["round"], old.get("ROUND"));
    start(&mut federation, &organiser);
    await_withdrawal(&federation, old.get("ROUND"));
    assert!(old.expect(1, "parmix finish").contains("a correction has replaced"));
    organiser.follow("invite");
    assert!(organiser.read("pages/ballot.html") == page);
    // A desk works from a copy that was made before the correction.
    assert_eq!(issuer(&old, 0, "paper 4")["round"], organiser.get("ROUND"));
    open(&federation);
    assert!(votes(&organiser, &[&letters["1"]]) && votes(&organiser, &[link(&eve)]));
    await_all_servers(&federation);
    assert_eq!(issuer(&old, 0, "look-up 1")["state"], "voted");
    assert!(!votes(&organiser, &[&letters["3"]]) && !votes(&organiser, &[&letters["5"]]));
    assert_eq!(issuer(&old, 0, "look-up 5")["state"], "on-paper");
}

#[test]
fn two_restored_folders_give_a_vote_one_result() {
    let (mut federation, old) = started_vote(toml::Table::new());
    let (mut backup, mut late) = (restored(&old, "backup"), restored(&old, "late"));
    old.expect(0, "parmix invite && mv proposed elsewhere");
    correct(&backup);
    propose(&mut backup, 0, "");
    open(&federation);
    assert_declined(&federation, &backup, "of this vote has opened");
    replace_member(&late, "3", "eve");
    assert!(propose(&mut late, 1, "").contains("of this vote has opened"));

    // Operators who approve while the nodes are down see no opening. The board does.
    federation.nodes.fill_with(|| None);
    for body in &federation.bodies {
        body.expect(0, &format!("echo yes | parmix approve node --round {}", backup.get("ROUND")));
    }
    resume(&mut federation);
    assert!(votes(&old, &[&links(&old, "letters")["1"]]));
    federation.skip_minutes(90);
    old.follow("finish");
    for body in &federation.bodies {
        body.wait_for("test -e node/rounds/$ROUND/key-retired");
    }
    assert!(backup.expect(4, "parmix invite").contains("has not started"));
    for body in &federation.bodies {
        body.expect(0, "test $(ls node/rounds/*/begun) = node/rounds/$ROUND/begun");
    }
}

#[test]
fn restored_folders_that_change_the_list_leave_one_register_with_the_vote() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    let mut stale = restored(&organiser, "stale");
    replace_member(&organiser, "3", "eve");
    assert!(propose(&mut organiser, 0, "").contains("It takes a new register"));
    await_withdrawal(&federation, stale.get("ROUND"));
    start(&mut federation, &organiser);
    let mut backup = restored(&organiser, "backup");
    organiser.follow("invite");

    // This copy knows only the first register, on which the vote is dead.
    assert!(stale.expect(1, "parmix invite").contains("a correction has replaced"));
    replace_member(&stale, "4", "fay");
    propose(&mut stale, 0, "");
    assert_declined(&federation, &stale, "in force on another register");

    issuer(&organiser, 0, "revoke 5");
    await_all_servers(&federation);
    replace_member(&backup, "4", "fay");
    assert!(propose(&mut backup, 1, "").contains("A new one would undo that"));
    open(&federation);
    assert!(votes(&organiser, &[&links(&organiser, "letters")["eve"]]));
}

#[test]
fn a_vote_that_returns_to_its_first_register_during_an_outage_has_one_round() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    let (first, mut copy) = (organiser.get("ROUND").to_owned(), federation.desk("organiser/copy"));
    organiser.expect(0, "cp -r . ../copy && parmix invite");
    // One server cannot show that there is anything to withdraw.
    federation.nodes[1..4].fill_with(|| None);
    replace_member(&copy, "3", "eve");
    assert!(propose(&mut copy, 0, "").contains("It takes a new register"));
    propose(&mut organiser, 0, "");
    assert!(organiser.read("manifest.json").contains(&first), "it must follow the first round");
    resume(&mut federation);
    start(&mut federation, &organiser);
    await_withdrawal(&federation, &first);
}

#[test]
fn a_correction_needs_no_second_issuer_and_keeps_both_letters() {
    let (mut federation, mut first, second) = started_vote_with_two_issuers(toml::Table::new());
    second.follow("invite");
    let list = first.read("members.csv");
    replace_member(&first, "3", "eve");
    assert!(propose(&mut first, 0, "").contains("to the second issuer"));
    first.send("for-second-issuer.secret", &second, "for-second-issuer.secret");
    assert!(second.expect(1, block("step=second-issuer")).contains("has given letters"));

    first.write("members.csv", &list);
    correct(&first);
    assert!(propose(&mut first, 0, "").contains("Any letters stay valid"));
    start(&mut federation, &first);
    first.follow("invite");
    open(&federation);
    assert!(votes(&first, &[&links(&first, "letters")["1"], &links(&second, "letters")["1"]]));
}

#[test]
fn before_the_letters_the_roll_changes_only_by_a_correction() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    for command in ["revoke 3", "reissue 3", "paper 3", "add eve --unusual-id --constituency North"]
    {
        assert!(
            organiser.expect(1, &format!("parmix issuer {command}")).contains("made no letters")
        );
    }
    organiser.write("members.csv", &organiser.read("members.csv").replace("\n3,", "\neve,"));
    assert!(propose(&mut organiser, 0, "").contains("This replaces round"));
    start(&mut federation, &organiser);
    organiser.follow("invite");
    issuer(&organiser, 0, "revoke 4");
    open(&federation);
    let letters = links(&organiser, "letters");
    assert!(votes(&organiser, &[&letters["eve"]]) && !letters.contains_key("3"));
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
fn a_replaced_round_that_can_never_run_leaves_every_node_ready_and_holds_nothing_up() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::toml! { open = "in 0s" });
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, [0, 1]);
    correct(&organiser);
    propose(&mut organiser, 0, "");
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
    assert!(second.expect(0, "parmix invite").contains("The letters were made"));
}

#[test]
fn the_last_correction_withdraws_the_first_round_though_no_node_heard_of_one_between() {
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
    await_withdrawal(&federation, &first);
}

#[test]
fn a_corrected_round_can_be_approved_only_once_the_others_have_started_it() {
    let mut federation = Federation::set_up();
    // Bodies approve a round that is due, and the organiser then corrects it.
    let mut corrected = |name, approvers: &[usize], has_started| {
        let mut organiser = new_vote(&federation, name, toml::Table::new());
        propose(&mut organiser, 0, "");
        let round = organiser.get("ROUND").to_owned();
        federation.approve(&organiser, approvers.iter().copied());
        if has_started {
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
        latecomer.wait_for(&format!("parmix rounds node | grep '{round:.12}'"));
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
    let settings =
        toml::toml! { second_issuer = "The scrutineers" members = "theirs.csv" member_count = 11 };
    let (mut first, second) = (new_vote(&federation, "vote", settings), federation.desk("second"));
    first.write("theirs.csv", &(first.read("members.csv") + "99,Nobody,North\n"));
    propose(&mut first, 0, "");
    for file in ["for-second-issuer.secret", "round.toml", "members.csv", "theirs.csv"] {
        first.send(file, &second, file);
    }
    assert!(second.expect(1, "parmix issuer second").contains("fewer rows than the 11 members"));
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
    for body in &federation.bodies[..3] {
        body.wait_for(r#"curl -f "$AT/v1/status" | grep '"phase":"aborted"'"#);
    }
    assert!(organiser.expect(5, "parmix invite").contains("was aborted"));
}

#[test]
fn a_latecomer_to_a_new_register_removes_the_round_that_never_started() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    let old = organiser.get("ROUND").to_owned();
    federation.approve(&organiser, [3]);
    replace_member(&organiser, "3", "eve");
    assert!(propose(&mut organiser, 0, "").contains("It takes a new register"));
    federation.approve(&organiser, [0, 1, 2, 4]);
    federation.bodies[..3].iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
    federation.approve(&organiser, [3]);
    federation.bodies[3].wait_for(&format!("test ! -e node/rounds/{old}/secrets/round.secret"));
}
