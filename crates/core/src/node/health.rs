//! Whether a node is ready.

use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{GiveUp, Held, Signed, chain::NodeId};

use super::{Core, Now};
use crate::{
    closing::{Missing, SealWait},
    fork,
    tuning::presence::BOARD_STALLED_MS,
};

/// What is amiss with a node, and with the others as it sees them.
#[derive(Debug)]
pub struct Health {
    /// For how long the board has stood still, if that is too long.
    pub stalled_for_ms: Option<u64>,
    /// Whether the node was paused until just now, and cannot tell yet whether the board has moved on.
    pub has_just_woken: bool,
    /// Whether the blocks that it gets are old ones, which it has missed.
    pub is_behind: bool,
    /// How far its clock is ahead of most nodes' (behind, if negative), if that is too far.
    pub clock_error_ms: Option<i64>,
    /// The blobs of the record that it signed for and does not hold.
    pub owed_blobs: Vec<Held>,
    /// The blobs that some server has named as lost, and that this one lacks. A remix may follow.
    pub missing_blobs: Vec<Digest>,
    /// The height at which the board has forked, if the node has evidence of that.
    pub forked_at: Option<u64>,
    /// The other nodes that have not been heard from lately.
    pub absent: Vec<NodeId>,
    /// The nodes that are catching up, this one included.
    pub catching_up: Vec<NodeId>,
    /// What the seal waits for, if the cutoff has passed.
    pub seal_wait: Option<SealWait>,
    /// The members who were about to vote, and seem to have been cut off.
    pub missing_members: Option<Missing>,
    /// Whether the seal has been due for as long as a board may stand still. One that waits for it rests, and so is not stalled.
    pub is_seal_overdue: bool,
    /// The servers that have consented to a later cutoff than the board's, which is still ahead.
    pub consenting: Vec<ServerId>,
    /// Servers' notices that they expect no result, unless they have lapsed.
    pub gave_up: Vec<Signed<GiveUp>>,
}

impl Health {
    /// Whether nothing here keeps a node that has caught up from calling itself ready.
    pub fn is_ready(&self) -> bool {
        self.stalled_for_ms.is_none()
            && !self.is_seal_overdue
            && !self.is_behind
            && self.forked_at.is_none()
            && !self.has_just_woken
            && self.clock_error_ms.is_none()
            && self.owed_blobs.is_empty()
    }
}

impl Core {
    /// Whether the node has evidence that the board has forked.
    pub fn knows_of_fork(&self) -> bool {
        fork::is_known(self.disk.as_ref())
    }

    /// If a majority of the servers has given the round up: the first of their notices to lapse.
    pub fn given_up(&self, clock_ms: u64) -> Option<GiveUp> {
        let mut notices = self.notices.lock().all(clock_ms);
        notices.sort_by_key(|notice| std::cmp::Reverse(notice.body.time_ms));
        notices.into_iter().nth(self.ledger().round().majority() - 1).map(|notice| notice.body)
    }

    pub(super) fn examine(&self, caught_up: bool, now: Now) -> Health {
        let (me, progress) = (self.ledger.me(), self.ledger.snapshot().progress);
        // A node that has seen the round end has missed nothing, and has no deadline left to keep.
        let is_running = progress.ending().is_none();
        let owed_blobs = match progress.round().as_server(me) {
            Some(server) => self.debts.lock().owed(&progress, server, self.disk.as_ref()),
            None => Vec::new(),
        };
        let (missing_blobs, gave_up) = {
            let notices = self.notices.lock();
            (notices.missing_blobs.clone(), notices.all(now.clock.unix_ms()))
        };
        let clock_error_ms = self.clocks.lock().error_ms().filter(|_| is_running);
        let forked_at = fork::evidence(self.disk.as_ref()).map(|evidence| evidence.height());
        let seal_wait = self.ledger.seal_wait(now.clock);
        let missing_members = self.ledger.missing(now).filter(|_| !progress.closed());
        let is_overdue = now.clock.has_reached(progress.cutoff_ms() + BOARD_STALLED_MS);
        let passed_ms = progress.cutoff_ms().max(now.clock.unix_ms());
        let mut consents = self.ledger.consents();
        consents.retain(|consent| consent.body.cutoff_ms > passed_ms);
        let mut consenting = Vec::from_iter(consents.iter().map(|consent| consent.server));
        consenting.sort_unstable();
        consenting.dedup();

        let (peers, steady_ms) = self.peers(now);
        let mut catching_up = peers.presence.catching_up();
        if !caught_up {
            catching_up.push(me);
        }
        Health {
            stalled_for_ms: peers.presence.stalled_for_ms(steady_ms).filter(|_| is_running),
            has_just_woken: is_running && peers.presence.has_just_woken(now.uptime_ms()),
            // By a wrong clock all blocks may look old.
            is_behind: is_running
                && clock_error_ms.is_none()
                && peers.presence.is_behind(steady_ms, now.uptime_ms()),
            clock_error_ms,
            owed_blobs,
            missing_blobs,
            forked_at,
            absent: peers.absent(steady_ms),
            catching_up,
            seal_wait,
            missing_members,
            is_seal_overdue: is_running && is_overdue && !progress.closed(),
            consenting,
            gave_up,
        }
    }
}
