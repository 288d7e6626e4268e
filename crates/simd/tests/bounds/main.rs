//! Proves with z3 that neither of our fields overflows, rounds a bit away or gives a wrong value.
//!
//! Nothing is transcribed. Each field's own source is compiled here against instructions that compute on
//! unknowns, and that record what must hold for the real instruction to give that very result. So a changed
//! constant or formula changes what z3 is asked. The bounds of the types are those in `field/limbs.rs`.

#![cfg(target_arch = "x86_64")]
#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used, reason = "this is a test")]

mod floats;
mod integers;
mod proof;

use parmix_simd::Word;

const LANES: usize = 8;
type Mask = u8;

/// One field, compiled against `$instructions`, and the claims that the notes make about it.
macro_rules! field {
    ($name:ident, $folder:literal, $instructions:ident) => {
        #[path = $folder]
        mod $name {
            #[allow(dead_code, reason = "only the arithmetic is proved")]
            #[allow(clippy::redundant_closure, reason = "the real instructions need them")]
            pub mod field;

            macro_rules_attribute::attribute_alias! {
                #[apply(vectorised)] = #[allow(unused_mut)];
            }

            use self::field::{Fe, Wide, limbs::*};
            use crate::{
                proof::{self, Form, prove},
                $instructions::{self as arch, element, limbs_of},
            };

            type Bounds = [(i128, i128); COUNT];

            /// Any element within `bounds`, and its value.
            fn any(bounds: Bounds) -> (Fe, Form) {
                let limbs: [Form; COUNT] = std::array::from_fn(|k| {
                    proof::unknown(bounds[k].0, bounds[k].1).shifted(PLACE[k] as i64)
                });
                (element(limbs.clone()), limbs.into_iter().sum())
            }

            /// Claims that `result` has limbs within `bounds`, and is `value` modulo `p`. Gives their sum.
            fn claim(result: impl Into<Wide>, bounds: Bounds, value: Form) -> Form {
                let limbs = limbs_of(result.into());
                for k in 0..COUNT {
                    let units = limbs[k].shifted(-(PLACE[k] as i64));
                    proof::require_integer("a limb is a multiple of its unit", &units);
                    proof::require_within("a limb is within its bounds", &units, bounds[k]);
                }
                let sum: Form = limbs.into_iter().sum();
                proof::require_multiple_of_p("the value is right", &(sum.clone() - value));
                sum
            }

            fn product_within(bounds: Bounds) {
                let ((a, x), (b, y)) = (any(bounds), any(bounds));
                claim(a.mul_wide(&b), WIDE, x.times(&y));
            }

            #[test]
            fn products_and_squares_are_exact_and_wide() {
                prove(|| product_within(FE)).unwrap();
                prove(|| {
                    let (a, x) = any(FE);
                    claim(a.square_wide(), WIDE, x.times(&x));
                    claim(a.twice(), WIDE, x.shifted(1));
                    claim(a, WIDE, x);
                })
                .unwrap();
            }

            #[test]
            fn products_with_a_sum_or_a_difference_are_exact_and_wide() {
                prove(|| {
                    let [(a, x), (b, y), (c, z)] = [FE; 3].map(any);
                    let (mut sum, mut difference) = (y.clone() + z.clone(), y - z);
                    if arch::CARRIES_A_SUM_FIRST {
                        sum = claim(b.add(&c), FE, sum);
                        difference = claim(b.sub(&c), FE, difference);
                    }
                    claim(a.mul_sum(&b, &c), WIDE, x.times(&sum));
                    claim(a.mul_difference(&b, &c), WIDE, x.times(&difference));
                })
                .unwrap();
            }

            #[test]
            fn sums_differences_and_carries_give_elements() {
                prove(|| {
                    let ((a, x), (b, y)) = (any(WIDE), any(WIDE));
                    let (a, b) = (Wide::from(a), Wide::from(b));
                    claim(a.add(&b), FE, x.clone() + y.clone());
                    claim(a.sub(&b), FE, x.clone() - y);
                    claim(a.carry(), FE, x);
                })
                .unwrap();
            }

            #[test]
            fn the_canonical_form_is_the_least_residue() {
                proof::prove_for_integers(|| {
                    let (a, x) = any(FE);
                    let digits = std::array::from_fn(|k| (0, (1 << (PLACE[k + 1] - PLACE[k])) - 1));
                    proof::require_below_p("it is reduced", &claim(a.canonical(), digits, x));
                })
                .unwrap();
            }

            #[test]
            fn a_product_of_longer_limbs_is_refuted() {
                assert!(
                    prove(|| product_within(FE.map(|(low, high)| (4 * low, 4 * high)))).is_err()
                );
            }

            // The parts of `curve/element.rs` that the field calls.
            impl Fe {
                fn add(&self, other: &Self) -> Self {
                    Wide::from(*self).add(&Wide::from(*other))
                }

                fn sub(&self, other: &Self) -> Self {
                    Wide::from(*self).sub(&Wide::from(*other))
                }
            }
        }
    };
}

field!(avx2, "../../src/avx2", floats);
field!(ifma, "../../src/ifma", integers);
