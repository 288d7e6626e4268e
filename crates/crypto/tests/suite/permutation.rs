//! The seeds are fixed, so these tests give the same answer on every run.

use std::collections::HashMap;

use parmix_crypto::{Digest, Step, permutation, shuffle};
use proptest::prelude::*;
use rayon::prelude::*;

use crate::{
    model::{keygen::*, *},
    shuffle::SLOT,
};

fn seed(trial: u32) -> Digest {
    Digest::of(&trial.to_le_bytes())
}

/// Pearson's test that `samples` fall evenly on `cells` outcomes, at about one false alarm in 10⁵.
pub fn looks_uniform<T: Eq + std::hash::Hash>(
    samples: Vec<T>,
    cells: usize,
    freedom: usize,
) -> bool {
    let expected = samples.len() as f64 / cells as f64;
    let mut counts = HashMap::new();
    samples.into_iter().for_each(|sample| *counts.entry(sample).or_insert(0.0) += 1.0);
    let chi_square: f64 = counts.values().map(|count| (count - expected).powi(2) / expected).sum();
    // Wilson and Hilferty's cube root makes the statistic nearly normal.
    let variance = 2.0 / (9.0 * freedom as f64);
    let z = ((chi_square / freedom as f64).cbrt() - 1.0 + variance) / variance.sqrt();
    counts.len() == cells && z < 4.3
}

fn all_orders_are_even(permute: impl Fn(&Digest, usize) -> Vec<u32>) -> bool {
    looks_uniform((0..60_000).map(|trial| permute(&seed(trial), 5)).collect(), 120, 119)
}

#[test]
fn every_order_of_five_is_equally_likely() {
    assert!(all_orders_are_even(permutation::from_seed));
}

#[test]
fn the_test_of_uniformity_catches_the_classic_mistakes() {
    let with_range = |range: fn(usize, usize) -> usize| {
        all_orders_are_even(|seed, n| {
            let mut order = Vec::from_iter(0..n as u32);
            let word = |i: usize| u32::from_le_bytes(seed.0.as_chunks().0[i]) as usize;
            (1..n).rev().for_each(|i| order.swap(i, word(i) % range(i, n)));
            order
        })
    };
    assert!(with_range(|i, _| i + 1));
    assert!(!with_range(|i, _| i));
    assert!(!with_range(|_, n| n));
}

#[test]
fn every_row_is_equally_likely_in_every_place() {
    let n = 300;
    let places = |trial| permutation::from_seed(&seed(trial), n).into_iter().enumerate();
    assert!(looks_uniform((0..9000).flat_map(places).collect(), n * n, n * (n - 1)));
}

#[test]
fn a_shuffle_puts_its_plaintexts_in_every_order_equally_often() {
    let world = World::of_width(1);
    let input = world.batch(4);
    let order = |step| {
        let slot = shuffle::Slot { step: Step(step), ..SLOT };
        world.decrypt(&shuffle::shuffle(&slot, world.key(), &secret(0), &input).unwrap().output)
    };
    assert!(looks_uniform((0..2400).into_par_iter().map(order).collect(), 24, 23));
}

proptest! {
    #[test]
    fn permutations_follow_the_specification(seed: [u8; 32], n in 0..700_usize) {
        let bytes = Transcript::start("parmix v3 permutation", &[&seed]).xof(4 * n + 64);
        let mut words = bytes.as_chunks().0.iter().map(|word| u64::from(u32::from_le_bytes(*word)));
        let mut expected = Vec::from_iter(0..n as u32);
        for i in (1..n as u64).rev() {
            let x = words.find(|x| *x < (1 << 32) - (1 << 32) % (i + 1)).unwrap();
            expected.swap(i as usize, (x % (i + 1)) as usize);
        }
        prop_assert_eq!(permutation::from_seed(&Digest(seed), n), expected);
    }
}
