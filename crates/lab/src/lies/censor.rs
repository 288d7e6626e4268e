//! Takes submissions, keeps their senders waiting, and neither passes on nor proposes any.

use parmix_board::Proposal;
use parmix_protocol::{Entry, Submission};

use super::{Answer, Liar, Lie};

pub struct Censor;

impl Lie for Censor {
    fn answers(&self, _: &Submission) -> Option<Answer> {
        Some(Answer::Never)
    }

    fn proposes(&self, liar: &Liar, honest: &Proposal) -> Option<Proposal> {
        let mut entries = honest.entries.clone();
        entries.retain(|bytes| {
            matches!(
                Entry::parse(liar.round(), bytes.clone()),
                Ok(Entry::Statement(_)
                    | Entry::Opening(_)
                    | Entry::Inherited(_)
                    | Entry::Close(_)
                    | Entry::Withdrawal(_))
            )
        });
        (entries.len() < honest.entries.len()).then_some(Proposal { entries, ..*honest })
    }
}
