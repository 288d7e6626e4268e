//! The organiser's signed proposal of a register, a round or a series.
//!
//! It travels beside the board, because it brings what the board cannot: a register's roll, and the nodes' signatures
//! on a round's box keys. It decides nothing. Only the board says which round is in force.

use borsh::BorshSerialize;
use parmix_crypto::{
    Digest,
    sign::{Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use super::{Document, Federation, Kind, RoundKeys};
use crate::{
    Round,
    encode::encode,
    manifest::MAX_MANIFEST_BYTES,
    register::{Act, Register, RegisterId, SignedAct},
};

/// The longest proposal, as JSON. The keys of the largest board take an eighth of it.
pub const MAX_PROPOSAL_BYTES: usize = 256 << 10;
/// No roll is longer: two keys for each of 2³² members. A node takes one only if its disk has room.
const MAX_ROLL_BYTES: u64 = 1 << 38;

/// What the organiser signs. It is small, so a node can check it before it reads the file or the roll.
///
/// The defaults and the aliases read the proposals that version 3 left in a node's folder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Terms {
    /// The federation's id.
    pub federation: Digest,
    /// What is proposed.
    #[serde(default)]
    pub kind: Kind,
    /// Its id.
    #[serde(alias = "round")]
    pub id: Digest,
    /// The one-time keys that it takes. A series takes none.
    pub keys: RoundKeys,
    /// [`Document::until_ms`].
    #[serde(alias = "latest_cutoff_ms")]
    pub until_ms: u64,
    /// The length of the file.
    #[serde(alias = "manifest_bytes")]
    pub file_bytes: u64,
    /// The length of the roll, which only a register has, and of a successor's list of changes behind it.
    pub roll_bytes: u64,
    /// Where a round or a series belongs.
    #[serde(default)]
    pub on: Option<OnRegister>,
}

/// What a node needs to bring a round or a series to its register's board.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OnRegister {
    /// The register.
    pub register: RegisterId,
    /// What all proposals of one vote share, on any register of a line. `parmix approve` shows a vote's latest proposal first.
    pub vote: Digest,
    /// When the organiser made this one.
    pub at_ms: u64,
    /// A list of the organiser's `Propose` acts: those of the rounds that this one follows, and then its own. The board
    /// takes a correction only after what it corrects, which may have reached no node.
    #[serde(with = "hex")]
    pub proposes: Vec<u8>,
    /// A list of the organiser's `Withdraw` acts, for the vote's proposals that this one does not follow: series, and those
    /// on earlier registers. Their board may start only after the organiser has looked.
    #[serde(with = "hex")]
    pub withdraws: Vec<u8>,
}

impl OnRegister {
    /// The place of a round or a series. `earlier` is that of the proposal which it corrects.
    pub fn new(
        document: &Document,
        earlier: Option<&Self>,
        at_ms: u64,
        organiser: &SigningKey,
    ) -> Option<Self> {
        let manifest = document.manifest()?;
        let register = manifest.register?;
        let followed = earlier.filter(|it| manifest.follows.is_some() && it.register == register);
        let mut proposes = followed.map(Self::acts).unwrap_or_default();
        let own = document.acts(organiser).into_iter().next()?.body;
        proposes.push(own.sign(register, organiser));
        let vote = earlier.map_or(document.id(), |earlier| earlier.vote);
        let mut withdraws = earlier.map(Self::withdrawals).unwrap_or_default();
        if let Some(left) = earlier.filter(|it| it.register != register || followed.is_none()) {
            for act in left.acts() {
                if let Act::Propose { id, .. } = act.body {
                    withdraws.push(Act::Withdraw { id }.sign(left.register, organiser));
                }
            }
        }
        Some(Self {
            register,
            vote,
            at_ms,
            proposes: encode(&proposes),
            withdraws: encode(&withdraws),
        })
    }

    /// The acts in [`withdraws`](Self::withdraws).
    pub fn withdrawals(&self) -> Vec<SignedAct> {
        borsh::from_slice(&self.withdraws).unwrap_or_default()
    }

    /// The acts in [`proposes`](Self::proposes). The board checks them.
    pub fn acts(&self) -> Vec<SignedAct> {
        borsh::from_slice(&self.proposes).unwrap_or_default()
    }
}

/// [`Terms`], with a signature that claims to be the organiser's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedTerms {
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

impl SignedTerms {
    /// Signs `terms`.
    pub fn new(terms: Terms, organiser: &SigningKey) -> Self {
        Self { signature: organiser.sign(&terms.digest().0), terms }
    }

    /// Proposes a register, or a round or a series that corrects nothing.
    pub fn of(
        federation: &Federation,
        keys: RoundKeys,
        document: &Document,
        organiser: &SigningKey,
    ) -> Self {
        let on = OnRegister::new(document, None, 0, organiser);
        Self::new(Terms::of(federation, keys, document, on), organiser)
    }

    /// Checks all that can be checked without the file.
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
    /// The terms on which `document` would be proposed.
    pub fn of(
        federation: &Federation,
        keys: RoundKeys,
        document: &Document,
        on: Option<OnRegister>,
    ) -> Self {
        let roll_bytes = match document {
            Document::Register(register) => register.attached_bytes(),
            _ => 0,
        };
        Self {
            federation: federation.id(),
            kind: document.kind(),
            id: document.id(),
            keys,
            until_ms: document.until_ms(),
            file_bytes: document.to_bytes().len() as u64,
            roll_bytes,
            on,
        }
    }

    /// Whether it is of a round of version 3, which has a board of its own.
    pub fn is_of_version_3(&self) -> bool {
        self.kind == Kind::Round && self.on.is_none()
    }

    /// Checks the lengths and the one-time keys. Whoever knows the secret of a server's box key gets that
    /// server's share, so an organiser must not be able to choose it.
    pub fn check(&self, federation: &Federation) -> Result<(), BadProposal> {
        let is_register = self.kind == Kind::Register;
        if self.on.is_some() == is_register || (self.roll_bytes > 0 && !is_register) {
            return Err(BadProposal::OtherManifest);
        }
        if self.file_bytes > MAX_MANIFEST_BYTES as u64 || self.roll_bytes > MAX_ROLL_BYTES {
            return Err(BadProposal::TooLong);
        }
        let (keys, servers) = (&self.keys.of_nodes, federation.server_count());
        if self.kind == Kind::Series {
            return keys.is_empty().then_some(()).ok_or(BadProposal::OtherManifest);
        }
        if keys.len() != federation.nodes.len()
            || self.servers_with_key(federation) + usize::from(federation.tolerate) < servers
        {
            return Err(BadProposal::TooFewKeys);
        }
        for (node, key) in federation.nodes.iter().zip(keys) {
            if key.is_some_and(|it| !it.is_by(node.key) || it.expires_ms < self.until_ms) {
                return Err(BadProposal::Key(node.name.clone()));
            }
        }
        Ok(())
    }

    /// Checks that `document` is the one proposed, and that its nodes are the federation's, with these keys.
    pub fn check_document(
        &self,
        federation: &Federation,
        document: &Document,
    ) -> Result<(), BadProposal> {
        let register = document.manifest().and_then(|manifest| manifest.register);
        if (document.id(), document.until_ms()) != (self.id, self.until_ms)
            || register != self.on.as_ref().map(|on| on.register)
        {
            return Err(BadProposal::OtherManifest);
        }
        match document {
            Document::Register(register) => self.check_register(federation, register),
            Document::Round(round) => self.check_round(federation, round),
            // Its nodes are its register's, and its box keys come from the board.
            Document::Series(_) => Ok(()),
        }
    }

    fn check_register(
        &self,
        federation: &Federation,
        register: &Register,
    ) -> Result<(), BadProposal> {
        let (file, (servers, witnesses)) = (register.file(), federation.register_nodes());
        let fits = file.nonce == self.keys.nonce(federation)
            && file.tolerate == federation.tolerate
            && file.organiser == federation.organiser
            && (&file.servers, &file.witnesses) == (&servers, &witnesses);
        fits.then_some(()).ok_or(BadProposal::OtherManifest)
    }

    fn check_round(&self, federation: &Federation, round: &Round) -> Result<(), BadProposal> {
        let (manifest, (servers, witnesses)) = (round.manifest(), self.keys.nodes(federation));
        let fits = manifest.series.is_none()
            && manifest.nonce == self.keys.nonce(federation)
            && manifest.tolerate == federation.tolerate
            && manifest.servers == servers
            && manifest.witnesses == witnesses;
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
        Digest::tagged("parmix v4 proposal", &[&encode(self)])
    }
}

/// What the organiser signs to send a proposal's files to one node. Anyone who has seen a proposal could repeat
/// it, but only the organiser can make a node start to read an upload.
pub fn upload_digest(id: Digest, to: VerifyingKey) -> Digest {
    Digest::tagged("parmix v3 upload", &[&id.0, &to.0])
}
