//! A server's one secret for a round.

use std::fmt;

use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use crate::{Result, group::Element, ids::public_bytes, stream::Stream, transcript::Transcript};

/// The source of all of a server's randomness in one round, so that after a restart it computes
/// the same bytes again. It is wiped when dropped.
#[derive(Clone)]
pub struct RoundSecret(Box<Zeroizing<[u8; 32]>>);

public_bytes! {
    /// The key that dealers encrypt a server's shares to. It commits the server to its
    /// [`RoundSecret`].
    BoxKey([u8; 32])
}

impl RoundSecret {
    /// `bytes` must be uniformly random, and used for no other round.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Box::new(Zeroizing::new(bytes)))
    }

    /// The public key that the manifest lists for this server.
    pub fn box_key(&self) -> BoxKey {
        BoxKey(RistrettoPoint::mul_base(&self.box_secret()).compress().0)
    }

    pub(crate) fn box_secret(&self) -> Zeroizing<Scalar> {
        Zeroizing::new(Stream::new("parmix v3 box key", self.0.as_slice()).scalar())
    }

    /// The randomness for the one task that `task` describes.
    pub(crate) fn randomness(&self, task: &Transcript) -> Transcript {
        task.private([self.0.as_slice()])
    }
}

impl fmt::Debug for RoundSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("RoundSecret(..)")
    }
}

impl BoxKey {
    /// A key whose secret nobody knows, for a server that has published none.
    pub fn ownerless(seed: &[u8]) -> Self {
        Self(Stream::new("parmix v3 ownerless box key", seed).point().compress().0)
    }

    /// Whether this is the canonical encoding of a point other than the identity.
    pub fn is_valid(&self) -> bool {
        self.element().is_ok()
    }

    pub(crate) fn element(&self) -> Result<Element> {
        Element::decode(&self.0)?.nonzero()
    }
}
