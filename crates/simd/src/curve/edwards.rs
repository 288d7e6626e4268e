//! Points in the encoding of Ed25519, for making many keys and checking many signatures at once. They are read as
//! ZIP-215 says.

use std::sync::OnceLock;

use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::{
    apply,
    buckets::{push_terms, sum_on_curve, terms},
    element::{inverse_roots, invert_nonzero},
    field::{ABREAST, Fe},
    masks::{Table, set_to_products, table},
    point::{Addend, Point, Points},
    vectorised,
};
use crate::{LANES, Mask, Word};

/// `y = 1`, which fills the lanes that have no word.
const IDENTITY: Word = Scalar::ONE.to_bytes();

#[apply(vectorised)]
pub fn edwards_sum_vanishes(weights: &[Scalar], words: &[Word]) -> Option<bool> {
    let mut vectors = Vec::with_capacity(words.len() / LANES + ABREAST);
    for group in words.chunks(ABREAST * LANES) {
        vectors.extend(decode_abreast(group)?);
    }
    let mut terms = terms(words.len());
    push_terms(&mut terms, &Points { vectors, len: words.len() });
    let sum = sum_on_curve(&weights.into(), &mut terms).doubled(3);
    Some(sum.x.equals(&Fe::ZERO) & sum.y.equals(&sum.z) == Mask::MAX)
}

#[apply(vectorised)]
pub fn edwards_base_multiples(factors: &[Scalar]) -> Vec<Word> {
    // A table's points are right only up to a point of order four. So it holds `B/4`, and two doublings clear that.
    static QUARTER: OnceLock<Table> = OnceLock::new();
    let quarter =
        QUARTER.get_or_init(|| table(&RistrettoPoint::mul_base(&Scalar::from(4_u8).invert())));
    let mut products = Zeroizing::new(vec![Point::IDENTITY; factors.len().div_ceil(LANES)]);
    set_to_products(&mut products, factors, quarter);
    products.iter_mut().for_each(|product| product.double(2));
    let mut inverses = Zeroizing::new(Vec::from_iter(products.iter().map(|product| product.z)));
    invert_nonzero(&mut inverses, &mut Zeroizing::new(vec![Fe::ZERO; products.len()]));

    let mut words = Vec::with_capacity(products.len() * LANES);
    for (Point { x, y, .. }, inverse) in products.iter().zip(inverses.iter()) {
        // RFC 8032, section 5.1.2.
        let (mut encoded, signs) = (y.mul(inverse).write(), x.mul(inverse).is_negative());
        for (lane, [.., top]) in encoded.iter_mut().enumerate() {
            *top |= signs >> lane << 7;
        }
        words.extend(encoded);
    }
    words.truncate(factors.len());
    words
}

/// RFC 8032, section 5.1.3, but `y` may be `p` or more, and `x = 0` may have either sign.
#[apply(vectorised)]
fn decode_abreast(words: &[Word]) -> Option<[Addend; ABREAST]> {
    let mut padded = [[IDENTITY; LANES]; ABREAST];
    padded.as_flattened_mut().iter_mut().zip(words).for_each(|(place, word)| *place = *word);
    let mut parts = [(Fe::ZERO, Fe::ZERO, 0); ABREAST];
    let mut radicands = [Fe::ZERO; ABREAST];
    for ((words, parts), radicand) in padded.iter_mut().zip(&mut parts).zip(&mut radicands) {
        let mut signs: Mask = 0;
        for (lane, [.., top]) in words.iter_mut().enumerate() {
            signs |= (*top >> 7) << lane;
            *top &= 0x7f;
        }
        let (y, _) = Fe::read(words);
        let yy = y.square();
        // `x² = u/v`, and `v` is never zero. So `x = u/√(uv)`, unless `u` is zero, and `x` with it.
        let (u, v) = (yy.sub(&Fe::ONE), Fe::D.mul(&yy).add(&Fe::ONE));
        (*parts, *radicand) = ((y, u, signs), u.mul(&v));
    }
    let mut valid = Mask::MAX;
    let mut points = [Addend::IDENTITY; ABREAST];
    for (((y, u, signs), (invsqrt, was_square)), point) in
        parts.iter().zip(&inverse_roots(&radicands)).zip(&mut points)
    {
        valid &= was_square | u.equals(&Fe::ZERO);
        let x = u.mul(invsqrt);
        let x = x.or_where(x.is_negative() ^ signs, &x.neg());
        *point = Addend::new(&x, y, &x.mul(y));
    }
    (valid == Mask::MAX).then_some(points)
}
