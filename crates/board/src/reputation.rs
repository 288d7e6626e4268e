//! Leader reputation: a node whose last view as leader failed is skipped for some rotations.
//!
//! Carousel (Cohen et al., FC 2022) and HammerHead (Tsimos et al., 2023) take such nodes out of the
//! rotation, so all nodes must agree on who they are. Here the rotation stays, and a node only votes to
//! nullify their views at once. That vote is always safe, so nodes that disagree lose only time.

use parmix_protocol::chain::{NodeId, quorum_for};

/// At the highest level, a skipped leader gets a trial once in 2^7 rotations.
const HIGHEST_LEVEL: u32 = 7;
/// A failure raises the level by this much.
const PENALTY: u32 = 3;
/// This many good views lower the level by one, so a leader gains nothing by failing every other time.
const VIEWS_TO_FORGIVE: u32 = 8;

/// How the leader of a view is treated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Treatment {
    Usual,
    /// Its last view failed, and this one is nullified at once.
    Skip,
    /// Its last view failed, but it gets another chance.
    Trial,
}

pub(crate) struct Reputation(Vec<Record>);

#[derive(Clone, Copy, Default)]
struct Record {
    failed_last: bool,
    /// The last view that it failed in.
    failed_in: u64,
    level: u32,
    good_views: u32,
}

impl Reputation {
    pub fn new(nodes: usize) -> Self {
        Self(vec![Record::default(); nodes])
    }

    /// How many nodes may be faulty. No more are ever skipped, so honest leaders always remain.
    pub fn tolerated(&self) -> usize {
        self.0.len() - quorum_for(self.0.len())
    }

    /// Nodes that are silent count as the worst, so that while three are, no node skips one of the eight that it needs.
    pub fn treatment(
        &self,
        leader: NodeId,
        view: u64,
        is_silent: impl Fn(usize) -> bool,
    ) -> Treatment {
        let Some(record) = self.0.get(leader.index()).filter(|record| record.failed_last) else {
            return Treatment::Usual;
        };
        // Among equals, the one that failed longest ago is the likeliest to have recovered.
        let rank = |node, it: &Record| (is_silent(node), it.failed_last, it.level, it.failed_in);
        let own = rank(leader.index(), record);
        let worse = self.0.iter().enumerate().filter(|(node, other)| rank(*node, other) > own);
        if worse.count() >= self.tolerated() {
            return Treatment::Usual;
        }
        // Trials depend on the view alone, so nodes that disagree on a level still share the rarer
        // trials. The offset keeps different leaders' trials in different rotations.
        let rotation = view / self.0.len() as u64 + 11 * u64::from(leader.0);
        if rotation.is_multiple_of(1 << record.level) { Treatment::Trial } else { Treatment::Skip }
    }

    pub fn note_success(&mut self, leader: NodeId) {
        let Some(record) = self.0.get_mut(leader.index()) else { return };
        record.failed_last = false;
        record.good_views = (record.good_views + 1) % VIEWS_TO_FORGIVE;
        if record.good_views == 0 {
            record.level = record.level.saturating_sub(1);
        }
    }

    /// Returns whether the timeout is to blame: more leaders have failed in one rotation than can be faulty. Older
    /// failures may be of nodes that have since recovered. Those add nothing to the evidence, and nor does a leader that
    /// fails again, unless most of them fail.
    pub fn note_failure(&mut self, leader: NodeId, view: u64) -> bool {
        let Some(record) = self.0.get_mut(leader.index()) else { return false };
        if view <= record.failed_in {
            return false;
        }
        let (is_news, level) = (!record.failed_last, (record.level + PENALTY).min(HIGHEST_LEVEL));
        *record = Record { failed_last: true, failed_in: view, level, good_views: 0 };
        let failing = self.0.iter().filter(|record| record.failed_last);
        let lately = failing.clone().filter(|record| record.failed_in + self.0.len() as u64 > view);
        (is_news && lately.count() > self.tolerated()) || failing.count() > 2 * self.tolerated()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of its views node 0 wastes in 1,000 rotations, if it fails whenever `fails` says.
    fn wasted(mut fails: impl FnMut() -> bool) -> usize {
        let (mut reputation, leader) = (Reputation::new(11), NodeId(0));
        let wastes = |rotation: &u64| {
            if reputation.treatment(leader, 11 * rotation, |_| false) == Treatment::Skip {
                return false;
            }
            let failed = fails();
            if failed {
                _ = reputation.note_failure(leader, 11 * rotation);
            } else {
                reputation.note_success(leader)
            }
            failed
        };
        (1..=1000).filter(wastes).count()
    }

    #[test]
    fn a_leader_gains_nothing_by_passing_its_trials() {
        let mut flip = false;
        let every_other_time = wasted(|| {
            flip = !flip;
            flip
        });
        assert_eq!([wasted(|| true), every_other_time], [10, 10]);
    }

    #[test]
    fn no_more_leaders_are_skipped_than_may_be_faulty_and_the_worst_come_first() {
        let mut reputation = Reputation::new(11);
        for (node, view) in (0..11).chain([4, 6, 9]).zip(1..) {
            reputation.note_failure(NodeId(node), view);
        }
        let skipped_if_silent = |silent: &[usize]| {
            let treatment = |node| reputation.treatment(NodeId(node), 0, |it| silent.contains(&it));
            Vec::from_iter((0..11).filter(|node| treatment(*node) != Treatment::Usual))
        };
        assert_eq!(skipped_if_silent(&[]), [4, 6, 9]);
        assert_eq!(skipped_if_silent(&[0, 1]), [0, 1, 9]);
    }
}
