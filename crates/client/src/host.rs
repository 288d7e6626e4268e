//! Asking nodes about themselves. They answer before any board has started.

use std::time::Duration;

use futures::future::join_all;
use parmix_api::host::HostStatus;
use parmix_protocol::chain::NodeId;

use crate::{
    Error, NodeError, Options,
    http::{Endpoint, SMALL},
    register::Address,
};

/// How long to wait for a node that may be down.
const TIMEOUT: Duration = Duration::from_secs(5);

/// A client of some nodes' public addresses. Each answer is unsigned, and only that node's word.
pub struct Hosts(Vec<Endpoint>);

impl Hosts {
    /// The nodes are numbered in the order of their `urls`, which may be a round's.
    pub fn new<'a>(urls: impl Iterator<Item = &'a String>) -> Result<Self, Error> {
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        Endpoint::all(&Vec::from_iter(urls.map(|url| Address::of(url).host.to_owned())), &options)
            .map(Self)
    }

    /// What one node says about itself.
    pub async fn status(&self, node: NodeId) -> Result<HostStatus, NodeError> {
        let missing = || NodeError::Unreachable(format!("there is no node {node}"));
        status_of(self.0.get(node.index()).ok_or_else(missing)?).await
    }

    /// The status of each node that answers.
    pub async fn statuses(&self) -> Vec<Option<HostStatus>> {
        join_all(self.0.iter().map(async |node| status_of(node).await.ok())).await
    }
}

async fn status_of(node: &Endpoint) -> Result<HostStatus, NodeError> {
    serde_json::from_slice(&node.get("/v1/node", 4 * SMALL).await?).map_err(NodeError::lie)
}
