//! Two desks that add one member give them one vote.

use crate::{
    guide::Desk,
    office::{
        await_all_servers, invited_vote, invited_vote_with_two_issuers, issuer, link, open,
        restart_all, resume, stall, votes,
    },
};

#[test]
fn an_addition_that_was_cut_short_is_not_finished_once_another_desk_has_made_it() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    organiser.expect(0, "cp -r . ../other");
    stall(&mut federation);
    organiser.expect(4, "parmix issuer add bob eve --constituency North --patience 2");
    restart_all(&mut federation);
    organiser.expect(0, "cd ../other && parmix issuer add hal fay gus eve --constituency Isles");
    await_all_servers(&federation);
    let said = issuer(&organiser, 3, "add eve --constituency North");
    assert!(said["why"].as_str().unwrap().contains("in Isles"), "{said}");
    assert_eq!(issuer(&organiser, 0, "add bob --constituency North")["state"], "issued");
}

#[test]
fn desks_that_add_one_member_at_once_in_two_places_leave_them_one_vote() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    stall(&mut federation);
    // Each has chosen its slot once it has noted the member.
    organiser.expect(
        0,
        "for desk in North Isles; do
           cp -r . ../$desk
           (cd ../$desk; parmix issuer add Evelyn --constituency $desk --json --patience 500 > said || true; touch done) &> /dev/null &
           until grep -qa Evelyn ../$desk/issuer.secret; do sleep 0.1; done
         done",
    );
    resume(&mut federation);
    organiser.wait_for("test -e ../North/done -a -e ../Isles/done");
    await_all_servers(&federation);
    let mut said = Vec::from_iter(["North", "Isles"].map(|desk| {
        organiser.read(&format!("../{desk}/said")).parse::<serde_json::Value>().unwrap()
    }));
    said.retain(|said| said["state"] == "issued");
    assert_eq!(said.len(), 1, "{said:?}");
    await_all_servers(&federation);
    organiser.write("late.csv", "id\nEvelyn\n");
    let exported = issuer(&organiser, 0, "export standing.csv --late late.csv");
    assert_eq!(exported["members"], 11);
    open(&federation);
    assert!(votes(&organiser, &[link(&said[0])]));
}

#[test]
fn desks_that_add_one_id_at_once_in_two_spellings_hand_over_at_most_one_code() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    stall(&mut federation);
    organiser.expect(
        0,
        "for pair in North:01041 Isles:1041; do
           desk=${pair%:*}; cp -r . ../$desk
           (cd ../$desk; parmix issuer add ${pair#*:} --constituency $desk --json --patience 500 > said || true; touch done) &> /dev/null &
           until grep -qa 1041 ../$desk/issuer.secret; do sleep 0.1; done
         done",
    );
    resume(&mut federation);
    organiser.wait_for("test -e ../North/done -a -e ../Isles/done");
    let said = ["North", "Isles"].map(|desk| organiser.read(&format!("../{desk}/said")));
    assert!(said.iter().any(|said| said.contains("--other-person")), "{said:?}");
    assert!(!said.iter().all(|said| said.contains("\"issued\"")), "{said:?}");
}

/// Runs `add` at a copy of the folder while the board stands still, and kills it once it has chosen its slot.
fn add_and_be_killed(organiser: &Desk, desk: &str, arguments: &str) {
    organiser.expect(
        0,
        &format!(
            "cp -r . ../{desk}; cd ../{desk}
             parmix issuer add Evelyn {arguments} --patience 500 &> /dev/null &
             until grep -qa Evelyn issuer.secret; do sleep 0.1; done; sleep 1; kill -9 $!; wait $! || true"
        ),
    );
}

/// Neither desk can see the other's addition, as when servers lag, and neither lives to look again.
#[test]
fn desks_that_are_killed_while_they_add_one_member_and_then_reissue_give_one_code() {
    let (mut federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    stall(&mut federation);
    for desk in ["North", "Isles"] {
        add_and_be_killed(&organiser, desk, &format!("--constituency {desk}"));
    }
    resume(&mut federation);
    organiser.wait_for("parmix issuer look-up Evelyn");
    await_all_servers(&federation);
    organiser.expect(
        0,
        "for desk in North Isles; do (cd ../$desk; parmix issuer reissue Evelyn --json > said || true); done",
    );
    let said = ["North", "Isles"].map(|desk| {
        organiser.read(&format!("../{desk}/said")).parse::<serde_json::Value>().unwrap()
    });
    assert_eq!(said.iter().filter(|said| said["state"] == "issued").count(), 1, "{said:?}");
}

#[test]
fn a_member_whom_desks_move_in_turn_has_one_vote_and_one_row() {
    let (federation, organiser) = invited_vote(toml::toml! { late_members = 10 });
    organiser.expect(0, "cp -r . ../other; cp -r . ../third");
    let first = issuer(&organiser, 0, "add eve --constituency North");
    await_all_servers(&federation);
    organiser.expect(
        0,
        "cd ../other && parmix issuer revoke eve && parmix issuer add eve --constituency Isles",
    );
    await_all_servers(&federation);
    issuer(&organiser, 0, "revoke eve");
    let last = issuer(&organiser, 0, "add eve --constituency North");
    await_all_servers(&federation);
    organiser.expect(3, "cd ../third && parmix issuer add eve --constituency Isles");
    for desk in [".", "../other", "../third"] {
        organiser.expect(
            0,
            &format!(
                "cd {desk}; printf 'id\\neve\\n' > late.csv
                 parmix issuer export standing.csv --late late.csv && test $(grep -cw eve standing.csv) = 1 && grep -w eve standing.csv | grep North"
            ),
        );
    }
    open(&federation);
    assert!(!votes(&organiser, &[link(&first)]));
    assert!(votes(&organiser, &[link(&last)]));
}

/// The first issuer has two slots for the second's desks to fill, and they take both for one person's.
#[test]
fn a_second_issuer_s_desks_that_add_one_member_at_once_fill_one_slot() {
    let (mut federation, first, second) =
        invited_vote_with_two_issuers(toml::toml! { late_members = 10 });
    let numbers = ["Evelyn", "Fay"].map(|id| {
        issuer(&first, 0, &format!("add {id} --constituency North"))["voter_number"].clone()
    });
    await_all_servers(&federation);
    stall(&mut federation);
    for (desk, number) in ["one", "two"].into_iter().zip(&numbers) {
        add_and_be_killed(&second, desk, &format!("--constituency North --number {number}"));
    }
    resume(&mut federation);
    let again = |desk, number| {
        second.expect(0, &format!(
            "cd ../{desk}; parmix issuer add Evelyn --constituency North --number {number} --json 2> /dev/null || true"
        )).parse::<serde_json::Value>().unwrap()
    };
    let said = [again("one", &numbers[0]), again("two", &numbers[1])];
    assert_eq!(said.iter().filter(|said| said["state"] == "issued").count(), 1, "{said:?}");
}
