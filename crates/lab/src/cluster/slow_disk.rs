//! Makes a node's syncs take longer, with no privilege and no change to `parmix`.

use std::{
    fs,
    path::{self, Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/slow_disk.so"));

/// The library that one node loads, and the file in which that looks for the delay at each sync.
pub struct SlowDisk {
    library: PathBuf,
    delay_file: PathBuf,
    delay_ms: u64,
}

impl SlowDisk {
    /// Puts its files beside the node's folder. There is no delay yet.
    pub fn beside(dir: &Path) -> Result<Self> {
        let dir = path::absolute(dir)?;
        let (library, delay_file) = (dir.with_extension("so"), dir.with_extension("sync-delay"));
        fs::write(&library, LIBRARY).context("cannot write the library that slows a disk")?;
        let disk = Self { library, delay_file, delay_ms: 0 };
        // The loader only warns of a library that it cannot load, and the fault would then do nothing.
        let mut trial = Command::new("true");
        disk.apply_to(&mut trial);
        let said = trial.output().context("cannot run `true`")?.stderr;
        ensure!(
            said.is_empty(),
            "slow-disk needs an --out whose path has no space or colon, on a disk that may hold programs: {}",
            String::from_utf8_lossy(&said)
        );
        Ok(disk)
    }

    pub fn apply_to(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library).env("PARMIX_SYNC_DELAY_FILE", &self.delay_file);
    }

    /// Starts or ends one fault. Those in force add up.
    pub fn set_slowed(&mut self, by_ms: u32, slowed: bool) -> Result<()> {
        let change_ms = if slowed { i64::from(by_ms) } else { -i64::from(by_ms) };
        self.delay_ms = self.delay_ms.saturating_add_signed(change_ms);
        let draft = self.delay_file.with_extension("sync-draft");
        fs::write(&draft, self.delay_ms.to_string())
            .and_then(|()| fs::rename(&draft, &self.delay_file))
            .context("cannot slow a node's disk")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn each_kind_of_sync_waits_for_all_the_delays_in_force() {
        let dir = tempfile::tempdir().unwrap();
        let mut disk = SlowDisk::beside(&dir.path().join("node")).unwrap();
        for (by_ms, slowed) in [(200, true), (7000, true), (300, true), (7000, false)] {
            disk.set_slowed(by_ms, slowed).unwrap();
        }
        assert_eq!(fs::read_to_string(&disk.delay_file).unwrap(), "500");
        for kind in ["conv=fsync", "conv=fdatasync"] {
            let mut write = Command::new("dd");
            write.args(["if=/dev/null", "of=file", "status=none", kind]).current_dir(&dir);
            disk.apply_to(&mut write);
            let began = Instant::now();
            assert!(write.status().unwrap().success() && began.elapsed().as_millis() >= 500);
        }
    }

    #[test]
    fn a_library_that_cannot_be_loaded_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        assert!(SlowDisk::beside(&dir.path().join("two words")).is_err());
    }
}
