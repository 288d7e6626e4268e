//! `parmix new`: a round's folder, with the two files that an organiser may edit.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use parmix_server::durable::create_dir_durably;
use serde_json::json;

use crate::{files, issuer::letters, output::Output, plan};

#[derive(clap::Args)]
pub struct Args {
    /// The round's folder, best beside the folder `federation`. Files that are there already are kept
    folder: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { folder, output }: &Args) -> Result<ExitCode> {
    create_dir_durably(folder).with_context(|| files::cannot_write(folder))?;
    let mut words = String::new();
    for (name, text) in [(plan::FILE, plan::TEMPLATE), (letters::TEMPLATE_FILE, letters::TEMPLATE)]
    {
        let path = folder.join(name);
        if path.exists() {
            words += &format!("Kept {}.\n", path.display());
        } else {
            files::create(&path, text.as_bytes())?;
            words += &format!("Wrote {}.\n", path.display());
        }
    }
    words += &format!(
        "Next: go to {}, save your members there as members.csv, edit {}, and run `parmix propose`.",
        folder.display(),
        plan::FILE
    );
    output.done(json!({"folder": folder}), words)
}
