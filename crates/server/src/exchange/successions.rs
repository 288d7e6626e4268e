//! What peers tell each other of a successor: that they are ready to run it, and then what it inherits.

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
use crate::folder::{FolderError, RegisterFolder, RoundState};

impl Exchange {
    /// Has this server agree to pass its roll to each successor that it has approved, once that has enough nodes to
    /// run. A board that never starts cannot give the roll back.
    pub(super) fn agree_to_successors(&self) -> Result<(), FolderError> {
        let mut awaited = self.folder.registers()?;
        awaited.retain(|it| it.state() == RoundState::Approved && it.awaits_succession());
        let ids = awaited.iter().map(RegisterFolder::id).collect();
        self.awaited_by.lock().insert(self.membership.me, ids);
        for folder in awaited {
            let (successor, mut ready) = (folder.read()?, self.awaited_by.lock().clone());
            ready.retain(|_, ids| ids.contains(&successor.id()));
            let servers = ready.keys().filter_map(|&node| successor.as_server(node));
            // Peers have their numbers in the node's present federation, which may no longer be the successor's.
            if successor.file().organiser == self.membership.federation.organiser
                && ready.len() >= successor.committee().quorum()
                && servers.count() >= successor.approvals_needed()
            {
                self.folder.agree_to_approved(&successor)?;
            }
        }
        Ok(())
    }

    /// The names of the other nodes that have not said that they wait to run `successor`.
    pub(crate) fn yet_to_approve(&self, successor: RegisterId) -> Vec<String> {
        let (awaited_by, me) = (self.awaited_by.lock(), self.membership.me);
        let waits = |node| awaited_by.get(&node).is_some_and(|ids| ids.contains(&successor));
        let nodes = self.membership.federation.numbered();
        nodes.filter(|&(id, _)| id != me && !waits(id)).map(|(_, node)| node.name.clone()).collect()
    }

    /// Asks one peer, through `get`, for each succession that this node waits for.
    pub(super) async fn fetch_successions<S, F>(self: &Arc<Self>, get: impl Fn(String) -> F)
    where
        S: AsyncRead + Unpin,
        F: Future<Output = io::Result<S>>,
    {
        let awaited = self.blocking(|it| {
            let mut registers = it.folder.registers().unwrap_or_default();
            registers.retain(RegisterFolder::awaits_succession);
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
