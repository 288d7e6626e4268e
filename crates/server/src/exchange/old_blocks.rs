//! The blocks of a round of version 3. Its board no longer runs, so a node that lacks some asks for them with its news.
//!
//! Each block travels with its finality, each of the two after its length, and a length of zero follows the last. The
//! manifest proves them, so no peer is trusted.

use std::{collections::BTreeSet, io, path::PathBuf, sync::Arc, time::Duration};

use async_stream::try_stream;
use axum::{
    body::Body,
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
};
use bytes::Bytes;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use parmix_board::Stored;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Round,
    chain::{Block, Finality, NodeId},
};
use parmix_system::durable::free_bytes;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::watch,
    task::{block_in_place, spawn_blocking},
    time::{Instant, timeout_at},
};

use super::{Exchange, Link, SPARE_DISK_BYTES, read};
use crate::folder::RoundFolder;

/// A peer has this long to send blocks, and then the next one goes on. It must first read all of its own copy.
const TURN: Duration = Duration::from_secs(300);
/// Blocks are stored so many bytes at a time.
const BATCH_BYTES: usize = 8 << 20;

/// How far this node's copy of such a board goes.
#[derive(Default)]
pub(crate) struct OldBoard {
    /// The last block that a peer has supplied.
    fetched: watch::Sender<u64>,
    /// The last height at which the round was found not to have ended.
    no_end_by: Mutex<Option<u64>>,
    /// The peers that have given all that they have. Whoever holds the lock may add blocks.
    exhausted: tokio::sync::Mutex<BTreeSet<NodeId>>,
}

impl OldBoard {
    pub(crate) fn note_no_end_by(&self, height: u64) {
        *self.no_end_by.lock() = Some(height);
    }

    /// The height of the last block, if the blocks are known to hold no record that could be copied and verified.
    pub(crate) fn stops_short_at(&self) -> Option<u64> {
        self.no_end_by.lock().filter(|&height| height >= *self.fetched.borrow())
    }

    pub(crate) async fn grown_past(&self, height: u64) {
        let _ = self.fetched.subscribe().wait_for(|&now| now > height).await;
    }
}

impl Exchange {
    pub(crate) fn old_board(&self, id: RoundId) -> Arc<OldBoard> {
        self.old_boards.lock().entry(id).or_default().clone()
    }

    /// Fetches what one peer has beyond this node's blocks, if those stop short of the round's end.
    pub(super) async fn mend_blocks(&self, folder: &RoundFolder, link: &Link) -> io::Result<()> {
        let board = self.old_board(folder.id());
        let Ok(mut exhausted) = board.exhausted.try_lock() else { return Ok(()) };
        let has_none = !Stored::exists(&folder.data_dir());
        let short_at = if has_none { Some(0) } else { board.stops_short_at() };
        let Some(mut height) = short_at.filter(|_| !exhausted.contains(&link.peer)) else {
            return Ok(());
        };
        let round = folder.manifest().map_err(io::Error::other)?;
        let (source, before) =
            (link.get(&format!("/earlier/{}/{height}", folder.id())).await?, height);
        let outcome = take_blocks(folder, &round, &mut height, source).await;
        if height > before {
            board.fetched.send_replace(height);
        }
        outcome.map(|()| _ = exhausted.insert(link.peer))
    }
}

pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path((id, after)): Path<(RoundId, u64)>,
    headers: HeaderMap,
) -> Result<Body, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = Arc::new(exchange.sending_old.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?);
    let found = exchange.blocking(move |it| it.folder.round(id).manifest().ok()).await;
    let round = found.ok().flatten().filter(|round| round.manifest().register.is_none());
    let (round, dir) = (round.ok_or(StatusCode::NOT_FOUND)?, exchange.folder.round(id).data_dir());
    Ok(Body::from_stream(
        blocks_after(after, dir, round, permit.clone()).inspect(move |_| _ = &permit),
    ))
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

/// Stores the blocks that follow `height`, and raises that as it goes.
async fn take_blocks(
    folder: &RoundFolder,
    round: &Round,
    height: &mut u64,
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
            if first.header().height != *height + 1 {
                return Err(io::Error::other("it is not the next block"));
            }
            if free_bytes(folder.path())? < batch_bytes as u64 + SPARE_DISK_BYTES {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let stored = block_in_place(|| {
                let stored = match opened.take() {
                    Some(stored) => stored,
                    None => Stored::open_to_extend(&folder.data_dir(), round.committee())?,
                };
                stored.extend(&batch).map(|()| opened.insert(stored).height())
            });
            *height = stored.map_err(io::Error::other)?;
            (batch, batch_bytes) = (Vec::new(), 0);
        }
        if next?.is_none() {
            return Ok(());
        }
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
