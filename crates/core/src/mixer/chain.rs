//! With few batches, each piece of work begins when its input arrives, and not when the board has accepted that.
//!
//! A server that hears of the output before its own step [pledges](parmix_protocol::Pledge) itself to it, and shuffles it
//! meanwhile. Once the pledge is final, its own output goes on to the next server. So the proofs of a phase and their checks
//! overlap. Offers and vouches wait in the leaders' pools until their turn, and enter the board in the usual order.
//!
//! Nothing here has a timeout. Where a chain stops, the scheduler's duties go on from the last accepted step.

use std::{collections::BTreeMap, sync::Arc};

use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Attempt, Held, Mix, Offer, OfferId, Offered, Progress, Stage, Task};

use super::{Done, Mixer, Plan};
use crate::{
    job::Job,
    scheduler::{Duty, committee, follows_on, is_chained},
    tuning::chain::MAX_INPUTS_FOR_A_WAITING_COIN,
};

/// What a server knows of work that has not reached the board.
#[derive(Default)]
pub(super) struct Foreseen {
    /// Only an author's first offer for a task counts, so that a liar costs its checkers one download.
    offers: BTreeMap<OfferId, Offered>,
    /// The one try at each batch's output from shares that are not final.
    combining: BTreeMap<BatchId, Job>,
    /// The final state with the coin, until that is final too.
    with_coin: Option<Arc<Progress>>,
}

impl Mixer {
    /// The state to work on: the `last` final one, or that with the coin, if the shares that wait for a block open it.
    ///
    /// Any T+1 shares give the same coin on a final seal, so the mix is the very one that the board will have. But its
    /// assignment of the inputs is then made twice, and only a chained round gains enough for that.
    pub fn foresee_coin(
        &mut self,
        last: Arc<Progress>,
        with_coin: impl FnOnce() -> Option<Progress>,
    ) -> Arc<Progress> {
        let is_small = last.inputs() <= MAX_INPUTS_FOR_A_WAITING_COIN;
        let is_due = last.stage() == Stage::Sealed && last.mix().is_none() && is_small;
        let known = &mut self.foreseen.with_coin;
        if !is_due {
            *known = None;
        } else if known.is_none() {
            *known = with_coin().map(Arc::new);
        }
        self.foreseen_coin().cloned().unwrap_or(last)
    }

    /// The state that it works on, while the coin's shares still have to reach the board.
    pub(super) fn foreseen_coin(&self) -> Option<&Arc<Progress>> {
        let with_coin = self.foreseen.with_coin.as_ref()?;
        is_chained(with_coin, with_coin.mix()?).then_some(with_coin)
    }

    /// Tells it of the authentic offers that wait for a block. They are asked for only if they are of use.
    pub fn foresee(
        &mut self,
        progress: &Progress,
        waiting: impl FnOnce() -> Vec<(ServerId, Offer)>,
    ) {
        let offers = &mut self.foreseen.offers;
        let Some(mix) = progress.mix().filter(|mix| is_chained(progress, mix)) else {
            return offers.clear();
        };
        for (author, offer) in waiting() {
            let id = OfferId { task: offer.task, author };
            if !offers.contains_key(&id) {
                offers.extend(mix.foresee(author, &offer).map(|offered| (id, offered)));
            }
        }
        offers.retain(|&id, _| {
            mix.offer(id).is_none() && mix.check_distinct(id).is_ok() && !is_over(mix, id.task)
        });
    }

    /// This server's jobs in the chains of all batches. Their downloads go into the `plan`.
    pub(super) fn chains(&mut self, progress: &Progress, mix: &Mix, plan: &mut Plan) -> Vec<Job> {
        let mut jobs = Vec::new();
        if !is_chained(progress, mix) {
            return jobs;
        }
        self.adopt_work_ahead(mix);
        let due = self.scheduler.open_tracks(mix).flat_map(|attempt| mix.due_in(attempt));
        for task in Vec::from_iter(due) {
            match task {
                Task::Shuffle { .. } => {
                    for head in self.called_to(mix, task) {
                        jobs.extend(self.follow_chain(progress, mix, head, plan));
                    }
                }
                Task::Output { batch } if !self.is_contested(progress, mix, batch) => {
                    jobs.extend(self.combine_ahead(progress, mix, batch));
                    jobs.extend(self.check_output_ahead(progress, mix, task, plan));
                }
                Task::Share { .. } | Task::Output { .. } => {}
            }
        }
        jobs
    }

    /// Whether an offer waits for a block that may need judging before the round ends.
    pub(super) fn awaits_a_rival(&self, mix: &Mix) -> bool {
        let is_rival = |id: &OfferId| match id.task {
            Task::Shuffle { .. } => false,
            Task::Share { .. } => !authors_before(mix, id.task).contains(&id.author),
            Task::Output { .. } => mix.offers_for(id.task).next().is_some(),
        };
        self.foreseen.offers.keys().any(is_rival)
    }

    /// The servers that are doing a due task, or whose offers for it are being checked and look right so far.
    fn called_to(&self, mix: &Mix, task: Task) -> Vec<OfferId> {
        let offered = mix.offers_for(task).filter(|offered| {
            offered.accusers().is_empty() && self.scheduler.is_open(Duty::Check(offered.id()))
        });
        let called = self.scheduler.pending().filter(|&(duty, ..)| duty == Duty::Do(task));
        offered
            .map(Offered::id)
            .chain(called.map(|(_, author, _)| OfferId { task, author }))
            .collect()
    }

    /// Goes from the shuffle `id` to the end of its phase, for as long as each follower has pledged itself to the output before.
    fn follow_chain(
        &self,
        progress: &Progress,
        mix: &Mix,
        mut id: OfferId,
        plan: &mut Plan,
    ) -> Vec<Job> {
        let (mut authors, mut jobs) = (authors_before(mix, id.task), Vec::new());
        let mut input = mix.source(id.task).map(|it| it.blobs().to_vec()).unwrap_or_default();
        loop {
            authors.push(id.author);
            let offered = mix.offer(id).or(self.foreseen.offers.get(&id));
            let mut output = offered.map_or_else(|| self.early_outputs.of(id), Offered::held);
            let proof = offered.and_then(|_| output.pop());
            if self.place_among_checkers(progress, id).is_some() {
                plan.fetch.extend(input.iter().chain(&output).chain(&proof).cloned());
                jobs.extend(self.check_in_parts(mix, id, &input, &output));
            }
            // An output in several parts ends phase one, and phase two waits for acceptance.
            let [output] = output.as_slice() else { return jobs };
            let Some(next) = id.task.next_step().filter(|&next| follows_on(mix, next)) else {
                if authors.contains(&self.me) {
                    jobs.extend(self.share_ahead(progress, mix, id, output, plan));
                }
                return jobs;
            };
            let followers = self.scheduler.followers(progress, id);
            let Some(author) = followers.into_iter().find(|server| !authors.contains(server))
            else {
                return jobs;
            };
            id = OfferId { task: next, author };
            // The pledge of any other server is passed over, or a quick liar could choose the batch's route.
            let pledge = mix.pledge(next).filter(|pledge| pledge.server == author);
            if pledge.is_some_and(|pledge| pledge.input != output.blob) {
                return jobs;
            }
            if author == self.me {
                plan.fetch.push(output.clone());
                jobs.extend(self.shuffle_in_chain(mix, next, output, pledge.is_some()));
            }
            if pledge.is_none() {
                return jobs;
            }
            input = vec![output.clone()];
        }
    }

    /// What can be done now of this server's step on `input`. Without a pledge, nothing of it leaves.
    fn shuffle_in_chain(&self, mix: &Mix, task: Task, input: &Held, is_pledged: bool) -> Vec<Job> {
        let (Task::Shuffle { batch, step }, input) = (task, input.blob) else { return Vec::new() };
        let pledge = Job::Pledge { batch, step, input };
        let mut jobs = Vec::from_iter(mix.check_pledge(task).is_ok().then_some(pledge));
        let permute = Job::Permute { batch, step, input: Some(input) };
        match self.done.contains_key(&permute) {
            _ if !self.disk.holds(input) => {}
            false => jobs.push(permute),
            true if is_pledged => {
                jobs.extend([Job::SendOutput { batch, step }, Job::Shuffle { batch, step }]);
            }
            true => jobs.push(Job::ShuffleAhead { batch, step, input }),
        }
        jobs
    }

    /// What can be done now of the check of a shuffle. Decoding its input and its output is half of that.
    fn check_in_parts(&self, mix: &Mix, id: OfferId, input: &[Held], output: &[Held]) -> Vec<Job> {
        let task = id.task;
        if let Some(check) = self.check_ahead(id).filter(|_| self.holds(input)) {
            return vec![check];
        }
        if mix.offer(id).is_some() {
            return Vec::new();
        }
        // Any later input was decoded as the output of the step before.
        let mut jobs =
            Vec::from_iter((!follows_on(mix, task)).then_some(Job::Decode { task, output: None }));
        if let [only] = output
            && self.disk.holds(only.blob)
        {
            jobs.push(Job::Decode { task, output: Some(only.blob) });
        }
        jobs
    }

    /// The check of an offer that is not on the board, once its blobs are here.
    fn check_ahead(&self, id: OfferId) -> Option<Job> {
        let offered = self.foreseen.offers.get(&id).filter(|it| self.holds(&it.held()))?;
        Some(Job::ahead(Job::Check(id), [offered]))
    }

    /// A share of the `output` of the shuffle `last`, if that is the one to be decrypted next.
    fn share_ahead(
        &self,
        progress: &Progress,
        mix: &Mix,
        last: OfferId,
        output: &Held,
        plan: &mut Plan,
    ) -> Vec<Job> {
        let Task::Shuffle { batch, step } = last.task else { return Vec::new() };
        let is_decrypted_next = step.0 + 1 == mix.steps_of(batch).end
            && !mix.is_embargoed()
            && progress.round().confirmations_needed() == 0;
        // The round waits for the last proof, so its author makes that first.
        let is_proving =
            last.author == self.me && !self.done.contains_key(&Job::Shuffle { batch, step });
        if !is_decrypted_next || is_proving || self.is_contested(progress, mix, batch) {
            return Vec::new();
        }
        plan.fetch.push(output.clone());
        let (task, input) = (last.task, output.blob);
        let jobs = [Job::ShareAhead { batch, input }, Job::Decode { task, output: Some(input) }];
        jobs.into_iter().filter(|_| self.disk.holds(input)).collect()
    }

    /// Combines T+1 shares as soon as they are here. An output does not say which shares gave it.
    fn combine_ahead(&mut self, progress: &Progress, mix: &Mix, batch: BatchId) -> Option<Job> {
        let (task, duty) = (Task::Share { batch }, Duty::Do(Task::Output { batch }));
        if self.scheduler.is_open(duty)
            || self.scheduler.candidates(progress, duty).first() != Some(&self.me)
        {
            return None;
        }
        if let Some(job) = self.foreseen.combining.get(&batch) {
            return Some(job.clone());
        }
        let committee = authors_before(mix, task).into_iter().map(|author| {
            let id = OfferId { task, author };
            mix.offer(id).or(self.foreseen.offers.get(&id)).filter(|it| self.holds(&it.held()))
        });
        let shares = committee.collect::<Option<Vec<_>>>()?;
        let servers = shares.iter().map(|share| share.id().author).collect();
        let job = Job::ahead(Job::Combine { batch, shares: servers }, shares);
        self.foreseen.combining.insert(batch, job.clone());
        Some(job)
    }

    /// The check of the output that is expected. Its vouch is left to the duty, which may [hold it back](super::naming).
    fn check_output_ahead(
        &self,
        progress: &Progress,
        mix: &Mix,
        task: Task,
        plan: &mut Plan,
    ) -> Option<Job> {
        let author = *self.scheduler.candidates(progress, Duty::Do(task)).first()?;
        let id = OfferId { task, author };
        self.place_among_checkers(progress, id)?;
        let input = mix.source(task)?;
        plan.fetch.extend(self.foreseen.offers.get(&id)?.held());
        self.check_ahead(id).filter(|job| self.holds(input.blobs()) && !self.done.contains_key(job))
    }

    /// Lets work ahead stand for the duty that it foresaw, once its offers are on the board unchanged.
    fn adopt_work_ahead(&mut self, mix: &Mix) {
        let mut adopted = Vec::new();
        for (ahead, done) in &self.done {
            let Job::Ahead { job, offers } = ahead else { continue };
            let is_on_board = |(author, offer): &(ServerId, Offer)| {
                let id = OfferId { task: offer.task, author: *author };
                mix.offer(id).is_some_and(|offered| offered.offer() == offer)
            };
            if !done.statements.is_empty()
                && !self.done.contains_key(job)
                && offers.iter().all(is_on_board)
            {
                adopted.push((Job::clone(job), Done::clone(done)));
            }
        }
        for (job, done) in adopted {
            if let Job::Combine { batch, shares } = &job {
                self.combining.insert(*batch, shares.clone());
            }
            self.done.insert(job, done);
        }
    }

    /// Whether an offer for `batch`'s track may yet get its author named. That takes some blocks, so decryption is then not hurried.
    fn is_contested(&self, progress: &Progress, mix: &Mix, batch: BatchId) -> bool {
        let unsettled = mix.attempt_of(batch).into_iter().flat_map(Attempt::unsettled_offers);
        unsettled.filter(|it| !progress.blamed().contains_key(&it.id().author)).any(|offered| {
            !offered.accusers().is_empty() || mix.offers_for(offered.id().task).count() > 1
        })
    }
}

/// Whether no offer for `task` is of use any more.
fn is_over(mix: &Mix, task: Task) -> bool {
    let last = if let Task::Share { batch } = task { Task::Output { batch } } else { task };
    mix.attempt_of(task.batch()).is_none_or(|attempt| attempt.accepted_offer(last).is_some())
}

/// The authors of the accepted shuffles of `task`'s batch, in its phase.
fn authors_before(mix: &Mix, task: Task) -> Vec<ServerId> {
    committee(mix, task).0
}
