//! Commands that try the system out on one machine.

mod demo;
mod rehearse;
mod workload;

use std::process::ExitCode;

use anyhow::Result;
use parmix_rehearsal::summary::Summary;

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Trying it out: hold a small vote on nine servers and two witnesses, all on this machine
    Demo(demo::Args),
    /// Trying it out: write a seeded workload that looks like a real vote
    Workload(workload::Args),
    /// Trying it out: play a workload against real nodes, and check that every promise holds
    Rehearse(rehearse::Args),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Workload(args) => workload::run(args),
            Self::Rehearse(args) => rehearse::run(args),
        }
    }
}

fn exit_code(summary: &Summary) -> ExitCode {
    if !summary.broken.is_empty() {
        Exit::Wrong.into()
    } else if summary.requests.went_unanswered() {
        Exit::Unavailable.into()
    } else {
        ExitCode::SUCCESS
    }
}
