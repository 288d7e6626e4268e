//! What the round needs from its servers, as the board alone says.

use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use parmix_crypto::{ServerId, Step};
use parmix_protocol::{Attempt, Mix, OfferId, Offered, Progress, Task};

use super::{
    group::{current, is_spare},
    routes::{Routes, last_step_by},
    window::Window,
};

/// Something that the round needs from some server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// Vouch for an offer, or accuse it.
    Check(OfferId),
    /// Make an offer.
    Do(Task),
}

/// A server has two queues, and works through each one duty at a time, on all its cores. Two shuffles side
/// by side would both finish late; one after the other, the first can already move on to its next server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    /// Checks of other servers' offers.
    Checking,
    /// Shuffles, shares and outputs.
    Making,
}

impl Duty {
    /// The task that it does, or whose offer it checks.
    pub fn task(self) -> Task {
        let (Self::Do(task) | Self::Check(OfferId { task, .. })) = self;
        task
    }

    /// Its step, with decryption after all steps. A server does the duties of the batch that is furthest behind first, since
    /// the end of a phase waits for that batch.
    pub fn step(self) -> u16 {
        if let Task::Shuffle { step, .. } = self.task() { step.0 } else { u16::MAX }
    }

    /// The queue that it waits in.
    pub fn queue(self) -> Queue {
        match self {
            Self::Check(_) => Queue::Checking,
            Self::Do(_) => Queue::Making,
        }
    }

    /// Whether `server`'s part in it is on the board.
    pub fn delivered_by(self, mix: &Mix, server: ServerId) -> bool {
        match self {
            Self::Do(task) => mix.offer(OfferId { task, author: server }).is_some(),
            Self::Check(id) => mix.offer(id).is_some_and(|offered| offered.judged_by(server)),
        }
    }
}

/// How many more servers a duty needs.
pub(super) fn needed(progress: &Progress, mix: &Mix, duty: Duty) -> usize {
    let threshold = progress.round().threshold();
    match duty {
        Duty::Do(Task::Share { .. }) => threshold,
        Duty::Do(_) => 1,
        Duty::Check(id) => mix.offer(id).map_or(0, |offered| {
            let (vouchers, accusers) = (offered.vouchers().len(), offered.accusers().len());
            // A false share or output must be judged before the round ends, or its author goes unnamed. Once
            // it is accused, T more checkers are called, in case the first are its author's accomplices.
            let is_last_chance = !matches!(id.task, Task::Shuffle { .. }) && accusers > 0;
            let spare = if is_last_chance { threshold - 1 } else { 0 };
            // A share is checked only to name its author. That takes T+1 checkers, all called at once.
            let vouchers = vouchers - usize::from(matches!(id.task, Task::Share { .. }));
            (threshold + spare).saturating_sub(vouchers.max(accusers))
        }),
    }
}

/// The tasks that can be done now, and the offers that still need judging.
pub(super) fn open_duties(
    progress: &Progress,
    mix: &Mix,
    window: &Window,
    strays: &StrayShares,
) -> BTreeSet<Duty> {
    let threshold = progress.round().threshold();
    let unblamed = |server| !progress.blamed().contains_key(&server);
    let due =
        window.attempts(mix).chain(current(mix).beside()).flat_map(|attempt| mix.due_in(attempt));
    let to_do = due.filter(|&task| match task {
        Task::Output { batch } => {
            let shares = mix.offers_for(Task::Share { batch });
            shares.filter(|share| unblamed(share.id().author)).count() >= threshold
        }
        _ => true,
    });
    let suspects = suspect_shuffles(mix);
    let to_check = mix.unsettled_offers().filter(|offered| {
        let id @ OfferId { task, author } = offered.id();
        let needs_vouches = || {
            !matches!(task, Task::Share { .. })
                && (window.contains(mix, task.batch()) || is_spare(mix, task))
                && mix.is_due(task)
        };
        let needs_verdict = match task {
            Task::Shuffle { .. } => suspects.contains(&id),
            Task::Share { .. } | Task::Output { .. } => !offered.accusers().is_empty(),
        };
        unblamed(author) && (needs_verdict || needs_vouches())
    });
    let strays = (strays.0.values().filter_map(|&id| mix.offer(id)))
        .filter(|share| share.vouchers().len() < threshold && unblamed(share.id().author));
    to_do
        .map(Duty::Do)
        .chain(to_check.chain(strays).map(|offered| Duty::Check(offered.id())))
        .collect()
}

/// The accused shuffles that are checked even if the mix has no more use for them: each accuser's oldest open
/// accusation of each author.
///
/// Every server downloads these, and liars can accuse each other of any amount of junk that nobody can judge. One proved
/// lie is enough to blame its author, and no liar can push an honest server's accusation out of its place.
fn suspect_shuffles(mix: &Mix) -> BTreeSet<OfferId> {
    let mut oldest = BTreeMap::new();
    for offered in mix.unsettled_offers() {
        let id @ OfferId { task: Task::Shuffle { .. }, author } = offered.id() else { continue };
        for (accuser, place) in offered.accusations() {
            let chosen = oldest.entry((accuser, author)).or_insert((place, id));
            *chosen = (place, id).min(*chosen);
        }
    }
    oldest.into_values().map(|(_, id)| id).collect()
}

/// The shuffles that lost to another offer for their task, that no accusation gets checked, and that `me` has not judged.
pub(super) fn beaten_shuffles(
    progress: &Progress,
    mix: &Mix,
    me: Option<ServerId>,
) -> Vec<OfferId> {
    let suspects = suspect_shuffles(mix);
    let beaten = mix.unsettled_offers().filter(|offered| {
        let OfferId { task, author } = offered.id();
        matches!(task, Task::Shuffle { .. })
            && mix.accepted_offer(task).is_some()
            && !suspects.contains(&offered.id())
            && !me.is_some_and(|me| offered.judged_by(me))
            && !progress.blamed().contains_key(&author)
    });
    beaten.map(Offered::id).collect()
}

/// One share of each server that has given any outside its committees. No combiner may ever look at those,
/// so one is checked, and a liar gets named. Once a check of one has begun, that one stays the choice.
#[derive(Default)]
pub(super) struct StrayShares(BTreeMap<ServerId, OfferId>);

impl StrayShares {
    pub(super) fn update(&mut self, mix: &Mix, routes: &Routes, changed: &[&Attempt]) {
        let rank = |share: &Offered| (share.vouchers().len(), Reverse(share.id()));
        let batches = changed.iter().flat_map(|attempt| attempt.track().layout().batch_ids());
        for task in batches.map(|batch| Task::Share { batch }) {
            let committee = LazyCell::new(|| {
                let authors = committee(mix, task).0.into_iter();
                Vec::from_iter(authors.map(|author| routes.holder(mix, task, author)))
            });
            for share in mix.offers_for(task).filter(|it| !committee.contains(&it.id().author)) {
                let chosen = self.0.entry(share.id().author).or_insert(share.id());
                if mix.offer(*chosen).map(rank) < Some(rank(share)) {
                    *chosen = share.id();
                }
            }
        }
    }
}

/// The servers that have shuffled a task's batch in the task's phase, and how many are still to come after
/// the task.
pub(crate) fn committee(mix: &Mix, task: Task) -> (Vec<ServerId>, usize) {
    let step = last_step_by(mix, task);
    let first = step - step % mix.phase_steps();
    let shuffles = (first..=step).map(|k| Task::Shuffle { batch: task.batch(), step: Step(k) });
    let authors = shuffles.filter_map(|task| Some(mix.accepted_offer(task)?.id().author));
    (authors.collect(), usize::from(first + mix.phase_steps() - 1 - step))
}
