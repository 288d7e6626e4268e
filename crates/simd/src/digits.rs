//! Signed digits of public weights, sorted by size for Pippenger's method.
//!
//! Digits of `c` bits run from `−2^(c−1)` to `2^(c−1)`: a digit whose top bit is set gives up `2ᶜ`,
//! and the next digit gains one (Booth's recoding). The highest has no next, and stays positive.
//!
//! A pass over the points handles eight digits of one weight at a time. If only four or two are left for
//! the last pass, it handles those of two or four weights at a time.

#![expect(clippy::indexing_slicing, reason = "a padded weight has bytes for every pass")]

use bytemuck::must_cast;
use curve25519_dalek::Scalar;

use crate::{LANES, Mask};

/// The longest digits. Longer ones would pay only in sums of over 100,000 terms.
const MOST_BITS: usize = 13;

/// The additions that handle up to eight digits of every weight.
pub struct Pass {
    /// The length of a digit.
    pub bits: usize,
    /// The number of digit positions: 8, 4 or 2. Lane `l` has position `l % positions`.
    pub positions: usize,
    pub largest_digit: usize,
    /// In each lane, the sizes never rise from one step to the next.
    pub steps: Vec<Step>,
}

/// One addition. Each lane has a term of its own.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub terms: [u32; LANES],
    /// The absolute values of the digits.
    pub sizes: [u16; LANES],
    pub minus: Mask,
    /// The lanes whose size is smaller in the next step. After the last step, all sizes are zero.
    pub last_of_size: Mask,
}

/// The passes for `weights`, those of the lowest digits first.
pub fn passes(weights: &[Scalar]) -> Vec<Pass> {
    assert!(u32::try_from(weights.len()).is_ok(), "terms are numbered with 32 bits");
    let radix = Radix::cheapest_for(weights);
    let pass = |pass| {
        let (positions, largest_digit) = (radix.positions(pass), radix.largest_digit(pass));
        let steps = sorted(&radix.digits(weights, pass), largest_digit, positions);
        Pass { bits: radix.bits, positions, largest_digit, steps }
    };
    (0..radix.passes()).map(pass).collect()
}

/// Sorts each lane by counting. Digits of zero are left out, and a lane that ends early is filled up
/// with steps of size zero.
fn sorted(digits: &[Digits], largest_digit: usize, positions: usize) -> Vec<Step> {
    // First the number of digits of each size, and then the next free step for that size.
    let mut places = vec![[0_u32; LANES]; largest_digit + 1];
    for Digits { sizes, .. } in digits {
        (0..LANES).for_each(|lane| places[usize::from(sizes[lane])][lane] += 1);
    }
    let mut taken = [0; LANES];
    for places in places.iter_mut().skip(1).rev() {
        for (place, taken) in places.iter_mut().zip(&mut taken) {
            (*place, *taken) = (*taken, *taken + *place);
        }
    }
    let mut steps = vec![Step::default(); taken.into_iter().max().unwrap_or(0) as usize];
    let offsets: [u32; LANES] = std::array::from_fn(|lane| (lane / positions) as u32);
    for (first, Digits { sizes, minus }) in (0..).step_by(LANES / positions).zip(digits) {
        for (lane, &size) in sizes.iter().enumerate().filter(|(_, size)| **size != 0) {
            let place = &mut places[usize::from(size)][lane];
            let step = &mut steps[*place as usize];
            *place += 1;
            step.terms[lane] = first + offsets[lane];
            step.sizes[lane] = size;
            step.minus |= minus & 1 << lane;
        }
    }
    // Each place is now the first step of a smaller size.
    for places in places.iter().skip(1) {
        for (lane, &place) in places.iter().enumerate().filter(|(_, place)| **place != 0) {
            steps[place as usize - 1].last_of_size |= 1 << lane;
        }
    }
    steps
}

/// How weights are cut into digits.
#[derive(Clone, Copy)]
struct Radix {
    /// The length of a digit.
    bits: usize,
    /// The number of digits, which leaves 8, 4 or 2 for the last pass.
    count: usize,
    /// The length of the longest weight.
    weight_bits: usize,
}

/// Eight digits of one weight, four of each of two, or two of each of four.
#[derive(Clone, Copy, Default)]
struct Digits {
    sizes: [u16; LANES],
    minus: Mask,
}

impl Radix {
    fn cheapest_for(weights: &[Scalar]) -> Self {
        let limbs = |weight: &Scalar| must_cast::<_, [u64; 4]>(weight.to_bytes());
        let either = |a: [u64; 4], b: [u64; 4]| std::array::from_fn(|k| a[k] | b[k]);
        let all: [u8; 32] = must_cast(weights.iter().map(limbs).fold([0; 4], either));
        let top = all.iter().enumerate().rfind(|(_, byte)| **byte != 0);
        let weight_bits = top.map_or(0, |(place, byte)| 8 * place + byte.ilog2() as usize + 1);
        let radix = |bits| Self {
            bits,
            count: match weight_bits.div_ceil(bits) {
                count if count % LANES > 4 => count.next_multiple_of(LANES),
                count => count.next_multiple_of(2),
            },
            weight_bits,
        };
        (2..=MOST_BITS).map(radix).min_by_key(|it| it.additions(weights.len())).unwrap_or(radix(8))
    }

    /// Each term is added once for each digit, and a bucket costs about one and a half additions.
    fn additions(&self, terms: usize) -> usize {
        let buckets: usize = (0..self.passes()).map(|pass| self.largest_digit(pass)).sum();
        terms * self.count / LANES + 3 * buckets / 2
    }

    fn passes(&self) -> usize {
        self.count.div_ceil(LANES)
    }

    fn positions(&self, pass: usize) -> usize {
        LANES.min(self.count - pass * LANES)
    }

    fn largest_digit(&self, pass: usize) -> usize {
        let unsigned_top = pass + 1 == self.passes() && self.weight_bits == self.count * self.bits;
        1 << (self.bits - usize::from(!unsigned_top))
    }

    /// The digits of a pass, in the order of the weights.
    fn digits(&self, weights: &[Scalar], pass: usize) -> Vec<Digits> {
        match self.positions(pass) {
            2 => weights.chunks(4).map(|four| self.digits_of::<2>(four, pass)).collect(),
            4 => weights.chunks(2).map(|pair| self.digits_of::<4>(pair, pass)).collect(),
            _ => weights.chunks(1).map(|one| self.digits_of::<LANES>(one, pass)).collect(),
        }
    }

    /// `EACH` digits of each of `weights`, side by side.
    #[inline]
    fn digits_of<const EACH: usize>(&self, weights: &[Scalar], pass: usize) -> Digits {
        let mut digits = Digits::default();
        for (number, weight) in weights.iter().enumerate() {
            // A pass starts on a whole byte. It also reads the top bit of the byte before.
            let mut padded = [0; 1 + 32 + 16];
            padded[1..33].copy_from_slice(weight.as_bytes());
            let window = padded[pass * self.bits..].first_chunk().copied().unwrap_or_default();
            let mut window = u128::from_le_bytes(window) >> 7;
            for place in 0..EACH {
                let with_bit_below = window as u16 & ((2 << self.bits) - 1);
                window >>= self.bits % 16;
                let highest = pass * LANES + place + 1 == self.count;
                let negative = if highest { 0 } else { with_bit_below >> self.bits };
                let lane = number * EACH + place;
                digits.sizes[lane] = with_bit_below.div_ceil(2).abs_diff(negative << self.bits);
                digits.minus |= (negative as Mask) << lane;
            }
        }
        digits
    }
}

#[test]
fn the_steps_add_up_to_the_weights_however_many_positions_the_last_pass_has() {
    let (mut seen_positions, mut most_bits) = (std::collections::BTreeSet::new(), 0);
    for (count, bytes) in [(37, 32), (5001, 2), (9001, 16), (69_999, 16), (69_999, 32)] {
        let squares = std::iter::successors(Some(Scalar::from(3_u8)), |it| Some(it * it));
        let weights = Vec::from_iter(squares.take(count).map(|square| {
            let mut low = square.to_bytes();
            low[bytes..].fill(0);
            Scalar::from_bytes_mod_order(low)
        }));
        let (mut sums, mut unit) = (vec![Scalar::ZERO; count], Scalar::ONE);
        for pass in passes(&weights) {
            for position in 0..pass.positions {
                for lane in (position..LANES).step_by(pass.positions) {
                    for step in &pass.steps {
                        let size = unit * Scalar::from(step.sizes[lane]);
                        sums[step.terms[lane] as usize] +=
                            if step.minus >> lane & 1 == 1 { -size } else { size };
                    }
                }
                unit *= Scalar::from(1_u32 << pass.bits);
            }
            seen_positions.insert(pass.positions);
            most_bits = most_bits.max(pass.bits);
        }
        assert!(sums == weights, "{count} weights of {bytes} bytes");
    }
    assert_eq!((Vec::from_iter(seen_positions), most_bits), (vec![2, 4, 8], MOST_BITS));
}
