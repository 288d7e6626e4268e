//! A page's first requests: which round has opened, and what it lacks of that round.
//!
//! One server can prove that the round is open. Otherwise the page asks T+1, and holds its requests there until the
//! round is its own.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use hyper::StatusCode;
use parmix_api::{Assured, register::Opening};
use parmix_client::schedule::{Heard, LOOK_UP_HEDGE_MS};
use parmix_crypto::ServerId;
use parmix_protocol::{
    assurance::{self, Nonce},
    chain::root_of_path,
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{
    look_up::Enclosed,
    page::{Page, REQUEST_TIMEOUT, Screen},
};

const SILENCE: Duration = Duration::from_secs(1);
/// A browser goes on making a connection for 132 s, and one that no request awaits is a wasted handshake.
const FIRST_TIMEOUT: Duration = Duration::from_secs(135);
/// A page rests for a millisecond for each member of the roll, within these bounds, and for up to as long again.
const SHORTEST_REST: Duration = Duration::from_secs(60);
const LONGEST_REST: Duration = Duration::from_secs(600);

/// What one server's answer shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Said {
    /// T+1 servers have found the page's round open.
    Proof,
    /// That round has opened.
    Opened,
    /// It has not.
    Earlier { stage: u32, news: u8 },
    /// It is an error, such as a proxy's. Like any answer, that ends the calling of one server at a time.
    Nothing,
}

/// Where a page that has just loaded keeps the first standing that comes with an opening, and whose word that is.
type Kept = RefCell<Option<(ServerId, Enclosed)>>;

/// A page that is loaded in the last minute before a very large vote opens asks nothing until a random moment after
/// that. Returns whether this one has waited.
pub async fn wait_out_the_crowd(page: &Page<'_>) -> bool {
    const EARLY_MS: u64 = 60_000;
    const CROWD: u32 = 100_000;
    const FINAL_MS: u64 = 1000;
    const MEMBERS_A_MS: u64 = 40;
    let (site, manifest) = (page.site, page.site.round.manifest());
    let is_early = (-(EARLY_MS as f64)..0.0).contains(&site.clock.now_ms());
    if !site.is_built_in || manifest.members <= CROWD || !is_early {
        return false;
    }
    let times = manifest.times;
    let window_ms = (times.cutoff_ms - times.closing_ms()).saturating_sub(times.open_ms);
    let spread_ms = (u64::from(manifest.members) / MEMBERS_A_MS).min(EARLY_MS).min(window_ms / 10);
    sleep_until(site.after_open((FINAL_MS + rand::random_range(0..=spread_ms)) as i64)).await;
    true
}

/// Returns once the page knows that its round has opened, with the server to ask next and what that has enclosed.
pub async fn arrive(page: &Page<'_>) -> (ServerId, Option<Enclosed>) {
    let kept = Kept::default();
    let first = ask_for_opening(page, Some(&kept)).await;
    (first, kept.take().filter(|&(server, _)| server == first).map(|(_, enclosed)| enclosed))
}

/// With a place for it to be `kept`, the page asks for its member's standing until a server has answered.
async fn ask_for_opening(page: &Page<'_>, kept: Option<&Kept>) -> ServerId {
    let mut schedule = page.schedule::<()>(LOOK_UP_HEDGE_MS).sparing();
    let ask_first = async |server| {
        let began = Instant::now();
        let said = timeout(FIRST_TIMEOUT, ask(page, server, None, kept)).await??;
        if began.elapsed() < REQUEST_TIMEOUT {
            return Ok(said);
        }
        // The proof for so old a nonce shows too little, and the connection is now there.
        ask_in_time(page, server, None).await
    };
    let judge = |_, said: Result<Said>| said.map_or(Heard::Failure, Heard::Outcome);
    let (first, said) = schedule.run(|| None, || 0, ask_first, judge).await;
    if said.is_ok_and(|said| is_enough(page, said)) {
        return first;
    }

    let (order, threshold) = (page.plan(first, 0).order, page.site.round.threshold());
    let post = |(place, server): (usize, ServerId), said, pause: Option<Duration>| async move {
        if let Some(pause) = pause {
            sleep(pause).await;
        }
        ((place, server), pause, follow(page, server, said).await)
    };
    let mut unasked = order.into_iter().enumerate();
    let mut asked = FuturesUnordered::from_iter(unasked.next().map(|it| post(it, said.ok(), None)));
    let mut unasked = unasked.map(|server| post(server, None, None));
    asked.extend(unasked.by_ref().take(threshold - 1));
    let (mut heard, mut free) = (Vec::new(), 0);
    while heard.len() < threshold {
        match timeout(SILENCE, asked.next()).await {
            Ok(Some(((_, server), _, Ok(said)))) if is_enough(page, said) => return server,
            Ok(Some((server, _, Ok(_)))) => {
                heard.push(server);
                free += 1;
            }
            Ok(Some((server, pause, Err(_)))) => {
                let pause = pause.map_or(SILENCE, |last| (2 * last).min(10 * SILENCE));
                asked.extend(unasked.next());
                asked.push(post(server, None, Some(pause)));
            }
            Ok(None) | Err(_) => asked.extend(unasked.by_ref().take(std::mem::take(&mut free))),
        }
    }
    heard.iter().min().map_or(first, |&(_, server)| server)
}

/// Where a chair can close, the page goes on to follow the register at T+1 servers, whatever one has proved.
fn is_enough(page: &Page<'_>, said: Said) -> bool {
    let manifest = page.site.round.manifest();
    said == Said::Proof && manifest.series.is_none() && manifest.chair.is_none()
}

/// A page that stays open asks again now and then, in case its round has been aborted.
pub async fn look_after_each_rest(page: &Page<'_>) -> ! {
    let share = Duration::from_millis(page.site.round.manifest().members.into());
    let rest = share.clamp(SHORTEST_REST, LONGEST_REST).mul_f64(rand::random_range(1.0..2.0));
    _ = page.shown.subscribe().wait_for(|&screen| screen >= Screen::Ballot).await;
    loop {
        sleep(rest).await;
        ask_for_opening(page, None).await;
    }
}

/// Asks one server, unless it has `said` something already, and waits there for the round to open.
async fn follow(page: &Page<'_>, server: ServerId, mut said: Option<Said>) -> Result<Said> {
    loop {
        said = Some(match said {
            None => ask_in_time(page, server, None).await?,
            Some(Said::Earlier { stage, news }) => {
                ask_in_time(page, server, Some((stage, news))).await?
            }
            Some(Said::Nothing) => bail!("it gives no answer"),
            Some(said) => return Ok(said),
        });
    }
}

async fn ask_in_time(page: &Page<'_>, server: ServerId, seen: Option<(u32, u8)>) -> Result<Said> {
    timeout(REQUEST_TIMEOUT, ask(page, server, seen, None)).await?
}

/// One request. With the stage and the news that the page has `seen`, the server holds it until there is more.
async fn ask(
    page: &Page<'_>,
    server: ServerId,
    seen: Option<(u32, u8)>,
    kept: Option<&Kept>,
) -> Result<Said> {
    let (round, nonce, began) = (&page.site.round, rand::random::<Nonce>(), Instant::now());
    let query = match seen {
        Some((stage, news)) => format!("after={stage}&news={news}&keep"),
        None if page.has_key.get() => {
            format!("keep&nonce={}&has={}", hex::encode(nonce), round.id())
        }
        None => format!("keep&nonce={}", hex::encode(nonce)),
    };
    let whose = kept.map(|_| format!("&member={}", page.member)).unwrap_or_default();
    let reply = page
        .network
        .fetch(server.index(), &under_register(page, &format!("opening?{query}{whose}"))?, None)
        .await?;
    if reply.status == StatusCode::NOT_FOUND {
        return Ok(Said::Earlier { stage: 0, news: Opening::ENDED });
    }
    if reply.status != StatusCode::OK {
        return Ok(Said::Nothing);
    }
    let opening: Opening = serde_json::from_slice(&reply.body)?;
    if opening.round != round.id() {
        return Ok(Said::Earlier { stage: opening.stage, news: opening.news });
    }
    page.site.check_opened(&opening.receipt.context("it has no proof of the opening")?)?;
    if let Some(enclosed) = opening.enclosed {
        page.has_manifest.update(|has| has || enclosed.manifest.is_some());
        page.has_key.set(true);
    }
    if let Some((kept, said)) = kept.zip(opening.standing) {
        kept.borrow_mut().get_or_insert((server, (began, Box::new(said))));
    }
    let is_fresh = began.elapsed() < REQUEST_TIMEOUT;
    let is_proved =
        opening.assured.is_some_and(|it| is_fresh && is_assured(page, &it, nonce, began));
    Ok(if is_proved { Said::Proof } else { Said::Opened })
}

/// The lab's page follows no chair's close, so an assurance that names one proves nothing to it.
fn is_assured(page: &Page<'_>, assured: &Assured, nonce: Nonce, began: Instant) -> bool {
    let Assured { withdrawn, by, index, count, path } = assured;
    let Some(root) = root_of_path(&nonce, *index, *count, path) else { return false };
    let (site, withdrawn, now) = (page.site, assurance::hash_of(withdrawn, None), Instant::now());
    let accepted = Duration::from_millis(assurance::ACCEPTED_MS);
    let mut servers = BTreeSet::new();
    for signed in by {
        let at = site.instant(signed.body.at_ms);
        let is_fresh = signed.body.challenge == root && (at - now).max(now - at) <= accepted;
        if is_fresh && signed.body.withdrawn == withdrawn && site.is_authentic(signed) {
            servers.insert(signed.server);
            // Its server may have held the proof back, so the clock was read as early as the request began.
            page.told_ahead.update(|ahead| ahead.max(at - began));
        }
    }
    servers.len() >= site.round.threshold()
}

fn under_register(page: &Page<'_>, path: &str) -> Result<String> {
    let register = page.site.round.manifest().register.context("the round has no register")?;
    Ok(format!("/registers/{:.16}/v1/{path}", register.0))
}

/// Gets the manifest, unless the page was built with it or the opening enclosed it.
pub async fn fetch_manifest(page: &Page<'_>) {
    if !page.has_manifest.get()
        && let Ok(path) = under_register(page, &format!("files/{}?packed", page.site.round.id()))
    {
        fetch(page, &path).await;
        page.has_manifest.set(true);
    }
}

/// The same for the key.
pub async fn fetch_key(page: &Page<'_>) {
    if !page.has_key.get() {
        fetch(page, "/v1/key").await;
        page.has_key.set(true);
    }
}

/// This plays the cost and the delay. The lab has the round already.
async fn fetch(page: &Page<'_>, path: &str) {
    let ask = async |server| page.fetch(server, path, None).await.map(|reply| reply.status);
    let judge = |_, status: Result<StatusCode>| match status {
        Ok(StatusCode::OK) => Heard::Outcome(()),
        _ => Heard::Failure,
    };
    _ = page.schedule::<()>(LOOK_UP_HEDGE_MS).run(|| None, || 0, ask, judge).await;
}
