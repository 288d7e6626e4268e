//! A file of the vote journal, whose writes stay in the system's cache.
//!
//! The engine asks for its pages to be dropped once written. On ext4 a page whose sync has failed then cannot be
//! read at all, and the journal could not be copied at the next start.

use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};

pub(crate) struct Section<B>(pub B);

impl<B: Blob> Blob for Section<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        bufs: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at_buf(offset, len, bufs, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        len: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.0.read_at(offset, len, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bufs: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.0.write_at(offset, bufs, options.without(WriteOptions::DONT_CACHE)).await
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.0.resize(len).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.0.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        self.0.start_sync().await
    }
}
