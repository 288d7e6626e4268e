//! How loaded a node's own link is. This file alone decides that the link is full.
//!
//! On a full link, delays say little about peers, and any repeated work makes things worse:
//!
//! | who asks | what changes on a full link |
//! |---|---|
//! | the failure detector | one peer's delayed heartbeat is enough to blame the links |
//! | the scheduler, through [`Contact::congested`](super::Contact) | timeouts run slower, and offers made out of turn are not checked |
//!
//! It also decides how much of a thin link auditors may take from the mix.

use std::collections::VecDeque;

use crate::tuning::link::{FULL_RATE_DIVISOR, MIN_RATE, PUBLIC_RATE_DIVISOR, THIN_MS, WINDOW_MS};

/// Measures what arrives of wanted blobs. Bytes that arrive twice count once, so junk cannot fill it.
#[derive(Default)]
pub struct Link {
    received: u64,
    /// In bytes a second.
    best_rate: u64,
    /// The length of the longest blob that has come.
    longest_blob: u64,
    /// Recent times, each with the bytes received by then.
    samples: VecDeque<(u64, u64)>,
    /// When auditors' share of the link will have carried what they have been sent.
    public_free_ms: u64,
}

impl Link {
    /// Counts bytes that had not arrived before.
    pub fn add(&mut self, bytes: u64) {
        self.received += bytes;
    }

    /// Notes a download that succeeded, to learn what the link can carry.
    pub fn note_download(&mut self, bytes: u64, took_ms: u64) {
        self.best_rate = self.best_rate.max(bytes * 1000 / took_ms.max(1));
        self.longest_blob = self.longest_blob.max(bytes);
    }

    /// Its best rate, if the link is thin. Shorter downloads say more about round trips than about the link.
    pub fn thin_rate(&self) -> Option<u64> {
        let rate = self.best_rate.max(MIN_RATE);
        (self.longest_blob > rate * THIN_MS / 1000).then_some(rate)
    }

    /// Takes a reading. Call it with every heartbeat.
    pub fn sample(&mut self, now_ms: u64) {
        self.samples.retain(|&(at_ms, _)| now_ms <= at_ms + WINDOW_MS);
        self.samples.push_back((now_ms, self.received));
    }

    /// Whether blobs filled the link up to the last reading.
    pub fn is_full(&self) -> bool {
        let ends = self.samples.front().zip(self.samples.back());
        let bytes = ends.map_or(0, |((_, first), (_, last))| last - first);
        bytes * 1000 / WINDOW_MS >= self.best_rate.max(MIN_RATE) / FULL_RATE_DIVISOR
    }

    /// Whether `bytes` may go to an auditor now, while offers of `offer_bytes` are being moved. If so, they are
    /// counted against the auditors' share.
    pub(super) fn admit_public(&mut self, bytes: u64, offer_bytes: u64, now_ms: u64) -> bool {
        let rate = self.best_rate.max(MIN_RATE);
        if self.best_rate == 0 || offer_bytes <= rate * THIN_MS / 1000 {
            return true;
        }
        let is_free = now_ms >= self.public_free_ms;
        if is_free {
            self.public_free_ms = now_ms + (bytes * 1000 * PUBLIC_RATE_DIVISOR).div_ceil(rate);
        }
        is_free
    }
}
