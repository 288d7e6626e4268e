//! `parmix fetch`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use parmix_client::Error;
use parmix_office::result::follow::forecast;
use parmix_protocol::{Stage, chain::NodeId};
use parmix_system::durable::move_durably;
use serde_json::json;

use super::progress::ProgressDisplay;
use crate::{
    exit::Exit,
    files,
    output::Output,
    source::{Mirrors, NamedRoundLocation},
};

const REMIX: &str = "If no node has this blob, the servers mix the ballots again after about ten minutes, and a new \
                     record follows. `parmix status` shows that, and `parmix verify --follow` waits for it.";
const NO_REMIX: &str = "The round's key is retired, so the ballots can never be mixed again. If no node has this blob, \
                        the record is lost for good, unless an auditor or the organiser has a copy.";

#[derive(clap::Args)]
pub struct Args {
    /// The folder to make. If the command is stopped, run it again, and it goes on
    record: PathBuf,
    #[command(flatten)]
    source: NamedRoundLocation,
    #[command(flatten)]
    mirrors: Mirrors,
    /// The node to ask first [default: many at once]
    #[arg(long, value_name = "NODE")]
    from: Option<u16>,
    // The answers of 2.4 million ballots take 2.3 GB, where the whole record takes 6.7, and are
    // ready first. Off, since the comments then go unchecked. Use it when only the outcome matters.
    // See journal/a-smaller-record.md.
    /// With comments apart, fetch only the answers. They are ready first, and hold no comment
    #[arg(long)]
    answers: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    files::must_be_new(&args.record)?;
    let client = args.source.connect_with(args.answers, &args.mirrors).await?;
    let statuses = client.statuses().await;
    let furthest = statuses.iter().flatten().map(|status| status.stage).max();
    let needed = if args.answers { Stage::AnswersPublished } else { Stage::Published };
    if furthest < Some(needed) && args.mirrors.urls.is_empty() {
        eprintln!("No node says that the round has ended; wait with `parmix status --watch`.");
        if furthest == Some(Stage::AnswersPublished) {
            eprintln!("The answers are published already. To fetch those, add --answers.");
        }
        return Ok(Exit::Unavailable.into());
    }

    // The folder gets its final name only when it is complete. Until then the same command goes on with it.
    let folder = args.record.components().as_path().with_added_extension("unfinished");
    if parmix_record::is_complete(&folder) {
        // An earlier run was stopped just before its last step.
        parmix_record::reopen(&folder, client.round())?;
    }
    eprintln!("{}", forecast(client.round(), args.answers, true));
    let progress = ProgressDisplay::new(client.round().clone())?;
    let fetched = client.fetch_record(args.from.map(NodeId), &folder, |it| progress.show(it)).await;
    drop(progress);
    if matches!(fetched, Err(Error::Unavailable { what: "a blob", .. })) {
        let is_retired = client
            .attested(statuses.iter().map(|it| it.as_ref().ok().map(|it| it.key_retired)))
            == Some(true);
        eprintln!("{}", if is_retired { NO_REMIX } else { REMIX });
    }
    if fetched.is_err() && folder.exists() {
        eprintln!("The same command goes on from what {} holds.", folder.display());
    }
    fetched?;
    move_durably(&folder, &args.record).with_context(|| files::cannot_write(&args.record))?;

    let (id, path) = (client.round().id(), args.record.display());
    let words = format!(
        "Wrote the record of round {id}.\nNext: `parmix verify {path} --round ID`, with the id that was announced."
    );
    args.output.done(json!({"round": id, "record": args.record}), words)
}
