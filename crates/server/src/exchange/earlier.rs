//! How a node gets back what no proposal brings: it learns from its peers what it has lost, and fetches by their id the files
//! of an earlier federation's register, or of a round of version 3.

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
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Roll,
    chain::{Committee, NodeId},
    federation::{Document, Kind},
    manifest::MAX_MANIFEST_BYTES,
    register::RegisterId,
};
use tokio::{io::AsyncReadExt, time::timeout};

use super::{Exchange, Link, NotStored, PATIENCE, files_behind, read, spool};
use crate::folder::{FolderError, ItemFolder, Membership, RoundState};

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

    /// Asks one peer for what the registers of earlier federations and the rounds of version 3 lack.
    pub(super) async fn mend_earlier(self: &Arc<Self>, link: &Link) {
        let peer = link.peer;
        let kept = self.blocking(move |it| it.earlier_to_ask_for(peer)).await;
        for item in kept.unwrap_or_default() {
            let (id, is_round) = (item.digest(), item.kind() == Kind::Round);
            let mend = async {
                self.mend_files(&item, link).await?;
                if is_round {
                    self.mend_blocks(&self.folder.round(RoundId(id)), link).await?;
                }
                Ok::<_, NotStored>(())
            };
            if let Err(error) = mend.await {
                tracing::debug!(%peer, %id, %error, "a {} was not mended", item.kind().noun());
            }
            self.tried.lock().insert((peer, RegisterId(id)));
        }
    }

    fn earlier_to_ask_for(&self, peer: NodeId) -> Vec<ItemFolder> {
        let mut registers = self.folder.registers().unwrap_or_default();
        registers.retain(|it| it.takes_part() && it.state() == RoundState::Fetching);
        registers.retain(|it| it.is_of_present_federation().is_ok_and(|is| !is));
        let named = self.named_predecessors().into_iter().filter(|&(by, _)| by == peer);
        registers.extend(named.map(|(_, id)| self.folder.register(id)));

        let named = self.kept_by.lock().get(&peer).map(|kept| kept.rounds.clone());
        let mut rounds = self.folder.rounds().unwrap_or_default();
        rounds.retain(|round| {
            named.as_ref().is_some_and(|named| named.contains(&round.digest()))
                && round.may_be_old()
        });
        let registers = registers.iter().map(|register| ItemFolder::clone(register));
        registers.chain(rounds.iter().map(|round| ItemFolder::clone(round))).collect()
    }

    async fn mend_files(self: &Arc<Self>, item: &ItemFolder, link: &Link) -> Result<(), NotStored> {
        let (kind, id) = (item.kind(), item.digest());
        let is_whole = || !item.lacks_files() && (kind == Kind::Round || item.takes_part());
        if is_whole() {
            return Ok(());
        }
        let turn = self.turns.wait(id).await;
        let _permit = self.receiving.acquire().await;
        if is_whole() {
            return Ok(());
        }
        let source = &mut link.get(&format!("/earlier/{id}")).await?;
        let len = timeout(PATIENCE, source.read_u64_le()).await.map_err(io::Error::from)??;
        let file = read(source, len.min(MAX_MANIFEST_BYTES as u64)).await?;
        let document = Document::parse(kind, &file).ok().filter(|document| document.id() == id);
        let document = document.ok_or(FolderError::OtherFile(id))?;
        let (committee, roll_bytes) = own_board(&document).ok_or(FolderError::OtherFile(id))?;
        if !committee.keys().contains(&self.membership.key.public()) {
            return Err(FolderError::NotListed.into());
        }
        self.blocking(move |it| it.folder.recall(kind, id)).await??;
        self.require_room(len, roll_bytes)?;
        if let Some(roll) = spool(source, roll_bytes, item, &turn).await? {
            let item = item.clone();
            self.blocking(move |_| item.mend(&document, roll)).await??;
        }
        Ok(())
    }
}

/// The nodes of a board of its own, and the bytes that follow its file. A round on a register has neither, and comes back
/// with that.
pub(super) fn own_board(document: &Document) -> Option<(&Committee, u64)> {
    match document {
        Document::Register(register) => Some((register.committee(), register.attached_bytes())),
        Document::Round(round) if round.manifest().register.is_none() => {
            Some((round.committee(), Roll::file_len(round)))
        }
        Document::Round(_) | Document::Series(_) => None,
    }
}

/// Sends a file behind its length, and then its roll and any list of changes.
pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path(id): Path<Digest>,
    headers: HeaderMap,
) -> Result<Body, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = exchange.sending_old.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let paths = exchange.folder.find_item(id).ok_or(StatusCode::NOT_FOUND)?.files_to_send();
    let file = tokio::fs::metadata(paths.first().ok_or(StatusCode::NOT_FOUND)?).await;
    let len = file.or(Err(StatusCode::NOT_FOUND))?.len();
    Ok(files_behind(Bytes::copy_from_slice(&len.to_le_bytes()), paths, permit))
}
