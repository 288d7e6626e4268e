//! Says that it holds the record without looking: before there is one, and for each record as soon as it ends.

use parmix_protocol::{Progress, Statement};

use super::{Liar, Lie};

pub struct FalseArchive;

impl Lie for FalseArchive {
    fn unprompted(&self, _: &Liar, progress: &Progress) -> Vec<Statement> {
        let answers = progress.answers().and_then(|answers| answers.end_height());
        let heights = [Some(0), answers, progress.end_height()];
        heights.into_iter().flatten().map(|end_height| Statement::Archived { end_height }).collect()
    }
}
