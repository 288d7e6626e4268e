//! What a node has seen and backed on a register's board, kept so that it can judge a successor with no board running.
//!
//! The file `known` is a log of checksummed records. A vote waits for its record to be synced. The others are written as
//! blocks become final, and are written again after a crash, when the board replays those blocks.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_board::Stored;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    GiveUp, SignedChange,
    register::{Knowledge, RegisterId, RegisterState, parse_changes},
};
use parmix_system::{durable::sync_parent, unix_ms};

use super::{
    RegisterFolder, RoundFolder, RoundState,
    error::{At, FolderError},
    files::{read_if_there, write_json},
    item::{CHANGES, KEY_RETIRED, RECORDED},
};

const KNOWN: &str = "known";
const GIVEN_UP: &str = "given-up";

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    /// The node is about to vote for a block at this height.
    Backed { height: u64, changes: Vec<SignedChange> },
    /// The board is final up to this height, with these further changes.
    Final {
        height: u64,
        changes: Vec<SignedChange>,
        unfinished: Vec<RoundId>,
        handed_over: Option<RegisterId>,
    },
}

/// What the records add up to, but for the final changes themselves.
#[derive(Default)]
struct Summary {
    /// `None` before the first [`Record::Final`].
    height: Option<u64>,
    changes: usize,
    backed: BTreeMap<u64, Vec<SignedChange>>,
    unfinished: Vec<RoundId>,
    handed_over: Option<RegisterId>,
}

impl Summary {
    /// Returns the record's final changes.
    fn apply(&mut self, record: Record) -> Vec<SignedChange> {
        match record {
            Record::Backed { height, changes } => {
                self.backed.entry(height).or_default().extend(changes);
                Vec::new()
            }
            Record::Final { height, changes, unfinished, handed_over } => {
                self.backed.retain(|&at, _| at > height);
                self.changes += changes.len();
                (self.height, self.unfinished) = (Some(height), unfinished);
                self.handed_over = handed_over;
                changes
            }
        }
    }

    /// Reads up to the first record that is cut short or damaged. Returns how many bytes come before that.
    fn read(log: &[u8], mut take: impl FnMut(Vec<SignedChange>)) -> (Self, usize) {
        let (mut summary, mut rest, mut sound) = (Self::default(), log, 0);
        while let Ok((checksum, bytes)) = <(Digest, Vec<u8>)>::deserialize(&mut rest)
            && Digest::of(&bytes) == checksum
            && let Ok(record) = borsh::from_slice(&bytes)
        {
            take(summary.apply(record));
            sound = log.len() - rest.len();
        }
        (summary, sound)
    }
}

/// The log of a running board. After an error it must be opened again.
pub(crate) struct KnownLog {
    file: File,
    path: PathBuf,
    summary: Summary,
}

impl KnownLog {
    /// Notes durably that the node votes for these changes at `height`, with all that it knew before.
    pub(crate) fn back(
        &mut self,
        height: u64,
        changes: Vec<SignedChange>,
    ) -> Result<(), FolderError> {
        let noted = self.summary.backed.get(&height);
        let is_new = |change: &SignedChange| noted.is_none_or(|noted| !noted.contains(change));
        let changes: Vec<_> = changes.into_iter().filter(is_new).collect();
        if !changes.is_empty() {
            self.push(Record::Backed { height, changes })?;
        }
        self.file.sync_data().at(&self.path)
    }

    /// Notes how the register stands after the final block at `height`, unless the log has that already.
    pub(crate) fn settle(
        &mut self,
        height: u64,
        state: &RegisterState,
        unfinished: Vec<RoundId>,
    ) -> Result<(), FolderError> {
        let (summary, handed_over) = (&self.summary, state.successor());
        let is_news = state.changes().len() > summary.changes
            || (&unfinished, handed_over) != (&summary.unfinished, summary.handed_over)
            || summary.backed.keys().any(|&at| at <= height)
            || summary.height.is_none_or(|noted| noted == 0);
        if !is_news || summary.height >= Some(height) {
            return Ok(());
        }
        let entries = state.changes_after(summary.changes);
        let changes = entries.filter_map(|entry| SignedChange::parse(entry).ok()).collect();
        self.push(Record::Final { height, changes, unfinished, handed_over })
    }

    fn push(&mut self, record: Record) -> Result<(), FolderError> {
        let mut append = || -> io::Result<()> {
            let bytes = borsh::to_vec(&record)?;
            self.file.write_all(&borsh::to_vec(&(Digest::of(&bytes), bytes))?)
        };
        append().at(&self.path)?;
        self.summary.apply(record);
        Ok(())
    }
}

impl RegisterFolder {
    pub(crate) fn open_known(&self) -> Result<KnownLog, FolderError> {
        let path = self.path().join(KNOWN);
        let (summary, sound) = Summary::read(&read_if_there(&path)?.unwrap_or_default(), drop);
        let file = File::options().append(true).create(true).open(&path).at(&path)?;
        file.set_len(sound as u64).and_then(|()| sync_parent(&path)).at(&path)?;
        Ok(KnownLog { file, path, summary })
    }

    /// About how long its [`knowledge`](Self::knowledge) is.
    pub(crate) fn known_bytes(&self) -> u64 {
        let length = |name| self.path().join(name).metadata().map_or(0, |file| file.len());
        length(KNOWN).max(length(CHANGES))
    }

    /// What this node knows of the register. Rounds that are given up do not count as unfinished.
    pub fn knowledge(&self) -> Result<Knowledge, FolderError> {
        let log = read_if_there(&self.path().join(KNOWN))?.unwrap_or_default();
        let mut changes = Vec::new();
        let (summary, _) = Summary::read(&log, |more| changes.extend(more));
        if summary.height.is_none() {
            // A board that has run under an earlier release writes the log when it next starts.
            if self.state() == RoundState::Approved && Stored::exists(&self.data_dir()) {
                return Err(FolderError::Unread(self.digest()));
            }
            changes = parse_changes(&self.change_list()?).unwrap_or_default();
        }
        let mut unfinished = Vec::new();
        for id in summary.unfinished {
            if !self.node.round(id).needs_no_board()? {
                unfinished.push(id);
            }
        }
        Ok(Knowledge {
            has_run: summary.height > Some(0),
            handed_over: summary.handed_over,
            changes,
            backed: summary.backed.into_values().flatten().collect(),
            unfinished,
        })
    }
}

impl RoundFolder {
    /// Notes that a majority of the servers has given the round up. `oldest` is the first of their notices to lapse.
    pub(crate) fn note_given_up(&self, oldest: &GiveUp) -> Result<(), FolderError> {
        if self.given_up()?.as_ref() == Some(oldest) {
            return Ok(());
        }
        write_json(&self.path().join(GIVEN_UP), oldest)
    }

    fn given_up(&self) -> Result<Option<GiveUp>, FolderError> {
        let bytes = read_if_there(&self.path().join(GIVEN_UP))?;
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }

    /// Whether it is given up, or the node has learnt of its end by another way than its board.
    fn needs_no_board(&self) -> Result<bool, FolderError> {
        Ok(self.given_up()?.is_some_and(|notice| notice.is_fresh(unix_ms()))
            || self.try_has(KEY_RETIRED)?
            || self.try_has(RECORDED)?)
    }
}
