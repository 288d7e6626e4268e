//! A file of the vote journal, which can still be read after a write has failed.
//!
//! On ext4 a page whose sync has failed cannot be read once it has left the cache, and the journal could not be
//! copied at the next start. So what a failed write added is cut off at once. In case the process is killed first,
//! the engine's wish to have its pages dropped from the cache is not passed on.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use parking_lot::Mutex;

pub(crate) struct Section<B> {
    file: B,
    lens: Mutex<Lens>,
}

#[derive(Clone, Copy)]
struct Lens {
    written: u64,
    /// No sync has succeeded beyond this, so no vote there has been sent.
    kept: u64,
}

impl<B: Blob> Section<B> {
    pub fn new(file: B, len: u64) -> Self {
        Self { file, lens: Mutex::new(Lens { written: len, kept: len }) }
    }

    fn keep_all(&self) {
        let mut lens = self.lens.lock();
        lens.kept = lens.written;
    }

    async fn end_sync(&self, outcome: Result<(), Error>) -> Result<(), Error> {
        if outcome.is_ok() {
            self.keep_all();
        } else {
            let kept = self.lens.lock().kept;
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
        self.file.read_at_buf(offset, len, bufs, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        len: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.file.read_at(offset, len, options).await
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
        let outcome = self.file.write_at(offset, bufs, options).await;
        if options.contains(WriteOptions::SYNC) { self.end_sync(outcome).await } else { outcome }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.file.resize(len).await?;
        let mut lens = self.lens.lock();
        *lens = Lens { written: len, kept: lens.kept.min(len) };
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        self.end_sync(self.file.sync().await).await
    }

    async fn start_sync(&self) -> Handle<()> {
        // Its outcome is not seen here, so it counts as a success.
        self.keep_all();
        self.file.start_sync().await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;
    use crate::store::{File, simulated::Folder};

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
}
