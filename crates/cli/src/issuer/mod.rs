//! The commands of whoever issues credentials: the organiser, and perhaps a second body.

mod changes;
mod credentials;
mod desk;
mod letters;
mod list;
mod map;
mod merge;
mod retire;
mod roll;

use std::process::ExitCode;

use crate::source::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issuer: make the roll, and the secrets that its credentials come from
    Roll(roll::Args),
    /// Issuer: write each member's link and code, as CSV for mail merge
    Credentials(credentials::Args),
    /// Issuer: turn that CSV file into letters with QR codes, ready to print
    Letters(letters::Args),
    /// Issuer: look up, reissue, revoke or add a member, or move one to paper, while the round runs
    #[command(subcommand)]
    Issuer(Later),
}

#[derive(clap::Subcommand)]
pub enum Later {
    /// Say whether members have voted
    LookUp(desk::Args),
    /// Replace the credentials of members who have not voted, as after a lost letter
    Reissue(changes::IssueArgs),
    /// Take away for good the vote of members who have not voted
    Revoke(desk::Args),
    /// Void the codes of members who have not voted, so that they can be handed a paper ballot
    Paper(desk::Args),
    /// Give a vote to members who were not on the roll
    Add(changes::AddArgs),
    /// After the result: destroy the map from people to voter numbers, and the files that repeat it
    Retire(retire::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Roll(args) => roll::run(&args),
            Self::Credentials(args) => credentials::run(&args),
            Self::Letters(args) => letters::run(&args),
            Self::Issuer(Later::LookUp(args)) => block_on(changes::look_up(&args)),
            Self::Issuer(Later::Reissue(args)) => block_on(changes::reissue(&args)),
            Self::Issuer(Later::Revoke(args)) => block_on(changes::revoke(&args)),
            Self::Issuer(Later::Paper(args)) => block_on(changes::paper(&args)),
            Self::Issuer(Later::Add(args)) => block_on(changes::add(&args)),
            Self::Issuer(Later::Retire(args)) => block_on(retire::run(&args)),
        }
    }
}
