//! What follows when a server says that it is *starved* of an offer: it asks for the blobs, and gets nothing.
//!
//! A timeout must allow for a whole transfer and a check, which on a thin link is most of a minute. The server
//! that waits knows within seconds. A checker that reports a stalled download is replaced. The author is demoted only
//! after T+1 such reports.

use parmix_crypto::ServerId;
use parmix_protocol::{Mix, OfferId, Offered, Task};

use super::{Duty, Scheduler};

impl Scheduler {
    /// Doubts each checker that is starved of its offer, and each share that its combiner is starved of.
    pub(super) fn note_starved(&mut self, mix: &Mix) {
        let is_starved = |server: ServerId, offered: &Offered| {
            let mut blobs = offered.offer().blobs.iter();
            blobs.any(|&blob| self.contact.starved.contains(&(server.into(), blob)))
        };
        let mut withheld: Vec<(OfferId, ServerId)> = Vec::new();
        let has_reports = !self.contact.starved.is_empty();
        for (&duty, calls) in self.duties.iter_mut().take_while(|_| has_reports) {
            for (&server, call) in calls.iter_mut().filter(|(_, call)| call.is_pending()) {
                let needed: Vec<_> = match duty {
                    Duty::Check(id) => mix.offer(id).into_iter().collect(),
                    Duty::Do(Task::Output { batch }) => {
                        mix.offers_for(Task::Share { batch }).collect()
                    }
                    Duty::Do(_) => continue,
                };
                for offered in needed.into_iter().filter(|offered| is_starved(server, offered)) {
                    withheld.push((offered.id(), server));
                    // The time until the report counts as delay, or a liar could report just before each timeout.
                    if matches!(duty, Duty::Check(_)) && !call.is_late {
                        self.demotions.add_delay(mix, duty, server, call);
                        (call.is_late, call.is_starved) = (true, true);
                    }
                }
            }
        }
        for (OfferId { task, author }, server) in withheld {
            self.demotions.starved_by.entry(author).or_default().insert(server);
            // Nobody vouches for a share, so its combiner's report is all the evidence that there can be.
            if matches!(task, Task::Share { .. })
                && let Some(calls) = self.duties.get_mut(&Duty::Do(task))
                && let Some(call) = calls.get_mut(&author)
            {
                call.is_late = true;
            }
        }
        // A server that is down is not withholding, and is wanted again when it comes back.
        self.demotions.starved_by.retain(|author, _| self.contact.present.contains(author));
    }
}
