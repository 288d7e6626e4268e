//! The settings from which a vote was proposed.
//!
//! A vote that has opened cannot be corrected, and gets its codes only from those very settings. So an officer must be
//! able to put them back.

use anyhow::Result;
use parmix_crypto::Digest;
use parmix_office::{Folder, files};
use serde::{Deserialize, Serialize};

use crate::stored;

const FILE: &str = "as-proposed.json";

#[derive(Serialize, Deserialize)]
struct Kept {
    proposal: Digest,
    text: String,
}

/// Notes the text of `round.toml` that gave the folder's present proposal.
pub fn keep(folder: &Folder, text: String) -> Result<()> {
    stored::write(&folder.path(FILE), &Kept { proposal: proposal(folder)?, text })
}

/// `None` unless the console made the folder's present proposal.
pub fn text(folder: &Folder) -> Option<String> {
    let kept: Kept = stored::read(&folder.path(FILE)).ok()??;
    (kept.proposal == proposal(folder).ok()?).then_some(kept.text)
}

fn proposal(folder: &Folder) -> Result<Digest> {
    let name = if folder.has(files::MANIFEST)? { files::MANIFEST } else { files::SERIES };
    Ok(Digest::of(&folder.read(name)?))
}
