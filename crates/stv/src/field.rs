//! Who is still in the count, and what reserved seats and the lot mean for them. Both methods share this.

use std::{cmp::Reverse, collections::BTreeMap};

use parmix_protocol::{ballot::Question, outcome::Seating};

use crate::stages::{Stage, Standing};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Status {
    Hopeful,
    Elected,
    Excluded,
}

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub(crate) status: Status,
    pub(crate) votes: u64,
    place_in_lot: usize,
}

pub(crate) struct Field {
    pub(crate) seats: usize,
    pub(crate) candidates: Vec<Candidate>,
    elected: Seating,
    /// The elected together with the hopefuls.
    not_excluded: Seating,
    /// For a hopeful that has the quota and no seat: those that took it with as many votes, and more at an earlier stage.
    beaten: BTreeMap<usize, Vec<usize>>,
}

impl Field {
    /// There is none unless the lot has each option once.
    pub(crate) fn new(question: &Question, withdrawn: &[u16], lot: &[u16]) -> Option<Self> {
        let stands = |option: usize| !withdrawn.contains(&(option as u16));
        let elected = Seating::new(question, stands);
        let (mut candidates, mut not_excluded) = (Vec::new(), elected.clone());
        for option in 0..question.options.len() {
            let place_in_lot = lot.iter().position(|&drawn| usize::from(drawn) == option)?;
            let status = if stands(option) { Status::Hopeful } else { Status::Excluded };
            if status == Status::Hopeful {
                not_excluded.add(option);
            }
            candidates.push(Candidate { status, votes: 0, place_in_lot });
        }
        let seats = question.seats()?;
        let is_whole = lot.len() == candidates.len();
        is_whole.then_some(Self {
            seats,
            candidates,
            elected,
            not_excluded,
            beaten: BTreeMap::new(),
        })
    }

    pub(crate) fn status(&self, option: usize) -> Status {
        self.candidates.get(option).map_or(Status::Excluded, |candidate| candidate.status)
    }

    pub(crate) fn votes_of(&self, option: usize) -> u64 {
        self.candidates.get(option).map_or(0, |candidate| candidate.votes)
    }

    /// Of two that are tied, the earlier in the lot loses.
    pub(crate) fn place_in_lot(&self, option: usize) -> usize {
        self.candidates.get(option).map_or(0, |candidate| candidate.place_in_lot)
    }

    pub(crate) fn votes(&self) -> Vec<u64> {
        self.candidates.iter().map(|candidate| candidate.votes).collect()
    }

    /// Each option with this status, and its votes.
    pub(crate) fn all(&self, status: Status) -> impl Iterator<Item = (usize, u64)> {
        let numbered = self.candidates.iter().enumerate();
        numbered.filter(move |(_, it)| it.status == status).map(|(option, it)| (option, it.votes))
    }

    pub(crate) fn open_seats(&self) -> usize {
        self.seats.saturating_sub(self.all(Status::Elected).count())
    }

    /// Whether a seat is left, and more hopefuls than seats.
    pub(crate) fn is_contested(&self) -> bool {
        self.open_seats() > 0 && self.all(Status::Hopeful).count() > self.open_seats()
    }

    /// The hopefuls that no reserved seat needs. A contested count always has one.
    pub(crate) fn excludable(&self) -> impl Iterator<Item = (usize, u64)> {
        self.all(Status::Hopeful).filter(|&(option, _)| !self.not_excluded.needs(option))
    }

    pub(crate) fn reaching(&self, quota: u64) -> Vec<usize> {
        let reached = self.all(Status::Hopeful).filter(|&(_, votes)| votes >= quota);
        reached.map(|(option, _)| option).collect()
    }

    /// An option's votes now, and then at each `earlier` stage from the latest back. Options compare as these do, and
    /// only the lot can part two whose histories are equal.
    pub(crate) fn history(&self, option: usize, earlier: &[Standing]) -> Vec<u64> {
        let before = earlier.iter().rev().filter_map(|standing| standing.votes.get(option));
        [self.votes_of(option)].into_iter().chain(before.copied()).collect()
    }

    /// Elects the hopefuls that have the quota. If reserved seats leave no room for all, the most votes come first.
    /// `earlier` has the stages by which the method breaks a tie before it draws the lot.
    pub(crate) fn elect(&mut self, quota: u64, earlier: &[Standing]) -> Vec<Stage> {
        let mut reached = self.reaching(quota);
        reached.sort_by_cached_key(|&option| {
            Reverse((self.history(option, earlier), self.place_in_lot(option)))
        });
        let (mut winners, mut lost_by_lot) = (Vec::new(), Vec::new());
        for option in reached {
            if self.elected.has_room_for(option) {
                self.set(option, Status::Elected);
                winners.push(option);
                winners.sort_unstable();
                continue;
            }
            let history = self.history(option, earlier);
            let took_its_seat = |&winner: &usize| {
                let mut others = self.elected.clone();
                others.remove(winner);
                self.votes_of(winner) == self.votes_of(option) && others.has_room_for(option)
            };
            let rivals = winners.iter().copied().filter(took_its_seat);
            let (tied_with, behind): (Vec<_>, _) =
                rivals.partition(|&winner| self.history(winner, earlier) == history);
            if tied_with.is_empty() {
                self.beaten.insert(option, behind);
            } else {
                lost_by_lot.push(self.exclude(option, tied_with, behind));
            }
        }
        let stage = |option| Stage::Elected { option, votes: self.votes_of(option), quota };
        winners.into_iter().map(stage).chain(lost_by_lot).collect()
    }

    /// Excludes the one of `tied` that the lot chooses. An earlier stage has put them `behind` others with as many votes.
    pub(crate) fn exclude_one_of(
        &mut self,
        mut tied: Vec<usize>,
        behind: Vec<usize>,
    ) -> Vec<Stage> {
        let chosen = tied.iter().copied().min_by_key(|&option| self.place_in_lot(option));
        tied.retain(|&option| Some(option) != chosen);
        Vec::from_iter(chosen.map(|option| self.exclude(option, tied, behind)))
    }

    fn exclude(&mut self, option: usize, tied_with: Vec<usize>, behind: Vec<usize>) -> Stage {
        self.set(option, Status::Excluded);
        let votes = self.votes_of(option);
        let is_below = |(other, theirs)| theirs < votes && !tied_with.contains(&other);
        let is_last = !self.all(Status::Hopeful).any(is_below);
        Stage::Excluded { option, votes, tied_with, behind, is_last }
    }

    /// Excludes each hopeful for which all the seats that are left are reserved for others.
    pub(crate) fn pass_over(&mut self) -> Vec<Stage> {
        let mut seatless = Vec::from_iter(self.all(Status::Hopeful));
        seatless.retain(|&(option, _)| !self.elected.has_room_for(option));
        seatless.iter().for_each(|&(option, _)| self.set(option, Status::Excluded));
        let stage = |(option, votes)| {
            let behind = self.beaten.remove(&option).unwrap_or_default();
            Stage::PassedOver { option, votes, behind }
        };
        seatless.into_iter().map(stage).collect()
    }

    /// Ends a count that is no longer contested.
    pub(crate) fn elect_remaining(&mut self) -> Vec<Stage> {
        let remaining = Vec::from_iter(self.all(Status::Hopeful).take(self.open_seats()));
        remaining.iter().for_each(|&(option, _)| self.set(option, Status::Elected));
        remaining.into_iter().map(|(option, votes)| Stage::Remaining { option, votes }).collect()
    }

    fn set(&mut self, option: usize, status: Status) {
        let Some(candidate) = self.candidates.get_mut(option) else { return };
        candidate.status = status;
        match status {
            Status::Elected => self.elected.add(option),
            Status::Excluded => self.not_excluded.remove(option),
            Status::Hopeful => {}
        }
    }
}
