//! The kinds of track, which are the columns of a ballot that are mixed and decrypted together.
//!
//! A submission is always one ciphertext with one proof. Its plaintext is that of the common questions, then that
//! of the member's local questions, and then, with comments apart, that of the comment. After the seal the parts are
//! mixed independently, so that a comment or a local answer which gives its author away tells nothing of the rest.
//! [`partition`](crate::partition) says which inputs each track has.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Ballot, Form, Question, constituency::ConstituencyId, part::Part};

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

/// The kind of a track: the part of its inputs that it carries.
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
    /// With comments together: the answers to the common questions, each with its comment.
    Ballots = 0,
    /// With comments apart: the answers to the common questions.
    Answers = 1,
    /// The comments, empty ones included.
    Comments = 2,
    /// The answers to one constituency's own questions.
    Local = 3,
}

impl Track {
    /// Its number, which enters every use of the coin.
    pub fn tag(self) -> u8 {
        self as u8
    }

    /// Whether it carries the answers to the questions that every member is asked.
    pub fn is_common(self) -> bool {
        matches!(self, Self::Ballots | Self::Answers)
    }
}

impl fmt::Display for Track {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Ballots => "ballots",
            Self::Answers => "answers",
            Self::Comments => "comments",
            Self::Local => "local",
        })
    }
}

impl Form {
    /// The kinds of track that the round has, in the order of their columns.
    pub fn tracks(&self) -> &'static [Track] {
        match (self.comments, self.has_local_questions()) {
            (Comments::Together, false) => &[Track::Ballots],
            (Comments::Together, true) => &[Track::Ballots, Track::Local],
            (Comments::Apart, false) => &[Track::Answers, Track::Comments],
            (Comments::Apart, true) => &[Track::Answers, Track::Local, Track::Comments],
        }
    }

    /// Those in which a ballot of `constituency` has a part.
    pub fn tracks_in(&self, constituency: ConstituencyId) -> impl Iterator<Item = Track> + use<> {
        let has_local = !self.local_questions(constituency).is_empty();
        self.tracks().iter().copied().filter(move |&track| track != Track::Local || has_local)
    }

    /// Whether anybody is asked anything. If not, the round carries messages.
    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty() || self.has_local_questions()
    }

    /// Whether any constituency has questions of its own.
    pub fn has_local_questions(&self) -> bool {
        self.constituencies.iter().any(|constituency| !constituency.questions.is_empty())
    }

    /// A constituency's own questions.
    pub fn local_questions(&self, constituency: ConstituencyId) -> &[Question] {
        self.constituencies.get(constituency.index()).map_or(&[], |it| &it.questions)
    }

    /// The common questions, or else a constituency's own.
    pub fn questions_of(&self, constituency: Option<ConstituencyId>) -> &[Question] {
        constituency.map_or(&self.questions, |id| self.local_questions(id))
    }

    /// The common questions, and then each constituency's.
    pub fn all_questions(&self) -> impl Iterator<Item = &Question> {
        self.questions.iter().chain(self.constituencies.iter().flat_map(|it| &it.questions))
    }

    /// The form of the outputs of a track that holds `constituency`. It is a copy, with all the words.
    pub fn part(&self, track: Track, constituency: ConstituencyId) -> Self {
        let Part { questions, comment_bytes } = self.borrow_part(track, constituency);
        Self { questions: questions.to_vec(), comment_bytes, ..Self::default() }
    }

    pub(super) fn borrow_part(&self, track: Track, constituency: ConstituencyId) -> Part<'_> {
        let (questions, comment_bytes) = match track {
            Track::Ballots => (&self.questions[..], self.comment_bytes),
            Track::Answers => (&self.questions[..], 0),
            Track::Local => (self.local_questions(constituency), 0),
            Track::Comments => (&[][..], self.comment_bytes),
        };
        Part { questions, comment_bytes }
    }

    /// The points of a plaintext that are for this kind of track. There are as many local ones as the widest
    /// constituency needs, so that every submission has one length. The others' tracks carry only the first of them.
    pub fn columns(&self, track: Track) -> Range<usize> {
        let points_for = |questions, comment_bytes| Part { questions, comment_bytes }.points();
        let (common, comment) = match self.comments {
            Comments::Together => (points_for(&self.questions, self.comment_bytes), 0),
            Comments::Apart => {
                (points_for(&self.questions, 0), points_for(&[], self.comment_bytes))
            }
        };
        let with_questions = self.constituencies.iter().filter(|it| !it.questions.is_empty());
        let local = with_questions.map(|it| points_for(&it.questions, 0)).max().unwrap_or(0);
        match track {
            Track::Ballots | Track::Answers => 0..common,
            Track::Local => common..common + local,
            Track::Comments => common + local..common + local + comment,
        }
    }
}

impl Ballot {
    /// What a track's output shows of this ballot. That of a local track has the local answers as its `choices`.
    pub fn part(&self, track: Track) -> Self {
        let (choices, comment) = match track {
            Track::Ballots => (self.choices.clone(), self.comment.clone()),
            Track::Answers => (self.choices.clone(), String::new()),
            Track::Local => (self.local.clone(), String::new()),
            Track::Comments => (Vec::new(), self.comment.clone()),
        };
        Self { choices, comment, local: Vec::new() }
    }
}
