//! Single points and scalars of ristretto255, and the strict reading of them.

use std::fmt;

use curve25519_dalek::{
    RistrettoPoint, Scalar,
    constants::{RISTRETTO_BASEPOINT_COMPRESSED, RISTRETTO_BASEPOINT_POINT},
    ristretto::CompressedRistretto,
};
use parmix_simd::taint;

use crate::{Error, Result};

/// The size of an encoded point, and of an encoded scalar.
pub(crate) const WORD: usize = 32;

/// An encoded point or scalar, not yet checked.
pub(crate) type Word = [u8; WORD];

/// The standard generator.
pub(crate) const G: Element =
    Element { point: RISTRETTO_BASEPOINT_POINT, bytes: RISTRETTO_BASEPOINT_COMPRESSED.to_bytes() };

/// A point beside its encoding, since proofs need both and converting is slow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Element {
    point: RistrettoPoint,
    bytes: Word,
}

impl Element {
    pub fn decode(bytes: &Word) -> Result<Self> {
        Ok(Self { point: point(bytes)?, bytes: *bytes })
    }

    /// A point that was made from secrets and will be published.
    ///
    /// It is decoded afresh, since its projective coordinates would give away bits of the secrets
    /// (Naccache, Smart and Stern, 2004).
    pub fn publish(point: RistrettoPoint) -> Self {
        Self::decode(&publish_point(point)).expect("a point's encoding is valid")
    }

    pub fn point(&self) -> &RistrettoPoint {
        &self.point
    }

    pub fn bytes(&self) -> &Word {
        &self.bytes
    }

    /// Refuses the identity, which as a key or a randomizer hides nothing.
    pub fn nonzero(self) -> Result<Self> {
        if self.bytes == [0; WORD] { Err(Error::Point) } else { Ok(self) }
    }
}

impl From<RistrettoPoint> for Element {
    fn from(point: RistrettoPoint) -> Self {
        Self { point, bytes: point.compress().0 }
    }
}

impl fmt::Debug for Element {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.12}", hex::encode(self.bytes))
    }
}

pub(crate) fn point(bytes: &Word) -> Result<RistrettoPoint> {
    CompressedRistretto(*bytes).decompress().ok_or(Error::Point)
}

pub(crate) fn scalar(bytes: &Word) -> Result<Scalar> {
    Scalar::from_canonical_bytes(*bytes).into_option().ok_or(Error::Proof)
}

/// The encoding of a point that was made from secrets and will be published.
pub(crate) fn publish_point(point: RistrettoPoint) -> Word {
    let mut bytes = point.compress().0;
    taint::declassify(&mut bytes);
    bytes
}

/// The encoding of a proof's response, which was made from secrets and will be published.
pub(crate) fn publish_scalar(scalar: Scalar) -> Word {
    let mut bytes = scalar.to_bytes();
    taint::declassify(&mut bytes);
    bytes
}

/// The concatenated encodings.
pub(crate) fn concat<'a>(elements: impl IntoIterator<Item = &'a Element>) -> Vec<u8> {
    elements.into_iter().flat_map(|element| element.bytes).collect()
}

/// `words` with few repeats or none, and the place of each word among those.
pub(crate) fn without_repeats<'a>(
    words: impl IntoIterator<Item = &'a Word>,
) -> (Vec<Word>, Vec<usize>) {
    // Words that clash in the table are only kept twice, so no choice of words makes this slow.
    const SLOT_BITS: u32 = 10;
    let (mut table, mut kept) = ([usize::MAX; 1 << SLOT_BITS], Vec::new());
    let place = |word: &Word| {
        let mix = |hash: u64, part: &[u8; 8]| {
            (hash.rotate_left(32) ^ u64::from_le_bytes(*part)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
        };
        let slot = word.as_chunks().0.iter().fold(0, mix) >> (u64::BITS - SLOT_BITS);
        let place = table.get_mut(slot as usize).expect("it has so many bits");
        if kept.get(*place) != Some(word) {
            *place = kept.len();
            kept.push(*word);
        }
        *place
    };
    let places = words.into_iter().map(place).collect();
    (kept, places)
}

/// Turns a verification equation into a result.
pub(crate) fn require(holds: bool) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Proof) }
}

/// Reads words from the front of a message whose length is known beforehand.
pub(crate) struct Reader<'a>(&'a [Word]);

impl<'a> Reader<'a> {
    /// Refuses `bytes` unless there are exactly `len`. So no count ever comes from the sender.
    pub fn new(bytes: &'a [u8], len: usize) -> Result<Self> {
        match bytes.as_chunks() {
            (words, []) if bytes.len() == len => Ok(Self(words)),
            _ => Err(Error::Length),
        }
    }

    pub fn words(&mut self, count: usize) -> Result<&'a [Word]> {
        self.0.split_off(..count).ok_or(Error::Length)
    }

    pub fn word(&mut self) -> Result<&'a Word> {
        self.0.split_off_first().ok_or(Error::Length)
    }

    pub fn element(&mut self) -> Result<Element> {
        Element::decode(self.word()?)
    }

    pub fn elements(&mut self, count: usize) -> Result<Vec<Element>> {
        self.words(count)?.iter().map(Element::decode).collect()
    }

    pub fn scalars(&mut self, count: usize) -> Result<Vec<Scalar>> {
        self.words(count)?.iter().map(scalar).collect()
    }

    /// All that has not been read.
    pub fn rest(self) -> &'a [u8] {
        self.0.as_flattened()
    }
}
