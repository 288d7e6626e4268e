//! `register.json` (spec 5.1).

use std::{collections::BTreeSet, iter};

use parmix_crypto::{BoxKey, Digest, ServerId, sign::VerifyingKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    chain::{Committee, NodeId, quorum_for},
    constituency::MAX_CONSTITUENCIES,
    encode::canonical_json,
    manifest::round_name,
    manifest::{
        Issuing, MAX_ISSUERS, Manifest, ManifestError, NodeInfo, OtherVersion, check_board,
    },
    register_id::RegisterId,
    version::{VERSION, WITH_LINEAGE, WITH_REGISTERS},
};

const LONGEST_TERM_MS: u64 = 366 * 24 * 3_600_000;

/// `register.json` as written, not yet checked. [`Register`] is the checked form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RegisterFile {
    /// The protocol version.
    pub version: u32,
    /// What it is called.
    pub name: String,
    /// Random, so that no two registers share an id.
    pub nonce: Digest,
    /// T, the number of dishonest servers tolerated.
    pub tolerate: u16,
    /// The servers, with no box keys, and each with its address in the federation.
    pub servers: Vec<NodeInfo>,
    /// The witnesses.
    pub witnesses: Vec<NodeInfo>,
    /// The size of the roll.
    pub members: u32,
    /// The plain hash of the roll.
    pub roll: Digest,
    /// The issuers, and their allowances for the whole line. `paper` is a round's, and so is 0 here.
    pub issuing: Issuing,
    /// The parts of the roll, if it is divided.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub constituencies: Vec<Seats>,
    /// The only key that can propose a round or a series.
    pub organiser: VerifyingKey,
    /// Until then the board may begin again, and takes no change, mark or opening.
    pub begin_by_ms: u64,
    /// No round's latest cutoff is after this.
    pub ends_ms: u64,
    /// The register that this one succeeds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous: Option<Previous>,
}

/// A constituency's slots. Its name is a round's, so that a correction can mend it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Seats {
    /// How many of the roll's members it has.
    pub members: u32,
    /// How many of the late slots it has.
    pub late_members: u32,
}

/// Where a successor comes from (spec 5.8).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Previous {
    /// Its parent: the founded register that it succeeds.
    pub register: RegisterId,
    /// The first register of the line.
    pub first: RegisterId,
    /// The digest of the handover. Only a successor of version 4 has this, and it has none of the fields below.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub handover: Option<Digest>,
    /// Its number in the line, from 1.
    #[serde(default, skip_serializing_if = "is_unnumbered")]
    pub number: u16,
    /// The changes to the roll that it starts with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changes: Option<ChangeList>,
    /// The registers since its parent that may have been founded, and have never run, by ascending id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attempts: Vec<RegisterId>,
}

/// Names a list of changes, which is their entries one after another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeList {
    /// Its plain hash.
    pub digest: Digest,
    /// Its length.
    pub bytes: u32,
}

impl ChangeList {
    /// No list is longer. The allowances of the largest roll take under 48 MiB.
    pub const MAX_BYTES: u32 = 256 << 20;

    /// Names this list.
    pub fn of(list: &[u8]) -> Self {
        Self { digest: Digest::of(list), bytes: u32::try_from(list.len()).unwrap_or(u32::MAX) }
    }
}

fn is_unnumbered(number: &u16) -> bool {
    *number == 0
}

impl Previous {
    fn is_valid_in(&self, version: u32) -> bool {
        match self.changes {
            None => {
                version < WITH_LINEAGE
                    && self.handover.is_some()
                    && self.number == 0
                    && self.attempts.is_empty()
            }
            Some(list) => {
                version >= WITH_LINEAGE
                    && self.handover.is_none()
                    && self.number > 0
                    && list.bytes <= ChangeList::MAX_BYTES
                    && self.attempts.is_sorted_by(|one, next| one < next)
            }
        }
    }
}

/// Why a register, a series, or a round on a register cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RegisterError {
    #[error("the file cannot be read: {0}")]
    Syntax(String),
    #[error(
        "a newer parmix, of protocol version {0}, made it, and this one speaks version {VERSION}; use the newer one"
    )]
    Newer(u32),
    #[error("the file was reformatted; use the organiser's file exactly as it was issued")]
    NotCanonical,
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("a register must end after it begins, and within 366 days")]
    Term,
    #[error("this register does not continue the line that it names")]
    Successor,
    #[error("this is not the register's list of changes, or the issuers could not have made them")]
    ChangeList,
    #[error("a successor has a signature that is false, or is by a key with no part in it")]
    Endorsement,
    #[error("the round does not fit its register in its {0}; propose it on a new register")]
    Misfit(&'static str),
    #[error("the series cannot be used: {0}")]
    Series(&'static str),
    #[error("the series does not allow this vote: {0}")]
    Call(&'static str),
}

/// Reads a file that is in the one form of spec 3.2.
pub(crate) fn parse_canonical<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<T, RegisterError> {
    // A later version has fields of its own.
    if let Some(other) = OtherVersion::of(bytes).filter(|other| other.version > VERSION) {
        return Err(RegisterError::Newer(other.version));
    }
    let file =
        serde_json::from_slice(bytes).map_err(|error| RegisterError::Syntax(error.to_string()))?;
    if canonical_json(&file) == bytes { Ok(file) } else { Err(RegisterError::NotCanonical) }
}

impl RegisterFile {
    /// While a node's clock is before this, no board of the register can hold a change to the roll or a ballot (spec 2.7).
    /// Those need a block that has passed `begin_by_ms`, and the slack is for a slow clock.
    pub fn blank_until_ms(&self) -> u64 {
        const CLOCK_SLACK_MS: u64 = 5 * 60_000;
        self.begin_by_ms.saturating_sub(CLOCK_SLACK_MS)
    }

    /// The one form in which it is written, and hashed.
    pub fn to_bytes(&self) -> Vec<u8> {
        canonical_json(self)
    }

    /// Servers, then witnesses.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        self.servers.iter().chain(&self.witnesses)
    }

    fn check(&self) -> Result<(), RegisterError> {
        if !WITH_REGISTERS.contains(&self.version) {
            return Err(ManifestError::Version(self.version).into());
        }
        check_board(self.servers.len(), self.witnesses.len(), self.tolerate)?;
        self.check_keys()?;
        let Issuing { issuers, late_members, paper, .. } = &self.issuing;
        let slots = self.members.checked_add(*late_members);
        if !(1..=MAX_ISSUERS).contains(&issuers.len()) || slots.is_none() || *paper != 0 {
            return Err(ManifestError::Issuing.into());
        }
        let listed = &self.constituencies;
        let members: u64 = listed.iter().map(|seats| u64::from(seats.members)).sum();
        let late: u64 = listed.iter().map(|seats| u64::from(seats.late_members)).sum();
        let add_up = (members, late) == (self.members.into(), (*late_members).into());
        if listed.len() > MAX_CONSTITUENCIES || !(listed.is_empty() || add_up) {
            return Err(ManifestError::Constituencies.into());
        }
        let term_ms = self.ends_ms.saturating_sub(self.begin_by_ms);
        let exact_in_javascript = self.ends_ms < 1 << 52;
        if !(1..=LONGEST_TERM_MS).contains(&term_ms) || !exact_in_javascript {
            return Err(RegisterError::Term);
        }
        if self.previous.as_ref().is_some_and(|previous| !previous.is_valid_in(self.version)) {
            return Err(RegisterError::Successor);
        }
        Ok(())
    }

    fn check_keys(&self) -> Result<(), ManifestError> {
        if let Some(node) = self.nodes().find(|node| node.box_key.is_some()) {
            return Err(ManifestError::Keys(node.name.clone()));
        }
        let nodes = self.nodes().map(|node| (node.name.as_str(), node.key));
        let issuers = self.issuing.issuers.iter().map(|issuer| (issuer.name.as_str(), issuer.key));
        let mut seen = BTreeSet::new();
        for (name, key) in nodes.chain(issuers).chain([("the organiser", self.organiser)]) {
            if !key.is_strong() || !seen.insert(key) {
                return Err(ManifestError::Keys(name.into()));
            }
        }
        Ok(())
    }
}

/// A `register.json` that passed every check, with its id.
#[derive(Clone, Debug)]
pub struct Register {
    file: RegisterFile,
    id: RegisterId,
    committee: Committee,
    chain_committee: Committee,
}

impl Register {
    /// Checks a register.
    pub fn new(file: RegisterFile) -> Result<Self, RegisterError> {
        file.check()?;
        let id = RegisterId(Digest::tagged("parmix v4 register", &[&file.to_bytes()]));
        let keys = Vec::from_iter(file.nodes().map(|node| node.key));
        let quorum = quorum_for(keys.len());
        let committee = Committee::new(id.as_round(), keys, quorum);
        Ok(Self { file, id, chain_committee: committee.of_chain(id.0), committee })
    }

    /// Reads and checks `register.json`. Only the canonical form is taken.
    pub fn parse(bytes: &[u8]) -> Result<Self, RegisterError> {
        Self::new(parse_canonical(bytes)?)
    }

    /// The hash of the file.
    pub fn id(&self) -> RegisterId {
        self.id
    }

    /// The first register of its line, which codes and changes name.
    pub fn line(&self) -> RegisterId {
        self.file.previous.as_ref().map_or(self.id, |previous| previous.first)
    }

    /// Its number in the line. A first register has 0, and so has every register of version 4.
    pub fn number(&self) -> u16 {
        self.file.previous.as_ref().map_or(0, |previous| previous.number)
    }

    /// The register that it succeeds.
    pub fn parent(&self) -> Option<RegisterId> {
        self.file.previous.as_ref().map(|previous| previous.register)
    }

    /// The registers whose nodes must sign it: its parent, and then the attempts since.
    pub fn predecessors(&self) -> impl Iterator<Item = RegisterId> {
        let attempts = self.file.previous.iter().flat_map(|previous| &previous.attempts);
        self.parent().into_iter().chain(attempts.copied())
    }

    /// The list of changes that it starts with.
    pub fn change_list(&self) -> Option<ChangeList> {
        self.file.previous.as_ref()?.changes
    }

    /// Whether it has the line, the roll and the issuers of `other`.
    pub fn shares_roll_with(&self, other: &Self) -> bool {
        let (own, its) = (&self.file, &other.file);
        (self.line(), own.members, own.roll, &own.issuing, &own.constituencies)
            == (other.line(), its.members, its.roll, &its.issuing, &its.constituencies)
    }

    /// Checks that this names `old` as its parent, and keeps that one's roll, issuers and term.
    pub fn continues(&self, old: &Self) -> Result<(), RegisterError> {
        let continues = self.parent() == Some(old.id)
            && self.shares_roll_with(old)
            && self.file.ends_ms <= old.file.ends_ms;
        continues.then_some(()).ok_or(RegisterError::Successor)
    }

    /// Whether one of its nodes has this key.
    pub fn lists(&self, key: VerifyingKey) -> bool {
        self.committee.keys().contains(&key)
    }

    /// The last part of its address on each node, `/registers/{name}`.
    pub fn name(&self) -> String {
        round_name(self.id.0)
    }

    /// The file itself.
    pub fn file(&self) -> &RegisterFile {
        &self.file
    }

    /// The board's voters, as they certify whole blocks.
    pub fn committee(&self) -> &Committee {
        &self.committee
    }

    /// The same, as they certify the sections of the register's own chain.
    pub fn chain_committee(&self) -> &Committee {
        &self.chain_committee
    }

    /// T+1: any set of this many servers holds an honest one.
    pub fn threshold(&self) -> usize {
        usize::from(self.file.tolerate) + 1
    }

    /// M − T: this many approve a proposal.
    pub fn approvals_needed(&self) -> usize {
        self.server_count() - usize::from(self.file.tolerate)
    }

    /// More than half the servers: this many can end a series.
    pub fn majority(&self) -> usize {
        self.server_count() / 2 + 1
    }

    /// M, the number of servers.
    pub fn server_count(&self) -> usize {
        self.file.servers.len()
    }

    /// Every server, in order.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> + Clone + use<> {
        (0..self.server_count() as u16).map(ServerId)
    }

    /// Every node, in order.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.committee.nodes()
    }

    /// A node's entry in the file.
    pub fn node(&self, node: NodeId) -> Option<&NodeInfo> {
        self.file.nodes().nth(node.index())
    }

    /// The node as a server, unless it is a witness.
    pub fn as_server(&self, node: NodeId) -> Option<ServerId> {
        (node.index() < self.server_count()).then_some(ServerId(node.0))
    }

    /// A server's signing key.
    pub fn server_key(&self, server: ServerId) -> Option<&VerifyingKey> {
        self.file.servers.get(server.index()).map(|node| &node.key)
    }

    /// The servers of a manifest with this `nonce`. One with no key in `box_keys` gets the ownerless key of spec 3.16.
    pub fn servers_for(&self, nonce: Digest, box_keys: &[Option<BoxKey>]) -> Vec<NodeInfo> {
        let mut servers = Vec::new();
        for (position, node) in self.file.servers.iter().enumerate() {
            let ownerless = || BoxKey::ownerless(&[nonce.0, node.key.0].concat());
            let box_key = box_keys.get(position).copied().flatten().unwrap_or_else(ownerless);
            servers.push(in_round(node, nonce, Some(box_key)));
        }
        servers
    }

    /// The witnesses of a manifest with this `nonce`.
    pub fn witnesses_for(&self, nonce: Digest) -> Vec<NodeInfo> {
        self.file.witnesses.iter().map(|node| in_round(node, nonce, None)).collect()
    }

    /// Checks that a manifest names this register, and repeats all that is the register's to decide.
    pub fn fits(&self, manifest: &Manifest) -> Result<(), RegisterError> {
        let file = &self.file;
        let box_keys =
            manifest.servers.iter().map(|server| server.box_key).chain(iter::repeat(None));
        let servers = file
            .servers
            .iter()
            .zip(box_keys)
            .map(|(node, key)| in_round(node, manifest.nonce, key));
        let seats = (manifest.form.constituencies.iter())
            .map(|part| Seats { members: part.members, late_members: part.late_members });
        let checks = [
            ("register", manifest.register == Some(self.id) && manifest.version >= file.version),
            ("line", manifest.line == file.previous.as_ref().map(|previous| previous.first)),
            ("tolerance of dishonest servers", manifest.tolerate == file.tolerate),
            ("servers", manifest.servers == Vec::from_iter(servers)),
            ("witnesses", manifest.witnesses == self.witnesses_for(manifest.nonce)),
            ("roll", (manifest.members, manifest.roll) == (file.members, file.roll)),
            ("organiser", manifest.withdrawals.is_none_or(|key| key == file.organiser)),
            ("issuers", Issuing { paper: 0, ..manifest.issuing.clone() } == file.issuing),
            ("constituencies", seats.eq(file.constituencies.iter().copied())),
            ("latest cutoff", manifest.times.latest_cutoff_ms <= file.ends_ms),
        ];
        match checks.into_iter().find(|(_, fits)| !fits) {
            Some((field, _)) => Err(RegisterError::Misfit(field)),
            None => Ok(()),
        }
    }
}

fn in_round(node: &NodeInfo, nonce: Digest, box_key: Option<BoxKey>) -> NodeInfo {
    NodeInfo { box_key, url: format!("{}/rounds/{}", node.url, round_name(nonce)), ..node.clone() }
}
