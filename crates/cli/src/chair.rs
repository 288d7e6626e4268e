//! `parmix chair`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use parmix_client::printable;
use parmix_office::{
    Refusal,
    chair::{Called, Chair, Closed, Which},
    files,
    plan::Vote,
    time::duration,
};
use parmix_system::unix_ms;
use serde_json::json;

use crate::{
    organiser::finish,
    output::{Output, confirm, utc},
    terminal::here,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a vote to the members
    Call(CallArgs),
    /// Close the open vote as soon as its notice and its earliest close allow
    Close {
        /// The vote's number, so that no later vote is closed in its place [default: the latest]
        number: Option<u32>,
        // Lets a script close a vote that it means to void. Off, since that cannot be undone. See
        // journal/bugs/bug-1345-a-close-that-voids-the-vote.md.
        /// Do not ask first if so few have voted that the vote would be aborted
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        output: Output,
    },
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
        let chair = Chair::open(&here())?;
        let which = |number: Option<u32>| number.map_or(Which::Latest, Which::Number);
        match self {
            Self::Call(args) => call(&chair, &args),
            Self::Close { number, yes, output } => close(&chair, which(number), yes, output),
            Self::Result { number, output } => {
                let (number, folder) = chair.vote_folder(which(number))?;
                eprintln!("Vote {number} is kept in {}.", folder.dir().display());
                finish::run_in(&folder, &[], output)
            }
        }
    }
}

fn call(chair: &Chair, args: &CallArgs) -> Result<ExitCode> {
    let vote = match &args.file {
        Some(path) => {
            files::read_toml(path)?.with_context(|| format!("cannot use {}", path.display()))?
        }
        None => Vote::motion(
            args.question.as_deref().unwrap_or_default(),
            &args.options,
            args.carried_by.as_deref(),
        )?,
    };
    let Called { number, round, title, rules, ahead_ms, open_ms, close_ms } =
        chair.call(&vote, duration(&args.length)?, None)?;
    let opens = if ahead_ms > 0 { format!("in {} s", ahead_ms / 1000) } else { "now".into() };
    let rules = String::from_iter(rules.iter().map(|rule| format!("Rule: {}\n", printable(rule))));
    let words = format!(
        "Vote {number}: {}\n{rules}Round {round}\nIt opens {opens}, and closes at {}.\n\
             Next: `parmix chair close` to close it sooner, and `parmix chair result`.",
        printable(&title),
        utc(close_ms)
    );
    args.output.done(
        json!({"number": number, "round": round, "open_ms": open_ms, "close_ms": close_ms}),
        words,
    )
}

fn close(chair: &Chair, which: Which, yes: bool, output: Output) -> Result<ExitCode> {
    let mut closed = chair.close(which, yes);
    if let Some(Refusal::WouldAbort { round, warning }) =
        closed.as_ref().err().and_then(Refusal::of)
    {
        ensure!(
            confirm(&format!("{warning} Close it all the same?"))?,
            "nothing was closed. Wait for more ballots, or answer yes, or add --yes"
        );
        closed = chair.close(Which::Round(*round), true);
    }
    let Closed { number, round, close_ms, is_sooner } = closed?;
    let words = match close_ms {
        Some(ms) if ms <= unix_ms() => format!(
            "had its close at {}. The servers have not sealed it yet, and extend it if they were out of reach",
            utc(ms)
        ),
        Some(ms) if is_sooner => {
            format!("closes in {} s, at {}", ms.saturating_sub(unix_ms()).div_ceil(1000), utc(ms))
        }
        Some(ms) => format!("has its close at {}, and can have none sooner", utc(ms)),
        None => "is closed already".into(),
    };
    let words = format!("Vote {number} {words}.\nNext: `parmix chair result`.");
    output.done(json!({"number": number, "round": round, "close_ms": close_ms}), words)
}
