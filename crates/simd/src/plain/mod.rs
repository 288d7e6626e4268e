//! The curve over the field of `fiat-crypto`, for any processor. The eight lanes are computed in turn.

#[allow(clippy::duplicate_mod, reason = "the same source, over another field")]
#[allow(unused_unsafe, reason = "its tests are shared with backends that need processor features")]
#[allow(clippy::redundant_closure, reason = "functions with processor features need them")]
#[path = "../curve/mod.rs"]
pub mod curve;
mod fiat;
mod field;
mod inner_loops;
mod lookup;
mod single;

// This backend needs no processor feature, so the attribute does nothing.
macro_rules_attribute::attribute_alias! {
    #[apply(vectorised)] = #[cfg(true)];
}

#[cfg(test)]
#[cfg(target_pointer_width = "64")]
fn detected() -> bool {
    true
}
