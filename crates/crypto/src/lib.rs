//! The cryptography of parmix, with no I/O.
//!
//! Functions take and give bytes in the formats of `docs/spec.md`. Those that work on a whole batch
//! use the current rayon pool, and give the same bytes whatever its size. Nothing here draws
//! randomness: it all comes from a [`RoundSecret`] or from a seed that the caller passes.
//!
//! A server's secrets are handled in constant time, and wiped. `docs/side-channels.md` says how
//! that is tested, and what it does not cover.
//!
//! | stage of a round | module |
//! |---|---|
//! | the servers make a key that none of them holds | [`keygen`] |
//! | a member encrypts a ballot | [`encoding`], [`submission`], [`sign`] |
//! | inputs are assigned to batches | [`coin`], [`permutation`] |
//! | batches are mixed | [`shuffle`] |
//! | batches are opened | [`decrypt`] |
//!
//! Three members encrypt a message each, a server shuffles them, and anyone checks its proof:
//!
//! ```
//! use parmix_crypto::{shuffle::Slot, *};
//!
//! let round = RoundId(Digest::of(b"an example"));
//! let secret = RoundSecret::from_bytes([1; 32]);
//! // This stands in for the key that `keygen` makes. Each of its points carries 30 bytes.
//! let key = PublicKey::stand_in(1)?;
//!
//! let mut batch = Vec::new();
//! for number in 0..3 {
//!     let (member, message, seed) = (MemberId(number.into()), [number; 30], [number; 32]);
//!     let encrypted = submission::encrypt(round, &key, member, &message, &seed)?;
//!     submission::check(round, &key, member, &encrypted)?;
//!     batch.extend(&encrypted[..ciphertext_len(key.width())]);
//! }
//!
//! let slot = Slot { round, batch: BatchId(0), step: Step(0), server: ServerId(0) };
//! let mut shuffled = shuffle::shuffle(&slot, &key, &secret, &batch)?;
//! shuffle::verify(&slot, &key, &batch, &shuffled.output, &shuffled.proof)?;
//!
//! // The proof fails if the server replaces one ciphertext with another.
//! shuffled.output.copy_within(..64, 64);
//! assert!(shuffle::verify(&slot, &key, &batch, &shuffled.output, &shuffled.proof).is_err());
//! # Ok::<(), Error>(())
//! ```

mod bulk;
mod chain;
pub mod coin;
pub mod decrypt;
mod digest;
mod dlog;
mod elgamal;
pub mod encoding;
mod error;
#[cfg(test)]
mod faults;
mod group;
mod hash_each;
#[cfg(feature = "lab")]
pub mod hazmat;
pub mod hints;
mod ids;
pub mod keygen;
mod oblivious;
pub mod permutation;
mod scalars;
mod secret;
mod sharing;
pub mod shuffle;
pub mod sign;
mod stream;
pub mod submission;
mod transcript;

pub use bulk::{arithmetic, set_root_cache_bytes, use_reference_arithmetic};
pub use curve25519_dalek::RistrettoPoint;
pub use digest::{Digest, NotADigest};
pub use elgamal::{PublicKey, ciphertext_len};
pub use error::{Error, Result};
pub use hash_each::Domain;
pub use ids::{BatchId, MemberId, RoundId, ServerId, Step};
pub use secret::{BoxKey, RoundSecret};
