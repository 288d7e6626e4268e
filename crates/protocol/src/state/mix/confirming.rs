//! Strict secrecy: the servers, and not the board, decide which mix is decrypted.
//!
//! Each side of a fork needs only T+1 servers to decrypt, and two tallies that differ by one ballot give
//! that ballot away. So more than (M+T)/2 servers must confirm a mix first. Two such sets share an honest
//! server, and an honest server confirms only one mix for each track.

use std::collections::BTreeSet;

use parmix_crypto::{Digest, ServerId};

use super::Mix;
use crate::{Invalid, Task, encode::encode};

impl Mix {
    /// The digest that servers must confirm, while decryption waits for that.
    ///
    /// It covers every accepted shuffle of the current track, and through the coin also the seal. The seal alone would not do:
    /// decrypting two mixes that differ in one shuffle shows which outputs came through that batch.
    pub fn to_confirm(&self) -> Option<Digest> {
        if !self.is_shuffled() || self.is_confirmed() {
            return None;
        }
        let shuffles =
            self.accepted_offers().filter(|it| matches!(it.id().task, Task::Shuffle { batch, .. } if self.layout().contains(batch)));
        let shuffles: Vec<_> = shuffles.map(|it| (it.id().author, it.digest())).collect();
        Some(Digest::tagged("parmix v3 mix", &[&self.coin.0, &encode(&shuffles)]))
    }

    /// The servers that have confirmed the current track's mix.
    pub fn confirmed_by(&self) -> &BTreeSet<ServerId> {
        &self.current.confirmed
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.current.confirmed.len() >= self.round.confirmations_needed()
    }

    pub(in crate::state) fn confirm(
        &mut self,
        server: ServerId,
        digest: &Digest,
    ) -> Result<(), Invalid> {
        if self.to_confirm().ok_or(Invalid::OutOfTurn)? != *digest {
            return Err(Invalid::OtherMix);
        }
        if self.current.confirmed.insert(server) { Ok(()) } else { Err(Invalid::Repeated) }
    }
}
