//! The failure detector: which peers have been heard from lately, and whether the board moves.
//!
//! It may be wrong, which costs only time. An extension of the cutoff rests on [`Presence::quorum_silence_ms`], which
//! makes no allowances.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::ServerId;
use parmix_protocol::{Blob, Loss, RemixConsent, Round, Signed, chain::NodeId};

use super::{EarlyOutput, link::Link};
use crate::tuning::presence::{
    ABSENT_MS, BOARD_STALLED_MS, DELAY_FACTOR, DELAY_MEMORY_MS, HEARTBEAT_MS, MAX_EXTRA_MS,
    ROWS_PER_EXTRA_MS,
};

/// What a node knows of the others, as far as the scheduler cares.
#[derive(Clone, Debug, Default)]
pub struct Contact {
    /// Whether the node has caught up, and blocks come when they are needed. If not, its peers' silence says nothing
    /// about them.
    pub in_step: bool,
    /// The servers that say they can work, itself included.
    pub present: BTreeSet<ServerId>,
    /// Whether its [`Link`] is full.
    pub congested: bool,
    /// What its link carries, in bytes a second, if that has proved thin.
    pub thin_link_rate: Option<u64>,
    /// The bytes of ciphertexts that its cores shuffle in a second. The driver measures that, and fills it in.
    pub shuffle_rate: Option<u64>,
    /// How fast each server says that it gets work done, itself included. Those that take no seats from others say nothing.
    pub work_rates: BTreeMap<ServerId, u32>,
    /// Whether it has the memory to run a [second job](crate::mixer::Lane::Second) in each lane. The driver fills it in.
    pub has_room_for_pairs: bool,
    /// Who says that it cannot get which blob, itself included.
    pub starved: BTreeSet<(NodeId, Blob)>,
    /// The blobs that it is downloading, for any purpose.
    pub downloads: Vec<Loss>,
    /// The outputs that each server has lately sent ahead of their proofs, newest first.
    pub early_outputs: BTreeMap<ServerId, Vec<EarlyOutput>>,
    /// What other servers have lately said of lost blobs.
    pub appeals: BTreeMap<ServerId, Appeal>,
    /// Its clock, by which it dates its consent to a remix.
    pub clock_ms: u64,
}

/// What a server tells the others while it lacks a blob that some server has named.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Appeal {
    /// The blobs that it names itself.
    pub missing: Vec<Loss>,
    /// Its own consents to a remix, unchecked.
    pub consents: Vec<Signed<RemixConsent>>,
}

/// One node's failure detector.
pub struct Presence {
    round: Arc<Round>,
    me: NodeId,
    peers: BTreeMap<NodeId, Peer>,
    /// When a block last came, or the board was last seen to need none.
    board_well_ms: Option<u64>,
    /// As `board_well_ms`, with each block counted from when it was made. It is an uptime, since a node falls behind
    /// also while it is paused.
    up_to_date_ms: u64,
    /// When this node itself was last seen to run, and until when it counts as just woken.
    ran_ms: Option<u64>,
    waking_until_ms: Option<u64>,
    /// How long a peer may be silent when no heartbeats have been delayed.
    silence_ms: u64,
}

/// What has been heard from one node.
#[derive(Default)]
struct Peer {
    /// When its last heartbeat came, or 0.
    heartbeat_ms: u64,
    /// A count of changes to the roll that it has told, and when. That stays until this node's board has as many.
    changes: (u64, u64),
    can_work: bool,
    /// When it last said that it could work.
    could_work_ms: Option<u64>,
    catching_up: bool,
    holds_back: bool,
    work_rate: Option<u32>,
    /// The worst recent delay of its heartbeats, and when that heartbeat came.
    delay_ms: u64,
    delayed_at_ms: u64,
}

impl Peer {
    fn recent_delay_ms(&self, now_ms: u64) -> u64 {
        if now_ms <= self.delayed_at_ms + DELAY_MEMORY_MS { self.delay_ms } else { 0 }
    }
}

impl Presence {
    /// Every node counts as present until it has had time to say so.
    pub fn new(round: Arc<Round>, me: NodeId) -> Self {
        let peers = round.nodes().map(|node| (node, Peer { can_work: true, ..Peer::default() }));
        let peers = peers.collect();
        let (board_well_ms, up_to_date_ms, ran_ms, waking_until_ms) = Default::default();
        Self {
            peers,
            round,
            me,
            board_well_ms,
            up_to_date_ms,
            ran_ms,
            waking_until_ms,
            silence_ms: ABSENT_MS,
        }
    }

    /// Notes that this node is running. Call it with each heartbeat that it sends. Unlike the other
    /// times here, `uptime_ms` goes on while the node is paused.
    pub fn running(&mut self, uptime_ms: u64) {
        if let Some(for_ms) = self.stood_still_ms(uptime_ms) {
            let until_ms = uptime_ms + for_ms.min(BOARD_STALLED_MS);
            self.waking_until_ms = self.waking_until_ms.max(Some(until_ms));
        }
        self.ran_ms = Some(uptime_ms);
    }

    /// Whether this node stood still until just now. The heartbeats that waited in its sockets then look new,
    /// so until they have aged it cannot tell whether the board has moved on.
    pub fn has_just_woken(&self, uptime_ms: u64) -> bool {
        self.stood_still_ms(uptime_ms).is_some() || Some(uptime_ms) <= self.waking_until_ms
    }

    /// For how long this node has not run, if it has missed two heartbeats.
    fn stood_still_ms(&self, uptime_ms: u64) -> Option<u64> {
        Some(uptime_ms.saturating_sub(self.ran_ms?)).filter(|&ms| ms > 3 * HEARTBEAT_MS)
    }

    /// Notes a heartbeat.
    pub fn heartbeat(&mut self, from: NodeId, can_work: bool, now_ms: u64) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let delay_ms = now_ms.saturating_sub(peer.heartbeat_ms + 2 * HEARTBEAT_MS);
        // A first heartbeat comes when its node starts, which says nothing of the links.
        if peer.heartbeat_ms > 0 && delay_ms >= peer.recent_delay_ms(now_ms) {
            (peer.delay_ms, peer.delayed_at_ms) = (delay_ms, now_ms);
        }
        (peer.heartbeat_ms, peer.can_work) = (now_ms, can_work);
        peer.could_work_ms = can_work.then_some(now_ms).or(peer.could_work_ms);
    }

    /// Notes whether a node says that it is catching up.
    pub fn note_catching_up(&mut self, from: NodeId, catching_up: bool) {
        self.peers.entry(from).and_modify(|peer| peer.catching_up = catching_up);
    }

    /// Notes whether a node says that it would refuse the seal.
    pub fn note_holding_back(&mut self, from: NodeId, holds_back: bool) {
        self.peers.entry(from).and_modify(|peer| peer.holds_back = holds_back);
    }

    /// Notes how fast a node, which may be this one, says that it gets work done.
    pub fn note_work_rate(&mut self, from: NodeId, rate: Option<u32>) {
        self.peers.entry(from).and_modify(|peer| peer.work_rate = rate);
    }

    /// What was last noted of this node's own.
    pub fn own_work_rate(&self) -> Option<u32> {
        self.peers.get(&self.me)?.work_rate
    }

    /// Notes how many changes to the roll a node says that its board has. This node's has `own`.
    pub fn note_changes(&mut self, from: NodeId, theirs: u64, own: u64, now_ms: u64) {
        if let Some(peer) = self.peers.get_mut(&from).filter(|peer| peer.changes.0 <= own) {
            peer.changes = (theirs, now_ms);
        }
    }

    /// Whether T + 1 nodes, and so an honest one, have long had more changes to the roll than this node's `own`.
    pub fn lacks_changes(&self, own: u64, now_ms: u64) -> bool {
        let is_ahead = |peer: &&Peer| {
            let (theirs, told_ms) = peer.changes;
            theirs > own && now_ms.saturating_sub(told_ms) > ABSENT_MS
        };
        self.peers.values().filter(is_ahead).count() >= self.round.threshold()
    }

    /// Whether some peers hold back the seal, and too few others are heard to make a quorum without them.
    pub fn is_seal_blocked(&self, now_ms: u64) -> bool {
        let since_ms = now_ms.saturating_sub(ABSENT_MS);
        let heard = self.round.nodes().filter_map(|node| self.heard(node, since_ms));
        let (holding, willing): (Vec<&Peer>, Vec<&Peer>) = heard.partition(|peer| peer.holds_back);
        !holding.is_empty() && willing.len() < self.round.committee().quorum()
    }

    /// The other nodes that last said that they were catching up.
    pub fn catching_up(&self) -> Vec<NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.catching_up).map(|(&node, _)| node).collect()
    }

    /// Notes a final block, which is `age_ms` old, and after which there are `inputs`.
    pub fn block(&mut self, inputs: u32, age_ms: u64, now_ms: u64, uptime_ms: u64) {
        self.board_well_ms = self.board_well_ms.max(Some(now_ms));
        self.up_to_date_ms = self.up_to_date_ms.max(uptime_ms.saturating_sub(age_ms));
        let batches = self.round.server_count().max(self.round.manifest().batches.into());
        let rows = u64::from(inputs) / batches as u64;
        self.silence_ms = ABSENT_MS + rows / ROWS_PER_EXTRA_MS;
    }

    /// Notes that `ago_ms` ago a quorum had no need of a block.
    pub fn board_is_well(&mut self, ago_ms: u64, now_ms: u64, uptime_ms: u64) {
        self.board_well_ms = self.board_well_ms.max(Some(now_ms.saturating_sub(ago_ms)));
        self.up_to_date_ms = self.up_to_date_ms.max(uptime_ms.saturating_sub(ago_ms));
    }

    /// Whether blocks come, but only old ones. A block's date is its leader's word, so only readiness rests on this.
    pub fn is_behind(&self, now_ms: u64, uptime_ms: u64) -> bool {
        self.board_moves(now_ms) && uptime_ms > self.up_to_date_ms + BOARD_STALLED_MS
    }

    /// For how long the board has not been well, if that is too long. This clock starts at 0 when the node
    /// starts the round.
    pub fn stalled_for_ms(&self, now_ms: u64) -> Option<u64> {
        let for_ms = now_ms.saturating_sub(self.board_well_ms.unwrap_or(0));
        (for_ms > BOARD_STALLED_MS).then_some(for_ms)
    }

    /// The other nodes that have not been heard from lately.
    pub fn absent(&self, link: &Link, now_ms: u64) -> Vec<NodeId> {
        let since_ms = self.heard_since_ms(link, now_ms);
        self.round.nodes().filter(|&node| self.heard(node, since_ms).is_none()).collect()
    }

    /// For how long this node has not heard from all of any quorum of nodes that have caught up.
    pub fn quorum_silence_ms(&self, now_ms: u64) -> u64 {
        let mut silences_ms = Vec::new();
        for (&node, peer) in &self.peers {
            if node == self.me {
                silences_ms.push(0);
            } else if !peer.catching_up {
                silences_ms.push(now_ms.saturating_sub(peer.heartbeat_ms));
            }
        }
        silences_ms.sort_unstable();
        silences_ms.get(self.round.committee().quorum() - 1).copied().unwrap_or(u64::MAX)
    }

    /// What the scheduler needs to know, given whether this node has caught up.
    pub fn contact(&self, link: &Link, caught_up: bool, now_ms: u64) -> Contact {
        let since_ms = self.heard_since_ms(link, now_ms);
        let can_work = |&server: &_| {
            let is_able = |peer: &Peer| peer.can_work || peer.could_work_ms >= Some(since_ms);
            self.heard(NodeId::from(server), since_ms).is_some_and(is_able)
        };
        let work_rate =
            |server: ServerId| Some((server, self.peers.get(&server.into())?.work_rate?));
        Contact {
            work_rates: self.round.servers().filter_map(work_rate).collect(),
            in_step: caught_up && self.board_moves(now_ms),
            present: self.round.servers().filter(can_work).collect(),
            congested: link.is_full(),
            thin_link_rate: link.thin_rate(),
            ..Contact::default()
        }
    }

    fn board_moves(&self, now_ms: u64) -> bool {
        self.board_well_ms.is_some_and(|last_ms| now_ms <= last_ms + BOARD_STALLED_MS)
    }

    /// A node that has not been heard from since this time is absent.
    fn heard_since_ms(&self, link: &Link, now_ms: u64) -> u64 {
        let mut delays: Vec<_> =
            self.peers.values().map(|peer| peer.recent_delay_ms(now_ms)).collect();
        delays.sort_unstable();
        // Liars can delay their own heartbeats, so the T worst delays count only on a full link.
        let ignored = if link.is_full() { 0 } else { self.round.threshold() - 1 };
        let delay_ms = delays.iter().nth_back(ignored).unwrap_or(&0);
        now_ms.saturating_sub(self.silence_ms + MAX_EXTRA_MS.min(DELAY_FACTOR * delay_ms))
    }

    fn heard(&self, node: NodeId, since_ms: u64) -> Option<&Peer> {
        let peer = self.peers.get(&node)?;
        (node == self.me || peer.heartbeat_ms >= since_ms).then_some(peer)
    }
}
