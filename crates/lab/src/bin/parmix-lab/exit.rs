//! What the exit code tells a script. The codes mean what those of `parmix` mean.

use std::process::ExitCode;

use parmix_lab::summary::Summary;

pub const HELP: &str = "\
Exit codes:
  0  done
  1  something failed here; the message says what
  2  the command line is wrong
  3  a promise was broken
  4  clients got no answer from the nodes, and no fault explains it
  5  the run is void: this host could not play its clients";

const BROKEN: u8 = 3;
const UNANSWERED: u8 = 4;
const VOID: u8 = 5;

/// The exit code for a rehearsal whose rounds ran to their end.
pub fn code<'a>(mut rounds: impl Iterator<Item = &'a Summary> + Clone) -> ExitCode {
    if rounds.clone().any(|summary| !summary.broken.is_empty()) {
        BROKEN.into()
    } else if rounds.clone().any(|summary| summary.void().is_some()) {
        VOID.into()
    } else if rounds.any(|summary| summary.requests.went_unanswered()) {
        UNANSWERED.into()
    } else {
        ExitCode::SUCCESS
    }
}

/// Prints `error`, and returns its exit code.
pub fn report(error: &anyhow::Error) -> ExitCode {
    eprintln!("error: {error:#}");
    match error.downcast_ref() {
        Some(parmix_client::Error::Unavailable { .. }) => UNANSWERED.into(),
        _ => ExitCode::FAILURE,
    }
}
