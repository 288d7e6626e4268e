//! Secret scalars times public points, in constant time.

use curve25519_dalek::{RistrettoPoint, Scalar};
use parmix_simd::{Backend, Cell, SecretWeights, Table};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::Rows;
use crate::{Error, Result, group::Word};

/// Terms in one sum. A sum has a fixed cost of about 80 terms.
pub(crate) const CHUNK: usize = 4096;

/// Rows in one task where longer tasks would save nothing.
const TASK_ROWS: usize = 512;

/// Sums that have no blinding yet, and so are secret.
pub(crate) type Sums = Zeroizing<Vec<RistrettoPoint>>;

/// One public point, prepared for multiplication by many scalars.
pub(crate) struct FixedBase(Table);

impl FixedBase {
    pub fn new(base: &RistrettoPoint) -> Self {
        Self(Backend::get().table(base))
    }

    /// The encoding of `factors[i]·base` for each `i`.
    pub fn times(&self, factors: &[Scalar]) -> Result<Zeroizing<Vec<Word>>> {
        self.times_plus(factors, &vec![Word::default(); factors.len()])
    }

    /// The encoding of `factors[i]·base + points[i]` for each `i`.
    pub fn times_plus(&self, factors: &[Scalar], points: &[Word]) -> Result<Zeroizing<Vec<Word>>> {
        let (backend, mut output) = (Backend::get(), Zeroizing::new(points.to_vec()));
        if factors.len() != points.len() {
            return Err(Error::Length);
        }
        let chunks = output.par_chunks_mut(TASK_ROWS).zip(factors.par_chunks(TASK_ROWS));
        chunks.try_for_each(|(words, factors)| {
            let points = backend.decode(&*words).ok_or(Error::Point)?;
            words.copy_from_slice(&backend.mask(&points, factors, &self.0).words);
            Ok(())
        })?;
        Ok(output)
    }
}

/// Writes `rows[i][j] + factors[i]·Yⱼ` to `output`, where `tables[j]` is for `Yⱼ`. Each cell gets a point
/// and its root, which makes decoding it cheap.
pub(crate) fn mask(
    rows: Rows,
    tables: &[Table],
    factors: &[Scalar],
    output: &mut [Cell],
) -> Result<()> {
    let (len, columns) = (rows.len(), rows.columns());
    if (tables.len(), factors.len(), output.len()) != (columns, len, columns * len) {
        return Err(Error::Length);
    }
    let outputs = output.par_chunks_mut(TASK_ROWS * columns);
    let chunks = (rows.chunks(TASK_ROWS), factors.par_chunks(TASK_ROWS), outputs);
    chunks.into_par_iter().try_for_each(|(rows, factors, output)| {
        for (j, table) in tables.iter().enumerate() {
            let masked = Backend::get().mask(&rows.decode(j)?, factors, table);
            let cells = output.iter_mut().skip(j).step_by(columns);
            for (cell, (word, root)) in cells.zip(masked.words.iter().zip(&*masked.roots)) {
                *cell = Cell::new([*word, *root]);
            }
        }
        Ok(())
    })
}

/// Writes `secrets[j]·rows[i][0]` to `output`, for each row `i` and within that each secret `j`.
/// It returns their roots in the same order.
pub(crate) fn multiply_first_column(
    rows: Rows,
    secrets: &[Scalar],
    output: &mut [Word],
) -> Result<Vec<Word>> {
    if secrets.is_empty() || output.len() != rows.len() * secrets.len() {
        return Err(Error::Length);
    }
    let (mut roots, len) = (vec![Word::default(); output.len()], TASK_ROWS * secrets.len());
    let tasks = (rows.chunks(TASK_ROWS), output.par_chunks_mut(len), roots.par_chunks_mut(len));
    tasks.into_par_iter().try_for_each(|(rows, output, roots)| {
        let multiples = Backend::get().multiples(&rows.decode(0)?, secrets);
        output.copy_from_slice(&multiples.words);
        roots.copy_from_slice(&multiples.roots);
        Ok(())
    })?;
    Ok(roots)
}

/// `Σᵢ weights[i]·rows[i][j]` for each column `j`. Weights beyond the last row do not count.
pub(crate) fn column_sums(rows: Rows, weights: SecretWeights) -> Result<Sums> {
    let parts_for_threads = rayon::current_num_threads().div_ceil(rows.columns());
    let len = rows.len().div_ceil(parts_for_threads).next_multiple_of(TASK_ROWS).min(CHUNK);
    let of_column = |column| {
        let of_part = |(rows, values): (Rows, _)| {
            let weights = SecretWeights { values, ..weights };
            Ok(Backend::get().secret_sums(&[weights], [&rows.decode(column)?]))
        };
        let parts = rows.chunks(len).zip(weights.values.par_chunks(len)).map(of_part);
        parts.try_reduce(|| no_sums(1), |sums, others| Ok(add_sums(sums, others)))
    };
    let mut sums = no_sums(rows.columns());
    sums.par_iter_mut().enumerate().try_for_each(|(column, sum)| {
        *sum = of_column(column)?.iter().sum();
        Ok(())
    })?;
    Ok(sums)
}

pub(crate) fn no_sums(count: usize) -> Sums {
    Zeroizing::new(vec![RistrettoPoint::default(); count])
}

pub(crate) fn add_sums(mut sums: Sums, others: Sums) -> Sums {
    sums.iter_mut().zip(others.iter()).for_each(|(sum, other)| *sum += other);
    sums
}
