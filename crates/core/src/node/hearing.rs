//! Gossip: the one place where it is dispatched, and the tick that sends the ledger's.

use bytes::Bytes;
use parmix_protocol::{
    GiveUp, Signed, Statement,
    chain::{Fork, NodeId},
};

use super::{Core, Effects, Now, Unsaved, Write};
use crate::{
    closing::Reading,
    fork,
    gossip::{Cost, Gossip, MAX_STATEMENTS, Outgoing},
    ledger::Given,
};

impl Core {
    pub(super) fn hear(&self, from: NodeId, message: Bytes, now: Now) -> Unsaved<Effects> {
        let mut effects = Effects::default();
        if Cost::of(&message) == Cost::Queued {
            effects.check_relays = self.inbox.lock().push(from, message, now);
            return self.nothing_to_save(effects);
        }
        let is_honest = match borsh::from_slice(&message) {
            Ok(Gossip::Statement(signed)) => self.hear_statements(from, vec![signed], &mut effects),
            Ok(Gossip::Statements(all)) => {
                all.len() <= MAX_STATEMENTS && self.hear_statements(from, all, &mut effects)
            }
            Ok(Gossip::Changes(changes)) => {
                effects.wake_board = true;
                self.ledger.hear_changes(changes)
            }
            Ok(Gossip::Words(words)) => {
                effects.wake_board = true;
                self.ledger.hear_words(words)
            }
            Ok(Gossip::Consents(consents)) if self.ledger.hear_consents(&consents) => {
                return self.after(Write::Extensions, effects);
            }
            Ok(Gossip::Consents(_)) => false,
            Ok(Gossip::Presences(bytes)) => self.ledger.hear_presences(bytes.into(), now),
            Ok(Gossip::Missing(members)) => self.ledger.hear_missing(from, members, now),
            Ok(Gossip::Backlog) => self.ledger.hear_backlog(from, now),
            Ok(Gossip::Assurance(signed)) => self.hear_assurance(from, signed, now, &mut effects),
            Ok(Gossip::Challenge(root)) => {
                effects.send.extend(self.hear_challenge(from, root, now));
                true
            }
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
            Ok(Gossip::EarlyOutput(early)) => {
                effects.review_plan = true;
                self.peers(now).0.hear_early_output(from, early)
            }
            Ok(Gossip::Fork(evidence)) => return self.hear_fork(from, evidence),
            // These were queued above.
            Ok(Gossip::Submissions(_)) => true,
            Ok(Gossip::Act(_)) | Err(_) => false,
        };
        if !is_honest {
            effects.liars.insert(from);
        }
        self.nothing_to_save(effects)
    }

    /// Returns whether the statements are authentic.
    fn hear_statements(
        &self,
        from: NodeId,
        all: Vec<Signed<Statement>>,
        effects: &mut Effects,
    ) -> bool {
        let are_authentic = self.ledger.hear_statements(from, &all);
        if are_authentic {
            effects.review_plan |=
                all.iter().any(|it| matches!(it.body, Statement::Offer(_) | Statement::Coin(_)));
            effects.statements.extend(all);
            effects.wake_board = true;
        }
        are_authentic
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

    pub(super) fn check_queued_relays(&self, given: &mut [Given], now: Now) -> Option<Effects> {
        let batch = self.inbox.lock().take();
        if batch.is_empty() && given.is_empty() {
            return None;
        }
        let mut effects = Effects { wake_board: true, ..Effects::default() };
        let mut decoded = Vec::new();
        for (from, message) in batch {
            match borsh::from_slice(&message) {
                Ok(Gossip::Submissions(bytes)) => decoded.push((from, bytes)),
                _ => _ = effects.liars.insert(from),
            }
        }
        effects.liars.extend(self.ledger.hear_submissions(&decoded, given, now.clock.unix_ms()));
        self.inbox.lock().penalize(&effects.liars, now);
        Some(effects)
    }

    pub(super) fn tick(&self, caught_up: bool, now: Now) -> Effects {
        let now_ms = now.clock.unix_ms();
        let changes = self.ledger.change_count();
        let (peers, steady_ms) = self.peers(now);
        let lacks_changes = peers.presence.lacks_changes(changes, steady_ms);
        let silence_ms = peers.presence.quorum_silence_ms(steady_ms);
        let peers_block_seal = peers.presence.is_seal_blocked(steady_ms);
        drop(peers);
        let clock_lead_ms = self.clocks.lock().lead_ms();
        let reading =
            Reading { now, caught_up, lacks_changes, silence_ms, clock_lead_ms, peers_block_seal };
        let work_before = self.ledger.work(&[], now_ms);
        let send = self.ledger.tick(reading, &self.key);
        // A tick can pool the node's own statements, and can end the wait for the seal.
        let wake_board = self.ledger.work(&[], now_ms) != work_before;
        Effects { send, wake_board, ..Effects::default() }
    }

    /// Offers an authentic statement to every leader, this node included.
    pub(super) fn post(&self, signed: Signed<Statement>) -> Effects {
        let mut effects = Effects::default();
        self.add_posts(vec![signed], &mut effects);
        effects
    }

    pub(super) fn add_posts(&self, statements: Vec<Signed<Statement>>, effects: &mut Effects) {
        effects.send.extend(Outgoing::of_statements(&statements));
        if !statements.is_empty() {
            self.ledger.pool_statements(statements.iter().map(|signed| (signed.clone(), true)));
            effects.statements.extend(statements);
            effects.wake_board = true;
        }
    }

    /// Keeps an operator's notice. This server's own then goes out with each heartbeat.
    pub(super) fn take_notice(&self, notice: Signed<GiveUp>, now: Now) -> Effects {
        let mut effects = Effects::default();
        let is_fresh = notice.body.is_fresh(now.clock.unix_ms());
        if !is_fresh || !self.notices.lock().keep(self.ledger.round(), notice, now.clock.unix_ms())
        {
            effects.liars.insert(self.ledger.me());
        }
        effects
    }
}
