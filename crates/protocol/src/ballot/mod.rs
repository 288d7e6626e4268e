//! The questions of a round, the answers to them, and the plaintext that carries those.
//!
//! A plaintext is a set bit, the answers as bit fields, zero bits up to a byte boundary, the
//! comment, and `0xFF` to the end. UTF-8 never contains `0xFF`, so the comment needs no length.
//! Each ballot has one plaintext, and every other plaintext is spoiled. With comments apart or local
//! questions it is several such plaintexts, one for each kind of [`Track`].

mod bits;
mod choice;
pub mod constituency;
mod part;
pub(crate) mod rule;
pub(crate) mod seats;
#[cfg(test)]
mod tests;
mod track;
pub mod weighting;

use parmix_crypto::encoding::{self, BYTES_PER_POINT};
use serde::{Deserialize, Serialize};

use self::{
    bits::{BitReader, BitWriter},
    constituency::{Constituency, ConstituencyId},
    rule::{Decides, Method, Rule, RuleError},
    weighting::{Weighting, WeightingError},
};
pub use self::{
    choice::Choice,
    track::{Comments, Track},
};
use crate::text::{Text, is_blank};

const FILL: u8 = 0xFF;

/// The most points that a plaintext may take.
pub const MAX_WIDTH: usize = 64;
/// The most options that a question may have.
pub const MAX_OPTIONS: usize = 1000;

/// How a question is answered. Any question may also be left blank.
///
/// Code that depends on the kind matches it with no catch-all arm, so that a new kind does not compile until it is
/// encoded, counted, declared and shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Kind {
    /// One option.
    One,
    /// A set of options, listed in ascending order.
    UpTo {
        /// The most options that may be chosen.
        max: u16,
    },
    /// Distinct options, the most preferred first.
    Ranked {
        /// The most options that may be ranked.
        max: u16,
    },
}

impl Kind {
    /// The most options that an answer may name.
    pub fn max(self) -> usize {
        match self {
            Self::One => 1,
            Self::UpTo { max } | Self::Ranked { max } => max.into(),
        }
    }
}

/// One question on the ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Question {
    /// What is asked.
    pub title: Text,
    /// More about it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<Text>,
    /// What may be chosen. Answers name an option by its position here.
    #[schema(value_type = Vec<choice::Written>)]
    pub options: Vec<Choice>,
    /// How it is answered.
    pub kind: Kind,
    /// How its outcome is declared. Without a rule, the result gives its counts alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rule: Option<Rule>,
    /// Whether each member is shown the options in an order of their own. Their numbers stay the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub random_order: bool,
}

/// What a round asks, and of whom. With no questions it is a message board.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Form {
    /// The common questions, in the order in which they are answered.
    pub questions: Vec<Question>,
    /// The longest comment, in bytes of UTF-8.
    pub comment_bytes: u16,
    /// Whether comments are mixed apart from the answers.
    pub comments: Comments,
    /// The parts of the roll, in its order, if it is divided.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<Constituency>,
    /// Whether the common questions are counted in each constituency.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub by_constituency: bool,
    /// How the constituencies' ballots count, if not all alike.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weighting: Option<Weighting>,
}

/// One member's answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The chosen options of each common question; none for a blank answer.
    pub choices: Vec<Vec<u16>>,
    /// The same for the questions of the member's constituency.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub local: Vec<Vec<u16>>,
    /// Free text. It may be empty only beside questions.
    pub comment: String,
}

/// Why a form cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FormError {
    #[error("the form has no question and no room for a comment; add either")]
    Empty,
    #[error("comments can be apart only if the form has both a question and room for a comment")]
    NothingApart,
    #[error("question {number} has {options} options; give it from 1 to {MAX_OPTIONS}", number = .question + 1)]
    Options { question: usize, options: usize },
    #[error("question {number} allows {max} choices; allow from 1 to its {options} options", number = .question + 1)]
    Max { question: usize, max: usize, options: usize },
    #[error("question {number}: {why}", number = .question + 1)]
    Rule { question: usize, why: RuleError },
    #[error(
        "a ballot takes {0} points, and the limit is {MAX_WIDTH}; shorten the comment or ask less"
    )]
    TooWide(usize),
    #[error("among the questions of {constituency}, {error}")]
    Local { constituency: String, error: Box<FormError> },
    #[error(transparent)]
    Weighting(#[from] WeightingError),
}

/// Why a ballot does not fit its form.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BallotError {
    #[error(
        "the ballot has {answers} answers for {questions} questions; give one each, blank if need be"
    )]
    Answers { answers: usize, questions: usize },
    #[error("question {number} allows at most {max} choices", number = .question + 1)]
    TooMany { question: usize, max: usize },
    #[error("question {number} has no option {nth}", number = .question + 1, nth = u32::from(*.option) + 1)]
    NoSuchOption { question: usize, option: u16 },
    #[error("option {nth} of question {number} is chosen twice", number = .question + 1, nth = u32::from(*.option) + 1)]
    Repeated { question: usize, option: u16 },
    #[error("the choices for question {number} must be listed in ascending order", number = .question + 1)]
    Unsorted { question: usize },
    #[error("the text takes {bytes} bytes; shorten it to {limit}")]
    Comment { bytes: usize, limit: u16 },
    #[error(
        "the message is empty, and would use up the only one that you can send; write something"
    )]
    EmptyMessage,
    #[error("among the local questions, {0}")]
    Local(Box<BallotError>),
    #[error(
        "the questions depend on the constituency; encode the ballot for a member of this round"
    )]
    NoConstituency,
}

impl Form {
    /// Checks that the form can be used in a round.
    pub fn check(&self) -> Result<(), FormError> {
        let has_questions = self.has_questions();
        if !has_questions && self.comment_bytes == 0 {
            return Err(FormError::Empty);
        }
        if self.comments == Comments::Apart && (!has_questions || self.comment_bytes == 0) {
            return Err(FormError::NothingApart);
        }
        check_questions(&self.questions)?;
        for Constituency { name, questions, .. } in &self.constituencies {
            if let Err(error) = check_questions(questions) {
                let (constituency, error) = (name.to_string(), Box::new(error));
                return Err(FormError::Local { constituency, error });
            }
        }
        self.check_weighting()?;
        match self.width() {
            ..=MAX_WIDTH => Ok(()),
            width => Err(FormError::TooWide(width)),
        }
    }

    /// The number of points in a plaintext.
    pub fn width(&self) -> usize {
        // The comments' columns come last, even if there are none.
        self.columns(Track::Comments).end
    }

    /// The one plaintext of `ballot`, if every member is asked the same. [`Round::encode`](crate::Round::encode)
    /// serves for any round.
    pub fn encode(&self, ballot: &Ballot) -> Result<Vec<u8>, BallotError> {
        if self.has_local_questions() {
            return Err(BallotError::NoConstituency);
        }
        self.encode_in(ConstituencyId(0), ballot)
    }

    /// The one plaintext of a ballot of `constituency`. In a round with no questions, it refuses a message that shows nothing.
    pub fn encode_in(
        &self,
        constituency: ConstituencyId,
        ballot: &Ballot,
    ) -> Result<Vec<u8>, BallotError> {
        let plaintext = self.encode_even_if_empty(constituency, ballot)?;
        let says_nothing = !self.has_questions() && is_blank(&ballot.comment);
        if says_nothing { Err(BallotError::EmptyMessage) } else { Ok(plaintext) }
    }

    /// [`encode_in`](Self::encode_in), for a sender who means an empty message, as cover for others. It is counted as empty, and not as spoiled.
    pub fn encode_even_if_empty(
        &self,
        constituency: ConstituencyId,
        ballot: &Ballot,
    ) -> Result<Vec<u8>, BallotError> {
        let (answers, questions) = (ballot.local.len(), self.local_questions(constituency).len());
        if answers != questions {
            return Err(BallotError::Local(Box::new(BallotError::Answers { answers, questions })));
        }
        let mut plaintext = Vec::with_capacity(self.plaintext_len());
        for track in self.tracks_in(constituency) {
            // Local columns that this constituency does not need are filled.
            plaintext.resize(self.columns(track).start * BYTES_PER_POINT, FILL);
            match self.borrow_part(track, constituency).encode(&ballot.part(track)) {
                Ok(part) => plaintext.extend(part),
                Err(error) if track == Track::Local => {
                    return Err(BallotError::Local(error.into()));
                }
                Err(error) => return Err(error),
            }
        }
        plaintext.resize(self.plaintext_len(), FILL);
        Ok(plaintext)
    }

    /// The ballot that `plaintext` encodes, if every member is asked the same, and no part of it is spoiled.
    pub fn decode(&self, plaintext: &[u8]) -> Option<Ballot> {
        match self.tracks() {
            [track] => self.borrow_part(*track, ConstituencyId(0)).decode(plaintext),
            _ if self.has_local_questions() => None,
            _ => self.decode_in(ConstituencyId(0), plaintext),
        }
    }

    /// The ballot of `constituency` that `plaintext` encodes, or `None` if any part of it is spoiled.
    pub fn decode_in(&self, constituency: ConstituencyId, plaintext: &[u8]) -> Option<Ballot> {
        let mut ballot = Ballot::default();
        for track in self.tracks_in(constituency) {
            let layout = self.borrow_part(track, constituency);
            let start = self.columns(track).start * BYTES_PER_POINT;
            let part = layout.decode(plaintext.get(start..start + layout.plaintext_len())?)?;
            let answers =
                if track == Track::Local { &mut ballot.local } else { &mut ballot.choices };
            answers.extend(part.choices);
            ballot.comment += &part.comment;
        }
        (self.encode_even_if_empty(constituency, &ballot).ok()? == plaintext).then_some(ballot)
    }

    /// The most that a ballot takes in a [packed](crate::plaintexts) batch of this kind of track.
    pub fn packed_len(&self, track: Track) -> usize {
        // Only the local tracks differ from each other.
        let kinds = if track == Track::Local { self.constituencies.len().max(1) } else { 1 };
        let mut most = 0;
        for constituency in (0..kinds as u16).map(ConstituencyId) {
            let part = self.borrow_part(track, constituency);
            // Each point adds its length and the low byte of its counter.
            most = most.max(part.bytes() + 2 * part.points());
        }
        most
    }

    /// The number of bytes in one row of a decrypted batch.
    pub fn row_len(&self) -> usize {
        32 * self.width()
    }

    /// The ballot in one row of a decrypted batch, or `None` if it is spoiled.
    pub fn decode_row(&self, points: &[u8]) -> Option<Ballot> {
        self.decode_rows(points).pop().flatten()
    }

    /// How many rows to give [`decode_rows`](Self::decode_rows) at once. An answer of two bits takes over 50 bytes
    /// as a [`Ballot`], so a long questionnaire has few.
    pub fn rows_at_once(&self) -> usize {
        const MOST_ROWS: usize = 2048;
        const MOST_ANSWERS: usize = 1 << 16;
        (MOST_ANSWERS / self.questions.len().max(1)).clamp(1, MOST_ROWS)
    }

    /// [`decode_row`](Self::decode_row) for each of several rows, which is cheaper.
    pub fn decode_rows(&self, rows: &[u8]) -> Vec<Option<Ballot>> {
        let (points, _) = rows.as_chunks();
        let mut ballots = Vec::with_capacity(points.len() / self.width());
        for row in points.chunks(self.width()) {
            let plaintext: Vec<_> = row.iter().map(encoding::decode).collect();
            ballots.push(self.decode(plaintext.as_flattened()));
        }
        // A buyer could ask for a counter of their choice, and find that vote in the record. A row with a
        // comment has room for any mark, so there the check would gain nothing.
        if self.comment_bytes == 0 {
            let are_least = encoding::are_least(points);
            for (ballot, are_least) in ballots.iter_mut().zip(are_least.chunks(self.width())) {
                if are_least.contains(&false) {
                    *ballot = None;
                }
            }
        }
        ballots
    }

    /// A plaintext of the right length that is no ballot: all zeros.
    pub fn spoiled(&self) -> Vec<u8> {
        vec![0; self.plaintext_len()]
    }

    fn plaintext_len(&self) -> usize {
        self.width() * BYTES_PER_POINT
    }
}

fn check_questions(questions: &[Question]) -> Result<(), FormError> {
    for (question, Question { options, kind, rule, .. }) in questions.iter().enumerate() {
        let (options, max) = (options.len(), kind.max());
        if !(1..=MAX_OPTIONS).contains(&options) {
            return Err(FormError::Options { question, options });
        }
        if !(1..=options).contains(&max) {
            return Err(FormError::Max { question, max, options });
        }
        if let Some(rule) = rule {
            rule.check(*kind, options).map_err(|why| FormError::Rule { question, why })?;
        }
    }
    Ok(())
}

impl Question {
    /// A question with no descriptions and no rule.
    pub fn new(
        title: impl Into<Text>,
        options: impl IntoIterator<Item: Into<Choice>>,
        kind: Kind,
    ) -> Self {
        let options = options.into_iter().map(Into::into).collect();
        Self {
            title: title.into(),
            description: None,
            options,
            kind,
            rule: None,
            random_order: false,
        }
    }

    /// How many options it elects, if it is an election.
    pub fn seats(&self) -> Option<usize> {
        match self.rule.as_ref()?.decides {
            Decides::Seats(seats) => Some(seats.into()),
            Decides::Motion(_) => None,
        }
    }

    /// How it is counted, if it is a ranked election and that is not by Meek's method.
    pub fn method(&self) -> Option<Method> {
        self.rule.as_ref()?.method
    }

    /// A slot holds an option's number plus one, or zero when it is unused.
    fn slot_bits(&self) -> usize {
        (usize::BITS - self.options.len().leading_zeros()) as usize
    }

    /// A set takes one bit an option whenever that is no longer than its slots.
    fn is_bitmap(&self) -> bool {
        match self.kind {
            Kind::UpTo { .. } => self.options.len() <= self.kind.max() * self.slot_bits(),
            Kind::One | Kind::Ranked { .. } => false,
        }
    }

    fn bits(&self) -> usize {
        if self.is_bitmap() { self.options.len() } else { self.kind.max() * self.slot_bits() }
    }

    fn check_answer(&self, question: usize, answer: &[u16]) -> Result<(), BallotError> {
        if answer.len() > self.kind.max() {
            return Err(BallotError::TooMany { question, max: self.kind.max() });
        }
        for (position, &option) in answer.iter().enumerate() {
            if usize::from(option) >= self.options.len() {
                return Err(BallotError::NoSuchOption { question, option });
            }
            if answer.iter().take(position).any(|&earlier| earlier == option) {
                return Err(BallotError::Repeated { question, option });
            }
        }
        match self.kind {
            Kind::UpTo { .. } if !answer.is_sorted() => Err(BallotError::Unsorted { question }),
            Kind::One | Kind::UpTo { .. } | Kind::Ranked { .. } => Ok(()),
        }
    }

    fn write(&self, answer: &[u16], bits: &mut BitWriter) {
        if self.is_bitmap() {
            for option in (0..=u16::MAX).take(self.options.len()) {
                bits.write(answer.contains(&option).into(), 1);
            }
        } else {
            for slot in 0..self.kind.max() {
                let value = answer.get(slot).map_or(0, |&option| usize::from(option) + 1);
                bits.write(value, self.slot_bits());
            }
        }
    }

    fn read(&self, bits: &mut BitReader<'_>) -> Option<Vec<u16>> {
        let mut answer = Vec::new();
        if self.is_bitmap() {
            for option in (0..=u16::MAX).take(self.options.len()) {
                if bits.read(1)? == 1 {
                    answer.push(option);
                }
            }
        } else {
            for _ in 0..self.kind.max() {
                if let Some(option) = bits.read(self.slot_bits())?.checked_sub(1) {
                    answer.push(option.try_into().ok()?);
                }
            }
        }
        Some(answer)
    }
}
