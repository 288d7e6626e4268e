//! An offer on the board, with what other servers have said of it.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{
    Digest, ServerId,
    decrypt::{Claim, Endorsement},
};

use crate::{Held, Offer, OfferId};

/// An offer of the right shape, for a task that was due.
#[derive(Clone)]
pub struct Offered {
    id: OfferId,
    offer: Offer,
    digest: Digest,
    pub(super) vouchers: BTreeSet<ServerId>,
    pub(super) accusers: BTreeSet<ServerId>,
    /// For each accuser, how many accusations the mix had seen before.
    pub(super) accused_at: BTreeMap<ServerId, u64>,
    pub(super) claim: Option<(Claim, Vec<Endorsement>)>,
}

impl Offered {
    pub(super) fn new(author: ServerId, offer: Offer) -> Self {
        Self {
            id: OfferId { task: offer.task, author },
            digest: offer.digest(),
            offer,
            vouchers: BTreeSet::from([author]),
            accusers: BTreeSet::new(),
            accused_at: BTreeMap::new(),
            claim: None,
        }
    }

    /// Whose it is, and for what.
    pub fn id(&self) -> OfferId {
        self.id
    }

    /// The offer as signed.
    pub fn offer(&self) -> &Offer {
        &self.offer
    }

    /// [`Offer::digest`].
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Who says that it is right, its author included.
    pub fn vouchers(&self) -> &BTreeSet<ServerId> {
        &self.vouchers
    }

    /// Who says that it is wrong.
    pub fn accusers(&self) -> &BTreeSet<ServerId> {
        &self.accusers
    }

    /// Each accuser, with the place of its accusation among all those on the board. No rule depends on that order.
    pub fn accusations(&self) -> impl Iterator<Item = (ServerId, u64)> {
        self.accused_at.iter().map(|(&accuser, &place)| (accuser, place))
    }

    /// Whether `server` has signed for holding it, either way.
    pub fn judged_by(&self, server: ServerId) -> bool {
        self.vouchers.contains(&server) || self.accusers.contains(&server)
    }

    /// Its blobs, with everyone who has signed for holding them.
    pub fn held(&self) -> Vec<Held> {
        (0..).map_while(|index| self.held_at(index)).collect()
    }

    /// One of its blobs. The shuffle that ends a phase has one for every batch.
    pub fn held_at(&self, index: usize) -> Option<Held> {
        let blob = *self.offer.blobs.get(index)?;
        let holders = self.vouchers.union(&self.accusers).copied().collect();
        Some(Held { blob, task: self.id.task, holders })
    }
}
