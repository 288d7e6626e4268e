//! What a shuffle's proof hides. A prover that forgets or reuses a mask still passes every verifier.

use std::collections::BTreeSet;

use parmix_crypto::{
    Step,
    shuffle::{self, Shuffled, Slot},
};

use crate::{
    model::{
        keygen::{World, secret},
        shuffle::{Challenges, Proof, Statement},
        shuffler::*,
        *,
    },
    shuffle::{SLOT, THREE_BLOCKS},
};

/// Every random scalar behind one shuffle, found from the proof and the true permutation. Some show
/// only as multiples of `G` and some of `H`; the others are given as both.
fn masks(world: &World, slot: Slot, rows: usize) -> Vec<Point> {
    let (key, input) = (world.key().clone(), world.batch(rows));
    let Shuffled { output, proof } = shuffle::shuffle(&slot, &key, &secret(1), &input).unwrap();
    let (before, after, width) = (world.decrypt(&input), world.decrypt(&output), key.width());
    let statement = Statement { slot, key, input, output };
    let (proof, (m, n)) = (Proof::read(&statement, &proof), statement.shape());
    let source = |row| before.chunks(32 * width).position(|other| other == row).unwrap();
    let order = Vec::from_iter(after.chunks(32 * width).map(source).chain(rows..m * n));
    let c @ Challenges { x, t, u: [u1, u2, _], .. } = statement.challenges(&proof);

    // The witness. The blindings in these openings are made up, and are not used.
    let a = blocks(&Vec::from_iter(order.iter().map(|a| Scalar::from(*a as u64))), n, "");
    let b = blocks(&Vec::from_iter(order.iter().map(|a| c.e[*a])), n, "");
    let v = factors(&a, &b, &c);
    let p = partial_products(&v);
    let products = running_products(&p[m - 1]);

    // A nonce is a response less the part that the witness gives.
    let zeros = vec![Scalar::ZERO; n + 1];
    let nonce = |response: &[Scalar], u, polynomial: &[Vec<Scalar>]| {
        Vec::from_iter(response.iter().zip(evaluate(u, polynomial)).map(|(all, known)| all - known))
    };
    let [mut f, mut g] = zero_polynomials(&v, &p, x);
    (f[0], g[0]) = (nonce(&proof.f, u1, &f), nonce(&proof.g, u1, &g));
    let mu = Vec::from_iter(proof.sigma.iter().zip(&order).map(|(sigma, a)| sigma - c.e[*a]));
    let d = nonce(&proof.v, u2, &[zeros.clone(), p[m - 1].clone()]);
    let delta = nonce(&[&[u2], &proof.p[..n]].concat(), u2, &[zeros, products.clone()]);
    let mut h = blocks(&star_product(&f, &g, t), 1, "");
    h.remove(m + 1);
    let cross = blocks(&cross_terms(&p[m - 1], &products, &d, &delta).concat(), n, "");

    let generators = statement.generators();
    let vectors = [
        &a[..],
        &blocks(&mu, n, ""),
        &p[1..],
        &f[..1],
        &g[..1],
        &h,
        std::slice::from_ref(&d),
        &cross,
    ];
    let commitments = [&proof.c_a[..], &proof.c_mu, &proof.c_p, &proof.zero, &proof.product];
    let blinding = |(mut opening, commitment): (Vec<Scalar>, Point)| {
        *opening.last_mut().unwrap() = Scalar::ZERO;
        commitment - generators.commit(&opening)
    };
    let mut masks =
        Vec::from_iter(vectors.concat().into_iter().zip(commitments.concat()).map(blinding));
    let nonces = [&f[0][..n], &g[0][..n], &d[..n], &delta[1..n], &mu];
    masks.extend(nonces.concat().iter().flat_map(|k| [G * k, generators.h * k]));

    let [inputs, outputs] = [&statement.input, &statement.output].map(|batch| decode(batch));
    masks.extend((0..rows).map(|i| outputs[i * (width + 1)] - inputs[order[i] * (width + 1)]));
    masks.push(proof.sums[0] - fold(&statement.output, &mu[..rows])[0]);
    masks
}

#[test]
fn every_secret_of_a_shuffle_has_a_mask_of_its_own() {
    let world = World::small();
    let mut seen = BTreeSet::from([Point::default().compress().0]);
    for n in [1, 2, 3, 8, THREE_BLOCKS] {
        for slot in [SLOT, Slot { step: Step(6), ..SLOT }] {
            for (index, mask) in masks(&world, slot, n).iter().enumerate() {
                assert!(seen.insert(mask.compress().0), "mask {index} of {n} rows is zero or used");
            }
        }
    }
}
