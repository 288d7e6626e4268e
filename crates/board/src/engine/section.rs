//! A file of the vote journal, which can still be read after a write has failed.
//!
//! On ext4 a page whose sync has failed cannot be read once it has left the cache, and the journal could not be
//! copied at the next start. So what a failed write added is cut off at once. In case the process is killed first,
//! the engine's wish to have its pages dropped from the cache is not passed on.
//!
//! The kernel reports a failed writeback once, to whichever call meets it. So no read goes round the cache, which
//! would start a writeback and hide its outcome, and after any failed write no sync counts.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use parking_lot::Mutex;

use crate::{tasks::Tasks, timings::Part};

pub(crate) struct Section<B> {
    file: B,
    lens: Mutex<Lens>,
    /// Counts the time that syncs take.
    tasks: Option<Tasks>,
}

#[derive(Clone, Copy)]
struct Lens {
    written: u64,
    /// No sync has succeeded beyond this, so no vote there has been sent.
    kept: u64,
    has_failed: bool,
}

impl<B: Blob> Section<B> {
    pub fn new(file: B, len: u64) -> Self {
        Self {
            file,
            lens: Mutex::new(Lens { written: len, kept: len, has_failed: false }),
            tasks: None,
        }
    }

    pub fn timed_by(self, tasks: Tasks) -> Self {
        Self { tasks: Some(tasks), ..self }
    }

    async fn timed<T>(&self, syncs: bool, work: impl Future<Output = T>) -> T {
        match &self.tasks {
            Some(tasks) if syncs => tasks.timed(Part::SyncVote, work).await,
            _ => work.await,
        }
    }

    async fn end_sync(&self, outcome: Result<(), Error>) -> Result<(), Error> {
        let (outcome, kept) = {
            let mut lens = self.lens.lock();
            let outcome =
                outcome.and(if lens.has_failed { Err(Error::WriteFailed) } else { Ok(()) });
            lens.has_failed = outcome.is_err();
            if outcome.is_ok() {
                lens.kept = lens.written;
            }
            (outcome, lens.kept)
        };
        if outcome.is_err() {
            // The engine stops at the first error, which is the one to report.
            let _ = self.resize(kept).await;
        }
        outcome
    }
}

impl<B: Blob> Blob for Section<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.file.read_at_buf(offset, len, bufs, options.without(ReadOptions::DONT_CACHE)).await
    }

    async fn read_at(
        &self,
        offset: u64,
        len: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.file.read_at(offset, len, options.without(ReadOptions::DONT_CACHE)).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bufs = bufs.into();
        {
            let mut lens = self.lens.lock();
            lens.written = lens.written.max(offset + bufs.len() as u64);
        }
        let options = options.without(WriteOptions::DONT_CACHE);
        let syncs = options.contains(WriteOptions::SYNC);
        let outcome = self.timed(syncs, self.file.write_at(offset, bufs, options)).await;
        if syncs || outcome.is_err() { self.end_sync(outcome).await } else { outcome }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.file.resize(len).await?;
        let mut lens = self.lens.lock();
        *lens = Lens { written: len, kept: lens.kept.min(len), ..*lens };
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.end_sync(self.timed(true, self.file.sync()).await).await
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::buffer::paged::Writer;
    use futures::executor::block_on;

    use super::*;
    use crate::{
        engine::journal::{BUFFER, page_cache},
        store::{File, simulated::Folder},
    };

    #[test]
    fn a_failed_sync_cuts_off_only_what_was_written_since_the_last_that_succeeded() {
        let file = Folder::empty().file("votes");
        file.write(0, &[1; 10]).unwrap();
        let section = Section::new(file.clone(), 10);
        block_on(async {
            section.write_at(10, vec![2; 10], WriteOptions::SYNC).await.unwrap();
            section.write_at(20, vec![3; 10], WriteOptions::default()).await.unwrap();
            section.sync().await.unwrap();
            section.write_at(25, vec![4; 20], WriteOptions::default()).await.unwrap();
            section.end_sync(Err(Error::WriteFailed)).await.unwrap_err();
        });
        assert_eq!(file.len().unwrap(), 30);
    }

    #[test]
    fn after_a_failure_no_kind_of_sync_succeeds_though_the_file_says_so() {
        let file = Folder::empty().file("votes");
        let section = Section::new(file.clone(), 0);
        block_on(async {
            section.end_sync(Err(Error::WriteFailed)).await.unwrap_err();
            section.write_at(0, vec![1; 10], WriteOptions::SYNC).await.unwrap_err();
            section.sync().await.unwrap_err();
            section.start_sync().await.await.unwrap_err();
        });
        assert_eq!(file.len().unwrap(), 0);
    }

    /// What the library reads from a file with these bytes, and the bytes once it has appended and synced `more`.
    fn reopen(bytes: &[u8], more: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let file = Folder::empty().file("votes");
        file.write(0, bytes).unwrap();
        let (section, len) = (Section::new(file.clone(), bytes.len() as u64), bytes.len() as u64);
        let read = block_on(async {
            let writer = Writer::new(section, len, BUFFER.get(), page_cache()).await.unwrap();
            let read = writer.read_at(0, writer.size() as usize).await.unwrap().coalesce();
            writer.append(more).await.unwrap().0.sync().await.unwrap();
            read.as_ref().to_vec()
        });
        (read, file.read(0, file.len().unwrap() as usize).unwrap())
    }

    /// Every file that a write from `before` to `after` can leave, if each byte that differs lands or not.
    fn tears(before: &[u8], after: &[u8]) -> Vec<Vec<u8>> {
        let mut files = vec![before.to_vec()];
        for place in (0..after.len()).filter(|&place| before[place] != after[place]) {
            let mut landed = files.clone();
            landed.iter_mut().for_each(|file| file[place] = after[place]);
            files.extend(landed);
        }
        files
    }

    /// The library leaves a torn write's bytes in the page, and a second torn write can make them valid. A vote is
    /// sent only after its sync, so that is harmless as long as it never takes the place of a vote that was synced.
    #[test]
    fn two_torn_writes_can_revive_a_vote_that_was_never_sent_but_never_displace_one_that_was() {
        let synced = reopen(&[], b"s").1;
        for first in tears(&synced, &reopen(&synced, b"ab").1) {
            for more in [&b"a"[..], b"x", b"axy"] {
                let (known, second) = reopen(&first, more);
                assert!(known == b"s" || known == b"sab");
                let sent = [&known, more].concat();
                assert_eq!(reopen(&second, &[]).0, sent);
                for torn in tears(&first, &second) {
                    let read = reopen(&torn, &[]).0;
                    let is_revived = known == b"s" && read == b"sab";
                    assert!(read == known || read == sent || is_revived, "{read:?}");
                }
            }
        }
    }
}
