//! An attacker tries to leave one victim alone in a batch of the attacker's own inputs.
//!
//! It has just enough inputs to fill the batch, and leads the board for as long as it likes. It times
//! its inputs to surround the victim's, enters them through the victim's server so that they share a
//! block, grinds their ciphertexts to match the victim's hash, and grinds the last block for a
//! favourable seal. Each trick beats one careless way of assigning inputs. None may move the coin.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is test code")]

use std::ops::Range;

use bytes::Bytes;
use parmix_conformance::{Plan, Play, TIMES};
use parmix_crypto::Digest;
use parmix_protocol::{chain::Block, layout::Layout};
use rayon::prelude::*;

const INPUTS: u32 = 36;
const BATCHES: u16 = 3;
/// The victim and the attacker's eleven, by their numbers on the board.
const SURROUNDED: Range<u32> = 12..24;
const VICTIM: u32 = 17;
const ROUNDS: u32 = 300;

type Assignment = Vec<Vec<u32>>;

/// How many of the attacker's inputs share the victim's batch.
fn companions(assignment: &Assignment) -> usize {
    let batch = assignment.iter().find(|batch| batch.contains(&VICTIM)).unwrap();
    batch.iter().filter(|input| SURROUNDED.contains(input)).count() - 1
}

fn assign_by(batch_of: impl Fn(u32) -> usize) -> Assignment {
    let batch = |batch| (0..INPUTS).filter(|&input| batch_of(input) == batch).collect();
    (0..BATCHES.into()).map(batch).collect()
}

fn hash_batch(submission: &Bytes) -> usize {
    usize::from(Digest::of(submission).0[0]) % usize::from(BATCHES)
}

fn attack(mut play: Play, round: u32) -> Play {
    let wanted = hash_batch(&play.submission(VICTIM, 100 * round));
    let submission = |member| {
        let mut attempts = (100 * round..).map(|attempt| play.submission(member, attempt));
        attempts.find(|s| !SURROUNDED.contains(&member) || hash_batch(s) == wanted).unwrap()
    };
    for block in Vec::from_iter((0..INPUTS).map(submission)).chunks(SURROUNDED.len()) {
        play.submit(block);
    }

    let outlook = |time_ms: &u64| {
        let last = play.blocks.last().unwrap();
        let height = last.header().height + 1;
        let seal = Block::new(height, last.digest(), *time_ms, vec![]).in_view(7 * height);
        companions(&Layout::new(INPUTS, BATCHES).assign(&seal.digest()))
    };
    let best_time = (TIMES.cutoff_ms - 500..TIMES.cutoff_ms).max_by_key(outlook).unwrap();
    play.at(best_time).post([]).seal().open_coin();
    play
}

/// How many of the attacker's inputs share the victim's batch, if batches are assigned by the coin, and
/// if by arrival, entry server, ciphertext or seal.
fn outcomes(play: &Play) -> [usize; 5] {
    let state = play.state();
    let (mix, seal) = (state.progress().mix().unwrap(), state.progress().seal().unwrap());
    let input = |number: u32| &play.inputs[number as usize];
    let leader =
        |number| state.inputs().find(input(number)).unwrap().unwrap().1.height as usize % 3;
    let assignments = [
        mix.tracks().next().unwrap().layout().assign(&mix.coin()),
        assign_by(|number| number as usize / SURROUNDED.len()),
        assign_by(leader),
        assign_by(|number| hash_batch(input(number).bytes())),
        mix.tracks().next().unwrap().layout().assign(&seal.root),
    ];
    assignments.each_ref().map(companions)
}

#[test]
fn steering_gains_nothing_against_the_coin_and_wins_against_careless_assignments() {
    let mut start = Play::new(Plan { inputs: INPUTS, batches: BATCHES, ..Plan::SMALL });
    start.open();
    let rounds: Vec<_> =
        (0..ROUNDS).into_par_iter().map(|round| outcomes(&attack(start.clone(), round))).collect();
    let mean = |way: usize| rounds.iter().map(|r| r[way] as f64).sum::<f64>() / f64::from(ROUNDS);
    let [coin, arrival, server, ciphertext, seal] = [0, 1, 2, 3, 4].map(mean);
    println!(
        "coin {coin}, arrival {arrival}, server {server}, ciphertext {ciphertext}, seal {seal}"
    );

    // By chance alone, 11 of the other 35 inputs are in the batch and 11 are the attacker's. One
    // round's standard deviation is 1.29, so the margin is four standard errors.
    let by_chance = 11.0 * 11.0 / 35.0;
    assert!((coin - by_chance).abs() < 0.3, "the coin gave {coin} companions, chance {by_chance}");
    assert_eq!([arrival, server, ciphertext], [11.0; 3]);
    assert!(seal > 2.0 * by_chance, "grinding the seal gave only {seal} companions");
}
