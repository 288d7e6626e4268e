//! An issuer's changes race with members' ballots, while nodes are killed and one server lies.

use futures::{StreamExt, future::join, stream};
use parmix_client::{Client, Credential, Issuer, Options, Outcome, RegisterClient};
use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_protocol::{Changes, Reason, Stamp};
use serde_json::json;

use super::nodes::{Nodes, WITNESS};
use crate::harness::PATIENCE;

const MEMBERS: u32 = 600;
const AT_ONCE: usize = 48;

/// What one member's race came to: the receipt for a ballot, if any, and whether the change was made.
async fn race(
    client: &Client,
    register: &RegisterClient,
    issuer: &Issuer,
    member: u32,
) -> (Option<Outcome>, bool) {
    let (round, slot) = (client.round(), MemberId(member));
    let cast = async |credential: &Credential| {
        let seed = Digest::of(credential.code().as_bytes()).0;
        let (key, plaintext) = (client.key().await.unwrap(), round.manifest().form.spoiled());
        let ballot = credential.submission(key, &plaintext, &seed).unwrap();
        client.submit(ballot, ServerId(member as u16 % 4)).await
    };
    let line = register.register().line().as_round();
    // The register's one round is open.
    let stamp = Stamp { stage: 1, request: u128::from(member).to_le_bytes() };
    let (old, (new, reissue)) = (issuer.credential(line, slot), issuer.issue(line, stamp, slot, 0));
    let revokes = member.is_multiple_of(3);
    let change = if revokes { issuer.revoke(line, stamp, slot, 0) } else { reissue };
    // Half the changes get a start, so that each side wins some races.
    if member.is_multiple_of(2) {
        register.change(&change).await;
    }
    match join(cast(&old), register.change(&change)).await {
        (receipt @ Outcome::Receipt(_), Outcome::Refused(Reason::AlreadySubmitted)) => {
            (Some(receipt), false)
        }
        (Outcome::Refused(Reason::Revoked), Outcome::Receipt(_)) if revokes => (None, true),
        (Outcome::Refused(Reason::Replaced), Outcome::Receipt(_)) if !revokes => {
            (Some(cast(&new).await), true)
        }
        outcomes => panic!("member {member}: {outcomes:?}"),
    }
}

#[test]
fn of_a_ballot_and_a_change_that_race_exactly_one_wins_while_nodes_die_and_the_result_agrees() {
    let mut nodes = Nodes::with(json!({"members": MEMBERS}));
    nodes.start_liar(3, "--as false-refuse");
    nodes.open();
    let (client, issuer) = (nodes.client.clone(), nodes.stage.issuer.clone());
    let manifest = client.round().manifest();
    let urls = Vec::from_iter(manifest.nodes().map(|node| node.url.clone()));
    let options = Options { patience: PATIENCE, ..Options::default() };
    let register =
        nodes.runtime.block_on(RegisterClient::connect(manifest.register, &urls, options)).unwrap();
    let (sender, finished) = std::sync::mpsc::channel();
    let races = std::thread::spawn({
        let runtime = nodes.runtime.handle().clone();
        move || {
            let races = stream::iter(0..MEMBERS)
                .map(async |it| (it, race(&client, &register, &issuer, it).await));
            let report = async |result| sender.send(result).unwrap();
            runtime.block_on(races.buffer_unordered(AT_ONCE).for_each(report));
        }
    });

    let mut expected = Changes { reissued: vec![0], added: 0, revoked: 0, inputs: 0, on_paper: 0 };
    for (done, (member, (receipt, is_changed))) in finished.into_iter().enumerate() {
        match done {
            100 => nodes.kill(0),
            200 => nodes.start(0),
            300 => (0..=WITNESS).filter(|&node| node != 3).for_each(|node| {
                nodes.kill(node);
                nodes.start(node);
            }),
            _ => {}
        }
        receipt.into_iter().for_each(|receipt| nodes.keep(receipt));
        expected.revoked += u32::from(is_changed && member.is_multiple_of(3));
        expected.inputs += u32::from(is_changed && !member.is_multiple_of(3));
    }
    races.join().unwrap();
    expected.reissued = vec![expected.inputs];
    assert!((MEMBERS / 2..MEMBERS).contains(&(expected.inputs + expected.revoked)), "{expected:?}");
    assert_eq!(nodes.finish(1).changes, Some(expected));
}
