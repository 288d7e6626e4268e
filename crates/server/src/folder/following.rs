//! How a node's folder follows its boards and its operator: a round's beginning, its end, and the deletion of whatever
//! [`Life`] does not keep.

use std::{fs, io::ErrorKind, path::Path};

use parmix_core::disk::Note;
use parmix_crypto::{RoundId, sign::SigningKey};
use parmix_protocol::{
    Round,
    federation::{Document, Kind},
    register::Standing,
};
use parmix_system::durable::{create_dir_durably, move_durably, remove_durably};

use super::{
    ItemFolder, RegisterFolder, RoundFolder, RoundState,
    error::{At, FolderError},
    files::{Lock, list, unless_missing, write},
    item::{
        APPROVED, BEGUN, JOURNAL, KEY_RETIRED, KNOWN, PAST_REGISTER, PROPOSAL, RECORDED, REMOVED,
        RETIRED, SEALED, STALE, WITHDRAWN,
    },
    proposals::bears_out,
    round::CONSENT,
};
use crate::{
    disk::note_path,
    life::{Asked, Ending, Keep, Life, OnBoard},
};

impl ItemFolder {
    /// Destroys its secrets. With a round's go the key share and every permutation. Returns whether there was one.
    pub fn retire(&self) -> Result<bool, FolderError> {
        let _lock = self.node.lock_rounds()?;
        let left = self.leave_unstarted_board();
        self.mark(RETIRED)?;
        let destroyed = self.destroy_secrets()?;
        self.take_back_acts().and(left).map(|()| destroyed)
    }

    /// Destroys its secrets, and deletes its files. Those of a round that its board still runs go when it has ended.
    pub fn remove(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        let left = self.leave_unstarted_board();
        self.mark(REMOVED)?;
        self.clear()?;
        if self.kind() == Kind::Register {
            // A lost board never ends its rounds, so their removal waited for this.
            self.node.rounds()?.iter().try_for_each(|round| round.clear())?;
        }
        self.take_back_acts().and(left)
    }

    /// Whether it is removed, and the node goes on running it until its board has ended it.
    pub fn awaits_removal(&self) -> bool {
        self.has(REMOVED) && !self.is_let_go()
    }

    /// Whether it is removed, and the node no longer serves it.
    pub(crate) fn is_let_go(&self) -> bool {
        // The second look is for an abort, which takes the removal back before it marks the end.
        self.has(REMOVED)
            && self.life().is_ok_and(|life| life.keep() <= Keep::Chain)
            && self.has(REMOVED)
    }

    pub(super) fn asked(&self) -> Result<Asked, FolderError> {
        Ok(match (self.try_has(REMOVED)?, self.try_has(RETIRED)?) {
            (true, _) => Asked::Remove,
            (false, true) => Asked::Retire,
            (false, false) => Asked::Nothing,
        })
    }

    /// A read error is passed on, and never taken for a missing mark.
    pub(super) fn life(&self) -> Result<Life, FolderError> {
        let asked = self.asked()?;
        let on_board = match self.kind() {
            Kind::Round => self.node.round(RoundId(self.digest())).on_board()?,
            Kind::Register | Kind::Series => OnBoard::NoSay,
        };
        Ok(Life { asked, on_board })
    }

    /// Finishes a retirement or a removal.
    pub(super) fn clear(&self) -> Result<(), FolderError> {
        if !self.is_retired() {
            return Ok(());
        }
        // A file that cannot be read puts off the deletion, and never the end of the secret.
        let keep = self.life().map(Life::keep);
        self.keep_only(*keep.as_ref().unwrap_or(&Keep::AllButSecrets)).and(keep.map(drop))
    }

    /// Files that are still in use are left for a later call.
    pub(super) fn keep_only(&self, keep: Keep) -> Result<(), FolderError> {
        if keep < Keep::All {
            self.destroy_secrets()?;
        }
        let stopped = (keep <= Keep::Chain).then(|| Lock::try_on(self.path()).ok());
        let Some(_lock) = stopped.flatten() else { return Ok(()) };
        if keep == Keep::Chain {
            return delete_unless_busy(&self.data_dir().join("blobs"));
        }
        let mut kept = vec![PROPOSAL, APPROVED, RETIRED, REMOVED, STALE];
        kept.extend([SEALED, KEY_RETIRED, WITHDRAWN, RECORDED]);
        if self.kind() == Kind::Register {
            // A later round brings its register back, and the node must then know how it has voted, if at all.
            kept.push(JOURNAL);
            // A move needs no room, and a removal may be meant to make some.
            let (file, past) = (self.document_file(), self.path().join(PAST_REGISTER));
            if self.try_has(BEGUN)? {
                unless_missing(move_durably(&file, &past)).at(&file)?;
            }
            // Without these, the node would sign a successor that passes over this register and its changes.
            if self.try_has(PAST_REGISTER)? {
                kept.extend([PAST_REGISTER, KNOWN]);
            }
        }
        if keep == Keep::Manifest {
            kept.extend([self.kind().file_name(), BEGUN, CONSENT]);
        }
        for path in list(self.path())? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if !kept.iter().any(|kept| name.starts_with(kept)) {
                delete_unless_busy(&path)?;
            }
        }
        Ok(())
    }

    /// Takes back the yes that its approval gave to its register, unless another vote there has one too. A board that has
    /// made a block runs on all the same.
    ///
    /// This comes before the mark of a retirement, since tidying gives that yes again after a crash between the two.
    fn leave_unstarted_board(&self) -> Result<(), FolderError> {
        let Some(register) = self.proposed_on()? else { return Ok(()) };
        if !self.try_has(APPROVED)? || self.life()?.has_reached_board() {
            return Ok(());
        }
        for other in self.node.items()?.iter().filter(|other| other.path() != self.path()) {
            if other.try_has(APPROVED)?
                && other.proposed_on()? == Some(register)
                && other.life()?.covers_register()
            {
                return Ok(());
            }
        }
        self.node.register(register).unmark(&[APPROVED])
    }

    /// A running node reads its acts again only when their folder changes, so those that lapse are deleted.
    pub(super) fn take_back_acts(&self) -> Result<(), FolderError> {
        for register in self.node.registers()? {
            let path = register.acts_dir().join(self.digest().to_string());
            unless_missing(fs::remove_file(&path)).at(&path)?;
        }
        Ok(())
    }
}

impl RegisterFolder {
    /// Notes that the board has made a block. The others now count on this node, whatever it declines.
    pub(crate) fn note_begun(&self) -> Result<(), FolderError> {
        if self.try_has(BEGUN)? { Ok(()) } else { self.mark(BEGUN) }
    }

    /// Makes the folder of a round that the board has approved, and gives it this server's secret if that is still
    /// among the unused keys. A chair's round is approved here if its series is.
    pub fn begin_round(&self, round: &Round) -> Result<RoundFolder, FolderError> {
        let (folder, manifest) = (self.node.round(round.id()), round.manifest());
        let _lock = self.node.lock_rounds()?;
        self.note_begun()?;
        let is_new = !folder.try_has(BEGUN)?;
        if is_new {
            create_dir_durably(folder.path()).at(folder.path())?;
        }
        // The manifest comes first, since it keeps out false terms.
        if folder.document_if_sound()?.is_none() {
            write(&folder.manifest_file(), &manifest.to_bytes())?;
        }
        if is_new {
            folder.take_for_the_board(&folder.document()?)?;
            let own_key = SigningKey::from_seed(&*self.node.key_seed()?).public();
            let own = manifest.servers.iter().find(|server| server.key == own_key);
            // A proposed round gets its key only with its proposal, which shows that the other servers' keys are theirs.
            let listed =
                own.and_then(|server| server.box_key).filter(|_| manifest.series.is_some());
            for (_, key, path) in self.held_prekeys()? {
                if Some(key) == listed {
                    folder.take_secret(&path)?;
                }
            }
        }
        let series = manifest.series.map(|series| self.node.item(Kind::Series, series.id));
        if series.is_some_and(|series| series.state() == RoundState::Approved)
            && !folder.is_approved()
        {
            folder.mark(APPROVED)?;
        }
        if is_new {
            folder.mark(BEGUN)?;
        }
        Ok(folder)
    }

    /// Notes whether round `id` has a result, or is on its way to one.
    pub(crate) fn note_seal(&self, id: RoundId, standing: Standing) -> Result<(), FolderError> {
        let folder = self.node.round(id);
        if folder.try_register()?.is_none_or(|named| named.id() != self.id()) {
            return Ok(());
        }
        match standing {
            Standing::Sealed | Standing::Retired => folder.mark(SEALED),
            _ => folder.unmark(&[SEALED]),
        }
    }

    /// Follows this board's final standing for `id`.
    pub(crate) fn end_round(&self, id: RoundId, standing: Standing) -> Result<(), FolderError> {
        let folder = self.node.round(id);
        let is_withdrawn = standing == Standing::Withdrawn;
        if folder.is_key_retired()
            && folder.is_secret_gone()
            && folder.is_withdrawn() == is_withdrawn
        {
            return Ok(());
        }
        // The organiser can list any id on any board, and withdraw it there. Only the manifest says whose round it is.
        let named = folder.manifest_if_sound()?.and_then(|round| round.manifest().register);
        if named != Some(self.id()) || folder.knows_of_fork() || self.knows_of_fork() {
            return Ok(());
        }
        if standing == Standing::Aborted {
            folder.keep_for_its_members()?;
        }
        folder.follow_ending(if is_withdrawn { Ending::Withdrawn } else { Ending::KeyRetired })
    }
}

impl RoundFolder {
    /// Keeps the round's files from being deleted. A board that is behind runs a round whose end the node knows already.
    pub(crate) fn hold(&self) -> Result<Lock, FolderError> {
        Lock::share(self.path())
    }

    /// Notes that the operator has shown the round's whole record, so that a removal need not wait for the board.
    pub fn note_recorded(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        self.mark(RECORDED)?;
        if self.has(REMOVED) { self.clear() } else { Ok(()) }
    }

    /// Retires the round because its board has retired the key or withdrawn the round, and keeps a mark of that to tell peers.
    /// A round that has no record here is removed.
    pub(crate) fn follow_ending(&self, ending: Ending) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        if !self.path().try_exists().at(self.path())? {
            return Ok(());
        }
        let was_approved = self.was_approved()?;
        if ending == Ending::Withdrawn {
            self.mark(WITHDRAWN)?;
        }
        self.mark(if was_approved { RETIRED } else { REMOVED })?;
        if self.destroy_secrets()? && was_approved {
            tracing::info!(
                "round {:.12} is retired: its secret is destroyed; now destroy the paper with its backup's key",
                self.id()
            );
        }
        self.erase_presence()?;
        self.mark(KEY_RETIRED)?;
        self.clear()
    }

    /// Deletes the note of which members were about to vote. That works on a full disk too.
    pub(crate) fn erase_presence(&self) -> Result<(), FolderError> {
        let path = note_path(&self.journal_dir(), Note::Presence);
        unless_missing(remove_durably(&path)).map(drop).at(&path)
    }

    fn on_board(&self) -> Result<OnBoard, FolderError> {
        let Some(register) = self.try_register()? else { return Ok(OnBoard::NoSay) };
        if register.try_has(REMOVED)? || register.knows_of_fork() {
            return Ok(OnBoard::NoSay);
        }
        Ok(match (self.try_has(KEY_RETIRED)?, self.try_has(BEGUN)?) {
            (true, has_run_here) => OnBoard::Ended { has_run_here },
            (false, true) if self.try_has(RECORDED)? => OnBoard::Recorded,
            (false, true) => OnBoard::Running,
            (false, false) => OnBoard::Waiting,
        })
    }

    /// Undoes what the node did to this folder while it took it for a mere proposal, now that the board begins the round.
    fn take_for_the_board(&self, document: &Document) -> Result<(), FolderError> {
        let are_false = self.read_proposal()?.is_some_and(|it| !bears_out(document, &it.terms));
        let is_called = document.manifest().is_some_and(|manifest| manifest.series.is_some());
        if are_false && is_called {
            // Only those terms made this folder, so all that was decided in it was about them.
            self.destroy_secrets()?;
            self.unmark(&[WITHDRAWN, KEY_RETIRED, RETIRED, REMOVED])?;
        } else if self.is_dropped_by_the_node()? {
            // A restored node must copy the record again, or single losses would add up until no copy was left.
            if self.try_has(KEY_RETIRED)? {
                let [removed, retired] = [REMOVED, RETIRED].map(|mark| self.path().join(mark));
                move_durably(&removed, &retired).at(&removed)?;
            }
            self.unmark(&[REMOVED])?;
        }
        if are_false { self.unmark(&[PROPOSAL]) } else { Ok(()) }
    }

    /// Whether it was removed as a proposal that was over, and not by the operator.
    fn is_dropped_by_the_node(&self) -> Result<bool, FolderError> {
        let was_over = self.try_has(STALE)? || self.try_has(KEY_RETIRED)?;
        let is_operators = self.try_has(APPROVED)? || self.try_has(RETIRED)?;
        Ok(self.try_has(REMOVED)? && was_over && !is_operators)
    }

    /// Takes back a removal that was waiting for the end. Every body may have asked for one, and members
    /// must be able to learn of the abort.
    fn keep_for_its_members(&self) -> Result<(), FolderError> {
        let _lock = self.node.lock_rounds()?;
        if self.awaits_removal() {
            self.mark(RETIRED)?;
            self.unmark(&[REMOVED])?;
            tracing::info!(
                "round {:.12} was aborted after its removal, so the node serves the record of that; \
                 remove it again once its members know",
                self.id()
            );
        }
        Ok(())
    }
}

/// A node holds no lock on a finished round, and may write to its folder until it has seen the removal. Its next tidying
/// deletes what that leaves.
fn delete_unless_busy(path: &Path) -> Result<(), FolderError> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
        deleted => unless_missing(deleted).map(drop).at(path),
    }
}
