//! Pippenger's multiscalar multiplication for public weights, with a digit position in each lane.
//!
//! A lane must find `Σ dᵢ·Pᵢ` for its digits `dᵢ`. It adds the points to one running sum, those with
//! the largest digits first. For each `b > 0` it takes a copy once all digits of `b` or more are in.
//! A point is then in as many copies as its digit says, so the copies add up to the answer.

#![expect(clippy::indexing_slicing, reason = "steps name only terms and digits that exist")]

use std::ptr;

use curve25519_dalek::RistrettoPoint;

use super::{
    apply,
    encoding::first_lane_for_dalek,
    point::{Addend, Point, Points},
    single::{self, Single},
    vectorised,
};
use crate::{
    LANES, PublicWeights,
    digits::{HALF, Pass, Step},
};

const CACHE_LINE: usize = 64;
/// Points are fetched from memory this many additions before they are needed.
const FETCHED_AHEAD: usize = 2;

/// Points that each lie by themselves in memory, so that any eight can be put into the lanes.
pub struct Terms(Vec<Single>);

#[apply(vectorised)]
pub fn terms(capacity: usize) -> Terms {
    Terms(Vec::with_capacity(capacity + LANES))
}

#[apply(vectorised)]
pub fn push_terms(Terms(terms): &mut Terms, points: &Points) {
    let end = terms.len() + points.len;
    points.vectors.iter().for_each(|vector| terms.extend(split(vector)));
    terms.truncate(end);
}

#[inline]
#[apply(vectorised)]
fn split(Addend { y_plus_x, y_minus_x, two_d_t }: &Addend) -> [Single; LANES] {
    single::split([y_plus_x, y_minus_x, two_d_t])
}

#[apply(vectorised)]
pub fn sum(weights: &PublicWeights, terms: &mut Terms) -> RistrettoPoint {
    first_lane_for_dalek(&sum_on_curve(weights, terms))
}

/// The sum, in every lane. Weights that have no point get the identity.
#[apply(vectorised)]
pub fn sum_on_curve(weights: &PublicWeights, Terms(points): &mut Terms) -> Point {
    points.resize(weights.values.len(), split(&Addend::IDENTITY)[0]);
    let mut copies = Vec::new();
    let mut total = Point::IDENTITY;
    for pass in weights.passes().iter().rev() {
        let by_lane = run(pass, points, &mut copies);
        for lane in (0..if pass.is_paired { HALF } else { LANES }).rev() {
            total = total.doubled_alike(pass.bits).add(&by_lane.broadcast(lane));
            if pass.is_paired {
                total = total.add(&by_lane.broadcast(HALF + lane));
            }
        }
    }
    total
}

/// In each lane, the sum of the points times that lane's digits.
#[apply(vectorised)]
fn run(pass: &Pass, points: &[Single], copies: &mut Vec<Point>) -> Point {
    copies.clear();
    copies.resize(pass.largest_digit, Point::IDENTITY);
    let mut running = Point::IDENTITY;
    for (number, step) in pass.steps.iter().enumerate() {
        if let Some(later) = pass.steps.get(number + FETCHED_AHEAD) {
            prefetch(chosen(later, points));
        }
        let [y_plus_x, y_minus_x, two_d_t] = single::join(chosen(step, points));
        running.add_signed(&Addend { y_plus_x, y_minus_x, two_d_t }, step.minus);

        let mut lanes = step.last_of_size;
        while lanes != 0 {
            let lane = lanes.trailing_zeros() as usize;
            lanes &= lanes - 1;
            let next_size = pass.steps.get(number + 1).map_or(0, |next| next.sizes[lane]);
            for copy in &mut copies[next_size.into()..step.sizes[lane].into()] {
                single::copy_lane(&running.x, &mut copy.x, lane);
                single::copy_lane(&running.y, &mut copy.y, lane);
                single::copy_lane(&running.z, &mut copy.z, lane);
                single::copy_lane(&running.t, &mut copy.t, lane);
            }
        }
    }
    copies.iter().fold(Point::IDENTITY, |total, copy| total.add(copy))
}

#[inline]
fn chosen<'a>(step: &Step, points: &'a [Single]) -> [&'a Single; LANES] {
    let at = |lane: usize| &points[step.terms[lane] as usize];
    [at(0), at(1), at(2), at(3), at(4), at(5), at(6), at(7)]
}

#[inline]
#[apply(vectorised)]
fn prefetch(points: [&Single; LANES]) {
    for point in points {
        for line in (0..size_of::<Single>()).step_by(CACHE_LINE) {
            single::prefetch(ptr::from_ref(point).cast::<i8>().wrapping_add(line));
        }
    }
}
