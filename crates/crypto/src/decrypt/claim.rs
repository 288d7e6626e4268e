//! The claim that a whole batch decrypts to given plaintexts, and its endorsements.

use crate::{
    BatchId, Digest, Error, Result, ServerId, bulk, ciphertext_len, dlog,
    group::{self, Element, Reader, require},
    keygen::{KeyShare, RoundKeys},
    transcript::Transcript,
};

/// The size of every endorsement.
pub const fn endorsement_len(width: usize) -> usize {
    dlog::exponentiation_len(width)
}

/// A batch and its supposed plaintexts, folded into one ciphertext that should hold nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    base: Element,
    masks: Vec<Element>,
}

/// One server's part in deciding a [`Claim`], which has passed [`Claim::check_endorsement`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endorsement {
    server: ServerId,
    /// Stands for the keys and the claim that it was checked against.
    subject: Digest,
    images: Vec<Element>,
}

impl Endorsement {
    /// Whose endorsement it is.
    pub fn server(&self) -> ServerId {
        self.server
    }
}

/// The claim that `batch` decrypts to `plaintexts`, and this server's endorsement of it.
///
/// Like [`share`](super::share), call this only on a batch that has had all its shuffles. The
/// plaintexts need no trust: if they are false, [`Claim::holds`] will say so.
pub fn endorse(
    keys: &RoundKeys,
    key_share: &KeyShare,
    id: BatchId,
    batch: &[u8],
    plaintexts: &[u8],
) -> Result<(Claim, Vec<u8>)> {
    let (secrets, public) = key_share.decryption(keys)?;
    let claim = Claim::of(keys, id, batch, plaintexts)?;
    let context = claim.context(keys, id, key_share.server());
    let endorsement = dlog::exponentiate(context, claim.base, public, secrets)?;
    Ok((claim, endorsement))
}

impl Claim {
    /// Folds `batch` and `plaintexts`, which has `w` points for each row.
    pub fn of(keys: &RoundKeys, id: BatchId, batch: &[u8], plaintexts: &[u8]) -> Result<Self> {
        let key = keys.public_key();
        let rows = key.rows(batch)?;
        let messages = rows.alike(plaintexts, key.width())?;
        let mut context = keys.context("parmix v3 claim");
        let weights = context.batch(id).bulk(batch).bulk(plaintexts).draw(b'e').weights(rows.len());
        let sums = rows.spending_roots(|rows| {
            messages.spending_roots(|messages| bulk::difference_sums(rows, messages, &weights))
        })?;
        let mut sums = sums.into_iter().map(Element::from);
        Ok(Self { base: sums.next().ok_or(Error::Length)?, masks: sums.collect() })
    }

    /// `A, B₁ … B_w`: as many bytes as a ciphertext.
    pub fn to_bytes(&self) -> Vec<u8> {
        group::concat([&self.base].into_iter().chain(&self.masks))
    }

    /// Reads a claim. Only [`Claim::of`] can tell which batch and plaintexts it is about.
    pub fn from_bytes(width: usize, bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes, ciphertext_len(width))?;
        Ok(Self { base: reader.element()?, masks: reader.elements(width)? })
    }

    /// Checks that `bytes` are `server`'s endorsement of this claim about batch `id`.
    pub fn check_endorsement(
        &self,
        keys: &RoundKeys,
        server: ServerId,
        id: BatchId,
        bytes: &[u8],
    ) -> Result<Endorsement> {
        let public = keys.decryption_keys(server)?;
        if public.len() != self.masks.len() {
            return Err(Error::Length);
        }
        let context = self.context(keys, id, server);
        let images = dlog::check_exponentiation(context, self.base, public, bytes)?;
        Ok(Endorsement { server, subject: self.subject(keys).state(), images })
    }

    /// Whether the claim is true, from the endorsements of T+1 or more distinct servers.
    pub fn holds(&self, keys: &RoundKeys, endorsements: &[Endorsement]) -> Result<bool> {
        let quorum = keys.quorum(endorsements.iter().map(Endorsement::server))?;
        let subject = self.subject(keys).state();
        require(endorsements.iter().all(|endorsement| endorsement.subject == subject))?;
        Ok(self.masks.iter().enumerate().all(|(j, mask)| {
            let images = endorsements.iter().filter_map(|endorsement| endorsement.images.get(j));
            quorum.interpolate(images.map(Element::point)) == *mask.point()
        }))
    }

    fn subject(&self, keys: &RoundKeys) -> Transcript {
        let mut context = keys.context("parmix v3 endorsement");
        context.bulk(&self.to_bytes());
        context
    }

    fn context(&self, keys: &RoundKeys, id: BatchId, server: ServerId) -> Transcript {
        let mut context = self.subject(keys);
        context.batch(id).server(server);
        context
    }
}
