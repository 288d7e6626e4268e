//! Everything that links a person to the board is a hash under one key, so destroying that key cuts every link.

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_api::roll::{Facts, SlotState};
use parmix_crypto::Digest;
use parmix_protocol::{Pseudonym, RequestId};
use zeroize::ZeroizeOnDrop;

use crate::{Ask, DamagedMap, Desk, Request, ids};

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
    /// Another spelling of their id, which was on the list or was added first.
    pub namesake: Option<Vec<u8>>,
}

impl<'a> Person<'a> {
    /// Oldest first.
    pub fn slots(&self) -> impl DoubleEndedIterator<Item = &'a SlotState> {
        self.on_roll.into_iter().chain(self.late)
    }
}

impl Desk {
    /// The pseudonym that all spellings of an id share, and the one of this very spelling.
    pub(crate) fn pseudonyms(&self, id: &[u8]) -> [Pseudonym; 2] {
        [(false, &ids::bare(id)[..]), (true, id)]
            .map(|spelling| self.key.hash("parmix v4 pseudonym", (self.line, spelling)))
    }

    /// The first spelling to be added takes the shared pseudonym, so the board refuses a second one that another desk
    /// adds at the same moment. The roll and that first addition never change, so neither does anybody's pseudonym.
    pub(crate) fn person<'a>(&self, id: &[u8], facts: &'a Facts) -> Result<Person<'a>, DamagedMap> {
        let ([shared, exact], [under_shared, under_exact]) = (self.pseudonyms(id), &facts.late);
        let on_roll = facts.on_roll.as_ref();
        let apart =
            |namesake| Ok(Person { pseudonym: exact, on_roll, late: under_exact, namesake });
        if on_roll.is_some() {
            return apart(None);
        }
        let mut listed = None;
        for other in ids::spellings(id) {
            listed = listed.or(self.people.slot(&self.key, &other)?.map(|_| other));
        }
        match under_shared.first().and_then(|first| first.added_by) {
            Some(request) if self.is_about(request.0, id) => {}
            Some(request) => {
                let added = ids::spellings(id).find(|other| self.is_about(request.0, other));
                return apart(Some(added.unwrap_or_else(|| ids::bare(id))));
            }
            None if listed.is_some() => return apart(listed),
            None => {}
        }
        Ok(Person { pseudonym: shared, on_roll, late: under_shared, namesake: None })
    }

    /// The first half names the request. The second lets a desk test whom it was about, and looks random to others.
    pub(crate) fn request_id(&self, request: &Request) -> RequestId {
        let (kind, home) = match &request.ask {
            Ask::LookUp { .. } | Ask::Paper { .. } => (0u8, 0),
            Ask::Reissue | Ask::Replace { .. } => (1, 0),
            Ask::Revoke => (2, 0),
            // So an addition after a move is a repeat of it, and gives its code.
            Ask::Add(placing) | Ask::Move(placing) => (3, placing.home.0),
        };
        let words = (self.line, self.issuer.id(), kind, home, &request.id, &request.name);
        self.completed(self.key.hash("parmix v4 request", words), &request.id)
    }

    fn is_about(&self, request: RequestId, id: &[u8]) -> bool {
        request.first_chunk().is_some_and(|&first| self.completed(first, id) == request)
    }

    fn completed(&self, first: [u8; 8], id: &[u8]) -> RequestId {
        let second = self.key.hash("parmix v4 request's member", (first, id));
        [first, second].as_flattened().try_into().expect("twice eight bytes are sixteen")
    }
}
