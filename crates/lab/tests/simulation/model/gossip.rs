//! Events for the nodes' cores, and the gossip that comes of them.

use bytes::Bytes;
use parmix_core::{
    Effects, Event, Unsaved,
    gossip::{Gossip, Outgoing},
};
use parmix_crypto::ServerId;
use parmix_protocol::{Consent, Extension, ExtensionState, Signed, Statement, chain::NodeId};

use super::{World, setup::EPOCH_MS};

impl World {
    /// Gives a node's core an event. Returns `None` if the node is dead by then, or its disk fails.
    pub(super) fn handle(&mut self, node: usize, event: Event) -> Option<Effects> {
        self.nodes[node].process.as_ref()?;
        let now = self.now(node);
        let unsaved = self.process(node).core.handle(event, now);
        self.save(node, unsaved)
    }

    /// If the write fails, the node stops.
    pub(super) fn save<T>(&mut self, node: usize, unsaved: Unsaved<T>) -> Option<T> {
        let saved = unsaved.save(self.nodes[node].disk.as_ref()).ok();
        if saved.is_none() {
            self.stop_for_disk(node);
        }
        saved
    }

    /// Ticks a node's ledger as often as it asks for.
    pub(super) fn keep_ticking(&mut self, node: usize) {
        if self.process(node).progress().ending().is_some() {
            // A remix may take the round up again.
            return self.in_process(node, 1000, move |world| world.keep_ticking(node));
        }
        self.tick_ledger(node);
        let (core, now_ms) = (self.process(node).core.clone(), self.clock_ms(node));
        if let Some(Extension { cutoff_ms, .. }) = core.ledger().extension()
            && let Some(status) = self.save(node, core.extend(&[], cutoff_ms).unwrap())
            && status.state == ExtensionState::Held
            && !self.scenario.is_liar(node)
            && self.watch.holds_extension(node, cutoff_ms - EPOCH_MS)
        {
            self.count("certain extension");
        }
        let liar = self.liar(node).filter(|_| !core.ledger().snapshot().progress.closed());
        for outgoing in liar.map(|liar| liar.gossip(now_ms)).unwrap_or_default() {
            self.send(node, outgoing);
        }
        let delay_ms = core.pace(now_ms).max_tick_ms.unwrap_or(0);
        self.in_process(node, delay_ms, move |world| world.keep_ticking(node));
    }

    /// The operator gives the node their consent to a later cutoff.
    pub(super) fn consent(&mut self, node: usize, cutoff_ms: u64) {
        let (round, consent) = (self.setup.round.id(), Consent { cutoff_ms: EPOCH_MS + cutoff_ms });
        let signed = Signed::new(round, ServerId(node as u16), &self.key(node), consent);
        let core = &self.process(node).core;
        assert!(core.extend(std::slice::from_ref(&signed), EPOCH_MS + cutoff_ms).is_some());
        let _ = self.handle(node, parmix_core::Event::OwnConsent(signed));
    }

    pub(super) fn tick_ledger(&mut self, node: usize) {
        let (is_flooded, now_ms) = (self.is_flooded(node), self.now_ms);
        let flooded_ms = &mut self.process(node).flooded_ms;
        *flooded_ms = is_flooded.then(|| flooded_ms.unwrap_or(now_ms));
        if is_flooded {
            let _ = self.handle(node, Event::Busy { at_ms: self.clock_ms(node) });
        }
        let caught_up = self.process(node).votes;
        let Some(effects) = self.handle(node, Event::Tick { caught_up }) else { return };
        let now = self.now(node);
        for outgoing in effects.send.into_iter().chain(self.process(node).register.tick(now).send) {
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
                let message = gossip.to_bytes();
                let is_for_register = matches!(gossip, Gossip::Changes(_));
                let deliver =
                    if is_for_register { Self::deliver_to_register } else { Self::deliver };
                self.in_process(peer, delay_ms, move |world| deliver(world, from, peer, message));
            }
        }
    }

    pub(super) fn tell(&mut self, from: usize, to: usize, signed: Signed<Statement>) {
        let gossip = Gossip::Statement(signed);
        if to == from {
            self.deliver(from, to, gossip.to_bytes());
        } else {
            self.send(from, Outgoing { to: Some(NodeId(to as u16)), gossip });
        }
    }

    fn deliver_to_register(&mut self, sender: usize, to: usize, message: Bytes) {
        let now = self.now(to);
        let effects = self.process(to).register.hear(NodeId(sender as u16), message, now);
        assert!(effects.liars.is_empty(), "node {to} takes {sender} for a liar");
    }

    /// The model's board asks for work by itself, so nothing needs to wake it.
    pub(super) fn deliver(&mut self, sender: usize, to: usize, message: Bytes) {
        let from = NodeId(sender as u16);
        let Some(mut effects) = self.handle(to, Event::Gossip { from, message }) else { return };
        if effects.review_downloads {
            self.review_within(to, 0);
        }
        if effects.check_relays {
            effects.liars.extend(self.check_relays(to));
        }
        for liar in effects.liars {
            assert!(self.scenario.is_liar(liar.index()), "node {to} takes {liar} for a liar");
        }
    }

    /// Returns the peers that relayed a forgery.
    pub(super) fn check_relays(&mut self, node: usize) -> Vec<NodeId> {
        let (now, mut liars) = (self.now(node), Vec::new());
        while let Some(effects) = self.process(node).core.check_relays(now) {
            liars.extend(effects.liars);
        }
        liars
    }
}
