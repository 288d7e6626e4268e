//! A paper desk can always ask again, and no two stubs ever stand for one member's paper.

use crate::office::{
    await_all_servers, await_standing, invited_vote, invited_vote_with_two_issuers, issuer, link,
    links, open, votes,
};

#[test]
fn a_desk_whose_answer_was_lost_is_told_its_stub_and_hands_out_only_when_it_names_that() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    organiser.expect(1, "parmix issuer paper 3 > /dev/full");
    // This is also what a clerk is told whose member has come back for a second paper.
    let again = issuer(&organiser, 3, "paper 3");
    let ask = format!("paper 3 --stub {}", again["stub"]);
    let copy = organiser
        .expect(3, &format!("cp -r . ../copy && cd ../copy && parmix issuer {ask} 2> /dev/null"));

    let said = issuer(&organiser, 0, &ask);
    assert!(said["state"] == "hand-out" && said["round"] == organiser.get("ROUND"));
    let stub = format!("stub {} of the desk {}", again["stub"], said["desk"].as_str().unwrap());
    assert!(copy.contains(&stub) && !copy.contains("HAND OUT"), "{copy}");
    assert!(organiser.expect(0, "parmix issuer look-up 3").contains(&stub));
    assert_eq!(issuer(&organiser, 0, &ask), said);
    assert_ne!(issuer(&organiser, 0, "paper 4")["stub"], said["stub"]);
}

#[test]
fn the_same_desk_and_stub_get_the_same_answer_from_any_folder_and_after_the_close() {
    let (federation, first, second) = invited_vote_with_two_issuers(toml::Table::new());
    let ask = crate::guide::block(&format!("step={}", "paper-stub")).replace("1890", "3");
    let said = first.expect(0, &ask);
    assert!(
        said.contains("HAND OUT") && said.contains(&format!("Round {:.12}", first.get("ROUND")))
    );
    await_all_servers(&federation);

    assert_eq!(first.expect(0, &format!("cp -r . ../copy && cd ../copy && {ask}")), said);
    for (desk, other) in
        [(&first, "hall --stub 18"), (&first, "door --stub 17"), (&second, "hall --stub 17")]
    {
        let told = issuer(desk, 3, &format!("paper 3 --desk {other}"));
        assert!(told["desk"] == "hall" && told["stub"] == 17, "{told}");
    }
    federation.skip_minutes(90);
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl "$AT/v1/members/4294967295" | grep '"closed"'"#);
    }
    // The clocks have skipped the opening. Between the seal and the abort of such a round, no vote is the desk's.
    await_standing(&federation, &first, "aborted");
    assert_eq!(first.expect(0, &ask), said);
}

#[test]
fn of_desks_that_ask_at_once_one_hands_out_each_paper() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    let said = organiser.expect(
        0,
        "for desk in a b c; do cp -r . ../$desk; done
         for desk in a b c; do (cd ../$desk && parmix issuer paper $(seq 10) > said 2> /dev/null || true) & done
         wait; cat ../[abc]/said",
    );
    for id in 1..=10 {
        let lines = Vec::from_iter(said.lines().filter(|line| line.starts_with(&format!("{id} "))));
        let count = |words| lines.iter().filter(|line| line.contains(words)).count();
        assert_eq!((count("HAND OUT"), count("Their paper goes with stub")), (1, 2), "{lines:?}");
    }
}

#[test]
fn a_member_who_gets_another_s_stub_is_still_owed_a_paper() {
    let (_federation, organiser) = invited_vote(toml::Table::new());
    issuer(&organiser, 0, "paper 3 --stub 1");
    let said = organiser.expect(0, "parmix issuer paper 4 --stub 1");
    assert!(said.contains("stub 1 ") && said.contains("signed off for this member"), "{said}");
}

#[test]
fn a_whole_list_is_told_what_each_of_its_members_is_told_alone() {
    let (federation, organiser) = invited_vote(toml::Table::new());
    let late = issuer(&organiser, 0, "add eve --unusual-id --constituency North");
    issuer(&organiser, 0, "add fay --unusual-id --constituency North");
    issuer(&organiser, 0, "move fay --constituency Isles");
    issuer(&organiser, 0, "revoke 2");
    open(&federation);
    issuer(&organiser, 0, "paper 3");
    assert!(
        votes(&organiser, &[&links(&organiser, "letters")["1"]])
            && votes(&organiser, &[link(&late)])
    );

    let compare = |of_abstainers: &str| {
        await_all_servers(&federation);
        let ids = "1 2 3 4 05 eve fay nobody";
        let alone = organiser.expect(3, &format!("parmix issuer look-up {ids}"));
        let listed = format!(
            "printf '%s\\n' id {ids} > asked.csv && parmix issuer look-up --list asked.csv"
        );
        assert_eq!(organiser.expect(3, &listed), alone);
        for said in ["1 has voted", "2 is revoked", "3 is marked", "eve has voted", of_abstainers] {
            assert!(alone.contains(said), "{alone}");
        }
    };
    compare("fay has not voted");
    federation.skip_an_hour();
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl "$AT/v1/members/4294967295" | grep '"closed"'"#);
    }
    compare("fay did not vote");
}
