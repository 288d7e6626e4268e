//! The guide's steps for an annual meeting: constituencies, declared outcomes, paper and an embargo.

use serde_json::{Value, json};

use crate::{
    federation::{Federation, propose_from, write_plan},
    guide::{Desk, block, cell},
};

#[test]
fn an_annual_meeting_has_regions_a_late_member_paper_and_an_embargo() {
    let mut federation = Federation::set_up();
    let mut organiser = federation.new_round("meeting");
    organiser.write("candidates.csv", block("file=candidates.csv"));
    let mut changes: toml::Table = block("file=regions.toml").parse().unwrap();
    let common: toml::Table = block("file=round.toml").parse().unwrap();
    let questions = [&common, &changes].map(|plan| plan["question"].as_array().unwrap().clone());
    changes.insert("question".into(), questions.concat().into());
    changes.extend(toml::toml! {
        cutoff = "in 30m" embargo_until = "in 50m" fewest_ballots = 2 paper_ballots = 1
    });
    write_plan(&organiser, changes);
    assert!(propose_from(&mut organiser).contains("The 2 constituencies"));
    federation.approve(&organiser, 0..5);
    let mut members = federation.members(&organiser, 0..5);

    let vote = |member: &Desk, local: &str| {
        member.expect(
            0,
            &format!(r#"parmix submit "$LINK" --answer Yes --answer "" --answer 1 {local}"#),
        );
    };
    vote(&members[0], "--local Yes --local Hugo");
    vote(&members[1], "--local No --local Hugo");
    assert!(organiser.follow("paper").contains("HAND OUT"));
    let reissued: Value = organiser.expect(0, "parmix issuer reissue 0315 --json").parse().unwrap();
    members[2].set("LINK", reissued["link"].as_str().unwrap());
    vote(&members[2], "--local Ines");

    assert!(organiser.expect(1, "parmix issuer add 3120").contains("say where they belong"));
    organiser.write("late.csv", block("file=late.csv"));
    let isles = organiser.follow("add");
    assert!((4..14).any(|late| isles.contains(&format!("(voter number {late}, in Isles)"))));
    let north = organiser.expect(0, "parmix issuer add 77 --constituency North");
    assert!((14..24).any(|late| north.contains(&format!("(voter number {late}, in North)"))));
    let late = organiser.read("late-letters/credentials.csv");
    members[3].set("LINK", cell(&late, 0, "link"));
    vote(&members[3], "--local Ines");

    // Between the cutoff and the meeting, the desk still needs its secret.
    federation.skip_minutes(40);
    organiser.expect(0, "parmix status --until embargoed");
    organiser.answer(0, "forget", "yes");
    assert!(organiser.expect(0, "parmix issuer look-up 77").contains("did not vote"));

    federation.skip_an_hour();
    assert!(organiser.follow("finish").contains("PAPER BALLOTS ARE NOT COUNTED YET"));
    let result: Value = organiser.read("result/result.json").parse().unwrap();
    assert_eq!(result["tally"]["questions"][0]["counts"], json!([4, 0]));
    // Eve came late, so she does not keep the Isles from being short.
    let short = result["constituencies"].as_array().unwrap().iter().map(|it| it["short"].clone());
    assert_eq!(Value::from_iter(short), json!([true, false]));
    let counts = organiser.read("result/counts.csv");
    assert!(counts.contains("\"Hugo\",2") && !counts.contains("Ines"), "{counts}");
    assert!(counts.contains(",,\"(aborted: too few ballots)\",,local,\"Isles\"\r\n"), "{counts}");

    let online_only = organiser.read("result/report.html");
    organiser
        .write("totals.toml", &block("file=totals.toml").replace("ROUND", organiser.get("ROUND")));
    let said = organiser.follow("finish");
    assert!(said.contains("adds the votes in totals.toml"));
    assert!(said.contains("Carried. 4 of 5 were in favour"), "the terminal adds them too: {said}");
    assert!(said.contains("NOT COUNTED YET"), "the other questions still lack their paper");
    assert_ne!(organiser.read("result/report.html").len(), online_only.len());
    organiser.answer(0, "forget", "yes");
    organiser.expect(0, "test ! -e issuer.secret");
}
