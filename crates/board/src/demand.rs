//! Whether this node has work for a block in the view that it is in.
//!
//! Every node asks this, and not only the leader: the answer makes the leader propose, and starts the
//! others' timers.

use std::{sync::Arc, time::Duration};

use parmix_protocol::chain::{Block, Work};

use crate::{
    config::Timeouts,
    engine::AppCalls,
    error::Error,
    follow::BlockFollower,
    guard::EMPTY_VIEWS,
    heartbeat::Heartbeats,
    pacemaker::{Cause, Pacemaker, Position},
};

/// How often a node looks whether the entries that are gathering have become urgent.
const GATHERING_POLL: Duration = Duration::from_millis(75);
/// How often an idle node looks for work without being woken, since its clock may have been set past a deadline.
const IDLE_POLL: Duration = Duration::from_secs(1);
/// Only a final block lets the engine forget earlier views. So one is made after this many views with none.
const MAX_UNSETTLED_VIEWS: u64 = 64;
/// Each block beyond that many that is not final adds this to the pause before the next.
const PAUSE_STEP: Duration = Duration::from_millis(50);
/// Only a new block can make the others final, so this is also what the pause can add to an outage.
const MAX_PAUSE: Duration = Duration::from_secs(4);

/// Whether a block is needed in `view` only because none has become final for so long.
pub(crate) fn is_unsettled(view: u64, final_view: u64) -> bool {
    view > final_view + MAX_UNSETTLED_VIEWS
}

pub(crate) struct Demand {
    pub app: AppCalls,
    pub follower: Arc<BlockFollower>,
    pub pacemaker: Arc<Pacemaker>,
    pub heartbeats: Arc<Heartbeats>,
    pub timeouts: Timeouts,
}

impl Demand {
    /// Ends the rest of each view as soon as there is a reason to.
    pub async fn watch(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let position = self.pacemaker.resting().await;
            let cause = tokio::select! {
                biased;
                () = self.pacemaker.moved_from(position) => continue,
                cause = self.wait_for_cause(position) => cause?,
            };
            self.pacemaker.make_due(position.view, cause);
            self.watch_for_late_finality().await;
        }
    }

    /// Between distant nodes, votes to finalize can be late for some nodes and in time for the others.
    async fn watch_for_late_finality(&self) {
        let position = self.pacemaker.position();
        let (Some((_, Cause::Finality)), Some(tip)) = (position.due, position.tip) else { return };
        tokio::select! {
            biased;
            () = self.pacemaker.moved_from(position) => {}
            () = self.follower.certificates.until_final(tip.view) => {
                self.pacemaker.note_late_finality(position.view);
            }
        }
    }

    async fn wait_for_cause(&self, Position { view, tip, .. }: Position) -> Result<Cause, Error> {
        let BlockFollower { blocks, tasks, work: woken, .. } = &*self.follower;
        // A block with entries is usually followed by more, so a leader that has failed before is skipped at once,
        // before the next entries would have to wait for it. This is done for a few views only: nodes may disagree
        // on who has failed, and could otherwise skip views for ever.
        let is_skipped = self.pacemaker.is_skipped(view);
        if view <= EMPTY_VIEWS || (is_skipped && self.pacemaker.follows_entries(view)) {
            return Ok(Cause::Skip);
        }
        let left_of = |gap: Duration| match tip {
            Some(tip) => gap.saturating_sub(tasks.since(tip.proposed)),
            None => Duration::ZERO,
        };
        if !is_skipped {
            tasks.sleep(left_of(self.timeouts.gap_after(tip.map_or(0, |tip| tip.entries)))).await;
        }
        let parent = tip.map_or(blocks.committee.genesis(), |tip| tip.digest);
        let pending = self.follower.ancestry(parent).await?.pending;
        let follows_empty_block = tip.is_none_or(|tip| tip.entries == 0);
        loop {
            let pause = left_of(self.pause_after(&pending));
            if !pause.is_zero() {
                tasks.sleep(pause.min(GATHERING_POLL)).await;
                continue;
            }
            let final_view = self.follower.certificates.final_view();
            let is_tip_open = tip.is_some_and(|tip| tip.view > final_view);
            let (work, is_for_finality) = self.work(view, follows_empty_block, &pending).await?;
            let idle_for = match work {
                Work::Urgent | Work::Gather if is_skipped => return Ok(Cause::Skip),
                Work::Urgent => return Ok(Cause::Work),
                Work::Gather => {
                    // Votes to finalize get their time from the certificate, which all nodes see at about once. The
                    // leader saw the proposal earlier, so by that it could make this view due, and nullify it, alone.
                    let left = match tip {
                        Some(tip) if is_for_finality => {
                            self.timeouts.for_finality().saturating_sub(tasks.since(tip.notarized))
                        }
                        _ => left_of(self.timeouts.gather),
                    };
                    tasks.sleep(left.min(GATHERING_POLL)).await;
                    if left.is_zero() {
                        let awaits_tip = is_for_finality && is_tip_open;
                        return Ok(if awaits_tip { Cause::Finality } else { Cause::Work });
                    }
                    continue;
                }
                Work::At(time_ms) => {
                    Duration::from_millis(time_ms.saturating_sub(self.app.now_ms())).min(IDLE_POLL)
                }
                // With no round there is no deadline, and whatever else makes work also wakes this.
                Work::None if self.follower.app.is_dormant() => 10 * IDLE_POLL,
                Work::None => IDLE_POLL,
            };
            if self.heartbeats.grant_skip(view) {
                return Ok(Cause::Skip);
            }
            tasks.within(idle_for, woken.notified()).await;
        }
    }

    /// While a node is away, liars can vote for every block and let none become final. A receipt for the first will
    /// have to list all the others, so the board slows down. Liars cannot hurry the views that others lead.
    fn pause_after(&self, pending: &[Arc<Block>]) -> Duration {
        let final_view = self.follower.certificates.final_view();
        let settled = pending.partition_point(|block| block.header().view <= final_view);
        let excess = ((pending.len() - settled) as u64).saturating_sub(MAX_UNSETTLED_VIEWS);
        PAUSE_STEP.saturating_mul(excess.try_into().unwrap_or(u32::MAX)).min(MAX_PAUSE)
    }

    /// The app's work after `pending`, or else what the board itself has left unfinished. Also says whether the
    /// work is only to make earlier blocks final.
    async fn work(
        &self,
        view: u64,
        follows_empty_block: bool,
        pending: &Arc<[Arc<Block>]>,
    ) -> Result<(Work, bool), Error> {
        let (pending, final_view) = (pending.clone(), self.follower.certificates.final_view());
        let judge = move |app: &dyn crate::App, now_ms| {
            let work = app.work(&pending, now_ms);
            if work.is_waiting() {
                // Entries that a leader has passed over have waited long enough.
                return (if follows_empty_block { Work::Urgent } else { work }, false);
            }
            // A block whose votes to finalize were lost becomes final only with a later one.
            let first_open = pending.partition_point(|block| block.header().view <= final_view);
            let (settled, open) = pending.split_at(first_open);
            let has_entries = open.iter().any(|block| block.header().count > 0);
            let is_needed =
                has_entries || (!open.is_empty() && app.work(settled, now_ms).is_waiting());
            let is_for_finality = is_needed || is_unsettled(view, final_view);
            (if is_for_finality { Work::Gather } else { work }, is_for_finality)
        };
        self.app.call(judge).await
    }
}
