//! Records with reserved seats, the Scottish count, and candidates who withdraw.

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    manifest::Manifest,
    outcome::{Candidate, Method, Reserved},
    register::Act,
};

use super::{Case, after};
use crate::{Home, Parties, Plan, Play};

const ELECTIONS: Plan = Plan { home: Home::Register, rules: Plan::MEETING.rules, ..Plan::SMALL };

fn candidate(question: u32, option: u16) -> Candidate {
    Candidate { constituency: None, question, option }
}

fn opened(edit: impl FnOnce(&mut Manifest)) -> Play {
    let parties = Parties::edited(ELECTIONS, |manifest| {
        manifest.withdrawals = Some(Parties::organiser_key().public());
        for (question, options) in [(1, [10, 11]), (2, [3, 4])] {
            let rule = manifest.form.questions[question].rule.as_mut().unwrap();
            rule.reserved = vec![Reserved {
                category: "Young members".into(),
                seats: 1,
                options: options.into(),
            }];
            rule.method = (question == 2).then_some(Method::Scottish);
        }
        edit(manifest);
    });
    Play::of(parties).open().clone()
}

fn with_withdrawals() -> Play {
    opened(|_| ())
        .withdraw(candidate(2, 0))
        .intake()
        .withdraw(candidate(1, 1))
        .seal()
        .finish()
        .clone()
}

pub(super) fn honest() -> Vec<Case> {
    vec![Case::valid("withdrawals-and-reserved-seats", with_withdrawals().files())]
}

pub(super) fn forged() -> Vec<Case> {
    let (play, first) = (opened(|_| ()), candidate(1, 0));
    let (entry, register) = (after("entry", &play), play.round().manifest().register.unwrap());
    let signed = |round, key| {
        Act::WithdrawCandidate { round, candidate: first }.sign(register, &key).to_entry()
    };
    let mut unsaid = with_withdrawals();
    unsaid.withdrawn.pop_first();
    let mut by_another =
        opened(|manifest| manifest.withdrawals = Some(Parties::chair_key().public()));
    vec![
        entry("withdrawn-after-the-seal", "closed before", &|p| p.intake().seal().withdraw(first)),
        entry("withdrawn-twice", "has this already", &|p| p.withdraw(first).withdraw(first)),
        entry("withdrawn-from-a-motion", "decoded", &|p| p.withdraw(candidate(0, 0))),
        entry("withdrawn-without-standing", "decoded", &|p| p.withdraw(candidate(2, 5))),
        entry("withdrawn-by-the-chair", "not signed", &|p| {
            p.post([signed(p.round().id(), Parties::chair_key())])
        }),
        entry("withdrawn-from-another-round", "another round", &|p| {
            p.post([signed(RoundId(Digest::default()), Parties::organiser_key())])
        }),
        after("entry", &opened(|manifest| manifest.withdrawals = None))(
            "withdrawn-against-the-manifest",
            "not signed",
            &|p| p.withdraw(first),
        ),
        Case::refused(
            "manifest",
            "withdrawals-by-another-key",
            "organiser",
            by_another.finish().files(),
        ),
        Case::refused("result", "withdrawal-left-out", "declarations", unsaid.files()),
    ]
}
