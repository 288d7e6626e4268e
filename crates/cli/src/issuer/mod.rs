//! The commands of whoever issues credentials: the organiser, and perhaps a second body.

mod args;
mod change;
mod hand_over;
mod report;
mod rows;
mod second;

use std::process::ExitCode;

use anyhow::Result;
use parmix_office::issuer::{
    change::Change,
    desk::Effect,
    look_up::{self, LookedUp},
};

use self::report::Reporter;
use crate::{output::Output, source::block_on, terminal::here};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Issuer: look up, reissue, revoke, add or move a member, or mark one for paper; or be the second issuer
    #[command(subcommand)]
    Issuer(Later),
}

#[derive(clap::Subcommand)]
pub enum Later {
    /// Say whether members have voted
    LookUp(args::Args),
    /// Replace the credentials of members who have not voted, as after a lost letter
    Reissue(change::IssueArgs),
    /// Take away the vote of members who have not voted, unless they are added again
    Revoke(change::RevokeArgs),
    /// Void the codes of members who have not voted, so that they can be handed a paper ballot
    Paper(change::PaperArgs),
    /// Give a vote to members who were not on the roll
    Add(change::AddArgs),
    /// Move members who have not voted to another constituency, with a new credential
    Move(change::AddArgs),
    /// Finish the changes that were cut short or had no certain answer, and give their codes
    Resume(change::ResumeArgs),
    /// Show how a later export of the members differs from the rows on file, and file it
    Import(rows::ImportArgs),
    /// Change a member's name or address. Their code stays valid
    Amend(rows::AmendArgs),
    /// Take the late members and changed rows of another copy of this folder, and list any conflicts
    Merge(rows::MergeArgs),
    /// Put this copy of the folder in charge, after the one with later changes is lost
    TakeOver(rows::StoreArgs),
    /// As the second issuer: check the first's members against your own list, and make the roll
    Second(Output),
    /// As the second issuer: sign that the register in successor.json has every change to the roll
    HandOver(Output),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Issuer(Later::LookUp(args)) => block_on(look_up(&args)),
            Self::Issuer(Later::Reissue(args)) => block_on(change::reissue(args)),
            Self::Issuer(Later::Revoke(args)) => block_on(change::revoke(args)),
            Self::Issuer(Later::Paper(args)) => block_on(change::paper(args)),
            Self::Issuer(Later::Add(args)) => block_on(change::place(args, Change::Add)),
            Self::Issuer(Later::Move(args)) => block_on(change::place(args, Change::Move)),
            Self::Issuer(Later::Resume(args)) => block_on(change::resume(args)),
            Self::Issuer(Later::Import(args)) => block_on(rows::import(args)),
            Self::Issuer(Later::Amend(args)) => block_on(rows::amend(args)),
            Self::Issuer(Later::Merge(args)) => block_on(rows::merge(args)),
            Self::Issuer(Later::TakeOver(args)) => block_on(rows::take_over(args)),
            Self::Issuer(Later::Second(output)) => second::run(output),
            Self::Issuer(Later::HandOver(output)) => hand_over::run(output),
        }
    }
}

async fn look_up(args: &args::Args) -> Result<ExitCode> {
    let LookedUp { map, list, terms, round, outcomes, is_aborted } =
        look_up::look_up(&here(), &args.visit(Effect::Nothing)).await?;
    let round = round.as_deref();
    Reporter {
        desk: &map.0,
        list: &list,
        terms,
        round,
        is_aborted,
        can_add: false,
        news: "",
        hosts: None,
    }
    .show(args.output, outcomes)
}
