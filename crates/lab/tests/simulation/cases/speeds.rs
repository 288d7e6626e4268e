//! Work follows the speeds that servers state, which may be false.

use parmix_lab::{lies::Name, workload::Disk};

use super::publish_all;
use crate::{
    model::Report,
    scenario::{CLOSE_MS, Cue, Harm, Restart, Scenario, Strike},
};

const EVEN: [u64; 9] = [2; 9];
const UNEVEN: [u64; 9] = [4, 4, 2, 2, 2, 1, 1, 1, 1];

fn machines(seed: u64, cores: [u64; 9], stated: [u64; 9]) -> Scenario {
    let mut round = Scenario::nine_batches(seed);
    for ((machine, cores), stated) in round.machines.iter_mut().zip(cores).zip(stated) {
        (machine.shuffle_ms, machine.stated_speed) = (2000 / cores, stated);
    }
    round
}

fn shuffles(report: &Report) -> Vec<usize> {
    (0..9).map(|server| report.authors.values().filter(|&&it| it == server).count()).collect()
}

fn mean_ms(round: impl Fn(u64) -> Scenario) -> u64 {
    publish_all(&[0, 1, 2, 3].map(round)).iter().map(|report| report.took_ms).sum::<u64>() / 4
}

#[test]
fn uneven_servers_shuffle_in_proportion_to_their_cores_and_nothing_twice() {
    let report = publish_all(&[machines(0, UNEVEN, UNEVEN)]).remove(0);
    for (shuffles, cores) in shuffles(&report).into_iter().zip(UNEVEN) {
        assert!(
            shuffles.abs_diff(4 * cores as usize) <= cores as usize,
            "{shuffles} on {cores} cores"
        );
    }
    assert_eq!(report.wasted(), 0);
}

#[test]
fn uneven_servers_take_little_longer_than_even_ones_with_as_many_cores() {
    // With one batch a server, nothing fills the time in which a batch waits for a slow one.
    for (batches, members, percent) in [(9, 81, 120), (18, 324, 110)] {
        let took = [(EVEN, EVEN), (UNEVEN, UNEVEN), (UNEVEN, EVEN)].map(|(cores, stated)| {
            // Handovers would make up for much of what the last has left unsaid.
            let has_fixed_seats = cores != stated;
            mean_ms(|seed| Scenario {
                batches,
                members,
                has_fixed_seats,
                ..machines(seed, cores, stated)
            })
        });
        println!("{batches} batches; even, uneven, and uneven but stated as even: {took:?} ms");
        assert!(100 * took[1] <= percent * took[0] && 2 * took[2] > 3 * took[0]);
    }
}

#[test]
fn the_work_of_servers_that_are_dead_at_the_close_is_shared_evenly_from_the_first_step() {
    let harm = Harm::Kill(Restart::with(Disk::Kept));
    let kill = |node| Strike::for_good(node, Cue::Start, CLOSE_MS - 1000, harm.clone());
    let healthy = machines(0, EVEN, EVEN);
    let reports = publish_all(&[healthy.clone(), healthy.with_strikes([3, 4, 5].map(kill))]);
    println!("healthy {} ms, three dead {} ms", reports[0].took_ms, reports[1].took_ms);
    assert_eq!(shuffles(&reports[1]), [12, 12, 12, 0, 0, 0, 12, 12, 12]);
    assert!(reports[1].wasted() == 0 && 6 * reports[1].took_ms <= 9 * reports[0].took_ms);
}

#[test]
fn liars_who_state_no_speed_or_the_highest_change_no_result() {
    let mut rounds = Vec::new();
    for claim in [0, 1 << 32] {
        for (seed, lie) in (0..).zip([Name::Tag, Name::Withhold, Name::BadShare]) {
            let round = machines(seed, EVEN, [2, 2, 2, claim, claim, claim, 2, 2, 2]);
            let round = (3..=5).fold(round, |round, liar| round.with_lie(liar, lie));
            rounds.extend([Scenario { batches: 1, ..round.clone() }, round]);
        }
    }
    publish_all(&rounds);
}

#[test]
fn slow_liars_who_claim_to_be_fast_gain_one_wait_at_most() {
    /// One timeout for a shuffle of a second.
    const ONE_WAIT_MS: u64 = 4500;
    for times in [2, 3, 5, 500] {
        let lying = |seed, claim| {
            let mut round = machines(seed, EVEN, EVEN);
            for liar in &mut round.machines[3..=5] {
                (liar.shuffle_ms, liar.stated_speed) = (times * 1000, claim);
            }
            round
        };
        let took = [2, 1000].map(|claim| mean_ms(|seed| lying(seed, claim)));
        println!("{times} times slower, modest and boasting: {took:?} ms");
        assert!(took[1] <= took[0] + ONE_WAIT_MS);
    }
}
