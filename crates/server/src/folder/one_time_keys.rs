//! The one-time keys that no round has taken yet: this node's own, and those that its peers offer.
//!
//! An own key is a file of 32 random bytes, named `EXPIRY-PUBLICKEY`. The round that takes it moves that very
//! file into its folder, as its round secret, so there is never a second copy to erase.

use std::{collections::BTreeMap, fs::File, path::PathBuf};

use parmix_crypto::{
    BoxKey, Digest, RoundSecret,
    sign::{SigningKey, VerifyingKey},
};
use parmix_protocol::{
    Round,
    federation::{KEY_LIFE_MS, OneTimeKey},
};
use parmix_system::durable::write_secret;

use super::{
    Folder, create_private_dir,
    error::{At, FolderError},
    files::{
        destroy_seed, list_secrets, random_seed, read_if_there, read_seed, unless_missing,
        write_json,
    },
};

/// How many keys a node keeps ready that have half their life ahead. Half as many votes can be proposed while
/// it is away, since a new register takes one too.
const FRESH_KEYS: usize = 16;

impl Folder {
    /// The keys that this node offers, those that last longest first.
    pub fn unused_keys(&self) -> Result<Vec<OneTimeKey>, FolderError> {
        let signer = SigningKey::from_seed(&*self.key_seed()?);
        let mut keys = Vec::from_iter(list_secrets(&self.keys_dir())?.iter().filter_map(read_name));
        keys.sort_by(|one, other| other.cmp(one));
        let sign = |(expires_ms, key)| OneTimeKey::new(key, expires_ms, &signer);
        Ok(keys.into_iter().take(FRESH_KEYS).map(sign).collect())
    }

    /// Destroys the keys that have expired. The date must be right: a proposal that this node has yet to hear of may have
    /// taken one, which is then its round secret.
    pub(crate) fn expire_keys(&self, now_ms: u64) -> Result<(), FolderError> {
        let _lock = self.lock_rounds()?;
        for path in list_secrets(&self.keys_dir())? {
            if read_name(&path).is_some_and(|(expires_ms, _)| expires_ms < now_ms) {
                destroy_seed(&path)?;
            }
        }
        Ok(())
    }

    pub(super) fn destroy_unused_keys(&self) -> Result<(), FolderError> {
        list_secrets(&self.keys_dir())?.iter().try_for_each(|path| destroy_seed(path).map(drop))
    }

    /// Destroys the key that `round` lists for this server, if that is still among the unused ones.
    pub(super) fn destroy_keys_of(&self, round: &Round) -> Result<(), FolderError> {
        // A liar could list this node's key as its own.
        let own_key = SigningKey::from_seed(&*self.key_seed()?).public();
        let own = round.manifest().servers.iter().find(|server| server.key == own_key);
        for path in list_secrets(&self.keys_dir())? {
            if let Some((_, key)) = read_name(&path)
                && own.is_some_and(|server| server.box_key == Some(key))
            {
                destroy_seed(&path)?;
            }
        }
        Ok(())
    }

    /// Destroys the keys that are damaged, and makes new ones until there are enough.
    pub(super) fn renew_keys(&self, now_ms: u64) -> Result<(), FolderError> {
        let _lock = self.lock_rounds()?;
        let mut fresh = 0;
        for path in list_secrets(&self.keys_dir())? {
            let held = match read_seed(&path) {
                Ok(seed) => seed.map(|seed| box_key(&seed)),
                Err(FolderError::Damaged(_)) => None,
                // A read error says nothing about the key, which the organiser may have chosen already.
                Err(error) => return Err(error),
            };
            match read_name(&path) {
                Some((expires_ms, key)) if held == Some(key) => {
                    fresh += usize::from(expires_ms.saturating_sub(now_ms) > KEY_LIFE_MS / 2);
                }
                _ => _ = destroy_seed(&path)?,
            }
        }
        // An earlier call may have made a key, and then failed to sync its name.
        let keys = self.keys_dir();
        unless_missing(File::open(&keys).and_then(|keys| keys.sync_all())).at(&keys)?;
        (fresh..FRESH_KEYS).try_for_each(|_| {
            self.write_one_time_key(&random_seed(), now_ms + KEY_LIFE_MS).map(drop)
        })
    }

    /// Adds the key whose secret is `seed`. Outside rehearsals, that must be fresh randomness.
    pub fn add_key(&self, seed: &[u8; 32], expires_ms: u64) -> Result<OneTimeKey, FolderError> {
        // A running node that renews its keys would destroy the half-written file.
        let _lock = self.lock_rounds()?;
        self.write_one_time_key(seed, expires_ms)
    }

    fn write_one_time_key(
        &self,
        seed: &[u8; 32],
        expires_ms: u64,
    ) -> Result<OneTimeKey, FolderError> {
        let signer = SigningKey::from_seed(&*self.key_seed()?);
        let key = OneTimeKey::new(box_key(seed), expires_ms, &signer);
        create_private_dir(&self.keys_dir())?;
        let path = self.unused_key_file(&key);
        write_secret(&path, seed).at(&path).map(|()| key)
    }

    /// The keys that each other node offered when it was last heard. The organiser gets an absent node's from here.
    pub fn peers_keys(&self) -> BTreeMap<VerifyingKey, Vec<OneTimeKey>> {
        let bytes = read_if_there(&self.peers_keys_file()).ok().flatten();
        bytes.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default()
    }

    /// Notes what `peer` offers now, if it has signed all of it.
    pub fn keep_peers_keys(
        &self,
        peer: VerifyingKey,
        mut keys: Vec<OneTimeKey>,
    ) -> Result<(), FolderError> {
        keys.truncate(FRESH_KEYS);
        let _lock = self.lock_rounds()?;
        let mut all = self.peers_keys();
        if all.get(&peer) == Some(&keys) || !keys.iter().all(|key| key.is_by(peer)) {
            return Ok(());
        }
        all.insert(peer, keys);
        write_json(&self.peers_keys_file(), &all)
    }

    /// Where the secret of `key` is while it is unused.
    pub(super) fn unused_key_file(&self, key: &OneTimeKey) -> PathBuf {
        self.keys_dir().join(format!("{}-{}", key.expires_ms, key.key))
    }

    pub(super) fn keys_dir(&self) -> PathBuf {
        self.secrets_dir().join("box-keys")
    }

    fn peers_keys_file(&self) -> PathBuf {
        self.0.join("peers-keys.json")
    }
}

pub(super) fn box_key(seed: &[u8; 32]) -> BoxKey {
    RoundSecret::from_bytes(*seed).box_key()
}

pub(super) fn read_name(path: impl AsRef<std::path::Path>) -> Option<(u64, BoxKey)> {
    let (expires_ms, key) = path.as_ref().file_name()?.to_str()?.split_once('-')?;
    Some((expires_ms.parse().ok()?, BoxKey(key.parse::<Digest>().ok()?.0)))
}
