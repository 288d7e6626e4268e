//! Getting back what a server signed for and has lost: from its peers, or else by computing it again.

use std::collections::BTreeSet;

use parmix_crypto::ServerId;
use parmix_protocol::{Held, Mix, OfferId, Offered, Progress, Task};

use crate::disk::Disk;

/// The blobs of the record that `me` signed for and does not hold. It is not ready until there are none.
pub fn owed(progress: &Progress, me: ServerId, disk: &dyn Disk) -> Vec<Held> {
    Debts::default().owed(progress, me, disk)
}

/// Finds what is [`owed`] again and again, without reading through the whole record each time.
#[derive(Default)]
pub struct Debts {
    /// The mix and the disk's [removals](Disk::removals) at the last look, if nothing was owed then.
    cleared: Option<(Mix, u64)>,
}

impl Debts {
    /// As [`owed`].
    pub fn owed(&mut self, progress: &Progress, me: ServerId, disk: &dyn Disk) -> Vec<Held> {
        // This is read first, so that a blob which goes during the look is found by the next.
        let removals = disk.removals();
        let cleared = self.cleared.take().filter(|(_, then)| Some(*then) == removals);
        let recorded = progress.recorded_since(cleared.as_ref().map(|(mix, _)| mix));
        let signed_for = recorded.into_iter().filter(|offered| offered.judged_by(me));
        let incomplete = signed_for
            .filter(|offered| !offered.offer().blobs.iter().all(|&blob| disk.holds(blob)));
        let owed = Vec::from_iter(
            incomplete.flat_map(Offered::held).filter(|held| !disk.holds(held.blob)),
        );
        self.cleared = progress.recorded_mix().filter(|_| owed.is_empty()).cloned().zip(removals);
        owed
    }
}

/// What a server should do about its losses now.
pub(super) struct Repair<'a> {
    me: ServerId,
    mix: &'a Mix,
    disk: &'a dyn Disk,
    pub(super) fetch: Vec<Held>,
    /// Tasks to do again, which will give the same bytes.
    pub(super) redo: Vec<Task>,
}

impl<'a> Repair<'a> {
    /// Starts the plan with the blobs of the record that this server lacks. It also fetches each output that it
    /// gave a share of: if no peer serves that output, its share is needed again.
    pub(super) fn new(
        progress: &'a Progress,
        me: ServerId,
        disk: &'a dyn Disk,
        debts: &mut Debts,
    ) -> Option<Self> {
        let fetch = debts.owed(progress, me, disk);
        let mut repair = Self { me, mix: progress.mix()?, disk, fetch, redo: Vec::new() };
        let not_owed = repair.lacking_outputs().filter(|(output, _)| !output.judged_by(me));
        let wanted: Vec<_> = not_owed.flat_map(|(output, _)| output.held()).collect();
        repair.fetch.extend(wanted);
        Some(repair)
    }

    /// Adds the lost offers that this server signed for and that may yet be accepted or used. The round waits
    /// for them, so its own are redone at once.
    pub(super) fn add_pending(&mut self) {
        for offered in self.mix.due().flat_map(|task| self.mix.offers_for(task)) {
            if offered.judged_by(self.me) && self.lacks(offered) {
                self.fetch.extend(offered.held());
                self.redo.extend(self.own_loss(offered));
            }
        }
    }

    /// Adds the accepted offers that no peer serves. Any T+1 true shares give the same output, so each server
    /// that gave a share combines them.
    pub(super) fn add_unserved(&mut self) {
        let shares = self.lacking_outputs().map(|(_, share)| share);
        let own =
            self.mix.accepted_offers().chain(shares).filter_map(|offered| self.own_loss(offered));
        let outputs = self.lacking_outputs().map(|(output, _)| output.id().task);
        let lost: BTreeSet<_> = own.chain(outputs).collect();
        self.redo.extend(lost);
    }

    /// The accepted outputs that this server lacks and gave a share of, each with that share.
    fn lacking_outputs(&self) -> impl Iterator<Item = (&'a Offered, &'a Offered)> {
        self.mix.batch_ids().filter_map(|batch| {
            let output = self.mix.accepted_offer(Task::Output { batch })?;
            let share = self.mix.offer(OfferId { task: Task::Share { batch }, author: self.me })?;
            self.lacks(output).then_some((output, share))
        })
    }

    fn own_loss(&self, offered: &Offered) -> Option<Task> {
        (offered.id().author == self.me && self.lacks(offered)).then_some(offered.id().task)
    }

    fn lacks(&self, offered: &Offered) -> bool {
        offered.offer().blobs.iter().any(|&blob| !self.disk.holds(blob))
    }
}
