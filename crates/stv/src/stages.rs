//! The stages of a count, read from the library's sheet, and told in plain words.

use std::collections::BTreeMap;

use parmix_protocol::ballot::Question;

/// What happened to one option. Numbers of votes are for people to read, and decide nothing.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are what their names say")]
pub enum Stage {
    /// It reached the quota.
    Elected { option: usize, votes: f64, quota: f64 },
    /// `tied_with` is empty unless the lot chose it.
    Excluded { option: usize, votes: f64, tied_with: Vec<usize> },
    /// No more options were left than seats.
    Remaining { option: usize, votes: f64 },
}

/// The name under which the library knows an option. No title has this character, so none can confuse the reading.
pub(crate) fn token(option: usize) -> String {
    format!("\0{option}\0")
}

fn options_in(line: &str) -> Vec<usize> {
    line.split('\0').skip(1).step_by(2).filter_map(|number| number.parse().ok()).collect()
}

/// The sheet with each option's title in place of its token.
pub(crate) fn with_titles(sheet: &str, question: &Question) -> String {
    let mut titled = String::new();
    for (place, part) in sheet.split('\0').enumerate() {
        let option = part.parse::<usize>().ok().filter(|_| place % 2 == 1);
        titled += option.and_then(|at| question.options.get(at)).map_or(part, |it| &it.title);
    }
    titled
}

pub(crate) fn read(sheet: &str) -> Vec<Stage> {
    let (mut stages, mut tied) = (Vec::new(), Vec::new());
    for section in sheet.split("\nAction: ").skip(1) {
        let (action, lines) = section.split_once('\n').unwrap_or((section, ""));
        let (mut votes_of, mut quota) = (BTreeMap::new(), 0.0);
        for line in lines.lines() {
            if let Some(number) = line.strip_prefix("\tQuota: ") {
                quota = number.parse().unwrap_or(0.0);
            } else if let Some((_, number)) = line.rsplit_once("\0 (") {
                let votes = number.trim_end_matches(')').parse().unwrap_or(0.0);
                votes_of.extend(options_in(line).into_iter().map(|option| (option, votes)));
            }
        }
        let named = options_in(action);
        let Some(&option) = named.last() else { continue };
        let votes = votes_of.get(&option).copied().unwrap_or(0.0);
        if action.starts_with("Elect:") {
            stages.push(Stage::Elected { option, votes, quota });
        } else if action.starts_with("Elect remaining:") {
            stages.push(Stage::Remaining { option, votes });
        } else if action.starts_with("Break tie") {
            tied = named.into_iter().filter(|&other| other != option).collect();
        } else if action.starts_with("Defeat (") {
            stages.push(Stage::Excluded { option, votes, tied_with: std::mem::take(&mut tied) });
        }
    }
    stages
}

impl Stage {
    pub(crate) fn used_the_lot(&self) -> bool {
        matches!(self, Self::Excluded { tied_with, .. } if !tied_with.is_empty())
    }

    pub(crate) fn in_words(&self, question: &Question, is_last: bool) -> String {
        let title = |option: &usize| question.options.get(*option).map_or("?", |it| &*it.title);
        let then = |words| if is_last { "" } else { words };
        match self {
            Self::Elected { option, votes, quota } => format!(
                "{} is elected with {}, having reached the quota of {}.{}",
                title(option),
                as_votes(*votes),
                rounded(*quota),
                then(" What is not needed of those passes to the next preferences.")
            ),
            Self::Excluded { option, votes, tied_with } => {
                let mut why = "the fewest".to_owned();
                if !tied_with.is_empty() {
                    let others = Vec::from_iter(tied_with.iter().map(title)).join(" and ");
                    why = format!("by lot, being tied for last place with {others}");
                }
                let (title, votes) = (title(option), as_votes(*votes));
                format!(
                    "{title} is excluded with {votes}, {why}. Those pass to the next preferences."
                )
            }
            Self::Remaining { option, votes } => format!(
                "{} is elected with {}, since no more candidates are left than seats.",
                title(option),
                as_votes(*votes)
            ),
        }
    }
}

fn as_votes(votes: f64) -> String {
    let number = rounded(votes);
    format!("{number} {}", if number == "1" { "vote" } else { "votes" })
}

/// To two decimal places, with none for a whole number.
fn rounded(number: f64) -> String {
    format!("{number:.2}").trim_end_matches(".00").to_owned()
}
