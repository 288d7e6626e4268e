//! The bulletin board of a parmix register: a replicated log with Byzantine fault tolerance.
//!
//! # The protocol
//!
//! The nodes agree on a chain of blocks by Simplex (Chan and Pass, "Simplex Consensus", TCC 2023),
//! as commonware implements it. A *quorum* is more than two thirds of them, 8 of 11, so any two
//! quorums share an honest node while fewer than a third lie. Time is divided into *views*, and the
//! nodes take turns to lead one. A node casts up to three kinds of vote in a view, and a quorum of
//! like votes is a *certificate*:
//!
//! | vote | cast when | its certificate means |
//! |---|---|---|
//! | notarize | the leader's block is valid, and synced on this node's disk | the next view may build on the block |
//! | nullify | the view has timed out, or its block is invalid | the next view may skip this one |
//! | finalize | the block is notarized, and this node has not voted to nullify | the block and its ancestors are final |
//!
//! No honest node votes both to nullify and to finalize, so a view with a final block cannot be
//! skipped, and all later blocks descend from it. This safety does not depend on timing. Progress
//! does: it needs a view with an honest leader, in which a quorum's messages beat the timeout.
//!
//! A view's timer starts only when a block is due, so a board with nothing to say stays in one view.
//!
//! # The modules
//!
//! Each uses only those below it.
//!
//! | module | what it does |
//! |---|---|
//! | `board`, `mesh` | the public handle, threads and TCP connections. All else also runs in a simulation |
//! | `port` | shares one TCP port between the boards of several registers |
//! | `names` | looks up peers' host names, on threads that no board needs |
//! | `replica` | puts the parts together, and routes messages to them |
//! | `join` | decides when a node that has just started may vote |
//! | `demand` | decides when this node has work for a block |
//! | `heartbeat` | shows that a quiet board is well, and carries along nodes that are behind |
//! | `engine` | runs Simplex, and answers its requests to build and check blocks |
//! | `follow` | turns finalizations into stored blocks, and gives those to the [`App`] |
//! | `rivals` | notices a fork whose sides both rest in the same view |
//! | `compact` | sends a large block as the digests of entries that gossip has already spread |
//! | `blocks` | fetches blocks from peers, and serves them |
//! | `history` | chooses and checks the final blocks that a node is sent when it is behind |
//! | `pacemaker`, `reputation` | let a view rest until a block is due, and give up on a leader that is slow or has failed before |
//! | `room` | says how large a block may be, for its view to end in time |
//! | `probe` | notices that links and disks are quick again after an outage |
//! | `votes` | keys, votes and certificates |
//! | `guard` | keeps a node that lost its vote journal from contradicting itself |
//! | `store` | keeps each block once, in one file |
//! | `links` | bounds what each peer can cost |
//! | `backoff` | lengthens the timeout while views are slow |

mod app;
mod backoff;
mod blocks;
mod board;
mod compact;
mod config;
#[cfg(test)]
#[path = "../tests/support/counter.rs"]
mod counter;
mod demand;
mod engine;
mod error;
mod follow;
mod guard;
mod health;
mod heartbeat;
mod history;
mod join;
#[cfg(feature = "lab")]
pub mod lab;
mod links;
mod mesh;
mod message;
mod names;
mod pacemaker;
mod port;
mod probe;
mod read_ahead;
mod replica;
mod reputation;
mod rivals;
mod room;
#[cfg(test)]
mod simulation;
mod store;
mod tasks;
mod timings;
mod votes;
mod watched;

// The simulation shares its app with the tests of the public interface.
#[cfg(test)]
extern crate self as parmix_board;

pub use app::{App, Proposal, Verdict, Work};
pub use board::{Board, has_journal, has_whole_journal, init_journal, last_old_view};
pub use config::{Config, Timeouts};
pub use error::Error;
pub use health::{Health, Mode};
pub use links::MAX_GOSSIP_BYTES;
pub use names::resolve;
pub use port::{Listening, Port, connect_to_any};
pub use store::Stored;
pub use timings::{Part, Spent, Timings};
