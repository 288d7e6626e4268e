//! A node's mirror yields the links to auditors, since the outside world waits for them and not for it.
//!
//! A mirror loads other nodes' links, and a node sees only its own auditors. But auditors download from all nodes
//! at once, so every mirror holds back at about the same time.

use crate::tuning::mirror::{BYTES_PER_MS, QUIET_MS};

/// What a node has seen of auditors.
#[derive(Default)]
pub struct Auditors {
    last_download_ms: Option<u64>,
    /// When the mirror first wanted a blob.
    asked_ms: Option<u64>,
}

impl Auditors {
    pub(super) fn note_download(&mut self, now_ms: u64) {
        self.last_download_ms = Some(now_ms);
    }

    /// Whether the mirror may fetch its next blob, of a record of `record_bytes`. If not, ask again soon.
    pub fn allow_mirror(&mut self, record_bytes: u64, now_ms: u64) -> bool {
        let deadline_ms = *self.asked_ms.get_or_insert(now_ms) + record_bytes / BYTES_PER_MS;
        now_ms >= deadline_ms || self.last_download_ms.is_none_or(|ms| now_ms >= ms + QUIET_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_waits_for_auditors_but_not_for_one_that_never_stops() {
        let (mut auditors, record_bytes) = (Auditors::default(), 60_000 * BYTES_PER_MS);
        assert!(auditors.allow_mirror(record_bytes, 0));
        auditors.note_download(1000);
        assert!(!auditors.allow_mirror(record_bytes, 1000));
        assert!(auditors.allow_mirror(record_bytes, 1000 + QUIET_MS));
        auditors.note_download(59_999);
        assert!(!auditors.allow_mirror(record_bytes, 59_999));
        assert!(auditors.allow_mirror(record_bytes, 60_000));
    }
}
