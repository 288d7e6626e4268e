//! The Merkle tree over a block's entries.
//!
//! Each level pairs its digests from the left; one that is left over moves up unchanged.

use std::sync::LazyLock;

use blake3::{
    Hasher,
    hazmat::{ContextKey, HasherExt, hash_derive_key_context},
};
use parmix_crypto::{Digest, submission::chain_all};

use super::{Extent, short::Cut};

// Leaves and branches are hashed as by `Digest::tagged`, but each tag is hashed only once.
static LEAF: LazyLock<ContextKey> = LazyLock::new(|| hash_derive_key_context("parmix v3 leaf"));
static SUBMISSION_LEAF: LazyLock<ContextKey> =
    LazyLock::new(|| hash_derive_key_context("parmix v3 submission leaf"));
static BRANCH: LazyLock<ContextKey> = LazyLock::new(|| hash_derive_key_context("parmix v3 branch"));

/// Every level of one block's tree, from which any entry's path can be read.
#[derive(Clone, Debug)]
pub struct Tree {
    /// From the leaves up to the root.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    pub(super) fn new(leaves: &[Digest]) -> Self {
        let (mut levels, mut level) = (Vec::new(), leaves.to_vec());
        while level.len() > 1 {
            let (pairs, left_over) = level.as_chunks();
            let parents = pairs.iter().map(|[left, right]| branch(left, right));
            let above = parents.chain(left_over.iter().copied()).collect();
            levels.push(std::mem::replace(&mut level, above));
        }
        levels.push(level);
        Self { levels }
    }

    /// The root; all zeros for no entries.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or_default()
    }

    /// The siblings on the way from entry `index` to the root.
    pub fn path(&self, index: u32) -> Vec<Digest> {
        let mut position = index as usize;
        let mut path = Vec::with_capacity(self.levels.len());
        for level in &self.levels {
            path.extend(level.get(position ^ 1));
            position /= 2;
        }
        path
    }
}

/// The root that `path` leads to from `entry`, if the path has the shape of `index` among `count`.
pub(super) fn root_of_path(
    entry: &[u8],
    mut index: u32,
    mut count: u32,
    path: &[Digest],
) -> Option<Digest> {
    if index >= count {
        return None;
    }
    let mut siblings = path.iter();
    let mut digest = leaves(&[entry], Extent::Whole).pop()?;
    while count > 1 {
        if index % 2 == 1 {
            digest = branch(siblings.next()?, &digest);
        } else if index + 1 < count {
            digest = branch(&digest, siblings.next()?);
        }
        index /= 2;
        count = count.div_ceil(2);
    }
    siblings.next().is_none().then_some(digest)
}

pub(super) fn leaves(entries: &[impl AsRef<[u8]>], extent: Extent) -> Vec<Digest> {
    let cuts = Vec::from_iter(entries.iter().map(|entry| Cut::of(entry.as_ref())));
    let chains = Vec::from_iter(cuts.iter().flatten().map(|cut| cut.points_and_link(extent)));
    let mut ciphertexts = chain_all(&chains).into_iter();
    let mut leaves = Vec::with_capacity(entries.len());
    for (entry, cut) in entries.iter().zip(cuts) {
        let leaf = match cut {
            None => Hasher::new_from_context_key(&LEAF).update(entry.as_ref()).finalize(),
            Some(cut) => {
                let ciphertext = ciphertexts.next().expect("there is one for each cut");
                let mut hasher = Hasher::new_from_context_key(&SUBMISSION_LEAF);
                hasher.update(cut.head).update(&ciphertext.0).update(cut.tail).finalize()
            }
        };
        leaves.push(Digest(leaf.into()));
    }
    leaves
}

fn branch(left: &Digest, right: &Digest) -> Digest {
    Digest(Hasher::new_from_context_key(&BRANCH).update(&left.0).update(&right.0).finalize().into())
}
