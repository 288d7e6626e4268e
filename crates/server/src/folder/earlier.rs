//! What a node keeps from earlier times, and no proposal can bring back: the rounds of version 3, and the registers of
//! federations that it has left, or whose proposals have expired.

use std::{collections::BTreeSet, io::Read, path::PathBuf};

use parmix_api::RoundState;
use parmix_board::Stored;
use parmix_crypto::{Digest, RoundId, sign::VerifyingKey};
use parmix_protocol::{
    federation::{Document, Federation, Kind},
    register::{Register, RegisterId},
};
use parmix_system::durable::{create_dir_durably, remove_durably};
use serde::{Deserialize, Serialize};

use super::{
    Folder, ItemFolder, RegisterFolder, RoundFolder,
    error::{At, FolderError},
    files::unless_missing,
    item::{BEGUN, PROPOSAL, REMOVED, RETIRED, ROLL},
};

/// The ids of such rounds and registers.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Earlier {
    pub rounds: BTreeSet<Digest>,
    pub registers: BTreeSet<Digest>,
}

impl Folder {
    /// Those that have run here, and in which the node with the key `peer` had a part. A register that is among the `recent`
    /// proposals comes back with that.
    pub(crate) fn earlier_with(
        &self,
        peer: VerifyingKey,
        recent: &[Digest],
    ) -> Result<Earlier, FolderError> {
        let mut earlier = Earlier::default();
        for round in self.rounds()? {
            if Stored::exists(&round.data_dir())
                && round.state() != RoundState::Removed
                && round.manifest().is_ok_and(|it| it.manifest().nodes().any(|it| it.key == peer))
            {
                earlier.rounds.insert(round.digest());
            }
        }
        for register in self.registers()? {
            if register.state() == RoundState::Approved
                && !recent.contains(&register.digest())
                && Stored::exists(&register.data_dir())
                && register.read().is_ok_and(|it| it.file().nodes().any(|it| it.key == peer))
            {
                earlier.registers.insert(register.digest());
            }
        }
        Ok(earlier)
    }

    /// Whether the node was restored, and has yet to hear from its peers what it has lost.
    pub(crate) fn is_newly_restored(&self) -> bool {
        self.restored_mark().exists()
    }

    pub(crate) fn note_losses_known(&self) -> Result<(), FolderError> {
        let mark = self.restored_mark();
        unless_missing(remove_durably(&mark)).map(drop).at(&mark)
    }

    pub(super) fn restored_mark(&self) -> PathBuf {
        self.0.join("restored")
    }

    /// The registers that this node may have lost, and whose rolls those that it runs have inherited.
    pub(crate) fn lost_predecessors(&self) -> Result<Vec<RegisterFolder>, FolderError> {
        let mut lost = Vec::new();
        for register in self.registers()?.iter().filter(|it| it.takes_part()) {
            if let Some(parent) = register.read().ok().and_then(|it| it.parent())
                && self.register(parent).may_be_lost()?
            {
                lost.push(self.register(parent));
            }
        }
        Ok(lost)
    }

    /// Has the node fetch and keep one that it has lost with its disk.
    pub(crate) fn recall(&self, kind: Kind, id: Digest) -> Result<(), FolderError> {
        let (item, _lock) = (self.item(kind, id), self.lock_rounds()?);
        if !item.may_be_lost()? {
            return Ok(());
        }
        tracing::info!("fetching {} {id:.12} again, which this node has lost", kind.noun());
        create_dir_durably(item.path()).at(item.path())?;
        if kind == Kind::Round {
            item.mark(RETIRED)?;
        }
        item.mark(BEGUN)
    }
}

impl ItemFolder {
    /// Whether a peer should supply its file and its roll. Only a round of version 3 has a roll that its state passes over.
    pub(crate) fn lacks_files(&self) -> bool {
        let round = self.node.round(RoundId(self.digest()));
        let is_old = self.kind() == Kind::Round && round.may_be_old();
        self.state() == RoundState::Fetching
            || (is_old && (round.manifest().is_err() || !self.path().join(ROLL).exists()))
    }

    /// Stores its file and its roll. Its id proves both.
    pub(crate) fn mend(&self, document: &Document, roll: impl Read) -> Result<(), FolderError> {
        if document.id() != self.digest() {
            return Err(FolderError::OtherFile(self.digest()));
        }
        self.node.write_files(self, document, roll)
    }

    /// Whether this folder shows no decision of the operator's, and nothing that it could still approve.
    pub(crate) fn may_be_lost(&self) -> Result<bool, FolderError> {
        if self.was_approved()? || self.try_has(REMOVED)? {
            return Ok(false);
        }
        if !self.try_has(PROPOSAL)? {
            return Ok(true);
        }
        // A register that the operator merely never approved has a journal, from its founding key.
        Ok(self.kind() == Kind::Register
            && !self.is_of_present_federation()?
            && !self.node.register(RegisterId(self.digest())).has_journal()?)
    }

    pub(crate) fn is_of_present_federation(&self) -> Result<bool, FolderError> {
        let federation = self.node.membership()?.federation;
        if let Some(proposal) = self.read_proposal()? {
            return Ok(proposal.terms.federation == federation.id());
        }
        let Some(Document::Register(register)) = self.document_if_sound()? else {
            return Ok(false);
        };
        Ok(is_register_of(&federation, &register))
    }
}

pub(crate) fn is_register_of(federation: &Federation, register: &Register) -> bool {
    let (file, (servers, witnesses)) = (register.file(), federation.register_nodes());
    (file.organiser, &file.servers, &file.witnesses) == (federation.organiser, &servers, &witnesses)
}

impl RoundFolder {
    /// Whether it is kept here and has no register. A restored round has none until its files show one.
    pub(crate) fn may_be_old(&self) -> bool {
        self.was_approved().unwrap_or(false)
            && self.state() != RoundState::Removed
            && self.register().is_none()
    }
}
