//! Records with rules for the outcome, with an embargo, and with members who vote on paper.

use bytes::Bytes;
use parmix_protocol::{
    Action, Changes,
    outcome::{Decides, Turnout},
};
use parmix_record::folder;
use serde_json::{Value, json};

use super::{Case, Script, after, changed::with_block};
use crate::{Plan, Play, TIMES};

const REVEAL_MS: u64 = Plan::EMBARGOED.reveal_ms;

/// The small round's 11 inputs give its first question 4 for, 3 against, 2 abstentions, a blank and a spoiled ballot.
fn ruled(motion: &str, least_turnout: Option<Turnout>) -> Plan {
    let motion = (Decides::Motion(motion.parse().unwrap()), least_turnout);
    Plan {
        rules: [Some(motion), Some((Decides::Seats(3), None)), Some((Decides::Seats(2), None))],
        ..Plan::PAPER
    }
}

pub(super) fn honest() -> Vec<Case> {
    let played =
        |name, plan, script: Script| Case::valid(name, script(&mut Play::new(plan)).files());
    let quorum = Some("4/5".parse().unwrap());
    let strict = Plan { strict_secrecy: true, ..Plan::EMBARGOED };
    let apart = Plan { reveal_ms: REVEAL_MS, ..Plan::APART };
    let majority = ruled("more than half of the votes", None);
    vec![
        played("motion-carried", majority, &|p| p.finish()),
        played("motion-lost", ruled("more than half of the ballots", None), &|p| p.finish()),
        played("motion-inquorate", ruled("at least 1/7 of the roll", quorum), &|p| p.finish()),
        Case::valid("electorate-after-changes", changed_electorate().files()),
        played("outcomes-of-local-questions", Plan::MEETING, &|p| p.finish()),
        played("rules-in-an-aborted-round", majority, &|p| p.open().abort(0..4)),
        played("embargo", Plan::EMBARGOED, &|p| p.mix().at(REVEAL_MS).finish()),
        played("embargo-over-mid-mix", Plan::EMBARGOED, &|p| p.mix_until(2).at(REVEAL_MS).finish()),
        played("embargo-over-before-the-coin", Plan::EMBARGOED, &|p| {
            p.open().intake().seal().at(REVEAL_MS).finish()
        }),
        played("embargo-over-and-then-earlier-blocks", Plan::EMBARGOED, &|p| {
            p.mix().at(REVEAL_MS).post([]).at(TIMES.cutoff_ms).finish()
        }),
        played("embargo-overtaken-by-an-extension", Plan::EMBARGOED, &|p| {
            let extension = p.parties.extension(0..4, REVEAL_MS + 1);
            p.open().extend(extension).finish()
        }),
        played("embargo-with-strict-secrecy", strict, &|p| p.mix().at(REVEAL_MS).finish()),
        played("embargo-with-comments-apart", apart, &|p| p.mix().at(REVEAL_MS).finish()),
        played("embargo-and-an-abort-mid-mix", Plan::EMBARGOED, &|p| p.mix_until(2).abort(0..4)),
        played("embargo-and-a-remix", Plan::EMBARGOED, &|p| {
            p.mix().remix(0).mix();
            // The replaced attempt was never released, so it has leaked nothing.
            p.remixes[0].decrypted = false;
            p.forget_decrypted_attempts();
            p.at(REVEAL_MS).finish()
        }),
    ]
}

/// Of 14 members, two are revoked and one votes on paper. One of two spare slots is filled, and is marked too. So 13
/// are entitled, and the 11 inputs are just enough.
fn changed_electorate() -> Play {
    let mut play = Play::new(ruled("at least 4/13 of the roll", Some("11/13".parse().unwrap())));
    let p = play.parties.clone();
    play.open().post([
        p.revoke(11, 0, 0),
        p.revoke(11, 1, 0),
        p.revoke(12, 0, 0),
        p.revoke(12, 1, 0),
    ]);
    play.post([p.revoke(13, 0, 0), p.mark(13, 1, 0), p.issue(15, 0, 0)]);
    play.post([p.issue(14, 0, 0), p.issue(14, 1, 0), p.mark(14, 0, 1)]);
    play.changes =
        Some(Changes { reissued: vec![0, 0], added: 1, revoked: 2, inputs: 0, on_paper: 2 });
    play.finish();
    play
}

pub(super) fn forged() -> Vec<Case> {
    [misdeclared(), embargo(), paper()].into_iter().flatten().collect()
}

fn misdeclared() -> Vec<Case> {
    let play = changed_electorate();
    let case = |name, says, pointer: &str, value: Value| {
        let mut result = json!(play.result());
        *result.pointer_mut(pointer).unwrap() = value;
        Case::refused("result", name, says, play.files().with(folder::RESULT, result.to_string()))
    };
    vec![
        case("carried-called-lost", "declarations", "/declarations/0/finding", json!("lost")),
        case("spare-slots-entitled", "declarations", "/declarations/0/electorate", json!(14)),
        case("tie-left-out", "declarations", "/declarations/1/tied", json!([])),
        case("declarations-left-out", "declarations", "/declarations", json!([])),
        case("marks-miscounted", "changes", "/changes/on_paper", json!(3)),
    ]
}

fn embargo() -> Vec<Case> {
    let mut play = Play::new(Plan::EMBARGOED);
    let case = after("entry", play.mix().at(REVEAL_MS - 1));
    let mut strict = Play::new(Plan { strict_secrecy: true, ..Plan::EMBARGOED });
    let strict = after("entry", strict.mix());
    let mut extended = Play::new(Plan::EMBARGOED);
    let extension = extended.parties.extension(0..4, TIMES.cutoff_ms + 1000);
    let extended = after("entry", extended.open().extend(extension));
    vec![
        case("output-under-embargo", "not due", &|p| p).by(0),
        case("share-under-embargo", "not due", &|p| p.offer(&p.share(0, 2, true), 0).at(REVEAL_MS))
            .by(2),
        case("remix-does-not-end-the-embargo", "not due", &|p| p.remix(0)).by(3),
        case("abort-under-embargo", "no longer", &|p| p.abort([1]).at(REVEAL_MS)).by(1),
        strict("confirmation-under-embargo", "stage", &|p| p.confirm(0..5).at(REVEAL_MS)).by(0),
        extended("extension-does-not-end-the-embargo", "not due", &|p| p).by(0),
    ]
}

fn paper() -> Vec<Case> {
    let mut play = Play::new(Plan::PAPER);
    let (p, case) = (play.parties.clone(), with_block(play.open()));
    let marked = |next: Bytes| [p.mark(11, 1, 0), next];
    let ballot = play.submission(11, 0);
    let three = [11, 12, 13].map(|member| p.mark(member, 0, 0));
    let mut without = Play::new(Plan::SMALL);
    let mark = without.parties.mark(11, 0, 0);
    vec![
        case("ballot-after-a-mark", "on paper", &marked(ballot.clone())),
        case("mark-after-the-ballot", "already submitted", &[ballot, p.mark(11, 1, 0)]),
        case(
            "ballot-with-a-code-reissued-after-a-mark",
            "on paper",
            &[p.mark(11, 1, 0), p.issue(11, 0, 0), play.submission_at(11, 0, &[1, 0])],
        ),
        case("move-after-a-mark", "on paper", &marked(p.move_to((11, 0), 14, 0, 7, 0))),
        case("mark-with-a-stamp", "refused", &[p.stamped(&p.mark(11, 0, 0), 1)]),
        case("revocation-after-a-mark", "on paper", &marked(p.revoke(11, 1, 0))),
        case("marked-by-both-issuers", "on paper", &marked(p.mark(11, 0, 0))),
        case("mark-of-a-revoked-half", "revoked", &[p.revoke(11, 0, 0), p.mark(11, 0, 0)]),
        case("mark-of-an-old-version", "replaced", &[p.issue(11, 0, 0), p.mark(11, 0, 0)]),
        case("mark-of-a-spare-slot", "no such member", &[p.mark(14, 0, 0)]),
        case("mark-of-half-a-member", "not have yet", &[p.issue(14, 0, 0), p.mark(14, 0, 1)]),
        case("mark-without-a-stub", "refused", &[p.change(11, 0, 0, Action::MarkWithoutStub, 0)]),
        with_block(&Play::new(Plan::PAPER))(
            "change-before-deal-by",
            "not open",
            &[p.revoke(11, 0, 0)],
        ),
        case("too-many-marks", "as many members", &three),
        with_block(without.open())("mark-in-a-round-without-paper", "as many members", &[mark]),
    ]
}
