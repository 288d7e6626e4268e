//! Hoards every submission that it is sent, and hands each to one honest node only: just before the first
//! half of the closing period ends, just before the cutoff, and just before the tolerance ends. It hides all words from
//! half the nodes, and votes for no block from the close to the seal. So an honest leader's block needs the vote of
//! every honest node.

use parmix_core::gossip::Outgoing;
use parmix_protocol::{Submission, chain::NodeId};

use super::{Answer, Liar, Lie};

/// How long before each of those moments it acts. It is asked at least this often.
const JUST_BEFORE_MS: i64 = 100;

pub struct LastMoment;

impl Lie for LastMoment {
    fn stashes(&self) -> bool {
        true
    }

    fn answers(&self, _: &Submission) -> Option<Answer> {
        Some(Answer::Never)
    }

    fn gossips(&self, liar: &Liar) -> Option<Vec<Outgoing>> {
        let times = liar.round().manifest().times;
        let moments_ms = [-(times.closing_ms() as i64) / 2, 0, times.tolerance_ms as i64];
        let is_next = |&ms: &i64| (ms - JUST_BEFORE_MS..ms).contains(&liar.past_cutoff_ms());
        if !moments_ms.iter().any(is_next) {
            return None;
        }
        let is_honest =
            |&node: &NodeId| !liar.round().as_server(node).is_some_and(|it| liar.is_liar(it));
        let honest = Vec::from_iter(liar.round().nodes().filter(is_honest));
        let (hoard, mut outgoing) = (liar.take_unused(), Vec::new());
        for (number, &node) in
            honest.iter().cycle().skip(liar.me.index()).take(honest.len()).enumerate()
        {
            let share = Vec::from_iter(hoard.iter().skip(number).step_by(honest.len()).cloned());
            outgoing.extend(Outgoing::of_submissions(Some(node), &share));
        }
        Some(outgoing).filter(|outgoing| !outgoing.is_empty())
    }

    fn hides_words(&self, peer: NodeId) -> bool {
        !peer.0.is_multiple_of(2)
    }

    fn abstains(&self, liar: &Liar) -> bool {
        liar.is_past_close() && !liar.progress().closed()
    }
}
