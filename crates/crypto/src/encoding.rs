//! Bytes as points.
//!
//! Thirty bytes sit in the middle of a point's encoding. The first and the last byte hold a
//! counter, which is raised until the whole is a valid encoding; about one try in four succeeds.

use curve25519_dalek::{RistrettoPoint, ristretto::CompressedRistretto};
use parmix_simd::Backend;
use zeroize::Zeroizing;

use crate::{Error, Result, group};

/// How many bytes of plaintext one point carries.
pub const BYTES_PER_POINT: usize = 30;

/// A valid encoding has its lowest and its highest bit clear, which leaves 14 bits to count in.
const COUNTERS: u16 = 1 << 14;

/// The points that carry `plaintext`, whose length is a positive multiple of 30.
///
/// The number of tries depends on the plaintext, so this is not constant time.
pub fn encode(plaintext: &[u8]) -> Result<Vec<RistrettoPoint>> {
    let (pieces @ [_, ..], []) = plaintext.as_chunks() else { return Err(Error::Length) };
    // A vector that grew would leave part of the plaintext behind in freed memory.
    let mut points = Vec::with_capacity(pieces.len());
    for piece in pieces {
        points.push(encode_piece(piece)?);
    }
    Ok(points)
}

fn encode_piece(piece: &[u8; BYTES_PER_POINT]) -> Result<RistrettoPoint> {
    let mut candidate = Zeroizing::new(CompressedRistretto::default());
    candidate.0[1..31].copy_from_slice(piece);
    for counter in 0..COUNTERS {
        set_counter(&mut candidate.0, counter);
        if let Some(point) = candidate.decompress() {
            return Ok(point);
        }
    }
    Err(Error::Unencodable)
}

fn set_counter(word: &mut [u8; 32], counter: u16) {
    (word[0], word[31]) = (2 * (counter % 128) as u8, (counter / 128) as u8);
}

fn counter_of(word: &[u8; 32]) -> u16 {
    u16::from(word[0] / 2) + 128 * u16::from(word[31] % 128)
}

/// For each of these public points, whether it is the one that [`encode`] gives for its bytes.
///
/// About 4,000 others carry the same bytes under a higher counter.
pub fn are_least(points: &[[u8; 32]]) -> Vec<bool> {
    // Points are compared whole, since two that carry the same bytes differ in just what is asked here.
    let (distinct, places) = group::without_repeats(points);
    let verdicts = are_each_least(&distinct);
    places.into_iter().map(|place| verdicts.get(place) == Some(&true)).collect()
}

fn are_each_least(points: &[[u8; 32]]) -> Vec<bool> {
    let mut verdicts = vec![true; points.len()];
    let mut undecided: Vec<_> = points.iter().zip(&mut verdicts).collect();
    for counter in 0..COUNTERS {
        // Three in four are left after each pass, whatever counters their makers chose.
        undecided.retain(|(point, is_least)| **is_least && counter < counter_of(point));
        if undecided.is_empty() {
            break;
        }
        let mut lower: Vec<_> = undecided.iter().map(|(point, _)| **point).collect();
        lower.iter_mut().for_each(|word| set_counter(word, counter));
        for ((_, is_least), is_point) in undecided.iter_mut().zip(Backend::get().are_points(&lower))
        {
            **is_least = !is_point;
        }
    }
    verdicts
}

/// The bytes that an encoded point carries. Every point carries some, whoever made it.
pub fn decode(point: &[u8; 32]) -> [u8; BYTES_PER_POINT] {
    let [_, piece @ .., _] = *point;
    piece
}
