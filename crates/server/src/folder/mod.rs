//! A node's folder: its lasting identity, and a folder for each register, round and series.
//!
//! | path | what | if lost |
//! |---|---|---|
//! | `secrets/signing.key` | the node's identity. It opens no ballot | restore a backup |
//! | `secrets/box-keys/` | one-time keys that no round has taken yet. No backup holds them | it makes new ones |
//! | `public.json` | what the body gives to the organiser, once | restore a backup |
//! | `federation.json`, `node.toml` | the nodes and the organiser, and local settings | restore a backup |
//! | `joined/` | a mark for each federation that it has joined | made again |
//! | `format` | the latest protocol version that has run here, which keeps older programs out | written again |
//! | `restored` | marks that its peers have yet to tell it what it has lost | it may call itself ready too soon |
//! | `peers-keys.json` | the one-time keys that other nodes offer | fetched again |
//! | `backups/` | encrypted backups, for the operator to copy elsewhere | `parmix backup` |
//! | `acme/` | the TLS certificate, and the account that ordered it | ordered again |
//! | `registers/ID/` | a [`RegisterFolder`] | see there |
//! | `lines/ID.json` | the signatures on the successors of the line ID. This node's own stop it backing earlier registers | never delete it. If it is damaged, the node asks its peers before it backs a change or an opening |
//! | `successions/ID` | the proof that register ID, of version 4, has inherited a roll, with that roll's changes | fetched again |
//! | `series/ID/` | an [`ItemFolder`] | see there |
//! | `rounds/ID/` | a [`RoundFolder`] | see there |

mod backup;
mod earlier;
mod encrypted;
mod error;
mod facts;
mod files;
mod following;
mod format;
mod item;
mod known;
mod line;
mod moderation;
mod one_time_keys;
mod proposals;
mod register;
mod remembered;
mod round;
mod settings;
#[cfg(test)]
mod tests;

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
};

pub use backup::WrittenBackup;
pub(crate) use earlier::{Earlier, is_register_of};
pub use encrypted::{Backup, BackupKey, Label};
pub use error::FolderError;
pub use files::Lock;
pub(crate) use files::random_seed;
pub use item::ItemFolder;
pub(crate) use known::KnownLog;
pub(crate) use line::{LineStanding, LineWatch};
pub use moderation::Moderation;
pub(crate) use moderation::ModerationStamp;
pub use parmix_api::RoundState;
use parmix_api::host::{PublicFile, SETTINGS_FILE};
use parmix_crypto::{Digest, RoundId, sign::SigningKey};
use parmix_protocol::{
    chain::NodeId,
    federation::{Federation, Identity, Kind},
    manifest::NodeInfo,
};
use parmix_system::durable::{create_dir_durably, sync_parent, write_secret};
pub use register::{OpenedRegister, RegisterFolder};
pub use round::{Joined, Opened, RoundFolder};
pub use settings::{Listen, Peer, Settings};

use self::{
    error::At,
    files::{Seed, list, read_if_there, read_seed, write, write_json},
};

const JOINED: &str = "joined";

/// Where a node keeps everything.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

/// What a body says about its node when it makes keys.
#[derive(Clone, Debug)]
pub struct NewNode {
    /// The body's name.
    pub name: String,
    /// A witness only stores and votes.
    pub witness: bool,
    /// `host:port` of its board link.
    pub board: String,
    /// `host:port` of its blobs.
    pub blobs: String,
    /// Its public address.
    pub url: String,
}

/// A node's place in its federation.
pub struct Membership {
    /// The federation.
    pub federation: Federation,
    /// Its number.
    pub me: NodeId,
    /// Its signing key.
    pub key: SigningKey,
}

impl Folder {
    /// Names a folder, without touching it.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The file that the body gives to the organiser.
    pub fn public_file(&self) -> PathBuf {
        self.0.join("public.json")
    }

    /// The local settings.
    pub fn settings_file(&self) -> PathBuf {
        self.0.join(SETTINGS_FILE)
    }

    /// Makes a node's identity and its first one-time keys, in a new folder.
    pub fn init(
        &self,
        new: NewNode,
        settings: &Settings,
        now_ms: u64,
    ) -> Result<Identity, FolderError> {
        let node = self.init_from_seed(new, settings, &random_seed())?;
        self.renew_keys(now_ms)?;
        let public = PublicFile { node, box_keys: self.unused_keys()? };
        write_json(&self.public_file(), &public).map(|()| public.node)
    }

    /// Makes a node whose signing key is `seed`, with no one-time keys yet.
    pub fn init_from_seed(
        &self,
        new: NewNode,
        settings: &Settings,
        seed: &[u8; 32],
    ) -> Result<Identity, FolderError> {
        let _lock = self.create()?;
        let NewNode { name, witness, board, blobs, url } = new;
        let key = SigningKey::from_seed(seed).public();
        let node = Identity { name, key, witness, board, blobs, url };
        let public = PublicFile { node, box_keys: Vec::new() };
        write_json(&self.public_file(), &public)?;
        self.set_settings(settings)?;
        self.write_key(seed).map(|()| public.node)
    }

    /// Checks that `federation` lists this node as it described itself, and takes proposals from its organiser
    /// from the node's next start. It can replace another federation once all that one's rounds are retired.
    pub fn join(&self, federation: &Federation) -> Result<NodeId, FolderError> {
        let own = self.identity()?;
        let me = federation.number_of(own.key).ok_or(FolderError::NotListed)?;
        if federation.nodes.get(me.index()) != Some(&own) {
            return Err(FolderError::Misdescribed);
        }
        let _lock = self.lock()?;
        let earlier = read_if_there(&self.federation_file())?;
        if let Some(earlier) = earlier.filter(|bytes| *bytes != federation.to_bytes()) {
            self.check_peers(Federation::parse(&earlier).ok().as_ref(), federation)?;
            let mut proposals = Vec::new();
            for item in self.items()? {
                // A register goes on serving its records. Its only secrets are prekeys, for a series that is approved here.
                let is_under_way = match item.kind() {
                    Kind::Round => !item.is_retired(),
                    Kind::Register => {
                        !item.is_secret_gone() && self.has_series_on(item.digest())?
                    }
                    Kind::Series => false,
                };
                if !item.was_approved()? {
                    // A restored node holds its registers as proposals until they are approved again.
                    proposals.extend((item.kind() != Kind::Register).then_some(item));
                } else if is_under_way {
                    return Err(FolderError::Unretired(item.kind(), item.digest()));
                }
            }
            for proposal in proposals {
                // The operator has not declined it. If it has run, a restored node must still copy its record.
                if !proposal.is_retired() {
                    proposal.mark(item::STALE)?;
                }
                proposal.remove()?;
            }
            self.registers()?.iter().try_for_each(RegisterFolder::destroy_prekeys)?;
        }
        self.note_joined(federation)?;
        write(&self.federation_file(), &federation.to_bytes()).map(|()| me)
    }

    fn note_joined(&self, federation: &Federation) -> Result<(), FolderError> {
        let dir = self.0.join(JOINED);
        create_dir_durably(&dir).at(&dir)?;
        write(&dir.join(federation.id().to_string()), b"")
    }

    /// Gives a folder of version 0.4.0 or earlier the mark of its federation.
    pub(crate) fn note_first_federation(&self, federation: &Federation) -> Result<(), FolderError> {
        if self.joined()?.is_empty() { self.note_joined(federation) } else { Ok(()) }
    }

    /// The ids of the federations that the node has joined. A damaged `federation.json` may still parse, and only these
    /// tell it from a later one.
    fn joined(&self) -> Result<Vec<Digest>, FolderError> {
        let marks = list(&self.0.join(JOINED))?;
        Ok(marks.iter().filter_map(|path| path.file_name()?.to_str()?.parse().ok()).collect())
    }

    /// Whether a series on this register is approved here, and not retired.
    fn has_series_on(&self, register: Digest) -> Result<bool, FolderError> {
        for id in self.ids_of(Kind::Series)? {
            let series = self.item(Kind::Series, id);
            let on = series.read_proposal()?.and_then(|proposal| proposal.terms.on);
            if series.was_approved()?
                && !series.is_retired()
                && on.is_none_or(|on| on.register.0 == register)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Refuses a change of federation after which a `[peers.N]` would send calls to another body's machine.
    fn check_peers(&self, old: Option<&Federation>, new: &Federation) -> Result<(), FolderError> {
        for id in self.settings()?.peers.into_keys() {
            let node = old.and_then(|old| old.nodes.get(id.index()));
            let number = node.and_then(|node| new.number_of(node.key));
            if number != Some(id) {
                return Err(FolderError::Renumbered(self.settings_file(), id, number));
            }
        }
        Ok(())
    }

    /// What the node has published about itself.
    pub fn identity(&self) -> Result<Identity, FolderError> {
        self.key_seed()?;
        self.read_identity()
    }

    fn read_identity(&self) -> Result<Identity, FolderError> {
        let path = self.public_file();
        let public = serde_json::from_slice::<PublicFile>(&fs::read(&path).at(&path)?);
        public.map(|public| public.node).map_err(|_| FolderError::Damaged(path))
    }

    /// The federation that the node has joined.
    pub fn membership(&self) -> Result<Membership, FolderError> {
        let key = SigningKey::from_seed(&*self.key_seed()?);
        let bytes = read_if_there(&self.federation_file())?;
        // `join` stores only a sound file that lists this key.
        let federation = Federation::parse(&bytes.ok_or(FolderError::NotJoined(self.0.clone()))?)
            .map_err(|_| FolderError::Damaged(self.federation_file()))?;
        let me = federation.number_of(key.public()).ok_or_else(|| {
            let is_key_sound = self.read_identity().is_ok_and(|own| own.key == key.public());
            FolderError::Damaged(if is_key_sound {
                self.federation_file()
            } else {
                self.key_file()
            })
        })?;
        Ok(Membership { federation, me, key })
    }

    /// The local settings.
    pub fn settings(&self) -> Result<Settings, FolderError> {
        let path = self.settings_file();
        parmix_system::text::from_toml(&fs::read(&path).at(&path)?)
            .map_err(|error| self.bad_settings(error))
    }

    /// The settings, with the peers numbered as among `nodes`.
    fn settings_among<'a>(
        &self,
        nodes: impl Iterator<Item = &'a NodeInfo>,
    ) -> Result<Settings, FolderError> {
        let mut settings = self.settings()?;
        if !settings.peers.is_empty() {
            settings.renumber_peers(&self.membership()?.federation, nodes);
        }
        Ok(settings)
    }

    /// They take effect at the node's next start.
    pub fn set_settings(&self, settings: &Settings) -> Result<(), FolderError> {
        let text = toml::to_string(settings).map_err(|error| self.bad_settings(error))?;
        write(&self.settings_file(), text.as_bytes())
    }

    /// Takes the folder, so that no other process can run it.
    pub fn lock(&self) -> Result<Lock, FolderError> {
        Lock::try_on(&self.0)
    }

    /// Waits until nobody else is changing the one-time keys or the state of a round. The running node and
    /// the operator's commands both do.
    fn lock_rounds(&self) -> Result<Lock, FolderError> {
        self.check_owner()?;
        self.check_format()?;
        let dir = self.dir_of(Kind::Round);
        if !dir.is_dir() {
            create_dir_durably(&dir).at(&dir)?;
        }
        Lock::wait_for(&dir)
    }

    /// Refuses any user but the node's. Root could read and write everything, and would leave files that the node can
    /// neither read nor destroy.
    fn check_owner(&self) -> Result<(), FolderError> {
        // Where there are no secrets, or they cannot be seen, the caller's own step gives the better error.
        match fs::metadata(self.secrets_dir()).map(|secrets| secrets.uid()) {
            Ok(owner) if owner != rustix::process::geteuid().as_raw() => {
                Err(FolderError::OtherUser(self.0.clone(), owner))
            }
            _ => Ok(()),
        }
    }

    fn create(&self) -> Result<Lock, FolderError> {
        create_dir_durably(&self.0).at(&self.0)?;
        let lock = self.lock()?;
        let mut entries = fs::read_dir(&self.0).at(&self.0)?.flatten();
        if entries.any(|entry| entry.file_name() != "lost+found") {
            return Err(FolderError::NotEmpty(self.0.clone()));
        }
        Ok(lock)
    }

    /// This is done last: until the key is there, the folder counts as having no keys.
    fn write_key(&self, seed: &[u8; 32]) -> Result<(), FolderError> {
        create_private_dir(&self.secrets_dir())?;
        write_secret(&self.key_file(), seed).at(&self.key_file())
    }

    fn key_seed(&self) -> Result<Seed, FolderError> {
        self.check_owner()?;
        self.check_format()?;
        read_seed(&self.key_file())?.ok_or_else(|| FolderError::NoKeys(self.0.clone()))
    }

    fn secrets_dir(&self) -> PathBuf {
        self.0.join("secrets")
    }

    fn key_file(&self) -> PathBuf {
        self.secrets_dir().join("signing.key")
    }

    fn federation_file(&self) -> PathBuf {
        self.0.join("federation.json")
    }

    fn backups_dir(&self) -> PathBuf {
        self.0.join("backups")
    }

    fn backup_file(&self, round: Option<RoundId>) -> PathBuf {
        let name = round.map_or("identity".into(), |id| id.to_string());
        self.backups_dir().join(name + ".backup")
    }

    fn bad_settings(&self, error: impl ToString) -> FolderError {
        FolderError::Settings(self.settings_file(), error.to_string())
    }
}

/// Makes a folder that only its owner can enter, durably.
fn create_private_dir(dir: &Path) -> Result<(), FolderError> {
    if let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) {
        create_dir_durably(parent).at(parent)?;
        DirBuilder::new().mode(0o700).create(dir).at(dir)?;
    }
    sync_parent(dir).at(dir)
}
