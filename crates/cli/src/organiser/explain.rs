//! `parmix explain`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
pub use parmix_office::organiser::explain::{about_register, typical_round};
use parmix_office::{files, organiser::explain::Explanation};
use parmix_protocol::federation::{Document, Kind};

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The round's manifest, or a series.json
    #[arg(default_value = files::MANIFEST)]
    manifest: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let document = match Document::parse(Kind::Series, &files::read(&args.manifest)?) {
        Ok(series) => series,
        Err(_) => Document::Round(files::read_round(&args.manifest)?.into()),
    };
    typical_round(&document)?.check_witnesses().context("no node will serve this round")?;
    show(&document, args.output, "")
}

pub fn show(document: &Document, output: Output, postscript: &str) -> Result<ExitCode> {
    let explanation = Explanation::of(document)?;
    output.done(&explanation, format!("{explanation}{postscript}"))
}
