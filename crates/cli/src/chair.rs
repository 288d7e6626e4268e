//! `parmix chair`: calls a series' votes, closes them, and shows their verified results.
//!
//! The chair's folder holds the chair's key, `series.json` and `register.json`. Which vote is under way is read from the
//! board, so a copy of the folder on a spare machine can take over at any moment.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{Error, Outcome, printable};
use parmix_crypto::{RoundId, sign::SigningKey};
use parmix_protocol::{
    Reason, Round,
    register::{Act, Call, Register, Series, Standing},
};
use parmix_server::{durable::create_dir_durably, unix_ms};
use serde_json::json;

use crate::{
    board::Board,
    files::{self, MANIFEST, SERIES},
    organiser::{
        chair_folder::{FOLDER, KEY},
        finish,
    },
    output::{Output, utc},
    plan::Vote,
    source::block_on,
    time::duration,
};

const VOTES: &str = "votes";
/// The least window runs from the real opening, which waits for the round's key.
const OPENING_SLACK_MS: u64 = 5000;
/// The notice runs from the block that holds the close.
const CLOSING_SLACK_MS: u64 = 2000;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a vote to the members
    Call(CallArgs),
    /// Close the open vote as soon as the series allows
    Close(Output),
    /// Wait for a vote's result, verify it, and write it to votes/NUMBER
    Result {
        /// The vote's number [default: the latest]
        number: Option<u32>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
pub struct CallArgs {
    /// The question
    #[arg(required_unless_present = "file")]
    question: Option<String>,
    /// One of its options; may be repeated
    #[arg(long = "option", value_name = "TEXT", default_values = ["For", "Against", "Abstain"])]
    options: Vec<String>,
    /// What carries a motion, such as "more than half of the votes". Without it the result gives only the counts
    #[arg(long, value_name = "RULE")]
    carried_by: Option<String>,
    /// A TOML file with a title and [[question]] tables, as in a single vote's round.toml
    #[arg(long, value_name = "FILE", conflicts_with_all = ["question", "options", "carried_by"])]
    file: Option<PathBuf>,
    /// How long it stays open, unless you close it sooner
    #[arg(long = "for", value_name = "LENGTH", default_value = "5m")]
    length: String,
    #[command(flatten)]
    output: Output,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        let folder = &parmix_office::terminal::here();
        ensure!(
            files::exists(Path::new(SERIES))? && files::exists(Path::new(KEY))?,
            "there is no {KEY} here; go to the folder {FOLDER}, which the organiser's `parmix propose` made"
        );
        let register = Arc::new(folder.register()?);
        let (series, key) = (folder.series()?, files::read_key(Path::new(KEY))?);
        ensure!(key.public() == series.file().chair, "{KEY} is not the key of this series' chair");
        let chair = Chair { board: Board::of(&register)?, register, series, key };
        match self {
            Self::Call(args) => block_on(chair.call(&args)),
            Self::Close(output) => block_on(chair.close(output)),
            Self::Result { number, output } => {
                let (number, round) = block_on(chair.await_vote(number))?;
                let dir = Path::new(VOTES).join(number.to_string());
                create_dir_durably(&dir).with_context(|| files::cannot_write(&dir))?;
                files::replace(&dir.join(MANIFEST), &round.manifest().to_bytes())?;
                eprintln!("Vote {number} is kept in {}.", dir.display());
                std::env::set_current_dir(&dir)?;
                finish::run(&finish::Args { output })
            }
        }
    }
}

struct Chair {
    register: Arc<Register>,
    series: Series,
    key: SigningKey,
    board: Board,
}

impl Chair {
    async fn call(&self, args: &CallArgs) -> Result<ExitCode> {
        let rules = self.series.file();
        let vote: Vote = match &args.file {
            Some(path) => {
                files::read_toml(path)?.with_context(|| format!("cannot use {}", path.display()))?
            }
            None => serde_json::from_value(json!({
                "title": args.question,
                "question": [{"title": args.question, "options": args.options, "carried_by": args.carried_by}],
            }))?,
        };
        let (wording, length_ms) =
            (vote.wording(&rules.template.languages)?, duration(&args.length)?);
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
        let round = match self.board.0.call(call, &self.key).await? {
            Ok(client) => client.round().id(),
            Err(reason) => bail!("the board refuses the call: {reason}"),
        };
        let opens = if ahead_ms > 0 { format!("in {} s", ahead_ms / 1000) } else { "now".into() };
        let words = format!(
            "Vote {number}: {}\nRound {round}\nIt opens {opens}, and closes at {}.\n\
             Next: `parmix chair close` to close it sooner, and `parmix chair result`.",
            printable(&wording.title),
            utc(close_ms)
        );
        args.output.done(
            json!({"number": number, "round": round, "open_ms": open_ms, "close_ms": close_ms}),
            words,
        )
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
                "{:?} opens at {}, and this vote must be over by then; shorten it with --for, or call it afterwards",
                printable(&manifest.title),
                utc(manifest.times.open_ms)
            );
        }
        Ok(())
    }

    /// Fails unless the board would take a call now. So a call that is repeated after a lost answer makes no second vote.
    async fn next_number(&self) -> Result<u32> {
        let (id, needed) = (self.series.id(), self.register.approvals_needed());
        let said = self.board.ask(|status| {
            let series = status.item(id).map(|series| (series.standing, series.next_call));
            (series, status.stage % 2 == 1, status.prekeys.len() >= needed)
        });
        let (series, is_one_open, has_keys) = said.await.agreed().context(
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
                "vote {last}, {:?}, has not ended; `parmix chair close` closes it, and `parmix chair result` waits for it",
                printable(&round.manifest().title)
            );
        }
        ensure!(
            !is_one_open,
            "another vote of this register is taking ballots; wait for its cutoff"
        );
        ensure!(
            has_keys,
            "fewer than {needed} servers have a key ready; try again when more nodes are up"
        );
        Ok(number)
    }

    async fn close(&self, output: Output) -> Result<ExitCode> {
        let ((number, round), rules) = (self.vote(None).await?, self.series.file());
        let said = |close_ms: Option<u64>, words: &str| {
            let words = format!("Vote {number} {words}.\nNext: `parmix chair result`.");
            output.done(json!({"number": number, "round": round.id(), "close_ms": close_ms}), words)
        };
        let times = round.manifest().times;
        let close_ms = (unix_ms() + rules.notice_ms + CLOSING_SLACK_MS)
            .max(times.open_ms + rules.least_window_ms + OPENING_SLACK_MS);
        if close_ms >= times.close_ms {
            return said(
                Some(times.close_ms),
                &format!("has its close at {}, and can have none sooner", utc(times.close_ms)),
            );
        }
        let act = Act::Close { round: round.id(), close_ms }.sign(self.register.id(), &self.key);
        match self.board.0.post(&act).await {
            Outcome::Receipt(_) => {
                let seconds = close_ms.saturating_sub(unix_ms()).div_ceil(1000);
                said(Some(close_ms), &format!("closes in {seconds} s, at {}", utc(close_ms)))
            }
            Outcome::Refused(Reason::AlreadyDone | Reason::Closed) => {
                said(None, "is closed already, or is closing")
            }
            Outcome::Refused(reason) => bail!(
                "the board refuses to close vote {number}: {reason}. Check this machine's clock, and try again"
            ),
            Outcome::Unknown(failures) => Err(failures.of("an answer to the close").into()),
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
                        eprintln!("Too few nodes answer. This waits for them.");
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
        bail!("this series has had no such vote; `parmix chair call` calls one")
    }
}
