//! The stages of a count, as a sheet of figures and in plain words.

use std::{collections::BTreeSet, fmt};

use parmix_protocol::ballot::Question;

/// One vote. Votes, weights and keep factors are whole numbers of billionths.
pub(crate) const ONE: u64 = 1_000_000_000;
/// Of more tied options than this, a sentence gives only the number.
const MAX_NAMED: usize = 10;

/// What happened to one option. Votes are in billionths.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are what their names say")]
pub enum Stage {
    /// It reached the quota.
    Elected { option: usize, votes: u64, quota: u64 },
    /// `tied_with` is empty unless the lot chose it.
    Excluded { option: usize, votes: u64, tied_with: Vec<usize> },
    /// No more options were left than seats.
    Remaining { option: usize, votes: u64 },
}

/// The figures at one point of the count, and what was decided from them.
#[derive(Clone, Debug, PartialEq)]
pub struct Standing {
    pub(crate) votes: Vec<u64>,
    pub(crate) quota: u64,
    pub(crate) surplus: u64,
    pub(crate) stages: Vec<Stage>,
}

/// Every standing of a count, to all nine decimal places.
pub(crate) struct Sheet<'a>(pub(crate) &'a Question, pub(crate) &'a [Standing]);

impl fmt::Display for Sheet<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Self(question, standings) = self;
        writeln!(f, "Election: {}", &*question.title)?;
        writeln!(
            f,
            "Rule: Meek's method, by the Proportional Representation Foundation's reference rule"
        )?;
        writeln!(f, "Seats: {}", question.seats().unwrap_or(0))?;
        let mut excluded = BTreeSet::new();
        for (number, standing) in (1..).zip(standings) {
            writeln!(f, "\nCount {number}")?;
            for (option, &votes) in standing.votes.iter().enumerate() {
                if !excluded.contains(&option) {
                    writeln!(f, "  {:>18}  {}", exact(votes), title(question, option))?;
                }
            }
            writeln!(f, "Quota: {}", exact(standing.quota))?;
            writeln!(f, "Surplus not passed on: {}", exact(standing.surplus))?;
            for stage in &standing.stages {
                if let Stage::Excluded { option, .. } = stage {
                    excluded.insert(*option);
                }
                stage.write(f, question)?;
            }
        }
        writeln!(f)
    }
}

impl Stage {
    pub(crate) fn winner(&self) -> Option<u16> {
        match *self {
            Self::Elected { option, .. } | Self::Remaining { option, .. } => Some(option as u16),
            Self::Excluded { .. } => None,
        }
    }

    pub(crate) fn used_the_lot(&self) -> bool {
        matches!(self, Self::Excluded { tied_with, .. } if !tied_with.is_empty())
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, question: &Question) -> fmt::Result {
        match self {
            Self::Elected { option, .. } => writeln!(f, "Elect: {}", title(question, *option)),
            Self::Remaining { option, .. } => {
                writeln!(f, "Elect remaining: {}", title(question, *option))
            }
            Self::Excluded { option, tied_with, .. } => {
                let title = title(question, *option);
                if self.used_the_lot() {
                    writeln!(f, "Break tie by lot: {title} and {}", named(question, tied_with))?;
                }
                writeln!(f, "Exclude: {title}")
            }
        }
    }

    pub(crate) fn in_words(&self, question: &Question, is_last: bool) -> String {
        let then = |words| if is_last { "" } else { words };
        match self {
            Self::Elected { option, votes, quota } => format!(
                "{} is elected with {}, having reached the quota of {}.{}",
                title(question, *option),
                as_votes(*votes),
                rounded(*quota),
                then(" What is not needed of those passes to the next preferences.")
            ),
            Self::Excluded { option, votes, tied_with } => {
                let mut why = "the fewest".to_owned();
                if !tied_with.is_empty() {
                    let others = named(question, tied_with);
                    why = format!("by lot, being tied for last place with {others}");
                }
                let (title, votes) = (title(question, *option), as_votes(*votes));
                format!(
                    "{title} is excluded with {votes}, {why}. Those pass to the next preferences."
                )
            }
            Self::Remaining { option, votes } => format!(
                "{} is elected with {}, since no more candidates are left than seats.",
                title(question, *option),
                as_votes(*votes)
            ),
        }
    }
}

fn title(question: &Question, option: usize) -> &str {
    question.options.get(option).map_or("?", |it| &it.title)
}

fn named(question: &Question, options: &[usize]) -> String {
    if options.len() > MAX_NAMED {
        return format!("{} others", options.len());
    }
    Vec::from_iter(options.iter().map(|&option| title(question, option))).join(" and ")
}

fn as_votes(votes: u64) -> String {
    let number = rounded(votes);
    format!("{number} {}", if number == "1" { "vote" } else { "votes" })
}

/// To two decimal places, with none for a whole number.
fn rounded(votes: u64) -> String {
    format!("{:.2}", votes as f64 / ONE as f64).trim_end_matches(".00").to_owned()
}

fn exact(votes: u64) -> String {
    format!("{}.{:09}", votes / ONE, votes % ONE)
}
