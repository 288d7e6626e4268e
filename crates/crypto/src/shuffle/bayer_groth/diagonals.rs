//! The diagonals of the multi-exponentiation argument, by the Toom–Cook method.
//!
//! They are the coefficients of `⟨b(X), C'(X)⟩`, where `b(X)` has the `m + 1` vectors of exponents as
//! its coefficients and `C'(X)` has the blocks of the output, the last first. Multiplying that out
//! takes `m·(m + 1)` sums of `n` terms. Evaluating it at `2m` nodes and interpolating takes `2m`.

use std::ops::Range;

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};
use parmix_simd::{Backend, Points, SecretWeights};
use rayon::prelude::*;

use crate::{
    Error, Result,
    bulk::{
        Rows,
        secret::{self, Sums},
    },
    group::WORD,
    scalars::{combine, powers},
    shuffle::{prover::split, shape::OLD_MOST_BLOCKS as MOST_BLOCKS},
};

/// The bytes of a permuted challenge.
const SHORT: usize = size_of::<u128>();

/// The fraction `X = p/q`. Values there are scaled by a power of `q`, which keeps the factors of the
/// points small integers, and allows `q = 0`.
#[derive(Clone, Copy)]
pub(super) struct Node {
    p: i8,
    q: u8,
}

/// Distinct nodes, the cheapest to evaluate at first: zero, infinity, and then pairs of `X` and `−X`.
const NODES: [Node; 2 * MOST_BLOCKS] = {
    const fn at(p: i8, q: u8) -> Node {
        Node { p, q }
    }
    [
        at(0, 1),
        at(1, 0),
        at(1, 1),
        at(-1, 1),
        at(2, 1),
        at(-2, 1),
        at(1, 2),
        at(-1, 2),
        at(4, 1),
        at(-4, 1),
        at(1, 4),
        at(-1, 4),
        at(8, 1),
        at(-8, 1),
        at(1, 8),
        at(-1, 8),
    ]
};

pub(super) fn nodes(count: usize) -> &'static [Node] {
    NODES.split_at(count).0
}

impl Node {
    fn scalars(self) -> (Scalar, Scalar) {
        let size = Scalar::from(self.p.unsigned_abs());
        (if self.p < 0 { -size } else { size }, Scalar::from(self.q))
    }

    /// The factors that evaluate a polynomial of `count` coefficients here, the lowest first.
    pub fn powers(self, count: usize) -> Vec<Scalar> {
        let (p, q) = self.scalars();
        let falling = Vec::from_iter(powers(q).take(count)).into_iter().rev();
        powers(p).zip(falling).map(|(p, q)| p * q).collect()
    }
}

/// `⟨b(X), C'(X)⟩` for each of `nodes`, and within that for each column. It runs in constant time.
///
/// `exponents` are the `m + 1` coefficients of `b(X)`, as openings. The last holds values below 2¹²⁸.
pub(super) fn products_at(nodes: &[Node], output: Rows, exponents: &[&[Scalar]]) -> Result<Sums> {
    let backend = Backend::get();
    let m = exponents.len() - 1;
    let exponents = Vec::from_iter(exponents.iter().map(|opening| split(opening).0));
    let n = exponents.first().map_or(0, |values| values.len());
    let b_at: Vec<_> =
        nodes.par_iter().map(|node| combine(&node.powers(m + 1), &exponents)).collect();
    let pair_factors = Vec::from_iter(nodes.iter().skip(2).step_by(2).map(|node| node.powers(m)));

    sum_over_chunks(output, (m, n), nodes.len(), |blocks, part| {
        let sum_at = |node: usize, points: &Points, bytes| {
            let values = b_at.get(node).and_then(|b| b.get(part.clone())).unwrap_or_default();
            backend.secret_sums(&[SecretWeights { values, bytes }], [points]).iter().sum()
        };
        let (lowest, highest) = blocks.first().zip(blocks.last()).ok_or(Error::Length)?;
        let mut sums = secret::no_sums(nodes.len());
        // A batch of one chunk has few columns for many threads, so each pair of nodes is a task.
        sums.as_chunks_mut().0.par_iter_mut().enumerate().for_each(|(pair, sums)| {
            *sums = match pair.checked_sub(1).and_then(|pair| pair_factors.get(pair)) {
                // At zero and at infinity a polynomial is its lowest and its highest coefficient.
                None => [sum_at(0, lowest, WORD), sum_at(1, highest, SHORT)],
                Some(factors) => {
                    let [plus, minus] = backend.combine_both_signs(factors, blocks);
                    [sum_at(2 * pair, &plus, WORD), sum_at(2 * pair + 1, &minus, WORD)]
                }
            };
        });
        Ok(sums)
    })
}

/// The four diagonals of two blocks, and within each the columns. It runs in constant time.
///
/// They are multiplied out, since that keeps the short exponents short, and diagonal 2 is not sent. It is left as the
/// identity.
pub(super) fn of_two_blocks(output: Rows, [phi, b_0, b_1]: [&[Scalar]; 3]) -> Result<Sums> {
    sum_over_chunks(output, (2, split(phi).0.len()), 4, |blocks, part| {
        let sums_of = |block, b: &[Scalar]| {
            let weights = [(phi, WORD), (b, SHORT)].map(|(values, bytes)| SecretWeights {
                values: values.get(part.clone()).unwrap_or_default(),
                bytes,
            });
            Backend::get().secret_sums(&weights, [block])
        };
        let [second, first] = blocks else { return Err(Error::Length) };
        match (sums_of(second, b_0).as_slice(), sums_of(first, b_1).as_slice()) {
            ([d_0, part_of_d_1], [rest_of_d_1, d_3]) => {
                Ok(vec![*d_0, part_of_d_1 + rest_of_d_1, RistrettoPoint::default(), *d_3].into())
            }
            _ => Err(Error::Length),
        }
    })
}

/// Adds up the `count` sums that `sums_of` gives for each chunk of each column. It gets that chunk of the `m` blocks
/// of `n` rows, the last first, and the chunk's rows within a block.
fn sum_over_chunks(
    output: Rows,
    (m, n): (usize, usize),
    count: usize,
    sums_of: impl Fn(&[Points], Range<usize>) -> Result<Sums> + Sync,
) -> Result<Sums> {
    let (chunks, columns) = (n.div_ceil(secret::CHUNK), output.columns());
    let tasks = (0..chunks * columns).into_par_iter().map(|task| {
        let (chunk, column) = (task / columns, task % columns);
        let (start, end) = (n * chunk / chunks, n * (chunk + 1) / chunks);
        let decode = |block| output.decode_padded(column, block * n + start..block * n + end);
        let blocks = (0..m).rev().map(decode).collect::<Result<Vec<Points>>>()?;
        let mut sums = secret::no_sums(count * columns);
        let places = sums.iter_mut().skip(column).step_by(columns);
        places.zip(sums_of(&blocks, start..end)?.iter()).for_each(|(place, sum)| *place = *sum);
        Ok(sums)
    });
    tasks.try_reduce(|| secret::no_sums(count * columns), |a, b| Ok(secret::add_sums(a, b)))
}

/// The coefficients of the polynomial of ciphertexts that has the public `values` at `nodes`.
pub(super) fn interpolate(
    nodes: &[Node],
    values: &[Vec<RistrettoPoint>],
) -> Vec<Vec<RistrettoPoint>> {
    let basis = Vec::from_iter((0..nodes.len()).map(|own| lagrange_polynomial(nodes, own)));
    let columns = values.first().map_or(0, Vec::len);
    let coefficient = |k: usize| {
        let factors = Vec::from_iter(basis.iter().filter_map(|polynomial| polynomial.get(k)));
        let column = |j: usize| Vec::from_iter(values.iter().filter_map(|value| value.get(j)));
        let sum = |j| RistrettoPoint::vartime_multiscalar_mul(factors.iter().copied(), column(j));
        (0..columns).map(sum).collect()
    };
    (0..nodes.len()).into_par_iter().map(coefficient).collect()
}

/// The polynomial that is 1 at node number `own` and 0 at the others, the lowest coefficient first.
fn lagrange_polynomial(nodes: &[Node], own: usize) -> Vec<Scalar> {
    let (own_p, own_q) = nodes.get(own).map(|node| node.scalars()).unwrap_or_default();
    let (mut polynomial, mut at_own) = (vec![Scalar::ONE], Scalar::ONE);
    for (_, other) in nodes.iter().enumerate().filter(|(number, _)| *number != own) {
        // Multiply by `q·X − p`.
        let (p, q) = other.scalars();
        let raised = [&Scalar::ZERO].into_iter().chain(&polynomial);
        let kept = polynomial.iter().chain([&Scalar::ZERO]);
        polynomial = raised.zip(kept).map(|(raised, kept)| q * raised - p * kept).collect();
        at_own *= q * own_p - p * own_q;
    }
    let scale = at_own.invert();
    polynomial.iter().map(|coefficient| coefficient * scale).collect()
}
