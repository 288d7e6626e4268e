//! The changes to the roll that outlast a round, so that an issuer can check a correction against them.
//!
//! They are taken from every stored block, and not only from the final ones. A change can have a receipt although
//! this node was stopped before it saw the certificate, but not unless a quorum had stored its block.

use std::{collections::HashSet, io};

use parmix_protocol::{Entry, RoundChanges, SignedChange, Statement};

use super::{
    error::{At, FolderError},
    files::{read_if_there, write},
    round::{REMOVED, ROLL_CHANGES, RoundFolder},
};

/// What a node knows of the rounds that a correction replaces.
pub(crate) struct Replaced {
    /// The changes in each that it has approved.
    pub rounds: Vec<RoundChanges>,
    /// Whether it has removed them all, so that it will vote for no further change.
    pub is_final: bool,
}

impl RoundFolder {
    /// The rounds that this one replaces. `None` while its proposal is missing.
    pub(crate) fn replaced(&self) -> Result<Option<Vec<RoundFolder>>, FolderError> {
        self.read_proposal()?.map(|proposal| self.node().replaced_by(&proposal.terms)).transpose()
    }

    /// `None` while a replaced round is being stopped, and if this node has failed to keep its changes.
    pub(crate) fn replaced_changes(&self) -> Result<Option<Replaced>, FolderError> {
        let Some(chain) = self.replaced()? else { return Ok(None) };
        let mut replaced = Replaced { rounds: Vec::new(), is_final: true };
        for old in chain {
            let is_removed = old.try_has(REMOVED)?;
            replaced.is_final &= is_removed;
            if !old.was_approved()? {
                continue;
            }
            let changes = if is_removed { old.kept_changes()? } else { old.running_changes()? };
            let Some(changes) = changes else { return Ok(None) };
            replaced.rounds.push(changes);
        }
        Ok(Some(replaced))
    }

    /// Whether any block here announces the round's key. No block can be read without the manifest.
    pub(super) fn has_stored_key(&self) -> Result<bool, FolderError> {
        let Some(round) = self.manifest_if_sound()? else { return Ok(false) };
        let (data, mut has_key) = (self.data_dir(), false);
        let scanned = parmix_board::scan_blocks(&data, |block| {
            has_key = has_key
                || block.entries().iter().any(|entry| match Entry::parse(&round, entry.clone()) {
                    Ok(Entry::Statement(signed)) => matches!(signed.body, Statement::Key(_)),
                    _ => false,
                });
        });
        scanned.map_err(io::Error::other).at(&data)?;
        Ok(has_key)
    }

    /// Call this once the round has stopped, and before its board is deleted.
    pub(super) fn keep_changes(&self) -> Result<(), FolderError> {
        if !self.try_has(ROLL_CHANGES)?
            && self.was_approved()?
            && let Some(changes) = self.stored_changes()?
        {
            let path = self.path().join(ROLL_CHANGES);
            write(&path, &borsh::to_vec(&changes).at(&path)?)?;
        }
        Ok(())
    }

    fn kept_changes(&self) -> Result<Option<RoundChanges>, FolderError> {
        if !self.try_has(ROLL_CHANGES)? {
            let _lock = self.node().lock_rounds()?;
            self.clear()?;
        }
        let bytes = read_if_there(&self.path().join(ROLL_CHANGES))?;
        Ok(bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()))
    }

    /// A round that had opened goes on beside its correction.
    fn running_changes(&self) -> Result<Option<RoundChanges>, FolderError> {
        let changes = self.stored_changes()?;
        // A board that was deleted meanwhile would have passed for an empty one.
        Ok(if self.try_has(REMOVED)? { None } else { changes })
    }

    fn stored_changes(&self) -> Result<Option<RoundChanges>, FolderError> {
        let Some(round) = self.manifest_if_sound()? else { return Ok(None) };
        let (members, data) = (round.manifest().members, self.data_dir());
        let (mut changes, mut seen) = (Vec::new(), HashSet::new());
        let scanned = parmix_board::scan_blocks(&data, |block| {
            for change in block.entries().iter().flat_map(|entry| SignedChange::parse(entry)) {
                // A correction has new codes for everyone, so it can do without the reissues.
                if !change.body.is_reissue(members)
                    && changes.len() <= RoundChanges::MAX_CHANGES
                    && change.check(&round).is_ok()
                    && seen.insert(change.digest())
                {
                    changes.push(change);
                }
            }
        });
        scanned.map_err(io::Error::other).at(&data)?;
        let is_whole = changes.len() <= RoundChanges::MAX_CHANGES;
        let (round, roll) = (round.id(), round.manifest().roll);
        Ok(is_whole.then_some(RoundChanges { round, roll, changes }))
    }
}
