//! `approve` and `forget` destroy nothing that is still needed, and a server has its say in what it did not approve.

use crate::{
    corrections::replace_member,
    federation::Federation,
    guide::{Desk, block},
    office::{
        abort, invited_vote, links, list_of, new_vote, open, propose, start, started_vote,
        usual_members, votes,
    },
};

/// A new folder with a meeting that begins in an hour.
fn new_meeting(federation: &Federation) -> Desk {
    let organiser = federation.desk("organiser/congress");
    organiser.expect(0, &format!("cd ..\n{}", block("step=new-meeting")));
    organiser.write("members.csv", &list_of(&usual_members()));
    let mut plan: toml::Table = block("file=meeting.toml").parse().unwrap();
    plan.extend(toml::toml! { open = "in 1h" close = "in 2h" fewest_ballots = 2 });
    organiser.write("round.toml", &plan.to_string());
    organiser
}

/// A new folder with a vote under an embargo, on the letters of `first`.
fn later_vote(federation: &Federation, first: &Desk) -> Desk {
    first.expect(0, "parmix new ../later --after .");
    let later = federation.desk("organiser/later");
    let mut plan: toml::Table = later.read("round.toml").parse().unwrap();
    plan.remove("close");
    plan.extend(toml::toml! {
        open = "in 10m" cutoff = "in 1h" embargo_until = "in 30h" auto_extend = "off" fewest_ballots = 1
        question = [{ title = "Do you accept?", options = ["Yes", "No"] }]
    });
    later.write("round.toml", &plan.to_string());
    later
}

fn propose_series(organiser: &Desk) -> String {
    let said = organiser.answer(0, "propose", "yes");
    said.lines().find_map(|line| line.strip_prefix("Series ")).unwrap().to_owned()
}

fn approve(body: &Desk, id: &str) -> String {
    body.expect(0, &format!("echo yes | parmix approve node --round {id}"))
}

/// Waits until this node's only register has approved something.
fn await_an_approval(body: &Desk) {
    body.wait_for(
        r#"curl "$URL/registers/$(ls node/registers | cut -c -16)/v1/status" | grep '"standing":"approved"'"#,
    );
}

#[test]
fn a_correction_on_a_new_register_keeps_the_old_board_and_its_aborted_round() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    let first = federation.bodies.clone();
    abort(&federation, &organiser);
    propose(&mut organiser, 0, "");
    let unapproved = organiser.get("ROUND").to_owned();
    assert_ne!(unapproved, first[0].get("ROUND"));
    replace_member(&organiser, "3", "eve");
    assert!(propose(&mut organiser, 0, "").contains("It takes a new register"));
    let ask = format!("echo no | parmix approve node --round {}", organiser.get("ROUND"));
    let said = first[0].expect(4, &ask);
    start(&mut federation, &organiser);
    for body in &first {
        body.expect(0, "test ! -e node/registers/*/removed -a ! -e node/rounds/$ROUND/removed");
        body.wait_for(r#"curl -f "$AT/v1/result""#);
        body.expect(0, &format!("test -e node/rounds/{unapproved}/removed"));
    }
    assert!(said.split_once("also removes").unwrap().1.contains(&unapproved[..12]));
}

#[test]
fn a_body_that_declined_a_series_helps_to_end_it_and_a_late_approval_keeps_its_correction() {
    let federation = Federation::set_up();
    let (organiser, bodies) = (new_meeting(&federation), &federation.bodies);
    let old = propose_series(&organiser);
    // This node never runs the register, so the command itself must reach the board.
    let decliner = federation.desk("decliner");
    decliner
        .expect(0, &format!("cp -a ../north/node . && parmix retire node --round {old} --remove"));
    bodies[1..].iter().for_each(|body| _ = approve(body, &old));
    bodies[1..].iter().for_each(await_an_approval);
    assert!(bodies[1].follow("end-series").contains("1 of the 3 needed"));
    bodies[2].follow("end-series");
    assert!(decliner.follow("end-series").contains("has ended"));

    replace_member(&organiser, "3", "eve");
    let new = propose_series(&organiser);
    bodies[0].wait_for(&format!("parmix rounds node | grep '{old:.12}  ended'"));
    let said = approve(&bodies[0], &old);
    approve(&bodies[0], &new);
    assert!(said.contains("HAS ENDED"));
    bodies[0].expect(0, "test -z $(find node -name removed)");
}

#[test]
fn a_body_that_has_not_approved_a_round_or_has_declined_it_can_extend_and_abort_it() {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", toml::Table::new());
    propose(&mut organiser, 0, "");
    federation.approve(&organiser, 1..5);
    federation.bodies[1].wait_for(r#"curl -f "$AT/v1/key""#);
    let until = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(5);
    let other = &mut federation.bodies[0];
    other.set("ROUND", organiser.get("ROUND"));
    // Its node joins the board without a yes.
    other.wait_for(r#"curl -f "$URL/v1/rounds" | grep "$ROUND" && curl -f "$URL/readyz""#);
    other.set("UNTIL", until.strftime("%F %R[UTC]"));
    let said = other.expect(4, block("step=extend"));
    assert!(
        said.contains("1 of the 3 servers needed") && said.contains("will pass its consent on")
    );
    assert!(other.follow("give-up").contains("5 nodes now show"));
    abort(&federation, &organiser);
}

#[test]
fn the_desk_is_kept_for_a_later_vote_under_an_embargo_and_while_the_nodes_are_silent() {
    let (mut federation, first) = invited_vote(toml::Table::new());
    let letters = links(&first, "letters");
    abort(&federation, &first);
    first.expect(5, "parmix finish");
    let mut later = later_vote(&federation, &first);
    propose(&mut later, 0, "");
    start(&mut federation, &later);
    open(&federation);
    assert!(votes(&later, &[&letters["1"]]));
    federation.skip_minutes(90);
    for body in &federation.bodies {
        body.wait_for(r#"curl -f "$AT/v1/status" | grep embargoed"#);
    }
    first.answer(0, "forget", "yes");
    first.expect(0, "test -e pseudonyms.secret -a ! -e letters.secret");

    federation.nodes.fill_with(|| None);
    let said = first.answer(0, "forget", "yes");
    first.expect(0, "test -e pseudonyms.secret");
    assert!(said.contains("too few servers say"));
}

#[test]
fn liars_and_silence_do_not_make_a_board_look_unstarted() {
    let mut federation = Federation::set_up();
    let organiser = new_meeting(&federation);
    let Federation { nodes, bodies, .. } = &mut federation;
    let old = propose_series(&organiser);
    let leave = "parmix retire node --round $(ls node/registers) --remove --unfinished";
    bodies[0].expect(0, leave);
    bodies[1..].iter().for_each(|body| _ = approve(body, &old));
    await_an_approval(&bodies[3]);
    // North never ran the board, south now denies it, and east is silent.
    nodes[1..3].fill_with(|| None);
    bodies[1].expect(0, leave);
    nodes[1] = Some(bodies[1].start("serve"));
    bodies[1].wait_for(r#"curl -f "$URL/healthz""#);
    replace_member(&organiser, "3", "eve");
    let new = propose_series(&organiser);
    let said = bodies[3].expect(1, &format!("echo yes | parmix approve node --round {new}"));
    assert!(said.contains("too few nodes say"));
}

#[test]
fn a_strict_round_ends_though_a_server_has_lost_its_secret() {
    let (mut federation, organiser) = invited_vote(toml::toml! { strict_secrecy = true });
    open(&federation);
    assert!(votes(&organiser, &[&links(&organiser, "letters")["1"]]));
    // Three of four must confirm, and west is away.
    federation.nodes[0] = None;
    federation.bodies[0].expect(0, "rm node/rounds/$ROUND/secrets/round.secret");
    federation.nodes[0] = Some(federation.bodies[0].start("serve"));
    federation.nodes[3] = None;
    federation.skip_minutes(90);
    organiser.follow("finish");
}

#[test]
fn a_series_is_approved_only_once_the_one_that_it_replaces_is_dead() {
    let mut federation = Federation::set_up();
    let organiser = new_meeting(&federation);
    let Federation { nodes, bodies, .. } = &mut federation;
    let old = propose_series(&organiser);
    // The board starts only after the organiser has looked.
    nodes[2..].fill_with(|| None);
    bodies.iter().for_each(|body| _ = approve(body, &old));
    organiser.expect(0, "rm -r chair series.json");
    let new = propose_series(&organiser);
    for (node, body) in nodes.iter_mut().zip(&*bodies).skip(2) {
        *node = Some(body.start("serve"));
    }
    bodies.iter().for_each(await_an_approval);
    let approve_new = format!("echo yes | parmix approve node --round {new}");
    assert!(bodies[0].expect(1, &approve_new).contains("end-series"));
    for body in &bodies[..3] {
        body.expect(0, &format!("parmix end-series node --round {old}"));
    }
    bodies[0].wait_for(&approve_new);
}

#[test]
fn a_backup_of_a_later_votes_folder_proposes_a_correction() {
    let (federation, first) = invited_vote(toml::Table::new());
    let mut later = later_vote(&federation, &first);
    later.expect(0, "sed -i '0,/^title = .*/s//title = \"Later\"/' round.toml");
    later.expect(0, "cp -r . ../backup");
    propose(&mut later, 0, "");
    let mut backup = federation.desk("organiser/backup");
    assert!(propose(&mut backup, 0, "").contains("This replaces round"));
    assert!(backup.read("manifest.json").contains(later.get("ROUND")));
}
