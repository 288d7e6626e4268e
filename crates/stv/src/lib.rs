//! Names the winners of a ranked question by the single transferable vote (STV).
//!
//! `meek.rs` and `scottish.rs` count by the two methods that `docs/spec.md` names, and `field.rs` applies withdrawals and
//! reserved seats to both. Winners are not part of the record: they follow from its verified rankings, so another
//! program can count them again from the BLT file.

mod field;
mod meek;
mod scottish;
mod stages;

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    ballot::{Form, Question},
    constituency::ConstituencyId,
    outcome::{Finding, Method},
    result::{Outcome, RoundResult},
    tally::{QuestionTally, Rankings},
};
use serde::Serialize;

pub use crate::stages::{Fate, Stage, Standing, Step, WonByLot, WonEarlier, WonNarrowly};
use crate::{
    field::Field,
    stages::{ONE, Sheet},
};

/// The count of one question.
#[derive(Clone, Debug, Default, PartialEq, Serialize, utoipa::ToSchema)]
pub struct Count {
    /// The constituency whose local question it is. A common question has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub constituency: Option<ConstituencyId>,
    /// The question's position among the common questions, or among that constituency's.
    pub question: usize,
    /// The options that won a seat, in the order in which they won it. Empty if nobody ranked any.
    pub winners: Vec<u16>,
    /// All options in an order drawn by lot. Of those tied for last place, the earliest is excluded.
    pub lot: Vec<u16>,
    /// Whether the lot was needed at any stage. It need not have changed the winners.
    pub tied: bool,
    /// The ties in which it did decide a seat.
    pub won_by_lot: Vec<WonByLot>,
    /// The ties that the Scottish rules broke for a winner by an earlier stage.
    pub won_earlier: Vec<WonEarlier>,
    /// The seats that went by less than a hundredth of a vote.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub won_narrowly: Vec<WonNarrowly>,
    /// Each election and exclusion, in the order of the count.
    pub steps: Vec<Step>,
    /// The figures behind every stage.
    #[serde(skip)]
    pub standings: Vec<Standing>,
    /// The options that took no part. The question's declaration lists them.
    #[serde(skip)]
    pub withdrawn: Vec<u16>,
}

/// The question has no seats, or the tally has no rankings that fit it. No verified result gives this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("question {number} could not be counted; give its BLT file to another program", number = .0 + 1)]
pub struct Uncountable(usize);

/// Counts every question that the result leaves to a single transferable vote, common or local.
pub fn count_all(form: &Form, result: &RoundResult) -> Result<Vec<Count>, Uncountable> {
    let mut counts = Vec::new();
    for declared in result.declarations.iter().filter(|it| it.finding == Finding::Transferable) {
        let (constituency, number) = (declared.constituency, declared.question);
        let tally = result.outcome.tally_of(constituency).and_then(|it| it.questions.get(number));
        let question = form.questions_of(constituency).get(number);
        let (question, tally) = question.zip(tally).ok_or(Uncountable(number))?;
        let lot = lot_of(result, constituency, number).ok_or(Uncountable(number))?;
        counts.push(Count {
            constituency,
            ..count(number, question, tally, &declared.withdrawn, lot)?
        });
    }
    Ok(counts)
}

/// Counts one ranked question that has seats.
pub fn count(
    number: usize,
    question: &Question,
    tally: &QuestionTally,
    withdrawn: &[u16],
    lot: Vec<u16>,
) -> Result<Count, Uncountable> {
    let rankings = tally.rankings.as_ref().filter(|rankings| fit(question, rankings));
    let (rankings, field) =
        rankings.zip(Field::new(question, withdrawn, &lot)).ok_or(Uncountable(number))?;
    let mut ranked = rankings.iter().flat_map(|(ranking, _)| ranking);
    let standings = match question.method() {
        _ if ranked.all(|option| withdrawn.contains(&option)) => Vec::new(),
        None => meek::count(rankings, field),
        Some(Method::Scottish) => scottish::count(rankings, field),
    };
    let count =
        Count { question: number, lot, standings, withdrawn: withdrawn.into(), ..Count::default() };
    let winners = Vec::from_iter(count.stages().filter_map(Stage::winner));
    let mut transfers = count.standings.iter().filter_map(|standing| standing.transfer);
    let tied = count.stages().any(Stage::used_the_lot) || transfers.any(|it| it.by_lot);
    let stages = Vec::from_iter(count.stages());
    let (won_by_lot, won_earlier) =
        (WonByLot::all(&stages, &winners), WonEarlier::all(&stages, &winners));
    let steps = Vec::from_iter(count.stages().map(Stage::step));
    let won_narrowly = WonNarrowly::all(&count.standings, &winners);
    Ok(Count { winners, tied, won_by_lot, won_earlier, won_narrowly, steps, ..count })
}

/// Whether the rankings have only the question's options, and their votes can be added up.
fn fit(question: &Question, rankings: &Rankings) -> bool {
    let mut ranked = rankings.iter().flat_map(|(ranking, _)| ranking);
    let ballots = rankings.iter().try_fold(0, |sum: u64, (_, more)| sum.checked_add(more));
    // A candidate's votes and the surplus are added, and each may be nearly all.
    ballots.and_then(|ballots| ballots.checked_mul(2 * ONE)).is_some()
        && ranked.all(|option| usize::from(option) < question.options.len())
}

impl Count {
    /// What happened to each option that was elected or excluded, in the order of the count.
    pub fn stages(&self) -> impl Iterator<Item = &Stage> {
        self.standings.iter().flat_map(|standing| &standing.stages)
    }

    /// Every option's votes at every stage, for people to read.
    pub fn sheet(&self, question: &Question) -> String {
        Sheet { question, withdrawn: &self.withdrawn, standings: &self.standings }.to_string()
    }

    /// How each tie that gave a seat was broken, and whether the lot was needed for any other.
    pub fn ties_in_words(&self, question: &Question) -> Option<String> {
        let mut told = Vec::from_iter(self.won_earlier.iter().map(|tie| tie.in_words(question)));
        told.extend(self.won_by_lot.iter().map(|tie| tie.in_words(question)));
        if self.tied && self.won_by_lot.is_empty() {
            let is_above_last =
                |stage: &Stage| matches!(stage, Stage::Excluded { is_last: false, .. });
            let lots = Vec::from_iter(self.stages().filter(|stage| stage.used_the_lot()));
            let tie = match lots.as_slice() {
                [] => "a tie for the largest surplus",
                _ if !told.is_empty() => "another tie",
                lots if lots.iter().copied().any(is_above_last) => "a tie",
                _ => "a tie for last place",
            };
            told.push(format!("At one stage of the count, {tie} was broken by lot."));
        }
        told.extend(self.won_narrowly.iter().map(|lead| lead.in_words(question)));
        (!told.is_empty()).then(|| told.join(" "))
    }

    /// A sentence or two for each option that was elected or excluded, in the order of the count.
    pub fn in_words(&self, question: &Question) -> Vec<String> {
        let (numbered, last) = ((1..).zip(self.stages()), self.stages().count());
        numbered.map(|(place, stage)| stage.in_words(question, place == last)).collect()
    }
}

/// The lot of a common or local question, unless the result has no counts for it.
pub fn lot_of(
    result: &RoundResult,
    constituency: Option<ConstituencyId>,
    question: usize,
) -> Option<Vec<u16>> {
    let Outcome::Published { coin, .. } = result.outcome else { return None };
    let tally = result.outcome.tally_of(constituency)?.questions.get(question)?;
    Some(draw_lot(result.round, coin, question, &tally.counts))
}

/// Orders the options by lot. Nobody knows the coin before the inputs are sealed, so nobody can arrange the order.
pub fn draw_lot(
    round: RoundId,
    coin: Digest,
    question: usize,
    first_preferences: &[u64],
) -> Vec<u16> {
    let counts = Vec::from_iter(first_preferences.iter().flat_map(|count| count.to_le_bytes()));
    let question = (question as u32).to_le_bytes();
    let mut options = Vec::from_iter(0..first_preferences.len() as u16);
    options.sort_by_cached_key(|option| {
        Digest::tagged(
            "parmix v3 lot",
            &[&round.0.0, &coin.0, &question, &option.to_le_bytes(), &counts],
        )
    });
    options
}
