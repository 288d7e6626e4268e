//! The servers' signatures on a result, with which anybody can serve one that is certain (`docs/spec-mirrors.md`).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, ServerId, sign::Signature};
use serde::{Deserialize, Serialize};

use crate::{Blob, Round, Signable, Signed};

/// Names a `result.json`. A server that signs it says that the board gives this result, not that it has verified the mix.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ResultName {
    /// Whether it is the result of the answers, and not that of the whole round. The two may be the same file.
    pub answers: bool,
    /// How many remixes its record has.
    pub remixes: u32,
    /// The file's hash.
    pub digest: Digest,
    /// The file's length.
    pub len: u64,
}

impl Signable for ResultName {
    const TAG: &'static str = "parmix v4 result";
}

impl ResultName {
    /// The file that it names.
    pub fn file(self) -> Blob {
        Blob { digest: self.digest, len: self.len }
    }
}

/// Authentic signatures on results of one round.
#[derive(Clone, Debug, Default)]
pub struct ResultSignatures(BTreeMap<ResultName, BTreeMap<ServerId, Signature>>);

impl ResultSignatures {
    /// The longest list of signatures, as JSON.
    pub const MAX_BYTES: usize = 64 << 10;

    /// Keeps a signature, if it is authentic.
    pub fn add(&mut self, round: &Round, signed: &Signed<ResultName>) {
        if !self.has(signed.body, signed.server) && signed.check(round).is_ok() {
            self.0.entry(signed.body).or_default().insert(signed.server, signed.signature);
        }
    }

    /// Keeps those in a list from anybody that are authentic, and on a result that `is_wanted`.
    pub fn add_list(&mut self, round: &Round, json: &[u8], is_wanted: impl Fn(ResultName) -> bool) {
        let list: Vec<Signed<ResultName>> = serde_json::from_slice(json).unwrap_or_default();
        for signed in list.iter().take(2 * round.server_count()).filter(|it| is_wanted(it.body)) {
            self.add(round, signed);
        }
    }

    /// Whether it has this server's signature on this result.
    pub fn has(&self, name: ResultName, server: ServerId) -> bool {
        self.0.get(&name).is_some_and(|signers| signers.contains_key(&server))
    }

    /// The results that T+1 servers have signed, so that an honest one has. Those with more remixes come first.
    pub fn certain(&self, round: &Round) -> impl Iterator<Item = ResultName> {
        let threshold = round.threshold();
        self.0.iter().rev().filter(move |(_, signers)| signers.len() >= threshold).map(|it| *it.0)
    }

    /// The list of its signatures on these results, as JSON.
    pub fn list(&self, names: &[ResultName]) -> Vec<u8> {
        let mut list = Vec::new();
        for &body in names {
            let signers = self.0.get(&body).into_iter().flatten();
            list.extend(signers.map(|(&server, &signature)| Signed { server, body, signature }));
        }
        serde_json::to_vec(&list).expect("it has only string keys")
    }
}
