//! The commands of whoever issues credentials: the organiser, and perhaps a second body.
//!
//! [`parmix_desk`] decides what to do for each member. These modules read the arguments and the folder, talk to the
//! servers, and show the outcome. They write nothing but letters, so any command can be run again, in any copy.

mod add;
mod address;
pub mod credentials;
mod deliver;
mod desk;
pub mod forget;
pub mod letters;
pub mod list;
mod look_up;
pub mod map;
mod merge;
pub mod old_secret;
mod out;
mod paper;
mod report;
mod revoke;
pub mod roll;
mod strays;

use std::process::ExitCode;

use crate::source::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issuer: look up, reissue, revoke, add or move a member, or mark one for paper; or be the second issuer
    #[command(subcommand)]
    Issuer(Later),
}

#[derive(clap::Subcommand)]
pub enum Later {
    /// Say whether members have voted
    LookUp(desk::Args),
    /// Replace the credentials of members who have not voted, as after a lost letter
    Reissue(deliver::IssueArgs),
    /// Take away for good the vote of members who have not voted
    Revoke(revoke::Args),
    /// Void the codes of members who have not voted, so that they can be handed a paper ballot
    Paper(paper::Args),
    /// Give a vote to members who were not on the roll
    Add(add::Args),
    /// Move members who have not voted to another constituency, with a new credential
    Move(add::Args),
    /// As the second issuer: check the first's members against your own list, and make the roll
    Second(roll::SecondArgs),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Issuer(Later::LookUp(args)) => block_on(look_up::run(&args)),
            Self::Issuer(Later::Reissue(args)) => block_on(deliver::reissue(&args)),
            Self::Issuer(Later::Revoke(args)) => block_on(revoke::run(&args)),
            Self::Issuer(Later::Paper(args)) => block_on(paper::run(&args)),
            Self::Issuer(Later::Add(args)) => block_on(add::add(&args)),
            Self::Issuer(Later::Move(args)) => block_on(add::move_members(&args)),
            Self::Issuer(Later::Second(args)) => roll::make_as_second(&args),
        }
    }
}
