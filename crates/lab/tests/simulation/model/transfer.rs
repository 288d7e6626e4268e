//! Carries out the requests for blobs that the core wants open.

use std::ops::Range;

use bytes::Bytes;
use parmix_core::{disk::Disk, peers::Request};
use parmix_lab::lies::Excuse;
use parmix_protocol::{Blob, Held, chain::NodeId};

use super::{World, links::Flow};

const CONNECT_TIMEOUT_MS: u64 = 10_000;
const MOMENT_MS: u64 = 20;

impl World {
    /// On thin links, the core is told the sizes that the blobs would have in a large round.
    pub(super) fn want(&mut self, node: usize, mut wanted: Vec<Held>) {
        if let Some(links) = self.scenario.thin_links {
            wanted.iter_mut().for_each(|held| held.blob.len = self.full_size(held, links));
        }
        self.process(node).wanted = wanted;
        self.review_downloads(node);
    }

    /// Opens the requests that are new, and drops those that the core no longer wants.
    fn review_downloads(&mut self, node: usize) {
        let process = self.process(node);
        let requests = process.peers().requests(&process.wanted, &[], process.steady_ms);
        let new = Vec::from_iter(requests.difference(&process.requests).copied());
        process.requests = requests;
        process.arriving.retain(|blob, _| process.wanted.iter().any(|held| held.blob == *blob));
        let steady_ms = process.steady_ms;
        let next_review_ms = process.peers().next_review_ms(steady_ms);
        if let Some(review_ms) = next_review_ms {
            self.review_within(node, review_ms - steady_ms);
        }
        new.into_iter().for_each(|request| self.ask(node, request));
    }

    /// A node reviews its downloads once for all that happens within a moment.
    pub(super) fn review_within(&mut self, node: usize, delay_ms: u64) {
        let process = self.process(node);
        let at_ms = (process.steady_ms + delay_ms.max(1)).next_multiple_of(MOMENT_MS);
        if process.review_ms.is_none_or(|planned_ms| at_ms < planned_ms) {
            let delay_ms = at_ms - process.steady_ms;
            process.review_ms = Some(at_ms);
            self.in_process(node, delay_ms, move |world| {
                if world.process(node).review_ms.take_if(|&mut ms| ms == at_ms).is_some() {
                    world.review_downloads(node);
                }
            });
        }
    }

    fn ask(&mut self, node: usize, request: Request) {
        let peer = request.peer.index();
        let round_trip_ms = self.slowness(node) * 2 * self.latency();
        let asker = Some(NodeId(node as u16));
        let excuse = self.liar(peer).and_then(|liar| liar.excuse(asker, request.blob.digest));
        let (delay_ms, bytes) = match excuse {
            _ if self.nodes[peer].process.is_none() => (round_trip_ms, None),
            _ if !self.can_talk(node, peer) => (CONNECT_TIMEOUT_MS, None),
            _ if self.withholds(peer) || !self.process(peer).core.may_serve_peers() => {
                (round_trip_ms, None)
            }
            // A byte a second never makes a piece.
            Some(Excuse::Stall | Excuse::Drip) => return,
            Some(Excuse::NotFound | Excuse::Flood) => (round_trip_ms, None),
            None => (round_trip_ms, self.served(request)),
        };
        self.while_open(node, request, delay_ms, move |world| {
            match (bytes, world.scenario.thin_links) {
                (Some(bytes), Some(_)) => world.flows.push(Flow::new(node, request, bytes)),
                (Some(bytes), None) => world.receive(node, request, request.pieces(), &bytes),
                (None, _) => {
                    let process = world.process(node);
                    process.peers().failed(request, process.steady_ms);
                    world.review_within(node, 0);
                }
            }
        });
    }

    /// The blob's bytes, if the peer has the pieces that it is asked for.
    fn served(&self, request: Request) -> Option<Bytes> {
        let peer = &self.nodes[request.peer.index()];
        peer.disk.intact_by_digest(request.blob.digest).or_else(|| {
            let process = peer.process.as_ref()?;
            let arrived = process.peers().arrived(request.blob);
            let has_all = request.pieces().all(|piece| arrived.contains(piece));
            process.arriving.get(&request.blob).filter(|_| has_all).cloned()
        })
    }

    /// An event that does not happen if the request has been dropped by then.
    pub(super) fn while_open(
        &mut self,
        node: usize,
        request: Request,
        delay_ms: u64,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        self.in_process(node, delay_ms, move |world| {
            if world.process(node).requests.contains(&request) {
                event(world);
            }
        });
    }

    pub(super) fn receive(
        &mut self,
        node: usize,
        request: Request,
        pieces: Range<usize>,
        bytes: &Bytes,
    ) {
        let (process, Request { peer, blob, .. }) = (self.process(node), request);
        process.arriving.insert(blob, bytes.clone());
        if !pieces.into_iter().any(|it| process.peers().received(request, it, process.steady_ms)) {
            return self.review_downloads(node);
        }
        self.trace(format_args!("node {node} gets {:?} from node {peer}", blob.digest));
        match self.nodes[node].disk.write(Blob::of(bytes), bytes) {
            Ok(()) => self.poll(node),
            Err(_) => self.stop_for_disk(node),
        }
    }
}
