//! An election by the Scottish count, with a reserved seat, whose favourite withdraws.

use serde_json::{Value, json};

use crate::{
    guide::block,
    office::{correct, invited_vote, links, open, propose},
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

#[test]
fn a_correction_brings_back_no_candidate_who_has_withdrawn() {
    let (mut federation, mut organiser) =
        invited_vote(block("file=election.toml").parse().unwrap());
    organiser.answer(0, "withdraw", "yes");
    organiser.wait_for("parmix status | grep 'Ann has withdrawn'");
    correct(&organiser);
    // An office from a backup has only the board to tell it, and one whose nodes are down has only its notes.
    let restored = "cp -r .. ../../restored && cd ../../restored/vote && find .. -name withdrawn -prune -exec rm -r {} +";
    assert!(
        organiser
            .expect(1, &format!("{restored} && echo yes | parmix propose"))
            .contains("\"Ann\" withdrew")
    );
    federation.nodes[1..4].fill_with(|| None);
    assert!(propose(&mut organiser, 1, "").contains("\"Ann\" withdrew"));
    let plan = organiser.read("round.toml").replace("\"Ann\",", "");
    organiser.write("round.toml", &plan.replace("rank_up_to = 5", "rank_up_to = 4"));
    propose(&mut organiser, 0, "");
}
