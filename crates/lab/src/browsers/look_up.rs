//! The page's question whether its member has voted, and whether voting is open.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use hyper::StatusCode;
use parmix_api::{NoBallot, Voting};
use parmix_client::schedule::{Heard, LOOK_UP_HEDGE_MS};
use parmix_protocol::Submission;
use tokio::time::Instant;

use super::{network::Reply, page::Page};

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

/// One server's answer that the member has no ballot, checked.
struct Word {
    voting: Voting,
    /// The cutoff, with any valid extension that the server showed.
    cutoff_ms: u64,
    is_on_time: bool,
}

/// Runs one look-up, and leaves what it learns in the page.
pub async fn look_up(page: &Page<'_>, occasion: Occasion) {
    let query = if occasion == Occasion::Certainty { "" } else { "?keep" };
    let path = format!("/v1/members/{}{query}", page.member);
    let ask = async |server| {
        page.note_asked(server);
        (Instant::now(), page.fetch(server, &path, None).await)
    };
    let mut cutoffs_ms = BTreeMap::new();
    let judge = |server, (began, reply): (Instant, Result<Reply>)| {
        let Ok(word) = reply.and_then(|reply| check(page, &reply, began)) else {
            return Heard::Failure;
        };
        page.answer_took.set(began.elapsed());
        let Some(word) = word else { return Heard::Outcome(()) };
        let is_enough = match occasion {
            Occasion::Arrival | Occasion::Review => is_plain(page, &word),
            Occasion::Certainty => false,
        };
        cutoffs_ms.insert(server, word.cutoff_ms);
        if is_enough { Heard::Outcome(()) } else { Heard::Refusal(word.voting) }
    };
    let mut schedule = page.schedule(LOOK_UP_HEDGE_MS);
    let (server, _) = schedule.run(|| None, || 0, ask, judge).await;
    page.first.set(server);

    let mut cutoffs_ms = Vec::from_iter(cutoffs_ms.into_values());
    cutoffs_ms.sort_unstable();
    if let Some(&shown_ms) = cutoffs_ms.iter().rev().nth(page.site.round.threshold() - 1) {
        page.follow_cutoff(shown_ms);
    }
}

/// Checks the reply to a request that was made at `began`. There is no word if it is the member's receipt.
fn check(page: &Page<'_>, reply: &Reply, began: Instant) -> Result<Option<Word>> {
    let round = &page.site.round;
    if reply.status != StatusCode::NOT_FOUND {
        let receipt = page.site.check_receipt(&reply.body)?;
        let member = Submission::parse(round, receipt.entry.into()).map(|it| it.member().0);
        ensure!(member == Ok(page.member), "the receipt is another member's");
        return Ok(None);
    }
    let NoBallot { voting, now_ms, extension, .. } = serde_json::from_slice(&reply.body)?;
    let (now, said) = (Instant::now(), page.site.instant(now_ms));
    page.told_ahead.update(|ahead| ahead.max(said - now));
    ensure!(voting != Voting::NotOpen, "it is behind, since the page has the proof of the opening");
    let known_ms = page.cutoff_ms.get();
    let news = extension.filter(|it| it.cutoff_ms > known_ms && it.check(round).is_ok());
    let error = if now + LAST_MINUTE >= page.cutoff() { CLOSING_CLOCK_ERROR } else { CLOCK_ERROR };
    Ok(Some(Word {
        voting,
        cutoff_ms: news.map_or(known_ms, |extension| extension.cutoff_ms),
        is_on_time: began <= said + error && said <= now + error,
    }))
}

/// Whether an answer says only what the page expected, so that one server's word is enough.
fn is_plain(page: &Page<'_>, word: &Word) -> bool {
    Instant::now() < page.cutoff()
        && word.is_on_time
        && (word.voting, word.cutoff_ms) == (Voting::Open, page.cutoff_ms.get())
}
