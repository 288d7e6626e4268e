//! Three liars and one lost disk. Servers 0 to 3 take batch 0 through its first phase, and servers 4 to 7
//! through its second, so the blobs in between have no other holders.

use std::collections::BTreeSet;

use parmix_core::tuning::download::STALL_MS;
use parmix_lab::{
    lies::{Name, TimedLie},
    workload::{Disk, Moment},
};
use parmix_protocol::{Track, ballot::Comments};

use super::{play_all, publish_all};
use crate::{
    model::Report,
    random::scenario,
    scenario::{CUTOFF_MS, Cue, Harm, Restart, Scenario, Strike},
};

/// Long after a round without faults has ended.
const LATE_MS: u64 = CUTOFF_MS + 20_000;

fn round(seed: u64) -> Scenario {
    Scenario { remix_after_ms: 20_000, ..Scenario::calm(seed, 9, 2, 3) }
}

/// Three servers from `first` on stop serving blobs, or stop altogether, and the fourth loses its disk.
fn lose(round: Scenario, first: usize, (cue, after_ms): (Cue, u64), silent: bool) -> Scenario {
    let liars = first..first + 3;
    let strike = |node, harm| Strike::for_good(node, cue, after_ms, harm);
    let mut strikes = Vec::from_iter(liars.clone().map(|node| strike(node, Harm::Withhold)));
    strikes.extend(liars.filter(|_| silent).map(|node| strike(node, Harm::Pause)));
    strikes.push(strike(first + 3, Harm::Kill(Restart::with(Disk::Empty))).lasting(500));
    Scenario { watched_until_ms: LATE_MS + 1000, ..round.with_strikes(strikes) }
}

fn decrypted(report: &Report) -> Vec<bool> {
    report.remixes.iter().map(|remix| remix.decrypted).collect()
}

#[test]
fn a_blob_that_is_lost_mid_mix_during_decryption_or_after_the_result_leads_to_one_remix() {
    let one_batch = |seed| Scenario { batches: 1, ..round(seed) };
    let mut rounds = Vec::new();
    for silent in [false, true] {
        // The steps overlap, so at any later one the last shuffle has been checked already.
        rounds.push(lose(one_batch(1), 0, (Cue::Accepted(0), 0), silent));
        rounds.push(lose(one_batch(2), 0, (Cue::Decrypt, 0), silent));
        rounds.push(lose(round(3), 0, (Cue::Start, LATE_MS), silent));
    }
    let reports = publish_all(&rounds);
    let found = Vec::from_iter(reports.iter().map(decrypted));
    assert_eq!(found, [[false], [true], [true], [false], [true], [true]]);
    assert!(reports[2].took_ms < LATE_MS - CUTOFF_MS, "the round had not ended before the loss");
}

#[test]
fn a_blob_that_one_of_several_batches_loses_at_its_third_step_is_mixed_again_before_decryption() {
    let rounds = [false, true].map(|silent| lose(round(1), 0, (Cue::Accepted(2), 0), silent));
    assert_eq!(Vec::from_iter(publish_all(&rounds).iter().map(decrypted)), [[false], [false]]);
}

#[test]
fn liars_who_say_that_they_hold_the_record_cannot_stop_a_remix_after_the_result() {
    let archived =
        |seed| (0..3).fold(round(seed), |it, liar| it.with_lie(liar, Name::FalseArchive));
    let rounds = [3, 4].map(|seed| lose(archived(seed), 0, (Cue::Start, LATE_MS), false));
    for report in publish_all(&rounds) {
        assert!(report.told.contains(&Name::FalseArchive));
        assert_eq!(decrypted(&report), [true]);
    }
}

#[test]
fn a_server_waits_the_whole_ten_minutes() {
    let round = Scenario { batches: 1, ..Scenario::calm(0, 9, 2, 3) };
    let report = publish_all(&[lose(round, 0, (Cue::Accepted(2), 0), true)]).remove(0);
    assert!(report.remixes.len() == 1 && report.took_ms > 600_000, "{}", report.took_ms);
}

#[test]
fn liars_who_grab_every_task_and_withhold_it_cannot_stop_the_remix_or_cause_another() {
    let mut round = Scenario { batches: 1, liars_appeal: true, ..round(0) };
    for liar in &mut round.machines[..3] {
        liar.timed_lies.push(TimedLie { name: Name::Withhold, from: Some(Moment::Decrypt) });
    }
    let round = lose(round, 0, (Cue::Decrypt, 0), false);
    let report = publish_all(&[Scenario { watched_until_ms: LATE_MS + 80_000, ..round }]).remove(0);
    assert_eq!(report.remixes.len(), 1);
}

#[test]
fn only_the_track_that_lost_a_blob_is_mixed_again_and_strict_secrecy_confirms_it_anew() {
    // The answers are batch 0 and begin at server 0, and the comments are batch 1 and begin at server 1.
    let apart =
        Scenario { comments: Comments::Apart, batches: 1, strict_secrecy: true, ..round(0) };
    let rounds = [0, 1].map(|first| lose(apart.clone(), first, (Cue::Start, LATE_MS), false));
    for (report, track) in publish_all(&rounds).iter().zip([Track::Answers, Track::Comments]) {
        assert_eq!(Vec::from_iter(report.remixes.iter().map(|it| it.track)), [track]);
    }
}

#[test]
fn a_blob_whose_holder_returns_in_time_causes_no_remix() {
    let round = Scenario { batches: 1, liars_appeal: true, ..round(0) };
    let withhold = |node| Strike::for_good(node, Cue::Accepted(2), 0, Harm::Withhold);
    let round =
        round.with_strikes([withhold(0), withhold(1), withhold(2), withhold(3).lasting(18_000)]);
    let report = publish_all(&[Scenario { watched_until_ms: LATE_MS + 30_000, ..round }]).remove(0);
    assert!(report.saw("blob named") && report.remixes.is_empty() && report.consenters.is_empty());
}

/// The holder must be asked again while the liars' requests still stand, and not only once those are dropped.
#[test]
fn liars_who_drip_do_not_keep_a_blob_from_being_fetched_once_its_only_holder_is_back() {
    let rounds = Vec::from_iter((0..8).map(|seed| {
        let mut round = Scenario { batches: 1, ..Scenario::calm(seed, 9, 2, 3) };
        for liar in &mut round.machines[4..7] {
            liar.timed_lies.push(TimedLie { name: Name::Withhold, from: Some(Moment::Decrypt) });
        }
        round.with_strikes([Strike::for_good(7, Cue::Decrypt, 0, Harm::Withhold).lasting(8000)])
    }));
    for (round, report) in rounds.iter().zip(publish_all(&rounds)) {
        assert!(report.took_ms < STALL_MS, "seed {}: {} ms", round.seed, report.took_ms);
    }
}

/// Liars name one blob after another, and consent to whatever anyone names.
#[test]
fn with_at_most_t_faults_no_sound_server_consents() {
    let faulty = |round: &Scenario| {
        let liars = (0..round.nodes()).filter(|&node| round.is_liar(node));
        BTreeSet::from_iter(liars.chain(round.strikes.iter().map(|strike| strike.node)))
    };
    let count = std::env::var("PARMIX_SEEDS").map_or(16, |text| text.parse().unwrap());
    let has_liar = |round: &Scenario| (0..round.servers).any(|node| round.is_liar(node));
    let rounds = (0..).map(scenario).filter(|it| has_liar(it) && faulty(it).len() <= it.tolerate);
    let hurried = |round| Scenario {
        remix_after_ms: 20_000,
        liars_appeal: true,
        watched_until_ms: LATE_MS + 30_000,
        ..round
    };
    let rounds = Vec::from_iter(rounds.take(count).map(hurried));
    let reports = play_all(&rounds);
    for (round, report) in rounds.iter().zip(&reports) {
        let only_the_faulty = report.consenters.is_subset(&faulty(round));
        assert!(only_the_faulty && report.remixes.is_empty(), "seed {}", round.seed);
    }
    assert!(reports.iter().any(|report| report.saw("blob pursued")), "no liar's word was taken");
}
