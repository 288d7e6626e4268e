//! The self-test that a backend passes before a process uses it.

use curve25519_dalek::{
    RistrettoPoint, Scalar,
    constants::{ED25519_BASEPOINT_POINT, RISTRETTO_BASEPOINT_POINT},
};

use crate::{Backend, ScalarVector, SecretWeights, Word, taint};

/// Enough points to fill every lane, and to leave a vector partly empty.
const COUNT: usize = 11;

/// The [`fingerprint`] of the [`answers`] that dalek gives.
const EXPECTED: Word = [
    0x4a, 0xad, 0x69, 0xcf, 0xb2, 0x93, 0x8d, 0x79, 0xcf, 0x3b, 0x9b, 0xc2, 0xd9, 0x8c, 0x17, 0xa4,
    0xa3, 0xf6, 0x9f, 0xaf, 0xa0, 0x01, 0x97, 0x48, 0xb6, 0x06, 0xed, 0x52, 0x7e, 0x75, 0xfe, 0x85,
];

pub fn hold(backend: Backend) -> bool {
    answers(backend).is_some_and(|answers| fingerprint(&answers) == EXPECTED)
        && edwards_sums_hold(backend)
        // Only a prover has scalars in lanes, and no browser proves.
        && (cfg!(target_family = "wasm") || scalars_hold(backend))
}

fn scalars() -> Vec<Scalar> {
    std::iter::successors(Some(Scalar::from(3_u8).invert()), |s| Some(s * s)).take(COUNT).collect()
}

/// `Σ s·(s − s²)`, in lanes and by dalek.
fn scalars_hold(backend: Backend) -> bool {
    let scalars = scalars();
    let lanes = ScalarVector::from(scalars.as_slice());
    let squares = backend.scalar_products(&lanes, &lanes);
    let differences = backend.combine_scalars(&[Scalar::ONE, -Scalar::ONE], &[&lanes, &squares]);
    backend.dot_scalars(&[(&lanes, &differences)]) == scalars.iter().map(|s| s * (s - s * s)).sum()
}

/// `Σₖ k·B` over `k = 1..=COUNT`, with weights that do or do not cancel it.
fn edwards_sums_hold(backend: Backend) -> bool {
    let multiples = std::iter::successors(Some(ED25519_BASEPOINT_POINT), |it| {
        Some(it + ED25519_BASEPOINT_POINT)
    });
    let words = Vec::from_iter(multiples.take(COUNT).map(|point| point.compress().0));
    let vanishes = |first: usize| {
        let mut weights = vec![-Scalar::from(first as u64)];
        weights.resize(COUNT, Scalar::ONE);
        backend.edwards_sum_vanishes(&weights, &words)
    };
    let rest = (2..=COUNT).sum();
    (vanishes(rest), vanishes(rest + 1)) == (Some(true), Some(false))
}

/// Runs every operation on points with fixed input.
fn answers(backend: Backend) -> Option<Vec<Word>> {
    let scalars = scalars();
    let encode = |point: &RistrettoPoint| point.compress().0;

    let table = backend.table(&RISTRETTO_BASEPOINT_POINT);
    let mut words =
        backend.mask(&backend.decode(&[[0; 32]; COUNT])?, &scalars, &table).words.to_vec();
    let points = backend.decode(&words)?;
    let weights = [32, 5].map(|bytes| SecretWeights { values: &scalars, bytes });
    words.extend(backend.secret_sums(&weights, [&points]).iter().map(encode));
    words.push(encode(&backend.sum(scalars.get(1..)?, [&points])));
    words.extend(backend.multiples(&points, scalars.get(2..3)?).words.iter());
    // `2P − P` is `P` again.
    let twice = [backend.decode(words.get(..COUNT)?)?, points];
    let points = backend.combine_decoded(&[Scalar::from(2_u8), -Scalar::ONE], &twice);
    let negated = backend.combine_decoded(&[-Scalar::ONE], &[points]);
    words.extend(backend.combine(&[Scalar::from(35_u8)], &[negated]).words.iter());

    taint::declassify(words.as_mut_slice());

    let no_point = Scalar::from(8_u8).to_bytes();
    backend.decode([&no_point]).is_none().then_some(words)
}

/// The exclusive or of the words. Each step rotates the bytes, so that answers in the wrong order are noticed.
fn fingerprint(words: &[Word]) -> Word {
    words.iter().fold([0; 32], |mut sum, word| {
        sum.rotate_left(1);
        sum.iter_mut().zip(word).for_each(|(sum, byte)| *sum ^= byte);
        sum
    })
}

#[test]
fn every_backend_gives_the_known_answers() {
    for backend in Backend::detect() {
        assert_eq!(fingerprint(&answers(backend).unwrap()), EXPECTED, "{backend:?}");
        assert!(edwards_sums_hold(backend) && scalars_hold(backend), "{backend:?}");
    }
}
