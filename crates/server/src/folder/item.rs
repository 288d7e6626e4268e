//! What the folders of registers, rounds and series share: the organiser's proposal, its file, and the marks of its state.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use parmix_api::RoundState;
use parmix_core::disk::Note;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    federation::{Document, Kind, SignedTerms},
    register::RegisterId,
};
use parmix_system::durable::{remove_durably, sync_parent};

use super::{
    Folder,
    error::{At, FolderError},
    files::{destroy_seed, list, list_secrets, read_if_there, unless_missing, write},
};
use crate::{disk::note_path, life::takes_part};

pub(super) const PROPOSAL: &str = "proposal.json";
pub(super) const APPROVED: &str = "approved";
pub(super) const RETIRED: &str = "retired";
pub(super) const REMOVED: &str = "removed";
pub(super) const KEY_RETIRED: &str = "key-retired";
pub(super) const STALE: &str = "stale";
pub(super) const RECORDED: &str = "recorded";
pub(super) const BEGUN: &str = "begun";
pub(super) const WITHDRAWN: &str = "withdrawn";
pub(super) const SEALED: &str = "sealed";
pub(super) const KNOWN: &str = "known";
pub(super) const PAST_REGISTER: &str = "past-register.json";
pub(super) const ROLL: &str = "roll.bin";
pub(super) const CHANGES: &str = "changes.bin";
pub(super) const JOURNAL: &str = "journal";
/// Registers come first, since the others need theirs.
const KINDS: [Kind; 3] = [Kind::Register, Kind::Round, Kind::Series];

/// Where a node keeps a register, a round or a series.
///
/// | path | what | if lost |
/// |---|---|---|
/// | `proposal.json`, and `register.json`, `manifest.json` or `series.json` | what the organiser proposed | fetched again |
/// | `approved`, `retired`, `removed` | files whose names mark those steps | take the step again |
/// | `stale` | marks that the node itself removed it, as a proposal that was over | it counts as declined |
#[derive(Clone, Debug)]
pub struct ItemFolder {
    pub(super) node: Folder,
    kind: Kind,
    digest: Digest,
    dir: PathBuf,
}

impl Folder {
    /// Names a folder, without touching it.
    pub fn item(&self, kind: Kind, digest: Digest) -> ItemFolder {
        let dir = self.dir_of(kind).join(digest.to_string());
        ItemFolder { node: self.clone(), kind, digest, dir }
    }

    /// The folder with this id, of whatever kind.
    pub fn find_item(&self, id: Digest) -> Option<ItemFolder> {
        KINDS.into_iter().map(|kind| self.item(kind, id)).find(|item| item.dir.is_dir())
    }

    /// Every register, round and series that the node knows of, in that order.
    pub fn items(&self) -> Result<Vec<ItemFolder>, FolderError> {
        let mut items = Vec::new();
        for kind in KINDS {
            items.extend(self.ids_of(kind)?.into_iter().map(|id| self.item(kind, id)));
        }
        Ok(items)
    }

    pub(super) fn ids_of(&self, kind: Kind) -> Result<Vec<Digest>, FolderError> {
        let id = |path: &PathBuf| path.file_name()?.to_str()?.parse().ok();
        let mut paths = list(&self.dir_of(kind))?;
        // Only what is known to be a plain file is passed over, so a folder that cannot be read still counts.
        paths.retain(|path| !path.is_file());
        let mut ids = Vec::from_iter(paths.iter().filter_map(id));
        ids.sort();
        Ok(ids)
    }

    pub(super) fn dir_of(&self, kind: Kind) -> PathBuf {
        self.0.join(match kind {
            Kind::Register => "registers",
            Kind::Round => "rounds",
            Kind::Series => "series",
        })
    }
}

impl ItemFolder {
    /// What it holds.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// The id of what it holds.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.dir
    }

    /// The folder for the journal: what the node has signed. It is small, and no other node can supply it
    /// again.
    pub fn journal_dir(&self) -> PathBuf {
        self.dir.join(JOURNAL)
    }

    /// Bulk data, which other nodes can supply again.
    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// The files that follow its proposal, in their order.
    pub fn proposed_files(&self) -> Vec<PathBuf> {
        let roll = (self.kind == Kind::Register).then(|| self.dir.join(ROLL));
        [self.document_file()].into_iter().chain(roll).collect()
    }

    /// Its file, any roll, and a successor's list of changes, which is stored before its roll. Some may not be there.
    pub(crate) fn files_to_send(&self) -> Vec<PathBuf> {
        vec![self.document_file(), self.dir.join(ROLL), self.dir.join(CHANGES)]
    }

    /// How far it has come on this node.
    pub fn state(&self) -> RoundState {
        if self.has(REMOVED) {
            RoundState::Removed
        } else if !self.has_files() {
            RoundState::Fetching
        } else if self.has(RETIRED) {
            RoundState::Retired
        } else if self.takes_part() {
            RoundState::Approved
        } else {
            RoundState::Proposed
        }
    }

    pub(super) fn has_files(&self) -> bool {
        let list = self.dir.join(CHANGES);
        let lacks_list = || list.with_extension("damaged").exists() && !list.exists();
        self.proposed_files().iter().all(|path| path.exists())
            && !(self.kind == Kind::Register && lacks_list())
    }

    /// Whether it is approved, or is a register whose board has run. It may be removed all the same.
    pub fn takes_part(&self) -> bool {
        takes_part(self.is_approved(), self.kind == Kind::Register && self.has(BEGUN))
    }

    /// Whether the operator has ever approved it.
    pub fn is_approved(&self) -> bool {
        self.has(APPROVED)
    }

    /// As [`is_approved`](Self::is_approved), for a decision to delete. A read error is passed on, and whatever has
    /// run here counts as approved even without the mark.
    pub fn was_approved(&self) -> Result<bool, FolderError> {
        Ok(self.try_has(APPROVED)? || self.try_has(BEGUN)? || self.try_has("data/board")?)
    }

    /// Whether it is retired or removed.
    pub fn is_retired(&self) -> bool {
        self.has(RETIRED) || self.has(REMOVED)
    }

    /// Whether it is certain that no secret of it is here.
    pub fn is_secret_gone(&self) -> bool {
        list_secrets(&self.secrets_dir()).is_ok_and(|files| files.is_empty())
    }

    /// The organiser's proposal, unless it is missing or damaged. A running node then fetches it again.
    pub fn proposal(&self) -> Option<SignedTerms> {
        self.read_proposal().ok().flatten()
    }

    pub(super) fn read_proposal(&self) -> Result<Option<SignedTerms>, FolderError> {
        let bytes = read_if_there(&self.dir.join(PROPOSAL))?;
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }

    /// The register on which the organiser has proposed it.
    pub(super) fn proposed_on(&self) -> Result<Option<RegisterId>, FolderError> {
        Ok(self.read_proposal()?.and_then(|it| Some(it.terms.on?.register)))
    }

    /// The checked file.
    pub fn document(&self) -> Result<Document, FolderError> {
        let path = self.document_file();
        self.parse(&fs::read(&path).at(&path)?).ok_or(FolderError::Corrupt(path))
    }

    /// The checked file, unless it is missing or damaged.
    pub(super) fn document_if_sound(&self) -> Result<Option<Document>, FolderError> {
        Ok(read_if_there(&self.document_file())?.and_then(|bytes| self.parse(&bytes)))
    }

    fn parse(&self, bytes: &[u8]) -> Option<Document> {
        Document::parse(self.kind, bytes).ok().filter(|document| document.id() == self.digest)
    }

    /// Whether the node has evidence of a fork. No board's word is then the only one, so the operator decides about the secret.
    pub(crate) fn knows_of_fork(&self) -> bool {
        note_path(&self.journal_dir(), Note::Fork).exists()
    }

    /// The node's own copy of the backup goes too, in case its key outlives the round.
    pub(super) fn destroy_secrets(&self) -> Result<bool, FolderError> {
        // A restored node drops proposals that it never approved. Their backups are from its lost disk, and may be
        // about to be restored.
        let is_own_backup = self.try_has(APPROVED)? || self.try_has(RETIRED)?;
        // A `restore` that was killed leaves a draft of the secret beside it.
        let mut destroyed = false;
        for path in list_secrets(&self.secrets_dir())? {
            destroyed |= destroy_seed(&path)?;
        }
        if is_own_backup || destroyed {
            destroy_seed(&self.node.backup_file(Some(RoundId(self.digest))))?;
        }
        // A round takes its key with its proposal, which a node that was away may never get. Only a board's approval
        // shows that the key was this round's to take.
        if self.try_has(BEGUN)?
            && !self.try_has(APPROVED)?
            && let Some(Document::Round(round)) = self.document_if_sound()?
        {
            self.node.destroy_keys_of(&round)?;
        }
        Ok(destroyed)
    }

    pub(super) fn mark(&self, step: &str) -> Result<(), FolderError> {
        let path = self.dir.join(step);
        if self.try_has(step)? {
            return sync_parent(&path).at(&path);
        }
        match write(&path, b"") {
            // Removing a round is how to make room. A full disk may refuse a new file, and take a second name for
            // an old one. Only a mark's name counts.
            Err(FolderError::Io(_, error)) if error.kind() == io::ErrorKind::StorageFull => {
                let linked = fs::hard_link(self.dir.join(PROPOSAL), &path)
                    .or_else(|_| fs::hard_link(self.dir.join(BEGUN), &path));
                linked.map_err(|_| error).and_then(|()| sync_parent(&path)).at(&path)
            }
            written => written,
        }
    }

    pub(super) fn unmark(&self, steps: &[&str]) -> Result<(), FolderError> {
        for path in steps.iter().map(|step| self.dir.join(step)) {
            unless_missing(remove_durably(&path)).at(&path)?;
        }
        Ok(())
    }

    /// Makes the folder, its marks and its secret last. A step that failed at its last sync leaves them
    /// readable, and not yet safe from a power cut.
    pub fn sync(&self) -> Result<(), FolderError> {
        let secret = self.secret_file();
        unless_missing(sync_parent(&secret)).at(&secret)?;
        for path in [self.dir.join(APPROVED), self.dir.clone(), self.node.dir_of(self.kind)] {
            sync_parent(&path).at(&path)?;
        }
        Ok(())
    }

    pub(super) fn document_file(&self) -> PathBuf {
        self.dir.join(self.kind.file_name())
    }

    pub(super) fn secrets_dir(&self) -> PathBuf {
        self.dir.join("secrets")
    }

    pub(super) fn secret_file(&self) -> PathBuf {
        self.secrets_dir().join("round.secret")
    }

    pub(super) fn has(&self, step: &str) -> bool {
        self.dir.join(step).exists()
    }

    /// As `has`, which takes a read error for an absence.
    pub(super) fn try_has(&self, name: &str) -> Result<bool, FolderError> {
        let path = self.dir.join(name);
        path.try_exists().at(&path)
    }
}
