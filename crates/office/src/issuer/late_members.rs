//! The late members on the board. It has only hashes of their ids, so an id can be tested, and none can be read.

use std::collections::HashMap;

use parmix_desk::Desk;
use parmix_protocol::{IssuerId, Pseudonym, RequestId, SignedChange};

/// For each pseudonym, the position and the request of the first issuer's first change that has it.
pub(super) struct LateMembers(HashMap<Pseudonym, (usize, RequestId)>);

impl LateMembers {
    pub fn of(changes: &[SignedChange]) -> Self {
        let mut firsts = HashMap::new();
        for (position, SignedChange { body, .. }) in changes.iter().enumerate() {
            if let (IssuerId(0), Some((_, pseudonym)), Some(stamp)) =
                (body.issuer, body.arrival(), body.stamp)
            {
                firsts.entry(pseudonym).or_insert((position, stamp.request));
            }
        }
        Self(firsts)
    }

    /// How many changes came before the one that first gave this very id a late slot.
    pub fn position(&self, desk: &Desk, id: &[u8]) -> Option<usize> {
        let mut firsts = desk.pseudonyms(id).into_iter().filter_map(|it| self.0.get(&it));
        firsts.find(|(_, request)| desk.is_about(*request, id)).map(|(position, _)| *position)
    }

    /// Boards with just this late member. The last is as release 0.4.0 left it.
    #[cfg(test)]
    pub fn under_each_pseudonym(desk: &Desk, id: &str) -> [Self; 3] {
        use parmix_desk::{Ask, Request};
        let request = Request { id: id.into(), name: String::new(), ask: Ask::Reissue };
        let inquiry = desk.inquiry(&request).unwrap();
        desk.pseudonyms(id.as_bytes()).map(|it| Self(HashMap::from([(it, (0, inquiry.request.0))])))
    }
}
