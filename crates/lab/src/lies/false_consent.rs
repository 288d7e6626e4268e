//! Consents to the next rungs and to the top with no cause, and hides all words, so that honest servers may join in.

use parmix_core::{
    closing::Ladder,
    gossip::{Gossip, Outgoing},
};
use parmix_protocol::{Consent, chain::NodeId};

use super::{Liar, Lie};

/// With the top, these are as many as a node keeps of one server's consents.
const RUNGS: usize = 7;

pub struct FalseConsent;

impl Lie for FalseConsent {
    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        if !liar.is_time_to_repeat(|stash| &mut stash.consented_ms) {
            return None;
        }
        let (ladder, cutoff_ms) = (Ladder::of(&liar.progress()), liar.ledger.cutoff_ms());
        let rungs = ladder.rungs().filter(|&ms| ms > cutoff_ms).take(RUNGS);
        let mut consents = Vec::new();
        for cutoff_ms in rungs.chain([ladder.top_ms()]) {
            let consent = Consent { cutoff_ms };
            if consent.check(liar.round()).is_ok() {
                consents.push(liar.sign(consent));
            }
        }
        Some(vec![Outgoing::to_all(Gossip::Consents(consents))])
    }

    fn hides_words(&self, _: NodeId) -> bool {
        true
    }
}
