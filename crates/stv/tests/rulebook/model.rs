//! A Scottish count as a returning officer would make it, from `docs/elections.md` and rules 45 to 52 of the Scottish
//! Local Government Elections Order 2007. It shares no code with the counter.

use std::{cmp::Reverse, collections::BTreeSet};

use super::Election;

const WHOLE: u128 = 100_000;

type Candidates = BTreeSet<u16>;

struct Parcel<'a> {
    ranking: &'a [u16],
    papers: u128,
    value: u128,
    holder: Option<u16>,
}

/// Every way to fill the seats that gives each category its own.
fn lawful_councils(election: &Election, standing: &Candidates, seats: usize) -> Vec<Candidates> {
    let subset = |bits: u32| standing.iter().copied().filter(|it| bits >> it & 1 == 1).collect();
    let mut councils: Vec<Candidates> = (0..1 << election.lot.len()).map(subset).collect();
    councils.retain(|council| council.len() == seats.min(standing.len()));
    for category in &election.rule.reserved {
        let among =
            |set: &Candidates| category.options.iter().filter(|it| set.contains(it)).count();
        councils.retain(|council| among(council) >= among(standing).min(category.seats.into()));
    }
    councils
}

pub fn winners(election: &Election) -> Candidates {
    let seats = election.question().seats().unwrap();
    let mut continuing = Candidates::from_iter(election.lot.iter().copied());
    continuing.retain(|it| !election.withdrawn.contains(it));
    let councils = lawful_councils(election, &continuing, seats);
    let next =
        |ranking: &[u16], among: &Candidates| ranking.iter().copied().find(|it| among.contains(it));
    let mut parcels = Vec::from_iter(election.piles.iter().map(|(ranking, papers)| Parcel {
        ranking,
        papers: (*papers).into(),
        value: WHOLE,
        holder: next(ranking, &continuing),
    }));
    parcels.retain(|parcel| parcel.holder.is_some());
    let valid: u128 = parcels.iter().map(|parcel| parcel.papers).sum();
    let quota = (valid / (seats as u128 + 1) + 1) * WHOLE;
    let mut elected = Candidates::new();
    if valid == 0 {
        return elected;
    }
    // Each candidate's votes at every stage, the latest first.
    let mut votes = vec![Vec::new(); election.lot.len()];
    loop {
        for (candidate, own) in (0..).zip(&mut votes) {
            let held = parcels.iter().filter(|parcel| parcel.holder == Some(candidate));
            own.insert(0, held.map(|parcel| parcel.papers * parcel.value).sum::<u128>());
        }
        let now = |it: u16| votes[usize::from(it)][0];
        let rank =
            |it: &u16| (&votes[usize::from(*it)], election.lot.iter().position(|own| own == it));
        let has_seat = |it: &u16, elected: &Candidates| {
            councils.iter().any(|council| council.contains(it) && council.is_superset(elected))
        };
        let mut best_first = Vec::from_iter(continuing.iter().copied());
        best_first.sort_by_key(|it| Reverse(rank(it)));
        let none_must_go = continuing.iter().all(|it| has_seat(it, &elected));
        for candidate in best_first {
            if none_must_go && now(candidate) >= quota && has_seat(&candidate, &elected) {
                elected.insert(candidate);
                continuing.remove(&candidate);
            }
        }
        if elected.len() == seats {
            return elected;
        }
        let left = &elected | &continuing;
        if left.len() <= seats {
            return left;
        }
        let largest = elected.iter().copied().filter(|&it| now(it) > quota).max_by_key(rank);
        let mut moving = continuing.clone();
        moving.retain(|it| !has_seat(it, &elected));
        if let Some(largest) = largest.filter(|_| moving.is_empty()) {
            for parcel in parcels.iter_mut().filter(|parcel| parcel.holder == Some(largest)) {
                parcel.value = parcel.value * (now(largest) - quota) / now(largest);
            }
            moving.insert(largest);
        } else if moving.is_empty() {
            let can_go = |it: &u16| {
                councils.iter().any(|council| !council.contains(it) && council.is_subset(&left))
            };
            moving.insert(continuing.iter().copied().filter(can_go).min_by_key(rank).unwrap());
        }
        continuing = &continuing - &moving;
        for parcel in &mut parcels {
            if parcel.holder.is_some_and(|holder| moving.contains(&holder)) {
                parcel.holder = next(parcel.ranking, &continuing);
            }
        }
    }
}
