//! A vote is held again as a new one, from an export of the list as it stands.

use crate::{
    guide::Desk,
    office::{
        abort, await_all_servers, invited_vote, invited_vote_with_two_issuers, issuer, links,
        lose_every_journal, new_vote, open, propose, restart_all, stall, start, started_vote,
        votes,
    },
};

fn rows(desk: &Desk, file: &str) -> Vec<String> {
    let mut rows = Vec::from_iter(desk.read(file).lines().skip(1).map(str::to_owned));
    rows.sort();
    rows
}

#[test]
fn an_aborted_vote_is_held_again_with_the_list_as_it_stood_and_nothing_else() {
    let (mut federation, old) = invited_vote(toml::Table::new());
    old.write("late.csv", "region,id,name\nIsles,Eve,Eve Ash\nNorth,gus,Gus\n");
    old.expect(
        0,
        "cp -r . ../other
         parmix issuer revoke 1 8 9 10 && parmix issuer revoke 2 --to Isles && parmix issuer add 2 --constituency Isles
         parmix issuer paper 3 && parmix issuer reissue 4 && parmix issuer add Fay hal --constituency North
         parmix issuer revoke hal && parmix issuer revoke 7 --to North",
    );
    await_all_servers(&federation);
    // This folder has no note of what the other desk does.
    old.expect(
        0,
        "cd ../other && parmix issuer revoke 5 && parmix issuer add --list ../vote/late.csv",
    );
    await_all_servers(&federation);
    let standing = [
        "2,Member 2,Isles",
        "3,Member 3,North",
        "4,Member 4,North",
        "6,Member 6,Isles",
        "7,Member 7,North",
        "Eve,Eve Ash,Isles",
        "Fay,,North",
        "gus,Gus,North",
    ];
    assert!(old.expect(1, "parmix issuer export none.csv").contains("cannot tell who was added"));
    assert!(
        old.expect(0, "parmix issuer export live.csv --late late.csv")
            .contains("fill in their rows: Fay")
    );
    assert_eq!(rows(&old, "live.csv"), standing);

    abort(&federation, &old);
    assert!(old.expect(5, "parmix finish").contains("parmix issuer export"));
    assert!(old.answer(4, "forget", "no").contains("first run `parmix issuer export`"));
    assert!(!old.follow("export").contains("asks the servers"));
    assert_eq!(rows(&old, "standing.csv"), standing);

    let mut new = new_vote(&federation, "again", toml::Table::new());
    old.send("standing.csv", &new, "members.csv");
    assert!(!propose(&mut new, 0, "").contains("This replaces"));
    start(&mut federation, &new);
    new.follow("invite");
    assert_eq!(issuer(&new, 0, "paper 3")["round"], new.get("ROUND"));
    open(&federation);
    assert!(votes(&new, &[&links(&new, "letters")["Eve"]]));
    federation.skip_minutes(90);
    let totals =
        "[[totals]]\nfrom = 'paper'\nquestion = 1\nballots = 1\nvotes = { Yes = 1, No = 0 }";
    new.write("totals.toml", &format!("round = '{}'\n{totals}", old.get("ROUND")));
    new.expect(1, "parmix finish");
    new.write("totals.toml", &format!("round = '{:.12}'\n{totals}", new.get("ROUND")));
    new.follow("finish");
}

#[test]
fn an_export_has_only_what_both_issuers_have_done() {
    let (federation, first, second) = invited_vote_with_two_issuers(toml::Table::new());
    first.expect(0, "parmix issuer revoke 1 2 && parmix issuer add fay --constituency North");
    let number = &issuer(&first, 0, "add eve --constituency North")["voter_number"];
    second.expect(0, &format!("parmix issuer revoke 2 3 && parmix issuer add eve --constituency North --number {number}"));
    await_all_servers(&federation);
    for desk in [&first, &second] {
        desk.expect(0, "parmix issuer export standing.csv");
        let ids = Vec::from_iter(
            rows(desk, "standing.csv").iter().map(|row| row.split(',').next().unwrap().to_owned()),
        );
        assert_eq!(ids, ["1", "10", "3", "4", "5", "6", "7", "8", "9", "eve"]);
    }
}

#[test]
fn a_move_whose_addition_never_reached_the_board_is_exported_unless_it_was_given_up() {
    let (mut federation, old) = invited_vote(toml::toml! { late_members = 10 });
    old.expect(
        0,
        "parmix issuer revoke 1 2 3 --to Isles && parmix issuer add 3 --constituency Isles
         cp -r . ../other && cd ../other && parmix issuer revoke 3",
    );
    await_all_servers(&federation);
    stall(&mut federation);
    old.expect(4, "parmix issuer add 1 --constituency Isles --patience 2");
    restart_all(&mut federation);
    abort(&federation, &old);
    await_all_servers(&federation);
    let moved = |file| {
        old.expect(0, &format!("parmix issuer export {file}"));
        Vec::from_iter(rows(&old, file).into_iter().filter(|row| row.as_str() < "4"))
    };
    assert_eq!(moved("a.csv"), ["1,Member 1,Isles", "10,Member 10,Isles", "2,Member 2,Isles"]);
    old.expect(5, "parmix finish");
    old.expect(0, "parmix issuer revoke 2");
    assert_eq!(moved("b.csv"), ["1,Member 1,Isles", "10,Member 10,Isles"]);
}

#[test]
fn both_issuers_export_a_move_that_only_the_first_has_finished() {
    let (federation, first, second) = invited_vote_with_two_issuers(toml::Table::new());
    for desk in [&first, &second] {
        desk.expect(0, "parmix issuer revoke 1 --to Isles");
    }
    await_all_servers(&federation);
    first.expect(0, "parmix issuer add 1 --constituency Isles");
    await_all_servers(&federation);
    for desk in [&first, &second] {
        desk.expect(0, "parmix issuer export standing.csv");
        assert_eq!(rows(desk, "standing.csv")[0], "1,Member 1,Isles");
    }
}

#[test]
fn a_vote_whose_board_is_lost_is_exported_from_the_notes() {
    let (mut federation, old) = invited_vote(toml::Table::new());
    old.expect(
        0,
        "cp -r . ../other && parmix issuer revoke 3 4 5 6 7 8 9 10 && parmix issuer revoke 2 --to Isles
         parmix issuer add 2 eve fay --constituency Isles && parmix issuer revoke fay && parmix issuer reissue eve",
    );
    lose_every_journal(&mut federation);
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/status""#));
    for folder in [".", "../other"] {
        let said = old.expect(1, &format!("cd {folder} && parmix issuer export standing.csv"));
        assert!(said.contains("--from-notes"), "{said}");
    }
    old.expect(0, "parmix issuer export standing.csv --from-notes");
    assert_eq!(rows(&old, "standing.csv"), ["1,Member 1,North", "2,Member 2,Isles", "eve,,Isles"]);
}

#[test]
fn an_organiser_whose_board_is_lost_before_the_letters_is_told_the_cure() {
    let (mut federation, mut organiser) = started_vote(toml::Table::new());
    lose_every_journal(&mut federation);
    organiser.wait_for("(parmix status || true) | grep 'Waiting will not help'");
    assert!(organiser.expect(4, "parmix invite").contains("change a time in round.toml"));
    organiser.write("round.toml", &organiser.read("round.toml").replace("in 10m", "in 11m"));
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    organiser.follow("invite");
    issuer(&organiser, 0, "revoke 3");
}
