//! Gossip: the one place where it is dispatched, and the tick that sends the ledger's.

use bytes::Bytes;
use parmix_protocol::{
    GiveUp, Signed, Statement,
    chain::{Fork, NodeId},
};

use super::{Core, Effects, Now, Unsaved, Write};
use crate::{
    fork,
    gossip::{Cost, Gossip, Incoming, Outgoing},
    ledger::Tick,
};

impl Core {
    pub(super) fn hear(&self, from: NodeId, message: Bytes, now: Now) -> Unsaved<Effects> {
        let mut effects = Effects::default();
        if Cost::of(&message) == Cost::Queued {
            effects.check_relays = self.inbox.lock().push(from, message, now);
            return self.nothing_to_save(effects);
        }
        let is_honest = match borsh::from_slice(&message) {
            Ok(Gossip::Statement(signed)) => {
                let is_authentic = self.ledger.hear_statement(from, signed.clone());
                if is_authentic {
                    effects.statements.push(signed);
                    effects.wake_board = true;
                }
                is_authentic
            }
            Ok(Gossip::Changes(changes)) => {
                effects.wake_board = true;
                self.ledger.hear_changes(changes)
            }
            Ok(Gossip::Report(report)) => {
                self.ledger.hear_report(from, report, now.clock_ms);
                true
            }
            Ok(Gossip::Held(list)) => self.ledger.hear_held(from, list, now.clock_ms),
            Ok(Gossip::Pulse(pulse)) => {
                self.ledger.hear_pulse(from, pulse, now.clock_ms);
                true
            }
            Ok(Gossip::Consents(consents)) => self.ledger.hear_consents(&consents),
            Ok(Gossip::Heartbeat(heartbeat)) => self.hear_heartbeat(from, heartbeat, now),
            Ok(Gossip::Downloads(announcement)) => {
                let (mut peers, steady_ms) = self.peers(now);
                peers.hear_announcement(from, &announcement, steady_ms);
                effects.review_downloads = true;
                true
            }
            Ok(Gossip::Appeal(appeal)) => {
                let (mut peers, steady_ms) = self.peers(now);
                peers.hear_appeal(from, appeal, steady_ms)
            }
            Ok(Gossip::EarlyOutput(early)) => self.peers(now).0.hear_early_output(from, early),
            Ok(Gossip::Fork(evidence)) => return self.hear_fork(from, evidence),
            // These were queued above.
            Ok(Gossip::Submissions(_) | Gossip::Echo(_)) => true,
            Err(_) => false,
        };
        if !is_honest {
            effects.liars.insert(from);
        }
        self.nothing_to_save(effects)
    }

    pub(super) fn hear_fork(&self, from: NodeId, evidence: Box<Fork>) -> Unsaved<Effects> {
        let mut effects = Effects::default();
        // Every node that knows of a fork repeats its evidence with each heartbeat, and one piece is enough.
        if fork::is_known(self.disk.as_ref()) {
            return self.nothing_to_save(effects);
        }
        if evidence.verify(self.ledger.round().committee()).is_err() {
            effects.liars.insert(from);
            return self.nothing_to_save(effects);
        }
        self.after(Write::Fork(evidence), effects)
    }

    pub(super) fn check_queued_relays(&self, now: Now) -> Option<Effects> {
        let batch = self.inbox.lock().take()?;
        let mut effects = Effects { wake_board: true, ..Effects::default() };
        let mut decoded = Vec::new();
        for &(from, arrived_ms, ref message) in &batch.messages {
            match borsh::from_slice(message) {
                Ok(gossip) => decoded.push(Incoming { from, arrived_ms, gossip }),
                Err(_) => _ = effects.liars.insert(from),
            }
        }
        effects.liars.extend(self.ledger.hear_submissions(&decoded));
        self.inbox.lock().finish(batch, &effects.liars, now);
        Some(effects)
    }

    pub(super) fn tick(&self, caught_up: bool, now: Now) -> Effects {
        let now_ms = now.clock_ms;
        let (peers, steady_ms) = self.peers(now);
        let silence_ms = peers.presence.quorum_silence_ms(steady_ms);
        drop(peers);
        self.ledger.note_tick(now_ms, silence_ms);
        let error_ms = self.clocks.lock().error_ms();
        self.ledger.note_clock(now_ms, error_ms.unwrap_or(0).min(0).unsigned_abs());
        // A relayed ballot counts as held from its arrival, so the node has not drained while one is unread.
        let read_until_ms = self.inbox.lock().read_until_ms(now_ms);
        let work_before = self.ledger.work(&[], now_ms);
        let send = self.ledger.tick(&Tick { now_ms, read_until_ms, caught_up, key: &self.key });
        // A tick can pool entries: the node's own statements, and submissions that were put aside.
        let wake_board = self.ledger.work(&[], now_ms) != work_before;
        Effects { send, wake_board, ..Effects::default() }
    }

    /// Offers an authentic statement to every leader, this node included.
    pub(super) fn post(&self, signed: Signed<Statement>) -> Effects {
        let mut effects = Effects::default();
        self.add_post(signed, &mut effects);
        effects
    }

    pub(super) fn add_post(&self, signed: Signed<Statement>, effects: &mut Effects) {
        self.ledger.pool_statement(signed.clone(), true);
        effects.send.push(Outgoing::to_all(Gossip::Statement(signed.clone())));
        effects.statements.push(signed);
        effects.wake_board = true;
    }

    /// Keeps an operator's notice. This server's own then goes out with each heartbeat.
    pub(super) fn take_notice(&self, notice: Signed<GiveUp>, now: Now) -> Effects {
        let mut effects = Effects::default();
        let is_fresh = notice.body.is_fresh(now.clock_ms);
        if !is_fresh || !self.notices.lock().keep(self.ledger.round(), notice, now.clock_ms) {
            effects.liars.insert(self.ledger.me());
        }
        effects
    }
}
