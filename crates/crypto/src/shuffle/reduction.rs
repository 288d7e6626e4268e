//! The shuffle argument, which reduces a shuffle to a product and a multi-exponentiation.

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::{
    hadamard,
    mix::Mixed,
    multi_exponentiation::{self, CiphertextEquation},
    product,
    prover::{Prover, slices},
    shape::Shape,
    verifier::Verifier,
};
use crate::{
    PublicKey, Result,
    bulk::generators,
    scalars::{STRIDE, Secrets, dot, product_of_shifted, secrets},
};

pub(super) fn prove(prover: &mut Prover, key: &PublicKey, mixed: &Mixed) -> Result<()> {
    let shape @ Shape { n, .. } = Shape::of(key, mixed.order.len());
    // The padding stays in its place, and is not re-encrypted.
    let padding = (0..=u32::MAX).take(shape.len()).skip(mixed.order.len());
    let mut order = Zeroizing::new(Vec::with_capacity(shape.len()));
    order.extend(mixed.order.iter().copied().chain(padding));

    let a = order.chunks(n).map(|block| prover.opening(block.par_iter().map(|&a| a.into())));
    let a: Vec<Secrets> = a.collect();
    prover.commit_short(&slices(&a), shape.len().ilog2() as usize / 8 + 1);

    let permuted = prover.challenge(b'e').weights_at(&order);
    let rho = Zeroizing::new(dot(permuted.iter().zip(mixed.rho.iter())));
    let b = Vec::from_iter(permuted.chunks(n).map(|b| prover.opening(b.par_iter().copied())));
    prover.commit_short(&slices(&b), size_of::<u128>());
    drop(permuted);

    prove_permutation(prover, &a, &b, n);
    let output = key.rows(&mixed.output)?;
    output.keeping_roots(|output| multi_exponentiation::prove(prover, key, output, &b, &rho))
}

/// Reads the whole proof for a batch of `rows`, and returns the one equation that needs the batches.
pub(super) fn verify(
    verifier: &mut Verifier,
    key: &PublicKey,
    rows: usize,
) -> Result<CiphertextEquation> {
    let shape @ Shape { m, n } = Shape::of(key, rows);
    let c_a = verifier.points(m)?;
    let mut e = verifier.challenge(b'e').weights(shape.len());
    let c_b = verifier.points(m)?;
    verify_permutation(verifier, &c_a, &c_b, &e, n)?;

    e.truncate(rows);
    multi_exponentiation::verify(verifier, key, &c_b, e)
}

/// Shows that the pairs `(aᵢ, bᵢ)` of these openings of `n` values are the pairs `(i, eᵢ)` in some order.
pub(super) fn prove_permutation(prover: &mut Prover, a: &[Secrets], b: &[Secrets], n: usize) {
    let (y, z) = (prover.challenge(b'y').scalar(), prover.challenge(b'z').scalar());
    let factors = |(a, b): (&Secrets, &Secrets)| {
        let shifts = rayon::iter::repeat_n(z, n).chain([Scalar::ZERO]);
        secrets((&**a, &**b, shifts).into_par_iter().map(|(a, b, z)| y * a + b - z))
    };
    let products = hadamard::prove(prover, &Vec::from_iter(a.iter().zip(b).map(factors)));
    product::prove(prover, &products);
}

pub(super) fn verify_permutation(
    verifier: &mut Verifier,
    c_a: &[RistrettoPoint],
    c_b: &[RistrettoPoint],
    e: &[Scalar],
    n: usize,
) -> Result<()> {
    let (y, z) = (verifier.challenge(b'y').scalar(), verifier.challenge(b'z').scalar());

    let c_ones = generators::sum(&vec![Scalar::ONE; n]);
    let c_z = c_ones * z;
    let c_v = |(c_a, c_b)| RistrettoPoint::vartime_multiscalar_mul([y], [c_a]) + c_b - c_z;
    let c_v = Vec::from_iter(c_a.iter().copied().zip(c_b.iter().copied()).map(c_v));
    let c_products = hadamard::verify(verifier, &c_v, &c_ones, n)?;
    product::verify(verifier, &c_products, &product_of_factors(e, &y, &z), n)
}

/// `Π (y·i + eᵢ − z)`
fn product_of_factors(e: &[Scalar], y: &Scalar, z: &Scalar) -> Scalar {
    let of_chunk = |(index, e): (usize, &[Scalar])| {
        let first = y * Scalar::from((index * STRIDE) as u64) - z;
        product_of_shifted(e, &first, y)
    };
    e.par_chunks(STRIDE).enumerate().map(of_chunk).product()
}
