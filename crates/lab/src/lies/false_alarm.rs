//! Feigns an outage. It says that every member is missing, and shortly before the close it stops relaying presence, so
//! that the members who have chosen it seem to fall silent together.

use parmix_core::gossip::{Gossip, Outgoing};

use super::{Liar, Lie};

/// How long before the cutoff it stops.
const QUIET_MS: i64 = 12_000;

pub struct FalseAlarm;

impl Lie for FalseAlarm {
    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        let is_due = liar.is_time_to_repeat(|stash| &mut stash.alarmed_ms);
        is_due.then(|| vec![Outgoing::to_all(Gossip::Missing(u32::MAX))])
    }

    fn hides_presence(&self, liar: &Liar) -> bool {
        liar.past_cutoff_ms() >= -QUIET_MS
    }
}
