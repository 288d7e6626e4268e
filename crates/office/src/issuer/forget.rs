//! Destroying the secrets that are no longer needed.
//!
//! Whoever has the letters can vote, so they go as soon as they are sent. The key for pseudonyms goes after the
//! register's last vote: a record is public for ever and shows which slots were used, so the key would show for ever who
//! abstained. The codes outlast it, but no desk does.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use parmix_api::Voting;
use parmix_client::{Client, Options, RegisterClient, Slot};
use parmix_crypto::MemberId;
use parmix_protocol::{Round, result::RoundResult};
use parmix_server::unix_ms;
use serde::Serialize;

use super::{
    amendments,
    desk::is_of_version_3,
    letters, map,
    roll::{self, HANDOVER_FILE, LETTERS_SECRET},
};
use crate::{Folder, Refusal, blocking::block_on, files};

const PATIENCE: Duration = Duration::from_secs(10);

/// What can be destroyed now. The folder is locked until this is dropped, and dropping it destroys nothing.
#[derive(Serialize)]
pub struct Forgetting {
    /// The letters and their secret, named from the folder. They can go once all are sent.
    pub letters: Vec<PathBuf>,
    /// The help desk's files. It lists none until the last vote is over.
    pub desk: Vec<PathBuf>,
    pub is_over: bool,
    /// Until then the codes could serve further votes, which need the desk.
    pub term_ends_ms: u64,
    #[serde(skip)]
    folder: Folder,
    #[serde(skip)]
    _locks: (File, Option<File>),
}

/// `files` are further ones to destroy. With `everything`, the last vote is taken to be over.
pub fn prepare(folder: &Folder, files: &[PathBuf], everything: bool) -> Result<Forgetting> {
    let _locks = (folder.lock()?, letters::lock(folder)?);
    let is_over = everything || block_on(are_all_votes_over(folder))?;
    ensure!(is_over || roll::has_given_letters(folder)?, Refusal::NothingToForget);
    let mut letters = files.to_vec();
    for path in &letters {
        ensure!(folder.path(path).is_file(), "there is no file {}", path.display());
    }
    letters.extend([LETTERS_SECRET, HANDOVER_FILE].map(PathBuf::from));
    letters.extend(letters_and_drafts(folder)?);
    // A file that cannot be looked at stays on the list, and destroying it gives the error.
    let is_there = |path: &PathBuf| folder.has(path).unwrap_or(true);
    letters.retain(is_there);
    // The key goes first, since the rest leads to nobody without it.
    let desk = [
        map::KEY_FILE,
        map::PEOPLE_FILE,
        map::FILE,
        roll::LETTERS_NOTE,
        files::NOT_MAILED,
        amendments::FILE,
        files::REQUESTS,
        files::TO_POST,
    ]
    .map(PathBuf::from);
    let desk = Vec::from_iter(desk.into_iter().filter(|path| is_over && is_there(path)));
    let term_ends_ms = folder.register().map_or(0, |register| register.file().ends_ms);
    Ok(Forgetting { letters, desk, is_over, term_ends_ms, folder: folder.clone(), _locks })
}

impl Forgetting {
    /// Overwrites and removes the letters, and perhaps the desk's files. Returns what it has destroyed.
    pub fn destroy(mut self, with_desk: bool) -> Result<Vec<PathBuf>> {
        if with_desk {
            self.letters.append(&mut self.desk);
        }
        for name in &self.letters {
            destroy(&self.folder, &self.folder.path(name))?;
        }
        Ok(self.letters)
    }
}

/// Whether this folder's round is over, and its register has no other round or series that needs a help desk.
async fn are_all_votes_over(folder: &Folder) -> Result<bool> {
    let has_round = folder.has(files::MANIFEST)?;
    if has_round && !is_over(folder, folder.round()?).await? {
        return Ok(false);
    }
    if is_of_version_3(folder)? {
        return Ok(true);
    }
    let register = Arc::new(folder.latest_register()?);
    if unix_ms() >= register.file().ends_ms {
        return Ok(true);
    }
    let client = RegisterClient::new(
        register,
        vec![],
        Options { patience: PATIENCE, ..Options::default() },
    )?;
    // After a single vote the nodes may be gone. Only they can say that a series has ended.
    Ok(client.has_votes_to_come().await.map_or(has_round, |has_votes| !has_votes))
}

async fn is_over(folder: &Folder, round: Round) -> Result<bool> {
    // An embargo lasts until a meeting, where those who want to vote must be looked up.
    if unix_ms() < round.manifest().times.reveal_ms && !folder.path(files::RESULT).exists() {
        return Ok(false);
    }
    if unix_ms() >= round.manifest().times.latest_cutoff_ms {
        return Ok(true);
    }
    // The nodes may be gone by now.
    if has_result(folder, &round) {
        return Ok(true);
    }
    let options = Options { patience: PATIENCE, ..Options::default() };
    // No round has this slot, so the answer says whether voting is open.
    let found = Client::new(Arc::new(round), vec![], options)?.look_up(MemberId(u32::MAX)).await;
    Ok(matches!(found, Ok(Slot::Unused { voting: Voting::Closed, .. })))
}

/// Whether `finish` has written here how the round ended. It does so only from a verified record.
fn has_result(folder: &Folder, round: &Round) -> bool {
    let result = fs::read(folder.path(files::RESULT).join("result.json")).unwrap_or_default();
    serde_json::from_slice(&result).is_ok_and(|result: RoundResult| result.round == round.id())
}

/// The folders from `parmix invite` and from `parmix issuer` with `--out`, and any secret that was never finished.
fn letters_and_drafts(folder: &Folder) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder.dir())? {
        let name = PathBuf::from(entry?.file_name());
        let path = folder.path(&name);
        let is_secret = if path.is_dir() {
            letters::is_folder_of_letters(&path)
        } else {
            letters::is_unfinished(&path)
        };
        if is_secret {
            found.push(name);
        }
    }
    found.sort();
    Ok(found)
}

fn destroy(folder: &Folder, path: &Path) -> Result<()> {
    if !path.is_dir() {
        return files::destroy(path);
    }
    if path == folder.path(files::REQUESTS) {
        for request in fs::read_dir(path)? {
            files::destroy(&request?.path())?;
        }
    }
    letters::destroy(path)?;
    if fs::remove_dir(path).is_err() {
        folder.say(format!(
            "Warning: {} holds other files too. Look at them yourself.",
            path.display()
        ));
    }
    Ok(())
}
