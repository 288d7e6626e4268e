use bytes::Bytes;
use parmix_conformance::{Parties, Play, TIMES};
use parmix_crypto::{Digest, MemberId, hazmat};
use parmix_protocol::{
    BadBlock, BadExtension, Entry, Invalid, Reason, Seal, Stage, Statement, Submission,
    chain::Block,
};

use crate::{judge, progress, small, stage};

fn open() -> Play {
    small().open().clone()
}

fn parse(play: &Play, bytes: Bytes) -> Submission {
    Submission::parse(play.round(), bytes).unwrap()
}

fn signed(play: &Play, member: u32, body: &[u8]) -> Bytes {
    let member = MemberId(member);
    Submission::sign(play.round().id(), member, &Parties::member_key(member), body)
}

#[test]
fn intake_needs_the_announced_key_and_the_opening_time() {
    let mut play = small();
    let submission = play.deal_from(0..7).make_keys().submission(0, 0);
    assert_eq!(play.clone().at(TIMES.open_ms).judge(submission.clone()), Err(Invalid::NotOpen));
    assert_eq!(play.open().at(TIMES.open_ms - 1).judge(submission.clone()), Err(Invalid::NotOpen));
    assert_eq!(play.at(TIMES.open_ms).judge(submission), Ok(()));
}

#[test]
fn each_bad_submission_gets_its_own_reason() {
    let play = open();
    let body = parse(&play, play.submission(0, 0)).body().to_vec();
    let mut unsigned = play.submission(0, 0).to_vec();
    unsigned[40] ^= 1;
    for (submission, reason) in [
        (signed(&play, 0, &[&body[..], &body[..32]].concat()), Reason::Malformed),
        (Bytes::from_static(&[0]), Reason::Malformed),
        (play.submission(14, 0), Reason::NotOnRoll),
        (unsigned.into(), Reason::BadSignature),
        (signed(&play, 0, &[&[0; 32], &body[32..]].concat()), Reason::BadPoint),
        (signed(&play, 1, &body), Reason::BadProof),
    ] {
        assert_eq!(play.judge(submission), Err(reason.into()));
    }
}

#[test]
fn the_first_forged_entry_is_found_among_many_that_are_checked_together() {
    let play = open();
    let entry = |bytes| Entry::parse(play.round(), bytes).unwrap();
    let good = Vec::from_iter((0..9).map(|member| entry(play.submission(member, 0))));
    let statement = play.says(0, Statement::Abort("enough".into()));
    let unsigned = |bytes: &Bytes| {
        let mut bytes = bytes.to_vec();
        let in_s = bytes.len() - 20;
        bytes[in_s] ^= 1;
        Bytes::from(bytes)
    };
    let forgeries = [
        play.submission(14, 0),
        unsigned(&play.submission(0, 0)),
        signed(&play, 1, parse(&play, play.submission(0, 0)).body()),
        unsigned(&statement),
    ];
    let (statement, forgeries) = (entry(statement), forgeries.map(entry));
    let (roll, board, keyless) =
        (&play.parties.roll, &crate::progress(&play), crate::progress(&crate::small()));
    let together = Submission::CHECKED_TOGETHER;
    let honest = Vec::from_iter(good.iter().chain([&statement]).cycle().take(2 * together + 1));
    assert_eq!(Entry::first_forged(&honest, roll, board), None);
    assert_eq!(Entry::first_forged(&honest, roll, &keyless), Some((0, Invalid::NotOpen)));
    for forged in &forgeries {
        let why = forged.authenticate(roll, board).unwrap_err();
        for at in [0, together - 1, together, 2 * together] {
            let mut entries = honest.clone();
            (entries[2 * together], entries[at]) = (&forgeries[0], forged);
            assert_eq!(Entry::first_forged(&entries, roll, board), Some((at, why.clone())));
        }
    }
}

#[test]
fn a_members_first_submission_stands() {
    let mut play = open();
    let (first, second) = (play.submission(3, 0), play.submission(3, 1));
    let state = play.submit(&[play.submission(2, 0)]).submit(std::slice::from_ref(&first)).state();
    for again in [&first, &second] {
        assert_eq!(play.judge(again.clone()), Err(Reason::AlreadySubmitted.into()));
    }
    assert_eq!(
        state.inputs().find(&parse(&play, first)).unwrap().map(|(number, _)| number),
        Some(1)
    );
    assert_eq!(state.inputs().find(&parse(&play, second)).unwrap(), None);
}

#[test]
fn randomness_cannot_be_used_again_by_another_member() {
    let mut play = open();
    let [first, second] = [0, 1].map(|member| {
        let (round, key) = (play.round().id(), play.key());
        let body = hazmat::encrypt_with_shared_factor(round, key, MemberId(member), &[1; 32]);
        signed(&play, member, &body.unwrap())
    });
    assert_eq!(play.submit(&[first]).judge(second), Err(Reason::Repeated.into()));
}

#[test]
fn a_block_with_one_invalid_entry_changes_nothing() {
    let mut play = open();
    let mut state = play.state();
    play.post([play.submission(0, 0), play.submission(1, 0), play.submission(0, 1)]);
    let (height, why) = (state.height() + 1, Reason::AlreadySubmitted.into());
    let refusal = state.apply(play.blocks.last().unwrap()).err();
    assert_eq!(refusal, Some(BadBlock::Entry { height, index: 2, signer: None, why }));
    assert_eq!((state.height(), state.progress().inputs()), (height - 1, 0));
    assert_eq!(state.refusal(&parse(&play, play.submission(1, 1))), None);
}

#[test]
fn a_block_must_name_the_tip_and_the_next_height() {
    let mut state = open().state();
    let (after, tip) = (state.height(), state.tip());
    for (height, parent) in [(after + 1, Digest::default()), (after + 2, tip), (after, tip)] {
        let refusal = state.apply(&Block::new(height, parent, 0, vec![])).err();
        assert_eq!(refusal, Some(BadBlock::OutOfOrder { height, after }));
    }
}

#[test]
fn the_first_block_at_the_cutoff_seals_the_blocks_before_it() {
    let mut play = open();
    let late = play.intake().submission(11, 0);
    assert_eq!(play.judge(late.clone()), Ok(()));
    assert_eq!(play.at(TIMES.cutoff_ms).judge(late), Err(Reason::Closed.into()));
    let root = play.state().tip();
    assert_eq!(progress(play.seal().post([])).seal(), Some(Seal { root, inputs: 11 }));
}

#[test]
fn an_extension_moves_the_seal_only_from_a_block_dated_before_the_cutoff() {
    let (mut play, later) = (open(), TIMES.cutoff_ms + 5000);
    let extension = play.parties.extension(0..4, later);
    let too_late = judge(play.clone().at(TIMES.cutoff_ms), 0, Statement::Extend(extension.clone()));
    assert_eq!(too_late, Err(BadExtension::Sealed.into()));
    let submission = play.extend(extension).submission(0, 0);
    assert_eq!(play.at(later - 1).judge(submission.clone()), Ok(()));
    assert_eq!(play.at(later).judge(submission), Err(Reason::Closed.into()));
}

#[test]
fn a_block_with_an_earlier_time_does_not_reopen_intake() {
    let mut play = open();
    play.intake().seal().at(TIMES.open_ms).post([]);
    assert_eq!(play.judge(play.submission(11, 0)), Err(Reason::Closed.into()));
    assert_eq!(stage(&play), Stage::Sealed);
}

#[test]
fn after_the_cutoff_a_second_submission_is_still_told_that_it_is_one() {
    let mut play = open();
    let state = play.intake().seal().state();
    let refusal = |member| state.refusal(&parse(&play, play.submission(member, 1)));
    assert_eq!([0, 11].map(refusal), [Some(Reason::AlreadySubmitted), Some(Reason::Closed)]);
}

#[test]
fn a_share_of_the_coin_counts_only_on_the_seal() {
    let mut play = open();
    let early = Statement::Coin(play.coin_share(0));
    assert_eq!(judge(&play, 0, early.clone()), Err(Invalid::OutOfTurn));
    assert_eq!(judge(play.intake().seal(), 0, early), Err(Invalid::FalseCoinShare));
}

#[test]
fn the_coin_opens_with_the_shares_of_t_plus_1_distinct_servers() {
    let mut play = open();
    play.intake().seal();
    let shares = [0, 1, 2, 3, 4, 5, 6].map(|server| Statement::Coin(play.coin_share(server)));
    play.say(6, shares[6].clone()).say(4, shares[4].clone());
    assert_eq!(judge(&play, 4, shares[4].clone()), Err(Invalid::Repeated));
    assert_eq!(judge(&play, 3, shares[4].clone()), Err(Invalid::FalseCoinShare));
    assert_eq!(stage(&play), Stage::Sealed);
    play.say(5, shares[5].clone());
    assert_eq!(progress(&play).mix().unwrap().coin(), play.coin());
    assert_eq!(judge(&play, 3, shares[3].clone()), Err(Invalid::OutOfTurn));
}
