//! Whom to ask for which pieces of which blob. Any peer may be down, slow or lying.
//!
//! Blobs spread as in BitTorrent. Each piece can be checked alone, so a node takes pieces from several peers,
//! and passes on those that it has before the rest arrive. An author's link is then no limit on its batch.
//!
//! Each download has a *window*, the bytes that it may have asked for and not yet received. Downloads share
//! a full link in the ratio of their windows, so the most urgent gets the widest. A request that is overdue
//! stays open, but its pieces are asked for elsewhere too. A wrong guess thus costs a few pieces twice.

use std::collections::{BTreeMap, BTreeSet};

use parmix_protocol::{Blob, Held, chain::NodeId};

use super::{
    download::{Download, Open, Request},
    link::Link,
    pace::Pace,
    pieces::PieceSet,
};
use crate::tuning::download::{
    MAX_ANNOUNCED, REQUESTS_PER_BLOB, REQUESTS_PER_PEER, STARVED_FACTOR, WINDOWS,
};

/// Every blob that is on its way to one node.
pub(super) struct Downloads {
    me: NodeId,
    peers: Vec<NodeId>,
    active: BTreeMap<Blob, Download>,
    /// Blobs of the mix that have become whole since the last announcement.
    completed: Vec<(Blob, PieceSet)>,
    pace: Pace,
    requests_made: u64,
}

/// What one poll knows about all downloads together.
struct Poll<'a> {
    absent: &'a [NodeId],
    now_ms: u64,
    request_bytes: u64,
    overdue_ms: u64,
    /// For each peer, how many requests are open, and the age of the oldest.
    load: BTreeMap<NodeId, (usize, u64)>,
    /// The bytes that are counted on, for the downloads that have had their turn.
    asked_bytes: u64,
}

impl Poll<'_> {
    fn counts_on(&self, open: &Open) -> bool {
        self.now_ms < open.opened_ms + self.overdue_ms
    }

    fn load_of(&self, peer: NodeId) -> (usize, u64) {
        self.load.get(&peer).copied().unwrap_or_default()
    }

    fn add_load(&mut self, peer: NodeId, opened_ms: u64) {
        let (requests, age_ms) = self.load.entry(peer).or_default();
        (*requests, *age_ms) = (*requests + 1, (self.now_ms - opened_ms).max(*age_ms));
    }
}

impl Downloads {
    pub(super) fn new(me: NodeId, nodes: impl Iterator<Item = NodeId>) -> Self {
        let peers = nodes.filter(|&node| node != me).collect();
        let (active, completed, pace) = Default::default();
        Self { me, peers, active, completed, pace, requests_made: 0 }
    }

    pub(super) fn yield_to_intake(&mut self, is_open: bool) {
        self.pace.is_beside_intake = is_open;
    }

    /// The requests that should be open now.
    pub(super) fn poll(
        &mut self,
        (for_mix, others): (&[Held], &[Held]),
        absent: &[NodeId],
        now_ms: u64,
    ) -> BTreeSet<Request> {
        // Between the phases thousands of parts are wanted, so the map is changed in place.
        let mut active = std::mem::take(&mut self.active);
        active.values_mut().for_each(|download| download.is_wanted = false);
        let blobs = for_mix.iter().chain(others).map(|held| held.blob);
        let request_bytes = self.pace.request_bytes().max(self.pace.burst_request_bytes(blobs));
        let overdue_ms = self.pace.overdue_ms();
        let mut poll = Poll {
            absent,
            now_ms,
            request_bytes,
            overdue_ms,
            load: BTreeMap::new(),
            asked_bytes: 0,
        };
        let mut in_order = Vec::new();
        for (place, held) in for_mix.iter().chain(others).enumerate() {
            let download = active.entry(held.blob).or_insert_with(|| Download::new(held.blob));
            if !download.is_wanted {
                (download.is_wanted, download.is_for_mix) = (true, place < for_mix.len());
                for request in download.useless(now_ms) {
                    download.fail(request, now_ms);
                }
                for (request, open) in &download.requests {
                    poll.add_load(request.peer, open.opened_ms);
                }
                in_order.push(held);
            }
            download.note_holders(&held.holders);
        }
        active.retain(|_, download| download.is_wanted);
        let mut rank = 0;
        for held in in_order {
            let Some(download) = active.get_mut(&held.blob) else { continue };
            let window = WINDOWS.get(rank).unwrap_or(&1) * request_bytes;
            let asked_bytes = self.fill(download, held, window, &mut poll);
            // A download that is stuck, or nearly over, leaves its rank to the next.
            rank += usize::from(2 * asked_bytes > window);
            poll.asked_bytes += asked_bytes;
        }
        self.active = active;
        self.active.values().flat_map(|download| download.requests.keys().copied()).collect()
    }

    /// Opens requests until a download's window is full. Returns the bytes that it now counts on.
    fn fill(&mut self, download: &mut Download, held: &Held, window: u64, poll: &mut Poll) -> u64 {
        let piece_len = download.pieces.full_len().min(held.blob.len).max(1);
        let run_len = ((poll.request_bytes + piece_len / 2) / piece_len).max(1) as usize;
        loop {
            let coming = download.asked(|_, open| poll.counts_on(open));
            let bytes = coming.count() as u64 * piece_len;
            let is_full = bytes > 0 && bytes + run_len as u64 * piece_len / 2 > window;
            let has_room = poll.asked_bytes + bytes < self.pace.all_windows() * poll.request_bytes;
            if is_full {
                return bytes;
            }
            let Some((peer, pieces)) = self.choose(download, coming, has_room, poll) else {
                return bytes;
            };
            // Nodes that want the same blob begin at different places, so that they have something to give each other.
            let start = scatter(self.me, self.requests_made) % download.pieces.count();
            let Some(run) = pieces.run(start - start % run_len, run_len) else {
                return bytes;
            };
            self.requests_made += 1;
            let (number, pieces) = (self.requests_made, (run.start, run.end));
            let request = Request { number, peer, blob: held.blob, task: held.task, pieces };
            download.open(request, poll.now_ms);
            poll.add_load(peer, poll.now_ms);
        }
    }

    /// The peer whose open requests are fewest and youngest, and the pieces that it could be asked for.
    ///
    /// Without `has_room`, only a peer with no open request is asked, so that slow liars cannot take up all the
    /// room. If nothing is `coming`, a peer that is not known to have the blob is worth asking too.
    fn choose(
        &self,
        download: &Download,
        coming: PieceSet,
        has_room: bool,
        poll: &Poll,
    ) -> Option<(NodeId, PieceSet)> {
        let wanted = download.missing() - coming;
        if wanted.is_empty() {
            return None;
        }
        let turn = scatter(self.me, self.requests_made);
        let mut candidates = Vec::new();
        for &peer in &self.peers {
            let (requests, oldest_ms) = poll.load_of(peer);
            let max_requests = if has_room { REQUESTS_PER_PEER } else { 1 };
            if requests >= max_requests || !download.may_ask(peer, poll.now_ms) {
                continue;
            }
            let for_this_blob =
                download.requests.keys().filter(|request| request.peer == peer).count();
            if for_this_blob >= REQUESTS_PER_BLOB {
                continue;
            }
            let known = download.held_by(peer) & wanted;
            let is_guess = known.is_empty();
            if is_guess && (for_this_blob > 0 || !has_room || !coming.is_empty()) {
                continue;
            }
            let pieces = if is_guess { wanted } else { known };
            let pieces = pieces - download.asked(|request, _| request.peer == peer);
            if pieces.is_empty() {
                continue;
            }
            let cost = (requests as u64 + 1) * (oldest_ms + 1);
            // Among equals, each node and each request picks another peer.
            let place = (peer.index() + turn) % (self.peers.len() + 1);
            candidates.push(((poll.absent.contains(&peer), is_guess, cost, place), peer, pieces));
        }
        let (_, peer, pieces) = candidates.into_iter().min_by_key(|&(order, ..)| order)?;
        Some((peer, pieces))
    }

    /// When [`Self::poll`] next has something to decide, if nothing happens before.
    pub(super) fn next_review_ms(&self, now_ms: u64) -> Option<u64> {
        let overdue_ms = self.pace.overdue_ms();
        self.active
            .values()
            .filter_map(|download| download.next_review_ms(overdue_ms, now_ms))
            .min()
    }

    /// Returns whether the blob is now whole.
    pub(super) fn received(
        &mut self,
        request: Request,
        piece: usize,
        link: &mut Link,
        now_ms: u64,
    ) -> bool {
        let Some(download) = self.active.get_mut(&request.blob) else { return false };
        let (is_new, bytes) = (!download.have.contains(piece), download.pieces.len_of(piece));
        let Some(age_ms) = download.receive(request, piece, now_ms) else { return false };
        self.pace.note_piece(request.peer, bytes, age_ms, now_ms);
        if !download.requests.contains_key(&request) {
            self.pace.note_answered(age_ms);
        }
        link.add(if is_new { bytes } else { 0 });
        if !download.missing().is_empty() {
            return false;
        }
        link.note_download(request.blob.len, now_ms - download.began_ms.unwrap_or(0));
        if download.is_for_mix && self.completed.len() < MAX_ANNOUNCED {
            self.completed.push((request.blob, download.have));
        }
        self.active.remove(&request.blob);
        true
    }

    pub(super) fn failed(&mut self, request: Request, now_ms: u64) {
        if let Some(download) = self.active.get_mut(&request.blob) {
            download.fail(request, now_ms);
        }
    }

    pub(super) fn arrived(&self, blob: Blob) -> PieceSet {
        self.active.get(&blob).map(|download| download.have).unwrap_or_default()
    }

    /// The blobs of the mix that no peer will give.
    pub(super) fn starved(&self, now_ms: u64) -> impl Iterator<Item = Blob> {
        let since_ms = now_ms.checked_sub(STARVED_FACTOR * self.pace.overdue_ms());
        // A holder that has stalled all the requests that one peer may have open cannot be asked for more.
        let mut open = BTreeMap::<NodeId, usize>::new();
        for request in self.active.values().flat_map(|download| download.requests.keys()) {
            *open.entry(request.peer).or_default() += 1;
        }
        let starved = self.active.iter().filter(move |(_, download)| {
            let can_ask = |peer| peer != self.me && open.get(&peer) < Some(&REQUESTS_PER_PEER);
            download.is_for_mix && since_ms.is_some_and(|ms| download.is_starved(ms, can_ask))
        });
        starved.map(|(&blob, _)| blob).take(MAX_ANNOUNCED)
    }

    pub(super) fn pieces_to_announce(&mut self) -> Vec<(Blob, PieceSet)> {
        let begun = self
            .active
            .iter()
            .filter(|(_, download)| download.is_for_mix && !download.have.is_empty());
        let begun = begun.map(|(&blob, download)| (blob, download.have));
        self.completed.drain(..).chain(begun).take(MAX_ANNOUNCED).collect()
    }

    pub(super) fn hear(&mut self, from: NodeId, announcement: &[(Blob, PieceSet)]) {
        for (blob, pieces) in announcement.iter().take(MAX_ANNOUNCED) {
            if let Some(download) = self.active.get_mut(blob) {
                download.note_announced(from, *pieces);
            }
        }
    }
}

/// A number that looks random, and differs between nodes and between requests (Fibonacci hashing).
fn scatter(me: NodeId, request: u64) -> usize {
    let seed = request.wrapping_mul(2 * u64::from(me.0) + 1).wrapping_add(me.0.into());
    (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize
}

#[cfg(test)]
mod tests;
