//! What the commands tell people who did not write them.

use std::time::Instant;

use serde_json::Value;

use crate::{
    federation::{Federation, propose_from},
    guide::block,
    office::{await_all_servers, stall, start},
};

#[test]
fn a_new_round_on_an_old_node_is_not_called_stalled_for_longer_than_it_has_run() {
    let mut federation = Federation::set_up();
    let first = federation.propose("first", "in 1h", "in 2h");
    federation.approve(&first, [0, 1]);
    first.wait_for("(parmix status 2>&1 || true) | grep 'waits for approvals'");

    let second = federation.propose("second", "in 1h", "in 2h");
    let before = Instant::now();
    start(&mut federation, &second);
    stall(&mut federation);
    second.wait_for("parmix status | grep 'NO PROGRESS'");
    let status: Value = second.expect(0, "parmix status --json").parse().unwrap();
    let stalled_ms = status["stalled"]["for_ms"].as_u64().unwrap_or(0);
    assert!(u128::from(stalled_ms) <= before.elapsed().as_millis());
    assert!(
        second.expect(2, "parmix status --round ${ROUND:0:12}").contains("64 hexadecimal digits")
    );
}

#[test]
fn in_a_round_of_messages_the_issuer_and_the_operator_hear_nothing_of_votes() {
    let mut federation = Federation::set_up();
    let mut organiser = federation.new_round("box");
    let plan = toml::toml! {
        title = "Ideas" open = "in 0s" cutoff = "in 1h" fewest_ballots = 2 comment_bytes = 30
        ballot_page = "https://ideas.example" checker_page = "https://check.example"
        auto_extend = "off"
    };
    organiser.write("round.toml", &plan.to_string());
    let mut said = propose_from(&mut organiser);
    federation.approve(&organiser, 0..5);
    let members = federation.members(&organiser, 0..5);
    said += &organiser.follow("look-up");
    assert!(members[2].expect(1, r#"parmix submit "$LINK""#).contains("with --message"));
    members[2].expect(0, r#"parmix submit "$LINK" --message Hello"#);
    await_all_servers(&federation);
    said += &organiser.follow("look-up");
    said += &organiser.expect(3, block("step=reissue"));
    said += &organiser.expect(3, "parmix issuer add 2207");
    said += &organiser.expect(0, "parmix issuer reissue 2207 --out new");
    said += &federation.bodies[0].expect(0, "parmix comments node --show");
    assert!(
        said.contains("0315 has not sent a message") && said.contains("0315 has sent a message")
    );
    assert!(["vote", "ballot", "comment"].iter().all(|word| !said.contains(word)), "{said}");
}

#[test]
fn in_a_great_outage_status_confirms_nothing_and_shows_what_is_signed() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("dark", "in 0s", "in 1h");
    federation.approve(&organiser, [0, 1, 2, 4]);
    federation.members(&organiser, [0, 1, 2, 4]);
    federation.nodes[1..4].fill_with(|| None);
    federation.bodies[0].follow("give-up");
    let said = organiser.expect(4, "parmix status");
    assert!(
        said.starts_with("UNCONFIRMED") && said.contains("north (node 0) has given up"),
        "{said}"
    );
}
