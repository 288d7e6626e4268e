//! Keeping the downloads just ahead of the checks, for a verifier that has no room for the record.

use parking_lot::Mutex;
use parmix_protocol::Blob;
use parmix_record::{Check, Readers, Share};
use tokio::sync::{
    Semaphore,
    mpsc::{self, UnboundedReceiver},
};

/// The checks that may be fetching, waiting or running at once. It is more than the downloads that are open at
/// once, so that the link stays full.
const MAX_OPEN_CHECKS: usize = 16;

/// What is left on disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keep {
    Record,
    /// Only then can the verifier do a mere share of the work.
    Nothing(Share),
}

pub(super) struct Window {
    room: Semaphore,
    readers: Mutex<Readers>,
}

impl Window {
    pub fn new(keep: Keep) -> Self {
        let room = if keep == Keep::Record { u32::MAX as usize >> 4 } else { MAX_OPEN_CHECKS };
        Self { room: Semaphore::new(room), readers: Mutex::default() }
    }

    /// The same checks, each once there is room for it; and the task that passes them on.
    pub fn admit(
        &self,
        mut checks: UnboundedReceiver<Check>,
    ) -> (UnboundedReceiver<Check>, impl Future<Output = ()>) {
        let (sender, admitted) = mpsc::unbounded_channel();
        let task = async move {
            while let Some(check) = checks.recv().await {
                self.room.acquire().await.expect("it is never closed").forget();
                self.readers.lock().announce(&check);
                let _ = sender.send(check);
            }
        };
        (admitted, task)
    }

    /// Makes room for another check, and gives the blobs that no check will read again.
    pub fn finish(&self, check: &Check) -> Vec<Blob> {
        self.room.add_permits(1);
        self.readers.lock().finish(check)
    }
}
