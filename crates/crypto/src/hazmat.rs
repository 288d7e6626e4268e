//! Ways to misbehave, for rehearsals and tests. An honest server or client calls none of this.

use curve25519_dalek::{RistrettoPoint, Scalar};

use crate::{
    BatchId, Digest, Error, MemberId, PublicKey, Result, RoundId, RoundSecret, ServerId,
    ciphertext_len, decrypt,
    group::{self, G, Reader, WORD},
    keygen::{self, Deal, KeyShare, RoundKeys, Setup},
    shuffle::{self, Mixed, Shuffled, Slot},
    stream::Stream,
    submission,
};

/// A shuffle whose output row `i` comes from input row `order[i]`.
///
/// The proof holds if `order` is a permutation, the identity included. If it is not, the proof is
/// an honest attempt at a false statement.
pub fn shuffle_in_order(
    slot: &Slot,
    key: &PublicKey,
    secret: &RoundSecret,
    input: &[u8],
    order: &[u32],
) -> Result<Shuffled> {
    let context = slot.context(key, &Digest::of_bulk(input));
    let mut randomness = secret.randomness(&context);
    randomness.bulk(&Vec::from_iter(order.iter().flat_map(|row| row.to_le_bytes())));
    let rows = Vec::from_iter(input.chunks(ciphertext_len(key.width())));
    let picked = order.iter().map(|row| rows.get(*row as usize).copied());
    let picked = picked.collect::<Option<Vec<_>>>().ok_or(Error::Length)?.concat();
    let picked = key.rows(input)?.alike(&picked, key.width() + 1)?;
    // Rows with equal sort keys stay in their order.
    let mut mixed = Mixed::new(key, picked, vec![0; order.len()].into(), &mut randomness)?;
    let mut by_input_row = vec![Scalar::ZERO; rows.len()];
    for (row, rho) in order.iter().zip(mixed.rho.iter()) {
        *by_input_row.get_mut(*row as usize).ok_or(Error::Length)? += rho;
    }
    (mixed.order, mixed.rho) = (order.to_vec().into(), by_input_row.into());
    let permuted = shuffle::Permuted { key: key.clone(), context, randomness, mixed };
    Ok(Shuffled { proof: permuted.prove_unverified()?, output: permuted.mixed.output })
}

/// A true shuffle whose masks have only `bits` bits, from 129 to 155, and the number of tries that failed before its proof.
pub fn shuffle_with_narrow_masks(
    slot: &Slot,
    key: &PublicKey,
    secret: &RoundSecret,
    input: &[u8],
    bits: u8,
) -> Result<(Shuffled, u32)> {
    let mut permuted = shuffle::Permuted::new(slot, key, secret, input)?;
    permuted.randomness.message(&[bits]);
    let (proof, failed_tries) = permuted.prove_with_masks_of(bits.into())?;
    Ok((Shuffled { output: permuted.mixed.output, proof }, failed_tries))
}

/// A well-formed deal that gives false shares to `victims`, so that its proof fails.
pub fn bad_deal(
    setup: &Setup,
    dealer: ServerId,
    secret: &RoundSecret,
    victims: &[ServerId],
) -> Result<Vec<u8>> {
    keygen::deal_spoiled(setup, dealer, secret, victims)
}

/// A well-formed decryption share in which one point is false.
pub fn bad_share(
    keys: &RoundKeys,
    key_share: &KeyShare,
    id: BatchId,
    batch: &[u8],
) -> Result<Vec<u8>> {
    let rows = keys.public_key().rows(batch)?;
    let mut points = decrypt::share(keys, key_share, id, batch)?;
    points.truncate(WORD * rows.len() * keys.public_key().width());
    mark(&mut points)?;
    decrypt::prove_share(keys, key_share, id, rows, points)
}

/// The bytes of each secret in a key share, so that a test can look for them where they must not be.
pub fn reveal(keys: &RoundKeys, key_share: &KeyShare) -> Result<Vec<[u8; 32]>> {
    let secrets = key_share.decryption(keys)?.0.iter().chain(key_share.coin().0);
    Ok(secrets.map(|secret| secret.to_bytes()).collect())
}

/// Adds `G` to the last point of `points`. In a ciphertext, that marks the plaintext.
pub fn mark(points: &mut [u8]) -> Result<()> {
    let last = points.last_chunk_mut().ok_or(Error::Length)?;
    *last = (group::point(last)? + G.point()).compress().0;
    Ok(())
}

/// Another ciphertext of the same plaintext.
pub fn rerandomize(key: &PublicKey, ciphertext: &[u8], seed: &[u8; 32]) -> Result<Vec<u8>> {
    let columns =
        Reader::new(ciphertext, ciphertext_len(key.width()))?.elements(key.width() + 1)?;
    let r = Stream::new("parmix v3 hazmat factor", seed).scalar();
    Ok(key.mask(columns.iter().map(|column| *column.point()), &r))
}

/// A valid submission of `w` points that `seed` chooses, which encode nothing in particular.
pub fn encrypt_garbage(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    seed: &[u8; 32],
) -> Result<Vec<u8>> {
    let logarithms = Stream::new("parmix v3 hazmat garbage", seed).scalars(key.width());
    let message: Vec<_> = logarithms.iter().map(RistrettoPoint::mul_base).collect();
    let r = submission::randomizer(round, key, member, &[], seed);
    submission::encrypt_points(round, key, member, &message, &r)
}

/// A valid submission of `plaintext`, whose first point is tagged with a counter that is not the least.
pub fn encrypt_tagged(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    plaintext: &[u8],
    seed: &[u8; 32],
) -> Result<Vec<u8>> {
    let mut message = crate::encoding::encode(plaintext)?;
    let first = message.first_mut().ok_or(Error::Length)?;
    let mut word = first.compress();
    let tagged = (1..128).find_map(|high| {
        word.0[31] = high;
        word.decompress()
    });
    *first = tagged.ok_or(Error::Unencodable)?;
    let r = submission::randomizer(round, key, member, plaintext, seed);
    submission::encrypt_points(round, key, member, &message, &r)
}

/// A valid submission whose `rG` depends on `seed` alone, so that two members can share it.
pub fn encrypt_with_shared_factor(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    seed: &[u8; 32],
) -> Result<Vec<u8>> {
    let r = Stream::new("parmix v3 hazmat factor", seed).scalar();
    submission::encrypt_points(round, key, member, &vec![*G.point(); key.width()], &r)
}

/// A ciphertext whose last 32 bytes are no point, with a proof that holds.
pub fn encrypt_with_invalid_end(
    round: RoundId,
    key: &PublicKey,
    member: MemberId,
    seed: &[u8; 32],
) -> Result<Vec<u8>> {
    let r = submission::randomizer(round, key, member, &[], seed);
    let mut ciphertext =
        submission::encrypt_points(round, key, member, &vec![*G.point(); key.width()], &r)?;
    ciphertext.truncate(crate::ciphertext_len(key.width() - 1));
    ciphertext.extend([0xff; 32]);
    submission::with_proof(round, key, member, ciphertext, &r)
}

/// A whole key generation in one process, from secrets that anyone can compute.
#[derive(Clone, Debug)]
pub struct LocalKeys {
    /// The parameters.
    pub setup: Setup,
    /// Each server's round secret.
    pub secrets: Vec<RoundSecret>,
    /// The public keys, from the deals of servers 0 to T.
    pub keys: RoundKeys,
    /// Each server's key share.
    pub shares: Vec<KeyShare>,
}

impl LocalKeys {
    /// Runs key generation among `servers` honest servers.
    pub fn new(round: RoundId, servers: u16, tolerate: u16, width: usize) -> Result<Self> {
        let secret = |s: u16| Digest::tagged("parmix v3 hazmat secret", &[&s.to_le_bytes()]).0;
        let secrets: Vec<_> = (0..servers).map(secret).map(RoundSecret::from_bytes).collect();
        let box_keys = secrets.iter().map(RoundSecret::box_key).collect();
        let setup = Setup { round, tolerate, width, box_keys };
        let everyone = || (0..servers).map(ServerId).zip(&secrets);

        let deals = everyone()
            .take(usize::from(tolerate) + 1)
            .map(|(dealer, secret)| {
                Deal::parse(&setup, dealer, &keygen::deal(&setup, dealer, secret))
            })
            .collect::<Result<Vec<_>>>()?;
        let keys = RoundKeys::combine(&setup, &Vec::from_iter(&deals))?;
        let shares = everyone()
            .map(|(me, secret)| {
                let dealt = deals.iter().map(|deal| deal.open(&setup, me, secret));
                KeyShare::combine(&keys, me, &dealt.collect::<Result<Vec<_>>>()?)
            })
            .collect::<Result<_>>()?;
        Ok(Self { setup, secrets, keys, shares })
    }
}
