//! How nodes give each other the files of a round of version 3, which has no register and whose board no longer runs.
//!
//! No peer is trusted: the round's id proves its manifest, and the manifest proves the roll and the blocks. Each block
//! travels with its finality, each of the two after its length, and a length of zero follows the last.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use async_stream::try_stream;
use axum::{
    body::Body,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt};
use parmix_board::Stored;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Roll, Round,
    chain::{Block, Finality},
    manifest::MAX_MANIFEST_BYTES,
};
use parmix_store::{Alarm, DiskRoll};
use parmix_system::durable::{Draft, free_bytes, write_durably};
use serde::Deserialize;
use tokio::{
    fs::File,
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    task::{block_in_place, spawn_blocking},
    time::{Instant, timeout, timeout_at},
};
use tokio_util::io::ReaderStream;

use super::{Exchange, Link, SPARE_DISK_BYTES, read};
use crate::folder::RoundFolder;

/// A peer has this long to send blocks, and then the next one goes on. It must first read all of its own copy.
const TURN: Duration = Duration::from_secs(300);
/// Blocks are stored so many bytes at a time.
const BATCH_BYTES: usize = 8 << 20;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Part {
    Manifest,
    Roll,
    Blocks,
}

#[derive(Deserialize)]
pub(super) struct Asked {
    /// The height of the asker's last block.
    #[serde(default)]
    after: u64,
}

pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path((id, part)): Path<(RoundId, Part)>,
    Query(Asked { after }): Query<Asked>,
    headers: HeaderMap,
) -> Result<Body, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = exchange.sending_old.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let found = exchange.blocking(move |it| it.folder.round(id).manifest().ok()).await;
    let round = found.ok().flatten().filter(|round| round.manifest().register.is_none());
    let (round, folder) = (round.ok_or(StatusCode::NOT_FOUND)?, exchange.folder.round(id));
    let permit = Arc::new(permit);
    let content = match part {
        Part::Manifest => content_of(folder.manifest_file()).boxed(),
        Part::Roll => content_of(folder.roll_file()).boxed(),
        Part::Blocks => blocks_after(after, folder.data_dir(), round, permit.clone()).boxed(),
    };
    Ok(Body::from_stream(content.inspect(move |_| {
        let _held = &permit;
    })))
}

fn content_of(path: PathBuf) -> impl Stream<Item = io::Result<Bytes>> {
    File::open(path).map_ok(|file| ReaderStream::with_capacity(file, 1 << 18)).try_flatten_stream()
}

/// Opening the blocks reads them all, so it keeps the `permit` even if the asker hangs up.
fn blocks_after(
    height: u64,
    dir: PathBuf,
    round: Round,
    permit: impl Send + 'static,
) -> impl Stream<Item = io::Result<Bytes>> {
    try_stream! {
        let open = move || (Stored::open(&dir, round.committee()), permit).0;
        let stored = spawn_blocking(open).await?.map_err(io::Error::other)?;
        for before in height..stored.height() {
            let stored = stored.clone();
            let found = spawn_blocking(move || stored.finalized(before + 1)).await?;
            let (block, finality) = found.map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound)?;
            yield borsh::to_vec(&(borsh::to_vec(&*block)?, borsh::to_vec(&finality)?))?.into();
        }
        yield Bytes::from_static(&[0; 4]);
    }
}

/// This node's copy of a round of version 3, as it fetches what that lacks.
pub(crate) struct OldRound {
    folder: RoundFolder,
    /// The last stored block, once the blocks have been read.
    height: Option<u64>,
}

impl OldRound {
    pub(crate) fn new(folder: RoundFolder) -> Self {
        Self { folder, height: None }
    }

    pub(crate) fn height(&self) -> u64 {
        self.height.unwrap_or(0)
    }

    /// Whether it has a manifest, a roll and blocks. Those may not be all the blocks.
    pub(crate) fn has_files(&self) -> bool {
        self.folder.manifest().is_ok()
            && self.folder.roll_file().exists()
            && Stored::exists(&self.folder.data_dir())
    }

    /// Fetches what one peer has beyond this copy. If that succeeds, the peer has no more.
    pub(crate) async fn fetch_from(&mut self, link: &Link) -> io::Result<()> {
        let base = format!("/old-rounds/{}", self.folder.id());
        let round = match self.folder.manifest() {
            Ok(round) => round,
            Err(_) => self.take_manifest(link.get(&format!("{base}/manifest")).await?).await?,
        };
        if round.manifest().register.is_some() {
            return Err(io::Error::other("the round has a register"));
        }
        if !self.folder.roll_file().try_exists()? {
            self.take_roll(&round, link.get(&format!("{base}/roll")).await?).await?;
        }
        let dir = self.folder.data_dir();
        if self.height.is_none() && Stored::exists(&dir) {
            let stored = block_in_place(|| Stored::open(&dir, round.committee()));
            self.height = Some(stored.map_err(io::Error::other)?.height());
        }
        let source = link.get(&format!("{base}/blocks?after={}", self.height())).await?;
        self.take_blocks(&round, source).await
    }

    async fn take_manifest(&self, source: impl AsyncRead + Unpin) -> io::Result<Round> {
        let mut bytes = Vec::new();
        timeout(TURN, source.take(MAX_MANIFEST_BYTES as u64).read_to_end(&mut bytes)).await??;
        let round = Round::parse(&bytes).map_err(io::Error::other)?;
        if round.id() != self.folder.id() || round.manifest().register.is_some() {
            return Err(io::Error::other("it is another manifest"));
        }
        block_in_place(|| write_durably(&self.folder.manifest_file(), &bytes)).map(|()| round)
    }

    async fn take_roll(&self, round: &Round, mut source: impl AsyncRead + Unpin) -> io::Result<()> {
        let (path, len) = (self.folder.roll_file(), Roll::file_len(round));
        self.require_room(len)?;
        let draft = Draft::beside(&path)?;
        let mut file = File::from_std(draft.file().try_clone()?);
        for start in (0..len).step_by(1 << 20) {
            file.write_all(&read(&mut source, (len - start).min(1 << 20)).await?).await?;
        }
        file.flush().await?;
        block_in_place(|| {
            let roll = DiskRoll::open(draft.path(), Alarm::default()).map_err(io::Error::other)?;
            Roll::new(round, roll).map_err(io::Error::other)?;
            draft.persist(&path)
        })
    }

    async fn take_blocks(
        &mut self,
        round: &Round,
        mut source: impl AsyncRead + Unpin,
    ) -> io::Result<()> {
        let (end, mut opened) = (Instant::now() + TURN, None);
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        loop {
            let next = timeout_at(end, read_block(round, &mut source)).await;
            let next = next.unwrap_or_else(|late| Err(late.into()));
            if let Ok(Some((block, finality))) = &next {
                batch_bytes += block.encoded_len() + borsh::object_length(finality)?;
                batch.push((block.clone(), finality.clone()));
                if batch_bytes < BATCH_BYTES {
                    continue;
                }
            }
            if let Some((first, _)) = batch.first() {
                // Opening to write cuts off what follows any damage, so it waits for a block that mends that.
                if first.header().height != self.height() + 1 {
                    return Err(io::Error::other("it is not the next block"));
                }
                self.require_room(batch_bytes as u64)?;
                let height = block_in_place(|| {
                    let stored = match opened.take() {
                        Some(stored) => stored,
                        None => Stored::open_to_extend(&self.folder.data_dir(), round.committee())?,
                    };
                    stored.extend(&batch).map(|()| opened.insert(stored).height())
                });
                self.height = Some(height.map_err(io::Error::other)?);
                (batch, batch_bytes) = (Vec::new(), 0);
            }
            if next?.is_none() {
                return Ok(());
            }
        }
    }

    fn require_room(&self, bytes: u64) -> io::Result<()> {
        let has_room = free_bytes(self.folder.path())? >= bytes + SPARE_DISK_BYTES;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

/// The next block, which is proven final, or none after the last.
async fn read_block(
    round: &Round,
    source: &mut (impl AsyncRead + Unpin),
) -> io::Result<Option<(Arc<Block>, Finality)>> {
    let bytes = read_part(source).await?;
    if bytes.is_empty() {
        return Ok(None);
    }
    let block = Block::from_bytes(&bytes.into()).map_err(io::Error::other)?;
    let finality: Finality = borsh::from_slice(&read_part(source).await?)?;
    block_in_place(|| finality.verify(round.committee(), block.header()))
        .map_err(io::Error::other)?;
    Ok(Some((Arc::new(block), finality)))
}

async fn read_part(source: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let len = source.read_u32_le().await?;
    if len as usize > Block::MAX_LEN {
        return Err(io::ErrorKind::InvalidData.into());
    }
    read(source, len.into()).await
}
