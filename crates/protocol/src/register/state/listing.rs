//! The list of a register's rounds and series, and how each stands.

use std::{collections::BTreeSet, num::NonZeroU16, sync::Arc};

use parmix_crypto::{Digest, RoundId, ServerId};
use serde::{Deserialize, Serialize};

use super::{File, RegisterState, Series};
use crate::{Invalid, Reason, Round};

/// How a round or a series stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// It waits for its text or for approvals.
    Proposed,
    /// Its file was invalid.
    Void,
    /// It never opened, and the organiser, a correction or the end of its series took it back.
    Withdrawn,
    /// A round's chain has begun, or a series takes calls.
    Approved,
    /// A round takes ballots.
    Open,
    /// A round's inputs are fixed. It may have a result.
    Sealed,
    /// A round ended undecrypted.
    Aborted,
    /// A round has its result, and its key is retired.
    Retired,
    /// A majority of the servers has ended a series.
    Ended,
}

impl Standing {
    /// Whether it can never change again. A round's chain then takes nothing more.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Proposed | Self::Approved | Self::Open | Self::Sealed)
    }

    /// Whether a round that stands so repeats the register's changes.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Approved | Self::Open)
    }
}

/// All that a register remembers of a round or a series that has come to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listed {
    /// Its id.
    pub id: Digest,
    /// Whether it is a series, and not a round.
    pub is_series: bool,
    /// How it stands.
    pub standing: Standing,
    /// Whether it has had an opening.
    pub has_opened: bool,
    /// Its place among the register's openings.
    pub opened_at: Option<NonZeroU16>,
    /// The position of the first of the rounds that follow each other. They are all one vote. One that came
    /// with a handover has a number above all positions.
    pub vote: u16,
    pub(super) name: Option<[u8; 8]>,
}

impl Listed {
    /// A round's name, as in `/rounds/{name}`, once its manifest is known.
    pub fn name(&self) -> Option<String> {
        self.name.map(hex::encode)
    }
}

pub(super) fn name_of(round: &Round) -> Option<[u8; 8]> {
    round.manifest().nonce.0.first_chunk().copied()
}

impl RegisterState {
    /// Every round and series that there has been, in the order of their proposals and calls.
    pub fn listed(&self) -> &[Listed] {
        &self.listed
    }

    pub(super) fn find(&self, id: Digest) -> Option<&Listed> {
        self.listed.iter().rfind(|listed| listed.id == id)
    }

    pub(super) fn vote_of(&self, round: RoundId) -> Option<u16> {
        self.find(round.0).map(|listed| listed.vote).or(self.carried.get(&round).copied())
    }

    pub(super) fn find_mut(&mut self, id: Digest) -> Option<&mut Listed> {
        Arc::make_mut(&mut self.listed).iter_mut().rfind(|listed| listed.id == id)
    }

    /// The last round that was listed before this one.
    pub fn listed_before(&self, round: RoundId) -> Option<RoundId> {
        let earlier = self.listed.iter().take_while(|listed| listed.id != round.0);
        earlier.filter(|listed| !listed.is_series).last().map(|listed| RoundId(listed.id))
    }

    /// How a round or a series stands, if it is listed.
    pub fn standing(&self, id: Digest) -> Option<Standing> {
        self.find(id).map(|listed| listed.standing)
    }

    /// The servers that have approved it. They are forgotten once its standing is final.
    pub fn approvals(&self, id: Digest) -> BTreeSet<ServerId> {
        self.live.get(&id).map(|live| live.approvals.clone()).unwrap_or_default()
    }

    /// A round whose manifest is whole, until its standing is final.
    pub fn round(&self, id: RoundId) -> Option<&Arc<Round>> {
        match &self.live.get(&id.0)?.file {
            File::Round { round, .. } => Some(round),
            _ => None,
        }
    }

    /// The same for a series.
    pub fn series(&self, id: Digest) -> Option<&Arc<Series>> {
        match &self.live.get(&id)?.file {
            File::Series { series, .. } => Some(series),
            _ => None,
        }
    }

    /// The rounds whose chains have begun and not ended, by ascending id.
    pub fn live_rounds(&self) -> impl Iterator<Item = &Arc<Round>> {
        let rounds = self.live.keys().filter_map(|&id| self.round(RoundId(id)));
        rounds.filter(|round| self.standing(round.id().0) != Some(Standing::Proposed))
    }

    /// Those of them that repeat the register's changes.
    pub fn pending_rounds(&self) -> impl Iterator<Item = &Arc<Round>> {
        self.live_rounds()
            .filter(|round| self.standing(round.id().0).is_some_and(Standing::is_pending))
    }

    /// Why an act cannot find its round or series: that has either ended, or is yet to come.
    pub(super) fn absent(&self, id: Digest) -> Invalid {
        match self.live.get(&id).map(|live| &live.file) {
            None if self.find(id).is_some() => Reason::Settled.into(),
            None | Some(File::Partial(_)) => Invalid::OutOfTurn,
            // A round was taken for a series, or a series for a round.
            Some(_) => Reason::Malformed.into(),
        }
    }

    pub(super) fn is_name_taken(&self, round: &Round) -> bool {
        self.listed.iter().any(|listed| listed.name == name_of(round))
    }

    /// The one place where a standing changes, and the stage with it.
    pub(super) fn set_standing(&mut self, id: Digest, next: Standing) {
        let openings = self.listed.iter().filter(|listed| listed.has_opened).count() as u16;
        let Some(listed) = self.find_mut(id) else { return };
        let before = std::mem::replace(&mut listed.standing, next);
        listed.has_opened |= next == Standing::Open;
        let is_round = !listed.is_series;
        match (before, next) {
            (_, Standing::Open) => {
                listed.opened_at = NonZeroU16::new(openings + 1);
                self.stage += 1;
                self.opening = Some((self.stage, RoundId(id)));
            }
            (Standing::Open, _) => self.stage += 1,
            // Its marks may have refused a change, which nobody must be able to replay now.
            (Standing::Approved, _) if is_round => self.stage += 2,
            _ => {}
        }
        if next.is_final() {
            self.live.remove(&id);
        }
    }
}
