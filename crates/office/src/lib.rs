//! The work of a vote's organiser, issuers and chair.
#![allow(missing_docs, reason = "only this workspace's fronts use the crate")]

/// Takes the place of the standard library's macro in every module below. That one panics if it cannot write, as on a
/// full disk, and the command would lose its exit code.
macro_rules! eprint {
    ($($words:tt)*) => {{ _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!($($words)*)); }};
}

/// See [`eprint`].
macro_rules! eprintln {
    ($($words:tt)*) => { eprint!("{}\n", format_args!($($words)*)) };
}

pub mod advice;
pub mod board;
pub mod csv_file;
pub mod exit;
pub mod files;
mod folder;
pub mod issuer;
pub mod names;
pub mod organiser;
pub mod output;
pub mod plan;
mod refusal;
pub mod result;
pub mod source;
pub mod table;
pub mod terminal;
pub mod terms;
pub mod time;

pub use folder::{Folder, Progress};
pub use refusal::Refusal;
