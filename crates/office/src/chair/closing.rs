//! Closing a vote early, and learning which close then holds.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parmix_api::Status;
use parmix_client::Outcome;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Reason, Round, Stage,
    register::{Act, Standing},
};
use parmix_system::unix_ms;

use super::{CLOSING_SLACK_MS, Chair, Listed, OPENING_SLACK_MS, UNCERTAIN, Which};
use crate::{Refusal, output::utc, result::shortfall};

/// A chair who closes a vote at most this much too soon gets its earliest close.
const EARLY_CLOSE_MS: u64 = 60_000;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A ballot can have its receipt a moment before the servers count it.
const CATCHING_UP: Duration = Duration::from_secs(1);
/// How long to wait for an opening that is due, or for servers that are a few blocks behind.
const PATIENCE: Duration = Duration::from_millis(3 * OPENING_SLACK_MS);

pub struct Closed {
    pub number: u32,
    pub round: RoundId,
    /// The close in force, which may have passed. There is none once the board takes no more ballots.
    pub close_ms: Option<u64>,
    /// Whether this has brought the close forward.
    pub is_sooner: bool,
}

impl Chair {
    pub(super) async fn post_close(&self, which: Which, may_abort: bool) -> Result<Closed> {
        let Listed { number, round, standing } = self.once_opened(which).await?;
        let over = Closed { number, round: round.id(), close_ms: None, is_sooner: false };
        if standing != Standing::Open {
            return Ok(over);
        }
        let (terms, times) =
            (round.manifest().early_close().context("it has no chair")?, round.manifest().times);
        let earliest_ms = terms.earliest_ms(self.board.0.opened_ms(round.id()).await?);
        let soonest_ms = || unix_ms() + terms.chair.notice_ms + CLOSING_SLACK_MS;
        // A close cannot be taken back, so a slip of the hand weeks ahead must not end the vote before the hall has met.
        ensure!(
            self.series().is_some() || earliest_ms <= soonest_ms() + EARLY_CLOSE_MS,
            "nothing was closed: members can vote until {} at least. Close it then",
            utc(earliest_ms)
        );
        if !may_abort && earliest_ms.max(soonest_ms()) < times.close_ms {
            self.refuse_if_short(&round).await?;
        }
        let wanted_ms = earliest_ms.max(soonest_ms());
        let (mut is_sooner, is_posted) = (false, wanted_ms < times.close_ms);
        if is_posted {
            let act = Act::Close { round: round.id(), close_ms: wanted_ms };
            match self.board.0.post(&act.sign(self.register.id(), &self.key)).await {
                Outcome::Receipt(_) => is_sooner = true,
                Outcome::Refused(Reason::Closed) => return Ok(over),
                Outcome::Refused(Reason::AlreadyDone | Reason::Settled) => {}
                Outcome::Refused(reason) => {
                    bail!("the board refuses to close vote {number}: {reason}")
                }
                Outcome::Unknown(failures) => {
                    return Err(failures.of("an answer to the close")).context(UNCERTAIN);
                }
            }
        }
        // Even a close with a receipt gives way to an extension that the servers hold.
        let status = self.status_after(&round, is_posted).await?;
        if status.stage >= Stage::Sealed {
            return Ok(over);
        }
        let close_ms = status.close_ms(&times);
        ensure!(
            status.extension.is_none() || close_ms <= wanted_ms,
            "vote {number} stays open until {}: the servers have extended it, and a chair cannot undo that",
            utc(close_ms)
        );
        Ok(Closed { close_ms: Some(close_ms), is_sooner, ..over })
    }

    /// Fails if a close would void the vote or some of its questions, unless the chair can no longer move the close anyway.
    async fn refuse_if_short(&self, round: &Round) -> Result<()> {
        let (client, end) = (self.board.0.round(round.id()).await?, Instant::now() + CATCHING_UP);
        loop {
            let status = client.overview().await.context(
                "nothing was closed, since too few servers say whether enough have voted. Try again",
            )?;
            let is_settled = status.stage >= Stage::Sealed
                || status.cutoff_ms != round.manifest().times.cutoff_ms;
            match shortfall::warning(round, &status.shortfalls).filter(|_| !is_settled) {
                None => return Ok(()),
                Some(warning) if Instant::now() > end => {
                    bail!(Refusal::WouldAbort { round: round.id(), warning })
                }
                Some(_) => tokio::time::sleep(LOOK_AGAIN_AFTER).await,
            }
        }
    }

    /// Fails unless the vote is past its opening. One that has just been called needs a moment for its key.
    async fn once_opened(&self, which: Which) -> Result<Listed> {
        let (mut vote, end) = (self.vote(which).await?, Instant::now() + PATIENCE);
        let (number, open_ms) = (vote.number, vote.round.manifest().times.open_ms);
        while vote.standing == Standing::Approved {
            ensure!(
                open_ms < unix_ms() + CLOSING_SLACK_MS && Instant::now() < end,
                "vote {number} has not opened yet, so it cannot be closed. Its opening is due at {}; close it once it \
                 is open",
                utc(open_ms)
            );
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
            vote = self.vote(Which::Round(vote.round.id())).await?;
        }
        vote.refuse_if_withdrawn()?;
        Ok(vote)
    }

    /// The round's status. If the board has said that its close `has_moved`, one that does not show so is too old.
    async fn status_after(&self, round: &Round, has_moved: bool) -> Result<Status> {
        let (client, end) = (self.board.0.round(round.id()).await?, Instant::now() + PATIENCE);
        let shows_move = |status: &Status| {
            status.cutoff_ms != round.manifest().times.cutoff_ms
                || status.extension.is_some()
                || status.stage >= Stage::Sealed
        };
        loop {
            match client.overview().await {
                Ok(status) if !has_moved || shows_move(&status) => return Ok(status),
                _ => ensure!(
                    Instant::now() < end,
                    "too few servers say which close holds now. Do this again, which is safe"
                ),
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}
