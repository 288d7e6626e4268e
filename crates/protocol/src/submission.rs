//! What a member sends: `2·version ‖ member ‖ ciphertext ‖ proof ‖ signature`. The same bytes go on the board.
//!
//! With two issuers, the version of the second half follows the proof, and each half signs. The two keys are never
//! added up, so neither issuer can choose its key to cancel the other's.
//!
//! The signatures take the ciphertext by its digest, so they hold for a [short](Extent) submission too.
//!
//! The holder of a proxy adds [`BY_PROXY`] to the member, and gives the versions and the signatures of their own credential.

use std::ops::Range;

use bytes::Bytes;
use parmix_crypto::{
    Digest, Domain, Error, MemberId, PublicKey, RoundId, ciphertext_len,
    sign::SigningKey,
    submission::{self as encrypted, Encrypted},
};

use crate::{Reason, Round, chain::Extent, manifest::MAX_ISSUERS, proxies::BY_PROXY};

/// The highest version that a half can reach. A submission has seven bits for it.
pub const MAX_VERSION: u8 = 127;
const HEAD_LEN: usize = 1 + 4;
const PROOF_LEN: usize = 64;
const SIGNATURE_LEN: usize = 64;

/// A submission of the right shape. [`Submission::check`] says whether it is genuine.
#[derive(Clone, Debug)]
pub struct Submission {
    bytes: Bytes,
    member: MemberId,
    signer: MemberId,
    versions: [u8; MAX_ISSUERS],
    issuers: u8,
    randomness: [u8; 32],
    digest: Digest,
    /// The message points that it holds.
    width: u8,
    is_short: bool,
}

impl Submission {
    /// How many submissions are best checked together. More would save little, and keep other cores idle.
    pub const CHECKED_TOGETHER: usize = 512;

    /// The length of every submission of a round.
    pub fn len(round: &Round) -> usize {
        Self::len_in(round, Extent::Whole)
    }

    /// The same in blocks of this extent.
    pub fn len_in(round: &Round, extent: Extent) -> usize {
        HEAD_LEN + body_len(round, extent) + tail_len(round.issuer_count())
    }

    /// Wraps and signs a ciphertext with its proof, for a member whose one key is on the roll.
    pub fn sign(round: RoundId, member: MemberId, signer: &SigningKey, body: &[u8]) -> Bytes {
        Self::sign_with(round, member, &[(0, signer.clone())], body)
    }

    /// The same for any member. `halves` has the version and the key from each issuer, in order.
    pub fn sign_with(
        round: RoundId,
        member: MemberId,
        halves: &[(u8, SigningKey)],
        body: &[u8],
    ) -> Bytes {
        let mut versions = halves.iter().map(|&(version, _)| version);
        let first = versions.next().unwrap_or(0) << 1;
        let mut bytes = [&[first][..], &member.0.to_le_bytes(), body].concat();
        bytes.extend(versions);
        let (head, rest) = bytes.split_at(HEAD_LEN);
        let (ciphertext, rest) = rest.split_at(body.len().saturating_sub(PROOF_LEN));
        let ciphertext = encrypted::chain(ciphertext.as_chunks().0, Digest::default());
        let digest = signed_digest(round, head, ciphertext, rest);
        bytes.extend(halves.iter().flat_map(|(_, key)| key.sign(&digest.0).0));
        bytes.into()
    }

    /// Checks the shape only.
    pub fn parse(round: &Round, bytes: Bytes) -> Result<Self, Reason> {
        Self::parse_in(round, Extent::Whole, bytes)
    }

    /// The same for an entry of a block of this extent.
    pub fn parse_in(round: &Round, extent: Extent, bytes: Bytes) -> Result<Self, Reason> {
        Self::parse_hashed(round, extent, Digest::of(&bytes), bytes)
    }

    /// As [`Submission::parse`] for each, which takes a third of the time.
    pub fn parse_each(
        round: &Round,
        all: Vec<Bytes>,
    ) -> impl Iterator<Item = Result<Self, Reason>> {
        let hashed = Domain::PLAIN.hash_each(&all).into_iter().zip(all);
        hashed.map(|(digest, bytes)| Self::parse_hashed(round, Extent::Whole, digest, bytes))
    }

    /// `digest` must be the plain hash of `bytes`.
    pub(crate) fn parse_hashed(
        round: &Round,
        extent: Extent,
        digest: Digest,
        bytes: Bytes,
    ) -> Result<Self, Reason> {
        let (&[first, member @ ..], body) =
            bytes.split_first_chunk::<HEAD_LEN>().ok_or(Reason::Malformed)?;
        let (randomness, issuers) =
            (*body.first_chunk().ok_or(Reason::Malformed)?, round.issuer_count());
        let second = body.get(body_len(round, extent)).filter(|_| issuers > 1);
        let versions = [first / 2, second.copied().unwrap_or(0)];
        let fits = first % 2 == 0 && versions.iter().all(|&version| version <= MAX_VERSION);
        if !fits || bytes.len() != Self::len_in(round, extent) {
            return Err(Reason::Malformed);
        }
        let named = MemberId(u32::from_le_bytes(member));
        let giver = named.0.checked_sub(BY_PROXY).map(MemberId);
        // Any other such number is beyond the roll of a round with proxies, and is refused as that.
        let by_proxy = giver.and_then(|giver| Some((giver, round.holder_of(giver)?)));
        let (member, signer) = by_proxy.unwrap_or((named, named));
        Ok(Self {
            member,
            signer,
            versions,
            issuers: issuers as u8,
            randomness,
            digest,
            width: match extent {
                Extent::Whole => round.width(),
                Extent::Short { points } => points.saturating_sub(1),
            } as u8,
            is_short: extent != Extent::Whole,
            bytes,
        })
    }

    /// What a block's entry is filed under while it waits, if it is a submission: the member whose slot it is for.
    pub fn key_of(entry: &[u8]) -> Option<u32> {
        let &[first, named @ ..] = entry.first_chunk::<HEAD_LEN>()?;
        (first % 2 == 0).then(|| u32::from_le_bytes(named) % BY_PROXY)
    }

    /// The digest that each half should have signed, and their signatures.
    pub(crate) fn signed(&self, round: RoundId) -> (Digest, &[[u8; SIGNATURE_LEN]]) {
        let unsigned_len = self.bytes.len() - SIGNATURE_LEN * usize::from(self.issuers);
        let (unsigned, signatures) = self.bytes.split_at(unsigned_len);
        let (head, rest) = unsigned.split_at(HEAD_LEN);
        let (_, rest) = rest.split_at(self.body().len() - PROOF_LEN);
        (signed_digest(round, head, self.encrypted().digest(), rest), signatures.as_chunks().0)
    }

    pub(crate) fn encrypted(&self) -> Encrypted<'_> {
        let read = if self.is_short { Encrypted::short } else { Encrypted::whole };
        read(self.width.into(), self.body()).expect("its length was checked")
    }

    /// Checks the points and the proof, which needs no roll, so a client can do it too.
    pub fn check_proof(&self, round: &Round, key: &PublicKey) -> Result<(), Reason> {
        self.encrypted().check(round.id(), key, self.member).map_err(|error| match error {
            Error::Proof => Reason::BadProof,
            _ => Reason::BadPoint,
        })
    }

    /// Whose slot it is for.
    pub fn member(&self) -> MemberId {
        self.member
    }

    /// Whose credential it claims to be signed with: the member's, or that of the holder of their proxy.
    pub fn signer(&self) -> MemberId {
        self.signer
    }

    /// Whether it claims to be from the holder of its member's proxy.
    pub fn is_by_proxy(&self) -> bool {
        self.signer != self.member
    }

    /// Whether the issuers could have made it up, so that it counts towards no crowd. With it, so many of the round's
    /// inputs rest on `changes`.
    pub fn is_late(&self, round: &Round, changes: u32) -> bool {
        let manifest = round.manifest();
        let is_too_many = || manifest.new_codes_in_crowd().is_some_and(|most| changes > most);
        self.member().0 >= manifest.members
            || (self.rests_on_a_change(manifest.members) && is_too_many())
    }

    /// Whether it took a change to a roll of so many `members`: its signer has a new key, or its member was added.
    pub fn rests_on_a_change(&self, members: u32) -> bool {
        self.member().0 >= members || self.versions().iter().any(|&version| version > 0)
    }

    /// The version of each half of the credential that it claims to be signed with.
    pub fn versions(&self) -> &[u8] {
        self.versions.get(..self.issuers.into()).unwrap_or_default()
    }

    /// The plain hash of its bytes. A short submission has another than the whole one.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// `rG`, which no two inputs may share.
    pub fn randomness(&self) -> [u8; 32] {
        self.randomness
    }

    /// The ciphertext and its proof.
    pub fn body(&self) -> &[u8] {
        let end = self.bytes.len() - tail_len(self.issuers.into());
        self.bytes.get(HEAD_LEN..end).unwrap_or_default()
    }

    /// The part that is mixed.
    pub fn ciphertext(&self) -> &[u8] {
        self.body().get(..ciphertext_len(self.width.into())).unwrap_or_default()
    }

    /// Appends its ciphertext in a track of these columns to `rows`: the first point, and then those columns.
    ///
    /// A short submission has no row in the comments' track, and appends nothing.
    pub fn push_row(&self, columns: &Range<usize>, rows: &mut Vec<u8>) {
        if columns.end > self.width.into() {
            return;
        }
        let own = ciphertext_len(columns.start)..ciphertext_len(columns.end);
        for part in [0..ciphertext_len(0), own] {
            rows.extend_from_slice(self.ciphertext().get(part).unwrap_or_default());
        }
    }

    /// The whole submission, as it is sent and stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// The ciphertext and its proof. The link of a short ciphertext takes the room of one point.
fn body_len(round: &Round, extent: Extent) -> usize {
    match extent {
        Extent::Whole => encrypted::len(round.width()),
        Extent::Short { points } => encrypted::len(points),
    }
}

/// What follows the proof: a version for each issuer but the first, and a signature for each.
fn tail_len(issuers: usize) -> usize {
    issuers * (1 + SIGNATURE_LEN) - 1
}

/// `rest` is the proof, and any second version.
fn signed_digest(round: RoundId, head: &[u8], ciphertext: Digest, rest: &[u8]) -> Digest {
    Digest::tagged("parmix v3 submission signature", &[&round.0.0, head, &ciphertext.0, rest])
}
