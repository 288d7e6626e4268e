//! The first failure of a store.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use parmix_protocol::store::StoreError;

/// Remembers the first failure of the stores that share it. A write that failed may have left their files out of
/// step with each other, so they answer nothing after it.
#[derive(Clone, Default)]
pub struct Alarm {
    failure: Arc<OnceLock<StoreError>>,
    checkpoint: Option<PathBuf>,
}

impl Alarm {
    /// An alarm that deletes this file when it goes off, so that the next start does not resume from damaged files.
    pub fn deleting(checkpoint: PathBuf) -> Self {
        Self { failure: Arc::default(), checkpoint: Some(checkpoint) }
    }

    /// Succeeds if nothing has failed.
    pub fn check(&self) -> Result<(), StoreError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(crate) fn raise(&self, error: StoreError) -> StoreError {
        // If the file stays, the next run meets the same damage, and tries again.
        let _ = self.checkpoint.as_ref().map(fs::remove_file);
        self.failure.get_or_init(|| error).clone()
    }
}
