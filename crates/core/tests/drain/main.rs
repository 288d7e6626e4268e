//! The rules around the cutoff, one test each, on the default board with three liars.

#![cfg(test)]

mod changes;
mod extensions;
mod known_issues;
mod net;
mod outages;
mod rations;
mod seal;
mod submissions;
#[path = "../support/mod.rs"]
mod support;
