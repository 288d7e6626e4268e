//! Short entries: submissions without their comments.
//!
//! A submission's leaf, signatures and proof take its ciphertext only by a
//! [chain of hashes](parmix_crypto::submission::chain), which runs from the last point to the first. So one link
//! of that chain can stand for all the points after it, and a reader can check the rest without them.
//!
//! A block is decoded without its manifest, so a submission is recognised here by its shape alone.

use bytes::Bytes;
use parmix_crypto::{Digest, submission::chain};

/// What comes before a submission's ciphertext: a version and the member.
const HEAD_LEN: usize = 1 + 4;
/// What follows it, with one issuer and with two: the proof, any second version, and the signatures.
const TAIL_LENS: [usize; 2] = [64 + 64, 64 + 1 + 2 * 64];

/// How much of each submission a copy of a block holds. Both copies have the same header.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// All of it.
    Whole,
    /// The first `points` of its ciphertext, and the chain's link for the others.
    Short {
        /// `C₀` and the columns of the questions.
        points: usize,
    },
}

/// An entry that has the shape of a submission, cut around its ciphertext.
pub(super) struct Cut<'a> {
    pub head: &'a [u8],
    /// The points, and in a short entry the link after them.
    words: &'a [[u8; 32]],
    pub tail: &'a [u8],
}

impl<'a> Cut<'a> {
    pub fn of(entry: &'a [u8]) -> Option<Self> {
        let (head, rest) = entry.split_at_checked(HEAD_LEN)?;
        if head.first()? % 2 == 1 {
            return None;
        }
        // The two lengths differ modulo 32, so at most one fits.
        let tail_len = TAIL_LENS.into_iter().find(|len| len % 32 == rest.len() % 32)?;
        let (ciphertext, tail) = rest.split_at(rest.len().checked_sub(tail_len)?);
        let (words, _) = ciphertext.as_chunks();
        (words.len() >= 2).then_some(Self { head, words, tail })
    }

    /// The points and the link whose chain is the digest of the whole ciphertext.
    pub fn points_and_link(&self, extent: Extent) -> (&'a [[u8; 32]], Digest) {
        match (extent, self.words.split_last()) {
            (Extent::Short { .. }, Some((link, points))) => (points, Digest(*link)),
            // A whole chain begins at zero, where a short one begins at its link. So a short entry can never
            // pass for a whole one, even where the two have one length.
            _ => (self.words, Digest::default()),
        }
    }
}

impl Extent {
    /// A whole entry, as a copy of this extent holds it.
    pub fn shorten(self, entry: &Bytes) -> Bytes {
        let (Self::Short { points }, Some(cut)) = (self, Cut::of(entry)) else {
            return entry.clone();
        };
        let (kept, left_out) = cut.words.split_at(points.min(cut.words.len()));
        let link = chain(left_out, Digest::default());
        [cut.head, kept.as_flattened(), &link.0, cut.tail].concat().into()
    }

    /// Whether `entry` is cut where this extent says.
    ///
    /// Any cut gives the same root. Without this check one node could serve a wrong cut, and a reader would take
    /// the malformed submissions for the work of the quorum.
    pub(super) fn fits(self, entry: &[u8]) -> bool {
        match (self, Cut::of(entry)) {
            (Self::Short { points }, Some(cut)) => cut.words.len() == points + 1,
            _ => true,
        }
    }
}
