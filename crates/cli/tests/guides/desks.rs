//! Two desks that add one member give them one vote.

use crate::office::{
    await_all_servers, invited_vote, issuer, link, open, restart_all, resume, stall, votes,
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
    if said.is_empty() {
        said.push(issuer(&organiser, 0, "add Evelyn --constituency North"));
    }
    assert_eq!(said.len(), 1, "{said:?}");
    await_all_servers(&federation);
    organiser.write("late.csv", "id\nEvelyn\n");
    let exported = issuer(&organiser, 0, "export standing.csv --late late.csv");
    assert_eq!(exported["members"], 11);
    open(&federation);
    assert!(votes(&organiser, &[link(&said[0])]));
}
