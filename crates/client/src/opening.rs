//! The proof that voting has opened, without which nothing may be signed.
//!
//! A server could keep a ballot that was signed earlier, and cast it once the member has changed their mind. No clock
//! can show the opening, since the device's may be wrong and a server's may lie. The board's certificate can.

use std::{convert::Infallible, pin::pin, time::Duration};

use data_encoding::HEXLOWER_PERMISSIVE;
use parmix_api::{NoBallot, Voting};
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{
    Entry, Receipt, Round,
    chain::{Finality, Header},
};
use reqwest::StatusCode;

use crate::{
    Client, Error, NodeError, RoundKey,
    ask::millis,
    http::Answer,
    register::{parse_register, receipt_in},
    schedule::{LOOK_UP_HEDGE_MS, Plan},
};

/// Whether a ballot may be signed.
#[derive(Clone, Copy, Debug)]
pub enum Opening<'a> {
    /// A final block proves that voting has opened.
    Proved {
        /// The encryption key, checked against its certificate.
        key: &'a RoundKey,
        /// A server that has just answered, and so is the one to send to first.
        server: ServerId,
    },
    /// T+1 servers say that it has not.
    NotYet {
        /// The least time that is left by any of their clocks.
        left: Duration,
    },
    /// T+1 servers say that it is over, and that the member has no ballot.
    Closed,
}

/// Checks `opened`, from a look-up's answer.
pub fn check_opened(round: &Round, opened: &str) -> Result<(), NodeError> {
    // On a register, a round may wait past its date for another to close, so only the entry itself will do.
    if round.manifest().register.is_some() {
        let Receipt { entry, inclusion } = receipt_in(opened)?;
        Entry::stage_of_opening(&entry).ok_or_else(|| NodeError::lie("it is not an opening"))?;
        return inclusion.verify(round.committee(), &entry).map_err(NodeError::lie);
    }
    let bytes = HEXLOWER_PERMISSIVE.decode(opened.as_bytes()).map_err(NodeError::lie)?;
    let (header, finality): (Header, Finality) =
        borsh::from_slice(&bytes).map_err(NodeError::lie)?;
    check_date(round, &header)?;
    finality.verify(round.committee(), &header).map_err(NodeError::lie)
}

fn check_date(round: &Round, header: &Header) -> Result<(), NodeError> {
    let is_open = header.time_ms >= round.manifest().times.open_ms;
    is_open.then_some(()).ok_or_else(|| NodeError::lie("its block is from before the opening"))
}

impl Client {
    /// Finds out whether `member` may sign a ballot now. It tries for as long as one could still get in:
    /// see [`too_late`](Self::too_late).
    pub async fn opening(&self, member: MemberId) -> Result<Opening<'_>, Error> {
        self.opening_until(member, self.too_late()).await
    }

    /// As [`opening`](Self::opening), but it gives up at `stop`.
    pub async fn opening_until(
        &self,
        member: MemberId,
        stop: impl Future<Output = ()>,
    ) -> Result<Opening<'_>, Error> {
        let (round, mut stop) = (self.round(), pin!(stop));
        let hedge_ms = millis(self.0.options.hedge).max(LOOK_UP_HEDGE_MS);
        let plan = |first| Plan::new(round, member, first, hedge_ms);

        let (path, mut latest_ms) = (format!("/v1/members/{member}?keep"), 0);
        let judge = |server, answer: Answer| {
            if answer.status != StatusCode::NOT_FOUND {
                let receipt = Receipt::from_bytes(&answer.accepted()?).map_err(NodeError::lie)?;
                receipt.submission(round).map_err(NodeError::lie)?;
                return check_date(round, &receipt.inclusion.header).map(Ok);
            }
            let NoBallot { voting, now_ms, opened, .. } =
                serde_json::from_slice(&answer.body).map_err(NodeError::lie)?;
            self.note_time(server, now_ms);
            latest_ms = now_ms.max(latest_ms);
            match (voting, opened) {
                (Voting::Closed, _) => Ok(Err(Word::Closed)),
                (_, Some(opened)) => check_opened(round, &opened).map(Ok),
                (Voting::NotOpen, None) => Ok(Err(Word::NotOpen)),
                (Voting::Open, None) => {
                    let message = "it has no proof yet that voting has opened".to_owned();
                    Err(NodeError::Declined { status: answer.status.as_u16(), message })
                }
            }
        };
        let first = ServerId((member.index() % round.server_count()) as u16);
        let found =
            self.ask_by_plan(plan(first), &mut stop, |server| self.get(server, &path), judge).await;
        let server = match found.map_err(|failures| failures.of("proof that voting has opened"))? {
            (server, Ok(())) => server,
            (_, Err(Word::Closed)) => return Ok(Opening::Closed),
            (_, Err(Word::NotOpen)) => {
                let left_ms = round.manifest().times.open_ms.saturating_sub(latest_ms);
                return Ok(Opening::NotYet { left: Duration::from_millis(left_ms) });
            }
        };
        // A link names only the register. A manifest with other nodes could certify an opening and a key of its own.
        if let (id @ Some(_), None) = (round.manifest().register, self.0.register.get()) {
            let judge = |_, answer: Answer| {
                Ok(Ok::<_, Infallible>(parse_register(&answer.accepted()?, id)?))
            };
            let ask = |server| self.get(server, "/v1/register?keep");
            let found = self.ask_by_plan(plan(server), &mut stop, ask, judge).await;
            let (_, Ok(register)) = found.map_err(|failures| failures.of("the register"))?;
            self.keep_register(register.into())?;
        }
        if let Some(key) = self.0.key.get() {
            return Ok(Opening::Proved { key, server });
        }

        let judge = |_, answer| Ok(Ok::<_, Infallible>(self.check_key(answer)?.0));
        let found =
            self.ask_by_plan(plan(server), stop, |server| self.get(server, "/v1/key?keep"), judge);
        let (server, Ok(key)) = found.await.map_err(|failures| failures.of("a certified key"))?;
        let key = RoundKey::new(round.id(), key);
        Ok(Opening::Proved { key: self.0.key.get_or_init(|| async { key }).await, server })
    }

    pub(crate) async fn get(&self, server: ServerId, path: &str) -> Result<Answer, NodeError> {
        self.endpoint(server.into())?.ask(path).await
    }
}

/// A server's reason for having no proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
enum Word {
    #[error("voting has not opened")]
    NotOpen,
    #[error("voting has closed")]
    Closed,
}
