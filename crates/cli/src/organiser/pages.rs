//! `parmix pages`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use parmix_client::printable;
use parmix_office::{
    files,
    organiser::pages::{FOLDER, read_manifest, rebuild},
};
use parmix_pages::english;

use crate::{output::Output, terminal::here};

#[derive(clap::Args)]
pub struct Args {
    /// The organiser's pages.json. The command fails unless it builds pages with the hashes in there
    #[arg(long, value_name = "FILE", required_unless_present = "show_words")]
    like: Option<PathBuf>,
    /// Print the pages' English words for a translator, and do nothing else. Save the translation under its
    /// language's name, such as de.json, and list it as `words` in round.toml
    #[arg(long, conflicts_with = "like")]
    show_words: bool,
    /// The manifest of any round of the register, or its series.json
    #[arg(long, value_name = "FILE", default_value = files::MANIFEST)]
    manifest: PathBuf,
    /// Where to write the pages
    #[arg(long, value_name = "DIR", default_value = FOLDER)]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let trusted = read_manifest(&args.manifest)?;
    let Some(like) = &args.like else {
        let words = english(&trusted);
        return args.output.done(&words, serde_json::to_string_pretty(&words)?);
    };
    let listing = rebuild(&trusted, like, &here().within(&args.out))?;
    let mut words = format!("Wrote the same pages as the organiser's to {}.\n", args.out.display());
    for (_, _, hosted) in listing.pages() {
        words += &format!("  {} must have SHA-256 {}\n", printable(&hosted.url), hosted.sha256);
    }
    args.output.done(&listing, words)
}
