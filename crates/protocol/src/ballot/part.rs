//! The plaintext of one track: some answers, and then a comment.

use parmix_crypto::encoding::BYTES_PER_POINT;

use super::{
    Ballot, BallotError, FILL, Question,
    bits::{BitReader, BitWriter},
};

/// What one track carries. It borrows the questions, whose words can take megabytes.
#[derive(Clone, Copy)]
pub(super) struct Part<'a> {
    pub questions: &'a [Question],
    pub comment_bytes: u16,
}

impl Part<'_> {
    /// The bytes of the answers and of the longest comment.
    pub fn bytes(self) -> usize {
        let bits = 1 + self.questions.iter().map(Question::bits).sum::<usize>();
        bits.div_ceil(8) + usize::from(self.comment_bytes)
    }

    pub fn points(self) -> usize {
        self.bytes().div_ceil(BYTES_PER_POINT)
    }

    pub fn plaintext_len(self) -> usize {
        self.points() * BYTES_PER_POINT
    }

    pub fn encode(self, ballot: &Ballot) -> Result<Vec<u8>, BallotError> {
        let (answers, questions) = (ballot.choices.len(), self.questions.len());
        if answers != questions {
            return Err(BallotError::Answers { answers, questions });
        }
        let (bytes, limit) = (ballot.comment.len(), self.comment_bytes);
        if bytes > limit.into() {
            return Err(BallotError::Comment { bytes, limit });
        }

        let len = self.plaintext_len();
        let mut bits = BitWriter::with_capacity(len);
        bits.write(1, 1);
        for (number, (question, answer)) in self.questions.iter().zip(&ballot.choices).enumerate() {
            question.check_answer(number, answer)?;
            question.write(answer, &mut bits);
        }
        let mut plaintext = bits.finish();
        plaintext.extend(ballot.comment.as_bytes());
        plaintext.resize(len, FILL);
        Ok(plaintext)
    }

    pub fn decode(self, plaintext: &[u8]) -> Option<Ballot> {
        let mut bits = BitReader::new(plaintext);
        bits.read(1)?;
        let choices = self.questions.iter().map(|q| q.read(&mut bits)).collect::<Option<_>>()?;
        let comment = bits.rest().split(|&byte| byte == FILL).next()?;
        let comment = str::from_utf8(comment).ok()?.to_owned();
        let ballot = Ballot { choices, comment, local: Vec::new() };
        // Reading is lenient. This one comparison enforces every rule of the encoding.
        (self.encode(&ballot).ok()? == plaintext).then_some(ballot)
    }
}
