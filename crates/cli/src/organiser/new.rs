//! `parmix new`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use parmix_office::{
    organiser::new::{Made, create},
    plan,
};
use serde_json::json;

use crate::{output::Output, terminal::here};

#[derive(clap::Args)]
pub struct Args {
    /// The round's folder, best beside the folder `federation`. Files that are there already are kept
    folder: PathBuf,
    /// A meeting: a series of votes that the bodies approve once, and that a chair calls
    #[arg(long)]
    meeting: bool,
    /// The folder of an earlier vote, whose members, letters and pages serve this one too
    #[arg(long, value_name = "FOLDER")]
    after: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { folder, meeting, after, output }: &Args) -> Result<ExitCode> {
    let after = after.as_ref().map(|earlier| here().within(earlier));
    let mut words = String::new();
    for Made { path, is_new } in create(&here().within(folder), *meeting, after.as_ref())? {
        words += &format!("{} {}.\n", if is_new { "Wrote" } else { "Kept" }, path.display());
    }
    words += &format!(
        "Next: go to {}, {}edit {}, and run `parmix propose`.",
        folder.display(),
        if after.is_some() { "" } else { "save your members there as members.csv, " },
        plan::FILE
    );
    output.done(json!({"folder": folder}), words)
}
