//! Why bytes were refused.

use crate::ServerId;

/// The result of a cryptographic operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What was wrong with the bytes. Every error but [`Error::Miscalculated`] is a fact about the arguments alone, so
/// asking again cannot help, and whoever signed the bytes is to blame for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Too many or too few bytes.
    #[error("the length is wrong for this round")]
    Length,
    /// Not the canonical encoding of a point, or the identity where that is forbidden.
    #[error("a point is not canonically encoded, or is the identity where that is forbidden")]
    Point,
    /// The points of an encryption key have a known relation, so a shuffle under it would hide nothing.
    #[error(
        "the key's points repeat, or follow from each other or from the generator, so it would hide \
         nothing; draw the secret of each point by itself, as `keygen` does"
    )]
    RelatedKey,
    /// A proof is false, or one of its scalars is not canonical.
    #[error("the proof does not hold")]
    Proof,
    /// A prover has found a fault in its own work, and gives out none of it.
    #[error(
        "this machine has miscalculated a proof, and has kept it back; check its memory and its processor"
    )]
    Miscalculated,
    /// The key is for an argument that is only verified.
    #[error("proofs of protocol versions 3 and 4 can be verified, and no longer made")]
    OldArgument,
    /// A signature is false.
    #[error("the signature does not match the key and the message")]
    Signature,
    /// No point holds these 30 bytes. Nobody knows an example.
    #[error("the plaintext cannot be encoded as points; change any byte of it")]
    Unencodable,
    /// This server's decryption share is malformed or false.
    #[error("server {0} gave a false decryption share; use another server's")]
    BadShare(ServerId),
    /// The round has no such server.
    #[error("the round has no server {0}")]
    UnknownServer(ServerId),
    /// One server was counted twice.
    #[error("server {0} is counted twice")]
    RepeatedServer(ServerId),
    /// Fewer than T+1 servers took part.
    #[error("{needed} servers are needed and only {got} took part; wait for more")]
    TooFew {
        /// T+1.
        needed: usize,
        /// How many took part.
        got: usize,
    },
    /// A secret does not belong to the public values that it was used with.
    #[error("the secret does not match the round's public keys; check that it is this round's")]
    WrongSecret,
    /// The parameters of key generation make no sense.
    #[error("a round needs a width of 1 or more, more than T servers, and valid box keys")]
    Setup,
}
