//! The course of an [early seal](crate::early): its coin, and the real seal's decision on its work.

use std::{collections::BTreeMap, sync::Arc};

use parmix_crypto::{Digest, ServerId, coin::CoinShare};

use super::Mix;
use crate::{
    Round,
    constituency::Turnout,
    early::EarlyPlan,
    partition::{self, TrackPlan},
};

/// An early seal with enough inputs to mix.
#[derive(Clone)]
pub(super) struct EarlySeal {
    /// What its coin is opened on.
    pub root: Digest,
    pub plan: EarlyPlan,
    pub coin_shares: BTreeMap<ServerId, CoinShare>,
    /// The early work, once the real seal has dropped it.
    pub dropped: Option<Arc<Mix>>,
}

impl EarlySeal {
    /// The early seal after block `parent`.
    pub fn new(round: &Round, turnout: &[Turnout], parent: Digest) -> Option<Self> {
        let plan = partition::early_plan(round, turnout)?;
        let root = Digest::tagged("parmix v4 early seal", &[&parent.0]);
        Some(Self { root, plan, coin_shares: BTreeMap::new(), dropped: None })
    }

    /// Decides on the early `mix` at the real seal, and returns it if it is kept. A round that must abort has no `tracks`.
    pub fn decide(
        &mut self,
        round: &Round,
        turnout: &[Turnout],
        mix: Mix,
        tracks: Option<&mut [TrackPlan]>,
    ) -> Option<Mix> {
        if let Some(tracks) = tracks {
            let late_batches = partition::late_batches(round, turnout, self.plan);
            let early = Vec::from_iter(mix.tracks().map(|track| track.layout()));
            partition::follow_early_work(tracks, &early, late_batches);
            if late_batches.is_some() {
                return Some(mix);
            }
        }
        self.dropped = Some(Arc::new(mix));
        None
    }
}
