//! What a backup holds: the node's identity and settings, and at most one round's secret. It never holds an
//! unused one-time key, a journal, or any secret of a series.

use std::{
    fs,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_api::host::PublicFile;
use parmix_crypto::{
    BoxKey, RoundId,
    sign::{SigningKey, VerifyingKey},
};
use parmix_protocol::{
    Round,
    federation::{Federation, Identity},
};
use parmix_system::{
    durable::{UNFINISHED, create_dir_durably, sync_parent, write_secret},
    text::from_toml,
};
use zeroize::{Zeroize, Zeroizing};

use super::{
    Folder, Settings, create_private_dir,
    encrypted::{Backup, BackupKey, Label},
    error::{At, FolderError},
    files::{
        Lock, Seed, destroy_seed, list, read_if_there, read_seed, unless_missing, write, write_json,
    },
    item::APPROVED,
    one_time_keys::box_key,
    round::RoundFolder,
};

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
    ///
    /// That replaces the last backup, which may be the only good copy. So all that goes in is checked first.
    pub fn back_up(&self, round: Option<RoundId>) -> Result<WrittenBackup, FolderError> {
        let _lock = self.lock_rounds()?;
        let (identity, key_seed) = (self.identity()?, self.key_seed()?);
        if public_key(&key_seed) != identity.key {
            return Err(FolderError::Damaged(self.key_file()));
        }
        self.settings()?;
        let federation = read_if_there(&self.federation_file())?;
        if let Some(bytes) = &federation {
            self.check_federation(&Federation::parse(bytes)?, &identity, round)?;
        } else if round.is_some() {
            return Err(FolderError::NotJoined(self.0.clone()));
        }
        if let Some(id) = round
            && self.round(id).manifest()?.manifest().series.is_some()
        {
            return Err(FolderError::SeriesSecret);
        }
        let secret = round.map(|id| self.round(id).checked_secret(identity.key)).transpose()?;
        let contents = Zeroizing::new(Contents {
            key_seed: *key_seed,
            identity: serde_json::json!(identity).to_string(),
            settings: fs::read(self.settings_file()).at(&self.settings_file())?,
            federation,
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

    /// Checks that `backup` and `key` would restore this node, and that the node's own secrets are the same. It
    /// changes nothing.
    pub fn check_backup(&self, backup: &Backup, key: &BackupKey) -> Result<(), FolderError> {
        let contents = Contents::open(backup, key)?;
        match self.damaged_secrets(backup, &contents)?.pop() {
            Some(path) => Err(FolderError::DamagedSecret(path)),
            None => self.check_same_federation(&contents),
        }
    }

    /// Puts a backup into a new folder, or adds its round to a folder that was restored from another backup
    /// of the same node. There it also replaces a secret, the settings or the federation, if that is damaged or lost.
    ///
    /// The round's register gets no journal, so the node knows that it may have voted there. Once it runs, it fetches the
    /// register, the manifest and the roll from its peers, and makes new one-time keys.
    pub fn restore(&self, backup: &Backup, key: &BackupKey) -> Result<(), FolderError> {
        self.restore_with(backup, key, backup.label.round)
    }

    /// The same, but it leaves out the backup's round, and so approves nothing.
    pub fn restore_identity(&self, backup: &Backup, key: &BackupKey) -> Result<(), FolderError> {
        self.restore_with(backup, key, None)
    }

    fn restore_with(
        &self,
        backup: &Backup,
        key: &BackupKey,
        round: Option<RoundId>,
    ) -> Result<(), FolderError> {
        let contents = Contents::open(backup, key)?;
        let mut damaged = Vec::new();
        // A node that has only lost its key keeps all else. No restore writes the federation before the key.
        let has_lost_key = || {
            let own = public_key(&contents.key_seed);
            let held = fs::read(self.federation_file()).unwrap_or_default();
            // A folder with no secrets at all may be an old copy that left them out, and its journal is then old too.
            self.secrets_dir().exists()
                && Federation::parse(&held).is_ok_and(|held| held.number_of(own).is_some())
                && self.read_identity().is_ok_and(|held| held.key == own)
        };
        if self.key_file().try_exists().at(&self.key_file())? || has_lost_key() {
            self.check_owner()?;
            self.check_format()?;
            damaged = self.damaged_secrets(backup, &contents)?;
            // Any backup of the identity can mend the key, but a round runs only in its own federation.
            match self.check_same_federation(&contents) {
                Err(FolderError::OtherFederation(..)) if backup.label.round.is_none() => {}
                Err(FolderError::Damaged(_)) => {}
                checked => checked?,
            }
        } else {
            let node = serde_json::from_str(&contents.identity);
            let node = node.map_err(|_| FolderError::BadBackup)?;
            let _lock = match self.create() {
                Err(FolderError::NotEmpty(_)) => self.take_unfinished(&node, &contents.settings)?,
                lock => lock?,
            };
            write_json(&self.public_file(), &PublicFile { node, box_keys: Vec::new() })?;
            write(&self.settings_file(), &contents.settings)?;
            // A second try takes a folder with a key for one that has lost nothing.
            write(&self.restored_mark(), b"")?;
            self.write_key(&contents.key_seed)?;
        }
        let _lock = self.lock_rounds()?;
        if damaged.contains(&self.key_file()) {
            self.write_key(&contents.key_seed)?;
        }
        self.mend_public_files(&contents)?;
        // An earlier try may have written these, and then failed to sync them.
        for path in [self.key_file(), self.federation_file()] {
            sync_parent(&path).at(&path)?;
        }
        let Some(round) = round.map(|id| self.round(id)) else { return Ok(()) };
        // A node that is restored without this backup drops the round as a stale proposal, though it may be live.
        round.reinstate()?;
        // The backup shows that the round was approved. If this disk says otherwise it is an old one, and so is its
        // journal, unless the node has begun that afresh since. A disk that has lost only the round's folder still has
        // the approval beside that journal.
        let mut is_old_disk = !round.try_has(APPROVED)?;
        for register in self.registers()? {
            let approval = register.acts_dir().join(round.id().to_string());
            is_old_disk &= !approval.try_exists().at(&approval)?;
        }
        // A node that starts marks its journal as lost before it makes another, so this is read before that mark.
        let register = round.register();
        let has_journal = register.as_ref().is_some_and(|it| it.has_journal().unwrap_or(true));
        match register {
            Some(register) if is_old_disk && !register.has_lost_journal()? => {
                create_dir_durably(register.path()).at(register.path())?;
                if has_journal {
                    let _stopped = Lock::try_on(register.path())?;
                    unless_missing(fs::remove_dir_all(register.journal_dir()))
                        .at(register.path())?;
                }
                register.take_back()?;
                if round.manifest_if_sound()?.is_some() {
                    register.mark(APPROVED)?;
                } else if !register.was_approved()? {
                    // Bare terms approve no register, and its founding key must not vouch for a new journal.
                    self.destroy_unused_keys()?;
                }
            }
            Some(_) => {}
            // A disk from before the proposal holds the register's founding key, as if the node had never voted.
            None if is_old_disk => self.destroy_unused_keys()?,
            None => {}
        }
        create_private_dir(&round.secrets_dir())?;
        if damaged.contains(&round.secret_file()) {
            destroy_seed(&round.secret_file())?;
        }
        if let Some(secret) = contents.round_secret.as_ref().filter(|_| !round.has_secret()) {
            write_secret(&round.secret_file(), secret).at(round.path())?;
        }
        round.sync()?;
        round.mark(APPROVED)
    }

    /// Puts back each file that the node cannot start with, or cannot do without.
    fn mend_public_files(&self, contents: &Contents) -> Result<(), FolderError> {
        let node: Identity =
            serde_json::from_str(&contents.identity).map_err(|_| FolderError::BadBackup)?;
        let is_own = |bytes: &[u8]| {
            serde_json::from_slice::<PublicFile>(bytes).is_ok_and(|held| held.node == node)
        };
        if needs_mending(&self.public_file(), is_own)? {
            write_json(
                &self.public_file(),
                &PublicFile { node: node.clone(), box_keys: Vec::new() },
            )?;
        }
        if needs_mending(&self.settings_file(), |bytes| from_toml::<Settings>(bytes).is_ok())? {
            write(&self.settings_file(), &contents.settings)?;
        }
        let joined = self.joined()?;
        let is_joined = |bytes: &[u8]| {
            let Ok(held) = Federation::parse(bytes) else { return false };
            held.number_of(node.key).is_some() && (joined.is_empty() || joined.contains(&held.id()))
        };
        if let Some(federation) = &contents.federation
            && needs_mending(&self.federation_file(), is_joined)?
        {
            self.note_joined(&Federation::parse(federation)?)?;
            write(&self.federation_file(), federation)?;
        }
        Ok(())
    }

    /// Takes a folder that holds only what a restore of `node` writes before the key.
    fn take_unfinished(&self, node: &Identity, settings: &[u8]) -> Result<Lock, FolderError> {
        self.check_owner()?;
        let lock = self.lock()?;
        let is_own = self.read_identity().is_ok_and(|held| held == *node);
        let mut paths = list(&self.0)?;
        if is_own {
            let own = [self.public_file(), self.secrets_dir(), self.restored_mark()];
            paths.retain(|path| !own.contains(path));
            paths.extend(list(&self.secrets_dir())?);
            if read_if_there(&self.settings_file())?.is_some_and(|held| held == settings) {
                paths.retain(|path| *path != self.settings_file());
            }
        }
        paths.retain(|path| !path.ends_with("lost+found"));
        let is_draft = |path: &PathBuf| {
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(UNFINISHED))
        };
        if !paths.iter().all(is_draft) {
            return Err(FolderError::NotEmpty(self.0.clone()));
        }
        Ok(lock)
    }

    /// Nothing tells which of two federations is the later, so neither replaces the other. The earlier one's
    /// organiser may have had its key stolen.
    fn check_same_federation(&self, contents: &Contents) -> Result<(), FolderError> {
        match (&contents.federation, read_if_there(&self.federation_file())?) {
            (Some(kept), Some(held)) if *kept != held => {
                let held = Federation::parse(&held)
                    .map_err(|_| FolderError::Damaged(self.federation_file()))?;
                Err(FolderError::OtherFederation(Federation::parse(kept)?.id(), held.id()))
            }
            _ => Ok(()),
        }
    }

    /// Checks that `federation` lists the node as it describes itself, and is the one that `round` was proposed to.
    fn check_federation(
        &self,
        federation: &Federation,
        own: &Identity,
        round: Option<RoundId>,
    ) -> Result<(), FolderError> {
        let proposal = round.map(|id| self.round(id).read_proposal()).transpose()?.flatten();
        if proposal.is_some_and(|it| it.terms.federation != federation.id()) {
            return Err(FolderError::Damaged(self.federation_file()));
        }
        if !federation.nodes.contains(own) {
            return Err(FolderError::Damaged(self.public_file()));
        }
        Ok(())
    }

    /// Judges a backup by the public keys, since the node's own secrets may be the ones that are wrong. If it is
    /// good, returns the files of those that are.
    fn damaged_secrets(
        &self,
        backup: &Backup,
        contents: &Contents,
    ) -> Result<Vec<PathBuf>, FolderError> {
        let (own_key, mut damaged) = (public_key(&contents.key_seed), Vec::new());
        let held = read_if_there(&self.key_file())?.map(Zeroizing::new);
        if held.is_none() && !self.public_file().exists() {
            return Err(FolderError::NoKeys(self.0.clone()));
        }
        if held.is_none_or(|held| held.as_slice() != contents.key_seed) {
            if self.read_identity()?.key != own_key {
                return Err(FolderError::OtherBackup);
            }
            damaged.push(self.key_file());
        }
        let Some(round) = backup.label.round.map(|id| self.round(id)) else { return Ok(damaged) };
        let held = read_if_there(&round.secret_file())?.map(Zeroizing::new);
        let kept = contents.round_secret.as_ref().map(|secret| secret.as_slice());
        // A retirement that was cut short leaves zeros in the secret's place.
        let differs = !round.is_retired() && held.is_some_and(|held| kept != Some(held.as_slice()));
        if let Some(manifest) = round.manifest_if_sound()? {
            if contents.round_secret.as_ref().map(box_key) != listed(&manifest, own_key)? {
                return Err(FolderError::UselessBackup);
            }
        } else if differs {
            return Err(FolderError::UndecidedBackup);
        }
        if differs {
            damaged.push(round.secret_file());
        }
        Ok(damaged)
    }
}

impl RoundFolder {
    /// Fails unless this node has the secret that the manifest lists for it, whether or not the round is approved.
    pub fn check_secret(&self) -> Result<(), FolderError> {
        self.checked_secret(public_key(&*self.node.key_seed()?)).map(drop)
    }

    /// The round's secret, which must be the one that the manifest lists for the node `own_key`. A witness has none.
    fn checked_secret(&self, own_key: VerifyingKey) -> Result<Option<Seed>, FolderError> {
        let round = self.manifest()?;
        let Some(listed) = listed(&round, own_key)? else { return Ok(None) };
        let secret = read_seed(&self.secret_file())?.ok_or(FolderError::NoSecret)?;
        if box_key(&secret) != listed {
            return Err(FolderError::Damaged(self.secret_file()));
        }
        Ok(Some(secret))
    }
}

/// Whether a file is missing or not sound. A copy of an unsound one is kept, since it may hold the operator's edits.
fn needs_mending(path: &Path, is_sound: impl Fn(&[u8]) -> bool) -> Result<bool, FolderError> {
    match read_if_there(path)? {
        Some(held) if is_sound(&held) => Ok(false),
        Some(held) => write(&path.with_extension("damaged"), &held).map(|()| true),
        None => Ok(true),
    }
}

/// The box key that `round` lists for the node `own_key`.
fn listed(round: &Round, own_key: VerifyingKey) -> Result<Option<BoxKey>, FolderError> {
    let own = round.manifest().nodes().find(|node| node.key == own_key);
    own.map(|node| node.box_key).ok_or(FolderError::NotListed)
}

fn public_key(seed: &[u8; 32]) -> VerifyingKey {
    SigningKey::from_seed(seed).public()
}

impl Contents {
    fn open(backup: &Backup, key: &BackupKey) -> Result<Zeroizing<Self>, FolderError> {
        let contents = borsh::from_slice(&backup.decrypt(key)?);
        contents.map(Zeroizing::new).map_err(|_| FolderError::BadBackup)
    }
}
