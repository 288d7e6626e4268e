//! Writes the records and vectors that other implementations are tested on.

use std::path::PathBuf;

use clap::Parser;
use parmix_conformance::{Plan, Play, corpus};
use parmix_protocol::ballot::Comments;

/// Writes records, made in one process, on which to try a verifier.
#[derive(Parser)]
enum Command {
    /// Valid and invalid records, each in a folder, with their verdicts in expected.json.
    Corpus {
        /// Where to put them.
        dir: PathBuf,
    },
    /// One honest record of nine servers and two witnesses. It is held in memory twice over.
    Record {
        /// Where to put it.
        dir: PathBuf,
        /// How many members submit.
        #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
        inputs: u32,
        /// Keep comments apart, and write the record of the answers alone.
        #[arg(long)]
        answers: bool,
    },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Corpus { dir } => corpus::write(&dir)?,
        Command::Record { dir, inputs, answers: true } => {
            let plan = Plan { comments: Comments::Apart, ..Plan::nine(inputs) };
            Play::new(plan).finish_track().without_comments().short_files().write(&dir)?
        }
        Command::Record { dir, inputs, answers: false } => {
            Play::new(Plan::nine(inputs)).finish().files().write(&dir)?
        }
    }
    Ok(())
}
