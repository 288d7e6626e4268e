//! What a backup holds: the node's identity and settings, and at most one round's secret. It never holds an
//! unused one-time key or a journal.

use std::{fs, path::PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::RoundId;
use zeroize::{Zeroize, Zeroizing};

use super::{
    Folder, PublicFile, create_private_dir,
    encrypted::{Backup, BackupKey, Label},
    error::{At, FolderError},
    files::{read_if_there, read_seed, unless_missing, write, write_json},
    round::APPROVED,
};
use crate::durable::{create_dir_durably, sync_parent, write_secret};

/// A new backup, and the only copy of its key.
pub struct WrittenBackup {
    /// Where it is.
    pub file: PathBuf,
    /// What it holds.
    pub label: Label,
    /// What opens it.
    pub key: BackupKey,
}

#[derive(BorshSerialize, BorshDeserialize, Zeroize)]
struct Contents {
    key_seed: [u8; 32],
    identity: String,
    settings: Vec<u8>,
    federation: Option<Vec<u8>>,
    /// That of the round in the label. A witness has none.
    round_secret: Option<[u8; 32]>,
}

impl Folder {
    /// Writes the node's identity and settings into `backups/`, with what it needs to go on with `round`.
    pub fn back_up(&self, round: Option<RoundId>) -> Result<WrittenBackup, FolderError> {
        let _lock = self.lock_rounds()?;
        let identity = self.identity()?;
        let secret = round.map(|id| read_seed(&self.round(id).secret_file())).transpose()?;
        let contents = Zeroizing::new(Contents {
            key_seed: *self.key_seed()?,
            identity: serde_json::json!(identity).to_string(),
            settings: fs::read(self.settings_file()).at(&self.settings_file())?,
            federation: read_if_there(&self.federation_file())?,
            round_secret: secret.flatten().as_deref().copied(),
        });
        let len = borsh::object_length(&*contents).at(&self.0)?;
        let mut bytes = Zeroizing::new(Vec::with_capacity(len));
        contents.serialize(&mut *bytes).at(&self.0)?;

        let (backup, key) = Backup::encrypt(Label { node: identity.name, round }, &bytes);
        let file = self.backup_file(round);
        create_dir_durably(&self.backups_dir()).at(&file)?;
        write_json(&file, &backup)?;
        Ok(WrittenBackup { file, label: backup.label, key })
    }

    /// Checks that `backup` and `key` give this folder's secrets. It changes nothing.
    pub fn check_backup(&self, backup: &Backup, key: &BackupKey) -> Result<(), FolderError> {
        let contents = Contents::open(backup, key)?;
        let mut is_own = *self.key_seed()? == contents.key_seed;
        if let Some(id) = backup.label.round {
            let held = read_seed(&self.round(id).secret_file())?;
            is_own &= held.is_none() || held.as_deref() == contents.round_secret.as_ref();
        }
        if is_own { Ok(()) } else { Err(FolderError::OtherBackup) }
    }

    /// Puts a backup into a new folder, or adds its round to a folder that was restored from another backup
    /// of the same node.
    ///
    /// The round gets no journal, so the node knows that it may have voted in it. Once it runs, it fetches the
    /// manifest and the roll from its peers, and makes new one-time keys.
    pub fn restore(&self, backup: &Backup, key: &BackupKey) -> Result<(), FolderError> {
        let contents = Contents::open(backup, key)?;
        if self.key_file().exists() {
            self.check_backup(backup, key)?;
        } else {
            let _lock = self.create()?;
            let node = serde_json::from_str(&contents.identity);
            let node = node.map_err(|_| FolderError::BadBackup)?;
            write_json(&self.public_file(), &PublicFile { node, box_keys: Vec::new() })?;
            write(&self.settings_file(), &contents.settings)?;
            self.write_key(&contents.key_seed)?;
        }
        let _lock = self.lock_rounds()?;
        let has_joined = self.federation_file().try_exists().at(&self.federation_file())?;
        if let Some(bytes) = contents.federation.as_ref().filter(|_| !has_joined) {
            write(&self.federation_file(), bytes)?;
        }
        // An earlier try may have written these, and then failed to sync them.
        for path in [self.key_file(), self.federation_file()] {
            sync_parent(&path).at(&path)?;
        }
        let Some(round) = backup.label.round.map(|id| self.round(id)) else { return Ok(()) };
        // A node that is restored without this backup drops the round as a stale proposal, though it may be live.
        round.reinstate()?;
        // The backup shows that the round was approved. If this disk says otherwise it is an old one, and its
        // empty journal is false.
        if !round.try_has(APPROVED)? {
            unless_missing(fs::remove_dir_all(round.journal_dir())).at(round.path())?;
        }
        create_private_dir(&round.secrets_dir())?;
        if let Some(secret) = contents.round_secret.as_ref().filter(|_| !round.has_secret()) {
            write_secret(&round.secret_file(), secret).at(round.path())?;
        }
        round.sync()?;
        round.mark(APPROVED)
    }
}

impl Contents {
    fn open(backup: &Backup, key: &BackupKey) -> Result<Zeroizing<Self>, FolderError> {
        let contents = borsh::from_slice(&backup.decrypt(key)?);
        contents.map(Zeroizing::new).map_err(|_| FolderError::BadBackup)
    }
}
