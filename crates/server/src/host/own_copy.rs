//! What a node notes of its copy of a finished round's record, so that it need not load the round to know how that stands.

use std::{collections::BTreeMap, fs, io, path::PathBuf};

use parmix_api::Mirror as Verdict;
use parmix_core::disk::Disk;
use parmix_crypto::Digest;
use parmix_system::durable::write_durably;
use serde::{Deserialize, Serialize};

use crate::{folder::RoundFolder, node::Node, short_files};

/// It is written once the node holds all that it signed for, and has done what its settings ask and its disk allows.
#[derive(Serialize, Deserialize)]
pub(super) struct OwnCopy {
    pub verdict: Verdict,
    /// How many of the record's blobs it held.
    blobs: usize,
    /// Their lengths. Version 0.4.0 only counted them.
    #[serde(default)]
    lens: Option<BTreeMap<Digest, u64>>,
    /// The free space that it would take to go on, if there was too little.
    #[serde(default)]
    pub awaited_bytes: u64,
}

impl OwnCopy {
    pub(super) fn file(folder: &RoundFolder) -> PathBuf {
        folder.data_dir().join("verdict.json")
    }

    pub(super) fn of(node: &Node) -> Self {
        let (mirror, mut lens) = (&node.results.mirror, BTreeMap::new());
        for held in node.ledger.snapshot().progress.record_blobs() {
            if node.files.holds(held.blob) {
                lens.insert(held.blob.digest, held.blob.len);
            }
        }
        let (verdict, awaited_bytes) = (mirror.status(), mirror.room.awaited_bytes());
        Self { verdict, blobs: lens.len(), lens: Some(lens), awaited_bytes }
    }

    pub(super) fn write(&self, folder: &RoundFolder) -> io::Result<()> {
        write_durably(&Self::file(folder), &serde_json::to_vec(self)?)
    }

    pub(super) fn read(folder: &RoundFolder) -> Option<Self> {
        serde_json::from_slice(&fs::read(Self::file(folder)).ok()?).ok()
    }

    /// Whether the blobs that the node held are still there.
    pub(super) fn is_whole(&self, folder: &RoundFolder) -> bool {
        let dir = folder.data_dir().join("blobs");
        let is_there = |(digest, &len): (&Digest, &u64)| {
            fs::metadata(dir.join(digest.to_string())).is_ok_and(|file| file.len() == len)
        };
        match &self.lens {
            // After a power cut, some files are right only once the store has read its log.
            _ if dir.join(short_files::LOG).exists() => false,
            Some(lens) => lens.iter().all(is_there),
            // A bare count of a partial copy does not show that it has what the server signed for.
            None if self.verdict == Verdict::Partial => false,
            None => fs::read_dir(&dir).map_or(0, Iterator::count) >= self.blobs,
        }
    }
}

#[test]
fn no_other_file_stands_in_for_a_blob_that_is_lost_or_cut_short() -> io::Result<()> {
    let dir = tempfile::tempdir()?;
    let folder = crate::folder::Folder::new(dir.path());
    let (folder, digest) =
        (folder.round(parmix_crypto::RoundId(Digest::default())), Digest::of(b"blob"));
    let blobs = folder.data_dir().join("blobs");
    fs::create_dir_all(&blobs)?;
    let lens = Some([(digest, 4)].into());
    OwnCopy { verdict: Verdict::Verified, blobs: 1, lens, awaited_bytes: 0 }.write(&folder)?;
    let is_whole = || OwnCopy::read(&folder).is_some_and(|copy| copy.is_whole(&folder));
    fs::write(blobs.join(Digest::of(b"other").to_string()), b"other")?;
    assert!(!is_whole());
    fs::write(blobs.join(digest.to_string()), b"bl")?;
    assert!(!is_whole());
    fs::write(blobs.join(digest.to_string()), b"blob")?;
    assert!(is_whole());
    Ok(())
}
