//! Encrypting a backup under a key of its own, which is short enough to copy onto paper.
//!
//! The key is random, and no file holds it. So whoever destroys the paper has destroyed every copy of the
//! backup, wherever those have gone.

use std::{fmt, str::FromStr};

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use parmix_crypto::RoundId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::error::FolderError;

const FORMAT: &str = "parmix v3 backup";
const OLDER_FORMAT: &str = "parmix v2 backup";
const KEY_PREFIX: Hrp = Hrp::parse_unchecked("key");

/// The key of one backup. It is written in Bech32m (BIP 350), which has no letters that look alike, and
/// notices any four wrong characters.
pub struct BackupKey(Zeroizing<[u8; 16]>);

/// A backup as it is stored: a label that anyone can read, and secrets that only its key opens.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    /// What it holds.
    pub label: Label,
    #[serde(with = "hex")]
    ciphertext: Vec<u8>,
}

/// Tells a person which paper a backup needs. It is authenticated with the secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Label {
    /// The body's name.
    pub node: String,
    /// The round whose secret it holds, beside the node's identity.
    pub round: Option<RoundId>,
}

impl Backup {
    /// Encrypts under a new key.
    pub(super) fn encrypt(label: Label, secrets: &[u8]) -> (Self, BackupKey) {
        let mut key = BackupKey(Zeroizing::default());
        getrandom::fill(key.0.as_mut()).expect("the operating system gives randomness");
        // With room for the tag, so that growing leaves no copy of the secrets behind.
        let mut ciphertext = Vec::with_capacity(secrets.len() + CHACHA20_POLY1305.tag_len());
        ciphertext.extend(secrets);
        let (cipher, nonce) = key.cipher(FORMAT);
        cipher.seal_in_place_append_tag(nonce, label.aad(), &mut ciphertext).expect("it is short");
        (Self { label, ciphertext }, key)
    }

    pub(super) fn decrypt(&self, key: &BackupKey) -> Result<Zeroizing<Vec<u8>>, FolderError> {
        self.open_as(FORMAT, key).ok_or_else(|| match self.open_as(OLDER_FORMAT, key) {
            Some(_) => FolderError::OlderBackup,
            None => FolderError::WrongBackupKey,
        })
    }

    fn open_as(&self, format: &str, key: &BackupKey) -> Option<Zeroizing<Vec<u8>>> {
        let (mut bytes, (cipher, nonce)) =
            (Zeroizing::new(self.ciphertext.clone()), key.cipher(format));
        let len = cipher.open_in_place(nonce, self.label.aad(), &mut bytes).ok()?.len();
        bytes.truncate(len);
        Some(bytes)
    }

    /// Reads a backup's file.
    pub fn parse(bytes: &[u8]) -> Result<Self, FolderError> {
        serde_json::from_slice(bytes).map_err(|_| FolderError::BadBackup)
    }
}

impl Label {
    fn aad(&self) -> Aad<String> {
        Aad::from(serde_json::json!([self.node, self.round]).to_string())
    }
}

impl fmt::Display for Label {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let node = self.node.replace(char::is_control, " ");
        match self.round {
            Some(round) => write!(out, "{node}, round {round:.12}"),
            None => write!(out, "{node}, identity"),
        }
    }
}

impl BackupKey {
    /// No key encrypts twice, so the nonce can be fixed.
    fn cipher(&self, format: &str) -> (LessSafeKey, Nonce) {
        let key = Zeroizing::new(blake3::derive_key(format, self.0.as_ref()));
        let key = UnboundKey::new(&CHACHA20_POLY1305, key.as_ref()).expect("it has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

/// In nine groups of four characters.
impl fmt::Display for BackupKey {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let text = bech32::encode_upper::<Bech32m>(KEY_PREFIX, self.0.as_ref());
        let text = Zeroizing::new(text.map_err(|_| fmt::Error)?);
        text.chars().enumerate().try_for_each(|(at, letter)| {
            write!(out, "{}{letter}", if at > 0 && at % 4 == 0 { "-" } else { "" })
        })
    }
}

/// In either case, with or without spaces and hyphens.
impl FromStr for BackupKey {
    type Err = FolderError;

    fn from_str(typed: &str) -> Result<Self, FolderError> {
        let letters = typed.chars().filter(|&letter| !letter.is_whitespace() && letter != '-');
        let text = Zeroizing::new(letters.map(|it| it.to_ascii_lowercase()).collect::<String>());
        let checked =
            CheckedHrpstring::new::<Bech32m>(&text).ok().filter(|it| it.hrp() == KEY_PREFIX);
        let bytes = Zeroizing::new(
            checked.map(|it| it.byte_iter().collect::<Vec<_>>()).unwrap_or_default(),
        );
        let bytes = bytes.as_slice().try_into().map_err(|_| FolderError::MistypedBackupKey)?;
        Ok(Self(Zeroizing::new(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use parmix_crypto::Digest;

    use super::*;

    fn backup() -> (Backup, BackupKey) {
        Backup::encrypt(Label { node: "north".into(), round: None }, b"secrets")
    }

    #[test]
    fn a_backup_opens_only_unchanged_and_with_its_own_key() {
        let ((mut first, key), (_, other_key)) = (backup(), backup());
        assert_eq!(*first.decrypt(&key).unwrap(), b"secrets");
        assert!(first.decrypt(&other_key).is_err());
        first.label.round = Some(RoundId(Digest::of(b"")));
        assert!(first.decrypt(&key).is_err());
    }

    #[test]
    fn a_key_may_be_typed_loosely_but_any_wrong_character_is_noticed() {
        let (_, key) = backup();
        let written = key.to_string();
        assert_eq!(written.len(), 9 * 5 - 1);
        let loose = format!(" {}\n", written.to_lowercase().replace('-', " "));
        assert_eq!(loose.parse::<BackupKey>().unwrap().0, key.0);
        for (at, right) in written.char_indices() {
            for wrong in ('0'..='9').chain('A'..='Z').filter(|&wrong| wrong != right) {
                let mut slip = written.clone();
                slip.replace_range(at..=at, &wrong.to_string());
                assert!(slip.parse::<BackupKey>().is_err(), "{slip}");
            }
        }
    }
}
