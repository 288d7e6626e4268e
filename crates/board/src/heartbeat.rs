//! What nodes tell each other while no vote is cast.
//!
//! On a busy board, votes and certificates show who is there, and carry along a node that has fallen
//! behind. On a quiet one, heartbeats do that.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use parmix_protocol::chain::{NodeId, quorum_for};
use tokio::sync::Notify;

use crate::{
    app::App,
    error::Error,
    guard::Guard,
    links::{Channel, Links},
    message::{Control, Heartbeat, encode},
    pacemaker::{Pacemaker, Position},
    tasks::Tasks,
    votes::Certificates,
};

const INTERVAL: Duration = Duration::from_millis(500);
/// While the app is dormant, so many heartbeats in a row are left out if they would say nothing new. With more, a
/// node would count as unheard.
const MOST_LEFT_OUT: u32 = 4;
/// While views follow each other within this time, a node's votes say all that a heartbeat would.
const BUSY: Duration = Duration::from_millis(350);
/// A node that has lost its journal cannot vote until about three more views have passed. Its peers skip this
/// many views for it at once, and then one more each time that [`SKIP_REFILL`] passes. The limit is for liars,
/// who could otherwise keep a quiet board turning.
const MAX_SKIPS_PER_NODE: u32 = 30;
const SKIP_REFILL: Duration = Duration::from_mins(30);
/// How many views' certificates a stuck peer is sent again for each heartbeat.
const RESENT_VIEWS: u64 = 8;

pub(crate) struct Heartbeats {
    links: Arc<Links>,
    certificates: Arc<Certificates>,
    pacemaker: Arc<Pacemaker>,
    /// Makes the node look again for a reason to end its view's rest.
    work: Arc<Notify>,
    tasks: Tasks,
    /// By node, this one included.
    nodes: Mutex<Vec<Node>>,
}

#[derive(Clone, Copy)]
struct Node {
    last: Option<(SystemTime, Heartbeat)>,
    /// When its allowance of skipped views will be full again. Each skip puts this off by [`SKIP_REFILL`].
    refilled: SystemTime,
    /// The view from which it is next sent certificates again, and the earliest time for that.
    resend: (u64, SystemTime),
}

impl Heartbeats {
    pub fn new(
        links: Arc<Links>,
        certificates: Arc<Certificates>,
        pacemaker: Arc<Pacemaker>,
        work: Arc<Notify>,
        tasks: Tasks,
    ) -> Self {
        let node = Node { last: None, refilled: tasks.now(), resend: (0, tasks.now()) };
        let nodes = Mutex::new(vec![node; links.others().count() + 1]);
        Self { links, certificates, pacemaker, work, tasks, nodes }
    }

    /// Runs for as long as the engine does.
    pub async fn send(self: Arc<Self>, guard: Arc<Guard>, app: Arc<dyn App>) -> Result<(), Error> {
        let (mut last_sent, mut left_out) = (bytes::Bytes::new(), 0);
        loop {
            let position = self.pacemaker.position();
            let in_view = self.tasks.since(position.entered);
            if in_view < BUSY && position.view > guard.bound() {
                self.tasks.sleep(BUSY - in_view).await;
                continue;
            }
            let heartbeat = self.at(position, &guard);
            self.keep(self.links.me(), heartbeat);
            let message = encode(&Control::Heartbeat(heartbeat));
            let is_resting = !heartbeat.is_due && position.view > guard.bound();
            if is_resting && message == last_sent && left_out < MOST_LEFT_OUT && app.is_dormant() {
                left_out += 1;
            } else {
                self.links.send(self.links.others(), Channel::Control, message.clone());
                (last_sent, left_out) = (message, 0);
            }
            self.tasks.sleep(INTERVAL).await;
        }
    }

    /// Adds a heartbeat in each view whose leader is late. It runs for as long as the engine does.
    pub async fn send_when_overdue(self: Arc<Self>, guard: Arc<Guard>) -> Result<(), Error> {
        loop {
            let position = self.pacemaker.overdue().await;
            let message = encode(&Control::Heartbeat(self.at(position, &guard)));
            self.links.send(self.links.others(), Channel::Control, message);
            self.pacemaker.moved_from(position).await;
        }
    }

    fn at(&self, position: Position, guard: &Guard) -> Heartbeat {
        let (final_view, final_block) = self.certificates.final_view_and_block();
        let (view, is_due) = (position.view, position.due.is_some());
        Heartbeat { view, final_view, final_block, is_due, silent_through: guard.bound() }
    }

    pub fn hear(&self, from: NodeId, heartbeat: Heartbeat) {
        self.keep(from, heartbeat);
        let votes = heartbeat.silent_through < heartbeat.view;
        if votes {
            self.pacemaker.note_heartbeat(from, heartbeat.view, heartbeat.is_due);
        }
        if votes && !heartbeat.is_due {
            self.links.note_no_vote_owed(from);
        }
        // Just after a view has ended, a heartbeat may be older than that, and its sender needs nothing.
        let has_settled = self.tasks.since(self.pacemaker.position().entered) > BUSY;
        let is_behind = heartbeat.view <= self.certificates.view()
            || heartbeat.final_view < self.certificates.final_view();
        if has_settled && is_behind {
            for certificate in self.certificates.encoded().into_iter().flatten() {
                self.links.send([from], Channel::Certificates, certificate.into());
            }
        }
        if heartbeat.is_due {
            self.resend_if_stuck(from);
        }
    }

    /// A node can vote for a block only if it holds a certificate for each view since the block's parent. The engine
    /// fetches those, but can lose a fetch. So once every node has led a view in vain, they are sent round again.
    fn resend_if_stuck(&self, peer: NodeId) {
        let (final_view, view) = (self.certificates.final_view(), self.certificates.view());
        let (mut nodes, now) = (self.nodes.lock(), self.tasks.now());
        let is_stuck = view > final_view + nodes.len() as u64;
        let Some(Node { resend, .. }) = nodes.get_mut(peer.index()) else { return };
        if !is_stuck || now < resend.1 {
            return;
        }
        let from =
            if (final_view + 1..=view).contains(&resend.0) { resend.0 } else { final_view + 1 };
        *resend = (from + RESENT_VIEWS, now + INTERVAL / 2);
        drop(nodes);
        for certificate in self.certificates.unfinal(from..from + RESENT_VIEWS) {
            self.links.send([peer], Channel::Certificates, certificate.into());
        }
    }

    /// Whether to skip `view`, in which there is no work, for the sake of a node that must be silent in it.
    pub fn grant_skip(&self, view: u64) -> bool {
        let now = self.tasks.now();
        for node in self.nodes.lock().iter_mut() {
            let is_silent = node.last.is_some_and(|(_, said)| said.silent_through >= view);
            let refilled = node.refilled.max(now) + SKIP_REFILL;
            if is_silent && refilled <= now + SKIP_REFILL * MAX_SKIPS_PER_NODE {
                node.refilled = refilled;
                return true;
            }
        }
        false
    }

    /// How long ago it was last shown that the board only rests: a quorum was ready to vote in the latest
    /// view, and no block was due.
    pub fn last_seen_resting(&self) -> Option<Duration> {
        // The certificates say where the board is, also while this node's engine does not run.
        let (view, tolerated) = (self.certificates.view() + 1, self.pacemaker.tolerated());
        let (mut ready, mut idle) = (Vec::new(), Vec::new());
        let nodes = self.nodes.lock();
        for (heard, said) in nodes.iter().filter_map(|node| node.last) {
            if said.view == view && said.silent_through < view {
                ready.push(self.tasks.since(heard));
                if !said.is_due {
                    idle.push(self.tasks.since(heard));
                }
            }
        }
        ready.sort_unstable();
        idle.sort_unstable();
        // One honest node without work shows that no block is owed: if more nodes had work than can be faulty, every
        // honest node would follow them. Asking for more would let liars make the board look stalled.
        let quorum_was_ready = *ready.get(quorum_for(nodes.len()) - 1)?;
        let honest_node_was_idle = *idle.get(tolerated)?;
        Some(quorum_was_ready.max(honest_node_was_idle))
    }

    /// Whether more peers than can be faulty have reached `view` with no final block after `final_view`.
    pub fn has_honest_peer_in(&self, view: u64, final_view: u64) -> bool {
        let (tolerated, nodes) = (self.pacemaker.tolerated(), self.nodes.lock());
        let said = nodes.iter().filter_map(|node| node.last).map(|(_, said)| said);
        said.filter(|said| said.view >= view && said.final_view <= final_view).count() > tolerated
    }

    /// Whether more peers than can be faulty have a final block from after `final_view`.
    pub fn has_honest_peer_with_block_after(&self, final_view: u64) -> bool {
        let (tolerated, nodes) = (self.pacemaker.tolerated(), self.nodes.lock());
        let said = nodes.iter().filter_map(|node| node.last);
        said.filter(|(_, said)| said.final_view > final_view).count() > tolerated
    }

    fn keep(&self, from: NodeId, heartbeat: Heartbeat) {
        let mut nodes = self.nodes.lock();
        let Some(node) = nodes.get_mut(from.index()) else { return };
        let before = node.last.replace((self.tasks.now(), heartbeat));
        if heartbeat.silent_through > before.map_or(0, |(_, said)| said.silent_through) {
            self.work.notify_one();
        }
    }
}
