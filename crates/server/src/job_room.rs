//! The memory that the heavy jobs of all a node's rounds share.

use std::{collections::BTreeMap, sync::Arc};

use parmix_budget::memory::Budget;
use parmix_crypto::RoundId;
use tokio::sync::{Mutex, watch};

/// A smaller job never waits, so that a meeting's vote does not queue behind a national one.
const SMALL_JOB_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub(crate) struct JobRoom {
    taken: Arc<watch::Sender<BTreeMap<RoundId, u64>>>,
    /// Jobs enter in the order of their coming, so no round starves.
    line: Mutex<()>,
}

/// One job's part of the room, until it is dropped.
pub(crate) struct Admitted {
    round: RoundId,
    bytes: u64,
    taken: Arc<watch::Sender<BTreeMap<RoundId, u64>>>,
}

impl JobRoom {
    /// Waits until the job fits, or no other round has one. So a round by itself never waits: its lanes bound it.
    pub(crate) async fn admit(
        &self,
        budget: Budget,
        round: RoundId,
        bytes: u64,
    ) -> Option<Admitted> {
        if bytes < SMALL_JOB_BYTES {
            return None;
        }
        let _first = self.line.lock().await;
        let fits = |taken: &BTreeMap<RoundId, u64>| {
            taken.keys().all(|&it| it == round)
                || taken.values().sum::<u64>() + bytes <= budget.jobs()
        };
        self.taken.subscribe().wait_for(fits).await.ok()?;
        self.taken.send_modify(|taken| *taken.entry(round).or_default() += bytes);
        Some(Admitted { round, bytes, taken: self.taken.clone() })
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.taken.send_modify(|taken| {
            taken.entry(self.round).and_modify(|bytes| *bytes -= self.bytes);
            taken.retain(|_, bytes| *bytes > 0);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use parmix_crypto::Digest;

    use super::*;

    const MIB: u64 = 1 << 20;
    const ROUNDS: [RoundId; 2] = [RoundId(Digest([1; 32])), RoundId(Digest([2; 32]))];

    #[tokio::test]
    async fn rounds_that_do_not_fit_together_take_turns_and_one_alone_never_waits() {
        let (room, budget, [first, second]) = (JobRoom::default(), Budget::new(Some(272)), ROUNDS);
        assert_eq!(budget.jobs(), 102 * MIB);
        let admit = |round, mib| room.admit(budget, round, mib * MIB);
        let running = [admit(first, 80).await, admit(first, 80).await];
        let mut other = pin!(admit(second, 80));
        assert!(poll!(&mut other).is_pending());
        assert!(poll!(pin!(admit(second, 1))).is_ready());

        let mut next = pin!(admit(first, 80));
        assert!(poll!(&mut next).is_pending());
        drop(running);
        let other = other.await;
        assert!(poll!(&mut next).is_pending());
        drop(other);
        let _next = next.await;
        assert!(poll!(pin!(admit(second, 20))).is_ready());
    }
}
