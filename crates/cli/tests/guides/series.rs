//! Follows docs/meeting.md: the bodies approve a series once, and a chair holds its votes.

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{invited_vote, issuer, links, list_of, resume, usual_members},
};

/// Proposes the guide's meeting, from now on and with short votes, and has every body approve it. Returns the chair's desk.
pub fn convene(federation: &Federation, organiser: &Desk, mut plan: toml::Table) -> Desk {
    plan.extend(toml::toml! {
        open = "in 0s" close = "in 1h" fewest_ballots = 2 closing_period = "4s"
        series = { least_window = "1s", notice = "1s" }
    });
    organiser.write("round.toml", &plan.to_string());
    assert!(!organiser.answer(0, "propose", "yes").contains("Announcement"));
    for body in &federation.bodies {
        let said = body.answer(0, "approve-series", "yes");
        assert!(said.contains("WITH NO FURTHER APPROVAL") && said.contains("fewer than 6 ballots"));
        assert!(!said.contains("KEY1-"), "a series has no backup");
    }
    await_prekeys(federation);
    assert!(organiser.follow("propose").contains("unchanged"));
    let chair = federation.desk("chair");
    organiser.expect(0, &format!("mv chair/* {}", chair.dir.display()));
    chair
}

/// Waits until every server can take part in a vote. The board takes a call as soon as three can.
pub fn await_prekeys(federation: &Federation) {
    let status = r#"curl -f "$URL/registers/$(ls node/registers | cut -c -16)/v1/status""#;
    for body in &federation.bodies {
        body.wait_for(&format!(r#"{status} | grep -F '"prekeys":[0,1,2,3]'"#));
    }
}

/// Follows a step that calls a vote, as soon as the servers are ready. Returns a member's desk for that vote.
fn call(federation: &Federation, chair: &Desk, step: &str) -> Desk {
    call_by(federation, chair, block(&format!("step={step}")))
}

fn call_by(federation: &Federation, chair: &Desk, command: &str) -> Desk {
    chair.wait_for(&format!("{} > called", command.trim()));
    let mut member = federation.bodies[0].clone();
    member.set("ROUND", chair.expect(0, "sed -n 's/^Round //p' called").trim());
    let serves_it = format!(r#"curl -f "$URL/v1/rounds" | grep {}"#, member.get("ROUND"));
    federation.running().for_each(|body| body.wait_for(&serves_it));
    member
}

fn vote(member: &Desk, links: impl IntoIterator<Item = impl AsRef<str>>, answer: &str) {
    for link in links {
        let submit = format!(
            r#"parmix submit '{}' --url "$URL" --round "$ROUND" --answer {answer}"#,
            link.as_ref()
        );
        member.wait_for(&format!(r#"{submit} --receipt "$(mktemp -u -p .)""#));
    }
}

#[test]
fn a_chair_holds_two_votes_on_one_letter_and_a_majority_ends_the_series() {
    let mut federation = Federation::set_up();
    let organiser = federation.desk("organiser/congress");
    organiser.expect(0, &format!("cd ..\n{}", block(&format!("step={}", "new-meeting"))));
    organiser.write("members.csv", &list_of(&usual_members()));
    let template =
        organiser.read("round.toml").replace("#lowest_turnout = \"70%\"", "fewest_ballots = 2");
    organiser.write(
        "round.toml",
        &template
            .replace("2030-03-01 09:00[Europe/Oslo]", "in 1h")
            .replace("2030-03-01 18:00[Europe/Oslo]", "in 2h"),
    );
    assert!(organiser.answer(4, "propose", "no").contains("The least crowd forces that"));

    let chair = convene(&federation, &organiser, block("file=meeting.toml").parse().unwrap());
    organiser.follow("invite");
    let mut letters = links(&organiser, "letters");
    assert!(organiser.answer(0, "forget", "yes").contains("Keep issuer.secret"));
    assert_eq!(issuer(&organiser, 0, "look-up 1")["state"], "on-roll");
    let member = call(&federation, &chair, "call");
    assert!(chair.expect(1, block("step=call")).contains("has not ended"));
    issuer(&organiser, 0, "reissue 1 --out lost");
    letters.extend(links(&organiser, "lost"));
    vote(&member, letters.values().take(6), "For");
    assert_eq!(issuer(&organiser, 0, "look-up 1")["state"], "voted");
    for body in &federation.bodies[..4] {
        body.expect(
            0,
            "test -e node/rounds/*/secrets/round.secret -a $(ls node/backups) = identity.backup",
        );
        assert!(
            body.expect(1, "parmix backup node --round $(ls node/rounds)")
                .contains("a chair called")
        );
    }
    chair.follow("close");
    assert!(chair.follow("chair-result").contains("Carried. 6 of 6"));

    federation.nodes[3] = None;
    chair.write("president.toml", block("file=president.toml"));
    let member = call(&federation, &chair, "call-file");
    vote(&member, letters.values().skip(4), "Hugo");
    chair.follow("close");
    chair.follow("chair-result");
    assert!(chair.read("votes/2/result/counts.csv").contains("\"Hugo\",6"));
    assert!(chair.expect(0, "parmix chair result 1").contains("Carried. 6 of 6"));

    let result: serde_json::Value = chair.read("votes/1/result/result.json").parse().unwrap();
    let totals = |against| {
        let table = "[[totals]]\nfrom = 'meeting'\nquestion = 1";
        format!(
            "round = {}\n{table}\nballots = {against}\nvotes.Against = {against}",
            result["round"]
        )
    };
    chair.write("totals.toml", &totals(3));
    assert!(chair.expect(1, "parmix chair result 2").contains("another vote's"));
    assert!(chair.expect(0, "parmix chair result 1").contains("6 of 9"));
    chair.expect(0, "parmix chair result 2");
    assert!(chair.expect(0, "parmix chair result 1").contains("6 of 9"));
    chair.write("totals.toml", &totals(4));
    assert!(chair.expect(1, "parmix chair result 1").contains("votes/1/totals.toml"));

    assert!(federation.bodies[4].expect(1, block("step=end-series")).contains("not a witness"));
    assert!(federation.bodies[0].follow("end-series").contains("1 of the 3 needed"));
    federation.bodies[1].follow("end-series");
    assert!(federation.bodies[2].follow("end-series").contains("has ended"));
    chair.wait_for("(parmix chair call Again 2>&1 || true) | grep 'has ended'");
    for body in &federation.bodies[..3] {
        body.wait_for(r#"test -z "$(find node/registers node/rounds -path '*/secrets/*')""#);
    }
}

#[test]
fn a_meeting_after_a_vote_needs_no_new_letters_and_keeps_its_changes() {
    let (mut federation, earlier) = invited_vote(toml::Table::new());
    issuer(&earlier, 0, "revoke 1");
    let organiser = federation.desk("organiser/congress");
    earlier.expect(0, "parmix new ../congress --meeting --after .");
    let mut plan: toml::Table = organiser.read("round.toml").parse().unwrap();
    plan.insert("lowest_turnout".into(), "70%".into());
    let chair = convene(&federation, &organiser, plan);
    assert!(organiser.follow("invite").contains("needs no pages or letters"));
    chair.wait_for("(parmix chair call Long --for 20m 2>&1 || true) | grep 'must be over by then'");
    let needing = |majority| block("step=call").replace("more than half", majority);
    assert!(chair.expect(1, &needing("at least 50%")).contains("not approved"));
    let mut letters = links(&earlier, "letters");
    let member = &call_by(&federation, &chair, &needing("more than 50%"));
    let revoked = letters.remove("1").unwrap();
    vote(member, letters.values().take(1), "For");
    member.expect(
        3,
        &format!(r#"parmix submit '{revoked}' --url "$URL" --round "$ROUND" --answer For"#),
    );
    assert!(chair.expect(1, block("step=close")).contains("every ballot is void"));
    chair.expect(0, "parmix chair close --yes");
    assert!(chair.expect(5, block("step=chair-result")).contains("too few"));

    // The chair may ask for the result in the middle of an outage.
    federation.nodes.fill_with(|| None);
    std::thread::scope(|scope| {
        scope.spawn(|| chair.expect(5, "parmix chair result 2> waiting.txt"));
        chair.wait_for("test -s waiting.txt");
        resume(&mut federation);
    });
}

#[test]
fn the_desk_is_forgotten_once_a_meeting_s_hours_are_over_and_only_in_its_own_folder() {
    let (federation, earlier) = invited_vote(toml::Table::new());
    let organiser = federation.desk("organiser/congress");
    earlier.expect(0, "parmix new ../congress --meeting --after .");
    let mut plan: toml::Table = organiser.read("round.toml").parse().unwrap();
    plan.insert("lowest_turnout".into(), "70%".into());
    convene(&federation, &organiser, plan);
    crate::office::abort(&federation, &earlier);
    federation.bodies[0].wait_for(
        r#"curl "$URL/registers/$(ls node/registers | cut -c -16)/v1/status" | grep '"next_call":1'"#,
    );
    assert!(earlier.answer(0, "forget", "yes").contains("Keep issuer.secret"));
    federation.skip_minutes(90);
    assert!(organiser.answer(0, "forget", "yes").contains("../vote"));
    assert!(organiser.expect(1, "parmix issuer look-up 1").contains("../vote"));
    earlier.wait_for("echo yes | parmix forget; test ! -e pseudonyms.secret");
}
