use parmix_conformance::{Parties, Plan};
use parmix_crypto::{BoxKey, sign::VerifyingKey};
use parmix_protocol::{
    Round,
    manifest::{Manifest, ManifestError},
};

fn refusal(change: impl FnOnce(&mut Manifest)) -> Option<ManifestError> {
    let mut manifest = Parties::new(Plan::nine(1)).round.manifest().clone();
    change(&mut manifest);
    Round::parse(&manifest.to_bytes()).err()
}

#[test]
fn nine_servers_work_with_two_witnesses_one_or_none() {
    for witnesses in 0..=2 {
        assert_eq!(refusal(|manifest| manifest.witnesses.truncate(witnesses)), None);
    }
}

#[test]
fn a_board_that_t_servers_could_fork_is_refused() {
    let seven_alone = |manifest: &mut Manifest| {
        manifest.servers.truncate(7);
        manifest.witnesses.clear();
    };
    assert_eq!(refusal(seven_alone), Some(ManifestError::Forkable { overlap: 3, tolerate: 3 }));
}

#[test]
fn a_board_that_t_servers_could_fork_without_every_witness_needs_strict_secrecy() {
    let check = |servers, witnesses, tolerate, strict_secrecy| {
        let plan = Plan { servers, witnesses, tolerate, strict_secrecy, ..Plan::SMALL };
        Parties::new(plan).round.check_witnesses()
    };
    let too_many = ManifestError::TooManyWitnesses { overlap: 5, witnesses: 4 };
    assert_eq!(check(9, 4, 3, false), Err(too_many));
    assert!(check(3, 4, 1, false).is_err());
    for (servers, witnesses, tolerate) in [(9, 0, 3), (9, 1, 3), (9, 2, 3), (7, 2, 3), (4, 1, 1)] {
        assert_eq!(check(servers, witnesses, tolerate, false), Ok(()));
    }
    for (servers, witnesses, tolerate) in [(9, 7, 3), (4, 3, 1), (5, 2, 2), (5, 3, 2), (7, 3, 3)] {
        assert!(check(servers, witnesses, tolerate, false).is_err());
        assert_eq!(check(servers, witnesses, tolerate, true), Ok(()));
    }
}

/// Members take the key from any block that a quorum has signed, so such a quorum could give them its own.
#[test]
fn even_with_strict_secrecy_t_servers_and_the_witnesses_are_no_quorum() {
    let check = |(servers, witnesses, tolerate)| {
        let plan = Plan { servers, witnesses, tolerate, strict_secrecy: true, ..Plan::SMALL };
        Parties::new(plan).round.check_witnesses()
    };
    assert_eq!([(9, 9, 3), (3, 3, 1)].map(check), [Ok(()), Ok(())]);
    let refused = |quorum| Err(ManifestError::QuorumOfWitnesses { quorum });
    assert_eq!([(9, 10, 3), (9, 40, 3), (3, 4, 1)].map(check), [13, 33, 5].map(refused));
}

#[test]
fn strict_secrecy_asks_for_so_many_servers_that_two_sets_share_an_honest_one() {
    let needed = |(servers, tolerate)| {
        let plan = Plan { servers, tolerate, strict_secrecy: true, ..Plan::SMALL };
        Parties::new(plan).round.confirmations_needed()
    };
    assert_eq!([(9, 3), (10, 3), (7, 3), (4, 1), (3, 1)].map(needed), [7, 7, 6, 3, 3]);
}

#[test]
fn a_board_has_at_most_128_nodes() {
    let crowd = |m: &mut Manifest| m.witnesses.resize(120, m.witnesses[0].clone());
    assert_eq!(refusal(crowd), Some(ManifestError::TooManyNodes));
}

#[test]
fn there_must_be_2t_plus_1_servers() {
    let too_few = ManifestError::TooFewServers { tolerate: 3, needed: 7 };
    assert_eq!(refusal(|manifest| manifest.servers.truncate(6)), Some(too_few));
}

#[test]
fn keys_must_be_strong_distinct_and_fit_the_role() {
    let changes: [(fn(&mut Manifest), _); 6] = [
        (|m| m.witnesses[0].key = m.servers[1].key, "Body 9"),
        (|m| m.servers[2].box_key = m.servers[1].box_key, "Body 2"),
        (|m| m.servers[3].key = VerifyingKey([0; 32]), "Body 3"),
        (|m| m.servers[4].box_key = Some(BoxKey([0; 32])), "Body 4"),
        (|m| m.servers[5].box_key = None, "Body 5"),
        (|m| m.witnesses[1].box_key = m.servers.pop().unwrap().box_key, "Body 10"),
    ];
    for (change, body) in changes {
        assert_eq!(refusal(change), Some(ManifestError::Keys(body.into())));
    }
}

#[test]
fn deadlines_must_be_in_order_and_in_range() {
    let changes: [fn(&mut Manifest); 10] = [
        |m| m.times.close_ms = 0,
        |m| m.times.close_ms = m.times.open_ms - 1,
        |m| m.times.close_ms = m.times.cutoff_ms,
        |m| m.version = 3,
        |m| m.times.deal_by_ms = m.times.open_ms + 1,
        |m| m.times.open_ms = m.times.cutoff_ms,
        |m| m.times.cutoff_ms = 1 << 52,
        |m| m.times.latest_cutoff_ms = 1 << 52,
        |m| m.times.latest_cutoff_ms = m.times.cutoff_ms - 1,
        |m| m.times.tolerance_ms = 60_001,
    ];
    for change in changes {
        assert_eq!(refusal(change), Some(ManifestError::Times));
    }
}

#[test]
fn version_3_is_read_and_has_no_close() {
    assert_eq!(refusal(|m| (m.version, m.times.close_ms) = (3, 0)), None);
}

#[test]
fn the_automatic_extension_is_two_hours_at_most_and_within_the_latest_cutoff() {
    let past_latest = |m: &mut Manifest| {
        m.times.auto_extend_ms = m.times.latest_cutoff_ms - m.times.cutoff_ms + 1;
    };
    assert_eq!(refusal(past_latest), Some(ManifestError::AutoExtend));
    let with = |version, auto_extend_ms| {
        refusal(|m: &mut Manifest| {
            m.times.latest_cutoff_ms += 7_200_000;
            (m.version, m.times.auto_extend_ms) = (version, auto_extend_ms);
        })
    };
    for (version, longest_ms) in [(4, 3_600_000), (5, 7_200_000)] {
        assert_eq!(with(version, longest_ms), None);
        assert_eq!(with(version, longest_ms + 1), Some(ManifestError::AutoExtend));
    }
}

#[test]
fn a_round_must_need_more_inputs_than_an_attacker_knows() {
    assert_eq!(refusal(|m| m.assumed_known = m.min_inputs), Some(ManifestError::MinInputs));
}

#[test]
fn the_form_and_the_batches_must_be_usable() {
    assert!(matches!(refusal(|m| m.form.comment_bytes = 5000), Some(ManifestError::Form(_))));
    for change in [|m: &mut Manifest| m.batches = 0, |m: &mut Manifest| m.min_cell = 0] {
        assert_eq!(refusal(change), Some(ManifestError::Batches));
    }
}
