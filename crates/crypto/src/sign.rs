//! Ed25519 signatures, under the rule of ZIP-215.
//!
//! That rule leaves an implementation no choices, so every verifier accepts the same signatures.
//! It also accepts keys for which anyone can sign: see [`VerifyingKey::is_strong`].

use std::fmt;

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_COMPRESSED, edwards::CompressedEdwardsY,
    scalar::clamp_integer,
};
use parmix_simd::Backend;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

use crate::{Digest, Error, Result, ids::public_bytes, stream::Stream};

public_bytes! {
    /// The public half of a [`SigningKey`].
    VerifyingKey([u8; 32])
}
public_bytes! {
    /// A signature: the point `R`, then the scalar `S`.
    Signature([u8; 64])
}

/// A key that signs. It is wiped when dropped.
#[derive(Clone)]
pub struct SigningKey(Zeroizing<ed25519_zebra::SigningKey>);

impl SigningKey {
    /// The key whose private half, in the sense of RFC 8032, is `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Zeroizing::new(ed25519_zebra::SigningKey::from_bytes(seed)))
    }

    /// The key that checks this one's signatures.
    pub fn public(&self) -> VerifyingKey {
        VerifyingKey(self.0.verification_key().into())
    }

    /// Signs `message`. The same message always gets the same signature.
    pub fn sign(&self, message: &[u8]) -> Signature {
        // A signature that a fault has changed would give away the key beside the right one.
        let make = || Signature(std::hint::black_box(&self.0).sign(message).to_bytes());
        until_repeated(make)
    }

    /// Signs `message` with a nonce that also depends on `noise`, so that other noise gives other bytes.
    ///
    /// This is hedged Ed25519 (Aranha et al., Eurocrypt 2020). Verifiers see no difference, and poor noise exposes
    /// nothing.
    pub fn sign_hedged(&self, message: &[u8], noise: &[u8; 32]) -> Signature {
        let seed = self.0.as_bytes();
        let secret = Zeroizing::new(secret_scalar(seed));
        // The nonce has a hash of its own, so that it can equal none that `sign` uses for another message.
        let source = Zeroizing::new([seed, noise, message].concat());
        let nonce = Zeroizing::new(Stream::new("parmix v3 hedged nonce", &source).scalar());
        let r = EdwardsPoint::mul_base(&nonce).compress().0;
        let s = *nonce + challenge(&r, &self.public(), message) * *secret;
        Signature([r, s.to_bytes()].as_flattened().try_into().expect("it has two halves of 32"))
    }
}

/// The first value that `make` gives twice running, so that no passing fault of the processor is in it.
pub fn until_repeated<T: PartialEq>(mut make: impl FnMut() -> T) -> T {
    let mut last = make();
    loop {
        let next = make();
        if next == last {
            return next;
        }
        last = next;
    }
}

/// The public half of the key that each seed gives. A few hundred at once cost far less than each by itself.
pub fn public_keys(seeds: &[[u8; 32]]) -> Vec<VerifyingKey> {
    let secrets = Zeroizing::new(Vec::from_iter(seeds.iter().map(|seed| secret_scalar(seed))));
    Backend::get().edwards_base_multiples(&secrets).into_iter().map(VerifyingKey).collect()
}

/// RFC 8032, section 5.1.5.
fn secret_scalar(seed: &[u8]) -> Scalar {
    let expanded = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(seed)));
    let half = expanded.first_chunk().expect("64 bytes have a first half");
    Scalar::from_bytes_mod_order(clamp_integer(*half))
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SigningKey(for {:.12})", self.public())
    }
}

impl VerifyingKey {
    /// Checks that `signature` is this key's on `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<()> {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.0.into(), message))
            .map_err(|_| Error::Signature)
    }

    /// Whether this is the canonical encoding of a point of prime order, as every honest key is.
    pub fn is_strong(&self) -> bool {
        let encoding = CompressedEdwardsY(self.0);
        encoding.decompress().is_some_and(|point| {
            point.compress() == encoding && point.is_torsion_free() && !point.is_small_order()
        })
    }
}

/// Checks many signatures at once: the equation `8·(R + k·A − S·B) = 0` of each gets a weight of 128
/// bits, and they are added up (Bernstein et al., "High-speed high-security signatures", section 5).
///
/// Under ZIP-215 this accepts exactly when [`VerifyingKey::verify`] accepts each, but for a chance
/// of 2⁻¹²⁸. The weights come from a hash of all of them.
pub fn verify_all(signed: &[(VerifyingKey, impl AsRef<[u8]>, Signature)]) -> Result<()> {
    let weights =
        Stream::new("parmix v3 signature weights", &seed_of_weights(signed)).weights(signed.len());
    let (mut factors, mut points, mut of_base) = (Vec::new(), Vec::new(), Scalar::ZERO);
    for ((key, message, signature), weight) in signed.iter().zip(weights) {
        let ([r, s], []) = signature.0.as_chunks() else { return Err(Error::Signature) };
        let s = Scalar::from_canonical_bytes(*s).into_option().ok_or(Error::Signature)?;
        let k = challenge(r, key, message.as_ref());
        // A message of statements has one signer, whose key then needs one term. The last term is always a key's.
        let has_term = points.last() == Some(&key.0);
        let of_key = factors.pop_if(|_| has_term).unwrap_or(Scalar::ZERO);
        points.pop_if(|_| has_term);
        factors.extend([weight, of_key + weight * k]);
        points.extend([*r, key.0]);
        of_base -= weight * s;
    }
    factors.push(of_base);
    points.push(ED25519_BASEPOINT_COMPRESSED.0);
    let holds = Backend::get().edwards_sum_vanishes(&factors, &points) == Some(true);
    holds.then_some(()).ok_or(Error::Signature)
}

/// The `k` of RFC 8032.
fn challenge(r: &[u8; 32], key: &VerifyingKey, message: &[u8]) -> Scalar {
    let hash = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message);
    Scalar::from_bytes_mod_order_wide(&hash.finalize().into())
}

/// Hashes every key, message and signature. If anything were left out, a forger could choose it so that two
/// errors cancel.
fn seed_of_weights(signed: &[(VerifyingKey, impl AsRef<[u8]>, Signature)]) -> [u8; 32] {
    let mut seed = blake3::Hasher::new_derive_key("parmix v3 fold signatures");
    for (key, message, signature) in signed {
        seed.update(&key.0).update(&Digest::of(message.as_ref()).0).update(&signature.0);
    }
    seed.finalize().into()
}

#[test]
fn every_byte_of_every_key_message_and_signature_moves_the_weights() {
    let seed_with = |changed: usize| {
        let mut bytes = (0..).map(|at| u8::from(at == changed));
        let mut signed = [(VerifyingKey([0; 32]), [0], Signature([0; 64])); 2];
        for (key, message, signature) in &mut signed {
            let all = key.0.iter_mut().chain(message).chain(&mut signature.0);
            all.zip(&mut bytes).for_each(|(byte, value)| *byte = value);
        }
        seed_of_weights(&signed)
    };
    (0..2 * 97).for_each(|at| assert_ne!(seed_with(at), seed_with(usize::MAX), "{at}"));
}

#[test]
fn a_hedged_signature_is_valid_and_its_nonce_depends_on_key_noise_and_message() {
    let mut nonces = std::collections::HashSet::new();
    for [seed, noise, message] in [[0, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]] {
        let key = SigningKey::from_seed(&[seed; 32]);
        let signature = key.sign_hedged(&[message], &[noise; 32]);
        assert_eq!(key.public().verify(&[message], &signature), Ok(()));
        assert!(nonces.insert(signature.0[..32].to_vec()));
    }
}
