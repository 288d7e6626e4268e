//! Overloaded servers ask each other whom they have just served. [`parmix_port::net::ServedLately`] says why.
//!
//! The answers are [sealed](super::sealed), since they can show that somebody has just voted from an address.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
};
use futures::future::join_all;
use parmix_port::net::ServedLately;
use parmix_protocol::chain::NodeId;
use tokio::{
    io::AsyncReadExt,
    time::{sleep, timeout},
};

use super::{
    Exchange,
    link::Link,
    sealed::{OVERHEAD_BYTES, Question, seal},
};
use crate::{Error, folder::Membership};

/// A page's system repeats an unanswered call once a second.
const ASK_EVERY: Duration = Duration::from_millis(200);
/// How long a server has for its answer, and how long it is left alone after a failure.
const PATIENCE: Duration = Duration::from_secs(2);

impl Exchange {
    fn is_server(&self, node: NodeId) -> bool {
        node.index() < self.membership.federation.server_count()
    }

    pub(super) async fn keep_asking_who_is_served(
        self: Arc<Self>,
        mut links: Vec<Link>,
    ) -> Result<(), Error> {
        links.retain(|link| self.is_server(link.peer));
        loop {
            sleep(ASK_EVERY).await;
            join_all(links.iter().map(|link| follow(&self.membership, link, &self.served_lately)))
                .await;
        }
    }
}

/// Returns once the overload is over.
async fn follow(node: &Membership, link: &Link, served: &ServedLately) {
    let mut known = 0;
    while served.is_needed(Instant::now()) {
        let report = timeout(PATIENCE, ask(node, link, known)).await.ok().flatten();
        let heard = report.and_then(|report| served.hear(&report, Instant::now()));
        known = heard.unwrap_or(known);
        sleep(if heard.is_some() { ASK_EVERY } else { PATIENCE }).await;
    }
}

async fn ask(node: &Membership, link: &Link, known: u64) -> Option<Vec<u8>> {
    let (question, mut sealed) = (Question::new(node, link.peer)?, Vec::new());
    let body = link.get(&format!("/served/{known}/{}", question.text)).await.ok()?;
    let longest = ServedLately::MAX_REPORT_BYTES + OVERHEAD_BYTES;
    body.take(longest as u64).read_to_end(&mut sealed).await.ok()?;
    question.open(&sealed)
}

pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path((known, question)): Path<(u64, String)>,
    headers: HeaderMap,
) -> Result<Vec<u8>, StatusCode> {
    let asker = exchange.sender(&headers).filter(|&peer| exchange.is_server(peer));
    let asker = asker.ok_or(StatusCode::FORBIDDEN)?;
    let report = exchange.served_lately.report(known, Instant::now());
    seal(&exchange.membership, asker, &question, report).ok_or(StatusCode::FORBIDDEN)
}
