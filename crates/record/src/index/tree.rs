//! Proving the pieces of a file. BLAKE3 is a Merkle tree, and each piece is a whole subtree of it.

use std::{
    io::{self, Read},
    ops::Range,
};

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use parmix_protocol::Blob;

/// The length of every piece of a file but the last.
pub const PIECE_BYTES: u64 = 1 << 20;

/// The hashes of a file's pieces, from the first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree(Vec<ChainingValue>);

impl Tree {
    /// The length of a file's tree, if it has one. A file of up to two pieces travels whole, which saves a round trip.
    pub fn len_for(file: Blob) -> Option<u64> {
        let pieces = file.len.div_ceil(PIECE_BYTES);
        (pieces > 2).then_some(pieces * size_of::<ChainingValue>() as u64)
    }

    /// Where a piece lies in its file.
    pub fn place(file: Blob, piece: u64) -> Range<u64> {
        piece * PIECE_BYTES..file.len.min((piece + 1) * PIECE_BYTES)
    }

    /// Hashes whatever `content` has.
    pub fn of(mut content: impl Read) -> io::Result<Self> {
        let (mut tree, mut piece) = (Self::default(), Vec::with_capacity(PIECE_BYTES as usize));
        while (&mut content).take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
            tree.push(&piece);
            piece.clear();
        }
        Ok(tree)
    }

    /// Adds the next piece, which must not be empty.
    pub fn push(&mut self, piece: &[u8]) {
        self.0.push(hash(self.0.len() as u64, piece));
    }

    /// Decodes the tree of `file`, if that is what these bytes are.
    pub fn parse(file: Blob, bytes: &[u8]) -> Option<Self> {
        let (hashes, []) = bytes.as_chunks() else { return None };
        Some(Self(hashes.to_vec())).filter(|tree| tree.is_of(file))
    }

    /// Its encoding.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    /// Whether it leads to the name of `file`.
    pub fn is_of(&self, file: Blob) -> bool {
        if Self::len_for(file) != Some(self.as_bytes().len() as u64) {
            return false;
        }
        let (left, right) = halves(&self.0);
        merge_subtrees_root(&left, &right, Mode::Hash) == file.digest.0
    }

    /// Whether `bytes` are this piece of `file`, whose tree this is.
    pub fn proves(&self, file: Blob, piece: u64, bytes: &[u8]) -> bool {
        let Some(right) = self.0.get(piece as usize) else { return false };
        let place = Self::place(file, piece);
        bytes.len() as u64 == place.end - place.start && hash(piece, bytes) == *right
    }

    /// The pieces that a copy with the tree `held` lacks, or has wrong.
    pub fn missing_from(&self, held: &Self) -> Vec<u64> {
        let differs = |piece: &usize| self.0.get(*piece) != held.0.get(*piece);
        (0..self.0.len()).filter(differs).map(|piece| piece as u64).collect()
    }
}

fn hash(piece: u64, bytes: &[u8]) -> ChainingValue {
    blake3::Hasher::new().set_input_offset(piece * PIECE_BYTES).update(bytes).finalize_non_root()
}

/// The two children of the node above two or more hashes.
fn halves(hashes: &[ChainingValue]) -> (ChainingValue, ChainingValue) {
    let top = |hashes: &[ChainingValue]| match hashes {
        [only] => *only,
        _ => {
            let (left, right) = halves(hashes);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    (top(left), top(right))
}

#[test]
fn a_name_proves_its_tree_and_that_proves_each_piece_in_its_place() {
    let lens = [3, 4, 5, 7, 8].map(|pieces| pieces * PIECE_BYTES);
    for len in lens.into_iter().flat_map(|len| [len - 1, len, len + 1]) {
        let whole = Vec::from_iter((0..len).map(|place| (place % 251) as u8));
        let (file, tree) = (Blob::of(&whole), Tree::of(&whole[..]).unwrap());
        assert_eq!(Tree::parse(file, tree.as_bytes()).as_ref(), Some(&tree));
        // The level above the pieces leads to the same name.
        let (left, right) = halves(&tree.0);
        assert_eq!(Tree::parse(file, &[left, right].concat()), None);
        assert!(!Tree(tree.0.iter().rev().copied().collect()).is_of(file));
        for (bytes, piece) in whole.chunks(PIECE_BYTES as usize).zip(0..) {
            assert!(tree.proves(file, piece, bytes) && !tree.proves(file, piece ^ 1, bytes));
            assert!(!tree.proves(file, piece, &[]) && !tree.proves(file, piece, &whole));
        }
    }
}
