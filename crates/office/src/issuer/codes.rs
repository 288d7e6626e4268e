//! The code that each member holds now, worked out again from the issuer's secrets and the register's changes.

use std::collections::HashMap;

use anyhow::{Result, bail};
use parmix_api::roll::Facts;
use parmix_client::{Credential, Issuer};
use parmix_crypto::{MemberId, RoundId};
use parmix_desk::{Ask, Desk, Refusal, Request};
use parmix_protocol::{Action, Change, Credentials, Place, SignedChange};

use super::{credentials::checked_issuer, desk::Counter, map, roll};

/// The codes as they stood when the servers were last asked. Finding one changes nothing, so it voids no letter.
pub struct Codes<'a> {
    desk: &'a Desk,
    line: RoundId,
    /// The source of the first codes, until it is forgotten.
    first: Option<Issuer>,
    changes: Credentials,
    /// How many of the register's changes those are.
    known: u32,
    /// The change by which this issuer last gave each slot a key. That key outlasts one issuer's revocation.
    last_keys: HashMap<MemberId, Change>,
    holders: u64,
}

/// A member's right to vote, as far as this issuer gives it.
pub struct Held {
    pub slot: MemberId,
    /// There is none if it is a first code, and the letters' secret is forgotten.
    pub code: Option<Credential>,
}

impl<'a> Codes<'a> {
    pub async fn fetch(counter: &'a Counter) -> Result<Self> {
        let mut codes = Self::before_any_change(counter)?;
        codes.catch_up(counter).await.map(|()| codes)
    }

    /// The codes as the store last saw them. It asks no server.
    pub fn on_file(counter: &'a Counter) -> Result<Self> {
        let mut codes = Self::before_any_change(counter)?;
        codes.take(counter, counter.store()?.read(|tables| tables.changes())?);
        Ok(codes)
    }

    fn before_any_change(counter: &'a Counter) -> Result<Self> {
        let (folder, desk, register) =
            (&counter.plan.folder, counter.desk(), counter.register.register());
        let mut first = None;
        if !roll::letters_are_forgotten(folder)? {
            first = Some(roll::letters_issuer(folder, counter.map.id(), desk.people().digest())?);
        }
        Ok(Self {
            desk,
            line: register.line().as_round(),
            first,
            changes: Credentials::of_register(register.file().members, &register.file().issuing),
            known: 0,
            last_keys: HashMap::new(),
            holders: desk.people().count().into(),
        })
    }

    /// Asks the servers for the changes since, and drops the first codes if the folder has forgotten them.
    pub async fn catch_up(&mut self, counter: &Counter) -> Result<()> {
        self.take(counter, counter.register.changes_after(self.known as usize).await?);
        if roll::letters_are_forgotten(&counter.plan.folder)? {
            self.first = None;
        }
        Ok(())
    }

    fn take(&mut self, counter: &Counter, changes: Vec<SignedChange>) {
        for change in changes {
            self.changes.apply(&change, Place { height: 0, index: self.known });
            self.known += 1;
            for part in change.body.parts().filter(|part| part.issuer == counter.map.id()) {
                self.holders += u64::from(matches!(part.action, Action::Add { .. }));
                self.holders -= u64::from(part.action == Action::Revoke);
                self.last_keys.extend(part.action.key().map(|_| (part.member, part)));
            }
        }
    }

    /// Checks every first code against the roll, which is worth its time before all members are written to.
    pub fn check(&self, counter: &Counter) -> Result<()> {
        if self.first.is_some() {
            checked_issuer(&counter.plan.folder, counter.register.register(), &counter.map)?;
        }
        Ok(())
    }

    /// How many members hold a code of this issuer's.
    pub fn holders(&self) -> u64 {
        self.holders
    }

    /// What the member with this normalised id holds. One whom this issuer has revoked, or does not know, holds nothing.
    pub fn of(&self, id: &[u8]) -> Result<Option<Held>> {
        match self.slot_of(id) {
            Ok(slot) => Ok(self.in_slot(slot)),
            Err(Refusal::DamagedMap) => {
                bail!("{} is damaged; put back its backup", map::PEOPLE_FILE)
            }
            Err(_) => Ok(None),
        }
    }

    /// The same, but a member whom only this issuer has moved holds the code of their new slot.
    pub fn newest_of(&self, id: &[u8]) -> Result<Option<Held>> {
        if !self.is_half_moved(id) {
            return self.of(id);
        }
        let newest = self.slots_of(id).into_iter().rfind(|slot| self.last_keys.contains_key(slot));
        Ok(newest.and_then(|slot| self.in_slot(slot)))
    }

    /// Whether this issuer has revoked a member who can vote until the other does too.
    pub fn is_half_revoked(&self, id: &[u8]) -> bool {
        self.slot_of(id) == Err(Refusal::HalfRevoked)
    }

    /// Whether this issuer has given a member a new slot, and they vote in the old one until the other does too.
    pub fn is_half_moved(&self, id: &[u8]) -> bool {
        let own = self.desk.issuer().id().index();
        let half = self.slot_of(id).ok().and_then(|slot| self.changes.halves(slot).nth(own));
        half.is_some_and(|half| half.is_revoked())
    }

    /// Whether a member has been moved, or revoked and added again, so that an earlier code of theirs is void.
    pub fn has_had_other_slot(&self, id: &[u8]) -> bool {
        self.slots_of(id).len() > 1
    }

    /// Whether a member can vote, or can once the other issuer has added them too.
    pub fn has_vote(&self, id: &[u8]) -> bool {
        matches!(self.slot_of(id), Ok(_) | Err(Refusal::HalfRevoked))
    }

    /// Every slot that a member has had.
    pub fn slots_of(&self, id: &[u8]) -> Vec<MemberId> {
        self.facts(id)
            .and_then(|(_, facts)| Ok(self.desk.slots_of(id, &facts)?))
            .unwrap_or_default()
    }

    /// The slots that have a code of this issuer's, and that no issuer has revoked.
    pub fn held_slots(&self) -> impl Iterator<Item = MemberId> {
        let on_roll = self.desk.people().count();
        let all = self.desk.slots_by_constituency().flatten().flatten().map(MemberId);
        all.filter(move |&slot| {
            (slot.0 < on_roll || self.last_keys.contains_key(&slot))
                && !self.changes.halves(slot).any(|half| half.is_revoked())
        })
    }

    fn slot_of(&self, id: &[u8]) -> Result<MemberId, Refusal> {
        let (request, facts) = self.facts(id)?;
        self.desk.slot_for_letter(&request, &facts)
    }

    fn facts(&self, id: &[u8]) -> Result<(Request, Facts), Refusal> {
        let request =
            Request { id: id.to_vec(), name: String::new(), ask: Ask::LookUp { in_round: false } };
        let findings = self.desk.inquiry(&request)?.answer(&self.changes, 0, 0);
        Ok((request, findings.facts))
    }

    fn in_slot(&self, slot: MemberId) -> Option<Held> {
        let Some(change) = self.last_keys.get(&slot) else {
            return Some(Held {
                slot,
                code: self.first.as_ref().map(|first| first.credential(self.line, slot)),
            });
        };
        let stamp = change.stamp?;
        let (code, _) = self.desk.issuer().issue(self.line, stamp, slot, change.version);
        Some(Held { slot, code: Some(code) })
    }
}
