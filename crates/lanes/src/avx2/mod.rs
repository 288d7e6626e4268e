//! The curve over a field of floating-point numbers, for processors with AVX2 and FMA.

mod bucket;
#[expect(clippy::duplicate_mod, reason = "the same source, over another field")]
#[path = "../curve/mod.rs"]
pub mod curve;
mod field;

macro_rules_attribute::attribute_alias! {
    #[apply(vectorised)] = #[target_feature(enable = "avx2,fma")];
}

pub fn detected() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")
}
