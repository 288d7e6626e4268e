//! Downloads a record from nodes and mirrors, any of which may lie, stall or lag.
//!
//! Everything travels in pieces of about 1 MiB that prove themselves, so no source is trusted and none is raced:
//!
//! - A source gets more to do only by finishing what it has. A fast one thus does more, and claims nothing.
//! - A piece that is false or refused is asked of another source at once.
//! - A piece that is late is asked of another source as well, and the first request stays open. *Late* goes by how
//!   long that other source itself needs, so nothing that a liar does puts off the moment when it is replaced.
//!
//! [`Downloader`] decides all that, and has no socket, file or clock. [`Reader`] drives it over any [`Transport`].

mod board;
mod downloader;
mod fault;
mod file;
mod plan;
mod reader;
mod source;

pub use board::Board;
pub use downloader::{Action, Downloader, JobId, Next, Order, RequestId};
pub use fault::{NodeError, Unavailable, excerpt, printable};
pub use file::{File, Small};
pub use plan::{Get, Kind, Piece, Want};
pub use reader::{Download, Reader, Transport};
