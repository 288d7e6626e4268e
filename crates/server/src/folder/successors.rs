//! A node's part in passing a roll to a successor (spec 5.8): its server's agreement, and the proof that enough have agreed.

use std::{path::PathBuf, sync::Arc};

use parmix_api::RoundState;
use parmix_protocol::{
    federation::Document,
    register::{Act, Register, RegisterError, RegisterFile, RegisterId, RegisterState, Succession},
};

use super::{
    Folder, RegisterFolder,
    error::{At, FolderError},
    files::{read_if_there, unless_missing, write},
    item::BEGUN,
};
use crate::durable::{create_dir_durably, remove_durably};

impl Folder {
    /// The register that `successor` follows, if this node runs it. It fails if the successor would not keep that roll.
    pub fn predecessor_of(
        &self,
        successor: &Register,
    ) -> Result<Option<RegisterFolder>, FolderError> {
        let old = successor.file().previous.map(|previous| self.register(previous.register));
        let Some(old) = old.filter(|old| old.state() == RoundState::Approved) else {
            return Ok(None);
        };
        successor.continues(&old.read()?)?;
        Ok(Some(old))
    }

    /// Has this server agree to pass its roll to a `successor` in which it takes no part. Returns whether it is a server
    /// of the register before that.
    pub fn hand_over(&self, successor: &Register) -> Result<bool, FolderError> {
        self.agree(successor, &format!("{}.handover", successor.id()))
    }

    /// The same for a `successor` that the operator has approved. This agreement lapses with that approval.
    pub(crate) fn agree_to_approved(&self, successor: &Register) -> Result<(), FolderError> {
        self.agree(successor, &successor.id().to_string()).map(drop)
    }

    fn agree(&self, successor: &Register, name: &str) -> Result<bool, FolderError> {
        let (Some(old), Some(previous)) =
            (self.predecessor_of(successor)?, successor.file().previous)
        else {
            return Ok(false);
        };
        let (digest, successor) = (previous.handover, successor.id());
        let Some(act) = old.sign(|server| Act::Handover { server, digest, successor })? else {
            return Ok(false);
        };
        if !old.acts_dir().join(name).exists() {
            old.keep_acts(name, &[act])?;
        }
        Ok(true)
    }

    pub(crate) fn succession_file(&self, successor: RegisterId) -> PathBuf {
        self.0.join("successions").join(successor.to_string())
    }

    /// Stores a succession that this node has made or checked.
    pub(crate) fn keep_succession(
        &self,
        successor: RegisterId,
        bytes: &[u8],
    ) -> Result<(), FolderError> {
        let path = self.succession_file(successor);
        path.parent().map_or(Ok(()), create_dir_durably).at(&path)?;
        write(&path, bytes)
    }

    /// Checks a succession that a peer has sent, and stores it.
    pub(crate) fn take_succession(
        &self,
        successor: RegisterId,
        bytes: &[u8],
    ) -> Result<(), FolderError> {
        inherit(&self.register(successor).read()?.into(), bytes)?;
        self.keep_succession(successor, bytes)
    }

    /// A register's state before its first section. A damaged succession is deleted, so that peers supply it again.
    pub(super) fn first_state(
        &self,
        register: &Arc<Register>,
    ) -> Result<RegisterState, FolderError> {
        if register.file().previous.is_none() {
            return Ok(RegisterState::new(register.clone()));
        }
        let path = self.succession_file(register.id());
        inherit(register, &read_if_there(&path)?.unwrap_or_default()).or_else(|_| {
            unless_missing(remove_durably(&path)).at(&path)?;
            Err(parmix_protocol::store::StoreError::Damaged { file: path.display().to_string() }
                .into())
        })
    }
}

impl RegisterFolder {
    /// Whether it is of a federation that the node has left, and its roll goes to no register that is approved here.
    pub(crate) fn is_left_behind(&self) -> Result<bool, FolderError> {
        if self.is_of_present_federation()? {
            return Ok(false);
        }
        for other in self.node.registers()? {
            if other.state() == RoundState::Approved
                && other.read()?.file().previous.is_some_and(|it| it.register == self.id())
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the node lacks its journal, and has left its federation, and no later one has begun a register yet. Once one
    /// has, with this roll or with new letters, the old board may never have a quorum again.
    pub(crate) fn is_forgotten_in_a_change(&self) -> Result<bool, FolderError> {
        if self.has_journal()? || self.is_of_present_federation()? || self.is_abandoned()? {
            return Ok(false);
        }
        let own = self.read()?;
        for other in self.node.registers()? {
            if other.try_has(BEGUN)?
                && (other.is_of_present_federation()?
                    || other.read().is_ok_and(|it| is_of_later_federation(it.file(), own.file())))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the node has proof that the roll which this successor waits for has passed to another register.
    pub(crate) fn is_passed_over(&self) -> Result<bool, FolderError> {
        let source = |register: &Register| register.file().previous.map(|it| it.register);
        let Some(wanted) = source(&self.read()?) else { return Ok(false) };
        Ok(self.node.registers()?.iter().any(|other| {
            other.id() != self.id()
                && self.node.succession_file(other.id()).exists()
                && other.read().is_ok_and(|it| source(&it) == Some(wanted))
        }))
    }

    /// The rounds and series that the operator has approved on it, and that nothing has replaced.
    pub(crate) fn approved_documents(&self) -> Result<Vec<Document>, FolderError> {
        let mut documents = Vec::new();
        for item in self.node.items()? {
            if item.state() == RoundState::Approved
                && item.proposed_on()? == Some(self.id())
                && !self.node.is_replaced(item.digest())?
            {
                documents.extend(item.document_if_sound()?);
            }
        }
        Ok(documents)
    }

    /// What to tell the operator if it [awaits this node's return](Self::awaits_return). A successor that has never run may
    /// never have had this body's yes, which passes the roll on for good.
    pub fn advice_on_return(&self) -> FolderError {
        if self.awaits_succession() {
            FolderError::RestoredBeforeHandover(self.digest())
        } else {
            FolderError::Unattended(self.kind(), self.digest())
        }
    }

    /// Whether this is a successor whose board cannot start here, since the node has no proof that the roll is its.
    pub fn awaits_succession(&self) -> bool {
        !self.node.succession_file(self.id()).exists()
            && self.read().is_ok_and(|register| register.file().previous.is_some())
    }
}

/// Federations carry no date, but a node leaves one only between rounds, so their registers begin in their order.
fn is_of_later_federation(one: &RegisterFile, other: &RegisterFile) -> bool {
    one.begin_by_ms > other.begin_by_ms
        && (one.organiser, &one.servers, &one.witnesses)
            != (other.organiser, &other.servers, &other.witnesses)
}

fn inherit(successor: &Arc<Register>, bytes: &[u8]) -> Result<RegisterState, RegisterError> {
    RegisterState::succeeding(successor.clone(), &Succession::parse(bytes, successor)?)
}
