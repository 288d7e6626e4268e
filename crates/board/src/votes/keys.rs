//! The committee's keys as the engine holds them. It numbers nodes by key, not by the manifest.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::{Epochable, Viewable, simplex::types::Attributable};
use commonware_cryptography::{
    Signer,
    ed25519::{PrivateKey, PublicKey, certificate::Generic},
};
use commonware_parallel::Sequential;
use commonware_utils::{
    Participant,
    ordered::{Quorum, Set},
};
use parmix_crypto::sign::Signature;
use parmix_protocol::chain::{Certificate, NodeId, quorum_for};
use rand_core::CryptoRng;

use super::{
    scheme::Scheme,
    types::{AnyCertificate, EPOCH, Finalization, Payload, Vote},
};
use crate::{Config, Error, guard::Guard, message::Status};

/// Two certificates of this many signatures still fit a [`Status`].
const MAX_NODES: usize = 250;

pub(crate) struct Keys {
    private: PrivateKey,
    in_order: Vec<PublicKey>,
    nodes: BTreeMap<PublicKey, NodeId>,
    verifier: Scheme,
}

/// Names one of the three votes that a node can cast in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct VoteId {
    pub view: u64,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Notarize,
    Nullify,
    Finalize,
}

/// What a [`Status`] proves.
#[derive(Default)]
pub(crate) struct Shown {
    pub certificates: Vec<AnyCertificate>,
    pub my_votes: Vec<VoteId>,
}

impl Keys {
    pub fn new(config: &Config) -> Result<Self, Error> {
        let invalid = |what: &str| Error::Config(what.into());
        let committee = &config.committee;
        let count = committee.keys().len();
        if count > MAX_NODES || committee.quorum() != quorum_for(count) {
            return Err(invalid("the engine does not support this number of nodes and quorum"));
        }
        let in_order = committee.keys().iter().map(|key| PublicKey::decode(key.0.to_vec()));
        let in_order: Vec<_> =
            in_order.collect::<Result<_, _>>().map_err(|_| invalid("a node's key is malformed"))?;
        let nodes: BTreeMap<_, _> = in_order.iter().cloned().zip(committee.nodes()).collect();
        if nodes.len() != count {
            return Err(invalid("two nodes have the same key"));
        }
        let not_mine = || invalid("this node's secret key is not the one in the manifest");
        let private = PrivateKey::decode(Bytes::from_owner(config.key_seed.clone())).ok();
        let private = private.filter(|key| nodes.get(&key.public_key()) == Some(&config.me));
        let private = private.ok_or_else(not_mine)?;
        let participants = Set::from_iter_dedup(in_order.iter().cloned());
        let ed25519 = Generic::signer(&committee.namespace(), participants, private.clone());
        let verifier = Scheme { ed25519: Arc::new(ed25519.ok_or_else(not_mine)?), guard: None };
        Ok(Self { private, in_order, nodes, verifier })
    }

    pub fn private(&self) -> &PrivateKey {
        &self.private
    }

    /// The keys in the manifest's order.
    pub fn in_order(&self) -> &[PublicKey] {
        &self.in_order
    }

    pub fn node(&self, key: &PublicKey) -> Option<NodeId> {
        self.nodes.get(key).copied()
    }

    /// Who leads `view`. The engine rotates through the keys in their sorted order.
    pub fn leader(&self, view: u64) -> NodeId {
        let place = (view % self.nodes.len() as u64) as usize;
        self.nodes.values().nth(place).copied().unwrap_or(NodeId(0))
    }

    pub fn signer(&self, guard: Arc<Guard>) -> Scheme {
        Scheme { guard: Some(guard), ..self.verifier.clone() }
    }

    pub fn is_valid(&self, rng: &mut impl CryptoRng, certificate: &AnyCertificate) -> bool {
        certificate.epoch() == EPOCH && certificate.verify(rng, &self.verifier, &Sequential)
    }

    /// A verified finalization in the published format.
    pub(super) fn publish(&self, finalization: &Finalization) -> Option<Certificate> {
        let Finalization { proposal, certificate } = finalization;
        let vote = |(signer, signature): (Participant, Option<&[u8]>)| {
            let node = self.node(self.verifier.ed25519.participants.key(signer)?)?;
            Some((node, Signature(signature?.try_into().ok()?)))
        };
        let signatures = certificate.signatures.iter().map(|lazy| lazy.get().map(AsRef::as_ref));
        let mut votes: Vec<_> =
            certificate.signers.iter().zip(signatures).map(vote).collect::<Option<_>>()?;
        votes.sort_by_key(|(node, _)| *node);
        Some(Certificate { view: proposal.view().get(), parent_view: proposal.parent.get(), votes })
    }

    /// Checks all that `status` holds. `None` if one of its certificates is false.
    pub fn check_status(&self, rng: &mut impl CryptoRng, status: &Status) -> Option<Shown> {
        let verifier = &self.verifier;
        let me = verifier.ed25519.signer_index()?;
        let mut shown = Shown::default();
        for bytes in status.certificates.iter().flatten() {
            let certificate = AnyCertificate::decode_cfg(bytes.clone(), &self.in_order.len()).ok();
            let certificate = certificate.filter(|certificate| self.is_valid(rng, certificate))?;
            let (kind, signed) = match &certificate {
                AnyCertificate::Notarization(c) => (Kind::Notarize, &c.certificate),
                AnyCertificate::Nullification(c) => (Kind::Nullify, &c.certificate),
                AnyCertificate::Finalization(c) => (Kind::Finalize, &c.certificate),
            };
            if signed.signers.iter().any(|signer| signer == me) {
                shown.my_votes.push(VoteId { view: certificate.view().get(), kind });
            }
            shown.certificates.push(certificate);
        }
        if let Some(vote) = status.your_vote.clone().and_then(|vote| Vote::decode(vote).ok()) {
            let (signer, holds) = match &vote {
                Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, verifier, &Sequential)),
                Vote::Nullify(vote) => {
                    (vote.signer(), vote.verify::<_, Payload>(rng, verifier, &Sequential))
                }
                Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, verifier, &Sequential)),
            };
            shown.my_votes.extend((holds && signer == me).then(|| VoteId::of(&vote)));
        }
        Some(shown)
    }
}

impl VoteId {
    pub fn of(vote: &Vote) -> Self {
        let kind = match vote {
            Vote::Notarize(_) => Kind::Notarize,
            Vote::Nullify(_) => Kind::Nullify,
            Vote::Finalize(_) => Kind::Finalize,
        };
        Self { view: vote.view().get(), kind }
    }
}
