//! `parmix report`.

use std::{
    fs,
    path::{self, Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_client::excerpt;
use parmix_crypto::RoundId;
use parmix_office::log::Log;
use parmix_office::result::{
    declare::{Item, PAPER_EXPOSED, items_with},
    follow::verify_offline,
    report::html,
};
use parmix_record::folder::BOARD;
use serde_json::json;

use super::added;
use crate::{
    exit::Exit,
    files::{self, MANIFEST},
    output::Output,
    terminal::here,
};

#[derive(clap::Args)]
#[command(
    after_help = r#"A file of totals names its round, and has one such table for each question and place:

  round = "0123456789ab"      # the round's id, or its first 12 digits

  [[totals]]
  from = "paper"              # or "meeting"
  question = "Do we merge?"   # its title; for a local one, also: constituency = "North"
  ballots = 120               # with the blank and the spoiled ones
  blank = 3
  spoiled = 2
  votes = { "For" = 70, "Against" = 45 }

If no paper came back for a question, give it ballots = 0.

For a ranked question, in place of votes:

  rankings = [{ order = ["Ann", "Bo"], ballots = 70 }, { order = ["Bo"], ballots = 45 }]

Times are in this machine's zone, or in that of TZ."#
)]
pub struct Args {
    /// A record from `parmix fetch` or `parmix verify --follow`. It is verified first
    record: PathBuf,
    /// The round's id, from a source that you trust. Anyone can make up a round that verifies
    #[arg(long, value_name = "ID")]
    round: Option<RoundId>,
    /// Add the totals in this file, which were counted on paper or in a meeting
    #[arg(long, value_name = "FILE")]
    add: Option<PathBuf>,
    /// A help desk's acts.log, to hold against the board's changes to the roll; may be repeated
    #[arg(long, value_name = "FILE")]
    log: Vec<PathBuf>,
    /// Where to write the report
    #[arg(long, value_name = "FILE", default_value = "report.html")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    ensure!(
        !args.record.join(BOARD).exists() || is_within(&args.out, &args.record) != Some(true),
        "{} would be a file too many in the record; give --out a place outside it, such as ../report.html",
        args.out.display()
    );
    // A slip in the totals should not cost a whole verification.
    if let Ok(round) = files::read_round(&args.record.join(MANIFEST)) {
        added::read(args.add.as_deref(), round.id())?;
    }
    let log = Log::read(&args.log)?;
    let verified = match verify_offline(&here(), &args.record, args.round)? {
        Ok(verified) => verified,
        Err(flaw) => {
            let words = format!(
                "The record is WRONG, so there is no report: {}.",
                excerpt(&flaw.to_string())
            );
            args.output.print(json!({"valid": false, "error": flaw.to_string()}), words)?;
            return Ok(Exit::Wrong.into());
        }
    };
    let added = added::read(args.add.as_deref(), verified.record().round().id())?;
    let out = args.out.display();
    fs::write(&args.out, html(&verified, &added, &log)?)
        .with_context(|| format!("cannot write {out}"))?;
    let items = items_with(verified.record().progress(), verified.result(), &added)?;
    if items.iter().any(Item::exposes_paper) {
        eprintln!("Warning: {PAPER_EXPOSED} Take care who sees the report.");
    }
    let words = format!("The record is right. Open {out} in a browser, and print it.");
    args.output.done(json!({"valid": true, "report": args.out}), words)
}

fn is_within(file: &Path, dir: &Path) -> Option<bool> {
    let home = path::absolute(file).ok()?.parent()?.canonicalize().ok()?;
    Some(home.starts_with(dir.canonicalize().ok()?))
}
