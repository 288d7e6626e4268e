//! Gives its word that it was well before the closing period has even begun to show that, proposes the seal as soon as
//! the cutoff has passed, and votes for its accomplices' seals.

use parmix_board::Proposal;
use parmix_core::{
    closing::Word,
    gossip::{Gossip, Outgoing},
};

use super::{Liar, Lie};

pub struct FalseWord;

impl Lie for FalseWord {
    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        if !liar.is_time_to_repeat(|stash| &mut stash.worded_ms) {
            return None;
        }
        let word = liar.sign(Word { cutoff_ms: liar.ledger.base_cutoff_ms() });
        Some(vec![Outgoing::to_all(Gossip::Words(vec![word]))])
    }

    fn proposes(&self, liar: &Liar, _: &Proposal) -> Option<Proposal> {
        let (board, now_ms) = (liar.progress(), liar.stash.lock().now_ms);
        let is_due = !board.closed() && now_ms >= board.cutoff_ms();
        is_due.then(|| Proposal { time_ms: now_ms, entries: Vec::new() })
    }

    fn votes_for_anything(&self) -> bool {
        true
    }
}
