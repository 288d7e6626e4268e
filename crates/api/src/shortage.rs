//! Telling "this machine has run out of something" from "the other end is down".
//!
//! Both look like a failed connection, but only the first is for this machine's operator to mend.

use std::{
    error::Error,
    fmt, io, iter,
    sync::Mutex,
    time::{Duration, Instant},
};

/// These two error numbers are the same on every Unix, and `io::ErrorKind` has no name for them.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;
const BETWEEN_WARNINGS: Duration = Duration::from_secs(5);

/// What this machine has run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// File descriptors, of which every connection takes one.
    Files,
    /// Local ports for outgoing connections.
    Ports,
}

impl Shortage {
    /// The shortage behind `error`, if there is one.
    pub fn behind(error: &(dyn Error + 'static)) -> Option<Self> {
        let causes = iter::successors(Some(error), |&cause| cause.source());
        for cause in causes.filter_map(|cause| cause.downcast_ref::<io::Error>()) {
            if cfg!(unix) && matches!(cause.raw_os_error(), Some(ENFILE | EMFILE)) {
                return Some(Self::Files);
            }
            if cause.kind() == io::ErrorKind::AddrNotAvailable {
                return Some(Self::Ports);
            }
        }
        None
    }

    /// Logs that the process cannot do `what`. A shortage hits every attempt, so most calls log nothing.
    pub fn warn(self, what: &str) {
        static WARNED: Mutex<Option<Instant>> = Mutex::new(None);
        let Ok(mut warned) = WARNED.lock() else { return };
        if warned.is_none_or(|at| at.elapsed() >= BETWEEN_WARNINGS) {
            *warned = Some(Instant::now());
            tracing::warn!("cannot {what}: {self}");
        }
    }
}

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Files => "this process is out of file descriptors; raise its limit (ulimit -n)",
            Self::Ports => {
                "this machine has no local port or address to connect from; see \
                 net.ipv4.ip_local_port_range"
            }
        })
    }
}

/// Logs why the process cannot do `what`, if `error` comes from a shortage.
pub fn warn_if_short(what: &str, error: &(dyn Error + 'static)) {
    if let Some(shortage) = Shortage::behind(error) {
        shortage.warn(what);
    }
}

#[test]
fn a_shortage_is_told_from_a_peer_that_is_down() {
    let behind = |error: io::Error| Shortage::behind(&error);
    assert_eq!(behind(io::Error::from_raw_os_error(EMFILE)), Some(Shortage::Files));
    assert_eq!(behind(io::ErrorKind::AddrNotAvailable.into()), Some(Shortage::Ports));
    assert_eq!(behind(io::ErrorKind::ConnectionRefused.into()), None);
}
