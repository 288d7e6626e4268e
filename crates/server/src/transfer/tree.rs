//! Proving that a piece belongs to a blob.
//!
//! BLAKE3 is a Merkle tree, and each piece is a whole subtree of it. A piece travels behind its *path*: the
//! hashes of its siblings, from the bottom up. So a blob's name is all that it takes to check any piece.

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use parmix_core::peers::Pieces;
use parmix_protocol::Blob;

/// The hashes of a blob's pieces, then of pairs of those, and so on below the root.
pub(super) struct Tree(Vec<Vec<ChainingValue>>);

impl Tree {
    /// The tree above these [leaves](leaf).
    pub(super) fn new(mut level: Vec<ChainingValue>) -> Self {
        let mut levels = Vec::new();
        while level.len() > 1 {
            let (pairs, odd) = level.as_chunks();
            let parents = pairs.iter().map(|[l, r]| merge_subtrees_non_root(l, r, Mode::Hash));
            let above = parents.chain(odd.iter().copied()).collect();
            levels.push(std::mem::replace(&mut level, above));
        }
        Self(levels)
    }

    pub(super) fn path(&self, piece: usize) -> Vec<u8> {
        let siblings = self.0.iter().zip(0..).map(|(level, up)| level.get((piece >> up) ^ 1));
        siblings.flatten().flatten().copied().collect()
    }
}

/// The hash of a piece, as part of a longer blob.
pub(super) fn leaf(blob: Blob, piece: usize, bytes: &[u8]) -> ChainingValue {
    let start = Pieces::of(blob).bytes(piece).start;
    blake3::Hasher::new().set_input_offset(start).update(bytes).finalize_non_root()
}

/// The length of a piece with its path.
pub(super) fn proven_len(blob: Blob, piece: usize) -> usize {
    path_len(blob, piece) + Pieces::of(blob).len_of(piece) as usize
}

pub(super) fn path_len(blob: Blob, piece: usize) -> usize {
    sides(blob, piece).count() * size_of::<ChainingValue>()
}

/// Whether `proven` is the path and the bytes of this piece.
pub(super) fn is_piece(blob: Blob, piece: usize, proven: &[u8]) -> bool {
    if piece >= Pieces::of(blob).count() || proven.len() != proven_len(blob, piece) {
        return false;
    }
    let (path, bytes) = proven.split_at(path_len(blob, piece));
    let mut steps = path.as_chunks().0.iter().zip(sides(blob, piece)).peekable();
    if steps.peek().is_none() {
        return Blob::of(bytes) == blob;
    }
    let mut hash = leaf(blob, piece, bytes);
    while let Some((sibling, is_left)) = steps.next() {
        let (left, right) = if is_left { (sibling, &hash) } else { (&hash, sibling) };
        hash = match steps.peek() {
            Some(_) => merge_subtrees_non_root(left, right, Mode::Hash),
            None => merge_subtrees_root(left, right, Mode::Hash).into(),
        };
    }
    hash == blob.digest.0
}

/// For each sibling in a piece's path, whether it is on the left. The last node of an odd level has none.
fn sides(blob: Blob, piece: usize) -> impl Iterator<Item = bool> {
    let last = Pieces::of(blob).count() - 1;
    let levels = (0..).take_while(move |up| last >> up > 0);
    levels.filter(move |up| (piece >> up) ^ 1 <= last >> up).map(move |up| piece >> up & 1 == 1)
}

#[cfg(test)]
mod tests {
    use parmix_core::tuning::download::MIN_PIECE_BYTES;

    use super::*;

    #[test]
    fn every_piece_proves_itself_and_no_changed_or_misplaced_one_does() {
        let piece_len = MIN_PIECE_BYTES as usize;
        let lens = [1, 2, 3, 5, 6, 7, 8, 255, 256, 257].map(|pieces| pieces * piece_len);
        for len in lens.into_iter().flat_map(|len| [len - 1, len, len + 1]) {
            let whole = Vec::from_iter((0..len).map(|place| (place % 251) as u8));
            let blob = Blob::of(&whole);
            let pieces = Vec::from_iter(whole.chunks(Pieces::of(blob).full_len() as usize));
            let leaves = pieces.iter().enumerate().map(|(piece, bytes)| leaf(blob, piece, bytes));
            let tree = Tree::new(leaves.collect());
            for (piece, &bytes) in pieces.iter().enumerate() {
                let proven = [&tree.path(piece), bytes].concat();
                assert!(is_piece(blob, piece, &proven), "piece {piece} of {len} bytes");
                assert!(
                    !is_piece(blob, piece ^ 1, &proven) && !is_piece(blob, piece, &proven[1..])
                );
                for place in [0, proven.len() - 1] {
                    let mut changed = proven.clone();
                    changed[place] ^= 1;
                    assert!(!is_piece(blob, piece, &changed));
                }
            }
        }
    }
}
