//! A node's public port. Nothing here knows of a round.
//!
//! | module | what it is |
//! |---|---|
//! | [`net`] | serving HTTP in bounded memory, whatever clients do |
//! | [`tls`] | the port's certificate, from files or by ACME |
//! | [`capacity`] | how many members a second this machine can serve |

pub mod capacity;
pub mod net;
pub mod tls;
