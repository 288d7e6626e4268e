//! The part of a sorting network that one thread runs. The compiler moves each cell in the backend's widest registers.

use std::hint::black_box;

use super::{apply, vectorised};
use crate::{Cell, Run};

#[apply(vectorised)]
pub fn sort(run: &mut Run, ascending: bool) {
    if run.keys.len() > 1 {
        let (mut low, mut high) = run.split_at(run.keys.len() / 2);
        sort(&mut low, !ascending);
        sort(&mut high, ascending);
        merge(run, ascending);
    }
}

/// Runs of this many cells are merged level by level, in the first cache.
const CACHED_CELLS: usize = 256;

#[apply(vectorised)]
pub fn merge(run: &mut Run, ascending: bool) {
    let mut distance = run.keys.len().next_power_of_two() / 2;
    if distance > 0 && run.cells.len() > CACHED_CELLS {
        order_level(run, distance, ascending);
        let (mut low, mut high) = run.split_at(distance);
        merge(&mut low, ascending);
        return merge(&mut high, ascending);
    }
    while distance > 0 {
        order_level(run, distance, ascending);
        distance /= 2;
    }
}

/// Orders the two halves of every `2·distance` rows against each other.
#[apply(vectorised)]
fn order_level(run: &mut Run, distance: usize, ascending: bool) {
    #[inline(always)]
    fn level(mut rest: Run, distance: usize, ascending: bool) {
        while rest.keys.len() > distance {
            let (mut low, mut high) = rest.into_parts(distance);
            exchange_where_needed(&mut low, &mut high, ascending);
            let compared = distance.min(high.keys.len());
            (_, rest) = high.into_parts(compared);
        }
    }
    let (keys, cells) = (&mut *run.keys, &mut *run.cells);
    // The answers' rows are so short that a loop over their cells would cost more than moving them.
    match run.columns {
        2 => level(Run { keys, cells, columns: 2 }, distance, ascending),
        columns => level(Run { keys, cells, columns }, distance, ascending),
    }
}

#[apply(vectorised)]
pub fn order_pairs(low: &mut Run, high: &mut Run, ascending: bool) {
    exchange_where_needed(low, high, ascending);
}

#[inline(always)]
#[expect(clippy::indexing_slicing, reason = "a run has a row for each key")]
fn exchange_where_needed(low: &mut Run, high: &mut Run, ascending: bool) {
    let columns = low.columns;
    for (row, (key, other_key)) in low.keys.iter_mut().zip(&mut *high.keys).enumerate() {
        // The compiler must not learn that the mask has only two values, or it may branch.
        let mask = black_box(u64::from((*other_key < *key) == ascending).wrapping_neg());
        let differing = (*key ^ *other_key) & (u128::from(mask) << 64 | u128::from(mask));
        (*key, *other_key) = (*key ^ differing, *other_key ^ differing);
        let cells = row * columns..(row + 1) * columns;
        for (cell, other) in low.cells[cells.clone()].iter_mut().zip(&mut high.cells[cells]) {
            exchange(cell, other, mask);
            // Otherwise the compiler makes vectors across the cells, with gathers.
            black_box(());
        }
    }
}

/// Exchanges the cells if `mask` is all ones, and rewrites them unchanged if it is zero.
#[inline(always)]
fn exchange(cell: &mut Cell, other: &mut Cell, mask: u64) {
    let (mut first, mut second) = (*cell, *other);
    for (a, b) in first.0.iter_mut().zip(&mut second.0) {
        let differing = (*a ^ *b) & mask;
        (*a, *b) = (*a ^ differing, *b ^ differing);
    }
    (*cell, *other) = (first, second);
}
