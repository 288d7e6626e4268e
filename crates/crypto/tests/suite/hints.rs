//! Hints come from other servers, who may lie. If a lie changed one byte of a proof, a restored server would answer two
//! challenges with the same masks.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parmix_crypto::{
    Digest,
    decrypt::Claim,
    hints::{self, Batch, HintStore},
    shuffle::{self, Permuted},
};
use parmix_simd::Backend;

use crate::{
    model::keygen::{World, secret},
    shuffle::SLOT,
};

const ROWS: usize = hints::MIN_BYTES / 64;

type Word = [u8; 32];

/// Gives these hints for any blob.
struct Liar {
    hints: Vec<u8>,
    was_asked: AtomicBool,
}

impl HintStore for Liar {
    fn reserve(&self, _: Digest, _: usize) -> bool {
        false
    }

    fn has(&self, _: Digest) -> bool {
        true
    }

    fn write(&self, _: Digest, _: usize, _: &[u8]) {}

    fn read(&self, _: Digest, offset: usize, hints: &mut [u8]) -> bool {
        hints.copy_from_slice(&self.hints[offset..][..hints.len()]);
        self.was_asked.store(true, Relaxed);
        true
    }
}

/// `p − root`, where `p = 2²⁵⁵ − 19`. It is a root too, so decoding takes it.
fn opposite(root: Word) -> Word {
    let [low, high] = [0, 1].map(|half| u128::from_le_bytes(root.as_chunks().0[half]));
    let (low, borrows) = (u128::MAX - 18).overflowing_sub(low);
    let high = (u128::MAX >> 1) - high - u128::from(borrows);
    [low, high].map(u128::to_le_bytes).concat().try_into().unwrap()
}

/// Leaves in the cache what `lie` makes of the roots of `batch`.
fn plant(world: &World, batch: &[u8], lie: fn(Word) -> Word) {
    let hinted = Batch::of(world.key(), [(Digest::of(batch), batch)]).unwrap();
    // A claim takes the true roots out of the cache.
    Claim::of(&world.keys, SLOT.batch, batch, &vec![0; 32 * ROWS]).unwrap();
    let mut roots = vec![Word::default(); 2 * ROWS];
    Backend::get().decode_with_roots(batch.as_chunks::<32>().0.into(), &mut roots).unwrap();
    let liar = Liar { hints: roots.into_iter().flat_map(lie).collect(), was_asked: false.into() };
    hinted.recall(&liar);
    assert!(liar.was_asked.into_inner());
}

#[test]
fn false_hints_of_its_input_or_its_output_change_no_byte_of_a_shuffle() {
    let world = World::of_width(1);
    let (key, input) = (world.key(), world.batch(4).repeat(ROWS / 4));
    let honest = shuffle::shuffle(&SLOT, key, &secret(1), &input).unwrap();
    // The portable arithmetic takes no hints.
    let lies: [fn(Word) -> Word; 2] = [opposite, |_| [0xff; 32]];
    for lie in lies.into_iter().filter(|_| Backend::get() != Backend::PORTABLE) {
        plant(&world, &input, lie);
        let permuted = Permuted::new(&SLOT, key, &secret(1), &input).unwrap();
        plant(&world, permuted.output(), lie);
        assert!(
            permuted.output() == honest.output && permuted.prove(&input).unwrap() == honest.proof
        );
        plant(&world, &honest.output, lie);
        assert_eq!(shuffle::verify(&SLOT, key, &input, &honest.output, &honest.proof), Ok(()));
    }
}
