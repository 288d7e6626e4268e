//! Telling an operator which servers a running board waits for, before it starts a round or a series.

use std::{fmt, sync::Arc, time::Duration};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::register::Standing;

use super::{machine::gauge, monitoring::APPROVALS_NOTICE_MS, site::Site};
use crate::{Error, folder::RoundState, node::RegisterNode};

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// A proposal that this node has approved, and too few others.
#[derive(PartialEq)]
pub(super) struct Awaited {
    id: Digest,
    servers: Vec<String>,
    is_urgent: bool,
}

impl Awaited {
    pub(super) fn all(site: &Site) -> Vec<Self> {
        site.expected()
            .into_iter()
            .filter_map(|(_, node)| node)
            .flat_map(|node| Self::on(&node))
            .collect()
    }

    fn on(node: &RegisterNode) -> Vec<Self> {
        let (state, now_ms, mut awaited) = (node.core.state(), node.clock.now_ms(), Vec::new());
        for listed in state.listed().iter().filter(|it| it.standing == Standing::Proposed) {
            let id = listed.id;
            let times = state.round(RoundId(id)).map(|round| round.manifest().times);
            let hours = state.series(id).map(|series| &series.file().hours);
            let span = times.map(|times| (times.deal_by_ms, times.cutoff_ms));
            let span = span.or_else(|| Some((hours?.first()?[0], hours?.last()?[1])));
            let own = node.host_folder.find_item(id).map(|item| item.state());
            let (Some((due_ms, end_ms)), Some(RoundState::Approved)) = (span, own) else {
                continue;
            };
            let approvals = state.approvals(id);
            let missing = node.register.servers().filter(|server| !approvals.contains(server));
            let servers =
                missing.filter_map(|it| Some(node.register.node(it.into())?.name.clone()));
            if now_ms < end_ms {
                let is_urgent = now_ms + APPROVALS_NOTICE_MS >= due_ms;
                awaited.push(Self { id, servers: servers.collect(), is_urgent });
            }
        }
        awaited
    }

    pub(super) fn metric(all: &[Self]) -> String {
        let help =
            "Proposals that this node has approved, and too few others, with under an hour left";
        gauge("approvals_urgent", "", help, all.iter().filter(|it| it.is_urgent).count() as f64)
    }
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the board is waiting for {} to approve {:.12}", self.servers.join(", "), self.id)
    }
}

pub(super) async fn keep_logging(node: Arc<RegisterNode>) -> Result<(), Error> {
    let mut told = Vec::new();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let awaited = Awaited::on(&node);
        for news in awaited.iter().filter(|it| !told.contains(*it)) {
            tracing::info!("{news}");
        }
        told = awaited;
    }
}
