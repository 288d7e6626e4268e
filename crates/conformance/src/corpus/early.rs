//! Records with an early seal, and with tracks of one phase. [`Plan::EARLY`] lists the batches.

use parmix_protocol::{Statement, ballot::Comments};

use super::{Case, Script, after};
use crate::{Plan, Play, Region, TIMES};

const DIVIDED: Plan = Plan {
    constituencies: &[
        Region { members: 30, late_members: 1, assumed_known: 1, min_inputs: 3, options: 4 },
        Region { members: 19, late_members: 1, assumed_known: 2, min_inputs: 3, options: 0 },
    ],
    ..Plan::EARLY
};

/// A round at its early seal.
fn sealed_early(plan: Plan) -> Play {
    Play::new(plan).open().seal_early().clone()
}

pub(super) fn honest() -> Vec<Case> {
    let whole = |name, plan| Case::valid(name, Play::new(plan).finish().files());
    let played =
        |name, plan, script: Script| Case::valid(name, script(&mut sealed_early(plan)).files());
    let mut answers = Play::new(Plan::EARLY);
    vec![
        whole("one-batch-by-its-rows", Plan { one_batch_rows: 11, ..Plan::SMALL }),
        whole("one-row-too-many-for-one-batch", Plan { one_batch_rows: 10, ..Plan::SMALL }),
        whole(
            "batches-follow-the-turnout",
            Plan { inputs: 30, batches: 2, batch_rows: 14, ..Plan::SMALL },
        ),
        whole("early-work-kept", Plan::EARLY),
        whole("early-work-dropped", Plan::EARLY_DROPPED),
        whole(
            "early-work-confirmed",
            Plan { strict_secrecy: true, comments: Comments::Together, ..Plan::EARLY },
        ),
        whole("early-seal-with-too-few-inputs", Plan { early_inputs: Some(20), ..Plan::EARLY }),
        whole("early-seal-with-no-late-input", Plan { early_inputs: Some(46), ..Plan::EARLY }),
        whole("early-work-beside-local-questions", DIVIDED),
        whole("early-work-of-the-comments-alone", Plan { by_constituency: true, ..DIVIDED }),
        Case::valid(
            "early-work-in-the-answers-record",
            answers.finish_track().without_comments().short_files(),
        ),
        played("early-coin-never-opened", Plan::EARLY, &|p| {
            p.say(2, Statement::EarlyCoin(p.early_coin_share(2))).finish()
        }),
        played("early-work-done-after-the-cutoff", Plan::EARLY, &|p| p.open_early_coin().finish()),
        played("early-work-through-an-extension", Plan::EARLY, &|p| {
            let extension = p.parties.extension(0..3, TIMES.cutoff_ms + 1000);
            p.open_early_coin().extend(extension).mix_early().finish()
        }),
        played("early-work-remixed", Plan::EARLY, &|p| {
            p.open_early_coin().finish().remix(1).finish()
        }),
        played("early-liar-convicted", Plan::EARLY, &|p| with_a_liar(p).finish()),
        played("early-liar-of-dropped-work", Plan::EARLY_DROPPED, &|p| with_a_liar(p).finish()),
        played("aborted-during-early-work", Plan::EARLY, &|p| {
            p.open_early_coin().mix_early().abort(0..3)
        }),
    ]
}

fn with_a_liar(play: &mut Play) -> &mut Play {
    let lie = play.open_early_coin().shuffle(0, 0, 3).marked();
    play.convict(&lie).mix_early()
}

pub(super) fn forged() -> Vec<Case> {
    [coins(), decisions(), steps()].into_iter().flatten().collect()
}

fn coins() -> Vec<Case> {
    let share = |p: &Play| Statement::EarlyCoin(p.early_coin_share(3));
    let (open, case) =
        (after("entry", Play::new(Plan::EARLY).open()), after("entry", &sealed_early(Plan::EARLY)));
    let too_few = after("entry", &sealed_early(Plan { early_inputs: Some(20), ..Plan::EARLY }));
    let cases = [
        open("early-coin-before-its-seal", "not at the stage", &|p| p.say(3, share(p))),
        too_few("early-coin-for-too-few-inputs", "not at the stage", &|p| p.say(3, share(p))),
        case("early-coin-after-the-real-seal", "not at the stage", &|p| {
            let share = share(p);
            p.intake().seal().say(3, share)
        }),
        case("early-coin-once-it-is-open", "not at the stage", &|p| {
            let share = share(p);
            p.open_early_coin().say(3, share)
        }),
        case("early-coin-share-repeated", "said before", &|p| {
            p.post([0; 2].map(|_| p.says(3, share(p))))
        }),
        case("early-coin-share-on-another-seal", "coin", &|p| {
            p.say(3, Statement::EarlyCoin(p.coin_share(3)))
        }),
        case("early-coin-share-as-the-real-one", "coin", &|p| {
            let share = Statement::Coin(p.early_coin_share(3));
            p.intake().seal().say(3, share)
        }),
    ];
    cases.map(|case| case.by(3)).into()
}

/// Each is a whole mix in a layout that the rule forbids.
fn decisions() -> Vec<Case> {
    let decided = |name, says, plan, late_batches| {
        let mut play = Play::new(plan);
        play.decides = Some(late_batches);
        Case::refused("entry", name, says, play.finish().files())
    };
    let mut uncovered = Play::new(Plan::EARLY);
    uncovered.replans = |plan| plan.held_back = 0;
    uncovered.decides = Some(Some(2));
    let by_arrival = after("proof", sealed_early(Plan::EARLY).open_early_coin());
    vec![
        decided("early-work-kept-without-a-crowd", "", Plan::EARLY_DROPPED, Some(2)).by(1),
        decided("early-work-dropped-without-cause", "", Plan::EARLY, None).by(1),
        decided("late-batches-without-a-crowd", "", Plan::EARLY, Some(6)).by(1),
        Case::refused("entry", "no-input-held-back", "", uncovered.finish().files()).by(3),
        by_arrival("early-batch-with-a-chosen-input", "batch 0 at step 0", &|p| {
            let chosen = p.rows(1)[..64].to_vec();
            p.rows(0)[..64].copy_from_slice(&chosen);
            p
        })
        .by(0),
    ]
}

fn steps() -> Vec<Case> {
    let unopened = after("entry", &sealed_early(Plan::EARLY));
    let early = after("entry", sealed_early(Plan::EARLY).open_early_coin().mix_early());
    let dropped = after("entry", sealed_early(Plan::EARLY_DROPPED).open_early_coin());
    let lone = after("entry", &Play::new(Plan { batches: 1, ..Plan::SMALL }));
    let two = after("entry", &Play::new(Plan { batches: 2, ..Plan::SMALL }));
    let cases = [
        unopened("early-shuffle-before-its-coin", "not at the stage", &|p| {
            shuffles(p.assign_early(), 0, 0)
        }),
        early("early-batch-decrypted-before-the-cutoff", "not due", &|p| decrypts(p, 0)),
        early("early-batch-decrypted", "not due", &|p| decrypts(p.mix(), 0)),
        early("late-batch-decrypted", "not due", &|p| decrypts(p.mix(), 4)),
        early("early-batch-in-phase-two", "not due", &|p| shuffles(p.mix_until(2), 0, 2)),
        early("phase-two-batch-in-phase-one", "not due", &|p| shuffles(p.mix_until(2), 8, 0)),
        early("phase-two-before-the-late-batches", "not due", &|p| {
            shuffles(p.start_mixing().distribute(), 8, 2)
        }),
        dropped("dropped-early-work-goes-on", "not at the stage", &|p| {
            shuffles(p.intake().seal(), 0, 0)
        }),
        lone("lone-batch-in-phase-two", "not due", &|p| shuffles(p.mix(), 0, 3)),
        lone("lone-batch-decrypted-a-step-early", "not due", &|p| decrypts(p.mix_until(2), 0)),
        two("one-phase-for-two-batches", "not due", &|p| decrypts(p.mix_until(3), 0)),
    ];
    cases.map(|case| case.by(3)).into()
}

fn shuffles(play: &mut Play, batch: u32, step: u16) -> &mut Play {
    play.offer(&play.shuffle(batch, step, 3), 0)
}

fn decrypts(play: &mut Play, batch: u32) -> &mut Play {
    play.offer(&play.share(batch, 3, true), 0)
}
