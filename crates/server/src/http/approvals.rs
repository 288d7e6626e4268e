//! Telling an operator whom a round or a series waits for: on a running board, or on a successor that lacks the roll.

use std::{fmt, sync::Arc, time::Duration};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Round,
    federation::Document,
    register::{RegisterId, Series, Standing},
};

use super::{monitoring::APPROVALS_NOTICE_MS, site::Site};
use crate::{Error, folder::RoundState, life::Plan, node::RegisterNode};

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// A proposal that this node has approved, and too few others.
#[derive(PartialEq)]
pub(super) struct Awaited {
    id: Digest,
    /// The nodes that have not approved it.
    nodes: Vec<String>,
    /// What its register waits for, if the roll has yet to pass to that.
    lacks_roll: Option<String>,
    pub(super) is_urgent: bool,
}

impl Awaited {
    pub(super) fn all(site: &Site, plan: &Plan) -> Vec<Self> {
        let mut all = Vec::from_iter(site.exchange.boards().iter().flat_map(|node| Self::on(node)));
        for node in site.exchange.boards().iter().filter(|node| node.core.height() == 0) {
            all.extend(Self::before_first_block(node));
        }
        for &(successor, id) in &plan.awaiting_roll {
            let document = site.folder.find_item(id).and_then(|item| item.document().ok());
            all.extend(document.and_then(|it| Self::on_successor(site, successor, &it)));
        }
        all
    }

    fn on(node: &RegisterNode) -> Vec<Self> {
        let (state, now_ms, mut awaited) = (node.core.state(), node.clock.now_ms(), Vec::new());
        for listed in state.listed().iter().filter(|it| it.standing == Standing::Proposed) {
            let id = listed.id;
            let span = state.round(RoundId(id)).map(|round| Span::of_round(round));
            let span = span.or_else(|| Span::of_series(state.series(id)?));
            let own = node.host_folder.find_item(id).map(|item| item.state());
            let (Some(span), Some(RoundState::Approved)) = (span, own) else { continue };
            let approvals = state.approvals(id);
            let missing = node.register.servers().filter(|server| !approvals.contains(server));
            let servers =
                missing.filter_map(|it| Some(node.register.node(it.into())?.name.clone()));
            if let Some(is_urgent) = span.is_urgent(now_ms) {
                awaited.push(Self { id, nodes: servers.collect(), lacks_roll: None, is_urgent });
            }
        }
        awaited
    }

    /// A board makes no block until enough bodies have approved its first vote, so only the folder shows that vote.
    fn before_first_block(node: &RegisterNode) -> Vec<Self> {
        let (now_ms, mut awaited) = (node.clock.now_ms(), Vec::new());
        if now_ms >= node.register.file().begin_by_ms {
            return awaited;
        }
        for item in node.host_folder.items().unwrap_or_default() {
            let on = item.proposal().and_then(|proposal| proposal.terms.on);
            if on.is_some_and(|on| on.register == node.register.id())
                && item.state() == RoundState::Approved
                && let Some(span) = item.document().ok().as_ref().and_then(Span::of)
                && let Some(is_urgent) = span.is_urgent(now_ms)
            {
                let nodes = vec!["the other bodies".to_owned()];
                awaited.push(Self { id: item.digest(), nodes, lacks_roll: None, is_urgent });
            }
        }
        awaited
    }

    /// A `document` that is approved here on a `successor` to which the roll has not passed.
    fn on_successor(site: &Site, successor: RegisterId, document: &Document) -> Option<Self> {
        let is_urgent = Span::of(document)?.is_urgent(site.exchange.clock.now_ms())?;
        let awaited = site
            .exchange
            .what_successor_awaits(successor)
            .unwrap_or_else(|error| error.to_string());
        Some(Self { id: document.id(), nodes: Vec::new(), lacks_roll: Some(awaited), is_urgent })
    }
}

impl fmt::Display for Awaited {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, nodes) = (self.id, self.nodes.join(", "));
        match &self.lacks_roll {
            None => write!(f, "the board is waiting for {nodes} to approve {id:.12}"),
            Some(awaited) => {
                write!(f, "{id:.12} is waiting for the roll to pass to its register: {awaited}")
            }
        }
    }
}

/// When a proposal's approvals are due, and when it is too late for any.
struct Span {
    due_ms: u64,
    end_ms: u64,
}

impl Span {
    fn of(document: &Document) -> Option<Self> {
        match document {
            Document::Round(round) => Some(Self::of_round(round)),
            Document::Series(series) => Self::of_series(series),
            Document::Register(_) => None,
        }
    }

    fn of_round(round: &Round) -> Self {
        let times = round.manifest().times;
        Self { due_ms: times.deal_by_ms, end_ms: times.cutoff_ms }
    }

    fn of_series(series: &Series) -> Option<Self> {
        let hours = &series.file().hours;
        Some(Self { due_ms: hours.first()?[0], end_ms: hours.last()?[1] })
    }

    /// There is no answer once it is too late.
    fn is_urgent(&self, now_ms: u64) -> Option<bool> {
        (now_ms < self.end_ms).then_some(now_ms + APPROVALS_NOTICE_MS >= self.due_ms)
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
