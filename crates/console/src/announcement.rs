//! A verified result, as the officer's screen and the projector show it.

use anyhow::{Result, bail};
use parmix_office::{
    Folder,
    organiser::finish::{self, Declared, Ending},
};
use serde::Serialize;
use utoipa::ToSchema;

/// It exists only for a record whose every proof has been checked on this machine.
#[derive(Serialize, ToSchema)]
pub struct Announcement {
    questions: Vec<Declared>,
    /// The whole result, as the command prints it.
    words: String,
    is_aborted: bool,
    /// Nothing may be announced until the paper ballots' totals are added.
    awaits_paper: bool,
}

/// Waits for the folder's round to end.
pub fn verify(folder: &Folder) -> Result<Announcement> {
    match finish::finish(folder)? {
        Ending::Written { questions, words, is_aborted, awaits_paper, .. } => {
            Ok(Announcement { questions, words, is_aborted, awaits_paper })
        }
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
