//! Sending one submission to the servers until there is an answer that can be checked.

use std::{future::pending, pin::pin};

use bytes::Bytes;
use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_download::NodeError;
use parmix_protocol::{Reason, Receipt, Refusal, Round, Signed, Submission, chain::Inclusion};
use reqwest::StatusCode;
use tokio::{sync::SemaphorePermit, time::sleep};

use crate::{
    ask::millis, backlog::USUAL_WAIT, client::Client, error::Failures, http::Answer,
    journey::Journey, queued::Place, schedule::Plan, uplink::Room,
};

const MAX_CERTIFIED: usize = 1 << 14;

/// What became of a submission.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// These very bytes are on the board. The receipt checks offline.
    Receipt(Receipt),
    /// They never will be: T+1 servers signed this reason, or the client sees it for itself.
    Refused(Reason),
    /// They may or may not be. Send the same bytes again later.
    Unknown(Failures),
}

impl Client {
    /// Sends `bytes` to `first`, unless many ballots are already on their way there, and then to other servers, until the outcome is certain. It gives up only when no
    /// ballot can get in any more: see [`too_late`](Self::too_late).
    pub async fn cast(&self, bytes: Bytes, first: ServerId) -> Outcome {
        self.cast_until(bytes, first, self.too_late()).await
    }

    /// As [`cast`](Self::cast), but it gives up after [`Options::patience`](crate::Options::patience).
    pub async fn submit(&self, bytes: Bytes, first: ServerId) -> Outcome {
        self.cast_until(bytes, first, sleep(self.0.options.patience)).await
    }

    /// As [`cast`](Self::cast), but it gives up at `stop`.
    pub async fn cast_until(
        &self,
        bytes: Bytes,
        first: ServerId,
        stop: impl Future<Output = ()>,
    ) -> Outcome {
        let (mut stop, now_ms) = (pin!(stop), self.device_ms().max(0).unsigned_abs());
        let place = Place::take(&self.0.sending.backlog, &self.0.outboxes, now_ms);
        let turn = tokio::select! {
            biased;
            turn = self.turn(first, &place) => turn,
            () = &mut stop => None,
        };
        let outcome = match turn {
            // Most ballots of a long backlog only wait, and need no room for the rest.
            Some((_under_way, room)) => Box::pin(self.send_until(bytes, room, stop)).await,
            None => Outcome::Unknown(Failures::default()),
        };
        place.leave().await;
        outcome
    }

    /// Waits until the ballot may be under way, and some server has room for its first copy.
    async fn turn(
        &self,
        first: ServerId,
        place: &Place<'_>,
    ) -> Option<(SemaphorePermit<'_>, Room)> {
        let under_way = match self.0.under_way.try_acquire() {
            Ok(permit) => permit,
            Err(_) => {
                place.note_waiting();
                self.0.under_way.acquire().await.ok()?
            }
        };
        let room = match self.0.sending.uplink.enter(first.index()) {
            Ok(room) => room,
            Err(line) => {
                place.note_waiting();
                line.await.ok()?
            }
        };
        Some((under_way, room))
    }

    async fn send_until(
        &self,
        bytes: Bytes,
        room: Room,
        stop: impl Future<Output = ()>,
    ) -> Outcome {
        let (first, journey) = (ServerId(room.server as u16), &Journey::begin(bytes.clone()));
        let (round, bytes) = (self.round(), &bytes);
        let member = Submission::parse(round, bytes.clone()).map_or(MemberId(0), |it| it.member());
        let (hedge, mut first_room) = (self.0.options.hedge, Some(room));
        let silence = self.0.outboxes.get(first.index()).map_or(hedge, |it| it.longest_silence());
        let plan = Plan::new(round, member, first, millis(silence));
        let grace_ms = || if journey.is_held() { millis(hedge) } else { 0 };
        let post = |server: ServerId| {
            let room = first_room.take();
            async move {
                let outbox = self.0.outboxes.get(server.index()).ok_or(NodeError::Slow)?;
                let answer = outbox.clone().send(journey.clone(), room).await;
                // A server may hang up on bytes that are too long, and so cannot say why.
                if bytes.len() > Submission::len(round) {
                    return Ok(Answer {
                        status: StatusCode::PAYLOAD_TOO_LARGE,
                        body: Bytes::new(),
                    });
                }
                answer
            }
        };
        // Looking for a flaw takes as long as a server's check, so it is done once, and only after a "no".
        let mut is_examined = false;
        let judge = |server, answer: Answer| {
            if answer.status.is_success() {
                return self.check_receipt(bytes, &answer.body).map(|it| Ok(Outcome::Receipt(it)));
            }
            let refusal = match answer.status {
                StatusCode::UNPROCESSABLE_ENTITY => {
                    check_refusal(round, server, bytes, &answer.body)
                }
                _ => Err(answer.declined()),
            };
            // A server that says "closed" has found no flaw, and many clients may hear that at once.
            if answer.status.is_client_error()
                && refusal != Ok(Reason::Closed)
                && !std::mem::replace(&mut is_examined, true)
                && let Some(reason) = self.evident_flaw(bytes)
            {
                return Ok(Ok(Outcome::Refused(reason)));
            }
            refusal.map(Err)
        };
        let learn_time = async {
            sleep(self.0.options.hedge.max(USUAL_WAIT)).await;
            // Few ballots get this far, and each would otherwise hold the room for it.
            Box::pin(self.learn_time(member, first)).await;
            pending().await
        };
        let stop = async {
            tokio::select! {
                () = stop => {}
                () = learn_time => {}
            }
        };
        match self.ask_with_grace(plan, grace_ms, stop, post, judge).await {
            Ok((_, ending)) => ending.unwrap_or_else(Outcome::Refused),
            Err(failures) => Outcome::Unknown(failures),
        }
    }

    fn check_receipt(&self, bytes: &Bytes, answer: &[u8]) -> Result<Receipt, NodeError> {
        let receipt = Receipt::from_bytes(answer).map_err(NodeError::lie)?;
        if receipt.entry != *bytes || Submission::parse(self.round(), bytes.clone()).is_err() {
            return Err(NodeError::lie("the receipt is not for this submission"));
        }
        receipt.inclusion.verify_path(bytes).map_err(NodeError::lie)?;

        // The cache key covers the certificate as well as the header: a receipt for a header known to be final
        // is still useless to its owner if its own certificate is false.
        let Inclusion { header, finality, .. } = &receipt.inclusion;
        let name = Digest::of(&borsh::to_vec(&(header, finality)).map_err(NodeError::lie)?);
        if !self.0.certified.lock().contains(&name) {
            finality.verify(self.round().committee(), header).map_err(NodeError::lie)?;
            let mut certified = self.0.certified.lock();
            if certified.len() >= MAX_CERTIFIED {
                certified.clear();
            }
            certified.insert(name);
        }
        Ok(receipt)
    }

    /// What is wrong with `bytes` that shows without the roll or the board.
    fn evident_flaw(&self, bytes: &Bytes) -> Option<Reason> {
        match Submission::parse(self.round(), bytes.clone()) {
            Ok(submission) => submission.check_proof(self.round(), self.0.key.get()?).err(),
            Err(reason) => Some(reason),
        }
    }
}

/// The reason for which `server` has refused `bytes`, if `answer` is its signed word for that.
pub fn check_refusal(
    round: &Round,
    server: ServerId,
    bytes: &[u8],
    answer: &[u8],
) -> Result<Reason, NodeError> {
    let refusal: Signed<Refusal> = serde_json::from_slice(answer).map_err(NodeError::lie)?;
    refusal.check(round).map_err(NodeError::lie)?;
    if (refusal.server, refusal.body.submission) != (server, Digest::of(bytes)) {
        return Err(NodeError::lie("the refusal is not its own for this submission"));
    }
    Ok(refusal.body.reason)
}
