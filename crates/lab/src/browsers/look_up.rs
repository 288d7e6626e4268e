//! The page's question whether its member has voted, and whether voting is open.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use hyper::StatusCode;
use parmix_api::{NoBallot, Voting};
use parmix_protocol::Submission;
use tokio::time::{Instant, timeout_at};

use super::{network::Reply, page::Page};

const PATIENCE: Duration = Duration::from_secs(5);
/// With no outcome after this long, more servers are asked.
const SLOW: Duration = Duration::from_secs(1);
/// How far a server's clock may be from the page's, and how far in the last minute.
const CLOCK_ERROR: Duration = Duration::from_secs(10);
const CLOSING_CLOCK_ERROR: Duration = Duration::from_secs(1);
const LAST_MINUTE: Duration = Duration::from_secs(60);

/// Why the page asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// The link was opened.
    Arrival,
    /// The review is shown, and the ballot will need a connection.
    Review,
    /// It needs the word of T+1 servers.
    Certainty,
}

/// One server's answer, checked.
enum Found {
    Receipt,
    NoBallot(Standing),
}

/// What T+1 servers must agree on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Standing {
    voting: Voting,
    /// The cutoff, with any valid extension that the server showed.
    cutoff_ms: u64,
    is_on_time: bool,
}

/// Runs one look-up, and leaves what it learns in the page.
pub async fn look_up(page: &Page<'_>, occasion: Occasion) {
    let (servers, threshold) = (page.site.round.server_count(), page.site.round.threshold());
    let query = if occasion == Occasion::Review { "?keep" } else { "" };
    let path = format!("/v1/members/{}{query}", page.member);
    let ask = async |place| {
        let began = Instant::now();
        let reply = page.network.fetch(page.server_at(place), &path, None).await;
        (place, began.elapsed(), reply.and_then(|reply| check(page, &reply, began)))
    };

    let (began, start) = (Instant::now(), page.start.get());
    let mut is_full = occasion == Occasion::Certainty || began >= page.cutoff();
    let (mut asked, mut wanted) = (0, if is_full { threshold } else { 1 });
    let (mut open, mut heard) = (FuturesUnordered::new(), Vec::new());
    let (mut failures, mut is_slow) = (0, false);
    page.answer_took.set(None);
    let ended_by = loop {
        while asked < wanted.min(servers) {
            open.push(ask(start + asked));
            asked += 1;
        }
        let (place, took, found) =
            match timeout_at(began + if is_slow { PATIENCE } else { SLOW }, open.next()).await {
                Ok(Some(reply)) => reply,
                Err(_) if !is_slow => {
                    is_slow = true;
                    wanted = if is_full { servers } else { wanted + usize::from(failures == 0) };
                    failures += 1;
                    continue;
                }
                // One server's word that is not plain calls for T+1, even if the next server has failed.
                Ok(None) if !is_full && !heard.is_empty() => {
                    (is_full, failures) = (true, failures.min(threshold - 1));
                    wanted = asked + threshold - heard.len();
                    continue;
                }
                Ok(None) | Err(_) => break None,
            };
        let Ok(found) = found else {
            // A page that went on after every failure would ask all nine servers of an overloaded round.
            wanted += usize::from(failures < if is_full { threshold - 1 } else { 1 });
            failures += 1;
            continue;
        };
        page.answer_took.set(Some(took));
        let Found::NoBallot(standing) = found else { break Some(place) };
        if !is_full && is_plain(page, standing) {
            break Some(place);
        }
        heard.push(standing);
        if !is_full && heard.len() == 1 {
            wanted += 1;
            continue;
        }
        is_full = true;
        wanted = wanted.max(threshold + failures.min(threshold - 1));
        if is_slow || heard.iter().any(|other| *other != standing) {
            wanted = servers;
        }
        let agreeing = heard.iter().filter(|other| **other == standing).count();
        if agreeing >= threshold && heard.iter().all(|other| other.cutoff_ms <= standing.cutoff_ms)
        {
            page.cutoff_ms.set(standing.cutoff_ms);
            break Some(place);
        }
    };
    page.start.set(ended_by.unwrap_or(start + asked));
    page.failed_look_ups.update(|failed| if ended_by.is_some() { 0 } else { failed + 1 });
}

/// Checks the reply to a request that was made at `began`.
fn check(page: &Page<'_>, reply: &Reply, began: Instant) -> Result<Found> {
    let round = &page.site.round;
    if reply.status != StatusCode::NOT_FOUND {
        let receipt = page.site.check_receipt(&reply.body)?;
        let member = Submission::parse(round, receipt.entry.into()).map(|it| it.member().0);
        ensure!(member == Ok(page.member), "the receipt is another member's");
        return Ok(Found::Receipt);
    }
    let NoBallot { voting, now_ms, extension, .. } = serde_json::from_slice(&reply.body)?;
    let known_ms = page.cutoff_ms.get();
    let news = extension.filter(|it| it.cutoff_ms > known_ms && it.check(round).is_ok());
    let (now, said) = (Instant::now(), page.site.instant(now_ms));
    let error = if now + LAST_MINUTE >= page.cutoff() { CLOSING_CLOCK_ERROR } else { CLOCK_ERROR };
    Ok(Found::NoBallot(Standing {
        voting,
        cutoff_ms: news.map_or(known_ms, |extension| extension.cutoff_ms),
        is_on_time: began <= said + error && said <= now + error,
    }))
}

/// Whether an answer says only what the page expected, so that one server's word is enough.
fn is_plain(page: &Page<'_>, standing: Standing) -> bool {
    let is_open = Instant::now() >= page.site.after_open(0);
    let voting = if is_open { Voting::Open } else { Voting::NotOpen };
    Instant::now() < page.cutoff()
        && standing == Standing { voting, cutoff_ms: page.cutoff_ms.get(), is_on_time: true }
}
