//! Commands for anyone who follows a round.

mod fetch;
mod given_up;
pub mod progress;
pub mod report;
pub mod result;
mod shares;
mod status;
pub mod verify;

use std::process::ExitCode;

pub use parmix_office::result::{added, declare, words};

use crate::source::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Anyone: show how a round stands, and whom it waits for
    Status(status::Args),
    /// Anyone: download the public record of a round that has ended
    Fetch(fetch::Args),
    /// Anyone: check a whole record, or follow a round and check it as it runs, trusting no server
    Verify(verify::Args),
    /// Anyone: print the result in words, or as JSON, CSV or BLT
    Result(result::Args),
    /// Anyone: verify a record, and write a scrutineer's report that is fit to print
    Report(report::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Status(args) => block_on(status::run(args)),
            Self::Fetch(args) => block_on(fetch::run(args)),
            Self::Verify(args) => verify::run(&args),
            Self::Report(args) => report::run(&args),
            Self::Result(args) => block_on(result::run(args)),
        }
    }
}
