//! The rules about shuffles: one for each server and slot, accepted once, in order, by distinct servers.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{OfferId, Task, Track};

use super::{
    findings::Findings,
    terms::Terms,
    tracks::{Early, Expected},
};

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
    /// The early seal, once the coin on it is open.
    pub(super) early: Option<Early>,
    /// The round's tracks; none before the seal.
    tracks: Vec<Expected>,
    /// The number of each one's latest attempt.
    attempts: Vec<u32>,
    /// Whether the latest attempts at the questions have ever all had their last shuffles, which ends aborts.
    questions_were_mixed: bool,
    /// The first batches of the attempts that were in such a set.
    released: BTreeSet<u32>,
    offers: BTreeMap<OfferId, SeenOffer>,
    accepted: BTreeMap<Slot, OfferId>,
    /// The server that has pledged its input for each slot.
    pledges: BTreeMap<Slot, ServerId>,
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
    pub(super) fn new(tolerate: u16) -> Self {
        Self { phase_len: tolerate + 1, ..Self::default() }
    }

    pub(super) fn begin(&mut self, tracks: Vec<Expected>) {
        (self.attempts, self.tracks) = (vec![0; tracks.len()], tracks);
    }

    /// The round's tracks, once the inputs are sealed.
    pub fn tracks(&self) -> &[Expected] {
        &self.tracks
    }

    /// The batches of all tracks together, in one attempt.
    fn all_batches(&self) -> u32 {
        self.tracks.last().map_or(0, |track| track.batches.end - self.first_number())
    }

    /// The numbers below this are those of early and late batches.
    fn first_number(&self) -> u32 {
        self.tracks.first().map_or(0, |track| track.batches.start)
    }

    fn attempt_of(&self, batch: u32) -> u32 {
        batch.saturating_sub(self.first_number()) / self.all_batches().max(1)
    }

    /// Whether `batch` is one of those that the early coin filled.
    pub fn is_early(&self, batch: u32) -> bool {
        self.early.as_ref().is_some_and(|early| batch < early.all_batches())
    }

    /// How many parts `batch` is dealt into.
    pub fn parts(&self, batch: u32) -> usize {
        let early = self.early.as_ref().filter(|_| self.is_early(batch));
        early.map_or(self.batches_beside(batch).len(), |early| early.parts as usize)
    }

    /// The step after which the attempt of `batch` is decrypted.
    pub fn last_step(&self, batch: u32) -> u16 {
        let phases = if self.batches_beside(batch).len() == 1 { 1 } else { 2 };
        phases * self.phase_len - 1
    }

    /// The batches that the attempt of `batch` begins with.
    fn first_phase(&self, batch: u32) -> Vec<u32> {
        match self.track_of(batch) {
            Some(track) if self.attempt_of(batch) == 0 && !track.first_phase.is_empty() => {
                track.first_phase.clone()
            }
            _ => self.batches_beside(batch).collect(),
        }
    }

    /// Which of the tracks `batch` is of, in any attempt.
    pub fn position_of(&self, batch: u32) -> Option<usize> {
        let Some(number) = batch.checked_sub(self.first_number()) else {
            return self.tracks.iter().position(|track| track.first_phase.contains(&batch));
        };
        let first_attempts = self.first_number() + number.checked_rem(self.all_batches())?;
        Some(self.tracks.partition_point(|track| track.batches.end <= first_attempts))
    }

    /// The track of `batch`.
    pub fn track_of(&self, batch: u32) -> Option<&Expected> {
        self.tracks.get(self.position_of(batch)?)
    }

    /// The batches that are decrypted in the attempt that `batch` is of.
    pub fn batches_beside(&self, batch: u32) -> Range<u32> {
        let Some(track) = self.track_of(batch) else { return 0..0 };
        let earlier = self.attempt_of(batch) * self.all_batches();
        earlier + track.batches.start..earlier + track.batches.end
    }

    /// The first batch of the latest attempt at each track of questions, or of comments.
    fn latest(&self, of_comments: bool) -> impl Iterator<Item = u32> {
        let tracks = self.tracks.iter().zip(&self.attempts);
        let group = tracks.filter(move |(track, _)| (track.kind == Track::Comments) == of_comments);
        group.map(|(track, attempt)| attempt * self.all_batches() + track.batches.start)
    }

    /// The accepted offer of each slot that has one.
    pub fn accepted(&self) -> &BTreeMap<Slot, OfferId> {
        &self.accepted
    }

    /// Whether `server` made the offer `id`, or vouched for it.
    pub fn has_signed(&self, server: ServerId, id: OfferId) -> bool {
        self.offers.get(&id).is_some_and(|seen| seen.signers.contains(&server))
    }

    /// In how many of the two groups, the questions and the comments, every batch has had its last shuffle.
    pub fn mixed_groups(&self) -> usize {
        let is_mixed = |of_comments| {
            self.latest(of_comments).next().is_some()
                && self.latest(of_comments).all(|batch| self.is_shuffled(batch))
        };
        usize::from(is_mixed(false)) + usize::from(is_mixed(true))
    }

    pub(super) fn questions_were_mixed(&self) -> bool {
        self.questions_were_mixed
    }

    /// Whether every batch of every track has had its last shuffle.
    pub fn is_mixed(&self) -> bool {
        !self.tracks.is_empty()
            && self.latest(false).chain(self.latest(true)).all(|it| self.is_shuffled(it))
    }

    /// Whether `batch` may be decrypted. Tracks are shuffled side by side, but nobody may see any output while the
    /// round can still be aborted, or a track of questions still be stopped.
    pub fn may_decrypt(&self, batch: u32) -> bool {
        match self.track_of(batch).map(|track| track.kind) {
            _ if batch < self.first_number() => false,
            Some(Track::Comments) => self.is_shuffled(batch) && self.questions_were_mixed,
            _ => self.released.contains(&self.batches_beside(batch).start),
        }
    }

    /// Whether every batch in the track of `batch` has had its last shuffle.
    fn is_shuffled(&self, batch: u32) -> bool {
        self.all_passed(batch, self.last_step(batch))
    }

    /// How the attempt of `batch` compares with the latest at its track.
    fn age(&self, batch: u32) -> Option<Ordering> {
        let latest = self.attempts.get(self.position_of(batch)?)?;
        Some(self.attempt_of(batch).cmp(latest))
    }

    /// Whether `batch` is of its track's latest attempt.
    pub fn is_current(&self, batch: u32) -> bool {
        self.age(batch) == Some(Ordering::Equal) || (self.tracks.is_empty() && self.is_early(batch))
    }

    /// Whether `batch` is of an attempt that the board has not begun.
    pub fn is_of_later_attempt(&self, batch: u32) -> bool {
        self.age(batch) == Some(Ordering::Greater)
    }

    /// Notes a remix of the track of `batch`.
    pub(super) fn remix(&mut self, batch: u32, found: &mut Findings) {
        found.note_if(!self.is_current(batch), 3, "one attempt was replaced twice", batch);
        let replaced = self.position_of(batch).filter(|_| self.is_current(batch));
        if let Some(attempt) = replaced.and_then(|position| self.attempts.get_mut(position)) {
            *attempt += 1;
        }
    }

    /// Whether every batch in the track of `batch` has passed `step`.
    fn all_passed(&self, batch: u32, step: u16) -> bool {
        let batches = if step < self.phase_len {
            self.first_phase(batch)
        } else {
            self.batches_beside(batch).collect()
        };
        !batches.is_empty()
            && batches.into_iter().all(|batch| self.accepted.contains_key(&(batch, step)))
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

    /// Notes a pledge from the board.
    pub(super) fn pledge(&mut self, server: ServerId, slot: Slot, found: &mut Findings) {
        let is_second = self.pledges.insert(slot, server).is_some() || self.has_input(slot);
        found.note_if(is_second, 3, "a slot was given a second input", server);
    }

    /// The server that has pledged its input for each slot that has a pledge.
    pub fn pledges(&self) -> &BTreeMap<Slot, ServerId> {
        &self.pledges
    }

    /// Whether the board has fixed the input of `server` for a slot, by its pledge or by acceptance.
    pub fn has_input_for(&self, server: ServerId, slot: Slot) -> bool {
        self.has_input(slot) || self.pledges.get(&slot) == Some(&server)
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

    /// Whether the round has this slot, and all that goes into it is accepted.
    pub fn has_input(&self, (batch, step): Slot) -> bool {
        match step {
            0 => {
                self.is_current(batch)
                    && (self.is_early(batch) || self.first_phase(batch).contains(&batch))
            }
            _ if step > self.last_step(batch) => false,
            _ if step == self.phase_len => {
                batch >= self.first_number() && self.all_passed(batch, step - 1)
            }
            _ => self.accepted.contains_key(&(batch, step - 1)),
        }
    }

    fn accept(&mut self, (batch, step): Slot, id: OfferId, found: &mut Findings) {
        found.note_if(!self.has_input((batch, step)), 6, "a shuffle skipped a step", id);
        let first_step = step - step % self.phase_len;
        let mut earlier = self.accepted.range((batch, first_step)..(batch, step));
        let repeats = earlier.any(|(_, earlier)| earlier.author == id.author);
        found.note_if(repeats, 6, "a batch did not pass T+1 distinct servers", id);
        self.accepted.insert((batch, step), id);
        if !self.tracks.is_empty() && self.latest(false).all(|batch| self.is_shuffled(batch)) {
            self.questions_were_mixed = true;
            self.released.extend(Vec::from_iter(self.latest(false)));
        }
    }

    /// Checks an honest node's word that a shuffle is accepted, against other nodes and the board.
    pub(super) fn reported(&mut self, id: OfferId, digest: Digest, found: &mut Findings) {
        let Some(slot) = slot(id.task) else { return };
        let nodes_agree = *self.reported.entry(slot).or_insert((id, digest)) == (id, digest);
        let board_agrees = match self.accepted.get(&slot) {
            Some(seen) => *seen == id && self.offers.get(&id).is_some_and(|it| it.digest == digest),
            // The board of a round that has not ended may be behind that node's.
            None => !self.is_mixed(),
        };
        found.note_if(!nodes_agree || !board_agrees, 4, "an accepted step was done again", id);
    }
}

#[cfg(test)]
mod tests {
    use parmix_crypto::{BatchId, Step};

    use super::*;

    /// Gives the last shuffle to one track after another, and says after each whether the second may be decrypted.
    fn may_decrypt_the_second(kind: Track) -> [bool; 2] {
        let mut shuffles = Shuffles::new(0);
        let track = |kind, batch| Expected {
            kind,
            regions: [0].into(),
            batches: batch..batch + 1,
            first_phase: Vec::new(),
        };
        shuffles.begin(vec![track(Track::Answers, 0), track(kind, 1)]);
        [1, 0].map(|batch| {
            let task = Task::Shuffle { batch: BatchId(batch), step: Step(0) };
            let id = OfferId { task, author: ServerId(0) };
            shuffles.accept((batch, 0), id, &mut Findings::default());
            shuffles.may_decrypt(1)
        })
    }

    /// What is found when these batches, steps and authors are accepted, with early batch 0 and late batch 1.
    fn found_after_an_early_seal(accepted: &[&[(u32, u16, u16)]]) -> (usize, [bool; 2]) {
        let (mut shuffles, mut found) = (Shuffles::new(1), Findings::default());
        let (kind, regions) = (Track::Ballots, [0].into());
        shuffles.begin(vec![Expected { kind, regions, batches: 2..4, first_phase: vec![0, 1] }]);
        for (batch, step, author) in accepted.concat() {
            let task = Task::Shuffle { batch: BatchId(batch), step: Step(step) };
            shuffles.accept((batch, step), OfferId { task, author: ServerId(author) }, &mut found);
        }
        (found.0.len(), [0, 2].map(|batch| shuffles.may_decrypt(batch)))
    }

    #[test]
    fn phase_two_waits_for_the_late_batches_and_needs_distinct_servers_of_its_own() {
        let (early, late) = (&[(0, 0, 0), (0, 1, 1)], &[(1, 0, 0), (1, 1, 1)]);
        let second = &[(2, 2, 0), (2, 3, 1), (3, 2, 0)];
        assert_eq!(found_after_an_early_seal(&[early, late, second]), (0, [false, false]));
        assert_eq!(
            found_after_an_early_seal(&[early, late, second, &[(3, 3, 1)]]),
            (0, [false, true])
        );
        assert_eq!(found_after_an_early_seal(&[early, late, second, &[(3, 3, 0)]]).0, 1);
        assert_eq!(found_after_an_early_seal(&[early, &[(2, 2, 0)]]).0, 1);
        assert_eq!(found_after_an_early_seal(&[early, late, &[(0, 2, 0)]]).0, 1);
        assert_eq!(found_after_an_early_seal(&[&[(2, 0, 0)]]).0, 1);
    }

    #[test]
    fn a_track_that_is_mixed_first_may_not_be_decrypted_until_the_answers_are_mixed() {
        assert_eq!(may_decrypt_the_second(Track::Comments), [false, true]);
        assert_eq!(may_decrypt_the_second(Track::Local), [false, true]);
    }
}
