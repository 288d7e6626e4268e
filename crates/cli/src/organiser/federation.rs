//! `parmix federation`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use parmix_api::host::PublicFile;
use parmix_office::{
    Refusal, files,
    organiser::federation::{FEDERATION, create, describe, parse_public},
};
use serde::Deserialize;
use serde_json::json;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The organiser's TOML file; docs/organiser.md has an example
    plan: PathBuf,
    /// The folder to make
    #[arg(long, value_name = "DIR", default_value = "federation")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// The organiser's file. Paths start at its folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    name: String,
    tolerate: u16,
    servers: Vec<PathBuf>,
    #[serde(default)]
    witnesses: Vec<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let cannot_use = || format!("cannot use {}", args.plan.display());
    let plan: Plan = files::read_toml(&args.plan)?.with_context(cannot_use)?;
    let dir = args.plan.parent().unwrap_or(Path::new("."));
    let listed =
        plan.servers.iter().map(|it| (it, false)).chain(plan.witnesses.iter().map(|it| (it, true)));
    let bodies = listed
        .map(|(path, is_witness)| public_file(&dir.join(path), is_witness))
        .collect::<Result<_>>()?;
    let federation = create(&args.out, plan.name, plan.tolerate, bodies).map_err(|error| {
        match Refusal::of(&error) {
            Some(Refusal::BadFederation { .. }) => error.context(cannot_use()),
            _ => error,
        }
    })?;
    let words = format!(
        "{}\nSend {} to every body, and announce the federation's id by another route.\n\
         Keep the rest of that folder private, and back it up: only its key can propose a round.\n\
         Next: `parmix new FOLDER`, for each round.",
        describe(&federation),
        args.out.join(FEDERATION).display(),
    );
    args.output.done(json!({"federation": federation.id()}), words)
}

fn public_file(path: &Path, is_witness: bool) -> Result<PublicFile> {
    let name = path.display().to_string();
    let public = parse_public(&name, &files::read_text(path)?)?;
    let role = if is_witness { "server" } else { "witness" };
    ensure!(public.node.witness == is_witness, "{name} is that of a {role}; list it as one");
    Ok(public)
}
