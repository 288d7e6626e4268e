//! Arithmetic on whole batches: the backend of `parmix_simd`, spread over the rayon pool.
//!
//! Points come in and go out encoded, and only a chunk of them is decoded at a time. What is in
//! [`secret`], and [`generators::secret_sums`], takes secret scalars and runs in constant time. The
//! rest is for public scalars only.

pub(crate) mod generators;
mod interpolation;
pub(crate) mod roots;
mod rows;
pub(crate) mod secret;

use std::ops::Range;

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};
use parmix_simd::{Backend, Points, PublicWeights};
use rayon::prelude::*;

use self::roots::PAGE;
pub use self::roots::set_root_cache_bytes;
pub(crate) use self::{
    interpolation::{WeightedShare, unmask},
    rows::Rows,
};
use crate::{
    Error, Result,
    group::{self, Word},
    scalars::STRIDE,
};

/// The most rows in one task of [`column_sum`]. A longer sum can use longer digits, but takes 300 bytes a row.
const LONGEST_SUM: usize = 70_000;
/// Sums are cut shorter to give every thread one, but not to fewer rows than this.
const SHORTEST_SUM: usize = 12_000;
/// Work is cut for this many threads even where that costs a tenth more, since a meeting waits for its one batch.
const FEW_THREADS: usize = 4;
const SHORTEST_OF_FEW: usize = 3000;
/// [`block_sums`] takes blocks of this many rows one by one. Shorter sums would lose more than that saves.
const LONG_BLOCK: usize = LONGEST_SUM / 2;

/// Rows in one task, where there are few columns to spread over threads or many in memory at once.
pub(crate) const CHUNK: usize = 4096;

/// Makes this process do all its arithmetic with dalek alone, which is slower.
///
/// Call it before anything else in this crate. It returns false if that was too late.
#[must_use]
pub fn use_reference_arithmetic() -> bool {
    Backend::select_portable()
}

/// The name of the arithmetic that this process uses: `ifma`, `avx2`, `plain` or `portable`.
///
/// # Panics
///
/// The first use of the arithmetic tests it against known answers, and panics if one is wrong.
/// A program calls this at start-up, so that a faulty machine stops before it takes part.
pub fn arithmetic() -> &'static str {
    Backend::get().name()
}

/// Refuses `words` unless each is the canonical encoding of a point. Runs on the calling thread.
pub(crate) fn check_points(words: &[Word]) -> Result<()> {
    match words {
        [word] => group::point(word).map(drop),
        _ => Backend::get().decode(words).map(drop).ok_or(Error::Point),
    }
}

/// `Σᵢ weights[i]·rows[i][column]`. There must be one weight for each row.
pub(crate) fn column_sum(rows: Rows, column: usize, weights: &[Scalar]) -> Result<RistrettoPoint> {
    let sums = sums_of_parts(rows.len(), 1, weights, |_, part| rows.decode_padded(column, part))?;
    Ok(sums.iter().sum())
}

/// [`column_sum`] for every column.
pub(crate) fn column_sums(rows: Rows, weights: &[Scalar]) -> Result<Vec<RistrettoPoint>> {
    sums_of_parts(rows.len(), rows.columns(), weights, |j, part| rows.decode_padded(j, part))
}

/// The total of the [`column_sums`], for the price of one: each row's points are added up first.
pub(crate) fn total_of_columns(rows: Rows, weights: &[Scalar]) -> Result<RistrettoPoint> {
    let ones = vec![Scalar::ONE; rows.columns()];
    let sums = sums_of_parts(rows.len(), 1, weights, |_, part| {
        let columns = (0..rows.columns()).map(|j| rows.decode_padded(j, part.clone()));
        Ok(Backend::get().combine_decoded(&ones, &columns.collect::<Result<Vec<_>>>()?))
    })?;
    Ok(sums.iter().sum())
}

/// The [`column_sums`] in which row `j` of block `k` has the weight `factors[k]·weights[j]`. A block has a row for
/// each weight, but the last may be short.
pub(crate) fn block_sums(
    rows: Rows,
    factors: &[Scalar],
    weights: &[Scalar],
) -> Result<Vec<RistrettoPoint>> {
    if rows.len() > factors.len() * weights.len() {
        return Err(Error::Length);
    }
    if weights.len() >= LONG_BLOCK {
        return sums_block_by_block(rows, factors, weights);
    }
    let mut products = vec![Scalar::ZERO; rows.len()];
    products.par_chunks_mut(weights.len()).zip(factors).for_each(|(products, factor)| {
        let entries = products.par_iter_mut().zip(weights).with_min_len(STRIDE);
        entries.for_each(|(product, weight)| *product = factor * weight);
    });
    column_sums(rows, &products)
}

/// All blocks share the sorted digits of the weights, and no weight is multiplied by a factor.
fn sums_block_by_block(
    rows: Rows,
    factors: &[Scalar],
    weights: &[Scalar],
) -> Result<Vec<RistrettoPoint>> {
    let (blocks, len) = (factors.len(), weights.len());
    let sums = sums_of_parts(len, rows.columns() * blocks, weights, |number, part| {
        let (column, first) = (number / blocks, number % blocks * len);
        rows.decode_padded(column, first + part.start..first + part.end)
    })?;
    let by_column = sums.chunks(blocks);
    Ok(by_column.map(|sums| RistrettoPoint::vartime_multiscalar_mul(factors, sums)).collect())
}

/// The [`column_sums`] of `rows`, after `messages` are subtracted from all columns but the first.
pub(crate) fn difference_sums(
    rows: Rows,
    messages: Rows,
    weights: &[Scalar],
) -> Result<Vec<RistrettoPoint>> {
    if (messages.len(), messages.columns() + 1) != (rows.len(), rows.columns()) {
        return Err(Error::Length);
    }
    sums_of_parts(rows.len(), rows.columns(), weights, |column, part| {
        let points = rows.decode_padded(column, part.clone())?;
        let Some(column) = column.checked_sub(1) else { return Ok(points) };
        let both = [points, messages.decode_repeating(column, part)?];
        Ok(Backend::get().combine_decoded(&[Scalar::ONE, -Scalar::ONE], &both))
    })
}

/// The weighted sum of each of `columns`, whose points `points` gives page by page.
fn sums_of_parts(
    rows: usize,
    columns: usize,
    weights: &[Scalar],
    points: impl Fn(usize, Range<usize>) -> Result<Points> + Sync,
) -> Result<Vec<RistrettoPoint>> {
    if weights.len() != rows {
        return Err(Error::Length);
    }
    let most_parts = (rows / SHORTEST_SUM).max(FEW_THREADS.min(rows / SHORTEST_OF_FEW));
    let for_threads = rayon::current_num_threads().div_ceil(columns).min(most_parts);
    let part_len =
        rows.div_ceil(rows.div_ceil(LONGEST_SUM).max(for_threads)).next_multiple_of(PAGE);
    let sums = |(index, weights): (usize, &[Scalar])| {
        let part = index * part_len..index * part_len + weights.len();
        let weights = PublicWeights::from(weights);
        let sum = |column| {
            let pages = part.clone().step_by(PAGE).map(|first| first..part.end.min(first + PAGE));
            let mut outcome = Ok(());
            let pages = pages
                .map_while(|page| points(column, page).map_err(|error| outcome = Err(error)).ok());
            let sum = Backend::get().sum_by(&weights, pages);
            outcome.map(|()| sum)
        };
        // The digits are sorted while other threads decode.
        let all_sums = || (0..columns).into_par_iter().map(sum).collect::<Result<Vec<_>>>();
        rayon::join(|| weights.prepare(), all_sums).1
    };
    let add = |a: Vec<_>, b: Vec<_>| Ok(a.iter().zip(b).map(|(a, b)| a + b).collect());
    let parts = weights.par_chunks(part_len).enumerate().map(sums);
    parts.try_reduce(|| vec![RistrettoPoint::default(); columns], add)
}

#[test]
fn long_blocks_are_summed_to_the_same_points_and_every_row_is_decoded() {
    use crate::stream::Stream;

    let random = |seed, count| Stream::new("test", &[seed]).scalars(count);
    let (factors, weights, count) = (random(0, 3), random(1, 700), 3 * 700 - 2);
    let point = |logarithm| RistrettoPoint::mul_base(logarithm).compress().0;
    let mut words = Vec::from_iter(random(2, 2 * count).iter().map(point));
    let rows = Rows::new(words.as_flattened(), 2).unwrap();
    let expected = block_sums(rows, &factors, &weights).unwrap();
    // The second time, the roots come from the cache.
    for _ in 0..2 {
        let sums = rows.keeping_roots(|rows| sums_block_by_block(rows, &factors, &weights));
        assert_eq!(sums.unwrap(), expected);
    }
    *words.last_mut().unwrap() = [0xff; 32];
    let rows = Rows::new(words.as_flattened(), 2).unwrap();
    assert!(sums_block_by_block(rows, &factors, &weights).is_err());
}
