//! The gossip that is about nodes and not about entries: heartbeats, notices, and who has which pieces.

use std::{sync::Arc, time::Duration};

use parmix_core::{
    drain::outage::Reading, fork, gossip::Gossip, job::JobError, tuning::presence::HEARTBEAT_MS,
};
use parmix_protocol::chain::NodeId;

use super::{Error, Node};

impl Node {
    pub(crate) async fn beat(self: Arc<Self>) -> Result<(), Error> {
        loop {
            self.peers.with(|peers, now_ms| {
                peers.presence.running(self.clock.uptime_ms());
                peers.link.sample(now_ms);
            });
            if let Some(ago) = self.board.health().last_seen_resting {
                let ago_ms = u64::try_from(ago.as_millis()).unwrap_or(u64::MAX);
                self.peers.with(|peers, now_ms| {
                    peers.presence.board_is_well(now_ms.saturating_sub(ago_ms), now_ms);
                });
            }
            self.ledger.note_reading(self.reading());
            let can_work = self.has_worker && self.contact().in_step;
            let gave_up = self.server().and_then(|me| self.notices.of(me));
            let ahead = self.monitor.clocks.lock().peers_ahead();
            self.gossip.broadcast(Gossip::Heartbeat {
                can_work,
                catching_up: !self.caught_up(),
                gave_up,
                now_ms: self.clock.now_ms(),
                ahead,
            });
            if let Some(announcement) = self.peers.with(|peers, now_ms| peers.announcement(now_ms))
            {
                self.gossip.broadcast(Gossip::Downloads(announcement));
            }
            self.monitor.log(self.trouble());
            if let Some(fork) = fork::evidence(self.files.as_ref()) {
                self.gossip.broadcast(Gossip::Fork(fork.into()));
            }
            tokio::time::sleep(Duration::from_millis(HEARTBEAT_MS)).await;
        }
    }

    fn reading(&self) -> Reading {
        let hears_quorum =
            self.peers.with(|peers, now_ms| peers.presence.has_quorum(&peers.link, now_ms));
        Reading {
            now_ms: self.clock.now_ms(),
            has_quorum: hears_quorum && self.caught_up(),
            shed_ms: self.last_shed_ms(),
        }
    }

    /// Takes a message that is not for the ledger. Returns whether an honest node could have sent it.
    pub(crate) async fn hear(self: Arc<Self>, from: NodeId, gossip: Gossip) -> Result<bool, Error> {
        Ok(match gossip {
            Gossip::Heartbeat { can_work, catching_up, gave_up, now_ms, ahead } => {
                self.monitor.clocks.lock().hear(from, now_ms, &ahead, self.clock.now_ms());
                self.peers.with(|peers, now_ms| {
                    peers.presence.note_catching_up(from, catching_up);
                    peers.presence.heartbeat(from, can_work, now_ms);
                });
                gave_up.is_none_or(|notice| self.notices.keep(self.round(), notice))
            }
            Gossip::Downloads(heard) => {
                self.peers.with(|peers, now_ms| peers.hear_announcement(from, &heard, now_ms));
                self.fetcher.review();
                true
            }
            Gossip::Appeal(appeal) => {
                self.peers.with(|peers, now_ms| peers.hear_appeal(from, appeal, now_ms))
            }
            Gossip::EarlyOutput(early) => {
                self.peers.with(|peers, _| peers.hear_early_output(from, early))
            }
            Gossip::Fork(fork) => {
                let keep = move || fork::keep(self.files.as_ref(), self.round().committee(), &fork);
                tokio::task::spawn_blocking(keep).await?.map_err(JobError::Disk)?
            }
            _ => false,
        })
    }
}
