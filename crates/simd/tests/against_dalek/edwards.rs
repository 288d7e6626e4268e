//! Sums of Ed25519 points, with every encoding that ZIP-215 allows.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use parmix_simd::{Backend, Word};
use proptest::{collection::vec, prelude::*};

use super::{p, scalar, word};

/// Both signs of the `y` near 0 and near `p`, which include all that are not canonical.
fn edges() -> Vec<Word> {
    let numbers = (0..19_u8).flat_map(|n| [n.into(), p() + n, p() - n]);
    let signed = |mut word: Word| {
        let positive = word;
        word[31] |= 0x80;
        [positive, word]
    };
    numbers.flat_map(|y| signed(word(&y))).collect()
}

#[test]
fn a_word_is_a_point_exactly_if_dalek_says_so_in_any_lane() {
    let valid = EIGHT_TORSION[0].compress().0;
    for (edge, lane) in edges().into_iter().flat_map(|edge| (0..18).map(move |it| (edge, it))) {
        let expected = CompressedEdwardsY(edge).decompress().map(|point| point.is_small_order());
        let mut words = vec![valid; lane];
        words.push(edge);
        for backend in Backend::detect() {
            let found = backend.edwards_sum_vanishes(&[Scalar::ONE; 18], &words);
            assert_eq!(found, expected, "{backend:?} on {edge:?}");
        }
    }
}

proptest! {
    #[test]
    fn a_sum_vanishes_exactly_if_it_has_small_order(
        terms in vec((scalar(32), prop_oneof![any::<Word>(), prop::sample::select(edges())]), 0..90),
        torsion in 0..8_usize,
    ) {
        let point = |word: &Word| CompressedEdwardsY(*word).decompress();
        let (mut weights, mut words): (Vec<_>, Vec<_>) =
            terms.into_iter().filter(|(_, word)| point(word).is_some()).unzip();
        let points = Vec::from_iter(words.iter().filter_map(point));
        let sum = EdwardsPoint::vartime_multiscalar_mul(&weights, points);
        weights.push(Scalar::ONE);
        for (error, vanishes) in [(Scalar::ZERO, true), (Scalar::ONE, false)] {
            words.push((EIGHT_TORSION[torsion] + EdwardsPoint::mul_base(&error) - sum).compress().0);
            for backend in Backend::detect() {
                prop_assert_eq!(backend.edwards_sum_vanishes(&weights, &words), Some(vanishes));
            }
            words.pop();
        }
    }
}

proptest! {
    #[test]
    fn base_multiples_agree(factors in vec(super::factor(), 0..40)) {
        let expected = Vec::from_iter(factors.iter().map(|it| EdwardsPoint::mul_base(it).compress().0));
        for backend in Backend::detect() {
            prop_assert_eq!(&backend.edwards_base_multiples(&factors), &expected, "{:?}", backend);
        }
    }
}
