//! An election by the Scottish count, with a reserved seat, whose favourite withdraws.

use serde_json::{Value, json};

use crate::{
    corrections::{assert_declined, replace_member, restored},
    guide::{Desk, block},
    office::{
        await_standing, await_status, correct, invited_vote, links, open, propose, resume, start,
        started_vote,
    },
};

#[test]
fn the_favourite_withdraws_after_the_ballots_are_cast_and_a_reserved_seat_is_kept() {
    let (federation, organiser) = invited_vote(block("file=election.toml").parse().unwrap());
    let explained = organiser.expect(0, "parmix explain manifest.json");
    for rule in
        ["under the Scottish rules", "At least 1 must go to \"Young members\"", "has withdrawn"]
    {
        assert!(explained.contains(rule), "{explained}");
    }
    open(&federation);
    for (at, link) in links(&organiser, "letters").values().enumerate() {
        let ranking = [["Ann,Bo"; 5].as_slice(), &["Cy"; 4], &["Di"]].concat()[at];
        organiser.expect(
            0,
            &format!("parmix submit {link} --answer {ranking} --patience 500 --receipt {at}"),
        );
    }
    assert!(organiser.expect(1, "parmix withdraw Anne --yes").contains("give the whole title"));
    organiser.expect(1, "echo no | parmix withdraw Bo");
    organiser.answer(0, "withdraw", "yes");
    organiser.answer(0, "withdraw", "yes");
    organiser.wait_for("parmix status | grep 'Ann has withdrawn'");

    federation.skip_minutes(90);
    let said = organiser.expect(0, "parmix finish");
    assert!(said.contains("Elected: Bo; Di."), "{said}");
    let report = organiser.read("result/report.html");
    assert!(
        report.contains("Withdrew: Ann.")
            && report.contains("reserved for others")
            && !report.contains("Meek")
    );
    let result: Value = organiser.read("record/result.json").parse().unwrap();
    assert_eq!(result["tally"]["questions"][0]["counts"], json!([5, 0, 4, 1, 0]));
    assert!(organiser.expect(0, "parmix result record --blt 1").contains("5 2\n-1\n"));
    assert!(organiser.expect(1, "parmix withdraw Bo --yes").contains("voting is over"));
}

fn approval(organiser: &Desk) -> String {
    format!("echo yes | parmix approve node --round {}", organiser.get("ROUND"))
}

fn without_ann(plan: &str) -> String {
    plan.replace("\"Ann\",", "").replace("rank_up_to = 5", "rank_up_to = 4")
}

#[test]
fn a_correction_brings_back_no_candidate_who_has_withdrawn() {
    let (federation, mut organiser) = invited_vote(block("file=election.toml").parse().unwrap());
    let old = restored(&organiser, "old");

    // The withdrawal comes from an old copy of the folder, while the correction waits.
    correct(&organiser);
    propose(&mut organiser, 0, "");
    federation.bodies[..2].iter().for_each(|body| _ = body.expect(0, &approval(&organiser)));
    old.answer(0, "withdraw", "yes");
    await_standing(&federation, &organiser, "void");
    federation.bodies[2].expect(1, &approval(&organiser));
    assert!(organiser.expect(1, "parmix invite").contains("must propose again"));

    // The name is spelt anew.
    let plan = organiser.read("round.toml");
    organiser.write("round.toml", &plan.replace("\"Ann\"", "\"Anne Smith\""));
    assert!(
        propose(&mut organiser, 1, "").contains("\"Anne Smith\" is not among those who remain")
    );
}

#[test]
fn a_backup_that_proposes_in_an_outage_brings_back_no_candidate_who_has_withdrawn() {
    let (mut federation, organiser) = invited_vote(block("file=election.toml").parse().unwrap());
    let (mut backup, plan) = (restored(&organiser, "backup"), organiser.read("round.toml"));
    organiser.answer(0, "withdraw", "yes");

    // Nothing can warn the organiser, so only the board can stop this proposal.
    federation.nodes[1..4].fill_with(|| None);
    backup.write("round.toml", &plan.replace("\"Ann\"", "\"Anne Smith\""));
    propose(&mut backup, 0, "");
    federation.bodies[0].expect(0, &approval(&backup));
    resume(&mut federation);
    await_standing(&federation, &backup, "void");

    backup.write("round.toml", &without_ann(&plan));
    propose(&mut backup, 0, "");
    start(&mut federation, &backup);
}

#[test]
fn a_correction_on_a_new_register_brings_back_no_candidate_who_has_withdrawn() {
    let (mut federation, mut organiser) =
        started_vote(block("file=election.toml").parse().unwrap());
    let old = restored(&organiser, "old");
    organiser.answer(0, "withdraw", "yes");
    federation.nodes[1..4].fill_with(|| None);
    replace_member(&organiser, "3", "eve");
    assert!(propose(&mut organiser, 0, "").contains("It takes a new register"));
    resume(&mut federation);
    await_status(&federation, &old, "shortlists");
    assert!(propose(&mut organiser, 0, "").contains("unchanged"));
    assert_declined(&federation, &organiser, "\"Ann\" is not among those who remain");

    organiser.write("round.toml", &without_ann(&organiser.read("round.toml")));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
}
