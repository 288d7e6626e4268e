//! All that a node's [plan](super::plan) depends on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    register::{RegisterId, Standing},
    version::VERSION,
};
use serde::{Deserialize, Serialize};

use super::Asked;

/// What a node's folder holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stored {
    pub is_server: bool,
    pub tolerate: usize,
    /// It was restored, and has yet to hear from its peers what it has lost.
    pub is_newly_restored: bool,
    pub registers: BTreeMap<RegisterId, Register>,
    pub votes: BTreeMap<Digest, Vote>,
    /// The registers of earlier federations that it has lost, and has yet to ask a peer for.
    pub lost_registers: BTreeSet<RegisterId>,
    /// Why each file that it needs cannot be read. Nothing is done to an item that is missing above for that reason.
    pub unreadable: Vec<String>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Register {
    /// The operator has said yes to it, or to a vote on it.
    pub is_approved: bool,
    pub is_removed: bool,
    /// The operator once removed it, and has approved nothing on it since a proposal brought its files back.
    pub is_left: bool,
    /// The node has seen that its board has made a block.
    pub has_run: bool,
    pub has_files: bool,
    /// Without its record of its own votes, a node needs most others to have theirs.
    pub has_journal: bool,
    pub is_of_present_federation: bool,
    /// It is a successor, and the node has no proof that the roll has passed to it.
    pub awaits_roll: bool,
    /// It is a successor that has run, and the node has yet to get that proof.
    pub lacks_proof: bool,
    /// It awaits a roll that has gone to another register.
    pub is_passed_over: bool,
    /// From then on, nodes without journals cannot begin its board.
    pub begin_by_ms: u64,
    pub ends_ms: u64,
}

/// Whether a node runs a register that its operator has not removed.
pub(crate) fn takes_part(is_approved: bool, has_run: bool) -> bool {
    is_approved || has_run
}

impl Register {
    pub(super) fn is_joined(&self) -> bool {
        !self.is_removed && takes_part(self.is_approved, self.has_run)
    }
}

/// A round or a series.
#[derive(Clone, Debug, Default)]
pub(crate) struct Vote {
    pub is_series: bool,
    /// A chair's round has none, nor has one whose proposal is not here.
    pub place: Option<Place>,
    pub is_approved: bool,
    pub asked: Asked,
    /// It is removed by the operator, and not by the node's own tidying.
    pub is_declined: bool,
    pub has_files: bool,
    pub has_secret: bool,
    /// The node has seen its board approve it.
    pub has_begun: bool,
    pub is_key_retired: bool,
    pub is_withdrawn: bool,
    pub knows_of_fork: bool,
    /// It is kept, and no register will serve it: it is of version 3, or only its id is known.
    pub lacks_register: bool,
    /// An approval after this is of no use.
    pub cutoff_ms: u64,
}

/// Where the organiser has proposed a round or a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub register: RegisterId,
    /// The id of the first proposal of the same vote.
    pub vote: Digest,
    pub at_ms: u64,
}

impl Place {
    pub(super) fn corrects(self, earlier: Self) -> bool {
        self.vote == earlier.vote && self.at_ms > earlier.at_ms
    }
}

/// What a running node knows beside its folder.
#[derive(Clone, Debug, Default)]
pub(crate) struct Observed {
    pub now_ms: u64,
    /// The latest of each other server. A witness's is left out, since witnesses may lie beside T servers.
    pub reports: Vec<Arc<Report>>,
    pub boards: BTreeMap<RegisterId, Board>,
    pub live_rounds: Vec<LiveRound>,
    /// The finished rounds of which it may lack what it signed for.
    pub owed_records: Vec<RoundId>,
    /// Its clock differs from those of most peers, and of more than can lie.
    pub is_clock_wrong: bool,
    /// It ends TLS itself, and has no certificate that members would accept.
    pub lacks_certificate: bool,
    /// Why each register last stopped, and why each finished round cannot be served.
    pub failures: BTreeMap<Digest, String>,
}

/// What a node tells its peers of its own life.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Report {
    /// The protocol version of its program. Releases up to 0.5.0 name none.
    pub version: u32,
    /// The registers that it runs, and the rounds and series that its operator has approved and that have not ended.
    pub backed: BTreeSet<Digest>,
    /// Those of the registers whose boards have made a block.
    pub running: BTreeSet<Digest>,
    /// The rounds whose boards have retired the key.
    pub retired: BTreeSet<Digest>,
    /// Those of them that never opened, and have no record.
    pub withdrawn: BTreeSet<Digest>,
}

impl Stored {
    /// Its report on those `recent` items that peers may still hold as proposals.
    pub(crate) fn report(&self, recent: &[Digest]) -> Report {
        let mut report = Report { version: VERSION, ..Report::default() };
        for &id in recent {
            let register = self.registers.get(&RegisterId(id));
            report.backed.extend(register.is_some_and(Register::is_joined).then_some(id));
            report
                .running
                .extend(register.is_some_and(|it| it.is_joined() && it.has_run).then_some(id));
            let Some(vote) = self.votes.get(&id) else { continue };
            report.backed.extend((vote.is_approved && vote.asked == Asked::Nothing).then_some(id));
            report.retired.extend(vote.is_key_retired.then_some(id));
            report.withdrawn.extend(vote.is_withdrawn.then_some(id));
        }
        report
    }
}

/// A register's board as this node runs it, which may be behind.
#[derive(Clone, Debug, Default)]
pub(crate) struct Board {
    pub height: u64,
    /// Why it could take no entry from this node now.
    pub trouble: Option<String>,
    pub has_successor: bool,
    /// The node has signed a later register of the line, and backs nothing more here.
    pub is_stopped: bool,
    pub listed: Vec<Listing>,
}

/// A round or a series on a board.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Listing {
    pub id: Digest,
    pub is_series: bool,
    pub standing: Standing,
    pub has_opened: bool,
    /// The board has this server's approval of it, and it has not ended.
    pub has_own_approval: bool,
}

/// A round that has begun here and not finished.
#[derive(Clone, Debug)]
pub(crate) struct LiveRound {
    pub id: RoundId,
    pub register: Option<RegisterId>,
    pub trouble: Option<String>,
    /// It can never be sealed, since its register has a successor.
    pub is_superseded: bool,
}
