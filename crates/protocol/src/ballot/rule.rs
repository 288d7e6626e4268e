//! The rule by which a question's outcome is declared. It is in the manifest, so nobody can choose it after the count.

use std::{collections::BTreeSet, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{Form, Kind, Question};
use crate::text::Text;

/// The largest denominator. Any count times this is exact even in JavaScript's numbers.
pub const MAX_DENOMINATOR: u32 = 1_000_000;
/// The most majorities that one motion may need.
pub const MAX_MAJORITIES: usize = 128;

/// What a question decides, and the turnout without which it decides nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    /// A motion or an election.
    pub decides: Decides,
    /// Further majorities, all of which a motion needs too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also: Vec<Motion>,
    /// The quorum. Blank and spoiled ballots count towards it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least_turnout: Option<Turnout>,
    /// How a ranked election is counted, if not by Meek's method.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub method: Option<Method>,
    /// Those of an election's seats that only some options can fill.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reserved: Vec<Reserved>,
}

/// A way to count the single transferable vote, other than Meek's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// As in Scotland's council elections.
    Scottish,
}

/// The least number of seats that go to a category. Its options can win the other seats too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reserved {
    /// What the category is called.
    pub category: Text,
    /// Its seats. Any that it cannot fill are open to all.
    pub seats: u16,
    /// Its options, in ascending order. No option is in two categories.
    pub options: Vec<u16>,
}

/// What a question decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Decides {
    /// Whether a motion is carried. The options are For, Against and perhaps Abstain, in that order.
    Motion(Motion),
    /// Who fills so many seats: those with the most votes, or in a ranked question by single transferable vote.
    Seats(u16),
}

/// The votes in favour that carry a motion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Motion {
    /// Whether exactly the share is enough.
    pub needs: Comparison,
    /// The share.
    pub share: Fraction,
    /// What it is a share of.
    pub of: Base,
    /// The position of the college whose votes alone count for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub college: Option<u16>,
    /// Whether each ballot counts once, whatever the weights and the colleges' shares.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_head: bool,
}

/// How the votes in favour must compare with a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Comparison {
    /// Exactly the share is too little.
    MoreThan,
    /// Exactly the share is enough.
    AtLeast,
}

/// What a motion's share is taken of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Base {
    /// The votes for and against. Abstentions and blanks have no effect.
    Votes,
    /// All ballots that are not spoiled, so abstentions and blanks weigh as votes against.
    Ballots,
    /// All who were entitled to vote on the question, so staying away weighs as a vote against.
    Roll,
}

/// A least turnout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Turnout {
    /// At least so many members.
    Members(u32),
    /// At least this share of those entitled.
    Share(Fraction),
}

/// A share above 0 and at most 1. It is never turned into a decimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Fraction {
    pub numerator: u32,
    pub denominator: u32,
}

/// Why a rule cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RuleError {
    #[error("a motion takes one choice among For, Against and perhaps Abstain, in that order")]
    MotionOptions,
    #[error("only a motion can need several majorities, and at most {MAX_MAJORITIES}")]
    Majorities,
    #[error("there must be at least 1 seat, and fewer seats than options")]
    Seats,
    #[error("a method of counting goes with a ranked question that has seats")]
    Method,
    #[error(
        "each category needs at least 1 seat and as many candidates as seats, and together they may reserve no more \
         seats than the election has"
    )]
    ReservedSeats,
    #[error(
        "a category lists options of its question, in order, and no option may be in two categories"
    )]
    ReservedOptions,
    #[error("a share must be above 0 and at most 1, with a denominator of a million at most")]
    Share,
    #[error("no motion can get more than all the votes; write \"at least\"")]
    Unreachable,
    #[error(
        "write the majority like \"more than half of the votes\", \"at least 2/3 of the ballots\" or \
         \"at least 40% of the roll\""
    )]
    MotionSyntax,
    #[error("write the least turnout like \"10%\", \"1/3\" or \"50 members\", and above 0")]
    TurnoutSyntax,
}

impl Rule {
    /// A rule with the usual count, and no reserved seats.
    pub fn new(decides: Decides, least_turnout: Option<Turnout>) -> Self {
        Self { decides, also: Vec::new(), least_turnout, method: None, reserved: Vec::new() }
    }

    /// An election with no least turnout.
    pub fn seats(seats: u16) -> Self {
        Self::new(Decides::Seats(seats), None)
    }

    /// All the majorities that it needs, if it is a motion's.
    pub fn majorities(&self) -> impl Iterator<Item = Motion> {
        let first = match self.decides {
            Decides::Motion(motion) => Some(motion),
            Decides::Seats(_) => None,
        };
        first.into_iter().chain(self.also.iter().copied())
    }

    /// Whether protocol version 3 has all that it uses.
    pub(crate) fn is_of_version_3(&self) -> bool {
        self.method.is_none() && self.reserved.is_empty()
    }

    fn check_reserved(&self, options: usize) -> Result<(), RuleError> {
        let mut left = match self.decides {
            Decides::Seats(seats) => seats,
            Decides::Motion(_) => 0,
        };
        let mut seen = BTreeSet::new();
        for category in &self.reserved {
            if !(1..=category.options.len().min(left.into())).contains(&category.seats.into()) {
                return Err(RuleError::ReservedSeats);
            }
            left -= category.seats;
            let is_new = |&option: &u16| usize::from(option) < options && seen.insert(option);
            if !(category.options.is_sorted() && category.options.iter().all(is_new)) {
                return Err(RuleError::ReservedOptions);
            }
        }
        Ok(())
    }

    pub(crate) fn check(&self, kind: Kind, options: usize) -> Result<(), RuleError> {
        self.check_reserved(options)?;
        let most_others = match self.decides {
            Decides::Motion(_) => MAX_MAJORITIES - 1,
            Decides::Seats(_) => 0,
        };
        if self.also.len() > most_others {
            return Err(RuleError::Majorities);
        }
        self.also.iter().try_for_each(|motion| motion.check())?;
        let is_transferable =
            matches!((self.decides, kind), (Decides::Seats(_), Kind::Ranked { .. }));
        if self.method.is_some() && !is_transferable {
            return Err(RuleError::Method);
        }
        match self.least_turnout {
            Some(Turnout::Share(share)) => share.check()?,
            Some(Turnout::Members(0)) => return Err(RuleError::TurnoutSyntax),
            Some(Turnout::Members(_)) | None => {}
        }
        match (self.decides, kind) {
            (Decides::Motion(motion), Kind::One) if (2..=3).contains(&options) => motion.check(),
            (Decides::Motion(_), _) => Err(RuleError::MotionOptions),
            (Decides::Seats(seats), _) if (1..options).contains(&seats.into()) => Ok(()),
            (Decides::Seats(_), _) => Err(RuleError::Seats),
        }
    }

    /// The rule in plain sentences, with the question's own names for its options. `form` is given for a common question.
    pub fn in_words(&self, question: &Question, form: Option<&Form>) -> String {
        let weighting = form.and_then(|form| form.weighting.as_ref());
        let option = |at: usize| question.options.get(at).map_or("", |option| &*option.title);
        let mut words = match self.decides {
            Decides::Motion(_) => {
                let (yes, no) = (option(0), option(1));
                let majorities =
                    self.majorities().map(|motion @ Motion { needs, share, of, .. }| {
                        let base = match of {
                            Base::Votes => format!("the votes for \"{yes}\" and \"{no}\" together"),
                            Base::Ballots => {
                                "all valid ballots, abstentions and blanks included".into()
                            }
                            Base::Roll => "all who are entitled to vote".into(),
                        };
                        let how = weighting.map(|it| motion.counted_how(it)).unwrap_or_default();
                        format!("{needs} {share} of {base}{how}")
                    });
                format!("Carried if \"{yes}\" gets {}.", Vec::from_iter(majorities).join("; and "))
            }
            Decides::Seats(seats) => {
                let how = match question.kind {
                    Kind::One | Kind::UpTo { .. }
                        if weighting.is_some_and(|it| it.has_weights()) =>
                    {
                        "by the most votes, counted by weight"
                    }
                    Kind::One | Kind::UpTo { .. } => "by the most votes",
                    Kind::Ranked { .. } => match self.method {
                        None => "by single transferable vote",
                        Some(Method::Scottish) => {
                            "by single transferable vote, under the Scottish rules"
                        }
                    },
                };
                format!("Fills {seats} {} {how}.", if seats == 1 { "seat" } else { "seats" })
            }
        };
        for Reserved { category, seats, options } in &self.reserved {
            let names = options.iter().map(|&at| format!("\"{}\"", option(at.into())));
            words += &format!(
                " At least {seats} must go to \"{}\" ({}), or else be open to all if too few of those can win.",
                &**category,
                Vec::from_iter(names).join(", ")
            );
        }
        if let Some(turnout) = self.least_turnout {
            words += &format!(" It decides nothing unless at least {turnout} take part.");
        }
        words
    }
}

impl Motion {
    /// A majority of all members, with any weights that they have.
    pub const fn new(needs: Comparison, share: Fraction, of: Base) -> Self {
        Self { needs, share, of, college: None, by_head: false }
    }

    /// The fewest votes in favour that carry it, when its share is taken of `base`.
    pub fn needed(self, base: u64) -> u64 {
        match self.needs {
            Comparison::MoreThan => self.share.rounded_down(base) + 1,
            // Two thirds of nothing is nothing, but a motion that nobody voted for is not carried.
            Comparison::AtLeast => self.share.rounded_up(base).max(1),
        }
    }

    fn check(self) -> Result<(), RuleError> {
        self.share.check()?;
        let is_all = self.share.numerator == self.share.denominator;
        if is_all && self.needs == Comparison::MoreThan {
            return Err(RuleError::Unreachable);
        }
        Ok(())
    }
}

impl Turnout {
    /// The fewest of `electorate` who must take part.
    pub fn needed(self, electorate: u64) -> u64 {
        match self {
            Self::Members(members) => members.into(),
            Self::Share(share) => share.rounded_up(electorate),
        }
    }
}

impl Fraction {
    pub(super) fn check(self) -> Result<(), RuleError> {
        let fits =
            (1..=self.denominator).contains(&self.numerator) && self.denominator <= MAX_DENOMINATOR;
        if fits { Ok(()) } else { Err(RuleError::Share) }
    }

    fn rounded_down(self, whole: u64) -> u64 {
        whole.saturating_mul(self.numerator.into()) / u64::from(self.denominator)
    }

    fn rounded_up(self, whole: u64) -> u64 {
        whole.saturating_mul(self.numerator.into()).div_ceil(self.denominator.into())
    }

    /// Reads "half", "two thirds", "three quarters", "all", "3/5" or "12.5%".
    fn parse(text: &str) -> Option<Self> {
        let (numerator, denominator) = match text.trim() {
            "half" => (1, 2),
            "two thirds" => (2, 3),
            "three quarters" => (3, 4),
            "all" => (1, 1),
            text => match text.strip_suffix('%') {
                Some(percent) => {
                    let (whole, decimals) = percent.split_once('.').unwrap_or((percent, ""));
                    let scale = 10u32.checked_pow(decimals.len().try_into().ok()?)?;
                    (format!("{whole}{decimals}").parse().ok()?, scale.checked_mul(100)?)
                }
                None => {
                    let (numerator, denominator) = text.split_once('/')?;
                    (numerator.trim().parse().ok()?, denominator.trim().parse().ok()?)
                }
            },
        };
        Some(Self { numerator, denominator })
    }
}

impl fmt::Display for Motion {
    /// In the form in which it is read. [`Rule::carried_by`] adds any college.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let of = match self.of {
            Base::Votes => "votes",
            Base::Ballots => "ballots",
            Base::Roll => "roll",
        };
        write!(f, "{} {} of the {of}", self.needs, self.share)
    }
}

impl FromStr for Motion {
    type Err = RuleError;

    /// Nothing may be left out: whether exactly two thirds is enough, and of what, is what people dispute afterwards.
    fn from_str(text: &str) -> Result<Self, RuleError> {
        let text = text.trim();
        let (needs, rest) = match (text.strip_prefix("more than "), text.strip_prefix("at least "))
        {
            (Some(rest), _) => (Comparison::MoreThan, rest),
            (_, Some(rest)) => (Comparison::AtLeast, rest),
            _ => return Err(RuleError::MotionSyntax),
        };
        let (share, of) = match rest.split_once(" of the ") {
            Some((share, "votes" | "votes cast")) => (share, Base::Votes),
            Some((share, "ballots")) => (share, Base::Ballots),
            Some((share, "roll")) => (share, Base::Roll),
            _ => return Err(RuleError::MotionSyntax),
        };
        let motion = Self::new(needs, Fraction::parse(share).ok_or(RuleError::MotionSyntax)?, of);
        motion.check().map(|()| motion)
    }
}

impl FromStr for Fraction {
    type Err = RuleError;

    fn from_str(text: &str) -> Result<Self, RuleError> {
        let share = Self::parse(text).ok_or(RuleError::Share)?;
        share.check().map(|()| share)
    }
}

impl FromStr for Turnout {
    type Err = RuleError;

    fn from_str(text: &str) -> Result<Self, RuleError> {
        if let Some(members) = text.trim().strip_suffix(" members") {
            return members.parse().map(Self::Members).map_err(|_| RuleError::TurnoutSyntax);
        }
        let share = Fraction::parse(text).ok_or(RuleError::TurnoutSyntax)?;
        share.check().map(|()| Self::Share(share))
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.numerator, self.denominator) {
            (1, 1) => f.write_str("all"),
            (1, 2) => f.write_str("half"),
            (2, 3) => f.write_str("two thirds"),
            (3, 4) => f.write_str("three quarters"),
            (parts, whole @ (100 | 1000 | 10_000)) => {
                write!(f, "{}%", f64::from(parts) / f64::from(whole / 100))
            }
            (parts, whole) => write!(f, "{parts}/{whole}"),
        }
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::MoreThan => "more than",
            Self::AtLeast => "at least",
        })
    }
}

impl fmt::Display for Turnout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Members(members) => write!(f, "{members} members"),
            Self::Share(share) => write!(f, "{share} of those entitled"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn motion(text: &str) -> Result<(Comparison, u32, u32, Base), RuleError> {
        let Motion { needs, share, of, .. } = text.parse()?;
        Ok((needs, share.numerator, share.denominator, of))
    }

    #[test]
    fn a_majority_is_read_from_words_and_none_may_be_left_out() {
        use {Base::*, Comparison::*};
        assert_eq!(motion("more than half of the votes"), Ok((MoreThan, 1, 2, Votes)));
        assert_eq!(motion("at least 3/5 of the ballots"), Ok((AtLeast, 3, 5, Ballots)));
        assert_eq!(motion("at least 12.5% of the roll"), Ok((AtLeast, 125, 1000, Roll)));
        assert_eq!(motion("two thirds of the votes"), Err(RuleError::MotionSyntax));
        assert_eq!(motion("at least two thirds"), Err(RuleError::MotionSyntax));
        assert_eq!(motion("more than all of the votes"), Err(RuleError::Unreachable));
        for share in ["0/3", "4/3", "1/0", "101%", "1/1000001"] {
            assert_eq!(motion(&format!("at least {share} of the roll")), Err(RuleError::Share));
        }
    }

    #[test]
    fn a_rule_is_said_with_the_names_of_its_options() {
        let motion = Decides::Motion("at least 2/3 of the votes".parse().unwrap());
        let rule = Rule::new(motion, Some("12.5%".parse().unwrap()));
        assert_eq!(
            rule.in_words(&Question::new("Merge?", ["Yes", "No"], Kind::One), None),
            "Carried if \"Yes\" gets at least two thirds of the votes for \"Yes\" and \"No\" together. \
             It decides nothing unless at least 12.5% of those entitled take part."
        );
        assert_eq!("50 members".parse(), Ok(Turnout::Members(50)));
        assert_eq!("50".parse::<Turnout>(), Err(RuleError::TurnoutSyntax));
    }
}
