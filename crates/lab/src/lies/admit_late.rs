//! Tries to get in submissions that were first sent after the cutoff. It hides all words, to keep the board open.
//! It relays what late members send it, proposes that in blocks dated before the cutoff, and votes for its
//! accomplices' blocks.

use parmix_board::Proposal;
use parmix_core::gossip::Outgoing;
use parmix_protocol::chain::NodeId;

use super::{Liar, Lie};

const MOST_PROPOSED: usize = 100;

pub struct AdmitLate;

impl Lie for AdmitLate {
    fn stashes(&self) -> bool {
        true
    }

    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        if liar.past_cutoff_ms() < 0 {
            liar.stash.lock().unused.clear();
        }
        let late = Some(liar.take_unused()).filter(|late| !late.is_empty())?;
        liar.stash.lock().late.extend(late.clone());
        Some(Outgoing::of_submissions(None, &late))
    }

    fn hides_words(&self, _: NodeId) -> bool {
        true
    }

    fn proposes(&self, liar: &Liar, _: &Proposal) -> Option<Proposal> {
        if liar.past_cutoff_ms() < 0 || liar.progress().closed() {
            return None;
        }
        let latest = liar.stash.lock().late.iter().rev().take(MOST_PROPOSED).cloned().collect();
        let entries = liar.still_valid(latest).iter().map(|it| it.bytes().clone()).collect();
        Some(Proposal { time_ms: liar.progress().cutoff_ms() - 1, entries })
    }

    fn votes_for_anything(&self) -> bool {
        true
    }
}
