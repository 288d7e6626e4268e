//! A ledger's part in [extensions](crate::drain::extensions) of the cutoff.

use std::io;

use borsh::BorshDeserialize;
use parmix_protocol::{Consent, ExtensionState, Signed, chain::NodeId};

use super::{Ledger, Tick, intake::Intake};
use crate::{
    disk::{Disk, Note},
    drain::{
        extensions::Extensions,
        outage::{Owed, QuorumKept, Reading},
    },
};

impl Ledger {
    /// Every consent to an extension that this node keeps.
    pub(crate) fn consents(&self) -> Vec<Signed<Consent>> {
        self.intake.lock().extensions.consents()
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
                .update_extensions(|extensions| extensions.add(&self.round, consents));
        }
        are_valid
    }

    /// Takes a consent that this server's own operator has signed.
    pub(crate) fn take_operators_consent(&self, consent: Signed<Consent>) {
        let cutoff_ms = consent.body.cutoff_ms;
        if self.hear_consents(&[consent]) {
            self.intake.lock().operators_cutoffs_ms.insert(cutoff_ms);
        }
    }

    /// Takes a reading of how this node is doing, and returns since when it knows the board to have had a quorum.
    pub(crate) fn note_reading(&self, reading: Reading) -> u64 {
        let Intake { outage, cutoff, .. } = &mut *self.intake.lock();
        outage.note(reading, cutoff.at_ms);
        outage.quorum_since_ms(reading.now_ms)
    }

    /// Notes that this node is running, and for how long it has not heard a quorum.
    pub(crate) fn note_tick(&self, now_ms: u64, silence_ms: u64) {
        let Intake { outage, cutoff, .. } = &mut *self.intake.lock();
        outage.note_tick(&self.round, now_ms, silence_ms, *cutoff);
        outage.check_pulses(&self.round, now_ms, *cutoff);
    }

    /// Notes that this node's port had fallen behind its callers at `at_ms`.
    pub(crate) fn note_busy(&self, at_ms: u64) {
        let Intake { outage, cutoff, .. } = &mut *self.intake.lock();
        outage.note_busy(at_ms, cutoff.at_ms);
    }

    /// Takes a peer's word on how long the board has had a quorum.
    pub(crate) fn hear_quorum_kept(&self, from: NodeId, kept: QuorumKept) {
        self.intake.lock().outage.hear(&self.round, from, kept);
    }

    /// Whether the seal waits for servers that want a later cutoff.
    pub(crate) fn is_seal_held_back(&self, now_ms: u64) -> bool {
        self.intake.lock().is_seal_held_back(now_ms)
    }

    /// Consents to a later cutoff, if this server has had trouble near the present one. See [`outage`](crate::drain::outage).
    pub(super) fn consent_if_cause(&self, intake: &mut Intake, tick: &Tick) {
        let Some(me) = self.round.as_server(self.me) else { return };
        let Some(cutoff_ms) = intake.rung_wanted(tick.now_ms) else { return };
        if intake.extensions.incomplete_of(me).any(|ms| ms == cutoff_ms) {
            return;
        }
        tracing::warn!(
            cutoff_ms,
            "this server was down, had no quorum or turned members away near the cutoff, or others did, \
             or its clock has jumped, and it consents to a later one"
        );
        let consent = Signed::new(self.round.id(), me, tick.key, Consent { cutoff_ms });
        intake.update_extensions(|extensions| extensions.add(&self.round, &[consent]));
        intake.relay.send_consents_now();
    }

    /// How far an extension to `cutoff_ms` has come at this node.
    pub(crate) fn extension_state(&self, cutoff_ms: u64) -> ExtensionState {
        let (state, intake) = (self.state.read(), self.intake.lock());
        let board = state.progress();
        if board.cutoff_ms() >= cutoff_ms {
            ExtensionState::OnBoard
        } else if board.closed() {
            ExtensionState::TooLate
        } else if intake.cutoff.at_ms < cutoff_ms {
            ExtensionState::Incomplete
        } else if intake.extensions.has_voted_to_seal(board.cutoff_ms()) {
            ExtensionState::HeldAfterSealVote
        } else {
            ExtensionState::Held
        }
    }

    /// Takes what [`Ledger::save_extensions`] wrote before a restart.
    pub(crate) fn load_extensions(&self, disk: &dyn Disk) -> io::Result<()> {
        if let Some(bytes) = disk.note(Note::Extensions) {
            let mut rest = &bytes[..];
            let saved = Extensions::deserialize(&mut rest)?;
            // A note may end here, and then nothing is owed.
            let owed = if rest.is_empty() { Owed::default() } else { borsh::from_slice(rest)? };
            if let Some(extension) = saved.complete() {
                extension.check(&self.round).map_err(io::Error::other)?;
            }
            *self.saved_extensions.lock() = (saved.clone(), owed);
            let mut intake = self.intake.lock();
            intake.update_extensions(|extensions| *extensions = saved);
            intake.outage.owed = owed;
        }
        Ok(())
    }

    /// Writes to the journal the extension that this node holds, whether it has voted to seal, and what it owes for
    /// a jump, if that has changed.
    pub(crate) fn save_extensions(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut saved = self.saved_extensions.lock();
        let current = {
            let intake = self.intake.lock();
            (intake.extensions.to_save(), intake.outage.owed)
        };
        if *saved != current {
            disk.write_note(Note::Extensions, &borsh::to_vec(&current)?)?;
            *saved = current;
        }
        Ok(())
    }
}
