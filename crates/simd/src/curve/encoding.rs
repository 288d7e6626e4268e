//! Decoding and encoding, with the names of RFC 9496, sections 4.3.1 and 4.3.2.

use curve25519_dalek::{RistrettoPoint, ristretto::CompressedRistretto};
use zeroize::Zeroizing;

use super::{
    apply,
    element::{inverse_roots, invert_all},
    field::{ABREAST, Fe},
    lookup::Choice,
    point::{Addend, Point, Points},
    single, vectorised,
};
use crate::{Column, Encoded, LANES, Mask, Word, taint};

/// A column's words are fetched from memory this many rows before they are decoded.
const FETCHED_AHEAD: usize = 32;

#[apply(vectorised)]
pub fn decode(words: &[Word]) -> Option<Points> {
    decode_with_roots(words.into(), &mut [])
}

#[apply(vectorised)]
pub fn decode_with_roots(column: Column, roots: &mut [Word]) -> Option<Points> {
    let mut vectors = Vec::with_capacity(column.len.div_ceil(LANES));
    let mut roots = roots.chunks_mut(ABREAST * LANES);
    let mut words = [Word::default(); ABREAST * LANES];
    for first in (0..column.len).step_by(ABREAST * LANES) {
        for (word, row) in words.iter_mut().zip(first..column.len) {
            *word = *column.get(row);
            single::prefetch(column.get(row + FETCHED_AHEAD).as_ptr().cast());
        }
        let words = words.get(..column.len - first).unwrap_or(&words);
        let roots = roots.next().unwrap_or_default();
        let keep = |point| vectors.push(point);
        let are_valid = if words.len() > LANES {
            decode_abreast::<ABREAST>(words, roots, keep) == [Mask::MAX; ABREAST]
        } else {
            decode_abreast::<1>(words, roots, keep) == [Mask::MAX]
        };
        are_valid.then_some(())?;
    }
    Some(Points { vectors, len: column.len })
}

#[apply(vectorised)]
pub fn are_points(words: &[Word]) -> Vec<bool> {
    let mut verdicts = Vec::with_capacity(words.len() + ABREAST * LANES);
    for words in words.chunks(ABREAST * LANES) {
        for mask in decode_abreast::<ABREAST>(words, &mut [], drop) {
            verdicts.extend((0..LANES).map(|lane| mask >> lane & 1 == 1));
        }
    }
    verdicts.truncate(words.len());
    verdicts
}

/// As [`inverse_roots`]. It takes `known` if they are right, and otherwise overwrites them.
#[apply(vectorised)]
fn inverse_roots_or_known<const N: usize>(
    radicands: &[Fe; N],
    known: &mut [Word],
) -> [(Fe, Mask); N] {
    let mut roots = [(Fe::ZERO, 0); N];
    for (((root, is_right), w), known) in roots.iter_mut().zip(radicands).zip(known.chunks(LANES)) {
        (*root, _) = Fe::read(known);
        *is_right = w.mul(&root.square()).equals(&Fe::ONE);
    }
    if roots.iter().any(|(_, is_right)| *is_right != Mask::MAX) {
        roots = inverse_roots(radicands);
        for ((root, _), known) in roots.iter().zip(known.chunks_mut(LANES)) {
            known.iter_mut().zip(root.write()).for_each(|(known, root)| *known = root);
        }
    }
    roots
}

/// Gives the points to `keep`, and returns which lanes held one. Lanes that have no word decode zero, which is the identity.
#[apply(vectorised)]
fn decode_abreast<const N: usize>(
    words: &[Word],
    known_roots: &mut [Word],
    mut keep: impl FnMut(Addend),
) -> [Mask; N] {
    let words = words.chunks(LANES).chain(std::iter::repeat(&[][..]));
    let mut valid = [Mask::MAX; N];
    let mut parts = [[Fe::ZERO; 4]; N];
    let mut radicands = [Fe::ZERO; N];
    for (((words, parts), radicand), valid) in
        words.zip(&mut parts).zip(&mut radicands).zip(&mut valid)
    {
        let (s, canonical) = Fe::read(words);
        *valid &= canonical & !s.is_negative();
        let ss = s.square();
        let (u1, u2) = (Fe::ONE.sub(&ss), Fe::ONE.add(&ss));
        let u2_sqr = u2.square();
        let v = Fe::D.mul(&u1.square()).add(&u2_sqr).neg();
        (*parts, *radicand) = ([s, u1, u2, v], v.mul(&u2_sqr));
    }
    let roots = inverse_roots_or_known(&radicands, known_roots);
    for (([s, u1, u2, v], (invsqrt, was_square)), valid) in parts.iter().zip(&roots).zip(&mut valid)
    {
        let den_x = invsqrt.mul(u2);
        let den_y = invsqrt.mul(&den_x).mul(v);
        let x = s.add(s).mul(&den_x).abs();
        let y = u1.mul(&den_y);
        let t = x.mul(&y);
        *valid &= was_square & !t.is_negative() & !y.equals(&Fe::ZERO);
        keep(Addend::new(&x, &y, &t));
    }
    valid
}

/// What encoding eight points has found: each one's representative `(x/z, y/z)` that decoding will give,
/// up to the sign of `x`.
#[derive(Clone, Copy, Default)]
pub struct Encoding {
    x: Fe,
    y: Fe,
    z: Fe,
    z_inv: Fe,
    /// `±1/√(z² − y²)`
    den_inv: Fe,
}

impl Encoding {
    #[apply(vectorised)]
    pub fn words(&self) -> [Word; LANES] {
        self.den_inv.mul(&self.z.sub(&self.y)).abs().write()
    }

    /// The roots that decoding the words will need. The notes derive them. They depend on the words alone,
    /// and not on how the points were computed.
    #[apply(vectorised)]
    pub fn roots(&self) -> [Word; LANES] {
        let one_plus_y = self.z.add(&self.y).mul(&self.z_inv);
        one_plus_y.square().mul(&self.x).mul(&self.den_inv).mul(&Fe::QUARTER).abs().write()
    }
}

#[apply(vectorised)]
pub fn encode<const N: usize>(points: &[Point; N]) -> [[Word; LANES]; N] {
    encodings(points).each_ref().map(|encoding| encoding.words())
}

/// The vectors that [`encode_with_roots`] asks for at once. They fill a quarter of the first cache.
pub const TOGETHER: usize = 8;

/// Encodes `len` points, which may be secret. `make` gets the number of a vector of them, and the place to put it and those
/// that follow.
#[inline]
#[apply(vectorised)]
pub fn encode_with_roots(len: usize, make: impl Fn(usize, &mut [Point])) -> Encoded {
    let room = || Zeroizing::new(Vec::with_capacity(len.next_multiple_of(ABREAST * LANES)));
    let (mut encoded, vectors) = (Encoded { words: room(), roots: room() }, len.div_ceil(LANES));
    let mut points = [Point::IDENTITY; TOGETHER];
    for first in (0..vectors).step_by(TOGETHER) {
        let count = TOGETHER.min(vectors - first);
        make(first, points.split_at_mut(count).0);
        for points in points.as_chunks::<ABREAST>().0.iter().take(count.div_ceil(ABREAST)) {
            for encoding in &encodings(points) {
                encoded.words.extend_from_slice(&encoding.words());
                encoded.roots.extend_from_slice(&encoding.roots());
            }
        }
    }
    encoded.words.truncate(len);
    encoded.roots.truncate(len);
    encoded
}

#[apply(vectorised)]
fn encodings<const N: usize>(points: &[Point; N]) -> [Encoding; N] {
    let mut parts = [[Fe::ZERO; 2]; N];
    let mut radicands = [Fe::ZERO; N];
    for ((Point { x, y, z, .. }, parts), radicand) in
        points.iter().zip(&mut parts).zip(&mut radicands)
    {
        let (u1, u2) = (z.add(y).mul(&z.sub(y)), x.mul(y));
        (*parts, *radicand) = ([u1, u2], u1.mul(&u2.square()));
    }
    let roots = inverse_roots(&radicands);
    let mut encodings = [Encoding::default(); N];
    for (((Point { x, y, z, t }, [u1, u2]), (invsqrt, _)), encoding) in
        points.iter().zip(&parts).zip(&roots).zip(&mut encodings)
    {
        let (den1, den2) = (invsqrt.mul(u1), invsqrt.mul(u2));
        let z_inv = den1.mul(&den2).mul(t);
        let rotate = Choice::new(t.mul(&z_inv).is_negative());
        let (x, y) = (rotate.pick(x, &y.mul(&Fe::I)), rotate.pick(y, &x.mul(&Fe::I)));
        let den_inv = rotate.pick(&den2, &den1.mul(&Fe::INVSQRT_A_MINUS_D));
        let y = Choice::new(x.mul(&z_inv).is_negative()).pick(&y, &y.neg());
        *encoding = Encoding { x, y, z: *z, z_inv, den_inv };
    }
    encodings
}

/// The encoding of twice each point and its root, for one inversion in all and no square root.
#[apply(vectorised)]
pub fn encode_doubles(points: &[Point]) -> Zeroizing<Vec<[[Word; LANES]; 2]>> {
    // The double is `(e/f, g/h)`.
    let double = |Point { x, y, z, t }: &Point| {
        let (zz, dtt) = (z.square(), t.square().mul(&Fe::D));
        let (e, f) = (x.mul(&y.add(y)), zz.add(&dtt));
        let (g, h) = (y.square().add(&x.square()), zz.sub(&dtt));
        [e, f, g, h, e.mul(&g), f.mul(&h)]
    };
    let doubles = Zeroizing::new(Vec::from_iter(points.iter().map(double)));
    let mut inverses =
        Zeroizing::new(Vec::from_iter(doubles.iter().map(|[.., eg, fh]| eg.mul(fh))));
    invert_all(&mut inverses, &mut Zeroizing::new(vec![Fe::ZERO; points.len()]));

    let encode = |([e, f, g, h, eg, fh], inverse): (&[Fe; 6], &Fe)| {
        let (z_inv, t_inv) = (eg.mul(inverse), fh.mul(inverse));
        let rotate = Choice::new(eg.mul(&z_inv).is_negative());
        let h_inv = rotate.pick(f, &h.mul(&Fe::I).neg()).mul(&z_inv);
        let (e, g) = (rotate.pick(e, g), rotate.pick(g, &e.neg()));
        let h = rotate.pick(h, &f.mul(&Fe::I));
        let x = h.mul(&e).mul(&z_inv);
        let g = Choice::new(x.is_negative()).pick(&g, &g.neg());
        // With `y = g/h`, the notes' `r` is `h` times this.
        let r_over_h = rotate.pick(&Fe::INVSQRT_A_MINUS_D, &Fe::I).mul(&g).mul(&t_inv);
        let root = h.add(&g).square().mul(&h_inv).mul(&x).mul(&r_over_h).mul(&Fe::QUARTER);
        [h.sub(&g).mul(&r_over_h).abs().write(), root.abs().write()]
    };
    Zeroizing::new(doubles.iter().zip(inverses.iter()).map(encode).collect())
}

/// The point of the first lane, which dalek can take only as an encoding.
#[apply(vectorised)]
pub fn first_lane_for_dalek(point: &Point) -> RistrettoPoint {
    let [[word, ..]] = encode(&[*point]);
    CompressedRistretto(word).decompress().expect("a point's encoding is valid")
}

/// As [`first_lane_for_dalek`], for a secret point.
///
/// Dalek's decoding branches only on whether an encoding is valid, and this one always is. The
/// taint test cannot know that, so it is told to look away for that one call.
#[apply(vectorised)]
pub fn secret_first_lane_for_dalek(point: &Point) -> RistrettoPoint {
    let [[mut word, ..]] = encode(&[*point]);
    taint::declassify(&mut word);
    let mut point = CompressedRistretto(word).decompress().expect("a point's encoding is valid");
    taint::classify(&mut point);
    point
}
