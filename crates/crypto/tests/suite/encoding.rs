use parmix_crypto::{BoxKey, Error, encoding};
use proptest::prelude::*;

use crate::model::*;

/// Words that are no points: one for each rule of RFC 9496, and valid ones with the top bit set.
pub fn invalid_points() -> Vec<(&'static str, Vec<u8>)> {
    let small = |s: u8| Scalar::from(s).to_bytes().to_vec();
    let near_p = |low: u8| [&[low][..], &[0xff; 30], &[0x7f]].concat();
    let word = |text| hex::decode(text).unwrap();
    vec![
        ("the identity with the top bit set", with_top_bit(&[0; 32], 0)),
        ("the generator with the top bit set", with_top_bit(&encode(&[G]), 0)),
        ("twice the generator with the top bit set", with_top_bit(&encode(&[G + G]), 0)),
        ("s is p, which reduces to the identity", near_p(0xed)),
        ("s is p + 4, which reduces to a point", near_p(0xf1)),
        ("s is 1, which is negative", small(1)),
        ("s is p - 4, the negative of a point's", near_p(0xe9)),
        ("s is p - 1, which gives y = 0", near_p(0xec)),
        (
            "x is no square root",
            word("26948d35ca62e643e26a83177332e6b6afeb9d08e4268b650f1f5bbd8d81d371"),
        ),
        (
            "xy is negative",
            word("3eb858e78f5a7254d8c9731174a94f76755fd3941c0ac93735c07ba14579630e"),
        ),
        ("all bits set", vec![0xff; 32]),
    ]
}

proptest! {
    #[test]
    fn bytes_come_back_from_their_points(pieces in prop::collection::vec(any::<[u8; 30]>(), 1..8)) {
        let points = encoding::encode(&pieces.concat()).unwrap();
        let decoded = points.iter().map(|point| encoding::decode(&point.compress().0));
        prop_assert_eq!(Vec::from_iter(decoded), pieces);
    }
}

#[test]
fn the_extreme_pieces_come_back() {
    for piece in [[0; 30], [0xff; 30]] {
        assert_eq!(encoding::decode(&encoding::encode(&piece).unwrap()[0].compress().0), piece);
    }
}

#[test]
fn only_whole_pieces_are_encoded() {
    for len in [0, 1, 29, 31] {
        assert_eq!(encoding::encode(&vec![0; len]), Err(Error::Length));
    }
}

#[test]
fn a_box_key_is_a_canonical_point_other_than_the_identity() {
    assert!(BoxKey(Scalar::from(4_u8).to_bytes()).is_valid());
    assert!(!BoxKey([0; 32]).is_valid());
    for (name, bytes) in invalid_points() {
        assert!(!BoxKey(bytes.try_into().unwrap()).is_valid(), "{name}");
    }
}

#[test]
fn a_marked_point_is_not_taken_for_the_least_one_with_its_bytes_however_often_that_repeats() {
    let least = |number: u16| {
        let piece = number.to_le_bytes().repeat(15);
        encoding::encode(&piece).unwrap()[0].compress()
    };
    let marked = |number| {
        let mut word = least(number);
        let is_point = |high: &u8| {
            word.0[31] = *high;
            word.decompress().is_some()
        };
        (1..128).find(is_point).unwrap();
        word
    };
    // There are more distinct points than the table of repeats has room for.
    let numbers = (0..4000_u16).map(|row| (if row % 2 == 0 { row % 6 } else { row }, row % 5 != 0));
    let (points, expected): (Vec<_>, Vec<_>) = numbers
        .map(|(n, is_least)| (if is_least { least(n) } else { marked(n) }.0, is_least))
        .unzip();
    assert_eq!(encoding::are_least(&points), expected);
}
