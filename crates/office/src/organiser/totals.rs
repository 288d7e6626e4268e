//! Where a vote's totals from paper or a meeting are kept.
//!
//! A chair has one folder for many votes, and writes `totals.toml` there. It is moved to its vote's own folder, so that
//! the next vote's totals cannot replace it.
//!
//! A vote that stays open into a meeting is declared twice: in the organiser's folder, and in the chair's within that.
//! Each reads the other's totals too, so that both declare the same.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::Round;
use parmix_system::durable::move_durably;

use super::chair_folder;
use crate::{
    Folder,
    files::{self, TOTALS},
    result::added::{self, Added},
};

/// The files of totals for the round in one folder.
#[derive(Default)]
struct Found {
    /// Those that wait to be moved into that folder.
    waiting: Vec<PathBuf>,
    /// Those that stay where they are. The folder's own is first.
    kept: Vec<PathBuf>,
}

/// The totals of the round in this folder. No file of totals is passed over in silence.
pub fn read(folder: &Folder, round: RoundId) -> Result<Vec<Added>> {
    let (own, Found { waiting, kept }) = (&folder.path(TOTALS), find(folder)?);
    for path in &waiting {
        added::read(Some(path), round).with_context(|| {
            format!(
                "announce nothing yet. Mend {}, or if it is another vote's, first run `parmix chair result` with \
                 that vote's number",
                path.display()
            )
        })?;
    }
    let mut all = waiting.iter().chain(&kept);
    let Some(first) = all.next() else { return Ok(Vec::new()) };
    let totals = added::read(Some(first), round)?;
    for other in all {
        ensure!(
            files::read(first)? == files::read(other)?,
            "announce nothing yet. Both {} and {} have totals for this vote; put them all in one, delete the other, \
             and run this again",
            first.display(),
            other.display()
        );
    }
    for path in &waiting {
        move_durably(path, own).with_context(|| files::cannot_write(own))?;
        let (name, own_name) = (path.display(), own.display());
        folder.say(format!("Moved {name} to {own_name}, with the rest of this vote's files."));
    }
    Ok(totals)
}

/// The file that [`read`] has read, or else the one in which totals belong.
pub fn file(folder: &Folder) -> Result<PathBuf> {
    Ok(find(folder)?.kept.into_iter().next().unwrap_or_else(|| folder.path(TOTALS)))
}

/// It changes whenever [`read`] could give something else, and not when that moves a file.
pub fn fingerprint(folder: &Folder) -> Result<Digest> {
    let (Found { waiting, kept }, mut texts) = (find(folder)?, Vec::new());
    for path in waiting.iter().chain(&kept) {
        texts.push(Digest::of(&files::read(path)?).to_string());
    }
    texts.dedup();
    Ok(Digest::of(texts.concat().as_bytes()))
}

/// Whether there are totals to add, or may be.
pub fn exist(folder: &Folder) -> bool {
    !find(folder).is_ok_and(|found| found.waiting.is_empty() && found.kept.is_empty())
}

fn find(folder: &Folder) -> Result<Found> {
    let round = folder.proposed()?.into_round();
    // These two are what their names say only if `folder` is a chair's `votes/NUMBER`.
    let above = folder.path("../..");
    let chair = Folder::silent(folder.dir().parent().and_then(Path::parent).unwrap_or(&above));
    let organiser = chair.within("..");

    let (mut waiting, mut kept) = (Vec::new(), vec![folder.clone()]);
    if let Some(series) = round.manifest().series {
        waiting.extend([chair, organiser]);
        waiting.retain(|dir| dir.series().is_ok_and(|it| it.id() == series.id));
    } else if has_chair_of(&chair, &round) {
        waiting.push(chair);
        kept.extend(is_for_round(&organiser, &round).then_some(organiser));
    } else if let chair = folder.within(chair_folder::FOLDER)
        && has_chair_of(&chair, &round)
    {
        kept.extend(folders_of(&chair, &round)?);
        kept.push(chair);
    }
    Ok(Found { waiting: totals_in(&waiting)?, kept: totals_in(&kept)? })
}

fn totals_in(folders: &[Folder]) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for folder in folders {
        paths.extend(folder.has(TOTALS)?.then(|| folder.path(TOTALS)));
    }
    Ok(paths)
}

/// Whether a folder's manifest names this round's chair. It may be that of a correction or of a rerun.
fn has_chair_of(folder: &Folder, round: &Round) -> bool {
    let key = round.manifest().chair.map(|chair| chair.key);
    key.is_some() && folder.proposed().is_ok_and(|it| it.manifest().chair.map(|it| it.key) == key)
}

/// Whether the `organiser`'s totals must be taken for this round's. They are not, if they are rightly those of a rerun.
fn is_for_round(organiser: &Folder, round: &Round) -> bool {
    organiser.proposed().is_ok_and(|own| {
        let is_rerun = || added::read(Some(&organiser.path(TOTALS)), own.id()).is_ok();
        own.id() == round.id()
            || (own.manifest().register == round.manifest().register && !is_rerun())
    })
}

/// The folders in which a chair keeps this round.
fn folders_of(chair: &Folder, round: &Round) -> Result<Vec<Folder>> {
    let (votes, mut folders) = (chair.within(chair_folder::VOTES), Vec::new());
    if files::exists(votes.dir())? {
        for entry in fs::read_dir(votes.dir()).with_context(|| files::cannot_read(votes.dir()))? {
            folders.push(votes.within(entry?.file_name()));
        }
    }
    folders.retain(|folder| folder.proposed().is_ok_and(|it| it.id() == round.id()));
    Ok(folders)
}
