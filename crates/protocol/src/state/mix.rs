//! The state of mixing and decryption: what is due, and on what input. Who goes when is only policy, and
//! is not decided here.
//!
//! Tracks are mixed side by side, each at its own pace. `confirming.rs` says when they may be decrypted. Only a
//! track's latest [`Attempt`] counts: no method here knows the batches of one that a remix has replaced.
//!
//! From an [early seal](crate::early) until the real coin, the mix is *early*: it has only early batches, and releases nothing.

mod attempt;
mod attempts;
mod confirming;
mod exposing;
mod handing_over;
mod hinting;
mod judging;
mod pledging;
mod remixing;
mod track;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use parmix_crypto::{
    BatchId, Digest, ServerId, Step,
    decrypt::{self, Claim},
    keygen::RoundKeys,
    shuffle,
};

use self::attempts::{Attempts, Condition};
pub use self::{
    attempt::Attempt, confirming::ToConfirm, handing_over::SeatHandover, pledging::Pledge,
    remixing::Remixed, track::MixTrack,
};
use super::Offered;
use crate::{
    Blob, Held, Invalid, Offer, OfferId, Round, Task, TaskInput, concat, partition::TrackPlan,
    plaintexts, tally::Tally,
};

/// Every offer since the coin, and which were accepted.
#[derive(Clone)]
pub struct Mix {
    round: Arc<Round>,
    coin: Digest,
    /// The latest attempt at each track. A copy of the mix shares those that it does not change.
    attempts: Attempts,
    /// How many numbers the early and the late batches have taken.
    first_number: usize,
    /// For each further batch number of the first attempts, the position of its track. Later attempts repeat that pattern.
    track_of_batch: Arc<[usize]>,
    remixes: Vec<Arc<Remixed>>,
    confirmations: BTreeMap<Digest, BTreeSet<ServerId>>,
    /// How many there have been.
    accusations: u64,
    questions_were_mixed: bool,
    answers_were_published: bool,
    is_embargoed: bool,
    is_early: bool,
}

/// Proof that a batch may be decrypted: every batch of its track has had its last shuffle, no embargo
/// is left and, with `strict_secrecy`, enough servers have confirmed that mix. It is the only way to learn what to decrypt,
/// and only the state machine can make one.
#[derive(Clone, Copy)]
pub struct AcceptedMix<'a> {
    mix: &'a Mix,
    batch: BatchId,
}

impl<'a> AcceptedMix<'a> {
    /// The batch.
    pub fn batch(self) -> BatchId {
        self.batch
    }

    /// Its track, whose keys are the only ones to decrypt it with.
    pub fn track(self) -> &'a MixTrack {
        self.mix.track_of(self.batch)
    }

    /// Its ciphertexts after its last shuffle.
    pub fn source(self) -> Option<TaskInput> {
        self.mix.input(self.batch, Step(self.mix.steps_of(self.batch).end))
    }
}

impl Mix {
    /// The mix of these tracks. It takes over the offers of the `early` mix, if that is kept.
    pub(super) fn new(
        round: Arc<Round>,
        keys: &RoundKeys,
        coin: Digest,
        plans: &[TrackPlan],
        early: Option<&Self>,
    ) -> Self {
        let (mut attempts, mut track_of_batch) = (Vec::new(), Vec::new());
        for (position, track) in MixTrack::all(&round, keys, coin, plans).into_iter().enumerate() {
            track_of_batch.extend(track.layout().batch_ids().map(|_| position));
            let begun = track.layout().early_batches().find_map(|batch| early?.attempt_of(batch));
            attempts.push(match begun {
                Some(begun) => begun.go_on(track),
                None => Attempt::begin(track),
            });
        }
        Self {
            round,
            coin,
            attempts: Attempts::new(&attempts),
            first_number: plans.first().map_or(0, |plan| plan.layout.first_batch().index()),
            track_of_batch: track_of_batch.into(),
            remixes: Vec::new(),
            confirmations: BTreeMap::new(),
            accusations: early.map_or(0, |early| early.accusations),
            questions_were_mixed: false,
            answers_were_published: false,
            is_embargoed: true,
            is_early: plans.iter().any(|plan| plan.layout.is_early()),
        }
    }

    /// The latest attempt at each track, in order.
    pub fn attempts(&self) -> impl DoubleEndedIterator<Item = &Attempt> {
        self.attempts.iter().map(Arc::as_ref)
    }

    /// The attempts that have changed since an `earlier` state of this mix. Two states share all others.
    pub fn changed_since(&self, earlier: Option<&Self>) -> impl Iterator<Item = &Attempt> {
        self.attempts.changed_since(earlier.map(|earlier| &earlier.attempts))
    }

    /// The first attempt that has a shuffle still to be accepted.
    pub fn first_unshuffled(&self) -> Option<&Attempt> {
        self.attempts.all_in(Condition::Unshuffled).next()
    }

    /// The first attempt that may not be decrypted yet.
    pub fn first_unreleased(&self) -> Option<&Attempt> {
        self.attempts.all_in(Condition::Unreleased).next()
    }

    /// The first attempt that has an output still to be accepted.
    pub fn first_unpublished(&self) -> Option<&Attempt> {
        self.attempts.all_in(Condition::Unpublished).next()
    }

    /// How many tracks of questions are being shuffled, or else decrypted.
    pub fn tracks_under_way(&self) -> usize {
        let is_shuffling = self.group_is(true, Condition::Unshuffled);
        let condition = if is_shuffling { Condition::Unshuffled } else { Condition::Unpublished };
        self.attempts.count(condition) - usize::from(self.group_is(false, condition))
    }

    /// The attempt that `batch` belongs to, unless a remix has replaced it.
    pub fn attempt_of(&self, batch: BatchId) -> Option<&Attempt> {
        self.attempts.get(self.position_of(batch)?)
    }

    /// Every track, in order.
    pub fn tracks(&self) -> impl Iterator<Item = &MixTrack> {
        self.attempts().map(Attempt::track)
    }

    /// The tracks whose outputs are all accepted.
    pub fn published_tracks(&self) -> impl Iterator<Item = &MixTrack> {
        self.attempts().filter(|attempt| attempt.is_published()).map(Attempt::track)
    }

    /// The track that `batch` belongs to. For a batch that the mix lacks, it is the first.
    pub fn track_of(&self, batch: BatchId) -> &MixTrack {
        self.attempt_of(batch).or_else(|| self.attempts.get(0)).expect("a form has a track").track()
    }

    /// Whether it has only early batches, since the real coin is not open yet.
    pub fn is_early(&self) -> bool {
        self.is_early
    }

    /// Every batch of either phase, track by track.
    pub fn all_batches(&self) -> impl Iterator<Item = BatchId> {
        self.tracks().flat_map(|track| track.layout().all_batches())
    }

    /// Every batch that is decrypted, in order.
    pub fn batch_ids(&self) -> impl Iterator<Item = BatchId> {
        self.tracks().flat_map(|track| track.layout().batch_ids())
    }

    /// Whether an embargo still keeps every track from being decrypted.
    pub fn is_embargoed(&self) -> bool {
        self.is_embargoed
    }

    /// How many batches are decrypted.
    pub fn batch_count(&self) -> usize {
        self.track_of_batch.len()
    }

    /// The coin that assigns inputs to batches. While the mix is early, that is the early coin.
    pub fn coin(&self) -> Digest {
        self.coin
    }

    /// T+1, the shuffles in a phase.
    pub fn phase_steps(&self) -> u16 {
        self.round.threshold() as u16
    }

    /// The steps that `batch` goes through: those of one phase, or of both.
    pub fn steps_of(&self, batch: BatchId) -> Range<u16> {
        self.track_of(batch).steps(batch)
    }

    /// One offer.
    pub fn offer(&self, id: OfferId) -> Option<&Offered> {
        self.attempt_of(id.task.batch())?.offers.get(&id).map(Arc::as_ref)
    }

    /// Every offer, accepted or not.
    pub fn offers(&self) -> impl Iterator<Item = &Offered> {
        self.attempts().flat_map(Attempt::offers)
    }

    /// Every [unsettled](Attempt::unsettled_offers) offer.
    pub fn unsettled_offers(&self) -> impl Iterator<Item = &Offered> {
        self.attempts.all_in(Condition::Unsettled).flat_map(Attempt::unsettled_offers)
    }

    /// Every offer for one task.
    pub fn offers_for(&self, task: Task) -> impl Iterator<Item = &Offered> {
        let by = |author| OfferId { task, author: ServerId(author) };
        let offers = self.attempt_of(task.batch()).map(|it| it.offers.range(by(0)..=by(u16::MAX)));
        offers.into_iter().flatten().map(|(_, offered)| offered.as_ref())
    }

    /// The offer that was accepted for a task.
    pub fn accepted_offer(&self, task: Task) -> Option<&Offered> {
        self.attempt_of(task.batch())?.accepted_offer(task)
    }

    /// Every accepted offer, track by track.
    pub fn accepted_offers(&self) -> impl Iterator<Item = &Offered> {
        self.attempts().flat_map(Attempt::accepted_offers)
    }

    /// A batch's [packed](plaintexts) plaintexts, once its output is accepted.
    pub fn output(&self, batch: BatchId) -> Option<Blob> {
        self.accepted_offer(Task::Output { batch })?.offer().blobs.first().copied()
    }

    /// A batch's tally, once its output is accepted.
    pub fn tally(&self, batch: BatchId) -> Option<Held> {
        self.accepted_offer(Task::Output { batch })?.held_at(1)
    }

    /// Each batch whose output is accepted, with its packed plaintexts, in order.
    pub fn outputs(&self) -> impl Iterator<Item = (BatchId, Blob)> {
        self.batch_ids().filter_map(|batch| Some((batch, self.output(batch)?)))
    }

    /// Whether all tracks of questions have had their last shuffle. That ends aborts, and stays true through
    /// any remix.
    pub fn questions_were_mixed(&self) -> bool {
        self.questions_were_mixed
    }

    /// The token for decrypting `batch`, once that may begin.
    pub fn accepted(&self, batch: BatchId) -> Option<AcceptedMix<'_>> {
        // An early or a late batch has been through phase one alone.
        let attempt = self.attempt_of(batch).filter(|it| it.track.layout().is_decrypted(batch))?;
        attempt.may_decrypt.then_some(AcceptedMix { mix: self, batch })
    }

    /// Whether every output of every track is accepted.
    pub fn is_complete(&self) -> bool {
        self.first_unpublished().is_none()
    }

    /// Whether every output of every track of questions is accepted.
    pub(super) fn answers_are_published(&self) -> bool {
        !self.is_early && !self.group_is(true, Condition::Unpublished)
    }

    /// The mix as the answers' record has it. The comments are the last track, so the others keep their positions.
    pub(super) fn without_comments(&self) -> Self {
        let questions = self.attempts.iter().filter(|attempt| attempt.has_questions());
        Self { attempts: Attempts::new(&Vec::from_iter(questions.cloned())), ..self.clone() }
    }

    /// Whether offers for `task` are wanted now: its input is accepted, and it is not.
    pub fn is_due(&self, task: Task) -> bool {
        let Some(attempt) = self.attempt_of(task.batch()) else { return false };
        let done = |task| attempt.accepted.contains_key(&task);
        match task {
            Task::Shuffle { batch, step } => {
                attempt.track.steps(batch).contains(&step.0)
                    && !done(task)
                    && self.has_input(attempt, batch, step)
            }
            Task::Share { batch } | Task::Output { batch } => {
                !done(Task::Output { batch }) && self.accepted(batch).is_some()
            }
        }
    }

    /// Every task that is due, track by track.
    pub fn due(&self) -> impl Iterator<Item = Task> {
        self.attempts().flat_map(|attempt| self.due_in(attempt))
    }

    /// The tasks of one track that are due.
    pub fn due_in(&self, attempt: &Attempt) -> impl Iterator<Item = Task> + use<'_> {
        let (layout, phase_steps) = (attempt.track.layout(), self.phase_steps());
        let (is_shuffled, is_published) = (attempt.is_shuffled(), attempt.is_published());
        let is_idle = is_shuffled && (is_published || !attempt.may_decrypt);
        let tasks = layout.all_batches().take_while(move |_| !is_idle).flat_map(move |batch| {
            let shuffles = layout
                .steps(batch, phase_steps)
                .take_while(move |_| !is_shuffled)
                .map(move |k| Task::Shuffle { batch, step: Step(k) });
            shuffles.chain([Task::Share { batch }, Task::Output { batch }])
        });
        tasks.filter(|&task| self.is_due(task))
    }

    /// The ciphertexts that a task works on, once they are accepted.
    pub fn source(&self, task: Task) -> Option<TaskInput> {
        match task {
            Task::Shuffle { batch, step } if self.steps_of(batch).contains(&step.0) => {
                self.input(batch, step)
            }
            Task::Shuffle { .. } => None,
            Task::Share { batch } | Task::Output { batch } => self.accepted(batch)?.source(),
        }
    }

    /// The [name](TaskInput::name) of a task's input, once that is accepted.
    pub fn input_name(&self, task: Task) -> Option<Digest> {
        Some(self.name_of(task, &self.source(task)?))
    }

    /// An offer of `blobs` for a task, once its input is accepted. An output still needs its claim.
    pub fn new_offer(&self, task: Task, blobs: Vec<Blob>) -> Option<Offer> {
        Some(Offer::new(task, self.input_name(task)?, blobs))
    }

    /// The rule that privacy rests on: within a phase, no server shuffles a batch twice. Nor does it shuffle two inputs
    /// at one step, so a server whose [`Pledge`] has lost is out of that step.
    pub fn check_distinct(&self, id: OfferId) -> Result<(), Invalid> {
        let Task::Shuffle { batch, step } = id.task else { return Ok(()) };
        let phase_start = step.0 - step.0 % self.phase_steps();
        for step in (phase_start..step.0).map(Step) {
            if self.author_of(Task::Shuffle { batch, step }) == Some(id.author) {
                return Err(Invalid::ServerReused { server: id.author, step });
            }
        }
        self.check_pledge_holds(id)
    }

    /// The length of each blob in an offer for a task of this round. Those of an output may be shorter.
    pub fn blob_lens(&self, task: Task) -> Vec<usize> {
        let track = self.track_of(task.batch());
        let (layout, width, row_len) = (track.layout(), track.width(), track.ciphertext_len());
        let rows = layout.size(task.batch());
        match task {
            Task::Shuffle { batch, step } if step.0 + 1 == self.phase_steps() => {
                let parts = layout.parts(batch).map(|rows| rows * row_len);
                parts.chain([track.key().argument().proof_len(rows, width)]).collect()
            }
            Task::Shuffle { .. } => {
                vec![rows * row_len, track.key().argument().proof_len(rows, width)]
            }
            Task::Share { .. } => vec![decrypt::share_len(rows, width)],
            Task::Output { .. } => {
                vec![plaintexts::limit(rows * width), Tally::limit(track.form(), rows)]
            }
        }
    }

    /// Whether an offer's blobs are right, given the bytes of its task's [`source`](Self::source).
    /// This is what a vouch or an accusation speaks of, and what a verifier checks again.
    ///
    /// An output passes if its claim and its tally are those that its plaintexts give. That the claim
    /// holds is checked by the state machine, from the endorsements.
    pub fn check_blobs(&self, offered: &Offered, input: &[u8], blobs: &[Bytes]) -> bool {
        let OfferId { task, author } = offered.id();
        let track = self.track_of(task.batch());
        let keys = track.keys();
        let Some((last, parts)) = blobs.split_last() else { return false };
        match task {
            Task::Shuffle { batch, step } => {
                let slot = shuffle::Slot { round: self.round.id(), batch, step, server: author };
                shuffle::verify(&slot, keys.public_key(), input, &concat(parts), last).is_ok()
            }
            Task::Share { batch } => {
                decrypt::verify_share(keys, author, batch, input, last).is_ok()
            }
            Task::Output { batch } => {
                let Some(plaintexts) = track.unpack(batch, &concat(parts)) else { return false };
                Claim::of(keys, batch, input, &plaintexts)
                    .is_ok_and(|claim| claim.to_bytes() == offered.offer().claim)
                    && track.count(&plaintexts) == *last
            }
        }
    }

    /// Whether any track of questions, or else the comments' track, is in `condition`. The comments come last.
    fn group_is(&self, has_questions: bool, condition: Condition) -> bool {
        if has_questions {
            return self.attempts.all_in(condition).next().is_some_and(Attempt::has_questions);
        }
        let comments = self.attempts().next_back().filter(|last| !last.has_questions());
        comments.is_some_and(|comments| condition.holds_for(comments))
    }

    fn change_attempt<T>(
        &mut self,
        batch: BatchId,
        change: impl FnOnce(&mut Arc<Attempt>) -> T,
    ) -> Option<T> {
        self.attempts.change(self.position_of(batch)?, change)
    }

    /// Where in `attempts` the one with `batch` is.
    fn position_of(&self, batch: BatchId) -> Option<usize> {
        let Some(number) = batch.index().checked_sub(self.first_number).filter(|_| !self.is_early)
        else {
            // Only the common track and the comments, which come first and last, have early and late batches.
            let has_it = |&at: &usize| {
                self.attempts.get(at).is_some_and(|it| it.track.layout().contains(batch))
            };
            return [0, self.attempts.len().saturating_sub(1)].into_iter().find(has_it);
        };
        let position = *self.track_of_batch.get(number.checked_rem(self.track_of_batch.len())?)?;
        self.attempts.get(position)?.track.layout().contains(batch).then_some(position)
    }

    fn name_of(&self, task: Task, source: &TaskInput) -> Digest {
        let coin = self.track_of(task.batch()).layout().coin_of(task.batch(), self.coin);
        TaskInput::name(&coin, source.blobs().iter().map(|held| held.blob))
    }

    fn author_of(&self, task: Task) -> Option<ServerId> {
        Some(self.accepted_offer(task)?.id().author)
    }

    fn has_input(&self, attempt: &Attempt, batch: BatchId, step: Step) -> bool {
        match step.0.checked_sub(1).map(Step) {
            None => true,
            Some(before) if step.0 == self.phase_steps() => attempt.all_passed(before),
            Some(before) => attempt.accepted.contains_key(&Task::Shuffle { batch, step: before }),
        }
    }

    fn input(&self, batch: BatchId, step: Step) -> Option<TaskInput> {
        let layout = self.attempt_of(batch)?.track.layout();
        let Some(before) = step.0.checked_sub(1).map(Step) else {
            return Some(TaskInput::Board(batch));
        };
        let part = |from, index| {
            self.accepted_offer(Task::Shuffle { batch: from, step: before })?.held_at(index)
        };
        let parts = if step.0 == self.phase_steps() {
            layout
                .first_phase()
                .map(|from| part(from, layout.position(batch)))
                .collect::<Option<_>>()?
        } else {
            vec![part(batch, 0)?]
        };
        Some(TaskInput::Blobs(parts))
    }
}
