//! A successor's state before its first section (spec 5.8).

use std::sync::Arc;

use super::RegisterState;
use crate::{
    Change, SignedChange,
    register::{Register, RegisterError},
};

/// Each number in a line has this many stages to itself. A register's 4,096 rounds take 8,192.
const STAGES_PER_NUMBER: u32 = 1 << 16;

impl RegisterState {
    /// The state of a successor with this list of changes, which are taken to be [authentic](Register::check_list).
    pub fn inheriting(register: Arc<Register>, list: &[u8]) -> Result<Self, RegisterError> {
        let changes = register.inherited(list)?;
        Self::from_changes(register, &changes, |_| false)
    }

    /// The same. The rules for voters apply to each change that `is_new`.
    pub(crate) fn from_changes(
        register: Arc<Register>,
        changes: &[SignedChange],
        is_new: impl Fn(&Change) -> bool,
    ) -> Result<Self, RegisterError> {
        // No change that was signed for an earlier register fits these stages, however far a lost board had come.
        let stage = u32::from(register.number()) * STAGES_PER_NUMBER;
        let mut state = Self { stage, has_roll: true, ..Self::new(register) };
        for change in changes {
            if !state.inherit(change, is_new(&change.body)) {
                return Err(RegisterError::ChangeList);
            }
        }
        Ok(state)
    }

    /// Whether a list may have this change next.
    pub(crate) fn may_inherit(&self, change: &Change, is_new: bool) -> bool {
        change.stamp.is_some_and(|stamp| self.credentials.allows_at(stamp.stage, change).is_ok())
            && (!is_new || self.check_arrival(change).is_ok())
    }

    /// Makes that change, and returns whether it could.
    pub(crate) fn inherit(&mut self, change: &SignedChange, is_new: bool) -> bool {
        let fits = self.may_inherit(&change.body, is_new);
        if fits {
            self.add_change(change);
        }
        fits
    }
}
