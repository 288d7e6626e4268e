//! `parmix withdraw`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use parmix_office::organiser::withdraw::{self, Request};

use crate::{
    output::{Output, confirm},
    terminal,
};

#[derive(clap::Args)]
pub struct Args {
    /// The candidate, as the ballot names them
    candidate: String,
    /// If they stand in several elections: the question's number. The first is 1
    #[arg(long, value_name = "NUMBER")]
    question: Option<u32>,
    /// The constituency whose local question it is
    #[arg(long, value_name = "NAME")]
    constituency: Option<String>,
    // Lets a script declare a withdrawal. Off, since it cannot be undone. Use it only where a person has confirmed the
    // name already. See journal/the-rulebook.md.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(Args { candidate, question, constituency, yes, output }: Args) -> Result<ExitCode> {
    let withdrawal =
        withdraw::prepare(&terminal::here(), &Request { candidate, question, constituency })?;
    let question = format!("{} That is public, and cannot be undone. Go on?", withdrawal.words);
    ensure!(yes || confirm(&question)?, "nobody was withdrawn; answer yes, or add --yes");
    withdrawal.post()?;
    let words =
        format!("{}\nThe ballot still shows the name, so tell the members.", withdrawal.words);
    output.done(withdrawal.candidate, words)
}
