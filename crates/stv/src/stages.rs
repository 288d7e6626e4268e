//! The stages of a count, as a sheet of figures and in plain words.

use std::{collections::BTreeSet, fmt};

use parmix_protocol::{ballot::Question, outcome::Method};
use serde::Serialize;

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
    /// `tied_with` is empty unless the lot chose it. It `is_last` unless reserved seats keep one with fewer votes.
    /// Those that it is `behind` had as many votes, and stayed in for having had more at an earlier stage.
    Excluded { option: usize, votes: u64, tied_with: Vec<usize>, behind: Vec<usize>, is_last: bool },
    /// The seats that were left were reserved for others. Those that it is `behind` took the last open ones, with as
    /// many votes, for having had more at an earlier stage.
    PassedOver { option: usize, votes: u64, behind: Vec<usize> },
    /// No more options were left than seats.
    Remaining { option: usize, votes: u64 },
}

/// A [`Stage`] in brief, for the pages.
#[derive(Clone, Debug, PartialEq, Serialize, utoipa::ToSchema)]
// The mix has a `Step` too, and the API's description has one list of names.
#[schema(as = CountStep)]
pub struct Step {
    /// The option that was elected or excluded.
    pub option: u16,
    /// Its votes then, to two decimal places.
    pub votes: f64,
    /// What happened to it.
    pub fate: Fate,
}

/// What happened to an option at a [`Step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "camelCase")]
pub enum Fate {
    /// It won a seat.
    Elected,
    /// It had the fewest votes.
    Excluded,
    /// It was tied for the fewest, and the lot chose it.
    ExcludedByLot,
    /// It was tied, and had had fewer votes at an earlier stage.
    ExcludedByEarlierStage,
    /// It had the fewest votes of those that no reserved seat needed.
    ExcludedUnreserved,
    /// It lost a tie by lot, while reserved seats kept an option with fewer votes.
    LostByLot,
    /// The seats that were left were reserved for others.
    PassedOver,
}

/// A tie in which the lot gave seats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct WonByLot {
    /// The options that were tied, in the ballot's order.
    pub tied: Vec<u16>,
    /// Those of them that the lot spared. Each has a seat.
    pub winners: Vec<u16>,
}

impl WonByLot {
    /// Every tie among `stages` whose survivors all have seats. Exclusions by lot that follow each other are one tie.
    pub(crate) fn all(stages: &[&Stage], winners: &[u16]) -> Vec<Self> {
        let (mut ties, mut tied) = (Vec::<Self>::new(), BTreeSet::new());
        // The votes in the tie that the stage before has settled.
        let mut settled = None;
        for stage in stages {
            let settled_before = settled.take();
            let Stage::Excluded { option, votes, tied_with, .. } = stage else {
                tied.clear();
                continue;
            };
            let spared = Vec::from_iter(tied_with.iter().map(|&it| it as u16));
            let own = BTreeSet::from_iter(spared.iter().copied().chain([*option as u16]));
            if spared.is_empty() || !own.is_subset(&tied) {
                tied = own;
            }
            if !spared.is_empty() && spared.iter().all(|it| winners.contains(it)) {
                let mut spared = BTreeSet::from_iter(spared);
                // Several who reach the quota for one seat each lose to its winner, in one lot.
                let is_same_lot = |last: &mut Self| {
                    settled_before == Some(votes)
                        && last.winners.iter().any(|it| spared.contains(it))
                };
                if let Some(last) = ties.pop_if(is_same_lot) {
                    tied.extend(last.tied);
                    spared.extend(last.winners);
                }
                ties.push(Self {
                    tied: Vec::from_iter(std::mem::take(&mut tied)),
                    winners: Vec::from_iter(spared),
                });
                settled = Some(votes);
            }
        }
        ties
    }

    /// "Ann and Bo tied, and Ann won by lot."
    pub fn in_words(&self, question: &Question) -> String {
        let [tied, winners] = [&self.tied, &self.winners]
            .map(|options| listed(question, options.iter().map(|&it| it.into())));
        format!("{tied} tied, and {winners} won by lot.")
    }
}

/// A tie that an earlier stage broke in favour of an option that has a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct WonEarlier {
    /// The options that were tied, in the ballot's order.
    pub tied: Vec<u16>,
    /// Those of them that had had more votes at the latest stage at which they differed.
    pub ahead: Vec<u16>,
}

impl WonEarlier {
    /// Every such tie among `stages`. Exclusions from one tie that follow each other are told once.
    pub(crate) fn all(stages: &[&Stage], winners: &[u16]) -> Vec<Self> {
        let numbers =
            |options: &[usize]| Vec::from_iter(options.iter().map(|&option| option as u16));
        let mut ties = Vec::<Self>::new();
        for stage in stages {
            let ahead = numbers(stage.behind());
            if !ahead.iter().any(|option| winners.contains(option)) {
                continue;
            }
            let mut tied =
                [&ahead[..], &numbers(stage.tied_with()), &[stage.step().option]].concat();
            tied.sort_unstable();
            let is_told = |last: &Self| {
                last.ahead == ahead && tied.iter().all(|option| last.tied.contains(option))
            };
            if !ties.last().is_some_and(is_told) {
                ties.push(Self { tied, ahead });
            }
        }
        ties
    }

    /// "Bo and Cy tied, and Cy went ahead for having had more votes at an earlier stage."
    pub fn in_words(&self, question: &Question) -> String {
        let [tied, ahead] = [&self.tied, &self.ahead]
            .map(|options| listed(question, options.iter().map(|&option| option.into())));
        format!(
            "{tied} tied, and {ahead} went ahead for having had more votes at an earlier stage."
        )
    }
}

/// A seat that went by less than a hundredth of a vote. The steps cannot show so little, and it may be only rounding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct WonNarrowly {
    /// The option that has the seat.
    pub winner: u16,
    /// The one that has none.
    pub loser: u16,
    /// By how many billionths of a vote it was behind.
    pub billionths: u64,
}

impl WonNarrowly {
    /// Each such lead over an option that was excluded then, or that was still in when the last seat went by the quota.
    pub(crate) fn all(standings: &[Standing], winners: &[u16]) -> Vec<Self> {
        let (mut found, mut decided) = (Vec::new(), BTreeSet::new());
        for (number, Standing { votes, stages, .. }) in (1..).zip(standings) {
            let hopefuls = Vec::from_iter((0..).zip(votes).filter(|(it, _)| !decided.contains(it)));
            let is_last = number == standings.len()
                && stages.iter().any(|stage| matches!(stage, Stage::Elected { .. }));
            for &(loser, behind) in hopefuls.iter().filter(|(it, _)| !winners.contains(it)) {
                let lost_by_votes = match stages.iter().find(|it| it.step().option == loser) {
                    Some(stage) => matches!(stage, Stage::Excluded { .. }) && !stage.used_the_lot(),
                    None => is_last,
                };
                let ahead = hopefuls.iter().filter(|(it, _)| lost_by_votes && winners.contains(it));
                for &(winner, ahead) in ahead {
                    let billionths = ahead.saturating_sub(*behind);
                    if (1..ONE / 100).contains(&billionths) {
                        found.push(Self { winner, loser, billionths });
                    }
                }
            }
            decided.extend(stages.iter().map(|stage| stage.step().option));
        }
        found
    }

    /// "Bo was only 0.000000002 of a vote ahead of Cy, so the rule's rounding may have broken a tie."
    pub fn in_words(&self, question: &Question) -> String {
        format!(
            "{} was only {} of a vote ahead of {}, so the rule's rounding may have broken a tie.",
            title(question, self.winner.into()),
            exact(self.billionths).trim_end_matches('0'),
            title(question, self.loser.into())
        )
    }
}

/// The figures at one point of the count, and what was decided from them.
#[derive(Clone, Debug, PartialEq)]
pub struct Standing {
    pub(crate) votes: Vec<u64>,
    pub(crate) quota: u64,
    pub(crate) surplus: u64,
    pub(crate) stages: Vec<Stage>,
    pub(crate) transfer: Option<Transfer>,
}

/// In the Scottish count, the option whose surplus is passed on next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Transfer {
    pub(crate) option: usize,
    /// Whether the lot put it before an equal surplus.
    pub(crate) by_lot: bool,
    /// Whether an earlier stage did.
    pub(crate) by_earlier_stage: bool,
}

impl Standing {
    /// Each option's votes, in billionths.
    pub fn votes(&self) -> &[u64] {
        &self.votes
    }

    /// What was decided from them.
    pub fn stages(&self) -> &[Stage] {
        &self.stages
    }
}

/// Every standing of a count, to all nine decimal places.
pub(crate) struct Sheet<'a> {
    pub(crate) question: &'a Question,
    pub(crate) withdrawn: &'a [u16],
    pub(crate) standings: &'a [Standing],
}

impl fmt::Display for Sheet<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Self { question, withdrawn, standings } = self;
        writeln!(f, "Election: {}", &*question.title)?;
        let rule = match question.method() {
            None => "Meek's method, by the Proportional Representation Foundation's reference rule",
            Some(Method::Scottish) => "the Scottish rules (weighted inclusive Gregory method)",
        };
        writeln!(f, "Rule: {rule}")?;
        writeln!(f, "Seats: {}", question.seats().unwrap_or(0))?;
        for reserved in question.rule.iter().flat_map(|rule| &rule.reserved) {
            writeln!(f, "Reserved for {}: {}", &*reserved.category, reserved.seats)?;
        }
        let mut excluded = BTreeSet::from_iter(withdrawn.iter().map(|&it| usize::from(it)));
        for &option in &excluded {
            writeln!(f, "Withdrawn: {}", title(question, option))?;
        }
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
                if let Stage::Excluded { option, .. } | Stage::PassedOver { option, .. } = stage {
                    excluded.insert(*option);
                }
                stage.write(f, question)?;
            }
            if let Some(Transfer { option, by_lot, by_earlier_stage }) = standing.transfer {
                let how = match (by_earlier_stage, by_lot) {
                    (false, false) => "",
                    (false, true) => ", chosen by lot",
                    (true, false) => ", chosen by an earlier count",
                    (true, true) => ", chosen by an earlier count and by lot",
                };
                writeln!(f, "Transfer surplus{how}: {}", title(question, option))?;
            }
        }
        writeln!(f)
    }
}

impl Stage {
    pub(crate) fn winner(&self) -> Option<u16> {
        match *self {
            Self::Elected { option, .. } | Self::Remaining { option, .. } => Some(option as u16),
            Self::Excluded { .. } | Self::PassedOver { .. } => None,
        }
    }

    pub(crate) fn step(&self) -> Step {
        let (&Self::Elected { option, votes, .. }
        | &Self::Excluded { option, votes, .. }
        | &Self::PassedOver { option, votes, .. }
        | &Self::Remaining { option, votes }) = self;
        let fate = match self {
            Self::Elected { .. } | Self::Remaining { .. } => Fate::Elected,
            _ if !self.behind().is_empty() && !self.used_the_lot() => Fate::ExcludedByEarlierStage,
            Self::Excluded { is_last, .. } => match (is_last, self.used_the_lot()) {
                (true, false) => Fate::Excluded,
                (true, true) => Fate::ExcludedByLot,
                (false, false) => Fate::ExcludedUnreserved,
                (false, true) => Fate::LostByLot,
            },
            Self::PassedOver { .. } => Fate::PassedOver,
        };
        Step { option: option as u16, votes: hundredths(votes) as f64 / 100.0, fate }
    }

    pub(crate) fn used_the_lot(&self) -> bool {
        !self.tied_with().is_empty()
    }

    fn tied_with(&self) -> &[usize] {
        if let Self::Excluded { tied_with, .. } = self { tied_with } else { &[] }
    }

    fn behind(&self) -> &[usize] {
        match self {
            Self::Excluded { behind, .. } | Self::PassedOver { behind, .. } => behind,
            Self::Elected { .. } | Self::Remaining { .. } => &[],
        }
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, question: &Question) -> fmt::Result {
        if !self.behind().is_empty() {
            let loser = title(question, self.step().option.into());
            let ahead = named(question, self.behind());
            writeln!(f, "Break tie by an earlier count: {loser} had fewer than {ahead}")?;
        }
        match self {
            Self::Elected { option, .. } => writeln!(f, "Elect: {}", title(question, *option)),
            Self::Remaining { option, .. } => {
                writeln!(f, "Elect remaining: {}", title(question, *option))
            }
            Self::PassedOver { option, .. } => {
                writeln!(f, "Exclude for reserved seats: {}", title(question, *option))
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
        let fewer_earlier = |behind| {
            let others = named(question, behind);
            format!("being tied with {others} and having had fewer at an earlier stage")
        };
        match self {
            Self::Elected { option, votes, quota } => format!(
                "{} is elected with {}, having reached the quota of {}.{}",
                title(question, *option),
                as_votes(*votes),
                rounded(*quota),
                then(" What is not needed of those passes to the next preferences.")
            ),
            Self::Excluded { option, votes, tied_with, behind, is_last } => {
                let others = named(question, tied_with);
                let why = match (is_last, self.used_the_lot()) {
                    (_, false) if !behind.is_empty() => fewer_earlier(behind),
                    (true, false) => "the fewest".to_owned(),
                    (true, true) => format!("by lot, being tied for last place with {others}"),
                    (false, false) => "the fewest of those whom no reserved seat needs".to_owned(),
                    (false, true) => format!("by lot, being tied with {others}"),
                };
                let spared = if self.used_the_lot() && !behind.is_empty() {
                    format!(
                        " {} had as many, but more at an earlier stage.",
                        named(question, behind)
                    )
                } else {
                    String::new()
                };
                let (title, votes) = (title(question, *option), as_votes(*votes));
                format!(
                    "{title} is excluded with {votes}, {why}. Those pass to the next preferences.{spared}"
                )
            }
            Self::PassedOver { option, votes, behind } => {
                let (title, votes) = (title(question, *option), as_votes(*votes));
                if behind.is_empty() {
                    format!(
                        "{title} is excluded with {votes}, since the seats that are left are reserved for others."
                    )
                } else {
                    let why = fewer_earlier(behind);
                    format!(
                        "{title} is excluded with {votes}, {why}. The seats that are left are reserved for others."
                    )
                }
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
    listed(question, options.iter().copied())
}

/// "Ann, Bo and Cy".
fn listed(question: &Question, options: impl Iterator<Item = usize>) -> String {
    let titles = Vec::from_iter(options.map(|option| title(question, option)));
    match titles.split_last() {
        Some((last, others @ [_, ..])) => format!("{} and {last}", others.join(", ")),
        _ => titles.concat(),
    }
}

fn as_votes(votes: u64) -> String {
    let number = rounded(votes);
    format!("{number} {}", if number == "1" { "vote" } else { "votes" })
}

/// To two decimal places, with none for a whole number.
fn rounded(votes: u64) -> String {
    let hundredths = hundredths(votes);
    format!("{}.{:02}", hundredths / 100, hundredths % 100).trim_end_matches(".00").to_owned()
}

/// A half is rounded up.
fn hundredths(votes: u64) -> u64 {
    (votes + ONE / 200) / (ONE / 100)
}

fn exact(votes: u64) -> String {
    format!("{}.{:09}", votes / ONE, votes % ONE)
}
