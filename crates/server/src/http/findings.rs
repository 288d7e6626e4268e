//! What finished rounds have found, for the alerts. A round may finish, and leave the memory, between two scrapes.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use parmix_api::Mirror;
use parmix_crypto::RoundId;

use crate::node::Node;

/// Blame is shown for this long after a round's work was due. An old round that a reader loads raises no new alert.
const BLAME_SHOWN_MS: u64 = 24 * 3_600_000;

#[derive(Default)]
pub(super) struct Findings(pub Mutex<BTreeMap<RoundId, Found>>);

pub(super) struct Found {
    pub blamed: usize,
    pub shown_until_ms: u64,
    pub is_refuted: bool,
}

impl Findings {
    /// Remembers what the alerts must know of a round, if it has finished.
    pub(super) fn note(&self, node: &Node) {
        if !node.is_finished() {
            return;
        }
        let status = node.status();
        let due_ms = status.cutoff_ms.max(node.round().manifest().times.reveal_ms);
        let findings = Found {
            blamed: status.blamed.len(),
            shown_until_ms: due_ms + BLAME_SHOWN_MS,
            is_refuted: matches!(status.mirror, Mirror::Refuted(_)),
        };
        if findings.blamed > 0 || findings.is_refuted {
            self.0.lock().insert(status.round, findings);
        }
    }
}
