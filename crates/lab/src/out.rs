//! The folder that a rehearsal leaves.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

use crate::cluster;

/// The `--out` folder.
#[derive(Clone)]
pub struct Out(PathBuf);

macro_rules! files {
    ($($method:ident $name:literal),* $(,)?) => {
        impl Out {
            const NAMES: &[&str] = &[$($name),*];
            $(pub fn $method(&self) -> PathBuf { self.0.join($name) })*
        }
    };
}

files! {
    history "history.jsonl",
    reported "reported.bin",
    inputs "inputs.jsonl",
    output "output.jsonl",
    shuffles "shuffles.jsonl",
    timeline "timeline.jsonl",
    anonymity "anonymity.json",
    summary "summary.json",
    summaries "summaries.jsonl",
    record "record",
    logs "logs",
    nodes "nodes",
    manifest "manifest.json",
    seed "seed.json",
    authority "authority.pem",
    beside "beside",
}

impl Out {
    /// Uses a folder without changing it.
    pub fn existing(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    /// Makes the folder, and clears it of an earlier rehearsal's files and of nothing else.
    pub fn fresh(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let mark = dir.join(".rehearsal");
        for path in Self::NAMES.iter().map(|name| dir.join(name)).filter(|path| path.exists()) {
            ensure!(mark.exists(), "no rehearsal made {}; name another --out", path.display());
            let removed =
                if path.is_file() { fs::remove_file(&path) } else { cluster::remove(&path) };
            removed.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        fs::write(mark, "").with_context(|| format!("cannot write in {}", dir.display()))?;
        Ok(Self::existing(dir))
    }
}
