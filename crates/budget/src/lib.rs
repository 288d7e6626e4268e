//! What a round takes of a node. A node shares out its memory by these sums, and `preflight` and the organiser's
//! warnings print them.

pub mod allocator;
mod form;
pub mod limits;
pub mod memory;
pub mod needs;
pub mod thread_cache;
