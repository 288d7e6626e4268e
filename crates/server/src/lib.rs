//! A parmix node: it takes submissions, mixes, moves blobs and serves the record.
//!
//! The decisions are made in `parmix-core`. This crate gives them sockets, a disk and time. Each module
//! uses only those below it:
//!
//! | module | what it is |
//! |---|---|
//! | `host` | the process: threads, ports, certificate and signals. [`serve`] runs every approved register on them |
//! | `http` | the public interface of the host, and of each register and round |
//! | `exchange` | receiving proposals, and passing them and one-time keys between nodes |
//! | `node` | the tasks that drive the core of a register, and that of a round |
//! | `transfer` | moving blobs between nodes |
//! | `peers` | the core's failure detector and downloads, shared between tasks |
//! | [`disk`], [`folder`], `clock`, `threads`, `timeline` | files, time and cores |
//! | `life` | what the node runs, keeps and fetches, and whether it is ready. It has no I/O |

mod breather;
pub mod disk;
pub mod folder;

mod clock;
mod error;
mod exchange;
mod host;
mod http;
mod job_room;
mod life;
mod log_writer;
mod node;
mod peers;
mod short_files;
mod threads;
mod time_source;
mod timeline;
mod transfer;

pub use error::Error;
pub use host::{MOST_IO_THREADS, Options, Wiring, WorkerParts, serve, serve_with};
pub use http::static_page;
pub use log_writer::LogWriter;
pub use node::{Driver, Node, WatchedLedger};
pub use parmix_board::connect_to_any;
pub use time_source::{TimeFault, check_time, is_real, is_trial};
pub use timeline::process_cpu_ms;
pub use transfer::PASS_HEADER;
