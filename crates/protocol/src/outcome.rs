//! Declaring what a question has decided, from its counts and the [`Rule`] that the manifest fixed.
//!
//! All arithmetic is on integers. `vectors/outcomes.json` has the edge cases.

use std::{cmp::Reverse, collections::BTreeSet};

use serde::{Deserialize, Serialize};

pub use crate::ballot::{
    rule::{
        Base, Comparison, Decides, Fraction, MAX_DENOMINATOR, Method, Motion, Reserved, Rule,
        RuleError, Turnout,
    },
    seats::{Candidate, Seating},
};
use crate::{
    ballot::{Kind, Question},
    constituency::ConstituencyId,
    tally::{QuestionTally, Tally},
};

/// What one question has decided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Declaration {
    /// The constituency whose local question it is. A common question has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub constituency: Option<ConstituencyId>,
    /// The question's position among the common questions, or among that constituency's.
    pub question: usize,
    /// The members who were entitled to answer it.
    pub electorate: u64,
    /// Those who took part, with a blank or a spoiled ballot too.
    pub turnout: u64,
    /// The options that withdrew, in ascending order. The tally still has their votes, but they fill no seat.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawn: Vec<u16>,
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
        constituency: Option<ConstituencyId>,
        questions: &[Question],
        tally: &Tally,
        electorate: u64,
        withdrawn: &BTreeSet<Candidate>,
    ) -> Vec<Self> {
        let turnout = tally.ballots + tally.spoiled;
        let mut declarations = Vec::new();
        for (question, (asked, counted)) in questions.iter().zip(&tally.questions).enumerate() {
            let candidate = |option| Candidate { constituency, question: question as u32, option };
            let withdrawn = withdrawn.range(candidate(0)..=candidate(u16::MAX));
            let withdrawn = Vec::from_iter(withdrawn.map(|candidate| candidate.option));
            if let Some(finding) =
                Finding::of(asked, counted, &withdrawn, tally.ballots, turnout, electorate)
            {
                declarations.push(Self {
                    constituency,
                    question,
                    electorate,
                    turnout,
                    withdrawn,
                    finding,
                });
            }
        }
        declarations
    }
}

impl Finding {
    /// What a question's rule makes of its counts, if it has a rule. `turnout` is `ballots` with the spoiled ones.
    pub fn of(
        question: &Question,
        counted: &QuestionTally,
        withdrawn: &[u16],
        ballots: u64,
        turnout: u64,
        electorate: u64,
    ) -> Option<Self> {
        let rule = question.rule.as_ref()?;
        let needed = rule.least_turnout.map_or(0, |least| least.needed(electorate));
        if turnout < needed {
            return Some(Self::Inquorate { needed });
        }
        Some(match (rule.decides, question.kind) {
            (Decides::Motion(motion), _) => decide(motion, counted, ballots, electorate),
            (Decides::Seats(_), Kind::One | Kind::UpTo { .. }) => {
                elect(question, &counted.counts, withdrawn)
            }
            (Decides::Seats(_), Kind::Ranked { .. }) => Self::Transferable,
        })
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

/// Seats go by the most votes, to each option for which one is left. An option is elected if it gets one in every order
/// of those with equal votes, and tied if it gets one only in some.
fn elect(question: &Question, counts: &[u64], withdrawn: &[u16]) -> Finding {
    let may_win =
        |option: usize| counts.get(option) > Some(&0) && !withdrawn.contains(&(option as u16));
    let mut standing = Vec::from_iter((0..counts.len()).filter(|&option| may_win(option)));
    standing.sort_by_key(|&option| Reverse(counts.get(option)));
    let mut seating = Seating::new(question, may_win);
    let (mut elected, mut tied) = (Vec::new(), Vec::new());
    for level in standing.chunk_by(|&a, &b| counts.get(a) == counts.get(b)) {
        let hopeful = Vec::from_iter(level.iter().copied().filter(|&it| seating.has_room_for(it)));
        hopeful.iter().for_each(|&option| seating.add(option));
        for option in hopeful {
            let list = if seating.needs(option) { &mut elected } else { &mut tied };
            list.push(option as u16);
        }
    }
    Finding::Elected { elected, tied }
}
