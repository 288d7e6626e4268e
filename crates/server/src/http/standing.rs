//! What the board holds of one member. A look-up gives it, and so does a page's first answer.

use parmix_api::{HalfState, NoBallot, Voting};
use parmix_crypto::MemberId;
use parmix_protocol::{Place, outcome::Candidate};

use super::{BUSY, Unavailable};
use crate::Node;

pub(super) enum Found {
    Ballot(Place),
    /// Their standing, without any proof.
    Nothing(Box<NoBallot>),
}

pub(super) fn find(node: &Node, member: MemberId) -> Result<Found, Unavailable> {
    // Take the snapshot before looking for the ballot. An answer of "closed" then means that the ballot was still
    // missing after the seal.
    let progress = node.ledger.snapshot().progress;
    if let Some(place) = node.ledger.place_of(member).map_err(|_| BUSY)? {
        return Ok(Found::Ballot(place));
    }
    let voting = if progress.closed() {
        Voting::Closed
    } else if progress.opening().is_none() {
        Voting::NotOpen
    } else {
        Voting::Open
    };
    let own = progress.round().constituencies().of(member);
    let on_ballot = |it: &&Candidate| it.constituency.is_none() || it.constituency == own;
    Ok(Found::Nothing(Box::new(NoBallot {
        voting,
        halves: progress.credentials().halves(member).map(HalfState::from).collect(),
        now_ms: node.clock.now_ms(),
        extension: node.ledger.extension(),
        opened: None,
        withdrawn: progress.withdrawn().iter().filter(on_ballot).copied().collect(),
        assured: None,
    })))
}
