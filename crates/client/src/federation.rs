//! The organiser's requests to a federation's nodes, before there is a round.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{
    Stream,
    future::{join_all, select},
    stream::{self, FuturesUnordered},
};
use parmix_api::{KEY_TAKEN, RoundState};
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{
    Roll,
    chain::NodeId,
    federation::{Federation, OneTimeKey, SignedTerms, upload_digest},
};
use reqwest::Body;
use tokio::sync::Semaphore;

use crate::{
    Error, NodeError, Options,
    http::{Endpoint, SMALL},
};

/// The HTTP status with which a node refuses to store a proposal.
const REFUSED: u16 = 422;
/// How long to wait for a node that may be down.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time allowed for each byte of an upload, which shares the organiser's link with a few others.
const UPLOAD_TIME_PER_BYTE: Duration = Duration::from_micros(20);

/// A client of a federation's nodes.
pub struct FederationClient<'a> {
    federation: &'a Federation,
    nodes: Vec<Endpoint>,
}

impl<'a> FederationClient<'a> {
    /// It reaches the nodes where the federation says.
    pub fn new(federation: &'a Federation) -> Result<Self, Error> {
        let urls = Vec::from_iter(federation.nodes.iter().map(|node| node.url.clone()));
        let options = Options { timeout: PROBE_TIMEOUT, ..Options::default() };
        Ok(Self { federation, nodes: Endpoint::all(&urls, &options)? })
    }

    /// Whether a node answers at its public address.
    pub async fn probe(&self, node: NodeId) -> Result<(), NodeError> {
        let missing = || NodeError::Unreachable(format!("the federation has no node {node}"));
        self.nodes.get(node.index()).ok_or_else(missing)?.get("/healthz", SMALL).await.map(drop)
    }

    /// Each node's word for the one-time keys that every node offers. None of it is checked, and a node that
    /// gave no answer has an empty list.
    pub async fn offered_keys(&self) -> Vec<Vec<Vec<OneTimeKey>>> {
        let ask = async |node: &Endpoint| {
            let json = node.get("/v1/box-keys", 4 * SMALL).await.unwrap_or_default();
            serde_json::from_slice(&json).unwrap_or_default()
        };
        join_all(self.nodes.iter().map(ask)).await
    }

    /// Sends a proposal without its files. That is enough for a node to spend the one-time key that it takes.
    /// Returns how it stands at each node.
    pub async fn mention(
        &self,
        proposal: &SignedTerms,
        organiser: &SigningKey,
    ) -> Vec<Result<RoundState, NodeError>> {
        let nodes = self.federation.numbered();
        join_all(nodes.map(|(id, _)| self.upload(id, proposal, &[], None, organiser))).await
    }

    /// Sends a proposal as [`mention`](Self::mention) does. Returns whether over T nodes refuse it for a one-time key.
    pub async fn is_key_taken(&self, proposal: &SignedTerms, organiser: &SigningKey) -> bool {
        let refuses = async |id| {
            let answer = self.upload(id, proposal, &[], None, organiser);
            matches!(
                tokio::time::timeout(PROBE_TIMEOUT, answer).await,
                Ok(Err(NodeError::Declined { status: REFUSED, message, .. })) if message.contains(KEY_TAKEN)
            )
        };
        let answers = join_all(self.federation.numbered().map(|(id, _)| refuses(id))).await;
        answers.into_iter().filter(|&refuses| refuses).count() > self.federation.tolerate.into()
    }

    /// Sends every node a round or a series with its file, after its register if the node lacks that. The roll and a
    /// successor's list of changes are `attached` to the register.
    /// Yields each node's answer as it comes.
    pub fn propose(
        &self,
        (founding, register): &(SignedTerms, Vec<u8>),
        attached: (&Roll, &[u8]),
        (proposal, file): &(SignedTerms, Vec<u8>),
        organiser: &SigningKey,
    ) -> impl Stream<Item = (NodeId, Result<RoundState, NodeError>)> {
        // A node drops an upload that is too slow, so they must not all share a thin link. Liars who stall cannot
        // hold all of T+1 turns.
        let turns = Arc::new(Semaphore::new(usize::from(self.federation.tolerate) + 1));
        let uploads = self.federation.numbered().map(|(id, _)| {
            let turns = turns.clone();
            let upload = async move {
                self.probe(id).await?;
                // A node stores the terms, and complains only if it lacks the rest. A new round's terms come first,
                // since they bring back a register that the node has removed.
                let known = self.upload(id, proposal, &[], None, organiser).await;
                if matches!(known, Err(NodeError::Declined { status: REFUSED, .. })) {
                    return known;
                }
                let held = || self.upload(id, founding, &[], None, organiser);
                let has_register = held().await.is_ok();
                let _turn = turns.acquire().await;
                if !has_register {
                    // Nodes pass a long roll on to each other, often sooner than the organiser's link can.
                    let from_peers = async {
                        loop {
                            tokio::time::sleep(PROBE_TIMEOUT).await;
                            if let Ok(state) = held().await {
                                return Ok(state);
                            }
                        }
                    };
                    let sent = self.upload(id, founding, register, Some(attached), organiser);
                    select(pin!(sent), pin!(from_peers)).await.factor_first().0?;
                }
                match known {
                    Ok(state) => Ok(state),
                    Err(_) => self.upload(id, proposal, file, None, organiser).await,
                }
            };
            async move { (id, upload.await) }
        });
        FuturesUnordered::from_iter(uploads)
    }

    async fn upload(
        &self,
        to: NodeId,
        proposal: &SignedTerms,
        file: &[u8],
        attached: Option<(&Roll, &[u8])>,
        organiser: &SigningKey,
    ) -> Result<RoundState, NodeError> {
        let both = self.federation.nodes.get(to.index()).zip(self.nodes.get(to.index()));
        let (node, endpoint) = both.expect("the callers number the federation's own nodes");
        let (id, head) = (proposal.terms.id, [&proposal.framed(), file].concat());
        let len = head.len() as u64 + attached.map_or(0, |_| proposal.terms.roll_bytes);
        let patience = 12 * PROBE_TIMEOUT + UPLOAD_TIME_PER_BYTE.mul_f64(len as f64);
        let rest = attached.map(|(roll, list)| roll.pieces().chain([Ok(list.to_vec())]));
        let pieces = std::iter::once(Ok(head)).chain(rest.into_iter().flatten());
        let pass = organiser.sign(&upload_digest(id, node.key).0).to_string();
        let body = (Body::wrap_stream(stream::iter(pieces)), len);
        let answer = endpoint.upload(&format!("/v1/proposals/{id}"), &pass, body, patience).await?;
        serde_json::from_slice(&answer).map_err(NodeError::lie)
    }
}
