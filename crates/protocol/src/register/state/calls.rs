//! A series on the board (spec 5.5): prekeys, calls, closes and its end.

use std::{collections::BTreeSet, sync::Arc};

use parmix_crypto::{BoxKey, Digest, RoundId, ServerId};

use super::{File, MAX_WAITING, RegisterState, Standing, in_turn};
use crate::{Invalid, Reason, register::Call};

/// The most box keys that a server keeps ready.
pub const MAX_PREKEYS: usize = 8;
/// A server may post two lists for each round and series, and this many more, such as after the loss of its disk.
const SPARE_LISTS: usize = 64;

/// The box keys that one server has ready.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Prekeys {
    /// How many lists it has posted.
    pub serial: u32,
    /// The keys that no call has taken, oldest first.
    pub keys: Vec<BoxKey>,
}

impl RegisterState {
    /// A server's prekeys.
    pub fn prekeys(&self, server: ServerId) -> Option<&Prekeys> {
        self.prekeys.get(server.index())
    }

    /// How many calls there have been, of all series.
    pub fn calls(&self) -> u32 {
        self.calls
    }

    /// The number that a series' next call must have.
    pub fn next_call(&self, series: Digest) -> Option<u32> {
        match self.live.get(&series)?.file {
            File::Series { called, .. } => Some(called + 1),
            _ => None,
        }
    }

    /// The servers that have asked to end a series, until it has ended.
    pub fn enders(&self, series: Digest) -> BTreeSet<ServerId> {
        match self.live.get(&series).map(|live| &live.file) {
            Some(File::Series { enders, .. }) => enders.clone(),
            _ => BTreeSet::new(),
        }
    }

    pub(super) fn replace_prekeys(
        &mut self,
        server: ServerId,
        calls: u32,
        serial: u32,
        keys: &[BoxKey],
    ) -> Result<(), Invalid> {
        if keys.len() > MAX_PREKEYS || !keys.iter().all(BoxKey::is_valid) {
            return Err(Reason::Malformed.into());
        }
        in_turn(calls, self.calls)?;
        let prekeys =
            Arc::make_mut(&mut self.prekeys).get_mut(server.index()).ok_or(Reason::BadSignature)?;
        in_turn(serial, prekeys.serial)?;
        if serial as usize >= SPARE_LISTS + 2 * self.listed.len() {
            return Err(Invalid::OutOfTurn);
        }
        *prekeys = Prekeys { serial: serial + 1, keys: keys.to_vec() };
        Ok(())
    }

    /// Each server's oldest prekey that is no other key of the called round. A manifest with a repeated key is invalid,
    /// so a liar who listed one could otherwise stop every call.
    fn oldest_prekeys(&self, call: &Call) -> Vec<Option<BoxKey>> {
        let (file, ownerless) =
            (self.register.file(), self.register.servers_for(call.nonce(), &[]));
        let mut used = BTreeSet::from_iter(file.nodes().map(|node| node.key.0));
        used.extend(file.issuing.issuers.iter().map(|issuer| issuer.key.0));
        used.extend(ownerless.iter().filter_map(|server| Some(server.box_key?.0)));
        let mut oldest = Vec::new();
        for prekeys in self.prekeys.iter() {
            oldest.push(prekeys.keys.iter().copied().find(|key| used.insert(key.0)));
        }
        oldest
    }

    fn pending_of(&self, series: Digest) -> Vec<RoundId> {
        let rounds = self.pending_rounds();
        let called =
            rounds.filter(|round| round.manifest().series.is_some_and(|of| of.id == series));
        called.map(|round| round.id()).collect()
    }

    pub(super) fn call(&mut self, call: &Call) -> Result<(), Invalid> {
        let series = self.series(call.series).ok_or(self.absent(call.series))?;
        in_turn(Some(call.number), self.next_call(call.series))?;
        let box_keys = self.oldest_prekeys(call);
        let round =
            series.round(&self.register, call, &box_keys).map_err(|_| Reason::OutsideSeries)?;
        if self.is_name_taken(&round) {
            return Err(Reason::AlreadyDone.into());
        }
        if self.standing(call.series) != Some(Standing::Approved)
            || box_keys.iter().flatten().count() < self.register.approvals_needed()
            || self.pending_of(call.series).len() >= MAX_WAITING
        {
            return Err(Invalid::OutOfTurn);
        }
        let id = round.id().0;
        self.list(
            id,
            None,
            File::Round { round: Arc::new(round), has_close: false, withdrawn: Arc::default() },
        )?;
        self.set_standing(id, Standing::Approved);
        self.calls += 1;
        if let Some(File::Series { called, .. }) = self.file_mut(call.series) {
            *called += 1;
        }
        for (prekeys, taken) in Arc::make_mut(&mut self.prekeys).iter_mut().zip(box_keys) {
            prekeys.keys.retain(|&key| Some(key) != taken);
        }
        Ok(())
    }

    /// The round's own chain judges the time.
    pub(super) fn close(&mut self, round: RoundId) -> Result<(), Invalid> {
        match (self.standing(round.0), self.file_mut(round.0)) {
            (Some(Standing::Open), Some(File::Round { has_close, .. })) => {
                if std::mem::replace(has_close, true) {
                    Err(Reason::AlreadyDone.into())
                } else {
                    Ok(())
                }
            }
            (None | Some(Standing::Proposed | Standing::Approved), _) => Err(Invalid::NotOpen),
            _ => Err(Reason::Closed.into()),
        }
    }

    pub(super) fn end_series(&mut self, id: Digest, server: ServerId) -> Result<(), Invalid> {
        let (absent, majority) = (self.absent(id), self.register.majority());
        let Some(File::Series { enders, .. }) = self.file_mut(id) else { return Err(absent) };
        if !enders.insert(server) {
            return Err(Reason::AlreadyDone.into());
        }
        if enders.len() < majority {
            return Ok(());
        }
        self.set_standing(id, Standing::Ended);
        for round in self.pending_of(id) {
            if self.standing(round.0) == Some(Standing::Approved) {
                self.set_standing(round.0, Standing::Withdrawn);
            }
        }
        Ok(())
    }

    pub(super) fn file_mut(&mut self, id: Digest) -> Option<&mut File> {
        self.live.get_mut(&id).map(|live| &mut live.file)
    }
}
