//! Looking up the host names of peers.
//!
//! A look-up holds a thread and cannot be cancelled, and a peer decides how long its own name takes. So each name
//! has at most one look-up at a time in the whole process, on a thread that nothing else needs. Its answer is kept,
//! even if it comes after the caller has given up.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::watch;

/// The least time between the end of one look-up and the next of the same name.
const PAUSE: Duration = Duration::from_secs(1);

type LookUp = fn(&str) -> io::Result<Vec<IpAddr>>;

static NAMES: LazyLock<Names> = LazyLock::new(|| {
    Names::new(|host| Ok((host, 0).to_socket_addrs()?.map(|address| address.ip()).collect()))
});

/// The addresses that `host` had when it was last found. Only a name that has never been found waits for an answer.
///
/// Each call also has the name looked up again, so a caller that fails at an old address soon gets the new one.
pub async fn resolve(host: &str) -> io::Result<Vec<IpAddr>> {
    NAMES.resolve(host).await
}

struct Names {
    look_up: LookUp,
    known: Mutex<HashMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    addresses: Vec<IpAddr>,
    /// Why the last look-up failed, if it did.
    failure: Option<String>,
    is_being_looked_up: bool,
    last_ended: Option<Instant>,
}

impl Names {
    fn new(look_up: LookUp) -> Self {
        Self { look_up, known: Mutex::default() }
    }

    async fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let name = self.known.lock().entry(host.to_owned()).or_default().clone();
        if name.send_if_modified(Name::begin_if_due) {
            let (look_up, own_host, own_name) = (self.look_up, host.to_owned(), name.clone());
            let run = move || note(&own_host, &own_name, look_up(&own_host));
            if let Err(error) = parmix_system::spawn_thread("look-up", run) {
                note(host, &name, Err(error.into()));
            }
        }
        let mut news = name.subscribe();
        let has_answer = |name: &Name| !name.addresses.is_empty() || !name.is_being_looked_up;
        let name = news.wait_for(has_answer).await.map_err(io::Error::other)?;
        if name.addresses.is_empty() {
            return Err(io::Error::other(name.failure.clone().unwrap_or_default()));
        }
        Ok(name.addresses.clone())
    }
}

impl Name {
    /// Returns whether the caller is to start a look-up.
    fn begin_if_due(&mut self) -> bool {
        let has_paused = self.last_ended.is_none_or(|ended| ended.elapsed() >= PAUSE);
        let is_due = has_paused && !self.is_being_looked_up;
        self.is_being_looked_up |= is_due;
        is_due
    }
}

/// Ends a look-up. After a failure the old addresses stay, since a machine may outlive its name server.
fn note(host: &str, name: &watch::Sender<Name>, outcome: io::Result<Vec<IpAddr>>) {
    let mut had_failed = false;
    name.send_modify(|name| {
        had_failed = name.failure.take().is_some();
        (name.is_being_looked_up, name.last_ended) = (false, Some(Instant::now()));
        match &outcome {
            Ok(addresses) => name.addresses.clone_from(addresses),
            Err(error) => name.failure = Some(error.to_string()),
        }
    });
    if let Err(error) = outcome
        && !had_failed
    {
        tracing::warn!(host, %error, "cannot look up a peer's name; trying again");
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

    use futures::{FutureExt, executor::block_on};

    use super::*;

    fn address(last: u8) -> Vec<IpAddr> {
        vec![IpAddr::from([192, 0, 2, last])]
    }

    #[test]
    fn names_that_never_resolve_hold_one_thread_each_and_hold_up_no_other() {
        static STUCK: AtomicU8 = AtomicU8::new(0);
        let names = Names::new(|host| {
            if host != "honest.test" {
                STUCK.fetch_add(1, SeqCst);
                loop {
                    std::thread::park();
                }
            }
            Ok(address(1))
        });
        for liar in (0..40).cycle().take(200) {
            assert!(names.resolve(&format!("{liar}.test")).now_or_never().is_none());
        }
        assert_eq!(block_on(names.resolve("honest.test")).unwrap(), address(1));
        assert!(STUCK.load(SeqCst) <= 40);
    }

    #[test]
    fn a_name_keeps_its_address_through_a_failed_look_up_and_follows_a_move() {
        static CALLS: AtomicU8 = AtomicU8::new(0);
        let names = Names::new(|_| match CALLS.fetch_add(1, SeqCst) {
            0 => Ok(address(1)),
            1 => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(address(2)),
        });
        let deadline = Instant::now() + Duration::from_secs(120);
        while block_on(names.resolve("moving.test")).unwrap() != address(2) {
            assert!(Instant::now() < deadline, "the new address never came");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
