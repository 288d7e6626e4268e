//! A ledger's part in extensions of the cutoff (spec: Extensions).

use std::io;

use borsh::BorshDeserialize;
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{Consent, Extension, ExtensionState, Signed, State, Statement};

use super::Ledger;
use crate::{
    closing::Extensions,
    disk::{Disk, Note},
    gossip::Gossip,
};

impl Ledger {
    /// Every consent to an extension that this node keeps.
    pub(crate) fn consents(&self) -> Vec<Signed<Consent>> {
        self.intake.lock().closing.extensions().consents()
    }

    /// Takes consents from an operator or a peer, if all are valid, and returns whether they are.
    pub(crate) fn hear_consents(&self, consents: &[Signed<Consent>]) -> bool {
        let known = self.consents();
        let is_valid = |consent: &Signed<Consent>| {
            known.contains(consent)
                || (consent.body.check(&self.round).is_ok() && consent.check(&self.round).is_ok())
        };
        let are_valid = consents.len() <= Extensions::max_consents(&self.round)
            && consents.iter().all(is_valid);
        if are_valid {
            self.intake
                .lock()
                .closing
                .update_extensions(|extensions| extensions.add(&self.round, consents));
        }
        are_valid
    }

    /// Brings an extension to the board, if this node is a server and the board lacks it.
    pub(super) fn post_extension(
        &self,
        extension: Extension,
        state: &State,
        key: &SigningKey,
    ) -> Option<Gossip> {
        let is_new = extension.cutoff_ms > state.progress().cutoff_ms();
        let me = self.round.as_server(self.me).filter(|_| is_new)?;
        let signed = Signed::new(self.round.id(), me, key, Statement::Extend(extension));
        self.statements.lock().insert(state, signed.clone(), true);
        Some(Gossip::Statement(signed))
    }

    /// How far an extension to `cutoff_ms` has come at this node.
    pub(crate) fn extension_state(&self, cutoff_ms: u64) -> ExtensionState {
        let (state, intake) = (self.state.read(), self.intake.lock());
        let board = state.progress();
        let extensions = intake.closing.extensions();
        // While a chair can bring the cutoff forward, this node may only have missed that.
        let can_come_forward = self.round.manifest().early_close().is_some()
            && board.close_place().is_none()
            && board.extensions().is_empty()
            && !board.closed();
        let earliest_ms = if can_come_forward { 0 } else { board.cutoff_ms() };
        if earliest_ms >= cutoff_ms {
            ExtensionState::OnBoard
        } else if board.closed() {
            ExtensionState::TooLate
        } else if extensions.complete().is_none_or(|held| held.cutoff_ms < cutoff_ms) {
            ExtensionState::Incomplete
        } else if extensions.has_voted_to_seal(earliest_ms) {
            ExtensionState::HeldAfterSealVote
        } else {
            ExtensionState::Held
        }
    }

    /// Takes what [`Ledger::save_extensions`] wrote before a restart.
    pub(crate) fn load_extensions(&self, disk: &dyn Disk) -> io::Result<()> {
        if let Some(bytes) = disk.note(Note::Extensions) {
            // A note of release 0.3.0 goes on, with what the node owed for a jump of its clock.
            let saved = Extensions::deserialize(&mut &bytes[..]).ok();
            let saved = saved
                .filter(|it| it.complete().is_none_or(|it| it.check(&self.round).is_ok()))
                .ok_or_else(|| io::Error::other(Note::Extensions.damaged(self.round.id())))?;
            *self.saved_extensions.lock() = saved.clone();
            self.intake.lock().closing.update_extensions(|extensions| *extensions = saved);
        }
        Ok(())
    }

    /// Writes to the journal the extension that this node holds and whether it has voted to seal, if that has changed.
    pub(crate) fn save_extensions(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut saved = self.saved_extensions.lock();
        let current = self.intake.lock().closing.extensions().to_save();
        if *saved != current {
            disk.write_note(Note::Extensions, &borsh::to_vec(&current)?)?;
            *saved = current;
        }
        Ok(())
    }
}
