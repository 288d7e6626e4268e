//! Declaring what a question has decided, from its counts and the [`Rule`] that the manifest fixed.
//!
//! All arithmetic is on integers. `vectors/outcomes.json` has the edge cases.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

pub use crate::ballot::rule::{
    Base, Comparison, Decides, Fraction, MAX_DENOMINATOR, Motion, Rule, RuleError, Turnout,
};
use crate::{
    ballot::{Kind, Question},
    tally::{QuestionTally, Tally},
};

/// What one question has decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Declaration {
    /// The constituency whose local question it is. A common question has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constituency: Option<u16>,
    /// The question's position among the common questions, or among that constituency's.
    pub question: usize,
    /// The members who were entitled to answer it.
    pub electorate: u64,
    /// Those who took part, with a blank or a spoiled ballot too.
    pub turnout: u64,
    /// What follows by its rule.
    #[serde(flatten)]
    pub finding: Finding,
}

/// What follows from a question's counts by its rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "finding", rename_all = "kebab-case")]
pub enum Finding {
    /// Too few took part, so the question decides nothing.
    Inquorate {
        /// How many had to.
        needed: u64,
    },
    /// The motion has its majority.
    Carried(Majority),
    /// It has not.
    Lost(Majority),
    /// The seats go to the options with the most votes.
    Elected {
        /// The options that have a seat, the most votes first. One with no vote never has.
        elected: Vec<u16>,
        /// The options that are tied for the seats that are left. The organisation's own rules must settle that.
        tied: Vec<u16>,
    },
    /// The seats are filled by single transferable vote, which `parmix-stv` counts from the rankings.
    Transferable,
}

/// The numbers that decide a motion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Majority {
    /// The votes in favour.
    pub votes: u64,
    /// What the rule takes its share of.
    pub base: u64,
    /// The fewest votes in favour that are enough, of that base.
    pub needed: u64,
}

impl Declaration {
    /// The declarations of those `questions` that have a rule. `tally` counts all who answered them.
    pub fn all(
        constituency: Option<u16>,
        questions: &[Question],
        tally: &Tally,
        electorate: u64,
    ) -> Vec<Self> {
        let turnout = tally.ballots + tally.spoiled;
        let mut declarations = Vec::new();
        for (number, (question, counted)) in questions.iter().zip(&tally.questions).enumerate() {
            let Some(rule) = question.rule else { continue };
            let needed = rule.least_turnout.map_or(0, |least| least.needed(electorate));
            let finding = match (rule.decides, question.kind) {
                _ if turnout < needed => Finding::Inquorate { needed },
                (Decides::Motion(motion), _) => decide(motion, counted, tally.ballots, electorate),
                (Decides::Seats(seats), Kind::One | Kind::UpTo { .. }) => {
                    elect(seats.into(), &counted.counts)
                }
                (Decides::Seats(_), Kind::Ranked { .. }) => Finding::Transferable,
            };
            declarations.push(Self {
                constituency,
                question: number,
                electorate,
                turnout,
                finding,
            });
        }
        declarations
    }
}

fn decide(motion: Motion, counted: &QuestionTally, ballots: u64, electorate: u64) -> Finding {
    let count = |option: usize| counted.counts.get(option).copied().unwrap_or(0);
    let (votes, against) = (count(0), count(1));
    let base = match motion.of {
        Base::Votes => votes + against,
        Base::Ballots => ballots,
        Base::Roll => electorate,
    };
    let majority = Majority { votes, base, needed: motion.needed(base) };
    if votes >= majority.needed { Finding::Carried(majority) } else { Finding::Lost(majority) }
}

fn elect(seats: usize, counts: &[u64]) -> Finding {
    let mut standing = Vec::from_iter((0..).zip(counts.iter().copied()));
    standing.sort_by_key(|&(option, votes)| (Reverse(votes), option));
    // An option is elected only if it beats the best of those that get no seat, or 0 if there are none.
    let to_beat = standing.get(seats).map_or(0, |&(_, votes)| votes);
    let (mut elected, mut tied) = (Vec::new(), Vec::new());
    for (option, votes) in standing {
        if votes > to_beat {
            elected.push(option);
        } else if votes == to_beat && votes > 0 && elected.len() < seats {
            tied.push(option);
        }
    }
    Finding::Elected { elected, tied }
}
