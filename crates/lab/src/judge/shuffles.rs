//! The rules about shuffles: one for each server and slot, accepted once, in order, by distinct servers.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{OfferId, Task};

use super::{findings::Findings, terms::Terms};

/// A batch and a step.
pub type Slot = (u32, u16);

/// An offer on the board.
struct SeenOffer {
    digest: Digest,
    /// Its author, and those who vouched for it.
    signers: BTreeSet<ServerId>,
}

/// Which shuffles are accepted, worked out by counting signatures on the board.
#[derive(Default)]
pub struct Shuffles {
    /// T+1.
    phase_len: u16,
    /// The number of the first batch of each track's latest attempt, in units of `batches`.
    tracks: Vec<u32>,
    /// How many batches each track has; 0 before the seal.
    pub(super) batches: u32,
    offers: BTreeMap<OfferId, SeenOffer>,
    accepted: BTreeMap<Slot, OfferId>,
    /// The first digest that each server was seen to sign for each shuffle, on the board or off it.
    signed: BTreeMap<OfferId, Digest>,
    /// What honest nodes have said is accepted.
    reported: BTreeMap<Slot, (OfferId, Digest)>,
}

/// The batch and step of `task`, if it is a shuffle.
pub fn slot(task: Task) -> Option<Slot> {
    match task {
        Task::Shuffle { batch, step } => Some((batch.0, step.0)),
        Task::Share { .. } | Task::Output { .. } => None,
    }
}

impl Shuffles {
    pub(super) fn new(tolerate: u16, tracks: u32) -> Self {
        Self { phase_len: tolerate + 1, tracks: (0..tracks).collect(), ..Self::default() }
    }

    /// How many batches each track has, once the inputs are sealed.
    pub fn batches(&self) -> u32 {
        self.batches
    }

    /// The accepted offer of each slot that has one.
    pub fn accepted(&self) -> &BTreeMap<Slot, OfferId> {
        &self.accepted
    }

    /// Whether `server` made the offer `id`, or vouched for it.
    pub fn has_signed(&self, server: ServerId, id: OfferId) -> bool {
        self.offers.get(&id).is_some_and(|seen| seen.signers.contains(&server))
    }

    /// How many tracks have had the last shuffle of every batch.
    pub fn mixed_tracks(&self) -> usize {
        self.tracks.iter().filter(|&track| self.is_shuffled(track * self.batches)).count()
    }

    /// Whether any attempt at the first track has, which ends aborts.
    pub(super) fn first_track_was_mixed(&self) -> bool {
        let latest = self.tracks.first().copied().unwrap_or(0);
        let mut attempts = (0..=latest).step_by(self.tracks.len().max(1));
        attempts.any(|track| self.is_shuffled(track * self.batches))
    }

    /// Whether every track has.
    pub fn is_mixed(&self) -> bool {
        self.mixed_tracks() == self.tracks.len()
    }

    /// Whether `batch` may be decrypted. Comments are shuffled beside the answers, but nobody may see one
    /// while the round can still be aborted.
    pub fn may_decrypt(&self, batch: u32) -> bool {
        self.is_shuffled(batch) && self.first_track_was_mixed()
    }

    /// Whether every batch in the track of `batch` has had its last shuffle.
    fn is_shuffled(&self, batch: u32) -> bool {
        self.all_passed(batch, 2 * self.phase_len - 1)
    }

    /// Whether `batch` is of its track's latest attempt.
    pub fn is_current(&self, batch: u32) -> bool {
        batch.checked_div(self.batches).is_some_and(|track| self.tracks.contains(&track))
    }

    /// Whether `batch` is of an attempt that the board has not begun.
    pub fn is_of_later_attempt(&self, batch: u32) -> bool {
        let Some(attempt) = batch.checked_div(self.batches) else { return false };
        let count = self.tracks.len() as u32;
        self.tracks.iter().any(|&latest| latest % count == attempt % count && latest < attempt)
    }

    /// Notes a remix of the track of `batch`.
    pub(super) fn remix(&mut self, batch: u32, found: &mut Findings) {
        found.note_if(!self.is_current(batch), 3, "one attempt was replaced twice", batch);
        let (tracks, replaced) = (self.tracks.len() as u32, batch.checked_div(self.batches));
        for track in self.tracks.iter_mut().filter(|track| Some(**track) == replaced) {
            *track += tracks;
        }
    }

    /// Whether every batch in the track of `batch` has passed `step`.
    fn all_passed(&self, batch: u32, step: u16) -> bool {
        batch.checked_rem(self.batches).is_some_and(|position| {
            let mut track = batch - position..batch - position + self.batches;
            track.all(|batch| self.accepted.contains_key(&(batch, step)))
        })
    }

    /// Notes that a server signed a shuffle. Returns whether it had signed another for that slot.
    pub(super) fn signed(
        &mut self,
        id: OfferId,
        digest: Digest,
        terms: &Terms,
        found: &mut Findings,
    ) -> bool {
        let is_second =
            slot(id.task).is_some() && *self.signed.entry(id).or_insert(digest) != digest;
        let what = "an honest server offered two shuffles for one slot";
        found.note_if(is_second && terms.is_honest(id.author), 3, what, id);
        is_second
    }

    /// Notes an offer from the board. Returns whether that got a shuffle accepted.
    pub(super) fn offer(&mut self, id: OfferId, digest: Digest, found: &mut Findings) -> bool {
        let first = self.offers.entry(id).or_insert(SeenOffer { digest, signers: BTreeSet::new() });
        first.digest == digest && self.vouch(id.author, id, digest, found)
    }

    /// Notes a signature for an offer. Returns whether that got a shuffle accepted.
    pub(super) fn vouch(
        &mut self,
        signer: ServerId,
        id: OfferId,
        digest: Digest,
        found: &mut Findings,
    ) -> bool {
        let is_early = slot(id.task).is_none() && !self.may_decrypt(id.task.batch().0);
        found.note_if(is_early, 6, "a batch was decrypted before the last shuffle", id);
        let Some(seen) = self.offers.get_mut(&id).filter(|it| it.digest == digest) else {
            found.note_if(true, 2, "a vouch for another offer is on the board", id);
            return false;
        };
        seen.signers.insert(signer);
        let has_enough = seen.signers.len() >= self.phase_len.into();
        let open = slot(id.task).filter(|slot| has_enough && !self.accepted.contains_key(slot));
        open.map(|slot| self.accept(slot, id, found)).is_some()
    }

    fn accept(&mut self, (batch, step): Slot, id: OfferId, found: &mut Findings) {
        let is_in_order = match step {
            0 => self.is_current(batch),
            _ if step == self.phase_len => self.all_passed(batch, step - 1),
            _ => self.accepted.contains_key(&(batch, step - 1)),
        };
        found.note_if(!is_in_order, 6, "a shuffle skipped a step", id);
        let first_step = step - step % self.phase_len;
        let mut earlier = self.accepted.range((batch, first_step)..(batch, step));
        let repeats = earlier.any(|(_, earlier)| earlier.author == id.author);
        found.note_if(repeats, 6, "a batch did not pass T+1 distinct servers", id);
        self.accepted.insert((batch, step), id);
    }

    /// Checks an honest node's word that a shuffle is accepted, against other nodes and the board.
    pub(super) fn reported(
        &mut self,
        id: OfferId,
        digest: Digest,
        has_board: bool,
        found: &mut Findings,
    ) {
        let Some(slot) = slot(id.task) else { return };
        let nodes_agree = *self.reported.entry(slot).or_insert((id, digest)) == (id, digest);
        let board_agrees = match self.accepted.get(&slot) {
            Some(seen) => *seen == id && self.offers.get(&id).is_some_and(|it| it.digest == digest),
            None => !has_board,
        };
        found.note_if(!nodes_agree || !board_agrees, 4, "an accepted step was done again", id);
    }
}

#[cfg(test)]
mod tests {
    use parmix_crypto::{BatchId, Step};

    use super::*;

    #[test]
    fn comments_that_are_mixed_first_may_not_be_decrypted_until_the_answers_are_mixed() {
        let mut shuffles = Shuffles { batches: 1, ..Shuffles::new(0, 2) };
        for (batch, may_decrypt) in [(1, false), (0, true)] {
            let task = Task::Shuffle { batch: BatchId(batch), step: Step(1) };
            shuffles.accepted.insert((batch, 1), OfferId { task, author: ServerId(0) });
            assert_eq!(shuffles.may_decrypt(1), may_decrypt);
        }
    }
}
