//! Half of a point, by square roots. The notes derive the formulas, with these names.

use super::{
    LANES,
    encoding::{ABREAST, Decoded, decode_abreast, encode_if_even, inverse_roots},
    field::Fe,
    point::Point,
};
use crate::Word;

/// `√(−1 − d)`.
const C: Fe =
    Fe::splat([0x95fb684d1d2, 0x67c90f568502d, 0x28b8094189c7, 0x3a9f861819b67, 0x4896ce40d47cb]);
/// `√(√−1/d)`.
const KAPPA: Fe =
    Fe::splat([0x2c7e4c56a2540, 0x40a2daf80bec7, 0x52aad890c33e4, 0x6acb2e1ad80ec, 0xc4ba48a0ac8]);
/// `(√−1·y, y)` has order eight.
const Y_OF_ORDER_EIGHT: Fe =
    Fe::splat([0x7b2c28f95e826, 0x6513e9868b604, 0x6b37f57c263bf, 0x4589c99e36982, 0x5fc536d88023]);

#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn halve(words: &[Word]) -> Option<Vec<Word>> {
    let (x, y) = (Y_OF_ORDER_EIGHT.mul(&Fe::I), Y_OF_ORDER_EIGHT);
    let order_eight = Point { x, y, z: Fe::ONE, t: x.mul(&y) };
    let mut halves = Vec::with_capacity(words.len().next_multiple_of(ABREAST * LANES));
    for group in words.chunks(ABREAST * LANES) {
        for half in halve_on_curve(&decode_abreast(group)?) {
            let [(first, _), (second, even)] = encode_if_even(&[half, half.add(&order_eight)]);
            halves.extend(first.or_where(even, &second).write());
        }
    }
    halves.truncate(words.len());
    Some(halves)
}

/// One of the two points of the curve that double to each. It may be odd, and so have no encoding.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn halve_on_curve(points: &[Decoded; ABREAST]) -> [Point; ABREAST] {
    let mut parts = [[Fe::ZERO; 2]; ABREAST];
    let mut radicands = [Fe::ZERO; ABREAST];
    for ((point, parts), w) in points.iter().zip(&mut parts).zip(&mut radicands) {
        let r = C.mul(&point.r_over_c);
        let (one_minus_q, one_minus_r) = (Fe::ONE.sub(&r.mul(&point.y)), Fe::ONE.sub(&r));
        (*parts, *w) = ([one_minus_q, r], one_minus_q.mul(&one_minus_r));
    }
    let roots = inverse_roots(&radicands);
    let mut halves = [Point::IDENTITY; ABREAST];
    for (((point, [one_minus_q, r]), (root, was_square)), half) in
        points.iter().zip(&parts).zip(&roots).zip(&mut halves)
    {
        let one_minus_r = Fe::ONE.sub(r);
        let y = KAPPA.mul(&one_minus_r).or_where(*was_square, one_minus_q).mul(root);
        let z = Fe::ONE.add(r).or_where(*was_square, &one_minus_r).mul(&y);
        *half = Point { x: point.x, y: y.mul(&z), z, t: point.x.mul(&y) };
    }
    halves
}
