//! Each operation written out with dalek's plainest routines, and compared with every backend that
//! this processor can run. The fuzz target shares this file.

use curve25519_dalek::{
    RistrettoPoint, Scalar, ristretto::CompressedRistretto, traits::VartimeMultiscalarMul,
};
use parmix_simd::{Backend, Points, SecretWeights, Word};

fn encoded(points: impl IntoIterator<Item = RistrettoPoint>) -> Vec<Word> {
    points.into_iter().map(|point| point.compress().0).collect()
}

fn decoded(backend: Backend, points: &[RistrettoPoint]) -> Points {
    backend.decode(&encoded(points.iter().copied())).expect("dalek encoded them")
}

/// Both accept or both refuse, and what was accepted encodes as it did.
pub fn decode(words: &[Word]) {
    let are_points = words.iter().map(|&word| CompressedRistretto(word).decompress().is_some());
    let are_points = Vec::from_iter(are_points);
    Backend::detect().for_each(|backend| assert_eq!(backend.are_points(words), are_points));
    let valid = words.iter().all(|word| CompressedRistretto(*word).decompress().is_some());
    for backend in Backend::detect() {
        let points = backend.decode(words);
        assert_eq!(points.is_some(), valid, "{backend:?} {words:02x?}");
        if let Some(points) = points {
            let again = encode(backend, points);
            assert_eq!(again, words, "{backend:?}");
        }
    }
}

/// Roots that are false, that are right, and that belong to other words, all change nothing.
pub fn decode_with_roots(words: &[Word], false_roots: &[Word]) {
    let reversed = Vec::from_iter(words.iter().rev().copied());
    for backend in Backend::detect() {
        let mut roots = false_roots.to_vec();
        for words in [words, words, &reversed, false_roots] {
            let valid = words.iter().all(|word| CompressedRistretto(*word).decompress().is_some());
            let points = backend.decode_with_roots(words.into(), &mut roots);
            let again = points.map(|points| encode(backend, points));
            assert_eq!(again.as_deref(), valid.then_some(words), "{backend:?}");
        }
    }
}

/// The points are decoded `part` at a time.
pub fn sum(terms: &[(Scalar, RistrettoPoint)], part: usize) {
    let (weights, points): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    let expected = RistrettoPoint::vartime_multiscalar_mul(&weights, &points);
    for backend in Backend::detect() {
        let parts = Vec::from_iter(points.chunks(part).map(|points| decoded(backend, points)));
        assert_eq!(backend.sum(&weights, &parts).compress(), expected.compress(), "{backend:?}");
    }
}

/// Sums the whole weights, and the low `bytes` of the first half of them, in one call.
pub fn secret_sums(terms: &[(Scalar, RistrettoPoint)], part: usize, bytes: usize) {
    let (weights, points): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    let (half, _) = weights.split_at(weights.len() / 2);
    let low = |weight: &Scalar| {
        let mut weight = weight.to_bytes();
        weight.iter_mut().skip(bytes).for_each(|byte| *byte = 0);
        Scalar::from_bytes_mod_order(weight)
    };
    let expected = encoded([
        RistrettoPoint::vartime_multiscalar_mul(&weights, &points),
        half.iter().zip(&points).map(|(weight, point)| low(weight) * point).sum(),
    ]);
    for backend in Backend::detect() {
        let parts = Vec::from_iter(points.chunks(part).map(|points| decoded(backend, points)));
        let lists = [weights.as_slice().into(), SecretWeights { values: half, bytes }];
        let sums = backend.secret_sums(&lists, &parts);
        assert_eq!(encoded(sums.iter().copied()), expected, "{backend:?}");
    }
}

pub fn mask(terms: &[(Scalar, RistrettoPoint)], base: &RistrettoPoint) {
    let (factors, points): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    let expected = encoded(terms.iter().map(|(factor, point)| point + factor * base));
    for backend in Backend::detect() {
        let masked = backend.mask(&decoded(backend, &points), &factors, &backend.table(base));
        assert_eq!(*masked.words, expected, "{backend:?}");
        if backend != Backend::PORTABLE {
            assert_roots_are_right(backend, &masked.words, &masked.roots);
        }
    }
}

fn encode(backend: Backend, points: Points) -> Vec<Word> {
    backend.combine(&[Scalar::ONE], &[points]).words.to_vec()
}

/// Each root is the even one of the two that decoding could find, so it tells nothing that its word does
/// not. The identity has zero.
fn assert_roots_are_right(backend: Backend, words: &[Word], roots: &[Word]) {
    let mut found = vec![[0; 32]; words.len()];
    backend.decode_with_roots(words.into(), &mut found).expect("they were encoded");
    let even = |(word, root): (&Word, &Word)| {
        let mut opposite = [0xff; 32];
        (opposite[0], opposite[31]) = (0xed, 0x7f);
        let mut borrow = false;
        for (byte, root) in opposite.iter_mut().zip(root) {
            (*byte, borrow) = u8::borrowing_sub(*byte, *root, borrow);
        }
        match (*word == [0; 32], root[0] % 2) {
            (true, _) => [0; 32],
            (false, 0) => *root,
            (false, _) => opposite,
        }
    };
    assert_eq!(roots, Vec::from_iter(words.iter().zip(&found).map(even)), "{backend:?}");
}

pub fn multiples(points: &[RistrettoPoint], secrets: &[Scalar]) {
    let expected = encoded(points.iter().flat_map(|point| secrets.iter().map(move |x| x * point)));
    for backend in Backend::detect() {
        let multiples = backend.multiples(&decoded(backend, points), secrets);
        assert_eq!(*multiples.words, expected, "{backend:?}");
        if backend != Backend::PORTABLE {
            assert_roots_are_right(backend, &multiples.words, &multiples.roots);
        }
    }
}

/// `points` are cut into a column for each factor, of which there is one or more.
pub fn combine(factors: &[Scalar], points: &[RistrettoPoint]) {
    let rows = points.chunks_exact(factors.len());
    let column = |k| Vec::from_iter(rows.clone().filter_map(|row| row.get(k).copied()));
    let expected =
        encoded(rows.clone().map(|row| RistrettoPoint::vartime_multiscalar_mul(factors, row)));
    for backend in Backend::detect() {
        let columns = Vec::from_iter((0..factors.len()).map(|k| decoded(backend, &column(k))));
        let sums = backend.combine(factors, &columns);
        assert_eq!(*sums.words, expected, "{backend:?}");
        if backend != Backend::PORTABLE {
            assert_roots_are_right(backend, &sums.words, &sums.roots);
        }
        let sums = backend.combine_decoded(factors, &columns);
        assert_eq!(encode(backend, sums), expected, "{backend:?}");
    }
}
