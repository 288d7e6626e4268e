//! Everything that links a person to the board is a hash under one key, so destroying that key cuts every link.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_api::roll::{Facts, SlotState};
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{Pseudonym, RequestId};
use zeroize::ZeroizeOnDrop;

use crate::{Ask, DamagedMap, Desk, Request, id_key, ids};

/// Release 0.5.0 made the later bytes of an addition's request id from the person's name. So many are enough to tell one
/// person's requests apart.
const NAMELESS: usize = 5;

/// The key under which ids are hashed. Two issuers share it, so that each gives a person the same slot.
#[derive(Clone, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct PseudonymKey(pub [u8; 32]);

impl PseudonymKey {
    /// What orders a member on the roll. It never goes on the board.
    pub fn rank(&self, id: &[u8]) -> [u8; 16] {
        shortened(Digest::tagged("parmix v3 issuer order", &[&self.0, id]))
    }

    pub(crate) fn hash<const N: usize>(
        &self,
        tag: &'static str,
        value: impl BorshSerialize,
    ) -> [u8; N] {
        let value = borsh::to_vec(&value).expect("no id has 2³² bytes");
        shortened(Digest::tagged(tag, &[&self.0, &value]))
    }
}

fn shortened<const N: usize>(digest: Digest) -> [u8; N] {
    *digest.0.first_chunk().expect("no hash here is longer than a digest")
}

/// The person whom an id names.
pub(crate) struct Person<'a> {
    pub pseudonym: Pseudonym,
    pub on_roll: Option<&'a SlotState>,
    /// Oldest first.
    pub late: &'a [SlotState],
    /// A member's id that is the same number, spelt otherwise. Only someone who has never had a slot has one.
    pub other_spelling: Option<Vec<u8>>,
}

impl<'a> Person<'a> {
    /// Oldest first.
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = &'a SlotState> {
        self.on_roll.into_iter().chain(self.late)
    }

    /// Whether any issuer has revoked its half of this slot.
    pub fn is_revoked_in(&self, slot: MemberId) -> bool {
        self.slots().any(|it| it.member == slot && it.halves.iter().any(|half| half.revoked))
    }
}

impl Desk {
    /// The pseudonyms that an id may have: the one that all its spellings share, the one of this very spelling, and the
    /// one that release 0.4.0 gave to a number's spellings alone.
    pub fn pseudonyms(&self, id: &[u8]) -> [Pseudonym; 3] {
        [(false, id_key::key(id).as_bytes()), (true, id), (false, &ids::bare(id))]
            .map(|spelling| self.key.hash("parmix v4 pseudonym", (self.line, spelling)))
    }

    /// The first spelling to be added takes the shared pseudonym, and any later one its own.
    /// The roll and that first addition never change, so neither does anybody's pseudonym.
    pub(crate) fn person<'a>(&self, id: &[u8], facts: &'a Facts) -> Result<Person<'a>, DamagedMap> {
        let ([shared, exact, old], [under_shared, under_exact, under_old]) =
            (self.pseudonyms(id), facts.late_slots());
        let on_roll = facts.on_roll.as_ref();
        let person = |pseudonym, late: &'a [SlotState], other_spelling| {
            Ok(Person { pseudonym, on_roll, late, other_spelling })
        };
        if on_roll.is_some() || !under_exact.is_empty() {
            return person(exact, under_exact, None);
        }
        for (pseudonym, late) in [(old, under_old), (shared, under_shared)] {
            if self.was_added_as(late, id) {
                return person(pseudonym, late, None);
            }
        }
        for other in ids::spellings(id) {
            let is_late = [under_shared, under_old].iter().any(|it| self.was_added_as(it, &other));
            if is_late || self.people.slot(&self.key, &other)?.is_some() {
                return person(exact, under_exact, Some(other));
            }
        }
        if under_shared.is_empty() && under_old.is_empty() {
            person(shared, under_shared, None)
        } else {
            person(exact, under_exact, None)
        }
    }

    fn was_added_as(&self, late: &[SlotState], id: &[u8]) -> bool {
        late.first().and_then(|first| first.added_by).is_some_and(|by| self.is_about(by.0, id))
    }

    /// The first half names the request. The second lets a desk test whom it was about, and looks random to others.
    pub fn request_id(&self, request: &Request) -> RequestId {
        let (kind, home) = match &request.ask {
            Ask::LookUp { .. } | Ask::Paper { .. } => (0u8, 0),
            Ask::Reissue => (1, 0),
            Ask::Revoke => (2, 0),
            // So an addition after a move is a repeat of it, and gives its code.
            Ask::Add(placing) | Ask::Move(placing) => (3, placing.home.0),
        };
        let words = (self.line, self.issuer.id(), kind, home, &request.id, &request.name);
        self.completed(self.key.hash("parmix v4 request", words), &request.id)
    }

    /// The slot that this request has given the person, and the id that it had then.
    pub(crate) fn placed_by(
        &self,
        request: &Request,
        person: &Person<'_>,
    ) -> Option<(MemberId, RequestId)> {
        let own = self.request_id(request);
        let mut additions =
            person.late.iter().filter_map(|slot| Some((slot.member, slot.added_by?.0)));
        additions.find(|(_, by)| by[..NAMELESS] == own[..NAMELESS])
    }

    /// Whether a request was about the member with this very id.
    pub fn is_about(&self, request: RequestId, id: &[u8]) -> bool {
        request.first_chunk().is_some_and(|&first| self.completed(first, id) == request)
    }

    fn completed(&self, first: [u8; 8], id: &[u8]) -> RequestId {
        let second = self.key.hash("parmix v4 request's member", (first, id));
        [first, second].as_flattened().try_into().expect("twice eight bytes are sixteen")
    }
}
