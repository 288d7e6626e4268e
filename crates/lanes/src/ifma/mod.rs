//! The interface, and the only `unsafe`: entering code that needs the processor's features.

mod buckets;
mod combine;
mod encoding;
mod field;
mod halve;
mod point;

use curve25519_dalek::{RistrettoPoint, Scalar, ristretto::CompressedRistretto};

use self::point::Addend;
use crate::Word;

const LANES: usize = 8;

/// Proof that this processor has AVX-512 F, DQ and IFMA.
#[derive(Clone, Copy, Debug)]
pub struct Lanes(());

/// Decoded points. They take 120 bytes each.
pub struct Points {
    /// The last is filled up with the identity.
    vectors: Vec<Addend>,
    len: usize,
}

#[expect(unsafe_code, reason = "the compiler cannot know which processor this runs on")]
impl Lanes {
    /// Something, if the processor can do it.
    pub fn detect() -> Option<Self> {
        let able = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512ifma");
        able.then_some(Self(()))
    }

    /// The points, unless a word is not the canonical encoding of one.
    pub fn decode<'a>(self, words: impl IntoIterator<Item = &'a Word>) -> Option<Points> {
        let words = Vec::from_iter(words.into_iter().copied());
        // SAFETY: `self` comes from `detect`.
        let vectors = unsafe { encoding::decode(&words) }?;
        Some(Points { vectors, len: words.len() })
    }

    /// The encoding of half of each point, unless a word is not the canonical encoding of one.
    pub fn halve(self, words: &[Word]) -> Option<Vec<Word>> {
        // SAFETY: `self` comes from `detect`.
        unsafe { halve::halve(words) }
    }

    /// `Σᵢ weights[i]·Pᵢ`, where `P₀, P₁, …` are all of `parts` in turn. Like `zip`, it stops when
    /// either runs out.
    pub fn sum<'a>(
        self,
        weights: &[Scalar],
        parts: impl IntoIterator<Item = &'a Points>,
    ) -> RistrettoPoint {
        let parts = Vec::from_iter(parts);
        // SAFETY: `self` comes from `detect`.
        let word = unsafe { buckets::sum(weights, &parts) };
        CompressedRistretto(word).decompress().expect("a sum of points is a point")
    }

    /// The encoding of `scale·Σₖ factors[k]·columns[k][i]` for each row `i` that all columns have.
    ///
    /// The time grows with the length of the scalars, and a small negative one counts as short.
    pub fn combine(self, factors: &[Scalar], columns: &[Points], scale: &Scalar) -> Vec<Word> {
        // SAFETY: `self` comes from `detect`.
        unsafe { combine::combine(factors, columns, scale) }
    }
}
