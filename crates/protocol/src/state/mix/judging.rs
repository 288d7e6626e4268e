//! The rules for offers, vouches and accusations, and what follows once T+1 servers agree.

use std::sync::Arc;

use parmix_crypto::{Digest, ServerId, decrypt::Claim};

use super::Mix;
use crate::{
    Offer, OfferId, Task,
    state::{
        Invalid, Offered,
        blame::{Blamed, Evidence, blame},
    },
};

impl Mix {
    pub(in crate::state) fn add_offer(
        &mut self,
        author: ServerId,
        offer: &Offer,
        blamed: &mut Blamed,
    ) -> Result<(), Invalid> {
        let (task, id) = (offer.task, OfferId { task: offer.task, author });
        check_unblamed(author, blamed)?;
        let input_fits = self.input_name(task) == Some(offer.input);
        if let Some(first) = self.offer(id).filter(|_| input_fits) {
            if first.offer() == offer {
                return Err(Invalid::Repeated);
            }
            blame(blamed, author, Evidence::TwoOffers { task });
            return Ok(());
        }
        if !self.is_due(task) {
            return Err(Invalid::NotDue(task));
        }
        if !input_fits {
            return Err(Invalid::OtherInput(task));
        }
        self.check_distinct(id)?;
        match self.shape(author, offer) {
            Some(offered) => self.settle(offered, blamed),
            None => blame(blamed, author, Evidence::Misshapen { task }),
        }
        Ok(())
    }

    pub(super) fn shape(&self, author: ServerId, offer: &Offer) -> Option<Offered> {
        let mut expected: Vec<_> =
            self.blob_lens(offer.task).iter().map(|&len| len as u64).collect();
        if matches!(offer.task, Task::Output { .. }) {
            for (limit, blob) in expected.iter_mut().zip(&offer.blobs) {
                *limit = blob.len.min(*limit);
            }
        }
        if !offer.blobs.iter().map(|blob| blob.len).eq(expected) {
            return None;
        }
        let mut offered = Offered::new(author, offer.clone());
        if let Task::Output { batch } = offer.task {
            let track = self.track_of(batch);
            let claim = Claim::from_bytes(track.width(), &offer.claim).ok()?;
            let own = track.check_endorsement(offered.id(), &claim, author, &offer.endorsement)?;
            offered.claim = Some((claim, vec![own]));
        } else if !offer.claim.is_empty() || !offer.endorsement.is_empty() {
            return None;
        }
        Some(offered)
    }

    pub(in crate::state) fn vouch(
        &mut self,
        server: ServerId,
        id: OfferId,
        offer: &Digest,
        endorsement: &[u8],
        blamed: &mut Blamed,
    ) -> Result<(), Invalid> {
        let mut offered = self.open_to_judgement(server, id, offer, blamed)?;
        if let Some((claim, endorsements)) = &mut offered.claim {
            let track = self.track_of(id.task.batch());
            let checked = track.check_endorsement(id, claim, server, endorsement);
            endorsements.push(checked.ok_or(Invalid::FalseEndorsement)?);
        } else if !endorsement.is_empty() {
            return Err(Invalid::FalseEndorsement);
        }
        offered.vouchers.insert(server);
        self.settle(offered, blamed);
        Ok(())
    }

    pub(in crate::state) fn accuse(
        &mut self,
        server: ServerId,
        id: OfferId,
        offer: &Digest,
        blamed: &mut Blamed,
    ) -> Result<(), Invalid> {
        let mut offered = self.open_to_judgement(server, id, offer, blamed)?;
        offered.accusers.insert(server);
        offered.accused_at.insert(server, self.accusations);
        self.accusations += 1;
        self.settle(offered, blamed);
        Ok(())
    }

    /// An offer can still be vouched for or accused after another has been accepted for its task, so that a
    /// false one gets its author blamed.
    fn open_to_judgement(
        &self,
        server: ServerId,
        id: OfferId,
        digest: &Digest,
        blamed: &Blamed,
    ) -> Result<Offered, Invalid> {
        check_unblamed(server, blamed)?;
        check_unblamed(id.author, blamed)?;
        let offered = self.offer(id).filter(|offered| offered.digest() == *digest);
        let offered = offered.ok_or(Invalid::UnknownOffer(id))?;
        if offered.judged_by(server) {
            return Err(Invalid::Repeated);
        }
        if offered.vouchers.len() >= self.round.threshold() {
            return Err(Invalid::Accepted(id));
        }
        Ok(offered.clone())
    }

    /// Stores an offer, and draws the consequences if T+1 servers now agree about it. Its blobs then
    /// go into the record, where they also prove wrong whoever signed the opposite.
    fn settle(&mut self, offered: Offered, blamed: &mut Blamed) {
        let OfferId { task, author } = offered.id();
        let mut is_accepted = false;
        if offered.accusers.len() >= self.round.threshold() {
            blame(blamed, author, Evidence::Accused { task });
            // Endorsing a false output's claim is no lie: it is how the output is tested.
            for &voucher in offered.vouchers.iter().filter(|_| offered.claim.is_none()) {
                blame(blamed, voucher, Evidence::FalseVouch { task, author });
            }
        } else if offered.vouchers.len() >= self.round.threshold() {
            if !self.track_of(task.batch()).claim_holds(&offered) {
                blame(blamed, author, Evidence::FalseOutput { task });
            } else if !matches!(task, Task::Share { .. }) && self.author_of(task).is_none() {
                is_accepted = true;
                for &accuser in &offered.accusers {
                    blame(blamed, accuser, Evidence::FalseAccusation { task, author });
                }
            }
        }
        let threshold = self.round.threshold();
        self.change_attempt(task.batch(), |attempt| {
            let attempt = Arc::make_mut(attempt);
            attempt.store(offered, threshold);
            if is_accepted {
                attempt.accept(OfferId { task, author });
            }
        });
        if is_accepted {
            self.release_for_decryption();
        }
    }
}

fn check_unblamed(server: ServerId, blamed: &Blamed) -> Result<(), Invalid> {
    if blamed.contains_key(&server) { Err(Invalid::Blamed(server)) } else { Ok(()) }
}
