//! Follows docs/changing-bodies.md: two bodies are replaced, and the members keep their codes.

use parmix_protocol::register::Register;

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{
        abort, invited_vote_with_two_issuers, issuer, link, links, open, propose, resume, votes,
    },
};

/// The next vote's folder, in the second federation.
fn next_vote(federation: &Federation) -> Desk {
    let organiser = federation.desk("organiser/autumn");
    organiser.expect(
        0,
        &format!("cd ..\n{}", block("step=new-for-successor").replace("annual", "vote")),
    );
    let mut plan: toml::Table = organiser.read("round.toml").parse().unwrap();
    plan.remove("close");
    plan.extend(toml::toml! {
        federation = "../federation-2" open = "in 10m" approve_by = "in 0s" cutoff = "in 1h" auto_extend = "off"
        fewest_ballots = 1 comment_bytes = 0 question = [{ title = "Do you accept?", options = ["Yes", "No"] }]
    });
    organiser.write("round.toml", &plan.to_string());
    organiser
}

#[test]
fn two_bodies_are_replaced_and_every_code_and_change_stays_in_force() {
    let (mut federation, home, second) = invited_vote_with_two_issuers(toml::Table::new());
    let (letters, seconds) = (links(&home, "letters"), links(&second, "letters"));
    issuer(&home, 0, "revoke 1");
    issuer(&second, 0, "revoke 1");
    abort(&federation, &home);

    let leavers = federation.replace_bodies([2, 3]);
    let mut organiser = next_vote(&federation);
    let said = propose(&mut organiser, 0, "");
    assert!(said.contains("THE ROLL PASSES FOR GOOD") && said.contains("2 to revoke"), "{said}");
    assert!(said.contains("parmix issuer hand-over"), "{said}");
    // The second issuer has not heard of the change, and its new code makes the list out of date.
    let reissued = issuer(&second, 0, "reissue 2");
    home.send("successor.json", &second, "successor.json");
    assert!(second.answer(1, "issuer-hand-over", "yes").contains("lacks 1 of the changes"));
    second.send("second-issuer.changes", &home, "second-issuer.changes");
    let (leaver, _) = &leavers[0];
    home.send("successor.json", leaver, "successor.json");
    assert!(leaver.answer(1, "hand-over", "yes").contains("lacks 1 of the changes"));
    assert!(propose(&mut organiser, 0, "").contains("This replaces round"));

    // No old node signs before every issuer has, or before enough bodies are ready to run the new board.
    federation.approve(&organiser, [0, 1, 4]);
    home.send("successor.json", leaver, "successor.json");
    assert!(leaver.answer(4, "hand-over", "yes").contains("The scrutineers has not"));
    home.send("successor.json", &second, "successor.json");
    second.answer(4, "issuer-hand-over", "no");
    assert!(second.answer(0, "issuer-hand-over", "yes").contains("Joins"));
    assert!(leaver.answer(4, "hand-over", "yes").contains("too few of the new bodies"));
    federation.approve(&organiser, [2, 3]);
    // The three nodes that stay are one too few.
    organiser.wait_for("parmix propose 2>&1 | grep 'NOT passed yet.*too few of the old bodies'");
    federation.bodies[0].expect(0, r#"! curl -f "$AT/v1/key""#);

    home.send("register.json", leaver, "successor.json");
    assert!(leaver.answer(1, "hand-over", "yes").contains("succeeds no register"));
    home.send("successor.json", leaver, "successor.json");
    assert!(leaver.answer(0, "hand-over", "yes").contains("Leaves"));
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
    second.expect(0, "mv successor.json elsewhere");
    second.wait_for("{ parmix issuer look-up 3 --patience 2 2>&1 || true; } | grep successor.json");
    second.expect(0, "mv elsewhere successor.json");
    let url = federation.bodies[0].get("URL");
    let submit =
        format!("parmix submit {} --and {} --answer Yes --url {url}", letters["4"], seconds["4"]);
    let said = second.expect(1, &submit);
    assert!(said.contains(home.get("ROUND")) && said.contains(organiser.get("ROUND")), "{said}");
    let old = Register::parse(home.read("register.json").as_bytes()).unwrap().id();
    for body in [&federation.bodies[0], &federation.bodies[1], leaver] {
        let serials = format!(r#"curl "$URL/registers/{old:.16}/v1/serials""#);
        body.wait_for(&format!("{serials} | grep 'passed to a successor'"));
    }
    drop(leavers);

    // A new node's list is damaged, and its peers supply it again.
    federation.nodes.fill_with(|| None);
    federation.bodies[2].expect(0, "truncate --size -1 node/registers/*/changes.bin");
    resume(&mut federation);
    assert!(propose(&mut organiser, 0, "").contains("unchanged"));
    organiser.follow("invite");
    assert!(organiser.read("pages/ballot.html").contains(federation.bodies[2].get("URL")));
    organiser.expect(0, "test ! -e letters");

    issuer(&home, 0, "revoke 3");
    issuer(&second, 0, "revoke 3");
    open(&federation);
    let mut member = organiser.clone();
    member.set("OPTIONS", format!("--round {}", organiser.get("ROUND")));
    for void in ["1", "2", "3"] {
        assert!(!votes(&member, &[&letters[void], &seconds[void]]), "member {void}");
    }
    assert!(votes(&member, &[&letters["2"], link(&reissued)]));
    assert!(votes(&member, &[&letters["4"], &seconds["4"]]));
    // Even a proposal that is refused tells the desk where the roll is, in a folder that has lost all word of it.
    home.expect(0, "rm -r successor.json successors");
    let plan = organiser.read("round.toml");
    organiser.write("round.toml", &plan.replace("federation-2", "federation"));
    assert!(organiser.expect(1, "parmix propose").contains("nothing was sent"));
    organiser.write("round.toml", &plan);
    assert_eq!(issuer(&home, 0, "look-up 2")["state"], "voted");
    federation.skip_minutes(70);
    organiser.follow("finish");
    assert!(organiser.read("result/counts.csv").contains("\"Yes\",2"));
}
