//! What key generation leaves: the public keys, and each server's share of their secrets.

use std::{fmt, ops::Range, sync::Arc};

use curve25519_dalek::{RistrettoPoint, Scalar, traits::Identity};
use zeroize::Zeroizing;

use super::{Deal, DealtShares, Setup};
use crate::{
    Error, PublicKey, Result, RoundId, ServerId,
    group::Element,
    sharing::{self, Quorum},
    shuffle::Argument,
    transcript::Transcript,
};

/// The encryption key, and the keys that check each server's shares. Clones share their memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundKeys {
    round: RoundId,
    tolerate: u16,
    key: PublicKey,
    /// The polynomials that `key` comes from: all but the coin's, unless it was cut down.
    columns: Range<usize>,
    /// For each server, its share of each polynomial times `G`.
    verification: Arc<[Vec<Element>]>,
    has_scaled_shares: bool,
}

/// One server's share of the decryption key and of the coin's key. It is wiped when dropped.
#[derive(Clone)]
pub struct KeyShare {
    server: ServerId,
    secrets: Zeroizing<Vec<Scalar>>,
    keys: Vec<Element>,
}

impl RoundKeys {
    /// Adds up the deals of T+1 or more distinct dealers, in any order.
    pub fn combine(setup: &Setup, deals: &[&Deal]) -> Result<Self> {
        sharing::check_quorum(deals.iter().map(|deal| deal.dealer()), setup.tolerate)?;
        deals.iter().try_for_each(|deal| deal.check_setup(setup))?;
        let mut sums = vec![RistrettoPoint::identity(); setup.coefficients()];
        for deal in deals {
            sums.iter_mut().zip(deal.commitments()).for_each(|(sum, term)| *sum += term);
        }
        let constants = sums.iter().step_by(setup.threshold()).take(setup.width);
        let keys_of = |server| {
            let polynomials = sums.chunks(setup.threshold());
            polynomials.map(|sums| sharing::evaluate(sums.iter().copied(), server).into()).collect()
        };
        Ok(Self {
            round: setup.round,
            tolerate: setup.tolerate,
            key: PublicKey::of_deals(constants.copied())?,
            columns: 0..setup.width,
            verification: setup.servers().map(keys_of).collect(),
            has_scaled_shares: true,
        })
    }

    /// The key that members encrypt to.
    pub fn public_key(&self) -> &PublicKey {
        &self.key
    }

    /// The keys for some columns of a plaintext, counted from 0.
    ///
    /// A ciphertext's first point and those columns are a ciphertext under these keys. Decrypting with
    /// them uses no other column's secret, and every proof made with them names their own digest.
    pub fn for_columns(&self, columns: Range<usize>) -> Result<Self> {
        let first = self.columns.start;
        let key = self.key.for_columns(columns.clone())?;
        Ok(Self { key, columns: first + columns.start..first + columns.end, ..self.clone() })
    }

    /// The same keys, with [`PublicKey::with_argument`].
    #[must_use]
    pub fn with_argument(self, argument: Argument) -> Self {
        Self { key: self.key.with_argument(argument), ..self }
    }

    /// The same keys, for decryption shares that are scaled, or else are as in protocol versions 3 and 4.
    #[must_use]
    pub fn with_scaled_shares(self, has_scaled_shares: bool) -> Self {
        Self { has_scaled_shares, ..self }
    }

    /// `Δ`, by which `server` divides its decryption shares.
    pub(crate) fn share_divisor(&self, server: ServerId) -> Scalar {
        if self.has_scaled_shares {
            sharing::divisor(server, self.verification.len())
        } else {
            Scalar::ONE
        }
    }

    /// The round that the keys are for.
    pub fn round(&self) -> RoundId {
        self.round
    }

    /// How every transcript about a use of the keys begins.
    pub(crate) fn context(&self, tag: &str) -> Transcript {
        let mut context = Transcript::new(tag, self.round);
        context.key(&self.key);
        context
    }

    pub(crate) fn quorum(&self, servers: impl Iterator<Item = ServerId> + Clone) -> Result<Quorum> {
        Quorum::new(servers, self.tolerate)
    }

    fn of(&self, server: ServerId) -> Result<&[Element]> {
        Ok(self.verification.get(server.index()).ok_or(Error::UnknownServer(server))?)
    }

    pub(crate) fn decryption_keys(&self, server: ServerId) -> Result<&[Element]> {
        self.in_columns(self.of(server)?)
    }

    fn in_columns<'a, T>(&self, all: &'a [T]) -> Result<&'a [T]> {
        split_coin(all).0.get(self.columns.clone()).ok_or(Error::Length)
    }

    pub(crate) fn coin_key(&self, server: ServerId) -> Result<&[Element]> {
        Ok(split_coin(self.of(server)?).1)
    }
}

/// What belongs to the encryption key, and what belongs to the coin.
fn split_coin<T>(all: &[T]) -> (&[T], &[T]) {
    all.split_at(all.len().saturating_sub(1))
}

impl KeyShare {
    /// Marks the secrets for the taint test.
    #[cfg(feature = "taint")]
    pub fn classify(&mut self) {
        parmix_simd::taint::classify(self.secrets.as_mut_slice());
    }

    /// Adds up what `me` opened from exactly the deals that `keys` was made of.
    pub fn combine(keys: &RoundKeys, me: ServerId, dealt: &[DealtShares]) -> Result<Self> {
        let public = keys.of(me)?;
        let mut secrets = Zeroizing::new(vec![Scalar::ZERO; public.len()]);
        for shares in dealt {
            secrets.iter_mut().zip(shares.0.iter()).for_each(|(sum, share)| *sum += share);
        }
        if secrets.iter().zip(public).any(|(x, key)| RistrettoPoint::mul_base(x) != *key.point()) {
            return Err(Error::WrongSecret);
        }
        Ok(Self { server: me, secrets, keys: public.to_vec() })
    }

    /// Whose share it is.
    pub fn server(&self) -> ServerId {
        self.server
    }

    /// The secrets for decryption and their keys, if the share belongs to `keys`.
    pub(crate) fn decryption(&self, keys: &RoundKeys) -> Result<(&[Scalar], &[Element])> {
        if keys.of(self.server)? != self.keys {
            return Err(Error::WrongSecret);
        }
        Ok((keys.in_columns(&self.secrets)?, keys.in_columns(&self.keys)?))
    }

    /// The secret for the coin, and its key.
    pub(crate) fn coin(&self) -> (&[Scalar], &[Element]) {
        (split_coin(&self.secrets).1, split_coin(&self.keys).1)
    }
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "KeyShare(of server {})", self.server)
    }
}
