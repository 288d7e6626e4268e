//! Changes to the roll. The corpus has a forged record for each rule; these pin what a node may promise.

use parmix_conformance::{Plan, Play};
use parmix_protocol::{
    Credentials, Entry, Invalid, Place, Reason, SignedChange, Stamp, State, Submission,
};
use proptest::{collection::vec, prelude::*};

use crate::small;

/// What a server would sign about an authentic entry that is not on the board.
fn refusal(state: &State, entry: &Entry) -> Option<Reason> {
    match entry {
        Entry::Submission(submission) => state.refusal(submission),
        Entry::Change(change) => match state.allows(&change.body) {
            Err(Invalid::Refused(reason)) => Some(reason),
            _ => None,
        },
        _ => None,
    }
}

#[test]
fn a_refusal_stays_true_in_whatever_order_ballots_and_changes_come() {
    let mut play = Play::new(Plan::TWO_ISSUERS);
    let (state, p) = (play.open().post([]).state(), play.parties.clone());
    let mut entries = Vec::new();
    for (member, a, b) in
        [11, 14].into_iter().flat_map(|it| (0..9).map(move |n| (it, n / 3, n % 3)))
    {
        entries.push(play.submission_at(member, (3 * a + b).into(), &[a, b]));
        entries.extend([
            p.issue(member, a % 2, b),
            p.issue(member, b % 2, a),
            p.revoke(member, a % 2, b),
            p.move_to((member, b), 15, a % 2, member, (member == 14).into()),
        ]);
    }
    let entries = Vec::from_iter(
        entries.into_iter().map(|it| (Entry::parse(play.round(), it.clone()).unwrap(), it)),
    );
    drop(state);
    proptest!(ProptestConfig::with_cases(40), |(order in vec(0..entries.len(), 120))| {
        let (mut play, mut state, mut refused) = (play.clone(), play.state(), Vec::new());
        for (entry, bytes) in order.iter().filter_map(|&at| entries.get(at)) {
            if state.draft().apply(entry).is_ok() {
                prop_assert!(!refused.contains(&bytes), "a refused entry got in");
                state.apply(play.post([bytes.clone()]).blocks.last().unwrap()).unwrap();
            }
            refused.extend(entries.iter().filter(|(it, _)| refusal(&state, it).is_some()).map(|it| &it.1));
        }
        prop_assert!(!refused.is_empty());
    });
}

#[test]
fn a_version_from_the_future_is_refused_only_once_the_round_is_sealed() {
    let mut play = small();
    let ballot =
        Submission::parse(&play.round().clone(), play.open().submission_at(14, 0, &[1])).unwrap();
    let change = SignedChange::parse(&play.parties.issue(11, 0, 1)).unwrap().body;
    let state = play.post([]).state();
    assert_eq!(ballot.check(&play.parties.roll, state.progress()), Err(Invalid::Early));
    assert_eq!((state.refusal(&ballot), state.allows(&change)), (None, Err(Invalid::Early)));
    let state = play.seal().state();
    assert_eq!(state.refusal(&ballot), Some(Reason::Closed));
    assert_eq!(state.allows(&change), Err(Reason::Closed.into()));
}

#[test]
fn a_version_or_a_slot_that_the_manifest_rules_out_is_not_on_the_roll() {
    let mut play = small();
    play.open();
    for (member, version) in [(11, 4), (14, 0), (14, 5), (16, 1)] {
        let verdict = play.judge(play.submission_at(member, 0, &[version]));
        assert_eq!(verdict, Err(Reason::NotOnRoll.into()), "{member} at {version}");
    }
}

#[test]
fn a_replaced_ballot_stays_authentic_so_that_relaying_it_proves_no_lie() {
    let mut play = small();
    let ballot =
        Submission::parse(&play.round().clone(), play.open().submission_at(11, 0, &[1])).unwrap();
    let p = play.parties.clone();
    let state = play.post([p.issue(11, 0, 0), p.issue(11, 0, 1)]).state();
    assert_eq!(ballot.check(&p.roll, state.progress()), Ok(()));
    assert_eq!(state.refusal(&ballot), Some(Reason::Replaced));
}

#[test]
fn each_issuer_may_revoke_as_many_as_it_may_reissue_and_no_more() {
    let mut play = Play::new(Plan::TWO_ISSUERS);
    let p = play.parties.clone();
    play.open().post((0..3).map(|version| p.issue(11, 0, version)));
    play.post((0..3).map(|member| p.revoke(member, 0, 0)));
    assert_eq!(play.judge(p.revoke(3, 0, 0)), Err(Reason::TooManyRevocations.into()));
    assert_eq!(play.judge(p.revoke(2, 0, 0)), Err(Reason::Revoked.into()));
    for entry in [p.revoke(3, 1, 0), p.issue(14, 0, 0)] {
        assert_eq!(play.judge(entry), Ok(()));
    }
}

#[test]
fn some_members_can_be_revoked_however_few_the_reissues() {
    let mut manifest = Play::new(Plan::SMALL).round().manifest().clone();
    (manifest.members, manifest.issuing.reissues) = (101, 0);
    assert_eq!(manifest.most_revocations(), 11);
    manifest.members = 2_400_000;
    assert_eq!(manifest.most_revocations(), 1000);
}

#[test]
fn one_issuer_cannot_use_up_the_reissues_of_the_other() {
    let mut play = Play::new(Plan::TWO_ISSUERS);
    let p = play.parties.clone();
    play.open().post((0..3).map(|version| p.issue(11, 0, version)));
    assert_eq!(play.judge(p.issue(12, 0, 0)), Err(Reason::TooManyReissues.into()));
    for entry in [p.issue(11, 1, 0), p.issue(14, 0, 0), p.revoke(11, 0, 3)] {
        assert_eq!(play.judge(entry), Ok(()));
    }
}

#[test]
fn a_register_takes_one_change_for_a_request_and_only_in_its_stage() {
    let p = Play::new(Plan::TWO_ISSUERS).parties;
    let mut roll =
        Credentials::of_register(p.round.manifest().members, &p.round.manifest().issuing);
    let reissue = |member, issuer, stage| {
        let stamp = Some(Stamp { stage, request: [1; 16] });
        SignedChange::parse(&p.restamped(&p.issue(member, issuer, 0), stamp)).unwrap()
    };
    let verdicts = [1, 2, 3].map(|stage| roll.allows_at(2, &reissue(11, 0, stage).body));
    assert_eq!(verdicts, [Err(Reason::OtherStage.into()), Ok(()), Err(Invalid::Early)]);
    roll.apply(&reissue(11, 0, 2), Place { height: 1, index: 0 });
    for stage in [2, 4] {
        assert_eq!(
            roll.allows_at(stage, &reissue(12, 0, stage).body),
            Err(Reason::RequestUsed.into())
        );
    }
    assert_eq!(
        roll.allows_at(2, &reissue(12, 1, 2).body),
        Ok(()),
        "each issuer has its own requests"
    );
}

#[test]
fn the_first_free_late_slot_is_found_in_whatever_order_slots_are_taken() {
    let p = Play::new(Plan::TWO_ISSUERS).parties;
    let mut issuing = p.round.manifest().issuing.clone();
    issuing.late_members = 12;
    proptest!(ProptestConfig::with_cases(40), |(order in vec((14..26u32, 0..2u8), 0..30))| {
        let (mut roll, mut taken) = (Credentials::of_register(14, &issuing), Vec::new());
        for (slot, issuer) in order {
            let change = SignedChange::parse(&p.issue(slot, issuer, 0)).unwrap();
            if roll.allows(&change.body).is_ok() {
                roll.apply(&change, Place { height: 1, index: 0 });
                taken.push(slot);
            }
            for from in 12..28 {
                let wanted = (from.max(14)..26).find(|slot| !taken.contains(slot));
                prop_assert_eq!(roll.first_free(from..30).map(|slot| slot.0), wanted);
            }
        }
    });
}
