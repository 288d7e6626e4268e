//! One blob on its way: which pieces are here, who has the others, and who has been asked for them.

use std::{collections::BTreeMap, ops::Range};

use parmix_crypto::ServerId;
use parmix_protocol::{Blob, Task, chain::NodeId};

use super::pieces::{PieceSet, Pieces};
use crate::tuning::download::{RETRY_MS, STALL_MS};

/// A request to one peer for consecutive pieces of one blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Request {
    /// Distinguishes this request from an earlier one for the same pieces.
    pub(super) number: u64,
    /// The peer that is asked.
    pub peer: NodeId,
    /// The blob that is asked for.
    pub blob: Blob,
    /// What the blob was made for.
    pub task: Task,
    pub(super) pieces: (usize, usize),
}

impl Request {
    /// The pieces that are asked for.
    pub fn pieces(self) -> Range<usize> {
        self.pieces.0..self.pieces.1
    }
}

pub(super) struct Download {
    pub(super) pieces: Pieces,
    pub(super) have: PieceSet,
    pub(super) requests: BTreeMap<Request, Open>,
    /// When it was first asked for.
    pub(super) began_ms: Option<u64>,
    pub(super) is_wanted: bool,
    pub(super) is_for_mix: bool,
    /// For each peer that is being asked, since when. Any piece that arrives starts these times again.
    waiting_ms: BTreeMap<NodeId, u64>,
    copies: BTreeMap<NodeId, PeerCopy>,
}

pub(super) struct Open {
    pub(super) opened_ms: u64,
    active_ms: u64,
    to_come: PieceSet,
}

/// What is known of one peer's copy.
#[derive(Clone, Copy, Default)]
struct PeerCopy {
    /// Whether it has signed for holding the blob.
    is_holder: bool,
    /// Whether it gave pieces the last time that it was asked.
    has_served: bool,
    announced: PieceSet,
    /// After a failure: the present pause between attempts, and when the next may be.
    pause_ms: u64,
    retry_ms: u64,
}

impl Download {
    pub(super) fn new(blob: Blob) -> Self {
        let (have, requests, waiting_ms, copies) = Default::default();
        let pieces = Pieces::of(blob);
        Self {
            pieces,
            have,
            requests,
            began_ms: None,
            is_wanted: false,
            is_for_mix: false,
            waiting_ms,
            copies,
        }
    }

    pub(super) fn missing(&self) -> PieceSet {
        self.pieces.all() - self.have
    }

    /// A server that has just signed for the blob is worth asking at once, even if it lacked the blob before.
    pub(super) fn note_holders(&mut self, holders: &[ServerId]) {
        for &holder in holders {
            let copy = self.copies.entry(holder.into()).or_default();
            if !copy.is_holder {
                *copy = PeerCopy { is_holder: true, ..PeerCopy::default() };
            }
        }
    }

    /// Only a peer's first announcement ends its pause, or a liar could have itself asked without end.
    pub(super) fn note_announced(&mut self, by: NodeId, pieces: PieceSet) {
        let copy = self.copies.entry(by).or_default();
        if !copy.is_holder && copy.announced.is_empty() && !pieces.is_empty() {
            *copy = PeerCopy::default();
        }
        copy.announced = copy.announced | pieces;
    }

    /// The pieces that a peer should have.
    pub(super) fn held_by(&self, peer: NodeId) -> PieceSet {
        match self.copies.get(&peer) {
            Some(copy) if copy.is_holder || (copy.has_served && copy.announced.is_empty()) => {
                self.pieces.all()
            }
            copy => copy.map(|copy| copy.announced).unwrap_or_default(),
        }
    }

    /// A peer that has failed gets a pause, and then one request at a time until it gives a piece.
    pub(super) fn may_ask(&self, peer: NodeId, now_ms: u64) -> bool {
        let has_request = || self.requests.keys().any(|request| request.peer == peer);
        let copy = self.copies.get(&peer).filter(|copy| copy.pause_ms > 0);
        copy.is_none_or(|copy| now_ms >= copy.retry_ms && !has_request())
    }

    /// The missing pieces that are still to come from the requests that `counts` picks.
    pub(super) fn asked(&self, counts: impl Fn(&Request, &Open) -> bool) -> PieceSet {
        let picked = self.requests.iter().filter(|(request, open)| counts(request, open));
        picked.fold(PieceSet::default(), |all, (_, open)| all | open.to_come) - self.have
    }

    pub(super) fn open(&mut self, request: Request, now_ms: u64) {
        let to_come = PieceSet::of(request.pieces());
        self.requests.insert(request, Open { opened_ms: now_ms, active_ms: now_ms, to_come });
        self.began_ms.get_or_insert(now_ms);
        self.waiting_ms.entry(request.peer).or_insert(now_ms);
    }

    /// Takes a true piece, and closes the request if that was its last. Returns the request's age.
    pub(super) fn receive(&mut self, request: Request, piece: usize, now_ms: u64) -> Option<u64> {
        let open = self.requests.get_mut(&request).filter(|open| open.to_come.contains(piece))?;
        let (piece, age_ms) = (PieceSet::of(piece..piece + 1), now_ms - open.opened_ms);
        (open.active_ms, open.to_come, self.have) =
            (now_ms, open.to_come - piece, self.have | piece);
        if open.to_come.is_empty() {
            self.requests.remove(&request);
        }
        let awaited =
            self.requests.iter().filter(|(_, open)| !(open.to_come - self.have).is_empty());
        self.waiting_ms = awaited.map(|(request, _)| (request.peer, now_ms)).collect();
        let copy = self.copies.entry(request.peer).or_default();
        (copy.has_served, copy.pause_ms, copy.retry_ms) = (true, 0, 0);
        Some(age_ms)
    }

    pub(super) fn fail(&mut self, request: Request, now_ms: u64) {
        let (min_ms, max_ms) = RETRY_MS;
        let copy = self.copies.entry(request.peer).or_default();
        // Requests that were open together count as one failure.
        if self.requests.remove(&request).is_some() && now_ms >= copy.retry_ms {
            copy.has_served = false;
            copy.pause_ms = (2 * copy.pause_ms).clamp(min_ms, max_ms);
            copy.retry_ms = now_ms + copy.pause_ms;
        }
    }

    /// Whether no piece has come since `since_ms`, although every holder that `can_ask` allows has been asked for that
    /// long. If holders need not be asked, liars that offer the pieces and then stall could make an honest author
    /// seem to withhold them.
    pub(super) fn is_starved(&self, since_ms: u64, can_ask: impl Fn(NodeId) -> bool) -> bool {
        let was_asked = |peer| self.waiting_ms.get(peer).is_some_and(|&ms| ms <= since_ms);
        let mut holders = self.copies.iter().filter(|(_, copy)| copy.is_holder);
        self.waiting_ms.keys().any(was_asked)
            && holders.all(|(peer, _)| was_asked(peer) || !can_ask(*peer))
    }

    /// The requests that have stalled, or whose pieces have come from elsewhere.
    pub(super) fn useless(&self, now_ms: u64) -> Vec<Request> {
        let useless = self.requests.iter().filter(|(_, open)| {
            now_ms >= open.active_ms + STALL_MS || (open.to_come - self.have).is_empty()
        });
        useless.map(|(&request, _)| request).collect()
    }

    /// The next time at which a request falls overdue or stalls, or a peer's pause ends.
    pub(super) fn next_review_ms(&self, overdue_ms: u64, now_ms: u64) -> Option<u64> {
        let requests = self.requests.values();
        let times =
            requests.flat_map(|open| [open.opened_ms + overdue_ms, open.active_ms + STALL_MS]);
        times.chain(self.copies.values().map(|copy| copy.retry_ms)).filter(|&ms| ms > now_ms).min()
    }
}
