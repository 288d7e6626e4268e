//! Whether to stop waiting for a round that can neither finish nor abort.
//!
//! This is no ending. The board does not know of it, and a result that verifies still stands.

use futures::future::join_all;
use parmix_api::Status;
use parmix_protocol::{GiveUp, Round, Signed, Stage, chain::NodeId};
use serde_json::Value;
use tokio::time::timeout;

use crate::{Client, NodeError, http::Endpoint};

const MAX_OVERVIEW_BYTES: usize = 256 << 10;

/// A majority of the servers expects no result, and none is in sight.
#[derive(Clone, Debug)]
pub struct GivenUp {
    /// Their notices, which have been checked.
    pub notices: Vec<Signed<GiveUp>>,
    /// The nodes that claim an ending, and gave no block that could hold one.
    pub unproved: Vec<NodeId>,
    /// Whether a node has proved that the board has forked. No later result would then stand.
    pub is_forked: bool,
    /// Whether the answers are published, so that only the comments are given up.
    pub answers_stand: bool,
}

impl Client {
    /// Whether T+1 servers list enough notices, unchecked. This spares a follower's link the full statuses.
    pub async fn may_be_given_up(&self) -> bool {
        let count = async |server: &Endpoint| {
            let answer =
                timeout(self.0.options.timeout, server.get("/v1/overview", MAX_OVERVIEW_BYTES));
            let overview: Value = serde_json::from_slice(&answer.await.ok()?.ok()?).ok()?;
            Some(overview.get("gave_up")?.as_array()?.len())
        };
        self.attested(join_all(self.servers().map(count)).await) >= Some(self.round().majority())
    }

    /// Whether these [`statuses`](Self::statuses) show that the round is given up.
    pub async fn given_up(&self, statuses: &[Result<Status, NodeError>]) -> Option<GivenUp> {
        let round = self.round();
        let (mut notices, mut heights, mut claimants) = (Vec::new(), Vec::new(), Vec::new());
        let mut going_on = 0;
        let has_answers = |status: &&Status| {
            status.stage == Stage::AnswersPublished && round.as_server(status.node).is_some()
        };
        let answers_stand =
            statuses.iter().flatten().filter(has_answers).count() >= round.threshold();
        let awaited = if answers_stand { Stage::Published } else { Stage::AnswersPublished };
        // T bounds only the servers that lie. Witnesses may lie beside them, so their word counts only against this.
        for status in statuses.iter().flatten() {
            let stands_still =
                status.stalled.is_some() || status.waiting.as_ref().is_some_and(|it| !it.recent);
            if status.stage >= awaited || status.end_height.is_some() {
                claimants.push(status.node);
            } else if stands_still && round.as_server(status.node).is_some() {
                let fresh = fresh_notices(round, status);
                if fresh.len() >= round.majority() {
                    notices = fresh;
                    heights.push(Some(status.height));
                }
            } else if status.caught_up && round.as_server(status.node).is_some() {
                going_on += 1;
            }
        }
        // Notices outlive an outage that was mended, and an honest server may stand still only because it is cut off.
        if going_on >= round.threshold() {
            return None;
        }
        // An honest server has come this far and seen no ending, so a true ending is in a later block.
        let height = self.attested(heights)?;
        let servers = claimants.iter().filter(|&&node| round.as_server(node).is_some());
        if servers.count() >= round.threshold() {
            return None;
        }
        // A bare claim must not count, or one liar could keep everybody waiting.
        let offers = join_all(claimants.iter().map(|&node| self.has_block_after(node, height)));
        if offers.await.contains(&true) {
            return None;
        }
        let is_claimed = statuses.iter().flatten().any(|status| status.forked_at.is_some());
        let is_forked = is_claimed && self.fork().await.is_some();
        Some(GivenUp { notices, unproved: claimants, is_forked, answers_stand })
    }

    async fn has_block_after(&self, node: NodeId, height: u64) -> bool {
        let page = timeout(self.0.options.timeout, self.blocks(node, height.saturating_add(1)));
        let Ok(Ok(page)) = page.await else { return false };
        page.first().is_some_and(|(block, finality)| {
            let header = block.header();
            header.height > height && finality.verify(self.round().committee(), header).is_ok()
        })
    }
}

/// One for each server whose notice is in `status`, is authentic, and has not lapsed by that node's clock.
fn fresh_notices(round: &Round, status: &Status) -> Vec<Signed<GiveUp>> {
    let mut fresh = Vec::<Signed<GiveUp>>::new();
    for notice in status.gave_up.iter().take(round.server_count()) {
        let is_new = fresh.iter().all(|known| known.server != notice.server);
        if is_new && notice.body.is_fresh(status.now_ms) && notice.check(round).is_ok() {
            fresh.push(notice.clone());
        }
    }
    fresh
}
