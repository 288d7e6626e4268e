//! Twins (Bano and others, 2020): dishonest nodes run twice with one key, and the network is cut in two.
//!
//! Nothing crosses the cut, so each side is played as a run of its own. Both have the same seed, and so
//! the same manifest and secrets. The twins are alive in both, and each honest node in one.

use std::ops::Range;

use parmix_core::disk::Note;
use parmix_crypto::sign::SigningKey;
use parmix_lab::workload::Disk;
use parmix_protocol::{
    Ending,
    chain::{Certificate, FinalHeader, Finality, Fork, Header, NodeId},
};

use super::{play_all, publish_all};
use crate::{
    model::{Report, Setup},
    random::{Dice, scenario},
    scenario::{Cue, Demand, Harm, OPEN_MS, Restart, Scenario, Strike},
};

/// The side of the cut that lacks the nodes `cut_off`, from shortly after the opening.
fn side(round: &Scenario, cut_off: Range<usize>) -> Scenario {
    let gone = Harm::Kill(Restart::with(Disk::Kept));
    let cut = cut_off.map(|node| Strike::for_good(node, Cue::Start, OPEN_MS + 300, gone.clone()));
    Scenario { demand: Demand::Nothing, ..round.clone() }.with_strikes(cut)
}

fn strict(witnesses: usize) -> Scenario {
    Scenario { strict_secrecy: true, ..Scenario::calm(0, 9, witnesses, 3) }
}

/// The evidence that two runs are sides of a fork.
fn fork_of(round: &Scenario, sides: &[Report]) -> Fork {
    let setup = Setup::new(round, &mut Dice::new(round.seed, 1));
    let keys = Vec::from_iter(setup.node_seeds.iter().map(SigningKey::from_seed));
    let signers = Vec::from_iter((0..).map(NodeId).zip(&keys));
    let proved = |header: &Header| {
        let certificate = Certificate::sign(setup.founded.register().committee(), header, &signers);
        FinalHeader {
            header: *header,
            finality: Finality { anchor: None, descendants: vec![], certificate },
        }
    };
    let mut pairs = sides[0].headers.iter().zip(&sides[1].headers);
    let (first, second) = pairs.find(|(first, second)| first != second).expect("there is no fork");
    Fork { first: proved(first), second: proved(second) }
}

/// This is the limit that `parmix explain` states.
#[test]
fn without_strict_secrecy_it_takes_three_servers_and_both_witnesses_to_decrypt_twice() {
    let round = Scenario::calm(0, 9, 2, 3);
    fork_of(&round, &publish_all(&[side(&round, 3..6), side(&round, 6..9)]));
    // With one twin fewer, one of the sides lacks four nodes.
    let short = play_all(&[side(&round, 6..10), side(&round, 2..6)]);
    assert!(short.iter().all(|report| report.ending.is_none() && report.shared == 0));
}

#[test]
fn with_strict_secrecy_twins_decrypt_at_most_one_side_wherever_the_cut_runs() {
    // Servers 0 to 2 and all seven witnesses are twins. Each side has a quorum, and mixes.
    let round = strict(7);
    for (cut, decrypted) in [(4, [true, false]), (5, [true, false]), (6, [false, false])] {
        let sides = play_all(&[side(&round, 3..cut), side(&round, cut..9)]);
        fork_of(&round, &sides);
        for (report, decrypted) in sides.iter().zip(decrypted) {
            assert_eq!(report.authors.len(), 2 * 8, "the mix is not complete");
            assert_eq!(report.ending, decrypted.then_some(Ending::Published));
            assert_eq!(report.shared > 0, decrypted);
        }
    }
}

#[test]
fn servers_that_confirmed_one_side_do_not_confirm_the_other_after_a_restart() {
    let round = strict(2);
    let first = publish_all(&[side(&round, 7..9)]).remove(0);
    // Servers 5 and 6 are moved across the cut. That would make seven, if they forgot.
    let cross = [5, 6]
        .map(|node| Strike::for_good(node, Cue::Start, 1, Harm::Brings(first.notes[node].clone())));
    let second = play_all(&[side(&round, 3..5).with_strikes(cross)]).remove(0);
    assert_eq!((second.authors.len(), second.shared), (2 * 8, 0));
}

#[test]
fn servers_that_have_seen_a_fork_give_no_share_even_after_a_restart() {
    let round = Scenario::calm(0, 9, 2, 3);
    let sides = [side(&round, 3..6), side(&round, 6..9)];
    let fork = Box::new(fork_of(&round, &publish_all(&sides)));
    let learn = |node| {
        let restart = Harm::Kill(Restart::with(Disk::Empty));
        [
            Strike::for_good(node, Cue::Decrypt, 0, Harm::Sees(fork.clone())),
            Strike::for_good(node, Cue::Decrypt, 1000, restart).lasting(1000),
        ]
    };
    let report = play_all(&[sides[1].clone().with_strikes((3..6).flat_map(learn))]).remove(0);
    assert_eq!((report.authors.len(), report.ending), (2 * 8, None));
    assert!(!report.sharers.is_empty() && report.sharers.iter().all(|twin| *twin < 3));
}

#[test]
fn one_witness_with_evidence_of_a_fork_stops_the_decryption() {
    let round = Scenario::calm(0, 9, 2, 3);
    let sides = [side(&round, 3..6), side(&round, 6..9)];
    let fork = Box::new(fork_of(&round, &publish_all(&sides)));
    let learn = Strike::for_good(10, Cue::Decrypt, 0, Harm::Sees(fork));
    let warned = Scenario { spreads_forks: true, ..sides[1].clone() }.with_strikes([learn]);
    let report = play_all(&[warned]).remove(0);
    assert_eq!((report.authors.len(), report.ending), (2 * 8, None));
    let knows = |node: usize| report.notes[node].contains_key(&Note::Fork);
    assert!((0..6).all(knows));
}

#[test]
fn strict_secrecy_waits_for_a_seventh_server_however_long_that_takes() {
    let away = |node| Strike::for_good(node, Cue::Accepted(2), 0, Harm::Pause);
    let strikes = [away(3), away(4), away(5).lasting(300_000)];
    let report = publish_all(&[strict(2).with_strikes(strikes)]).remove(0);
    assert!(report.took_ms > 300_000);
}

#[test]
fn every_promise_holds_under_random_faults_and_lies_with_strict_secrecy() {
    let strict = |seed| {
        let round = scenario(seed);
        let spared = (0..round.servers).filter(|&server| round.spares(server)).count();
        let may_wait = 2 * spared <= round.servers + round.tolerate;
        let demand = if may_wait { Demand::Nothing } else { round.demand };
        Scenario { strict_secrecy: true, demand, ..round }
    };
    let reports = play_all(&Vec::from_iter((0..60).map(strict)));
    assert!(reports.iter().any(|report| report.ending == Some(Ending::Published)));
}
