//! The ranked counts as `docs/elections.md` words them, written without sight of either counter.

use std::cmp::Reverse;

/// Five decimal places.
const VOTE: u64 = 100_000;

#[derive(Clone, Debug)]
pub struct Election {
    pub candidates: usize,
    pub seats: usize,
    /// Each category's seats and candidates.
    pub reserved: Vec<(usize, Vec<usize>)>,
    pub withdrawn: Vec<usize>,
    pub ballots: Vec<Vec<usize>>,
    /// For each candidate, their luck in a lot.
    pub luck: Vec<usize>,
}

struct Count<'a> {
    election: &'a Election,
    elected: Vec<usize>,
    hopeful: Vec<usize>,
}

impl<'a> Count<'a> {
    fn new(election: &'a Election) -> Self {
        let stands = |it: &usize| !election.withdrawn.contains(it);
        // Only the specification says that nobody wins without a single vote.
        let has_votes = election.ballots.iter().flatten().any(stands);
        let hopeful = (0..election.candidates).filter(|it| has_votes && stands(it));
        Self { election, elected: Vec::new(), hopeful: hopeful.collect() }
    }

    fn seats_left(&self) -> usize {
        self.election.seats - self.elected.len()
    }

    /// The seats that are still kept for a category, and its candidates who are left. Its spare seats are open to all.
    fn kept(&self, (seats, members): &(usize, Vec<usize>)) -> (usize, usize) {
        let among = |list: &[usize]| list.iter().filter(|it| members.contains(it)).count();
        let left = among(&self.hopeful);
        (seats.saturating_sub(among(&self.elected)).min(left), left)
    }

    fn kept_for(&self, candidate: usize) -> Option<(usize, usize)> {
        self.election.reserved.iter().find(|it| it.1.contains(&candidate)).map(|it| self.kept(it))
    }

    fn has_seat(&self, candidate: usize) -> bool {
        let kept: usize = self.election.reserved.iter().map(|it| self.kept(it).0).sum();
        self.seats_left() > kept || self.kept_for(candidate).is_some_and(|(seats, _)| seats > 0)
    }

    /// "A candidate whom a reserved seat needs is never excluded."
    fn dispensable(&self) -> impl Iterator<Item = usize> {
        let all = self.hopeful.iter().copied();
        all.filter(|&it| self.kept_for(it).is_none_or(|(seats, left)| left > seats))
    }

    /// "One for whom no seat is left is excluded at once."
    fn exclude_seatless(&mut self) -> Vec<usize> {
        let seatless;
        (self.hopeful, seatless) = self.hopeful.iter().partition(|&&it| self.has_seat(it));
        seatless
    }

    /// "If two reach the quota for one seat, it goes to the most votes."
    fn elect(&mut self, best_first: Vec<usize>) {
        for candidate in best_first {
            if self.has_seat(candidate) {
                self.hopeful.retain(|&it| it != candidate);
                self.elected.push(candidate);
            }
        }
    }

    fn winners(&self) -> Option<Vec<usize>> {
        let rest = if self.seats_left() == 0 { &[][..] } else { &self.hopeful };
        (rest.len() <= self.seats_left()).then(|| {
            let mut all = [&self.elected[..], rest].concat();
            all.sort_unstable();
            all
        })
    }
}

pub fn scottish(election: &Election) -> Vec<usize> {
    let mut count = Count::new(election);
    let next = |ballot: &[usize], count: &Count<'_>| {
        ballot.iter().copied().find(|it| count.hopeful.contains(it))
    };
    // Each ballot's holder and value.
    let mut papers = Vec::from_iter(election.ballots.iter().map(|it| (next(it, &count), VOTE)));
    let valid = papers.iter().filter(|it| it.0.is_some()).count();
    let quota = (valid / (election.seats + 1) + 1) as u64 * VOTE;
    let mut stages = Vec::<Vec<u64>>::new();
    loop {
        let mut votes = vec![0; election.candidates];
        for &(holder, value) in &papers {
            holder.into_iter().for_each(|it| votes[it] += value);
        }
        stages.push(votes.clone());
        // "By the latest stage at which they differed, and then by lot."
        let compare = |&a: &usize, &b: &usize| {
            let mut by_stage = stages.iter().rev().map(|it| it[a].cmp(&it[b]));
            by_stage.find(|it| it.is_ne()).unwrap_or(election.luck[a].cmp(&election.luck[b]))
        };
        let mut leaving = count.exclude_seatless();
        if leaving.is_empty() {
            let mut at_quota =
                Vec::from_iter(count.hopeful.iter().copied().filter(|&it| votes[it] >= quota));
            at_quota.sort_by(|a, b| compare(b, a));
            count.elect(at_quota);
            leaving = count.exclude_seatless();
        }
        if let Some(winners) = count.winners() {
            return winners;
        }
        if leaving.is_empty() {
            let with_surplus = count.elected.iter().copied().filter(|&it| votes[it] > quota);
            leaving.extend(with_surplus.max_by(compare).or(count.dispensable().min_by(compare)));
            count.hopeful.retain(|it| !leaving.contains(it));
        }
        for ((holder, value), ballot) in papers.iter_mut().zip(&election.ballots) {
            let Some(from) = holder.filter(|it| leaving.contains(it)) else { continue };
            if count.elected.contains(&from) {
                *value = *value * (votes[from] - quota) / votes[from];
            }
            *holder = next(ballot, &count);
        }
    }
}

/// The rounding is the specification's, since it can part two candidates who are level in exact numbers.
pub fn meek(election: &Election) -> Vec<usize> {
    const ONE: u128 = 1_000_000_000;
    let (mut count, mut keep) = (Count::new(election), vec![ONE; election.candidates]);
    let mut last_surplus = u128::MAX;
    loop {
        count.exclude_seatless();
        if let Some(winners) = count.winners() {
            return winners;
        }
        let mut votes = vec![0; election.candidates];
        for ballot in &election.ballots {
            let mut left = ONE;
            for &it in
                ballot.iter().filter(|it| count.hopeful.contains(it) || count.elected.contains(it))
            {
                let part = (left * keep[it]).div_ceil(ONE);
                votes[it] += part;
                left -= part;
            }
        }
        // It "falls as ballots run out of preferences".
        let quota = votes.iter().sum::<u128>() / (election.seats as u128 + 1) + 1;
        let surplus = count
            .elected
            .iter()
            .map(|&it| votes[it])
            .sum::<u128>()
            .saturating_sub(quota * count.elected.len() as u128);
        let is_falling = surplus < std::mem::replace(&mut last_surplus, u128::MAX);
        let mut at_quota =
            Vec::from_iter(count.hopeful.iter().copied().filter(|&it| votes[it] >= quota));
        if !at_quota.is_empty() {
            at_quota.sort_by_key(|&it| Reverse((votes[it], election.luck[it])));
            count.elect(at_quota);
        } else if is_falling && surplus >= ONE / 1_000_000 {
            // A surplus "passes on again and again, also through those who are elected".
            for &it in &count.elected {
                keep[it] = ((keep[it] * quota).div_ceil(ONE) * ONE).div_ceil(votes[it]).min(ONE);
            }
            last_surplus = surplus;
        } else {
            let fewest = count.dispensable().map(|it| votes[it]).min().unwrap();
            let tied = count.dispensable().filter(|&it| votes[it] <= fewest + surplus);
            let last = tied.min_by_key(|&it| election.luck[it]);
            count.hopeful.retain(|&it| Some(it) != last);
        }
    }
}
