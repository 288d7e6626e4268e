//! A checked manifest, and what follows from it.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use parmix_crypto::{
    Digest, Error, MemberId, RoundId, ServerId,
    keygen::{Deal, Setup},
    sign::VerifyingKey,
};

use crate::{
    Track,
    ballot::{Ballot, BallotError, Comments},
    chain::{Committee, Extent, NodeId, overlap_for, quorum_for},
    constituency::Constituencies,
    electors::Slots,
    manifest::{Manifest, ManifestError, NodeInfo, OtherVersion, witnesses_fit},
    register::RegisterId,
};

/// A manifest that passed every check, with its id.
pub struct Round {
    manifest: Manifest,
    constituencies: Constituencies,
    electors: Option<Arc<Slots>>,
    committee: Committee,
    setup: Setup,
    /// The hash of the deal that was last checked for each dealer, and the verdict on it.
    checked_deals: Mutex<BTreeMap<ServerId, (Digest, CheckedDeal)>>,
}

type CheckedDeal = Result<Arc<Deal>, Error>;

impl Round {
    /// Checks a manifest.
    pub fn new(manifest: Manifest) -> Result<Self, ManifestError> {
        manifest.check()?;
        let id = RoundId(Digest::tagged("parmix v3 manifest", &[&manifest.to_bytes()]));
        let keys = manifest.nodes().map(|node| node.key).collect();
        let quorum = quorum_for(manifest.node_count());
        let committee = match manifest.register {
            Some(register) => Committee::new(register.as_round(), keys, quorum).of_chain(id.0),
            None => Committee::new(id, keys, quorum),
        };
        let setup = Setup {
            round: id,
            tolerate: manifest.tolerate,
            width: manifest.form.width(),
            box_keys: manifest.servers.iter().filter_map(|node| node.box_key).collect(),
        };
        let constituencies = manifest.constituencies();
        let electors = manifest.elector_slots().map(Arc::new);
        Ok(Self {
            manifest,
            constituencies,
            electors,
            committee,
            setup,
            checked_deals: Mutex::default(),
        })
    }

    /// Reads and checks `manifest.json`. Only the canonical form is taken, so that no two parsers can
    /// read one id differently.
    pub fn parse(bytes: &[u8]) -> Result<Self, ManifestError> {
        if let Some(other) = OtherVersion::of(bytes) {
            return Err(ManifestError::Version(other.version));
        }
        let manifest: Manifest = serde_json::from_slice(bytes)
            .map_err(|error| ManifestError::Syntax(error.to_string()))?;
        if manifest.to_bytes() != bytes {
            return Err(ManifestError::NotCanonical);
        }
        Self::new(manifest)
    }

    /// Checks the witness rule. With `strict_secrecy` the board may fork, but every quorum must still hold an
    /// honest server: members encrypt to whatever key a quorum has certified.
    ///
    /// The rule protects secrecy, so whoever organises, serves or votes in a round must check it. A
    /// verifier need not: no record can show that ballots stayed secret.
    pub fn check_witnesses(&self) -> Result<(), ManifestError> {
        let Manifest { servers, witnesses, tolerate, strict_secrecy, .. } = &self.manifest;
        if *strict_secrecy && !self.quorum_has_honest_server() {
            return Err(ManifestError::QuorumOfWitnesses { quorum: self.committee.quorum() });
        }
        if *strict_secrecy || witnesses_fit(servers.len(), witnesses.len(), *tolerate) {
            return Ok(());
        }
        let overlap = overlap_for(self.manifest.node_count());
        Err(ManifestError::TooManyWitnesses { overlap, witnesses: witnesses.len() })
    }

    /// The hash of the manifest.
    pub fn id(&self) -> RoundId {
        self.setup.round
    }

    /// The first register of its register's line, which codes and changes name.
    pub fn line(&self) -> Option<RegisterId> {
        self.manifest.line.or(self.manifest.register)
    }

    /// The manifest itself.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Its constituencies. If the manifest lists none, there is one that holds everybody.
    pub fn constituencies(&self) -> &Constituencies {
        &self.constituencies
    }

    /// The slots of its own electorate, if it has one.
    pub fn electors(&self) -> Option<&Arc<Slots>> {
        self.electors.as_ref()
    }

    /// Whether it has its own electorate, and that leaves this slot out.
    pub fn leaves_out(&self, member: MemberId) -> bool {
        self.electors.as_ref().is_some_and(|slots| !slots.contains(member))
    }

    /// The members whose proxies this one holds.
    pub fn held_by(&self, holder: MemberId) -> impl Iterator<Item = MemberId> {
        let all = self.manifest.proxies.iter().flat_map(|proxies| &proxies.held);
        all.filter(move |&&[_, own]| own == holder.0).map(|&[member, _]| MemberId(member))
    }

    /// Who holds this member's proxy.
    pub fn holder_of(&self, member: MemberId) -> Option<MemberId> {
        self.manifest.proxies.as_ref()?.holder_of(member)
    }

    /// The one plaintext of a member's ballot.
    pub fn encode(&self, member: MemberId, ballot: &Ballot) -> Result<Vec<u8>, BallotError> {
        match self.constituencies.of(member) {
            Some(constituency) => self.manifest.form.encode_in(constituency, ballot),
            None => self.manifest.form.encode(ballot),
        }
    }

    /// The ballot in a member's plaintext, or `None` if any part of it is spoiled.
    pub fn decode(&self, member: MemberId, plaintext: &[u8]) -> Option<Ballot> {
        self.manifest.form.decode_in(self.constituencies.of(member)?, plaintext)
    }

    /// The board's voters.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The parameters of key generation.
    pub fn setup(&self) -> &Setup {
        &self.setup
    }

    /// [`Deal::parse`], cached. The proof takes long to check, and a node applies the same deal
    /// several times: when it arrives, in each proposed block, and when it is final.
    pub fn check_deal(&self, dealer: ServerId, bytes: &[u8]) -> CheckedDeal {
        let digest = Digest::of(bytes);
        let known = self.checked_deals.lock().get(&dealer).filter(|it| it.0 == digest).cloned();
        known.map(|(_, verdict)| verdict).unwrap_or_else(|| {
            let verdict = Deal::parse(&self.setup, dealer, bytes).map(Arc::new);
            self.checked_deals.lock().insert(dealer, (digest, verdict.clone()));
            verdict
        })
    }

    /// T+1: any set of this many servers holds an honest one.
    pub fn threshold(&self) -> usize {
        usize::from(self.manifest.tolerate) + 1
    }

    /// M − T: once the deadline for deals has passed, this many fix the key.
    pub fn fewest_dealers(&self) -> usize {
        self.server_count() - usize::from(self.manifest.tolerate)
    }

    /// More than half the servers: this many can abort the round.
    pub fn majority(&self) -> usize {
        self.server_count() / 2 + 1
    }

    /// How many servers must confirm a mix before it is decrypted. With `strict_secrecy` it is more than
    /// (M+T)/2, so that any two such sets share an honest server. Otherwise it is none.
    pub fn confirmations_needed(&self) -> usize {
        let tolerate = usize::from(self.manifest.tolerate);
        if self.manifest.strict_secrecy { (self.server_count() + tolerate) / 2 + 1 } else { 0 }
    }

    /// Whether every quorum holds an honest server, however many witnesses are dishonest.
    pub fn quorum_has_honest_server(&self) -> bool {
        let Manifest { witnesses, tolerate, .. } = &self.manifest;
        self.committee.quorum() > usize::from(*tolerate) + witnesses.len()
    }

    /// The message points in a ciphertext.
    pub fn width(&self) -> usize {
        self.setup.width
    }

    /// The bytes in a ciphertext.
    pub fn ciphertext_len(&self) -> usize {
        parmix_crypto::ciphertext_len(self.width())
    }

    /// How much of each submission the answers' record holds: with comments apart, no comment.
    pub fn answers_extent(&self) -> Extent {
        let form = &self.manifest.form;
        match form.comments {
            Comments::Together => Extent::Whole,
            Comments::Apart => Extent::Short { points: 1 + form.columns(Track::Comments).start },
        }
    }

    /// How many issuers there are, and so how many keys a member has.
    pub fn issuer_count(&self) -> usize {
        self.manifest.issuing.issuers.len()
    }

    /// M, the number of servers.
    pub fn server_count(&self) -> usize {
        self.manifest.servers.len()
    }

    /// Stretches the time between messages that go from all to all, so that a large board gets no more
    /// of them than one of eleven nodes.
    pub fn spread_ms(&self, usual_ms: u64) -> u64 {
        usual_ms.max(usual_ms * self.manifest.node_count() as u64 / 11)
    }

    /// Every server, in order.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> + Clone + use<> {
        (0..self.server_count() as u16).map(ServerId)
    }

    /// Every node, in order.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        (0..self.manifest.node_count() as u16).map(NodeId)
    }

    /// A node's entry in the manifest.
    pub fn node(&self, node: NodeId) -> Option<&NodeInfo> {
        self.manifest.nodes().nth(node.index())
    }

    /// The node as a server, unless it is a witness.
    pub fn as_server(&self, node: NodeId) -> Option<ServerId> {
        (node.index() < self.server_count()).then_some(ServerId(node.0))
    }

    /// How many nodes may say that they hold the record: all, or in version 4 the servers.
    pub fn archivists(&self) -> usize {
        if self.manifest.version >= 5 { self.manifest.node_count() } else { self.server_count() }
    }

    /// A server's signing key.
    pub fn server_key(&self, server: ServerId) -> Option<&VerifyingKey> {
        self.manifest.servers.get(server.index()).map(|node| &node.key)
    }
}
