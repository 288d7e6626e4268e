//! Replacing a track's attempt with a fresh one.
//!
//! Redoing only the step whose blob is lost would show an attacker two shuffles of one input. A whole new mix
//! of the same sealed inputs, in batches that have never been used, shows only what any mix shows.

use std::sync::Arc;

use parmix_crypto::ServerId;

use super::{Attempt, Mix, MixTrack};
use crate::{
    Blamed, Evidence, Held, Invalid, Loss, OfferId, Offered, Remix, Task, anonymity::Scenario,
    layout::Layout,
};

/// A remix that is on the board.
pub struct Remixed {
    /// The block that holds it.
    pub height: u64,
    /// The blob that was gone.
    pub lost: Held,
    /// Who consented.
    pub servers: Vec<ServerId>,
    /// The attempt that it replaced, as that stood then.
    pub replaced: Arc<Attempt>,
}

impl Mix {
    /// Every remix so far, in order.
    pub fn remixes(&self) -> &[Arc<Remixed>] {
        &self.remixes
    }

    /// Whether a track that was remixed is yet to be published.
    pub fn is_remixing(&self) -> bool {
        self.attempts().any(|it| it.track.layout().attempt() > 0 && !it.is_published())
    }

    /// The replaced attempts at `track` that may have been decrypted.
    pub fn decrypted_before(&self, track: &MixTrack) -> Vec<Layout> {
        let replaced = self.remixes.iter().map(|remix| &remix.replaced);
        let decrypted = replaced.filter(|it| it.may_decrypt).map(|it| it.track.layout());
        decrypted.filter(|layout| layout.has_track_of(track.layout())).collect()
    }

    /// The anonymity report of `track`.
    pub fn anonymity(&self, track: &MixTrack) -> Vec<Scenario> {
        track.anonymity_after(self.decrypted_before(track))
    }

    /// Works out every track's report on the current rayon pool, so that the result need not wait for that.
    pub fn prepare_reports(&self) {
        self.tracks().for_each(|track| drop(self.anonymity(track)));
    }

    /// The offers whose blobs belong to the record: those accepted, and those that are evidence. Nothing of a
    /// replaced attempt is among them. Those accepted in tracks that are as in an `earlier` state are left out.
    pub(in crate::state) fn recorded<'a>(
        &'a self,
        blamed: &Blamed,
        earlier: Option<&Self>,
    ) -> Vec<&'a Offered> {
        // Shuffles come before outputs, whatever their tracks.
        let (mut recorded, mut outputs) = (Vec::new(), Vec::new());
        for (task, offered) in self.changed_since(earlier).flat_map(|attempt| &attempt.accepted) {
            let list =
                if matches!(task, Task::Output { .. }) { &mut outputs } else { &mut recorded };
            list.push(offered.as_ref());
        }
        recorded.extend(outputs);
        for (&author, evidence) in blamed {
            if let Evidence::Accused { task } = *evidence {
                recorded.extend(self.offer(OfferId { task, author }));
            }
        }
        recorded
    }

    /// The blob of the record that `loss` names, if there is one.
    pub(in crate::state) fn find_recorded(&self, loss: Loss, blamed: &Blamed) -> Option<Held> {
        let recorded = self.recorded(blamed, None).into_iter();
        let of_batch = recorded.filter(|offered| offered.id().task.batch() == loss.batch);
        of_batch.flat_map(Offered::held).find(|held| held.blob == loss.blob)
    }

    pub(in crate::state) fn remix(
        &mut self,
        remix: &Remix,
        blamed: &Blamed,
        height: u64,
    ) -> Result<(), Invalid> {
        let loss = remix.check(&self.round)?;
        // A replaced attempt has no recorded blobs, so one set of consents serves only once.
        let lost = self.find_recorded(loss, blamed).ok_or(Invalid::NotRecorded)?;
        // The next attempt is of all inputs, so it must wait for the real seal and its coin.
        if self.is_early {
            return Err(Invalid::OutOfTurn);
        }
        let all_batches = self.track_of_batch.len() as u32;
        let attempt = self.attempt_of(loss.batch).ok_or(Invalid::NotRecorded)?;
        let track = attempt.track.next_attempt(all_batches).ok_or(Invalid::OutOfTurn)?;
        let replace = |attempt: &mut _| std::mem::replace(attempt, Attempt::begin(track));
        let replaced = self.change_attempt(loss.batch, replace).ok_or(Invalid::NotRecorded)?;
        let servers = remix.0.iter().map(|consent| consent.server).collect();
        self.remixes.push(Arc::new(Remixed { height, lost, servers, replaced }));
        Ok(())
    }
}
