//! Follows docs/general-meeting.md: weights, a vote in advance and in the hall, delegates and proxies.

use serde_json::{Value, json};

use crate::{
    federation::{Federation, propose_from},
    guide::{Desk, block},
    office::{issuer, links, start},
    series::await_prekeys,
};

/// The folder of the guide's first vote, which opens at once and which its chair can close `from` then on.
fn society(federation: &Federation, from: &str) -> Desk {
    let organiser = federation.desk("organiser/agm");
    organiser.expect(0, &format!("cd ..\n{}", block("step=new-agm")));
    organiser.write("members.csv", block("file=society.csv"));
    let mut plan: toml::Table = block("file=agm.toml").parse().unwrap();
    plan.extend(toml::toml! {
        open = "in 0s" chair_closes_from = from close = "in 5h" chair_notice = "1s" closing_period = "4s"
    });
    organiser.write("round.toml", &plan.to_string());
    organiser
}

fn hand_to_chair(federation: &Federation, organiser: &Desk, name: &str) -> Desk {
    let chair = federation.desk(name);
    organiser.expect(0, &format!("cp chair/* {}", chair.dir.display()));
    chair
}

/// A member's desk for the organiser's vote.
fn member(federation: &Federation, organiser: &Desk, id: u32) -> Desk {
    let mut member = federation.desk(&format!("member-{id}"));
    member.set("URL", federation.bodies[0].get("URL"));
    member.set("ROUND", organiser.get("ROUND"));
    member.set("LINK", &links(organiser, "letters")[&id.to_string()]);
    member
}

fn submit(answers: &str) -> String {
    format!(
        r#"parmix submit "$LINK" --url "$URL" --round "$ROUND" --answer {answers} --receipt "$(mktemp -u -p .)""#
    )
}

/// Each majority of a vote's question, as its votes, its base and what it needed.
fn majorities(result: &Value, question: usize) -> Value {
    let all = result["declarations"][question]["majorities"].as_array().unwrap();
    all.iter().map(|it| json!([it["votes"], it["base"], it["needed"]])).collect()
}

#[test]
fn members_vote_in_advance_and_in_the_hall_and_then_delegates_with_proxies_while_a_server_is_down()
{
    let mut federation = Federation::set_up();
    let mut agm = society(&federation, "in 3s");
    let said = propose_from(&mut agm);
    assert!(said.contains("The ballots of Trust are NOT SECRET"));
    start(&mut federation, &agm);
    agm.wait_for("parmix invite");
    let chair = hand_to_chair(&federation, &agm, "chair");
    let mut members = Vec::from_iter((1..=11).map(|id| member(&federation, &agm, id)));
    let by_id = |id: usize| &members[id - 1];

    // Nine of the ten ballots favour the merger. The trust's five votes against it still deny it the investors' majority.
    for id in [1, 2, 3, 4, 6, 7, 8] {
        by_id(id).wait_for(&submit("For --answer Against"));
    }
    federation.nodes[3] = None;
    [5, 9].into_iter().for_each(|id| by_id(id).wait_for(&submit("For --answer For")));
    assert!(by_id(11).expect(0, &submit("Against --answer For")).contains("NOT secret"));
    assert!(by_id(1).expect(3, &submit("Against --answer For")).contains("already submitted"));
    assert!(chair.expect(1, "parmix chair call Another").contains("for closing one vote"));
    let manifest: Value = agm.read("manifest.json").parse().unwrap();
    chair.wait_for(&format!("test $(date +%s%3N) -gt {}", manifest["chair"]["from_ms"]));
    chair.follow("close-agm");
    let result: Value = chair.read("votes/1/result/result.json").parse().unwrap();
    assert_eq!(majorities(&result, 0), json!([[5, 10, 8], [8, 8, 5]]));
    assert_eq!(majorities(&result, 1), json!([[8, 18, 10]]));
    assert_eq!(result["declarations"][0]["finding"], "lost");
    agm.follow("finish");
    assert!(agm.read("result/report.html").contains("Investors"));

    let floor = federation.desk("organiser/floor");
    floor.expect(0, &format!("cd ..\n{}", block("step=new-floor")));
    ["delegates.csv", "proxies.csv"]
        .into_iter()
        .for_each(|file| floor.write(file, block(&format!("file={file}"))));
    let mut plan: toml::Table = floor.read("round.toml").parse().unwrap();
    plan.extend(block("file=floor.toml").parse::<toml::Table>().unwrap());
    plan.extend(toml::toml! { open = "in 0s" close = "in 1h" lowest_turnout = "100%" fewest_ballots = 3 closing_period = "4s" });
    plan["series"]
        .as_table_mut()
        .unwrap()
        .extend(toml::toml! { least_window = "1s" notice = "1s" });
    floor.write("round.toml", &plan.to_string());
    federation.nodes[3] = Some(federation.bodies[3].start("serve"));
    federation.bodies[3].wait_for(r#"curl -f "$URL/healthz""#);
    floor.answer(0, "propose", "yes");
    for body in &federation.bodies {
        body.wait_for("echo yes | parmix approve node > approved.txt");
        let said = body.read("approved.txt");
        assert!(
            said.contains("ONLY 9 OF THEM MAY VOTE") && said.contains("1 holder can cast"),
            "{said}"
        );
    }
    await_prekeys(&federation);
    let chair = hand_to_chair(&federation, &floor, "floor-chair");
    chair.wait_for(&format!("{} > called", block("step=call-double").trim()));
    let round = chair.expect(0, "sed -n 's/^Round //p' called");
    members.iter_mut().for_each(|member| member.set("ROUND", round.trim()));
    let by_id = |id: usize| &members[id - 1];

    by_id(2).wait_for(&submit("For"));
    federation.nodes[1] = None;
    assert!(by_id(5).expect(1, &submit("For")).contains("only for: Delegates who registered"));
    assert_eq!(issuer(&agm, 0, "look-up 5")["state"], "left-out");
    let number_of = |id| issuer(&agm, 0, &format!("look-up {id}"))["voter_number"].to_string();
    assert_eq!(issuer(&agm, 0, "look-up 4")["holder"].to_string(), number_of(1));
    assert_eq!(issuer(&agm, 0, "look-up 1")["holds"].as_array().unwrap().len(), 2);
    let (mut holder, mut stranger) = (by_id(1).clone(), by_id(2).clone());
    stranger.set("NUMBER", number_of(4));
    assert!(stranger.expect(1, block("step=vote-by-proxy")).contains("you do not hold the proxy"));
    holder.set("NUMBER", number_of(4));
    holder.follow("vote-by-proxy");
    by_id(4).expect(3, &submit("Against"));
    // The other member comes after all, and casts before their holder does.
    assert!(by_id(9).expect(0, &submit("Against")).contains("holds your proxy"));
    holder.set("NUMBER", number_of(9));
    holder.expect(3, block("step=vote-by-proxy"));
    for (id, answer) in
        [(1, "For"), (3, "For"), (6, "For"), (7, "For"), (8, "For"), (11, "Abstain")]
    {
        by_id(id).expect(0, &submit(answer));
    }
    chair.follow("close-agm");
    let result: Value = chair.read("votes/1/result/result.json").parse().unwrap();
    assert_eq!(majorities(&result, 0), json!([[4, 4, 3], [6, 8, 5]]));
    assert_eq!([&result["inputs"], &result["by_proxy"], &result["electorate"]], [9, 1, 9]);
    assert_eq!(result["declarations"][0]["finding"], "carried");
    holder.expect(
        0,
        &format!(
            "parmix verify {}/votes/1/record --receipt for-{}.bin",
            chair.dir.display(),
            number_of(4)
        ),
    );
}

#[test]
fn a_weight_that_would_name_its_voter_is_refused_and_a_chair_cannot_close_before_the_meeting() {
    let mut federation = Federation::set_up();
    let mut agm = society(&federation, "in 4h");
    let plan = agm.read("round.toml");
    for (setting, slip, why) in [
        ("open = true", "open = false", "too few can vote in \"Trust\""),
        ("weight = 2", "weight = 0", "must be 1 or more"),
        ("in Borrowers", "in Lenders", "\"Lenders\" is the title of no college"),
        (
            "in Investors and more than half of the votes in Borrowers",
            "in each college",
            "leave out the votes of \"Borrowers\"",
        ),
        ("weight = 2", "share = \"50%\"", "must add up to 100%"),
        ("in 4h", "in 6h", "chair_closes_from must be"),
    ] {
        agm.write("round.toml", &plan.replace(setting, slip));
        assert!(agm.answer(1, "propose", "yes").contains(why), "{slip}");
    }
    agm.write("round.toml", &plan.replace("late_members = 1", ""));
    assert!(
        propose_from(&mut agm).contains("more members than there are to Trust (10 of weight 5)")
    );
    start(&mut federation, &agm);
    agm.wait_for("parmix invite");
    member(&federation, &agm, 1).wait_for(&submit("For --answer For"));
    let chair = hand_to_chair(&federation, &agm, "chair");
    assert!(chair.expect(1, "parmix chair close").contains("nothing was closed"));
    member(&federation, &agm, 2).expect(0, &submit("For --answer For"));
}
