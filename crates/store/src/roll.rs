//! `roll.bin`, read a key at a time.

use std::{
    fs::{self, File, Metadata},
    io::{BufReader, Read},
    path::{Path, PathBuf},
};

use parmix_crypto::Digest;
use parmix_protocol::store::{RollStore, StoreError};

use crate::{
    Alarm,
    pages::{NamedFile, checksum, io_error},
};

const PAGE_BYTES: u64 = 4096;
/// The file is hashed in pieces of this size, which is a whole number of pages.
const PIECE_BYTES: usize = 1 << 18;

/// A roll that stays in its file. Give it to `Roll::new`, which checks it against the manifest.
///
/// It has no cache. A key is read about once, and the operating system keeps the pages that it has room for.
pub struct DiskRoll {
    file: NamedFile,
    digest: Digest,
    len: u64,
    checksums: Vec<u64>,
    /// Where the checksums are kept for the next start, if they are.
    sums_file: Option<PathBuf>,
}

impl DiskRoll {
    /// Reads the whole file once, for its hash and for the checksums of the very bytes that were hashed.
    pub fn open(path: &Path, alarm: Alarm) -> Result<Self, StoreError> {
        let file = File::open(path).map_err(io_error(path))?;
        let (mut hasher, mut checksums) = (blake3::Hasher::new(), Vec::new());
        let (mut reader, mut piece) = (BufReader::new(&file), Vec::with_capacity(PIECE_BYTES));
        loop {
            piece.clear();
            let read = (&mut reader).take(PIECE_BYTES as u64).read_to_end(&mut piece);
            read.map_err(io_error(path))?;
            hasher.update(&piece);
            checksums.extend(piece.chunks(PAGE_BYTES as usize).map(checksum));
            if piece.len() < PIECE_BYTES {
                break;
            }
        }
        let file = NamedFile { file, name: path.display().to_string(), alarm };
        let (digest, len) = (Digest(hasher.finalize().into()), hasher.count());
        Ok(Self { file, digest, len, checksums, sums_file: None })
    }

    /// As [`open`](Self::open), for a folder that only this user writes to. It keeps the hash and the checksums
    /// beside the roll, in `roll.sums`, and from then on reads only those: a five-hundredth of the roll.
    ///
    /// Each page is still checked when it is read. One that fails removes `roll.sums`, so the next call hashes the roll.
    pub fn open_own(path: &Path, alarm: Alarm) -> Result<Self, StoreError> {
        let file = File::open(path).map_err(io_error(path))?;
        let (metadata, sums_file) =
            (file.metadata().map_err(io_error(path))?, path.with_extension("sums"));
        let kept = fs::read(&sums_file).unwrap_or_default();
        if let Some((digest, checksums)) = parse_sums(&kept, &metadata) {
            let file = NamedFile { file, name: path.display().to_string(), alarm };
            let (len, sums_file) = (metadata.len(), Some(sums_file));
            return Ok(Self { file, digest, len, checksums, sums_file });
        }
        let roll = Self::open(path, alarm)?;
        let mut body = roll.digest.0.to_vec();
        body.extend(roll.checksums.iter().flat_map(|sum| sum.to_le_bytes()));
        // A write that fails or is torn costs only the time of hashing again.
        let _ = fs::write(&sums_file, [&seal(&body, &metadata).0[..], &body].concat());
        Ok(Self { sums_file: Some(sums_file), ..roll })
    }
}

/// Binds the kept sums to the roll's file as it was, so that a roll which was replaced or edited is hashed again.
fn seal(body: &[u8], roll: &Metadata) -> Digest {
    #[cfg(unix)]
    let identity = {
        use std::os::unix::fs::MetadataExt;
        [roll.len(), roll.ino(), roll.mtime() as u64, roll.mtime_nsec() as u64]
    };
    // The audit page links this crate, and keeps no sums.
    #[cfg(not(unix))]
    let identity = [roll.len()];
    Digest::tagged("parmix v4 roll sums", &[identity.map(u64::to_le_bytes).as_flattened(), body])
}

fn parse_sums(kept: &[u8], roll: &Metadata) -> Option<(Digest, Vec<u64>)> {
    let (_, body) = kept.split_first_chunk().filter(|(own, body)| **own == seal(body, roll).0)?;
    let (digest, sums) = body.split_first_chunk()?;
    let sums = Vec::from_iter(sums.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    (sums.len() as u64 == roll.len().div_ceil(PAGE_BYTES)).then_some((Digest(*digest), sums))
}

impl RollStore for DiskRoll {
    fn name(&self) -> (Digest, u64) {
        (self.digest, self.len)
    }

    fn read(&self, mut offset: u64, mut bytes: &mut [u8]) -> Result<(), StoreError> {
        self.file.alarm.check()?;
        let mut buffer = [0; PAGE_BYTES as usize];
        while !bytes.is_empty() {
            let (number, skipped) = (offset / PAGE_BYTES, offset % PAGE_BYTES);
            let sum = self.checksums.get(number as usize).expect("the caller stays within it");
            let start = offset - skipped;
            // The last page may be short.
            let (page, _) = buffer.split_at_mut(PAGE_BYTES.min(self.len - start) as usize);
            self.file.read_checked(start, page, *sum).inspect_err(|_| {
                let _ = self.sums_file.as_ref().map(fs::remove_file);
            })?;
            let (_, rest) = page.split_at(skipped as usize);
            let (now, later) = bytes.split_at_mut(bytes.len().min(rest.len()));
            now.copy_from_slice(rest.split_at(now.len()).0);
            (offset, bytes) = (start + PAGE_BYTES, later);
        }
        Ok(())
    }

    /// This reads just the one page. A plain read beside cached pages makes Linux read ahead, too.
    #[cfg(target_os = "linux")]
    fn prefetch(&self, offset: u64) {
        use rustix::fs::{Advice, fadvise};
        let (start, len) = (offset - offset % PAGE_BYTES, std::num::NonZero::new(PAGE_BYTES));
        // If the file has failed, the read that follows says so.
        let _ = fadvise(&self.file.file, start, len, Advice::WillNeed);
    }
}
