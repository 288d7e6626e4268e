//! The rules of `docs/spec-closing.md`, one test each, on the default board with three liars.

#![cfg(test)]

mod allowance;
mod assurances;
mod changes;
mod extensions;
mod holding_back;
mod missing;
mod net;
mod rations;
mod seal;
mod submissions;
#[path = "../support/mod.rs"]
mod support;
mod words;
