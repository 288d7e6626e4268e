//! ElGamal encryption of several points at once.
//!
//! A key is `Y₁ … Y_w` and a ciphertext is `(rG, m₁ + rY₁, …, m_w + rY_w)`. One `r` may serve all
//! components because the keys are independent. Writing `Y₀` for `G` and `m₀` for the identity
//! makes all `w + 1` columns alike.

use std::{
    collections::HashSet,
    fmt,
    ops::Range,
    sync::{Arc, OnceLock},
};

use curve25519_dalek::{
    RistrettoPoint, Scalar, ristretto::RistrettoBasepointTable, traits::Identity,
};
use parmix_simd::{Backend, Table};

use crate::{
    Digest, Error, Result,
    bulk::Rows,
    group::{self, Element, G, Reader, WORD},
    stream::Stream,
};

/// A key is refused if `a·Y ± a'·Y'` or `a·Y` is `b·G`, with factors up to the first of these and `|b|` up to the second.
const SMALL_FACTOR: usize = 4;
const SMALL_OFFSET: usize = 16;

/// The size of a ciphertext that holds `width` points.
pub const fn ciphertext_len(width: usize) -> usize {
    WORD * (width + 1)
}

/// What proves a round's shuffles. Prover and verifier must agree on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Argument {
    /// Groth's, from protocol version 5 on.
    #[default]
    Groth,
    /// Bayer and Groth's with up to eight blocks, as in version 3.
    BayerGroth3,
    /// The same with two blocks for wide ciphertexts, as in version 4.
    BayerGroth4,
}

/// A round's encryption key: one point for each point of a plaintext. Clones share their memory.
///
/// **The points must be independent.** A row is re-encrypted with one factor for all its columns, so
/// whoever knows a linear relation among the points and the generator can follow each row through a
/// shuffle, whose proof still holds. A key from [`keygen`](crate::keygen) has no such relation.
#[derive(Clone)]
pub struct PublicKey(Arc<Inner>, Argument);

struct Inner {
    components: Vec<Element>,
    digest: Digest,
    tables: OnceLock<Vec<RistrettoBasepointTable>>,
    mask_tables: OnceLock<Vec<Table>>,
}

/// Points of which nobody should know a linear relation. A [`PublicKey`] is made only of these.
struct Independent(Vec<Element>);

impl Independent {
    /// For points of unknown origin. It finds the relations that come of making a wide key out of one point.
    fn checked(points: Vec<Element>) -> Result<Self> {
        let offsets = |from: RistrettoPoint| {
            std::iter::successors(Some(from), |point| Some(point + G.point()))
                .take(SMALL_OFFSET + 1)
        };
        let mut seen = HashSet::new();
        let mut note = |related: Vec<RistrettoPoint>| {
            let encoded = RistrettoPoint::double_and_compress_batch(&related);
            let are_new = encoded.into_iter().all(|encoding| seen.insert(encoding.0));
            if are_new { Ok(()) } else { Err(Error::RelatedKey) }
        };
        note(offsets(RistrettoPoint::identity()).collect())?;
        for point in &points {
            let point = *point.nonzero()?.point();
            let multiples = std::iter::successors(Some(point), |multiple| Some(multiple + point));
            let signed = multiples.take(SMALL_FACTOR).flat_map(|multiple| [multiple, -multiple]);
            note(signed.flat_map(offsets).collect())?;
        }
        Ok(Self(points))
    }
}

impl PublicKey {
    /// Reads a key of 1 to 65,535 points, such as one that [`to_bytes`](Self::to_bytes) gave.
    ///
    /// It refuses the identity, and with [`Error::RelatedKey`] a point that is repeated or negated,
    /// or that is a small multiple of another or of the generator, or a few generators away from
    /// one. No test finds every relation: the secret of each point must have been drawn by itself.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let width = u16::try_from(bytes.len() / WORD).or(Err(Error::Length))?;
        Self::new(Independent::checked(Reader::new(bytes, bytes.len())?.elements(width.into())?)?)
    }

    /// A key whose secrets nobody knows, for timing and tests. Nothing that is encrypted to it can be decrypted.
    pub fn stand_in(width: usize) -> Result<Self> {
        let hashed = |at: u64| Stream::new("parmix stand-in key", &at.to_le_bytes()).point().into();
        Self::new(Independent((0..).take(width).map(hashed).collect()))
    }

    /// The sums of the dealers' constant terms. One honest dealer makes them independent, and with none the key is known anyway.
    pub(crate) fn of_deals(sums: impl Iterator<Item = RistrettoPoint>) -> Result<Self> {
        let points = sums.map(|sum| Element::from(sum).nonzero());
        Self::new(Independent(points.collect::<Result<_>>()?))
    }

    fn new(Independent(components): Independent) -> Result<Self> {
        if components.is_empty() {
            return Err(Error::Length);
        }
        let digest = Digest::of(&group::concat(&components));
        Ok(Self(
            Arc::new(Inner {
                components,
                digest,
                tables: OnceLock::new(),
                mask_tables: OnceLock::new(),
            }),
            Argument::default(),
        ))
    }

    /// The same key, for shuffles that this argument proves.
    #[must_use]
    pub fn with_argument(self, argument: Argument) -> Self {
        Self(self.0, argument)
    }

    /// What proves the shuffles under this key.
    pub fn argument(&self) -> Argument {
        self.1
    }

    /// The key that consists of some components of this one.
    pub(crate) fn for_columns(&self, columns: Range<usize>) -> Result<Self> {
        if columns == (0..self.width()) {
            return Ok(self.clone());
        }
        let some = self.0.components.get(columns).ok_or(Error::Length)?;
        Ok(Self::new(Independent(some.to_vec()))?.with_argument(self.argument()))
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
