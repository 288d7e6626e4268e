//! The early seal. The corpus has a forged record for each of its rules.

use parmix_conformance::{Parties, Plan, Play, TIMES};
use parmix_crypto::{BatchId, Digest};
use parmix_protocol::{
    Invalid, Round, Stage, Statement, Track,
    anonymity::{self, KnownOrder},
    constituency::ConstituencyId,
    early::EarlyPlan,
    layout::Layout,
    manifest::{self, Manifest, ManifestError, Times},
};

use crate::{judge, progress};

#[test]
fn early_work_leaves_intake_open_and_releases_nothing() {
    let mut play = Play::new(Plan::EARLY);
    assert_eq!(progress(play.open().post([])).next_deadline_ms(), Some(Plan::EARLY_SEAL_MS));
    let now = progress(play.seal_early().open_early_coin().mix_early());
    assert_eq!((now.stage(), now.next_deadline_ms()), (Stage::Intake, Some(TIMES.cutoff_ms)));
    let mix = now.mix().unwrap();
    assert_eq!((now.recorded().len(), mix.due().count(), mix.to_confirm().len()), (8, 0, 0));
    assert_eq!(play.judge(play.submission(0, 0)), Ok(()));
    let remix = play.parties.remix(0..3, play.loss(0), play.now_ms);
    assert_eq!(judge(&play, 1, Statement::Remix(remix)), Err(Invalid::OutOfTurn));
}

#[test]
fn the_early_seal_lies_between_the_opening_and_the_close_and_is_not_in_version_3() {
    for (version, early_seal_ms) in
        [(4, TIMES.open_ms), (4, TIMES.close_ms), (3, Plan::EARLY_SEAL_MS)]
    {
        let mut manifest = Parties::new(Plan { version, ..Plan::SMALL }).round.manifest().clone();
        manifest.times.early_seal_ms = early_seal_ms;
        assert_eq!(Round::new(manifest).err(), Some(ManifestError::EarlySeal));
    }
}

#[test]
fn by_default_a_large_round_is_sealed_early_and_a_meeting_is_not() {
    let form = Parties::new(Plan::APART).round.manifest().form.clone();
    let lead_s = |slots, window_ms| {
        let times = Times { close_ms: TIMES.open_ms + window_ms, ..TIMES };
        let at_ms = manifest::default_early_seal_ms(&form, slots, times);
        (at_ms > 0).then(|| (times.close_ms - at_ms) / 1000)
    };
    assert_eq!(lead_s(2_400_000, 86_400_000), Some(300));
    assert_eq!(lead_s(2_400_000, 300_000), Some(100));
    assert_eq!(lead_s(15_000, 86_400_000), None);
}

/// The bits that the worst sender loses with two fifths known, and the order that the report names.
fn loss(plan: EarlyPlan, inputs: u32, late_batches: u16) -> (f64, Option<KnownOrder>) {
    loss_with(40, plan, inputs, late_batches)
}

fn loss_with(
    percent: u8,
    plan: EarlyPlan,
    inputs: u32,
    late_batches: u16,
) -> (f64, Option<KnownOrder>) {
    let late = u32::from(plan.early_batches)..u32::from(plan.early_batches + late_batches);
    let early = Layout::early(Track::Ballots, plan, Digest::of(b"early"), BatchId(0));
    let layout = early.with_late(inputs, late.clone()).of(
        Track::Ballots,
        ConstituencyId(0),
        BatchId(late.end),
    );
    let coin = Digest::of(b"real");
    let mut assigned = layout.assign(&coin).concat();
    assigned.sort_unstable();
    assert!(assigned.into_iter().eq(0..inputs), "an input is mixed twice, or never");
    let report = anonymity::report(layout, &[], &coin, 0);
    let scenario = report.iter().find(|it| it.known_percent == Some(percent)).unwrap();
    (
        scenario.figures.ideal_entropy_bits - scenario.figures.worst_sender_entropy_bits,
        scenario.known_order,
    )
}

fn with_defaults(members: u32) -> Manifest {
    let base = Parties::new(Plan::APART).round.manifest().clone();
    let batch_rows = manifest::default_batch_rows(&base.form, members, 9);
    Manifest { members, batches: 9, batch_rows, min_cell: manifest::DEFAULT_MIN_CELL, ..base }
}

#[test]
fn kept_work_costs_the_worst_sender_under_a_hundredth_of_a_bit_however_the_known_inputs_are_timed()
{
    for inputs in [150_000, 500_000, 2_400_000] {
        let manifest = with_defaults(inputs);
        for percent in [60, 94, 100] {
            let plan = EarlyPlan::new(&manifest, inputs / 100 * percent, 0).unwrap();
            let (bits, _) = loss(plan, inputs, plan.late_batches(&manifest, inputs, 0).unwrap());
            assert!(bits < 0.01, "{bits} bits, with {percent}% of {inputs} early");
        }
    }
}

#[test]
fn the_report_shows_the_leak_of_a_layout_that_the_real_seal_refuses() {
    let manifest = with_defaults(500_000);
    // The attacker's two fifths come first, and hardly anybody else.
    let flooded = EarlyPlan::new(&manifest, 200_020, 0).unwrap();
    assert_eq!(flooded.late_batches(&manifest, 500_000, 0), None);
    assert!(matches!(loss(flooded, 500_000, 9), (2.0.., Some(KnownOrder::First))));
    // They come last, and there is hardly any cover.
    let bare = EarlyPlan { held_back: 20, ..EarlyPlan::new(&manifest, 400_000, 0).unwrap() };
    assert_eq!(bare.late_batches(&manifest, 500_000, 0), None);
    assert!(matches!(loss(bare, 500_000, 9), (2.0.., Some(KnownOrder::Last))));
}

#[test]
fn the_report_shows_the_victim_of_an_attacker_who_could_fill_the_early_batches() {
    let (inputs, manifest) = (200_000, with_defaults(200_000));
    for early_inputs in [120_000, 180_000] {
        let plan = EarlyPlan::new(&manifest, early_inputs, 0).unwrap();
        let late_batches = plan.late_batches(&manifest, inputs, 0).unwrap();
        let (bits, order) = loss_with(90, plan, inputs, late_batches);
        // The victim's output batch is known, and it is one of nine.
        assert!((3.1..3.25).contains(&bits) && order == Some(KnownOrder::First), "{bits} bits");
    }
}

#[test]
fn early_work_is_dropped_if_the_turnout_outgrows_phase_two() {
    let manifest = Manifest { batch_rows: 100_000, ..with_defaults(10_000_000) };
    let plan = EarlyPlan::new(&manifest, 600_000, 0).unwrap();
    let is_kept = |inputs| plan.late_batches(&manifest, inputs, 0).is_some();
    assert_eq!((plan.batches, [900_000, 900_001].map(is_kept)), (9, [true, false]));
}
