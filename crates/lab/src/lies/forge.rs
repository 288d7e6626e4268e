//! Proposes blocks that seal early, that are dated before the cutoff when it has passed, or that hold a
//! request to abort in an honest server's name. It votes for its accomplices' too.

use parmix_board::Proposal;
use parmix_protocol::{Signed, Statement};

use super::{Liar, Lie};

pub struct Forge;

impl Lie for Forge {
    fn proposes(&self, liar: &Liar, honest: &Proposal) -> Option<Proposal> {
        let (round, progress) = (liar.round(), liar.progress());
        let cutoff_ms = progress.cutoff_ms();
        if progress.ending().is_some() {
            None
        } else if !progress.closed() && honest.time_ms >= cutoff_ms {
            liar.core.propose(&[], cutoff_ms - 1).save(liar.disk.as_ref()).ok()
        } else if !progress.closed() && honest.time_ms.is_multiple_of(2) {
            Some(Proposal { time_ms: cutoff_ms, entries: Vec::new() })
        } else {
            let abort = Statement::Abort("forged".to_owned());
            let forged = Signed::new(round.id(), liar.victims().next()?, &liar.key, abort);
            Some(Proposal { entries: vec![forged.to_entry()], ..*honest })
        }
    }

    fn votes_for_anything(&self) -> bool {
        true
    }
}
