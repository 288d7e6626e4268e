//! Reading and writing the files that commands name, with errors that name them too.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::Round;
use parmix_store::{Alarm, DiskRoll};
use parmix_system::durable::{remove_durably, write_durably, write_secret};
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

pub const MANIFEST: &str = "manifest.json";
pub const REGISTER: &str = "register.json";
pub const SUCCESSOR: &str = "successor.json";
pub const SERIES: &str = "series.json";
/// The folder to which `parmix finish` fetches the record.
pub const RECORD: &str = "record";
pub const ISSUER_SECRET: &str = "issuer.secret";
/// Votes that were counted on paper or in a meeting, if there are any.
pub const TOTALS: &str = "totals.toml";
/// The folder that `parmix finish` writes, once the record has verified.
pub const RESULT: &str = "result";
/// The record of which mails have gone.
pub const OUTBOX_FILE: &str = "mail.sent";
/// Whom the last mailing of the codes did not reach, and why.
pub const NOT_MAILED: &str = "not-mailed.csv";
/// The same for the last reminder, so none of them had voted.
pub const NOT_REMINDED: &str = "not-reminded.csv";
/// The same for the mail about a rerun.
pub const NOT_TOLD: &str = "not-told.csv";

/// The folder in which release 0.5.0 kept the requests that waited for a second person.
pub const REQUESTS: &str = "requests";
/// Whose letters each day's folder for the post holds.
pub const TO_POST: &str = "to-post.json";
pub const PAGES: &str = "pages";
/// In [`PAGES`], the file that lists them.
pub const PAGES_LISTING: &str = "pages.json";
/// Where the letters' links lead, for a folder that has no [`PAGES`].
pub const PAGE_ADDRESSES: &str = "page-addresses.json";

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a file of settings, such as `round.toml`. The outer error is that it cannot be read at all.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<Result<T>> {
    Ok(parmix_system::text::from_toml(&read(path)?).map_err(anyhow::Error::msg))
}

/// Reads a file that a person has saved.
pub fn read_text(path: &Path) -> Result<String> {
    parmix_system::text::decode(&read(path)?)
        .with_context(|| format!("cannot read {}", path.display()))
}

/// Unlike [`Path::exists`], it does not take a read error for an absence.
pub fn exists(path: &Path) -> Result<bool> {
    path.try_exists().with_context(|| format!("cannot read {}", path.display()))
}

/// Hashes a roll, which may be larger than the memory.
pub fn open_roll(path: &Path) -> Result<DiskRoll> {
    fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(DiskRoll::open(path, Alarm::default())?)
}

pub fn read_round(path: &Path) -> Result<Round> {
    Round::parse(&read(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// Makes the names in a folder last through a power cut.
pub fn sync_folder(path: &Path) -> Result<()> {
    File::open(path).and_then(|folder| folder.sync_all()).with_context(|| cannot_write(path))
}

/// Writes a public file durably, in place of any that is there.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    write_durably(path, bytes).with_context(|| cannot_write(path))
}

/// Removes a public file, if it is there. A kill leaves it whole or gone.
pub fn remove(path: &Path) -> Result<()> {
    if !exists(path)? {
        return Ok(());
    }
    remove_durably(path).with_context(|| format!("cannot remove {}", path.display()))
}

/// Whether a file's contents have another name too: it is a symbolic link, or one of several hard links.
pub fn is_linked(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|it| it.is_symlink() || (it.is_file() && it.nlink() > 1))
}

/// Overwrites a file and removes it, if it is there. A [linked](is_linked) one is also some other folder's, so only this
/// name is removed.
pub fn destroy(path: &Path) -> Result<()> {
    if is_linked(path) {
        return remove_durably(path).with_context(|| format!("cannot remove {}", path.display()));
    }
    if !exists(path)? {
        return Ok(());
    }
    let overwrite = || {
        let mut file = File::options().write(true).open(path)?;
        let len = file.metadata()?.len();
        io::copy(&mut io::repeat(0).take(len), &mut file)?;
        file.sync_all()?;
        remove_durably(path)
    };
    overwrite().with_context(|| format!("cannot destroy {}", path.display()))
}

/// Writes a new public file, durably.
pub fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    must_be_new(path)?;
    replace(path, bytes)
}

/// Writes a new file that only its owner can read, durably.
pub fn create_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    must_be_new(path)?;
    write_secret(path, bytes).with_context(|| cannot_write(path))
}

pub fn must_be_new(path: &Path) -> Result<()> {
    ensure!(!exists(path)?, "{} exists already; move it away, or name another", path.display());
    Ok(())
}

pub fn cannot_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

pub fn random_seed() -> Result<Zeroizing<[u8; 32]>> {
    let mut seed = Zeroizing::new([0; 32]);
    getrandom::fill(seed.as_mut()).context("the operating system gave no randomness")?;
    Ok(seed)
}

pub fn random_digest() -> Result<Digest> {
    Ok(Digest(*random_seed()?))
}

pub fn read_key(path: &Path) -> Result<SigningKey> {
    let bytes = Zeroizing::new(read(path)?);
    let seed =
        bytes.as_slice().try_into().with_context(|| format!("{} is damaged", path.display()));
    Ok(SigningKey::from_seed(seed?))
}
