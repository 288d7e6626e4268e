//! One round's folder, `rounds/ID`, from its proposal to its retirement.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parmix_api::RoundState;
use parmix_core::disk::Note;
use parmix_crypto::{RoundId, RoundSecret, sign::SigningKey};
use parmix_protocol::{
    Consent, Roll, Round, Signed, chain::NodeId, federation::RoundProposal, manifest::Times,
    store::StoreError,
};
use parmix_store::{Alarm, DiskRoll};
use zeroize::Zeroizing;

use super::{
    Folder,
    error::{At, FolderError},
    files::{
        Lock, destroy_seed, list, read_if_there, read_seed, unless_missing, write, write_json,
    },
    settings::Settings,
};
use crate::{
    disk::note_path,
    durable::{create_dir_durably, move_durably, remove_durably, sync_parent},
};

pub(super) const PROPOSAL: &str = "proposal.json";
pub(super) const APPROVED: &str = "approved";
const RETIRED: &str = "retired";
pub(super) const REMOVED: &str = "removed";
const KEY_RETIRED: &str = "key-retired";
const CONSENT: &str = "consent-";
const LOST_JOURNAL: &str = "lost-journal";
/// Time enough to mix, copy and verify the largest round. It is only for a warning.
const OVERDUE_AFTER_MS: u64 = 24 * 3_600_000;

/// Where a node keeps one round.
///
/// | path | what | if lost |
/// |---|---|---|
/// | `secrets/round.secret` | the one-time key that the round took, and the source of all its secrets | restore a backup |
/// | `journal/` | votes and released shuffles | the node stays silent until it is safe to vote |
/// | `data/` | blocks and blobs | fetched again |
/// | `data/inputs/` | the inputs' indexes and ciphertexts | built anew at every start |
/// | `proposal.json`, `manifest.json`, `roll.bin` | what the organiser proposed | fetched again |
/// | `approved`, `retired`, `removed` | files whose names mark those steps | take the step again |
/// | `key-retired` | marks that the board has retired the round's key | a node that was away asks the others |
/// | `moderation.json` | which comments its page shows | it shows none |
/// | `consent-TIME.json` | its operator's consent to that later cutoff | run `parmix extend` again |
/// | `lost-journal` | marks that the node once started without its journal | `parmix extend` may count on a vote that it forgot |
#[derive(Clone, Debug)]
pub struct RoundFolder {
    pub(super) node: Folder,
    id: RoundId,
    dir: PathBuf,
}

/// A node's place in a round.
pub struct Joined {
    /// The round.
    pub round: Arc<Round>,
    /// Its number.
    pub me: NodeId,
    /// Its signing key.
    pub key_seed: Zeroizing<[u8; 32]>,
    /// None for a witness, and once it is retired or lost.
    pub round_secret: Option<RoundSecret>,
    /// Its local settings, with the peers numbered as in the round.
    pub settings: Settings,
}

/// All that a node needs to run a round.
pub struct Opened {
    /// Its place in the round.
    pub joined: Joined,
    /// The round's roll.
    pub roll: Arc<Roll>,
    /// Goes off if the roll's file fails while the round runs.
    pub alarm: Alarm,
    /// Keep this for as long as the round runs.
    pub lock: Lock,
}

impl Folder {
    /// Names a round's folder, without touching it.
    pub fn round(&self, id: RoundId) -> RoundFolder {
        RoundFolder { node: self.clone(), id, dir: self.rounds_dir().join(id.to_string()) }
    }

    /// Every round that the node knows of, by id.
    pub fn rounds(&self) -> Result<Vec<RoundFolder>, FolderError> {
        let id = |path: &PathBuf| path.file_name()?.to_str()?.parse().ok();
        let mut ids = Vec::from_iter(list(&self.rounds_dir())?.iter().filter_map(id));
        ids.sort();
        Ok(ids.into_iter().map(|id| self.round(id)).collect())
    }

    /// The rounds whose secrets are overdue, and which have no status to say so: above all, those never approved here.
    pub(crate) fn idle_overdue_secrets(&self, now_ms: u64) -> Result<Vec<RoundId>, FolderError> {
        let is_overdue = |round: &&RoundFolder| {
            round.state() != RoundState::Approved
                && round.has_secret()
                && round.is_idle_secret_overdue(now_ms)
        };
        Ok(self.rounds()?.iter().filter(is_overdue).map(RoundFolder::id).collect())
    }
}

impl RoundFolder {
    /// The round's id.
    pub fn id(&self) -> RoundId {
        self.id
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.dir
    }

    /// The folder for the journal: what the node has signed. It is small, and no other node can supply it
    /// again.
    pub fn journal_dir(&self) -> PathBuf {
        self.dir.join("journal")
    }

    /// Bulk data, which other nodes can supply again.
    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// `manifest.json`.
    pub fn manifest_file(&self) -> PathBuf {
        self.dir.join("manifest.json")
    }

    /// The indexes and the ciphertexts of the inputs, which each run builds anew from the board.
    pub fn inputs_dir(&self) -> PathBuf {
        self.data_dir().join("inputs")
    }

    /// `roll.bin`.
    pub fn roll_file(&self) -> PathBuf {
        self.dir.join("roll.bin")
    }

    /// How far the round has come.
    pub fn state(&self) -> RoundState {
        if self.has(REMOVED) {
            RoundState::Removed
        } else if !(self.manifest_file().exists() && self.roll_file().exists()) {
            RoundState::Fetching
        } else if !self.is_approved() {
            RoundState::Proposed
        } else if self.is_retired() {
            RoundState::Retired
        } else {
            RoundState::Approved
        }
    }

    /// Whether the operator has ever approved it.
    pub fn is_approved(&self) -> bool {
        self.has(APPROVED)
    }

    /// As [`is_approved`](Self::is_approved), for a decision to delete. A read error is passed on, and a round that
    /// has run counts as approved even if its mark is lost.
    pub fn was_approved(&self) -> Result<bool, FolderError> {
        Ok(self.try_has(APPROVED)? || self.try_has("data/board")?)
    }

    /// Whether it is retired or removed.
    pub fn is_retired(&self) -> bool {
        self.has(RETIRED) || self.has(REMOVED)
    }

    /// Whether the round secret is here.
    pub fn has_secret(&self) -> bool {
        self.secret_file().exists()
    }

    /// Whether it is certain that no copy of the round secret is here.
    pub fn is_secret_gone(&self) -> bool {
        list(&self.secrets_dir()).is_ok_and(|files| files.is_empty())
    }

    /// Whether the node has its record of its own votes. After a restore it has none.
    pub fn has_journal(&self) -> Result<bool, FolderError> {
        let journal = self.journal_dir();
        parmix_board::has_journal(&journal).map_err(io::Error::other).at(&journal)
    }

    /// The organiser's proposal, unless it is missing or damaged. A running node then fetches it again.
    pub fn proposal(&self) -> Option<RoundProposal> {
        self.read_proposal().ok().flatten()
    }

    pub(super) fn read_proposal(&self) -> Result<Option<RoundProposal>, FolderError> {
        let bytes = read_if_there(&self.dir.join(PROPOSAL))?;
        Ok(bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()))
    }

    /// The checked manifest.
    pub fn manifest(&self) -> Result<Round, FolderError> {
        let path = self.manifest_file();
        let round = Round::parse(&fs::read(&path).at(&path)?).ok();
        round.filter(|round| round.id() == self.id).ok_or(FolderError::Corrupt(path))
    }

    /// Reads the keys and the round, whether or not the node is running.
    pub fn read(&self) -> Result<Joined, FolderError> {
        let (key_seed, round) = (self.node.key_seed()?, Arc::new(self.manifest()?));
        let key = SigningKey::from_seed(&key_seed).public();
        let listed = round.nodes().zip(round.manifest().nodes()).find(|(_, node)| node.key == key);
        let (me, node) = listed.ok_or(FolderError::NotListed)?;
        // A crash during retirement may have left the secret, or zeros in its place.
        let seed = if self.is_retired() { None } else { read_seed(&self.secret_file())? };
        let round_secret = seed.map(|seed| RoundSecret::from_bytes(*seed));
        if round_secret.as_ref().is_some_and(|secret| node.box_key != Some(secret.box_key())) {
            return Err(FolderError::Damaged(self.secret_file()));
        }
        let mut settings = self.node.settings()?;
        if !settings.peers.is_empty() {
            settings.renumber_peers(&self.node.membership()?.federation, &round);
        }
        Ok(Joined { round, me, key_seed, round_secret, settings })
    }

    /// The round, this node's number in it, and its signing key. A statement needs no more, so damage to the round
    /// secret or the settings does not keep an operator from making one.
    pub fn signer(&self) -> Result<(Arc<Round>, NodeId, SigningKey), FolderError> {
        let (key, round) = (SigningKey::from_seed(&*self.node.key_seed()?), self.manifest()?);
        let listed =
            round.nodes().zip(round.manifest().nodes()).find(|(_, node)| node.key == key.public());
        let (me, _) = listed.ok_or(FolderError::NotListed)?;
        Ok((Arc::new(round), me, key))
    }

    /// Whether this node has ever been without its journal, and so may have forgotten a vote for the seal. It must be
    /// asked before the board starts, which gives the node a journal again.
    pub fn note_lost_journal(&self) -> Result<bool, FolderError> {
        let mark = self.dir.join(LOST_JOURNAL);
        if !self.has_journal()? {
            write(&mark, b"")?;
        }
        mark.try_exists().at(&mark)
    }

    /// Takes an approved round for one run alone, and checks all of it.
    pub fn open(&self) -> Result<Opened, FolderError> {
        let lock = Lock::try_on(&self.dir)?;
        if !matches!(self.state(), RoundState::Approved | RoundState::Retired) {
            return Err(FolderError::NotApproved(self.id));
        }
        let (joined, path) = (self.read()?, self.roll_file());
        let alarm = Alarm::default();
        let Ok(roll) = Roll::new(&joined.round, DiskRoll::open(&path, alarm.clone())?) else {
            // Without a roll the round is `Fetching` again, and peers supply one.
            move_durably(&path, &path.with_extension("damaged")).at(&path)?;
            return Err(StoreError::Damaged { file: path.display().to_string() }.into());
        };
        for dir in [self.journal_dir(), self.data_dir()] {
            create_dir_durably(&dir).at(&dir)?;
        }
        Ok(Opened { joined, roll: Arc::new(roll), alarm, lock })
    }

    /// Keeps the operator's consent to an extension, so that a node which is down finds it when it starts.
    pub fn keep_consent(&self, consent: &Signed<Consent>) -> Result<(), FolderError> {
        write_json(&self.dir.join(format!("{CONSENT}{}.json", consent.body.cutoff_ms)), consent)
    }

    /// Every such consent that is whole. None can be taken back, so a later one does not replace an earlier.
    pub fn kept_consents(&self) -> Result<Vec<Signed<Consent>>, FolderError> {
        let mut consents = Vec::new();
        for path in list(&self.dir)? {
            if path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(CONSENT))
                && let Some(bytes) = read_if_there(&path)?
            {
                consents.extend(serde_json::from_slice::<Signed<Consent>>(&bytes).ok());
            }
        }
        Ok(consents)
    }

    /// Retires the round because its board has retired the key, and keeps a mark of that to tell peers.
    /// A round that was never approved here is removed.
    pub(crate) fn follow_retired_key(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        if self.was_approved()? {
            self.mark(RETIRED)?;
            if self.destroy_secret()? {
                tracing::info!(
                    "round {:.12} is retired: its secret is destroyed; now destroy the paper with its backup's key",
                    self.id
                );
            }
        } else {
            self.remove_locked()?;
        }
        self.mark(KEY_RETIRED)
    }

    /// Whether this node knows that the board has retired the key. An operator may retire a round sooner.
    pub fn is_key_retired(&self) -> bool {
        self.has(KEY_RETIRED)
    }

    /// Whether the node has evidence of a fork. No board's word is then the only one, so the operator decides about the secret.
    pub(crate) fn knows_of_fork(&self) -> bool {
        note_path(&self.journal_dir(), Note::Fork).exists()
    }

    /// Whether the round secret is still here a day after the round should have ended. `ended_cutoff_ms` is the cutoff
    /// of a round that has.
    pub fn is_secret_overdue(
        &self,
        times: Times,
        ended_cutoff_ms: Option<u64>,
        now_ms: u64,
    ) -> bool {
        let end_ms = ended_cutoff_ms.unwrap_or(times.latest_cutoff_ms).max(times.reveal_ms);
        now_ms > end_ms + OVERDUE_AFTER_MS && self.has_secret()
    }

    /// As [`is_secret_overdue`](Self::is_secret_overdue), for a round that does not run here, and may lack its manifest.
    fn is_idle_secret_overdue(&self, now_ms: u64) -> bool {
        match self.manifest() {
            Ok(round) => self.is_secret_overdue(round.manifest().times, None, now_ms),
            Err(_) => self.proposal().is_some_and(|it| {
                now_ms > it.terms.latest_cutoff_ms.saturating_add(OVERDUE_AFTER_MS)
            }),
        }
    }

    /// Destroys the round secret, and with it the key share and every permutation. A running node starts the
    /// round again without it. Returns whether there was a secret.
    pub fn retire(&self) -> Result<bool, FolderError> {
        let _lock = self.node.lock_rounds()?;
        self.mark(RETIRED)?;
        self.destroy_secret()
    }

    /// Destroys the round secret, and deletes all but the proposal.
    pub fn remove(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        self.remove_locked()
    }

    pub(super) fn remove_locked(&self) -> Result<(), FolderError> {
        self.mark(REMOVED)?;
        self.clear()
    }

    /// Undoes the removal of a round that was never approved in this folder. Any other retirement stays.
    pub(super) fn reinstate(&self) -> Result<(), FolderError> {
        if self.was_approved()? && (self.try_has(REMOVED)? || self.try_has(RETIRED)?) {
            return Err(FolderError::RetiredBackup);
        }
        for path in [KEY_RETIRED, RETIRED, REMOVED].map(|step| self.dir.join(step)) {
            unless_missing(remove_durably(&path)).at(&path)?;
        }
        Ok(())
    }

    /// How long after the latest cutoff its embargo ends. Without a manifest that is unknown, and counts as 0.
    pub(super) fn embargo_ms(&self) -> Result<u64, FolderError> {
        let Some(round) = self.manifest_if_sound()? else { return Ok(0) };
        let times = round.manifest().times;
        Ok(times.reveal_ms.saturating_sub(times.latest_cutoff_ms))
    }

    /// The manifest, unless it is missing or damaged.
    pub(super) fn manifest_if_sound(&self) -> Result<Option<Round>, FolderError> {
        let bytes = read_if_there(&self.manifest_file())?;
        Ok(bytes.and_then(|it| Round::parse(&it).ok()).filter(|round| round.id() == self.id))
    }

    /// Finishes a retirement or a removal. The files of a round that still runs are left for a later call.
    pub(super) fn clear(&self) -> Result<(), FolderError> {
        if self.is_retired() {
            self.destroy_secret()?;
        }
        let stopped = self.has(REMOVED).then(|| Lock::try_on(&self.dir).ok());
        let Some(_lock) = stopped.flatten() else { return Ok(()) };
        let kept = [PROPOSAL, APPROVED, REMOVED, KEY_RETIRED];
        for path in list(&self.dir)? {
            if path.is_dir() {
                fs::remove_dir_all(&path).at(&path)?;
            } else if !kept.iter().any(|kept| path.ends_with(kept)) {
                fs::remove_file(&path).at(&path)?;
            }
        }
        Ok(())
    }

    /// The node's own copy of the backup goes too, in case its key outlives the round.
    fn destroy_secret(&self) -> Result<bool, FolderError> {
        // A restored node drops proposals that it never approved. Their backups are from its lost disk, and may be
        // about to be restored.
        let is_own_backup = self.try_has(APPROVED)? || self.try_has(RETIRED)?;
        // A `restore` that was killed leaves a draft of the secret beside it.
        let mut destroyed = false;
        for path in list(&self.secrets_dir())? {
            destroyed |= destroy_seed(&path)?;
        }
        if is_own_backup || destroyed {
            destroy_seed(&self.node.backup_file(Some(self.id)))?;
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
                let linked = fs::hard_link(self.dir.join(PROPOSAL), &path).map_err(|_| error);
                linked.and_then(|()| sync_parent(&path)).at(&path)
            }
            written => written,
        }
    }

    /// Makes the round's folder, its marks and its secret last. A step that failed at its last sync leaves them
    /// readable, and not yet safe from a power cut.
    pub fn sync(&self) -> Result<(), FolderError> {
        let secret = self.secret_file();
        unless_missing(sync_parent(&secret)).at(&secret)?;
        for path in [self.dir.join(APPROVED), self.dir.clone(), self.node.rounds_dir()] {
            sync_parent(&path).at(&path)?;
        }
        Ok(())
    }

    pub(super) fn secrets_dir(&self) -> PathBuf {
        self.dir.join("secrets")
    }

    pub(super) fn secret_file(&self) -> PathBuf {
        self.secrets_dir().join("round.secret")
    }

    fn has(&self, step: &str) -> bool {
        self.dir.join(step).exists()
    }

    /// As `has`, which takes a read error for an absence.
    pub(super) fn try_has(&self, name: &str) -> Result<bool, FolderError> {
        let path = self.dir.join(name);
        path.try_exists().at(&path)
    }
}
