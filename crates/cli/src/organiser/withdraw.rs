//! `parmix withdraw`.

use std::{process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use parmix_office::{
    organiser::{
        in_force::InForce,
        withdraw::{self, Request},
    },
    plan::Naming,
};
use parmix_system::unix_ms;

use crate::{
    output::{Output, confirm},
    terminal,
};

const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The candidate, as the ballot names them
    candidate: String,
    /// If they stand in several elections: the question's title, or its number on the ballot
    #[arg(long, value_name = "TITLE")]
    question: Option<Naming>,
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
    let request = Request { candidate, question, constituency };
    let folder = terminal::here();
    let prepare = || withdraw::prepare(&folder, &InForce::ask(&folder)?, &request);
    let mut withdrawal = prepare()?;
    let question = format!("{} That is public, and cannot be undone. Go on?", withdrawal.words);
    ensure!(yes || confirm(&question)?, "nobody was withdrawn; answer yes, or add --yes");
    while let Err(error) = withdrawal.post() {
        let is_outage =
            matches!(error.downcast_ref(), Some(parmix_client::Error::Unavailable { .. }));
        if !is_outage || withdrawal.until_ms.is_none_or(|until_ms| unix_ms() > until_ms) {
            return Err(error);
        }
        eprintln!("The withdrawal is NOT on the board yet, and this keeps trying: {error}");
        std::thread::sleep(PAUSE);
        // The nodes may only now be able to say which round is in force.
        let again = prepare()?;
        ensure!(
            again.words == withdrawal.words,
            "the round in force has another ballot; run this again"
        );
        withdrawal = again;
    }
    let words =
        format!("{}\nThe ballot still shows the name, so tell the members.", withdrawal.words);
    output.done(withdrawal.candidate, words)
}
