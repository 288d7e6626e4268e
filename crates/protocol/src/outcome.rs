//! Declaring what a question has decided, from its counts and the [`Rule`] that the manifest fixed.
//!
//! All arithmetic is on integers. `vectors/outcomes.json` has the edge cases.

use std::{cmp::Reverse, collections::BTreeSet};

use num_bigint::BigUint;
use serde::{Deserialize, Serialize};

pub use crate::ballot::{
    rule::{
        Base, Comparison, Decides, Fraction, MAX_DENOMINATOR, MAX_MAJORITIES, Method, Motion,
        Reserved, Rule, RuleError, Turnout,
    },
    seats::{Candidate, Seating},
};
use crate::{
    ballot::{Kind, Question},
    constituency::ConstituencyId,
    tally::{QuestionTally, Tally},
    weighting::{Ratio, Weighting},
};

/// A majority by the colleges' shares has this times its own denominator as its base, so that it needs a whole number.
const SHARES_SCALE: u64 = 1_000_000;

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
    /// The numbers for each of a motion's majorities, if it needs several or the round has a weighting.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub majorities: Vec<Majority>,
    /// Each option's votes by weight, in an election in which some ballots carry several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub weighted: Vec<u64>,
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
    /// The motion has all its majorities. These are the numbers of the first.
    Carried(Majority),
    /// It has not. These are the numbers of the first that it lacks.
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

/// The ballots for some questions, which all count alike: those of a bloc, or else everybody's.
#[derive(Clone, Debug)]
pub struct Returns {
    /// Their tally. Its rankings play no part.
    pub tally: Tally,
    /// How many were entitled to cast one.
    pub electorate: u64,
}

/// One question's part of some [`Returns`], and how it counts.
#[derive(Clone, Copy)]
struct Counted<'a> {
    counts: &'a [u64],
    ballots: u64,
    electorate: u64,
    weight: u64,
    college: Option<u16>,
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
                let majorities =
                    finding.several_majorities(asked, counted, tally.ballots, electorate);
                declarations.push(Self {
                    constituency,
                    question,
                    electorate,
                    turnout,
                    withdrawn,
                    majorities,
                    weighted: Vec::new(),
                    finding,
                });
            }
        }
        declarations
    }

    /// Decides a common question anew, from the returns of each bloc. The quorum is of members, and so stays as it is.
    pub fn weigh(&mut self, question: &Question, weighting: &Weighting, returns: &[Returns]) {
        let parts = Counted::of_blocs(self.question, weighting, returns);
        match self.finding {
            Finding::Carried(_) | Finding::Lost(_) => {
                self.majorities = majorities(question, &parts, Some(weighting));
                self.finding = decide(&self.majorities);
            }
            Finding::Elected { .. } if weighting.has_weights() => {
                let weighed = Returns::by_weight(self.question, question, weighting, returns);
                self.weighted = weighed.counts;
                self.finding = elect(question, &self.weighted, &self.withdrawn);
            }
            Finding::Elected { .. } | Finding::Inquorate { .. } | Finding::Transferable => {}
        }
    }
}

impl Finding {
    /// What a question's rule makes of its counts, if it has a rule and all ballots count alike. `turnout` is `ballots` with
    /// the spoiled ones.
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
            (Decides::Motion(_), _) => {
                decide(&majorities(question, &[Counted::alike(counted, ballots, electorate)], None))
            }
            (Decides::Seats(_), Kind::One | Kind::UpTo { .. }) => {
                elect(question, &counted.counts, withdrawn)
            }
            (Decides::Seats(_), Kind::Ranked { .. }) => Self::Transferable,
        })
    }

    /// The numbers behind a finding of [`Finding::of`], if it is about a motion that needs several majorities.
    pub fn several_majorities(
        &self,
        question: &Question,
        counted: &QuestionTally,
        ballots: u64,
        electorate: u64,
    ) -> Vec<Majority> {
        let all = majorities(question, &[Counted::alike(counted, ballots, electorate)], None);
        let is_decided = matches!(self, Self::Carried(_) | Self::Lost(_));
        if is_decided && all.len() > 1 { all } else { Vec::new() }
    }
}

impl Returns {
    /// The counts of the common `question` with this `number`, in which each ballot counts as often as its bloc's weight.
    pub fn by_weight(
        number: usize,
        question: &Question,
        weighting: &Weighting,
        of_blocs: &[Self],
    ) -> QuestionTally {
        let mut sum =
            QuestionTally { blank: 0, counts: vec![0; question.options.len()], rankings: None };
        for (bloc, returns) in weighting.blocs.iter().zip(of_blocs) {
            let (weight, Some(own)) = (u64::from(bloc.weight), returns.tally.questions.get(number))
            else {
                continue;
            };
            sum.blank += weight * own.blank;
            for (sum, count) in sum.counts.iter_mut().zip(&own.counts) {
                *sum += weight * count;
            }
        }
        sum
    }

    /// Each college's votes in favour and its base, for one `motion` of the common question with this `number`.
    pub fn by_college(
        number: usize,
        motion: Motion,
        weighting: &Weighting,
        of_blocs: &[Self],
    ) -> Vec<(u64, u64)> {
        by_college(motion, &Counted::of_blocs(number, weighting, of_blocs), weighting)
    }
}

impl Majority {
    /// Whether the votes in favour are enough.
    pub fn holds(self) -> bool {
        self.votes >= self.needed
    }
}

impl<'a> Counted<'a> {
    fn alike(counted: &'a QuestionTally, ballots: u64, electorate: u64) -> Self {
        Self { counts: &counted.counts, ballots, electorate, weight: 1, college: None }
    }

    fn of_blocs(question: usize, weighting: &Weighting, returns: &'a [Returns]) -> Vec<Self> {
        let mut parts = Vec::new();
        for (bloc, Returns { tally, electorate }) in weighting.blocs.iter().zip(returns) {
            parts.push(Self {
                counts: tally.questions.get(question).map_or(&[], |it| &it.counts),
                ballots: tally.ballots,
                electorate: *electorate,
                weight: bloc.weight.into(),
                college: bloc.college,
            });
        }
        parts
    }

    fn count(self, option: usize) -> u64 {
        self.counts.get(option).copied().unwrap_or(0)
    }
}

fn decide(majorities: &[Majority]) -> Finding {
    match majorities.iter().find(|majority| !majority.holds()) {
        Some(&lacking) => Finding::Lost(lacking),
        None => Finding::Carried(*majorities.first().expect("a motion needs a majority")),
    }
}

fn majorities(
    question: &Question,
    parts: &[Counted<'_>],
    weighting: Option<&Weighting>,
) -> Vec<Majority> {
    let mut majorities = Vec::new();
    for motion in question.rule.iter().flat_map(Rule::majorities) {
        let (votes, base) = match weighting.filter(|it| motion.is_by_shares(it)) {
            Some(weighting) => by_shares(motion, parts, weighting),
            None => votes_and_base(motion, parts),
        };
        majorities.push(Majority { votes, base, needed: motion.needed(base) });
    }
    majorities
}

fn votes_and_base(motion: Motion, parts: &[Counted<'_>]) -> (u64, u64) {
    let (mut votes, mut base) = (0, 0);
    for part in parts.iter().filter(|it| motion.college.is_none() || it.college == motion.college) {
        let weight = if motion.by_head { 1 } else { part.weight };
        votes += weight * part.count(0);
        base += weight
            * match motion.of {
                Base::Votes => part.count(0) + part.count(1),
                Base::Ballots => part.ballots,
                Base::Roll => part.electorate,
            };
    }
    (votes, base)
}

fn by_college(motion: Motion, parts: &[Counted<'_>], weighting: &Weighting) -> Vec<(u64, u64)> {
    let colleges = (0..).take(weighting.colleges.len());
    colleges
        .map(|college| votes_and_base(Motion { college: Some(college), ..motion }, parts))
        .collect()
}

/// Each college divides its share as its own votes are divided. The share of one whose base is 0 falls away.
fn by_shares(motion: Motion, parts: &[Counted<'_>], weighting: &Weighting) -> (u64, u64) {
    let (mut in_favour, mut cast) = (Ratio::zero(), Ratio::zero());
    for (college, (votes, base)) in
        weighting.colleges.iter().zip(by_college(motion, parts, weighting))
    {
        if let Some(share) = college.share.filter(|_| base > 0) {
            in_favour.add(share, votes, base);
            cast.add(share, 1, 1);
        }
    }
    let base = SHARES_SCALE * u64::from(motion.share.denominator);
    let (above, below) = (in_favour.above * cast.below * base, in_favour.below * cast.above);
    if below == BigUint::ZERO {
        return (0, base);
    }
    // The motion's share of this base is whole. So rounding in this direction never changes the outcome.
    let votes = match motion.needs {
        Comparison::AtLeast => above / below,
        Comparison::MoreThan => (above + &below - 1u8) / below,
    };
    (votes.try_into().unwrap_or(u64::MAX), base)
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
