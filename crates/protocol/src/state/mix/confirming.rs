//! When decryption may begin.
//!
//! Tracks are released for decryption in two groups: all tracks of questions together, and then the comments.
//! So nobody can see one track's result and then stop another's. Neither is released before an embargo ends.
//!
//! With `strict_secrecy` the servers, and not the board, decide which mix is decrypted. Each side of a fork
//! needs only T+1 servers to decrypt, and two tallies that differ by one ballot give that ballot away. So more
//! than (M+T)/2 servers must confirm a group first. Two such sets share an honest server, and an honest server
//! confirms only one mix for each attempt, and only mixes of one seal.

use std::{collections::BTreeSet, sync::Arc};

use parmix_crypto::{BatchId, Digest, ServerId};

use super::{Attempt, Condition, Mix};
use crate::{Invalid, Task, encode::encode};

/// A group of tracks whose decryption waits for confirmations.
pub struct ToConfirm {
    /// What servers sign.
    ///
    /// It covers every accepted shuffle of the group, and through the coin also the seal. The seal alone would
    /// not do: decrypting two mixes that differ in one shuffle shows which outputs came through that batch.
    pub digest: Digest,
    /// The first batch of each attempt in the group, and the same digest for that attempt alone.
    pub attempts: Vec<(BatchId, Digest)>,
    /// Who has signed.
    pub confirmed_by: BTreeSet<ServerId>,
}

impl Mix {
    /// The groups that are shuffled, and whose decryption waits for confirmations.
    pub fn to_confirm(&self) -> Vec<ToConfirm> {
        let mut waiting = Vec::new();
        // Only a waiting group is ever released. So under an embargo no share or output is due, and nothing
        // can be endorsed.
        if self.is_embargoed || self.is_early {
            return waiting;
        }
        for has_questions in [true, false] {
            let is_mixed = !self.group_is(has_questions, Condition::Unshuffled);
            let is_released = !self.group_is(has_questions, Condition::Unreleased);
            // The comments wait for the answers, so that the board up to those holds no decrypted comment.
            if !is_mixed || is_released || !(has_questions || self.answers_were_published) {
                continue;
            }
            let group =
                Vec::from_iter(self.attempts().filter(|it| it.has_questions() == has_questions));
            let digest = self.digest_of(&group);
            let alone = |&it: &&Attempt| (it.track.layout().first_batch(), self.digest_of(&[it]));
            waiting.push(ToConfirm {
                digest,
                attempts: group.iter().map(alone).collect(),
                confirmed_by: self.confirmations.get(&digest).cloned().unwrap_or_default(),
            });
        }
        waiting
    }

    pub(in crate::state) fn confirm(
        &mut self,
        server: ServerId,
        digest: &Digest,
    ) -> Result<(), Invalid> {
        let waiting = self.to_confirm();
        if waiting.is_empty() {
            return Err(Invalid::OutOfTurn);
        }
        if !waiting.iter().any(|group| group.digest == *digest) {
            return Err(Invalid::OtherMix);
        }
        if !self.confirmations.entry(*digest).or_default().insert(server) {
            return Err(Invalid::Repeated);
        }
        self.release_for_decryption();
        Ok(())
    }

    pub(in crate::state) fn lift_embargo(&mut self) {
        if std::mem::take(&mut self.is_embargoed) {
            self.release_for_decryption();
        }
    }

    /// Draws the consequences of an accepted offer or a confirmation. A remix takes none of them back.
    pub(super) fn release_for_decryption(&mut self) {
        let questions_are_mixed = !self.is_early && !self.group_is(true, Condition::Unshuffled);
        self.questions_were_mixed |= questions_are_mixed;
        self.answers_were_published |= self.answers_are_published();
        for group in self.to_confirm() {
            if group.confirmed_by.len() < self.round.confirmations_needed() {
                continue;
            }
            for (batch, _) in group.attempts {
                self.change_attempt(batch, |attempt| Arc::make_mut(attempt).may_decrypt = true);
            }
        }
    }

    fn digest_of(&self, group: &[&Attempt]) -> Digest {
        let mut shuffles = Vec::new();
        for offered in group.iter().flat_map(|attempt| attempt.accepted_offers()) {
            if let Task::Shuffle { .. } = offered.id().task {
                shuffles.push((offered.id().author, offered.digest()));
            }
        }
        Digest::tagged("parmix v3 mix", &[&self.coin.0, &encode(&shuffles)])
    }
}
