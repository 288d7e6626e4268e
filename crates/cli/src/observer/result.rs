//! `parmix result`.

use std::{
    io::{self, BufWriter, Write},
    num::NonZeroUsize,
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_protocol::{
    Round, Stage, Track,
    result::{Outcome, RoundResult},
};
use parmix_record::{Record, export};
use serde_json::json;

use super::{
    added,
    declare::{self, Item},
    words::Words,
};
use crate::{exit::Exit, output::Output, source::NamedRoundLocation};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("format").args(["json", "csv", "comments", "blt", "count_sheet"]))]
pub struct Args {
    /// A record from `parmix fetch`. Its proofs are checked by `parmix verify`, not here.
    /// Without one, this prints the result on which more servers agree than can be dishonest
    #[arg(conflicts_with_all = ["manifest", "url", "round"])]
    record: Option<PathBuf>,
    #[command(flatten)]
    source: NamedRoundLocation,
    /// With comments apart, ask for the result of the answers, which is ready first
    #[arg(long, conflicts_with = "record")]
    answers: bool,
    /// Add the totals in this file, which were counted on paper or in a meeting; see `parmix report --help`
    #[arg(long, value_name = "FILE", requires = "record", conflicts_with_all = ["csv", "comments", "blt"])]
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
        let client = args.source.connect_for(args.answers).await?;
        let result = serde_json::from_slice(&client.result().await?)?;
        return show(&args, client.round(), &result, || {
            Ok(declare::items(client.round(), &result))
        });
    };
    let record = Record::open(dir)?;
    if !args.comments || record.progress().stage() == Stage::Aborted {
        let (result, added) = (record.result()?, added::read(args.add.as_deref())?);
        let items = || declare::items_with(record.progress(), &result, &added);
        return show(&args, record.round(), &result, items);
    }
    let has_comments = record.progress().mix().is_some_and(|it| {
        it.tracks().any(|track| matches!(track.name(), Track::Ballots | Track::Comments))
    });
    ensure!(has_comments, "this record holds only the answers; fetch it without --answers");
    write_comments(&record, BufWriter::new(io::stdout()))?;
    Ok(ExitCode::SUCCESS)
}

/// Every comment of a published record, as CSV.
pub fn write_comments(record: &Record, mut out: impl Write) -> Result<()> {
    out.write_all(export::COMMENTS_HEADING.as_bytes())?;
    for outputs in record.outputs() {
        let ballots = outputs?.into_iter().filter_map(|output| output.ballot);
        for ballot in ballots.filter(|ballot| !ballot.comment.is_empty()) {
            out.write_all(export::comment_csv(&ballot.comment).as_bytes())?;
        }
    }
    Ok(out.flush()?)
}

/// `items` counts the ranked questions, which can take minutes, so the exports do without it.
fn show<'a>(
    args: &Args,
    round: &Round,
    result: &RoundResult,
    items: impl Fn() -> Result<Vec<Item<'a>>>,
) -> Result<ExitCode> {
    let is_export = args.csv || args.blt.is_some();
    let items = if is_export { Vec::new() } else { items()? };
    let (form, words) = (&round.manifest().form, Words(round, result, &items));
    let Outcome::Published { tally, by_track, .. } = &result.outcome else {
        args.output.print(result, words)?;
        return Ok(Exit::Aborted.into());
    };
    let file = if let Some(question) = args.blt {
        let local = args.constituency.as_deref().map(|it| declare::constituency_called(round, it));
        let blt = export::blt_of(form, result, local.transpose()?, question.get() - 1, args.seats);
        blt.with_context(|| format!("question {question} is not ranked, or was aborted"))?
    } else if args.csv {
        export::counts_csv(form, tally, by_track)
    } else if args.count_sheet {
        let sheet =
            |item: &declare::Item| Some(item.last()?.transfers.as_ref()?.sheet(item.question));
        let sheets = String::from_iter(items.iter().filter_map(sheet));
        ensure!(!sheets.is_empty(), "no question was counted by single transferable vote");
        sheets
    } else if args.add.is_some() {
        return args.output.done(json!({"result": result, "questions": items}), words);
    } else {
        return args.output.done(result, words);
    };
    io::stdout().write_all(file.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}
