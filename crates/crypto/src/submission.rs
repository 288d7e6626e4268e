//! A member's ciphertext, with the proof that they made it.
//!
//! The proof shows knowledge of `r`, and its challenge takes in the round, the key, the member and
//! the whole ciphertext. So nobody can submit a ciphertext that is related to another's, and
//! later look for the related plaintexts in the output.

use curve25519_dalek::{RistrettoPoint, Scalar, traits::Identity};
use zeroize::Zeroizing;

use crate::{
    Error, MemberId, PublicKey, Result, RoundId, bulk, ciphertext_len,
    dlog::{self, KnowledgeBatch, Statement},
    encoding,
    group::{self, Element, Reader, WORD, require},
    transcript::Transcript,
};

/// The size of a ciphertext of this width followed by its proof.
pub const fn len(width: usize) -> usize {
    ciphertext_len(width) + dlog::proof_len(1, 1)
}

/// Encrypts `plaintext`, which has 30 bytes for each component of `key`.
///
/// `seed` must be random and stay secret. The same arguments give the same bytes.
pub fn encrypt(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    plaintext: &[u8],
    seed: &[u8; 32],
) -> Result<Vec<u8>> {
    let message = Zeroizing::new(encoding::encode(plaintext)?);
    let r = randomizer(round, key, member, plaintext, seed);
    encrypt_points(round, key, member, &message, &r)
}

/// The `r` that [`encrypt`] uses for these arguments, for [`check_opening`].
///
/// Anyone who has it can read the ballot, so a ballot that was opened must not be cast.
pub fn opening(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    plaintext: &[u8],
    seed: &[u8; 32],
) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(randomizer(round, key, member, plaintext, seed).to_bytes())
}

/// Checks a ciphertext and its proof.
///
/// The error is [`Error::Length`], [`Error::Point`] or [`Error::Proof`]: the first that applies.
pub fn check(round: RoundId, key: &PublicKey, member: MemberId, bytes: &[u8]) -> Result<()> {
    let mut reader = Reader::new(bytes, len(key.width()))?;
    let ciphertext = reader.words(key.width() + 1)?;
    let (first, others) = ciphertext.split_first().ok_or(Error::Length)?;
    let first = Element::decode(first)?.nonzero()?;
    bulk::check_points(others)?;
    statement(round, key, member, ciphertext.as_flattened(), first).verify(reader.rest())
}

/// Accepts if [`check`] accepts each, for a fraction of the work. The error does not say which is false.
pub fn check_all<'a>(
    round: RoundId,
    key: &PublicKey,
    all: impl IntoIterator<Item = (MemberId, &'a [u8])>,
) -> Result<()> {
    let (mut proofs, mut other_points) = (KnowledgeBatch::default(), Vec::new());
    for (member, bytes) in all {
        let words = Reader::new(bytes, len(key.width()))?.words(bytes.len() / WORD)?;
        let (ciphertext, proof) = words.split_last_chunk().ok_or(Error::Length)?;
        let (first, others) = ciphertext.split_first().ok_or(Error::Length)?;
        if *first == [0; WORD] {
            return Err(Error::Point);
        }
        other_points.extend_from_slice(others);
        proofs.push(proof_context(round, key, member, ciphertext.as_flattened()), first, proof);
    }
    bulk::check_points(&other_points)?;
    proofs.verify()
}

/// Checks a submission as [`check`] does, and that `r` is its randomizer. Returns its plaintext.
pub fn check_opening(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    bytes: &[u8],
    r: &[u8; 32],
) -> Result<Vec<u8>> {
    check(round, key, member, bytes)?;
    let ciphertext = Reader::new(bytes, bytes.len())?.elements(key.width() + 1)?;
    let unmasked = key.mask(ciphertext.iter().map(|c| *c.point()), &-group::scalar(r)?);
    let (first, message) = unmasked.as_chunks().0.split_first().ok_or(Error::Length)?;
    require(*first == [0; 32])?;
    Ok(message.iter().flat_map(encoding::decode).collect())
}

/// Derives `r`. The plaintext is hashed in too, so that a seed that is used twice by mistake does no harm.
pub(crate) fn randomizer(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    plaintext: &[u8],
    seed: &[u8; 32],
) -> Zeroizing<Scalar> {
    Zeroizing::new(context(round, key, member).private([seed, plaintext]).draw(b'r').scalar())
}

pub(crate) fn encrypt_points(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    message: &[RistrettoPoint],
    r: &Scalar,
) -> Result<Vec<u8>> {
    if message.len() != key.width() {
        return Err(Error::Length);
    }
    let ciphertext = key.mask([RistrettoPoint::identity()].iter().chain(message).copied(), r);
    let first = Reader::new(&ciphertext, ciphertext.len())?.element()?;
    let proof = statement(round, key, member, &ciphertext, first).prove(std::slice::from_ref(r));
    Ok([ciphertext, proof].concat())
}

fn context(round: RoundId, key: &PublicKey, member: MemberId) -> Transcript {
    let mut context = Transcript::new("parmix v3 submission", round);
    context.key(key).member(member);
    context
}

fn statement(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    ciphertext: &[u8],
    first: Element,
) -> Statement<1> {
    Statement::knowledge(proof_context(round, key, member, ciphertext), [first])
}

fn proof_context(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    ciphertext: &[u8],
) -> Transcript {
    let mut context = context(round, key, member);
    context.bulk(ciphertext);
    context
}
