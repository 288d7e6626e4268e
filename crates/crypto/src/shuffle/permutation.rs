//! The permutation argument: committed pairs `(aᵢ, bᵢ)` are the pairs `(i, eᵢ)` in some order.

use curve25519_dalek::Scalar;
use rayon::prelude::*;

use super::{
    hadamard, product,
    prover::{InLanes, Prover, split},
    verifier::{Commitment, Verifier},
};
use crate::{
    Result,
    scalars::{STRIDE, Secrets, product_of_shifted},
};

/// `a` and `b` hold an opening for each block.
pub(super) fn prove(prover: &mut Prover, a: Vec<Secrets>, b: Vec<Secrets>) {
    let (y, z) = (prover.challenge(b'y').scalar(), prover.challenge(b'z').scalar());
    let n = a.first().map_or(0, |opening| split(opening).0.len());
    let ones = InLanes::new(vec![Scalar::ONE; n].as_slice().into(), &Scalar::ZERO);
    let factors = |(a, b): (Secrets, Secrets)| {
        InLanes::combine(&[y, Scalar::ONE, -z], &[&InLanes::of(&a), &InLanes::of(&b), &ones])
    };
    let v: Vec<_> = (a, b).into_par_iter().map(factors).collect();
    let products = hadamard::prove(prover, &v, &ones);
    product::prove(prover, &products);
}

/// `e` has a number for each row of each block.
pub(super) fn verify(
    verifier: &mut Verifier,
    c_a: &[Commitment],
    c_b: &[Commitment],
    e: &[Scalar],
) -> Result<()> {
    let (y, z) = (verifier.challenge(b'y').scalar(), verifier.challenge(b'z').scalar());
    let n = e.len() / c_a.len();
    let c_ones = verifier.known(vec![Scalar::ONE; n]);
    let c_v = |(c_a, c_b)| Commitment::sum([(y, c_a), (Scalar::ONE, c_b), (-z, &c_ones)]);
    let c_v = Vec::from_iter(c_a.iter().zip(c_b).map(c_v));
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
