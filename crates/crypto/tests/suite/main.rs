//! Round trips, forgeries and test vectors, through the public interface alone.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, clippy::panic)]

mod cascade;
mod coin;
mod decoders;
mod decrypt;
mod encoding;
mod groth;
mod hints;
mod keygen;
mod malformed;
mod model;
mod permutation;
mod secrets;
mod shuffle;
mod sign;
mod submission;
mod vectors;
mod zero_knowledge;
