//! What the blocks that are not final yet would do. A block is tried once, though it is judged, built on and then applied.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use parmix_protocol::{BadBlock, Draft, State, Transition, chain::Block};

use super::above;

/// The most blocks that are kept. More are pending only while the board is in trouble.
const KEPT: usize = 8;

/// The latest blocks that were valid, newest first.
#[derive(Default)]
pub(super) struct Tried(Mutex<VecDeque<Arc<Transition>>>);

impl Tried {
    /// What `block` does after `draft`, if it is the next there.
    pub(super) fn transition(
        &self,
        draft: &Draft,
        block: &Block,
    ) -> Result<Arc<Transition>, BadBlock> {
        let is_next = block.header().parent == draft.tip();
        let kept = self.0.lock().iter().find(|kept| kept.digest() == block.digest()).cloned();
        if let Some(kept) = kept.filter(|_| is_next) {
            return Ok(kept);
        }
        let transition = Arc::new(draft.try_block(block)?);
        let mut kept = self.0.lock();
        kept.push_front(transition.clone());
        kept.truncate(KEPT);
        Ok(transition)
    }

    /// A draft that has the `pending` blocks. `None` if one is invalid, or has lost to a final one.
    pub(super) fn draft_after<'a>(
        &self,
        state: &'a State,
        pending: &[Arc<Block>],
    ) -> Option<Draft<'a>> {
        let mut draft = state.draft();
        for block in above(pending, state.height()) {
            draft.follow(self.transition(&draft, block).ok()?).ok()?;
        }
        Some(draft)
    }

    pub(super) fn forget_up_to(&self, height: u64) {
        self.0.lock().retain(|kept| kept.height() > height);
    }
}
