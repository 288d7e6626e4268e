//! What servers' statements do to a round, and the ending that they bring about.

use std::{collections::BTreeMap, sync::Arc};

use parmix_crypto::{
    Digest, ServerId,
    coin::{self, CoinShare},
    keygen::RoundKeys,
};

use super::{Ending, Progress, Stage};
use crate::{
    BadExtension, Extension, Invalid, MAX_REASON_BYTES, Place, Remix, Round, SeatHandover, Signed,
    Statement, ballot::Comments, partition, state::Mix,
};

impl Progress {
    pub(super) fn apply(&mut self, signed: &Signed<Statement>, at: Place) -> Result<(), Invalid> {
        let may_follow_a_result =
            matches!(signed.body, Statement::Remix(_) | Statement::Archived { .. });
        if self.ending.is_some() && !may_follow_a_result {
            return Err(Invalid::Ended);
        }
        let had_answers = self.mix.as_ref().is_some_and(Mix::answers_are_published);
        let (server, blamed) = (signed.server, &mut self.blamed);
        let mix = self.mix.as_mut().ok_or(Invalid::OutOfTurn);
        match &signed.body {
            Statement::Deal { part, bytes } => {
                self.keygen.add_part(&self.round, server, *part, bytes, blamed)
            }
            Statement::Key(key) => self.announce_key(key, at),
            Statement::Coin(share) => self.add_coin_share(server, share),
            Statement::EarlyCoin(share) => self.add_early_coin_share(server, share),
            Statement::Speed { deadline_ms, speed } => self.add_speed(server, *deadline_ms, *speed),
            Statement::Offer(offer) => mix?.add_offer(server, offer, blamed),
            Statement::Pledge { batch, step, input } => {
                mix?.add_pledge(server, (*batch, *step), *input)
            }
            &Statement::Handover { batch, first_step, to } => {
                mix?.add_handover((batch, first_step), SeatHandover { from: server, to })
            }
            Statement::Vouch { id, offer, endorsement } => {
                mix?.vouch(server, *id, offer, endorsement, blamed)
            }
            Statement::Accuse { id, offer } => mix?.accuse(server, *id, offer, blamed),
            Statement::Extend(extension) => self.extend(extension),
            Statement::Abort(reason) => self.request_abort(server, reason),
            Statement::Confirm(digest) => mix?.confirm(server, digest),
            Statement::Expose(evidence) => mix?.expose(evidence, blamed),
            Statement::Remix(remix) => self.remix(remix, at),
            // The record must go on ending where it did.
            Statement::Archived { end_height } => return self.archive(server, *end_height, at),
        }?;
        self.keygen.advance(&self.round, self.passed_ms);
        self.ending = self.reached_ending().map(|ending| (ending, at.height));
        if !had_answers && self.mix.as_ref().is_some_and(Mix::answers_are_published) {
            let is_apart = self.round.manifest().form.comments == Comments::Apart;
            self.answers = is_apart.then(|| Arc::new(self.answers_alone(at)));
        }
        Ok(())
    }

    /// The round as the answers' record has it, once they are published or it is aborted.
    pub(in crate::state) fn record_of_answers(&self) -> Option<Self> {
        if self.stage() == Stage::Aborted {
            return Some(Self {
                mix: self.mix.as_ref().map(Mix::without_comments),
                ..self.clone()
            });
        }
        self.answers.as_deref().cloned()
    }

    /// The round as if it had no comments, and ended here.
    fn answers_alone(&self, at: Place) -> Self {
        Self {
            mix: self.mix.as_ref().map(Mix::without_comments),
            ending: Some((Ending::Published, at.height)),
            answers: None,
            reopened: None,
            ..self.clone()
        }
    }

    /// The block of the present result, if there is one and an entry at `at` may follow it.
    fn result_before(&self, at: Place) -> Result<Option<u64>, Invalid> {
        match self.ending {
            None => Ok(None),
            Some((Ending::Published, _)) if self.is_key_retired() => Err(Invalid::KeyRetired),
            // The block of a result is the last of its record, so it must hold nothing that comes after the result.
            Some((Ending::Published, height)) if height < at.height => Ok(Some(height)),
            Some(_) => Err(Invalid::Ended),
        }
    }

    fn remix(&mut self, remix: &Remix, at: Place) -> Result<(), Invalid> {
        let ended =
            self.result_before(at)?.map(|_| Arc::new(Self { reopened: None, ..self.clone() }));
        self.mix.as_mut().ok_or(Invalid::OutOfTurn)?.remix(remix, &self.blamed, at.height)?;
        self.reopened = ended.or(self.reopened.take());
        self.archived_by.clear();
        Ok(())
    }

    fn archive(&mut self, server: ServerId, end_height: u64, at: Place) -> Result<(), Invalid> {
        if self.round.manifest().version == 3 {
            return Err(Invalid::NotInVersion3);
        }
        let latest = self.result_before(at)?.ok_or(Invalid::OutOfTurn)?;
        if end_height != latest {
            return Err(Invalid::OtherRecord);
        }
        if self.archived_by.insert(server.into()) { Ok(()) } else { Err(Invalid::Repeated) }
    }

    fn add_speed(&mut self, server: ServerId, deadline_ms: u64, speed: u32) -> Result<(), Invalid> {
        if self.round.manifest().version == 3 {
            return Err(Invalid::NotInVersion3);
        }
        if self.next_seal_ms() != Some(deadline_ms) {
            return Err(Invalid::OutOfTurn);
        }
        self.speeds.add(server, deadline_ms, speed)
    }

    fn keys(&self) -> Result<Arc<RoundKeys>, Invalid> {
        self.keygen.keys().cloned().ok_or(Invalid::OutOfTurn)
    }

    fn announce_key(&mut self, key: &[u8], at: Place) -> Result<(), Invalid> {
        if self.key_place.is_some() {
            return Err(Invalid::Repeated);
        }
        if self.keys()?.public_key().to_bytes() != key {
            return Err(Invalid::FalseKey);
        }
        self.key_place = Some(at);
        Ok(())
    }

    fn add_coin_share(&mut self, server: ServerId, share: &[u8]) -> Result<(), Invalid> {
        let due = self.seal.zip(self.plans.clone()).filter(|_| self.sealed_mix().is_none());
        let ((seal, plans), keys) = (due.ok_or(Invalid::OutOfTurn)?, self.keys()?);
        let shares = &mut self.coin_shares;
        if let Some(coin) = add_share(&self.round, &keys, &seal.root, shares, server, share)? {
            self.mix = Some(Mix::new(self.round.clone(), &keys, coin, &plans, self.mix.as_ref()));
            self.lift_embargo_if_over();
        }
        Ok(())
    }

    fn add_early_coin_share(&mut self, server: ServerId, share: &[u8]) -> Result<(), Invalid> {
        let (is_due, keys) = (self.seal.is_none() && self.mix.is_none(), self.keys()?);
        let early = self.early_seal.as_mut().filter(|_| is_due).ok_or(Invalid::OutOfTurn)?;
        let shares = &mut early.coin_shares;
        if let Some(coin) = add_share(&self.round, &keys, &early.root, shares, server, share)? {
            let plans = partition::early_tracks(&self.round, early.plan, coin);
            self.mix = Some(Mix::new(self.round.clone(), &keys, coin, &plans, None));
        }
        Ok(())
    }

    fn extend(&mut self, extension: &Extension) -> Result<(), Invalid> {
        if self.seal.is_some() {
            return Err(BadExtension::Sealed.into());
        }
        if extension.cutoff_ms <= self.cutoff_ms() {
            return Err(BadExtension::NotLater.into());
        }
        extension.check(&self.round)?;
        self.extensions.push(extension.clone());
        Ok(())
    }

    fn request_abort(&mut self, server: ServerId, reason: &str) -> Result<(), Invalid> {
        if reason.len() > MAX_REASON_BYTES {
            return Err(Invalid::Malformed);
        }
        if self.stage() >= Stage::Embargoed {
            return Err(Invalid::TooLateToAbort);
        }
        // A server that asked to abort earlier must still be able to ask again for too few inputs.
        if self.abort_requests.contains_key(&server) && !self.too_few_inputs() {
            return Err(Invalid::Repeated);
        }
        self.abort_requests.insert(server, reason.to_owned());
        Ok(())
    }

    fn reached_ending(&self) -> Option<Ending> {
        if self.mix.as_ref().is_some_and(Mix::is_complete) {
            Some(Ending::Published)
        } else if self.too_few_inputs() && !self.abort_requests.is_empty() {
            Some(Ending::TooFewInputs)
        } else if self.abort_requests.len() >= self.round.majority() {
            Some(Ending::Requested(self.abort_requests.clone()))
        } else {
            None
        }
    }
}

/// Adds a share of the coin on `root`, and returns the coin if that opens it.
fn add_share(
    round: &Round,
    keys: &RoundKeys,
    root: &Digest,
    shares: &mut BTreeMap<ServerId, CoinShare>,
    server: ServerId,
    share: &[u8],
) -> Result<Option<Digest>, Invalid> {
    if shares.contains_key(&server) {
        return Err(Invalid::Repeated);
    }
    shares.insert(
        server,
        coin::check(keys, server, root, share).map_err(|_| Invalid::FalseCoinShare)?,
    );
    let shares = Vec::from_iter(shares.values().cloned());
    let open = || coin::open(keys, &shares).expect("T+1 checked shares of distinct servers");
    Ok((shares.len() == round.threshold()).then(open))
}
