//! Asking nodes how the round stands.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{Stream, future::join_all, stream};
use parmix_api::Status;
use parmix_protocol::{
    chain::{Fork, NodeId},
    tally::Tally,
};
use parmix_record::{Outline, RightResult};
use tokio::time::{sleep, timeout};

use crate::{Client, Error, Failures, NodeError, overview::Views};

const ANSWERS_PATH: &str = "/v1/answers";
const MAX_STATUS_BYTES: usize = 16 << 20;
/// The statuses of a round with so many take one wait on a link of about 2 Mbit/s.
const CONSTITUENCIES_PER_WAIT: u32 = 32;
const MAX_FORK_BYTES: usize = 4 << 20;
/// The most that a result can have beside its rankings.
const MAX_RESULT_BYTES: u64 = 256 << 20;
/// The text of rankings is at most so many times as long as they are in memory.
const TEXT_PER_RANKING_BYTE: u64 = 5;

impl Client {
    /// One node's status. It is unsigned, and that node may be lying.
    pub async fn status(&self, node: NodeId) -> Result<Status, NodeError> {
        self.watched_status(node, &AtomicBool::new(false)).await
    }

    async fn watched_status(
        &self,
        node: NodeId,
        has_begun: &AtomicBool,
    ) -> Result<Status, NodeError> {
        let count = |_| {
            has_begun.store(true, Relaxed);
            1
        };
        let bytes =
            self.endpoint(node)?.download("/v1/status", None, MAX_STATUS_BYTES, &count).await?;
        let status: Status = serde_json::from_slice(&bytes).map_err(NodeError::lie)?;
        if (status.round, status.node) != (self.round().id(), node) {
            return Err(NodeError::lie("it is another node, or serves another round"));
        }
        Ok(status)
    }

    /// The view of every node that answers without delay, in order.
    pub async fn statuses(&self) -> Vec<Result<Status, NodeError>> {
        // A status lists every batch, and all of them share the link. A node that is silent gets no more time.
        let (wait, constituencies) =
            (self.0.options.retry, self.round().manifest().form.constituencies.len());
        let more_to_finish = wait.saturating_mul(constituencies as u32 / CONSTITUENCIES_PER_WAIT);
        let ask = |node| async move {
            let has_begun = AtomicBool::new(false);
            let mut status = pin!(self.watched_status(node, &has_begun));
            let mut answer = timeout(wait, &mut status).await;
            if answer.is_err() && has_begun.load(Relaxed) {
                answer = timeout(more_to_finish, status).await;
            }
            answer.unwrap_or(Err(NodeError::Slow))
        };
        join_all(self.round().nodes().map(ask)).await
    }

    /// The highest claim that T+1 servers reach, so that an honest one does. `claims` has a place for each node.
    pub fn attested<T: Ord>(&self, claims: impl IntoIterator<Item = Option<T>>) -> Option<T> {
        // T bounds only the servers that lie. Witnesses may lie beside them, so their word adds nothing.
        let of_servers = claims.into_iter().take(self.round().server_count());
        let mut sorted = Vec::from_iter(of_servers.flatten());
        sorted.sort_unstable();
        sorted.into_iter().nth_back(self.round().threshold() - 1)
    }

    /// How the round stands, in a status that T liars cannot falsify. It fails unless T+1 servers confirm one.
    ///
    /// What the board has decided is as T+1 servers state it, and what is signed has been checked. The rest is the
    /// word of the server that the status names: its clock, its batches, its mirror, its load and whom it waits for.
    pub async fn overview(&self) -> Result<Status, Error> {
        self.overview_of(&self.statuses().await)
    }

    /// The [`overview`](Self::overview) that these [`statuses`](Self::statuses) give.
    pub fn overview_of(&self, statuses: &[Result<Status, NodeError>]) -> Result<Status, Error> {
        let mut failures = Failures::default();
        for (node, status) in self.0.nodes.iter().zip(statuses) {
            if let Err(fault) = status {
                failures.note(&node.url, fault.clone());
            }
        }
        // T bounds only the servers that lie. Witnesses may lie beside them, so their word adds nothing.
        let of_servers = statuses.iter().take(self.round().server_count()).flatten();
        let views = Views { of_servers: of_servers.collect(), needed: self.round().threshold() };
        let overview = views.confirmed(self.round(), statuses.iter().flatten());
        overview.ok_or_else(|| failures.of("a status that enough others confirm"))
    }

    /// An [`overview`](Self::overview) now, and again after each `pause`, for ever.
    pub fn follow(&self, pause: Duration) -> impl Stream<Item = Result<Status, Error>> {
        stream::unfold(Duration::ZERO, move |wait| async move {
            sleep(wait).await;
            Some((self.overview().await, pause))
        })
    }

    /// Checked evidence that the board has forked, and a node that serves it, if any does so without delay.
    pub async fn fork(&self) -> Option<(NodeId, Fork)> {
        let ask = |node| async move {
            let answer = self.endpoint(node).ok()?.get("/v1/fork", MAX_FORK_BYTES);
            let bytes = timeout(self.0.options.hedge, answer).await.ok()?.ok()?;
            Some((node, Fork::parse(self.round().committee(), &bytes).ok()?))
        };
        join_all(self.round().nodes().map(ask)).await.into_iter().flatten().next()
    }

    /// `result.json` as one node serves it, unchecked.
    pub async fn result_of(&self, node: NodeId) -> Result<Bytes, NodeError> {
        self.endpoint(node)?.get(self.result_path(), self.max_result_bytes()).await
    }

    /// The `result.json` of the answers alone, on one node's word.
    pub async fn answers_of(&self, node: NodeId) -> Result<Bytes, NodeError> {
        self.endpoint(node)?.get(ANSWERS_PATH, self.max_result_bytes()).await
    }

    /// The outline of the result that one node serves, to be compared with the `right` one.
    pub(crate) async fn outline_of(
        &self,
        node: NodeId,
        right: &RightResult,
    ) -> Result<Outline, NodeError> {
        let (mut outline, limit) = (right.empty_outline(), self.max_result_bytes() as u64);
        self.endpoint(node)?
            .stream(self.result_path(), limit, self.round().server_count() as u32, |it| {
                outline.read(it)
            })
            .await?;
        Ok(outline)
    }

    fn result_path(&self) -> &'static str {
        if self.0.options.answers_only { ANSWERS_PATH } else { "/v1/result" }
    }

    fn max_result_bytes(&self) -> usize {
        let rankings = TEXT_PER_RANKING_BYTE * Tally::most_ranking_bytes(self.round().manifest());
        usize::try_from(MAX_RESULT_BYTES + rankings).unwrap_or(usize::MAX)
    }
}
