//! Remembering an outage between members and this server, once the connections that showed it are gone.
//!
//! Neither time nor a restart shows that it is over. Only members who get through do.

use std::{
    collections::HashSet,
    fs, io,
    path::PathBuf,
    time::{Duration, Instant},
};

use super::accounts::Origin;
use crate::durable::{remove_durably, write_durably};

/// The most that pages need to find the server after an outage.
pub(super) const LONGEST_RETURN: Duration = Duration::from_secs(16);

/// Members who fell silent together, and are no longer probed.
pub(super) struct Missed {
    pub(super) since: Instant,
    /// One for each connection. A restart forgets them, since no address is ever stored.
    origins: Vec<Origin>,
    others_heard: HashSet<Origin>,
    back_at: Option<Instant>,
}

impl Missed {
    pub(super) fn new(since: Instant, origins: Vec<Origin>) -> Self {
        Self { since, origins, others_heard: HashSet::new(), back_at: None }
    }

    /// The outage is over once one of their addresses is heard. It is also given up once as many others have been.
    pub(super) fn hear(&mut self, origin: Origin, now: Instant) {
        if self.back_at.is_none() {
            self.others_heard.insert(origin);
            let are_few = self.others_heard.len() >= self.origins.len();
            self.back_at = (are_few || self.origins.contains(&origin)).then_some(now);
        }
    }

    pub(super) fn are_back(&self, now: Instant) -> bool {
        self.back_at.is_some_and(|back_at| now > back_at + LONGEST_RETURN)
    }
}

/// An empty file that exists during an outage. Its date is when the latest was noticed.
#[derive(Clone)]
pub(super) struct Mark(pub(super) PathBuf);

impl Mark {
    /// The members who were missed when the server last stopped.
    pub(super) fn read(&self) -> Option<Missed> {
        let age = fs::metadata(&self.0).ok()?.modified().ok()?.elapsed().unwrap_or_default();
        let now = Instant::now();
        Some(Missed::new(now.checked_sub(age).unwrap_or(now), Vec::new()))
    }

    pub(super) fn write(&self, is_outage: bool) -> io::Result<()> {
        if is_outage { write_durably(&self.0, b"") } else { remove_durably(&self.0) }
    }
}

#[test]
fn members_are_missed_until_one_of_them_or_as_many_others_are_heard() {
    let (start, origin) = (Instant::now(), |last| Origin::of([10, 0, 0, last].into()));
    let later = start + Duration::from_secs(3600);
    let cases: [(&[u8], bool); 4] =
        [(&[], false), (&[7, 8, 8, 7], false), (&[7, 8, 9], true), (&[2], true)];
    for (heard, are_back) in cases {
        let mut missed = Missed::new(start, [1, 1, 2].map(origin).into());
        heard.iter().for_each(|&last| missed.hear(origin(last), later));
        assert!(!missed.are_back(later + LONGEST_RETURN));
        assert_eq!(missed.are_back(later + 2 * LONGEST_RETURN), are_back, "{heard:?}");
    }
}
