//! When so many nodes were faulty that the round owed no progress. It always owes safety.

use std::collections::BTreeSet;

use crate::workload::Disk;

/// A node counts as faulty for this long after its fault ends, while it catches up.
const RECOVERY_MS: f64 = 5000.0;
/// What a client may lose on each useless server that it meets, and on each of two blocks.
const DELAY_MS: f64 = 2000.0;
/// The most that servers give pages to come back after an outage.
const LONGEST_RETURN_MS: f64 = 30e3;

/// A stretch of time in which one node failed or lied.
#[derive(Clone, Copy, Debug)]
pub struct Outage {
    /// The node.
    pub node: usize,
    /// When it began.
    pub from_ms: f64,
    /// When it ended; infinite if it did not.
    pub until_ms: f64,
    /// What the node came back with.
    pub disk: Disk,
    /// Whether it was paused or cut off. Unlike a node that was down, it then gives pages time to come back.
    pub is_cut_off: bool,
}

impl Outage {
    /// A node that can never be counted on.
    pub fn throughout(node: usize) -> Self {
        Self {
            node,
            from_ms: f64::NEG_INFINITY,
            until_ms: f64::INFINITY,
            disk: Disk::Kept,
            is_cut_off: false,
        }
    }
}

/// What a round owed, given its faults.
pub struct Outages {
    /// Each fault, with its time for recovery.
    faulty: Vec<Outage>,
    spare: usize,
    /// The stretches of time in which more nodes were faulty than the round can spare, or members were cut off,
    /// in the order of their starts.
    too_many: Vec<(f64, f64)>,
    /// Those in which members were cut off.
    member_cuts: Vec<(f64, f64)>,
    owes_result: bool,
    /// How long a round must be healthy to serve a client.
    service_ms: f64,
}

impl Outages {
    /// The round goes on with `spare` nodes faulty at once, and survives `tolerate` lost disks.
    pub fn new(outages: &[Outage], spare: usize, tolerate: u16) -> Self {
        let lengthen = |it: &Outage| Outage { until_ms: it.until_ms + RECOVERY_MS, ..*it };
        let faulty: Vec<_> = outages.iter().map(lengthen).collect();
        let survives = |most, disks: &[Disk]| {
            let lasts = |it: &&Outage| it.until_ms.is_infinite() || disks.contains(&it.disk);
            more_than(most, &Vec::from_iter(faulty.iter().filter(lasts).copied())).is_empty()
        };
        // Restored nodes need a quorum of the others, and more than T lost disks may hold the only
        // copies of a shuffle.
        let owes_result = survives(spare, &[Disk::Restored])
            && survives(tolerate.into(), &[Disk::Restored, Disk::Empty, Disk::Old]);
        let service_ms = DELAY_MS * f64::from(tolerate + 2);
        let (too_many, member_cuts) = (more_than(spare, &faulty), Vec::new());
        Self { too_many, member_cuts, faulty, spare, owes_result, service_ms }
    }

    /// Notes that members could not reach the nodes. They are owed as much as when too many nodes are faulty.
    pub fn add_member_cut(&mut self, from_ms: f64, until_ms: f64) {
        let span = (from_ms, until_ms + RECOVERY_MS);
        self.member_cuts.push(span);
        self.too_many.insert(self.too_many.partition_point(|other| other.0 < from_ms), span);
    }

    /// When the last outage ended, if there was one and it did. Its nodes may still have been catching up then.
    pub fn last_end_ms(&self) -> Option<f64> {
        let ends_ms = self.too_many.iter().map(|&(_, recovered_ms)| recovered_ms - RECOVERY_MS);
        ends_ms.reduce(f64::max).filter(|ms| ms.is_finite())
    }

    /// Whether the round had to end.
    pub fn owes_result(&self) -> bool {
        self.owes_result
    }

    /// Whether the round was healthy all the time between these times, and had to end.
    pub fn was_healthy(&self, from_ms: f64, until_ms: f64) -> bool {
        let overlaps =
            |&(began_ms, ended_ms): &(f64, f64)| began_ms < until_ms && ended_ms > from_ms;
        self.owes_result && !self.too_many.iter().any(overlaps)
    }

    /// Whether the round had to end, and each outage that began before `began_by_ms` was over by `ended_by_ms`.
    /// Its nodes may still have been catching up then.
    pub fn had_ended(&self, began_by_ms: f64, ended_by_ms: f64) -> bool {
        let is_too_long = |&(began_ms, recovered_ms): &(f64, f64)| {
            began_ms < began_by_ms && recovered_ms - RECOVERY_MS > ended_by_ms
        };
        self.owes_result && !self.too_many.iter().any(is_too_long)
    }

    /// When the seal was due, if so few nodes failed around the closing period that they could not delay it, and no
    /// members were cut off then.
    pub fn seal_due_ms(&self, close_ms: f64, cutoff_ms: f64) -> Option<f64> {
        let due_ms = cutoff_ms + self.service_ms;
        let delays = |from_ms: f64, recovered_ms: f64, earns_calm: bool| {
            // Pages get as long again to come back, and must have had that by the middle of the period.
            let ended_ms = recovered_ms - RECOVERY_MS;
            let back_ms = ended_ms + (ended_ms - from_ms).min(LONGEST_RETURN_MS);
            let is_felt = earns_calm && back_ms > close_ms.midpoint(cutoff_ms);
            from_ms < due_ms && (recovered_ms > close_ms || is_felt)
        };
        let mut nodes = BTreeSet::new();
        for &Outage { node, from_ms, until_ms, is_cut_off, .. } in &self.faulty {
            if delays(from_ms, until_ms, is_cut_off || !self.was_healthy(from_ms, until_ms)) {
                nodes.insert(node);
            }
        }
        let is_cut = self.member_cuts.iter().any(|cut| delays(cut.0, cut.1, true));
        (nodes.len() <= self.spare && !is_cut).then_some(due_ms)
    }

    /// Whether the round was healthy for long enough, between these times, to serve a client.
    pub fn owes_answer(&self, mut from_ms: f64, until_ms: f64) -> bool {
        for &(began_ms, ended_ms) in &self.too_many {
            if began_ms.min(until_ms) - from_ms >= self.service_ms {
                return true;
            }
            if !self.owes_result {
                return false;
            }
            from_ms = from_ms.max(ended_ms);
        }
        until_ms - from_ms >= self.service_ms
    }
}

/// The stretches of time in which more than `most` nodes were out, in order.
fn more_than(most: usize, outages: &[Outage]) -> Vec<(f64, f64)> {
    let mut edges: Vec<_> = outages.iter().flat_map(|it| [it.from_ms, it.until_ms]).collect();
    edges.sort_by(f64::total_cmp);
    edges.dedup();
    let is_crowded = |&(from_ms, _): &(f64, f64)| {
        let out = outages.iter().filter(|it| (it.from_ms..it.until_ms).contains(&from_ms));
        out.map(|it| it.node).collect::<BTreeSet<_>>().len() > most
    };
    edges
        .array_windows()
        .map(|&[from_ms, until_ms]| (from_ms, until_ms))
        .filter(is_crowded)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outages(list: &[(usize, f64, f64)], disk: Disk) -> Outages {
        let outage = |&(node, from_ms, until_ms)| Outage {
            node,
            from_ms,
            until_ms,
            disk,
            is_cut_off: false,
        };
        Outages::new(&Vec::from_iter(list.iter().map(outage)), 1, 1)
    }

    #[test]
    fn nodes_that_fail_in_turn_excuse_nothing() {
        let in_turn =
            outages(&[(0, 0.0, 1000.0), (1, 6000.0, 7000.0), (2, 12e3, 13e3)], Disk::Empty);
        assert!(in_turn.owes_result() && in_turn.owes_answer(0.0, 6000.0));
        assert!(!in_turn.owes_answer(0.0, 5999.0));
    }

    #[test]
    fn the_seal_is_due_unless_too_many_nodes_failed_since_the_close_even_in_turn() {
        let in_turn = outages(&[(0, 0.0, 1000.0), (1, 12e3, 13e3)], Disk::Kept);
        assert_eq!(in_turn.seal_due_ms(6000.0, 16e3), Some(22e3));
        assert_eq!(in_turn.seal_due_ms(5999.0, 16e3), None);
    }

    #[test]
    fn a_long_outage_excuses_a_late_seal_only_until_30_s_before_the_middle_of_the_period() {
        let both = outages(&[(0, 0.0, 100e3), (1, 0.0, 100e3)], Disk::Kept);
        assert_eq!(both.seal_due_ms(124_999.0, 134_999.0), None);
        assert_eq!(both.seal_due_ms(125e3, 135e3), Some(141e3));
    }

    #[test]
    fn a_node_that_was_down_while_the_rest_went_on_excuses_no_later_delay() {
        let due_ms = |is_cut_off| {
            let earlier =
                Outage { from_ms: 0.0, until_ms: 70e3, is_cut_off, ..Outage::throughout(0) };
            let later = Outage { from_ms: 90e3, until_ms: 91e3, ..Outage::throughout(1) };
            Outages::new(&[earlier, later], 1, 1).seal_due_ms(90e3, 100e3)
        };
        assert_eq!([false, true].map(due_ms), [Some(106e3), None]);
    }

    #[test]
    fn a_cut_of_the_members_excuses_its_own_time_and_never_the_result() {
        let mut cut = outages(&[], Disk::Kept);
        cut.add_member_cut(10e3, 20e3);
        assert!(cut.owes_result() && cut.was_healthy(0.0, 10e3) && !cut.was_healthy(0.0, 11e3));
        assert!(cut.had_ended(15e3, 20e3) && !cut.had_ended(15e3, 19e3));
        assert_eq!((cut.seal_due_ms(12e3, 22e3), cut.seal_due_ms(25e3, 35e3)), (None, Some(41e3)));
    }

    #[test]
    fn too_many_at_once_excuse_only_that_time_unless_disks_are_lost() {
        let both = [(0, 0.0, 20e3), (1, 3000.0, 20e3)];
        let kept = outages(&both, Disk::Kept);
        assert!(kept.owes_result() && kept.owes_answer(0.0, 31e3) && !kept.owes_answer(0.0, 30e3));
        let lost = outages(&both, Disk::Empty);
        assert!(!lost.owes_result() && !lost.owes_answer(0.0, 60e3));
        assert!(!Outages::new(&[0, 1].map(Outage::throughout), 1, 1).owes_result());
    }
}
