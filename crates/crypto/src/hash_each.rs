//! Hashing many short inputs. Neighbours of one length share the processor's vector lanes, which is several times as
//! fast as one after another.
//!
//! `blake3` does not document the entry points for that, so a test compares them with those that it does.

use blake3::{
    BLOCK_LEN, CHUNK_LEN, Hasher, IncrementCounter,
    hazmat::{ContextKey, HasherExt, hash_derive_key_context},
    platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32},
};

use crate::Digest;

/// BLAKE3's initial value, which is the key of its plain hash.
const PLAIN_KEY: [u32; 8] = [
    0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19,
];
// BLAKE3's flags.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const DERIVE_KEY_MATERIAL: u8 = 64;
/// So many inputs stay in the nearest cache between the two passes over them.
const TOGETHER: usize = 64;

/// One of the hashes of [`Digest`], for many inputs.
pub struct Domain(Option<ContextKey>);

impl Domain {
    /// That of [`Digest::of`].
    pub const PLAIN: Self = Self(None);

    /// That of [`Digest::tagged`].
    pub fn tagged(tag: &str) -> Self {
        Self(Some(hash_derive_key_context(tag)))
    }

    /// The hash of one input.
    pub fn hash(&self, input: &[u8]) -> Digest {
        match &self.0 {
            Some(key) => Digest(Hasher::new_from_context_key(key).update(input).finalize().into()),
            None => Digest::of(input),
        }
    }

    /// The hash of each input.
    pub fn hash_each(&self, inputs: &[impl AsRef<[u8]>]) -> Vec<Digest> {
        let mut digests = Vec::with_capacity(inputs.len());
        for alike in inputs.chunk_by(|a, b| a.as_ref().len() == b.as_ref().len()) {
            for part in alike.chunks(TOGETHER) {
                if self.hash_abreast(part, &mut digests).is_none() {
                    digests.extend(part.iter().map(|input| self.hash(input.as_ref())));
                }
            }
        }
        digests
    }

    /// Appends the hashes of inputs of one length, if that is from one block to one chunk.
    fn hash_abreast(&self, alike: &[impl AsRef<[u8]>], digests: &mut Vec<Digest>) -> Option<()> {
        let len = Some(alike.first()?.as_ref().len()).filter(|&len| len <= CHUNK_LEN)?;
        let (key, flags) = match &self.0 {
            Some(key) => (words_from_le_bytes_32(key), DERIVE_KEY_MATERIAL),
            None => (PLAIN_KEY, 0),
        };
        let (platform, rest_len) = (Platform::detect(), len % BLOCK_LEN);
        let end_flags = if rest_len == 0 { CHUNK_END | ROOT } else { 0 };
        let mut states = vec![[0; 32]; alike.len()];
        // The library takes the length as a constant, and only in whole blocks.
        macro_rules! hash_whole_blocks {
            ($($count:literal)*) => {
                match len / BLOCK_LEN {
                    $($count => {
                        let starts = alike.iter().filter_map(|input| input.as_ref().first_chunk());
                        let (starts, out) = (Vec::from_iter(starts), states.as_flattened_mut());
                        platform.hash_many::<{ $count * BLOCK_LEN }>(
                            &starts, &key, 0, IncrementCounter::No, flags, CHUNK_START, end_flags, out,
                        );
                    })*
                    _ => return None,
                }
            };
        }
        hash_whole_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        if rest_len > 0 {
            let last_flags = flags | CHUNK_END | ROOT;
            for (state, input) in states.iter_mut().zip(alike) {
                let (mut words, mut last) = (words_from_le_bytes_32(state), [0; BLOCK_LEN]);
                let (_, rest) = input.as_ref().as_chunks::<BLOCK_LEN>();
                last.split_at_mut(rest_len).0.copy_from_slice(rest);
                platform.compress_in_place(&mut words, &last, rest_len as u8, 0, last_flags);
                *state = le_bytes_from_words_32(&words);
            }
        }
        digests.extend(states.into_iter().map(Digest));
        Some(())
    }
}

#[test]
fn inputs_of_any_length_have_together_the_hashes_that_they_have_alone() {
    let bytes = Vec::from_iter((0..1300_u32).map(|at| Digest::of(&at.to_le_bytes()).0[0]));
    // Runs that fill 16, 8 and 4 lanes, and leave some over.
    let run = |len: usize| (0..[1, 31, 95][len % 3]).map(move |start| start..start + len);
    let inputs = Vec::from_iter((0..1100).flat_map(run).map(|range| &bytes[range]));
    let plain = inputs.iter().map(|input| Digest::of(input));
    let tagged = inputs.iter().map(|input| Digest::tagged("a tag", &[input]));
    assert!(Domain::PLAIN.hash_each(&inputs).into_iter().eq(plain));
    assert!(Domain::tagged("a tag").hash_each(&inputs).into_iter().eq(tagged));
}
