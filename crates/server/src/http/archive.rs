//! The whole record as one tar file, for a browser. It is made as it is sent, a block at a time.

use std::{io, sync::Arc, time::Duration};

use async_stream::try_stream;
use axum::{
    Extension,
    body::Body,
    extract::State,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{
    Stream, StreamExt,
    stream::{self, BoxStream},
};
use parmix_protocol::{
    Held, Roll,
    chain::{Extent, Finality},
};
use parmix_record::{
    folder::{BOARD, MANIFEST, RESULT, ROLL, blob_name},
    log::LogWriter,
};
use tokio::{fs::File, sync::Mutex, time::timeout};
use tokio_util::io::ReaderStream;

use super::{
    BUSY, Binary, Origin, Quota, Shared, Unavailable,
    record::{NO_RESULT, obtain, roll_content},
};
use crate::Node;

const MOST_AT_ONCE: usize = 16;
const MAX_PER_ADDRESS: usize = 2;
const READ_BYTES: usize = 1 << 18;
/// The download breaks off if no holder has sent a blob by then.
const FETCH_WAIT: Duration = Duration::from_secs(300);
const SECTOR: u64 = 512;

/// Serves the record as a tar file. Such downloads may take hours, so they have a quota of their own.
pub(super) struct Archives {
    quota: Quota<Origin>,
    board: Mutex<Option<BoardLog>>,
}

impl Archives {
    pub(super) fn new() -> Self {
        Self { quota: Quota::new(MOST_AT_ONCE, MAX_PER_ADDRESS), board: Mutex::default() }
    }

    /// The log up to `end_height`, which is measured once. A remix leads to a longer one.
    async fn board_log(&self, node: &Arc<Node>, end_height: u64) -> Result<BoardLog, Unavailable> {
        let mut kept = self.board.lock().await;
        match kept.as_ref().filter(|log| log.end_height == end_height) {
            Some(log) => Ok(log.clone()),
            None => Ok(kept.insert(BoardLog::measure(node, end_height).await?).clone()),
        }
    }
}

/// The whole record. Unpacked, it is the folder `record`, which `parmix verify` checks.
#[utoipa::path(get, path = "/v1/record.tar", tag = "record", responses(
    (status = OK, content_type = "application/x-tar", body = Binary),
    Unavailable,
))]
pub(super) async fn record(
    State(api): Shared,
    Extension(origin): Extension<Origin>,
) -> Result<Response, Unavailable> {
    let (node, permit) = (api.ready()?, api.archives.quota.take(origin).ok_or(BUSY)?);
    let published = node.results.published.get().ok_or(NO_RESULT)?;
    let (result, end_height) =
        (published.json.clone(), published.progress.end_height().ok_or(NO_RESULT)?);
    let board = api.archives.board_log(node, end_height).await?;
    let mut blobs = published.progress.record_blobs();
    blobs.sort_by_key(|held| held.blob);
    blobs.dedup_by_key(|held| held.blob);

    let mut files = vec![
        Entry::whole(MANIFEST, node.round().manifest().to_bytes().into()),
        Entry::new(ROLL, Roll::file_len(node.round()), roll_content(node)),
        Entry::whole(RESULT, result),
        Entry::new(BOARD, board.len, board.content(node.clone())),
    ];
    let blob = |held: Held| {
        Entry::new(&blob_name(held.blob.digest), held.blob.len, blob_content(node.clone(), held))
    };
    files.extend(blobs.into_iter().map(blob));

    let len = files.iter().map(Entry::packed_len).sum::<u64>() + 2 * SECTOR;
    let end = stream::iter([Ok(zeros(2 * SECTOR))]);
    let body = stream::iter(files).flat_map(Entry::packed).chain(end).inspect(move |_| {
        let _held_to_the_end = &permit;
    });
    let headers = [
        (header::CONTENT_TYPE, "application/x-tar"),
        (header::CONTENT_DISPOSITION, "attachment; filename=record.tar"),
    ];
    Ok((headers, [(header::CONTENT_LENGTH, len)], Body::from_stream(body)).into_response())
}

/// One file. Nothing is read until the archive reaches it.
struct Entry {
    name: String,
    len: u64,
    content: BoxStream<'static, io::Result<Bytes>>,
}

impl Entry {
    fn new(
        name: &str,
        len: u64,
        content: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Self {
        Self { name: format!("record/{name}"), len, content: content.boxed() }
    }

    fn whole(name: &str, bytes: Bytes) -> Self {
        Self::new(name, bytes.len() as u64, stream::iter([Ok(bytes)]))
    }

    fn packed_len(&self) -> u64 {
        SECTOR + self.len.next_multiple_of(SECTOR)
    }

    fn packed(self) -> impl Stream<Item = io::Result<Bytes>> {
        let padding = zeros(self.len.next_multiple_of(SECTOR) - self.len);
        stream::iter([self.header()]).chain(self.content).chain(stream::iter([Ok(padding)]))
    }

    fn header(&self) -> io::Result<Bytes> {
        let mut header = tar::Header::new_gnu();
        header.set_path(&self.name)?;
        header.set_entry_type(tar::EntryType::Regular);
        header.set_size(self.len);
        header.set_mode(0o644);
        header.set_cksum();
        Ok(Bytes::copy_from_slice(header.as_bytes()))
    }
}

/// `board.log` as a file of the archive. A tar file gives a length before the content, so the log is made
/// twice: once to measure it, and once to send it.
#[derive(Clone)]
struct BoardLog {
    end_height: u64,
    /// Kept, because the board may later hold another proof, of another length.
    finality: Finality,
    len: u64,
}

impl BoardLog {
    async fn measure(node: &Arc<Node>, end_height: u64) -> Result<Self, Unavailable> {
        let (_, finality) = node.board.finalized(end_height).await.ok_or(BUSY)?;
        let mut log = Self { end_height, finality, len: 0 };
        let mut content = log.content(node.clone()).boxed();
        while let Some(chunk) = content.next().await {
            log.len += chunk.map_err(|_| BUSY)?.len() as u64;
        }
        Ok(log)
    }

    fn content(&self, node: Arc<Node>) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let Self { end_height, finality, .. } = self.clone();
        try_stream! {
            let mut log = LogWriter::new(Vec::new(), Extent::Whole)?;
            for height in 1..=end_height {
                let found = node.board.block(height).await.ok_or(io::ErrorKind::NotFound)?;
                log.push(&found)?;
                yield log.drain().into();
            }
            log.end(&finality)?;
            yield log.drain().into();
        }
    }
}

fn blob_content(node: Arc<Node>, held: Held) -> impl Stream<Item = io::Result<Bytes>> {
    try_stream! {
        timeout(FETCH_WAIT, obtain(&node, &held)).await??;
        let file = File::open(node.files.path(held.blob.digest)).await?;
        for await chunk in ReaderStream::with_capacity(file, READ_BYTES) {
            yield chunk?;
        }
    }
}

fn zeros(len: u64) -> Bytes {
    vec![0; len as usize].into()
}
