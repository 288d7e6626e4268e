//! A verified result, as the officer's screen and the projector show it.

use anyhow::{Result, bail};
use parmix_crypto::Digest;
use parmix_office::{
    Folder,
    organiser::{
        finish::{self, Declared, Ending},
        totals,
    },
};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{download::REPORT, jobs::JobStatus};

/// It exists only for a record whose every proof has been checked on this machine.
#[derive(Serialize, ToSchema)]
pub struct Announcement {
    questions: Vec<Declared>,
    /// The whole result, as the command prints it.
    words: String,
    is_aborted: bool,
    /// Nothing may be announced until the paper ballots' totals are added.
    awaits_paper: bool,
    /// What must stand beside the outcomes, such as whether they have the room's totals.
    caveat: Option<&'static str>,
    why_aborted: Option<String>,
    /// A hash of the report that was written with it, and of the totals that were added.
    report: String,
}

/// Waits for the folder's round to end.
pub fn verify(folder: &Folder) -> Result<Announcement> {
    match finish::finish(folder)? {
        Ending::Written {
            questions,
            words,
            is_aborted,
            awaits_paper,
            caveat,
            why_aborted,
            totals_seen,
            ..
        } => Ok(Announcement {
            questions,
            words,
            is_aborted,
            awaits_paper,
            caveat,
            why_aborted,
            report: report_hash(folder, totals_seen)?,
        }),
        Ending::Wrong { flaw } => {
            bail!("The record is wrong. Announce nothing, and call the scrutineer.\n{flaw}")
        }
        Ending::GivenUp { is_forked: true } => {
            bail!("The servers' board has forked. Announce nothing, and call the scrutineer.")
        }
        Ending::GivenUp { is_forked: false } => {
            bail!("Most servers have given up on a result. Ask the bodies why. One may still come.")
        }
    }
}

/// Whether the report or the totals have changed since this job verified them. Other totals may give another outcome.
pub fn is_outdated(verifying: &JobStatus, folder: &Folder) -> bool {
    let own = verifying.outcome.as_ref().and_then(|outcome| outcome.get("report"));
    let present = || report_hash(folder, totals::fingerprint(folder)?);
    own.is_some_and(|own| own.as_str() != present().ok().as_deref())
}

fn report_hash(folder: &Folder, totals: Digest) -> Result<String> {
    Ok(Digest::of(&[totals.to_string().into_bytes(), folder.read(REPORT)?].concat()).to_string())
}
