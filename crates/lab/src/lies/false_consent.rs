//! Consents to the next steps of waiting and to the last moment with no cause, and hides all words, so that honest
//! servers may join in.

use parmix_core::{
    closing::{steps_from, timers::MAX_STEPS},
    gossip::{Gossip, Outgoing},
};
use parmix_protocol::{Consent, chain::NodeId};

use super::{Liar, Lie};

pub struct FalseConsent;

impl Lie for FalseConsent {
    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        if !liar.is_time_to_repeat(|stash| &mut stash.consented_ms) {
            return None;
        }
        let times = liar.round().manifest().times;
        let steps = steps_from(times, liar.ledger.cutoff_ms() + 1).take(2 * MAX_STEPS);
        let mut consents = Vec::new();
        for cutoff_ms in steps.chain([liar.progress().last_moment_ms()]) {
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
