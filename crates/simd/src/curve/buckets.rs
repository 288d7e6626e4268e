//! Pippenger's multiscalar multiplication for public weights, with a digit position in each lane.
//!
//! A lane must find `Σ dᵢ·Pᵢ` for its digits `dᵢ`. It adds the points to one running sum, those with
//! the largest digits first. For each `b > 0` it takes a copy once all digits of `b` or more are in.
//! A point is then in as many copies as its digit says, so the copies add up to the answer. A lane whose
//! digits are all `f` or more takes no copies up to `f`, and multiplies its whole sum by `f` instead.

#![expect(clippy::indexing_slicing, reason = "steps name only terms and digits that exist")]

use std::ptr;

use curve25519_dalek::RistrettoPoint;

use super::{
    apply,
    encoding::first_lane_for_dalek,
    lookup::Choice,
    point::{Addend, Point, Points},
    single::{self, Single},
    vectorised,
};
use crate::{
    LANES, Mask, PublicWeights,
    digits::{Pass, Step},
};

const CACHE_LINE: usize = 64;
/// Points are fetched from memory this many additions before they are needed.
const FETCHED_AHEAD: usize = 4;
/// The most copies that wait to be added. It is a power of two.
const WAITING_COPIES: usize = 64;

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
        for position in (0..pass.positions).rev() {
            total = total.doubled_alike(pass.bits);
            let slices = LANES / pass.positions;
            for lane in position * slices..(position + 1) * slices {
                total.add(&by_lane.broadcast(lane));
            }
        }
    }
    total
}

/// In each lane, the sum of the points times that lane's digits.
#[apply(vectorised)]
fn run(pass: &Pass, points: &[Single], copies: &mut Vec<Point>) -> Point {
    let (mut running, mut total) = (Point::IDENTITY, Point::IDENTITY);
    // Each lane's copies wait in a ring until the other lanes have made as many, so they stay in the cache.
    let most_copies = pass.lanes.iter().map(|lane| lane.ends.len()).max().unwrap_or(0);
    copies.resize(most_copies.next_power_of_two().min(WAITING_COPIES), Point::IDENTITY);
    let (mut made, mut added, ring) = ([0; LANES], 0, copies.len());
    let mut ends = pass.lanes.each_ref().map(|lane| lane.ends.as_slice());
    for (number, step) in pass.steps.iter().enumerate() {
        if let Some(later) = pass.steps.get(number + FETCHED_AHEAD) {
            prefetch(chosen(later, points));
        }
        let [y_plus_x, y_minus_x, two_d_t] = single::join(chosen(step, points));
        running.add_signed(&Addend { y_plus_x, y_minus_x, two_d_t }, step.minus);

        let mut lanes = step.ending;
        while lanes != 0 {
            let lane = lanes.trailing_zeros() as usize;
            lanes &= lanes - 1;
            while let [end, later @ ..] = ends[lane]
                && *end as usize == number
            {
                ends[lane] = later;
                if made[lane] == added + ring {
                    add_copy(&mut total, &mut copies[added & (ring - 1)], &mut made, added);
                    added += 1;
                }
                let copy = &mut copies[made[lane] & (ring - 1)];
                made[lane] += 1;
                copy_lane(&running, copy, lane);
            }
        }
    }
    for number in added..made.into_iter().max().unwrap_or(0) {
        add_copy(&mut total, &mut copies[number & (ring - 1)], &mut made, number);
    }
    add_multiples(&mut total, &running, pass.lanes.each_ref().map(|lane| lane.floor));
    total
}

/// Adds `factors[lane]·point` to each lane of `total`.
#[apply(vectorised)]
fn add_multiples(total: &mut Point, point: &Point, factors: [usize; LANES]) {
    let Some(top_bit) = factors.into_iter().max().and_then(usize::checked_ilog2) else { return };
    let mut power = *point;
    for bit in 0..=top_bit {
        let lanes = (0..LANES).map(|lane| (factors[lane] >> bit & 1) << lane).sum::<usize>();
        total.add(&Point::pick(&Choice::new(lanes as Mask), &Point::IDENTITY, &power));
        power.double(usize::from(bit < top_bit));
    }
}

/// Adds each lane's copy of this `number`. A lane that has not `made` it yet skips the number.
#[apply(vectorised)]
fn add_copy(total: &mut Point, copy: &mut Point, made: &mut [usize; LANES], number: usize) {
    for (lane, made) in made.iter_mut().enumerate().filter(|(_, made)| **made == number) {
        copy_lane(&Point::IDENTITY, copy, lane);
        *made += 1;
    }
    total.add(copy);
}

#[inline]
fn copy_lane(from: &Point, to: &mut Point, lane: usize) {
    single::copy_lane(&from.x, &mut to.x, lane);
    single::copy_lane(&from.y, &mut to.y, lane);
    single::copy_lane(&from.z, &mut to.z, lane);
    single::copy_lane(&from.t, &mut to.t, lane);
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
