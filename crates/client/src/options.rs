//! A client's timing and limits.

use std::time::{Duration, SystemTime};

use crate::schedule::BALLOT_HEDGE_MS;

/// How long a client waits, and for what.
#[derive(Clone, Debug)]
pub struct Options {
    /// If a submission's first server is silent for this long, T more are asked; sooner, if it is usually quick.
    /// One that says that it holds the submission gets this long again.
    pub hedge: Duration,
    /// The longest pause before a node is asked again, for all but a submission and the opening.
    pub retry: Duration,
    /// The time of day. From the close on, a submission goes round the servers faster.
    pub clock: fn() -> SystemTime,
    /// How long a question is asked, and how long [`Client::submit`](crate::Client::submit) tries.
    pub patience: Duration,
    /// One request is dropped when its node has been silent for this long.
    pub timeout: Duration,
    /// The most requests at a time to one node.
    pub connections: usize,
    /// The most submissions under way at a time. Others queue, within their patience, so that the
    /// timers of a long backlog do not use up the processor.
    pub submissions: usize,
    // The answers of 2.4 million ballots take 2.3 GB, where the whole record takes 6.7, and are
    // ready first. Off, since the comments then go unchecked. Use it when only the outcome matters.
    // See journal/a-smaller-record.md.
    /// With comments apart, get the result and the record of the answers alone, and no comment.
    pub answers_only: bool,
    // Spares the nodes' links, and works once they are gone. Empty, since only you know of a mirror. Name one for a
    // large or an old record. See journal/a-folder-is-a-mirror.md.
    /// Addresses of copies of the record's folder, to ask for it before the nodes. They need not be trusted.
    pub mirrors: Vec<String>,
    /// A root certificate, as PEM, to trust in place of the system's.
    pub authority: Option<String>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            hedge: Duration::from_millis(BALLOT_HEDGE_MS.unsigned_abs()),
            retry: Duration::from_secs(2),
            clock: SystemTime::now,
            patience: Duration::from_secs(60),
            timeout: Duration::from_secs(15),
            connections: 1024,
            submissions: 1 << 15,
            answers_only: false,
            mirrors: Vec::new(),
            authority: None,
        }
    }
}
