//! The curve over a field of floating-point numbers, for processors with AVX2 and FMA.

#[expect(clippy::duplicate_mod, reason = "the same source, over another field")]
#[path = "../curve/mod.rs"]
pub mod curve;
mod field;
#[allow(clippy::duplicate_mod, reason = "the same source, over another field")]
#[path = "../inner_loops.rs"]
mod inner_loops;
mod lookup;
mod single;

// `tests/bounds` compiles the field with symbolic instructions in place of these.
use std::arch::x86_64 as arch;

macro_rules_attribute::attribute_alias! {
    #[apply(vectorised)] = #[target_feature(enable = "avx2,fma")];
}

pub fn detected() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") && rounds_to_nearest()
}

/// The field is exact only if this thread rounds to nearest. Rust never changes the rounding mode,
/// but a library that is loaded into the process can, so every operation checks it first.
pub fn require_rounding_to_nearest() {
    assert!(
        rounds_to_nearest(),
        "something in this process changed the floating-point rounding mode; \
         restart it with PARMIX_SIMD=off"
    );
}

/// Rounding up fails the first sum. Rounding down or towards zero fails the second.
fn rounds_to_nearest() -> bool {
    let (one, tiny) = std::hint::black_box((1.0, f64::EPSILON / 8.0));
    one + tiny == one && one - tiny == one
}
