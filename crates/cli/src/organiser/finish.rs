//! `parmix finish`: follows the round to its end, verifies it, and writes the result's files.
//!
//! Nothing is written to `result/` unless the whole record has verified.

use std::{path::Path, process::ExitCode};

use anyhow::{Context, Result};
use parmix_crypto::RoundId;
use parmix_protocol::{Stage, result::Outcome};
use parmix_record::{Verified, export};
use parmix_server::{durable::create_dir_durably, unix_ms};

use crate::{
    exit::Exit,
    files::{self, MANIFEST, RECORD, RESULT, TOTALS},
    observer::{
        added::{self, Added},
        declare::{self, Item},
        report, result, verify,
        words::Words,
    },
    output::{Output, utc},
};

const REPORT: &str = "report.html";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub output: Output,
}

pub fn run(&Args { output }: &Args) -> Result<ExitCode> {
    let folder = &parmix_office::terminal::here();
    let round = folder.round()?;
    let cutoff_ms = round.manifest().times.cutoff_ms;
    let is_chaired = round.manifest().series.is_some();
    if !is_chaired && let Ok(register) = folder.register() {
        crate::board::Board::of(&register.into())?.refuse_if_withdrawn(round.id().0)?;
    }
    if !is_chaired && unix_ms() < cutoff_ms {
        eprintln!(
            "The cutoff is at {}. This waits for the result. If you stop it, it goes on from there next time.",
            utc(cutoff_ms)
        );
    }
    // A slip in this file should not cost a whole verification.
    read_totals(round.id())?;
    let verified = match verify::check(&verify::Args::following(MANIFEST, RECORD, TOTALS, output))?
    {
        verify::Verdict::Right(verified) => verified,
        verify::Verdict::Wrong => {
            eprintln!("Announce nothing. Keep the folder {RECORD}, and call the scrutineer.");
            return Ok(Exit::Wrong.into());
        }
        verify::Verdict::GivenUp(code) => return Ok(code),
    };
    // The meeting may have voted while this waited for the end of an embargo.
    let mut totals = read_totals(round.id())?;
    let (record, result) = (verified.record(), verified.result());
    let is_aborted = record.progress().stage() == Stage::Aborted;
    if is_aborted && !totals.is_empty() {
        eprintln!("The round was aborted, so the votes in {TOTALS} are left out.");
        totals.clear();
    }
    let items = declare::items_with(record.progress(), result, &totals).with_context(|| {
        format!("the record is right, but announce nothing yet. Mend {TOTALS}, and run this again")
    })?;
    verify::print_result(&verified, &items, output)?;
    let names = write_files(&verified, &totals)?.join(", ");

    // By now the outcomes have scrolled off the screen.
    eprint!("{}", Words(record.round(), result, &items).outcomes());
    eprintln!("\nWrote {names} to the folder {RESULT}.");
    if !totals.is_empty() {
        eprintln!(
            "Of those, only {REPORT} adds the votes in {TOTALS}. The web pages do not add them either."
        );
    }
    let awaits_paper = items.iter().any(Item::awaits_paper);
    if awaits_paper {
        eprintln!(
            "THE PAPER BALLOTS ARE NOT COUNTED YET. Write their totals for every question in {TOTALS}, as \
             `parmix report --help` shows, and run this again before you announce anything."
        );
    }
    if is_aborted && !is_chaired {
        eprintln!(
            "To hold the vote again with the same letters, move {RECORD} and {RESULT} away, change the times in \
             round.toml, and run `parmix propose`."
        );
    }
    if !awaits_paper && !is_chaired {
        eprintln!(
            "Next: announce the result, publish the folder {RECORD}, and ask every body to destroy the paper with \
             the key of this round's backup, once `parmix rounds` shows the round as retired.\n\
             When disputes are settled, run `parmix forget`."
        );
    }
    Ok(if is_aborted { Exit::Aborted.into() } else { ExitCode::SUCCESS })
}

fn read_totals(round: RoundId) -> Result<Vec<Added>> {
    added::read(Some(Path::new(TOTALS)).filter(|path| path.exists()), round)
}

/// Returns their names.
fn write_files(verified: &Verified, totals: &[Added]) -> Result<Vec<String>> {
    let dir = Path::new(RESULT);
    create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
    let mut names = Vec::new();
    let mut write = |name: &str, bytes: &[u8]| {
        names.push(name.to_owned());
        files::replace(&dir.join(name), bytes)
    };
    let (record, result) = (verified.record(), verified.result());
    let form = &record.round().manifest().form;
    write(REPORT, report::html(verified, totals)?.as_bytes())?;
    write("result.json", &result.to_bytes())?;
    if let Outcome::Published { tally, by_track, .. } = &result.outcome {
        if form.has_questions() {
            write("counts.csv", export::counts_csv(form, tally, by_track).as_bytes())?;
        }
        if form.comment_bytes > 0 {
            let mut comments = Vec::new();
            result::write_comments(record, &mut comments)?;
            let name = if form.has_questions() { "comments.csv" } else { "messages.csv" };
            write(name, &comments)?;
        }
    }
    Ok(names)
}
