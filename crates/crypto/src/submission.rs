//! A member's ciphertext, with the proof that they made it.
//!
//! The proof shows knowledge of `r`, and its challenge takes in the round, the key, the member and
//! the whole ciphertext. So nobody can submit a ciphertext that is related to another's, and
//! later look for the related plaintexts in the output.
//!
//! The ciphertext enters the challenge by its [`chain`], so the proof can be checked without its last points.

use curve25519_dalek::{RistrettoPoint, Scalar, traits::Identity};
use zeroize::Zeroizing;

pub use crate::chain::{chain, chain_all};
use crate::{
    Digest, Error, MemberId, PublicKey, Result, RoundId, bulk, ciphertext_len,
    dlog::{self, KnowledgeBatch, Statement},
    encoding,
    group::{self, Element, Reader, WORD, Word, require},
    transcript::Transcript,
};

/// The size of a ciphertext of this width followed by its proof.
pub const fn len(width: usize) -> usize {
    ciphertext_len(width) + dlog::proof_len(1, 1)
}

/// A ciphertext and its proof, as they were received.
#[derive(Clone, Copy)]
pub struct Encrypted<'a> {
    first: &'a Word,
    others: &'a [Word],
    /// What [`chain`] gives for the points that are left out.
    link: Digest,
    proof: &'a [Word; 2],
}

impl<'a> Encrypted<'a> {
    /// Reads all of a ciphertext of this width, and its proof.
    pub fn whole(width: usize, bytes: &'a [u8]) -> Result<Self> {
        let words = Reader::new(bytes, len(width))?.words(bytes.len() / WORD)?;
        let (ciphertext, proof) = words.split_last_chunk().ok_or(Error::Length)?;
        let (first, others) = ciphertext.split_first().ok_or(Error::Length)?;
        Ok(Self { first, others, link: Digest::default(), proof })
    }

    /// Reads `C₀` and `width` more points, the link of the [`chain`] for the rest, and the proof.
    ///
    /// No check of it can tell whether the link stands for valid points.
    pub fn short(width: usize, bytes: &'a [u8]) -> Result<Self> {
        let all = Self::whole(width + 1, bytes)?;
        let (link, others) = all.others.split_last().ok_or(Error::Length)?;
        Ok(Self { others, link: Digest(*link), ..all })
    }

    /// The digest of the whole ciphertext.
    pub fn digest(&self) -> Digest {
        chain(&[*self.first], chain(self.others, self.link))
    }

    /// The proof's bytes.
    pub fn proof(&self) -> &'a [u8] {
        self.proof.as_flattened()
    }

    /// Checks the points that it has, and the proof. The error is [`Error::Point`] or [`Error::Proof`].
    pub fn check(&self, round: RoundId, key: &PublicKey, member: MemberId) -> Result<()> {
        let first = Element::decode(self.first)?.nonzero()?;
        bulk::check_points(self.others)?;
        statement(round, key, member, &self.digest(), first).verify(self.proof())
    }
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
    Encrypted::whole(key.width(), bytes)?.check(round, key, member)
}

/// Accepts if [`Encrypted::check`] accepts each, for a fraction of the work. The error does not say which is false.
pub fn check_all<'a>(
    round: RoundId,
    key: &PublicKey,
    all: impl IntoIterator<Item = (MemberId, Encrypted<'a>)>,
) -> Result<()> {
    let (mut proofs, mut other_points) = (KnowledgeBatch::default(), Vec::new());
    for (member, encrypted) in all {
        let Encrypted { first, others, proof, .. } = encrypted;
        if *first == [0; WORD] {
            return Err(Error::Point);
        }
        other_points.extend_from_slice(others);
        proofs.push(proof_context(round, key, member, &encrypted.digest()), first, proof);
    }
    bulk::check_points(&other_points)?;
    proofs.verify()
}

/// Checks a submission as [`check`] does, and that `r` is its randomizer. Returns its plaintext.
///
/// The error is [`Error::Point`] if the plaintext is carried by other points than [`encrypt`] would choose.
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
    // A tally spoils answers whose points are not least, and `encrypt` makes no such point.
    if encoding::are_least(message).contains(&false) {
        return Err(Error::Point);
    }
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
    with_proof(round, key, member, ciphertext, r)
}

pub(crate) fn with_proof(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    ciphertext: Vec<u8>,
    r: &Scalar,
) -> Result<Vec<u8>> {
    let first = Reader::new(&ciphertext, ciphertext.len())?.element()?;
    let digest = chain(ciphertext.as_chunks().0, Digest::default());
    let proof = statement(round, key, member, &digest, first).prove(std::slice::from_ref(r));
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
    ciphertext: &Digest,
    first: Element,
) -> Statement<1> {
    Statement::knowledge(proof_context(round, key, member, ciphertext), [first])
}

fn proof_context(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    ciphertext: &Digest,
) -> Transcript {
    let mut context = context(round, key, member);
    context.digest(ciphertext);
    context
}
