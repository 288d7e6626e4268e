//! The lines of `clients.jsonl`.

use anyhow::{Result, ensure};
use parmix_protocol::ballot::Ballot;
use serde::{Deserialize, Serialize};

use super::Round;

/// One thing that a client sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Unique in the workload.
    pub id: i64,
    /// When it is due, from open.
    #[serde(deserialize_with = "super::whole_ms")]
    pub at_ms: i64,
    /// Whether it is sent at `at_ms` even past the window, as a request in the closing period must be.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub exact: bool,
    /// The server that is tried first.
    pub via: u16,
    /// What is sent.
    #[serde(flatten)]
    pub action: Action,
}

/// What a request sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase")]
#[expect(missing_docs, reason = "the fields are named in each variant's description")]
pub enum Action {
    /// `member`'s well-formed `vote`. If `known`, the attacker recognizes it by its comment.
    Submit {
        member: u32,
        #[serde(flatten, with = "Vote")]
        vote: Ballot,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        known: bool,
    },
    /// The same, which the holder of `member`'s proxy signs.
    Proxy {
        member: u32,
        #[serde(flatten, with = "Vote")]
        vote: Ballot,
    },
    /// A `vote` for `member`, signed as by proxy `by` a member who holds no proxy of theirs.
    Pretender {
        member: u32,
        by: u32,
        #[serde(flatten, with = "Vote")]
        vote: Ballot,
    },
    /// The `vote` of a `member` who is outside the round's electorate.
    Outsider {
        member: u32,
        #[serde(flatten, with = "Vote")]
        vote: Ballot,
    },
    /// The very bytes `of` another request.
    Resend { of: i64 },
    /// `member`'s well-formed submission of a plaintext that is no ballot.
    Garbage { member: u32 },
    /// The ciphertext and proof `of` another request, signed by `member`.
    Copy { member: u32, of: i64, how: Copying },
    /// A broken submission that `member` has rightly signed.
    Mangled { member: u32, how: Mangling },
    /// A `vote` signed by a key that is not on the roll.
    Stranger {
        #[serde(flatten, with = "Vote")]
        vote: Ballot,
    },
    /// `member`'s `vote` in another round.
    Foreign {
        member: u32,
        #[serde(flatten, with = "Vote")]
        vote: Ballot,
    },
    /// These bytes.
    Raw {
        #[serde(with = "hex")]
        hex: Vec<u8>,
    },
}

/// A ballot as a workload may write it: a round without questions or comments can leave them out.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Ballot")]
struct Vote {
    #[serde(default)]
    choices: Vec<Vec<u16>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    local: Vec<Vec<u16>>,
    #[serde(default)]
    comment: String,
}

/// How a copy is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Copying {
    /// Byte for byte.
    Verbatim,
    /// Re-encrypted, so that no point is the same.
    Rerandomized,
}

/// How a submission is broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mangling {
    /// Its proof is false.
    Proof,
    /// One point is not canonical.
    Point,
    /// It has one point too many.
    Width,
}

impl Action {
    /// The member whose slot it is for, if the request names one.
    pub fn member(&self) -> Option<u32> {
        match *self {
            Self::Submit { member, .. }
            | Self::Proxy { member, .. }
            | Self::Pretender { member, .. }
            | Self::Outsider { member, .. }
            | Self::Garbage { member }
            | Self::Copy { member, .. }
            | Self::Mangled { member, .. }
            | Self::Foreign { member, .. } => Some(member),
            Self::Resend { .. } | Self::Stranger { .. } | Self::Raw { .. } => None,
        }
    }

    /// The request whose bytes this one is made from, if any.
    pub fn quotes(&self) -> Option<i64> {
        match *self {
            Self::Resend { of } | Self::Copy { of, .. } => Some(of),
            _ => None,
        }
    }

    /// The ballot that the request names, if any.
    pub fn ballot(&self) -> Option<&Ballot> {
        match self {
            Self::Submit { vote, .. }
            | Self::Proxy { vote, .. }
            | Self::Pretender { vote, .. }
            | Self::Outsider { vote, .. }
            | Self::Stranger { vote }
            | Self::Foreign { vote, .. } => Some(vote),
            _ => None,
        }
    }
}

impl Request {
    /// When it is sent, from open. One that is past the window is as late for the cutoff as it is for the close.
    pub fn sending_ms(&self, round: &Round) -> i64 {
        let is_put_off = self.at_ms > round.window_ms() as i64 && !self.exact;
        self.at_ms.saturating_add(if is_put_off { round.closing_ms() as i64 } else { 0 })
    }

    pub(super) fn check(&self, round: &Round) -> Result<()> {
        ensure!(usize::from(self.via) < round.nodes(), "there is no server {}", self.via);
        if let Some(member) = self.action.member() {
            ensure!(member < round.members, "the roll has no member {member}");
        }
        match self.action {
            Action::Proxy { member, .. } => {
                ensure!(round.holder_of(member).is_some(), "member {member} has given no proxy")
            }
            Action::Pretender { member, by, .. } => {
                ensure!(
                    by < round.members && round.holder_of(member) != Some(by),
                    "{by} is no member, or holds that proxy"
                )
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_request_is_read_and_written_back_the_same() {
        for fields in [
            r#""do":"submit","member":1,"choices":[[0],[]],"comment":"a\u0000é","known":true"#,
            r#""do":"proxy","member":1,"choices":[[0]],"comment":"""#,
            r#""do":"pretender","member":1,"by":2,"choices":[[0]],"comment":"""#,
            r#""do":"outsider","member":1,"choices":[[0]],"comment":"""#,
            r#""do":"resend","of":3"#,
            r#""do":"garbage","member":1"#,
            r#""do":"copy","member":1,"of":3,"how":"rerandomized""#,
            r#""do":"mangled","member":1,"how":"width""#,
            r#""do":"stranger","choices":[],"comment":"""#,
            r#""do":"foreign","member":1,"choices":[[2]],"comment":"x""#,
            r#""do":"raw","hex":"00ff""#,
        ] {
            let line = format!(r#"{{"id":7,"at_ms":20,"via":2,{fields}}}"#);
            let request: Request = serde_json::from_str(&line).unwrap();
            assert_eq!(serde_json::to_string(&request).unwrap(), line);
        }
    }
}
