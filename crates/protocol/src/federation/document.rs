//! The three things that an organiser proposes: a register, a round on it, or a series on it.

use std::sync::Arc;

use borsh::BorshSerialize;
use parmix_crypto::{Digest, sign::SigningKey};
use serde::{Deserialize, Serialize};

use super::{Federation, RoundKeys};
use crate::{
    Round,
    manifest::{Issuing, Manifest, NodeInfo, VERSION},
    register::{
        Register, RegisterError, RegisterFile, Seats, Series, SignedAct, propose_round,
        propose_series,
    },
};

/// Which kind of [`Document`] a proposal is about.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "they are those of `Document`")]
pub enum Kind {
    Register,
    #[default]
    Round,
    Series,
}

/// A checked file that an organiser proposes.
#[derive(Clone)]
pub enum Document {
    /// A `register.json`.
    Register(Arc<Register>),
    /// A `manifest.json`.
    Round(Arc<Round>),
    /// A `series.json`.
    Series(Arc<Series>),
}

impl Kind {
    /// The word for it.
    pub fn noun(self) -> &'static str {
        match self {
            Self::Register => "register",
            Self::Round => "round",
            Self::Series => "series",
        }
    }

    /// What its file is called.
    pub fn file_name(self) -> &'static str {
        match self {
            Self::Register => "register.json",
            Self::Round => "manifest.json",
            Self::Series => "series.json",
        }
    }
}

impl Document {
    /// Reads and checks a file of this kind.
    pub fn parse(kind: Kind, bytes: &[u8]) -> Result<Self, RegisterError> {
        Ok(match kind {
            Kind::Register => Self::Register(Register::parse(bytes)?.into()),
            Kind::Round => Self::Round(Round::parse(bytes)?.into()),
            Kind::Series => Self::Series(Series::parse(bytes)?.into()),
        })
    }

    /// Its kind.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Register(_) => Kind::Register,
            Self::Round(_) => Kind::Round,
            Self::Series(_) => Kind::Series,
        }
    }

    /// Its id. Each kind hashes under its own tag, so no two kinds share one.
    pub fn id(&self) -> Digest {
        match self {
            Self::Register(register) => register.id().0,
            Self::Round(round) => round.id().0,
            Self::Series(series) => series.id(),
        }
    }

    /// The file.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Register(register) => register.file().to_bytes(),
            Self::Round(round) => round.manifest().to_bytes(),
            Self::Series(series) => series.file().to_bytes(),
        }
    }

    /// A round's manifest, or the one that a series gives its rounds.
    pub fn manifest(&self) -> Option<&Manifest> {
        match self {
            Self::Register(_) => None,
            Self::Round(round) => Some(round.manifest()),
            Self::Series(series) => Some(&series.file().template),
        }
    }

    /// The time by which a register must have begun, or the last at which a round or a series can take a ballot.
    pub fn until_ms(&self) -> u64 {
        match self {
            Self::Register(register) => register.file().begin_by_ms,
            Self::Round(round) => round.manifest().times.latest_cutoff_ms,
            Self::Series(series) => {
                let times = series.file().template.times;
                let last_close_ms = series.file().hours.iter().map(|&[_, to]| to).max();
                last_close_ms.unwrap_or(0) + (times.latest_cutoff_ms - times.close_ms)
            }
        }
    }

    /// The acts that put it on its register's board: the organiser's `Propose`, and then the text.
    pub fn acts(&self, organiser: &SigningKey) -> Vec<SignedAct> {
        match (self, self.manifest().and_then(|manifest| manifest.register)) {
            (Self::Round(round), Some(register)) => propose_round(round, register, organiser),
            (Self::Series(series), _) => propose_series(series, organiser),
            _ => Vec::new(),
        }
    }
}

impl Federation {
    /// The servers and the witnesses, as a register lists them.
    pub fn register_nodes(&self) -> (Vec<NodeInfo>, Vec<NodeInfo>) {
        let (mut servers, mut witnesses) = (Vec::new(), Vec::new());
        for node in self.nodes.iter().cloned() {
            let super::Identity { name, key, witness, board, blobs, url } = node;
            let listed = if witness { &mut witnesses } else { &mut servers };
            listed.push(NodeInfo { name, key, box_key: None, board, blobs, url });
        }
        (servers, witnesses)
    }

    /// The register on this federation's nodes that has the roll, the issuers and the constituencies of `manifest`.
    ///
    /// Nothing is encrypted to its `keys`. A node that finds its own still unused knows that it has never voted on that board.
    pub fn register_for(
        &self,
        manifest: &Manifest,
        keys: &RoundKeys,
        begin_by_ms: u64,
        ends_ms: u64,
    ) -> RegisterFile {
        let (servers, witnesses) = self.register_nodes();
        let parts = manifest.form.constituencies.iter();
        RegisterFile {
            version: VERSION,
            name: self.name.clone(),
            nonce: keys.nonce(self),
            tolerate: self.tolerate,
            servers,
            witnesses,
            members: manifest.members,
            roll: manifest.roll,
            issuing: Issuing { paper: 0, ..manifest.issuing.clone() },
            constituencies: parts
                .map(|part| Seats { members: part.members, late_members: part.late_members })
                .collect(),
            organiser: self.organiser,
            begin_by_ms,
            ends_ms,
            previous: None,
        }
    }
}
