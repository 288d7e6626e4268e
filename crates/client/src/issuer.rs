//! How an issuer makes millions of credentials from one seed, and changes some of them later.

use std::ops::Range;

use parmix_crypto::{
    Digest, MemberId, RoundId,
    sign::{SigningKey, public_keys},
};
use parmix_protocol::{Action, Change, IssuerId, Pseudonym, SignedChange, Stamp, Stub};
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::{Credential, credential::Secret};

/// So many keys share one inversion, and still fit in the cache.
const KEYS_AT_ONCE: u32 = 1024;

/// The source of one issuer's credentials. Whoever keeps it can make any of them again.
///
/// ```
/// use parmix_client::{Credential, Issuer};
/// use parmix_crypto::{Digest, MemberId, RoundId};
///
/// let (issuer, round) = (Issuer::new(&[7; 32]), RoundId(Digest::of(b"an example")));
/// let letter = issuer.credential(round, MemberId(41)).code();
///
/// let credential = Credential::from_code(round, &letter)?;
/// assert_eq!(issuer.roll(42).last_chunk(), Some(&credential.signing_key().public().0));
/// # Ok::<(), parmix_client::BadCredential>(())
/// ```
#[derive(Clone)]
pub struct Issuer {
    seed: Zeroizing<[u8; 32]>,
    id: IssuerId,
}

impl Issuer {
    /// The first or only issuer. `seed` must be random, secret, and used for no other roll.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self::at(IssuerId(0), seed)
    }

    /// The issuer at this position in the manifest.
    pub fn at(id: IssuerId, seed: &[u8; 32]) -> Self {
        Self { seed: Zeroizing::new(*seed), id }
    }

    /// Its position among the issuers.
    pub fn id(&self) -> IssuerId {
        self.id
    }

    /// The key that signs its changes. The manifest lists its public half.
    pub fn key(&self) -> SigningKey {
        let seed = Digest::tagged("parmix v3 issuer key", &[self.seed.as_slice()]).0;
        SigningKey::from_seed(&Zeroizing::new(seed))
    }

    /// Bytes that only this issuer can work out, with which its desk hides a note on the board.
    pub fn mask(&self, nonce: &[u8]) -> Digest {
        Digest::tagged("parmix v5 desk's note", &[self.seed.as_slice(), nonce])
    }

    /// Its part of `roll.bin`, made on all cores.
    pub fn roll(&self, members: u32) -> Vec<u8> {
        self.keys(0..members)
    }

    /// A stretch of [its part](Self::roll), for a roll that is too long to hold.
    ///
    /// # Panics
    ///
    /// If the processor's vector arithmetic is faulty.
    pub fn keys(&self, members: Range<u32>) -> Vec<u8> {
        let seed = |member| *self.credential(RoundId(Digest([0; 32])), MemberId(member)).key_seed();
        let make = |first: u32| {
            let end = members.end.min(first.saturating_add(KEYS_AT_ONCE));
            let keys = public_keys(&Zeroizing::new(Vec::from_iter((first..end).map(seed))));
            // A wrong key would show only when its member is refused.
            let expected = self.signing_key(MemberId(first)).public();
            assert!(
                keys.first() == Some(&expected),
                "this processor is faulty; set PARMIX_SIMD=off"
            );
            Vec::from_iter(keys.iter().map(|key| key.0)).into_flattened()
        };
        let firsts = members.clone().into_par_iter().step_by(KEYS_AT_ONCE as usize);
        firsts.map(make).collect::<Vec<_>>().concat()
    }

    /// A member's key on the roll. It cannot depend on the round, whose id depends on the roll.
    pub fn signing_key(&self, member: MemberId) -> SigningKey {
        self.credential(RoundId(Digest([0; 32])), member).signing_key()
    }

    /// A member's first credential, once the manifest has fixed the round's id.
    pub fn credential(&self, round: RoundId, member: MemberId) -> Credential {
        self.derive(round, member, 0, &[])
    }

    /// A new credential for a half that is at `version`, and the change that makes it valid. `line` is what the
    /// register's codes name. The same request gives the same credential, at any stage.
    pub fn issue(
        &self,
        line: RoundId,
        stamp: Stamp,
        member: MemberId,
        version: u8,
    ) -> (Credential, SignedChange) {
        let credential = self.derive(line, member, version.saturating_add(1), &stamp.request);
        let action = Action::Issue(credential.signing_key().public());
        (credential, self.sign(line, Some(stamp), member, version, action))
    }

    /// A late slot's first credential, and the change that gives it to a person, after so many earlier additions with
    /// their pseudonym. If they are `leaving` a half at some version, it is a move.
    pub fn add(
        &self,
        line: RoundId,
        stamp: Stamp,
        to: MemberId,
        (pseudonym, earlier): (Pseudonym, u32),
        leaving: Option<(MemberId, u8)>,
    ) -> (Credential, SignedChange) {
        let credential = self.derive(line, to, 1, &stamp.request);
        let key = credential.signing_key().public();
        let (member, version, action) = match leaving {
            Some((from, version)) => (from, version, Action::Move { key, pseudonym, earlier, to }),
            None => (to, 0, Action::Add { key, pseudonym, earlier }),
        };
        (credential, self.sign(line, Some(stamp), member, version, action))
    }

    /// As [`add`](Self::add), for a person whose last vote was in the slot `from`, which this issuer has revoked.
    pub fn add_again(
        &self,
        line: RoundId,
        stamp: Stamp,
        to: MemberId,
        (pseudonym, earlier): (Pseudonym, u32),
        from: MemberId,
    ) -> (Credential, SignedChange) {
        let credential = self.derive(line, to, 1, &stamp.request);
        let action =
            Action::Return { key: credential.signing_key().public(), pseudonym, earlier, from };
        (credential, self.sign(line, Some(stamp), to, 0, action))
    }

    /// The change that revokes a half that is at `version`.
    pub fn revoke(
        &self,
        line: RoundId,
        stamp: Stamp,
        member: MemberId,
        version: u8,
    ) -> SignedChange {
        self.sign(line, Some(stamp), member, version, Action::Revoke)
    }

    /// The change that marks a member as voting on paper, if this issuer's half is at `version`.
    ///
    /// The same arguments give the same bytes, and so the same receipt. A mark with any other `stub` is then refused.
    pub fn mark(&self, round: RoundId, member: MemberId, version: u8, stub: Stub) -> SignedChange {
        self.sign(round, None, member, version, Action::Mark(stub))
    }

    fn sign(
        &self,
        scope: RoundId,
        stamp: Option<Stamp>,
        member: MemberId,
        version: u8,
        action: Action,
    ) -> SignedChange {
        Change { stamp, member, issuer: self.id, version, action }.sign(scope, &self.key())
    }

    fn derive(&self, round: RoundId, member: MemberId, version: u8, salt: &[u8]) -> Credential {
        let parts = [self.seed.as_slice(), &member.0.to_le_bytes(), &[version], salt];
        let digest = Zeroizing::new(Digest::tagged("parmix v3 issuer", &parts).0);
        let secret = Secret::new(*digest.first_chunk().expect("a secret is shorter than a digest"));
        Credential { round, member, issuer: self.id, version, secret }
    }
}

#[test]
fn every_key_of_a_stretch_is_the_one_that_its_credential_signs_with() {
    let (issuer, members) = (Issuer::at(IssuerId(1), &[7; 32]), 5..2 * KEYS_AT_ONCE + 16);
    let one_by_one = members.clone().flat_map(|it| issuer.signing_key(MemberId(it)).public().0);
    assert!(issuer.keys(members).into_iter().eq(one_by_one));
}
