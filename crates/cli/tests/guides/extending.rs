//! `parmix extend` keeps every consent, and calls certain only what is.

use std::{fs, thread};

use rustix::process::Signal;

use crate::{
    federation::Federation,
    guide::{Desk, block},
};

/// A time as `--until` takes it, for a cutoff so many hours from now.
fn in_hours(hours: i64) -> String {
    let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(hours);
    time.strftime("%F %R[UTC]").to_string()
}

#[track_caller]
fn extend(body: &mut Desk, until: &str, code: i32) -> String {
    body.set("UNTIL", until);
    body.expect(code, block("step=extend"))
}

#[test]
fn a_second_consent_does_not_undo_the_first_and_an_earlier_time_is_not_called_the_cutoff() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("twice", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    federation.members(&organiser, 0..5);
    let [earlier, agreed, later] = [2, 3, 4].map(in_hours);
    let Federation { nodes, bodies, .. } = &mut federation;
    nodes.fill_with(|| None);
    for body in &mut bodies[..3] {
        extend(body, &agreed, 4);
    }
    extend(&mut bodies[0], &later, 4);

    for (node, body) in nodes.iter_mut().zip(bodies.iter()) {
        *node = Some(body.start("serve"));
    }
    let shows_it =
        format!("parmix status | grep 'extended to .*{}'", agreed.trim_end_matches("[UTC]"));
    organiser.expect(0, &format!("timeout 120 sh -c \"until {shows_it}; do sleep 0.1; done\""));
    bodies[3].set("UNTIL", &agreed);
    bodies[3].wait_for(block("step=extend").trim());
    assert!(extend(&mut bodies[3], &earlier, 4).contains("is NOT the cutoff"));
}

#[test]
fn a_server_signs_with_a_damaged_secret_and_a_disk_that_keeps_nothing() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("damaged", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    federation.members(&organiser, 0..5);
    let until = in_hours(2);
    let until_ms = until.parse::<jiff::Zoned>().unwrap().timestamp().as_millisecond();
    let body = &mut federation.bodies[0];
    body.expect(0, "head -c 32 /dev/urandom > node/rounds/$ROUND/secrets/round.secret");
    // No file can take the place of a folder.
    body.expect(0, &format!("mkdir node/rounds/$ROUND/consent-{until_ms}.json"));
    assert!(extend(body, &until, 4).contains("NOT on this server's disk"));
    assert!(extend(&mut federation.bodies[1], &until, 4).contains("2 of the 3 servers"));
}

#[test]
fn servers_that_have_forgotten_their_vote_for_the_seal_make_no_extension_certain() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("sealed", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    federation.members(&organiser, 0..5)[0].follow("vote");
    federation.nodes[0] = None;
    federation.skip_an_hour();
    organiser.expect(0, "parmix status --until sealed");

    let Federation { nodes, bodies, .. } = &mut federation;
    nodes.fill_with(|| None);
    for body in &bodies[1..3] {
        fs::remove_dir_all(body.dir.join("node")).unwrap();
        body.answer(0, "restore", "$PAPER");
    }
    for (node, body) in nodes.iter_mut().zip(bodies.iter()).take(3) {
        *node = Some(body.start("serve"));
        body.wait_for(r#"curl -f "$AT/v1/status""#);
    }
    let until = in_hours(2);
    extend(&mut bodies[0], &until, 4);
    extend(&mut bodies[1], &until, 4);
    assert!(extend(&mut bodies[2], &until, 4).contains("NOT certain yet"));
}

#[test]
fn operators_who_sign_together_while_a_node_is_silent_hear_of_no_later_cutoff() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("together", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    federation.members(&organiser, 0..5);
    federation.nodes[3].as_ref().unwrap().signal(Signal::STOP);
    let until = in_hours(2);
    let script = format!("{} 2>&1 || test $? = 4", block("step=extend").trim());
    thread::scope(|scope| {
        for body in &mut federation.bodies[..3] {
            body.set("UNTIL", &until);
            scope.spawn(|| assert!(!body.expect(0, &script).contains("NOT the cutoff")));
        }
    });
}
