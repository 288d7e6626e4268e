//! Names the winners of a ranked question by the single transferable vote (STV).
//!
//! The rule is Meek's method, and the `stv-rs` library counts it. `docs/spec.md` gives the
//! parameters. Winners are not part of the record: they follow from its verified rankings, so any
//! program for Meek's method can count them again from the BLT file.

mod stages;

use std::panic::{AssertUnwindSafe, catch_unwind};

use num::BigInt;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    ballot::{Form, Question},
    constituency::ConstituencyId,
    outcome::Finding,
    result::RoundResult,
    tally::{QuestionTally, Rankings},
};
use serde::Serialize;
use stv_rs::{
    arithmetic::BigFixedDecimal9,
    cli::Parallel,
    meek,
    types::{Ballot, Candidate, Election},
};

pub use crate::stages::Stage;

/// Surpluses are passed on until less than 10⁻⁶ of a vote is left, as in the reference rule.
const OMEGA_EXPONENT: usize = 6;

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
    /// Every stage of the count, for people to read.
    #[serde(skip)]
    pub sheet: String,
    /// The same in short.
    #[serde(skip)]
    pub stages: Vec<Stage>,
}

/// The library gave up on these ballots.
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
        let lot = draw_lot(result.round, number, &tally.counts);
        counts.push(Count { constituency, ..count(number, question, tally, lot)? });
    }
    Ok(counts)
}

/// Counts one ranked question that has seats.
pub fn count(
    number: usize,
    question: &Question,
    tally: &QuestionTally,
    lot: Vec<u16>,
) -> Result<Count, Uncountable> {
    let (seats, rankings) =
        question.seats().zip(tally.rankings.as_ref()).ok_or(Uncountable(number))?;
    // The library asserts its invariants, and the ballots are anybody's.
    let count = AssertUnwindSafe(|| count_one(number, question, seats, rankings, lot));
    catch_unwind(count).ok().flatten().ok_or(Uncountable(number))
}

impl Count {
    /// A sentence or two for each option that was elected or excluded, in the order of the count.
    pub fn in_words(&self, question: &Question) -> Vec<String> {
        let numbered = (1..).zip(&self.stages);
        numbered
            .map(|(place, stage)| stage.in_words(question, place == self.stages.len()))
            .collect()
    }
}

/// Nobody knows the first preferences before the count, so nobody can arrange the lot.
pub fn draw_lot(round: RoundId, question: usize, first_preferences: &[u64]) -> Vec<u16> {
    let counts = Vec::from_iter(first_preferences.iter().flat_map(|count| count.to_le_bytes()));
    let question = (question as u32).to_le_bytes();
    let mut options = Vec::from_iter(0..first_preferences.len() as u16);
    options.sort_by_cached_key(|option| {
        Digest::tagged("parmix v3 lot", &[&round.0.0, &question, &option.to_le_bytes(), &counts])
    });
    options
}

fn count_one(
    number: usize,
    question: &Question,
    seats: usize,
    Rankings(rankings): &Rankings,
    lot: Vec<u16>,
) -> Option<Count> {
    let mut count = Count { question: number, lot, ..Count::default() };
    if rankings.is_empty() {
        return Some(count);
    }
    let candidate = |option| {
        let name = stages::token(option);
        Candidate { nickname: name.clone(), name, is_withdrawn: false }
    };
    let ballot = |(ranking, &count): (&Vec<u16>, &u64)| {
        Ballot::new(count as usize, ranking.iter().map(|&option| [usize::from(option)]))
    };
    let election = Election::builder()
        .title(&question.title)
        .num_seats(seats)
        .candidates(Vec::from_iter((0..question.options.len()).map(candidate)))
        .ballots(Vec::from_iter(rankings.iter().map(ballot)))
        .tie_order(Vec::from_iter(count.lot.iter().map(|&option| usize::from(option))))
        .build();

    let mut sheet = Vec::new();
    let (threads, fixed_ranges, positive_surplus, equalize) = (None, false, true, false);
    let result = meek::stv_droop::<BigInt, BigFixedDecimal9>(
        &mut sheet,
        &election,
        "stv-rs",
        OMEGA_EXPONENT,
        Parallel::Rayon,
        threads,
        fixed_ranges,
        positive_surplus,
        equalize,
    );
    count.winners = result.ok()?.elected.into_iter().map(|option| option as u16).collect();
    let sheet = String::from_utf8(sheet).ok()?;
    count.stages = stages::read(&sheet);
    count.tied = count.stages.iter().any(Stage::used_the_lot);
    count.sheet = stages::with_titles(&sheet, question);
    Some(count)
}
