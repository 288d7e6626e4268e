//! The state machine that says what is valid on the board. Nodes run it live, and the verifier runs
//! it over the record.
//!
//! A block holds only entries that are valid where they stand, so voters must judge blocks that are
//! not final yet. They do it on a [`Draft`], which leaves the final [`State`] untouched. What a block does is
//! a [`Transition`], which later drafts and the final state can take without trying the block again.

mod blame;
mod credentials;
mod early;
mod inputs;
mod keygen;
mod mix;
mod offered;
mod progress;
mod requests;
mod resume;
mod speeds;

use std::sync::Arc;

pub use blame::{Blamed, Evidence};
pub use credentials::{Changes, Credentials, Electorate, Half};
use inputs::Added;
pub use inputs::Inputs;
pub use keygen::Keygen;
pub use mix::{AcceptedMix, Attempt, Mix, MixTrack, Pledge, Remixed, SeatHandover, ToConfirm};
pub use offered::Offered;
use parmix_crypto::{Digest, MemberId};
pub use progress::{Ending, Opened, Progress, Seal, Stage};
pub use resume::{Bookmark, milestone};

use crate::{
    BadBlock, Change, Entry, Invalid, Place, Reason, Round, Submission,
    chain::{Block, Extent},
    store::{InputStore, MemoryInputs},
};

/// Everything that the blocks so far have decided.
pub struct State {
    height: u64,
    tip: Digest,
    progress: Progress,
    inputs: Inputs,
    answers_only: bool,
    record_from: u64,
}

impl State {
    /// The state before the first block, which keeps its inputs in memory.
    pub fn new(round: Arc<Round>) -> Self {
        let store = MemoryInputs::new(&round);
        Self::with_store(round, store)
    }

    /// The state before the first block, which keeps its inputs in an empty `store`.
    pub fn with_store(round: Arc<Round>, store: impl InputStore + 'static) -> Self {
        Self::with_shared_store(round, Arc::new(store))
    }

    /// The same, with a store that the caller may read too.
    pub fn with_shared_store(round: Arc<Round>, store: Arc<dyn InputStore>) -> Self {
        let tip = round.committee().genesis();
        Self {
            height: 0,
            tip,
            progress: Progress::new(round),
            inputs: Inputs(store),
            answers_only: false,
            record_from: 0,
        }
    }

    /// Makes this the state of a reader who wants only the answers. With comments apart, its round ends
    /// with the block that publishes them: see [`Progress::answers`]. It takes blocks of its [`extent`](Self::extent).
    #[must_use]
    pub fn answers_only(self) -> Self {
        Self { answers_only: true, ..self }
    }

    /// Makes this the state of a reader who passes over any result before block `height`. After a remix a round
    /// has several, and the record of an earlier one may have lost a blob.
    #[must_use]
    pub fn record_from(self, height: u64) -> Self {
        Self { record_from: height, ..self }
    }

    /// How much of each submission its reader needs.
    pub fn extent(&self) -> Extent {
        if self.answers_only { self.progress.round().answers_extent() } else { Extent::Whole }
    }

    /// Whether its reader wants only the answers, and they are yet to be published.
    pub fn awaits_answers(&self) -> bool {
        self.answers_only && self.record_end().is_none()
    }

    /// The last block of the record that this reader wants, once it has been applied.
    pub fn record_end(&self) -> Option<u64> {
        if self.answers_only && self.progress.answers().is_some() {
            // It has passed over those answers. The round's own ending would need the comments.
            return None;
        }
        let may_go_on = self.progress.ending() == Some(&Ending::Published);
        self.progress.end_height().filter(|&end| end >= self.record_from || !may_go_on)
    }

    /// For a reader who wants only the answers, ends the round where they were last published, or where it was
    /// aborted. Nothing of the comments' mix is then left in it.
    pub fn end_with_answers(&mut self) {
        if let Some(answers) = self.progress.record_of_answers().filter(|_| self.answers_only) {
            self.progress = answers;
        }
    }

    /// The height of the last block applied.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// The digest of the last block applied.
    pub fn tip(&self) -> Digest {
        self.tip
    }

    /// All of the state but the inputs. It is small, and cheap to clone.
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    /// The inputs.
    pub fn inputs(&self) -> &Inputs {
        &self.inputs
    }

    /// Why an authentic submission that is not an input can never become one, if that is so. A store that has
    /// failed refuses nothing.
    pub fn refusal(&self, submission: &Submission) -> Option<Reason> {
        let credentials = self.progress.credentials();
        match credentials.admits(submission).and_then(|()| self.inputs.admits(submission)) {
            Err(Invalid::Refused(reason)) => Some(reason),
            Err(Invalid::Store(_)) => None,
            _ => self.progress.closed().then_some(Reason::Closed),
        }
    }

    /// Whether an authentic change could come next. [`Invalid::Refused`] says that it never can.
    pub fn allows(&self, change: &Change) -> Result<(), Invalid> {
        allows(&self.progress, change, self.inputs.has_member(change.member)?)
    }

    /// Applies the next block, all of it or none, and returns its entries.
    ///
    /// The entries are taken to be authentic: see [`Entry::authenticate`].
    pub fn apply(&mut self, block: &Block) -> Result<Vec<Entry>, BadBlock> {
        let transition = self.draft().try_block(block)?;
        self.commit(&transition)?;
        Ok(transition.entries)
    }

    /// The same for a block that has been tried, on this state or on a draft that had the same blocks.
    pub fn commit(&mut self, transition: &Transition) -> Result<(), BadBlock> {
        transition.require_parent(self.height, self.tip)?;
        self.inputs.0.append(&transition.added.in_order)?;
        (self.height, self.tip) = (transition.next.height, transition.tip);
        self.progress = transition.progress.clone();
        // Without the comments' ciphertexts, nobody can check their mix.
        self.answers_only |= transition.extent != Extent::Whole;
        let has_new_answers =
            self.progress.answers().is_some_and(|it| it.end_height() == Some(self.height));
        if (has_new_answers && self.height >= self.record_from) || self.record_end().is_some() {
            self.end_with_answers();
        }
        Ok(())
    }

    /// A scratch copy, on which to try blocks and entries.
    pub fn draft(&self) -> Draft<'_> {
        Draft {
            next: Place { height: self.height, index: 0 },
            time_ms: 0,
            tip: self.tip,
            progress: self.progress.clone(),
            settled: &self.inputs,
            earlier: Vec::new(),
            added: Added::default(),
        }
    }
}

/// A [`State`] with changes on top that may never become final.
pub struct Draft<'a> {
    next: Place,
    /// The time of the last block begun.
    time_ms: u64,
    tip: Digest,
    progress: Progress,
    settled: &'a Inputs,
    /// The blocks that it has followed. `added` has the inputs since.
    earlier: Vec<Arc<Transition>>,
    added: Added,
}

/// What a valid block does to the state before it. That depends only on the chain which the block's digest names.
pub struct Transition {
    parent: Digest,
    tip: Digest,
    next: Place,
    time_ms: u64,
    extent: Extent,
    progress: Progress,
    entries: Vec<Entry>,
    added: Added,
}

impl Transition {
    /// The block's digest.
    pub fn digest(&self) -> Digest {
        self.tip
    }

    /// The block's height.
    pub fn height(&self) -> u64 {
        self.next.height
    }

    /// The block's entries.
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The progress after the block.
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    fn require_parent(&self, after: u64, tip: Digest) -> Result<(), BadBlock> {
        let height = self.height();
        let follows = height == after + 1 && self.parent == tip;
        follows.then_some(()).ok_or(BadBlock::OutOfOrder { height, after })
    }
}

impl Draft<'_> {
    /// The height of the last block begun.
    pub fn height(&self) -> u64 {
        self.next.height
    }

    /// The digest of the last whole block.
    pub fn tip(&self) -> Digest {
        self.tip
    }

    /// The progress with the changes so far.
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    /// Takes the next block, which has been tried. The draft must have only whole blocks.
    pub fn follow(&mut self, transition: Arc<Transition>) -> Result<(), BadBlock> {
        transition.require_parent(self.next.height, self.tip)?;
        (self.next, self.time_ms, self.tip) = (transition.next, transition.time_ms, transition.tip);
        self.progress = transition.progress.clone();
        self.earlier.push(transition);
        Ok(())
    }

    /// What the next block would do. The draft must have only whole blocks.
    pub fn try_block(&self, block: &Block) -> Result<Transition, BadBlock> {
        let mut draft = Self {
            progress: self.progress.clone(),
            earlier: self.earlier.clone(),
            added: Added::default(),
            ..*self
        };
        draft.reserve(block.entries().len());
        let entries = draft.apply_block(block)?;
        let Self { next, time_ms, progress, added, .. } = draft;
        let (parent, tip, extent) = (self.tip, block.digest(), block.extent());
        Ok(Transition { parent, tip, next, time_ms, extent, progress, entries, added })
    }

    fn apply_block(&mut self, block: &Block) -> Result<Vec<Entry>, BadBlock> {
        let header = block.header();
        let (height, after) = (header.height, self.next.height);
        if height != after + 1 || header.parent != self.tip {
            return Err(BadBlock::OutOfOrder { height, after });
        }
        self.begin_block(header.time_ms);
        let round = self.progress.round().clone();
        let mut entries = Vec::with_capacity(block.entries().len());
        for (index, entry) in Entry::parse_all(&round, block).enumerate() {
            let bad = |signer, why| {
                // Report a forged statement first, so that the error never blames a server for what it did not
                // sign.
                first_forged(&round, block, index).unwrap_or(BadBlock::Entry {
                    height,
                    index,
                    signer,
                    why,
                })
            };
            let entry = entry.map_err(|why| bad(None, why))?;
            self.apply(&entry).map_err(|why| match (why, &entry) {
                (Invalid::Store(error), _) => BadBlock::Store(error),
                (why, Entry::Statement(signed)) => bad(Some(signed.server), why),
                (why, _) => bad(None, why),
            })?;
            entries.push(entry);
        }
        Ok(entries)
    }

    /// The inputs that are in no store yet.
    fn unsettled(&self) -> impl Iterator<Item = &Added> {
        self.earlier.iter().map(|transition| &transition.added).chain([&self.added])
    }

    /// Whether a member has an input that the final state lacks.
    pub fn has_unsettled_input(&self, member: MemberId) -> bool {
        self.unsettled().any(|added| added.has_member(member))
    }

    fn unsettled_admit(&self, submission: &Submission) -> Result<(), Reason> {
        if self.has_unsettled_input(submission.member()) {
            Err(Reason::AlreadySubmitted)
        } else if self.unsettled().any(|added| added.has_randomness(&submission.randomness())) {
            Err(Reason::Repeated)
        } else {
            Ok(())
        }
    }

    /// Starts the next block. Deadlines pass before its entries, so the sealing block adds no input.
    pub fn begin_block(&mut self, time_ms: u64) {
        self.next = Place { height: self.next.height + 1, index: 0 };
        self.time_ms = time_ms;
        self.progress.pass_deadlines(time_ms, self.tip);
    }

    /// Makes room for so many more inputs.
    pub fn reserve(&mut self, inputs: usize) {
        self.added.reserve(inputs);
    }

    /// Whether no input or change so far is known to keep `submission` out.
    pub fn admits(&self, submission: &Submission) -> bool {
        !matches!(self.settled.admits(submission), Err(Invalid::Refused(_)))
            && self.unsettled_admit(submission).is_ok()
            && self.progress.credentials().admits(submission).is_ok()
    }

    /// Applies one authentic entry. An error leaves the draft as it was.
    pub fn apply(&mut self, entry: &Entry) -> Result<(), Invalid> {
        match entry {
            Entry::Submission(submission) => {
                self.progress.credentials().admits(submission)?;
                self.settled.admits(submission)?;
                self.unsettled_admit(submission)?;
            }
            Entry::Change(change) => {
                let member = change.body.member;
                let is_used = self.settled.has_member(member)?
                    || self.unsettled().any(|added| added.has_member(member));
                allows(&self.progress, &change.body, is_used)?;
            }
            Entry::Statement(_)
            | Entry::Opening(_)
            | Entry::Close(_)
            | Entry::Withdrawal(_)
            | Entry::Inherited(_) => {}
        }
        self.progress.take(entry, self.next, self.time_ms)?;
        if let Some(submission) = entry.submission() {
            self.added.push(submission, self.next);
        }
        self.next.index += 1;
        Ok(())
    }
}

fn allows(progress: &Progress, change: &Change, is_used: bool) -> Result<(), Invalid> {
    match progress.credentials().allows(change) {
        Ok(()) if is_used => Err(Reason::AlreadySubmitted.into()),
        Ok(()) | Err(Invalid::Early) if progress.closed() => Err(Reason::Closed.into()),
        Ok(()) if progress.may_begin_again() => Err(Invalid::NotOpen),
        verdict => verdict,
    }
}

/// The first statement of `block` with a false signature, as far as entry `last`.
fn first_forged(round: &Round, block: &Block, last: usize) -> Option<BadBlock> {
    block.entries().iter().take(last + 1).enumerate().find_map(|(index, bytes)| {
        let Ok(Entry::Statement(signed)) = Entry::parse(round, bytes.clone()) else { return None };
        let why = signed.check(round).err()?.into();
        Some(BadBlock::Entry { height: block.header().height, index, signer: None, why })
    })
}
