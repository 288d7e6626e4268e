//! A seeded simulation of whole rounds, each on a register, and of a [`register`]'s term.
//!
//! The ledger, the failure detector, the mixer, the worker, the cryptography and the lies are the real
//! ones. Time, disks, links and the board's engine are a [`model`]; a [`watch`] with its own record of
//! the round checks all that happens against the promises.
//!
//! `PARMIX_SEED=17` replays one seed and prints its trace. `PARMIX_SEEDS=10000` runs that many,
//! from 0 or from `PARMIX_FIRST_SEED`.

#![cfg(test)]

mod cases;
mod model;
mod random;
mod register;
mod scenario;
mod twins;
mod watch;
