//! A member's commands.

mod fate;
mod receipt;
mod submit;
mod waiting;

use std::process::ExitCode;

use crate::source::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Member: encrypt a ballot or a message, send it, and save the receipt
    Submit(submit::Args),
    /// Member: check a saved receipt, offline
    CheckReceipt(receipt::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Submit(args) => block_on(submit::run(args)),
            Self::CheckReceipt(args) => receipt::run(&args),
        }
    }
}
