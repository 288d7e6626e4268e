//! The organiser's commands. All but the first two work in a round's folder, and can be run again at any time.

pub mod explain;
mod federation;
pub mod finish;
mod forget;
mod invite;
mod mail;
mod new;
mod pages;
mod propose;
mod withdraw;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Organiser: set up a federation, once, from the bodies' public files
    Federation(federation::Args),
    /// Organiser, step 1: make a folder for a round, with a round.toml to edit
    New(new::Args),
    /// Organiser, step 2: show the round in words, and send it to the bodies for approval
    Propose(propose::Args),
    /// Organiser, step 3: make the pages to host, and each member's letter
    Invite(invite::Args),
    /// Issuer: send the codes, or a reminder, by email
    Mail(mail::Args),
    /// Organiser, step 4: wait for the result, verify it, and write it out
    Finish(finish::Args),
    /// Organiser, step 5: destroy the letters once they are sent, and all other secrets after the round
    Forget(forget::Args),
    /// Organiser: declare in public that a candidate has withdrawn
    Withdraw(withdraw::Args),
    /// Anyone: say in words what a manifest asks and tolerates
    Explain(explain::Args),
    /// Anyone: build a round's ballot page and checker again, to compare them with those that are served
    Pages(pages::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Federation(args) => federation::run(&args),
            Self::New(args) => new::run(&args),
            Self::Propose(args) => propose::run(&args),
            Self::Invite(args) => invite::run(&args),
            Self::Mail(args) => mail::run(args),
            Self::Finish(args) => finish::run(&args),
            Self::Forget(args) => forget::run(&args),
            Self::Withdraw(args) => withdraw::run(args),
            Self::Explain(args) => explain::run(&args),
            Self::Pages(args) => pages::run(&args),
        }
    }
}
