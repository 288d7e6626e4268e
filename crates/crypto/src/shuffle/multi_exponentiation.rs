//! The multi-exponentiation argument: `Σ bᵢ·C'ᵢ − ρ·Y = Σ eᵢ·Cᵢ` for the committed `b`.

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};
use rayon::prelude::*;

use super::{
    diagonals::{self, Node},
    prover::{Prover, slices, split},
    verifier::Verifier,
};
use crate::{
    Error, PublicKey, Result,
    bulk::{self, Rows},
    group::{Element, G, require},
    scalars::{Secrets, combine, dot, powers},
};

/// `b` holds an opening for each block of `output`.
pub(super) fn prove(
    prover: &mut Prover,
    key: &PublicKey,
    output: Rows,
    b: &[Secrets],
    rho: &Scalar,
) -> Result<()> {
    let (m, width) = (b.len(), key.width());
    let phi = prover.nonces(b.first().map_or(0, |opening| opening.len()));
    let exponents = slices([&phi].into_iter().chain(b));
    // Diagonal `k` is hidden by an encryption of `βₖ·G` with the factor `τₖ`. Diagonal `m` has none
    // to hide, and its factor undoes the re-encryption.
    let (mut beta, mut tau) =
        (Vec::from_iter((0..2 * m).map(|_| prover.nonces(width + 1))), prover.nonces(2 * m));
    if let Some((beta, tau)) = beta.get_mut(m).zip(tau.get_mut(m)) {
        beta.fill(Scalar::ZERO);
        *tau = -rho;
    }
    let beta = slices(&beta);

    let masked = |products: &[RistrettoPoint], beta: &[Scalar], tau: &Scalar| {
        let message =
            [&Scalar::ZERO].into_iter().chain(split(beta).0).map(RistrettoPoint::mul_base);
        let columns = products.iter().zip(message).zip(key.tables());
        let columns = columns.map(|((product, message), y)| product + message + y * tau);
        Vec::from_iter(columns.map(|point| *Element::publish(point).point()))
    };
    let hidden: Vec<_> = if let Ok(exponents) = exponents.as_slice().try_into() {
        let plain = diagonals::of_two_blocks(output, exponents)?;
        // Diagonal `m` is not sent. Here it would be `−ρ·Y` alone, which is secret, so it is never made.
        let sent = without(m, plain.chunks(width + 1).zip(&beta).zip(tau.iter()));
        sent.into_par_iter().map(|((diagonal, beta), tau)| masked(diagonal, beta, tau)).collect()
    } else {
        // `E(X) = Σ Eₖ·Xᵏ` is computed at `2m` nodes. The masks go on there, so the rest is public.
        let nodes = diagonals::nodes(2 * m);
        let products = diagonals::products_at(nodes, output, &exponents)?;
        let value = |(node, products): (&Node, _)| {
            let factors = node.powers(2 * m);
            masked(products, &combine(&factors, &beta), &dot(factors.iter().zip(tau.iter())))
        };
        let values: Vec<_> =
            nodes.par_iter().zip(products.par_chunks(width + 1)).map(value).collect();
        without(m, diagonals::interpolate(nodes, &values))
    };

    prover.commit(&[&phi]);
    prover.commit(&without(m, beta.iter().copied()));
    prover.send_points(hidden.concat());

    let u_powers = Vec::from_iter(powers(prover.challenge(b'u').scalar()).take(2 * m));
    prover.respond(&combine(&u_powers, &exponents));
    prover.respond(&combine(&u_powers, &beta));
    prover.respond(&[dot(u_powers.iter().zip(tau.iter()))]);
    Ok(())
}

/// `c_b` has a commitment for each block, and `e` a weight for each row.
pub(super) fn verify(
    verifier: &mut Verifier,
    key: &PublicKey,
    c_b: &[RistrettoPoint],
    e: Vec<Scalar>,
) -> Result<CiphertextEquation> {
    let (m, n, width) = (c_b.len(), e.len().div_ceil(c_b.len()), key.width());
    let (c_phi, c_beta) = (verifier.point()?, verifier.points(2 * m - 1)?);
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
    verifier.require_opens(b, powers(u).zip([&c_phi].into_iter().chain(c_b).copied()));
    verifier.require_opens(beta, sent_powers.into_iter().zip(c_beta));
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
