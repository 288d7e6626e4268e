//! Pages that sign their presence: outages between members and servers, abandoned pages, and feigned outages.
//! A run fails if a ballot that was cast by the close is not counted, or if T faults move the cutoff.

use std::ops::Range;

use parmix_core::closing::timers::{LONGEST_CALM_MS, STEP_MS};
use parmix_lab::{lies::Name, workload::Disk};

use super::{outages::round, play_all};
use crate::{
    model::Report,
    random::Dice,
    scenario::{
        CLOSE_MS, CLOSING_MS, CUTOFF_MS, Cue, Harm, OPEN_MS, Pages, Restart, Scenario, Strike,
    },
};

const MINUTE_MS: u64 = 60_000;
const ALLOWANCE_MS: u64 = 90 * MINUTE_MS;
/// What each missing member buys of it.
const BOUGHT_MS: u64 = ALLOWANCE_MS / 20;
/// From the end of a long outage to the seal: a calm, half a period, a step, and time to notice.
const AFTERWARDS_MS: u64 = LONGEST_CALM_MS + CLOSING_MS / 2 + STEP_MS + 4000;

/// A vote with the default allowance that operators have lengthened, so that it closes at `close_ms`.
fn vote(seed: u64, close_ms: u64, pages: Pages) -> Scenario {
    let scenario = Scenario {
        pages,
        closing_members: 0,
        told_close_ms: close_ms,
        latest_cutoff_ms: close_ms + 2 * ALLOWANCE_MS,
        ends_at_seal: true,
        ..round(seed, ALLOWANCE_MS)
    };
    let consent = Harm::Consent(close_ms + CLOSING_MS);
    let sign = |server| Strike::for_good(server, Cue::Start, OPEN_MS, consent.clone()).lasting(0);
    scenario.with_strikes((0..5).filter(|_| close_ms > CLOSE_MS).map(sign))
}

fn strikes(nodes: Range<usize>, harm: Harm, during_ms: Range<u64>) -> impl Iterator<Item = Strike> {
    let Range { start, end } = during_ms;
    nodes.map(move |node| {
        Strike::for_good(node, Cue::Start, start, harm.clone()).lasting(end - start)
    })
}

fn with_liars(scenario: Scenario, lies: &[Name]) -> Scenario {
    let each = (6..9).flat_map(|liar| lies.iter().map(move |&lie| (liar, lie)));
    each.fold(scenario, |scenario, (liar, lie)| scenario.with_lie(liar, lie))
}

fn assert_sealed_soon_after(report: &Report, back_ms: u64) {
    let after_ms = CUTOFF_MS + report.seal_ms - back_ms;
    println!(
        "sealed {after_ms} ms after the outage, with {} extensions",
        report.extensions_ms.len()
    );
    let owed = report.seen.get("input owed after an extension");
    assert!(owed >= report.seen.get("cast from a page") && after_ms < AFTERWARDS_MS, "{report:?}");
}

/// Ten members arrive in each second. Every server restarts in the outage, one with an empty disk, and three lie.
#[test]
fn all_members_of_a_large_vote_cut_off_from_ten_minutes_before_the_close_to_ten_after_lose_nothing()
{
    let (cut_ms, close_ms) = (30_000, 30_000 + 10 * MINUTE_MS);
    let (back_ms, arrive_ms) = (close_ms + 10 * MINUTE_MS, cut_ms - 15_000..cut_ms + 5000);
    let pages = Pages {
        count: 200,
        arrive_ms,
        dwell_ms: 4000,
        abandoned_one_in: 50,
        tell_one: true,
        are_forged: false,
    };
    let restart =
        |nodes, disk, at_ms| strikes(nodes, Harm::Kill(Restart::with(disk)), at_ms..at_ms + 3000);
    let scenario = with_liars(vote(0, close_ms, pages), &[Name::FalseWord, Name::Censor])
        .with_strikes(strikes(0..9, Harm::Unreachable, cut_ms..back_ms))
        .with_strikes(restart(0..11, Disk::Kept, cut_ms + 3000))
        .with_strikes(restart(0..1, Disk::Empty, close_ms + MINUTE_MS));
    assert_sealed_soon_after(&play_all(&[scenario])[0], back_ms);
}

/// The outage begins at any moment of the last seconds, also too late for any presence to lapse by the cutoff.
#[test]
fn a_hall_that_is_cut_off_at_the_close_loses_nothing_even_if_it_still_reaches_three_liars() {
    let back_ms = CUTOFF_MS + 20_000;
    let hall = |seed: u64| {
        let dice = &mut Dice::new(seed, 6);
        let arrive_ms = OPEN_MS + 1000..OPEN_MS + 3000;
        let pages = Pages { count: 40, arrive_ms, dwell_ms: 5500, ..Pages::default() };
        let mut scenario = vote(seed, CLOSE_MS, pages);
        scenario.weather.lost_gossip_percent = dice.one_of(&[0, 10]);
        let (cut_ms, servers) =
            (dice.between(CLOSE_MS - 6000, CLOSE_MS - 100), dice.one_of(&[6, 9]));
        with_liars(scenario, &[Name::FalseWord, Name::Censor]).with_strikes(strikes(
            0..servers,
            Harm::Unreachable,
            cut_ms..back_ms,
        ))
    };
    for report in play_all(&Vec::from_iter((0..12).map(hall))) {
        assert_sealed_soon_after(&report, back_ms);
    }
}

#[test]
fn five_of_eleven_nodes_that_fail_across_the_close_lose_nothing() {
    let back_ms = CUTOFF_MS + 40_000;
    let failing = |seed: u64| {
        let dice = &mut Dice::new(seed, 7);
        let pages =
            Pages { count: 40, arrive_ms: OPEN_MS..CLOSE_MS, dwell_ms: 1500, ..Pages::default() };
        let mut scenario = Scenario { closing_members: 16, ..vote(seed, CLOSE_MS, pages) };
        let (first, step) = (dice.below(11), 1 + dice.below(10));
        for node in (0..5).map(|turn| (first + turn * step) % 11) {
            let cut = Harm::Cut { peers: Vec::from_iter(0..11), one_way: false };
            let harm = dice.one_of(&[Harm::Kill(Restart::with(Disk::Kept)), Harm::Pause, cut]);
            let from_ms = dice.between(CLOSE_MS - 4000, CLOSE_MS - 500);
            scenario.strikes.extend(strikes(node..node + 1, harm, from_ms..back_ms));
        }
        scenario
    };
    for report in play_all(&Vec::from_iter((0..8).map(failing))) {
        assert_sealed_soon_after(&report, back_ms);
    }
}

/// In half the runs members come until the close, and in the others they stop all at once before it.
#[test]
fn one_page_in_fifty_abandoned_does_not_delay_the_seal_and_nor_do_three_liars_who_feign_an_outage()
{
    let abandoned = |seed: u64| {
        let until_ms = if seed.is_multiple_of(2) { CLOSE_MS } else { OPEN_MS + 2000 };
        let pages = Pages {
            count: 300,
            arrive_ms: OPEN_MS..until_ms,
            dwell_ms: [0, 1000, 3000][seed as usize % 3],
            abandoned_one_in: 50,
            tell_one: seed % 4 < 2,
            are_forged: false,
        };
        with_liars(vote(seed, CLOSE_MS, pages), if seed < 4 { &[] } else { &[Name::FalseAlarm] })
    };
    for (seed, report) in play_all(&Vec::from_iter((0..12).map(abandoned))).iter().enumerate() {
        let is_played = report.saw("presence taken") && report.told.is_empty() == (seed < 4);
        assert!(is_played && report.saw("prompt seal") && report.seal_ms < 2000, "{report:?}");
    }
}

/// All the pages say that they are there at one moment, and nothing more.
fn falling_silent(count: u32, are_forged: bool) -> Scenario {
    let arrive_ms = CLOSE_MS - 2000..CLOSE_MS - 1000;
    let pages = Pages { count, arrive_ms, abandoned_one_in: 1, are_forged, ..Pages::default() };
    with_liars(vote(count.into(), CLOSE_MS, pages), &[Name::FalseAlarm, Name::FalseConsent])
}

#[test]
fn a_stranger_cannot_feign_an_outage_even_with_three_liars() {
    let report = &play_all(&[falling_silent(100, true)])[0];
    assert!(report.saw("presence refused") && !report.saw("presence taken"), "{report:?}");
    assert!(report.saw("prompt seal") && report.seal_ms < 2000, "{report:?}");
}

/// A few others vote around the cutoff, and outnumber the smaller groups.
#[test]
fn three_members_cannot_hold_a_vote_open_and_each_further_one_buys_a_twentieth_of_the_allowance() {
    let reports = play_all(&[3, 4, 5].map(|count| falling_silent(count, false)));
    let [three, four, five] = [0, 1, 2].map(|run| reports[run].seal_ms);
    assert!(reports[0].extensions_ms.is_empty() && three < 2000, "{:?}", reports[0]);
    assert!(four < BOUGHT_MS + AFTERWARDS_MS, "{four} ms");
    assert!((2 * BOUGHT_MS..2 * BOUGHT_MS + AFTERWARDS_MS).contains(&five), "{five} ms");
}
