//! Proposals, approvals and corrections (spec 5.4).

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use parmix_crypto::{Digest, RoundId, ServerId};

use super::{File, Inherited, Listed, Live, RegisterState, Standing, in_turn, listing::name_of};
use crate::{
    Invalid, Reason, Round,
    manifest::MAX_MANIFEST_BYTES,
    register::{Series, Subject, TEXT_PART_BYTES},
};

/// The most proposals that wait for approval at once. Also the most pending rounds of one series.
pub const MAX_WAITING: usize = 8;
/// The most rounds and series of one register.
pub(super) const MAX_LISTED: usize = 4096;
/// The most that the organiser may propose in all.
const MAX_PROPOSED_BYTES: u64 = 256 << 20;

/// A proposed file that lacks some of its text.
#[derive(Clone)]
pub(super) struct Partial {
    subject: Subject,
    len: usize,
    digests: Arc<[Digest]>,
    parts: Vec<Bytes>,
}

impl RegisterState {
    /// Adds a proposal to the list, as part of `vote` or else as a vote of its own.
    pub(super) fn list(
        &mut self,
        id: Digest,
        vote: Option<u16>,
        file: File,
    ) -> Result<(), Invalid> {
        if self.listed.len() >= MAX_LISTED {
            return Err(Reason::RegisterFull.into());
        }
        let listed = Listed {
            id,
            is_series: matches!(file, File::Partial(Partial { subject: Subject::Series, .. })),
            standing: Standing::Proposed,
            has_opened: false,
            opened_at: None,
            vote: vote.unwrap_or(self.listed.len() as u16),
            name: if let File::Round { round, .. } = &file { name_of(round) } else { None },
        };
        Arc::make_mut(&mut self.listed).push(listed);
        self.live
            .insert(id, Live { file, approvals: BTreeSet::new(), inherited: Inherited::default() });
        Ok(())
    }

    pub(super) fn propose(
        &mut self,
        id: Digest,
        subject: Subject,
        len: u32,
        digests: &[Digest],
    ) -> Result<(), Invalid> {
        let (proposed_bytes, len) = (self.proposed_bytes + u64::from(len), len as usize);
        if !(1..=MAX_MANIFEST_BYTES).contains(&len)
            || digests.len() != len.div_ceil(TEXT_PART_BYTES)
        {
            return Err(Reason::Malformed.into());
        }
        if self.find(id).is_some() {
            return Err(Reason::AlreadyDone.into());
        }
        self.check_roll()?;
        if proposed_bytes > MAX_PROPOSED_BYTES {
            return Err(Reason::RegisterFull.into());
        }
        let mut vote = None;
        if let Subject::Round { follows: Some(earlier) } = subject {
            let earlier = self.find(earlier.0).filter(|listed| !listed.is_series);
            vote = Some(earlier.ok_or(Invalid::OutOfTurn)?.vote);
        }
        if let Subject::Rerun { follows } = subject {
            let is_series = self.find(follows.0).is_some_and(|listed| listed.is_series);
            // No vote crosses to a successor, unless a handover of version 4 has carried it there.
            if is_series || self.register.parent().is_none() || self.register.number() > 0 {
                return Err(Reason::Malformed.into());
            }
            vote = self.vote_of(follows);
        }
        let waiting = self.listed.iter().filter(|listed| listed.standing == Standing::Proposed);
        let (replaced, others): (Vec<Listed>, Vec<Listed>) =
            waiting.partition(|listed| Some(listed.vote) == vote);
        if others.len() >= MAX_WAITING {
            return Err(Invalid::OutOfTurn);
        }
        let partial = Partial { subject, len, digests: digests.into(), parts: Vec::new() };
        self.list(id, vote, File::Partial(partial))?;
        self.proposed_bytes = proposed_bytes;
        // A vote that had nothing to carry is in no handover, and its reruns are one vote all the same.
        if let (Subject::Rerun { follows }, Some(vote)) = (subject, self.vote_of(RoundId(id))) {
            Arc::make_mut(&mut self.carried).insert(follows, vote);
        }
        // Late approvals must not put a round in the place of its own correction.
        for listed in replaced {
            self.set_standing(listed.id, Standing::Withdrawn);
        }
        Ok(())
    }

    pub(super) fn add_text(&mut self, id: Digest, part: u16, bytes: &[u8]) -> Result<(), Invalid> {
        let File::Partial(partial) = &self.live.get(&id).ok_or(self.absent(id))?.file else {
            return Err(Reason::AlreadyDone.into());
        };
        let (mut partial, part) = (partial.clone(), usize::from(part));
        in_turn(part, partial.parts.len())?;
        let len = TEXT_PART_BYTES.min(partial.len - part * TEXT_PART_BYTES);
        if bytes.len() != len || partial.digests.get(part) != Some(&Digest::of(bytes)) {
            return Err(Reason::Malformed.into());
        }
        partial.parts.push(Bytes::copy_from_slice(bytes));
        let is_whole = partial.parts.len() == partial.digests.len();
        let file = if is_whole { self.read(id, &partial) } else { Some(File::Partial(partial)) };
        if let Some(File::Round { round, .. }) = &file
            && let Some(listed) = self.find_mut(id)
        {
            listed.name = name_of(round);
        }
        match file.zip(self.live.get_mut(&id)) {
            Some((file, live)) => live.file = file,
            None => self.set_standing(id, Standing::Void),
        }
        Ok(())
    }

    /// A whole file, if it is what was proposed, and fits this register and its vote.
    fn read(&self, id: Digest, whole: &Partial) -> Option<File> {
        let bytes = whole.parts.concat();
        let follows = match whole.subject {
            Subject::Round { follows } => follows,
            Subject::Rerun { follows } => Some(follows),
            Subject::Series => {
                let series = Arc::new(Series::parse(&bytes).ok()?);
                let fits = series.id() == id && self.register.fits(&series.file().template).is_ok();
                return fits.then_some(File::Series { series, called: 0, enders: BTreeSet::new() });
            }
        };
        let round = Arc::new(Round::parse(&bytes).ok()?);
        let manifest = round.manifest();
        let is_as_proposed =
            round.id().0 == id && manifest.follows == follows && manifest.series.is_none();
        let fits = self.register.fits(manifest).is_ok() && !self.is_name_taken(&round);
        (is_as_proposed && fits && self.keeps_withdrawals(&round)).then_some(File::Round {
            round,
            has_close: false,
            withdrawn: Arc::default(),
        })
    }

    pub(super) fn withdraw(&mut self, id: Digest) -> Result<(), Invalid> {
        let is_organisers =
            self.round(RoundId(id)).is_some_and(|round| round.manifest().series.is_none());
        match self.standing(id).ok_or(Invalid::OutOfTurn)? {
            Standing::Approved if is_organisers => self.set_standing(id, Standing::Withdrawn),
            Standing::Proposed => self.set_standing(id, Standing::Withdrawn),
            Standing::Withdrawn => return Err(Reason::AlreadyDone.into()),
            _ => return Err(Reason::Settled.into()),
        }
        Ok(())
    }

    /// Whether a correction of this round could be approved now.
    pub fn may_correct(&self, id: RoundId) -> bool {
        self.find(id.0).is_some_and(|listed| !listed.is_series && self.is_free(listed.vote).is_ok())
    }

    /// Succeeds unless a round of this vote has a result, or has opened and may yet get one.
    fn is_free(&self, vote: u16) -> Result<(), Invalid> {
        for listed in self.listed.iter().filter(|listed| listed.vote == vote && listed.has_opened) {
            match listed.standing {
                Standing::Aborted => {}
                Standing::Retired => return Err(Reason::AlreadyHeld.into()),
                _ => return Err(Invalid::OutOfTurn),
            }
        }
        Ok(())
    }

    pub(super) fn approve(&mut self, id: Digest, server: ServerId) -> Result<(), Invalid> {
        let whole = self.live.get(&id).filter(|live| !matches!(live.file, File::Partial(_)));
        let (live, listed) = whole.zip(self.find(id)).ok_or(self.absent(id))?;
        let (mut live, vote) = (live.clone(), listed.vote);
        if !live.approvals.insert(server) {
            return Err(Reason::AlreadyDone.into());
        }
        if live.approvals.len() == self.register.approvals_needed() {
            self.is_free(vote)?;
            // So at most one round of a vote can ever open, until that one is aborted.
            let is_corrected =
                |listed: &&Listed| listed.vote == vote && listed.standing == Standing::Approved;
            if let Some(corrected) = self.listed.iter().find(is_corrected) {
                self.set_standing(corrected.id, Standing::Withdrawn);
            }
            self.set_standing(id, Standing::Approved);
            live.inherited = self.inheritance(RoundId(id), vote);
        }
        self.live.insert(id, live);
        Ok(())
    }
}
