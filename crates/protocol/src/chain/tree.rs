//! The Merkle tree over a block's entries.
//!
//! Each level pairs its digests from the left; one that is left over moves up unchanged.

use std::sync::LazyLock;

use parmix_crypto::{Digest, Domain, submission::chain_all};

use super::{Extent, short::Cut};

static LEAF: LazyLock<Domain> = LazyLock::new(|| Domain::tagged("parmix v3 leaf"));
static SUBMISSION_LEAF: LazyLock<Domain> =
    LazyLock::new(|| Domain::tagged("parmix v3 submission leaf"));
static BRANCH: LazyLock<Domain> = LazyLock::new(|| Domain::tagged("parmix v3 branch"));
/// So many submissions stay in the nearest cache while their leaves are made.
const LEAVES_TOGETHER: usize = 64;

/// Every level of one block's tree, from which any entry's path can be read.
#[derive(Clone, Debug)]
pub struct Tree {
    /// From the leaves up to the root.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// The tree of a block that would hold these entries.
    pub fn of(entries: &[impl AsRef<[u8]>]) -> Self {
        Self::new(&leaves(entries, Extent::Whole))
    }

    pub(super) fn new(leaves: &[Digest]) -> Self {
        let (mut levels, mut level) = (Vec::new(), leaves.to_vec());
        while level.len() > 1 {
            let (pairs, left_over) = level.as_chunks();
            let mut above = BRANCH.hash_each(&Vec::from_iter(pairs.iter().map(side_by_side)));
            above.extend(left_over);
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
pub fn root_of_path(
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
    let (mut leaves, mut shortened) = (Vec::with_capacity(entries.len()), Vec::new());
    for entries in entries.chunks(LEAVES_TOGETHER) {
        let cuts = Vec::from_iter(entries.iter().map(|entry| Cut::of(entry.as_ref())));
        let chains = Vec::from_iter(cuts.iter().flatten().map(|cut| cut.points_and_link(extent)));
        // Each submission, with the digest of its ciphertext in the place of that.
        shortened.resize_with(chains.len(), Vec::new);
        let submissions = cuts.iter().flatten().zip(chain_all(&chains));
        for (bytes, (cut, ciphertext)) in shortened.iter_mut().zip(submissions) {
            bytes.clear();
            [cut.head, &ciphertext.0, cut.tail]
                .iter()
                .for_each(|part| bytes.extend_from_slice(part));
        }
        let mut of_submissions = SUBMISSION_LEAF.hash_each(&shortened).into_iter();
        for (entry, cut) in entries.iter().zip(cuts) {
            leaves.extend(match cut {
                Some(_) => of_submissions.next(),
                None => Some(LEAF.hash(entry.as_ref())),
            });
        }
    }
    leaves
}

fn branch(&left: &Digest, &right: &Digest) -> Digest {
    BRANCH.hash(&side_by_side(&[left, right]))
}

fn side_by_side([left, right]: &[Digest; 2]) -> [u8; 64] {
    let mut bytes = [0; 64];
    bytes.copy_from_slice([left.0, right.0].as_flattened());
    bytes
}
