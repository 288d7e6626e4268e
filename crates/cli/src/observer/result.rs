//! `parmix result`.

use std::{
    io::{self, BufWriter, Write},
    num::NonZeroUsize,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_office::organiser::finish::write_comments;
use parmix_protocol::{
    Round, Stage, Track,
    result::{Outcome, RoundResult},
    shortfall::Shortfall,
};
use parmix_record::{Record, export};
use serde::Serialize;

use super::{
    added,
    declare::{self, Item},
    words::Words,
};
use crate::{
    exit::Exit,
    files::TOTALS,
    output::Output,
    source::{Mirrors, NamedRoundLocation},
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("format").args(["json", "csv", "comments", "blt", "count_sheet"]))]
pub struct Args {
    /// A record from `parmix fetch`. Its proofs are checked by `parmix verify`, not here.
    /// Without one, this prints the result that more servers have signed than can be dishonest
    #[arg(conflicts_with_all = ["manifest", "url", "urls", "round"])]
    record: Option<PathBuf>,
    #[command(flatten)]
    source: NamedRoundLocation,
    #[command(flatten)]
    mirrors: Mirrors,
    // Gives the outcome before the comments are mixed: 15.7 s after the cutoff for 2.4 million
    // ballots on fast servers. Off, since it is not the round's whole result. Use it while a
    // meeting waits. See journal/two-tracks.md and journal/the-slowest-server.md.
    /// With comments apart, ask for the result of the answers, which is ready first
    #[arg(long, conflicts_with = "record")]
    answers: bool,
    /// Add the totals in this file, which were counted on paper or in a meeting; see `parmix report --help`
    #[arg(long, value_name = "FILE", requires = "record", conflicts_with_all = ["csv", "comments"])]
    add: Option<PathBuf>,
    /// Print the counts as CSV
    #[arg(long)]
    csv: bool,
    /// Print the comments, or the messages, as CSV. They are read from a record
    #[arg(long, visible_alias = "messages")]
    comments: bool,
    /// Print the ballots of this ranked question as BLT, for a counting program. The first is 1
    #[arg(long, value_name = "QUESTION")]
    blt: Option<NonZeroUsize>,
    /// With --blt: the constituency whose local question it is
    #[arg(long, value_name = "NAME", requires = "blt")]
    constituency: Option<String>,
    /// The seats to fill, for the BLT file [default: the question's own, or 1]
    #[arg(long, requires = "blt")]
    seats: Option<usize>,
    /// Print every stage of the count of each ranked question that has seats
    #[arg(long)]
    count_sheet: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let Some(dir) = &args.record else {
        ensure!(
            !args.comments,
            "comments are read from the record; run `parmix fetch record` with the same options, \
             then `parmix result record --comments`"
        );
        let client = args.source.connect_with(args.answers, &args.mirrors).await?;
        let result = RoundResult::from_bytes(&client.result().await?)?;
        let mut shortfalls = Vec::new();
        if matches!(result.outcome, Outcome::Aborted { .. }) {
            shortfalls = client.overview().await.map(|it| it.shortfalls).unwrap_or_default();
        }
        let round = client.round();
        // The result counts all marks together. If the servers do not say whose they are, any question may await paper.
        let may_differ = round.electors().is_some() || round.manifest().form.has_local_questions();
        let marked = match result.has_marks() && may_differ {
            true => client.marked_for_paper().await.ok().flatten(),
            false => None,
        };
        return show(&args, round, &result, &shortfalls, || match &marked {
            Some(marked) => Ok(declare::items_among(round, &result, marked)),
            None => Ok(declare::items(round, &result)),
        });
    };
    let record = Record::open(dir)?;
    if !args.comments || record.progress().stage() == Stage::Aborted {
        let (result, added) =
            (record.result()?, added::read(args.add.as_deref(), record.round().id())?);
        let items = || declare::items_with(record.progress(), &result, &added);
        return show(&args, record.round(), &result, &record.progress().shortfalls(), items);
    }
    let has_comments = record.progress().mix().is_some_and(|it| {
        it.tracks().any(|track| matches!(track.name(), Track::Ballots | Track::Comments))
    });
    ensure!(has_comments, "this record holds only the answers; fetch it without --answers");
    write_comments(&record, BufWriter::new(io::stdout()))?;
    Ok(ExitCode::SUCCESS)
}

/// `items` counts the ranked questions, which can take minutes, so the exports do without it.
fn show<'a>(
    args: &Args,
    round: &Round,
    result: &RoundResult,
    shortfalls: &[Shortfall],
    items: impl Fn() -> Result<Vec<Item<'a>>>,
) -> Result<ExitCode> {
    let is_export = args.csv || (args.blt.is_some() && args.add.is_none());
    let items = if is_export { Vec::new() } else { items()? };
    let (form, words) = (&round.manifest().form, Words(round, result, &items, shortfalls));
    let Outcome::Published { .. } = &result.outcome else {
        args.output.print(result, words)?;
        return Ok(Exit::Aborted.into());
    };
    let mut lacks_paper = result.has_marks();
    let file = if let Some(question) = args.blt {
        let local = args.constituency.as_deref().map(|it| declare::constituency_called(round, it));
        let place = (local.transpose()?, question.get() - 1);
        let blt = match items.iter().find(|item| (item.constituency, item.number) == place) {
            Some(item) => {
                lacks_paper = item.awaits_paper();
                let rankings = item.last().and_then(|last| last.counts.tally.rankings.as_ref());
                rankings.map(|rankings| {
                    export::blt_of_rankings(item.question, rankings, &item.withdrawn, args.seats)
                })
            }
            None => {
                export::blt_of(form, result, place.0, place.1, args.seats).map(String::from_iter)
            }
        };
        blt.with_context(|| format!("question {question} is not ranked, or was aborted"))?
    } else if args.csv {
        export::counts_csv(form, result, &export::ByHand::new())
    } else if args.count_sheet {
        let mut sheets = String::new();
        lacks_paper = false;
        for item in &items {
            let Some(count) = item.last().and_then(|last| last.transfers.as_ref()) else {
                continue;
            };
            // The sheet is kept and passed on, and a warning on the terminal is not.
            if item.awaits_paper() {
                sheets +=
                    "THIS COUNT IS WITHOUT THE PAPER BALLOTS, which may change who is elected.\n";
                lacks_paper = true;
            } else if item.total.is_none() && has_totals_beside(args) {
                sheets += "This count is of the online ballots alone.\n";
            }
            if let Some(constituency) = item.constituency {
                sheets += &format!("Constituency: {}\n", declare::names(round, &[constituency]));
            }
            sheets += &count.sheet(item.question);
        }
        ensure!(!sheets.is_empty(), "no question was counted by single transferable vote");
        sheets
    } else if args.add.is_some() {
        return args.output.done(WithTotals { result, questions: &items }, words);
    } else {
        return args.output.done(result, words);
    };
    if args.add.is_none() && (lacks_paper || has_totals_beside(args)) {
        let advice =
            if args.csv { "" } else { " To include them, give a record and --add totals.toml." };
        eprintln!(
            "Warning: this leaves out the votes that were cast on paper or in a meeting.{advice}"
        );
    } else if lacks_paper {
        eprintln!(
            "Warning: this leaves out the paper ballots, since the file has no totals for them."
        );
    }
    io::stdout().write_all(file.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

/// A struct, since a JSON value would take hundreds of bytes for each ranking.
#[derive(Serialize)]
struct WithTotals<'a> {
    result: &'a RoundResult,
    questions: &'a [Item<'a>],
}

/// Whether this folder has totals that `parmix finish` adds, and this command does not.
fn has_totals_beside(args: &Args) -> bool {
    args.add.is_none() && Path::new(TOTALS).exists()
}
