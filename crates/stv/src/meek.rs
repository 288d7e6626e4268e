//! The Proportional Representation Foundation's reference rule for Meek's method. Comments name its steps.
//!
//! Every product and quotient is rounded just as the rule says, since another rounding settles some exact ties.

use parmix_protocol::tally::{Rankings, RankingsBuilder};

use crate::stages::{ONE, Stage, Standing};

/// Surpluses are passed on until less than 10⁻⁶ of a vote is left.
const OMEGA: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    Hopeful,
    Elected,
    Excluded,
}

#[derive(Clone, Copy)]
struct Candidate {
    status: Status,
    /// The part that it keeps of whatever reaches it.
    keep_factor: u64,
    votes: u64,
}

/// A count in progress.
pub(crate) struct Meek<'a> {
    rankings: &'a Rankings,
    seats: usize,
    lot: &'a [u16],
    candidates: Vec<Candidate>,
    quota: u64,
    surplus: u64,
    standings: Vec<Standing>,
}

impl<'a> Meek<'a> {
    /// Step A. There is no count unless the lot has each option once, the rankings have no other, and the votes fit.
    pub(crate) fn new(
        rankings: &'a Rankings,
        options: usize,
        seats: usize,
        lot: &'a [u16],
    ) -> Option<Self> {
        let mut drawn = Vec::from_iter(lot.iter().map(|&option| usize::from(option)));
        drawn.sort_unstable();
        let mut ranked = rankings.iter().flat_map(|(ranking, _)| ranking);
        if !drawn.into_iter().eq(0..options) || ranked.any(|it| usize::from(it) >= options) {
            return None;
        }
        let ballots = rankings.iter().try_fold(0, |sum: u64, (_, more)| sum.checked_add(more))?;
        // A candidate's votes and the surplus are added, and each may be nearly all.
        ballots.checked_mul(2 * ONE)?;
        let hopeful = Candidate { status: Status::Hopeful, keep_factor: ONE, votes: 0 };
        let candidates = vec![hopeful; options];
        Some(Self { rankings, seats, lot, candidates, quota: 0, surplus: 0, standings: Vec::new() })
    }

    /// Counts to the end, and gives the standing at each decision.
    pub(crate) fn count(mut self) -> Vec<Standing> {
        // B.1
        while self.open_seats() > 0 && self.hopefuls().count() > self.open_seats() {
            let winners = self.iterate();
            if winners.is_empty() {
                self.exclude_lowest();
            } else {
                self.elect(&winners);
            }
        }
        if self.open_seats() > 0 {
            self.elect_remaining();
        }
        self.standings
    }

    fn open_seats(&self) -> usize {
        self.seats.saturating_sub(self.elected().count())
    }

    fn elected(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(|candidate| candidate.status == Status::Elected)
    }

    /// Each hopeful option, and its votes.
    fn hopefuls(&self) -> impl Iterator<Item = (usize, u64)> {
        let numbered = self.candidates.iter().enumerate();
        numbered
            .filter(|(_, it)| it.status == Status::Hopeful)
            .map(|(option, it)| (option, it.votes))
    }

    /// B.2: passes surpluses on until some hopefuls reach the quota, and gives those. If it gives none, one must go.
    fn iterate(&mut self) -> Vec<usize> {
        let paths = self.paths();
        let mut last_surplus = u64::MAX;
        loop {
            self.distribute(&paths);
            let reached = self.hopefuls().filter(|&(_, votes)| votes >= self.quota);
            let winners = Vec::from_iter(reached.map(|(option, _)| option));
            // Rounding can leave the elected a hair under the quota, and so bring one hopeful too many up to it.
            // Those are level but for that hair, so exclusions and the lot decide among them.
            if winners.len() > self.open_seats() {
                return Vec::new();
            }
            // B.2.e
            if !winners.is_empty() || self.surplus < OMEGA || self.surplus >= last_surplus {
                return winners;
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
                match self.candidates.get(usize::from(option)).map(|it| it.status) {
                    Some(Status::Hopeful) => {
                        path.push(option);
                        break;
                    }
                    Some(Status::Elected) => path.push(option),
                    Some(Status::Excluded) | None => {}
                }
            }
            paths.add(&path, ballots);
        }
        paths.finish()
    }

    /// B.2.a, B.2.b and B.2.d: the votes, the quota and the surplus.
    fn distribute(&mut self, paths: &Rankings) {
        self.candidates.iter_mut().for_each(|candidate| candidate.votes = 0);
        for (path, ballots) in paths.iter() {
            let mut weight = ONE;
            for option in path {
                let Some(candidate) = self.candidates.get_mut(usize::from(option)) else {
                    continue;
                };
                let kept = (weight * candidate.keep_factor).div_ceil(ONE);
                candidate.votes += kept * ballots;
                weight -= kept;
            }
        }
        let total: u64 = self.candidates.iter().map(|candidate| candidate.votes).sum();
        self.quota = total / (self.seats as u64 + 1) + 1;
        let held: u64 = self.elected().map(|candidate| candidate.votes).sum();
        self.surplus = held.saturating_sub(self.quota * self.elected().count() as u64);
    }

    /// B.2.f
    fn lower_keep_factors(&mut self) {
        let (one, quota) = (u128::from(ONE), u128::from(self.quota));
        for candidate in self.candidates.iter_mut().filter(|it| it.status == Status::Elected) {
            let product = (u128::from(candidate.keep_factor) * quota).div_ceil(one);
            let quotient = (product * one).div_ceil(candidate.votes.max(1).into());
            // Rounding up must not let anyone keep more than a whole ballot.
            candidate.keep_factor = quotient.min(one) as u64;
        }
    }

    /// B.2.c
    fn elect(&mut self, winners: &[usize]) {
        let quota = self.quota;
        let stage = |&option| Stage::Elected { option, votes: self.votes_of(option), quota };
        self.decide(Vec::from_iter(winners.iter().map(stage)));
    }

    /// B.3. Whoever is no further above the lowest than the surplus that is left is tied with it.
    fn exclude_lowest(&mut self) {
        let lowest = self.hopefuls().map(|(_, votes)| votes).min().unwrap_or(0);
        let tied = self.hopefuls().filter(|&(_, votes)| votes <= lowest + self.surplus);
        let mut tied_with = Vec::from_iter(tied.map(|(option, _)| option));
        let mut by_lot = self.lot.iter().map(|&option| usize::from(option));
        let Some(option) = by_lot.find(|it| tied_with.binary_search(it).is_ok()) else { return };
        tied_with.retain(|&other| other != option);
        self.decide(vec![Stage::Excluded { option, votes: self.votes_of(option), tied_with }]);
    }

    /// C.1
    fn elect_remaining(&mut self) {
        // This decides nothing. It lets the sheet show where the last exclusion's votes went.
        self.distribute(&self.paths());
        let remaining = self.hopefuls().map(|(option, votes)| Stage::Remaining { option, votes });
        self.decide(Vec::from_iter(remaining));
    }

    fn votes_of(&self, option: usize) -> u64 {
        self.candidates.get(option).map_or(0, |candidate| candidate.votes)
    }

    fn decide(&mut self, stages: Vec<Stage>) {
        for stage in &stages {
            let (option, status) = match *stage {
                Stage::Elected { option, .. } | Stage::Remaining { option, .. } => {
                    (option, Status::Elected)
                }
                Stage::Excluded { option, .. } => (option, Status::Excluded),
            };
            if let Some(candidate) = self.candidates.get_mut(option) {
                candidate.status = status;
            }
        }
        let votes = Vec::from_iter(self.candidates.iter().map(|candidate| candidate.votes));
        self.standings.push(Standing { votes, quota: self.quota, surplus: self.surplus, stages });
    }
}
