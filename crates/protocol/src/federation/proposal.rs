//! The organiser's signed proposal of a round.

use borsh::BorshSerialize;
use parmix_crypto::{
    Digest, RoundId,
    sign::{Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use super::{Federation, RoundKeys};
use crate::{Roll, Round, encode::encode, manifest::MAX_MANIFEST_BYTES};

/// The longest proposal, as JSON. One for the largest board is half as long.
pub const MAX_PROPOSAL_BYTES: usize = 64 << 10;
/// No roll is longer: two keys for each of 2³² members. A node takes one only if its disk has room.
const MAX_ROLL_BYTES: u64 = 1 << 38;

/// What the organiser signs. It is small, so a node can check it before it reads the manifest or the roll.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The federation's id.
    pub federation: Digest,
    /// The hash of the manifest.
    pub round: RoundId,
    /// The one-time keys that it takes.
    pub keys: RoundKeys,
    /// As in the manifest.
    pub latest_cutoff_ms: u64,
    /// The length of the manifest.
    pub manifest_bytes: u64,
    /// The length of the roll.
    pub roll_bytes: u64,
    /// An earlier proposal that this one corrects.
    pub replaces: Option<RoundId>,
}

/// [`Terms`], with a signature that claims to be the organiser's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoundProposal {
    /// What is proposed.
    pub terms: Terms,
    /// The signature on their tagged hash.
    pub signature: Signature,
}

/// Why a node must not store or approve a proposal.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadProposal {
    #[error("the proposal is not signed by this federation's organiser")]
    NotTheOrganisers,
    #[error("the manifest or the roll is too long")]
    TooLong,
    #[error("the box key of {0:?} is not signed by that node, or expires before the round ends")]
    Key(String),
    #[error(
        "too few servers have a one-time key that lasts until the round ends; start their nodes, \
         or end the round within half a year"
    )]
    TooFewKeys,
    #[error(
        "with strict_secrecy {0} servers must confirm the mix, and fewer have a one-time key that lasts until \
         the round ends; start their nodes, or end the round within half a year"
    )]
    TooFewToConfirm(usize),
    #[error(
        "the manifest changes the federation's nodes, keys or tolerance, or is not the one proposed"
    )]
    OtherManifest,
}

impl RoundProposal {
    /// Signs `terms`.
    pub fn new(terms: Terms, organiser: &SigningKey) -> Self {
        Self { signature: organiser.sign(&terms.digest().0), terms }
    }

    /// Checks all that can be checked without the manifest.
    pub fn check(&self, federation: &Federation) -> Result<(), BadProposal> {
        let Self { terms, signature } = self;
        let is_signed = federation.organiser.verify(&terms.digest().0, signature).is_ok();
        if !is_signed || terms.federation != federation.id() {
            return Err(BadProposal::NotTheOrganisers);
        }
        terms.check(federation)
    }

    /// The start of a proposal as it travels. The manifest and the roll follow.
    pub fn framed(&self) -> Vec<u8> {
        encode(&serde_json::json!(self).to_string())
    }
}

impl Terms {
    /// The terms on which `round` would be proposed.
    pub fn of(federation: &Federation, keys: RoundKeys, round: &Round) -> Self {
        Self {
            federation: federation.id(),
            round: round.id(),
            keys,
            latest_cutoff_ms: round.manifest().times.latest_cutoff_ms,
            manifest_bytes: round.manifest().to_bytes().len() as u64,
            roll_bytes: Roll::file_len(round),
            replaces: None,
        }
    }

    /// Checks the lengths and the one-time keys. Whoever knows the secret of a server's box key gets that
    /// server's share, so an organiser must not be able to choose it.
    pub fn check(&self, federation: &Federation) -> Result<(), BadProposal> {
        if self.manifest_bytes > MAX_MANIFEST_BYTES as u64 || self.roll_bytes > MAX_ROLL_BYTES {
            return Err(BadProposal::TooLong);
        }
        let (keys, servers) = (&self.keys.of_nodes, federation.server_count());
        if keys.len() != federation.nodes.len()
            || self.servers_with_key(federation) + usize::from(federation.tolerate) < servers
        {
            return Err(BadProposal::TooFewKeys);
        }
        for (node, key) in federation.nodes.iter().zip(keys) {
            if key.is_some_and(|it| !it.is_by(node.key) || it.expires_ms < self.latest_cutoff_ms) {
                return Err(BadProposal::Key(node.name.clone()));
            }
        }
        Ok(())
    }

    /// Checks that `round` is the one proposed, that its board is the federation's, with these keys, and that
    /// they are enough for it to end.
    pub fn check_manifest(
        &self,
        federation: &Federation,
        round: &Round,
    ) -> Result<(), BadProposal> {
        let (manifest, (servers, witnesses)) = (round.manifest(), self.keys.nodes(federation));
        let fits = round.id() == self.round
            && manifest.nonce == self.keys.nonce(federation)
            && manifest.tolerate == federation.tolerate
            && manifest.servers == servers
            && manifest.witnesses == witnesses
            && manifest.times.latest_cutoff_ms == self.latest_cutoff_ms;
        if !fits {
            return Err(BadProposal::OtherManifest);
        }
        // A server without a key never confirms a mix, and by then it is too late to abort.
        if self.servers_with_key(federation) < round.confirmations_needed() {
            return Err(BadProposal::TooFewToConfirm(round.confirmations_needed()));
        }
        Ok(())
    }

    fn servers_with_key(&self, federation: &Federation) -> usize {
        self.keys.of_nodes.iter().take(federation.server_count()).flatten().count()
    }

    fn digest(&self) -> Digest {
        Digest::tagged("parmix v3 proposal", &[&encode(self)])
    }
}

/// What the organiser signs to send a round's files to one node. Anyone who has seen a proposal could repeat
/// it, but only the organiser can make a node start to read an upload.
pub fn upload_digest(round: RoundId, to: VerifyingKey) -> Digest {
    Digest::tagged("parmix v3 upload", &[&round.0.0, &to.0])
}
