//! The registers of one line, and the signatures that found each successor (spec 5.8).

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use parmix_crypto::{
    Digest,
    sign::{Signature, SigningKey, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use super::{ChangeList, Previous, Register, RegisterError, RegisterFile, RegisterId};
use crate::version::ENDORSEMENT_TAG;

/// The most registers of one line that a lineage holds.
const MAX_REGISTERS: usize = 256;

/// In what capacity a key signs a successor. They sign in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// An issuer says that its list of changes is complete.
    Issuer,
    /// One of its own nodes will run it.
    Successor,
    /// A node of an earlier register has stopped backing that one for good.
    Predecessor,
}

/// A signature on a successor's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    /// What it says.
    pub role: Role,
    /// Who says it.
    pub key: VerifyingKey,
    /// Its signature.
    pub signature: Signature,
}

impl Endorsement {
    /// Signs one. A node signs only what [`Lineage::vet`] has passed.
    pub fn sign(role: Role, successor: RegisterId, key: &SigningKey) -> Self {
        Self { role, key: key.public(), signature: key.sign(&signed_digest(role, successor).0) }
    }
}

fn signed_digest(role: Role, successor: RegisterId) -> Digest {
    Digest::tagged(ENDORSEMENT_TAG, &[&[role as u8], &successor.0.0])
}

/// Who could still sign a successor, by name. A list is empty once enough of its kind have signed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Missing {
    /// The issuers.
    pub issuers: Vec<String>,
    /// Its own nodes.
    pub successors: Vec<String>,
    /// The nodes of the registers before it.
    pub predecessors: Vec<String>,
}

impl Missing {
    /// Whether the old nodes may sign. Any sooner, a successor that nobody will run could stop the old board.
    pub fn is_ripe(&self) -> bool {
        self.issuers.is_empty() && self.successors.is_empty()
    }
}

/// Says who must act next.
impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quoted = |names: &[String]| {
            Vec::from_iter(names.iter().map(|name| name.escape_debug().to_string())).join(", ")
        };
        if !self.issuers.is_empty() {
            write!(
                f,
                "every issuer must sign its list of changes, and {} has not",
                quoted(&self.issuers)
            )
        } else if !self.successors.is_empty() {
            let names = quoted(&self.successors);
            write!(
                f,
                "too few of the new bodies are ready to run it: {names} may have yet to approve it"
            )
        } else if !self.predecessors.is_empty() {
            let names = quoted(&self.predecessors);
            write!(
                f,
                "too few of the old bodies have signed: {names} can do so with `parmix hand-over`, or `parmix approve` if they stay"
            )
        } else {
            write!(f, "it has all the signatures that it needs")
        }
    }
}

/// All that someone knows of a line. It proves itself and only grows, so any two can be merged.
#[derive(Clone, Debug)]
pub struct Lineage {
    /// The register that its holder trusts. All the others have this one's roll.
    own: Arc<Register>,
    registers: BTreeMap<RegisterId, Arc<Register>>,
    /// Each has been checked.
    signatures: BTreeMap<(RegisterId, Role, VerifyingKey), Signature>,
}

/// A register as it travels. Its constituencies are left out, since they are the same throughout the line.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    register: RegisterFile,
    endorsements: Vec<Endorsement>,
}

impl Lineage {
    /// The longest that is read.
    pub const MAX_BYTES: usize = 4 << 20;

    /// A lineage with only this register, which the caller trusts to be of the line.
    pub fn new(register: &Register) -> Self {
        let own = Arc::new(register.clone());
        Self { registers: [(own.id(), own.clone())].into(), own, signatures: BTreeMap::new() }
    }

    /// The line's first register.
    pub fn line(&self) -> RegisterId {
        self.own.line()
    }

    /// One of its registers.
    pub fn get(&self, id: RegisterId) -> Option<&Arc<Register>> {
        self.registers.get(&id)
    }

    /// All of them, founded or not, by id.
    pub fn registers(&self) -> impl Iterator<Item = &Arc<Register>> {
        self.registers.values()
    }

    /// Adds a register that the caller trusts. It fails unless that has this line's roll and issuers.
    pub fn insert(&mut self, register: &Register) -> Result<(), RegisterError> {
        if !register.shares_roll_with(&self.own) {
            return Err(RegisterError::Successor);
        }
        self.registers.entry(register.id()).or_insert_with(|| Arc::new(register.clone()));
        Ok(())
    }

    /// Checks a signature on the successor `id`, and adds it. The first must be an issuer's.
    pub fn endorse(
        &mut self,
        id: RegisterId,
        endorsement: Endorsement,
    ) -> Result<(), RegisterError> {
        let Endorsement { role, key, signature } = endorsement;
        if self.has_signed(id, role, key) {
            return Ok(());
        }
        let is_early = role != Role::Issuer && !self.has_any(id, Role::Issuer);
        if is_early
            || !self.may_sign(id, role, key)
            || key.verify(&signed_digest(role, id).0, &signature).is_err()
        {
            return Err(RegisterError::Endorsement);
        }
        self.signatures.insert((id, role, key), signature);
        Ok(())
    }

    /// Whether `key` has this role for the successor `id`.
    pub fn may_sign(&self, id: RegisterId, role: Role, key: VerifyingKey) -> bool {
        let Some(successor) = self.get(id).filter(|register| register.number() > 0) else {
            return false;
        };
        match role {
            Role::Issuer => successor.file().issuing.issuers.iter().any(|issuer| issuer.key == key),
            Role::Successor => successor.lists(key),
            Role::Predecessor => {
                successor.predecessors().filter_map(|id| self.get(id)).any(|old| old.lists(key))
            }
        }
    }

    /// Whether it holds this signature.
    pub fn has_signed(&self, id: RegisterId, role: Role, key: VerifyingKey) -> bool {
        self.signatures.contains_key(&(id, role, key))
    }

    fn endorsements(&self, id: RegisterId) -> impl Iterator<Item = Endorsement> {
        let all = self.signatures.range((id, Role::Issuer, VerifyingKey([0; 32]))..);
        all.take_while(move |((of, ..), _)| *of == id)
            .map(|(&(_, role, key), &signature)| Endorsement { role, key, signature })
    }

    fn has_any(&self, id: RegisterId, role: Role) -> bool {
        self.endorsements(id).any(|endorsement| endorsement.role == role)
    }

    /// The successors that an issuer has signed and the registers that they name, so that nobody else can fill a lineage.
    fn to_write(&self) -> BTreeSet<RegisterId> {
        let signed = self.registers().filter(|register| self.has_any(register.id(), Role::Issuer));
        let ids = signed.flat_map(|register| register.predecessors().chain([register.id()]));
        ids.filter(|&id| self.get(id).is_some()).collect()
    }

    /// Whether its JSON is within the limits, and so can be read again by whoever holds any register of the line.
    pub fn fits(&self) -> bool {
        self.to_write().len() <= MAX_REGISTERS && self.to_bytes().len() <= Self::MAX_BYTES
    }

    /// As JSON.
    pub fn to_bytes(&self) -> Vec<u8> {
        let write = |register: &Arc<Register>| Written {
            register: RegisterFile { constituencies: Vec::new(), ..register.file().clone() },
            endorsements: self.endorsements(register.id()).collect(),
        };
        let written: Vec<_> =
            self.to_write().into_iter().filter_map(|id| self.get(id)).map(write).collect();
        serde_json::to_vec(&written).expect("a lineage has only string keys")
    }

    /// Adds what another lineage has.
    pub fn merge(&mut self, other: &Self) -> Result<(), RegisterError> {
        self.merge_json(&other.to_bytes())
    }

    /// The same for bytes that anyone may have sent. After an error, what was sound up to there has been added.
    pub fn merge_json(&mut self, bytes: &[u8]) -> Result<(), RegisterError> {
        let written: Vec<Written> = serde_json::from_slice(bytes)
            .map_err(|error| RegisterError::Syntax(error.to_string()))?;
        if bytes.len() > Self::MAX_BYTES || written.len() > MAX_REGISTERS {
            return Err(RegisterError::Successor);
        }
        let (mut endorsed, mut others) = (Vec::new(), Vec::new());
        for Written { register, mut endorsements } in written {
            let constituencies = self.own.file().constituencies.clone();
            let register = Register::new(RegisterFile { constituencies, ..register })?;
            endorsements.sort_by_key(|endorsement| endorsement.role);
            match endorsements.first() {
                Some(first) if self.is_issuers(register.id(), first) => self.insert(&register)?,
                Some(_) => return Err(RegisterError::Endorsement),
                None => others.push(register.clone()),
            }
            endorsed.push((register.id(), endorsements));
        }
        for register in others {
            if !self.is_named(register.id()) {
                return Err(RegisterError::Endorsement);
            }
            self.insert(&register)?;
        }
        for (id, endorsements) in endorsed {
            endorsements.into_iter().try_for_each(|endorsement| self.endorse(id, endorsement))?;
        }
        Ok(())
    }

    fn is_named(&self, id: RegisterId) -> bool {
        let names_it = |register: &Arc<Register>| {
            register.number() > 0 && register.predecessors().any(|earlier| earlier == id)
        };
        self.get(id).is_some() || self.registers().any(names_it)
    }

    fn is_issuers(&self, id: RegisterId, endorsement: &Endorsement) -> bool {
        let &Endorsement { role, key, signature } = endorsement;
        role == Role::Issuer
            && self.own.file().issuing.issuers.iter().any(|issuer| issuer.key == key)
            && key.verify(&signed_digest(role, id).0, &signature).is_ok()
    }

    /// Who has yet to sign the successor `id`.
    pub fn missing(&self, id: RegisterId) -> Missing {
        let Some(successor) = self.get(id).filter(|register| register.number() > 0) else {
            return Missing::default();
        };
        let mut issuers = successor.file().issuing.issuers.clone();
        issuers.retain(|issuer| !self.has_signed(id, Role::Issuer, issuer.key));
        let mut predecessors = Vec::new();
        for (position, earlier) in successor.predecessors().enumerate() {
            let Some(old) = self.get(earlier) else {
                predecessors.push(format!("the nodes of register {earlier:.12}"));
                continue;
            };
            let needed = if position == 0 { Needed::quorum(old) } else { Needed::to_block(old) };
            for name in self.lacking(id, Role::Predecessor, old, needed) {
                if !predecessors.contains(&name) {
                    predecessors.push(name);
                }
            }
        }
        Missing {
            issuers: issuers.into_iter().map(|issuer| issuer.name).collect(),
            successors: self.lacking(id, Role::Successor, successor, Needed::quorum(successor)),
            predecessors,
        }
    }

    /// The nodes of `register` that have not signed, unless enough have.
    fn lacking(
        &self,
        id: RegisterId,
        role: Role,
        register: &Register,
        needed: Needed,
    ) -> Vec<String> {
        let file = register.file();
        let (signed, unsigned): (Vec<_>, Vec<_>) =
            file.nodes().partition(|node| self.has_signed(id, role, node.key));
        let servers = file.servers.iter().filter(|node| self.has_signed(id, role, node.key));
        if signed.len() >= needed.nodes && servers.count() >= needed.servers {
            return Vec::new();
        }
        unsigned.into_iter().map(|node| node.name.clone()).collect()
    }

    /// Whether the register `id` may run. A first register needs no proof, and one of version 4 has its handover.
    pub fn is_founded(&self, id: RegisterId) -> bool {
        self.get(id).is_some_and(|register| {
            register.number() == 0
                || (self.missing(id) == Missing::default() && self.is_well_placed(register))
        })
    }

    /// Whether a successor continues a founded register, and comes after all that it names.
    pub(super) fn is_well_placed(&self, successor: &Register) -> bool {
        let comes_before = |id| self.get(id).is_some_and(|old| old.number() < successor.number());
        let parent = successor.parent().and_then(|id| self.get(id));
        successor.predecessors().all(comes_before)
            && parent
                .is_some_and(|old| successor.continues(old).is_ok() && self.is_founded(old.id()))
    }

    /// Whether an old node has signed the successor `id`, so that it may be founded unseen. Each later one must name it.
    pub fn is_released(&self, id: RegisterId) -> bool {
        self.has_any(id, Role::Predecessor) && self.missing(id).is_ripe()
    }

    /// The founded register with the highest number: the only one that can take changes and ballots.
    pub fn current(&self) -> &Arc<Register> {
        let founded = self.registers().filter(|register| self.is_founded(register.id()));
        // All of version 4 have the number 0, and only their names for each other give their order.
        let rank = |register: &&Arc<Register>| {
            let before = |later: &&Arc<Register>| self.get(later.parent()?);
            (register.number(), std::iter::successors(Some(*register), before).count())
        };
        founded.max_by_key(rank).unwrap_or(&self.own)
    }

    /// The founded successor that names the register `id`, and so has ended it.
    pub fn successor_of(&self, id: RegisterId) -> Option<&Arc<Register>> {
        let ends_it = |later: &&Arc<Register>| {
            later.number() > 0
                && later.predecessors().any(|earlier| earlier == id)
                && self.is_founded(later.id())
        };
        self.registers().filter(ends_it).max_by_key(|later| later.number())
    }

    /// Whether the node with this `key` must no longer back `register`.
    ///
    /// A node that `may_have_forgotten` its own signature goes by any other node's of that register.
    pub fn stops(&self, register: &Register, key: VerifyingKey, may_have_forgotten: bool) -> bool {
        let has_signed = |later: &Arc<Register>| {
            let by = |key| self.has_signed(later.id(), Role::Predecessor, key);
            let by_a_peer = || register.file().nodes().any(|node| by(node.key));
            later.number() > register.number()
                && (by(key) || (may_have_forgotten && by_a_peer() && self.is_released(later.id())))
        };
        self.registers().any(has_signed) || self.successor_of(register.id()).is_some()
    }

    /// What the next register must say, to follow `parent` with this list of changes.
    pub fn next(&self, parent: RegisterId, list: &[u8]) -> Previous {
        let after = self.get(parent).map_or(0, |parent| parent.number());
        let attempts = self.registers().filter(|later| later.number() > after);
        let highest = self.registers().map(|register| register.number()).max().unwrap_or(0);
        Previous {
            register: parent,
            first: self.line(),
            handover: None,
            number: highest.saturating_add(1),
            changes: Some(ChangeList::of(list)),
            attempts: attempts.map(|later| later.id()).filter(|&id| self.is_released(id)).collect(),
        }
    }
}

/// How many of a register's nodes must sign, and how many of those must be servers.
#[derive(Clone, Copy)]
struct Needed {
    nodes: usize,
    servers: usize,
}

impl Needed {
    fn quorum(register: &Register) -> Self {
        Self { nodes: register.committee().quorum(), servers: register.approvals_needed() }
    }

    /// So many that every quorum has an honest one of them. That is enough for a register that has never run, so one body
    /// that stays away cannot both keep it from starting and from being replaced.
    fn to_block(register: &Register) -> Self {
        let (nodes, quorum) = (register.committee().keys().len(), register.committee().quorum());
        Self { nodes: quorum.min(nodes - quorum + register.threshold()), servers: 0 }
    }
}
