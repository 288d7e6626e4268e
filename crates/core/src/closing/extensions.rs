//! What a node knows of extensions of the cutoff, which may not be on the board yet.
//!
//! A node that holds a complete extension takes its cutoff for its own, and votes for no earlier seal.
//! Once n − q + 1 honest nodes hold it without having voted for such a seal, no quorum is left for one.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::ServerId;
use parmix_protocol::{Consent, Extension, Round, Signed};

use super::timers::MAX_STEPS;

/// The most cutoffs for which one server's consent is kept. A server signs several steps of waiting at once, and its
/// operator may mistype a few times.
const MAX_CONSENTS_PER_SERVER: usize = MAX_STEPS + 8;

/// The extension that a node holds, and the consents that may make another.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extensions {
    /// The latest complete extension.
    complete: Option<Extension>,
    /// Consents to later cutoffs, which have no majority yet.
    partial: Vec<Signed<Consent>>,
    /// The latest cutoff at which this node has proposed a seal or voted for one.
    seal_vote_ms: Option<u64>,
}

impl Extensions {
    /// The most consents that an honest node sends at once.
    pub(crate) fn max_consents(round: &Round) -> usize {
        (MAX_CONSENTS_PER_SERVER + 1) * round.server_count()
    }

    /// The part that goes in the journal. Consents without a majority stay out, or a liar could make every
    /// node write before each vote. Their signers keep them.
    pub(crate) fn to_save(&self) -> Self {
        Self {
            complete: self.complete.clone(),
            partial: Vec::new(),
            seal_vote_ms: self.seal_vote_ms,
        }
    }

    pub(crate) fn complete(&self) -> Option<&Extension> {
        self.complete.as_ref()
    }

    /// Every consent that is kept.
    pub(crate) fn consents(&self) -> Vec<Signed<Consent>> {
        let complete = self.complete.iter().flat_map(Extension::consents);
        complete.chain(self.partial.iter().cloned()).collect()
    }

    /// The cutoffs that `server` has consented to, and that have no majority yet.
    pub(crate) fn incomplete_of(&self, server: ServerId) -> impl Iterator<Item = u64> {
        let of_server = self.partial.iter().filter(move |consent| consent.server == server);
        of_server.map(|consent| consent.body.cutoff_ms)
    }

    /// Takes authentic consents.
    pub(crate) fn add(&mut self, round: &Round, consents: &[Signed<Consent>]) {
        // Gather an extension before any consent is dropped, so that a liar cannot undo one by sending more
        // consents.
        if let Some(extension) = Extension::gather(round, self.partial.iter().chain(consents)) {
            self.adopt(&extension);
        }
        for consent in consents {
            let cutoff_ms = consent.body.cutoff_ms;
            let is_known = self.incomplete_of(consent.server).any(|ms| ms == cutoff_ms);
            if self.is_later(cutoff_ms) && !is_known {
                self.partial.push(consent.clone());
            }
        }
        // Keep each server's latest cutoffs, so that a liar crowds out only its own.
        self.partial.sort_by_key(|consent| (consent.server, Reverse(consent.body.cutoff_ms)));
        let mut kept = Vec::new();
        for of_server in self.partial.chunk_by(|one, next| one.server == next.server) {
            kept.extend(of_server.iter().take(MAX_CONSENTS_PER_SERVER).cloned());
        }
        self.partial = kept;
    }

    /// Takes a valid extension.
    pub(crate) fn adopt(&mut self, extension: &Extension) {
        if self.is_later(extension.cutoff_ms) {
            self.partial.retain(|consent| consent.body.cutoff_ms > extension.cutoff_ms);
            self.complete = Some(extension.clone());
        }
    }

    pub(crate) fn note_seal_vote(&mut self, cutoff_ms: u64) {
        self.seal_vote_ms = self.seal_vote_ms.max(Some(cutoff_ms));
    }

    /// Whether this node has voted for a seal that could still become final on a board with this cutoff.
    pub(crate) fn has_voted_to_seal(&self, board_cutoff_ms: u64) -> bool {
        self.seal_vote_ms >= Some(board_cutoff_ms)
    }

    fn is_later(&self, cutoff_ms: u64) -> bool {
        self.complete.as_ref().is_none_or(|held| cutoff_ms > held.cutoff_ms)
    }
}
