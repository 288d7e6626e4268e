//! Files of one JSON value a line, read and written without holding them whole.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Serialize, de::DeserializeOwned};

const CHUNK_LINES: usize = 16_384;

/// Hands `each` the file's values in order, a chunk at a time. Chunks are parsed on all cores.
pub fn read_chunks<T: DeserializeOwned + Send>(
    path: &Path,
    mut each: impl FnMut(Vec<T>) -> Result<()>,
) -> Result<()> {
    let cannot_read = || format!("cannot read {}", path.display());
    let file = File::open(path).with_context(cannot_read)?;
    let mut lines = BufReader::with_capacity(1 << 20, file).lines().zip(1u64..);
    loop {
        let chunk = (lines.by_ref().take(CHUNK_LINES))
            .map(|(line, number)| Ok((line.with_context(cannot_read)?, number)))
            .collect::<Result<Vec<_>>>()?;
        if chunk.is_empty() {
            return Ok(());
        }
        let parse = |(line, number): &(String, u64)| {
            serde_json::from_str(line).with_context(|| format!("{}, line {number}", path.display()))
        };
        let filled = chunk.par_iter().filter(|(line, _)| !line.trim().is_empty());
        each(filled.map(parse).collect::<Result<_>>()?)?;
    }
}

/// All the values of a small file.
pub fn read<T: DeserializeOwned + Send>(path: &Path) -> Result<Vec<T>> {
    let mut all = Vec::new();
    read_chunks(path, |chunk| {
        all.extend(chunk);
        Ok(())
    })?;
    Ok(all)
}

/// A file being written. Its last lines are only certain to be there after [`Writer::finish`].
pub struct Writer(BufWriter<File>);

impl Writer {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self(BufWriter::with_capacity(1 << 20, file)))
    }

    pub fn push(&mut self, value: &impl Serialize) -> Result<()> {
        push(&mut self.0, value)
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(self.0.flush()?)
    }
}

/// Writes `value` as one line.
pub fn push(to: &mut impl Write, value: &impl Serialize) -> Result<()> {
    serde_json::to_writer(&mut *to, value)?;
    Ok(to.write_all(b"\n")?)
}

/// Writes `values`, one a line.
pub fn write(path: &Path, values: impl IntoIterator<Item: Serialize>) -> Result<()> {
    let mut writer = Writer::create(path)?;
    values.into_iter().try_for_each(|value| writer.push(&value))?;
    writer.finish()
}

/// Reads a file that is one JSON value.
pub fn read_one<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&text).with_context(|| format!("{} is not valid", path.display()))
}

/// Writes a file that is one JSON value, laid out for people.
pub fn write_one(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
