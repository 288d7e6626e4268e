//! Overloaded servers ask each other whom they have just served. [`parmix_port::net::ServedLately`] says why.

use std::{
    io,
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

use super::{Exchange, link::Link};
use crate::Error;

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
            join_all(links.iter().map(|link| follow(link, &self.served_lately))).await;
        }
    }
}

/// Returns once the overload is over.
async fn follow(link: &Link, served: &ServedLately) {
    let mut known = 0;
    while served.is_needed(Instant::now()) {
        let report = timeout(PATIENCE, ask(link, known)).await.ok().and_then(Result::ok);
        let heard = report.and_then(|report| served.hear(&report, Instant::now()));
        known = heard.unwrap_or(known);
        sleep(if heard.is_some() { ASK_EVERY } else { PATIENCE }).await;
    }
}

async fn ask(link: &Link, known: u64) -> io::Result<Vec<u8>> {
    let (body, mut report) = (link.get(&format!("/served/{known}")).await?, Vec::new());
    body.take(ServedLately::MAX_REPORT_BYTES as u64).read_to_end(&mut report).await?;
    Ok(report)
}

pub(super) async fn send(
    State(exchange): State<Arc<Exchange>>,
    Path(known): Path<u64>,
    headers: HeaderMap,
) -> Result<Vec<u8>, StatusCode> {
    exchange
        .sender(&headers)
        .filter(|&peer| exchange.is_server(peer))
        .ok_or(StatusCode::FORBIDDEN)?;
    Ok(exchange.served_lately.report(known, Instant::now()))
}
