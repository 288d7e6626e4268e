//! `parmix check-receipt`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::Result;
use parmix_client::printable;
use parmix_crypto::RoundId;
use parmix_protocol::{Receipt, Round, Submission};
use serde_json::json;

use crate::{
    exit::Exit,
    files,
    output::{Output, utc},
    source,
    terms::Terms,
};

#[derive(clap::Args)]
pub struct Args {
    /// The receipt
    receipt: PathBuf,
    /// The round's manifest
    #[arg(long, value_name = "FILE", default_value = files::MANIFEST)]
    manifest: PathBuf,
    /// The round's id, to check the manifest against
    #[arg(long, value_name = "ID")]
    round: Option<RoundId>,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let round = files::read_round(&args.manifest)?;
    source::expect(&round, args.round)?;
    let checked = Receipt::from_bytes(&files::read(&args.receipt)?)
        .and_then(|receipt| Ok((receipt.submission(&round)?, receipt)));
    match checked {
        Ok((submission, receipt)) => {
            show(args.output, &round, &args.receipt, &receipt, &submission, false)
        }
        Err(why) => {
            let json = json!({"outcome": "invalid", "error": why.to_string()});
            args.output.print(json, format!("This receipt proves nothing: {why}."))?;
            Ok(Exit::Wrong.into())
        }
    }
}

/// `is_earlier` says that the command was given answers, and has not cast them.
pub fn show(
    output: Output,
    round: &Round,
    path: &Path,
    receipt: &Receipt,
    submission: &Submission,
    is_earlier: bool,
) -> Result<ExitCode> {
    let (header, member) = (receipt.inclusion.header, submission.member());
    let json = json!({
        "outcome": "receipt", "earlier": is_earlier, "round": round.id(), "member": member, "receipt": path,
        "submission": submission.digest(), "height": header.height, "time_ms": header.time_ms,
    });
    let Terms { ballot, cast, number, .. } = Terms::of(round.manifest());
    let words = format!(
        "The {ballot} of {number} {member} is {cast} in \"{}\".\n\
         {} nodes certified it in block {}, of {}.\n\
         Round:      {}\n\
         Submission: {}\n\
         Keep the receipt, {}: with the record, it shows that this {ballot} was mixed.",
        printable(&round.manifest().title),
        receipt.inclusion.finality.certificate.votes.len(),
        header.height,
        utc(header.time_ms),
        round.id(),
        submission.digest(),
        path.display(),
    );
    output.done(json, words)
}
