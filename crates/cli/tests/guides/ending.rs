//! Nothing is destroyed, and nothing called wrong, on the evidence of a partial record.

use crate::{
    federation::{Federation, propose_from, write_plan},
    office::{abort, start},
};

#[test]
fn a_secret_is_destroyed_only_for_the_whole_record_and_a_damaged_one_is_fetched_again() {
    let mut federation = Federation::set_up();
    let mut organiser = federation.new_round("apart");
    write_plan(&organiser, toml::toml! { comments = "apart" });
    propose_from(&mut organiser);
    federation.keep_keys_from_retiring();
    federation.approve(&organiser, 0..5);
    federation.members(&organiser, 0..5)[0].follow("vote");
    federation.skip_an_hour();
    organiser.follow("finish");

    // What a power cut can leave of files that were not synced.
    for damaged in ["$(ls record/blobs/* | head -1)", "record/board.log", "record/manifest.json"] {
        organiser.expect(0, &format!("truncate -s 0 {damaged}"));
        assert!(organiser.follow("finish").contains("Fetching it again"));
        organiser.expect(0, "parmix verify record");
    }
    organiser.write("record/.DS_Store", "");
    organiser.follow("finish");
    organiser.write("record/notes.txt", "");
    assert!(organiser.expect(1, "parmix finish").contains("notes.txt"));
    // The same file, put there while the record was still arriving.
    assert!(organiser.expect(1, "touch record/unfinished; parmix finish").contains("notes.txt"));
    organiser.expect(0, "rm record/.DS_Store record/notes.txt");
    assert!(organiser.read("result/comments.csv").contains("pensions"));

    // An auditor who has put the manifest in the record's folder, and one whose `fetch` was stopped.
    organiser.expect(0, "mkdir audit && cp manifest.json audit && parmix verify --follow audit");
    assert!(organiser.expect(1, "parmix verify --follow .").contains("holds no sound record"));
    organiser.expect(0, "mv audit copy.unfinished && touch copy.unfinished/unfinished");
    organiser.expect(0, "touch -d 2001-01-01 copy.unfinished/blobs/* && parmix fetch copy/");
    organiser.expect(
        0,
        "test ! -e copy.unfinished -a -z \"$(find copy/blobs -type f -newer round.toml)\"",
    );
    organiser.expect(0, "parmix verify copy");

    let body = &federation.bodies[0];
    let fetch = r#"parmix fetch --url "$URL" --round "$ROUND""#;
    body.expect(0, &format!("{fetch} answers --answers && {fetch} record && cp -r record part"));
    body.expect(0, "rm $(ls part/blobs/* | head -1)");
    body.wait_for("parmix rounds node | grep 'approved, ended'");
    assert!(body.expect(1, "parmix retire node").contains("show that the round has ended"));
    assert!(body.expect(1, "parmix retire node --record answers").contains("the answers alone"));
    assert!(body.expect(1, "parmix retire node --record part").contains("is missing"));
    body.expect(0, "test -e node/rounds/$ROUND/secrets/round.secret");
    body.wait_for("parmix retire node --record record");

    // An operator who means to decline a proposal, before and after it has arrived.
    assert!(body.expect(1, "parmix retire node --remove").contains("name it with --round"));
    body.expect(2, "parmix retire node --round '' --remove");
    federation.propose("unwanted", "in 5h", "in 6h");
    body.wait_for("parmix rounds node | grep proposed");
    assert!(body.expect(1, "parmix retire node --remove").contains("say which round"));
    body.expect(0, "test ! -e node/rounds/$ROUND/removed");
}

#[test]
fn a_round_of_an_older_version_can_be_retired() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("old", "in 1h", "in 2h");
    federation.approve(&organiser, [0]);
    federation.nodes[0] = None;
    let body = &federation.bodies[0];
    body.expect(
        0,
        r#"sed -i 's/"version": [35]/"version": 2/' node/federation.json node/rounds/*/manifest.json"#,
    );
    body.expect(0, r#"parmix retire node --round "$ROUND" --unfinished"#);
    body.expect(0, "test -z $(find node -name round.secret)");
}

#[test]
fn preflight_keeps_no_room_for_members_who_did_not_vote_in_a_round_that_has_ended() {
    let mut federation = Federation::set_up();
    let mut organiser = federation.new_round("vote");
    let rows = String::from_iter((0..50_000).map(|id| format!("{id}\n")));
    organiser.write("members.csv", &format!("id\n{rows}"));
    write_plan(&organiser, toml::toml! { printed_letters = false });
    propose_from(&mut organiser);
    start(&mut federation, &organiser);
    // A node that runs retires the round as soon as it has ended.
    federation.nodes[3] = None;
    abort(&federation, &organiser);
    for body in &federation.bodies[..3] {
        body.wait_for(r#"curl -f "$AT/v1/status" | grep '"phase":"aborted"'"#);
    }
    let body = &federation.bodies[3];
    let space = body.expect(0, "(parmix preflight node || true) | grep ' space '");
    // The roll is 1.5 MiB, and a full record over 80.
    let (amount, unit) = space.rsplit("needs ").next().unwrap().trim().split_once(' ').unwrap();
    assert!(["B", "KiB"].contains(&unit) || (unit == "MiB" && amount.starts_with("1.")), "{space}");
}
