//! Rounds played in one process, with real cryptography, every party's keys, and no sockets.
//!
//! A [`Play`] tracks the round's state by itself and never asks the state machine. So it can break a
//! rule and carry on to a record that is right in every other way, and an honest play checks the state
//! machine rather than echoing it.

#![allow(
    clippy::indexing_slicing,
    clippy::unwrap_used,
    reason = "this is test code, and takes no input from outside"
)]

pub mod corpus;
mod files;
pub mod fuzz;
mod home;
mod parties;
mod play;

pub use files::Files;
pub use home::{Home, NOTICE_MS, TIMES, WINDOW_MS, series_like};
pub use parties::{Parties, Plan, Region};
pub use play::{Attempt, Play};
