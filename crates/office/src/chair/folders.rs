//! Where a chair keeps each vote's record and report.
//!
//! Every series numbers its votes from 1. So `votes/NUMBER` is for the present one, and another's move to `votes-ID`.

use std::fs::{self, File};

use anyhow::{Context, Result};
use parmix_crypto::{Digest, sign::VerifyingKey};
use parmix_protocol::{manifest::Chair, register::RegisterId};
use parmix_system::{
    durable::{create_dir_durably, move_durably},
    unix_ms,
};
use serde::Deserialize;

use crate::{
    Folder,
    files::{self, MANIFEST, RECORD},
    organiser::chair_folder::VOTES,
};

/// The folders of one series' votes.
pub(super) struct VoteFolders<'a> {
    pub chair: &'a Folder,
    pub series: Digest,
}

impl VoteFolders<'_> {
    pub fn kept(&self, number: u32) -> Option<Folder> {
        let folder = self.place_of(number);
        (owner_of(&folder)?.0 == self.series).then_some(folder)
    }

    pub fn make(&self, number: u32, manifest: &[u8]) -> Result<Folder> {
        let (votes, folder) = (&self.chair.path(VOTES), self.place_of(number));
        create_dir_durably(votes).with_context(|| files::cannot_write(votes))?;
        // Otherwise a second command could move the folder that the first has just made.
        let lock = File::open(votes).with_context(|| files::cannot_read(votes))?;
        let _ = lock.lock();
        for entry in fs::read_dir(votes).with_context(|| files::cannot_read(votes))? {
            if let Ok(other) = entry?.file_name().to_string_lossy().parse() {
                self.clear(other, (other == number).then_some(manifest))?;
            }
        }
        create_dir_durably(folder.dir()).with_context(|| files::cannot_write(folder.dir()))?;
        files::replace(&folder.path(MANIFEST), manifest)?;
        Ok(folder)
    }

    /// Moves away the folder with this number, if it is another series', or has another manifest than the one that is
    /// `wanted` there. A correction has the number of the round that it replaces.
    fn clear(&self, number: u32, wanted: Option<&[u8]>) -> Result<()> {
        let folder = self.place_of(number);
        let other = owner_of(&folder).filter(|(series, manifest)| {
            *series != self.series || wanted.is_some_and(|wanted| wanted != manifest)
        });
        let Some((series, manifest)) = other else { return Ok(()) };
        files::replace(&folder.path(MANIFEST), &manifest)?;
        let shelf = &self.chair.path(format!("{VOTES}-{series:.12}"));
        create_dir_durably(shelf).with_context(|| files::cannot_write(shelf))?;
        let mut to = shelf.join(number.to_string());
        if files::exists(&to)? {
            to = shelf.join(format!("{number}-{}", unix_ms()));
        }
        move_durably(folder.dir(), &to).with_context(|| files::cannot_write(&to))?;
        let (from, to) = (folder.dir().display(), to.display());
        let what = if series == self.series {
            "a round that was corrected"
        } else {
            "a vote of another series"
        };
        self.chair.say(format!("Moved {from}, {what}, to {to}."));
        Ok(())
    }

    fn place_of(&self, number: u32) -> Folder {
        self.chair.within(VOTES).within(number.to_string())
    }
}

/// What stands for a series, in the folders of one vote that stays open into a meeting. Its reruns are numbered on.
pub(super) fn single_vote(register: RegisterId, chair: VerifyingKey) -> Digest {
    Digest::of(&[register.0.0, chair.0].concat())
}

/// The series whose vote a folder holds, and that vote's manifest.
fn owner_of(folder: &Folder) -> Option<(Digest, Vec<u8>)> {
    #[derive(Deserialize)]
    struct Called {
        series: Option<Named>,
        register: Option<RegisterId>,
        chair: Option<Chair>,
    }
    #[derive(Deserialize)]
    struct Named {
        id: Digest,
    }
    // The record comes first, since release 0.4.0 put a second series' manifest beside the first one's record.
    [folder.within(RECORD), folder.clone()].iter().find_map(|place| {
        let manifest = place.read(MANIFEST).ok()?;
        let Called { series, register, chair } = serde_json::from_slice(&manifest).ok()?;
        Some((
            series.map(|it| it.id).or_else(|| Some(single_vote(register?, chair?.key)))?,
            manifest,
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_series_moves_the_first_ones_votes_aside_whole() {
        let dir = tempfile::tempdir().unwrap();
        let chair = &Folder::silent(dir.path());
        let [old, new] = [b"old", b"new"].map(|it| VoteFolders { chair, series: Digest::of(it) });
        let manifest = |of: &VoteFolders<'_>| format!(r#"{{"series": {{"id": "{}"}}}}"#, of.series);
        for number in [1, 2] {
            let record = old.make(number, manifest(&old).as_bytes()).unwrap().within(RECORD);
            fs::create_dir(record.dir()).unwrap();
            fs::write(record.path(MANIFEST), manifest(&old)).unwrap();
        }
        // As release 0.4.0 left it.
        fs::write(chair.path("votes/1/manifest.json"), manifest(&new)).unwrap();
        assert!(old.kept(1).is_some() && new.kept(1).is_none());

        assert!(!new.make(1, manifest(&new).as_bytes()).unwrap().has(RECORD).unwrap());
        assert!(new.kept(1).is_some() && !chair.has("votes/2").unwrap());
        for number in [1, 2] {
            let moved = chair.within(format!("votes-{:.12}/{number}", old.series));
            assert!(moved.has(RECORD).unwrap());
            assert_eq!(moved.read(MANIFEST).unwrap(), manifest(&old).as_bytes());
        }
    }
}
