//! Verifying a record, trusting no server and no vouch.
//!
//! The state machine enforces the rules that need no blobs, and checks the deals, the coin and the
//! endorsements. What it takes on trust is checked here: that each entry is authentic, that each
//! accepted offer is right, that each accused one is wrong, and that the result follows.

mod check;
mod helper;
mod incremental;
mod outline;
mod result;
mod run;
mod share;
mod spent;

use std::{path::Path, sync::Arc};

use bytes::Bytes;
pub use check::{Check, Checked, Job};
pub use helper::{Helper, NoInputs};
pub use incremental::{Answers, Verifier};
pub use outline::Outline;
use parmix_crypto::{BatchId, Digest, MemberId, RoundId};
use parmix_protocol::{
    Blob, Receipt, ReceiptError, Roll, Round, Stage, State, Submission, Track, chain::Block,
    result::RoundResult,
};
pub use result::{RightResult, check_result_file};
use run::run_in_order;
pub use run::{run_all, run_as_blobs_arrive};
use serde::Serialize;
pub use share::{Share, Verified, VerifiedShare};
pub use spent::Readers;

use crate::{Error, Flaw, Record, folder::Folder, replay::Replay};

/// The long parts of verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Checking the entries; counted in blocks.
    Board,
    /// Checking the shuffles, the outputs and the evidence; counted in offers.
    Proofs,
}

/// Checks all of the record in `dir`, on the current rayon pool.
///
/// It may be the record of the answers alone. The result says which tracks it covers.
///
/// Anyone can make up a round and a valid record of it, so `expected` should come from elsewhere.
/// `progress` hears how much of a stage is done, and out of how much.
pub fn verify(
    dir: &Path,
    expected: Option<RoundId>,
    progress: impl Fn(Part, u64, u64) + Sync,
) -> Result<Verified, Error> {
    Ok(verify_share(dir, expected, Share::WHOLE, progress)?.verified)
}

/// As [`verify`], for one share of the signatures and proofs.
pub fn verify_share(
    dir: &Path,
    expected: Option<RoundId>,
    share: Share,
    progress: impl Fn(Part, u64, u64) + Sync,
) -> Result<VerifiedShare, Error> {
    let folder = Folder::new(dir)?;
    let round = folder.round();
    // The id is compared first, so that a false record gains nothing by claiming another version.
    let found = match &round {
        Ok(round) => Some(round.id()),
        Err(Error::OtherVersion(other)) => Some(other.round),
        Err(_) => None,
    };
    if let Some((found, expected)) =
        found.zip(expected).filter(|(found, expected)| found != expected)
    {
        return Err(Flaw::OtherRound { found, expected }.into());
    }
    let round = Arc::new(round?);
    let (roll, blocks) = (folder.roll(&round)?, folder.board(&round)?);
    let mut verifier =
        Verifier::of_share(folder.new_state(&round)?.record_from(u64::MAX), roll, share);
    let height = blocks.size_hint().0 as u64;
    verifier.extend(blocks, |reached| progress(Part::Board, reached, height))?;
    verifier.end_board_of(&folder)?;
    let checks = verifier.new_checks();
    let done = |done| progress(Part::Proofs, done, checks.len() as u64);
    verifier.conclude_share(&run_in_order(&checks, |blob| folder.unchecked_blob(blob), done)?)?;

    let record = Record { folder, state: verifier.into_state() };
    let result = record.result()?;
    check_result_file(&record.folder, &result)?;
    Ok(VerifiedShare { share, verified: Verified { record, result } })
}

/// Checks a record that is not in a folder, as [`verify`] checks a folder.
///
/// `blocks` run from the first to the one that ends the round, and are taken to be final.
pub fn verify_in_memory(
    round: Arc<Round>,
    roll: &Roll,
    blocks: impl Iterator<Item = Result<Arc<Block>, Error>> + Send,
    read: impl Fn(Blob) -> Result<Bytes, Error> + Sync,
) -> Result<(), Error> {
    let mut verifier = Verifier::with_state(State::new(round).record_from(u64::MAX), roll.clone());
    verifier.replay(blocks)?;
    let checked = run_in_order(&verifier.new_checks(), read, drop)?;
    Ok(verifier.conclude(&checked)?)
}

/// An input that went through the whole mix, and is among the outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Mixed {
    /// Who sent it.
    pub member: MemberId,
    /// The plain hash of the submission.
    pub submission: Digest,
    /// Its number in board order.
    pub input: u32,
    /// The batch in which it entered the mix.
    pub batch: BatchId,
    /// Whether its constituency was short, so that its answers to the local questions were never decrypted.
    pub local_aborted: bool,
}

/// Why a receipt's submission is not among the outputs.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NotMixed {
    #[error("the receipt proves nothing in this round: {0}")]
    Receipt(#[from] ReceiptError),
    #[error("the submission is on the board, but the round was aborted and nothing was decrypted")]
    Aborted,
    #[error(
        "the receipt is genuine, yet its submission is not in the record, so a quorum signed two \
         different boards; keep both and publish them, for together they prove it"
    )]
    Dropped,
    #[error(transparent)]
    Unknown(#[from] Error),
}

impl Verified {
    /// The record.
    pub fn record(&self) -> &Record {
        &self.record
    }

    /// Consumes this, and returns the record.
    pub fn into_record(self) -> Record {
        self.record
    }

    /// The result, as worked out here. `result.json` agrees with it.
    pub fn result(&self) -> &RoundResult {
        &self.result
    }

    /// Confirms that the submission in `receipt` was mixed and counted.
    pub fn confirm(&self, receipt: &Receipt) -> Result<Mixed, NotMixed> {
        Mixed::find(&self.record.state, receipt)
    }
}

impl Mixed {
    /// Finds the submission of `receipt` on a board. That it was counted follows once the board is verified.
    pub fn find(state: &State, receipt: &Receipt) -> Result<Self, NotMixed> {
        let (round, extent) = (state.progress().round(), state.extent());
        let submission = receipt.submission(round)?;
        let recorded = Submission::parse_in(round, extent, extent.shorten(submission.bytes()));
        let recorded = recorded.map_err(|_| ReceiptError::Malformed)?;
        let found = state.inputs().find(&recorded).map_err(Error::from)?;
        let (input, _) = found.ok_or(NotMixed::Dropped)?;
        let progress = state.progress();
        let mix = progress.mix().filter(|_| progress.stage() == Stage::Published);
        let (mix, member) = (mix.ok_or(NotMixed::Aborted)?, submission.member());
        let constituency = progress.round().constituencies().of(member).ok_or(NotMixed::Dropped)?;
        let own_tracks = || mix.tracks().filter(|it| it.constituencies().contains(&constituency));

        let has_local = !progress.round().manifest().form.local_questions(constituency).is_empty();
        let local_aborted = has_local && own_tracks().all(|track| track.name() != Track::Local);
        let common = own_tracks().next().ok_or(NotMixed::Dropped)?;
        for batch in common.layout().first_phase() {
            let inputs = state.inputs().assigned(common, batch).map_err(Error::from)?;
            if inputs.contains(&input) {
                let submission = submission.digest();
                return Ok(Mixed { member, submission, input, batch, local_aborted });
            }
        }
        Err(NotMixed::Dropped)
    }
}
