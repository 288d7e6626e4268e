//! What a dishonest organiser, or someone who poses as it, can make a node store.

use std::sync::Arc;

use parmix_crypto::RoundSecret;
use parmix_protocol::federation::{BadProposal, KEY_LIFE_MS, OneTimeKey};
use tokio::io::AsyncWriteExt;

use super::{
    super::proposals::{MOST_HELD, MOST_WAITING},
    *,
};
use crate::{clock::Clock, exchange::Exchange};

#[track_caller]
fn assert_refused(bodies: &Bodies, sent: &Sent, why: BadProposal) {
    let outcome = bodies.deliver(sent, &bodies.folders[0]);
    assert!(matches!(&outcome, Err(FolderError::Proposal(it)) if *it == why), "{outcome:?}");
    assert!(bodies.folders[0].approve(sent.id().0, bodies.now_ms).is_err());
}

#[test]
fn only_the_listed_organiser_can_make_a_node_store_a_proposal() {
    let bodies = Bodies::new();
    let mut forged = bodies.propose();
    let a_server = bodies.folders[1].membership().unwrap().key;
    forged.proposal = SignedTerms::new(forged.proposal.terms, &a_server);
    let mut changed = bodies.propose();
    changed.proposal.terms.on = forged.proposal.terms.on.clone();
    let mut foreign = bodies.propose();
    let terms = Terms { federation: Digest::default(), ..foreign.proposal.terms };
    foreign.proposal = SignedTerms::new(terms, &bodies.organiser);
    for sent in [forged, changed, foreign] {
        assert_refused(&bodies, &sent, BadProposal::NotTheOrganisers);
    }
    assert!(bodies.folders[0].rounds().unwrap().is_empty());
}

#[test]
fn an_organiser_cannot_choose_the_box_key_of_an_absent_server() {
    let bodies = Bodies::new();
    let known = RoundSecret::from_bytes([7; 32]).box_key();
    let honest = bodies.new_keys().of_nodes[3].unwrap();
    let expired = bodies.folders[3].add_key(&[7; 32], bodies.now_ms).unwrap();
    let substitutes = [
        OneTimeKey { key: known, ..honest },
        OneTimeKey::new(known, u64::MAX, &bodies.organiser),
        bodies.new_keys().of_nodes[2].unwrap(),
        OneTimeKey { expires_ms: u64::MAX, ..expired },
        expired,
    ];
    for substitute in substitutes {
        let mut keys = bodies.new_keys();
        keys.of_nodes[3] = Some(substitute);
        assert_refused(
            &bodies,
            &bodies.propose_with(keys, None, |_| ()),
            BadProposal::Key("Body 3".into()),
        );
    }
}

#[test]
fn a_manifest_must_have_the_federations_board_and_the_proposed_keys() {
    let bodies = Bodies::new();
    let changes: [fn(&mut Manifest); 6] = [
        |it| it.servers[3].box_key = Some(RoundSecret::from_bytes([7; 32]).box_key()),
        |it| it.servers[3].key = SigningKey::from_seed(&[7; 32]).public(),
        |it| it.servers[3].url = "https://elsewhere.example".into(),
        |it| it.witnesses.clear(),
        |it| it.tolerate = 0,
        |it| it.nonce = Digest::default(),
    ];
    for change in changes {
        let sent = bodies.propose_with(bodies.new_keys(), None, change);
        assert_refused(&bodies, &sent, BadProposal::OtherManifest);
    }
}

#[test]
fn a_strict_round_needs_a_key_of_each_server_that_must_confirm() {
    let mut bodies = Bodies::new();
    bodies.federation.nodes[3].witness = true;
    let check = |keyless: usize, is_strict| {
        let mut keys = bodies.new_keys();
        keys.of_nodes[keyless] = None;
        let sent = bodies.propose_with(keys, None, |it| it.strict_secrecy = is_strict);
        sent.proposal.check(&bodies.federation)?;
        sent.proposal.terms.check_document(
            &bodies.federation,
            &Document::Round(Round::new(sent.manifest).unwrap().into()),
        )
    };
    assert_eq!(check(2, true), Err(BadProposal::TooFewToConfirm(3)));
    assert_eq!([check(2, false), check(WITNESS, true)], [Ok(()), Ok(())]);
}

#[test]
fn a_one_time_key_serves_one_round_even_if_its_owner_never_hears_of_it() {
    let bodies = Bodies::new();
    let first = bodies.propose();
    let mut keys = bodies.new_keys();
    keys.of_nodes[3] = first.proposal.terms.keys.of_nodes[3];
    let second = bodies.propose_with(keys, None, |_| ());
    for node in [0, WITNESS] {
        bodies.approve(&first, node).remove().unwrap();
        let outcome = bodies.deliver(&second, &bodies.folders[node]);
        assert!(matches!(outcome, Err(FolderError::KeyTaken(name, _)) if name == "Body 3"));
    }
}

/// The organiser of a new federation does not know which keys the old one took, and never uses a key again
/// once it has proposed it. If nodes went on offering those, a few refusals would leave it with none.
#[test]
fn a_proposal_that_a_liar_spoils_with_a_used_key_leaves_the_others_with_new_keys_to_offer() {
    let bodies = Bodies::new();
    let (folder, earlier) = (&bodies.folders[0], bodies.propose());
    bodies.approve(&earlier, 0);
    let mut keys = bodies.offered();
    keys.of_nodes[3] = earlier.proposal.terms.keys.of_nodes[3];
    let spoiled = bodies.propose_with(keys.clone(), None, |_| ());
    assert!(matches!(bodies.deliver(&spoiled, folder), Err(FolderError::KeyTaken(..))));
    folder.tidy(bodies.now_ms).unwrap();
    let offered = folder.unused_keys().unwrap();
    assert!(offered.len() == 16 && !offered.contains(&keys.of_nodes[0].unwrap()));
}

#[test]
fn a_liar_cannot_stop_a_round_by_offering_no_key_or_anothers() {
    let bodies = Bodies::new();
    let (liar, victims) = (bodies.folders[3].membership().unwrap().key, bodies.new_keys());
    let OneTimeKey { key, expires_ms, .. } = victims.of_nodes[0].unwrap();
    for offer in [None, Some(OneTimeKey::new(key, expires_ms, &liar))] {
        let mut keys = bodies.new_keys();
        keys.of_nodes[3] = offer;
        bodies.approve(&bodies.propose_with(keys, None, |_| ()), 0);
    }
    assert!(bodies.approve(&bodies.propose_with(victims, None, |_| ()), 0).has_secret());

    let mut keys = bodies.new_keys();
    keys.of_nodes[2..4].fill(None);
    assert_refused(&bodies, &bodies.propose_with(keys, None, |_| ()), BadProposal::TooFewKeys);
}

#[test]
fn a_replaced_declined_or_old_proposal_cannot_be_replayed() {
    let mut bodies = Bodies::new();
    let (replaced, declined, old) = (bodies.propose(), bodies.propose(), bodies.propose());
    let better = bodies.propose_with(bodies.new_keys(), Some(&replaced), |_| ());
    for (node, order) in [(0, [&replaced, &better]), (1, [&better, &replaced])] {
        let folder = &bodies.folders[node];
        order.iter().for_each(|sent| _ = bodies.deliver(sent, folder).unwrap());
        folder.approve(better.id().0, bodies.now_ms).unwrap();
        // The board has withdrawn it.
        folder.round(replaced.id()).follow_ending(Ending::KeyRetired).unwrap();
        bodies.deliver(&declined, folder).unwrap().remove().unwrap();
        for sent in [&replaced, &declined] {
            let round = bodies.deliver(sent, folder).unwrap();
            assert!(round.state() == RoundState::Removed && !round.has_secret());
            assert!(folder.approve(sent.id().0, bodies.now_ms).is_err());
            // The manifest of a declined round stays until the board has ended that too.
            round.follow_ending(Ending::KeyRetired).unwrap();
            let round = bodies.deliver(sent, folder).unwrap();
            assert!(round.state() == RoundState::Removed && !round.manifest_file().exists());
            assert!(folder.approve(sent.id().0, bodies.now_ms).is_err());
        }
    }
    bodies.now_ms += KEY_LIFE_MS + 3 * DAY_MS;
    bodies.folders[0].tidy(bodies.now_ms).unwrap();
    assert!(matches!(bodies.deliver(&old, &bodies.folders[0]), Err(FolderError::Stale)));
    let kept = Vec::from_iter(bodies.folders[0].rounds().unwrap().iter().map(RoundFolder::id));
    assert_eq!(kept, [better.id()]);
}

/// A restored node hears again of last year's proposals, which it then holds as never approved.
#[test]
fn a_restored_node_takes_a_new_round_after_a_busy_year() {
    let mut bodies = Bodies::new();
    let last_years = Vec::from_iter((0..256).map(|_| bodies.propose()));
    bodies.now_ms += 30 * DAY_MS;
    // Their keys have expired, as good as lost.
    bodies.folders[0].expire_keys(bodies.now_ms).unwrap();
    for sent in &last_years {
        bodies.folders[0].store_proposal(&sent.proposal, bodies.now_ms).unwrap();
    }
    let taken = bodies.deliver(&bodies.propose(), &bodies.folders[0]);
    assert!(
        !matches!(taken, Err(FolderError::TooMany)),
        "proposals that are over keep out a new one"
    );
    taken.unwrap();
}

#[test]
fn even_the_organiser_can_store_only_a_few_proposals_that_nobody_approves() {
    let bodies = Bodies::new();
    let folder = &bodies.folders[0];
    let waiting = [(); MOST_WAITING].map(|()| bodies.propose());
    waiting.iter().for_each(|sent| _ = bodies.deliver(sent, folder).unwrap());
    assert!(matches!(bodies.deliver(&bodies.propose(), folder), Err(FolderError::TooMany)));
    let better = bodies.propose_with(bodies.new_keys(), Some(&waiting[0]), |_| ());
    bodies.deliver(&better, folder).unwrap();

    let mut huge = bodies.propose();
    huge.proposal = SignedTerms::new(
        Terms { file_bytes: (16 << 20) + 1, ..huge.proposal.terms },
        &bodies.organiser,
    );
    assert_refused(&bodies, &huge, BadProposal::TooLong);
    let huge_roll = Terms { roll_bytes: (1 << 38) + 1, ..huge.founding.terms };
    assert_eq!(huge_roll.check(&bodies.federation), Err(BadProposal::TooLong));
}

#[tokio::test]
async fn a_peer_that_stalls_in_a_proposal_does_not_keep_an_honest_one_from_sending_it() {
    let bodies = Bodies::new();
    let (folder, sent) = (&bodies.folders[0], bodies.propose());
    let exchange = Exchange::new(folder.clone(), folder.membership().unwrap(), Clock::new().into());
    let exchange = Arc::new(exchange);
    let (head, roll) = (sent.founding.framed(), &bodies.template.roll.to_bytes().unwrap());
    let whole = [&head[..], &sent.register.to_bytes(), roll].concat();
    let (mut liar, mut stalled) = tokio::io::duplex(1);
    let honest = async {
        // The last of these bytes fits only once the node has begun to read the manifest.
        liar.write_all(&whole[..head.len() + 2]).await.unwrap();
        exchange.receive(sent.register.id(), &mut whole.as_slice()).await
    };
    let first = tokio::select! {
        outcome = exchange.receive(sent.register.id(), &mut stalled) => outcome,
        outcome = honest => outcome,
    };
    assert_eq!(first.unwrap(), RoundState::Proposed);
}

#[test]
fn corrections_that_pile_up_keep_out_no_new_round_and_cannot_fill_the_disk() {
    let bodies = Bodies::new();
    let (folder, first) = (&bodies.folders[0], bodies.propose());
    let round = bodies.deliver(&first, folder).unwrap();
    let mut last = first.clone();
    let mut correct = || {
        let correction = bodies.propose_with(bodies.new_keys(), Some(&last), |_| ());
        bodies.deliver(&correction, folder).map(|_| last = correction.clone())
    };
    (0..2 * MOST_WAITING).for_each(|_| correct().unwrap());
    assert!(bodies.deliver(&bodies.propose(), folder).unwrap().has_secret());
    assert!(matches!((0..MOST_HELD).try_for_each(|_| correct()), Err(FolderError::TooMany)));
    folder.tidy(bodies.now_ms).unwrap();
    let kept = folder.rounds().unwrap().into_iter().filter(|it| it.manifest_file().exists());
    assert!(kept.count() == MOST_HELD && round.has_secret());
}

#[test]
fn abandoned_proposals_keep_out_no_new_round_once_they_are_over() {
    let mut bodies = Bodies::new();
    let (folder, mut last) = (bodies.folders[0].clone(), bodies.propose());
    let first = bodies.deliver(&last, &folder).unwrap();
    for _ in 1..MOST_HELD {
        last = bodies.propose_with(bodies.new_keys(), Some(&last), |_| ());
        bodies.deliver(&last, &folder).unwrap();
    }
    bodies.now_ms += 10 * DAY_MS;
    folder.tidy(bodies.now_ms).unwrap();
    assert!(bodies.deliver(&bodies.propose(), &folder).unwrap().has_secret() && first.has_secret());
}

#[test]
fn a_restored_node_takes_a_new_round_though_many_have_just_ended() {
    let mut bodies = Bodies::new();
    let later = |it: &mut Manifest| it.times.latest_cutoff_ms = it.times.cutoff_ms + DAY_MS;
    let ended =
        [(); MOST_WAITING + 2].map(|()| bodies.propose_with(bodies.new_keys(), None, later));
    bodies.now_ms = ended[0].manifest.times.cutoff_ms + 1;
    let folder = &bodies.folders[0];
    ended.iter().for_each(|sent| _ = bodies.deliver(sent, folder).unwrap());
    let waiting = || bodies.exchange_at(0, bodies.now_ms).follow_plan().0.undecided.len();
    assert_eq!(waiting(), 0);
    assert!(bodies.deliver(&bodies.propose(), folder).unwrap().has_secret());
    assert_eq!(waiting(), 1);
}

#[test]
fn a_date_takes_nothing_from_a_node_that_could_still_join_a_round() {
    let bodies = Bodies::new();
    let (waiting, unheard) = (bodies.propose(), bodies.propose());
    for node in [0, WITNESS] {
        let (folder, late_ms) = (&bodies.folders[node], bodies.now_ms + 30 * DAY_MS);
        bodies.deliver(&waiting, folder).unwrap();
        folder.store_proposal(&unheard.founding, late_ms).unwrap();
        folder.store_proposal(&unheard.proposal, late_ms).unwrap();
        folder.tidy(late_ms + 2 * KEY_LIFE_MS).unwrap();
        for sent in [&waiting, &unheard] {
            let round = bodies.approve(sent, node);
            assert!(has_journal(&round) && round.has_secret() == (node != WITNESS));
        }
    }
}

#[test]
fn a_latecomer_can_join_a_round_that_opens_although_it_was_corrected() {
    let mut bodies = Bodies::new();
    let first = bodies.propose();
    let correction = bodies.propose_with(bodies.new_keys(), Some(&first), |_| ());
    let approved = [1, 2, 3, WITNESS].map(|node| bodies.approve(&first, node));
    let late = bodies.deliver(&first, &bodies.folders[0]).unwrap();
    bodies.folders.iter().for_each(|folder| _ = bodies.deliver(&correction, folder).unwrap());
    bodies.now_ms += DAY_MS;
    assert!(approved.iter().all(|round| round.state() == RoundState::Approved));
    let has_joined = bodies.folders[0].approve(first.id().0, bodies.now_ms).is_ok();
    assert!(
        has_joined && late.has_secret(),
        "a correction that nobody approved has cost a latecomer its secret"
    );
}

#[test]
fn a_latecomer_can_join_a_round_that_opens_after_eight_unapproved_corrections() {
    let mut bodies = Bodies::new();
    let (folder, first) = (bodies.folders[0].clone(), bodies.propose());
    let approved = [1, 2, 3, WITNESS].map(|node| bodies.approve(&first, node));
    let mut last = first.clone();
    // A node that was down gets the proposals from its peers, in any order.
    for _ in 0..MOST_WAITING {
        let correction = bodies.propose_with(bodies.new_keys(), Some(&last), |_| ());
        bodies.deliver(&correction, &folder).unwrap();
        last = correction;
        folder.tidy(bodies.now_ms).unwrap();
    }
    let late = bodies.deliver(&first, &folder).unwrap();
    bodies.now_ms += DAY_MS;
    assert!(approved.iter().all(|round| round.state() == RoundState::Approved));
    assert!(
        folder.approve(first.id().0, bodies.now_ms).is_ok() && late.has_secret(),
        "bug 116: corrections that nobody approved have cost a latecomer its secret"
    );
}

#[test]
fn a_key_that_is_added_while_the_node_renews_its_keys_is_not_destroyed() {
    let bodies = Bodies::new();
    let (folder, now_ms) = (&bodies.folders[0], bodies.now_ms);
    std::thread::scope(|scope| {
        let adding = scope.spawn(|| {
            for seed in 0..40 {
                folder.add_key(&[seed; 32], now_ms + KEY_LIFE_MS).unwrap();
            }
        });
        while !adding.is_finished() {
            folder.renew_keys(now_ms).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    });
}
