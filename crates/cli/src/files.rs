//! Reading and writing the files that commands name, with errors that name them too.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use parmix_protocol::Round;
use parmix_server::durable::{write_durably, write_secret};
use parmix_store::{Alarm, DiskRoll};
use zeroize::Zeroizing;

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Hashes a roll, which may be larger than the memory.
pub fn open_roll(path: &Path) -> Result<DiskRoll> {
    fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(DiskRoll::open(path, Alarm::default())?)
}

pub fn read_round(path: &Path) -> Result<Round> {
    Round::parse(&read(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// Writes a new public file, durably.
pub fn create(path: &Path, bytes: &[u8]) -> Result<()> {
    must_be_new(path)?;
    write_durably(path, bytes).with_context(|| cannot_write(path))
}

/// Writes a new file that only its owner can read, durably.
pub fn create_secret(path: &Path, bytes: &[u8]) -> Result<()> {
    must_be_new(path)?;
    write_secret(path, bytes).with_context(|| cannot_write(path))
}

pub fn must_be_new(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "{} exists already; move it away, or name another", path.display());
    Ok(())
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

pub fn random_seed() -> Result<Zeroizing<[u8; 32]>> {
    let mut seed = Zeroizing::new([0; 32]);
    getrandom::fill(seed.as_mut()).context("the operating system gave no randomness")?;
    Ok(seed)
}
