//! A second, naive implementation of `docs/spec.md`, which shares no code with the crate.
//!
//! Forgeries are made with it. It also makes honest proofs, so a forgery that is refused was refused
//! for its lie and not for a slip of format.

pub mod keygen;
pub mod shuffle;
pub mod shuffler;

pub use curve25519_dalek::{RistrettoPoint as Point, Scalar};
use curve25519_dalek::{
    constants::RISTRETTO_BASEPOINT_POINT, ristretto::CompressedRistretto,
    traits::VartimeMultiscalarMul,
};
use parmix_crypto::{Digest, RoundId};

pub const G: Point = RISTRETTO_BASEPOINT_POINT;
pub const ROUND: RoundId = RoundId(Digest([1; 32]));
pub const OTHER_ROUND: RoundId = RoundId(Digest([2; 32]));

/// Too few rows for SIMD, and enough.
pub const ROWS_FOR_EACH_BACKEND: [usize; 2] = [3, 35];

pub fn hash(bytes: &[u8]) -> [u8; 32] {
    blake3::hash(bytes).into()
}

#[derive(Clone)]
pub struct Transcript {
    tag: &'static str,
    bytes: Vec<u8>,
}

impl Transcript {
    pub fn start(tag: &'static str, fields: &[&[u8]]) -> Self {
        Self { tag, bytes: fields.concat() }
    }

    pub fn append(&mut self, bytes: &[u8]) -> &mut Self {
        self.bytes.extend(bytes);
        self
    }

    pub fn draw(&mut self, name: u8) -> &Self {
        self.append(&[name])
    }

    pub fn xof(&self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        blake3::Hasher::new_derive_key(self.tag)
            .update(&self.bytes)
            .finalize_xof()
            .fill(&mut bytes);
        bytes
    }

    pub fn scalars(&self, count: usize) -> Vec<Scalar> {
        self.xof(64 * count).as_chunks().0.iter().map(Scalar::from_bytes_mod_order_wide).collect()
    }

    pub fn scalar(&self) -> Scalar {
        self.scalars(1)[0]
    }

    pub fn weights(&self, count: usize) -> Vec<Scalar> {
        let bytes = self.xof(16 * count);
        bytes.as_chunks().0.iter().map(|bytes| u128::from_le_bytes(*bytes).into()).collect()
    }

    pub fn point(&self) -> Point {
        Point::from_uniform_bytes(&self.xof(64).try_into().unwrap())
    }

    pub fn private(&self, secret: &[u8]) -> Self {
        Self::start("parmix v3 private", &[&self.xof(32), secret])
    }
}

/// Scalars that depend on `name` alone.
pub fn arbitrary(name: &str, count: usize) -> Vec<Scalar> {
    Transcript::start("arbitrary", &[name.as_bytes()]).scalars(count)
}

pub fn encode(points: &[Point]) -> Vec<u8> {
    points.iter().flat_map(|point| point.compress().0).collect()
}

pub fn encode_scalars(scalars: &[Scalar]) -> Vec<u8> {
    scalars.iter().flat_map(Scalar::to_bytes).collect()
}

/// Ignores the top bit, as a lenient library would.
pub fn decode(bytes: &[u8]) -> Vec<Point> {
    let point = |mut word: [u8; 32]| {
        word[31] &= 0x7f;
        CompressedRistretto(word).decompress().unwrap()
    };
    bytes.as_chunks().0.iter().copied().map(point).collect()
}

/// Changes point number `word` of `bytes` by `offset`.
pub fn shifted(bytes: &[u8], word: usize, offset: Point) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let word = &mut bytes[32 * word..][..32];
    word.copy_from_slice(&encode(&[decode(word)[0] + offset]));
    bytes
}

/// The same point, to a lenient reader.
pub fn with_top_bit(bytes: &[u8], word: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    bytes[32 * word + 31] |= 0x80;
    bytes
}

/// The same scalar, to a lenient reader: the group's order is added to it.
pub fn with_order_added(bytes: &[u8], word: usize) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    let mut carry = 1;
    for (byte, term) in bytes[32 * word..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(term);
        (*byte, carry) = (carry as u8, carry >> 8);
    }
    bytes
}

/// `Σ weights[i]·rows[i][j]` for each column `j`.
pub fn fold(rows: &[u8], weights: &[Scalar]) -> Vec<Point> {
    let points = decode(rows);
    let columns = points.len() / weights.len();
    let column = |j| Vec::from_iter(points.iter().skip(j).step_by(columns));
    (0..columns).map(|j| Point::vartime_multiscalar_mul(weights, column(j))).collect()
}

/// Runs the prover of section 1.6 with `secrets`, whether or not they fit `images`.
pub fn prove(mut t: Transcript, bases: &[Point], images: &[Point], secrets: &[Scalar]) -> Vec<u8> {
    t.append(&encode(bases)).append(&encode(images));
    let nonces = t.private(&encode_scalars(secrets)).draw(b'k').scalars(secrets.len());
    let commitments: Vec<_> =
        nonces.iter().flat_map(|k| bases.iter().map(move |base| base * k)).collect();
    let c = t.append(&encode(&commitments)).draw(b'c').scalar();
    let responses: Vec<_> = nonces.iter().zip(secrets).map(|(k, x)| k + c * x).collect();
    [encode(&commitments), encode_scalars(&responses)].concat()
}

/// The ways to prove that a false value has the logarithm of a key, each failing one equation.
#[derive(Clone, Copy, Debug)]
pub enum Witness {
    /// The key's logarithm: the equation on `G` holds.
    OfKey,
    /// The value's logarithm: the equation on the other base holds.
    OfValue,
}

pub const WITNESSES: [Witness; 2] = [Witness::OfKey, Witness::OfValue];

/// The values `used[j]·base`, and an equality proof for the keys `real[j]·G`.
pub fn exponentiate(
    t: Transcript,
    base: Point,
    real: &[Scalar],
    used: &[Scalar],
    witness: Witness,
) -> Vec<u8> {
    let values: Vec<_> = used.iter().map(|x| base * x).collect();
    let secrets = match witness {
        Witness::OfKey => real,
        Witness::OfValue => used,
    };
    [encode(&values), prove_equality(t, base, real, &values, secrets)].concat()
}

pub fn prove_equality(
    t: Transcript,
    base: Point,
    real: &[Scalar],
    values: &[Point],
    secrets: &[Scalar],
) -> Vec<u8> {
    let images: Vec<_> = real.iter().zip(values).flat_map(|(x, value)| [G * x, *value]).collect();
    prove(t, &[G, base], &images, secrets)
}

/// `scalars`, with one added to number `j`.
pub fn off_by_one(scalars: &[Scalar], j: usize) -> Vec<Scalar> {
    let mut scalars = scalars.to_vec();
    scalars[j] += Scalar::ONE;
    scalars
}

/// Makes a proof or a signature false by exactly `error`.
pub fn add_to_last_scalar(bytes: &mut [u8], error: Scalar) {
    let last = bytes.last_chunk_mut().unwrap();
    *last = (Scalar::from_bytes_mod_order(*last) + error).to_bytes();
}
