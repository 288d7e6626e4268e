//! Desks, corrections and rounds on one register.

use super::{on_all_cores, seeds::number};
use crate::register::run;

const SEEDS: u64 = 60;

#[test]
fn each_person_has_one_vote_whatever_desks_leaders_and_servers_do() {
    if let Some(seed) = number("PARMIX_SEED") {
        return println!("{:?}", run(seed, true));
    }
    let first = number("PARMIX_FIRST_SEED").unwrap_or(0);
    let seeds = Vec::from_iter(first..first + number("PARMIX_SEEDS").unwrap_or(SEEDS));
    let seen = on_all_cores(&seeds, |&seed| seed, |&seed| run(seed, false).1);
    let expected = "new code, same code, revoked, half revoked, hand out, found, stranger, other spelling, has a slot, \
        was revoked, has voted, is on paper, superseded, full, awaits the other issuer, spent or closed, moved, \
        corrected, held again, stage moved on, request used, pseudonym used, refused change replayed, desk stopped, \
        node crashed, node lagged, abandoned block";
    for what in expected.split(", ") {
        let runs = seen.iter().filter(|seen| seen.contains(what)).count();
        println!("{what}: {runs} of {} runs", seen.len());
        assert!(runs > 0, "no run had: {what}");
    }
}

#[test]
fn a_seed_gives_a_register_the_same_blocks_twice() {
    assert_eq!(run(1, false), run(1, false));
}
