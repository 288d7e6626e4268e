//! The generators of the shuffle's vector commitments.
//!
//! Each is a hash to the group. Whoever knew one relation between them could open a commitment in
//! two ways, and prove a false shuffle. They are the same in every round, so a process keeps them.

use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError};

use curve25519_dalek::{
    RistrettoPoint, Scalar, ristretto::RistrettoBasepointTable, traits::VartimeMultiscalarMul,
};
use parmix_simd::{Backend, Points, SecretWeights};
use rayon::prelude::*;

use super::secret::{self, Sums};
use crate::stream::Stream;

/// Generators that one thread makes at a time.
const BLOCK: usize = 256;

/// The fewest terms in one task of a sum.
const SHORTEST_SUM: usize = 512;

/// `H`, which carries a commitment's blinding.
pub(crate) static BLINDING: LazyLock<RistrettoBasepointTable> = LazyLock::new(|| {
    RistrettoBasepointTable::create(&Stream::new("parmix v3 blinding generator", &[]).point())
});

/// `G₀` and `G₁`. Half of a proof's commitments are to one or two values, where a sum in lanes is nearly all fixed cost.
static FIRST: LazyLock<Vec<RistrettoBasepointTable>> =
    LazyLock::new(|| (0..2).map(|i| RistrettoBasepointTable::create(&generator(i))).collect());

/// A sum of up to so many terms is quicker with dalek, since one in lanes costs as much as 20 terms before its first.
const FEW: usize = 16;

/// The first [`FEW`] generators, for dalek's sums and for the portable backend's.
static SHORT: LazyLock<(Vec<RistrettoPoint>, Points)> = LazyLock::new(|| {
    let points = Vec::from_iter((0..FEW).map(generator));
    let words = Vec::from_iter(points.iter().map(|point| point.compress().0));
    (points, Backend::PORTABLE.decode(&words).expect("dalek encoded them"))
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
            let words = (self.first..self.first + BLOCK).map(|i| generator(i).compress().0);
            Backend::get().decode(&Vec::from_iter(words)).expect("dalek encoded them")
        })
    }
}

fn generator(i: usize) -> RistrettoPoint {
    Stream::new("parmix v3 generator", &(i as u32).to_le_bytes()).point()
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
    LazyLock::force(&FIRST);
    LazyLock::force(&SHORT);
    blocks(n);
}

/// `Σᵢ values[i]·Gᵢ + Σₖ factors[k]·points[k]`, for public scalars and a few `points`.
pub(crate) fn sum_with(
    values: &[Scalar],
    factors: &[Scalar],
    points: &[RistrettoPoint],
) -> RistrettoPoint {
    match SHORT.0.get(..values.len()) {
        Some(short) => RistrettoPoint::vartime_multiscalar_mul(
            values.iter().chain(factors),
            short.iter().chain(points),
        ),
        None => sum(values) + RistrettoPoint::vartime_multiscalar_mul(factors, points),
    }
}

/// `Σᵢ values[i]·Gᵢ`, for public values.
pub(crate) fn sum(values: &[Scalar]) -> RistrettoPoint {
    let for_threads = values.len().div_ceil(rayon::current_num_threads());
    let terms = for_threads.next_multiple_of(BLOCK).max(SHORTEST_SUM);
    (values.par_chunks(terms).zip(blocks(values.len()).par_chunks(terms / BLOCK)))
        .map(|(values, blocks)| Backend::get().sum(values, blocks.iter().map(|it| it.points())))
        .sum()
}

/// `Σᵢ values[i]·Gᵢ` for each list of values, in constant time. The lists share part of the work.
pub(crate) fn secret_sums(lists: &[SecretWeights]) -> Sums {
    let longest = lists.iter().map(|list| list.values.len()).max().unwrap_or(0);
    if longest <= FIRST.len() {
        let sum = |list: &SecretWeights| FIRST.iter().zip(list.values).map(|(g, v)| g * v).sum();
        return Sums::new(lists.par_iter().map(sum).collect());
    }
    if longest <= FEW {
        return Backend::PORTABLE.secret_sums(lists, [&SHORT.1]);
    }
    // Lists that are apart make their tables twice, which costs less than finishing each list's sum several times.
    let threads = rayon::current_num_threads();
    let groups = lists.par_chunks(lists.len().div_ceil(threads));
    let for_threads = longest.div_ceil(threads / groups.len()).next_multiple_of(BLOCK);
    let (terms, blocks) = (for_threads.max(SHORTEST_SUM), blocks(longest));
    let of_group = |lists: &[SecretWeights]| {
        let parts = blocks.par_chunks(terms / BLOCK).enumerate().map(|(index, blocks)| {
            let chunks = Vec::from_iter(lists.iter().map(|list| SecretWeights {
                values: list.values.chunks(terms).nth(index).unwrap_or_default(),
                bytes: list.bytes,
            }));
            Backend::get().secret_sums(&chunks, blocks.iter().map(|block| block.points()))
        });
        parts.reduce(|| secret::no_sums(lists.len()), secret::add_sums)
    };
    let (by_group, mut sums) =
        (groups.map(of_group).collect::<Vec<_>>(), secret::no_sums(lists.len()));
    sums.iter_mut().zip(by_group.iter().flat_map(|it| it.iter())).for_each(|(sum, it)| *sum = *it);
    sums
}
