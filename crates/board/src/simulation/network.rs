//! Links with delay and limited bandwidth, which can be cut, stalled or made to lose messages.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;
use rand::{Rng, RngExt};

use crate::{
    links::{Channel, Transport},
    votes::Vote,
};

#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub channel: Channel,
    pub bytes: Bytes,
}

/// One node's end of the network.
pub struct Socket {
    pub node: usize,
    pub sent: Arc<Mutex<Vec<Packet>>>,
    /// Gone once the process has crashed. An aborted task's children may still run once, but a dead machine sends nothing.
    pub power: Weak<()>,
}

impl Transport for Socket {
    fn send(&self, to: &[NodeId], channel: Channel, bytes: Bytes) {
        if self.power.strong_count() == 0 {
            tracing::debug!(
                node = self.node,
                is_vote = channel == Channel::Votes,
                "a crashed process tried to send"
            );
            return;
        }
        let packet =
            |to: &NodeId| Packet { from: self.node, to: to.index(), channel, bytes: bytes.clone() };
        self.sent.lock().extend(to.iter().map(packet));
    }
}

pub struct Network {
    pub delay: Duration,
    /// Up to this much is added to each message's delay.
    pub jitter: Duration,
    pub link_bytes_a_second: f64,
    /// All that is sent to this node shares one line, of so many bytes a second.
    pub thin_line: Option<(usize, f64)>,
    pub loss: f64,
    /// More jitter, until the network is healed.
    pub lag: Duration,
    /// Each vote waits this long for its sender's disk, and holds up no other message.
    pub vote_sync: Duration,
    /// The votes of this node wait so much longer. It must be set before the node starts.
    pub lagging_disk: Option<(usize, Duration)>,
    /// This node's votes arrive, and its blocks do not.
    pub withholds_blocks: Option<usize>,
    /// These nodes' votes are lost, and all else that they send arrives.
    pub loses_votes_of: Vec<usize>,
    pub loses_finalize_votes: bool,
    /// No fetch of a certificate by the engine is ever answered.
    pub loses_fetches: bool,
    /// From and to.
    pub cut: BTreeSet<(usize, usize)>,
    /// Messages to and from these nodes wait until the time given.
    pub stalled: BTreeMap<usize, Duration>,
    /// For each link, when it has sent all that it was given, and when the last of that arrives.
    busy: BTreeMap<(usize, usize), (Duration, Duration)>,
    in_flight: BTreeMap<Duration, Vec<Packet>>,
    /// By sender, the messages that wait for the thin line, and how many bytes of each have yet to pass.
    on_thin_line: BTreeMap<usize, VecDeque<(Packet, f64)>>,
    last_tick: Duration,
}

impl Network {
    pub fn fast() -> Self {
        Self {
            delay: Duration::ZERO,
            jitter: Duration::ZERO,
            link_bytes_a_second: 1e9,
            thin_line: None,
            loss: 0.0,
            lag: Duration::ZERO,
            vote_sync: Duration::ZERO,
            lagging_disk: None,
            withholds_blocks: None,
            loses_votes_of: Vec::new(),
            loses_finalize_votes: false,
            loses_fetches: false,
            cut: BTreeSet::new(),
            stalled: BTreeMap::new(),
            busy: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            on_thin_line: BTreeMap::new(),
            last_tick: Duration::ZERO,
        }
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        (self.loss, self.lag) = (0.0, Duration::ZERO);
    }

    pub fn disk_lag(&self, node: usize) -> Duration {
        self.lagging_disk.filter(|(lagging, _)| *lagging == node).unwrap_or_default().1
    }

    pub fn carry(&mut self, packet: Packet, now: Duration, rng: &mut impl Rng) {
        let link = (packet.from, packet.to);
        let is_withheld =
            packet.channel == Channel::Blocks && self.withholds_blocks == Some(packet.from);
        let is_lost_vote = packet.channel == Channel::Votes
            && (self.loses_votes_of.contains(&packet.from)
                || (self.loses_finalize_votes
                    && matches!(Vote::decode(packet.bytes.clone()), Ok(Vote::Finalize(_)))));
        let is_lost_fetch = packet.channel == Channel::Resolver && self.loses_fetches;
        if is_withheld
            || is_lost_vote
            || is_lost_fetch
            || self.cut.contains(&link)
            || rng.random_bool(self.loss)
        {
            return;
        }
        let stalls = [packet.from, packet.to].map(|node| self.stalled.get(&node).copied());
        let start = stalls.into_iter().flatten().fold(now, Duration::max);
        let sync = self.vote_sync + self.disk_lag(packet.from);
        let (sent, arrives) = self.busy.entry(link).or_default();
        let sending = Duration::from_secs_f64(packet.bytes.len() as f64 / self.link_bytes_a_second);
        *sent = start.max(*sent) + sending;
        *arrives =
            (*sent + self.delay + (self.jitter + self.lag).mul_f64(rng.random())).max(*arrives);
        let synced = if packet.channel == Channel::Votes { sync } else { Duration::ZERO };
        self.in_flight.entry(*arrives + synced).or_default().push(packet);
    }

    pub fn arrived(&mut self, now: Duration) -> Vec<Packet> {
        let later = self.in_flight.split_off(&now);
        let arrived = std::mem::replace(&mut self.in_flight, later).into_values().flatten();
        let passed = now - std::mem::replace(&mut self.last_tick, now);
        let Some((node, bytes_a_second)) = self.thin_line else { return arrived.collect() };
        let (slow, mut arrived): (Vec<_>, Vec<_>) = arrived.partition(|packet| packet.to == node);
        for packet in slow {
            let len = packet.bytes.len() as f64;
            self.on_thin_line.entry(packet.from).or_default().push_back((packet, len));
        }
        self.on_thin_line.retain(|_, queue| !queue.is_empty());
        let share = bytes_a_second * passed.as_secs_f64() / self.on_thin_line.len() as f64;
        for queue in self.on_thin_line.values_mut() {
            queue[0].1 -= share;
            if queue[0].1 <= 0.0 {
                arrived.extend(queue.pop_front().map(|(packet, _)| packet));
            }
        }
        arrived
    }
}
