//! Uniform permutations, as a pure function of a seed.
//!
//! Making one is not constant time. A shuffle draws its secret permutation in another way.

use zeroize::Zeroizing;

use crate::{Digest, stream::Stream};

/// A uniform permutation of `0..n`: Fisher and Yates's, from the last position down.
///
/// Positions are 32 bits wide, like member numbers, so `n` is at most `u32::MAX`.
pub fn from_seed(seed: &Digest, n: usize) -> Vec<u32> {
    let mut words = Words::new(Stream::new("parmix v3 permutation", &seed.0));
    let mut order: Vec<u32> = (0..=u32::MAX).take(n).collect();
    for last in (1..order.len()).rev() {
        order.swap(last, below(last as u64 + 1, || words.next()) as usize);
    }
    order
}

/// A uniform number below `bound`, by rejection sampling: words beyond the last whole multiple of `bound` would
/// favour small numbers.
fn below(bound: u64, mut word: impl FnMut() -> u32) -> u64 {
    let limit = (1 << 32) - (1 << 32) % bound;
    loop {
        let word = u64::from(word());
        if word < limit {
            return word % bound;
        }
    }
}

/// The stream as little-endian words, read ahead because each read hashes a whole block.
struct Words {
    stream: Stream,
    buffer: Zeroizing<[[u8; 4]; 256]>,
    used: usize,
}

impl Words {
    fn new(stream: Stream) -> Self {
        Self { stream, buffer: Zeroizing::new([[0; 4]; 256]), used: usize::MAX }
    }

    fn next(&mut self) -> u32 {
        loop {
            if let Some(word) = self.buffer.get(self.used) {
                self.used += 1;
                return u32::from_le_bytes(*word);
            }
            self.stream.fill(self.buffer.as_flattened_mut());
            self.used = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_from_the_incomplete_lap_are_skipped() {
        let mut words = [u32::MAX, 3_000_000_000, 2_999_999_999].into_iter();
        assert_eq!(below(3_000_000_000, || words.next().unwrap()), 2_999_999_999);
    }
}
