//! A node's life (spec 3.16): what it runs, keeps and fetches, and whether it is ready.
//!
//! Nothing here reads a file, a socket or a clock. [`plan`] takes what the folder has [`Stored`] and what the running
//! node has [`Observed`]. `exchange/steward.rs` carries the plan out, and `/readyz`, the metrics and `preflight` print it.
//!
//! Membership runs a board. An operator's yes starts one, and once it has made a block every node of the federation takes
//! part, unless its operator has removed the register. So a node that has lost its disk needs no second yes.
//!
//! | fact | whose word is enough |
//! |---|---|
//! | a board has run | a block's certificate, from any one peer |
//! | this server had approved a series | its own signature on the board |
//! | a round has ended, or was withdrawn | the node's own board, or T + 1 servers |
//! | others wait for this node | T + 1 servers, so that liars alone make no node unready |

mod facts;
mod keep;
mod plan;
#[cfg(test)]
mod simulation;
mod trouble;

pub(crate) use facts::{
    Board, Listing, LiveRound, Observed, Place, Register, Report, Stored, Vote, takes_part,
};
pub(crate) use keep::{Asked, Keep, Life, OnBoard};
pub(crate) use plan::{Ending, Plan, plan};
pub(crate) use trouble::Trouble;
