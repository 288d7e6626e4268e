//! A page's first requests: it asks T+1 servers which round has opened. In a series it holds them open until that is its own.
//!
//! This plays their cost and their delay. The lab knows the round, and takes the proof from a look-up.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use hyper::StatusCode;
use parmix_api::register::Opening;
use parmix_crypto::ServerId;
use tokio::time::timeout;

use super::{
    page::{Page, Screen},
    presence::present_from,
};

const SILENCE: Duration = Duration::from_secs(1);

/// Returns once T+1 servers have answered. The first of those in the member's order is asked next.
pub async fn ask_for_opening(page: &Page<'_>) {
    let Some(register) = page.site.round.manifest().register else { return };
    let (order, threshold) = (page.plan(page.first.get(), 0).order, page.site.round.threshold());
    let keeps_each = present_from(&page.site.round) == Some(Screen::Ballot);
    let ask = |(place, server): (usize, ServerId), pause: Option<Duration>| async move {
        if let Some(pause) = pause {
            tokio::time::sleep(pause).await;
        }
        let path = format!("/registers/{:.16}/v1/opening", register.0);
        (
            (place, server),
            pause,
            follow(page, server, &path, keeps_each || place == 0).await.is_some(),
        )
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

/// Asks one server, and in a series waits there for the round to open. `None` if the server fails.
async fn follow(page: &Page<'_>, server: ServerId, path: &str, keep: bool) -> Option<()> {
    let (round, mut query) = (&page.site.round, if keep { "?keep" } else { "" }.to_owned());
    loop {
        let reply = page.fetch(server, &format!("{path}{query}"), None).await.ok()?;
        let (stage, news) = match reply.status {
            StatusCode::OK | StatusCode::NOT_FOUND if round.manifest().series.is_none() => {
                return Some(());
            }
            StatusCode::NOT_FOUND => (0, Opening::ENDED),
            StatusCode::OK => match serde_json::from_slice::<Opening>(&reply.body).ok()? {
                opening if opening.round == round.id() => return Some(()),
                earlier => (earlier.stage, earlier.news),
            },
            _ => return None,
        };
        query = format!("?after={stage}&news={news}&keep");
    }
}
