//! Each operation done in lanes and with dalek. The fuzz target shares this file.
//!
//! On a processor that has no lanes there is nothing to compare.

use curve25519_dalek::{
    RistrettoPoint, Scalar, ristretto::CompressedRistretto, traits::VartimeMultiscalarMul,
};
use parmix_lanes::{Lanes, Points, Word};

fn in_lanes(lanes: Lanes, points: &[RistrettoPoint]) -> Points {
    let words = Vec::from_iter(points.iter().map(|point| point.compress().0));
    lanes.decode(&words).expect("dalek encoded them")
}

/// Both accept or both refuse, what was accepted encodes as it did, and its halves agree.
pub fn decode(words: &[Word]) {
    let Some(lanes) = Lanes::detect() else { return };
    let valid = words.iter().all(|word| CompressedRistretto(*word).decompress().is_some());
    let points = lanes.decode(words);
    assert_eq!(points.is_some(), valid, "{words:02x?}");
    let halves = words.iter().map(|word| {
        let half = CompressedRistretto(*word).decompress()? * Scalar::ONE.div_by_2();
        Some(half.compress().0)
    });
    assert_eq!(lanes.halve(words), halves.collect());
    if let Some(points) = points {
        assert_eq!(lanes.combine(&[Scalar::ONE], &[points], &Scalar::ONE), words);
    }
}

/// The points are decoded `part` at a time.
pub fn sum(terms: &[(Scalar, RistrettoPoint)], part: usize) {
    let Some(lanes) = Lanes::detect() else { return };
    let (weights, points): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    let parts = Vec::from_iter(points.chunks(part).map(|points| in_lanes(lanes, points)));
    let expected = RistrettoPoint::vartime_multiscalar_mul(&weights, &points);
    assert_eq!(lanes.sum(&weights, &parts).compress(), expected.compress());
}

/// `points` are cut into a column for each factor, of which there is one or more.
pub fn combine(factors: &[Scalar], points: &[RistrettoPoint], scale: &Scalar) {
    let Some(lanes) = Lanes::detect() else { return };
    let rows = points.chunks_exact(factors.len());
    let column = |k| Vec::from_iter(rows.clone().filter_map(|row| row.get(k).copied()));
    let columns = Vec::from_iter((0..factors.len()).map(|k| in_lanes(lanes, &column(k))));
    let expected = rows.map(|row| RistrettoPoint::vartime_multiscalar_mul(factors, row) * scale);
    let expected = Vec::from_iter(expected.map(|point| point.compress().0));
    assert_eq!(lanes.combine(factors, &columns, scale), expected);
}
