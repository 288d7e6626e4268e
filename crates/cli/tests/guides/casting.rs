//! `parmix submit` casts what the member gave it, and `parmix status` says how many more are needed.

use std::fs;

use parmix_client::Credential;
use parmix_crypto::{Digest, submission::chain};
use parmix_protocol::{Receipt, Round};

use crate::federation::{Federation, propose_from, write_plan};

fn vote(answer: &str) -> String {
    format!(r#"parmix submit "$LINK" --answer {answer} --answer "" --answer """#)
}

#[test]
fn answers_that_were_given_before_the_opening_are_never_cast() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("later", "in 50m", "in 2h");
    federation.approve(&organiser, 0..5);
    let members = federation.members(&organiser, 0..5);
    assert!(members[0].expect(4, &(vote("Yes") + " --patience 1")).contains("nothing was signed"));
    members[0].expect(0, "test -z $(find . -name 'receipt*')");

    // The member's own clock stays behind.
    federation.skip_an_hour();
    organiser.wait_for("parmix status | grep intake");
    assert!(members[0].expect(0, &vote("No")).contains("Do you accept the agreement?  No"));
    let all_at_once = format!(
        "for run in 1 2 3 4; do {} & runs+=($!); done; for run in ${{runs[@]}}; do wait $run; done",
        vote("No")
    );
    members[1].expect(0, &all_at_once);
    assert_eq!(members[1].expect(0, "ls receipt*"), "receipt.bin\n");

    federation.skip_minutes(121);
    organiser.follow("finish");
    assert!(organiser.read("result/counts.csv").contains(",2,\"No\",2\r\n"));
}

#[test]
fn a_member_whose_clock_is_fast_signs_nothing_before_the_opening() {
    let mut federation = Federation::set_up();
    federation.skip_minutes(-30);
    let organiser = federation.propose("soon", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    let member = &federation.members(&organiser, 0..5)[0];
    assert!(member.expect(4, &(vote("Yes") + " --patience 1")).contains("nothing was signed"));
    member.expect(0, "test -z $(find . -name 'receipt*')");

    federation.skip_minutes(0);
    organiser.wait_for("parmix status | grep intake");
    assert!(member.expect(0, &vote("No")).contains("Do you accept the agreement?  No"));
}

#[test]
fn a_waiting_ballot_is_sent_again_only_for_its_own_answers_or_when_asked_for() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("outage", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    let member = &federation.members(&organiser, 0..5)[0];
    federation.nodes[2..4].fill_with(|| None);
    member.expect(4, &(vote("Yes") + " --patience 2"));
    assert!(member.expect(1, &vote("No")).contains("give --resend"));

    for node in 2..4 {
        federation.nodes[node] = Some(federation.bodies[node].start("serve"));
    }
    member.expect(0, r#"parmix submit "$LINK" --resend --patience 500"#);
    federation.skip_an_hour();
    organiser.follow("finish");
    assert!(organiser.read("result/counts.csv").contains(",1,\"Yes\",1\r\n"));
}

#[test]
fn the_organiser_is_told_that_a_late_members_ballot_does_not_avert_an_abort() {
    let mut federation = Federation::set_up();
    let mut organiser = federation.new_round("few");
    write_plan(&organiser, toml::toml! { fewest_ballots = 2 });
    assert!(propose_from(&mut organiser).contains("Late members do not count"));
    federation.approve(&organiser, 0..5);
    let mut members = federation.members(&organiser, 0..5);
    let added: serde_json::Value =
        organiser.expect(0, "parmix issuer add 9999 --json 2> /dev/null").parse().unwrap();
    members[1].set("LINK", added["link"].as_str().unwrap());
    members[0].expect(0, &vote("Yes"));
    members[1].expect(0, &vote("Yes"));
    organiser.wait_for("parmix status | grep '2 cast'");
    organiser
        .wait_for("parmix status | grep 'the round aborts. The vote needs 2 ballots, and has 1 among its 2. Ballots of late members'");
}

#[test]
fn a_ballot_that_an_issuer_has_signed_afresh_is_not_called_refused() {
    let mut federation = Federation::set_up();
    let organiser = federation.propose("afresh", "in 0s", "in 1h");
    federation.approve(&organiser, 0..5);
    let member = &federation.members(&organiser, 0..5)[0];
    member.expect(0, &vote("Yes"));

    // The member is left with the same ballot under another signature than the board's.
    let round = Round::parse(member.read("manifest.json").as_bytes()).unwrap();
    let receipt = Receipt::from_bytes(&fs::read(member.dir.join("receipt.bin")).unwrap()).unwrap();
    let cast = receipt.submission(&round).unwrap();
    let (unsigned, _) = cast.bytes().split_at(cast.bytes().len() - 64);
    let head = &unsigned[..unsigned.len() - cast.body().len()];
    let (ciphertext, proof) = cast.body().split_at(cast.ciphertext().len());
    let ciphertext = chain(ciphertext.as_chunks().0, Digest::default());
    let signed = Digest::tagged(
        "parmix v3 submission signature",
        &[&round.id().0.0, head, &ciphertext.0, proof],
    );
    let credential: Credential = member.get("LINK").parse().unwrap();
    let signature = credential.signing_key().sign_hedged(&signed.0, &[1; 32]);
    fs::write(member.dir.join("own.bin.pending"), [unsigned, &signature.0].concat()).unwrap();

    member.expect(
        0,
        r#"parmix submit "$LINK" --resend --receipt own.bin && parmix check-receipt own.bin"#,
    );
}
