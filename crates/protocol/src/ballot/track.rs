//! Tracks: the columns of a ballot that are mixed and decrypted together.
//!
//! With comments apart, a submission is still one ciphertext with one proof. Its plaintext is that of a
//! form with only the questions, followed by that of a form with only the comment. After the seal the two
//! parts are mixed independently, so that a comment which gives its author away tells nothing of their vote.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Ballot, Form};

/// Whether a comment stays beside its answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Comments {
    /// Each output is a whole ballot.
    #[default]
    Together,
    /// Answers and comments are mixed as two tracks.
    Apart,
}

/// The part of every input that one mix carries.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Track {
    /// Whole ballots: the only track of a round with comments together.
    Ballots = 0,
    /// The answers, which are published first.
    Answers = 1,
    /// The comments, empty ones included.
    Comments = 2,
}

impl Track {
    /// Its number, which enters every use of the coin.
    pub fn tag(self) -> u8 {
        self as u8
    }
}

impl fmt::Display for Track {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Ballots => "ballots",
            Self::Answers => "answers",
            Self::Comments => "comments",
        })
    }
}

impl Form {
    /// The round's tracks, in the order of their columns. Their batches are numbered in this order.
    pub fn tracks(&self) -> &'static [Track] {
        match self.comments {
            Comments::Together => &[Track::Ballots],
            Comments::Apart => &[Track::Answers, Track::Comments],
        }
    }

    /// The form of a track's outputs.
    pub fn part(&self, track: Track) -> Self {
        let (questions, comment_bytes) = match track {
            Track::Ballots => return self.clone(),
            Track::Answers => (self.questions.clone(), 0),
            Track::Comments => (Vec::new(), self.comment_bytes),
        };
        Self { questions, comment_bytes, comments: Comments::Together }
    }

    /// The points of a plaintext that a track carries.
    pub fn columns(&self, track: Track) -> Range<usize> {
        match track {
            Track::Ballots => 0..self.width(),
            Track::Answers => 0..self.answers_width(),
            Track::Comments => self.answers_width()..self.width(),
        }
    }
}

impl Ballot {
    /// What a track's output shows of this ballot.
    pub fn part(&self, track: Track) -> Self {
        match track {
            Track::Ballots => self.clone(),
            Track::Answers => Self { choices: self.choices.clone(), comment: String::new() },
            Track::Comments => Self { choices: Vec::new(), comment: self.comment.clone() },
        }
    }
}
