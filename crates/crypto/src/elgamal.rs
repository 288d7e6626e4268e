//! ElGamal encryption of several points at once.
//!
//! A key is `Y₁ … Y_w` and a ciphertext is `(rG, m₁ + rY₁, …, m_w + rY_w)`. One `r` may serve all
//! components because the keys are independent. Writing `Y₀` for `G` and `m₀` for the identity
//! makes all `w + 1` columns alike.

use std::{
    fmt,
    ops::Range,
    sync::{Arc, OnceLock},
};

use curve25519_dalek::{RistrettoPoint, Scalar, ristretto::RistrettoBasepointTable};
use parmix_simd::{Backend, Table};

use crate::{
    Digest, Error, Result,
    bulk::Rows,
    group::{self, Element, G, Reader, WORD},
};

/// The size of a ciphertext that holds `width` points.
pub const fn ciphertext_len(width: usize) -> usize {
    WORD * (width + 1)
}

/// How the proofs of a round's shuffles cut a batch into blocks. Prover and verifier must agree on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Blocks {
    /// Up to eight, which gives the shortest proof. This is the rule of protocol version 3.
    #[default]
    ByRows,
    /// As [`Blocks::ByRows`], but two for wide ciphertexts, which are then proved in half the time.
    ByRowsAndWidth,
}

/// A round's encryption key. Clones share their memory.
#[derive(Clone)]
pub struct PublicKey(Arc<Inner>, Blocks);

struct Inner {
    components: Vec<Element>,
    digest: Digest,
    tables: OnceLock<Vec<RistrettoBasepointTable>>,
    mask_tables: OnceLock<Vec<Table>>,
}

impl PublicKey {
    /// Reads one or more points, none of them the identity.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        Self::new(Reader::new(bytes, bytes.len())?.elements(bytes.len() / WORD)?)
    }

    pub(crate) fn new(components: Vec<Element>) -> Result<Self> {
        if components.is_empty() {
            return Err(Error::Length);
        }
        components.iter().try_for_each(|component| component.nonzero().map(drop))?;
        let digest = Digest::of(&group::concat(&components));
        Ok(Self(
            Arc::new(Inner {
                components,
                digest,
                tables: OnceLock::new(),
                mask_tables: OnceLock::new(),
            }),
            Blocks::default(),
        ))
    }

    /// The same key, for shuffles whose proofs follow this rule.
    #[must_use]
    pub fn with_blocks(self, blocks: Blocks) -> Self {
        Self(self.0, blocks)
    }

    /// The rule that the proofs of shuffles under this key follow.
    pub fn blocks(&self) -> Blocks {
        self.1
    }

    /// The key that consists of some components of this one.
    pub(crate) fn for_columns(&self, columns: Range<usize>) -> Result<Self> {
        if columns == (0..self.width()) {
            return Ok(self.clone());
        }
        Ok(Self::new(self.0.components.get(columns).ok_or(Error::Length)?.to_vec())?
            .with_blocks(self.blocks()))
    }

    /// The concatenated components.
    pub fn to_bytes(&self) -> Vec<u8> {
        group::concat(&self.0.components)
    }

    /// How many points a ciphertext holds.
    pub fn width(&self) -> usize {
        self.0.components.len()
    }

    /// Builds now the tables that the first encryption would otherwise build.
    pub fn prepare(&self) {
        self.tables();
    }

    pub(crate) fn digest(&self) -> &Digest {
        &self.0.digest
    }

    /// `Y₀ … Y_w`.
    pub(crate) fn bases(&self) -> impl Iterator<Item = &RistrettoPoint> {
        [&G].into_iter().chain(&self.0.components).map(Element::point)
    }

    /// Tables for multiplying `Y₀ … Y_w` in constant time.
    pub(crate) fn tables(&self) -> &[RistrettoBasepointTable] {
        self.0.tables.get_or_init(|| self.bases().map(RistrettoBasepointTable::create).collect())
    }

    /// Tables for re-encrypting a whole batch.
    pub(crate) fn mask_tables(&self) -> &[Table] {
        let table = |base| Backend::get().table(base);
        self.0.mask_tables.get_or_init(|| self.bases().map(table).collect())
    }

    /// The encoding of `columns + r·(Y₀ … Y_w)`.
    pub(crate) fn mask(
        &self,
        columns: impl IntoIterator<Item = RistrettoPoint>,
        r: &Scalar,
    ) -> Vec<u8> {
        let masked = columns.into_iter().zip(self.tables()).map(|(m, base)| m + base * r);
        masked.flat_map(|point| point.compress().0).collect()
    }

    /// A batch as rows of this key's ciphertexts.
    pub(crate) fn rows<'a>(&self, batch: &'a [u8]) -> Result<Rows<'a>> {
        Rows::new(batch, self.width() + 1)
    }
}

impl PartialEq for PublicKey {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for PublicKey {}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("PublicKey").field(self.digest()).finish()
    }
}
