//! From a request and the register's facts to a change, or to the answer.
//!
//! The facts held at some time, and may be stale. That is safe, since a change names the stage, the version and the
//! count of additions that it relies on, and the board refuses it once any of them has moved.

use parmix_api::{
    HalfState,
    roll::{CarriedOut, Facts, Hex16, Inquiry, SlotState, Vacancy},
};
use parmix_crypto::MemberId;
use parmix_protocol::{IssuerId, SignedChange, Stamp};

use crate::{Ask, DamagedMap, Desk, Done, Placing, Refusal, Request, pseudonyms::Person};

/// What the register's facts call for.
pub(crate) enum Plan {
    Send(SignedChange),
    /// Ask the round about the person's slots, of which the latest is last.
    AskRound(Vec<SlotState>),
    Done(Done),
}

impl Desk {
    /// What the servers must say before a request can go on.
    pub fn inquiry(&self, request: &Request) -> Result<Inquiry, DamagedMap> {
        let id = self.request_id(request);
        let late = match request.ask {
            Ask::Add(placing) | Ask::Move(placing) if self.is_first() => {
                self.late.get(placing.home.index())
            }
            _ => None,
        };
        // Each request starts somewhere else, so that desks seldom want one slot.
        let vacancy = late.and_then(|late| {
            let offset = u128::from_le_bytes(id).checked_rem(late.len() as u128)? as u32;
            Some(Vacancy { start: late.start, from: late.start + offset, end: late.end })
        });
        Ok(Inquiry {
            issuer: self.issuer.id().0,
            request: Hex16(id),
            on_roll: self.people.slot(&self.key, &request.id)?,
            pseudonyms: self.pseudonyms(&request.id).map(Hex16).into(),
            vacancy,
        })
    }

    /// The slot whose code this issuer sends a member. Until the other issuer has made a move too, that is the old one.
    pub fn slot_for_letter(&self, request: &Request, facts: &Facts) -> Result<MemberId, Refusal> {
        let person = self.subject(request, facts)?;
        let live = person.slots().find(|slot| self.has_vote(slot));
        match (self.held(&person), live) {
            (Ok(_), Some(live)) => Ok(live.member),
            (Ok((own, _)), None) if person.is_revoked_in(own) => Err(Refusal::Revoked),
            (Ok((own, _)), None) => Ok(own),
            (Err(_), Some(_)) => Err(Refusal::HalfRevoked),
            (Err(refusal), None) => Err(refusal),
        }
    }

    /// How a request ends, unless that takes a change or a question to a round.
    pub fn outcome(&self, request: &Request, facts: &Facts) -> Option<Result<Done, Refusal>> {
        match self.plan(request, facts) {
            Ok(Plan::Send(_) | Plan::AskRound(_)) => None,
            Ok(Plan::Done(done)) => Some(Ok(done)),
            Err(refusal) => Some(Err(refusal)),
        }
    }

    /// Whether this issuer has never given the member a vote.
    pub fn is_newcomer(&self, request: &Request, facts: &Facts) -> bool {
        let had_key = |slot: &SlotState| self.has_key(slot, self.own(&slot.halves));
        self.person(&request.id, facts).is_ok_and(|person| !person.slots().any(had_key))
    }

    pub(crate) fn plan(&self, request: &Request, facts: &Facts) -> Result<Plan, Refusal> {
        let person = self.subject(request, facts)?;
        let stamp = Stamp { stage: facts.stage, request: self.request_id(request) };
        if let Some((member, request)) = self.placed_by(request, &person) {
            let done = CarriedOut { member, version: 0 };
            return self.code(&person, done, Stamp { request, ..stamp }).map(Plan::Done);
        }
        let held = self.held(&person);
        let change = match (request.ask, facts.done) {
            (Ask::LookUp { .. } | Ask::Paper { .. }, _) => {
                return Ok(Plan::AskRound(person.slots().cloned().collect()));
            }
            (Ask::Revoke, _) if held.is_err() => return self.revoked(&person).map(Plan::Done),
            (Ask::Revoke, Some(_)) => return Err(Refusal::Superseded),
            (_, Some(done)) => return self.code(&person, done, stamp).map(Plan::Done),
            (Ask::Revoke, None) => {
                let (slot, version) = held?;
                self.issuer.revoke(self.line, stamp, slot, version)
            }
            (Ask::Reissue, None) => {
                let (slot, version) = self.replaceable(&person)?;
                self.issuer.issue(self.line, stamp, slot, version).1
            }
            (Ask::Add(placing), None) => match held {
                // The other issuer cannot take its revocation back, so both must give the person a new slot.
                Ok(leaving @ (slot, _))
                    if person.is_revoked_in(slot)
                        && self.constituency_of(slot) == Some(placing.home) =>
                {
                    self.place(&person, Some(leaving), placing, facts, stamp)?
                }
                Ok((slot, _)) => return Err(Refusal::HasSlot(slot)),
                Err(_) => self.place(&person, None, placing, facts, stamp)?,
            },
            (Ask::Move(placing), None) => match held? {
                (slot, _) if self.constituency_of(slot) == Some(placing.home) => {
                    return Err(Refusal::HasSlot(slot));
                }
                leaving => self.place(&person, Some(leaving), placing, facts, stamp)?,
            },
        };
        Ok(Plan::Send(change))
    }

    /// Whom a request is about. Only an addition can be about someone who never had a slot.
    fn subject<'a>(&self, request: &Request, facts: &'a Facts) -> Result<Person<'a>, Refusal> {
        let person = self.person(&request.id, facts)?;
        if person.slots().next().is_none() {
            match (request.ask, &person.other_spelling) {
                (Ask::Add(Placing { other_person: true, .. }), _) | (Ask::Add(_), None) => {}
                (_, Some(other)) => return Err(Refusal::OtherSpelling(other.clone())),
                _ => return Err(Refusal::Stranger),
            }
        }
        Ok(person)
    }

    /// The one slot in which this issuer's half is a person's, and that half's version.
    fn held(&self, person: &Person<'_>) -> Result<(MemberId, u8), Refusal> {
        let slot = person.slots().rfind(|slot| self.has_key(slot, self.own(&slot.halves)));
        let slot = slot.ok_or(Refusal::Stranger)?;
        let own = self.own(&slot.halves);
        if own.revoked { Err(Refusal::Revoked) } else { Ok((slot.member, own.version)) }
    }

    /// The same, unless the person votes in another slot, whose code a reissue would leave working.
    fn replaceable(&self, person: &Person<'_>) -> Result<(MemberId, u8), Refusal> {
        if person.slots().any(|slot| self.has_vote(slot) && self.own(&slot.halves).revoked) {
            return Err(Refusal::HalfRevoked);
        }
        self.held(person)
    }

    /// The code that a request has issued, unless a later change has voided it.
    fn code(&self, person: &Person<'_>, done: CarriedOut, stamp: Stamp) -> Result<Done, Refusal> {
        let (credential, _) = self.issuer.issue(self.line, stamp, done.member, done.version);
        if self.held(person) == Ok((credential.member(), credential.version())) {
            Ok(Done::Code { credential, is_repeat: true })
        } else {
            Err(Refusal::Superseded)
        }
    }

    fn revoked(&self, person: &Person<'_>) -> Result<Done, Refusal> {
        let live = person.slots().find(|slot| self.has_vote(slot));
        let slot = live.or(person.slots().next_back()).ok_or(Refusal::Stranger)?.member;
        Ok(Done::Revoked { slot, can_still_vote: live.is_some() })
    }

    fn place(
        &self,
        person: &Person<'_>,
        leaving: Option<(MemberId, u8)>,
        placing: Placing,
        facts: &Facts,
        stamp: Stamp,
    ) -> Result<SignedChange, Refusal> {
        let slot = if self.is_first() {
            facts.free.ok_or(Refusal::Full)?
        } else {
            // The second issuer fills only the slot that the first has given this very person.
            let is_offered = |slot: &&SlotState| {
                self.own(&slot.halves).version == 0
                    && !slot.halves.iter().any(|half| half.revoked)
                    && self.constituency_of(slot.member) == Some(placing.home)
                    && placing.number.is_none_or(|number| number == slot.member)
            };
            person.late.last().filter(is_offered).ok_or(Refusal::AwaitsOtherIssuer)?.member
        };
        let earlier = person.late.iter().filter(|slot| self.own(&slot.halves).version > 0).count();
        let who = (person.pseudonym, earlier as u32);
        let (_, change) = match (leaving, person.slots().rfind(|slot| self.is_filled(slot))) {
            (None, Some(last)) => self.issuer.add_again(self.line, stamp, slot, who, last.member),
            _ => self.issuer.add(self.line, stamp, slot, who, leaving),
        };
        Ok(change)
    }

    pub(crate) fn is_first(&self) -> bool {
        self.issuer.id() == IssuerId(0)
    }

    pub(crate) fn own(&self, halves: &[HalfState]) -> HalfState {
        halves.get(self.issuer.id().index()).copied().unwrap_or_default()
    }

    fn has_key(&self, slot: &SlotState, half: HalfState) -> bool {
        slot.member.0 < self.people.count() || half.version > 0
    }

    /// Whether every issuer has given a slot a key.
    pub(crate) fn is_filled(&self, slot: &SlotState) -> bool {
        slot.halves.iter().all(|&half| self.has_key(slot, half))
    }

    /// At most one of a person's slots has, since each issuer revokes its half of one before it fills the next.
    pub(crate) fn has_vote(&self, slot: &SlotState) -> bool {
        self.is_filled(slot) && !slot.halves.iter().all(|half| half.revoked)
    }
}
