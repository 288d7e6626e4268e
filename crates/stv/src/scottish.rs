//! The rules of Scotland's council elections, also called the weighted inclusive Gregory method (spec 4.2).
//!
//! The quota never changes, each surplus is passed on once, and a ballot passes by those who are elected already.

use parmix_protocol::tally::Rankings;

use crate::{
    field::{Field, Status},
    stages::{ONE, Standing, Transfer},
};

/// A ballot's value is cut off after five decimal places.
const VALUE_UNIT: u64 = ONE / 100_000;

/// The ballots that share one ranking. There may be millions of these, so they are small.
#[derive(Clone, Copy)]
struct Pile {
    holder: Option<u16>,
    /// Each ballot's value, in [`VALUE_UNIT`]s.
    value: u32,
}

struct Scottish<'a> {
    rankings: &'a Rankings,
    /// One for each ranking, in their order.
    piles: Vec<Pile>,
    field: Field,
    quota: u64,
    standings: Vec<Standing>,
}

/// Counts to the end, and gives the standing at each stage.
pub(crate) fn count(rankings: &Rankings, mut field: Field) -> Vec<Standing> {
    let whole = (ONE / VALUE_UNIT) as u32;
    let piles = rankings.iter().map(|(ranking, ballots)| give(&mut field, ranking, ballots, whole));
    let piles = Vec::from_iter(piles);
    let valid = field.votes().iter().sum::<u64>() / ONE;
    let quota = (valid / (field.seats as u64 + 1) + 1) * ONE;
    let mut count = Scottish { rankings, piles, field, quota, standings: Vec::new() };
    while count.next_stage() {}
    count.standings
}

/// Gives ballots to the first hopeful that they rank, if there is one.
fn give(
    field: &mut Field,
    mut ranking: impl Iterator<Item = u16>,
    ballots: u64,
    value: u32,
) -> Pile {
    let holder = ranking.find(|&option| field.status(option.into()) == Status::Hopeful);
    if let Some(candidate) = holder.and_then(|option| field.candidates.get_mut(usize::from(option)))
    {
        candidate.votes += ballots * u64::from(value) * VALUE_UNIT;
    }
    Pile { holder, value }
}

impl Scottish<'_> {
    /// Decides what the present votes allow, and makes the one transfer that follows. Returns false if none does.
    fn next_stage(&mut self) -> bool {
        let (votes, quota) = (self.field.votes(), self.quota);
        // Where every seat is reserved, some have none from the start. Their ballots may yet go to one who has the quota.
        let stages = self.field.pass_over();
        if !stages.is_empty() {
            self.transfer(None);
            self.standings.push(Standing { votes, quota, surplus: 0, stages, transfer: None });
            return true;
        }
        let mut stages = self.field.elect(quota, &self.standings);
        let over =
            Vec::from_iter(self.field.all(Status::Elected).filter(|&(_, votes)| votes > quota));
        let surplus = over.iter().map(|(_, votes)| votes - quota).sum();
        let (goes_on, mut transfer) = (self.field.is_contested(), None);
        if goes_on {
            stages.extend(self.field.pass_over());
            // The ballots of those for whom no seat is left must move before anything else is decided.
            if stages.iter().all(|stage| stage.winner().is_some()) {
                transfer = self.largest_surplus(&over);
                if transfer.is_none() {
                    let excludable = self.field.excludable().map(|(option, _)| option).collect();
                    let (last, ahead) = self.narrowed(excludable, Ord::min);
                    stages.extend(self.field.exclude_one_of(last, ahead));
                }
            }
            self.transfer(transfer.map(|it| it.option));
        } else {
            stages.extend(self.field.elect_remaining());
        }
        self.standings.push(Standing { votes, quota, surplus, stages, transfer });
        goes_on
    }

    fn largest_surplus(&self, over: &[(usize, u64)]) -> Option<Transfer> {
        let (tied, parted) =
            self.narrowed(over.iter().map(|&(option, _)| option).collect(), Ord::max);
        let option = tied.iter().copied().max_by_key(|&option| self.field.place_in_lot(option))?;
        Some(Transfer { option, by_lot: tied.len() > 1, by_earlier_stage: !parted.is_empty() })
    }

    /// Those of `options` with the `extreme` votes. A tie goes back to the latest stage at which they differed.
    /// Those that only such a stage has parted from them come second.
    fn narrowed(
        &self,
        options: Vec<usize>,
        extreme: fn(Vec<u64>, Vec<u64>) -> Vec<u64>,
    ) -> (Vec<usize>, Vec<usize>) {
        let history = |option: &usize| self.field.history(*option, &self.standings);
        let wanted = options.iter().map(history).reduce(extreme).unwrap_or_default();
        let is_level = |&option: &usize| wanted.first() == Some(&self.field.votes_of(option));
        options.into_iter().filter(is_level).partition(|option| history(option) == wanted)
    }

    /// Passes on the surplus of this option, if any, and the ballots of the excluded at their present value.
    fn transfer(&mut self, surplus_of: Option<usize>) {
        for (pile, (ranking, ballots)) in self.piles.iter_mut().zip(self.rankings.iter()) {
            let Some(holder) = pile.holder.map(usize::from) else { continue };
            if Some(holder) == surplus_of {
                let votes = u128::from(self.field.votes_of(holder));
                let value = u128::from(pile.value) * (votes - u128::from(self.quota)) / votes;
                *pile = give(&mut self.field, ranking, ballots, value as u32);
            } else if self.field.status(holder) == Status::Excluded {
                *pile = give(&mut self.field, ranking, ballots, pile.value);
            }
        }
        for (option, candidate) in self.field.candidates.iter_mut().enumerate() {
            if Some(option) == surplus_of {
                candidate.votes = self.quota;
            } else if candidate.status == Status::Excluded {
                candidate.votes = 0;
            }
        }
    }
}
