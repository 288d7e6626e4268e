//! What a node has seen and backed on a register's board, kept so that it can judge a successor with no board running.
//!
//! The file `known` is a log of checksummed records. A vote waits for its record to be synced. The others are written as
//! blocks become final, and are written again after a crash, when the board replays those blocks.
//!
//! Only a record that the file's end cuts short, or a sector of zeros, can be a torn write. After other damage the node judges no
//! successor until its board has run again.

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
use parmix_system::{
    durable::{remove_durably, sync_parent},
    unix_ms,
};

use super::{
    Folder, RegisterFolder, RoundFolder, RoundState,
    error::{At, FolderError},
    files::{read_if_there, unless_missing, write, write_json},
    item::{CHANGES, KEY_RETIRED, KNOWN, PAST_REGISTER, RECORDED, SEALED},
};

const GIVEN_UP: &str = "given-up";
/// A power cut leaves zeros in whole sectors.
const SECTOR_LEN: usize = 512;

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

    /// Reads up to the first record that is cut short or damaged. Returns the bytes from there on.
    fn read(mut log: &[u8], mut take: impl FnMut(Vec<SignedChange>)) -> (Self, &[u8]) {
        let mut summary = Self::default();
        while let Some((record, rest)) = Record::parse(log) {
            take(summary.apply(record));
            log = rest;
        }
        (summary, log)
    }
}

impl Record {
    /// The checksum and the content with which `log` begins, and what follows, unless that is cut short.
    fn frame(log: &[u8]) -> Option<(Digest, &[u8], &[u8])> {
        let (checksum, rest) = log.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (content, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        Some((Digest(*checksum), content, rest))
    }

    fn parse(log: &[u8]) -> Option<(Self, &[u8])> {
        let (checksum, content, rest) = Self::frame(log)?;
        // Decoding comes first, since it soon fails on bytes that are no record.
        let record = borsh::from_slice(content).ok()?;
        (Digest::of(content) == checksum).then_some((record, rest))
    }

    /// The intact records anywhere in `log`.
    fn salvage(mut log: &[u8]) -> Vec<Self> {
        let mut records = Vec::new();
        while let Some((_, after_first_byte)) = log.split_first() {
            let found = Self::parse(log);
            log = found.as_ref().map_or(after_first_byte, |(_, rest)| rest);
            records.extend(found.map(|(record, _)| record));
        }
        records
    }

    fn to_bytes(&self) -> io::Result<Vec<u8>> {
        let content = borsh::to_vec(self)?;
        borsh::to_vec(&(Digest::of(&content), content))
    }
}

/// Whether the `rest` of a `log`, after its last sound record, is more than a torn write.
fn is_damage(log: &[u8], rest: &[u8]) -> bool {
    let later = Record::salvage(rest);
    let in_first_sector = rest.len().min(SECTOR_LEN - (log.len() - rest.len()) % SECTOR_LEN);
    let (first, others) = rest.split_at(in_first_sector);
    let mut sectors = [first].into_iter().chain(others.chunks(SECTOR_LEN));
    if sectors.any(|sector| sector.iter().all(|&byte| byte == 0)) {
        // A vote's record is synced with all before it, so a hole there is not from a power cut.
        return later.iter().any(|record| matches!(record, Record::Backed { .. }));
    }
    Record::frame(rest).is_some() || !later.is_empty()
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
        record.to_bytes().and_then(|bytes| self.file.write_all(&bytes)).at(&self.path)?;
        self.summary.apply(record);
        Ok(())
    }
}

impl RegisterFolder {
    pub(crate) fn open_known(&self) -> Result<KnownLog, FolderError> {
        let path = self.path().join(KNOWN);
        let mut log = read_if_there(&path)?.unwrap_or_default();
        if is_damage(&log, Summary::read(&log, drop).1) {
            log = self.begin_known_again(&log)?;
        }
        let (summary, torn) = Summary::read(&log, drop);
        let sound = log.len() - torn.len();
        let file = File::options().append(true).create(true).open(&path).at(&path)?;
        file.set_len(sound as u64).and_then(|()| sync_parent(&path)).at(&path)?;
        Ok(KnownLog { file, path, summary })
    }

    /// Sets a damaged log aside, and returns the new one. All changes in the old one count as backed, until the board has
    /// replayed their blocks.
    fn begin_known_again(&self, damaged: &[u8]) -> Result<Vec<u8>, FolderError> {
        let (path, mut log) = (self.path().join(KNOWN), Vec::new());
        tracing::warn!(
            "{} is damaged; it is set aside, and made again from the board",
            path.display()
        );
        write(&path.with_extension("damaged"), damaged)?;
        for record in Record::salvage(damaged) {
            let (Record::Backed { height, changes } | Record::Final { height, changes, .. }) =
                record;
            log.extend(Record::Backed { height, changes }.to_bytes().at(&path)?);
        }
        write(&path, &log).map(|()| log)
    }

    /// About how long its [`knowledge`](Self::knowledge) is.
    pub(crate) fn known_bytes(&self) -> u64 {
        let length = |name| self.path().join(name).metadata().map_or(0, |file| file.len());
        length(KNOWN).max(length(CHANGES))
    }

    /// What this node knows of the register. Rounds that are given up do not count as unfinished, and nor do those of
    /// a board that the operator has removed.
    pub fn knowledge(&self) -> Result<Knowledge, FolderError> {
        let log = read_if_there(&self.path().join(KNOWN))?.unwrap_or_default();
        let mut changes = Vec::new();
        let (summary, rest) = Summary::read(&log, |more| changes.extend(more));
        if is_damage(&log, rest) {
            return Err(FolderError::Unread(self.digest()));
        }
        if summary.height.is_none() {
            // A board that has run under an earlier release writes the log when it next starts.
            if self.state() == RoundState::Approved && Stored::exists(&self.data_dir()) {
                return Err(FolderError::Unread(self.digest()));
            }
            changes = parse_changes(&self.change_list()?).unwrap_or_default();
        }
        let is_gone = self.try_has(PAST_REGISTER)? && self.state() != RoundState::Approved;
        let mut unfinished = Vec::new();
        for id in summary.unfinished {
            if !is_gone && !self.node.round(id).needs_no_board()? {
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

impl Folder {
    /// Notices of giving up are held in memory, so a node that starts has none.
    pub(crate) fn forget_notices(&self) -> Result<(), FolderError> {
        self.rounds()?.iter().try_for_each(|round| round.follow_notices(|| None))
    }
}

impl RoundFolder {
    /// Keeps the folder's note that the round is given up in step with the notices that the node shows. `oldest` gives
    /// the first of a majority's notices to lapse, if it has so many.
    pub(crate) fn follow_notices(
        &self,
        oldest: impl Fn() -> Option<GiveUp>,
    ) -> Result<(), FolderError> {
        if self.given_up()? == oldest() {
            return Ok(());
        }
        let (path, _lock) = (self.path().join(GIVEN_UP), self.node.lock_lines()?);
        match oldest() {
            Some(oldest) => write_json(&path, &oldest),
            None => unless_missing(remove_durably(&path)).map(drop).at(&path),
        }
    }

    fn given_up(&self) -> Result<Option<GiveUp>, FolderError> {
        let bytes = read_if_there(&self.path().join(GIVEN_UP))?;
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }

    fn is_given_up(&self) -> Result<bool, FolderError> {
        Ok(self.given_up()?.is_some_and(|notice| notice.is_fresh(unix_ms())))
    }

    /// Whether the node has learnt of its end, perhaps by another way than its board.
    fn has_ended(&self) -> Result<bool, FolderError> {
        Ok(self.try_has(KEY_RETIRED)? || self.try_has(RECORDED)?)
    }

    fn needs_no_board(&self) -> Result<bool, FolderError> {
        Ok(self.is_given_up()? || self.has_ended()?)
    }

    /// Whether it has a result, or is sealed and a majority has not given it up.
    pub(super) fn is_held(&self) -> Result<bool, FolderError> {
        Ok(self.try_has(SEALED)? && (self.has_ended()? || !self.is_given_up()?))
    }
}
