//! What has become of a round, which only its register's board knows. A withdrawn round's own chain just stops.

use std::time::Duration;

use anyhow::{Result, bail};
use parmix_api::register::{Item, RegisterStatus};
use parmix_client::{Client, Options, RegisterClient};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{Round, register::Standing};

use crate::{
    approvals::Approvals,
    board::{Board, Said},
};

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
pub struct Fate {
    round: RoundId,
    /// Nothing, if the board does not list the round.
    pub standing: Option<Standing>,
    /// The other round of its vote that the board has approved, unless that is withdrawn or aborted.
    pub in_force: Option<(RoundId, Standing)>,
}

impl Fate {
    /// `earlier` are rounds of the same vote. They find it while the board lists neither this round nor the one before.
    pub fn of(round: &Round, earlier: &[Digest], status: &RegisterStatus) -> Self {
        use Standing::{Approved, Open, Retired, Sealed};
        let known = [round.id()].into_iter().chain(round.manifest().follows).map(|id| id.0);
        let vote = known.chain(earlier.iter().copied()).find_map(|id| status.item(id)?.vote);
        let is_in_force = |item: &&Item| {
            vote.is_some()
                && item.vote == vote
                && item.id != round.id().0
                && matches!(item.standing, Approved | Open | Sealed | Retired)
        };
        Self {
            round: round.id(),
            standing: status.item(round.id().0).map(|item| item.standing),
            in_force: status
                .rounds
                .iter()
                .find(is_in_force)
                .map(|it| (RoundId(it.id), it.standing)),
        }
    }

    /// As T+1 servers tell it, if so many do.
    pub async fn ask(round: &Round) -> Option<Self> {
        let board = board_of(round).await?;
        board.ask(|status| Self::of(round, &[], status)).await.agreed()
    }

    /// Fails if the round can never open.
    pub fn refuse_if_dead(self) -> Result<()> {
        let why = match (self.standing, self.in_force) {
            (Some(Standing::Withdrawn), _) => "was withdrawn",
            (Some(Standing::Void), _) => "is void",
            (None | Some(Standing::Proposed), Some((_, Standing::Retired))) => "came too late",
            _ => return Ok(()),
        };
        let next = match self.in_force {
            Some((other, _)) => format!("The round in force is {other}"),
            None => "Ask the organiser whether another replaces it".to_owned(),
        };
        bail!("round {:.12} {why}, and will never open. {next}", self.round)
    }
}

async fn board_of(round: &Round) -> Option<Board> {
    let id = round.manifest().register?;
    let urls = Vec::from_iter(round.manifest().nodes().map(|node| node.url.clone()));
    let options = Options { timeout: TIMEOUT, ..Options::default() };
    Some(Board(RegisterClient::connect(Some(id), &urls, options).await.ok()?))
}

/// Whether T+1 servers say that the round's register has a successor, and so takes no more ballots.
pub async fn is_superseded(round: &Round) -> bool {
    let Some(board) = board_of(round).await else { return false };
    board.ask(|status| status.successor.is_some()).await == Said::Agreed(true)
}

/// Fails if the servers say that the round can never open.
pub async fn refuse_if_dead(round: &Round) -> Result<()> {
    Fate::ask(round).await.map_or(Ok(()), Fate::refuse_if_dead)
}

/// Whether the bodies have retired a sealed round by hand, and removed it. Its board then calls it sealed for good.
pub async fn is_let_go(client: &Client) -> Result<bool> {
    if !client.is_removed().await.unwrap_or(false) {
        return Ok(false);
    }
    let round = client.round();
    // A node that is starting serves no round either, but it does know which it has retired.
    let approvals = Approvals::ask(round.manifest().nodes(), round.id().0).await?;
    let holders = round.server_count() - approvals.count(false, round.server_count());
    Ok(holders < round.threshold())
}
