//! The Hadamard product argument: a committed vector is the entrywise product of `m` others.

use curve25519_dalek::Scalar;
use rayon::prelude::*;

use super::{
    prover::{Prover, slices, split},
    verifier::{Commitment, Verifier},
    zero,
};
use crate::{
    Error, Result,
    scalars::{Secrets, combine, powers, secrets},
};

/// Commits to the entrywise product of `v`, which holds two or more openings, and returns its opening.
pub(super) fn prove(prover: &mut Prover, v: &[Secrets]) -> Secrets {
    let Some((first, later)) = v.split_first() else { return Secrets::default() };
    // `p₁ … pₘ₋₁`. The first partial product is `v₀` itself.
    let mut p: Vec<Secrets> = Vec::with_capacity(later.len());
    for v in later {
        let before = split(p.last().unwrap_or(first)).0;
        p.push(prover.opening(before.par_iter().zip(split(v).0).map(|(p, v)| p * v)));
    }
    prover.commit(&slices(&p));
    let (x, t) = (prover.challenge(b'x').scalar(), prover.challenge(b't').scalar());

    let x_powers = Vec::from_iter(powers(x).skip(1).take(later.len()));
    let minus_ones = rayon::iter::repeat_n(-Scalar::ONE, split(first).0.len());
    let minus_ones = secrets(minus_ones.chain([Scalar::ZERO]));
    let left = slices(later.iter().chain([&minus_ones]));
    let scaled = x_powers.iter().zip([first].into_iter().chain(&p));
    let scaled = scaled.map(|(power, p)| secrets(p.par_iter().map(|p| power * p)));
    let right = Vec::from_iter(scaled.chain([combine(&x_powers, &slices(&p))]));
    zero::prove(prover, &left, &slices(&right), &t);
    p.pop().unwrap_or_default()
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
