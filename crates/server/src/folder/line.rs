//! A node's part in a change of bodies (spec 5.8): the proof of each successor, and its own signatures.
//!
//! `lines/FIRST.json` is the node's [`Lineage`]. Its own signature as a predecessor is also its promise to back no earlier
//! register, so one write does both. That write and each vote for a change or an opening take the same lock.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use parmix_api::RoundState;
use parmix_crypto::{
    Digest,
    sign::{SigningKey, VerifyingKey},
};
use parmix_protocol::{
    register::{
        Endorsement, Lineage, Register, RegisterError, RegisterId, RegisterState, Role, Succession,
        Veto,
    },
    store::StoreError,
};
use parmix_system::durable::{create_dir_durably, move_durably, remove_durably};

use super::{
    Folder, RegisterFolder,
    error::{At, FolderError},
    files::{Lock, read_if_there, unless_missing, write},
    item::{CHANGES, PAST_REGISTER},
};

impl Folder {
    fn lineage_file(&self, line: RegisterId) -> PathBuf {
        self.0.join(format!("lines/{line}.json"))
    }

    /// Waits until nobody else signs a successor, or votes for a change or an opening.
    pub(crate) fn lock_lines(&self) -> Result<Lock, FolderError> {
        let dir = self.0.join("lines");
        if !dir.is_dir() {
            self.check_owner()?;
            create_dir_durably(&dir).at(&dir)?;
        }
        Lock::wait_for(&dir)
    }

    /// It changes whenever the lineage does, since that only grows.
    pub(crate) fn lineage_stamp(&self, line: RegisterId) -> Result<Option<u64>, FolderError> {
        let path = self.lineage_file(line);
        Ok(unless_missing(path.metadata()).at(&path)?.map(|file| file.len()))
    }

    /// The registers of a line that the node holds or remembers, those that it has agreed to first.
    pub(crate) fn registers_of(
        &self,
        line: RegisterId,
    ) -> Result<Vec<(RegisterFolder, Arc<Register>)>, FolderError> {
        let mut held = Vec::new();
        for folder in self.registers()? {
            if let Some(register) = folder.remembered()?
                && register.line() == line
            {
                held.push((folder, Arc::new(register)));
            }
        }
        held.sort_by_cached_key(|(folder, _)| !folder.takes_part());
        Ok(held)
    }

    /// All that this node knows of the line of `register`.
    pub fn lineage(&self, register: &Register) -> Result<Lineage, FolderError> {
        let (mut lineage, path) = (Lineage::new(register), self.lineage_file(register.line()));
        if let Some(bytes) = read_if_there(&path)?
            && lineage.merge_json(&bytes).is_err()
        {
            // Only a register that the node runs shows that the fault is the file's.
            if !self.register(register.id()).takes_part() {
                return Err(RegisterError::Successor.into());
            }
            tracing::warn!("{} is damaged; the node fetches it again", path.display());
            unless_missing(move_durably(&path, &path.with_extension("damaged"))).at(&path)?;
        }
        Ok(lineage)
    }

    /// Adds what `change` does to the stored lineage, and returns that. An error leaves the file as it was.
    fn update_lineage(
        &self,
        register: &Register,
        change: impl FnOnce(&mut Lineage) -> Result<(), FolderError>,
    ) -> Result<Lineage, FolderError> {
        let _lock = self.lock_lines()?;
        let mut lineage = self.lineage(register)?;
        let before = lineage.to_bytes();
        change(&mut lineage)?;
        let after = lineage.to_bytes();
        if !lineage.fits() {
            return Err(RegisterError::Successor.into());
        }
        if after != before {
            write(&self.lineage_file(register.line()), &after)?;
        }
        Ok(lineage)
    }

    /// Checks a lineage that anyone may have sent, and stores what is new in it.
    pub(crate) fn take_lineage(
        &self,
        register: &Register,
        bytes: &[u8],
    ) -> Result<(), FolderError> {
        // The checks come before the lock, so that a stranger cannot hold up a vote.
        let mut merged = self.lineage(register)?;
        let before = merged.to_bytes();
        merged.merge_json(bytes)?;
        if merged.to_bytes() != before {
            self.update_lineage(register, |stored| Ok(stored.merge(&merged)?))?;
        }
        Ok(())
    }

    /// Whether this node would sign the successor `id`, which has this `list` of changes, once its turn has come.
    pub fn check_successor(
        &self,
        given: &Lineage,
        id: RegisterId,
        list: &[u8],
    ) -> Result<(), FolderError> {
        let successor = given.get(id).ok_or(RegisterError::Successor)?;
        let mut lineage = self.lineage(successor)?;
        lineage.merge(given)?;
        self.vet(&mut lineage, id, list)
    }

    fn vet(&self, lineage: &mut Lineage, id: RegisterId, list: &[u8]) -> Result<(), FolderError> {
        // No refusal can undo a founding, and the new board may have changed the roll since.
        if lineage.is_founded(id) {
            return Ok(());
        }
        let mut known = BTreeMap::new();
        let held = self.registers_of(lineage.line())?;
        for (folder, register) in &held {
            if folder.was_approved()? || folder.try_has(PAST_REGISTER)? {
                lineage.insert(register)?;
                known.insert(register.id(), folder.knowledge()?);
            }
        }
        // A restored node may have the proof of a handover, and not the block that holds it.
        for (_, heir) in held.iter().filter(|(heir, _)| self.succession_file(heir.id()).exists()) {
            if let Some(parent) = heir.parent().and_then(|parent| known.get_mut(&parent)) {
                parent.handed_over = Some(heir.id());
            }
        }
        Ok(lineage.vet(id, list, &known)?)
    }

    /// Stops backing the line's earlier registers for good, and signs for the successor `id` as a node of one of them.
    /// Returns the lineage with that signature, which the successor's nodes need.
    pub fn hand_over(
        &self,
        given: &Lineage,
        id: RegisterId,
        list: &[u8],
    ) -> Result<Lineage, FolderError> {
        let successor = given.get(id).ok_or(RegisterError::Successor)?;
        self.check_line(successor)?;
        successor.check_list(list)?;
        let key = SigningKey::from_seed(&*self.key_seed()?);
        self.update_lineage(successor, |lineage| {
            lineage.merge(given)?;
            self.release(lineage, id, list, &key)
        })
    }

    /// The caller holds the lock, and stores the lineage before anybody sees it.
    fn release(
        &self,
        lineage: &mut Lineage,
        id: RegisterId,
        list: &[u8],
        key: &SigningKey,
    ) -> Result<(), FolderError> {
        let missing = lineage.missing(id);
        if !missing.is_ripe() {
            return Err(Veto::NotReady(missing).into());
        }
        if !lineage.may_sign(id, Role::Predecessor, key.public()) {
            return Err(Veto::NotListed.into());
        }
        if !lineage.has_signed(id, Role::Predecessor, key.public()) {
            self.vet(lineage, id, list)?;
            lineage.endorse(id, Endorsement::sign(Role::Predecessor, id, key))?;
        }
        Ok(())
    }

    /// Makes the signatures that are due for a successor that the operator has approved. `seen` is a recent lineage.
    pub(crate) fn sign_approved(
        &self,
        seen: &Lineage,
        successor: &Register,
        key: &SigningKey,
    ) -> Result<(), FolderError> {
        let id = successor.id();
        let is_due = |lineage: &Lineage, role| {
            let missing = lineage.missing(id);
            let is_turn = if role == Role::Successor {
                missing.issuers.is_empty()
            } else {
                missing.is_ripe()
            };
            is_turn
                && lineage.may_sign(id, role, key.public())
                && !lineage.has_signed(id, role, key.public())
        };
        if seen.is_founded(id)
            || !(is_due(seen, Role::Successor) || is_due(seen, Role::Predecessor))
        {
            return Ok(());
        }
        // The operator may take the approval back, but not between this look at it and the signature.
        let (folder, _approvals) = (self.register(id), self.lock_rounds()?);
        if folder.state() != RoundState::Approved || !folder.is_approved() {
            return Ok(());
        }
        let list = folder.change_list()?;
        let sign = |lineage: &mut Lineage| {
            if is_due(lineage, Role::Successor) {
                // A node that will not hand over must not lead others to stop the old board.
                self.vet(lineage, id, &list)?;
                lineage.endorse(id, Endorsement::sign(Role::Successor, id, key))?;
            }
            if is_due(lineage, Role::Predecessor) {
                self.release(lineage, id, &list, key)?;
            }
            Ok(())
        };
        self.update_lineage(successor, sign).map(drop)
    }

    /// The votes that the operator has approved on a register, and has not retired.
    pub(crate) fn approved_votes(&self, register: RegisterId) -> Result<Vec<Digest>, FolderError> {
        let mut votes = Vec::new();
        for item in self.items()?.iter().filter(|it| it.is_approved() && !it.is_retired()) {
            let place = item.read_proposal()?.and_then(|proposal| proposal.terms.on);
            votes.extend(place.filter(|on| on.register == register).map(|on| on.vote));
        }
        Ok(votes)
    }

    /// A round of `vote` that this node has seen held, on another register than `besides`. It takes no board.
    pub fn held_elsewhere(
        &self,
        vote: Digest,
        besides: RegisterId,
    ) -> Result<Option<Digest>, FolderError> {
        for round in self.rounds()? {
            let place = round.read_proposal()?.and_then(|proposal| proposal.terms.on);
            if place.is_some_and(|on| on.vote == vote && on.register != besides)
                && round.is_held()?
            {
                return Ok(Some(round.digest()));
            }
        }
        Ok(None)
    }

    /// Refuses a register that names a line which this node runs, and has another roll or other issuers.
    pub(super) fn check_line(&self, register: &Register) -> Result<(), FolderError> {
        if register.parent().is_none() {
            return Ok(());
        }
        for (folder, held) in self.registers_of(register.line())? {
            if register.parent() == Some(held.id()) {
                register.continues(&held)?;
            } else if folder.takes_part() && !register.shares_roll_with(&held) {
                return Err(RegisterError::Successor.into());
            }
        }
        Ok(())
    }

    /// Where a successor of version 4 has its proof, with the changes that it inherited.
    pub(crate) fn succession_file(&self, successor: RegisterId) -> PathBuf {
        self.0.join("successions").join(successor.to_string())
    }

    /// Checks such a proof that a peer has sent, and stores it.
    pub(crate) fn take_succession(
        &self,
        successor: RegisterId,
        bytes: &[u8],
    ) -> Result<(), FolderError> {
        succeed(&self.register(successor).read()?.into(), bytes)?;
        let path = self.succession_file(successor);
        path.parent().map_or(Ok(()), create_dir_durably).at(&path)?;
        write(&path, bytes)
    }
}

impl RegisterFolder {
    /// The list of changes that came with it, unchecked. Only a successor has one.
    pub fn change_list(&self) -> Result<Vec<u8>, FolderError> {
        Ok(read_if_there(&self.path().join(CHANGES))?.unwrap_or_default())
    }

    /// Its state before its first section. What is damaged is set aside, so that peers supply it again.
    pub(super) fn first_state(
        &self,
        register: &Arc<Register>,
    ) -> Result<RegisterState, FolderError> {
        let (state, path) = if register.parent().is_none() {
            return Ok(RegisterState::new(register.clone()));
        } else if register.number() == 0 {
            let path = self.node.succession_file(register.id());
            (succeed(register, &read_if_there(&path)?.unwrap_or_default()), path)
        } else if self.node.lineage(register)?.is_founded(register.id()) {
            (
                RegisterState::inheriting(register.clone(), &self.change_list()?),
                self.path().join(CHANGES),
            )
        } else {
            return Err(RegisterError::Successor.into());
        };
        state.or_else(|_| {
            // The copy also shows that the file is wanted, so it is made of a missing one too.
            write(&path.with_extension("damaged"), &read_if_there(&path)?.unwrap_or_default())?;
            unless_missing(remove_durably(&path)).at(&path)?;
            Err(StoreError::Damaged { file: path.display().to_string() }.into())
        })
    }

    /// Whether this is a successor whose board cannot start here, since the node has no proof that the roll is its.
    pub fn awaits_succession(&self) -> bool {
        let is_founded = |register: &Register| {
            self.node.lineage(register).is_ok_and(|line| line.is_founded(self.id()))
        };
        self.awaits_handover()
            || self.read().is_ok_and(|register| register.number() > 0 && !is_founded(&register))
    }

    /// The same for a successor of version 4.
    pub(crate) fn awaits_handover(&self) -> bool {
        !self.node.succession_file(self.id()).exists()
            && self
                .read()
                .is_ok_and(|register| register.parent().is_some() && register.number() == 0)
    }

    /// Whether a later register of its line is founded, or for one of version 4, another with the same parent.
    pub(crate) fn is_passed_over(&self) -> Result<bool, FolderError> {
        let own = self.read()?;
        let is_rival = |(folder, other): &(RegisterFolder, Arc<Register>)| {
            other.parent() == own.parent() && self.node.succession_file(folder.id()).exists()
        };
        Ok(self.node.lineage(&own)?.current().number() > own.number()
            || (own.number() == 0 && self.node.registers_of(own.line())?.iter().any(is_rival)))
    }

    /// Whether the node may have signed a later register of this line, and lost its note of that.
    pub(crate) fn may_have_forgotten(&self, line: RegisterId) -> Result<bool, FolderError> {
        let damaged = self.node.lineage_file(line).with_extension("damaged");
        Ok(self.has_lost_journal()? || damaged.try_exists().at(&damaged)?)
    }
}

fn succeed(successor: &Arc<Register>, bytes: &[u8]) -> Result<RegisterState, RegisterError> {
    RegisterState::succeeding(successor.clone(), &Succession::parse(bytes, successor)?)
}

/// A register's lineage as its running board needs it. It reads the file again only when that has changed.
pub(crate) struct LineWatch {
    folder: RegisterFolder,
    register: Arc<Register>,
    key: VerifyingKey,
    stamp: Option<u64>,
    standing: LineStanding,
}

/// What later registers of the line mean for one register on this node.
#[derive(Clone, Copy, Default)]
pub(crate) struct LineStanding {
    /// The node must back nothing more that uses the roll.
    pub is_stopped: bool,
    /// It must ask its peers before it backs a change or an opening.
    pub may_have_forgotten: bool,
    /// The founded register that has taken this one's place.
    pub successor: Option<RegisterId>,
}

impl LineWatch {
    pub(crate) fn new(folder: RegisterFolder, register: Arc<Register>, key: VerifyingKey) -> Self {
        Self { folder, register, key, stamp: Some(u64::MAX), standing: LineStanding::default() }
    }

    pub(crate) fn standing(&mut self) -> Result<LineStanding, FolderError> {
        let (node, register) = (&self.folder.node, &self.register);
        let stamp = node.lineage_stamp(register.line())?;
        if stamp != self.stamp {
            let lineage = node.lineage(register)?;
            let may_have_forgotten = self.folder.may_have_forgotten(register.line())?;
            self.standing = LineStanding {
                is_stopped: lineage.stops(register, self.key, may_have_forgotten),
                may_have_forgotten,
                successor: lineage.successor_of(register.id()).map(|later| later.id()),
            };
            self.stamp = stamp;
        }
        Ok(self.standing)
    }
}
