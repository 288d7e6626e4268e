//! The page's signed word that its member is here with an uncast ballot, or has not cast it by the close.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use hyper::StatusCode;
use parmix_client::Credential;
use parmix_crypto::ServerId;
use parmix_protocol::{
    Presence, Round,
    presence::{Attendance, LEAD_MS, RENEW_MS, SMALL_ROLL},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::page::{Page, Screen};

const RENEW: Duration = Duration::from_millis(RENEW_MS);
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// An extension may move the close at any time.
const RECHECK: Duration = Duration::from_secs(1);

/// From which screen on a page says that it is here, if it ever does.
pub fn present_from(round: &Round) -> Option<Screen> {
    let manifest = round.manifest();
    let is_small = manifest.members + manifest.issuing.late_members <= SMALL_ROLL;
    let screen = if is_small { Screen::Ballot } else { Screen::Review };
    (manifest.times.auto_extend_ms > 0).then_some(screen)
}

/// The first presence of a page on a large roll, if it is due. The review's look-up carries it.
pub fn first_presence(page: &Page<'_>, credential: &Credential) -> Option<Bytes> {
    let is_due = (1..=LEAD_MS as i64).contains(&page.until_close_ms());
    (is_due && present_from(&page.site.round) == Some(Screen::Review))
        .then(|| sign(page, credential, Attendance::Here))
}

/// Keeps the servers told until Cast, given when a look-up has told one. A request that is then under way goes on, and
/// leaves its connection to the ballot. The lab's pages are always in view.
pub async fn attend(page: &Page<'_>, credential: &Credential, told_at: Option<Instant>) -> ! {
    let round = &page.site.round;
    let spread_ms = rand::random_range(0..=round.manifest().times.closing_ms() / 4) as i64;
    let mut queue = page.plan(page.first.get(), 0).order;
    let mut said = if told_at.is_some() { Attendance::Here } else { Attendance::Left };
    let (mut repeat_at, mut retry) = (told_at.map(|at| at + RENEW), FIRST_RETRY);
    while !page.has_cast.get() {
        let (began, until_close_ms) = (Instant::now(), page.until_close_ms());
        let until_leaving_ms = until_close_ms + spread_ms;
        let is_here = until_leaving_ms > 0 && until_close_ms <= LEAD_MS as i64;
        let attendance = if is_here { Attendance::Here } else { Attendance::Left };
        if attendance == said && repeat_at.is_none_or(|due| began < due) {
            let leaving = is_here.then(|| began + Duration::from_millis(until_leaving_ms as u64));
            let wake = repeat_at.into_iter().chain(leaving).fold(began + RECHECK, Instant::min);
            sleep_until(wake).await;
            continue;
        }

        let is_for_one = is_here && present_from(round) == Some(Screen::Review);
        let asked = queue.get(..if is_for_one { 1 } else { round.threshold() }).unwrap_or(&queue);
        let failed = tell(page, credential, attendance, asked, retry.max(LEAST_PATIENCE)).await;
        let is_enough = failed.is_empty() || (!is_here && failed.len() < asked.len());
        queue.retain(|server| !failed.contains(server));
        queue.extend(&failed);
        if failed.contains(&page.first.get()) {
            page.first.update(|first| queue.first().copied().unwrap_or(first));
        }
        said = attendance;
        (repeat_at, retry) = if is_enough {
            (is_here.then_some(began + RENEW), FIRST_RETRY)
        } else {
            (Some(began + retry), RENEW.min(2 * retry))
        };
        // Each presence must be dated later than the last.
        sleep(Duration::from_millis(1)).await;
    }
    std::future::pending().await
}

/// Sends one presence to each of the `servers`, and returns those that did not take it.
async fn tell(
    page: &Page<'_>,
    credential: &Credential,
    attendance: Attendance,
    servers: &[ServerId],
    patience: Duration,
) -> Vec<ServerId> {
    let body = &sign(page, credential, attendance);
    let path = if attendance == Attendance::Here { "/v1/presence?keep" } else { "/v1/presence" };
    let send = async |&server: &ServerId| {
        let reply = timeout(patience, page.fetch(server, path, Some(body))).await;
        let is_taken = matches!(reply, Ok(Ok(reply)) if reply.status == StatusCode::NO_CONTENT);
        (!is_taken).then_some(server)
    };
    join_all(servers.iter().map(send)).await.into_iter().flatten().collect()
}

fn sign(page: &Page<'_>, credential: &Credential, attendance: Attendance) -> Bytes {
    let round = &page.site.round;
    let now_ms =
        round.manifest().times.open_ms.saturating_add_signed(page.site.clock.now_ms() as i64);
    let halves = [(credential.version(), credential.signing_key())];
    Presence::sign(round.id(), credential.member(), &halves, now_ms, attendance)
}
