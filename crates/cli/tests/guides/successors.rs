//! Follows docs/changing-bodies.md: two bodies are replaced, and the members keep their codes.

use parmix_protocol::register::Register;

use crate::{
    federation::Federation,
    guide::{Desk, block},
    office::{abort, invited_vote, issuer, link, links, open, propose, resume, votes},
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

/// A command that succeeds once a body's server has agreed to the latest successor.
fn has_agreed(home: &Desk) -> String {
    let successor = Register::parse(home.read("successor.json").as_bytes()).unwrap();
    format!("ls node/registers/*/acts/{}", successor.id())
}

#[test]
fn two_bodies_are_replaced_and_every_code_and_change_stays_in_force() {
    let (mut federation, home) = invited_vote(toml::Table::new());
    let letters = links(&home, "letters");
    issuer(&home, 0, "revoke 1");
    abort(&federation, &home);
    let spare = federation.desk("spare");
    home.expect(0, &format!("cp -a . {}", spare.dir.display()));

    let leavers = federation.replace_bodies([2, 3]);
    let mut organiser = next_vote(&federation);
    // It may have the aborted vote's title, since that vote had a revocation and no mark for paper.
    assert!(propose(&mut organiser, 0, "").contains("THE ROLL PASSES FOR GOOD"));
    // Those that stay could not run the successor by themselves.
    federation.approve(&organiser, [0, 1, 4]);
    let has_agreed_to_first = has_agreed(&home);
    federation.bodies[0].expect(0, &format!("sleep 6; ! {has_agreed_to_first}"));
    home.send("successor.json", &leavers[0].0, "successor.json");
    assert!(leavers[0].0.answer(4, "hand-over", "yes").contains("Not approved by"));
    leavers[0].0.expect(0, "! ls node/registers/*/acts/*.handover");
    federation.approve(&organiser, [2, 3]);
    federation.bodies[..2].iter().for_each(|body| body.wait_for(&has_agreed_to_first));
    // Two of the four old servers have agreed, which is one too few. So the old board still takes a change.
    let reissued = issuer(&spare, 0, "reissue 2");
    assert!(propose(&mut organiser, 0, "").contains("This replaces round"));
    federation.approve(&organiser, 0..5);
    federation.bodies[..2].iter().for_each(|body| body.wait_for(&has_agreed(&home)));
    let said = propose(&mut organiser, 0, "");
    assert!(said.contains("unchanged") && said.contains("The roll has NOT passed yet"), "{said}");
    federation.bodies[0].expect(0, r#"! curl -f "$AT/v1/key""#);

    let (leaver, _) = &leavers[0];
    home.send("register.json", leaver, "successor.json");
    assert!(leaver.answer(1, "hand-over", "yes").contains("succeeds no register"));
    home.send("successor.json", leaver, "successor.json");
    assert!(leaver.answer(0, "hand-over", "yes").contains("Leaves"));
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
    assert!(spare.expect(4, "parmix issuer look-up 3 --patience 2").contains("successor.json"));
    let url = federation.bodies[0].get("URL");
    let said = spare.expect(1, &format!("parmix submit {} --answer Yes --url {url}", letters["4"]));
    assert!(said.contains(home.get("ROUND")) && said.contains(organiser.get("ROUND")), "{said}");
    drop(leavers);

    // A new node's proof is damaged, and its peers supply it again.
    federation.nodes.fill_with(|| None);
    federation.bodies[2].expect(0, "truncate --size -1 node/successions/*");
    resume(&mut federation);
    assert!(propose(&mut organiser, 0, "").contains("unchanged"));
    organiser.follow("invite");
    assert!(organiser.read("pages/ballot.html").contains(federation.bodies[2].get("URL")));
    organiser.expect(0, "test ! -e letters");

    home.send("successor.json", &spare, "successor.json");
    issuer(&spare, 0, "revoke 3");
    open(&federation);
    let mut member = organiser.clone();
    member.set("OPTIONS", format!("--round {}", organiser.get("ROUND")));
    for void in ["1", "2", "3"] {
        assert!(!votes(&member, &[&letters[void]]), "member {void}");
    }
    assert!(votes(&member, &[link(&reissued)]) && votes(&member, &[&letters["4"]]));
    // Even a proposal that is refused tells the desk where the roll is.
    home.expect(0, "rm successor.json");
    let plan = organiser.read("round.toml");
    organiser.write("round.toml", &plan.replace("federation-2", "federation"));
    assert!(organiser.expect(1, "parmix propose").contains("nothing was sent"));
    organiser.write("round.toml", &plan);
    assert_eq!(issuer(&home, 0, "look-up 2")["state"], "voted");
    federation.skip_minutes(70);
    organiser.follow("finish");
    assert!(organiser.read("result/counts.csv").contains("\"Yes\",2"));
}
