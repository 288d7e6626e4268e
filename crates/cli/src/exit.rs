//! What the exit code tells a script.

use std::{fmt, io, mem, process::ExitCode};

use parmix_client::printable;

pub const HELP: &str = "\
Exit codes:
  0  done
  1  something failed here; the message says what
  2  the command line is wrong
  3  checked and found wrong: a refused submission, a false receipt or record, a forked board, a failed preflight
  4  no certain answer from the nodes, or they have given the round up; try again later
  5  the round was aborted";

/// The outcomes other than success, failure and a wrong command line.
#[derive(Clone, Copy, Debug)]
pub enum Exit {
    Wrong = 3,
    Unavailable = 4,
    Aborted = 5,
    /// `parmix verify --share` found no flaw, which a script must not take for a verdict.
    OnlyAShare = 6,
}

/// A round or a register, in one line, whose files the operator's node has yet to get.
#[derive(Debug)]
pub struct NotFetched(pub String);

impl fmt::Display for NotFetched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "nothing was done, since the node has yet to fetch this from its peers. Let it run, and try again:\n  {}",
            self.0
        )
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Says so if the nodes gave no answer, and the environment names a web proxy, which no command uses.
pub fn mention_web_proxy(code: ExitCode) {
    let is_set = |name: &&str| std::env::var_os(name).is_some_and(|value| !value.is_empty());
    let names =
        ["https_proxy", "HTTPS_PROXY", "http_proxy", "HTTP_PROXY", "all_proxy", "ALL_PROXY"];
    if let Some(name) = names.into_iter().find(is_set).filter(|_| code == Exit::Unavailable.into())
    {
        eprintln!(
            "parmix does not use the web proxy in {name}. If this machine needs that to reach the nodes, run it on one \
             that does not."
        );
    }
}

/// Says what went wrong, as the last line of the process.
pub fn report(error: &anyhow::Error) -> ExitCode {
    // The lock on standard error is never released, so that threads that are still stopping cannot log
    // after this message.
    mem::forget(io::stderr().lock());
    let reader_left = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    if !error.downcast_ref().is_some_and(reader_left) {
        // An error may quote a file that someone else wrote.
        let lines = Vec::from_iter(crate::advice::in_full(error).lines().map(printable));
        eprintln!("error: {}", lines.join("\n"));
    }
    match error.downcast_ref() {
        Some(parmix_client::Error::Unavailable { .. }) => Exit::Unavailable.into(),
        _ if error.is::<NotFetched>() => Exit::Unavailable.into(),
        _ => ExitCode::FAILURE,
    }
}
