//! The Hadamard product argument: a committed vector is the entrywise product of `m` others.

use curve25519_dalek::Scalar;
use parmix_simd::Backend;
use rayon::prelude::*;

use super::{
    prover::{InLanes, Prover, slices, split},
    verifier::{Commitment, Verifier},
    zero,
};
use crate::{
    Error, Result,
    scalars::{Secrets, powers},
};

/// Commits to the entrywise product of `v`, which holds two or more openings, and returns its opening.
/// `ones` has no blinding.
pub(super) fn prove(prover: &mut Prover, v: &[InLanes], ones: &InLanes) -> Secrets {
    let Some((first, later)) = v.split_first() else { return Secrets::default() };
    // `p₁ … pₘ₋₁`. The first partial product is `v₀` itself.
    let mut p: Vec<InLanes> = Vec::with_capacity(later.len());
    for v in later {
        let values = Backend::get().scalar_products(&p.last().unwrap_or(first).values, &v.values);
        p.push(InLanes::new(values, split(&prover.nonces(1)).1));
    }
    let mut openings: Vec<_> = p.par_iter().map(InLanes::opening).collect();
    prover.commit(&slices(&openings));
    let product = openings.pop().unwrap_or_default();
    drop(openings);
    let (x, t) = (prover.challenge(b'x').scalar(), prover.challenge(b't').scalar());

    let x_powers = Vec::from_iter(powers(x).skip(1).take(later.len()));
    let minus_ones = InLanes::combine(&[-Scalar::ONE], &[ones]);
    let left = Vec::from_iter(later.iter().chain([&minus_ones]));
    let scaled = x_powers.par_iter().zip(rayon::iter::once(first).chain(&p));
    let mut right: Vec<_> = scaled.map(|(power, p)| InLanes::combine(&[*power], &[p])).collect();
    right.push(InLanes::combine(&x_powers, &Vec::from_iter(&p)));
    drop(p);
    zero::prove(prover, &left, &right, &t);
    product
}

/// Returns the commitment to the entrywise product of the vectors of `c_v`, which have `n` entries.
/// `c_ones` commits to `n` ones, with no blinding.
pub(super) fn verify(
    verifier: &mut Verifier,
    c_v: &[Commitment],
    c_ones: &Commitment,
    n: usize,
) -> Result<Commitment> {
    let (first, later) = c_v.split_first().ok_or(Error::Length)?;
    let c_p = verifier.commitments(later.len())?;
    let (x, t) = (verifier.challenge(b'x').scalar(), verifier.challenge(b't').scalar());

    let x_powers = Vec::from_iter(powers(x).skip(1).take(later.len()));
    let left = [later, &[Commitment::sum([(-Scalar::ONE, c_ones)])]].concat();
    let scaled = x_powers.iter().zip([first].into_iter().chain(&c_p));
    let scaled = scaled.map(|(power, c)| Commitment::sum([(*power, c)]));
    let combined = Commitment::sum(x_powers.iter().copied().zip(&c_p));
    zero::verify(verifier, &left, &Vec::from_iter(scaled.chain([combined])), &t, n)?;
    c_p.last().cloned().ok_or(Error::Length)
}
