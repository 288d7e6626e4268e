//! Further rounds on one register: a vote that is held again after an abort, and a later vote.

use crate::{
    guide::block,
    office::{
        abort, invited_vote, issuer, link, links, lose_every_journal, open, propose, start,
        started_vote, votes,
    },
};

#[test]
fn an_aborted_vote_is_held_again_with_its_letters_and_changes_and_none_of_its_ballots() {
    let (mut federation, mut organiser) = invited_vote(toml::Table::new());
    let (old, letters) = (organiser.get("ROUND").to_owned(), links(&organiser, "letters"));
    issuer(&organiser, 0, "revoke 1");
    let marked = issuer(&organiser, 0, "paper 3");
    let (reissued, eve) = (
        issuer(&organiser, 0, "reissue 4"),
        issuer(&organiser, 0, "add eve --unusual-id --constituency Isles"),
    );
    open(&federation);
    assert!(votes(&organiser, &[&letters["2"]]));
    abort(&federation, &organiser);
    assert!(organiser.expect(5, "parmix finish").contains("with the same letters"));

    organiser.follow("set-aside");
    assert!(propose(&mut organiser, 0, "").contains("marked for paper stay marked"));
    start(&mut federation, &organiser);
    open(&federation);
    // The member has a paper already, and only its own stub gets the answer again.
    issuer(&organiser, 3, "paper 3");
    let again = issuer(&organiser, 0, &format!("paper 3 --stub {}", marked["stub"]));
    assert_eq!(again["round"], organiser.get("ROUND"));
    for counted in [&letters["2"], link(&reissued), link(&eve)] {
        assert!(votes(&organiser, &[counted]));
    }
    assert!(["1", "3", "4"].iter().all(|&void| !votes(&organiser, &[&letters[void]])));
    federation.skip_minutes(90);
    let totals =
        "[[totals]]\nfrom = 'paper'\nquestion = 1\nballots = 1\nvotes = { Yes = 1, No = 0 }";
    organiser.write("totals.toml", &format!("round = '{old}'\n{totals}"));
    organiser.expect(1, "parmix finish");
    organiser.write("totals.toml", &format!("round = '{:.12}'\n{totals}", organiser.get("ROUND")));
    organiser.follow("finish");
    assert!(organiser.read("result/counts.csv").contains("\"Yes\",3"));
    organiser.write("round.toml", &organiser.read("round.toml").replace("in 1h", "in 3h"));
    assert!(propose(&mut organiser, 1, "").contains("a vote has one result"));
}

#[test]
fn a_mark_follows_a_member_who_is_revoked_and_added_before_the_rerun() {
    let (mut federation, mut organiser) = invited_vote(toml::Table::new());
    issuer(&organiser, 0, "paper 3");
    open(&federation);
    abort(&federation, &organiser);
    organiser.expect(5, "parmix finish");
    issuer(&organiser, 0, "revoke 3");
    let again = issuer(&organiser, 0, "add 3 --constituency Isles");

    organiser.follow("set-aside");
    let plan = organiser.read("round.toml");
    let mut short: toml::Table = plan.parse().unwrap();
    short.remove("cutoff");
    short.extend(toml::toml! { open = "in 10m" close = "in 13m" });
    organiser.write("round.toml", &short.to_string());
    let said = propose(&mut organiser, 1, "");
    assert!(said.contains("at least 4 minutes after open"), "{said}");
    organiser.write("round.toml", &plan);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    let front = r#"curl -f "${AT%/rounds/*}/" | grep -F "</a> called off""#;
    federation.bodies.iter().for_each(|body| body.wait_for(front));
    open(&federation);
    assert!(!votes(&organiser, &[link(&again)]), "a member with a paper votes online");
}

#[test]
fn a_later_vote_needs_no_new_letters_or_pages() {
    let (mut federation, first) = invited_vote(toml::Table::new());
    let letters = links(&first, "letters");
    open(&federation);
    assert!(votes(&first, &[&letters["1"]]) && votes(&first, &[&letters["2"]]));
    federation.skip_minutes(90);
    first.follow("finish");
    issuer(&first, 0, "revoke 1");

    let mut later = federation.desk("organiser/autumn");
    let step = block(&format!("step={}", "new-after")).replace("annual", "vote");
    later.expect(0, &format!("cd ..\n{step}"));
    let mut plan: toml::Table = later.read("round.toml").parse().unwrap();
    plan.extend(toml::toml! {
        open = "in 0s" close = "in 2h" fewest_ballots = 1 auto_extend = "off" late_members = 7 paper_ballots = 1
        question = [{ title = "And now?", options = ["Yes", "No"] }]
    });
    later.write("round.toml", &plan.to_string());
    assert!(propose(&mut later, 1, "").contains("which fixes late_members"));
    plan.remove("late_members");
    later.write("round.toml", &plan.to_string());
    assert!(!propose(&mut later, 0, "").contains("This replaces"));
    start(&mut federation, &later);
    assert!(votes(&later, &[&letters["2"]]) && !votes(&later, &[&letters["1"]]));
    // The help desk stays in the first folder, whose own vote is over.
    assert!(first.answer(0, "forget", "yes").contains("Keep issuer.secret"));
    let in_later =
        |command| issuer(&first, 0, &format!("{command} --manifest ../autumn/manifest.json"));
    assert_eq!(in_later("paper 3")["round"], later.get("ROUND"));
    assert!(!votes(&later, &[&letters["3"]]));
    assert!(
        in_later("look-up 1")["state"] == "revoked"
            && issuer(&first, 0, "look-up 1 --manifest manifest.json")["state"] == "voted"
    );
    assert_eq!(issuer(&first, 0, "look-up 1")["state"], "revoked");
    federation.skip_minutes(150);
    later.follow("finish");
    assert!(later.read("result/counts.csv").contains("\"Yes\",1"));
    assert!(first.expect(4, "parmix propose").contains("unchanged"));

    let remove = "parmix retire node --round $(ls node/registers) --remove";
    let body = &federation.bodies[0];
    assert!(body.expect(1, remove).contains("holds the record of a round"));
    body.expect(0, "for id in $(ls node/rounds); do parmix retire node --round $id --remove --unfinished; done");
    assert!(body.expect(1, remove).contains("can serve further votes"));
    body.expect(0, &format!("{remove} --unfinished"));
    body.wait_for("! ls node/registers/*/data");
}

#[test]
fn an_organiser_whose_board_is_lost_before_the_letters_founds_another() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    lose_every_journal(&mut federation);
    organiser.wait_for("(parmix invite 2>&1 || true) | grep 'Waiting will not help'");
    organiser.write("round.toml", &organiser.read("round.toml").replace("in 10m", "in 11m"));
    assert!(propose(&mut organiser, 0, "").contains("It takes a new register"));
    for body in &federation.bodies {
        let said = body.expect(4, "echo no | parmix approve node");
        assert!(said.contains("A SECOND VOTE") && said.contains("if its board is lost"), "{said}");
        body.expect(0, "parmix retire node --round $ROUND --remove --unfinished");
    }
    start(&mut federation, &organiser);
    organiser.follow("invite");
    issuer(&organiser, 0, "revoke 3");
}
