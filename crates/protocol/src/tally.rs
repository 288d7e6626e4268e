//! Counting the decrypted ballots.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use crate::rankings::{Ranking, Rankings, RankingsBuilder};
use crate::{
    ballot::{Ballot, Form, Kind, Question},
    encode::encode,
    manifest::Manifest,
    rankings::sum_in_pairs,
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

impl Tally {
    /// The tally of no outputs.
    pub fn new(form: &Form) -> Self {
        let questions = form.questions.iter().map(QuestionTally::new).collect();
        Self { ballots: 0, spoiled: 0, comments: 0, questions }
    }

    /// Counts a decrypted batch, one row of points an output, on all cores.
    pub fn of(form: &Form, plaintexts: &[u8]) -> Self {
        let (row_len, at_once) = (form.row_len(), form.rows_at_once());
        let count = |rows: &[u8]| {
            let pieces = rows.chunks(at_once * row_len);
            Self::of_outputs(form, pieces.flat_map(|piece| form.decode_rows(piece)))
        };
        Self::sum(form, plaintexts.par_chunks(2048 * row_len).map(count).collect())
    }

    /// Counts outputs. Each is a ballot of this form, or `None` for a spoiled one.
    pub fn of_outputs(form: &Form, outputs: impl IntoIterator<Item = Option<Ballot>>) -> Self {
        let mut tally = Self::new(form);
        let mut builders =
            Vec::from_iter(form.questions.iter().map(|_| RankingsBuilder::default()));
        for output in outputs {
            let Some(ballot) = output else {
                tally.spoiled += 1;
                continue;
            };
            tally.ballots += 1;
            tally.comments += u64::from(!ballot.comment.is_empty());
            let questions = tally.questions.iter_mut().zip(&mut builders);
            for ((question, builder), answer) in questions.zip(&ballot.choices) {
                question.count(answer, builder);
            }
        }
        for (question, builder) in tally.questions.iter_mut().zip(builders) {
            if let Some(rankings) = &mut question.rankings {
                *rankings = builder.finish();
            }
        }
        tally
    }

    /// The tally of the outputs of all `parts`.
    pub fn sum(form: &Form, parts: Vec<Self>) -> Self {
        sum_in_pairs(parts, Self::merge).unwrap_or_else(|| Self::new(form))
    }

    /// The tally of a batch, as its output's second blob. A round has fewer than 2³² inputs.
    pub fn to_bytes(&self) -> Vec<u8> {
        let word = |count: u64| u32::try_from(count).unwrap_or(u32::MAX);
        let mut bytes = encode(&[self.ballots, self.spoiled, self.comments].map(word));
        for QuestionTally { blank, counts, rankings } in &self.questions {
            bytes.extend([blank].into_iter().chain(counts).flat_map(|&it| word(it).to_le_bytes()));
            if let Some(rankings) = rankings {
                bytes.extend(encode(&word(rankings.iter().count() as u64)));
                for (ranking, count) in rankings.iter() {
                    bytes.extend(encode(&(Vec::from_iter(ranking), word(count))));
                }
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
            let Some(rankings) = rankings else { continue };
            let mut pairs = BTreeMap::new();
            for _ in 0..u32::deserialize_reader(&mut bytes).ok()? {
                let (ranking, count) = <(Vec<u16>, u32)>::deserialize_reader(&mut bytes).ok()?;
                if ranking.iter().any(|&option| usize::from(option) >= counts.len()) {
                    return None;
                }
                pairs.insert(ranking, u64::from(count));
            }
            *rankings = pairs.into_iter().collect();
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

    /// The most memory that the rankings in a round's result take, at any turnout.
    pub fn most_ranking_bytes(manifest: &Manifest) -> u64 {
        Self::ranking_bytes_up_to(manifest, u32::MAX)
    }

    /// The same, at any turnout up to so many inputs.
    pub fn ranking_bytes_up_to(manifest: &Manifest, inputs: u32) -> u64 {
        let (form, late) = (&manifest.form, manifest.issuing.late_members);
        let ranked = |questions: &[Question]| {
            let ranked = questions.iter().filter(|it| matches!(it.kind, Kind::Ranked { .. }));
            Vec::from_iter(ranked.map(|it| (it.options.len(), it.kind.max())))
        };
        let bytes = |ranked: &[(usize, usize)], members: u32| -> u64 {
            let ballots = u64::from(members.min(inputs));
            ranked.iter().map(|&(options, max)| Rankings::most_bytes(options, max, ballots)).sum()
        };
        let common = ranked(&form.questions);
        let slots = manifest.members.saturating_add(late);
        let mut sum = bytes(&common, slots);
        // Each region's part of the common questions is listed too. If there is one region, it shares the total's.
        let mut regional = 0;
        for constituency in &form.constituencies {
            let members = constituency.members.saturating_add(constituency.late_members);
            sum += bytes(&ranked(&constituency.questions), members);
            regional += bytes(&common, members);
        }
        sum + if form.is_divided() { regional } else { 0 }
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

    fn count(&mut self, answer: &[u16], rankings: &mut RankingsBuilder) {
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
        if self.rankings.is_some() {
            rankings.add(answer, 1);
        }
    }

    /// Adds the counts of other ballots.
    pub fn merge(&mut self, other: Self) {
        self.blank += other.blank;
        for (count, more) in self.counts.iter_mut().zip(other.counts) {
            *count += more;
        }
        if let Some((rankings, more)) = self.rankings.as_mut().zip(other.rankings) {
            *rankings = std::mem::take(rankings).merge(more);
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
        let tally = Tally::of_outputs(&form(), [ballot([0, 1, 2]), ballot([2, 1, 0])]);
        assert_eq!(tally.to_bytes().len(), Tally::limit(&form(), 2));
    }

    #[test]
    fn parts_add_up_to_the_whole() {
        let part = |times| Tally::of(&form(), &batch().repeat(times));
        assert_eq!(json!(part(0).merge(part(1)).merge(part(3000))), expected(3001));
    }
}
