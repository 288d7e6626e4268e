//! The commands of whoever issues credentials: the organiser, and perhaps a second body.
//!
//! Each command that changes the roll takes the lock, asks the board, notes on the disk what it is about to do, and
//! only then does it. A credential is shown only once its change is on the board, and is noted as delivered only
//! once it has been shown or its letter is on the disk. So each command can be run again after a crash.

mod add;
mod address;
pub mod credentials;
mod deliver;
mod desk;
mod export;
pub mod forget;
pub mod ids;
pub mod letters;
pub mod list;
mod look_up;
pub mod map;
mod merge;
mod notebook;
mod old_notes;
mod out;
mod paper;
mod reissue;
mod report;
mod revoke;
pub mod roll;
mod setback;
mod strays;

use std::process::ExitCode;

use crate::source::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issuer: look up, reissue, revoke or add a member, or move one to paper; or be the second issuer
    #[command(subcommand)]
    Issuer(Later),
}

#[derive(clap::Subcommand)]
pub enum Later {
    /// Say whether members have voted
    LookUp(desk::Args),
    /// Replace the credentials of members who have not voted, as after a lost letter
    Reissue(reissue::Args),
    /// Take away for good the vote of members who have not voted
    Revoke(revoke::Args),
    /// Void the codes of members who have not voted, so that they can be handed a paper ballot
    Paper(paper::Args),
    /// Give a vote to members who were not on the roll
    Add(add::Args),
    /// Write the list of members as it stands on the board, to hold the vote again
    Export(export::Args),
    /// As the second issuer: check the first's members against your own list, and make the roll
    Second(roll::SecondArgs),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Issuer(Later::LookUp(args)) => block_on(look_up::run(&args)),
            Self::Issuer(Later::Reissue(args)) => block_on(reissue::run(&args)),
            Self::Issuer(Later::Revoke(args)) => block_on(revoke::run(&args)),
            Self::Issuer(Later::Paper(args)) => block_on(paper::run(&args)),
            Self::Issuer(Later::Add(args)) => block_on(add::run(&args)),
            Self::Issuer(Later::Export(args)) => export::run(&args),
            Self::Issuer(Later::Second(args)) => roll::make_as_second(&args),
        }
    }
}
