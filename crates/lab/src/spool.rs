//! Values that are too many for memory, in a file that is written once and then read several times.

use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Write},
    marker::PhantomData,
    path::PathBuf,
    sync::OnceLock,
};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};

/// Its file is removed when it is dropped.
pub struct Spool<T> {
    path: PathBuf,
    len: usize,
    failure: OnceLock<io::Error>,
    values: PhantomData<T>,
}

impl<T: BorshSerialize + BorshDeserialize> Spool<T> {
    /// Writes all the `values`, or stops at the first error.
    pub fn write(path: PathBuf, values: impl Iterator<Item = Result<T>>) -> Result<Self> {
        let mut spool = Self { path, len: 0, failure: OnceLock::new(), values: PhantomData };
        let cannot_write = || format!("cannot write {}", spool.path.display());
        let mut file = BufWriter::new(File::create(&spool.path).with_context(cannot_write)?);
        for value in values {
            value?.serialize(&mut file).with_context(cannot_write)?;
            spool.len += 1;
        }
        file.flush().with_context(cannot_write)?;
        Ok(spool)
    }

    /// The values, in order. A failed read ends them early, and makes [`check`](Self::check) fail.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        let note = |error| drop(self.failure.set(error));
        let mut file = File::open(&self.path).map(BufReader::new).map_err(note).ok();
        (0..self.len).map_while(move |_| T::deserialize_reader(file.as_mut()?).map_err(note).ok())
    }

    /// An error if any reading so far has missed values.
    pub fn check(&self) -> Result<()> {
        let Some(error) = self.failure.get() else { return Ok(()) };
        bail!("cannot read {}: {error}", self.path.display())
    }
}

impl<T> Drop for Spool<T> {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_that_misses_values_fails_the_check() {
        let dir = tempfile::tempdir().unwrap();
        let spool = Spool::write(dir.path().join("spool"), (0..5u32).map(Ok)).unwrap();
        assert!(spool.iter().eq(0..5) && spool.iter().eq(0..5) && spool.check().is_ok());
        File::options().write(true).open(&spool.path).unwrap().set_len(12).unwrap();
        assert!(spool.iter().eq(0..3) && spool.check().is_err());
    }
}
