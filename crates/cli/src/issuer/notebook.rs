//! A secret's file: a fixed head, and then notes that are only ever appended.
//!
//! Notes are written in batches, each `"note" ‖ u32(length) ‖ the notes, in borsh ‖ checksum`. A batch counts
//! whole or not at all. Once it is synced an empty batch follows it, so a bad batch at the end of the file is one
//! that no command has acted on, and a bad one anywhere else is damage.
//!
//! The file is changed only in place, so that no old copy is left on the disk for `parmix forget` to miss.

use std::{
    fs::{File, TryLockError},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use zeroize::Zeroizing;

use crate::files;

const MAGIC: &[u8; 4] = b"note";
const FRAMING_LEN: usize = MAGIC.len() + size_of::<u32>() + size_of::<Digest>();

/// The calls that change a file.
pub trait Disk {
    fn write(&mut self, bytes: &[u8], at: u64) -> io::Result<()>;
    fn cut(&mut self, len: u64) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

impl Disk for File {
    fn write(&mut self, bytes: &[u8], at: u64) -> io::Result<()> {
        self.write_all_at(bytes, at)
    }

    fn cut(&mut self, len: u64) -> io::Result<()> {
        self.set_len(len)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_all()
    }
}

/// What a notebook holds, with a head of `N` bytes.
pub struct Contents<const N: usize, T> {
    pub head: Zeroizing<[u8; N]>,
    pub notes: Vec<T>,
}

/// A notebook that is open for writing, and locked.
pub struct Notebook<D = File> {
    path: PathBuf,
    disk: D,
    /// Where the next batch goes. A crash may have left part of one there.
    end: u64,
    /// The last batch, until this process has written and synced it. After a failed sync Linux still shows the
    /// bytes, and lets the next sync succeed without them.
    doubtful: Zeroizing<Vec<u8>>,
}

/// Reads a notebook, once no command is writing to it.
pub fn read<const N: usize, T: BorshDeserialize>(path: &Path) -> Result<Contents<N, T>> {
    let file = File::open(path).and_then(|file| {
        say_if_held(path, file.try_lock_shared());
        file.lock_shared().map(|()| file)
    });
    Ok(load(path, file)?.1)
}

impl Notebook {
    /// Waits until no other command is using the notebook.
    pub fn open<const N: usize, T: BorshDeserialize>(
        path: &Path,
    ) -> Result<(Self, Contents<N, T>)> {
        let file = File::options().read(true).write(true).open(path);
        let file = file.and_then(|file| {
            say_if_held(path, file.try_lock());
            file.lock().map(|()| file)
        });
        load(path, file)
    }
}

/// The other command may be waiting for a person, who must know that it holds this one up.
fn say_if_held(path: &Path, attempt: Result<(), TryLockError>) {
    if matches!(attempt, Err(TryLockError::WouldBlock)) {
        eprintln!("Waiting for another parmix command, which is using {}.", path.display());
    }
}

fn load<const N: usize, T: BorshDeserialize>(
    path: &Path,
    file: io::Result<File>,
) -> Result<(Notebook, Contents<N, T>)> {
    let mut bytes = Zeroizing::new(Vec::new());
    let file = file.and_then(|mut file| file.read_to_end(&mut bytes).map(|_| file));
    let file = file.with_context(|| format!("cannot read {}", path.display()))?;
    Notebook::parse(path, file, &bytes)
}

impl<D: Disk> Notebook<D> {
    fn parse<const N: usize, T: BorshDeserialize>(
        path: &Path,
        disk: D,
        bytes: &[u8],
    ) -> Result<(Self, Contents<N, T>)> {
        let damaged = || format!("{} is damaged; put back its newest backup", path.display());
        let head = Zeroizing::new(*bytes.first_chunk::<N>().with_context(damaged)?);
        ensure!(
            *head != [0; N],
            "`parmix forget` has begun to destroy {}; run that again",
            path.display()
        );
        let (mut notes, mut last) = (Vec::new(), N..N);
        while let Some(mut body) = batch_at(bytes, last.end) {
            last = last.end..last.end + FRAMING_LEN + body.len();
            while !body.is_empty() {
                notes.push(T::deserialize(&mut body).with_context(damaged)?);
            }
        }
        ensure!((last.end..bytes.len()).all(|at| batch_at(bytes, at).is_none()), damaged());
        // A torn first batch has zeros for the bytes that it lacks. Anything else must not be cut off.
        let mut start = bytes.iter().skip(N).zip(MAGIC);
        ensure!(
            !last.is_empty() || start.all(|(byte, magic)| byte == magic || *byte == 0),
            "{} is damaged, or from an older version of parmix; finish its round with that version",
            path.display()
        );
        let (path, end) = (path.to_owned(), last.end as u64);
        let doubtful = Zeroizing::new(bytes.get(last).unwrap_or_default().to_vec());
        Ok((Self { path, disk, end, doubtful }, Contents { head, notes }))
    }

    /// When this returns, these notes and all earlier ones are on the disk. After a failure, open it again.
    pub fn append<T: BorshSerialize>(&mut self, notes: &[T]) -> Result<()> {
        let mut body = Zeroizing::new(Vec::new());
        for note in notes {
            note.serialize(&mut *body)?;
        }
        self.write(&body).with_context(|| files::cannot_write(&self.path))
    }

    fn write(&mut self, body: &[u8]) -> Result<()> {
        let doubtful = std::mem::take(&mut self.doubtful);
        self.disk.cut(self.end)?;
        if !doubtful.is_empty() {
            self.disk.write(&doubtful, self.end - doubtful.len() as u64)?;
            self.disk.sync()?;
        }
        if !body.is_empty() {
            self.write_batch(body)?;
        }
        if !body.is_empty() || doubtful.len() > FRAMING_LEN {
            self.write_batch(&[])?;
        }
        Ok(())
    }

    fn write_batch(&mut self, body: &[u8]) -> Result<()> {
        let len = u32::try_from(body.len())?.to_le_bytes();
        let batch = Zeroizing::new([MAGIC, &len, body, &checksum(self.end, body).0].concat());
        self.disk.write(&batch, self.end)?;
        self.disk.sync()?;
        self.end += batch.len() as u64;
        Ok(())
    }
}

/// The body of the batch that starts here, if it is whole.
fn batch_at(bytes: &[u8], at: usize) -> Option<&[u8]> {
    let (&len, rest) = bytes.get(at..)?.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(len) as usize)?;
    rest.starts_with(&checksum(at as u64, body).0).then_some(body)
}

fn checksum(at: u64, body: &[u8]) -> Digest {
    Digest::tagged("parmix v3 issuer notes", &[&at.to_le_bytes(), body])
}

#[cfg(test)]
#[allow(clippy::indexing_slicing, clippy::unwrap_used, reason = "this is a test")]
mod tests {
    use super::*;

    /// A file under Linux's page cache. A sync that fails leaves its bytes readable, and no later one writes them.
    #[derive(Default)]
    struct Cached {
        cache: Vec<u8>,
        dirty: Vec<usize>,
        disk: Vec<u8>,
        syncs: usize,
        failing_sync: usize,
    }

    impl Disk for &mut Cached {
        fn write(&mut self, bytes: &[u8], at: u64) -> io::Result<()> {
            let range = at as usize..at as usize + bytes.len();
            self.cache.resize(self.cache.len().max(range.end), 0);
            self.cache[range.clone()].copy_from_slice(bytes);
            self.dirty.extend(range);
            Ok(())
        }

        fn cut(&mut self, len: u64) -> io::Result<()> {
            self.cache.truncate(len as usize);
            Ok(())
        }

        fn sync(&mut self) -> io::Result<()> {
            let dirty = std::mem::take(&mut self.dirty);
            self.disk.resize(self.cache.len(), 0);
            self.syncs += 1;
            if self.syncs == self.failing_sync {
                return Err(io::ErrorKind::StorageFull.into());
            }
            dirty.into_iter().for_each(|at| self.disk[at] = self.cache[at]);
            Ok(())
        }
    }

    impl Cached {
        fn holding(bytes: &[u8]) -> Self {
            Self { cache: bytes.to_vec(), disk: bytes.to_vec(), ..Self::default() }
        }

        /// One command's work. Returns the notes that it may then act on.
        fn append(&mut self, notes: &[u32]) -> Result<Vec<u32>> {
            let bytes = self.cache.clone();
            let (mut notebook, found) = Notebook::parse::<1, u32>(Path::new("a"), self, &bytes)?;
            notebook.append(notes).map(|()| [&found.notes, notes].concat())
        }
    }

    #[test]
    fn notes_that_a_command_acts_on_survive_an_earlier_failed_sync_and_a_power_cut() {
        for failing_sync in 1..=8 {
            let mut file = Cached { failing_sync, ..Cached::holding(&[7]) };
            for notes in [&[1, 2][..], &[], &[3], &[4], &[]] {
                if let Ok(trusted) = file.append(notes) {
                    let after_cut = Cached::holding(&file.disk).append(&[]).unwrap();
                    assert_eq!(after_cut, trusted, "sync {failing_sync} failed");
                }
            }
            assert!(file.syncs >= failing_sync);
        }
    }

    #[test]
    fn a_torn_batch_counts_as_unwritten() {
        let mut file = Cached::holding(&[7]);
        file.append(&[1]).unwrap();
        let start = file.disk.len();
        file.append(&[2, 3]).unwrap();
        let whole = &file.disk[..file.disk.len() - FRAMING_LEN];
        for tear in start..whole.len() {
            let zeros_after = [&whole[..tear], &vec![0; whole.len() - tear]].concat();
            let zeros_before = [&whole[..start], &vec![0; tear + 1 - start], &whole[tear + 1..]];
            for torn in [whole[..tear].to_vec(), zeros_after, zeros_before.concat()] {
                let mut file = Cached::holding(&torn);
                file.append(&[4]).unwrap();
                assert_eq!(file.append(&[]).unwrap(), [1, 4]);
            }
        }
    }

    #[test]
    fn a_file_in_another_format_is_left_alone() {
        let mut file = Cached::holding(&[7, 1, 0, 0, 0, 9]);
        assert!(file.append(&[1]).is_err() && file.cache.len() == 6);
    }

    #[test]
    fn a_flipped_bit_never_loses_a_note_in_silence() {
        let mut file = Cached::holding(&[7]);
        file.append(&[1]).and_then(|_| file.append(&[2])).unwrap();
        for at in 1..file.disk.len() {
            let mut flipped = file.disk.clone();
            flipped[at] ^= 1;
            match Cached::holding(&flipped).append(&[]) {
                Ok(notes) => assert_eq!(notes, [1, 2]),
                Err(error) => assert!(error.to_string().contains("is damaged")),
            }
        }
    }
}
