//! How one peer alone shows a node that a board has run: by the votes on its first blocks.
//!
//! The evidence is the manifest or the register's file, and some blocks' headers with their proofs of finality.

use std::{collections::BTreeSet, io, sync::Arc};

use axum::{
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parmix_board::Stored;
use parmix_crypto::{Digest, sign::VerifyingKey};
use parmix_protocol::{
    chain::{Finality, Header},
    federation::{Document, Kind},
    manifest::MAX_MANIFEST_BYTES,
    register::{Register, RegisterId},
};
use tokio::{io::AsyncReadExt, time::timeout};

use super::{Exchange, Link, MOST_AT_A_TIME, MOST_NEWS_BYTES, PATIENCE, earlier::own_board};
use crate::folder::{ItemFolder, Membership, is_register_of};

/// A proof has only a quorum's votes, so a slow node's may be far from the first block.
const MOST_BLOCKS_SEARCHED: u64 = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Evidence {
    pub file: Vec<u8>,
    pub blocks: Vec<(Header, Finality)>,
}

impl Evidence {
    async fn fetch(link: &Link, id: Digest) -> io::Result<Self> {
        let (source, mut bytes) = (link.get(&format!("/evidence/{id}")).await?, Vec::new());
        source.take(MAX_MANIFEST_BYTES as u64 + MOST_NEWS_BYTES).read_to_end(&mut bytes).await?;
        borsh::from_slice(&bytes)
    }

    /// Takes each block that has a new voter.
    fn of(item: &ItemFolder) -> Option<Self> {
        let document = item.document().ok()?;
        let (committee, _) = own_board(&document)?;
        let stored = Stored::open(&item.data_dir(), committee).ok()?;
        let (mut voters, mut blocks) = (BTreeSet::new(), Vec::new());
        for height in 1..=stored.height().min(MOST_BLOCKS_SEARCHED) {
            let (known, (block, finality)) = (voters.len(), stored.finalized(height).ok()??);
            voters.extend(finality.certificate.votes.iter().map(|&(node, _)| node));
            if voters.len() > known {
                blocks.push((*block.header(), finality));
            }
            if voters.len() == committee.keys().len() {
                break;
            }
        }
        (!blocks.is_empty()).then(|| Self { file: document.to_bytes(), blocks })
    }

    /// Whether it has a final block of a register whose nodes the asker knows to be its federation's.
    pub(crate) fn certifies(&self, register: &Register) -> bool {
        let first = self.blocks.first();
        first
            .is_some_and(|(header, finality)| finality.verify(register.committee(), header).is_ok())
    }

    /// Whether it shows that `id`, of earlier times, has run, and that `node` may take it back with no word of its
    /// operator's. A liar could have made up its other nodes.
    pub(crate) fn convinces(&self, node: &Membership, kind: Kind, id: Digest) -> bool {
        let document = Document::parse(kind, &self.file).ok().filter(|it| it.id() == id);
        let Some((committee, _)) = document.as_ref().and_then(own_board) else { return false };
        let mut voters = BTreeSet::<VerifyingKey>::new();
        for (header, finality) in self.blocks.iter().take(committee.keys().len()) {
            if finality.verify(committee, header).is_err() {
                return false;
            }
            let votes = finality.certificate.votes.iter();
            voters.extend(votes.filter_map(|(voter, _)| committee.keys().get(voter.index())));
        }
        let (federation, own_key) = (&node.federation, node.key.public());
        if let Some(Document::Register(register)) = &document {
            // The node votes on a register that it takes back, so only its own vote will do: that shows an approval.
            return voters.contains(&own_key) && !is_register_of(federation, register);
        }
        let servers = federation.nodes.iter().filter(|it| !it.witness && voters.contains(&it.key));
        committee.keys().contains(&own_key)
            && (voters.contains(&own_key) || servers.count() > federation.tolerate.into())
    }
}

impl Exchange {
    /// Joins each of the `wanted` registers that one peer runs, and shows a certificate of.
    pub(super) async fn join_proven(
        self: &Arc<Self>,
        link: &Link,
        mut wanted: BTreeSet<RegisterId>,
    ) {
        let peer = link.peer;
        wanted.retain(|id| {
            self.reports.lock().get(&peer).is_some_and(|it| it.backed.contains(&id.0))
        });
        let join_all = async {
            for id in wanted {
                // A board that still waits for its first block has none.
                let Ok(evidence) = Evidence::fetch(link, id.0).await else { continue };
                let join = move |it: &Self| match it.folder.register(id).read() {
                    Ok(register) if evidence.certifies(&register) => it.folder.join_board(id),
                    read => read.map(drop),
                };
                if let Ok(Err(error)) = self.blocking(join).await {
                    tracing::warn!(%error, "cannot join register {:.12}", id.0);
                }
            }
        };
        let _ = timeout(PATIENCE, join_all).await;
    }

    /// Takes back what one peer keeps and can prove. A liar holds up only the asking of itself, and only for a while.
    pub(super) async fn recall_proven(self: &Arc<Self>, link: &Link) {
        let peer = link.peer;
        let lost = self.blocking(move |it| {
            let mut named = Vec::new();
            if let Some(kept) = it.kept_by.lock().get(&peer) {
                named.extend(kept.registers.iter().map(|&id| (Kind::Register, id)));
                named.extend(kept.rounds.iter().map(|&id| (Kind::Round, id)));
            }
            named.truncate(MOST_AT_A_TIME);
            named.retain(|&(kind, id)| it.folder.item(kind, id).may_be_lost().unwrap_or(false));
            named
        });
        let recall_all = async {
            for (kind, id) in lost.await.unwrap_or_default() {
                if let Err(error) = self.recall_if_proven(kind, id, link).await {
                    tracing::debug!(%peer, %id, %error, "no evidence came");
                }
            }
        };
        let _ = timeout(PATIENCE, recall_all).await;
    }

    async fn recall_if_proven(
        self: &Arc<Self>,
        kind: Kind,
        id: Digest,
        link: &Link,
    ) -> io::Result<()> {
        let evidence = Evidence::fetch(link, id).await?;
        self.blocking(move |it| {
            if evidence.convinces(&it.membership, kind, id) {
                it.folder.recall(kind, id).map_err(io::Error::other)?;
            }
            Ok(())
        })
        .await?
    }
}

/// Opening a stored board reads all of it, so each such answer is kept.
pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path(id): Path<Digest>,
    headers: HeaderMap,
) -> Result<Bytes, StatusCode> {
    let from = exchange.sender(&headers).ok_or(StatusCode::FORBIDDEN)?;
    let permit = exchange.sending_old.take(from).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let running = exchange.boards.lock().get(&RegisterId(id)).cloned();
    let first = match running {
        Some(node) if node.core.height() > 0 => node.board.finalized(1).await,
        _ => None,
    };
    let found = exchange.blocking(move |it| {
        let (_held, item) = (permit, it.folder.find_item(id)?);
        // Any block of a present register will do, and its asker has the file.
        if item.kind() == Kind::Register && item.is_of_present_federation().ok()? {
            let (block, finality) = first?;
            let evidence = Evidence { file: Vec::new(), blocks: vec![(*block.header(), finality)] };
            return borsh::to_vec(&evidence).ok().map(Bytes::from);
        }
        if let Some(kept) = it.evidence.lock().get(&id) {
            return Some(kept.clone());
        }
        let bytes = Bytes::from(borsh::to_vec(&Evidence::of(&item)?).ok()?);
        it.evidence.lock().insert(id, bytes.clone());
        Some(bytes)
    });
    found.await.ok().flatten().ok_or(StatusCode::NOT_FOUND)
}
