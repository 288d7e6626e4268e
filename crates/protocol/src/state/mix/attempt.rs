//! How far one attempt at one track has come.

use std::{collections::BTreeMap, sync::Arc};

use parmix_crypto::{BatchId, Step};

use super::{MixTrack, Pledge, SeatHandover};
use crate::{OfferId, Offered, Task, Track};

/// The offers for the batches of one [`MixTrack`], and which were accepted. Each track goes at its own pace.
#[derive(Clone)]
pub struct Attempt {
    pub(super) track: Arc<MixTrack>,
    pub(super) offers: BTreeMap<OfferId, Arc<Offered>>,
    unsettled: BTreeMap<OfferId, Arc<Offered>>,
    pub(super) accepted: BTreeMap<Task, Arc<Offered>>,
    pub(super) pledges: BTreeMap<Task, Pledge>,
    /// By batch, and by the first step of the phase.
    pub(super) handovers: BTreeMap<(BatchId, Step), Arc<[SeatHandover]>>,
    pub(super) may_decrypt: bool,
    /// How many batches have passed each step.
    passed: BTreeMap<Step, u16>,
    outputs: u16,
}

impl Attempt {
    pub(super) fn begin(track: MixTrack) -> Arc<Self> {
        Arc::new(Self {
            track: Arc::new(track),
            offers: BTreeMap::new(),
            unsettled: BTreeMap::new(),
            accepted: BTreeMap::new(),
            pledges: BTreeMap::new(),
            handovers: BTreeMap::new(),
            may_decrypt: false,
            passed: BTreeMap::new(),
            outputs: 0,
        })
    }

    /// Early work, with the late batches and the phase two that the real seal has given it.
    pub(super) fn go_on(&self, track: MixTrack) -> Arc<Self> {
        Arc::new(Self { track: Arc::new(track), ..self.clone() })
    }

    /// What it mixes.
    pub fn track(&self) -> &MixTrack {
        &self.track
    }

    /// Every offer, accepted or not.
    pub fn offers(&self) -> impl Iterator<Item = &Offered> {
        self.offers.values().map(Arc::as_ref)
    }

    /// The offers that fewer than T+1 servers vouch for. A share needs no vouches, so it is among them only if accused.
    pub fn unsettled_offers(&self) -> impl Iterator<Item = &Offered> {
        self.unsettled.values().map(Arc::as_ref)
    }

    /// The offer that was accepted for a task.
    pub fn accepted_offer(&self, task: Task) -> Option<&Offered> {
        self.accepted.get(&task).map(Arc::as_ref)
    }

    /// Every accepted offer: shuffles by batch and step, then outputs by batch.
    pub fn accepted_offers(&self) -> impl Iterator<Item = &Offered> {
        self.accepted.values().map(Arc::as_ref)
    }

    /// Whether every shuffle is accepted.
    pub fn is_shuffled(&self) -> bool {
        self.all_passed(Step(self.track.steps(self.track.layout().first_batch()).end - 1))
    }

    /// Whether every batch of phase one that it has so far has been through that phase.
    pub fn has_passed_phase_one(&self) -> bool {
        self.passed(Step(self.track.phase_steps() - 1)) == self.track.layout().first_phase_len()
    }

    /// Whether its decryption has been allowed. From then on an attacker may know its outputs, even if none
    /// reaches the board.
    pub fn may_decrypt(&self) -> bool {
        self.may_decrypt
    }

    /// Whether every output is accepted.
    pub fn is_published(&self) -> bool {
        self.outputs == self.track.layout().batches()
    }

    /// Whether it is of any track but the comments'.
    pub fn has_questions(&self) -> bool {
        self.track.name() != Track::Comments
    }

    pub(super) fn all_passed(&self, step: Step) -> bool {
        let layout = self.track.layout();
        let is_first_phase = step.0 < self.track.phase_steps();
        let batches =
            if is_first_phase { layout.first_phase_len() } else { layout.batches().into() };
        !layout.is_early() && self.passed(step) == batches
    }

    fn passed(&self, step: Step) -> usize {
        self.passed.get(&step).map_or(0, |&batches| batches.into())
    }

    /// Stores an offer, or replaces it by one that more servers have judged.
    pub(super) fn store(&mut self, offered: Offered, threshold: usize) {
        let (id, offered) = (offered.id(), Arc::new(offered));
        let needs_judges = !matches!(id.task, Task::Share { .. }) || !offered.accusers().is_empty();
        if needs_judges && offered.vouchers().len() < threshold {
            self.unsettled.insert(id, offered.clone());
        } else {
            self.unsettled.remove(&id);
        }
        self.offers.insert(id, offered);
    }

    /// Accepts one of its offers. Nobody can judge that any more, so it never changes again.
    pub(super) fn accept(&mut self, id: OfferId) {
        let task = id.task;
        self.accepted.extend(self.offers.get(&id).map(|offered| (task, offered.clone())));
        match task {
            Task::Shuffle { step, .. } => *self.passed.entry(step).or_default() += 1,
            Task::Output { .. } => self.outputs += 1,
            Task::Share { .. } => {}
        }
    }
}
