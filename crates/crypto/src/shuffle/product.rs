//! The single value product argument: the entries of a committed vector have a given product.

use curve25519_dalek::Scalar;
use rayon::prelude::*;

use super::{
    prover::{Prover, split},
    verifier::{Commitment, Opening, Verifier},
};
use crate::{
    Result,
    group::require,
    scalars::{STRIDE, combine, running_products, secrets},
};

pub(super) fn prove(prover: &mut Prover, opening: &[Scalar]) {
    let v = split(opening).0;
    // Both start at index −1.
    let (p, mut delta) = (running_products(v), prover.nonces(v.len() + 1));
    if let [first, .., last] = delta.as_mut_slice() {
        (*first, *last) = (Scalar::ZERO, Scalar::ZERO);
    }
    let d_opening = prover.nonces(v.len() + 1);
    let d = split(&d_opening).0;

    // A zip ends with its shortest part, so the longer `p` and `delta` give the entry before.
    let small = prover.opening((&*delta, d).into_par_iter().map(|(before, d)| -(before * d)));
    let big = (delta.par_iter().skip(1), &*delta, v, &*p, d)
        .into_par_iter()
        .map(|(delta, delta_before, v, p_before, d)| delta - v * delta_before - p_before * d);
    let big = prover.opening(big);
    prover.commit(&[&d_opening, &small, &big]);

    let u = prover.challenge(b'u').scalar();
    prover.respond(&combine(&[u, Scalar::ONE], &[opening, &d_opening]));
    prover
        .respond(&secrets((&*p, &*delta).into_par_iter().skip(1).map(|(p, delta)| u * p + delta)));
    prover.respond(&[u * split(&big).1 + split(&small).1]);
}

pub(super) fn verify(
    verifier: &mut Verifier,
    c_v: &Commitment,
    product: &Scalar,
    n: usize,
) -> Result<()> {
    let (c_d, c_small, c_big) =
        (verifier.commitment()?, verifier.commitment()?, verifier.commitment()?);
    let u = verifier.challenge(b'u').scalar();
    let (v, Opening { values: p, blinding }) = (verifier.opening(n)?, verifier.opening(n)?);

    let before = rayon::iter::once(&u).chain(&p);
    let links = (&p, before, &v.values).into_par_iter().with_min_len(STRIDE);
    let links =
        Opening { values: links.map(|(p, before, v)| u * p - before * v).collect(), blinding };
    // (P1), (P2) and (P3)
    verifier.require_opens(v, [(u, c_v), (Scalar::ONE, &c_d)]);
    verifier.require_opens(links, [(u, &c_big), (Scalar::ONE, &c_small)]);
    require(p.last() == Some(&(u * product)))
}
