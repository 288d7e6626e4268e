//! The organiser's commands.

pub mod explain;
pub mod federation;
mod manifest;
pub mod pages;
mod propose;
mod wording;

use std::process::ExitCode;

pub use manifest::ISSUERS_FILE;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Organiser: set up a federation, once, from the bodies' public files
    Federation(federation::Args),
    /// Organiser: assemble the manifest from a TOML file, with one-time keys from the nodes
    Manifest(manifest::Args),
    /// Organiser: send the manifest and the roll to every node, for approval
    Propose(propose::Args),
    /// Organiser: build the round's ballot page and checker page, and name their hosts
    Pages(pages::Args),
    /// Anyone: say in words what a manifest asks and tolerates
    Explain(explain::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Federation(args) => federation::run(&args),
            Self::Manifest(args) => manifest::run(&args),
            Self::Propose(args) => crate::source::block_on(propose::run(args)),
            Self::Pages(args) => crate::source::block_on(pages::run(args)),
            Self::Explain(args) => explain::run(&args),
        }
    }
}
