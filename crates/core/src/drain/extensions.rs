//! What a node knows of extensions of the cutoff, which may not be on the board yet.
//!
//! A node that holds a complete extension takes its cutoff for its own, and votes for no earlier seal.
//! Once n − q + 1 honest nodes hold it without having voted for such a seal, no quorum is left for one.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::ServerId;
use parmix_protocol::{Consent, Extension, Round, Signed};

/// The most cutoffs for which one server's consent is kept. An operator may mistype a few.
const CONSENTS_A_SERVER: usize = 8;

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
    pub(crate) fn most_consents(round: &Round) -> usize {
        (CONSENTS_A_SERVER + 1) * round.server_count()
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
        self.partial.iter().filter(move |it| it.server == server).map(|it| it.body.cutoff_ms)
    }

    /// Takes authentic consents.
    pub(crate) fn add(&mut self, round: &Round, consents: &[Signed<Consent>]) {
        // Gather an extension before any consent is dropped, so that a liar cannot undo one by sending more
        // consents.
        if let Some(extension) = Extension::gather(round, self.partial.iter().chain(consents)) {
            self.adopt(&extension);
        }
        for consent in consents {
            let is_same = |it: &Signed<_>| (it.server, it.body) == (consent.server, consent.body);
            if self.is_later(consent.body.cutoff_ms) && !self.partial.iter().any(is_same) {
                self.partial.push(consent.clone());
            }
        }
        self.partial.sort_by_key(|it| (it.server, std::cmp::Reverse(it.body.cutoff_ms)));
        let by_server = self.partial.chunk_by(|one, next| one.server == next.server);
        self.partial =
            by_server.flat_map(|it| it.iter().take(CONSENTS_A_SERVER)).cloned().collect();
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
