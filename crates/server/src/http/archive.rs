//! The whole record as one tar file, for a browser. It is made as it is sent, a small piece at a time.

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
    Stream, StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use parmix_protocol::{Blob, Held, Progress, Roll, chain::Extent};
use parmix_record::{
    folder::{BOARD, MANIFEST, REGISTER, RESULT, ROLL, SERIES, blob_name, roll_of},
    index::{self, SIGNATURES, TIP, Tiler, Tree, tree_name},
    log::LogWriter,
};
use tokio::{fs::File, sync::Mutex};
use tokio_util::io::ReaderStream;

use super::{
    Api, BUSY, Binary, Origin, Quota, Shared, Unavailable,
    parts::{Part, in_chunks, result_content},
    record::{NO_RESULT, NO_SERIES, may_serve},
};
use crate::Node;

/// Only each address has a bound, or a few addresses that ask and never read could keep everyone from the record.
const MAX_PER_ADDRESS: usize = 2;
const READ_BYTES: usize = 32 << 10;
/// The download breaks off if no holder has sent a blob by then.
const FETCH_WAIT: Duration = Duration::from_secs(300);
const SECTOR: u64 = 512;

/// Serves the record as a tar file. Such downloads may take hours, so they have a quota of their own.
pub(super) struct Archives {
    quota: Quota<Origin>,
    layout: Mutex<Option<Arc<Layout>>>,
}

impl Archives {
    pub(super) fn new() -> Self {
        Self { quota: Quota::new(usize::MAX, MAX_PER_ADDRESS), layout: Mutex::default() }
    }

    /// The layout of the record that `progress` ends, which is made once. A remix leads to a longer record.
    async fn layout(&self, node: &Node, progress: &Progress) -> Result<Arc<Layout>, Unavailable> {
        let end_height = progress.end_height().ok_or(NO_RESULT)?;
        let mut kept = self.layout.lock().await;
        if let Some(layout) = kept.as_ref().filter(|it| it.block_lens.len() as u64 == end_height) {
            return Ok(layout.clone());
        }
        let layout = Layout::measure(node, progress, end_height).await.map_err(|_| BUSY)?;
        Ok(kept.insert(Arc::new(layout)).clone())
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
    let layout = api.archives.layout(node, &published.progress).await?;
    may_serve(node, &layout.blobs)?;
    let roll_len = Roll::file_len(node.round());
    let mut files = vec![
        Entry::whole(MANIFEST, layout.manifest.clone()),
        Entry::new(ROLL, roll_len, api.record.roll_content(0..roll_len, origin)),
        Entry::new(RESULT, published.json_len, result_content(published)),
        Entry::new(BOARD, layout.log_len(), layout.clone().log(&api, origin)),
    ];
    files.extend(node.register_file().map(|bytes| Entry::whole(REGISTER, bytes)));
    if node.round().manifest().series.is_some() {
        files.push(Entry::whole(SERIES, node.series_file().await.ok_or(NO_SERIES)?));
    }
    // The verifiers of version 3 refuse any file that they do not know, and a vote's audit page has one built in.
    let has_index = node.round().manifest().version > 3;
    if has_index {
        files.push(Entry::whole(SIGNATURES, node.result_signatures().into()));
        files.extend(layout.index.iter().map(|(name, bytes)| Entry::whole(name, bytes.clone())));
        let (shared, roll) = (api.clone(), roll_of(node.round()));
        files.extend(Entry::tree(roll, async move { shared.record.roll_tree(&shared.node).await }));
    }
    let with_tree = |held: &Held| {
        Tree::len_for(held.blob).filter(|_| has_index).into_iter().chain([held.blob.len])
    };
    let lens = files.iter().map(|file| file.len).chain(layout.blobs.iter().flat_map(with_tree));
    let len = lens.map(|len| SECTOR + len.next_multiple_of(SECTOR)).sum::<u64>() + 2 * SECTOR;

    // There may be thousands of blobs, so each gets its entry only when the archive reaches it.
    let shared = api.clone();
    let blobs = (0..).map_while(move |number| layout.blobs.get(number).cloned());
    let blobs = blobs.flat_map(move |held| {
        let (blob, content) = (held.blob, blob_content(shared.clone(), held.clone()));
        let tree = Entry::tree(blob, open(shared.clone(), held).map_ok(|(_, tree)| tree));
        tree.filter(|_| has_index).into_iter().chain([Entry::new(
            &blob_name(blob.digest),
            blob.len,
            content,
        )])
    });
    let entries = stream::iter(files.into_iter().chain(blobs));
    let end = stream::iter([Ok(zeros(2 * SECTOR))]);
    let body = entries.flat_map(Entry::packed).chain(end).inspect(move |_| {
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
        Self::new(name, bytes.len() as u64, in_chunks(bytes))
    }

    /// The tree of `file`, if it has one.
    fn tree(
        file: Blob,
        tree: impl Future<Output = io::Result<Bytes>> + Send + 'static,
    ) -> Option<Self> {
        Some(Self::new(&tree_name(file.digest), Tree::len_for(file)?, stream::once(tree)))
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

/// What all downloads of one record share. A tar file gives a length before the content, so the log is made
/// twice: once to measure it, and once to send it.
struct Layout {
    manifest: Bytes,
    log_start: Vec<u8>,
    /// How long each block is in the log, from the first.
    block_lens: Vec<usize>,
    /// Kept, because the board may later hold another proof of finality, of another length.
    log_end: Bytes,
    blobs: Vec<Held>,
    /// The tiles and the tip, by their paths.
    index: Vec<(String, Bytes)>,
}

impl Layout {
    async fn measure(node: &Node, progress: &Progress, end_height: u64) -> io::Result<Self> {
        let mut log = LogWriter::new(Vec::new(), Extent::Whole)?;
        let (log_start, mut block_lens) = (log.drain(), Vec::new());
        let mut tiler = Tiler::new(Extent::Whole);
        let mut index = vec![(TIP.to_owned(), index::tip(progress).into())];
        for height in 1..=end_height {
            let block = node.chain.block(height).await.ok_or(io::ErrorKind::NotFound)?;
            log.push(&block)?;
            block_lens.push(log.drain().len());
            if tiler.push(&block) || height == end_height {
                let (_, finality) =
                    node.chain.finalized(height).await.ok_or(io::ErrorKind::NotFound)?;
                index.push((tiler.name(), tiler.tile(&finality).into()));
            }
        }
        let (_, finality) =
            node.chain.finalized(end_height).await.ok_or(io::ErrorKind::NotFound)?;
        log.end(&finality)?;
        let mut blobs = progress.record_blobs();
        blobs.sort_by_key(|held| held.blob);
        blobs.dedup_by_key(|held| held.blob);
        let manifest = node.round().manifest().to_bytes().into();
        Ok(Self { manifest, log_start, block_lens, log_end: log.drain().into(), blobs, index })
    }

    fn log_len(&self) -> u64 {
        (self.log_start.len() + self.block_lens.iter().sum::<usize>() + self.log_end.len()) as u64
    }

    fn log(
        self: Arc<Self>,
        api: &Api,
        origin: Origin,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        let (start, end) = (self.log_start.clone(), self.log_end.clone());
        let lens = (0..).map_while(move |index| self.block_lens.get(index).copied());
        let spans = lens.zip(1..).map(|(len, height)| (Part::Logged(height), 0..len));
        api.record.parts.clone().send(start, spans, origin).chain(stream::iter([Ok(end)]))
    }
}

/// A download may take hours, and breaks off if the disk has lost its room meanwhile.
async fn open(api: Arc<Api>, held: Held) -> io::Result<(std::fs::File, Bytes)> {
    let opened = api.record.open_for_public(&api.node, &held, FETCH_WAIT).await;
    opened.map_err(|Unavailable(why)| io::Error::other(why))
}

fn blob_content(api: Arc<Api>, held: Held) -> impl Stream<Item = io::Result<Bytes>> {
    try_stream! {
        let (file, _) = open(api, held).await?;
        for await chunk in ReaderStream::with_capacity(File::from_std(file), READ_BYTES) {
            yield chunk?;
        }
    }
}

fn zeros(len: u64) -> Bytes {
    vec![0; len as usize].into()
}
