//! The state machine of a register's own chain.
//!
//! It reads no round's chain. [`Fact`]s tell it how far each has come, and voters check those.

mod arrivals;
mod calls;
mod carried;
mod copies;
mod handover;
mod inheriting;
mod listing;
mod proposals;
mod serials;
mod voters;
mod withdrawals;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrivals::Origins;
use bytes::Bytes;
pub use calls::{MAX_PREKEYS, Prekeys};
pub use carried::CarriedVote;
use copies::{Inherited, Marks};
pub use handover::{Handover, Succession};
pub use listing::{Listed, Standing};
use parmix_crypto::{Digest, RoundId, ServerId, sign::VerifyingKey};
pub use proposals::MAX_WAITING;
use proposals::Partial;
use rpds::{QueueSync, RedBlackTreeMapSync, VectorSync};
pub use serials::MAX_SERIAL;

use super::{ACT_TAG, Act, Fact, Register, RegisterId, Serial, Series, Shortlists, SignedAct};
use crate::{
    BadBlock, Change, Credentials, Invalid, Place, Reason, Round, SignedChange, chain::Block,
    manifest::MAX_ISSUERS, outcome::Candidate,
};

/// The places of so many of the latest acts are kept, so that whoever sends one again gets its receipt.
const RECENT_ACTS: usize = 256;

/// All that a register's chain has decided. It is cheap to clone, and a clone serves as a draft.
#[derive(Clone)]
pub struct RegisterState {
    register: Arc<Register>,
    next: Place,
    tip: Digest,
    has_begun: bool,
    stage: u32,
    opening: Option<(u32, RoundId)>,
    credentials: Credentials,
    origins: Origins,
    serials: [Serial; MAX_ISSUERS],
    /// The token of each issuer's every serial.
    tokens: [VectorSync<[u8; 16]>; MAX_ISSUERS],
    changes: VectorSync<Bytes>,
    changes_digest: Digest,
    has_roll: bool,
    /// Each handover's digest and successor that a server has agreed to.
    agreements: Arc<BTreeSet<(Digest, RegisterId, ServerId)>>,
    /// The handover's digest and the successor, once enough servers have agreed to them.
    handed_to: Option<(Digest, RegisterId)>,
    /// The vote of each round that came with the handover.
    carried: Arc<BTreeMap<RoundId, u16>>,
    /// Every round and series that there has been, in order.
    listed: Arc<Vec<Listed>>,
    /// More about those that have not come to their end.
    live: BTreeMap<Digest, Live>,
    /// Those of each round from which a candidate has withdrawn.
    shortlists: RedBlackTreeMapSync<RoundId, Shortlists>,
    marks: Marks,
    proposed_bytes: u64,
    calls: u32,
    prekeys: Arc<Vec<Prekeys>>,
    recent: QueueSync<(Digest, Place)>,
}

#[derive(Clone)]
struct Live {
    file: File,
    approvals: BTreeSet<ServerId>,
    inherited: Inherited,
}

#[derive(Clone)]
enum File {
    Partial(Partial),
    Round { round: Arc<Round>, has_close: bool, withdrawn: Arc<BTreeSet<Candidate>> },
    Series { series: Arc<Series>, called: u32, enders: BTreeSet<ServerId> },
}

impl RegisterState {
    /// The state before the first section. A successor needs [`RegisterState::inheriting`].
    pub fn new(register: Arc<Register>) -> Self {
        Self {
            next: Place { height: 0, index: 0 },
            tip: register.chain_committee().genesis(),
            has_begun: false,
            stage: 0,
            opening: None,
            credentials: Credentials::of_register(
                register.file().members,
                &register.file().issuing,
            ),
            origins: Origins::new_sync(),
            serials: Default::default(),
            tokens: Default::default(),
            changes: VectorSync::new_sync(),
            changes_digest: Digest::default(),
            has_roll: register.file().previous.is_none(),
            agreements: Arc::default(),
            handed_to: None,
            carried: Arc::default(),
            listed: Arc::default(),
            live: BTreeMap::new(),
            shortlists: RedBlackTreeMapSync::new_sync(),
            marks: Marks::default(),
            proposed_bytes: 0,
            calls: 0,
            prekeys: Arc::new(vec![Prekeys::default(); register.server_count()]),
            recent: QueueSync::new_sync(),
            register,
        }
    }

    /// The register.
    pub fn register(&self) -> &Arc<Register> {
        &self.register
    }

    /// The number of the last section begun.
    pub fn height(&self) -> u64 {
        self.next.height
    }

    /// The name of the last section applied.
    pub fn tip(&self) -> Digest {
        self.tip
    }

    /// Whether a section has passed `begin_by_ms`.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// The stage, which changes name. It is odd while a round takes ballots.
    pub fn stage(&self) -> u32 {
        self.stage
    }

    /// The latest opening: the stage that it began, and its round.
    pub fn opening(&self) -> Option<(u32, RoundId)> {
        self.opening
    }

    /// What the issuers have changed on the roll. Marks are a round's, and are not here.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The entries of all its changes, in order.
    pub fn changes(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.changes.iter()
    }

    /// All but the first `count` of them.
    pub fn changes_after(&self, count: usize) -> impl Iterator<Item = &Bytes> {
        (count..).map_while(|position| self.changes.get(position))
    }

    /// Where this very act is, if it is one of the latest.
    pub fn place_of(&self, act: &SignedAct) -> Option<Place> {
        let digest = act.digest();
        self.recent.iter().find(|(recent, _)| *recent == digest).map(|(_, place)| *place)
    }

    /// Applies the next section, all of it or none. Its entries are taken to be authentic.
    pub fn apply(&mut self, section: &Block) -> Result<(), BadBlock> {
        self.apply_with(section, |_, _| Ok(()))
    }

    /// The same, but each entry must first pass `check` on the state just before it.
    pub fn apply_with(
        &mut self,
        section: &Block,
        mut check: impl FnMut(&Self, &Bytes) -> Result<(), Invalid>,
    ) -> Result<(), BadBlock> {
        let (height, after) = (section.header().height, self.height());
        if height != after + 1 || section.header().parent != self.tip {
            return Err(BadBlock::OutOfOrder { height, after });
        }
        let mut draft = self.clone();
        draft.begin_section(section.header().time_ms);
        for (index, entry) in section.entries().iter().enumerate() {
            let verdict = check(&draft, entry).and_then(|()| draft.apply_entry(entry));
            verdict.map_err(|why| BadBlock::Entry { height, index, signer: None, why })?;
        }
        *self = Self { tip: section.digest(), ..draft };
        Ok(())
    }

    /// Starts the next section, on a draft.
    pub fn begin_section(&mut self, time_ms: u64) {
        self.next = Place { height: self.next.height + 1, index: 0 };
        self.has_begun |= time_ms >= self.register.file().begin_by_ms;
    }

    /// Checks that an entry comes from whom it must.
    pub fn authenticate(&self, entry: &[u8]) -> Result<(), Invalid> {
        if entry.first() == Some(&ACT_TAG) {
            return self.authenticate_act(&SignedAct::parse(entry)?);
        }
        let (line, issuing) = (self.register.line(), &self.register.file().issuing);
        Ok(SignedChange::parse(entry)?.check_in(line.as_round(), issuing)?)
    }

    /// The same for an act. A chair is known only while its series or round is, so the error may be another.
    pub fn authenticate_act(&self, act: &SignedAct) -> Result<(), Invalid> {
        match self.author(&act.body)? {
            Some(author) => Ok(act.check(self.register.id(), &author)?),
            None => Ok(()),
        }
    }

    /// The key that must have signed an act, if any must.
    pub fn author(&self, act: &Act) -> Result<Option<VerifyingKey>, Invalid> {
        Ok(Some(match act {
            Act::Text { .. } | Act::Fact { .. } => return Ok(None),
            Act::Propose { .. } | Act::Withdraw { .. } => self.register.file().organiser,
            Act::Approve { server, .. }
            | Act::Prekeys { server, .. }
            | Act::EndSeries { server, .. }
            | Act::Handover { server, .. } => {
                *self.register.server_key(*server).ok_or(Reason::BadSignature)?
            }
            Act::Call(call) => {
                self.series(call.series).ok_or(self.absent(call.series))?.file().chair
            }
            Act::Close { round, .. } => {
                let manifest = self.round(*round).ok_or(self.absent(round.0))?.manifest();
                manifest.early_close().ok_or(Reason::OutsideSeries)?.chair.key
            }
            Act::WithdrawCandidate { round, .. } => {
                let manifest = self.round(*round).ok_or(self.absent(round.0))?.manifest();
                manifest.withdrawals.ok_or(Reason::BadSignature)?
            }
            Act::Serial { issuer, .. } => {
                let issuers = &self.register.file().issuing.issuers;
                issuers.get(issuer.index()).ok_or(Reason::BadSignature)?.key
            }
        }))
    }

    fn apply_entry(&mut self, entry: &[u8]) -> Result<(), Invalid> {
        match entry.first() {
            Some(&ACT_TAG) => self.apply_act(&SignedAct::parse(entry)?),
            _ => self.replay_change(&SignedChange::parse(entry)?),
        }
    }

    /// Whether a final section may have this authentic change next.
    fn fits(&self, change: &Change) -> Result<(), Invalid> {
        self.credentials.allows_at(self.stage, change)?;
        self.check_roll()?;
        if self.has_begun { Ok(()) } else { Err(Invalid::NotOpen) }
    }

    fn replay_change(&mut self, change: &SignedChange) -> Result<(), Invalid> {
        self.fits(&change.body)?;
        self.add_change(change);
        Ok(())
    }

    fn add_change(&mut self, change: &SignedChange) {
        // The copy leaves the encoder's spare room behind.
        let entry = Bytes::copy_from_slice(&change.to_entry());
        self.note_origin(&change.body);
        self.credentials.apply(change, self.next);
        self.marks.follow(&change.body);
        self.changes_digest = handover::link(self.changes_digest, &entry);
        self.changes.push_back_mut(entry);
        self.inherit_after_return(&change.body);
        self.end_entry();
    }

    fn end_entry(&mut self) {
        self.next.index += 1;
    }

    /// Where this very change is in the register's chain. One that it has inherited is nowhere.
    pub fn place_of_change(&self, change: &SignedChange) -> Option<Place> {
        self.credentials.place_of(change).filter(|place| place.height > 0)
    }

    /// Applies one authentic act to a draft. An error leaves the draft as it was, and [`Invalid::Refused`] says that the
    /// act can never be applied.
    pub fn apply_act(&mut self, act: &SignedAct) -> Result<(), Invalid> {
        match &act.body {
            Act::Propose { id, subject, len, parts } => self.propose(*id, *subject, *len, parts),
            Act::Text { id, part, bytes } => self.add_text(*id, *part, bytes),
            Act::Approve { id, server } => self.approve(*id, *server),
            Act::Withdraw { id } => self.withdraw(*id),
            Act::Prekeys { server, calls, serial, keys } => {
                self.replace_prekeys(*server, *calls, *serial, keys)
            }
            Act::Call(call) => self.call(call),
            Act::EndSeries { id, server } => self.end_series(*id, *server),
            Act::Handover { server, digest, successor } => {
                self.hand_over(*server, *digest, *successor)
            }
            Act::Close { round, .. } => self.close(*round),
            Act::Fact { round, fact } => self.note(*round, *fact),
            Act::WithdrawCandidate { round, candidate } => {
                self.withdraw_candidate(*round, *candidate)
            }
            Act::Serial { issuer, serial } => self.raise_serial(*issuer, *serial),
        }?;
        self.recent.enqueue_mut((act.digest(), self.next));
        if self.recent.len() > RECENT_ACTS {
            self.recent.dequeue_mut();
        }
        self.end_entry();
        Ok(())
    }

    /// Whether a round may open next: the board can no longer begin again, and no other round takes ballots.
    ///
    /// A chair's round must also be over when the organiser's next is due. That one's close may be fixed, so a chair who
    /// could make it wait could leave it open for just long enough to let some friends vote.
    pub fn may_open(&self, id: RoundId) -> bool {
        let Some(own) = self.round(id).map(|round| round.manifest()) else { return false };
        let mut others = self.pending_rounds().map(|round| round.manifest());
        let is_in_the_way = own.series.is_some()
            && others.any(|it| it.series.is_none() && it.times.open_ms < own.times.cutoff_ms);
        self.has_begun && self.stage.is_multiple_of(2) && !is_in_the_way
    }

    fn note(&mut self, round: RoundId, fact: Fact) -> Result<(), Invalid> {
        use Standing::{Aborted, Approved, Open, Retired, Sealed};
        let &Listed { standing, vote, .. } =
            self.round(round).and(self.find(round.0)).ok_or(Invalid::OutOfTurn)?;
        let next = match (standing, fact) {
            (Approved | Open, Fact::Marked(mark)) => {
                self.marks.insert(vote, mark);
                return Ok(());
            }
            (Approved, Fact::Opened) if self.may_open(round) => Open,
            (Approved | Open, Fact::Sealed) => Sealed,
            (Approved | Open | Sealed, Fact::Aborted) => Aborted,
            (Sealed, Fact::Retired) => Retired,
            _ => return Err(Invalid::OutOfTurn),
        };
        self.set_standing(round.0, next);
        // An opening changes the handover's digest anyway. A retirement must not, since the bodies may be agreeing to it.
        if next == Open {
            for listed in self.listed.iter().filter(|listed| listed.standing == Retired) {
                self.marks.forget(listed.vote);
            }
        }
        Ok(())
    }
}

/// Succeeds if an act that is numbered `named` is the one that is `due`.
fn in_turn<N: Ord>(named: N, due: N) -> Result<(), Invalid> {
    match named.cmp(&due) {
        std::cmp::Ordering::Less => Err(Reason::AlreadyDone.into()),
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Greater => Err(Invalid::OutOfTurn),
    }
}
