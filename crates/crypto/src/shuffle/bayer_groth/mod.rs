#![doc = include_str!("notes.md")]

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};

use super::{
    permutation,
    shape::Shape,
    verifier::{Commitment, Verifier},
};
use crate::{
    Error, PublicKey, Result,
    bulk::{self, Rows},
    group::{G, require},
    scalars::powers,
};

/// Checks all of a proof for `rows` that needs no point of the batches.
pub(super) fn verify(
    mut verifier: Verifier,
    key: &PublicKey,
    rows: usize,
) -> Result<CiphertextEquation> {
    let shape = Shape::of(key, rows);
    let c_a = verifier.commitments(shape.m)?;
    let mut e = verifier.challenge(b'e').weights(shape.len());
    let c_b = verifier.commitments(shape.m)?;
    permutation::verify(&mut verifier, &c_a, &c_b, &e)?;

    e.truncate(rows);
    let equation = multi_exponentiation(&mut verifier, key, &c_b, e)?;
    verifier.finish().map(|()| equation)
}

/// `c_b` has a commitment for each block, and `e` a weight for each row.
fn multi_exponentiation(
    verifier: &mut Verifier,
    key: &PublicKey,
    c_b: &[Commitment],
    e: Vec<Scalar>,
) -> Result<CiphertextEquation> {
    let (m, n, width) = (c_b.len(), e.len().div_ceil(c_b.len()), key.width());
    let (c_phi, c_beta) = (verifier.commitment()?, verifier.commitments(2 * m - 1)?);
    let diagonals = verifier.points((2 * m - 1) * (width + 1))?;
    let u = verifier.challenge(b'u').scalar();
    let (b, beta, tau) = (verifier.opening(n)?, verifier.opening(width)?, verifier.scalar()?);

    let u_powers = Vec::from_iter(powers(u).take(2 * m));
    let sent_powers = without(m, u_powers.iter().copied());
    let constant = |(j, (y, beta)): (usize, (&RistrettoPoint, &Scalar))| {
        let column = diagonals.iter().skip(j).step_by(width + 1);
        let factors = sent_powers.iter().copied().chain([-tau, -beta]);
        RistrettoPoint::vartime_multiscalar_mul(factors, column.chain([y, G.point()]))
    };
    let columns = key.bases().zip([&Scalar::ZERO].into_iter().chain(&beta.values));
    let constants = columns.enumerate().map(constant).collect();

    let block_factors = Vec::from_iter(u_powers.iter().take(m).rev().copied());
    let output_weights = b.values.clone();

    // (M1) and (M2)
    verifier.require_opens(b, powers(u).zip([&c_phi].into_iter().chain(c_b)));
    verifier.require_opens(beta, sent_powers.into_iter().zip(&c_beta));
    let input_factor = *u_powers.get(m).ok_or(Error::Length)?;
    Ok(CiphertextEquation {
        block_factors,
        output_weights,
        input_factor,
        input_weights: e,
        constants,
    })
}

/// (M3): in each column, `Σₖ block_factors[k]·Σⱼ output_weights[j]·C'ₖⱼ = input_factor·Σ input_weights[i]·Cᵢ + constant`,
/// where `C'ₖⱼ` is row `j` of the output's block `k`.
pub(super) struct CiphertextEquation {
    block_factors: Vec<Scalar>,
    output_weights: Vec<Scalar>,
    input_factor: Scalar,
    /// These are short, which halves the cost of their sum.
    input_weights: Vec<Scalar>,
    constants: Vec<RistrettoPoint>,
}

impl CiphertextEquation {
    pub fn check(&self, input: Rows, output: Rows) -> Result<()> {
        let (inputs, outputs) = rayon::join(
            || bulk::column_sums(input, &self.input_weights),
            || bulk::block_sums(output, &self.block_factors, &self.output_weights),
        );
        let right =
            inputs?.into_iter().zip(&self.constants).map(|(sum, k)| sum * self.input_factor + k);
        require(outputs?.into_iter().eq(right))
    }
}

/// All items but number `skipped`.
fn without<T>(skipped: usize, items: impl IntoIterator<Item = T>) -> Vec<T> {
    items.into_iter().enumerate().filter(|(k, _)| *k != skipped).map(|(_, item)| item).collect()
}
