//! `parmix hand-over`: a body that leaves agrees to pass the roll on. One that stays does so with `parmix approve`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, ensure};
use parmix_office::{approvals::Approvals, organiser::line::differences};
use parmix_protocol::register::Register;
use serde_json::json;

use super::place::NodeDir;
use crate::{
    exit::Exit,
    files,
    output::{Output, confirm},
    source::block_on,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDir,
    /// The organiser's successor.json
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { node, to, output }: &Args) -> Result<ExitCode> {
    let (folder, cannot_use) = (node.folder(), || format!("cannot use {}", to.display()));
    let successor = Register::parse(&files::read(to)?).with_context(cannot_use)?;
    let old = folder.predecessor_of(&successor).with_context(cannot_use)?;
    let old =
        old.context("it succeeds no register that this node runs").with_context(cannot_use)?;
    let id = successor.id();
    eprint!("{}", differences(&old.read()?, &successor));
    if !confirm(&format!("Is {id:.12} the register that was announced, and does your body agree?"))?
    {
        eprintln!("\nNothing was signed. Run this again when you have decided.");
        return Ok(Exit::Unavailable.into());
    }
    // A board that never starts cannot give the roll back. This comes last, since a body may drop out meanwhile.
    let approvals = block_on(Approvals::ask(successor.file().nodes(), id.0))?;
    if !approvals.suffice_for(&successor) {
        eprintln!(
            "\nNothing was signed: too few of the new bodies are ready to run the new board. Run this again once they \
             have approved.{}",
            approvals.missing()
        );
        return Ok(Exit::Unavailable.into());
    }
    ensure!(folder.hand_over(&successor)?, "only a server can say this, not a witness");
    let words =
        "Agreed. Keep the node running until the organiser says that the new register has started.";
    output.done(json!({"successor": id}), words)
}
