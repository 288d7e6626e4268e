//! The protocol's version numbers, and the tags that the present version adds.
//!
//! A tag keeps the number of the version that brought it in, so that older records hash as they did.

use std::ops::RangeInclusive;

/// The version of all that this code makes, and of the rounds that it holds.
pub const VERSION: u32 = 5;
/// The oldest version whose manifests, records and receipts it reads.
pub const OLDEST_VERSION: u32 = 3;
/// The versions that a register or a series can have. A register holds rounds of its own version, and of later ones.
pub const WITH_REGISTERS: RangeInclusive<u32> = 4..=VERSION;

/// What a member's page signs to say that it is there, or has left.
pub const PRESENCE_TAG: &str = "parmix v5 presence";
/// A server's word to pages that a round is open.
pub const ASSURANCE_TAG: &str = "parmix v5 assurance";
/// A server's word that it was well. It names a close, whatever waiting has made of the cutoff.
pub const WORD_TAG: &str = "parmix v5 well";
/// The first version whose successors carry their own proof, and need no handover on the old board.
pub const WITH_LINEAGE: u32 = 5;
/// The first version with weights, several majorities, a round's own electorate, a chair for one round, and proxies.
pub const WITH_RULE_BOOKS: u32 = 5;
/// The first version in which a server may pledge its input for a step.
pub const WITH_PLEDGES: u32 = 5;
/// The first version in which a server may hand over its seat on a committee.
pub const WITH_SEAT_HANDOVERS: u32 = 5;

/// What an issuer or a node signs to found a successor (spec 5.8).
pub const ENDORSEMENT_TAG: &str = "parmix v5 endorsement";
/// What a node signs to ask a peer for its lineage, and what that peer signs in answer.
pub const LINEAGE_TAG: &str = "parmix v5 lineage";
