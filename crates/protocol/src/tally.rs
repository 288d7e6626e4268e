//! Counting the decrypted ballots.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    ballot::{Ballot, Form, Kind, Question},
    encode::encode,
};

/// The counts of a round, or of a part of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Tally {
    /// Outputs that are ballots, blank ones included.
    pub ballots: u64,
    /// Outputs that are not.
    pub spoiled: u64,
    /// Ballots with a comment.
    pub comments: u64,
    /// The counts of each question, in the form's order.
    pub questions: Vec<QuestionTally>,
}

/// The counts of one question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct QuestionTally {
    /// Ballots that chose nothing.
    pub blank: u64,
    /// For each option, the ballots that chose it; in a ranked question, that put it first.
    pub counts: Vec<u64>,
    /// For a ranked question, the ballots that gave each ranking: what a BLT file lists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rankings: Option<Rankings>,
}

/// How many ballots gave each ranking. JSON shows `[ranking, count]` pairs in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(from = "Vec<(Vec<u16>, u64)>", into = "Vec<(Vec<u16>, u64)>")]
#[schema(value_type = Vec<(Vec<u16>, u64)>)]
pub struct Rankings(pub BTreeMap<Vec<u16>, u64>);

impl From<Vec<(Vec<u16>, u64)>> for Rankings {
    fn from(pairs: Vec<(Vec<u16>, u64)>) -> Self {
        Self(pairs.into_iter().collect())
    }
}

impl From<Rankings> for Vec<(Vec<u16>, u64)> {
    fn from(rankings: Rankings) -> Self {
        rankings.0.into_iter().collect()
    }
}

impl Tally {
    /// The tally of no outputs.
    pub fn new(form: &Form) -> Self {
        let questions = form.questions.iter().map(QuestionTally::new).collect();
        Self { ballots: 0, spoiled: 0, comments: 0, questions }
    }

    /// Counts a decrypted batch, one row of points an output, on all cores.
    pub fn of(form: &Form, plaintexts: &[u8]) -> Self {
        plaintexts
            .par_chunks(2048 * form.row_len())
            .map(|rows| form.decode_rows(rows).into_iter().fold(Self::new(form), Self::count))
            .reduce(|| Self::new(form), Self::merge)
    }

    /// The tally of a batch, as its output's second blob. A round has fewer than 2³² inputs.
    pub fn to_bytes(&self) -> Vec<u8> {
        let word = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        let mut bytes = encode(&[self.ballots, self.spoiled, self.comments].map(word));
        for QuestionTally { blank, counts, rankings } in &self.questions {
            bytes.extend([blank].into_iter().chain(counts).flat_map(|&it| word(it).to_le_bytes()));
            if let Some(Rankings(rankings)) = rankings {
                let pairs = rankings.iter().map(|(ranking, &count)| (ranking, word(count)));
                bytes.extend(encode(&Vec::from_iter(pairs)));
            }
        }
        bytes
    }

    /// Reads [`to_bytes`](Self::to_bytes). Only the plaintexts can show that the counts are true.
    pub fn from_bytes(form: &Form, mut bytes: &[u8]) -> Option<Self> {
        let mut tally = Self::new(form);
        read_counts([&mut tally.ballots, &mut tally.spoiled, &mut tally.comments], &mut bytes)?;
        for QuestionTally { blank, counts, rankings } in &mut tally.questions {
            read_counts([blank].into_iter().chain(counts.iter_mut()), &mut bytes)?;
            let Some(Rankings(rankings)) = rankings else { continue };
            for (ranking, count) in Vec::<(Vec<u16>, u32)>::deserialize_reader(&mut bytes).ok()? {
                if ranking.iter().any(|&option| usize::from(option) >= counts.len()) {
                    return None;
                }
                rankings.insert(ranking, count.into());
            }
        }
        bytes.is_empty().then_some(tally)
    }

    /// The most bytes that the tally of `rows` outputs can take.
    pub fn limit(form: &Form, rows: usize) -> usize {
        let rankings = |question: &Question| match question.kind {
            Kind::Ranked { .. } => 4 + rows * (8 + 2 * question.kind.max()),
            Kind::One | Kind::UpTo { .. } => 0,
        };
        let each = form.questions.iter().map(|it| 4 + 4 * it.options.len() + rankings(it));
        12 + each.sum::<usize>()
    }

    /// Adds one output: a ballot of this tally's form, or `None` for a spoiled one.
    #[must_use]
    pub fn count(mut self, output: Option<Ballot>) -> Self {
        let Some(ballot) = output else {
            self.spoiled += 1;
            return self;
        };
        self.ballots += 1;
        self.comments += u64::from(!ballot.comment.is_empty());
        for (question, answer) in self.questions.iter_mut().zip(ballot.choices) {
            question.count(answer);
        }
        self
    }

    /// A copy whose size does not grow with the turnout.
    #[must_use]
    pub fn without_rankings(&self) -> Self {
        let counts = |question: &QuestionTally| QuestionTally {
            counts: question.counts.clone(),
            rankings: None,
            ..*question
        };
        Self { questions: self.questions.iter().map(counts).collect(), ..*self }
    }

    /// Adds the tally of other outputs of the same form.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        self.ballots += other.ballots;
        self.spoiled += other.spoiled;
        self.comments += other.comments;
        for (question, other) in self.questions.iter_mut().zip(other.questions) {
            question.merge(other);
        }
        self
    }
}

fn read_counts<'a>(counts: impl IntoIterator<Item = &'a mut u64>, bytes: &mut &[u8]) -> Option<()> {
    for count in counts {
        *count = u32::deserialize_reader(bytes).ok()?.into();
    }
    Some(())
}

impl QuestionTally {
    fn new(question: &Question) -> Self {
        let rankings = match question.kind {
            Kind::One | Kind::UpTo { .. } => None,
            Kind::Ranked { .. } => Some(Rankings::default()),
        };
        Self { blank: 0, counts: vec![0; question.options.len()], rankings }
    }

    fn count(&mut self, answer: Vec<u16>) {
        if answer.is_empty() {
            self.blank += 1;
            return;
        }
        let counted = if self.rankings.is_some() { 1 } else { answer.len() };
        for &option in answer.iter().take(counted) {
            if let Some(count) = self.counts.get_mut(usize::from(option)) {
                *count += 1;
            }
        }
        if let Some(Rankings(rankings)) = &mut self.rankings {
            *rankings.entry(answer).or_default() += 1;
        }
    }

    /// Adds the counts of other ballots.
    pub fn merge(&mut self, other: Self) {
        self.blank += other.blank;
        for (count, more) in self.counts.iter_mut().zip(other.counts) {
            *count += more;
        }
        if let Some((Rankings(rankings), Rankings(more))) =
            self.rankings.as_mut().zip(other.rankings)
        {
            for (ranking, count) in more {
                *rankings.entry(ranking).or_default() += count;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use parmix_crypto::encoding;
    use serde_json::json;

    use super::*;
    use crate::ballot::Comments;

    fn form() -> Form {
        let options = vec![String::new(); 3];
        let question = |kind| Question::new("", options.clone(), kind);
        let kinds = [Kind::One, Kind::UpTo { max: 2 }, Kind::Ranked { max: 3 }];
        Form {
            questions: kinds.map(question).into(),
            comment_bytes: 40,
            comments: Comments::Together,
            ..Form::default()
        }
    }

    /// Four ballots and a spoiled output, as a decrypted batch.
    fn batch() -> Vec<u8> {
        let ballot = |choices: [&[u16]; 3], comment: &str| {
            let choices = choices.map(Vec::from).into();
            form().encode(&Ballot { choices, comment: comment.into(), local: vec![] }).unwrap()
        };
        let plaintexts = [
            ballot([&[2], &[0, 2], &[2, 0, 1]], "yes"),
            ballot([&[], &[], &[]], ""),
            form().spoiled(),
            ballot([&[2], &[2], &[2, 0, 1]], "\0"),
            ballot([&[0], &[], &[1]], ""),
        ];
        let points = encoding::encode(&plaintexts.concat()).unwrap();
        points.iter().flat_map(|point| point.compress().to_bytes()).collect()
    }

    fn expected(times: u64) -> serde_json::Value {
        let (one, two) = (times, 2 * times);
        json!({"ballots": 4 * times, "spoiled": one, "comments": two, "questions": [
            {"blank": one, "counts": [one, 0, two]},
            {"blank": two, "counts": [one, 0, two]},
            {"blank": one, "counts": [0, one, two], "rankings": [[[1], one], [[2, 0, 1], two]]},
        ]})
    }

    #[test]
    fn each_kind_of_question_is_counted_its_own_way() {
        let tally = Tally::of(&form(), &batch());
        assert_eq!(json!(tally), expected(1));
        assert_eq!(serde_json::from_value::<Tally>(expected(1)).unwrap(), tally);
    }

    #[test]
    fn answers_under_any_counter_but_the_least_are_spoiled() {
        let form = Form { comment_bytes: 0, ..form() };
        let ballot = Ballot {
            choices: vec![vec![1], vec![], vec![]],
            comment: String::new(),
            local: vec![],
        };
        let least = encoding::encode(&form.encode(&ballot).unwrap()).unwrap()[0].compress();
        let mut rows = Vec::new();
        for (low, high) in (0..128).flat_map(|low| [0, 1, 127].map(|high| (low, high))) {
            let mut other = least;
            (other.0[0], other.0[31]) = (2 * low, high);
            rows.extend(other.decompress().map(|_| other.0));
        }
        let tally = Tally::of(&form, rows.as_flattened());
        assert!(rows.len() > 50);
        assert_eq!((tally.ballots, tally.spoiled), (1, rows.len() as u64 - 1));
        assert_eq!(form.decode_row(&least.0), Some(ballot));
    }

    #[test]
    fn a_tally_is_read_back_from_its_bytes_and_from_no_more_or_fewer() {
        let tally = Tally::of(&form(), &batch());
        let (bytes, read) = (tally.to_bytes(), |bytes: &[u8]| Tally::from_bytes(&form(), bytes));
        assert_eq!(read(&bytes), Some(tally));
        assert!((0..bytes.len()).all(|len| read(&bytes[..len]).is_none()));
        assert_eq!(read(&[&bytes[..], &[0]].concat()), None);
        let mut ranks_a_fourth_option = bytes.clone();
        ranks_a_fourth_option[bytes.len() - 6] = 3;
        assert_eq!(read(&ranks_a_fourth_option), None);
    }

    #[test]
    fn the_largest_counts_add_up_and_a_false_number_of_rankings_is_refused() {
        let mut bytes = Tally::new(&form()).to_bytes();
        let counts = bytes.len() - 4;
        bytes[..counts].fill(0xff);
        let most = Tally::from_bytes(&form(), &bytes).unwrap();
        assert_eq!(most.clone().merge(most).ballots, 2 * u64::from(u32::MAX));
        bytes.fill(0xff);
        assert_eq!(Tally::from_bytes(&form(), &bytes), None);
    }

    #[test]
    fn a_batch_of_full_and_distinct_rankings_reaches_the_limit() {
        let ballot = |ranking: [u16; 3]| {
            Some(Ballot {
                choices: vec![vec![], vec![], ranking.into()],
                comment: String::new(),
                local: vec![],
            })
        };
        let tally = Tally::new(&form()).count(ballot([0, 1, 2])).count(ballot([2, 1, 0]));
        assert_eq!(tally.to_bytes().len(), Tally::limit(&form(), 2));
    }

    #[test]
    fn parts_add_up_to_the_whole() {
        let part = |times| Tally::of(&form(), &batch().repeat(times));
        assert_eq!(json!(part(0).merge(part(1)).merge(part(3000))), expected(3001));
    }
}
