//! The rules around the cutoff, one test each, on the default board with three liars.

#![cfg(test)]

mod changes;
mod clocks;
mod extensions;
mod net;
mod outages;
mod rations;
mod seal;
mod submissions;
#[path = "../support/mod.rs"]
mod support;
