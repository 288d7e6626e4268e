//! The one verifier. `parmix verify`, its `--follow`, a node's mirror and the audit page all feed it, and differ
//! only in where the blocks and blobs come from, and when.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parmix_protocol::{
    Blob, Entry, Invalid, Mix, OfferId, Offered, Progress, Reason, Roll, Round, State, Track,
    chain::Block, result::RoundResult,
};
use tokio::sync::watch;

use super::{
    check::{Check, Checked},
    share::Share,
};
use crate::{
    Error, Flaw, Signer,
    folder::{Files, Folder, named},
    replay::{Replay, Stretch, replay, require_ending},
};

/// Verifies a round as its blocks arrive.
///
/// [`extend`](Self::extend) it with final blocks, run the [`new_checks`](Self::new_checks) that they call
/// for, in any order and on any thread, and [`conclude`](Self::conclude) once the round has ended. Only
/// that last call says that a record is right.
pub struct Verifier {
    roll: Roll,
    state: State,
    pub(crate) share: Share,
    handed_out: BTreeSet<OfferId>,
    /// The mix when checks were last handed out, and whether those were only for the answers.
    looked_at: Option<(Arc<Mix>, bool)>,
    /// The first forged entry found. `state` is then ahead of what was checked, so this verifier must never
    /// succeed.
    forgery: Option<Flaw>,
    /// Entries that `state` has taken, and that helpers are yet to find authentic.
    with_helpers: Vec<Stretch>,
    early_is_dropped: watch::Sender<bool>,
}

impl Verifier {
    /// A verifier before the first block, which keeps the inputs in memory.
    pub fn new(round: Arc<Round>, roll: Roll) -> Self {
        Self::with_state(State::new(round), roll)
    }

    /// A verifier on a state that has applied no block.
    pub fn with_state(state: State, roll: Roll) -> Self {
        Self::of_share(state, roll, Share::WHOLE)
    }

    /// The same, for one share of the entries and offers. Unless that is all of them, it never concludes.
    pub fn of_share(state: State, roll: Roll, share: Share) -> Self {
        assert_eq!(state.height(), 0, "blocks that were applied before would go unchecked");
        let (handed_out, forgery, with_helpers, early_is_dropped) = Default::default();
        Self {
            roll,
            state,
            share,
            handed_out,
            looked_at: None,
            forgery,
            with_helpers,
            early_is_dropped,
        }
    }

    /// After the last block of `folder`, checks that a record ends there, and that the folder holds just that.
    pub fn end_board_of(&mut self, folder: &Folder<impl Files>) -> Result<(), Error> {
        self.state.end_with_answers();
        require_ending(&self.state)?;
        folder.check_names(self.state.progress())
    }

    /// Checks the next blocks, which the caller knows to be final, on the current rayon pool.
    /// `reached` hears how far that has come.
    pub fn extend(
        &mut self,
        blocks: impl Iterator<Item = Result<impl Borrow<Block>, Error>> + Send,
        reached: impl Fn(u64) + Sync,
    ) -> Result<(), Error> {
        replay(&mut self.state, blocks, |stretch| {
            authenticate(&self.roll, stretch, self.share)
                .map_err(|flaw| remember(&mut self.forgery, flaw))?;
            reached(stretch.height);
            Ok(())
        })
    }

    /// As [`extend`](Self::extend), but leaves it to [helpers](super::Helper) to find the entries authentic.
    /// It cannot conclude until it has [their word](Self::take_helpers_word).
    pub fn extend_with_helpers(&mut self, blocks: &[Block]) -> Result<(), Error> {
        let applied = replay(&mut self.state, blocks.iter().map(Ok), |stretch| {
            self.with_helpers.push(stretch.clone());
            Ok(())
        });
        if applied.is_err() {
            // A forgery among the earlier entries is the first flaw, and may be the cause of this one.
            self.authenticate_alone()?;
        }
        applied
    }

    /// Notes that every share of the entries up to block `height` was found authentic.
    pub fn take_helpers_word(&mut self, height: u64) {
        self.with_helpers.retain(|stretch| stretch.height > height);
    }

    /// Authenticates what it had left to helpers. A helper names no flaw, so this is how one is found.
    pub fn authenticate_alone(&mut self) -> Result<(), Error> {
        for stretch in std::mem::take(&mut self.with_helpers) {
            authenticate(&self.roll, &stretch, self.share)
                .map_err(|flaw| remember(&mut self.forgery, flaw))?;
        }
        Ok(())
    }

    /// Frees the roll, once the last block is checked. Any further submission fails, and is no flaw of the record.
    pub fn drop_roll(&mut self) {
        self.roll = self.roll.without_keys();
    }

    /// A check for each offer that has become part of the record since the last call.
    pub fn new_checks(&mut self) -> Vec<Check> {
        self.new_checks_for(self.state.awaits_answers())
    }

    /// The same, but for the comments' offers if only the answers are wanted for now.
    pub fn new_checks_for(&mut self, answers_only: bool) -> Vec<Check> {
        let progress = self.state.progress();
        self.early_is_dropped.send_replace(progress.dropped_mix().is_some());
        let Some(mix) = progress.mix().cloned().map(Arc::new) else { return Vec::new() };
        let mut checks = Vec::new();
        let before = self.looked_at.replace((mix.clone(), answers_only));
        let earlier =
            before.as_ref().filter(|(_, was_for_answers)| answers_only || !was_for_answers);
        let recorded = progress.recorded_since(earlier.map(|(mix, _)| mix.as_ref()));
        for id in recorded.into_iter().map(Offered::id).filter(|&id| self.share.has_offer(id)) {
            let is_comment = mix.track_of(id.task.batch()).name() == Track::Comments;
            if !(answers_only && is_comment) && self.handed_out.insert(id) {
                checks.push(Check::new(
                    mix.clone(),
                    self.state.inputs().clone(),
                    id,
                    self.early_is_dropped.subscribe(),
                ));
            }
        }
        checks
    }

    /// Succeeds if the round has ended, and `checked` shows that every accepted offer is right and every
    /// convicted one wrong. Otherwise gives the first flaw, in the order of the specification.
    pub fn conclude(&self, checked: &[Checked]) -> Result<(), Flaw> {
        if self.share != Share::WHOLE {
            return Err(Flaw::Missing("the work of the other shares".into()));
        }
        self.conclude_share(checked)
    }

    pub(crate) fn conclude_share(&self, checked: &[Checked]) -> Result<(), Flaw> {
        self.forgery.clone().map_or(Ok(()), Err)?;
        if let Some(stretch) = self.with_helpers.first() {
            return Err(Flaw::Missing(format!("the check of block {}", stretch.height)));
        }
        require_ending(&self.state)?;
        judge_all(self.state.progress(), checked, self.share)
    }

    /// With comments apart, the answers' part of the round, once the board has all of it.
    ///
    /// There is none if a remix has replaced some of its offers before their checks were handed out, as when both are
    /// in one block. Such answers may well be right, but no check will ever show it.
    pub fn answers(&self) -> Option<Answers> {
        let is_authentic =
            self.share == Share::WHOLE && self.forgery.is_none() && self.with_helpers.is_empty();
        let progress = self.state.progress();
        let (answers, mix) = (progress.answers()?, progress.mix()?);
        let has_check = |id| self.handed_out.contains(&id) || mix.offer(id).is_some();
        let recorded = answers.recorded();
        let can_be_judged = recorded.iter().map(|offered| offered.id()).all(has_check);
        (is_authentic && can_be_judged).then(|| Answers(answers.clone(), recorded.len()))
    }
}

/// The answers of a round whose comments may still be mixing. The board up to them has been checked.
pub struct Answers(Arc<Progress>, usize);

impl Answers {
    /// As [`Verifier::conclude`], for the answers alone.
    pub fn conclude(&self, checked: &[Checked]) -> Result<(), Flaw> {
        judge_all(&self.0, checked, Share::WHOLE)
    }

    /// Their result, if `checked` shows every one of their offers to be as the board says.
    pub fn verified(
        &self,
        checked: &[Checked],
        read: impl Fn(Blob) -> Result<Bytes, Error> + Sync,
    ) -> Option<RoundResult> {
        // This is asked after every check, and a round of many tracks has thousands.
        if checked.len() < self.1 {
            return None;
        }
        self.conclude(checked).ok()?;
        RoundResult::of(&self.0, |blob| Ok::<_, Error>(named(blob, read(blob)?)?)).ok()?
    }
}

fn judge_all(progress: &Progress, checked: &[Checked], share: Share) -> Result<(), Flaw> {
    let Some(mix) = progress.mix() else { return Ok(()) };
    let checked: BTreeMap<_, _> = checked.iter().map(|it| (it.offer(), it)).collect();
    progress.recorded().into_iter().filter(|offered| share.has_offer(offered.id())).try_for_each(
        |offered| {
            let unchecked = || Flaw::Missing(format!("the check of {}", offered.id()));
            checked
                .get(&(offered.id(), offered.digest()))
                .ok_or_else(unchecked)?
                .judge(mix, offered)
        },
    )
}

impl Replay for Verifier {
    fn replay(
        &mut self,
        blocks: impl Iterator<Item = Result<impl Borrow<Block>, Error>> + Send,
    ) -> Result<(), Error> {
        self.extend(blocks, |_| ())
    }

    fn state(&self) -> &State {
        &self.state
    }

    fn into_state(self) -> State {
        self.state
    }
}

/// Keeps the first forgery, and gives it as an error.
fn remember(forgery: &mut Option<Flaw>, flaw: Flaw) -> Error {
    match forgery.get_or_insert(flaw).clone() {
        // The entry is unchecked, so this verifier must never succeed, but the record may be right.
        Flaw::Entry { why: Invalid::Store(error), .. } => error.into(),
        flaw => flaw.into(),
    }
}

fn authenticate(roll: &Roll, stretch: &Stretch, share: Share) -> Result<(), Flaw> {
    let own = Vec::from_iter(stretch.entries.iter().filter(|(place, _)| share.has_entry(*place)));
    let entries = Vec::from_iter(own.iter().map(|(_, entry)| entry));
    let forged =
        stretch.after.as_ref().and_then(|after| Entry::first_forged(&entries, roll, after));
    let Some((at, why)) = forged else {
        return Ok(());
    };
    let (place, entry) = own.get(at).expect("it is one of these");
    let is_signed = matches!(why, Invalid::Refused(Reason::BadPoint | Reason::BadProof));
    let signer = entry.submission().filter(|_| is_signed).map(|it| Signer::Member(it.signer()));
    Err(Flaw::Entry { place: *place, signer, why })
}
