//! Where a vote's totals from paper or a meeting are kept.
//!
//! A chair has one folder for many votes, and writes `totals.toml` there. It is moved to its vote's own folder, so that
//! the next vote's totals cannot replace it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parmix_crypto::{Digest, RoundId};
use parmix_system::durable::move_durably;

use crate::{
    Folder,
    files::{self, TOTALS},
    result::added::{self, Added},
};

/// The totals of the round in this folder. No file of totals is passed over in silence.
pub fn read(folder: &Folder, round: RoundId) -> Result<Vec<Added>> {
    let own = &folder.path(TOTALS);
    for path in of_meeting(folder)? {
        let (name, own_name) = (path.display(), own.display());
        added::read(Some(&path), round).with_context(|| {
            format!(
                "announce nothing yet. Mend {name}, or if it is another vote's, first run `parmix chair result` with \
                 that vote's number"
            )
        })?;
        ensure!(
            !files::exists(own)? || files::read(own)? == files::read(&path)?,
            "announce nothing yet. Both {name} and {own_name} have totals for this vote; put them all in one, delete \
             the other, and run this again"
        );
        move_durably(&path, own).with_context(|| files::cannot_write(own))?;
        folder.say(format!("Moved {name} to {own_name}, with the rest of this vote's files."));
    }
    added::read(folder.has(TOTALS)?.then_some(own), round)
}

/// It changes whenever [`read`] could give something else, and not when that moves a file.
pub fn fingerprint(folder: &Folder) -> Result<Digest> {
    let mut texts = Vec::new();
    for path in
        of_meeting(folder)?.into_iter().chain(folder.has(TOTALS)?.then(|| folder.path(TOTALS)))
    {
        texts.push(Digest::of(&files::read(&path)?).to_string());
    }
    texts.dedup();
    Ok(Digest::of(texts.concat().as_bytes()))
}

/// For `votes/NUMBER`, the files of totals in the chair's folder, and in the organiser's if that holds the chair's.
fn of_meeting(folder: &Folder) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    let above = folder.path("../..");
    let chair = folder.dir().parent().and_then(Path::parent).unwrap_or(&above);
    let Some(own) = folder.proposed()?.manifest().series else { return Ok(found) };
    for dir in [Folder::silent(chair), Folder::silent(chair.join(".."))] {
        let is_ours = dir.series().is_ok_and(|it| it.id() == own.id);
        if is_ours && dir.has(TOTALS)? {
            found.push(dir.path(TOTALS));
        }
    }
    Ok(found)
}

/// Whether there are totals to add, or may be.
pub fn exist(folder: &Folder) -> bool {
    folder.path(TOTALS).exists() || !of_meeting(folder).is_ok_and(|found| found.is_empty())
}
