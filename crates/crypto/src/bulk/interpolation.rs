//! Taking the servers' decryption shares off a batch.

use curve25519_dalek::{RistrettoPoint, Scalar, traits::Identity};
use parmix_simd::{Backend, Encoded, PublicWeights};
use rayon::prelude::*;

use super::{CHUNK, PAGE, Rows, rows::interleave};
use crate::{
    Error, Result, ServerId,
    group::{WORD, Word},
};

/// The most rows in a task. Longer sums have longer digits, but a row takes about 1 KB.
const MOST_ROWS: usize = 3 * CHUNK;

/// One server's decryption share, and the weights that its proof folds the rows with.
pub(crate) struct WeightedShare<'a> {
    pub server: ServerId,
    pub points: Rows<'a>,
    pub weights: Vec<Scalar>,
}

/// What [`unmask`] finds.
pub(crate) struct Unmasked {
    /// The batch's columns but the first, less the interpolated shares.
    pub plaintexts: Vec<u8>,
    /// The root of each of their points.
    pub roots: Vec<Word>,
    /// For each share, the weighted sum of the batch's first column and then of its own columns.
    pub sums: Vec<Vec<RistrettoPoint>>,
}

/// Subtracts each of the first shares from `batch`, times its one of `factors`. Those are cheapest as small integers.
///
/// The sums that check the shares come from the same pass, since decompression is the main cost.
pub(crate) fn unmask(
    batch: Rows,
    shares: &[WeightedShare],
    factors: &[Scalar],
) -> Result<Unmasked> {
    let factors = &Vec::from_iter([Scalar::ONE].into_iter().chain(factors.iter().map(|it| -it)));
    // A share that was made here, or came with hints, needs no square roots.
    let roots = Vec::from_iter(shares.iter().map(|share| share.points.take_roots()));
    let points = shares.iter().zip(&roots).map(|(share, roots)| share.points.with_roots(roots));
    let points = &Vec::from_iter(points);
    let len = batch.len().div_ceil(batch.len().div_ceil(MOST_ROWS));
    let for_threads =
        (batch.len() * (batch.columns() - 1)).div_ceil(2 * rayon::current_num_threads());
    let len = len.min(for_threads.max(CHUNK)).next_multiple_of(PAGE);
    let width = batch.columns() - 1;
    let mut plaintexts = vec![0; WORD * width * batch.len()];
    let mut roots = vec![Word::default(); width * batch.len()];
    let chunk_sums = batch
        .chunks(len)
        .zip(plaintexts.as_chunks_mut().0.par_chunks_mut(len * width))
        .zip(roots.par_chunks_mut(len * width))
        .enumerate()
        .map(|(index, ((batch, plaintexts), roots))| {
            let weights = shares.iter().map(|share| share.weights.chunks(len).nth(index));
            let weights = weights.map(|weights| Ok(weights.ok_or(Error::Length)?.into()));
            let shares = shares
                .iter()
                .zip(points)
                .map(|(share, points)| Ok((share.server, points.chunk(len, index)?)));
            let shares = shares.collect::<Result<_>>()?;
            let chunk = Chunk { factors, batch, shares, weights: weights.collect::<Result<_>>()? };
            let columns = (0..width).into_par_iter().map(|j| chunk.unmask_column(j));
            let (first, columns) =
                rayon::join(|| chunk.first_sums(), || columns.collect::<Result<Vec<_>>>());
            let (encoded, sums): (Vec<Encoded>, Vec<_>) = columns?.into_iter().unzip();
            interleave(&Vec::from_iter(encoded.iter().map(|it| &*it.words)), plaintexts);
            interleave(&Vec::from_iter(encoded.iter().map(|it| &*it.roots)), roots);
            Ok([vec![first?], sums].concat())
        })
        .collect::<Result<Vec<_>>>()?;

    let mut sums = vec![vec![RistrettoPoint::identity(); width + 1]; shares.len()];
    for columns in &chunk_sums {
        for (s, sums) in sums.iter_mut().enumerate() {
            let parts = columns.iter().filter_map(|by_share| by_share.get(s));
            sums.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
        }
    }
    Ok(Unmasked { plaintexts, roots, sums })
}

struct Chunk<'a> {
    /// One for the batch, and then those of the shares.
    factors: &'a [Scalar],
    batch: Rows<'a>,
    shares: Vec<(ServerId, Rows<'a>)>,
    /// Each share's weights for these rows.
    weights: Vec<PublicWeights<'a>>,
}

impl Chunk<'_> {
    fn first_sums(&self) -> Result<Vec<RistrettoPoint>> {
        let points = self.batch.decode(0)?;
        Ok(self
            .weights
            .par_iter()
            .map(|weights| Backend::get().sum_by(weights, [&points]))
            .collect())
    }

    /// Column `j` of the plaintexts, and each share's sum over that column.
    fn unmask_column(&self, j: usize) -> Result<(Encoded, Vec<RistrettoPoint>)> {
        let mut columns = vec![self.batch.decode(j + 1)?];
        let summed = self.shares.par_iter().zip(&self.weights).map(|((server, rows), weights)| {
            let points = rows.decode(j).map_err(|_| Error::BadShare(*server))?;
            Ok((Backend::get().sum_by(weights, [&points]), points))
        });
        let mut sums = Vec::new();
        for summed in summed.collect::<Vec<Result<_>>>() {
            let (sum, points) = summed?;
            sums.push(sum);
            columns.push(points);
        }
        Ok((Backend::get().combine(self.factors, &columns), sums))
    }
}
