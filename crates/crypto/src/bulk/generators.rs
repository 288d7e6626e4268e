//! The generators of the shuffle's vector commitments.
//!
//! Each is a hash to the group. Whoever knew one relation between them could open a commitment in
//! two ways, and prove a false shuffle. They are the same in every round, so a process keeps them.

use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError};

use curve25519_dalek::{RistrettoPoint, Scalar, ristretto::RistrettoBasepointTable};
use parmix_simd::{Backend, Points, SecretWeights};
use rayon::prelude::*;

use super::{
    CHUNK,
    secret::{self, Sums},
};
use crate::stream::Stream;

/// Generators that one thread makes at a time.
const BLOCK: usize = 256;

/// Terms in one task of [`secret_sums`], which has no columns to spread over threads.
const SECRET_CHUNK: usize = 2048;

/// `H`, which carries a commitment's blinding.
pub(crate) static BLINDING: LazyLock<RistrettoBasepointTable> = LazyLock::new(|| {
    RistrettoBasepointTable::create(&Stream::new("parmix v3 blinding generator", &[]).point())
});

/// The lock guards only the list. A thread that held it while rayon ran could steal a task that
/// needs it, and wait for itself.
static CACHE: Mutex<Vec<Arc<Block>>> = Mutex::new(Vec::new());

struct Block {
    first: usize,
    points: OnceLock<Points>,
}

impl Block {
    fn points(&self) -> &Points {
        self.points.get_or_init(|| {
            let generator =
                |i| Stream::new("parmix v3 generator", &(i as u32).to_le_bytes()).point();
            let words = (self.first..self.first + BLOCK).map(|i| generator(i).compress().0);
            Backend::get().decode(&Vec::from_iter(words)).expect("dalek encoded them")
        })
    }
}

/// The blocks that hold `G₀ … Gₙ₋₁`.
fn blocks(n: usize) -> Vec<Arc<Block>> {
    let count = n.div_ceil(BLOCK);
    let blocks: Vec<_> = {
        let mut cache = CACHE.lock().unwrap_or_else(PoisonError::into_inner);
        for index in cache.len()..count {
            cache.push(Arc::new(Block { first: index * BLOCK, points: OnceLock::new() }));
        }
        cache.iter().take(count).cloned().collect()
    };
    let missing = Vec::from_iter(blocks.iter().filter(|block| block.points.get().is_none()));
    missing.par_iter().for_each(|block| _ = block.points());
    blocks
}

/// Makes sure that the first `n` generators are in memory.
pub(crate) fn prepare(n: usize) {
    LazyLock::force(&BLINDING);
    blocks(n);
}

/// `Σᵢ values[i]·Gᵢ`, for public values.
pub(crate) fn sum(values: &[Scalar]) -> RistrettoPoint {
    (values.par_chunks(CHUNK).zip(blocks(values.len()).par_chunks(CHUNK / BLOCK)))
        .map(|(values, blocks)| Backend::get().sum(values, blocks.iter().map(|it| it.points())))
        .sum()
}

/// `Σᵢ values[i]·Gᵢ` for each list of values, in constant time. The lists share part of the work.
pub(crate) fn secret_sums(lists: &[SecretWeights]) -> Sums {
    let blocks = blocks(lists.iter().map(|list| list.values.len()).max().unwrap_or(0));
    let parts = blocks.par_chunks(SECRET_CHUNK / BLOCK).enumerate().map(|(index, blocks)| {
        let chunks = Vec::from_iter(lists.iter().map(|list| SecretWeights {
            values: list.values.chunks(SECRET_CHUNK).nth(index).unwrap_or_default(),
            bytes: list.bytes,
        }));
        Backend::get().secret_sums(&chunks, blocks.iter().map(|block| block.points()))
    });
    parts.reduce(|| secret::no_sums(lists.len()), secret::add_sums)
}
