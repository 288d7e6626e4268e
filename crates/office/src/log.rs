//! `acts.log`: what the help desk was asked and what it did, as one line of JSON for each step.
//!
//! A change is logged before it is sent, so a change on the board that no log has was made some other way. Nothing is
//! ever decided from the log. Whom an act was about is sealed under the key for pseudonyms, so the scrutineer can be
//! given the file, and destroying that key unlinks every copy of it.

use std::{
    fs::File,
    io::Write,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

use anyhow::{Context, Result, anyhow};
use base64::{Engine, engine::general_purpose::STANDARD};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use parmix_crypto::{Digest, RoundId};
use parmix_desk::PseudonymKey;
use parmix_protocol::{RequestId, Stub};
use parmix_system::unix_ms;
use serde::{Deserialize, Serialize};

use crate::{Folder, files};

pub const FILE: &str = "acts.log";
/// Sealed texts are padded to a multiple of this, so that a length tells little of an id.
const PADDED_TO: usize = 96;

#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[schema(as = LogEntry)]
pub struct Entry {
    pub at_ms: u64,
    #[serde(flatten)]
    pub authors: Authors,
    pub act: Act,
    pub step: Step,
    /// What the board knows the change by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change: Option<String>,
    /// The slot that a mark has taken.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub marked: Option<u32>,
    sealed: String,
}

/// Who answers for an act.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Authors {
    pub by: String,
    /// The second person, who confirmed or declined it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
#[schema(as = LoggedAct)]
pub enum Act {
    LookUp,
    Resend,
    Address,
    Reissue,
    Revoke,
    Add,
    Move,
    Paper,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
#[schema(as = LoggedStep)]
pub enum Step {
    /// It waits for a second person.
    Requested,
    Declined,
    /// From here on it may take effect.
    Begun,
    Done,
    /// It was found done already.
    Repeated,
    Refused,
    Uncertain,
}

/// The sealed part of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Subject {
    /// The member's id.
    pub id: String,
    /// Anything else that is personal, such as a new address.
    pub details: String,
}

/// One or more files' entries.
#[derive(Default)]
pub struct Log {
    pub entries: Vec<Entry>,
    /// A crash leaves at most one such line, and the act on it had not begun or has an earlier line.
    pub unreadable: usize,
    /// Whether it speaks for some desk. One that has done nothing has no file, and that is its log.
    pub is_given: bool,
}

impl Authors {
    pub fn alone(by: &str) -> Self {
        Self { by: by.to_owned(), second: None }
    }
}

impl Subject {
    pub fn member(id: &str) -> Self {
        Self { id: id.to_owned(), details: String::new() }
    }

    /// With some cells of their row, each after its heading.
    pub fn with_cells<'a>(id: &str, cells: impl Iterator<Item = (&'a str, &'a str)>) -> Self {
        let cells = Vec::from_iter(cells.map(|(heading, cell)| format!("{heading}: {cell}")));
        Self { id: id.to_owned(), details: cells.join("; ") }
    }
}

impl Entry {
    pub fn new(
        key: &PseudonymKey,
        authors: &Authors,
        act: Act,
        step: Step,
        subject: &Subject,
    ) -> Result<Self> {
        let (salt, mut text) = (*files::random_seed()?, serde_json::to_vec(subject)?);
        text.resize(text.len().next_multiple_of(PADDED_TO), b' ');
        let sealed = cipher(key, &salt)
            .encrypt(&Nonce::default(), &*text)
            .map_err(|_| anyhow!("an entry is too long"))?;
        let sealed = STANDARD.encode([&salt[..], &sealed].concat());
        Ok(Self {
            at_ms: unix_ms(),
            authors: authors.clone(),
            act,
            step,
            change: None,
            marked: None,
            sealed,
        })
    }

    /// A later step of the same act.
    pub fn then(&self, step: Step) -> Self {
        Self { at_ms: unix_ms(), step, ..self.clone() }
    }

    pub fn without_change(self) -> Self {
        Self { change: None, ..self }
    }

    pub fn subject(&self, key: &PseudonymKey) -> Option<Subject> {
        let bytes = STANDARD.decode(&self.sealed).ok()?;
        let (salt, sealed) = bytes.split_first_chunk()?;
        serde_json::from_slice(&cipher(key, salt).decrypt(&Nonce::default(), sealed).ok()?).ok()
    }
}

/// Each salt gives a key that seals one text.
fn cipher(key: &PseudonymKey, salt: &[u8; 32]) -> ChaCha20Poly1305 {
    ChaCha20Poly1305::new(&Digest::tagged("parmix v4 log entry", &[&key.0, salt]).0.into())
}

/// [`Entry::change`] for a change to the register.
pub fn name_of_request(request: RequestId) -> String {
    format!("{:032x}", u128::from_be_bytes(request))
}

/// [`Entry::change`] for a mark. It begins with the round's id.
pub fn name_of_mark(round: RoundId, stub: Stub) -> String {
    format!("{round}/{}/{}", stub.desk_name(), stub.number)
}

/// When this returns, the entries are on the disk.
pub fn append(folder: &Folder, entries: &[Entry]) -> Result<()> {
    let path = folder.path(FILE);
    let write = || -> Result<()> {
        let mut file =
            File::options().read(true).append(true).create(true).mode(0o600).open(&path)?;
        file.lock()?;
        let mut last = *b"\n";
        if let Some(at) = file.metadata()?.len().checked_sub(1) {
            file.read_exact_at(&mut last, at)?;
        }
        // A line that a crash cut short must not swallow the next.
        let mut lines = if last == *b"\n" { Vec::new() } else { vec![b'\n'] };
        for entry in entries {
            serde_json::to_writer(&mut lines, entry)?;
            lines.push(b'\n');
        }
        file.write_all(&lines)?;
        Ok(file.sync_all()?)
    };
    write().with_context(|| files::cannot_write(&path))?;
    files::sync_folder(folder.dir())
}

/// Logs how acts have ended. They stand whether or not that succeeds, so a failure is only a warning.
pub fn append_outcomes(folder: &Folder, entries: &[Entry]) {
    if let Err(error) = append(folder, entries) {
        folder.say(format!(
            "Warning: the log says that this began, and may not say how it ended: {error:#}."
        ));
    }
}

impl Log {
    /// Copies of a folder share their first lines, and each of those counts once.
    pub fn read(paths: impl IntoIterator<Item: AsRef<Path>>) -> Result<Self> {
        let (mut log, mut seen) = (Self::default(), std::collections::HashSet::new());
        for path in paths {
            let bytes = files::read(path.as_ref())?;
            log.is_given = true;
            for line in bytes
                .split(|&byte| byte == b'\n')
                .filter(|line| !line.is_empty() && seen.insert(Digest::of(line)))
            {
                match serde_json::from_slice(line) {
                    Ok(entry) => log.entries.push(entry),
                    Err(_) => log.unreadable += 1,
                }
            }
        }
        Ok(log)
    }

    /// The folder's own log, and the other desks' that were gathered beside it, under names such as `acts-hall.log`.
    pub fn of_folder(folder: &Folder) -> Result<Self> {
        let mut paths = Vec::new();
        for entry in std::fs::read_dir(folder.dir())? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name == FILE || (name.starts_with("acts-") && name.ends_with(".log")) {
                paths.push(folder.path(name));
            }
        }
        let mut log = Self::read(paths)?;
        log.is_given |= folder.has(files::ISSUER_SECRET)?;
        log.entries.sort_by_key(|entry| entry.at_ms);
        Ok(log)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: PseudonymKey = PseudonymKey([1; 32]);

    fn entry(id: &str) -> Entry {
        Entry::new(&KEY, &Authors::alone("ann"), Act::Resend, Step::Begun, &Subject::member(id))
            .unwrap()
    }

    #[test]
    fn a_line_that_is_cut_anywhere_costs_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::silent(dir.path());
        append(&folder, &[entry("first"), entry("torn")]).unwrap();
        let whole = folder.read(FILE).unwrap();
        for len in (whole.len() / 2 + 1..whole.len() - 1).step_by(17) {
            std::fs::write(folder.path(FILE), &whole[..len]).unwrap();
            append(&folder, &[entry("next")]).unwrap();
            let log = Log::of_folder(&folder).unwrap();
            let ids = Vec::from_iter(log.entries.iter().map(|it| it.subject(&KEY).unwrap().id));
            assert_eq!((ids.join(" "), log.unreadable), ("first next".into(), 1));
        }
    }

    #[test]
    fn writers_at_once_lose_no_line_and_none_names_its_member() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::silent(dir.path());
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    append(&folder, &[(); 100].map(|()| entry("ada@example.org"))).unwrap()
                });
            }
        });
        let log = Log::of_folder(&folder).unwrap();
        assert_eq!((log.entries.len(), log.unreadable), (800, 0));
        assert!(!String::from_utf8(folder.read(FILE).unwrap()).unwrap().contains("ada@"));
        assert_eq!(log.entries[0].subject(&PseudonymKey([2; 32])), None);
    }
}
