//! The curve over a field of integers, for processors with AVX-512 IFMA.

#[path = "../curve/mod.rs"]
pub mod curve;
mod field;
#[path = "../inner_loops.rs"]
mod inner_loops;
mod lookup;
mod single;
mod words;

// `tests/bounds` compiles the field with symbolic instructions in place of these.
use std::arch::x86_64 as arch;

macro_rules_attribute::attribute_alias! {
    #[apply(vectorised)] = #[target_feature(enable = "avx512ifma,avx512dq")];
}

pub fn detected() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512ifma")
}
