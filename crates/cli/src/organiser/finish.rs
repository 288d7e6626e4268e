//! `parmix finish`: follows the round to its end, verifies it, and writes the result's files.
//!
//! Nothing is written to `result/` unless the whole record has verified.

use std::{path::Path, process::ExitCode};

use anyhow::{Context, Result};
use parmix_protocol::{Stage, result::Outcome};
use parmix_record::{Record, export};
use parmix_server::{durable::create_dir_durably, unix_ms};

use crate::{
    exit::Exit,
    files::{self, MANIFEST},
    observer::{result, verify},
    output::{Output, utc},
};

const RECORD: &str = "record";
const RESULT: &str = "result";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    output: Output,
}

pub fn run(&Args { output }: &Args) -> Result<ExitCode> {
    let cutoff_ms = files::own_round()?.manifest().times.cutoff_ms;
    if unix_ms() < cutoff_ms {
        eprintln!(
            "The cutoff is at {}. This waits for the result. If you stop it, it goes on from there next time.",
            utc(cutoff_ms)
        );
    }
    let verdict = verify::run(&verify::Args::following(MANIFEST, RECORD, output))?;
    if verdict != ExitCode::SUCCESS {
        eprintln!("Announce nothing. Keep the folder {RECORD}, and call the scrutineer.");
        return Ok(verdict);
    }
    let record = Record::open(Path::new(RECORD))?;
    let names = write_files(&record)?.join(", ");
    eprintln!(
        "\nWrote {names} to the folder {RESULT}.\n\
         Next: announce the result, publish the folder {RECORD}, and ask every body to run `parmix retire`.\n\
         When disputes are settled, run `parmix forget`."
    );
    let is_aborted = record.progress().stage() == Stage::Aborted;
    Ok(if is_aborted { Exit::Aborted.into() } else { ExitCode::SUCCESS })
}

/// Returns their names.
fn write_files(record: &Record) -> Result<Vec<String>> {
    let dir = Path::new(RESULT);
    create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
    let mut names = Vec::new();
    let mut write = |name: &str, bytes: &[u8]| {
        names.push(name.to_owned());
        files::replace(&dir.join(name), bytes)
    };
    let (form, result) = (&record.round().manifest().form, record.result()?);
    write("result.json", (serde_json::to_string(&result)? + "\n").as_bytes())?;
    if let Outcome::Published { tally, .. } = &result.outcome {
        if !form.questions.is_empty() {
            write("counts.csv", export::counts_csv(form, tally).as_bytes())?;
        }
        if form.comment_bytes > 0 {
            let mut comments = Vec::new();
            result::write_comments(record, &mut comments)?;
            let name = if form.questions.is_empty() { "messages.csv" } else { "comments.csv" };
            write(name, &comments)?;
        }
    }
    Ok(names)
}
