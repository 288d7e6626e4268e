//! Dividing a verification among machines. Each replays the whole board, and does a share of the arithmetic.

use std::{fmt, str::FromStr};

use parmix_crypto::Digest;
use parmix_protocol::{OfferId, Place, chain::Extent, result::RoundResult};
use serde::{Deserialize, Serialize};

use crate::Record;

/// With more, most shares would have no batch.
const MOST_SHARES: usize = 1024;

/// One of several equal parts of the work. It is written as `2/8`, counting from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Share {
    /// Which part, from 0.
    pub index: usize,
    /// How many there are.
    pub count: usize,
}

/// A record that passed every check.
pub struct Verified {
    pub(crate) record: Record,
    pub(crate) result: RoundResult,
}

/// A record in which one share of the checks found no flaw.
pub struct VerifiedShare {
    pub(crate) share: Share,
    pub(crate) verified: Verified,
}

impl Share {
    /// All the work.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(super) fn has_entry(self, place: Place) -> bool {
        self.has(place.height.wrapping_add(place.index.into()))
    }

    /// A batch's steps stay together, since each reads what the one before has written.
    pub(super) fn has_offer(self, id: OfferId) -> bool {
        self.has(id.task.batch().0.into())
    }

    fn has(self, number: u64) -> bool {
        number % self.count as u64 == self.index as u64
    }
}

impl VerifiedShare {
    /// The share.
    pub fn share(&self) -> Share {
        self.share
    }

    /// Names the record. A round can have several, and shares add up only if they are of the same one.
    pub fn record_name(&self) -> Digest {
        let state = &self.verified.record.state;
        let is_whole = u8::from(state.extent() == Extent::Whole);
        Digest::tagged("parmix v4 record", &[&state.tip().0, &[is_whole]])
    }

    /// What holds if every other share of this record passes too.
    pub fn if_all_pass(&self) -> &Verified {
        &self.verified
    }

    /// The verified record, if this share was all the work.
    pub fn into_whole(self) -> Option<Verified> {
        (self.share == Share::WHOLE).then_some(self.verified)
    }
}

impl From<Verified> for VerifiedShare {
    fn from(verified: Verified) -> Self {
        Self { share: Share::WHOLE, verified }
    }
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |digits: &str| digits.trim().parse::<usize>().ok();
        match text.split_once('/').and_then(|(own, count)| number(own).zip(number(count))) {
            Some((own @ 1.., count @ ..=MOST_SHARES)) if own <= count => {
                Ok(Self { index: own - 1, count })
            }
            _ => Err(format!(
                "write it like 2/8, for the second of eight shares; there can be {MOST_SHARES} at most"
            )),
        }
    }
}

impl TryFrom<String> for Share {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Share> for String {
    fn from(share: Share) -> Self {
        share.to_string()
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index + 1, self.count)
    }
}
