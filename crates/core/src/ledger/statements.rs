//! Authentic statements that wait for a block.

use std::collections::BTreeMap;

use bytes::Bytes;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{
    CONSENT_LIFE_MS, Draft, Entry, Invalid, Offer, Progress, Signed, State, Statement, Task,
};

use super::sightings::Sightings;

/// A statement that is not valid yet at this node is kept for this many blocks. Its author repeats it anyway.
const EARLY_BLOCKS: u64 = 50;
/// What one server may have waiting, in statements and in bytes.
const MAX_STATEMENTS_PER_SERVER: usize = 512;
const MAX_BYTES_PER_SERVER: usize = 1 << 20;
/// A block only names a statement of this size, such as a deal. A smaller one is not worth the round trip that a
/// node needs if it lacks it.
const MIN_NAMED_BYTES: usize = 1 << 12;

pub(super) struct Waiting {
    pub(super) entry: Entry,
    pub(super) bytes: Bytes,
    /// Its digest, if it is large.
    name: Option<Digest>,
    since_height: u64,
    valid: bool,
}

/// The waiting statements, by author. Each server has its own quota, so that a liar can crowd out only itself.
#[derive(Default)]
pub(super) struct StatementPool {
    queues: BTreeMap<ServerId, Vec<Waiting>>,
    pub(super) sightings: Sightings,
    /// The final state at the last review.
    reviewed: Option<Progress>,
}

impl StatementPool {
    /// Pools a statement. One that is not valid yet is kept only if its author sent it, since anyone can replay
    /// what a server once signed.
    pub(super) fn insert(&mut self, state: &State, signed: Signed<Statement>, from_author: bool) {
        self.insert_after(&mut Trial::on(state), signed, from_author);
    }

    /// The same, for one of several that share a `trial`.
    pub(super) fn insert_after(
        &mut self,
        trial: &mut Trial,
        signed: Signed<Statement>,
        from_author: bool,
    ) {
        let state = trial.state;
        self.sightings.note(state.progress(), &signed);
        let (queue, bytes) = (self.queues.entry(signed.server).or_default(), signed.to_entry());
        let used: usize = queue.iter().map(|waiting| waiting.bytes.len()).sum();
        let full =
            queue.len() >= MAX_STATEMENTS_PER_SERVER || used + bytes.len() > MAX_BYTES_PER_SERVER;
        if full || queue.iter().any(|waiting| waiting.bytes == bytes) {
            return;
        }
        let entry = Entry::Statement(signed);
        let name = (bytes.len() >= MIN_NAMED_BYTES).then(|| Digest::of(&bytes));
        let mut waiting =
            Waiting { entry, bytes, name, since_height: state.height(), valid: false };
        if waiting.review(trial) && (waiting.valid || from_author) {
            queue.push(waiting);
        }
    }

    /// Whether this very statement is waiting, and so is known to be authentic.
    pub(super) fn contains(&self, signed: &Signed<Statement>) -> bool {
        let bytes = signed.to_entry();
        let Some(queue) = self.queues.get(&signed.server) else { return false };
        queue.iter().any(|waiting| waiting.bytes == bytes)
    }

    /// Drops what a new final block has made obsolete.
    pub(super) fn review(&mut self, state: &State) {
        let before = self.reviewed.replace(state.progress().clone());
        let stands = |waiting: &Waiting| {
            waiting.valid
                && before.as_ref().is_some_and(|it| waiting.fares_alike(it, state.progress()))
        };
        let mut trial = Trial::on(state);
        for queue in self.queues.values_mut() {
            // An offer that came before its input was final here could not be noted then.
            for waiting in queue.iter().filter(|waiting| !waiting.valid) {
                if let Entry::Statement(signed) = &waiting.entry {
                    self.sightings.note(state.progress(), signed);
                }
            }
            queue.retain_mut(|waiting| stands(waiting) || waiting.review(&mut trial));
        }
    }

    /// Drops the remixes whose consents are too old to propose.
    pub(super) fn drop_lapsed(&mut self, now_ms: u64) {
        for queue in self.queues.values_mut() {
            queue.retain(|waiting| !has_lapsed(&waiting.entry, CONSENT_LIFE_MS, now_ms));
        }
    }

    /// The statements that are valid on the final state.
    pub(super) fn valid(&self) -> impl Iterator<Item = &Waiting> {
        self.queues.values().flatten().filter(|waiting| waiting.valid)
    }

    /// The large statements, by digest.
    pub(super) fn named(&self) -> BTreeMap<Digest, Bytes> {
        self.all().filter_map(|waiting| Some((waiting.name?, waiting.bytes.clone()))).collect()
    }

    /// Every waiting statement. One that is too early for the final state may be valid after blocks that are
    /// not final yet.
    pub(super) fn all(&self) -> impl Iterator<Item = &Waiting> {
        self.queues.values().flatten()
    }

    /// The same, in an order in which one block can take a shuffle, its vouches, and then the next step's.
    pub(super) fn in_order(&self) -> Vec<&Waiting> {
        let mut all = Vec::from_iter(self.all());
        all.sort_by_key(|waiting| {
            let Entry::Statement(signed) = &waiting.entry else { return None };
            let (task, is_verdict) = match &signed.body {
                Statement::Offer(offer) => (offer.task, false),
                Statement::Vouch { id, .. } | Statement::Accuse { id, .. } => (id.task, true),
                _ => return None,
            };
            let Task::Shuffle { step, .. } = task else { return None };
            Some((step, is_verdict))
        });
        all
    }

    /// Every waiting offer, with its author.
    pub(super) fn offers(&self) -> impl Iterator<Item = (ServerId, &Offer)> {
        self.all().filter_map(|waiting| match &waiting.entry {
            Entry::Statement(Signed { server, body: Statement::Offer(offer), .. }) => {
                Some((*server, offer))
            }
            _ => None,
        })
    }
}

/// Whether `entry` is a remix with a consent that is dated more than `life_ms` from now.
pub(super) fn has_lapsed(entry: &Entry, life_ms: u64, now_ms: u64) -> bool {
    let Entry::Statement(Signed { body: Statement::Remix(remix), .. }) = entry else {
        return false;
    };
    remix.earliest_ms().abs_diff(now_ms) > life_ms
}

/// Tries statements on the final state, each as if it were the only one.
///
/// A draft is slow to make in a round of many tracks. So one serves again until it differs in what bears on a statement.
pub(super) struct Trial<'a> {
    state: &'a State,
    /// With whether it has taken any statement.
    draft: Option<(Draft<'a>, bool)>,
}

impl<'a> Trial<'a> {
    pub(super) fn on(state: &'a State) -> Self {
        Self { state, draft: None }
    }

    fn judge(&mut self, waiting: &Waiting) -> Result<(), Invalid> {
        self.draft.take_if(|(draft, is_changed)| {
            *is_changed && !waiting.fares_alike(draft.progress(), self.state.progress())
        });
        let (draft, is_changed) = self.draft.get_or_insert_with(|| {
            // Judge the statement as part of a new block: a remix is not valid in the block that ends the round.
            let mut draft = self.state.draft();
            draft.begin_block(0);
            (draft, false)
        });
        draft.apply(&waiting.entry).inspect(|()| *is_changed = true)
    }
}

impl Waiting {
    /// Whether it is sure to be valid in both states or in neither: it is an offer or a verdict, and they share its track.
    fn fares_alike(&self, one: &Progress, other: &Progress) -> bool {
        let Entry::Statement(signed) = &self.entry else { return false };
        let batch = match &signed.body {
            Statement::Offer(offer) => offer.task.batch(),
            Statement::Vouch { id, .. } | Statement::Accuse { id, .. } => id.task.batch(),
            _ => return false,
        };
        let bearing = |progress: &Progress| {
            let track = std::ptr::from_ref(progress.mix()?.attempt_of(batch)?);
            Some((track, progress.ending().is_some(), progress.blamed().len()))
        };
        bearing(one).is_some() && bearing(one) == bearing(other)
    }

    /// Checks the statement against the final state again, and returns whether it is worth keeping.
    fn review(&mut self, trial: &mut Trial) -> bool {
        let (verdict, state) = (trial.judge(self), trial.state);
        self.valid = verdict.is_ok();
        match verdict {
            Ok(()) => true,
            Err(Invalid::OutOfTurn | Invalid::NotDue(_) | Invalid::UnknownOffer(_)) => {
                state.height() < self.since_height + EARLY_BLOCKS
            }
            Err(_) => false,
        }
    }
}
