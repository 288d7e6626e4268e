//! `roll.bin`, read a key at a time.

use std::{
    fs::File,
    io::{BufReader, Read},
    path::Path,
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
        Ok(Self { file, digest: Digest(hasher.finalize().into()), len: hasher.count(), checksums })
    }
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
            self.file.read_checked(start, page, *sum)?;
            let (_, rest) = page.split_at(skipped as usize);
            let (now, later) = bytes.split_at_mut(bytes.len().min(rest.len()));
            now.copy_from_slice(rest.split_at(now.len()).0);
            (offset, bytes) = (start + PAGE_BYTES, later);
        }
        Ok(())
    }
}
