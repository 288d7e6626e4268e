//! A register's board with several nodes, real keys and real mixes, but no sockets and no consensus.

#![allow(
    clippy::unwrap_used,
    clippy::indexing_slicing,
    clippy::panic,
    reason = "this is test code"
)]

mod arrivals;
mod calls;
mod chair;
mod changes;
mod cheating;
mod corrections;
mod handovers;
mod leaders;
mod marks;
mod net;
mod officers;
mod seeded;
mod serials;
mod sharing;
mod successors;
#[path = "../support/mod.rs"]
mod support;
mod waiting;
mod withdrawals;
