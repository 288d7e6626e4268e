//! When a server consents to a remix.
//!
//! A server that has long been asking for a blob of the record *names* it, and every server then tries to
//! fetch it. One that still lacks it after ten minutes consents. Any of those gathers a majority's consents.
//!
//! T faults alone cannot bring that about. A majority holds a sound server, a recorded blob has T+1 holders
//! and so a sound one, and for the last five minutes the first asks the second for it ahead of all else. What each
//! server may name is limited, so liars cannot fill those minutes with other blobs.

use std::collections::BTreeMap;

use parmix_crypto::{BatchId, ServerId, sign::SigningKey};
use parmix_protocol::{
    CONSENT_LIFE_MS, Held, Loss, Progress, Remix, RemixConsent, Signed, Statement,
};

use super::Plan;
use crate::{
    disk::Disk,
    peers::{Appeal, Contact},
    tuning::remix::{APPEAL_MS, MAX_NAMED_BYTES, MAX_NAMES, NAMING_DIVISOR, URGENT_DIVISOR},
};

/// A blob that some server has named, and that this one lacks.
struct Missing {
    held: Held,
    /// How long this server has tried to fetch it, while it heard a quorum.
    tried_ms: u64,
}

/// A blob that is pursued because one server named it.
struct Name {
    loss: Loss,
    attempt: Option<BatchId>,
    since_ms: u64,
}

/// One server's part in deciding on a remix. It forgets all at a restart, which only makes it wait longer.
pub struct Losses {
    me: ServerId,
    key: SigningKey,
    /// How long it tries to fetch a blob before it consents.
    patience_ms: u64,
    /// How many bytes may be pursued for one server, unless they are one blob.
    max_named_bytes: u64,
    /// A clock that runs only while this server hears a quorum. Being cut off says nothing about a blob.
    counted_ms: u64,
    /// Since when each of this node's downloads has been wanted.
    wanted_since_ms: BTreeMap<Loss, u64>,
    /// What is pursued for each server: one blob of a track at most.
    named: BTreeMap<ServerId, Vec<Name>>,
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
            max_named_bytes: MAX_NAMED_BYTES,
            counted_ms: 0,
            wanted_since_ms,
            named,
            missing,
            appealed_ms: None,
        }
    }

    /// Replaces [`MAX_NAMED_BYTES`], so that a small round can reach the limit.
    #[must_use]
    pub fn with_max_named_bytes(self, max_named_bytes: u64) -> Self {
        Self { max_named_bytes, ..self }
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
        self.missing.retain(|&loss, _| {
            let has_come = disk.take_sighting(loss.blob) || disk.holds(loss.blob);
            !has_come && progress.find_recorded(loss).is_some()
        });
        for missing in self.missing.values_mut() {
            missing.tried_ms += elapsed_ms;
        }
        self.forget_settled_names();
        for (&server, appeal) in &contact.appeals {
            for &loss in &appeal.missing {
                // Each look-up reads through the record, so a liar's invented names get only one.
                if self.has_room(server, loss, progress, disk)
                    && !self.take_name(server, loss, progress)
                {
                    break;
                }
            }
        }
        for loss in self.overdue_downloads(contact) {
            if self.has_room(self.me, loss, progress, disk) {
                self.take_name(self.me, loss, progress);
            }
        }

        for Missing { held, tried_ms } in self.missing.values() {
            if plan.fetch.iter().all(|needed| needed.blob != held.blob) {
                plan.probes.push(held.clone());
            }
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

    /// A name stays until its blob has come or has left the record, and at least as long as an honest server waits
    /// before it names another. That bounds the downloads that a liar causes.
    fn forget_settled_names(&mut self) {
        let stays_ms = self.patience_ms / NAMING_DIVISOR;
        for names in self.named.values_mut() {
            names.retain(|name| {
                self.counted_ms < name.since_ms + stays_ms || self.missing.contains_key(&name.loss)
            });
        }
    }

    /// Whether this server lacks a blob that `server` names, and that server's other names leave room for it.
    fn has_room(&self, server: ServerId, loss: Loss, progress: &Progress, disk: &dyn Disk) -> bool {
        let names = self.named.get(&server).map_or(&[][..], Vec::as_slice);
        let attempt = attempt_of(loss, progress);
        // One lost blob is enough to have its track mixed again. Tracks wait side by side, since one disk can take
        // blobs of them all.
        if names.len() >= MAX_NAMES || names.iter().any(|name| name.attempt == attempt) {
            return false;
        }
        let named_bytes: u64 = names.iter().map(|name| name.loss.blob.len).sum();
        let fits = loss.blob.len <= self.max_named_bytes.saturating_sub(named_bytes);
        (fits || names.is_empty()) && !disk.holds(loss.blob)
    }

    /// Begins to fetch a blob that `server` names. Returns false if the record has no such blob.
    fn take_name(&mut self, server: ServerId, loss: Loss, progress: &Progress) -> bool {
        let Some(held) = progress.find_recorded(loss) else { return false };
        let name = Name { loss, attempt: attempt_of(loss, progress), since_ms: self.counted_ms };
        self.named.entry(server).or_default().push(name);
        self.missing.entry(loss).or_insert(Missing { held, tried_ms: 0 });
        true
    }

    /// Names this server's blobs, and consents anew for each blob that it has tried long enough to fetch.
    fn appeal(&self, progress: &Progress, contact: &Contact, plan: &mut Plan) {
        let mut consents = Vec::new();
        for (&loss, missing) in &self.missing {
            if missing.tried_ms >= self.patience_ms && !progress.is_key_retired() {
                let consent = RemixConsent { loss, at_ms: contact.clock_ms };
                consents.push(Signed::new(progress.round().id(), self.me, &self.key, consent));
            }
        }
        let remix = consents.iter().find_map(|own| gather(own, progress, contact));
        plan.post.extend(remix.map(Statement::Remix));
        let named = self.named.get(&self.me).into_iter().flatten().map(|name| name.loss);
        let missing = named.filter(|loss| self.missing.contains_key(loss)).collect();
        plan.appeal = Some(Appeal { missing, consents });
    }
}

/// The first batch of the attempt that a blob belongs to.
fn attempt_of(loss: Loss, progress: &Progress) -> Option<BatchId> {
    Some(progress.mix()?.attempt_of(loss.batch)?.track().layout().first_batch())
}

/// The remix that this server's consent makes with the others', if they are enough.
fn gather(own: &Signed<RemixConsent>, progress: &Progress, contact: &Contact) -> Option<Remix> {
    // Lost early work is replaced only once the real coin is open.
    progress.sealed_mix()?;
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
