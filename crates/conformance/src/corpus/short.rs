//! Records of the answers alone, whose blocks are short.

use bytes::Bytes;
use parmix_crypto::{MemberId, hazmat};
use parmix_protocol::{Submission, chain::Extent};
use parmix_record::folder;

use super::Case;
use crate::{Parties, Plan, Play};

/// A member who has no input unless a case gives them one.
const MEMBER: MemberId = MemberId(11);

pub(super) fn honest() -> Vec<Case> {
    let answers = |name, plan| Case::valid(name, Play::new(plan).finish_track().short_files());
    let mut aborted = Play::new(Plan::APART);
    aborted.mix_until(1).begin_comments().mix_until(1).abort(0..4).without_comments();
    let mut remixed = Play::new(Plan::APART);
    remixed.finish().remix(0).finish().without_comments();
    vec![
        answers("answers-alone-with-local-questions", Plan::REGIONS),
        answers("answers-alone-with-two-issuers", Plan { issuers: 2, ..Plan::APART }),
        answers(
            "answers-alone-with-a-comment-of-one-point",
            Plan { comment_bytes: 29, ..Plan::APART },
        ),
        Case::valid("answers-alone-of-an-aborted-round", aborted.short_files()),
        Case::valid("answers-alone-remixed-after-the-comments", remixed.short_files()),
        // The answers are those that the members signed. The whole record of this board is wrong.
        Case::valid(
            "answers-alone-beside-an-invalid-comment",
            with_invalid_comment().short_files(),
        ),
    ]
}

pub(super) fn forged() -> Vec<Case> {
    let mut open = Play::new(Plan::APART);
    let round = open.open().round().clone();
    let with = |name, says, entry: Bytes| {
        let files = open.clone().submit(&[entry]).finish_track().short_files();
        Case::refused("entry", name, says, files)
    };
    let (own, others) = (open.submission(MEMBER.0, 0), open.submission(13, 0));
    // The last point of the comment comes just before the proof and the signature.
    let last_point = own.len() - 160..own.len() - 128;
    let mut spliced = own.to_vec();
    spliced[last_point.clone()].copy_from_slice(&others[last_point]);
    let signed = |bytes: Bytes| {
        let unsigned = Submission::parse(&round, bytes).unwrap();
        Submission::sign(round.id(), MEMBER, &Parties::member_key(MEMBER), unsigned.body())
    };

    let mut play = Play::new(Plan::APART);
    let (short, whole) = (play.finish_track().short_files(), play.files());
    let cut_early = play.files_with(Extent::Short { points: 1 });
    let link = round.answers_extent().shorten(play.inputs[0].bytes());
    let link_changed = short.clone().edit(folder::BOARD, |log| {
        let start = log.windows(link.len()).position(|bytes| bytes == link).unwrap();
        log[start + link.len() - 129] ^= 1;
    });
    let goes_on = short.with(folder::BOARD, play.finish().short_files().0[folder::BOARD].clone());
    let together = Play::new(Plan::SMALL).finish().files().edit(folder::BOARD, |log| {
        log[..16].copy_from_slice(b"parmix v3 short\n");
    });
    vec![
        with("short-comment-swapped", "not signed", spliced.clone().into()),
        with("short-comment-swapped-and-signed", "proof does not hold", signed(spliced.into()))
            .by_member(MEMBER.0),
        with("short-submission-copied", "proof does not hold", signed(others)).by_member(MEMBER.0),
        Case::refused("entry", "invalid-comment", "invalid point", with_invalid_comment().files())
            .by_member(MEMBER.0),
        Case::refused("board", "short-cut-elsewhere", "do not match", cut_early),
        Case::refused("board", "short-link-changed", "do not match", link_changed),
        Case::refused("board", "short-with-comments-together", "", together),
        Case::refused("ending", "answers-in-whole-blocks", "before the round ends", whole),
        Case::refused("ending", "short-after-the-answers", "goes on after", goes_on),
    ]
}

/// The answers of a board with a submission whose last point is none. No honest node would vote for that.
fn with_invalid_comment() -> Play {
    let mut play = Play::new(Plan::APART);
    let round = play.open().round().id();
    let body = hazmat::encrypt_with_invalid_end(round, play.key(), MEMBER, &[7; 32]).unwrap();
    play.submit(&[Submission::sign(round, MEMBER, &Parties::member_key(MEMBER), &body)]);
    play.finish_track();
    play
}
