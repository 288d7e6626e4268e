//! Decides what a server does next: which jobs to start, blobs to fetch and statements to send.
//!
//! Every decision is made afresh from the final state and from which blobs the disk holds. Nothing has to
//! be remembered across a crash, and a message that is lost is simply wanted again.

mod ahead;
mod chain;
mod early;
mod fetching;
mod handing_over;
mod lanes;
mod losses;
mod naming;
mod repair;
mod second_phase;
mod shares_ahead;
mod speed;
mod throughput;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use early::EarlyOutputs;
pub use lanes::Lane;
use lanes::{Running, is_small};
pub use losses::Losses;
use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Held, Mix, OfferId, Offered, Progress, Statement, Task};
use repair::Repair;
pub use repair::{Debts, owed};

use crate::{
    disk::Disk,
    job::{Job, JobError, Outcome},
    peers::{Appeal, Contact, EarlyOutput},
    scheduler::{Duty, Scheduler, is_spare},
    tuning::{remix::REDO_DIVISOR, repeat, small, timeout::FLOOR_MS},
};

/// What a node should do now.
#[derive(Debug, Default)]
pub struct Plan {
    /// Every blob that it lacks and wants, most urgent first. Other downloads may be dropped.
    pub fetch: Vec<Held>,
    /// Jobs to start, each to be reported to [`Mixer::finished`].
    pub start: Vec<(Job, Lane)>,
    /// Statements to sign and send to every node.
    pub post: Vec<Statement>,
    /// To send to every node.
    pub appeal: Option<Appeal>,
    /// To send to every node, once.
    pub early_outputs: Vec<EarlyOutput>,
    /// The blobs that some server has named as lost, and that this one lacks. A remix may follow.
    pub missing: Vec<Held>,
    /// Those of them that it fetches only to learn whether they are lost. It need not keep them.
    pub probes: Vec<Held>,
    /// What to tell the others for their [`Contact::work_rates`].
    pub work_rate: Option<u32>,
}

/// The outcome of a job.
#[derive(Clone)]
struct Done {
    statements: Vec<Statement>,
    posted_ms: Option<u64>,
    /// How often the statements have been sent again.
    reposts: u32,
}

/// One server's part in a round.
pub struct Mixer {
    me: ServerId,
    disk: Arc<dyn Disk>,
    scheduler: Scheduler,
    losses: Losses,
    /// The scheduler's clock. It stops while this node sees no blocks, so that nobody seems late then.
    scheduler_ms: u64,
    polled_ms: u64,
    /// When this server may next send its speed.
    next_speed_ms: u64,
    /// Since when this server has known that it lacks blobs which it signed for.
    lacking_since_ms: Option<u64>,
    debts: Debts,
    /// When it last looked for such blobs and lacked none.
    whole_at_ms: Option<u64>,
    /// When it first held a vouch back, so that the author of a false output would be named.
    held_vouches_ms: Option<u64>,
    /// The blobs that this server was fetching when it could last work.
    fetching: Vec<Held>,
    running: Running,
    throughput: throughput::Throughput,
    handing: handing_over::Handing,
    expected: Option<Mix>,
    foreseen: chain::Foreseen,
    done: BTreeMap<Job, Done>,
    /// This server's early outputs that the others have not been told of.
    untold: Vec<EarlyOutput>,
    early_outputs: EarlyOutputs,
    second_phase: second_phase::Seats,
    /// Whose shares were chosen for each batch.
    combining: BTreeMap<BatchId, Vec<ServerId>>,
    /// Shares that proved false when a lost output was combined again. The round may be over by then, so
    /// the board cannot be relied on to say so.
    false_shares: BTreeSet<OfferId>,
}

impl Mixer {
    /// A mixer for server `me`, as after any start.
    pub fn new(me: ServerId, disk: Arc<dyn Disk>, losses: Losses) -> Self {
        Self {
            me,
            disk,
            scheduler: Scheduler::new(Some(me)),
            losses,
            scheduler_ms: 0,
            polled_ms: 0,
            next_speed_ms: 0,
            lacking_since_ms: None,
            debts: Debts::default(),
            whole_at_ms: None,
            held_vouches_ms: None,
            fetching: Vec::new(),
            running: Running::default(),
            throughput: Default::default(),
            handing: Default::default(),
            expected: None,
            foreseen: chain::Foreseen::default(),
            done: BTreeMap::new(),
            untold: Vec::new(),
            early_outputs: EarlyOutputs::default(),
            second_phase: BTreeMap::new(),
            combining: BTreeMap::new(),
            false_shares: BTreeSet::new(),
        }
    }

    /// Says what the mix will be once the offers that wait for a block are final, if any wait. That lets
    /// downloads begin a block earlier. Nothing is computed or signed on the strength of it.
    pub fn expect(&mut self, mix: Option<Mix>) {
        self.expected = mix;
    }

    /// Call after anything changes, and a few times a second. `now_ms` starts at 0 and does not jump.
    pub fn poll(&mut self, progress: &Progress, contact: &Contact, now_ms: u64) -> Plan {
        if crate::fork::is_known(self.disk.as_ref()) {
            return Plan::default();
        }
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.polled_ms, now_ms));
        let mut plan = Plan { early_outputs: std::mem::take(&mut self.untold), ..Plan::default() };
        self.throughput.pass_time(elapsed_ms);
        plan.work_rate = self.work_rate(progress, contact);
        let can_work = contact.in_step && contact.present.len() >= progress.round().threshold();
        let is_working = can_work && progress.ending().is_none();
        if is_working {
            self.scheduler_ms += elapsed_ms;
        }
        let (mut jobs, lost) = self.repair(progress, contact, now_ms, &mut plan);
        let mut early_parts = Vec::new();
        self.running.allows_pairs = contact.has_room_for_pairs;
        if is_working {
            self.scheduler.update(progress, contact, self.scheduler_ms);
            jobs.extend(self.ceremony(progress));
            plan.post.extend(self.state_speed(progress, contact, now_ms));
            if let Some(mix) = progress.mix() {
                self.running.promote(mix);
                self.early_outputs.update(mix, contact);
                plan.post.extend(self.hand_over(progress, mix));
                let chains = self.chains(progress, mix, &mut plan);
                plan.fetch.extend(self.wanted(
                    progress,
                    mix,
                    self.expected.as_ref().unwrap_or(mix),
                ));
                // Nothing waits for the check of a beaten offer, so every duty comes before it.
                let is_live = |job: &Job| job.duty().is_some_and(|duty| mix.is_due(duty.task()));
                let (live, beaten): (Vec<_>, Vec<_>) =
                    self.spot_checks(progress, mix).into_iter().partition(is_live);
                jobs.extend(live);
                let beaten = ahead::first_of_each_author(beaten);
                let duties = self.duties(progress, mix, &mut plan);
                let ahead = self.shuffles_ahead(progress, mix);
                jobs.extend(self.in_parts(mix, [duties, beaten, ahead].concat()));
                jobs.extend(chains);
                jobs.extend(self.next_share(progress, mix));
                early_parts = self.early_parts(progress, mix);
                jobs.extend(self.hint_findings(&early_parts));
            }
        }
        for job in jobs {
            self.pursue(job, progress, now_ms, &mut plan);
        }
        if let Some(mix) = progress.mix() {
            plan.fetch.sort_by_key(|held| is_spare(mix, held.task));
        }
        // The round waits for the other downloads, so those of early parts and of lost blobs come last.
        plan.fetch.extend(early_parts);
        plan.fetch.extend(lost);
        if can_work || progress.ending().is_some() {
            self.fetching.clone_from(&plan.fetch);
        } else {
            // The board has stalled, perhaps because these downloads fill the link. Keep them: if they were
            // dropped, they would start again from nothing with the next block, and stall the board again.
            plan.fetch.extend(self.fetching.iter().cloned());
        }
        self.losses.poll(progress, contact, self.disk.as_ref(), elapsed_ms, &mut plan);
        plan.fetch.retain(|held| !self.disk.holds(held.blob));
        plan
    }

    /// See [`Scheduler::walks`].
    pub fn walks(&self) -> u64 {
        self.scheduler.walks()
    }

    /// Takes the outcome of a job.
    ///
    /// # Errors
    /// If the disk failed. The node must then stop, since it can promise nothing more.
    pub fn finished(
        &mut self,
        job: Job,
        outcome: Result<Outcome, JobError>,
    ) -> Result<(), JobError> {
        self.running.finish(&job);
        self.throughput.finish(&job, outcome.is_ok());
        let Outcome { statements, sent } = match outcome {
            Ok(outcome) => outcome,
            Err(JobError::Missing | JobError::Overtaken) => return Ok(()),
            Err(fault @ JobError::Disk(_)) => return Err(fault),
            Err(fault) => {
                tracing::error!(?job, %fault, "leaving this to other servers");
                Outcome::default()
            }
        };
        if let Job::SendOutput { batch, step } = job
            && !sent.is_empty()
        {
            self.untold.push(EarlyOutput { task: Task::Shuffle { batch, step }, blobs: sent });
        }
        self.done.insert(job, Done { statements, posted_ms: None, reposts: 0 });
        Ok(())
    }

    /// Takes a job one step on: fetches what it needs, starts it, or sends what came of it.
    fn pursue(&mut self, job: Job, progress: &Progress, now_ms: u64, plan: &mut Plan) {
        if let Some(done) = self.done.get_mut(&job) {
            let mut repost_ms = progress.round().spread_ms(repeat::STATEMENT_MS);
            if matches!(job, Job::Deal { .. }) {
                repost_ms <<= done.reposts.min(repeat::DEAL_DOUBLINGS);
            }
            if done.posted_ms.is_none_or(|posted_ms| now_ms >= posted_ms + repost_ms) {
                done.reposts += u32::from(done.posted_ms.is_some());
                done.posted_ms = Some(now_ms);
                plan.post.extend(done.statements.iter().cloned());
            }
            return;
        }
        if self.handing.concerns(&job) {
            return;
        }
        let needs = progress.mix().map(|mix| job.needs(mix)).unwrap_or_default();
        if !self.holds(&needs) {
            plan.fetch.extend(needs);
        } else if let Some(lane) = self.admit(progress.mix(), &job) {
            progress.mix().inspect(|mix| self.throughput.begin(mix, &job, lane));
            plan.start.push((job, lane));
        }
    }

    fn holds(&self, blobs: &[Held]) -> bool {
        blobs.iter().all(|held| self.disk.can_read(held.blob))
    }

    /// Returns the jobs that do this server's lost work again, and the blobs that it signed for and lacks.
    fn repair(
        &mut self,
        progress: &Progress,
        contact: &Contact,
        now_ms: u64,
        plan: &mut Plan,
    ) -> (Vec<Job>, Vec<Held>) {
        // A look reads through the whole record, which with many batches would be a third of all planning.
        let has_many = progress.mix().is_some_and(|mix| mix.batch_count() >= small::MIN_BATCHES);
        if has_many
            && self.whole_at_ms.is_some_and(|at_ms| now_ms < at_ms + small::LOOK_FOR_LOSSES_MS)
        {
            return Default::default();
        }
        let repair = Repair::new(progress, self.me, self.disk.as_ref(), &mut self.debts);
        if repair.as_ref().is_none_or(|repair| repair.fetch.is_empty()) {
            self.lacking_since_ms = None;
        } else {
            // The last look may have been before a long catching up, in which no peer was asked.
            self.lacking_since_ms.get_or_insert(now_ms);
        }
        let Some((mix, mut repair)) = progress.mix().zip(repair) else { return Default::default() };
        // One timer serves all blobs, so that a chain of lost shuffles costs one wait.
        let wait_ms = repeat::LOST_BLOB_MS.min(self.losses.patience_ms() / REDO_DIVISOR);
        if self.lacking_since_ms.is_some_and(|since_ms| now_ms >= since_ms + wait_ms) {
            repair.add_unserved();
        }
        // A node that is catching up redoes nothing: a task that looks due may have been done long ago.
        if contact.in_step && progress.ending().is_none() {
            repair.add_pending();
        }
        let Repair { fetch, redo, .. } = repair;
        self.whole_at_ms = fetch.is_empty().then_some(now_ms);
        let jobs = redo.into_iter().filter_map(|task| self.redo(progress, mix, task, plan));
        (jobs.collect(), fetch)
    }

    /// The job that does a task again, unless that has failed before.
    fn redo(&mut self, progress: &Progress, mix: &Mix, task: Task, plan: &mut Plan) -> Option<Job> {
        let job = self.job_for(progress, mix, task, plan)?;
        match self.done.get(&job).map(|done| done.statements.as_slice()) {
            Some([]) => None,
            Some([Statement::Accuse { id, .. }]) => {
                self.false_shares.insert(*id);
                None
            }
            _ => {
                self.done.remove(&job);
                Some(job)
            }
        }
    }

    /// The jobs that are due outside the scheduler's duties: key generation, the coin, the abort for too few
    /// inputs, and confirming the mix.
    fn ceremony(&self, progress: &Progress) -> Vec<Job> {
        let (keygen, me) = (progress.keygen(), &self.me);
        let to_mix = progress.seal().is_some() && !progress.too_few_inputs();
        let mut jobs = Vec::new();
        if keygen.keys().is_some() && progress.key().is_none() {
            jobs.push(Job::AnnounceKey);
        }
        let lacks_share = progress.sealed_mix().is_none() && !progress.has_coin_share(*me);
        if to_mix && (lacks_share || self.foreseen_coin().is_some()) {
            jobs.push(Job::Coin);
        }
        if progress.early_coin_due(*me).is_some() {
            jobs.push(Job::EarlyCoin);
        }
        if progress.too_few_inputs() {
            jobs.push(Job::Abort);
        }
        if let Some(part) = keygen.next_part(*me) {
            jobs.push(Job::Deal { part });
        }
        for group in progress.mix().into_iter().flat_map(Mix::to_confirm) {
            if !group.confirmed_by.contains(me) {
                jobs.push(Job::Confirm(group.digest));
            }
        }
        jobs
    }

    /// What the scheduler asks of this server, earliest step and oldest call first. Checks of offers that another has
    /// beaten come last: they can only name a liar, and liars can cause any number by accusing each other.
    fn duties(&mut self, progress: &Progress, mix: &Mix, plan: &mut Plan) -> Vec<Job> {
        let mine = self.scheduler.pending().filter(|&(_, server, _)| server == self.me);
        let mut mine: Vec<_> = mine.collect();
        // The scheduler may be a few blocks behind, and one of those may have ended a duty.
        mine.retain(|&(duty, ..)| match duty {
            Duty::Do(task) => mix.is_due(task),
            Duty::Check(id) => mix.offer(id).is_some(),
        });
        let is_beaten = |duty| matches!(duty, Duty::Check(id) if !mix.is_due(id.task));
        mine.sort_by_key(|&(duty, _, called_ms)| (is_beaten(duty), duty.step(), called_ms));
        // Vouches for outputs end the round, after which a false share can no longer be blamed. So while this server
        // is checking a share, it holds its checks of outputs back for a moment.
        let judges_a_share = mine.iter().any(|&(duty, _, called_ms)| {
            matches!(duty, Duty::Check(id @ OfferId { task: Task::Share { .. }, .. }) if !self.done.contains_key(&Job::Check(id)))
                && self.scheduler_ms < called_ms + FLOOR_MS
        });
        let checks_an_output =
            |duty| matches!(duty, Duty::Check(OfferId { task: Task::Output { .. }, .. }));
        mine.retain(|&(duty, ..)| !(judges_a_share && checks_an_output(duty)));
        let mut mine = Vec::from_iter(mine.into_iter().map(|(duty, ..)| duty));
        self.hold_back_vouches(mix, &mut mine);
        let jobs = mine.into_iter().filter_map(|duty| match duty {
            Duty::Check(id) => Some(Job::Check(id)),
            Duty::Do(task) => self.job_for(progress, mix, task, plan),
        });
        jobs.collect()
    }

    fn job_for(
        &mut self,
        progress: &Progress,
        mix: &Mix,
        task: Task,
        plan: &mut Plan,
    ) -> Option<Job> {
        match task {
            Task::Shuffle { batch, step } => Some(Job::Shuffle { batch, step }),
            Task::Share { batch } => Some(Job::Share { batch }),
            Task::Output { batch } => self.choose_shares(progress, mix, batch, plan),
        }
    }

    /// Fetches every share on offer and takes the first T+1 to arrive, since any may be withheld.
    fn choose_shares(
        &mut self,
        progress: &Progress,
        mix: &Mix,
        batch: BatchId,
        plan: &mut Plan,
    ) -> Option<Job> {
        let usable = self.usable_shares(progress, mix, batch);
        let (held, lacking): (Vec<_>, Vec<_>) = usable.partition(|share| self.holds(&share.held()));
        let held: Vec<_> = held.into_iter().map(|share| share.id().author).collect();
        let chosen = self.combining.entry(batch).or_default();
        if chosen.is_empty() || !chosen.iter().all(|server| held.contains(server)) {
            *chosen = held.get(..progress.round().threshold()).unwrap_or_default().to_vec();
        }
        if chosen.is_empty() {
            plan.fetch.extend(lacking.into_iter().flat_map(Offered::held));
            return None;
        }
        Some(Job::Combine { batch, shares: chosen.clone() })
    }

    fn usable_shares<'a>(
        &self,
        progress: &'a Progress,
        mix: &'a Mix,
        batch: BatchId,
    ) -> impl Iterator<Item = &'a Offered> {
        mix.offers_for(Task::Share { batch }).filter(|share| {
            !progress.blamed().contains_key(&share.id().author)
                && !share.accusers().contains(&self.me)
                && !self.false_shares.contains(&share.id())
        })
    }
}
