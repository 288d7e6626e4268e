//! Getting back what a server signed for and has lost: from its peers, or else by computing it again.

use parmix_crypto::ServerId;
use parmix_protocol::{Held, Mix, Offered, Progress, Task};

use crate::disk::Disk;

/// When repair has stood still for this long, nobody is taken to have what is still lacking.
const RECOMPUTE_MS: u64 = 30_000;

/// The blobs of the record that `me` signed for and does not hold. It does not vote until there are none.
pub fn owed(progress: &Progress, me: ServerId, disk: &dyn Disk) -> Vec<Held> {
    let signed_for = progress.recorded().into_iter().filter(|offered| offered.judged_by(me));
    signed_for.flat_map(Offered::held).filter(|held| !disk.holds(held.blob)).collect()
}

/// What a server should do about its losses now.
#[derive(Default)]
pub(super) struct Repair {
    pub(super) fetch: Vec<Held>,
    /// Tasks to do again, which will give the same bytes.
    pub(super) redo: Vec<Task>,
}

impl Repair {
    /// Offers that may yet be accepted or used. The round waits for these, so they are redone at once.
    pub(super) fn add_pending(&mut self, mix: &Mix, me: ServerId, disk: &dyn Disk) {
        let pending = mix.offers().filter(|it| it.judged_by(me) && mix.is_due(it.work().task));
        for offered in pending.filter(|offered| lacks(disk, offered)) {
            self.fetch.extend(offered.held());
            self.redo.extend(own_task(offered, me));
        }
    }

    /// Accepted offers that no peer serves.
    pub(super) fn add_unserved(&mut self, mix: &Mix, me: ServerId, disk: &dyn Disk) {
        let lost = mix.accepted_offers().filter(|offered| lacks(disk, offered));
        self.redo.extend(lost.filter_map(|offered| own_task(offered, me)));
    }
}

fn lacks(disk: &dyn Disk, offered: &Offered) -> bool {
    offered.offer().blobs.iter().any(|&blob| !disk.holds(blob))
}

fn own_task(offered: &Offered, me: ServerId) -> Option<Task> {
    let work = offered.work();
    (work.author == me && !matches!(work.task, Task::Output { .. })).then_some(work.task)
}

/// Tells when fetching has stopped getting anywhere.
#[derive(Default)]
pub(super) struct Standstill {
    lacking: usize,
    since_ms: u64,
}

impl Standstill {
    /// Notes how many blobs are lacking. Once that has stood still, they are taken to be lost until all
    /// are back, so that a chain of lost shuffles costs one wait and not one for each link.
    pub(super) fn is_reached(&mut self, lacking: usize, now_ms: u64) -> bool {
        let reached = self.lacking > 0 && lacking > 0 && now_ms >= self.since_ms + RECOMPUTE_MS;
        if self.lacking != lacking && !reached {
            *self = Self { lacking, since_ms: now_ms };
        }
        reached
    }
}
