//! The commands of whoever runs a node.

mod approve;
mod backup;
mod clock;
mod comments;
mod extend;
mod hand_over;
mod keys;
mod place;
mod preflight;
mod replaced;
mod rounds;
mod serve;
mod statements;
mod tls;

use std::process::ExitCode;

use crate::source::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Operator: make a node's identity, once
    Init(keys::Init),
    /// Operator: check the federation's file, and take proposals from its organiser
    Join(keys::Join),
    /// Operator: read a proposed round or series in words, and have the node take part
    Approve(approve::Args),
    /// Operator: list the node's rounds
    Rounds(rounds::List),
    /// Operator: test a backup and its key, or make them again
    Backup(backup::Args),
    /// Operator: put a backup into a new folder
    Restore(backup::Restore),
    /// Operator: check this machine's clock, disk, ports, peers and speed
    Preflight(preflight::Args),
    /// Operator: run the node
    Serve(serve::Args),
    /// Operator: agree to a later cutoff; a majority of the servers decides
    Extend(extend::Args),
    /// Operator: ask to end the round undecrypted; a majority of the servers decides
    Abort(statements::Args),
    /// Operator: ask that a chair may call no more votes; a majority of the servers decides
    EndSeries(statements::EndSeries),
    /// Operator: as a body that leaves the federation, agree that its roll passes to a new register
    HandOver(hand_over::Args),
    /// Operator: tell the public that this server expects no result
    GiveUp(statements::Args),
    /// Operator: choose which comments this node's page and search show
    Comments(comments::Args),
    /// Operator: destroy the round secret, once the round has ended
    Retire(rounds::Retire),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(args) => keys::init(args),
            Self::Join(args) => keys::join(&args),
            Self::Approve(args) => approve::run(&args),
            Self::Rounds(args) => block_on(rounds::list(&args)),
            Self::Backup(args) => backup::backup(&args),
            Self::Restore(args) => backup::restore(&args),
            Self::Preflight(args) => block_on(preflight::run(args)),
            Self::Serve(args) => serve::run(args),
            Self::Extend(args) => block_on(extend::run(args)),
            Self::Abort(args) => block_on(statements::abort(args)),
            Self::EndSeries(args) => block_on(statements::end_series(args)),
            Self::HandOver(args) => hand_over::run(&args),
            Self::GiveUp(args) => block_on(statements::give_up(args)),
            Self::Comments(args) => comments::run(&args),
            Self::Retire(args) => rounds::retire(&args),
        }
    }
}
