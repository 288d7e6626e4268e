//! The chair's work: calling a series' votes, closing them, and following them.
//!
//! The chair's folder holds the chair's key, `register.json` and `series.json`. For a vote that stays open into a meeting
//! it has that vote's `manifest.json` instead, and its chair calls nothing. Which vote is under way is read from the board,
//! so a copy of the folder on a spare machine can take over at any moment.

mod closing;
mod folders;
mod lists;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_api::register::RegisterStatus;
use parmix_client::{Error, Failures, printable};
use parmix_crypto::{Digest, RoundId, sign::SigningKey};
use parmix_protocol::{
    Round, Stage,
    register::{Call, Register, Series, Standing},
};
use parmix_system::unix_ms;
use serde::Serialize;

pub use self::closing::Closed;
use self::folders::VoteFolders;
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said},
    files::{self, MANIFEST, RESULT, SERIES},
    organiser::chair_folder::{self, KEY},
    output::utc,
    plan::Vote,
    result::shortfall,
};

/// The least window runs from the real opening, which waits for the round's key.
const OPENING_SLACK_MS: u64 = 5000;
/// It also waits until the round has repeated every change to the roll, so many in a block.
const CHANGES_IN_A_BLOCK: u64 = 1024;
/// Four times what such a block took on crowded cores.
const BLOCK_OF_CHANGES_MS: u64 = 500;
/// The notice runs from the block that holds the close.
const CLOSING_SLACK_MS: u64 = 2000;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const UNCERTAIN: &str =
    "this may yet take effect. Check this machine's clock, and do it again, which is safe";
/// Nodes that are starting answer just as those that have never run the series.
const RESTART_PATIENCE: Duration = Duration::from_secs(15);
const WORKERS_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize)]
pub struct Called {
    pub number: u32,
    pub round: RoundId,
    pub title: String,
    /// The rule of each question that has one.
    pub rules: Vec<String>,
    /// How long it is announced before it opens.
    pub ahead_ms: u64,
    pub open_ms: u64,
    pub close_ms: u64,
}

/// How the latest vote stands, as T + 1 servers say.
#[derive(Serialize, utoipa::ToSchema)]
pub struct State {
    pub number: u32,
    pub round: RoundId,
    pub title: String,
    pub stage: Stage,
    /// Whether its series ended before it opened. It then never will.
    pub is_withdrawn: bool,
    /// Whether the board has stopped. The close may move once it goes on.
    pub is_stalled: bool,
    pub open_ms: u64,
    /// The close in force, which the chair or an extension may have moved.
    pub close_ms: u64,
    /// The earliest close, as members were told it, of a vote that stays open into a meeting.
    pub earliest_close_ms: Option<u64>,
    /// Whether its close is no longer the manifest's.
    pub is_closing: bool,
    pub voted: u32,
    /// 0 if the servers do not hold the vote.
    pub electorate: u32,
    /// Set while a close would void the vote, or a constituency's own questions. It says which group is short.
    pub would_abort: Option<String>,
}

/// One of the series' votes.
#[derive(Clone, Copy)]
pub enum Which {
    Latest,
    Number(u32),
    Round(RoundId),
}

/// A vote of the series, as the board has it.
struct Listed {
    number: u32,
    round: Arc<Round>,
    standing: Standing,
}

impl Listed {
    fn title(&self) -> String {
        printable(&self.round.manifest().title)
    }

    fn refuse_if_withdrawn(&self) -> Result<()> {
        ensure!(
            self.standing != Standing::Withdrawn,
            "vote {}, {:?}, was withdrawn, since its series ended before it opened. It has no ballots and no result",
            self.number,
            self.title()
        );
        Ok(())
    }
}

/// The rounds that may be of this series, oldest first. A call makes an approved round.
fn callable_in(status: &RegisterStatus, series: &Series) -> Vec<(RoundId, Standing)> {
    let has_ended = status.item(series.id()).is_some_and(|series| series.standing.is_final());
    let mut rounds = Vec::new();
    for item in &status.rounds {
        let may_be_called = match item.standing {
            Standing::Proposed | Standing::Void => false,
            // Only the end of its series withdraws a called round.
            Standing::Withdrawn => has_ended,
            _ => true,
        };
        rounds.extend(may_be_called.then_some((RoundId(item.id), item.standing)));
    }
    rounds
}

/// What the bodies have put in a chair's charge.
enum Charge {
    Series(Box<Series>),
    /// One vote of the organiser's, by those of its rounds that the folder knows, oldest first.
    Vote(Vec<RoundId>),
}

impl Charge {
    /// The rounds that may be the chair's, oldest first.
    fn rounds_in(&self, status: &RegisterStatus) -> Vec<(RoundId, Standing)> {
        let own = match self {
            Self::Series(series) => return callable_in(status, series),
            Self::Vote(rounds) => rounds.iter().rev().find_map(|round| status.item(round.0)?.vote),
        };
        let of_vote = status.rounds.iter().filter(|item| own.is_some() && item.vote == own);
        let is_held = |standing| {
            !matches!(standing, Standing::Proposed | Standing::Void | Standing::Withdrawn)
        };
        of_vote
            .filter(|item| is_held(item.standing))
            .map(|it| (RoundId(it.id), it.standing))
            .collect()
    }
}

/// How long a called vote may take to open, on a register with so many changes.
fn opening_ms(changes: u64) -> u64 {
    OPENING_SLACK_MS + changes / CHANGES_IN_A_BLOCK * BLOCK_OF_CHANGES_MS
}

fn no_list() -> Error {
    Failures::default().of("a list of rounds that enough others confirm")
}

pub struct Chair {
    folder: Folder,
    register: Arc<Register>,
    charge: Charge,
    key: SigningKey,
    board: Board,
}

impl Chair {
    /// `folder` is the chair's own.
    pub fn open(folder: &Folder) -> Result<Self> {
        ensure!(
            folder.has(KEY)? && (folder.has(SERIES)? || folder.has(MANIFEST)?),
            Refusal::NoChair
        );
        let (register, key) = (Arc::new(folder.register()?), files::read_key(&folder.path(KEY))?);
        let (chair, charge) = if folder.has(SERIES)? {
            let series = folder.series()?;
            (Some(series.file().chair), Charge::Series(series.into()))
        } else {
            let round = folder.proposed()?;
            (
                round.manifest().chair.map(|chair| chair.key),
                Charge::Vote(chair_folder::rounds(folder)?),
            )
        };
        ensure!(chair == Some(key.public()), "{KEY} is not the key of this meeting's chair");
        Ok(Self { folder: folder.clone(), board: Board::of(&register)?, register, charge, key })
    }

    /// What the bodies have approved, if this chair calls votes.
    pub fn series(&self) -> Option<&Series> {
        match &self.charge {
            Charge::Series(series) => Some(series),
            Charge::Vote(_) => None,
        }
    }

    /// What its votes' numbers count within.
    pub fn id(&self) -> Digest {
        self.series()
            .map_or_else(|| folders::single_vote(self.register.id(), self.key.public()), Series::id)
    }

    /// Puts a vote to the members. Given a `number`, it refuses unless the vote would get that one.
    pub fn call(&self, vote: &Vote, length_ms: u64, number: Option<u32>) -> Result<Called> {
        let series = self.series().context(
            "this folder is for closing one vote. To call others, use the chair's folder of the meeting",
        )?;
        block_on(self.post_call(series, vote, length_ms, number))
    }

    /// Closes a vote as soon as the series allows. Unless it `may_abort`, one with too few ballots is
    /// [refused](Refusal::WouldAbort).
    pub fn close(&self, which: Which, may_abort: bool) -> Result<Closed> {
        block_on(self.post_close(which, may_abort))
    }

    /// `None` before the first call.
    pub fn state(&self) -> Result<Option<State>> {
        block_on(async {
            // A screen asks again at once, and must keep moving in an outage. So the first T + 1 do here.
            let rounds = self
                .board
                .ask(|it| self.charge.rounds_in(it))
                .await
                .agreed()
                .ok_or_else(no_list)?;
            let Listed { number, round, standing } = match self.find(&rounds, Which::Latest).await {
                Err(error) if Refusal::of(&error) == Some(&Refusal::NoSuchVote) => return Ok(None),
                found => found?,
            };
            let times = round.manifest().times;
            let as_called = State {
                number,
                round: round.id(),
                title: round.manifest().title.to_string(),
                stage: Stage::KeyGeneration,
                is_withdrawn: standing == Standing::Withdrawn,
                is_stalled: false,
                open_ms: times.open_ms,
                close_ms: times.close_ms,
                earliest_close_ms: round.manifest().chair.map(|chair| chair.from_ms),
                is_closing: false,
                voted: 0,
                electorate: 0,
                would_abort: None,
            };
            if as_called.is_withdrawn {
                return Ok(Some(as_called));
            }
            let status = match (self.board.0.round(round.id()).await?.overview().await, standing) {
                // A node starts a round a moment after its board has the call.
                (Err(_), Standing::Approved) => return Ok(Some(as_called)),
                // The bodies may remove a vote that is over. Its turnout is then unknown.
                (Err(_), Standing::Retired) => {
                    return Ok(Some(State { stage: Stage::Published, ..as_called }));
                }
                (Err(_), Standing::Aborted) => {
                    return Ok(Some(State { stage: Stage::Aborted, ..as_called }));
                }
                (status, _) => status?,
            };
            Ok(Some(State {
                stage: status.stage,
                is_stalled: status.stalled.is_some(),
                close_ms: status.close_ms(&times),
                is_closing: status.cutoff_ms != times.cutoff_ms,
                voted: status.inputs,
                electorate: status.electorate,
                would_abort: shortfall::warning(&round, &status.shortfalls)
                    .filter(|_| status.stage == Stage::Intake),
                ..as_called
            }))
        })
    }

    /// A vote's number, and the folder in which to [finish](crate::organiser::finish) it.
    pub fn vote_folder(&self, which: Which) -> Result<(u32, Folder)> {
        let mut has_said = false;
        // The wait for a result must outlast an outage.
        loop {
            let vote = match block_on(self.vote(which)) {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable { .. })) => {
                    // After a change of bodies, this board may never answer again.
                    if let Which::Number(number) = which
                        && let Some(kept) = self.kept_folder(number)
                        && kept.has(RESULT)?
                    {
                        return Ok((number, kept));
                    }
                    if !std::mem::replace(&mut has_said, true) {
                        self.folder.say("Too few nodes answer. This waits for them.");
                    }
                    std::thread::sleep(ASK_AGAIN_AFTER);
                    continue;
                }
                found => found?,
            };
            vote.refuse_if_withdrawn()?;
            let folder = self.folders().make(vote.number, &vote.round.manifest().to_bytes())?;
            return Ok((vote.number, folder));
        }
    }

    /// The folder of this series' vote, if it has one. It asks no node.
    pub fn kept_folder(&self, number: u32) -> Option<Folder> {
        self.folders().kept(number)
    }

    fn folders(&self) -> VoteFolders<'_> {
        VoteFolders { chair: &self.folder, series: self.id() }
    }

    async fn post_call(
        &self,
        series: &Series,
        vote: &Vote,
        length_ms: u64,
        meant: Option<u32>,
    ) -> Result<Called> {
        let rules = series.file();
        ensure!(
            !rules.template.is_outdated(),
            "this series is of an earlier protocol version, so its votes would not open. Have the bodies end it \
             with `parmix end-series`. The organiser then runs `parmix propose` again, and gives you the new chair's folder"
        );
        let wording = vote.wording(rules)?;
        ensure!(
            length_ms >= rules.least_window_ms,
            "in this series a vote is open for {} s at least",
            rules.least_window_ms / 1000
        );
        let (number, opening_ms) = self.next_call(series).await?;
        ensure!(
            meant.is_none_or(|meant| meant == number),
            "nothing was called, since the meeting has gone on meanwhile. Look at its latest vote first"
        );
        let ahead_ms = if rules.announce_ms > 0 { rules.announce_ms + CLOSING_SLACK_MS } else { 0 };
        let open_ms = unix_ms() + ahead_ms;
        let Some(&[_, end_ms]) =
            rules.hours.iter().find(|[from, to]| (*from..*to).contains(&open_ms))
        else {
            let hours =
                rules.hours.iter().map(|&[from, to]| format!("\n  {} to {}", utc(from), utc(to)));
            bail!("the series allows no vote now. Its hours are:{}", String::from_iter(hours));
        };
        // A vote that is announced repeats the changes meanwhile.
        let slack_ms = opening_ms.saturating_sub(ahead_ms).max(OPENING_SLACK_MS);
        let least_ms = rules.least_window_ms + slack_ms;
        ensure!(
            open_ms + least_ms <= end_ms,
            "the series' hours end at {}, too soon for a vote",
            utc(end_ms)
        );
        let close_ms = open_ms.saturating_add(length_ms.max(least_ms)).min(end_ms);
        self.check_room(close_ms + rules.template.times.closing_ms()).await?;
        let call = Call::new(series.id(), number, open_ms, close_ms, &wording);
        // The board would refuse the same, without saying why.
        series.round(&self.register, &call, &[])?;
        let round = match self.board.0.call(call, &self.key).await.context(UNCERTAIN)? {
            Ok(client) => client.round().id(),
            Err(reason) => bail!("the board refuses the call: {reason}"),
        };
        let form = Some(&rules.template.form);
        let rules = wording
            .questions
            .iter()
            .filter_map(|it| Some(it.rule.as_ref()?.in_words(it, form)))
            .collect();
        Ok(Called {
            number,
            round,
            title: wording.title.to_string(),
            rules,
            ahead_ms,
            open_ms,
            close_ms,
        })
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

    /// The next vote's number, and how long it may take to open. Fails unless the board would take a call now, so a call
    /// that is repeated after a lost answer makes no second vote.
    async fn next_call(&self, own: &Series) -> Result<(u32, u64)> {
        let id = own.id();
        // One answer has both the number and the standing of the vote before it. The board refuses an old number.
        let fact = |status: &RegisterStatus| {
            let series = status.item(id).map(|series| (series.standing, series.next_call));
            (series, callable_in(status, own), status.stage % 2 == 1, opening_ms(status.changes))
        };
        let end = Instant::now() + RESTART_PATIENCE;
        let (series, rounds, is_one_open, opening_ms) = loop {
            if let Said::Agreed(agreed) = self.board.ask(fact).await {
                break agreed;
            }
            ensure!(
                Instant::now() < end,
                "too few servers run this series; see that the bodies have approved it and that their nodes are up"
            );
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        };
        let number = match series {
            Some((Standing::Approved, Some(number))) => number,
            None | Some((Standing::Proposed, _)) => {
                bail!("the bodies have not approved this series yet")
            }
            _ => bail!("this series has ended, or was withdrawn"),
        };
        if number > 1 {
            let last = self.find(&rounds, Which::Number(number - 1)).await?;
            ensure!(
                !matches!(last.standing, Standing::Approved | Standing::Open),
                Refusal::VoteUnderWay { number: last.number, title: last.title() }
            );
        }
        ensure!(
            !is_one_open,
            "another vote of this register is taking ballots; wait for its cutoff"
        );
        self.await_workers().await?;
        Ok((number, opening_ms))
    }

    /// Fails unless enough servers would work in a vote that is called now. One that has just started needs a moment.
    async fn await_workers(&self) -> Result<()> {
        let (to_start, end) = (self.register.approvals_needed(), Instant::now() + WORKERS_PATIENCE);
        loop {
            let said = self.board.ask(|status| status.prekeys.len() >= to_start);
            if said.await == Said::Agreed(true) {
                return Ok(());
            }
            if Instant::now() > end {
                bail!(
                    "fewer than {to_start} servers have a key ready; try again when more nodes are up"
                );
            }
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn vote(&self, which: Which) -> Result<Listed> {
        let rounds = lists::newest(&self.board.0, |it| self.charge.rounds_in(it))
            .await
            .ok_or_else(no_list)?;
        self.find(&rounds, which).await
    }

    async fn find(&self, rounds: &[(RoundId, Standing)], which: Which) -> Result<Listed> {
        for (position, &(id, standing)) in rounds.iter().enumerate().rev() {
            if matches!(which, Which::Round(wanted) if wanted != id) {
                continue;
            }
            let round = match self.board.0.round(id).await {
                // Nodes keep no manifest of a proposal that they have all declined.
                Err(_) if standing == Standing::Withdrawn => continue,
                client => client?.round().clone(),
            };
            let manifest = round.manifest();
            let number = match &self.charge {
                Charge::Series(series) => {
                    manifest.series.filter(|of| of.id == series.id()).map(|of| of.number)
                }
                Charge::Vote(_) => manifest
                    .chair
                    .filter(|it| it.key == self.key.public())
                    .map(|_| position as u32 + 1),
            };
            if let Some(number) = number
                && !matches!(which, Which::Number(wanted) if wanted != number)
            {
                return Ok(Listed { number, round, standing });
            }
        }
        bail!(Refusal::NoSuchVote)
    }
}
