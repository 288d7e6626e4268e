//! The commands of whoever issues credentials: the organiser, and perhaps a second body.

mod address;
mod changes;
pub mod credentials;
mod desk;
pub mod earlier;
pub mod forget;
pub mod history;
pub mod ids;
pub mod letters;
mod list;
pub mod map;
mod merge;
mod notebook;
pub mod old_boards;
mod out;
pub mod restore;
pub mod roll;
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
    Reissue(changes::IssueArgs),
    /// Take away for good the vote of members who have not voted
    Revoke(changes::RevokeArgs),
    /// Void the codes of members who have not voted, so that they can be handed a paper ballot
    Paper(desk::Args),
    /// Give a vote to members who were not on the roll
    Add(changes::AddArgs),
    /// After a correction: give up members' changes from the replaced round, in place of making them again
    Drop(desk::Args),
    /// As the second issuer: check the first's members against your own list, and make the roll
    Second(roll::SecondArgs),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Issuer(Later::LookUp(args)) => block_on(changes::look_up(&args)),
            Self::Issuer(Later::Reissue(args)) => block_on(changes::reissue(&args)),
            Self::Issuer(Later::Revoke(args)) => block_on(changes::revoke(&args)),
            Self::Issuer(Later::Paper(args)) => block_on(changes::paper(&args)),
            Self::Issuer(Later::Add(args)) => block_on(changes::add(&args)),
            Self::Issuer(Later::Drop(args)) => block_on(async { changes::drop_earlier(&args) }),
            Self::Issuer(Later::Second(args)) => roll::make_as_second(&args),
        }
    }
}
