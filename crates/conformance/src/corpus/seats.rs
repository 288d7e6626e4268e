//! Records in which servers hand over their seats.

use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::Statement;

use super::{Case, after};
use crate::{Plan, Play};

fn handover(batch: u32, first_step: u16, to: u16) -> Statement {
    Statement::Handover { batch: BatchId(batch), first_step: Step(first_step), to: ServerId(to) }
}

fn mixing(plan: Plan) -> Play {
    Play::new(plan).start_mixing().clone()
}

pub(super) fn honest() -> Vec<Case> {
    let mut play = mixing(Plan::SMALL);
    // Whoever has handed over a seat may still shuffle.
    play.say(0, handover(0, 0, 6)).say(0, handover(0, 3, 6)).say(6, handover(0, 0, 0));
    play.mix_until(4).say(0, handover(1, 0, 1));
    vec![Case::valid("with-seats-handed-over", play.finish().files())]
}

pub(super) fn forged() -> Vec<Case> {
    let (entry, why) = (after("entry", &mixing(Plan::SMALL)), "a handover needs");
    let unmixed_entry = after("entry", &Play::new(Plan::SMALL));
    let cases = [
        entry("seat-within-a-phase", why, &|p| p.say(5, handover(0, 1, 6))),
        entry("seat-in-a-third-phase", why, &|p| p.say(5, handover(0, 6, 6))),
        entry("seat-for-no-batch", why, &|p| p.say(5, handover(3, 0, 6))),
        entry("seat-for-oneself", why, &|p| p.say(5, handover(0, 0, 5))),
        entry("seat-for-a-witness", why, &|p| p.say(5, handover(0, 0, 7))),
        entry("seat-handed-over-twice", "said before", &|p| {
            p.say(5, handover(0, 0, 6)).say(5, handover(0, 0, 4))
        }),
        unmixed_entry("seat-before-the-coin", "not at the stage", &|p| {
            p.open().intake().seal().say(5, handover(0, 0, 6))
        }),
    ];
    cases.into_iter().map(|case| case.by(5)).collect()
}
