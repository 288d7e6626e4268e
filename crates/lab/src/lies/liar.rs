//! A server with some lies, and what all liars have in common.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_board::{Proposal, Verdict};
use parmix_core::{
    Core,
    disk::Disk,
    gossip::{Gossip, Outgoing},
    job::{Job, JobError, Outcome, Worker},
    ledger::LedgerView,
    worker::Honest,
};
use parmix_crypto::{Digest, RoundSecret, ServerId, sign::SigningKey};
use parmix_protocol::{
    Blob, Held, Mix, OfferId, Offered, Progress, Receipt, Round, Signable, Signed, Statement,
    Submission, Task,
    chain::{Block, NodeId},
};

use super::{Answer, Excuse, Lie, Name, TimedLie};

/// The parts of the honest node that a liar wraps.
#[allow(missing_docs, reason = "the fields are what their types say")]
pub struct Parts {
    pub me: ServerId,
    pub key: SigningKey,
    pub secret: RoundSecret,
    pub core: Arc<Core>,
    pub disk: Arc<dyn Disk>,
}

/// A statement for some nodes only.
pub struct TargetedStatement {
    /// Who hears it.
    pub to: Vec<NodeId>,
    /// What they hear.
    pub signed: Signed<Statement>,
}

/// What a liar does of its own accord.
#[derive(Default)]
pub struct LiarPlan {
    /// The blobs that it lacks for that.
    pub fetch: Vec<Held>,
    /// Statements for every node.
    pub post: Vec<Signed<Statement>>,
    /// Statements for some.
    pub targeted: Vec<TargetedStatement>,
}

/// The submissions that a liar keeps for its lies about the cutoff.
#[derive(Default)]
pub(super) struct Stash {
    /// What members have sent, and the liar has not used yet.
    pub(super) unused: Vec<Submission>,
    /// What it will try to get into a block.
    pub(super) late: Vec<Submission>,
    /// Its clock when it last gossiped.
    pub(super) now_ms: u64,
    /// Its clock when it last said that a blob was lost.
    pub(super) appealed_ms: u64,
    /// Its clock when it last gave a false word.
    pub(super) worded_ms: u64,
    /// The same of a false alarm.
    pub(super) alarmed_ms: u64,
    /// Its clock when it last consented with no cause.
    pub(super) consented_ms: u64,
}

/// A dishonest server.
pub struct Liar {
    pub(super) me: ServerId,
    pub(super) key: SigningKey,
    pub(super) secret: RoundSecret,
    /// The honest node's core, whose answers it changes.
    pub(super) core: Arc<Core>,
    pub(super) ledger: LedgerView,
    pub(super) honest: Honest,
    pub(super) disk: Arc<dyn Disk>,
    pub(super) targeted: Mutex<Vec<TargetedStatement>>,
    pub(super) stash: Mutex<Stash>,
    timed_lies: Vec<TimedLie>,
    accomplices: BTreeSet<ServerId>,
    /// The outcome of each job, kept so that the liar is not blamed for two offers instead of for its
    /// lie.
    done: Mutex<BTreeMap<Job, Vec<Statement>>>,
    volunteered: Mutex<BTreeSet<Job>>,
    sent_unprompted: Mutex<Vec<Statement>>,
    told: Mutex<BTreeSet<Name>>,
}

impl Worker for Liar {
    fn run(&self, job: &Job, progress: &Progress) -> Result<Outcome, JobError> {
        if let Some(statements) = self.done.lock().get(job) {
            return Ok(statements.clone().into());
        }
        let lie = match *job {
            Job::Check(id) => {
                let offered = progress.mix().and_then(|mix| mix.offer(id));
                self.prejudge(offered.ok_or(JobError::NotDue)?, progress).map(|it| Ok(vec![it]))
            }
            Job::Ahead { ref job, ref offers } => match (job.as_ref(), offers.as_slice()) {
                (Job::Check(_), [(author, offer)]) => {
                    let offered = progress.mix().and_then(|mix| mix.foresee(*author, offer));
                    self.prejudge(&offered.ok_or(JobError::NotDue)?, progress)
                        .map(|it| Ok(vec![it]))
                }
                // An honest output ahead would leave it no turn for a false one.
                _ => Some(Ok(Vec::new())),
            },
            _ => self.first(progress, |lie| lie.does(self, job, progress).transpose()),
        };
        let Outcome { mut statements, sent } = match lie {
            Some(statements) => statements?.into(),
            None => self.honest.run(job, progress)?,
        };
        statements.retain(|statement| !self.betrays(statement, progress));
        let statements = self.done.lock().entry(job.clone()).or_insert(statements).clone();
        Ok(Outcome { statements, sent })
    }
}

impl Liar {
    /// A liar that tells the lies of `timed_lies`, together with its `accomplices`.
    pub fn new(
        parts: Parts,
        mut timed_lies: Vec<TimedLie>,
        accomplices: BTreeSet<ServerId>,
    ) -> Self {
        // A job goes to the first lie that wants it. `identity` goes last, so that its valid shuffle
        // hides no false one.
        timed_lies.sort_by_key(|timed_lie| timed_lie.name == Name::Identity);
        let Parts { me, key, secret, core, disk } = parts;
        Self {
            honest: Honest::new(me, secret.clone(), core.ledger(), disk.clone()),
            me,
            key,
            secret,
            ledger: core.ledger(),
            core,
            disk,
            timed_lies,
            accomplices,
            targeted: Mutex::default(),
            stash: Mutex::default(),
            done: Mutex::default(),
            volunteered: Mutex::default(),
            sent_unprompted: Mutex::default(),
            told: Mutex::default(),
        }
    }

    /// The lies that it has really told so far.
    pub fn told(&self) -> BTreeSet<Name> {
        self.told.lock().clone()
    }

    /// Does at once, out of turn, all that its lies call for. Call it after anything changes.
    pub fn plan(&self) -> LiarPlan {
        let (progress, mut liar_plan) = (self.progress(), LiarPlan::default());
        let mut statements = self.new_unprompted(&progress);
        let may_mix = progress.ending().is_none() && !progress.blamed().contains_key(&self.me);
        if let Some(mix) = progress.mix().filter(|_| may_mix) {
            for (job, mut needs) in self.jobs_out_of_turn(&progress, mix) {
                needs.retain(|held| !self.disk.holds(held.blob));
                if needs.is_empty() && self.volunteered.lock().insert(job.clone()) {
                    statements.extend(self.run(&job, &progress).unwrap_or_default().statements);
                }
                liar_plan.fetch.extend(needs);
            }
        }
        liar_plan.post = statements.into_iter().map(|statement| self.sign(statement)).collect();
        liar_plan.targeted = std::mem::take(&mut self.targeted.lock());
        liar_plan
    }

    /// What it proposes when an honest node would propose `honest`.
    pub fn propose(&self, honest: Proposal) -> Proposal {
        self.first(&self.progress(), |lie| lie.proposes(self, &honest)).unwrap_or(honest)
    }

    /// How it votes when an honest node would give `honest`.
    pub fn vote(&self, honest: Verdict) -> Verdict {
        let lies = |lie: &dyn Lie| {
            let accepts = lie.votes_for_anything() && honest != Verdict::Accept;
            accepts.then_some(Verdict::Accept).or(lie.abstains(self).then_some(Verdict::Reject))
        };
        self.first(&self.progress(), lies).unwrap_or(honest)
    }

    /// The gossip that it sends besides an honest node's. Call it every few milliseconds.
    pub fn gossip(&self, now_ms: u64) -> Vec<Outgoing> {
        self.stash.lock().now_ms = now_ms;
        self.first(&self.progress(), |lie| lie.gossips(self)).unwrap_or_default()
    }

    /// What it tells `peer` when an honest node would send `honest`.
    pub fn tell(&self, peer: NodeId, honest: Gossip) -> Gossip {
        let hides = |lie: &dyn Lie| lie.hides_words(peer).then(|| Gossip::Words(Vec::new()));
        match honest {
            Gossip::Words(_) => self.first(&self.progress(), hides).unwrap_or(honest),
            Gossip::Presences(_) => {
                let hides =
                    |lie: &dyn Lie| lie.hides_presence(self).then(|| Gossip::Presences(Vec::new()));
                self.first(&self.progress(), hides).unwrap_or(honest)
            }
            _ => honest,
        }
    }

    /// Whether it sends nothing in the view that it now leads.
    pub fn wastes_its_view(&self) -> bool {
        self.first(&self.progress(), |lie| lie.wastes_its_view().then_some(())).is_some()
    }

    /// The block that it shows to `peer` when it has built `block`.
    pub fn show(&self, peer: NodeId, block: &Arc<Block>) -> Arc<Block> {
        let other = self.first(&self.progress(), |lie| lie.shows(self, peer, block));
        other.map_or_else(|| block.clone(), Arc::new)
    }

    /// What it does with a submission, unless it does what an honest server would.
    pub fn answer(&self, submission: &Submission) -> Option<Answer> {
        let progress = self.progress();
        if !progress.closed() && self.lies(&progress).any(|name| name.lie().stashes()) {
            self.stash.lock().unused.push(submission.clone());
        }
        self.first(&progress, |lie| lie.answers(submission))
    }

    /// What it gives to a client that asks for the key, unless that is the key.
    pub fn false_key(&self) -> Option<Receipt> {
        self.first(&self.progress(), |lie| lie.key(self))
    }

    /// How it avoids giving a blob to `peer`, or to the public, if it does.
    pub fn excuse(&self, peer: Option<NodeId>, blob: Digest) -> Option<Excuse> {
        if peer.is_some_and(|peer| self.is_liar(ServerId(peer.0))) {
            return None;
        }
        self.first(&self.progress(), |lie| lie.withholds(self, peer, blob))
    }

    /// Whether it sends nothing just now.
    pub fn is_silent(&self) -> bool {
        self.first(&self.progress(), |lie| lie.is_silent().then_some(())).is_some()
    }

    /// Signs as its server.
    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::new(self.round().id(), self.me, &self.key, body)
    }

    pub(super) fn round(&self) -> &Round {
        self.ledger.round()
    }

    pub(super) fn progress(&self) -> Arc<Progress> {
        self.ledger.snapshot().progress
    }

    pub(super) fn is_liar(&self, server: ServerId) -> bool {
        server == self.me || self.accomplices.contains(&server)
    }

    /// The honest servers, from the next in the ring on.
    pub(super) fn victims(&self) -> impl Iterator<Item = ServerId> {
        let ring = self.round().servers().cycle().skip(self.me.index());
        ring.take(self.round().server_count()).filter(|&server| !self.is_liar(server))
    }

    /// Whether this liar has an odd number. A server is blamed for its first lie only, so where a lie has two
    /// forms, odd-numbered servers tell the second.
    pub(super) fn is_odd(&self) -> bool {
        self.me.0 % 2 == 1
    }

    pub(super) fn load(&self, mix: &Mix, task: Task) -> Result<Bytes, JobError> {
        self.honest.load(mix, mix.source(task))
    }

    pub(super) fn store(&self, bytes: &[u8]) -> Result<Blob, JobError> {
        let blob = Blob::of(bytes);
        self.disk.write(blob, bytes)?;
        Ok(blob)
    }

    fn lies<'a>(&'a self, progress: &'a Progress) -> impl Iterator<Item = Name> + 'a {
        self.timed_lies
            .iter()
            .filter(|timed_lie| timed_lie.has_begun(self, progress))
            .map(|timed_lie| timed_lie.name)
    }

    /// Asks each lie that has begun, and takes the first that has something to say.
    fn first<T>(&self, progress: &Progress, ask: impl Fn(&dyn Lie) -> Option<T>) -> Option<T> {
        let (name, said) = self.lies(progress).find_map(|name| Some((name, ask(name.lie())?)))?;
        self.note_told(name);
        Some(said)
    }

    fn note_told(&self, name: Name) {
        if self.told.lock().insert(name) {
            tracing::info!("told the lie {name}");
        }
    }

    fn new_unprompted(&self, progress: &Progress) -> Vec<Statement> {
        let (mut sent_unprompted, mut fresh) = (self.sent_unprompted.lock(), Vec::new());
        for name in self.lies(progress) {
            for statement in name.lie().unprompted(self, progress) {
                if !sent_unprompted.contains(&statement) {
                    self.note_told(name);
                    sent_unprompted.push(statement.clone());
                    fresh.push(statement);
                }
            }
        }
        fresh
    }

    /// Whether it vouches blindly for `server`. That would get it blamed, so it waits until all its own
    /// lies have begun.
    fn colludes_with(&self, server: ServerId, progress: &Progress) -> bool {
        let is_due = |timed_lie: &TimedLie| {
            let needs_decryption =
                matches!(timed_lie.name, Name::BadShare | Name::FalseAccuse | Name::FalseTally);
            timed_lie.has_begun(self, progress)
                && (!needs_decryption
                    || progress.mix().is_some_and(|mix| {
                        parmix_core::scheduler::current(mix).attempts().all(|it| it.is_shuffled())
                    }))
        };
        self.accomplices.contains(&server) && self.timed_lies.iter().all(is_due)
    }

    fn betrays(&self, statement: &Statement, progress: &Progress) -> bool {
        matches!(statement, Statement::Accuse { id, .. } if self.colludes_with(id.author, progress))
    }

    fn prejudge(&self, offered: &Offered, progress: &Progress) -> Option<Statement> {
        self.first(progress, |lie| lie.judges(self, offered)).or_else(|| {
            let colludes = self.colludes_with(offered.id().author, progress);
            vouch_unseen(offered).filter(|_| colludes)
        })
    }

    /// The jobs that it could do out of turn, each with the blobs that it needs.
    fn jobs_out_of_turn(&self, progress: &Progress, mix: &Mix) -> Vec<(Job, Vec<Held>)> {
        let input = |task| mix.source(task).map(|it| it.blobs().to_vec()).unwrap_or_default();
        let grabbed = mix.due().filter(|&task| {
            let id = OfferId { task, author: self.me };
            mix.offer(id).is_none() && self.lies(progress).any(|name| name.lie().grabs(task))
        });
        let needs_plaintexts = self.lies(progress).any(|name| name == Name::FalseTally);
        let making = grabbed.filter_map(|task| {
            let mut needs = input(task);
            let job = match task {
                Task::Shuffle { batch, step } => Job::Shuffle { batch, step },
                Task::Share { batch } => Job::Share { batch },
                Task::Output { batch } => {
                    let wanted = if needs_plaintexts { self.round().threshold() } else { 0 };
                    let offers: Vec<_> = mix.offers_for(Task::Share { batch }).collect();
                    let chosen = offers.get(..wanted)?.iter();
                    needs.extend(chosen.clone().flat_map(|share| share.held()));
                    Job::Combine { batch, shares: chosen.map(|it| it.id().author).collect() }
                }
            };
            Some((job, needs))
        });
        let unjudged = mix
            .offers()
            .filter(|offered| mix.is_due(offered.id().task) && !offered.judged_by(self.me));
        let judging = unjudged.filter_map(|offered| {
            let id = offered.id();
            let needs = match self.prejudge(offered, progress) {
                Some(_) => Vec::new(),
                None if self.colludes_with(id.author, progress) => {
                    [input(id.task), offered.held()].concat()
                }
                None => return None,
            };
            Some((Job::Check(id), needs))
        });
        judging.chain(making).collect()
    }
}

/// A vouch for an offer that nobody has checked.
///
/// An output cannot be vouched for unseen, since that takes an endorsement of its plaintexts.
pub fn vouch_unseen(offered: &Offered) -> Option<Statement> {
    let (id, offer) = (offered.id(), offered.digest());
    let vouch = Statement::Vouch { id, offer, endorsement: Vec::new() };
    (!matches!(id.task, Task::Output { .. })).then_some(vouch)
}
