//! The prover of versions 3 and 4. Only tests use it, to make records of those versions.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rayon::prelude::*;

use super::{
    diagonals::{self, Node},
    without,
};
use crate::{
    PublicKey, Result,
    bulk::Rows,
    group::Element,
    scalars::{Secrets, combine, dot, powers},
    shuffle::{
        Argument, Mixed, permutation,
        prover::{Prover, slices, split},
        shape::Shape,
    },
    transcript::Transcript,
};

pub(in crate::shuffle) fn prove(
    transcript: Transcript,
    mut randomness: Transcript,
    key: &PublicKey,
    mixed: &Mixed,
) -> Result<Vec<u8>> {
    let shape @ Shape { n, .. } = Shape::of(key, mixed.order.len());
    // Proofs of one shuffle in two shapes have different challenges, so they must not share a nonce.
    if shape != Argument::BayerGroth3.shape(mixed.order.len(), key.width()) {
        randomness.message(b"w");
    }
    let (mut prover, order) = (Prover::new(transcript, randomness), mixed.padded_order(shape));
    let a = order.chunks(n).map(|block| prover.opening(block.par_iter().map(|&a| a.into())));
    let a: Vec<Secrets> = a.collect();
    prover.commit_short(&slices(&a), shape.place_bytes());

    let challenge = prover.challenge(b'e');
    let (permuted, rho) = (challenge.clone().weights_at(&order), mixed.weighted_factor(challenge));
    let b = Vec::from_iter(permuted.chunks(n).map(|b| prover.opening(b.par_iter().copied())));
    prover.commit_short(&slices(&b), size_of::<u128>());

    permutation::prove(&mut prover, a, b.clone());
    let output = key.rows(&mixed.output)?;
    output.keeping_roots(|output| multi_exponentiation(&mut prover, key, output, &b, &rho))?;
    Ok(prover.finish())
}

/// `b` holds an opening for each block of `output`.
fn multi_exponentiation(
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
