//! The ledgers' gossip and timers.

use parmix_core::{
    gossip::{Gossip, Incoming, Outgoing},
    ledger::{Save, Tick},
};
use parmix_crypto::ServerId;
use parmix_protocol::{Consent, Extension, ExtensionState, Signed, Statement, chain::NodeId};

use super::{World, setup::EPOCH_MS};

impl World {
    /// Ticks a node's ledger as often as it asks for.
    pub(super) fn keep_ticking(&mut self, node: usize) {
        if self.process(node).progress().ending().is_some() {
            // A remix may take the round up again.
            return self.in_process(node, 1000, move |world| world.keep_ticking(node));
        }
        self.tick_ledger(node);
        let (ledger, now_ms) = (self.process(node).ledger.clone(), self.clock_ms(node));
        let disk = self.nodes[node].disk.clone();
        match ledger.next_save(now_ms) {
            Some(Save::Append(bytes)) => disk.platter().data.submissions.extend(bytes),
            Some(Save::Replace(bytes)) => disk.platter().data.submissions = bytes,
            None => {}
        }
        if !self.save_extensions(node) {
            return;
        }
        if let Some(Extension { cutoff_ms, .. }) = ledger.extension()
            && ledger.extension_state(cutoff_ms) == ExtensionState::Held
            && !self.scenario.is_liar(node)
            && self.watch.holds_extension(node, cutoff_ms - EPOCH_MS)
        {
            self.count("certain extension");
        }
        let liar = self.liar(node).filter(|_| !ledger.snapshot().progress.closed());
        for outgoing in liar.map(|liar| liar.gossip(now_ms)).unwrap_or_default() {
            self.send(node, outgoing);
        }
        let delay_ms = ledger.next_tick_ms(now_ms).unwrap_or(0);
        self.in_process(node, delay_ms, move |world| world.keep_ticking(node));
    }

    /// Returns whether the node still runs.
    pub(super) fn save_extensions(&mut self, node: usize) -> bool {
        let disk = self.nodes[node].disk.clone();
        let is_saved = self.process(node).ledger.save_extensions(disk.as_ref()).is_ok();
        if !is_saved {
            self.stop_for_disk(node);
        }
        is_saved
    }

    /// The operator gives the node their consent to a later cutoff.
    pub(super) fn consent(&mut self, node: usize, cutoff_ms: u64) {
        let (round, consent) = (self.setup.round.id(), Consent { cutoff_ms: EPOCH_MS + cutoff_ms });
        let signed = Signed::new(round, ServerId(node as u16), &self.key(node), consent);
        assert!(self.process(node).ledger.hear_consents(&[signed]));
    }

    pub(super) fn tick_ledger(&mut self, node: usize) {
        let (now_ms, key) = (self.clock_ms(node), self.key(node));
        let process = self.process(node);
        let tick = Tick { now_ms, read_until_ms: now_ms, caught_up: process.votes, key: &key };
        for outgoing in process.ledger.tick(&tick) {
            self.send(node, outgoing);
        }
    }

    /// Sends something that may be lost, and whose sender will not know.
    pub(super) fn send(&mut self, from: usize, Outgoing { to, gossip }: Outgoing) {
        for peer in 0..self.nodes.len() {
            if to.map_or(peer != from, |to| to.index() == peer)
                && self.reaches(from, peer)
                && !self.dice.percent(self.scenario.weather.lost_gossip_percent)
            {
                let (delay_ms, gossip) =
                    (self.latency() + self.queue_ms(from, peer), gossip.clone());
                let gossip = match self.liar(from) {
                    Some(liar) => liar.tell(NodeId(peer as u16), gossip),
                    None => gossip,
                };
                self.in_process(peer, delay_ms, move |world| world.deliver(from, peer, gossip));
            }
        }
    }

    pub(super) fn tell(&mut self, from: usize, to: usize, signed: Signed<Statement>) {
        let gossip = Gossip::Statement(signed);
        if to == from {
            self.deliver(from, to, gossip);
        } else {
            self.send(from, Outgoing { to: Some(NodeId(to as u16)), gossip });
        }
    }

    fn deliver(&mut self, sender: usize, to: usize, gossip: Gossip) {
        let (ledger, arrived_ms) = (self.process(to).ledger.clone(), self.clock_ms(to));
        let from = NodeId(sender as u16);
        let mut is_honest = true;
        match gossip {
            // Every statement here is authentic, and checking that would slow the runs down.
            Gossip::Statement(signed) => {
                let from_author = signed.server.index() == sender;
                ledger.pool_statement(signed, from_author);
            }
            Gossip::Report(report) => ledger.hear_report(from, report, arrived_ms),
            Gossip::Changes(changes) => is_honest = ledger.hear_changes(changes),
            Gossip::Consents(consents) => is_honest = ledger.hear_consents(&consents),
            Gossip::Appeal(appeal) => {
                let process = self.process(to);
                is_honest = process.peers.hear_appeal(from, appeal, process.steady_ms);
            }
            Gossip::EarlyOutput(early) => {
                is_honest = self.process(to).peers.hear_early_output(from, early);
            }
            Gossip::Held(list) => is_honest = ledger.hear_held(list),
            gossip => {
                let incoming = Incoming { from, arrived_ms, gossip };
                is_honest = ledger.hear_submissions(&[incoming]).is_empty();
            }
        }
        assert!(is_honest || self.scenario.is_liar(sender), "node {to} takes {sender} for a liar");
    }
}
