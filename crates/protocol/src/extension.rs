//! Moving the cutoff later, by the signatures of a majority of the servers. They can sign while the board
//! is down.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{ServerId, sign::Signature};
use serde::{Deserialize, Serialize};

use crate::{Forged, Round, Signable, Signed};

/// One server's consent to a later cutoff.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Consent {
    /// The new cutoff.
    pub cutoff_ms: u64,
}

impl Signable for Consent {
    const TAG: &'static str = "parmix v3 extension";
}

/// A server's word that every ballot which was cast by the close has had its chance to reach it, and is decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Word {
    /// The cutoff that belongs to that close. Waiting does not change it.
    pub cutoff_ms: u64,
}

impl Signable for Word {
    const TAG: &'static str = crate::version::WORD_TAG;
}

/// The consents of a majority of the servers to one cutoff.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Extension {
    /// The new cutoff.
    pub cutoff_ms: u64,
    /// Each signs the [`Consent`] to it. The servers are in ascending order.
    pub signatures: Vec<ServerSignature>,
}

/// A signature and its signer.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
#[allow(missing_docs, reason = "the fields are what their types say")]
pub struct ServerSignature {
    pub server: ServerId,
    pub signature: Signature,
}

/// Why a consent or an extension is void.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadExtension {
    #[error("the inputs are sealed, so the cutoff can no longer be extended")]
    Sealed,
    #[error("the new cutoff is not later than the present one")]
    NotLater,
    #[error("the new cutoff is past the latest that the manifest allows")]
    PastLimit,
    #[error("the extension is not signed by a majority of the servers, in ascending order")]
    NoMajority,
    #[error(transparent)]
    Forged(#[from] Forged),
}

impl Consent {
    /// Checks that the manifest allows this cutoff.
    pub fn check(self, round: &Round) -> Result<(), BadExtension> {
        let times = round.manifest().times;
        // A chair may have brought the cutoff forward.
        let earliest_ms = round.manifest().early_close().map(|terms| terms.chair.from_ms);
        if self.cutoff_ms <= earliest_ms.unwrap_or(times.cutoff_ms) {
            return Err(BadExtension::NotLater);
        }
        if self.cutoff_ms > times.latest_cutoff_ms {
            return Err(BadExtension::PastLimit);
        }
        Ok(())
    }
}

impl Extension {
    /// The latest extension that some of these consents make. It checks no signature.
    pub fn gather<'a>(
        round: &Round,
        consents: impl IntoIterator<Item = &'a Signed<Consent>>,
    ) -> Option<Self> {
        let mut by_cutoff = BTreeMap::<u64, BTreeMap<ServerId, Signature>>::new();
        for Signed { server, body, signature } in consents {
            by_cutoff.entry(body.cutoff_ms).or_default().insert(*server, *signature);
        }
        let (cutoff_ms, signers) =
            by_cutoff.into_iter().rfind(|(_, signers)| signers.len() >= round.majority())?;
        let signatures = signers.into_iter();
        let signatures =
            signatures.map(|(server, signature)| ServerSignature { server, signature });
        Some(Self { cutoff_ms, signatures: signatures.collect() })
    }

    /// The consents that it is made of.
    pub fn consents(&self) -> impl Iterator<Item = Signed<Consent>> {
        let body = Consent { cutoff_ms: self.cutoff_ms };
        self.signatures.iter().map(move |it| Signed {
            server: it.server,
            body,
            signature: it.signature,
        })
    }

    /// Checks all that needs no board: the limit, the majority and the signatures.
    pub fn check(&self, round: &Round) -> Result<(), BadExtension> {
        Consent { cutoff_ms: self.cutoff_ms }.check(round)?;
        let ascends = self.signatures.is_sorted_by(|one, next| one.server < next.server);
        if !ascends || self.signatures.len() < round.majority() {
            return Err(BadExtension::NoMajority);
        }
        Ok(self.consents().try_for_each(|consent| consent.check(round))?)
    }
}

/// How far an extension has come at one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ExtensionState {
    /// The node does not have the consents of a majority.
    Incomplete,
    /// The node has stored it, and neither has voted nor will vote for an earlier seal.
    Held,
    /// The node has stored it, but had already voted for an earlier seal.
    HeldAfterSealVote,
    /// The board's cutoff is this one, or later.
    OnBoard,
    /// The board was sealed, or the round ended, without it.
    TooLate,
}
