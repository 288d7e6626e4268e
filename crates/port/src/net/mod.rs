//! Serving HTTP on a port, in bounded memory whatever clients do. Nothing here knows of a round.
//!
//! A handshake is most of what a member costs, so overload is dealt with before it:
//!
//! 1. The [`door`] accepts each connection at once, and looks up its address in the [`accounts`]: what has it
//!    cost lately, against the ballots that it has brought?
//! 2. The connection waits in the [`queue`], behind those of better standing, until the threads have nothing older
//!    to do. If that takes too long it is reset. In an overload, the kernel drops most before that.
//!    An address that a server has [just served](served_lately) then waits behind the others.
//!    Addresses in debt share a small budget, and beyond that get only [`spare`] time, until the closing period.
//! 3. It takes a place in the [`table`], from the connection that has been idle longest if need be.
//! 4. The [`connection`] reads each request whole, and moves to the table and threads of that request's [`Lane`].
//!
//! Behind a proxy the handshake is paid for already, and only a signature tells a member from a neighbour who floods.
//! So while a round is open, a debtor's request is not refused there: it waits in the [`back_line`], and is checked.

mod access;
mod accounts;
mod back_line;
mod connection;
mod door;
mod handler;
mod http1;
mod queue;
mod quota;
mod served_lately;
mod socket;
mod spare;
mod table;
mod tcp_info;
mod waits;

pub use access::Access;
pub use access::Rights;
pub use accounts::{Accounts, Cost, Origin};
pub use connection::{
    InCredit, Lane, LongPause, RequestBody, Route, Season, Sequel, Service, Shed,
};
pub use door::{Door, connection_limit};
pub use handler::{Handler, Shortcut};
pub use quota::{Permit, Quota};
pub use served_lately::{Served, ServedLately};
pub use spare::Spare;
pub use waits::{report_stalls, report_while_waiting};
