//! The words for what members send. A round with no questions carries messages, and nobody votes in it.

use parmix_protocol::manifest::Manifest;

#[derive(Clone, Copy)]
pub struct Terms {
    /// "ballot" or "message".
    pub ballot: &'static str,
    /// "cast" or "sent".
    pub cast: &'static str,
    /// The page on which a member writes it.
    pub page: &'static str,
    /// What a member does: "vote" or "send a message".
    pub vote: &'static str,
    /// "voted" or "sent a message".
    pub voted: &'static str,
    /// What the letter calls a member's place on the roll.
    pub number: &'static str,
    /// "comment" or "message".
    pub comment: &'static str,
}

impl Terms {
    pub fn of(manifest: &Manifest) -> Self {
        Self::new(manifest.form.has_questions())
    }

    pub fn new(has_questions: bool) -> Self {
        if !has_questions {
            Self {
                ballot: "message",
                cast: "sent",
                page: "sending page",
                vote: "send a message",
                voted: "sent a message",
                number: "number",
                comment: "message",
            }
        } else {
            Self {
                ballot: "ballot",
                cast: "cast",
                page: "ballot page",
                vote: "vote",
                voted: "voted",
                number: "voter number",
                comment: "comment",
            }
        }
    }
}
