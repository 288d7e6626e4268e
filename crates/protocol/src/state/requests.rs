//! The requests that a register's changes have carried out.

use std::hash::{BuildHasher, RandomState};

use parmix_crypto::MemberId;
use rpds::HashTrieMapSync;

use crate::{IssuerId, RequestId};

/// Requests share the entries of the map. An entry for each would take four times the memory.
const BUCKETS: u64 = 4096;

/// A slot, and the version that a change found in it.
type Found = (MemberId, u8);

/// A persistent map, so that a draft copies only the buckets that it alters.
#[derive(Clone, Default)]
pub(super) struct Requests {
    /// An issuer chooses its ids, and must not be able to put them all in one bucket.
    hasher: RandomState,
    buckets: HashTrieMapSync<u64, Vec<Carried>>,
}

#[derive(Clone)]
struct Carried {
    request: RequestId,
    issuer: IssuerId,
    member: MemberId,
    version: u8,
}

impl Requests {
    /// What each takes, with its share of a bucket.
    pub(super) const BYTES_EACH: u64 = size_of::<Carried>() as u64 + 4;

    pub(super) fn get(&self, issuer: IssuerId, request: RequestId) -> Option<Found> {
        let bucket = self.buckets.get(&self.bucket_of(request))?;
        let carried = bucket.iter().find(|it| it.request == request && it.issuer == issuer)?;
        Some((carried.member, carried.version))
    }

    /// The second part of a move takes the place of the first.
    pub(super) fn insert(
        &mut self,
        issuer: IssuerId,
        request: RequestId,
        (member, version): Found,
    ) {
        let number = self.bucket_of(request);
        let others = self.buckets.get(&number).map_or(&[][..], Vec::as_slice);
        let bucket = [&[Carried { request, issuer, member, version }], others].concat();
        self.buckets.insert_mut(number, bucket);
    }

    fn bucket_of(&self, request: RequestId) -> u64 {
        self.hasher.hash_one(request) % BUCKETS
    }
}
