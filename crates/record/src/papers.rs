//! The files that tie a round to its register, and to its series.

use parmix_crypto::Digest;
use parmix_protocol::{
    Round,
    register::{Register, RegisterError, Series},
};

use crate::{Error, Flaw};

/// The register's file.
pub const REGISTER: &str = "register.json";
/// The series' file.
pub const SERIES: &str = "series.json";

/// A file that a manifest names by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Paper {
    /// `register.json`.
    Register(Digest),
    /// `series.json`.
    Series(Digest),
}

impl Paper {
    /// Those that belong in a round's record.
    pub fn of(round: &Round) -> impl Iterator<Item = Self> + use<> {
        let manifest = round.manifest();
        let register = manifest.register.map(|register| Self::Register(register.0));
        register.into_iter().chain(manifest.series.map(|series| Self::Series(series.id)))
    }

    /// Its name in a record.
    pub fn file_name(self) -> &'static str {
        match self {
            Self::Register(_) => REGISTER,
            Self::Series(_) => SERIES,
        }
    }

    /// Where a node serves it, under the round's address.
    pub fn path(self) -> &'static str {
        match self {
            Self::Register(_) => "/v1/register",
            Self::Series(_) => "/v1/series",
        }
    }

    /// Checks that a round fits the register, and is one of the series, that `read` gives.
    pub fn check_fit<B: AsRef<[u8]>>(
        round: &Round,
        mut read: impl FnMut(Self) -> Result<B, Error>,
    ) -> Result<(), Error> {
        let mut papers = Self::of(round);
        let Some(register) = papers.next() else { return Ok(()) };
        let register = Register::parse(read(register)?.as_ref()).map_err(Flaw::from)?;
        register.fits(round.manifest()).map_err(Flaw::from)?;
        if let Some(series) = papers.next() {
            let series = Series::parse(read(series)?.as_ref()).map_err(Flaw::from)?;
            series.made(&register, round.manifest()).map_err(Flaw::from)?;
        }
        Ok(())
    }

    /// Checks that `bytes` are this file.
    pub fn check(self, bytes: &[u8]) -> Result<(), RegisterError> {
        match self {
            Self::Register(id) if Register::parse(bytes)?.id().0 != id => {
                Err(RegisterError::Misfit("register"))
            }
            Self::Series(id) if Series::parse(bytes)?.id() != id => {
                Err(RegisterError::Misfit("series"))
            }
            _ => Ok(()),
        }
    }
}
