//! Every operation gives what dalek gives, on random and on awkward input.

mod compare;
mod edwards;

use curve25519_dalek::{RistrettoPoint, Scalar, constants::RISTRETTO_BASEPOINT_POINT as G};
use num_bigint::BigUint;
use parmix_simd::{Backend, Word};
use proptest::{array, collection::vec, prelude::*, sample::select};

/// Half of them come from a few, so that equal and opposite points meet.
fn point() -> impl Strategy<Value = RistrettoPoint> {
    prop_oneof![
        select(vec![RistrettoPoint::default(), G, -G, G + G, -G - G]),
        any::<[u8; 64]>().prop_map(|bytes| RistrettoPoint::from_uniform_bytes(&bytes)),
    ]
}

/// Scalars of at most `bytes` bytes, often with the bytes at which a digit carries.
fn scalar(bytes: usize) -> impl Strategy<Value = Scalar> {
    let edge = || select(vec![0, 1, 0x7f, 0x80, 0x81, 0xff]);
    prop_oneof![any::<Word>(), array::uniform(edge()), edge().prop_map(|byte| [byte; 32])].prop_map(
        move |mut word| {
            word.iter_mut().skip(bytes).for_each(|byte| *byte = 0);
            Scalar::from_bytes_mod_order(word)
        },
    )
}

fn factor() -> impl Strategy<Value = Scalar> {
    let half = Scalar::ONE.div_by_2();
    let edges = vec![Scalar::ZERO, Scalar::ONE, -Scalar::ONE, half, -half];
    prop_oneof![select(edges), scalar(2), scalar(2).prop_map(|s| -s), scalar(32)]
}

fn terms() -> impl Strategy<Value = Vec<(Scalar, RistrettoPoint)>> {
    let of = |bytes| vec((scalar(bytes), point()), 0..70);
    prop_oneof![of(1), of(8), of(9), of(16), of(24), of(32), vec((factor(), point()), 0..70)]
}

fn word(number: &BigUint) -> Word {
    let mut bytes = number.to_bytes_le().into_iter();
    std::array::from_fn(|_| bytes.next().unwrap_or(0))
}

fn p() -> BigUint {
    (BigUint::from(1_u8) << 255) - 19_u8
}

fn multiples(count: usize) -> Vec<RistrettoPoint> {
    std::iter::successors(Some(G), |point| Some(point + G)).take(count).collect()
}

#[test]
fn numbers_at_the_edges_of_the_field_are_judged_alike() {
    let i = BigUint::from(2_u8).modpow(&(p() >> 2), &p());
    let powers = (0..=256).map(|bit| BigUint::from(1_u8) << bit);
    for edge in powers.chain([p(), p() * 2_u8, p() - &i, i]) {
        for step in 0..40_u8 {
            // Modulo 2²⁵⁶, which `word` takes, this is `edge + step − 20`.
            compare::decode(&[word(&(&edge + step + (BigUint::from(1_u8) << 256) - 20_u8))]);
        }
    }
}

#[test]
fn one_bad_word_is_noticed_at_every_place_of_every_length() {
    let good = Vec::from_iter(multiples(73).iter().map(|point| point.compress().0));
    // Not canonical, negative, and `y = 0`; then no square, and negative `t`.
    let bad = [p(), 1_u8.into(), p() - 1_u8, 8_u8.into(), 2_u8.into()].map(|number| word(&number));
    for len in 0..=good.len() {
        compare::decode(&good[..len]);
        for (place, bad) in (0..len).flat_map(|place| bad.map(|bad| (place, bad))) {
            let mut words = good[..len].to_vec();
            words[place] = bad;
            for backend in Backend::detect() {
                assert!(
                    backend.decode(&words).is_none(),
                    "{backend:?}: {bad:02x?} at {place} of {len}"
                );
            }
        }
    }
}

/// `−s` and `s` with its top bit set have the same root as `s`, and must still be refused.
#[test]
fn a_right_root_does_not_excuse_a_bad_encoding() {
    let good = Vec::from_iter(multiples(16).iter().map(|point| point.compress().0));
    let s = BigUint::from_bytes_le(&good[5]);
    for backend in Backend::detect() {
        for bad in [p() - &s, (BigUint::from(1_u8) << 255) + &s] {
            let (mut roots, mut words) = ([[0; 32]; 16], good.clone());
            assert!(backend.decode_with_roots(words[..].into(), &mut roots).is_some());
            words[5] = word(&bad);
            assert!(
                backend.decode_with_roots(words[..].into(), &mut roots).is_none(),
                "{backend:?}"
            );
        }
    }
}

#[test]
fn a_long_sum_fills_every_bucket() {
    let mut weight = Scalar::from(3_u8);
    let terms = multiples(24_000).into_iter().map(|point| {
        weight *= weight;
        (weight, point)
    });
    let terms = Vec::from_iter(terms);
    // The length of a sum decides the length of its digits.
    for len in [100, 300, 1000, 5000, terms.len()] {
        compare::sum(&terms[..len], 256);
        let short =
            |weight: &Scalar| u128::from_le_bytes(*weight.as_bytes().first_chunk().unwrap());
        let short = terms[1..len].iter().map(|(weight, point)| (short(weight).into(), *point));
        compare::sum(&Vec::from_iter(short), 255);
    }
    compare::secret_sums(&terms[..1000], 256, 16);
    compare::secret_sums(&terms[..1000], 251, 1);
}

/// The longest weight and the number of terms decide the digits, and how the last passes are cut into slices.
#[test]
fn sums_agree_for_weights_of_every_length_even_if_they_are_lopsided() {
    let points = multiples(1100);
    for bits in 1..=252_usize {
        let ones = (BigUint::from(1_u8) << bits) - 1_u8;
        let cut = |it: Scalar| BigUint::from_bytes_le(it.as_bytes()) & &ones;
        let scalar = |number: &BigUint| Scalar::from_bytes_mod_order(word(number));
        let squares = std::iter::successors(Some(-Scalar::from(3_u8)), |it| Some(it * it));
        let len = [1, 9, 65, 300, 1100][bits % 5];
        let random = Vec::from_iter(squares.skip(8).take(len).map(|it| scalar(&cut(it))));
        let mut lone = vec![Scalar::ZERO; len];
        lone[len / 2] = scalar(&ones);
        let two_sizes = (0..len).map(|at| if at % 3 == 0 { scalar(&ones) } else { Scalar::ONE });
        for weights in [random, lone, two_sizes.collect(), vec![scalar(&ones); len]] {
            compare::sum(&Vec::from_iter(weights.into_iter().zip(points.iter().copied())), 256);
        }
    }
}

#[test]
fn a_combination_that_needs_several_inversions_agrees() {
    compare::combine(&[1_u8, 8, 64].map(Scalar::from), &multiples(3 * 1100));
}

/// Each result goes into the next operation, since lanes hold numbers that are not fully reduced.
fn compare_scalars(a: &[Scalar], b: &[Scalar], factors: &[Scalar]) {
    let products = Vec::from_iter(a.iter().zip(b).map(|(a, b)| a * b));
    let sums = Vec::from_iter(products.iter().map(|it| it * factors.iter().sum::<Scalar>()));
    let dot = sums.iter().chain(a).map(|it| it * it).sum::<Scalar>();
    for backend in Backend::detect() {
        let [a, b] = [a, b].map(parmix_simd::ScalarVector::from);
        let found = backend.scalar_products(&a, &b);
        assert!(found.scalars().eq(products.iter().copied()), "{backend:?}");
        let found = backend.combine_scalars(factors, &vec![&found; factors.len()]);
        assert!(found.scalars().eq(sums.iter().copied()), "{backend:?}");
        assert_eq!(backend.dot_scalars(&[(&found, &found), (&a, &a)]), dot, "{backend:?}");
    }
}

#[test]
fn the_largest_scalars_and_the_longest_sums_do_not_overflow_their_lanes() {
    let mut ones = [0xff; 32];
    ones[31] = 0x0f;
    let radix = Scalar::from(1_u128 << 65) * Scalar::from(1_u128 << 65);
    for edge in [-Scalar::ONE, Scalar::from_bytes_mod_order(ones)] {
        // A factor is multiplied by Montgomery's radix before it goes into the lanes.
        for factor in [edge, edge * (radix * radix).invert()] {
            compare_scalars(&[edge; 4099], &[Scalar::ONE; 4099], &[factor; 64]);
            compare_scalars(&[edge; 9], &[edge; 9], &[factor; 64]);
        }
    }
}

#[test]
fn weights_beyond_the_last_point_do_not_count() {
    for backend in Backend::detect() {
        let points = backend.decode(&[G.compress().0; 3]).unwrap();
        let weights = [Scalar::ONE; 60];
        assert_eq!(backend.sum(&weights, [&points]), G + G + G);
        assert_eq!(*backend.secret_sums(&[weights[..].into()], [&points]), [G + G + G]);
    }
}

#[test]
fn a_mask_that_cancels_its_point_gives_the_identity() {
    let factors = [Scalar::ONE, -Scalar::ONE, Scalar::from(3_u8).invert()];
    compare::mask(&factors.map(|factor| (factor, -G * factor)), &G);
}

#[test]
fn points_beyond_the_last_weight_do_not_count() {
    for backend in Backend::detect() {
        let points = backend.decode(&[G.compress().0; 20]).unwrap();
        assert_eq!(backend.sum(&[Scalar::ONE; 3], [&points, &points]), G + G + G);
        let sums = backend.secret_sums(&[[Scalar::ONE; 3][..].into()], [&points, &points]);
        assert_eq!(*sums, [G + G + G]);
    }
}

proptest! {
    #[test]
    fn random_words_are_judged_alike(words in vec(any::<Word>(), 32)) {
        for mut word in words {
            compare::decode(&[word]);
            (word[0], word[31]) = (word[0] & 0xfe, word[31] & 0x7f);
            compare::decode(&[word]);
        }
    }

    #[test]
    fn other_spellings_of_a_point_are_refused(point in point()) {
        let s = BigUint::from_bytes_le(point.compress().as_bytes());
        let inverse = s.modpow(&(p() - 2_u8), &p());
        let top_bit = BigUint::from(1_u8) << 255;
        for number in [p() - &s, p() + &s, p() * 2_u8 - &s, top_bit + &s, p() - &inverse, inverse] {
            compare::decode(&[word(&number)]);
        }
    }

    #[test]
    fn remembered_roots_change_no_result(
        points in vec(point(), 0..70), roots in vec(any::<Word>(), 0..70)
    ) {
        let words = Vec::from_iter(points.iter().map(|point| point.compress().0));
        compare::decode_with_roots(&words, &roots);
    }

    #[test]
    fn secret_sums_agree(terms in terms(), part in 1..80_usize, bytes in 0..34_usize) {
        compare::secret_sums(&terms, part, bytes);
    }

    #[test]
    fn masks_agree(terms in terms(), base in point()) {
        compare::mask(&terms, &base);
    }

    #[test]
    fn scalars_in_lanes_agree(pairs in vec((factor(), factor()), 0..40), factors in vec(factor(), 1..9)) {
        let (a, b): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        compare_scalars(&a, &b, &factors);
    }

    #[test]
    fn multiples_agree(points in vec(point(), 0..60), secrets in vec(factor(), 0..12)) {
        compare::multiples(&points, &secrets);
    }

    #[test]
    fn sums_agree(terms in terms(), part in 1..80_usize) {
        compare::sum(&terms, part);
    }

    #[test]
    fn sums_agree_when_all_fall_into_one_bucket(weight in factor(), points in vec(point(), 1..20)) {
        let mirrored = points.iter().flat_map(|point| [*point, *point, -point, -point]);
        let terms = Vec::from_iter(mirrored.map(|point| (weight, point)));
        compare::sum(&terms, 64);
        compare::sum(&terms[1..], 64);
    }

    #[test]
    fn combinations_agree(
        factors in vec(factor(), 1..6), points in vec(point(), 0..150)
    ) {
        compare::combine(&factors, &points);
    }
}
