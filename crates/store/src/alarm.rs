//! The first failure of a store.

use std::sync::{Arc, OnceLock};

use parmix_protocol::store::StoreError;

/// Remembers the first failure of the stores that share it. A write that failed may have left their files out of
/// step with each other, so they answer nothing after it.
#[derive(Clone, Default)]
pub struct Alarm(Arc<OnceLock<StoreError>>);

impl Alarm {
    /// Succeeds if nothing has failed.
    pub fn check(&self) -> Result<(), StoreError> {
        self.0.get().cloned().map_or(Ok(()), Err)
    }

    pub(crate) fn raise(&self, error: StoreError) -> StoreError {
        self.0.get_or_init(|| error).clone()
    }
}
