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
//! | `net`, [`disk`], [`folder`], `clock`, `threads`, `timeline` | sockets, files, time and cores |
//! | `life` | what the node runs, keeps and fetches, and whether it is ready. It has no I/O |

mod breather;
pub mod capacity;
pub mod disk;
pub mod durable;
pub mod folder;
pub mod text;
pub mod tls;

mod clock;
mod error;
mod exchange;
mod host;
mod http;
mod life;
mod log_writer;
pub mod memory;
pub mod needs;
mod net;
mod node;
mod open_files;
mod peers;
mod threads;
mod time_source;
mod timeline;
mod transfer;
mod wall_clock;

pub use error::Error;
pub use host::{MOST_IO_THREADS, Options, Wiring, WorkerParts, serve, serve_with};
pub use http::{gzip, static_page};
pub use log_writer::LogWriter;
pub use net::Access;
pub use node::{Driver, Node, WatchedLedger};
pub use open_files::make_room_for_files;
pub use parmix_board::can_be_called;
pub use parmix_board::connect_to_any;
pub use parmix_board::listen;
pub use threads::{NO_THREAD, is_for_want_of_a_thread};
pub use time_source::{TimeFault, check_time, is_real, is_trial};
pub use timeline::process_cpu_ms;
pub use transfer::PASS_HEADER;
pub use wall_clock::unix_ms;
