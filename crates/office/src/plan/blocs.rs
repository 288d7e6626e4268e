//! A weighted vote's blocs: the constituencies that count alike, and the crowd that each must have.

use anyhow::{Result, ensure};
use parmix_protocol::{
    constituency::ConstituencyId,
    weighting::{Bloc, LEAST_SECRET_CROWD, Weighting},
};

use super::{Plan, colleges::Colleges, turnout::Limits};
use crate::output::some_of;

/// The least `fewest_ballots` that leaves a secret bloc its crowd.
const FEWEST_SECRET: u32 = 2 * LEAST_SECRET_CROWD - 1;

/// One constituency's settings, and its numbers in this vote.
pub struct Standing<'a> {
    pub name: &'a str,
    pub weight: u32,
    pub is_open: bool,
    pub fewest_ballots: Option<u32>,
    /// Its members who may vote.
    pub entitled: u32,
    /// Those of them who are no late members, and have given no proxy.
    pub in_person: u32,
    /// Its lowest turnout.
    pub expected: u32,
}

impl Plan {
    /// There is none if all ballots count alike, and all are secret.
    pub(super) fn weighting(
        &self,
        parts: &[Standing<'_>],
        colleges: Colleges,
    ) -> Result<Option<Weighting>> {
        if colleges.list.is_empty() && parts.iter().all(|part| part.weight == 1 && !part.is_open) {
            return Ok(None);
        }
        ensure!(
            self.paper_ballots == 0,
            "paper ballots cannot be counted by weight, by college or openly; take paper_ballots out"
        );
        for (at, college) in (0..).zip(&colleges.list) {
            let mut own = parts.iter().zip(&colleges.of_parts).filter(|(_, it)| **it == Some(at));
            ensure!(
                !colleges.are_needed.contains(&at) || own.any(|(part, _)| part.entitled > 0),
                "nobody in {:?} may vote this time, so a motion that needs their majority could never be carried. Look \
                 for them in the electorate's list, or take that majority out",
                &*college.name
            );
        }
        let mut blocs = Vec::<Bloc>::new();
        for ((id, part), &college) in (0..).map(ConstituencyId).zip(parts).zip(&colleges.of_parts) {
            let (weight, open) = (part.weight, part.is_open);
            let is_alike = |bloc: &&mut Bloc| {
                (bloc.weight, bloc.college, bloc.open) == (weight, college, false)
            };
            match blocs.iter_mut().find(is_alike).filter(|_| !open) {
                Some(bloc) => bloc.constituencies.push(id),
                None => {
                    let Limits { min_inputs, assumed_known } = Limits::NONE;
                    blocs.push(Bloc {
                        constituencies: vec![id],
                        weight,
                        college,
                        open,
                        assumed_known,
                        min_inputs,
                    });
                }
            }
        }
        let (mut tiny, mut never) = (Vec::new(), Vec::new());
        for bloc in blocs.iter_mut().filter(|bloc| !bloc.open) {
            let own =
                Vec::from_iter(bloc.constituencies.iter().filter_map(|id| parts.get(id.index())));
            let sum = |of: fn(&Standing<'_>) -> u32| own.iter().map(|part| of(part)).sum::<u32>();
            let (entitled, expected) = (sum(|it| it.entitled), sum(|it| it.expected));
            let fewest =
                own.iter().filter_map(|part| part.fewest_ballots.or(self.fewest_ballots)).max();
            let usual = Limits::new(expected, Some(fewest.unwrap_or(0).max(FEWEST_SECRET)));
            let names = Vec::from_iter(own.iter().map(|part| part.name)).join(" + ");
            if (1..usual.min_inputs).contains(&sum(|it| it.in_person))
                || (entitled > 0 && sum(|it| it.in_person) == 0)
            {
                never.push(format!("{names:?}"));
            } else if entitled > 0 && usual.are_tiny() && fewest.is_none() {
                tiny.push(format!("{names:?} ({expected} of {entitled})"));
            }
            Limits { min_inputs: bloc.min_inputs, assumed_known: bloc.assumed_known } =
                self.guarded(usual, expected, entitled);
        }
        ensure!(
            never.is_empty(),
            "too few can vote in {} to keep a ballot secret, and no others count alike, so one ballot there would abort the \
             vote. If it may be known how they vote, put open = true under [constituency.NAME]. Otherwise give them the \
             weight and the college of others, or lower fewest_ballots to no less than {FEWEST_SECRET}",
            some_of(&never)
        );
        ensure!(
            tiny.is_empty(),
            "ballots hide only among those of the same weight and college, and at the lowest turnout too few take part in \
             {}. If it may be known how they vote, put open = true under [constituency.NAME]. To keep it secret all the \
             same, say there how few ballots may be opened, as in fewest_ballots = 5",
            some_of(&tiny)
        );
        Ok(Some(Weighting { blocs, colleges: colleges.list }))
    }
}
