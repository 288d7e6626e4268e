//! `parmix serve`.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parmix_client::Client;
use parmix_office::blocking::block_on;
use parmix_protocol::{Round, Stage};
use parmix_server::{LogWriter, Options, folder::Folder};
use tracing_subscriber::EnvFilter;

use super::place::NodeDir;

/// The engine's resolver reports an error whenever a round is stopped. Its real failures stop the round, and are
/// logged as that.
const USUAL_LOG: &str = "error,parmix=info,commonware_resolver=off";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDir,
    /// Log one JSON object a line
    #[arg(long)]
    json: bool,
    /// What to log, as a tracing filter
    #[arg(long, value_name = "FILTER", env = "PARMIX_LOG", default_value = USUAL_LOG)]
    log: String,
    // Shows a rehearsal's judge what the node does. Off, since an operator has the log, and nothing
    // else reads them. Turn it on under parmix-lab, or to trace a fault. Its cost was not measured.
    // See journal/faults-without-root.md.
    /// Print what the node sees and does on standard output, as JSON lines
    #[arg(long)]
    events: bool,
    // Lets a test move one node's clock without root. Off, since whoever writes the file moves the
    // node's cutoff. Never use it in a real vote. See journal/bugs/bug-56-forged-time.md.
    /// For rehearsals: a file with the milliseconds to add to the clock
    #[arg(long, value_name = "FILE", hide = true)]
    clock_offset_file: Option<PathBuf>,
    // No failure of a round goes unnoticed. Off, since one round's failure would stop the node's
    // others. Use it only in rehearsals. See journal/many-rounds.md.
    /// For rehearsals: end when a round fails, instead of starting that round again
    #[arg(long, hide = true)]
    stop_on_failure: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let filter = EnvFilter::try_new(&args.log).context("--log takes a filter, such as info")?;
    let log =
        LogWriter::start(io::stderr()).context("cannot start the thread that writes the log")?;
    let writer = log.clone();
    // A line that cannot be formatted would otherwise be reported straight to standard error, which may block.
    let logs = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(filter)
        .with_writer(move || writer.clone());
    if args.json {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_ansi(io::stderr().is_terminal()).init();
    }

    // Each waiting member holds a connection, and the usual soft limit is 1024.
    parmix_system::make_room_for_files();

    let Args { node, events, clock_offset_file, stop_on_failure, .. } = args;
    let folder = node.folder();
    let options = Options { dir: folder.path().into(), events, clock_offset_file, stop_on_failure };
    let served = refuse_open_old_round(&folder).and_then(|()| Ok(parmix_server::serve(&options)?));
    log.finish();
    served?;
    Ok(ExitCode::SUCCESS)
}

/// The node's own blocks do not show a round that opened while it was down, nor whether one that its body declined still
/// runs. So the first start after an upgrade asks the servers. It goes ahead if too few answer, as when all upgrade at once.
fn refuse_open_old_round(folder: &Folder) -> Result<()> {
    // The node itself reports a folder that cannot be read.
    if folder.has_run_this_version().unwrap_or(true) {
        return Ok(());
    }
    let mut suspects = Vec::new();
    for kept in folder.rounds().unwrap_or_default() {
        let is_retired_here = kept.is_approved() && kept.is_retired();
        let round = kept.manifest().ok().filter(|_| !is_retired_here && !kept.is_key_retired());
        suspects.extend(
            round.filter(|it| it.manifest().is_outdated() && it.manifest().register.is_some()),
        );
    }
    if suspects.is_empty() {
        return Ok(());
    }
    block_on(async {
        try_join_all(suspects.into_iter().map(refuse_if_open)).await?;
        Ok(())
    })
}

async fn refuse_if_open(round: Round) -> Result<()> {
    let client = Client::new(round.into(), vec![], parmix_client::Options::default())?;
    let statuses = client.statuses().await;
    let stage = client.overview_of(&statuses).map(|status| status.stage);
    let is_open = stage.is_ok_and(|stage| (Stage::Intake..Stage::Published).contains(&stage));
    ensure!(
        !is_open || client.given_up(&statuses).await.is_some(),
        "round {0:.12} is of protocol version 4 and is not finished, so this program will not start, and has changed \
         nothing. The servers still run that round. Run parmix 0.5.0 until it has ended. If it will never finish, have a \
         majority of the servers run `parmix give-up`, or if you approved it, run `parmix retire --round {0:.12} --unfinished`",
        client.round().id()
    );
    Ok(())
}
