//! The folder that `parmix propose` makes for the chair of a series, or of a vote that stays open into a meeting.

use anyhow::{Context, Result};
use parmix_crypto::{RoundId, sign::VerifyingKey};
use parmix_protocol::{federation::Document, register::Register};
use parmix_system::durable::create_dir_durably;

use crate::{
    Folder,
    files::{self, MANIFEST, REGISTER, SERIES},
};

pub const FOLDER: &str = "chair";
pub const KEY: &str = "chair.key";
/// The folder within it that has a folder for each vote.
pub const VOTES: &str = "votes";
/// The ids of the rounds whose manifests a correction has replaced in the folder, oldest first.
const EARLIER: &str = "earlier-rounds.json";

/// The key of the chair of the folder's series or vote. It is drawn only if the folder has none.
pub fn own_key(folder: &Folder) -> Result<VerifyingKey> {
    let (dir, path) = (&folder.path(FOLDER), folder.path(FOLDER).join(KEY));
    if !files::exists(&path)? {
        // The organiser need not keep a copy of what the chair was given.
        if let Ok(series) = folder.series() {
            return Ok(series.file().chair);
        }
        if let Some(chair) = folder.proposed().ok().and_then(|round| round.manifest().chair) {
            return Ok(chair.key);
        }
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        files::create_secret(&path, files::random_seed()?.as_slice())?;
    }
    Ok(files::read_key(&path)?.public())
}

/// Whether a proposal has a chair.
pub fn is_needed_by(document: &Document) -> bool {
    matches!(document, Document::Series(_))
        || document.manifest().is_some_and(|it| it.chair.is_some())
}

/// Puts the public files beside the chair's key.
pub fn equip(folder: &Folder, register: &Register, document: &Document) -> Result<()> {
    let dir = &folder.path(FOLDER);
    create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
    files::replace(&dir.join(REGISTER), &register.file().to_bytes())?;
    let (own, other) = if matches!(document, Document::Series(_)) {
        (SERIES, MANIFEST)
    } else {
        (MANIFEST, SERIES)
    };
    // Until the bodies approve a correction, the board knows the vote only by its earlier rounds.
    let chair = folder.within(FOLDER);
    if own == MANIFEST && chair.proposed().is_ok_and(|old| old.id().0 != document.id()) {
        files::replace(&dir.join(EARLIER), &serde_json::to_vec(&rounds(&chair)?)?)?;
    }
    files::remove(&dir.join(other))?;
    files::replace(&dir.join(own), &document.to_bytes())
}

/// The rounds of the one vote that a `chair`'s folder is for, oldest first.
pub fn rounds(chair: &Folder) -> Result<Vec<RoundId>> {
    let mut rounds = Vec::new();
    if chair.has(EARLIER)? {
        rounds = serde_json::from_slice(&chair.read(EARLIER)?)
            .with_context(|| format!("{} is damaged; delete it", chair.path(EARLIER).display()))?;
    }
    let own = chair.proposed()?;
    rounds.extend(own.manifest().follows.into_iter().chain([own.id()]));
    rounds.dedup();
    Ok(rounds)
}
