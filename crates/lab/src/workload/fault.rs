//! The lines of `faults.jsonl`.

use std::{fmt, str::FromStr};

use anyhow::{Error, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Round, Share};

/// A fault or a lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, try_from = "Value")]
pub enum FaultLine {
    /// Something is done to a node.
    Timed(Fault),
    /// A server lies.
    Dishonest(Misbehaviour),
    /// An outsider floods the servers. It is not one of the T faults.
    Flood(Flood),
    /// Members cannot reach the nodes, which still reach each other. It is not one of the T faults.
    CutMembers(MemberCut),
}

/// Something that is done to a node at some moment of the round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// The moment that `at_ms` counts from.
    pub after: Moment,
    /// May be negative after `open`, `close` and `cutoff`, whose times are known beforehand.
    #[serde(default, deserialize_with = "super::whole_ms")]
    pub at_ms: i64,
    /// The node: a server or a witness.
    pub server: usize,
    /// What is done to it.
    #[serde(flatten)]
    pub harm: Harm,
    /// How long it lasts; for good, if absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub for_ms: Option<u64>,
}

/// What a fault does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase")]
pub enum Harm {
    /// SIGKILL.
    Kill {
        /// What it finds when it starts again.
        #[serde(default)]
        disk: Disk,
        /// The moment that an old or restored disk goes back to. If absent, it is open, or setup for
        /// a fault that is timed from setup.
        #[serde(skip_serializing_if = "Option::is_none")]
        snapshot: Option<Moment>,
    },
    /// SIGSTOP.
    Pause,
    /// It runs only some of the time.
    Slow {
        /// How much of the time. If absent, a tenth.
        #[serde(skip_serializing_if = "Option::is_none")]
        share: Option<Share>,
    },
    /// Each of its syncs takes longer.
    #[serde(rename = "slow-disk")]
    SlowDisk {
        /// How much longer.
        by_ms: u32,
    },
    /// Its clock is wrong.
    Skew {
        /// Ahead, if positive.
        by_ms: i64,
    },
    /// Its traffic is lost.
    Cut {
        /// Only the links to these nodes. If absent, all links, and its clients too.
        #[serde(skip_serializing_if = "Option::is_none")]
        peers: Option<Vec<usize>>,
        /// Only what it sends.
        #[serde(default)]
        one_way: bool,
    },
}

/// What a killed node finds on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    /// Everything.
    #[default]
    Kept,
    /// No data folder.
    Empty,
    /// An earlier data folder.
    Old,
    /// Only a backup of its secrets.
    Restored,
}

/// One lie of a dishonest server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename = "misbehave")]
pub struct Misbehaviour {
    /// The liar.
    pub server: usize,
    /// The lie's name, as `parmix-liar --as` takes it.
    #[serde(rename = "as")]
    pub lie: String,
    /// The server is honest until then.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<Moment>,
}

/// An attack on the servers' public ports, by someone who has no credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename = "flood")]
pub struct Flood {
    /// The moment that `at_ms` counts from.
    pub after: Moment,
    /// May be negative after `open`, `close` and `cutoff`.
    #[serde(default, deserialize_with = "super::whole_ms")]
    pub at_ms: i64,
    /// How long it lasts; for good, if absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub for_ms: Option<u64>,
    /// What it sends.
    #[serde(rename = "as")]
    pub kind: FloodKind,
    /// How many addresses it comes from.
    #[serde(default = "Flood::default_addresses")]
    pub addresses: u32,
    /// Whether those are the first of the browsers' own addresses, and so include all that members share.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub among_members: bool,
    /// Its only target. If absent, it floods every server.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub server: Option<usize>,
}

/// An outage between members and all the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "do", rename = "cut-members")]
pub struct MemberCut {
    /// The moment that `at_ms` counts from.
    pub after: Moment,
    /// May be negative after `open`, `close` and `cutoff`.
    #[serde(default, deserialize_with = "super::whole_ms")]
    pub at_ms: i64,
    /// How long it lasts; for good, if absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub for_ms: Option<u64>,
    /// The browsers that it cuts off, by the places of their requests in the order of time.
    #[serde(default = "MemberCut::default_share")]
    pub share: Share,
}

impl MemberCut {
    fn default_share() -> Share {
        Share::ALL
    }
}

/// What a flood sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FloodKind {
    /// The first message of a TLS handshake, over and over.
    Handshakes,
    /// Connections that fall silent.
    Idle,
    /// Ballots with false signatures.
    Forgeries,
    /// Requests for all that is public.
    Reads,
    /// One thread of each of the others.
    All,
}

impl Flood {
    /// More would leave the loopback range.
    const MAX_ADDRESSES: u32 = 1 << 21;

    pub(crate) fn default_addresses() -> u32 {
        1000
    }
}

/// A point in a round that faults are timed from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Moment {
    /// The nodes are about to start for the first time, and no key has been made.
    Setup,
    /// The window opens.
    Open,
    /// The window ends, and the closing period begins.
    Close,
    /// The manifest's cutoff.
    Cutoff,
    /// The first batch starts this shuffle step.
    Step(u16),
    /// Another node first sees this server's shuffle for this step.
    Offer(u16),
    /// Decryption starts.
    Decrypt,
    /// With comments apart: the answers are published, and the comments' mix begins.
    Comments,
    /// An honest node first serves the result.
    Result,
}

impl Fault {
    /// Whether it makes its node one of the faulty. A disk that is only as slow as a cheap one excuses nothing.
    pub fn is_failure(&self) -> bool {
        const CHEAP_DISK_MS: u32 = 20;
        !matches!(self.harm, Harm::SlowDisk { by_ms: ..=CHEAP_DISK_MS })
    }

    /// Whether the node comes back without some of its blobs.
    pub fn loses_data(&self) -> bool {
        matches!(self.harm, Harm::Kill { disk, .. } if disk != Disk::Kept)
    }

    /// The moment at which this fault needs a copy of the node's disk, if it needs one.
    pub fn snapshot(&self) -> Option<Moment> {
        let Harm::Kill { disk: Disk::Old | Disk::Restored, snapshot } = self.harm else {
            return None;
        };
        Some(snapshot.unwrap_or(if self.after == Moment::Setup {
            self.after
        } else {
            Moment::Open
        }))
    }
}

impl FaultLine {
    pub(super) fn check(&self, round: &Round) -> Result<()> {
        let (mut nodes, moments) = match self {
            Self::Timed(fault) => (vec![fault.server], [Some(fault.after), fault.snapshot()]),
            Self::Dishonest(lie) => (vec![lie.server], [lie.from, None]),
            Self::Flood(flood) => {
                let most = Flood::MAX_ADDRESSES;
                ensure!(
                    (1..=most).contains(&flood.addresses),
                    "addresses must be from 1 to {most}"
                );
                (Vec::from_iter(flood.server), [Some(flood.after), None])
            }
            Self::CutMembers(cut) => {
                ensure!(
                    cut.share == Share::ALL || round.has_browsers(),
                    "the library's clients are all one, so a share of them cannot be cut off; play browsers"
                );
                ensure!(
                    !matches!(cut.after, Moment::Offer(_)),
                    "cut-members names no server, so it cannot wait for one's offer"
                );
                (Vec::new(), [Some(cut.after), None])
            }
        };
        if let Self::Timed(Fault { harm: Harm::Cut { peers: Some(peers), .. }, .. }) = self {
            nodes.extend(peers);
        }
        for node in nodes {
            ensure!(node < round.nodes(), "there is no node {node}");
        }
        for moment in moments {
            if let Some(Moment::Step(step) | Moment::Offer(step)) = moment {
                ensure!(usize::from(step) < round.steps(), "there is no step {step}");
            }
        }
        Ok(())
    }
}

// An untagged enum would answer every mistake with "did not match any variant".
impl TryFrom<Value> for FaultLine {
    type Error = serde_json::Error;

    fn try_from(line: Value) -> Result<Self, Self::Error> {
        match line.get("do").and_then(Value::as_str) {
            Some("misbehave") => serde_json::from_value(line).map(Self::Dishonest),
            Some("flood") => serde_json::from_value(line).map(Self::Flood),
            Some("cut-members") if line.get("server").is_some_and(|server| !server.is_null()) => {
                Err(serde::de::Error::custom(
                    "cut-members takes no server: it cuts off all of them",
                ))
            }
            Some("cut-members") => serde_json::from_value(line).map(Self::CutMembers),
            _ => serde_json::from_value(line).map(Self::Timed),
        }
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Setup => f.write_str("setup"),
            Self::Open => f.write_str("open"),
            Self::Close => f.write_str("close"),
            Self::Cutoff => f.write_str("cutoff"),
            Self::Step(step) => write!(f, "step:{step}"),
            Self::Offer(step) => write!(f, "offer:{step}"),
            Self::Decrypt => f.write_str("decrypt"),
            Self::Comments => f.write_str("comments"),
            Self::Result => f.write_str("result"),
        }
    }
}

impl FromStr for Moment {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match (text, text.split_once(':').map(|(name, step)| (name, step.parse()))) {
            ("setup", _) => Self::Setup,
            ("open", _) => Self::Open,
            ("close", _) => Self::Close,
            ("cutoff", _) => Self::Cutoff,
            ("decrypt", _) => Self::Decrypt,
            ("comments", _) => Self::Comments,
            ("result", _) => Self::Result,
            (_, Some(("step", Ok(step)))) => Self::Step(step),
            (_, Some(("offer", Ok(step)))) => Self::Offer(step),
            _ => bail!(
                "{text:?} is no moment: use setup, open, close, cutoff, step:K, offer:K, decrypt, comments or result"
            ),
        })
    }
}

impl TryFrom<String> for Moment {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Moment> for String {
    fn from(moment: Moment) -> Self {
        moment.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kind_of_fault_is_read_and_written_back_the_same() {
        for line in [
            r#"{"after":"step:3","at_ms":200,"server":4,"do":"kill","disk":"kept","for_ms":5000}"#,
            r#"{"after":"decrypt","at_ms":0,"server":4,"do":"kill","disk":"old","snapshot":"close"}"#,
            r#"{"after":"offer:0","at_ms":0,"server":1,"do":"pause"}"#,
            r#"{"after":"close","at_ms":-500,"server":1,"do":"slow","for_ms":1}"#,
            r#"{"after":"cutoff","at_ms":-500,"server":1,"do":"pause"}"#,
            r#"{"after":"open","at_ms":0,"server":1,"do":"skew","by_ms":-60000}"#,
            r#"{"after":"open","at_ms":0,"server":1,"do":"cut","peers":[0,2],"one_way":true}"#,
            r#"{"after":"close","at_ms":-500,"server":1,"do":"slow","share":0.5}"#,
            r#"{"after":"open","at_ms":0,"server":1,"do":"slow-disk","by_ms":10}"#,
            r#"{"do":"cut-members","after":"close","at_ms":-2000,"for_ms":9000,"share":0.25}"#,
            r#"{"do":"misbehave","server":2,"as":"drop","from":"step:1"}"#,
            r#"{"do":"flood","after":"close","at_ms":-60000,"for_ms":90000,"as":"idle","addresses":9}"#,
        ] {
            let fault: FaultLine = serde_json::from_str(line).unwrap();
            assert_eq!(serde_json::to_string(&fault).unwrap(), line);
        }
    }

    #[test]
    fn a_disk_is_a_failure_only_if_it_is_slower_than_a_cheap_one() {
        let (after, at_ms, server, for_ms) = (Moment::Open, 0, 0, None);
        let slow = |by_ms| Fault { after, at_ms, server, harm: Harm::SlowDisk { by_ms }, for_ms };
        assert!(!slow(20).is_failure() && slow(21).is_failure());
    }

    #[test]
    fn a_mistake_in_a_fault_is_named() {
        for (line, named) in [
            (r#"{"after": "step", "server": 4, "do": "pause"}"#, "\"step\" is no moment"),
            (
                r#"{"after": "open", "server": 4, "do": "slow", "share": 0}"#,
                "share must be above 0",
            ),
            (r#"{"after": "open", "do": "cut-members", "share": 50}"#, "at most 1, not 50"),
            (r#"{"after": "open", "server": 4, "do": "cut-members"}"#, "takes no server"),
        ] {
            let error = serde_json::from_str::<FaultLine>(line).unwrap_err().to_string();
            assert!(error.contains(named), "{error}");
        }
    }
}
