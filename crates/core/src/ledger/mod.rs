//! A node's copy of the state machine, and the entries that wait for a block.
//!
//! Only [`Core`](crate::Core) can change it. Everyone else reads it through a [`LedgerView`].
//! [`closing`](crate::closing) explains what it does around the cutoff.

mod admission;
mod attending;
mod changes;
mod early;
mod extending;
mod intake;
mod peers;
mod pool;
mod proposing;
mod relay;
mod sightings;
mod statements;
mod tick;
mod tried;
mod view;
mod voting;

use std::sync::{Arc, OnceLock, Weak};

pub use admission::{Admission, Given, Retry};
use attending::{Attending, SharedAttending};
pub(crate) use changes::ChangePool;
use intake::Intake;
use parking_lot::{Mutex, MutexGuard, RwLock};
use parmix_crypto::{BatchId, RoundId, ServerId};
use parmix_protocol::{
    BadBlock, Entry, Invalid, Mix, Offer, Place, Progress, Reason, Roll, Round, Signed, State,
    Statement, Submission, Transition,
    chain::{Block, NodeId},
};
pub use pool::Quotas;
pub(crate) use proposing::FromRegister;
use statements::{StatementPool, Trial};
pub use tick::Pace;
use tried::Tried;
pub use view::LedgerView;

use crate::{closing::Extensions, job::JobError, scheduler::worth_fetching_ahead};

/// After so many of a final block's submissions have left the pool, whoever waits for it gets a turn. A view may.
const REMOVED_TOGETHER: usize = 512;

/// A copy of the final state as of one block, which can be kept without holding the ledger's locks.
#[derive(Clone)]
pub struct Snapshot {
    /// The block's height.
    pub height: u64,
    /// What that block and those before it decided.
    pub progress: Arc<Progress>,
}

/// What the final state says of a submission or a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// These very bytes are on the board.
    Input(Place),
    /// Why they never will be, even if they are authentic.
    Refused(Reason),
}

/// One node's state machine and pools, shared by all its threads.
///
/// To avoid deadlock, locks are taken in the order of the fields.
pub(crate) struct Ledger {
    round: Arc<Round>,
    roll: Arc<Roll>,
    me: NodeId,
    /// The round that members and desks are likeliest to take for this one.
    neighbour: OnceLock<RoundId>,
    /// The round that takes ballots while this one waits to open.
    in_the_way: Mutex<Weak<Ledger>>,
    state: RwLock<State>,
    tried: Tried,
    statements: Mutex<StatementPool>,
    /// The extensions as they were last written to the journal.
    saved_extensions: Mutex<Extensions>,
    intake: Mutex<Intake>,
    attending: SharedAttending,
    snapshot: RwLock<Snapshot>,
}

impl Ledger {
    /// The ledger of node `me`, on a state that has applied no block.
    pub(crate) fn new(state: State, roll: Arc<Roll>, me: NodeId) -> Self {
        let round = state.progress().round().clone();
        Self {
            snapshot: RwLock::new(snapshot_of(&state)),
            state: RwLock::new(state),
            tried: Tried::default(),
            statements: Mutex::default(),
            saved_extensions: Mutex::default(),
            intake: Mutex::new(Intake::new(&round, me)),
            attending: SharedAttending::default(),
            neighbour: OnceLock::new(),
            in_the_way: Mutex::default(),
            round,
            roll,
            me,
        }
    }

    /// The round.
    pub(crate) fn round(&self) -> &Arc<Round> {
        &self.round
    }

    /// The node whose ledger this is.
    pub(crate) fn me(&self) -> NodeId {
        self.me
    }

    /// Names the one other round under which a false signature is tried, since each try doubles what a forgery costs.
    pub(crate) fn set_neighbour(&self, round: RoundId) {
        self.neighbour.get_or_init(|| round);
    }

    /// Names the round that keeps this one from opening, if any does.
    pub(crate) fn wait_behind(&self, open: Option<&Arc<Ledger>>) {
        *self.in_the_way.lock() = open.map(Arc::downgrade).unwrap_or_default();
    }

    /// Makes a refusal more exact, if what it refuses was signed for the neighbouring round.
    fn explain(&self, reason: Reason, is_signed_for: impl FnOnce(RoundId) -> bool) -> Reason {
        let is_astray = reason == Reason::BadSignature
            && self.neighbour.get().copied().is_some_and(is_signed_for);
        if is_astray { Reason::OtherRound } else { reason }
    }

    /// The latest final state.
    pub(crate) fn snapshot(&self) -> Snapshot {
        self.snapshot.read().clone()
    }

    /// The mix as it will be if the offers that wait for a block become final, if any wait.
    pub(crate) fn expected_mix(&self) -> Option<Mix> {
        let (state, statements) = (self.state.read(), self.statements.lock());
        let (mut draft, is_worth_haste) = (None, worth_fetching_ahead(state.progress().mix()?));
        for waiting in statements.valid() {
            if let Entry::Statement(Signed { body: Statement::Offer(offer), .. }) = &waiting.entry
                && is_worth_haste(offer.task)
            {
                // An offer that another has beaten fails here, as it will in a block.
                let _ = draft.get_or_insert_with(|| state.draft()).apply(&waiting.entry);
            }
        }
        draft?.progress().mix().cloned()
    }

    /// The final state with the shares of the coin that wait for a block, if they open it.
    pub(crate) fn with_waiting_coin(&self) -> Option<Progress> {
        let (state, statements) = (self.state.read(), self.statements.lock());
        let shares = statements.valid().map(|waiting| &waiting.entry).filter(|entry| {
            matches!(entry, Entry::Statement(Signed { body: Statement::Coin(_), .. }))
        });
        let (shares, progress) = (Vec::from_iter(shares), state.progress());
        let on_board = self.round.servers().filter(|&server| progress.has_coin_share(server));
        if shares.len() + on_board.count() < self.round.threshold() {
            return None;
        }
        let mut draft = state.draft();
        for share in shares {
            // Those after the first T+1 are refused.
            let _ = draft.apply(share);
        }
        draft.progress().sealed_mix().is_some().then(|| draft.progress().clone())
    }

    /// The offers that wait for a block, valid yet or not, each with its author.
    pub(crate) fn waiting_offers(&self) -> Vec<(ServerId, Offer)> {
        self.statements.lock().offers().map(|(author, offer)| (author, offer.clone())).collect()
    }

    /// What the final state says of a submission. `None` means that it may yet become an input.
    pub(crate) fn decision(&self, submission: &Submission) -> Option<Decision> {
        decision(&self.state.read(), submission)
    }

    /// Whether these very bytes are waiting, and so are known to be authentic.
    fn is_pooled(&self, submission: &Submission) -> bool {
        self.intake.lock().pool.contains(submission)
    }

    /// The number of submissions that are waiting.
    fn pooled(&self) -> usize {
        self.intake.lock().pool.len()
    }

    /// Keeps the authentic statements that are or may become valid for a block. Each comes with whether its author sent it.
    pub(crate) fn pool_statements(&self, all: impl IntoIterator<Item = (Signed<Statement>, bool)>) {
        let state = self.state.read();
        let mut trial = Trial::on(&state);
        for (signed, from_author) in all {
            self.statements.lock().insert_after(&mut trial, signed, from_author);
        }
    }

    /// Applies the next final block. An honest server in its quorum has authenticated its entries, unless
    /// there are so many witnesses that a quorum needs no such server. Then this node does it.
    ///
    /// # Errors
    /// If the block is invalid, which takes more dishonest nodes than the round tolerates.
    pub(crate) fn finalize(&self, block: &Block) -> Result<Vec<Entry>, BadBlock> {
        let transition = self.tried.transition(&self.state.read().draft(), block)?;
        if !self.round.quorum_has_honest_server() {
            self.authenticate(&transition)?;
        }
        let (mut state, entries) = (self.state.write(), transition.entries());
        state.commit(&transition)?;
        let state = parking_lot::RwLockWriteGuard::downgrade(state);
        self.statements.lock().review(&state);
        let mut decided = Vec::with_capacity(entries.len());
        {
            let mut intake = self.intake.lock();
            for part in entries.chunks(REMOVED_TOGETHER) {
                for input in part.iter().filter_map(Entry::submission) {
                    // A member has one input, so rival submissions of theirs go too.
                    decided.push(intake.pool.remove_member(input.member()));
                }
                MutexGuard::bump(&mut intake);
            }
            for change in entries.iter().filter_map(Entry::change) {
                let changed = change.body.member;
                for member in self.round.held_by(changed).chain([changed]) {
                    intake.pool.drop_refused(member, &state);
                }
            }
            intake.changes.retain(|change| state.allows(&change.body).is_ok());
            intake.closing.note_block(block.header().time_ms);
            intake.closing.follow_final(state.progress());
            if state.progress().closed() {
                intake.close();
                *self.attending.lock() = Attending::default();
            }
        }
        let snapshot = snapshot_of(&state);
        *self.snapshot.write() = snapshot;
        drop(state);
        self.tried.forget_up_to(transition.height());
        Ok(entries.to_vec())
    }

    fn authenticate(&self, block: &Transition) -> Result<(), BadBlock> {
        let (entries, after) = (block.entries(), block.progress());
        let (mut indices, mut unknown) = (Vec::new(), Vec::new());
        for (index, entry) in entries.iter().enumerate() {
            // A pooled submission has been checked already.
            if !entry.submission().is_some_and(|submission| self.is_pooled(submission)) {
                indices.push(index);
                unknown.push(entry);
            }
        }
        let (position, why) = match self.first_forged(&unknown, after) {
            None => return Ok(()),
            Some((_, Invalid::Store(error))) => return Err(error.into()),
            Some(forged) => forged,
        };
        let (height, index) = (block.height(), indices.get(position).copied().unwrap_or(0));
        Err(BadBlock::Entry { height, index, signer: None, why })
    }

    /// The ledger prefetches keys and the verifier does not, so that a node's own verifier cannot fill the disk's queue
    /// while members wait.
    fn first_forged(&self, entries: &[&Entry], board: &Progress) -> Option<(usize, Invalid)> {
        let submissions = entries.iter().filter_map(|entry| entry.submission());
        self.roll.prefetch(submissions.map(Submission::member));
        Entry::first_forged(entries, &self.roll, board)
    }

    /// The ciphertexts that the coin assigned to a batch.
    fn batch(&self, mix: &Mix, batch: BatchId) -> Result<Vec<u8>, JobError> {
        let track = mix.attempt_of(batch).ok_or(JobError::NotDue)?.track();
        // The state's lock is not held while the rows are read, or blocks would wait for that.
        let inputs = self.state.read().inputs().clone();
        Ok(inputs.rows(track, batch)?)
    }
}

/// The blocks that are not yet applied to a state at `height`.
pub(crate) fn above(
    blocks: &[Arc<Block>],
    height: u64,
) -> impl Iterator<Item = &Arc<Block>> + Clone {
    blocks.iter().filter(move |block| block.header().height > height)
}

fn snapshot_of(state: &State) -> Snapshot {
    Snapshot { height: state.height(), progress: Arc::new(state.progress().clone()) }
}

fn decision(state: &State, submission: &Submission) -> Option<Decision> {
    match state.inputs().find(submission) {
        Ok(Some((_, place))) => Some(Decision::Input(place)),
        Ok(None) => state.refusal(submission).map(Decision::Refused),
        // It may be an input, so it must not be refused.
        Err(_) => None,
    }
}
