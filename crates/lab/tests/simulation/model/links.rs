//! Thin links, on which blobs take time.
//!
//! Requests share each end evenly. Heartbeats and votes queue behind them, and the more transfers share a
//! link, the longer.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use parmix_core::peers::{Pieces, Request};
use parmix_protocol::{Held, Task};

use super::World;
use crate::scenario::Links;

const TICK_MS: u64 = 10;
const BYTES_A_SECOND: u64 = 12_500_000;
const PROOF_BYTES: u64 = 100_000;

/// The answer to a request, on its way.
pub struct Flow {
    to: usize,
    /// The request may have been dropped since.
    request: Request,
    pieces_left: Range<usize>,
    /// What has arrived of the next piece.
    carried: u64,
    whole: Bytes,
}

impl Flow {
    pub fn new(to: usize, request: Request, whole: Bytes) -> Self {
        Self { to, request, pieces_left: request.pieces(), carried: 0, whole }
    }

    /// Carries `bytes` more, and returns the pieces that they complete.
    fn advance(&mut self, bytes: u64) -> Range<usize> {
        let (pieces, first) = (Pieces::of(self.request.blob), self.pieces_left.start);
        self.carried += bytes;
        while !self.pieces_left.is_empty()
            && let Some(rest) = self.carried.checked_sub(pieces.len_of(self.pieces_left.start))
        {
            (self.carried, self.pieces_left.start) = (rest, self.pieces_left.start + 1);
        }
        first..self.pieces_left.start
    }

    fn from(&self) -> usize {
        self.request.peer.index()
    }
}

impl World {
    /// What a blob would weigh in a large round, if the batches are all of one size.
    pub(super) fn full_size(&self, held: &Held, links: Links) -> u64 {
        let batch_bytes = BYTES_A_SECOND * links.batch_ms / 1000;
        let mix = self.board.progress.as_ref().and_then(|it| it.mix()).unwrap();
        let lens = mix.blob_lens(held.task);
        let is_first_blob =
            |it: &parmix_protocol::Offered| it.offer().blobs.first() == Some(&held.blob);
        match held.task {
            // Plaintexts have no fixed length.
            Task::Output { .. } if mix.offers_for(held.task).any(is_first_blob) => batch_bytes,
            _ if held.blob.len != lens[0] as u64 => PROOF_BYTES,
            Task::Shuffle { .. } => batch_bytes / (lens.len() as u64 - 1),
            _ => batch_bytes,
        }
    }

    pub(super) fn carry(&mut self) {
        self.after(TICK_MS, Self::carry);
        let mut flows = std::mem::take(&mut self.flows);
        flows.retain(|flow| {
            let process = self.nodes[flow.to].process.as_ref();
            process.is_some_and(|it| it.requests.contains(&flow.request))
        });
        let [mut sending, mut receiving] = [(); 2].map(|()| vec![0; self.nodes.len()]);
        for flow in &flows {
            sending[flow.from()] += 1;
            receiving[flow.to] += 1;
        }
        for flow in &mut flows {
            if !self.can_talk(flow.from(), flow.to) {
                continue;
            }
            let sharers: u64 = sending[flow.from()].max(receiving[flow.to]);
            let pieces = flow.advance(BYTES_A_SECOND * TICK_MS / 1000 / sharers);
            if !pieces.is_empty() {
                let (to, request, whole) = (flow.to, flow.request, flow.whole.clone());
                self.while_open(to, request, 0, move |it| it.receive(to, request, pieces, &whole));
            }
        }
        flows.retain(|flow| !flow.pieces_left.is_empty());
        self.flows = flows;
    }

    /// How long a small message waits behind blobs.
    pub(super) fn queue_ms(&mut self, from: usize, to: usize) -> u64 {
        let Some(links) = self.scenario.thin_links else { return 0 };
        let ahead = self.flows.iter().filter(|flow| flow.from() == from || flow.to == to);
        let ahead =
            BTreeSet::from_iter(ahead.map(|flow| (flow.from(), flow.to, flow.request.blob))).len();
        self.dice.between(0, links.queue_ms * ahead as u64)
    }
}
