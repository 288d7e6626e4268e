//! The work of a vote's organiser, issuers and chair. The commands and the console are two fronts on it.
//!
//! All work takes a [`Folder`], and reports through that folder's [`Progress`]. Nothing here prints or asks: where a
//! person must agree, one call prepares the work and a second carries it out. Calls block, and exclude each other by
//! locks on files, so threads and processes can share a folder. An error may hold a [`Refusal`].
#![allow(missing_docs, reason = "only this workspace's fronts use the crate")]
#![deny(clippy::print_stdout, clippy::print_stderr)]

pub mod approvals;
pub mod blocking;
pub mod board;
pub mod chair;
pub mod csv_file;
pub mod fate;
pub mod files;
mod folder;
pub mod help_desk;
pub mod issuer;
pub mod log;
pub mod mail;
pub mod names;
pub mod organiser;
pub mod output;
pub mod plan;
mod refusal;
pub mod result;
pub mod table;
pub mod terms;
pub mod time;

pub use folder::{Folder, Progress};
pub use refusal::Refusal;
