//! A client's timing and limits.

use std::time::{Duration, SystemTime};

/// How long a client waits, and for what.
#[derive(Clone, Debug)]
pub struct Options {
    /// With no answer from the first server after this long, T more are asked. A client waits
    /// longer while most of its receipts are slow.
    pub hedge: Duration,
    /// After that, one more server is asked each time this passes with no answer. It is also the
    /// longest pause before a server is asked again.
    pub retry: Duration,
    /// From this long before the cutoff, T+1 servers are asked at once. It leaves room for a clock
    /// that is slow, and shrinks to a third once the dates of receipts have confirmed the clock.
    pub closing: Duration,
    // With it `parmix submit` lost none of 12 ballots in a blackout of 200 ms, against 4. Turn it on
    // for a lone ballot. See journal/bug-27-overload-at-the-cutoff.md.
    /// From then on, a server that has not been asked yet is asked each time this passes with no
    /// answer, and a request whose first packet seems lost is repeated once, on another connection.
    /// It gets a ballot past a lost first packet, which TCP sends again only after a second.
    /// Leave it off for many submissions, whose requests it would multiply in an overload.
    pub closing_retry: Option<Duration>,
    /// The time of day, which matters only for `closing`.
    pub clock: fn() -> SystemTime,
    /// After this long, a submission's outcome is unknown.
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
    /// A root certificate, as PEM, to trust in place of the system's.
    pub authority: Option<String>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            hedge: Duration::from_millis(300),
            retry: Duration::from_secs(2),
            closing: Duration::from_secs(2),
            closing_retry: None,
            clock: SystemTime::now,
            patience: Duration::from_secs(60),
            timeout: Duration::from_secs(15),
            connections: 1024,
            submissions: 1 << 15,
            answers_only: false,
            authority: None,
        }
    }
}
