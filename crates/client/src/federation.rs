//! The organiser's requests to a federation's nodes, before there is a round.

use std::{sync::Arc, time::Duration};

use futures::{
    Stream,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use parmix_api::RoundState;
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
    pub async fn mention(&self, proposal: &SignedTerms, organiser: &SigningKey) {
        let (round, head) = (proposal.terms.id, proposal.framed());
        let path = format!("/v1/proposals/{round}");
        let uploads =
            self.federation.nodes.iter().zip(&self.nodes).map(async |(node, endpoint)| {
                let pass = organiser.sign(&upload_digest(round, node.key).0).to_string();
                let body = (Body::from(head.clone()), head.len() as u64);
                // A node stores the proposal, and then complains that the rest is missing.
                let _ = endpoint.upload(&path, &pass, body, PROBE_TIMEOUT).await;
            });
        join_all(uploads).await;
    }

    /// Sends a proposal to every node, and yields each one's answer as it comes.
    pub fn propose(
        &self,
        proposal: &SignedTerms,
        file: &[u8],
        roll: Option<&Roll>,
        organiser: &SigningKey,
    ) -> impl Stream<Item = (NodeId, Result<RoundState, NodeError>)> {
        let (round, head) = (proposal.terms.id, [&proposal.framed(), file].concat());
        let len = head.len() as u64 + proposal.terms.roll_bytes;
        let patience = 12 * PROBE_TIMEOUT + UPLOAD_TIME_PER_BYTE.mul_f64(len as f64);
        // A node drops an upload that is too slow, so they must not all share a thin link. Liars who stall cannot
        // hold all of T+1 turns.
        let turns = Arc::new(Semaphore::new(usize::from(self.federation.tolerate) + 1));
        let uploads = self.federation.numbered().zip(&self.nodes).map(|((id, node), endpoint)| {
            let pass = organiser.sign(&upload_digest(round, node.key).0);
            let pieces = std::iter::once(Ok(head.clone()))
                .chain(roll.map(Roll::pieces).into_iter().flatten());
            let body = Body::wrap_stream(stream::iter(pieces));
            let turns = turns.clone();
            let upload = async move {
                self.probe(id).await?;
                let _turn = turns.acquire().await;
                let path = format!("/v1/proposals/{round}");
                let answer =
                    endpoint.upload(&path, &pass.to_string(), (body, len), patience).await?;
                serde_json::from_slice(&answer).map_err(NodeError::lie)
            };
            async move { (id, upload.await) }
        });
        FuturesUnordered::from_iter(uploads)
    }
}
