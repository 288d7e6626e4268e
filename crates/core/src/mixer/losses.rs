//! When a server consents to a remix.
//!
//! A server that has long been asking for a blob of the record *names* it, and every server then tries to
//! fetch it. One that still lacks it after ten minutes consents. Any of those gathers a majority's consents.
//!
//! T faults alone cannot bring that about. A majority holds a sound server, a recorded blob has T+1 holders
//! and so a sound one, and for the last five minutes the first asks the second for it ahead of all else.

use std::collections::BTreeMap;

use parmix_crypto::{ServerId, sign::SigningKey};
use parmix_protocol::{
    CONSENT_LIFE_MS, Held, Loss, Progress, Remix, RemixConsent, Signed, Statement,
};

use super::Plan;
use crate::{
    disk::Disk,
    peers::{Appeal, Contact},
    tuning::remix::{APPEAL_MS, NAMING_DIVISOR, URGENT_DIVISOR},
};

/// A blob that some server has named, and that this one lacks.
struct Missing {
    held: Held,
    /// How long this server has tried to fetch it, while it heard a quorum.
    tried_ms: u64,
}

/// One server's part in deciding on a remix. It forgets all at a restart, which only makes it wait longer.
pub struct Losses {
    me: ServerId,
    key: SigningKey,
    /// How long it tries to fetch a blob before it consents.
    patience_ms: u64,
    /// A clock that runs only while this server hears a quorum. Being cut off says nothing about a blob.
    counted_ms: u64,
    /// Since when each of this node's downloads has been wanted.
    wanted_since_ms: BTreeMap<Loss, u64>,
    /// The one blob that is pursued for each server, and since when.
    named: BTreeMap<ServerId, (Loss, u64)>,
    missing: BTreeMap<Loss, Missing>,
    appealed_ms: Option<u64>,
}

impl Losses {
    /// For server `me`. A real node's `patience_ms` is [`PATIENCE_MS`](crate::tuning::remix::PATIENCE_MS).
    pub fn new(me: ServerId, key: SigningKey, patience_ms: u64) -> Self {
        let (wanted_since_ms, named, missing) = Default::default();
        Self {
            me,
            key,
            patience_ms,
            counted_ms: 0,
            wanted_since_ms,
            named,
            missing,
            appealed_ms: None,
        }
    }

    pub(super) fn patience_ms(&self) -> u64 {
        self.patience_ms
    }

    /// Adds to `plan` what to fetch, to tell the other servers and to post.
    pub(super) fn poll(
        &mut self,
        progress: &Progress,
        contact: &Contact,
        disk: &dyn Disk,
        elapsed_ms: u64,
        plan: &mut Plan,
    ) {
        let elapsed_ms = if contact.in_step { elapsed_ms } else { 0 };
        self.counted_ms += elapsed_ms;
        // A remix takes a blob out of the record.
        self.missing
            .retain(|&loss, _| !disk.holds(loss.blob) && progress.find_recorded(loss).is_some());
        for missing in self.missing.values_mut() {
            missing.tried_ms += elapsed_ms;
        }
        for (&server, appeal) in &contact.appeals {
            if let Some(loss) = appeal.missing {
                self.take_name(server, loss, progress, disk);
            }
        }
        for loss in self.overdue_downloads(contact) {
            self.take_name(self.me, loss, progress, disk);
        }

        for Missing { held, tried_ms } in self.missing.values() {
            // Anyone can name a blob, so at first the mix's own downloads go ahead. Later they must not, or a
            // full link would look like a loss.
            let is_urgent = *tried_ms >= self.patience_ms / URGENT_DIVISOR;
            plan.fetch.insert(if is_urgent { 0 } else { plan.fetch.len() }, held.clone());
            plan.missing.push(held.clone());
        }
        let is_time = self.appealed_ms.is_none_or(|ms| self.counted_ms >= ms + APPEAL_MS);
        if contact.in_step && is_time && !self.missing.is_empty() {
            self.appealed_ms = Some(self.counted_ms);
            self.appeal(progress, contact, plan);
        }
    }

    /// This node's downloads that have taken long enough to be named. Those that nobody has named come first,
    /// so that liars who serve each lost blob at the last moment cost one wait for several.
    fn overdue_downloads(&mut self, contact: &Contact) -> Vec<Loss> {
        let before = std::mem::take(&mut self.wanted_since_ms);
        let mut overdue = Vec::new();
        for &loss in &contact.downloads {
            let since_ms = before.get(&loss).copied().unwrap_or(self.counted_ms);
            self.wanted_since_ms.insert(loss, since_ms);
            if self.counted_ms >= since_ms + self.patience_ms / NAMING_DIVISOR {
                overdue.push(loss);
            }
        }
        overdue.sort_by_key(|loss| self.missing.contains_key(loss));
        overdue
    }

    /// Begins to fetch a blob that `server` names. A server's next name is taken only once its last is settled,
    /// and no more often than an honest one could have waited, which bounds the downloads that a liar causes.
    fn take_name(&mut self, server: ServerId, loss: Loss, progress: &Progress, disk: &dyn Disk) {
        if let Some((earlier, since_ms)) = self.named.get(&server) {
            let is_recent = self.counted_ms < since_ms + self.patience_ms / NAMING_DIVISOR;
            if is_recent || self.missing.contains_key(earlier) {
                return;
            }
        }
        if disk.holds(loss.blob) {
            return;
        }
        if let Some(held) = progress.find_recorded(loss) {
            self.named.insert(server, (loss, self.counted_ms));
            self.missing.entry(loss).or_insert(Missing { held, tried_ms: 0 });
        }
    }

    /// Names this server's blob, and consents anew for each blob that it has tried long enough to fetch.
    fn appeal(&self, progress: &Progress, contact: &Contact, plan: &mut Plan) {
        let mut consents = Vec::new();
        for (&loss, missing) in &self.missing {
            if missing.tried_ms >= self.patience_ms {
                let consent = RemixConsent { loss, at_ms: contact.clock_ms };
                consents.push(Signed::new(progress.round().id(), self.me, &self.key, consent));
            }
        }
        let remix = consents.iter().find_map(|own| gather(own, progress, contact));
        plan.post.extend(remix.map(Statement::Remix));
        let named = self.named.get(&self.me).map(|&(loss, _)| loss);
        let missing = named.filter(|loss| self.missing.contains_key(loss));
        plan.appeal = Some(Appeal { missing, consents });
    }
}

/// The remix that this server's consent makes with the others', if they are enough.
fn gather(own: &Signed<RemixConsent>, progress: &Progress, contact: &Contact) -> Option<Remix> {
    let round = progress.round();
    let mut consents = BTreeMap::from([(own.server, own.clone())]);
    for (&server, appeal) in &contact.appeals {
        let for_this = appeal.consents.iter().find(|consent| consent.body.loss == own.body.loss);
        let Some(consent) = for_this.filter(|consent| consent.server == server) else { continue };
        // One consent with a false date or signature would void the whole statement.
        let is_fresh = consent.body.at_ms.abs_diff(own.body.at_ms) <= CONSENT_LIFE_MS / 2;
        if is_fresh && consent.check(round).is_ok() {
            consents.insert(server, consent.clone());
        }
    }
    (consents.len() >= round.majority()).then(|| Remix(consents.into_values().collect()))
}
