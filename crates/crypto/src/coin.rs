//! The threshold coin that assigns inputs to batches, after Cachin, Kursawe and Shoup.
//!
//! The seal is hashed to a point `S`, and the coin is a hash of `x·S`, where `x` is a shared secret
//! that serves nothing else. Any T+1 servers find the same value, so none can steer it; T cannot
//! predict it.

use crate::{
    Digest, Error, Result, ServerId, dlog,
    group::{Element, require},
    keygen::{KeyShare, RoundKeys},
    transcript::Transcript,
};

/// The size of every share of the coin.
pub const SHARE_LEN: usize = dlog::exponentiation_len(1);

/// A share of the coin that has passed [`check`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoinShare {
    server: ServerId,
    seal: Digest,
    base: Element,
    image: Element,
}

impl CoinShare {
    /// Whose share it is.
    pub fn server(&self) -> ServerId {
        self.server
    }
}

/// This server's share of the coin on `seal`. Release it only once the seal is final.
pub fn share(keys: &RoundKeys, key_share: &KeyShare, seal: &Digest) -> Result<Vec<u8>> {
    let (secret, key) = key_share.coin();
    dlog::exponentiate(context(keys, key_share.server(), seal), base(keys, seal), key, secret)
}

/// Checks that `bytes` are `server`'s share of the coin on `seal`.
pub fn check(keys: &RoundKeys, server: ServerId, seal: &Digest, bytes: &[u8]) -> Result<CoinShare> {
    let (context, base) = (context(keys, server, seal), base(keys, seal));
    let images = dlog::check_exponentiation(context, base, keys.coin_key(server)?, bytes)?;
    Ok(CoinShare { server, seal: *seal, base, image: *images.first().ok_or(Error::Length)? })
}

/// The coin, from the shares of T+1 or more distinct servers on one seal.
pub fn open(keys: &RoundKeys, shares: &[CoinShare]) -> Result<Digest> {
    let quorum = keys.quorum(shares.iter().map(CoinShare::server))?;
    let seal = &shares.first().ok_or(Error::Length)?.seal;
    let base = base(keys, seal);
    require(shares.iter().all(|share| share.base == base))?;
    let value = Element::from(quorum.interpolate(shares.iter().map(|share| share.image.point())));
    Ok(keys.context("parmix v3 coin").digest(seal).elements([&value]).state())
}

fn base(keys: &RoundKeys, seal: &Digest) -> Element {
    keys.context("parmix v3 coin base").digest(seal).draw(b'S').point().into()
}

fn context(keys: &RoundKeys, server: ServerId, seal: &Digest) -> Transcript {
    let mut context = keys.context("parmix v3 coin share");
    context.digest(seal).server(server);
    context
}
