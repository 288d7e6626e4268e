//! The page's question whether its member has voted, and whether voting is open.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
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
pub enum Occasion {
    /// The link was opened. The page's first server may have enclosed its answer with the opening.
    Arrival(Option<Enclosed>),
    /// The review is shown, and the ballot will need a connection. The requests may carry a presence.
    Review(Option<Bytes>),
    /// It needs the word of T+1 servers.
    Certainty,
}

/// A server's answer that came with the opening, and when it was asked for.
pub type Enclosed = (Instant, Box<NoBallot>);

/// One server's answer that the member has no ballot, checked.
struct Word {
    voting: Voting,
    /// The cutoff, with any valid extension that the server showed.
    cutoff_ms: u64,
    is_on_time: bool,
}

/// Runs one look-up, and leaves what it learns in the page.
pub async fn look_up(page: &Page<'_>, occasion: Occasion) {
    let needs_all = matches!(occasion, Occasion::Certainty);
    let is_review = matches!(occasion, Occasion::Review(_));
    let keep = if needs_all { "" } else { "&keep" };
    let (here, enclosed) = match occasion {
        Occasion::Review(Some(presence)) => (format!("&here={}", hex::encode(presence)), None),
        Occasion::Arrival(enclosed) => (String::new(), enclosed),
        Occasion::Review(None) | Occasion::Certainty => (String::new(), None),
    };
    let path = format!("/v1/members/{}?brief{keep}{here}", page.member);
    let enclosed = Cell::new(enclosed);
    let ask = async |server| {
        page.note_asked(server);
        if let Some((began, said)) = enclosed.take() {
            return (began, check_standing(page, *said, began).map(Some));
        }
        let began = Instant::now();
        (began, page.fetch(server, &path, None).await.and_then(|it| check(page, &it, began)))
    };
    let mut cutoffs_ms = BTreeMap::new();
    let judge = |server, (began, word): (Instant, Result<Option<Word>>)| {
        let Ok(word) = word else { return Heard::Failure };
        page.answer_took.set(began.elapsed());
        let Some(word) = word else { return Heard::Outcome(()) };
        let is_enough = !needs_all && is_plain(page, &word);
        cutoffs_ms.insert(server, word.cutoff_ms);
        if is_enough { Heard::Outcome(()) } else { Heard::Refusal(word.voting) }
    };
    let schedule = page.schedule(LOOK_UP_HEDGE_MS);
    let mut schedule = if is_review { schedule.sparing() } else { schedule };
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
    check_standing(page, serde_json::from_slice(&reply.body)?, began).map(Some)
}

fn check_standing(page: &Page<'_>, said: NoBallot, began: Instant) -> Result<Word> {
    let (round, NoBallot { voting, now_ms, extension, .. }) = (&page.site.round, said);
    let (now, said) = (Instant::now(), page.site.instant(now_ms));
    page.told_ahead.update(|ahead| ahead.max(said - now));
    ensure!(voting != Voting::NotOpen, "it is behind, since the page has the proof of the opening");
    let known_ms = page.cutoff_ms.get();
    let news = extension.filter(|it| it.cutoff_ms > known_ms && it.check(round).is_ok());
    let error = if now + LAST_MINUTE >= page.cutoff() { CLOSING_CLOCK_ERROR } else { CLOCK_ERROR };
    Ok(Word {
        voting,
        cutoff_ms: news.map_or(known_ms, |extension| extension.cutoff_ms),
        is_on_time: began <= said + error && said <= now + error,
    })
}

/// Whether an answer says only what the page expected, so that one server's word is enough.
fn is_plain(page: &Page<'_>, word: &Word) -> bool {
    Instant::now() < page.cutoff()
        && word.is_on_time
        && (word.voting, word.cutoff_ms) == (Voting::Open, page.cutoff_ms.get())
}
