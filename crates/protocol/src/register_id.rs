//! The id of a register.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, RoundId};
use serde::{Deserialize, Serialize};

/// The hash of a `register.json`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct RegisterId(pub Digest);

impl RegisterId {
    /// The id where it takes the place of a round's: in votes, refusals, credentials and changes.
    pub fn as_round(self) -> RoundId {
        RoundId(self.0)
    }
}

impl fmt::Display for RegisterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for RegisterId {
    type Err = <Digest as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}
