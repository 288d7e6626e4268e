//! What a node does with members' presence.

use parmix_protocol::{Invalid, Presence, Reason};

use super::Ledger;
use crate::Now;

impl Ledger {
    pub(crate) fn attend(&self, presence: &Presence, _now: Now) -> Result<bool, Reason> {
        match presence.check(&self.roll, &self.snapshot().progress) {
            Err(Invalid::Refused(reason)) => Err(reason),
            checked => Ok(checked.is_ok()),
        }
    }
}
