//! Records in which servers pledge their inputs.

use parmix_crypto::{BatchId, Digest, Step};
use parmix_protocol::Statement;

use super::{Case, after};
use crate::{Plan, Play};

fn of_nothing(batch: u32, step: u16) -> Statement {
    Statement::Pledge { batch: BatchId(batch), step: Step(step), input: Digest::of(b"no output") }
}

/// Server 5 pledges itself to server 0's first shuffle, and offers the next step once `winner`'s is accepted.
fn follow(play: &mut Play, winner: u16) -> &mut Play {
    play.say(5, play.shuffle(0, 0, 0).pledge(1));
    play.accept(&play.shuffle(0, 0, winner));
    play.accept(&play.shuffle(0, 1, 5))
}

fn mixing(plan: Plan) -> Play {
    Play::new(plan).start_mixing().clone()
}

pub(super) fn honest() -> Vec<Case> {
    let (mut kept, mut lost) = (mixing(Plan::SMALL), mixing(Plan::SMALL));
    lost.say(6, of_nothing(0, 1)).say(6, of_nothing(1, 5));
    let mut fewest = mixing(Plan { servers: 6, ..Plan::SMALL });
    vec![
        Case::valid("with-a-pledge", follow(&mut kept, 0).finish().files()),
        Case::valid("with-pledges-that-lose", follow_no_pledge(&mut lost).finish().files()),
        Case::valid("with-a-pledge-among-the-fewest", follow(&mut fewest, 0).finish().files()),
    ]
}

/// The server that has pledged takes another step of that batch.
fn follow_no_pledge(play: &mut Play) -> &mut Play {
    for (step, author) in [(0, 0), (1, 1), (2, 6)] {
        play.accept(&play.shuffle(0, step, author));
    }
    play.mix_until(5);
    play.accept(&play.shuffle(1, 5, 0))
}

pub(super) fn forged() -> Vec<Case> {
    let entry = after("entry", &mixing(Plan::SMALL));
    let in_other =
        |name, plan| after("entry", &mixing(plan))(name, "2T + 2", &|p| p.say(5, of_nothing(0, 1)));
    let cases = [
        entry("pledge-broken", "pledged to another input", &|p| follow(p, 1)),
        entry("pledge-for-a-first-step", "takes no pledge", &|p| p.say(5, of_nothing(0, 0))),
        entry("pledge-for-the-start-of-phase-two", "takes no pledge", &|p| {
            p.say(5, of_nothing(0, 3))
        }),
        entry("pledge-for-no-step", "takes no pledge", &|p| p.say(5, of_nothing(0, 7))),
        entry("pledge-for-no-batch", "takes no pledge", &|p| p.say(5, of_nothing(3, 1))),
        entry("pledge-after-its-input", "takes no pledge", &|p| {
            p.mix_until(1).say(5, of_nothing(0, 1))
        }),
        entry("pledge-of-a-second-server", "said before", &|p| {
            p.say(4, of_nothing(0, 1)).say(5, of_nothing(0, 1))
        }),
        after("entry", &Play::new(Plan::SMALL))(
            "pledge-before-the-coin",
            "not at the stage",
            &|p| p.open().intake().seal().say(5, of_nothing(0, 1)),
        ),
        in_other(
            "pledge-among-too-few",
            Plan { servers: 7, tolerate: 3, witnesses: 4, ..Plan::SMALL },
        ),
    ];
    cases.into_iter().map(|case| case.by(5)).chain(forged_in_early_work()).collect()
}

/// A pledge for an early batch still binds after the real coin.
fn forged_in_early_work() -> [Case; 2] {
    let entry = after("entry", Play::new(Plan::EARLY).open().seal_early().open_early_coin());
    let cases = [
        entry("early-pledge-repeated-after-the-coin", "said before", &|p| {
            p.say(2, of_nothing(0, 1)).start_mixing().say(3, of_nothing(0, 1))
        }),
        entry("early-pledge-broken-after-the-coin", "pledged to another input", &|p| {
            p.say(3, of_nothing(0, 1)).start_mixing();
            p.accept(&p.shuffle(0, 0, 0));
            p.accept(&p.shuffle(0, 1, 3))
        }),
    ];
    cases.map(|case| case.by(3))
}
