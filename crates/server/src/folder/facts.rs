//! Reading the whole folder into the facts that a node's [plan](crate::life::plan) is made from.

use std::{fs::File, path::PathBuf};

use parmix_api::RoundState;
use parmix_crypto::RoundId;
use parmix_protocol::{
    federation::{Document, Kind},
    register::RegisterId,
};

use super::{
    Folder, ItemFolder, Membership, RegisterFolder,
    earlier::is_register_of,
    error::{At, FolderError},
    files::{list_secrets, unless_missing},
    item::{APPROVED, BEGUN, KEY_RETIRED, PROPOSAL, REMOVED, RETIRED, WITHDRAWN},
};
use crate::life::{Asked, Place, Register, Stored, Vote};

impl Folder {
    /// A retired round that `is_served` has a home, so its manifest is not read. Most rounds are such.
    pub(crate) fn stored(
        &self,
        node: &Membership,
        now_ms: u64,
        is_served: impl Fn(RoundId) -> bool,
    ) -> Stored {
        let mut stored = Stored {
            is_server: node.me.index() < node.federation.server_count(),
            tolerate: node.federation.tolerate.into(),
            // This is read first, since the mark goes only once the folders below are made.
            is_newly_restored: self.is_newly_restored(),
            ..Stored::default()
        };
        let items = self.items().unwrap_or_else(|error| {
            stored.unreadable.push(error.to_string());
            Vec::new()
        });
        for item in items {
            let (id, register) = (item.digest(), RegisterId(item.digest()));
            let read = if item.kind() == Kind::Register {
                let facts = self.register(register).facts(node);
                facts.map(|facts| _ = stored.registers.insert(register, facts))
            } else {
                let facts = item.facts(now_ms, is_served(RoundId(id)));
                facts.map(|facts| _ = stored.votes.insert(id, facts))
            };
            let read = read.and_then(|()| item.check_readable());
            stored.unreadable.extend(read.err().map(|error| error.to_string()));
        }
        stored
            .unreadable
            .extend(list_secrets(&self.keys_dir()).err().map(|error| error.to_string()));
        stored
    }
}

impl RegisterFolder {
    fn facts(&self, node: &Membership) -> Result<Register, FolderError> {
        let mut facts = Register {
            is_approved: self.try_has(APPROVED)?,
            is_removed: self.try_has(REMOVED)?,
            is_left: self.is_left()?,
            has_run: self.try_has(BEGUN)?,
            has_files: self.has_files(),
            has_journal: self.has_journal()?,
            ..Register::default()
        };
        if let Some(Document::Register(register)) = self.document_if_sound()? {
            (facts.begin_by_ms, facts.ends_ms) =
                (register.file().begin_by_ms, register.file().ends_ms);
            facts.is_of_present_federation = match self.read_proposal()? {
                Some(proposal) => proposal.terms.federation == node.federation.id(),
                None => is_register_of(&node.federation, &register),
            };
            let awaits_proof = register.parent().is_some() && self.awaits_succession();
            facts.awaits_roll = awaits_proof && !facts.has_run;
            facts.lacks_proof = awaits_proof && facts.has_run;
            facts.is_passed_over = facts.awaits_roll && self.is_passed_over().unwrap_or(false);
        }
        Ok(facts)
    }
}

impl ItemFolder {
    /// Fails if its file or its proposal is there and cannot be opened. One that is missing or damaged is fetched again.
    fn check_readable(&self) -> Result<(), FolderError> {
        let check = |path: PathBuf| unless_missing(File::open(&path)).map(drop).at(&path);
        check(self.document_file()).and(check(self.path().join(PROPOSAL)))
    }

    /// Only a mark that cannot be read is an error, so that no other file can put off the end of a secret.
    fn facts(&self, now_ms: u64, is_served: bool) -> Result<Vote, FolderError> {
        let (round, is_series) =
            (self.node.round(RoundId(self.digest())), self.kind() == Kind::Series);
        let (asked, is_approved) = (self.asked()?, self.try_has(APPROVED)?);
        let terms = self.proposal().map(|proposal| proposal.terms);
        let place = terms.as_ref().and_then(|terms| terms.on.as_ref());
        let place = place.map(|on| Place { register: on.register, vote: on.vote, at_ms: on.at_ms });
        let mut cutoff_ms = terms.map_or(0, |terms| terms.until_ms);
        if now_ms <= cutoff_ms
            && self.state() == RoundState::Proposed
            && let Ok(Document::Round(round)) = self.document()
        {
            cutoff_ms = round.manifest().times.cutoff_ms;
        }
        let may_lack_register = !is_series
            && place.is_none()
            && (asked == Asked::Nothing || (asked == Asked::Retire && !is_served));
        Ok(Vote {
            is_series,
            place,
            is_approved,
            asked,
            // The node itself removes only rounds that were never approved or retired here, and series that are over.
            is_declined: asked == Asked::Remove
                && (is_approved || self.try_has(RETIRED)? || (is_series && now_ms <= cutoff_ms)),
            has_files: self.has_files(),
            has_secret: round.has_secret(),
            has_begun: self.try_has(BEGUN)?,
            is_key_retired: self.try_has(KEY_RETIRED)?,
            is_withdrawn: self.try_has(WITHDRAWN)?,
            knows_of_fork: self.knows_of_fork(),
            lacks_register: may_lack_register
                && round.register().is_none()
                && self.was_approved()?,
            cutoff_ms,
        })
    }
}
