//! Totals that were counted on paper or in a meeting. The record cannot prove them, but it does limit them.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_crypto::RoundId;
use parmix_protocol::{
    ballot::{Kind, Question},
    tally::{QuestionTally, RankingsBuilder},
};
use serde::{Deserialize, Serialize};

use crate::{files, names, plan::Naming};

/// As many digits of a round's id as the commands show.
const SHORTEST_ID: usize = 12;

/// Where ballots were counted by hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Counted {
    Paper,
    Meeting,
}

/// One question's totals from one place, as the file gives them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Added {
    pub from: Counted,
    /// The name of the constituency whose local question it is.
    pub constituency: Option<String>,
    pub question: Naming,
    /// All of them, blank and spoiled ones included.
    ballots: u32,
    #[serde(default)]
    blank: u32,
    #[serde(default)]
    spoiled: u32,
    /// By the options' titles, since a paper may list them in another order than the manifest.
    #[serde(default)]
    votes: BTreeMap<String, u32>,
    #[serde(default)]
    rankings: Vec<Pile>,
}

/// The ballots that gave one ranking.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Pile {
    order: Vec<String>,
    ballots: u32,
}

/// The count of one question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// Ballots that are not spoiled, blank ones included.
    pub ballots: u64,
    pub spoiled: u64,
    #[serde(flatten)]
    pub tally: QuestionTally,
}

impl Counts {
    pub fn turnout(&self) -> u64 {
        self.ballots + self.spoiled
    }

    /// The ballots that chose something.
    pub fn chose(&self) -> u64 {
        self.ballots.saturating_sub(self.tally.blank)
    }

    pub fn add(&mut self, other: &Self) {
        self.ballots += other.ballots;
        self.spoiled += other.spoiled;
        self.tally.merge(other.tally.clone());
    }
}

/// Fails unless the file names `round`. Last year's totals would fit this year's questions.
pub fn read(path: Option<&Path>, round: RoundId) -> Result<Vec<Added>> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct File {
        round: Option<String>,
        totals: Vec<Added>,
    }
    let Some(path) = path else { return Ok(Vec::new()) };
    let file: File = files::read_toml(path)?.with_context(|| {
        format!("{} is no file of totals; see `parmix report --help`", path.display())
    })?;
    let Some(named) = file.round.filter(|named| named.len() >= SHORTEST_ID) else {
        bail!(
            "{} does not say which round it is for. If these are the totals of this very vote, begin it with the \
             line round = \"{round:.SHORTEST_ID$}\"",
            path.display()
        );
    };
    ensure!(
        round.to_string().starts_with(&named),
        "{} has the totals of round {named:?}, and this is round {round:.SHORTEST_ID$}; move it away",
        path.display()
    );
    Ok(file.totals)
}

impl Added {
    /// These totals as a count of `question`, if some pile of ballots could have given them.
    pub fn counts(&self, question: &Question) -> Result<Counts> {
        let [all, blank, spoiled] = [self.ballots, self.blank, self.spoiled].map(u64::from);
        let chose = all.checked_sub(blank + spoiled);
        let chose = chose.context("ballots must include the blank and the spoiled ones")?;
        let mut counts = vec![0; question.options.len()];
        let mut count = |option: u16, more: u32| {
            if let Some(count) = counts.get_mut(usize::from(option)) {
                *count += u64::from(more);
            }
        };
        let (rankings, most_each) = match question.kind {
            Kind::One | Kind::UpTo { .. } => {
                ensure!(self.rankings.is_empty(), "it is not ranked, so give votes");
                let mut named = BTreeSet::new();
                for (title, &votes) in &self.votes {
                    let option = option_called(question, title)?;
                    ensure!(named.insert(option), "votes has {title:?} twice, in two spellings");
                    count(option, votes);
                }
                (None, question.kind.max() as u64)
            }
            Kind::Ranked { .. } => {
                ensure!(self.votes.is_empty(), "it is ranked, so give rankings");
                let mut rankings = RankingsBuilder::default();
                for pile in &self.rankings {
                    let order = pile.order(question)?;
                    count(
                        *order.first().context("a ranking is empty; count it as blank")?,
                        pile.ballots,
                    );
                    if pile.ballots > 0 {
                        rankings.add(&order, pile.ballots.into());
                    }
                }
                (Some(rankings.finish()), 1)
            }
        };
        let sum: u64 = counts.iter().sum();
        let fits =
            (chose..=chose * most_each).contains(&sum) && counts.iter().all(|&it| it <= chose);
        ensure!(
            fits,
            "{chose} ballots that are neither blank nor spoiled cannot give these {sum} votes"
        );
        Ok(Counts {
            ballots: chose + blank,
            spoiled,
            tally: QuestionTally { blank, counts, rankings },
        })
    }
}

impl Pile {
    fn order(&self, question: &Question) -> Result<Vec<u16>> {
        let mut order = Vec::new();
        for title in &self.order {
            let option = option_called(question, title)?;
            ensure!(!order.contains(&option), "a ranking has {title:?} twice");
            order.push(option);
        }
        let most = question.kind.max();
        ensure!(order.len() <= most, "a ranking may have {most} options at most");
        Ok(order)
    }
}

fn option_called(question: &Question, title: &str) -> Result<u16> {
    let titles = Vec::from_iter(question.options.iter().map(|option| &*option.title));
    let option = names::find(titles.iter().copied(), title);
    Ok(option
        .with_context(|| format!("{title:?} must be exactly one of the options {titles:?}"))?
        .try_into()?)
}
