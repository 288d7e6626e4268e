//! What a driver tells the core.

use bytes::Bytes;
use parmix_protocol::{
    Consent, GiveUp, Signed, SignedChange, Statement, Submission,
    chain::{Fork, NodeId},
};

/// Something that has happened to a node.
#[derive(Debug)]
pub enum Event {
    /// A message has come over an authenticated link. Its [`Cost`](crate::gossip::Cost) says how long handling it
    /// may take.
    Gossip {
        /// Its sender.
        from: NodeId,
        /// The encoded [`Gossip`](crate::gossip::Gossip), unchecked.
        message: Bytes,
    },
    /// The timer that [`Pace`](crate::ledger::Pace) sets has fired.
    Tick {
        /// Whether the node has caught up with the board, and so votes.
        caught_up: bool,
    },
    /// [`HEARTBEAT_MS`](crate::tuning::presence::HEARTBEAT_MS) have passed.
    Heartbeat(Vitals),
    /// Members may have been kept from the node's port, however briefly, from some time until now. This goes before
    /// the next tick.
    Busy {
        /// From when, by the node's clock.
        at_ms: u64,
    },
    /// A listed sender has a backlog just now. This goes before each tick for as long as that is so.
    Backlog,
    /// This server's own operator has signed a consent to a later cutoff. It is unchecked.
    OwnConsent(Signed<Consent>),
    /// The driver has an authentic statement for the board, such as an operator's request to abort.
    Statement(Signed<Statement>),
    /// An operator has sent a notice that their server expects no result. It is unchecked.
    GiveUp(Signed<GiveUp>),
    /// This node's board has found evidence of a fork.
    Fork(Box<Fork>),
}

/// What the driver knows of a node's condition, and the core cannot see for itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// Whether the node has caught up with the board, and so votes.
    pub caught_up: bool,
    /// How long ago a quorum last said that it needs no block, or made one with nothing for this round.
    pub board_rested_ago_ms: Option<u64>,
    /// Whether the driver has no worker just now, because the round secret has yet to come, or has gone.
    pub lacks_secret: bool,
    /// When the node last turned members away because of load, by its clock.
    pub shed_ms: Option<u64>,
}

/// What a client asks a server to put on the board.
#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    /// A member's submission.
    Submission(&'a Submission),
    /// An issuer's change to the roll.
    Change(&'a SignedChange),
}

impl<'a> From<&'a Submission> for Request<'a> {
    fn from(submission: &'a Submission) -> Self {
        Self::Submission(submission)
    }
}

impl<'a> From<&'a SignedChange> for Request<'a> {
    fn from(change: &'a SignedChange) -> Self {
        Self::Change(change)
    }
}
