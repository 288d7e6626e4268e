//! Signed digits of public weights, sorted by size for Pippenger's method.
//!
//! Digits of `c` bits run from `−2^(c−1)` to `2^(c−1)`: a digit whose top bit is set gives up `2ᶜ`,
//! and the next digit gains one (Booth's recoding). The highest has no next, and stays positive.
//!
//! A pass over the points handles eight digit positions, one in each lane. If only four, two or one are left,
//! each position's sorted digits are cut into slices of one length, and each lane takes a slice.

#![expect(clippy::indexing_slicing, reason = "sizes and places are counted before they are used")]

use std::array::from_fn;

use bytemuck::must_cast;
use curve25519_dalek::Scalar;

use crate::{LANES, Mask};

/// The longest digits. Longer ones would pay only in sums of over 300,000 terms.
const MOST_BITS: usize = 13;

/// The additions that handle up to eight digits of every weight.
pub struct Pass {
    /// The length of a digit.
    pub bits: usize,
    /// The number of digit positions: 8, 4, 2 or 1. Each has as many consecutive lanes.
    pub positions: usize,
    /// In each lane, the digits' sizes never rise from one step to the next. One that ends early is filled up with steps
    /// of size zero.
    pub steps: Vec<Step>,
    pub lanes: [Lane; LANES],
}

/// One addition. Each lane has a term of its own.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub terms: [u32; LANES],
    pub minus: Mask,
    /// The lanes that have this step among their [`Lane::ends`].
    pub ending: Mask,
}

/// The sizes of one lane's digits.
#[derive(Default)]
pub struct Lane {
    /// The size of its last step.
    pub floor: usize,
    /// For each size from the largest down to just above `floor`, the last step that has that size or more.
    pub ends: Vec<u32>,
}

impl Pass {
    /// Sorts each position's `digits` by counting. Those of size zero are left out.
    fn sorting(digits: &[Vec<Digit>], radix: Radix) -> Self {
        let slices = LANES / digits.len();
        let mut places = Vec::from_iter(digits.iter().map(|digits| first_places(digits, radix)));
        let most = places.iter().map(|places| places[0] as usize).max().unwrap_or(0);
        let steps = most.div_ceil(slices);
        let lanes: [Lane; LANES] =
            from_fn(|lane| Lane::of(&places[lane / slices], lane % slices * steps, steps));
        // Each position is sorted apart, in four bytes a term, so that the scattered writes stay in the cache.
        let mut sorted = vec![0; LANES * steps];
        for (position, (digits, places)) in digits.iter().zip(&mut places).enumerate() {
            let sorted = &mut sorted[position * slices * steps..];
            for (term, &digit) in (0_u32..).zip(digits).filter(|(_, digit)| **digit > 1) {
                let place = &mut places[usize::from(digit >> 1)];
                sorted[*place as usize] = term << 1 | u32::from(digit & 1);
                *place += 1;
            }
        }
        let by_lane: [_; LANES] = from_fn(|lane| &sorted[lane * steps..][..steps]);
        let mut steps = Vec::from_iter((0..steps).map(|number| {
            let mut step = Step::default();
            for (lane, sorted) in by_lane.iter().enumerate() {
                step.terms[lane] = sorted[number] >> 1;
                step.minus |= (sorted[number] as Mask & 1) << lane;
            }
            step
        }));
        for (number, lane) in lanes.iter().enumerate() {
            lane.ends.iter().for_each(|&end| steps[end as usize].ending |= 1 << number);
        }
        Self { bits: radix.bits, positions: digits.len(), steps, lanes }
    }
}

impl Lane {
    /// The lane that has so many `steps` of a position's sorted digits, from number `first` on.
    fn of(first_places: &[u32], first: usize, steps: usize) -> Self {
        let size_at = |place| first_places.partition_point(|&start| start as usize > place);
        let floor = size_at((first + steps).saturating_sub(1));
        let later_starts = first_places[floor..size_at(first)].iter().rev();
        Self { floor, ends: later_starts.map(|&start| start - 1 - first as u32).collect() }
    }
}

/// For each size, how many digits are larger.
fn first_places(digits: &[Digit], radix: Radix) -> Vec<u32> {
    let mut places = vec![0; radix.largest_digit() + 1];
    digits.iter().for_each(|digit| places[usize::from(digit >> 1)] += 1);
    let mut larger = 0;
    for place in places.iter_mut().rev() {
        (*place, larger) = (larger, larger + *place);
    }
    places
}

/// The passes for `weights`, those of the lowest digits first.
pub fn passes(weights: &[Scalar]) -> Vec<Pass> {
    assert!(i32::try_from(weights.len()).is_ok(), "terms are numbered with 31 bits");
    let radix = Radix::cheapest_for(weights);
    let mut digits = (0..radix.count).map(|position| radix.digits(weights, position));
    let pass = |positions| Pass::sorting(&Vec::from_iter(digits.by_ref().take(positions)), radix);
    radix.positions_by_pass().map(pass).collect()
}

/// A digit's size, above a bit that says that it is negative.
type Digit = u16;

/// How weights are cut into digits.
#[derive(Clone, Copy)]
struct Radix {
    /// The length of a digit.
    bits: usize,
    /// The number of digits.
    count: usize,
    /// The length of the longest weight.
    weight_bits: usize,
}

impl Radix {
    fn cheapest_for(weights: &[Scalar]) -> Self {
        let limbs = |weight: &Scalar| must_cast::<_, [u64; 4]>(*weight.as_bytes());
        let either = |a: [u64; 4], b: [u64; 4]| from_fn(|k| a[k] | b[k]);
        let all: [u8; 32] = must_cast(weights.iter().map(limbs).fold([0; 4], either));
        let top = all.iter().enumerate().rfind(|(_, byte)| **byte != 0);
        let weight_bits = top.map_or(0, |(place, byte)| 8 * place + byte.ilog2() as usize + 1);
        // Idle lanes can cost less than another pass.
        let radixes = (2..=MOST_BITS).flat_map(|bits| {
            let fewest = weight_bits.div_ceil(bits);
            let counts = fewest..=fewest.next_multiple_of(LANES);
            counts.map(move |count| Self { bits, count, weight_bits })
        });
        radixes.min_by_key(|it| it.additions(weights.len())).expect("there are lengths to try")
    }

    /// Each term is added once for each digit, and a bucket costs about one and a half additions. A pass ends by adding up
    /// its lanes, and a pass of slices by multiplying each with its floor.
    fn additions(self, terms: usize) -> usize {
        let buckets = 1 << (self.bits - 1);
        let of_pass = |positions| {
            let floors = if positions < LANES { 2 * self.bits } else { 0 };
            positions * (terms + 3 * buckets / 2) / LANES + LANES + floors
        };
        let of_unsigned_top = (self.largest_digit() - buckets) * 3 / 2;
        let doublings = self.count * self.bits;
        self.positions_by_pass().map(of_pass).sum::<usize>() + of_unsigned_top + doublings
    }

    fn positions_by_pass(self) -> impl Iterator<Item = usize> {
        let rest = [4, 2, 1].into_iter().filter(move |positions| self.count & positions != 0);
        std::iter::repeat_n(LANES, self.count / LANES).chain(rest)
    }

    fn largest_digit(self) -> usize {
        let has_unsigned_top = self.weight_bits == self.count * self.bits;
        1 << (self.bits - usize::from(!has_unsigned_top))
    }

    /// Each weight's digit at this position.
    fn digits(self, weights: &[Scalar], position: usize) -> Vec<Digit> {
        // Four bytes hold the digit and the bit below it.
        let first_bit = position * self.bits;
        let first_byte = (first_bit.saturating_sub(1) / 8).min(28);
        let shift = (first_bit - 8 * first_byte).min(63);
        let may_be_negative = u16::from(position + 1 < self.count);
        let digit = |weight: &Scalar| {
            let bytes = weight.as_bytes()[first_byte..].first_chunk().copied().unwrap_or_default();
            let window = u64::from(u32::from_le_bytes(bytes)) << 1 >> shift;
            let with_bit_below = window as u16 & ((2 << self.bits) - 1);
            let negative = with_bit_below >> self.bits & may_be_negative;
            with_bit_below.div_ceil(2).abs_diff(negative << self.bits) << 1 | negative
        };
        weights.iter().map(digit).collect()
    }
}

#[test]
fn the_steps_add_up_to_the_weights_however_many_positions_a_pass_has() {
    let (mut seen_positions, mut most_bits) = (std::collections::BTreeSet::new(), 0);
    let shapes =
        [(1, 32), (37, 32), (5001, 2), (9001, 16), (20_001, 19), (69_999, 16), (69_999, 32)];
    // Weights that repeat leave most sizes without a digit, and most slices without an end.
    for ((count, bytes), distinct) in shapes.into_iter().flat_map(|it| [(it, it.0), (it, 3)]) {
        let squares = std::iter::successors(Some(Scalar::from(3_u8)), |it| Some(it * it));
        let squares = squares.skip(5).take(distinct).cycle().take(count);
        let weights = Vec::from_iter(squares.map(|square| {
            let mut low = square.to_bytes();
            low[bytes..].fill(0);
            Scalar::from_bytes_mod_order(low)
        }));
        let (mut sums, mut unit) = (vec![Scalar::ZERO; count], Scalar::ONE);
        for pass in passes(&weights) {
            for (lane, Lane { floor, ends }) in pass.lanes.iter().enumerate() {
                for (number, Step { terms, minus, ending }) in (0_u32..).zip(&pass.steps) {
                    let above_floor = ends.len() - ends.partition_point(|&end| end < number);
                    let size = unit * Scalar::from((floor + above_floor) as u64);
                    sums[terms[lane] as usize] += if minus >> lane & 1 == 1 { -size } else { size };
                    assert_eq!(ending >> lane & 1 == 1, ends.binary_search(&number).is_ok());
                }
                if (lane + 1) % (LANES / pass.positions) == 0 {
                    unit *= Scalar::from(1_u32 << pass.bits);
                }
            }
            seen_positions.insert(pass.positions);
            most_bits = most_bits.max(pass.bits);
        }
        assert!(sums == weights, "{count} weights of {bytes} bytes");
    }
    assert_eq!((Vec::from_iter(seen_positions), most_bits), (vec![1, 2, 4, 8], MOST_BITS));
}
