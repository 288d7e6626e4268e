//! Hands over a seat for every batch whose phase has begun, whether it has one there or not. All name the same honest
//! server, but that odd liars name an accomplice.

use parmix_crypto::Step;
use parmix_protocol::{Progress, Statement, Task};

use super::{Liar, Lie};

pub struct Shirk;

impl Lie for Shirk {
    fn unprompted(&self, liar: &Liar, progress: &Progress) -> Vec<Statement> {
        let accomplice = liar.round().servers().find(|&it| it != liar.me && liar.is_liar(it));
        let heir = accomplice.filter(|_| liar.is_odd()).or(liar.victims().min());
        let Some((mix, to)) = progress.mix().zip(heir) else { return Vec::new() };
        let handover = |task| {
            let Task::Shuffle { batch, step: Step(step) } = task else { return None };
            let first_step = Step(step - step % mix.phase_steps());
            Some(Statement::Handover { batch, first_step, to })
        };
        mix.due().filter_map(handover).collect()
    }
}
