//! Decryption shares: making, checking and combining them.

use curve25519_dalek::{RistrettoPoint, Scalar};
use parmix_simd::taint;
use zeroize::Zeroizing;

use crate::{
    BatchId, Error, Result, ServerId,
    bulk::{self, Rows, WeightedShare},
    dlog::{self, Statement},
    group::{Element, Reader, WORD},
    keygen::{KeyShare, RoundKeys},
    transcript::Transcript,
};

/// The size of one server's share of a batch of `rows` ciphertexts.
pub const fn share_len(rows: usize, width: usize) -> usize {
    WORD * rows * width + dlog::proof_len(width, 2)
}

/// This server's share of `batch`: `w` points for each row, and then a proof.
///
/// T+1 shares open the batch. Call this only on a batch that has had all its shuffles.
pub fn share(keys: &RoundKeys, key_share: &KeyShare, id: BatchId, batch: &[u8]) -> Result<Vec<u8>> {
    let rows = keys.public_key().rows(batch)?;
    let (secrets, _) = key_share.decryption(keys)?;
    let factor = keys.share_divisor(key_share.server()).invert();
    let secrets = Zeroizing::new(Vec::from_iter(secrets.iter().map(|x| x * factor)));
    // Fresh pages are zero already, so each is first touched by the thread that fills it.
    let mut points = vec![0; share_len(rows.len(), secrets.len())];
    points.truncate(WORD * rows.len() * secrets.len());
    rows.keeping_roots(|rows| {
        let words = points.as_chunks_mut().0;
        let mut roots = bulk::secret::multiply_first_column(rows, &secrets, words)?;
        // A root follows from its point, so it is as public as the share.
        taint::declassify(points.as_mut_slice());
        taint::declassify(roots.as_mut_slice());
        rows.alike(&points, secrets.len())?.keep_all_roots(&roots);
        drop(roots);
        prove_share(keys, key_share, id, rows, points)
    })
}

/// Appends the proof to a share's `points`.
pub(crate) fn prove_share(
    keys: &RoundKeys,
    key_share: &KeyShare,
    id: BatchId,
    batch: Rows,
    mut points: Vec<u8>,
) -> Result<Vec<u8>> {
    let (secrets, public) = key_share.decryption(keys)?;
    let mut context = batch_context(keys, id, batch);
    let weights = weights(&mut context, key_share.server(), batch.alike(&points, secrets.len())?);
    let base = Element::from(bulk::column_sum(batch, 0, &weights)?);
    let images = dlog::images(&base, secrets);
    points.extend(Statement::equality(context, base, public, &images).prove_repeatably(secrets)?);
    Ok(points)
}

/// Checks that `share` is `server`'s share of `batch`.
///
/// Whatever is wrong with the share, the error is [`Error::BadShare`]. Any other error is about
/// the other arguments.
pub fn verify_share(
    keys: &RoundKeys,
    server: ServerId,
    id: BatchId,
    batch: &[u8],
    share: &[u8],
) -> Result<()> {
    let batch = keys.public_key().rows(batch)?;
    let (share, check) = read(keys, &batch_context(keys, id, batch), batch, server, share)?;
    let (base, images) = rayon::join(
        || bulk::column_sum(batch, 0, &share.weights),
        || share.points.spending_roots(|points| bulk::column_sums(points, &share.weights)),
    );
    check.finish(&[vec![base?], images.map_err(|_| Error::BadShare(server))?].concat())
}

/// The plaintexts of `batch`, `w` points for each row, from T+1 or more servers' shares.
///
/// Every share is checked. [`Error::BadShare`] names the author of a false one.
pub fn combine(
    keys: &RoundKeys,
    id: BatchId,
    batch: &[u8],
    shares: &[(ServerId, &[u8])],
) -> Result<Vec<u8>> {
    let batch = keys.public_key().rows(batch)?;
    let quorum = keys.quorum(shares.iter().map(|(server, _)| *server))?;
    let context = batch_context(keys, id, batch);
    let read = shares.iter().map(|(server, bytes)| read(keys, &context, batch, *server, bytes));
    let (shares, checks): (Vec<_>, Vec<_>) = read.collect::<Result<_>>()?;
    let factors = quorum.coefficients().into_iter().zip(&checks);
    let factors = Vec::from_iter(factors.map(|(coefficient, check)| coefficient * check.divisor));
    let unmasked = batch.keeping_roots(|batch| bulk::unmask(batch, &shares, &factors))?;
    checks.into_iter().zip(&unmasked.sums).try_for_each(|(check, sums)| check.finish(sums))?;
    batch.alike(&unmasked.plaintexts, batch.columns() - 1)?.keep_all_roots(&unmasked.roots);
    Ok(unmasked.plaintexts)
}

fn batch_context(keys: &RoundKeys, id: BatchId, batch: Rows) -> Transcript {
    let mut context = keys.context("parmix v3 decryption share");
    context.batch(id).bulk(batch.bytes());
    context
}

fn weights(context: &mut Transcript, server: ServerId, points: Rows) -> Vec<Scalar> {
    context.server(server).bulk(points.bytes()).draw(b'e').weights(points.len())
}

/// Splits a share into the part for bulk arithmetic and the check that follows it.
fn read<'a>(
    keys: &'a RoundKeys,
    context: &Transcript,
    batch: Rows,
    server: ServerId,
    bytes: &'a [u8],
) -> Result<(WeightedShare<'a>, Check<'a>)> {
    let (divisor, keys) = (keys.share_divisor(server), keys.decryption_keys(server)?);
    let mut reader = Reader::new(bytes, share_len(batch.len(), keys.len()))
        .map_err(|_| Error::BadShare(server))?;
    let points = batch.alike(reader.words(batch.len() * keys.len())?.as_flattened(), keys.len())?;
    let mut context = context.clone();
    let weights = weights(&mut context, server, points);
    let check = Check { server, divisor, context, keys, proof: reader.rest() };
    Ok((WeightedShare { server, points, weights }, check))
}

/// A share's proof, waiting for the weighted sums that it speaks of.
struct Check<'a> {
    server: ServerId,
    divisor: Scalar,
    context: Transcript,
    keys: &'a [Element],
    proof: &'a [u8],
}

impl Check<'_> {
    /// `sums` is `A`, and then the weighted sum of each of the share's columns.
    fn finish(self, sums: &[RistrettoPoint]) -> Result<()> {
        let (base, sums) = sums.split_first().ok_or(Error::Length)?;
        let images = Vec::from_iter(sums.iter().map(|sum| Element::from(sum * self.divisor)));
        let statement = Statement::equality(self.context, (*base).into(), self.keys, &images);
        statement.verify(self.proof).map_err(|_| Error::BadShare(self.server))
    }
}
