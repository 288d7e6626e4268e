//! The gossip that is about nodes and not about entries: heartbeats, and what goes out with them.

use parmix_protocol::chain::NodeId;

use super::{Core, Effects, Now, Vitals};
use crate::{
    closing::Trouble,
    fork,
    gossip::{Gossip, Heartbeat, Outgoing},
};

impl Core {
    pub(super) fn beat(&self, vitals: Vitals, now: Now) -> Effects {
        let Vitals { caught_up, board_rested_ago_ms, lacks_secret, shed_ms } = vitals;
        let (mut peers, steady_ms) = self.peers(now);
        peers.presence.running(now.uptime_ms());
        peers.link.sample(steady_ms);
        if let Some(ago_ms) = board_rested_ago_ms {
            peers.presence.board_is_well(ago_ms, steady_ms, now.uptime_ms());
        }
        let in_step = peers.contact(caught_up, steady_ms).in_step;
        let announcement = peers.announcement(steady_ms);
        let work_rate = peers.presence.own_work_rate();
        drop(peers);
        self.assurances.lock().caught_up = caught_up;
        // A time in the future was read from a clock that has since been set back.
        if let Some(shed_ms) = shed_ms.filter(|&ms| ms <= now.clock.unix_ms()) {
            self.ledger.note_trouble(Trouble::Absent, shed_ms, shed_ms);
        }

        let server = self.ledger.round().as_server(self.ledger.me());
        let gave_up = server.and_then(|me| self.notices.lock().of(me, now.clock.unix_ms()));
        let heartbeat = Heartbeat {
            can_work: self.mixer.is_some() && !lacks_secret && in_step,
            catching_up: !caught_up,
            gave_up,
            clock_ms: now.clock.unix_ms(),
            holds_back: self.ledger.holds_back(now.clock),
            changes: self.ledger.change_count(),
            ahead: self.clocks.lock().peers_ahead(),
            work_rate,
        };
        let mut send = vec![Outgoing::to_all(Gossip::Heartbeat(heartbeat))];
        if let Some(announcement) = announcement {
            send.push(Outgoing::to_all(Gossip::Downloads(announcement)));
        }
        // Nodes that cannot see the fork themselves must stop decrypting too.
        if let Some(evidence) = fork::evidence(self.disk.as_ref()) {
            send.push(Outgoing::to_all(Gossip::Fork(evidence.into())));
        }
        Effects { send, ..Effects::default() }
    }

    /// Returns whether an honest node could have sent it.
    pub(super) fn hear_heartbeat(&self, from: NodeId, heartbeat: Heartbeat, now: Now) -> bool {
        let Heartbeat {
            can_work,
            catching_up,
            gave_up,
            clock_ms,
            holds_back,
            changes,
            ahead,
            work_rate,
        } = heartbeat;
        let own_changes = self.ledger.change_count();
        self.clocks.lock().hear(from, clock_ms, &ahead, now.clock.unix_ms());
        let (mut peers, steady_ms) = self.peers(now);
        peers.presence.note_catching_up(from, catching_up);
        peers.presence.note_holding_back(from, holds_back);
        peers.presence.note_changes(from, changes, own_changes, steady_ms);
        peers.presence.note_work_rate(from, work_rate);
        peers.presence.heartbeat(from, can_work, steady_ms);
        drop(peers);
        gave_up.is_none_or(|notice| {
            self.notices.lock().keep(self.ledger.round(), notice, now.clock.unix_ms())
        })
    }
}
