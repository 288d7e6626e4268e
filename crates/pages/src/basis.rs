//! The register that pages pin.

use parmix_protocol::{
    Round,
    manifest::Manifest,
    register::{Register, RegisterError, RegisterFile, RegisterId, Series},
};
use serde::{Deserialize, Serialize};

/// What pages are built for: a register, and the round or the series with which it began.
///
/// They serve every round of that register. The first gives them their title, their languages and their contact until
/// a round has opened, and they hold its manifest so that no member has to fetch it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Basis {
    /// Absent for a round of version 3, which the checker and the audit page can still read.
    pub(crate) register: Option<RegisterFile>,
    /// A round's manifest, or a series' template.
    pub(crate) manifest: Manifest,
    is_series: bool,
}

impl Basis {
    /// `register` must be the one that the manifest names. Without it, this serves only to find the pages' words.
    pub fn of_round(register: Option<&Register>, round: &Round) -> Self {
        let register = register.map(|register| register.file().clone());
        Self { register, manifest: round.manifest().clone(), is_series: false }
    }

    /// The same for a series.
    pub fn of_series(register: Option<&Register>, series: &Series) -> Self {
        let manifest = series.file().template.clone();
        Self {
            register: register.map(|register| register.file().clone()),
            manifest,
            is_series: true,
        }
    }

    /// The first round's manifest, or the series' template.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Whether the pages speak of messages, and not of ballots. Every round of a series has a question.
    pub fn is_for_messages(&self) -> bool {
        !self.is_series && !self.manifest.form.has_questions()
    }

    /// The register that the pages pin, once it is checked that the manifest fits it.
    pub fn register(&self) -> Result<Option<RegisterId>, RegisterError> {
        let Some(file) = &self.register else { return Ok(None) };
        let register = Register::new(file.clone())?;
        register.fits(&self.manifest)?;
        Ok(Some(register.id()))
    }

    /// The round whose manifest the pages hold.
    pub fn round(&self) -> Option<Round> {
        Round::new(self.manifest.clone()).ok().filter(|_| !self.is_series)
    }
}
