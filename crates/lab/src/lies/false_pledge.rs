//! Takes every step's one pledge as soon as there is a mix, for an input that does not exist.

use parmix_crypto::{Digest, Step};
use parmix_protocol::{Progress, Statement, Task};

use super::{Liar, Lie};

pub struct FalsePledge;

impl Lie for FalsePledge {
    fn unprompted(&self, _: &Liar, progress: &Progress) -> Vec<Statement> {
        let (mut pledges, input) = (Vec::new(), Digest::of(b"no output"));
        let Some(mix) = progress.mix() else { return pledges };
        for batch in mix.all_batches() {
            for step in mix.steps_of(batch).map(Step) {
                if mix.check_pledge(Task::Shuffle { batch, step }).is_ok() {
                    pledges.push(Statement::Pledge { batch, step, input });
                }
            }
        }
        pledges
    }
}
