//! What takes the place of the plain backend in WebAssembly, which has no product of two 64-bit numbers.
//!
//! The field is again that of `fiat-crypto`, in ten limbs. Here each limb of the eight lanes lies in one row, so the
//! compiler turns a loop over the lanes into vector instructions. Whether it does changes only the speed.

#[allow(clippy::duplicate_mod, reason = "the same source, over another field")]
#[allow(clippy::redundant_closure, reason = "functions with processor features need them")]
#[path = "../curve/mod.rs"]
pub mod curve;
mod field;
#[allow(clippy::duplicate_mod, reason = "the same source, over another field")]
#[allow(clippy::redundant_closure, reason = "functions with processor features need them")]
#[path = "../inner_loops.rs"]
mod inner_loops;
mod lookup;
mod single;

// This backend needs no processor feature, so the attribute does nothing.
macro_rules_attribute::attribute_alias! {
    #[apply(vectorised)] = #[cfg(true)];
}
