//! What a node and the organiser's programs both ask of the operating system. Nothing here knows of a vote.

mod address;
pub mod bulk;
pub mod durable;
mod gzip;
mod listen;
mod open_files;
pub mod text;
mod threads;
mod wall_clock;

pub use address::can_be_called;
pub use gzip::gzip;
pub use listen::listen;
pub use open_files::{make_room_for_files, patiently};
pub use threads::{NoThread, spawn_thread};
pub use wall_clock::unix_ms;
