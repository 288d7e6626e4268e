//! How a node's board is doing.

use std::time::Duration;

use parmix_api::traffic::Received;
use parmix_protocol::chain::NodeId;

use crate::timings::Timings;

/// What a node is doing on the board. Only a node that is `Voting` should answer clients.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    /// It is replaying its own blocks, or fetching those that it lacks.
    #[default]
    CatchingUp,
    /// It has replayed its own blocks, but too few nodes have answered to form a quorum with it,
    /// so it cannot know whether its disk is old.
    Waiting,
    /// Its vote journal may be lost, so it is silent until past every view it could have voted in.
    Rejoining,
    /// It takes full part, whether or not enough others do.
    Voting,
}

/// A snapshot of a node's board.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// What the node is doing.
    pub mode: Mode,
    /// The highest view that it has seen certified.
    pub view: u64,
    /// The height of the last block given to the app.
    pub height: u64,
    /// If the board makes no block because none is needed: how long ago a quorum's heartbeats showed that.
    pub last_seen_resting: Option<Duration>,
    /// Whether the board is known to be further on than this node. That is usual for a moment in each view.
    pub is_left_behind: bool,
    /// The bytes received from other nodes since the start, but for the app's own gossip.
    pub received: Received,
    /// Where the time of its views has gone.
    pub timings: Timings,
    /// The other nodes that have sent nothing for some seconds.
    pub unheard: Vec<NodeId>,
    /// The other nodes that have sent no vote for some seconds. A node that takes part repeats its
    /// last vote while the board is stuck, and says that it has nothing to vote on while the board rests.
    pub not_voting: Vec<NodeId>,
    /// The nodes that have lost their journals, if they are so many that none of them can vote again.
    pub stranded: Vec<NodeId>,
}
