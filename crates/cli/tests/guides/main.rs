//! Follows docs/operator.md and docs/organiser.md as written, over TLS, in separate folders that
//! exchange only what the guides say to send.

#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used, reason = "this is a test")]

mod casting;
mod changes;
mod clerks;
mod corrections;
#[path = "../support/counts.rs"]
mod counts;
mod desk_faults;
mod desks;
mod ending;
mod extending;
mod federation;
mod general_meeting;
mod guide;
mod interruptions;
mod issuers;
mod keeping;
mod lagging;
mod mail;
mod meeting;
mod migration;
mod model;
mod office;
mod paper;
mod reruns;
mod rulebook;
mod series;
mod successors;
mod which;
mod wording;

use std::fs;

use federation::{Federation, certify, write_down_key};
use guide::{Desk, block, blocks};
use rustix::process::Signal;
use serde_json::{Value, json};

/// What the round's address on a body's own node answers.
fn get(body: &Desk, path: &str) -> String {
    body.expect(0, &format!(r#"curl -fsS "$AT{path}""#))
}

#[test]
fn the_guides_lead_through_two_votes_in_a_row_with_a_typo_a_lost_machine_and_an_absent_server() {
    let mut federation = Federation::set_up();
    let mut organiser = federation.propose("first", "in 1h", "in 2h");
    let said = organiser.expect(4, "parmix status");
    assert!(said.starts_with("The round waits for approvals") && !said.contains("not running"));
    federation.approve(&organiser, [0, 4]);
    let mistaken = federation.bodies[0].expect(0, "ls node/rounds/*/secrets/round.secret");
    federation.replace(&mut organiser, "in 0s", "in 20m");
    assert!(federation.bodies[0].answer(4, "approve", "no").contains("any 2 of the 4 servers"));
    // Those who approved the mistake come first. `corrections` has the case of a latecomer.
    federation.approve(&organiser, [0, 4, 1, 2, 3]);
    for body in &federation.bodies {
        body.expect(
            0,
            &format!("test ! -e {} && test $(parmix rounds node | wc -l) = 1", mistaken.trim()),
        );
    }
    let members = federation.members(&organiser, 0..5);
    let again = organiser.follow("propose");
    assert!(again.contains(organiser.get("ROUND")) && again.contains("Every body has approved"));
    let pages = organiser.read("pages/pages.json");
    assert!(organiser.follow("invite").contains("their secret is destroyed"));
    assert_eq!(organiser.read("pages/pages.json"), pages);
    members[0].follow("vote");
    members[1].follow("vote");
    members[2]
        .expect(0, r#"parmix submit "$LINK" --manifest manifest.json --answer No --answer "" --answer 2 --comment =1+1"#);
    let second = r#"parmix submit "$LINK" --manifest manifest.json --answer No --answer "" --answer "" --receipt other.bin"#;
    assert!(members[0].expect(3, second).contains("already submitted"));

    let Federation { nodes, bodies, .. } = &mut federation;
    let (mislaid, again) = (bodies[1].get("PAPER").to_owned(), bodies[1].follow("backup"));
    write_down_key(&mut bodies[1], &again);
    nodes[1] = None;
    fs::remove_dir_all(bodies[1].dir.join("node")).unwrap();
    assert!(bodies[1].answer(1, "restore", &mislaid).contains("another backup's key"));
    assert!(bodies[1].answer(1, "restore", "${PAPER%?}").contains("has a slip"));
    bodies[1].answer(0, "restore", "$PAPER");
    let capacity = bodies[1].follow("preflight");
    assert!(capacity.contains("members a second") && capacity.contains("one connection a member"));
    nodes[1] = Some(bodies[1].start("serve"));
    bodies[1].wait_for(r#"curl -f "$AT/readyz""#);
    organiser.wait_for("parmix status --manifest manifest.json --nodes");
    assert!(bodies[0].follow("preflight").contains("answers at its public URL"));
    assert_alerts_use_only(&bodies[0].follow("watch"));

    federation.skip_minutes(20);
    let bodies = &federation.bodies;
    organiser.follow("finish");
    organiser.follow("count-sheet");
    assert!(organiser.follow("finish").contains("The record is right"));
    assert!(organiser.read("result/counts.csv").contains(",1,\"Yes\",2\r\n"));
    assert!(organiser.read("result/comments.csv").contains("\"'=1+1\"\r\n"));
    assert!(organiser.read("chair.blt").starts_with("3 1\n1 2 0\n2 3 1 0\n0\n"));
    bodies[1].wait_for(r#"curl -f "$AT/v1/result""#);
    for path in ["/v1/comments", "/v1/comments.csv"] {
        assert!(bodies[1].expect(22, &format!(r#"curl -fsS "$AT{path}""#)).contains("403"));
    }
    bodies[1].expect(0, "parmix comments node --show");
    let verified: Value = organiser.expect(0, "parmix verify record --json").parse().unwrap();
    assert_eq!(verified["winners"][0]["winners"], json!([2]));
    for (path, file) in [
        ("/v1/result", "result/result.json"),
        ("/v1/result.csv", "result/counts.csv"),
        ("/v1/comments.csv", "result/comments.csv"),
        ("/v1/result/2.blt", "chair.blt"),
    ] {
        assert_eq!(get(&bodies[1], path), organiser.read(file));
    }
    members[0].expect(0, "parmix fetch record --manifest manifest.json && parmix verify record --receipt receipt.bin");
    let agreed = organiser.expect(0, "parmix result --manifest manifest.json --json");
    assert_eq!(agreed, organiser.read("result/result.json"));
    let without_record = "parmix result --manifest manifest.json --comments";
    assert!(organiser.expect(1, without_record).contains("run `parmix fetch record`"));
    let found: Value = get(&bodies[1], "/v1/comments?q=PENSIONS&limit=1").parse().unwrap();
    assert_eq!(
        found,
        json!({"total": 2, "hidden": 0, "edition": found["edition"], "comments": ["More on pensions, please."]})
    );

    for body in bodies.iter() {
        body.follow("verify");
    }
    hide_a_comment(&bodies[1]);
    bodies[0].wait_for(r#"curl -f "$URL/" | grep '</a> ended'"#);
    for body in bodies.iter() {
        body.wait_for("parmix rounds node | grep retired");
        body.wait_for(r#"test -z $(find node -name round.secret -o -name "$ROUND.backup")"#);
        body.follow("retire");
    }
    bodies[0].wait_for(r#"curl -f "$AT/v1/result""#);
    organiser.expect(0, "parmix fetch again --manifest manifest.json && parmix verify again");
    hold_a_vote_without_west(&mut federation);
}

/// West is down until the round has opened and the roll has changed. The result then needs its share, and that of the restored node.
fn hold_a_vote_without_west(federation: &mut Federation) {
    federation.nodes[3].take().unwrap().stop();
    let organiser = federation.propose("second", "in 0s", "in 1h");
    federation.approve(&organiser, [0, 1, 2, 4]);
    let mut members = federation.members(&organiser, [0, 1, 2, 4]);
    members[0].follow("vote");
    issuers::change_the_roll(&organiser, &mut members);

    federation.nodes[3] = Some(federation.bodies[3].start("serve"));
    federation.bodies[3].wait_for("parmix rounds node | grep proposed");
    federation.bodies[3].wait_for("parmix rounds node | grep 'proposed, open'");
    federation.approve(&organiser, [3]);
    federation.bodies[3].wait_for(r#"curl -f "$AT/readyz""#);
    for body in [0, 2] {
        federation.bodies[body].expect(0, r#"parmix retire node --round "$ROUND" --unfinished"#);
    }
    federation.skip_an_hour();
    organiser.follow("finish");
    assert!(organiser.read("result/counts.csv").contains(",1,\"Yes\",3\r\n"));
    issuers::count_and_destroy(&organiser);
    assert_eq!(
        federation.bodies[1].expect(0, r#"curl -fsS "$URL/" | grep -o '<li>' | wc -l"#),
        "2\n"
    );
}

/// The comment is one that an export changes, so its row is not its exact text.
fn hide_a_comment(body: &Desk) {
    body.follow("read-comments");
    body.write("hide.csv", "comment\nMore on pensions\n");
    assert!(body.expect(1, block("step=show-comments")).contains("line 2: no comment"));
    body.expect(0, "grep -v pensions comments.csv > hide.csv");
    body.follow("show-comments");
    body.expect(0, "parmix comments node --withhold && parmix comments node --show");
    let found: Value = get(body, "/v1/comments?q=1%2B1").parse().unwrap();
    assert_eq!(
        found,
        json!({"total": 0, "hidden": 1, "edition": found["edition"], "comments": []})
    );
    assert_eq!(get(body, "/v1/comments.csv").lines().count(), 3);
    let from_record = r#"curl -fsS "$AT/v1/record.tar" | grep -ac =1+1"#;
    body.expect(0, from_record);
}

#[test]
fn of_two_votes_at_once_one_is_extended_and_aborted_after_an_outage_and_the_other_is_counted() {
    let mut federation = Federation::set_up();
    let other = federation.propose("other", "in 0s", "in 1h");
    let organiser = federation.propose("aborted", "in 0s", "in 1h");
    assert!(federation.bodies[0].expect(1, "parmix approve node").contains("say which round"));
    federation.approve(&other, 0..5);
    let others_members = federation.members(&other, 0..5);
    federation.approve(&organiser, 0..5);
    let member = &federation.members(&organiser, 0..5)[0];
    others_members[0].follow("vote");
    let Federation { nodes, bodies, .. } = &mut federation;

    nodes[2..4].fill_with(|| None);
    let vote = |answer| {
        format!(
            r#"parmix submit "$LINK" --manifest manifest.json --answer {answer} --answer "" --answer """#
        )
    };
    member.expect(4, &(vote("Yes") + " --patience 5"));
    let pending = fs::read(member.dir.join("receipt.bin.pending")).unwrap();
    organiser.wait_for("parmix status --manifest manifest.json | grep 'waiting for east'");
    bodies[0].follow("give-up");
    organiser.wait_for("parmix status --manifest manifest.json | grep 'north .* has given up'");

    for node in 2..4 {
        nodes[node] = Some(bodies[node].start("serve"));
    }
    assert!(member.expect(1, &vote("No")).contains("says something else"));
    member.expect(0, &(vote("Yes") + " --patience 500"));
    let receipt = fs::read(member.dir.join("receipt.bin")).unwrap();
    assert!(receipt.windows(pending.len()).any(|part| part == pending));
    member.expect(
        3,
        "truncate -s -1 receipt.bin; parmix check-receipt receipt.bin --manifest manifest.json",
    );

    let until = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(2);
    bodies.iter_mut().for_each(|body| body.set("UNTIL", until.strftime("%F %R[UTC]")));
    for body in &bodies[..2] {
        assert!(body.expect(4, block("step=extend")).contains("has NOT moved yet"));
    }
    bodies[2].follow("extend");

    assert!(bodies[4].expect(1, block("step=abort")).contains("not a witness"));
    assert!(bodies[0].follow("abort").contains("1 of the 3 needed"));
    bodies[1].follow("abort");
    assert!(bodies[2].follow("abort").contains("is aborted"));
    organiser.expect(5, "parmix status --manifest manifest.json --watch");
    assert!(organiser.expect(5, block("step=finish")).contains("wrong addresses"));
    assert!(organiser.expect(5, "parmix result record").contains("wrong addresses"));

    for body in bodies.iter() {
        body.expect(0, r#"parmix retire node --round "$ROUND" --unfinished"#);
        body.follow("remove");
        body.wait_for(r#"! test -e "node/rounds/$ROUND/data""#);
    }
    others_members[1].follow("vote");
    federation.skip_an_hour();
    other.follow("finish");
    assert!(other.read("result/counts.csv").contains(",1,\"Yes\",2\r\n"));

    let Federation { nodes, bodies, .. } = &federation;
    certify(&bodies[0]);
    let with_new_certificate =
        r#"curl -fi --cacert fullchain.pem -H "Origin: https://page.example" "$URL/healthz""#;
    bodies[0].expect(60, with_new_certificate);
    nodes[0].as_ref().unwrap().signal(Signal::HUP);
    bodies[0].wait_for(with_new_certificate);
    assert!(bodies[0].expect(0, with_new_certificate).contains("access-control-allow-origin: *"));
}

#[test]
fn missing_approvals_are_excused_until_an_hour_before_they_are_due() {
    let mut federation = Federation::set_up();
    // Approvals are due a quarter of the way to the opening.
    let organiser = federation.propose("early", "in 6h", "in 8h");
    federation.approve(&organiser, [0]);
    let shows = |name, value| {
        let metrics = r#"curl -f "$URL/metrics""#;
        federation.bodies[0].wait_for(&format!("{metrics} | grep '^parmix_{name}{{.* {value}'"));
    };
    shows("register_ready", 0);
    shows("register_awaiting_approvals", 1);
    federation.skip_an_hour();
    shows("register_awaiting_approvals", 0);
}

#[test]
fn a_node_that_missed_a_round_does_not_offer_it_as_a_proposal_once_it_is_over() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("missed", "in 0s", "in 1h");
    // A node removes the proposal within seconds of the key's retirement, and an abort retires the key at once.
    federation.keep_keys_from_retiring();
    federation.approve(&organiser, 0..4);
    federation.members(&organiser, 0..4)[0].follow("vote");
    federation.skip_an_hour();
    let late = &mut federation.bodies[4];
    late.set("ROUND", organiser.get("ROUND"));
    late.wait_for("parmix rounds node | grep 'ended: remove it'");
    late.wait_for("(echo no | parmix approve node 2>&1 || true) | grep 'THIS ROUND IS OVER'");
    for body in &federation.bodies {
        body.expect(0, "test ! -e node/rounds/$ROUND/key-retired");
    }
}

#[test]
fn every_command_in_the_guides_is_followed_here_unless_it_needs_root() {
    let this_file = [
        include_str!("main.rs"),
        include_str!("changes.rs"),
        include_str!("desks.rs"),
        include_str!("federation.rs"),
        include_str!("general_meeting.rs"),
        include_str!("issuers.rs"),
        include_str!("mail.rs"),
        include_str!("meeting.rs"),
        include_str!("paper.rs"),
        include_str!("reruns.rs"),
        include_str!("rulebook.rs"),
        include_str!("series.rs"),
        include_str!("successors.rs"),
    ]
    .concat();
    for (info, text) in blocks().filter(|(info, _)| info.starts_with("sh")) {
        match info.strip_prefix("sh step=") {
            Some(step) => assert!(
                ["\"", "\"step="]
                    .iter()
                    .any(|before| this_file.contains(&format!("{before}{step}\""))),
                "{step} is not run"
            ),
            None if info == "sh variables" => assert!(!text.contains("parmix")),
            None => assert!(text.contains("sudo "), "label this block and run it: {text}"),
        }
    }
}

fn assert_alerts_use_only(metrics: &str) {
    let words = include_str!("../../../../deploy/alerts.yml")
        .split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("parmix_")) {
        let is_served = |line: &str| line.split([' ', '{']).next() == Some(name);
        assert!(metrics.lines().any(is_served), "an alert uses {name}, which is not served");
    }
}
