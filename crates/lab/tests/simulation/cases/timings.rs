//! Not a test but a table: the simulated time from the cutoff to the result, under each kind of fault.
//!
//!     cargo test --workspace --test simulation timings -- --ignored --nocapture
//!
//! `PARMIX_CASE` picks the rows whose names contain it, and `PARMIX_SEED` prints one run's trace.

use parmix_lab::{
    lies::{Name, TimedLie},
    workload::{Disk, Moment},
};

use super::publish_all;
use crate::{
    model::run,
    scenario::{Cue, Demand, Harm, Links, Restart, Scenario, Strike},
};

const SEEDS: u64 = 4;
const GANGS: [&[usize]; 3] = [&[2], &[3, 4, 5], &[0, 3, 6]];

fn cases(clean: &Scenario) -> Vec<(String, Scenario)> {
    let mut cases = vec![("clean".to_owned(), clean.clone())];
    for gang in GANGS {
        let cut = Harm::Cut { peers: (0..11).collect(), one_way: false };
        for (name, harm) in [("killed", Harm::Kill(Restart::with(Disk::Kept))), ("cut off", cut)] {
            let strike = |&node| Strike::for_good(node, Cue::Accepted(1), 300, harm.clone());
            cases.push((
                format!("{name} {gang:?}"),
                clean.clone().with_strikes(gang.iter().map(strike)),
            ));
        }
        let lies = [Name::Ration, Name::Withhold, Name::Identity]
            .map(|name| TimedLie { name, from: None });
        for timed_lie in
            lies.into_iter().chain([TimedLie { name: Name::Withhold, from: Some(Moment::Decrypt) }])
        {
            let mut lying = clean.clone();
            gang.iter().for_each(|&liar| lying.machines[liar].timed_lies.push(timed_lie));
            let when = if timed_lie.from.is_some() { "@decrypt" } else { "" };
            cases.push((format!("{}{when} {gang:?}", timed_lie.name), lying));
        }
        for times in [2, 3, 4, 5] {
            let mut slow = clean.clone();
            gang.iter().for_each(|&server| slow.machines[server].shuffle_ms *= times);
            cases.push((format!("{times} times slower {gang:?}"), slow));
        }
    }
    cases
}

#[test]
#[ignore = "a measurement"]
fn timings() {
    let mut fast = Scenario { demand: Demand::Ending, ..Scenario::nine_batches(0) };
    fast.machines.iter_mut().for_each(|machine| machine.shuffle_ms = 1000);
    let thin =
        Scenario { thin_links: Some(Links { batch_ms: 2000, queue_ms: 50 }), ..fast.clone() };
    let picked = std::env::var("PARMIX_CASE").unwrap_or_default();
    for (links, clean) in [("fast", fast), ("thin", thin)] {
        for (name, scenario) in cases(&clean) {
            let name = format!("{links} {name}");
            if !name.contains(&picked) {
                continue;
            }
            let seeded = |seed| Scenario { seed, ..scenario.clone() };
            if let Ok(seed) = std::env::var("PARMIX_SEED") {
                return println!("{:?}", run(seeded(seed.parse().unwrap()), true));
            }
            let reports = publish_all(&Vec::from_iter((0..SEEDS).map(seeded)));
            let seconds = reports.iter().map(|it| format!("{:6.1}", it.took_ms as f64 / 1000.0));
            let offers = reports.iter().map(|it| it.offered).max().unwrap();
            println!("{name:36}{} s, up to {offers} shuffles", String::from_iter(seconds));
        }
    }
}
