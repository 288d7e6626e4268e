//! `parmix hand-over`: a body that leaves agrees to pass the roll on. One that stays does so with `parmix approve`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};
use parmix_office::organiser::line::Offer;
use parmix_protocol::register::Register;
use serde_json::json;

use super::{place::NodeDir, replaced::refuse_second_result};
use crate::{
    exit::Exit,
    files,
    output::{Output, confirm},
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
    let (id, known) = (successor.id(), folder.lineage(&successor)?);
    let mut offer = Offer::new(successor, known, None).with_context(cannot_use)?;
    folder.check_successor(&offer.lineage, id, &offer.changes).context("nothing was signed")?;
    eprint!("{}", offer.words()?);
    let missing = offer.missing()?;
    if !missing.is_ripe() {
        eprintln!("\nNothing was signed: {missing}. Run this again once they have.");
        return Ok(Exit::Unavailable.into());
    }
    for vote in offer.votes()? {
        refuse_second_result(&folder, vote, id).context(
            "nothing was signed, since the new bodies have approved a vote that this node has seen held. Tell the \
             organiser, whose folder may be from a backup",
        )?;
    }
    eprintln!(
        "\nA node that was restored has forgotten what it signed. Say no if your body has already passed this roll to \
         a register that started, and is not the one that this succeeds."
    );
    if !confirm(&format!("Is {id:.12} the register that was announced, and does your body agree?"))?
    {
        eprintln!("\nNothing was signed. Run this again when you have decided.");
        return Ok(Exit::Unavailable.into());
    }
    offer.lineage =
        folder.hand_over(&offer.lineage, id, &offer.changes).context("nothing was signed")?;
    let missing = offer.publish()?;
    let words = format!(
        "Agreed, and {missing}.\nKeep this node's folder until the organiser says that the new register has started."
    );
    output.done(json!({"successor": id}), words)
}
