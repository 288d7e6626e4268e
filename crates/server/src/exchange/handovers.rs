//! How a restored node gets back the proof that a successor of version 4 starts from (spec 5.9). No new one is made.

use std::{io, sync::Arc};

use axum::{
    body::Body,
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parmix_protocol::register::{RegisterId, Succession};
use tokio::{
    fs::File,
    io::{AsyncRead, AsyncReadExt},
    time::timeout,
};
use tokio_util::io::ReaderStream;

use super::{Exchange, NotStored, PATIENCE, read};
use crate::folder::RegisterFolder;

impl Exchange {
    /// Asks one peer, through `get`, for each succession that this node waits for.
    pub(super) async fn fetch_successions<S, F>(self: &Arc<Self>, get: impl Fn(String) -> F)
    where
        S: AsyncRead + Unpin,
        F: Future<Output = io::Result<S>>,
    {
        let awaited = self.blocking(|it| {
            let mut registers = it.folder.registers().unwrap_or_default();
            registers.retain(RegisterFolder::awaits_handover);
            Vec::from_iter(registers.iter().map(RegisterFolder::id))
        });
        for id in awaited.await.unwrap_or_default() {
            if let Ok(mut source) = get(format!("/successions/{id}")).await
                && let Err(error) = self.receive_succession(id, &mut source).await
            {
                tracing::debug!(%id, %error, "a succession was not stored");
            }
        }
    }

    async fn receive_succession(
        self: &Arc<Self>,
        id: RegisterId,
        source: &mut (impl AsyncRead + Unpin),
    ) -> Result<(), NotStored> {
        let len = timeout(PATIENCE, source.read_u64_le()).await.map_err(io::Error::from)??;
        let _turn = self.receiving.acquire().await;
        let bytes = read(source, len.min(Succession::MAX_BYTES)).await?;
        Ok(self.blocking(move |it| it.folder.take_succession(id, &bytes)).await??)
    }
}

/// Sends a succession behind its length.
pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path(id): Path<RegisterId>,
    headers: HeaderMap,
) -> Result<Body, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = exchange.serving.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let file =
        File::open(exchange.folder.succession_file(id)).await.or(Err(StatusCode::NOT_FOUND))?;
    let len = file.metadata().await.or(Err(StatusCode::SERVICE_UNAVAILABLE))?.len();
    let head = stream::iter([Ok(Bytes::copy_from_slice(&len.to_le_bytes()))]);
    Ok(Body::from_stream(head.chain(ReaderStream::new(file)).inspect(move |_| {
        let _held = &permit;
    })))
}
