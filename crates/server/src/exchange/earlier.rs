//! How a node gets back what no proposal brings: it learns from its peers what it has lost, and fetches the files of an
//! earlier federation's register by their id.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use axum::{
    body::Body,
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
};
use bytes::Bytes;
use parmix_protocol::{
    chain::NodeId,
    federation::{Document, Kind},
    manifest::MAX_MANIFEST_BYTES,
    register::{Register, RegisterId},
};
use tokio::{io::AsyncReadExt, time::timeout};

use super::{Exchange, Link, NotStored, PATIENCE, files_behind, read, spool};
use crate::folder::{FolderError, Membership, RegisterFolder, RoundState};

impl Exchange {
    /// Takes back each old round and register that T+1 servers keep. A liar alone could make one up.
    pub(super) fn recall_earlier(&self) -> Result<(), FolderError> {
        let federation = &self.membership.federation;
        for kind in [Kind::Round, Kind::Register] {
            let mut servers = BTreeMap::<_, usize>::new();
            for (peer, earlier) in self.kept_by.lock().iter() {
                let ids = if kind == Kind::Round { &earlier.rounds } else { &earlier.registers };
                if peer.index() < federation.server_count() {
                    ids.iter().for_each(|&id| *servers.entry(id).or_default() += 1);
                }
            }
            servers.retain(|_, count| *count > federation.tolerate.into());
            servers.into_keys().try_for_each(|id| self.folder.recall(kind, id))?;
        }
        Ok(())
    }

    /// Notes that this node has asked `peer` for all that its news named. M − T servers are all that it can wait for.
    pub(crate) fn note_asked(&self, peer: NodeId) -> Result<(), FolderError> {
        let Membership { federation, me, .. } = &self.membership;
        let servers = {
            let mut asked = self.asked.lock();
            asked.extend([*me, peer]);
            asked.iter().filter(|node| node.index() < federation.server_count()).count()
        };
        if servers + usize::from(federation.tolerate) < federation.server_count() {
            return Ok(());
        }
        if self.folder.is_newly_restored() {
            self.recall_earlier()?;
            self.folder.note_losses_known()?;
        }
        Ok(())
    }

    /// The lost predecessors that peers keep, each with such a peer. A successor proves the id, so one peer is enough.
    fn named_predecessors(&self) -> Vec<(NodeId, RegisterId)> {
        let (lost, mut named) = (self.folder.lost_predecessors().unwrap_or_default(), Vec::new());
        for (&peer, kept) in self.kept_by.lock().iter() {
            let own = lost.iter().filter(|it| kept.registers.contains(&it.digest()));
            named.extend(own.map(|register| (peer, register.id())));
        }
        named
    }

    /// Those that this node has yet to ask such a peer for. A liar who names one gets to hold up its readiness only once.
    pub(crate) fn untried_predecessors(&self) -> BTreeSet<RegisterId> {
        let (named, tried) = (self.named_predecessors(), self.tried.lock());
        named.into_iter().filter(|it| !tried.contains(it)).map(|(_, id)| id).collect()
    }

    /// Asks one peer for the files that the registers of earlier federations lack.
    pub(super) async fn mend_earlier_registers(self: &Arc<Self>, link: &Link) {
        let peer = link.peer;
        let lacking = self.blocking(move |it| {
            let mut registers = it.folder.registers().unwrap_or_default();
            registers.retain(|it| it.takes_part() && it.state() == RoundState::Fetching);
            registers.retain(|it| it.is_of_present_federation().is_ok_and(|is| !is));
            let named = it.named_predecessors().into_iter().filter(|&(by, _)| by == peer);
            registers.extend(named.map(|(_, id)| it.folder.register(id)));
            registers
        });
        for register in lacking.await.unwrap_or_default() {
            let id = register.id();
            if let Err(error) = self.mend_register(register, link).await {
                tracing::debug!(peer = %link.peer, %id, %error, "a register was not mended");
            }
            self.tried.lock().insert((peer, id));
        }
    }

    async fn mend_register(
        self: &Arc<Self>,
        folder: RegisterFolder,
        link: &Link,
    ) -> Result<(), NotStored> {
        let turn = self.turns.wait(folder.digest()).await;
        let _permit = self.receiving.acquire().await;
        if folder.takes_part() && folder.state() != RoundState::Fetching {
            return Ok(());
        }
        let source = &mut link.get(&format!("/old-registers/{}", folder.id())).await?;
        let len = timeout(PATIENCE, source.read_u64_le()).await.map_err(io::Error::from)??;
        let file = read(source, len.min(MAX_MANIFEST_BYTES as u64)).await?;
        let register = Register::parse(&file).ok().filter(|it| it.id() == folder.id());
        let register = register.ok_or(FolderError::OtherFile(folder.digest()))?;
        let roll_bytes = register.attached_bytes();
        if register.file().nodes().all(|node| node.key != self.membership.key.public()) {
            return Err(FolderError::NotListed.into());
        }
        let id = folder.digest();
        self.blocking(move |it| it.folder.recall(Kind::Register, id)).await??;
        self.require_room(len, roll_bytes)?;
        if let Some(roll) = spool(source, roll_bytes, &folder, &turn).await? {
            self.blocking(move |_| folder.mend(&Document::Register(register.into()), roll))
                .await??;
        }
        Ok(())
    }
}

/// Sends a register's file behind its length, and then its roll and any list of changes.
pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path(id): Path<RegisterId>,
    headers: HeaderMap,
) -> Result<Body, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = exchange.sending_old.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let paths = exchange.folder.register(id).files_to_send();
    let file = tokio::fs::metadata(paths.first().ok_or(StatusCode::NOT_FOUND)?).await;
    let len = file.or(Err(StatusCode::NOT_FOUND))?.len();
    Ok(files_behind(Bytes::copy_from_slice(&len.to_le_bytes()), paths, permit))
}
