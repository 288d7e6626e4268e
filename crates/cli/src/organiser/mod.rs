//! The organiser's commands. All but the first two work in a round's folder, and can be run again at any time.
//!
//! | file | written by | what |
//! |---|---|---|
//! | `round.toml`, `letter.html` | `new`, and then the organiser | |
//! | `roll.bin`, `roll.json`, `issuer.secret`, `letters.secret` | `propose` | see [`crate::issuer::roll`] |
//! | `register.json`, and `manifest.json` or `series.json` | `propose`, once the organiser has said yes | what was proposed last |
//! | `chair/` | `propose`, for a series | see [`crate::chair`] |
//! | `proposed/` | `propose` | copies of what the federation's folder notes of it |
//! | `pages/`, `letters/` | `invite` | |
//! | `record/`, `result/` | `finish` | |
//!
//! A later vote on the same register has a folder of its own, with no roll, secrets, pages or letters.

pub mod chair_folder;
mod crowds;
mod draft;
pub mod explain;
pub mod federation;
pub mod finish;
mod invite;
mod new;
mod office;
mod pages;
mod propose;
mod wording;

use std::process::ExitCode;

use crate::{issuer::forget, source::block_on};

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
    /// Organiser, step 4: wait for the result, verify it, and write it out
    Finish(finish::Args),
    /// Organiser, step 5: destroy the letters once they are sent, and all other secrets after the round
    Forget(forget::Args),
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
            Self::Finish(args) => finish::run(&args),
            Self::Forget(args) => block_on(forget::run(&args)),
            Self::Explain(args) => explain::run(&args),
            Self::Pages(args) => pages::run(&args),
        }
    }
}
