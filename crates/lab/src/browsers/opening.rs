//! A page's first requests: it asks T+1 servers which round has opened.
//!
//! This plays their cost and their delay. The lab knows the round, and takes the proof from a look-up.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use hyper::StatusCode;
use tokio::time::timeout;

use super::page::Page;

const SILENCE: Duration = Duration::from_secs(1);

/// Returns once T+1 servers have answered. The first of those in the member's order is asked next.
pub async fn ask_for_opening(page: &Page<'_>) {
    let Some(register) = page.site.round.manifest().register else { return };
    let (order, threshold) = (page.plan(page.first.get(), 0).order, page.site.round.threshold());
    let ask = |(place, server): (usize, parmix_crypto::ServerId), pause: Option<Duration>| async move {
        if let Some(pause) = pause {
            tokio::time::sleep(pause).await;
        }
        let keep = if place == 0 { "?keep" } else { "" };
        let path = format!("/registers/{:.16}/v1/opening{keep}", register.0);
        let status = page.fetch(server, &path, None).await.map(|reply| reply.status);
        ((place, server), pause, matches!(status, Ok(StatusCode::OK | StatusCode::NOT_FOUND)))
    };
    let mut unasked = order.into_iter().enumerate().map(|server| ask(server, None));
    let mut asked = FuturesUnordered::from_iter(unasked.by_ref().take(threshold));
    let (mut heard, mut free) = (Vec::new(), 0);
    while heard.len() < threshold {
        match timeout(SILENCE, asked.next()).await {
            Ok(Some((server, _, true))) => {
                heard.push(server);
                free += 1;
            }
            Ok(Some((server, pause, false))) => {
                let pause = pause.map_or(SILENCE, |last| (2 * last).min(10 * SILENCE));
                asked.extend(unasked.next());
                asked.push(ask(server, Some(pause)));
            }
            Ok(None) | Err(_) => asked.extend(unasked.by_ref().take(std::mem::take(&mut free))),
        }
    }
    if let Some(&(_, first)) = heard.iter().min() {
        page.first.set(first);
    }
}
