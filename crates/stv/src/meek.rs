//! The Proportional Representation Foundation's reference rule for Meek's method. Comments name its steps.
//!
//! Every product and quotient is rounded just as the rule says, since another rounding settles some exact ties.

use parmix_protocol::tally::{Rankings, RankingsBuilder};

use crate::{
    field::{Field, Status},
    stages::{ONE, Stage, Standing},
};

/// Surpluses are passed on until less than 10⁻⁶ of a vote is left.
const OMEGA: u64 = 1000;

/// A count in progress.
struct Meek<'a> {
    rankings: &'a Rankings,
    field: Field,
    /// The part that each option keeps of whatever reaches it.
    keep_factors: Vec<u64>,
    quota: u64,
    surplus: u64,
    standings: Vec<Standing>,
}

/// Counts to the end, and gives the standing at each decision.
pub(crate) fn count(rankings: &Rankings, field: Field) -> Vec<Standing> {
    // A
    let keep_factors = vec![ONE; field.candidates.len()];
    let mut meek =
        Meek { rankings, field, keep_factors, quota: 0, surplus: 0, standings: Vec::new() };
    // This decides nothing. It gives their first votes to options that are passed over at once.
    meek.distribute(&meek.paths());
    // B.1
    while meek.field.is_contested() {
        let mut stages = meek.field.pass_over();
        if stages.is_empty() {
            // B.2.c or B.3
            stages = if meek.iterate() {
                meek.field.elect(meek.quota, &[])
            } else {
                meek.exclude_lowest()
            };
        }
        meek.note(stages);
    }
    // C.1
    if meek.field.open_seats() > 0 {
        // This decides nothing. It lets the sheet show where the last exclusion's votes went.
        meek.distribute(&meek.paths());
        let stages = meek.field.elect_remaining();
        meek.note(stages);
    }
    meek.standings
}

impl Meek<'_> {
    /// B.2: passes surpluses on until some hopefuls reach the quota. If it returns false, one must go instead.
    fn iterate(&mut self) -> bool {
        let paths = self.paths();
        let mut last_surplus = u64::MAX;
        loop {
            self.distribute(&paths);
            let winners = self.field.reaching(self.quota).len();
            // Rounding can leave the elected a hair under the quota, and so bring one hopeful too many up to it.
            // Those are level but for that hair, so exclusions and the lot decide among them.
            if winners > self.field.open_seats() {
                return false;
            }
            // B.2.e
            if winners > 0 || self.surplus < OMEGA || self.surplus >= last_surplus {
                return winners > 0;
            }
            last_surplus = self.surplus;
            self.lower_keep_factors();
        }
    }

    /// The rankings without the excluded, and cut after their first hopeful, who keeps all that is left. Many are
    /// then the same, and they hold until the next decision.
    fn paths(&self) -> Rankings {
        let (mut paths, mut path) = (RankingsBuilder::default(), Vec::new());
        for (ranking, ballots) in self.rankings.iter() {
            path.clear();
            for option in ranking {
                match self.field.status(option.into()) {
                    Status::Hopeful => {
                        path.push(option);
                        break;
                    }
                    Status::Elected => path.push(option),
                    Status::Excluded => {}
                }
            }
            paths.add(&path, ballots);
        }
        paths.finish()
    }

    /// B.2.a, B.2.b and B.2.d: the votes, the quota and the surplus.
    fn distribute(&mut self, paths: &Rankings) {
        let candidates = &mut self.field.candidates;
        candidates.iter_mut().for_each(|candidate| candidate.votes = 0);
        for (path, ballots) in paths.iter() {
            let mut weight = ONE;
            for option in path.map(usize::from) {
                let Some((candidate, keep_factor)) =
                    candidates.get_mut(option).zip(self.keep_factors.get(option))
                else {
                    continue;
                };
                let kept = (weight * keep_factor).div_ceil(ONE);
                candidate.votes += kept * ballots;
                weight -= kept;
            }
        }
        let total: u64 = candidates.iter().map(|candidate| candidate.votes).sum();
        self.quota = total / (self.field.seats as u64 + 1) + 1;
        let held: u64 = self.field.all(Status::Elected).map(|(_, votes)| votes).sum();
        self.surplus =
            held.saturating_sub(self.quota * self.field.all(Status::Elected).count() as u64);
    }

    /// B.2.f
    fn lower_keep_factors(&mut self) {
        let (one, quota) = (u128::from(ONE), u128::from(self.quota));
        for (option, votes) in self.field.all(Status::Elected) {
            let Some(keep_factor) = self.keep_factors.get_mut(option) else { continue };
            let product = (u128::from(*keep_factor) * quota).div_ceil(one);
            let quotient = (product * one).div_ceil(votes.max(1).into());
            // Rounding up must not let anyone keep more than a whole ballot.
            *keep_factor = quotient.min(one) as u64;
        }
    }

    /// B.3. Whoever is no further above the lowest than the surplus that is left is tied with it.
    fn exclude_lowest(&mut self) -> Vec<Stage> {
        let lowest = self.field.excludable().map(|(_, votes)| votes).min().unwrap_or(0);
        let tied = self.field.excludable().filter(|&(_, votes)| votes <= lowest + self.surplus);
        self.field.exclude_one_of(tied.map(|(option, _)| option).collect(), Vec::new())
    }

    fn note(&mut self, stages: Vec<Stage>) {
        let (votes, quota, surplus) = (self.field.votes(), self.quota, self.surplus);
        self.standings.push(Standing { votes, quota, surplus, stages, transfer: None });
    }
}
