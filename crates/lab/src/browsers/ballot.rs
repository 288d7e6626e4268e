//! Sending the ballot, until there is a checked receipt or T+1 servers have signed the same refusal.

use anyhow::{Result, ensure};
use bytes::Bytes;
use hyper::StatusCode;
use parmix_client::{
    check_refusal,
    schedule::{BALLOT_HEDGE_MS, Heard, LOOK_UP_HEDGE_MS},
};
use parmix_crypto::ServerId;
use parmix_protocol::{Reason, Submission};

use super::{network::Reply, page::Page};

/// How a ballot ends.
pub enum Verdict {
    /// The receipt's bytes, checked.
    Receipt(Bytes),
    Refused(Reason),
}

/// Like the page, this never gives up.
pub async fn send(page: &Page<'_>, bytes: &Bytes) -> Verdict {
    let took_ms = page.answer_took.get().as_millis() as i64;
    let quickest = page.network.quickest(page.first.get().index());
    let silence_ms = quickest.map_or(i64::MAX, |it| it.as_millis() as i64 + BALLOT_HEDGE_MS / 3);
    let hedge_ms = silence_ms.min(BALLOT_HEDGE_MS + took_ms / 2).min(LOOK_UP_HEDGE_MS);
    let grace_ms = || {
        let grace_ms = BALLOT_HEDGE_MS.min(LOOK_UP_HEDGE_MS - hedge_ms);
        if page.network.is_acknowledged() { grace_ms } else { 0 }
    };
    let mut schedule = page.schedule(hedge_ms);
    let post = |server| page.fetch(server, "/v1/submissions", Some(bytes));
    let judge = |server, reply: Result<Reply>| {
        // No page makes such bytes, and a server may hang up on them without signing a refusal.
        if bytes.len() > Submission::len(&page.site.round) {
            return Heard::Outcome(Verdict::Refused(Reason::Malformed));
        }
        reply.and_then(|reply| check(page, server, bytes, reply)).unwrap_or(Heard::Failure)
    };
    let (_, ending) = schedule.run(|| Some(page.until_close_ms()), grace_ms, post, judge).await;
    ending.unwrap_or_else(Verdict::Refused)
}

fn check(
    page: &Page<'_>,
    server: ServerId,
    bytes: &Bytes,
    reply: Reply,
) -> Result<Heard<Verdict, Reason>> {
    let round = &page.site.round;
    if reply.status == StatusCode::UNPROCESSABLE_ENTITY {
        return Ok(Heard::Refusal(check_refusal(round, server, bytes, &reply.body)?));
    }
    let receipt = page.site.check_receipt(&reply.body)?;
    let is_submission = Submission::parse(round, bytes.clone()).is_ok();
    ensure!(is_submission && receipt.entry == *bytes, "the receipt is for other bytes");
    Ok(Heard::Outcome(Verdict::Receipt(reply.body)))
}
