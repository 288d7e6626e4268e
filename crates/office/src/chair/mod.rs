//! The chair's work: calling a series' votes, closing them, and following them.
//!
//! The chair's folder holds the chair's key, `series.json` and `register.json`. Which vote is under way is read from the
//! board, so a copy of the folder on a spare machine can take over at any moment.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{Error, Outcome, printable};
use parmix_crypto::{RoundId, sign::SigningKey};
use parmix_protocol::{
    Reason, Round, Stage,
    register::{Act, Call, Register, Series, Standing},
};
use parmix_server::{durable::create_dir_durably, unix_ms};
use serde::Serialize;

use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said},
    files::{self, MANIFEST, SERIES},
    organiser::chair_folder::KEY,
    output::utc,
    plan::Vote,
};

pub const VOTES: &str = "votes";
/// The least window runs from the real opening, which waits for the round's key.
const OPENING_SLACK_MS: u64 = 5000;
/// The notice runs from the block that holds the close.
const CLOSING_SLACK_MS: u64 = 2000;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const UNCERTAIN: &str =
    "this may yet take effect. Check this machine's clock, and do it again, which is safe";
const WORKERS_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize)]
pub struct Called {
    pub number: u32,
    pub round: RoundId,
    pub title: String,
    /// How long it is announced before it opens.
    pub ahead_ms: u64,
    pub open_ms: u64,
    pub close_ms: u64,
}

#[derive(Serialize)]
pub struct Closed {
    pub number: u32,
    pub round: RoundId,
    /// `None` if it had been closed before.
    pub close_ms: Option<u64>,
    /// Whether this has brought the close forward.
    pub is_sooner: bool,
}

/// How the latest vote stands, as T + 1 servers say.
#[derive(Serialize, utoipa::ToSchema)]
pub struct State {
    pub number: u32,
    pub round: RoundId,
    pub title: String,
    pub stage: Stage,
    pub open_ms: u64,
    /// The close in force, which the chair or an extension may have moved.
    pub close_ms: u64,
    pub voted: u32,
    pub electorate: u32,
}

pub struct Chair {
    folder: Folder,
    register: Arc<Register>,
    series: Series,
    key: SigningKey,
    board: Board,
}

impl Chair {
    /// `folder` is the chair's own.
    pub fn open(folder: &Folder) -> Result<Self> {
        ensure!(folder.has(SERIES)? && folder.has(KEY)?, Refusal::NoChair);
        let register = Arc::new(folder.register()?);
        let (series, key) = (folder.series()?, files::read_key(&folder.path(KEY))?);
        ensure!(key.public() == series.file().chair, "{KEY} is not the key of this series' chair");
        Ok(Self { folder: folder.clone(), board: Board::of(&register)?, register, series, key })
    }

    /// Puts a vote to the members.
    pub fn call(&self, vote: &Vote, length_ms: u64) -> Result<Called> {
        block_on(self.post_call(vote, length_ms))
    }

    /// Closes the open vote as soon as the series allows.
    pub fn close(&self) -> Result<Closed> {
        block_on(self.post_close())
    }

    /// `None` before the first call.
    pub fn state(&self) -> Result<Option<State>> {
        block_on(async {
            let (number, round) = match self.vote(None).await {
                Err(error) if Refusal::of(&error) == Some(&Refusal::NoSuchVote) => return Ok(None),
                found => found?,
            };
            let (status, times) =
                (self.board.0.round(round.id()).await?.overview().await?, round.manifest().times);
            Ok(Some(State {
                number,
                round: round.id(),
                title: round.manifest().title.to_string(),
                stage: status.stage,
                open_ms: times.open_ms,
                close_ms: status.cutoff_ms.saturating_sub(times.closing_ms()),
                voted: status.inputs,
                electorate: status.electorate,
            }))
        })
    }

    /// The folder in which to [finish](crate::organiser::finish) the vote with this number, or else the latest.
    pub fn vote_folder(&self, wanted: Option<u32>) -> Result<(u32, Folder)> {
        let (number, round) = block_on(self.await_vote(wanted))?;
        let folder = self.folder.within(VOTES).within(number.to_string());
        create_dir_durably(folder.dir()).with_context(|| files::cannot_write(folder.dir()))?;
        files::replace(&folder.path(MANIFEST), &round.manifest().to_bytes())?;
        Ok((number, folder))
    }

    async fn post_call(&self, vote: &Vote, length_ms: u64) -> Result<Called> {
        let rules = self.series.file();
        let wording = vote.wording(rules)?;
        ensure!(
            length_ms >= rules.least_window_ms,
            "in this series a vote is open for {} s at least",
            rules.least_window_ms / 1000
        );
        let number = self.next_number().await?;
        let ahead_ms = if rules.announce_ms > 0 { rules.announce_ms + CLOSING_SLACK_MS } else { 0 };
        let open_ms = unix_ms() + ahead_ms;
        let Some(&[_, end_ms]) =
            rules.hours.iter().find(|[from, to]| (*from..*to).contains(&open_ms))
        else {
            let hours =
                rules.hours.iter().map(|&[from, to]| format!("\n  {} to {}", utc(from), utc(to)));
            bail!("the series allows no vote now. Its hours are:{}", String::from_iter(hours));
        };
        let least_ms = rules.least_window_ms + OPENING_SLACK_MS;
        ensure!(
            open_ms + least_ms <= end_ms,
            "the series' hours end at {}, too soon for a vote",
            utc(end_ms)
        );
        let close_ms = open_ms.saturating_add(length_ms.max(least_ms)).min(end_ms);
        self.check_room(close_ms + rules.template.times.closing_ms()).await?;
        let call = Call::new(self.series.id(), number, open_ms, close_ms, &wording);
        // The board would refuse the same, without saying why.
        self.series.round(&self.register, &call, &[])?;
        let round = match self.board.0.call(call, &self.key).await.context(UNCERTAIN)? {
            Ok(client) => client.round().id(),
            Err(reason) => bail!("the board refuses the call: {reason}"),
        };
        Ok(Called { number, round, title: wording.title.to_string(), ahead_ms, open_ms, close_ms })
    }

    /// Fails if a round of the organiser's is due before this cutoff. The board would not open the chair's.
    async fn check_room(&self, cutoff_ms: u64) -> Result<()> {
        let waiting = self.board.ask(|status| {
            let approved = status.rounds.iter().filter(|it| it.standing == Standing::Approved);
            Vec::from_iter(approved.map(|it| RoundId(it.id)))
        });
        for id in waiting.await.agreed().context("the servers do not agree just now; try again")? {
            let round = self.board.0.round(id).await?.round().clone();
            let manifest = round.manifest();
            ensure!(
                manifest.series.is_some() || cutoff_ms <= manifest.times.open_ms,
                Refusal::NoRoom {
                    title: printable(&manifest.title),
                    open_ms: manifest.times.open_ms
                }
            );
        }
        Ok(())
    }

    /// Fails unless the board would take a call now. So a call that is repeated after a lost answer makes no second vote.
    async fn next_number(&self) -> Result<u32> {
        let id = self.series.id();
        let said = self.board.ask(|status| {
            let series = status.item(id).map(|series| (series.standing, series.next_call));
            (series, status.stage % 2 == 1)
        });
        let (series, is_one_open) = said.await.agreed().context(
            "too few servers run this series; see that the bodies have approved it and that their nodes are up",
        )?;
        let number = match series {
            Some((Standing::Approved, Some(number))) => number,
            None | Some((Standing::Proposed, _)) => {
                bail!("the bodies have not approved this series yet")
            }
            _ => bail!("this series has ended, or was withdrawn"),
        };
        if number > 1 {
            let (last, round) = self.vote(None).await?;
            ensure!(
                !matches!(self.standing(&round).await, Some(Standing::Approved | Standing::Open)),
                Refusal::VoteUnderWay { number: last, title: printable(&round.manifest().title) }
            );
        }
        ensure!(
            !is_one_open,
            "another vote of this register is taking ballots; wait for its cutoff"
        );
        self.await_workers().await?;
        Ok(number)
    }

    /// Fails unless enough servers would work in a vote that is called now. One that has just started needs a moment.
    async fn await_workers(&self) -> Result<()> {
        let to_confirm = Round::new(self.series.file().smallest_round())?.confirmations_needed();
        let (to_start, end) = (self.register.approvals_needed(), Instant::now() + WORKERS_PATIENCE);
        loop {
            let said = self.board.ask(|status| {
                let approvals = status.item(self.series.id()).map_or(&[][..], |it| &it.approvals);
                let workers = approvals.iter().filter(|it| status.prekeys.contains(it)).count();
                status.prekeys.len() >= to_start && workers >= to_confirm
            });
            if said.await == Said::Agreed(true) {
                return Ok(());
            }
            if Instant::now() > end {
                ensure!(
                    to_confirm == 0,
                    "with strict_secrecy {} servers must have approved this series and have a key ready, and fewer \
                     have; try again when more bodies have approved it, and their nodes are up",
                    to_confirm.max(to_start)
                );
                bail!(
                    "fewer than {to_start} servers have a key ready; try again when more nodes are up"
                );
            }
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn post_close(&self) -> Result<Closed> {
        let ((number, round), rules) = (self.vote(None).await?, self.series.file());
        let closed =
            |close_ms, is_sooner| Ok(Closed { number, round: round.id(), close_ms, is_sooner });
        let times = round.manifest().times;
        let close_ms = (unix_ms() + rules.notice_ms + CLOSING_SLACK_MS)
            .max(times.open_ms + rules.least_window_ms + OPENING_SLACK_MS);
        if close_ms >= times.close_ms {
            return closed(Some(times.close_ms), false);
        }
        let act = Act::Close { round: round.id(), close_ms }.sign(self.register.id(), &self.key);
        match self.board.0.post(&act).await {
            Outcome::Receipt(_) => closed(Some(close_ms), true),
            Outcome::Refused(Reason::AlreadyDone | Reason::Closed) => closed(None, false),
            Outcome::Refused(reason) => bail!(
                "the board refuses to close vote {number}: {reason}. Check this machine's clock, and try again"
            ),
            Outcome::Unknown(failures) => {
                Err(failures.of("an answer to the close")).context(UNCERTAIN)
            }
        }
    }

    async fn standing(&self, round: &Round) -> Option<Standing> {
        self.board.ask(|status| Some(status.item(round.id().0)?.standing)).await.agreed()?
    }

    /// Finds a vote however long the nodes are away, since the wait for its result must outlast an outage.
    async fn await_vote(&self, wanted: Option<u32>) -> Result<(u32, Arc<Round>)> {
        let mut has_said = false;
        loop {
            match self.vote(wanted).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable { .. })) => {
                    if !std::mem::replace(&mut has_said, true) {
                        self.folder.say("Too few nodes answer. This waits for them.");
                    }
                    tokio::time::sleep(ASK_AGAIN_AFTER).await;
                }
                found => return found,
            }
        }
    }

    /// The series' vote with this number, or else its latest.
    async fn vote(&self, wanted: Option<u32>) -> Result<(u32, Arc<Round>)> {
        for listed in self.board.0.rounds().await?.iter().rev() {
            let round = self.board.0.round(listed.id).await?.round().clone();
            if let Some(own) = round.manifest().series.filter(|of| of.id == self.series.id())
                && wanted.is_none_or(|wanted| wanted == own.number)
            {
                return Ok((own.number, round));
            }
        }
        bail!(Refusal::NoSuchVote)
    }
}
