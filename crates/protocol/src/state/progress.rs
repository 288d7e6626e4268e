//! The course of a round, from key generation to its ending.

mod blobs;
mod from_register;
mod statements;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, PublicKey, ServerId, coin::CoinShare};
use serde::{Deserialize, Serialize};

use super::{Blamed, Credentials, Keygen, Mix, Place, early::EarlySeal, speeds::Speeds};
use crate::{
    Entry, Extension, Invalid, Reason, Round, Submission,
    chain::NodeId,
    constituency::Turnout,
    manifest::Times,
    outcome::Candidate,
    partition::{self, TrackPlan},
};

/// The stage of a round, for people. A remix never takes it back.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
#[schema(as = Phase)]
pub enum Stage {
    /// There is no certified key yet.
    KeyGeneration,
    /// There is a key, and intake is yet to open.
    Ready,
    /// Submissions are taken.
    Intake,
    /// The inputs are fixed, and the coin is being opened.
    Sealed,
    /// Batches are being shuffled.
    Mixing,
    /// Every shuffle of the questions is accepted, and nothing is decrypted until the embargo ends.
    Embargoed,
    /// Every shuffle of the questions is accepted.
    Decrypting,
    /// With comments apart: the answers are published, and the comments are being mixed and decrypted.
    AnswersPublished,
    /// Every output is accepted.
    Published,
    /// The round ended undecrypted.
    Aborted,
}

impl Stage {
    /// Whether the servers are at work on the result. An embargo can keep them idle for days.
    pub fn is_busy(self) -> bool {
        (Self::Sealed..Self::Published).contains(&self) && self != Self::Embargoed
    }
}

/// The fixed set of inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// The digest of the last block before the cutoff, which commits to every input.
    pub root: Digest,
    /// The number of inputs, N.
    pub inputs: u32,
}

/// A round's opening (spec 5.4).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened {
    /// The register's stage that it began.
    pub stage: u32,
    /// Where it is.
    pub place: Place,
    /// The time of its section.
    pub time_ms: u64,
}

/// How a round ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With every output accepted.
    Published,
    /// Sealed with fewer than `min_inputs`, or with short constituencies that no pool can hide.
    TooFewInputs,
    /// At the request of a majority of the servers, each with its reason.
    Requested(BTreeMap<ServerId, String>),
}

/// All that submissions have changed in a [`Progress`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Counts {
    pub inputs: u32,
    pub with_changed_keys: u32,
    /// Each constituency's inputs, its late ones, and those by proxy.
    pub turnout: Vec<(u32, u32, u32)>,
}

/// All that the board has decided, but for the inputs themselves.
#[derive(Clone)]
pub struct Progress {
    round: Arc<Round>,
    times: Times,
    opening: Option<Opened>,
    close_place: Option<Place>,
    passed_ms: u64,
    keygen: Keygen,
    key_place: Option<Place>,
    extensions: Vec<Extension>,
    withdrawn: Arc<BTreeSet<Candidate>>,
    credentials: Credentials,
    inputs: u32,
    turnout: Arc<[Turnout]>,
    early_seal: Option<EarlySeal>,
    seal: Option<Seal>,
    speeds: Speeds,
    /// The tracks that follow from the seal, unless it holds too few inputs.
    plans: Option<Arc<[TrackPlan]>>,
    coin_shares: BTreeMap<ServerId, CoinShare>,
    mix: Option<Mix>,
    blamed: Blamed,
    abort_requests: BTreeMap<ServerId, String>,
    ending: Option<(Ending, u64)>,
    answers: Option<Arc<Progress>>,
    /// The round as it last ended, before a remix took it up again.
    reopened: Option<Arc<Progress>>,
    /// The servers that hold the record of the present ending.
    archived_by: BTreeSet<NodeId>,
}

impl Progress {
    pub(super) fn new(round: Arc<Round>) -> Self {
        Self {
            credentials: Credentials::new(&round),
            turnout: vec![Turnout::default(); round.constituencies().count()].into(),
            times: round.manifest().times,
            opening: None,
            close_place: None,
            round,
            passed_ms: 0,
            keygen: Keygen::default(),
            key_place: None,
            extensions: Vec::new(),
            withdrawn: Arc::default(),
            inputs: 0,
            early_seal: None,
            seal: None,
            speeds: Speeds::default(),
            plans: None,
            coin_shares: BTreeMap::new(),
            mix: None,
            blamed: Blamed::new(),
            abort_requests: BTreeMap::new(),
            ending: None,
            answers: None,
            reopened: None,
            archived_by: BTreeSet::new(),
        }
    }

    /// The round.
    pub fn round(&self) -> &Arc<Round> {
        &self.round
    }

    /// The stage that it is at.
    pub fn stage(&self) -> Stage {
        match (self.ending(), self.sealed_mix()) {
            (Some(Ending::Published), _) => Stage::Published,
            (Some(_), _) => Stage::Aborted,
            _ if self.reopened.is_some() => Stage::Published,
            _ if self.answers.is_some() => Stage::AnswersPublished,
            (None, Some(mix)) if !mix.questions_were_mixed() => Stage::Mixing,
            (None, Some(_)) if self.is_embargoed() => Stage::Embargoed,
            (None, Some(_)) => Stage::Decrypting,
            _ if self.seal.is_some() => Stage::Sealed,
            _ if self.key_place.is_none() => Stage::KeyGeneration,
            _ if self.passed_ms < self.round.manifest().times.open_ms => Stage::Ready,
            _ if self.round.manifest().register.is_some() && self.opening.is_none() => Stage::Ready,
            _ => Stage::Intake,
        }
    }

    /// The latest deadline that a block's time has reached, or 0. Block times matter in no other way.
    pub fn passed_ms(&self) -> u64 {
        self.passed_ms
    }

    /// The first deadline not yet reached.
    pub fn next_deadline_ms(&self) -> Option<u64> {
        let times = Times { cutoff_ms: self.cutoff_ms(), ..self.round.manifest().times };
        // An extension may have moved the cutoff past the embargo. The seal then ends that too.
        let mut deadlines = times.deadlines().into_iter().chain([times.reveal_ms]);
        let next = deadlines.find(|&deadline| deadline > self.passed_ms)?;
        let is_early_seal =
            (self.passed_ms + 1..next).contains(&times.early_seal_ms) && self.seal.is_none();
        self.ending.is_none().then_some(if is_early_seal { times.early_seal_ms } else { next })
    }

    /// The speeds that servers stated for the last seal, early or real. Anyone may have lied.
    pub fn speeds(&self) -> &BTreeMap<ServerId, u32> {
        &self.speeds.in_force
    }

    /// The deadline for which `server` may state its speed now, if any.
    pub fn speed_due(&self, server: ServerId) -> Option<u64> {
        self.next_seal_ms().filter(|&deadline_ms| !self.speeds.has(server, deadline_ms))
    }

    /// During intake, the next deadline is the early seal's or the cutoff.
    fn next_seal_ms(&self) -> Option<u64> {
        self.next_deadline_ms().filter(|_| self.stage() == Stage::Intake)
    }

    /// Whether the round has an embargo, and no block has reached its end.
    pub fn is_embargoed(&self) -> bool {
        self.passed_ms < self.round.manifest().times.reveal_ms
    }

    /// The manifest's times, with the close and the cutoff as the chair has brought them forward.
    pub fn times(&self) -> Times {
        self.times
    }

    /// Its opening. A round of version 3 has none.
    pub fn opening(&self) -> Option<Opened> {
        self.opening
    }

    /// Where the chair's close is.
    pub fn close_place(&self) -> Option<Place> {
        self.close_place
    }

    /// How many of the register's changes and of its vote's earlier marks its chain has repeated.
    pub fn copied(&self) -> usize {
        self.credentials.register_changes() + self.credentials.inherited_marks()
    }

    /// The cutoff: that of [`Self::times`], or of the last extension.
    pub fn cutoff_ms(&self) -> u64 {
        self.extensions.last().map_or(self.times.cutoff_ms, |it| it.cutoff_ms)
    }

    /// The cutoff that belongs to the close: as [`Self::cutoff_ms`], but without the servers' waiting.
    pub fn base_cutoff_ms(&self) -> u64 {
        let times = self.round.manifest().times;
        let mut cutoffs_ms = self.extensions.iter().map(|extension| extension.cutoff_ms);
        cutoffs_ms.rfind(|&ms| !times.is_waiting(ms)).unwrap_or(self.times.cutoff_ms)
    }

    /// The latest cutoff to which the servers may wait by themselves.
    pub fn last_moment_ms(&self) -> u64 {
        self.round.manifest().times.last_moment_ms(self.base_cutoff_ms())
    }

    /// The extensions of the cutoff, in order.
    pub fn extensions(&self) -> &[Extension] {
        &self.extensions
    }

    /// Key generation.
    pub fn keygen(&self) -> &Keygen {
        &self.keygen
    }

    /// The encryption key, once it is announced.
    pub fn key(&self) -> Option<&PublicKey> {
        self.key_place.and(self.keygen.keys()).map(|keys| keys.public_key())
    }

    /// Where the key is announced.
    pub fn key_place(&self) -> Option<Place> {
        self.key_place
    }

    /// What the issuers have changed on the roll.
    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The number of inputs so far.
    pub fn inputs(&self) -> u32 {
        self.inputs
    }

    /// The inputs of each constituency so far.
    pub fn turnout(&self) -> &[Turnout] {
        &self.turnout
    }

    /// Whether no input will ever be added.
    pub fn closed(&self) -> bool {
        self.seal.is_some() || self.ending.is_some()
    }

    /// The seal, once the cutoff has passed.
    pub fn seal(&self) -> Option<Seal> {
        self.seal
    }

    /// Whether the seal holds too few inputs to mix.
    pub fn too_few_inputs(&self) -> bool {
        self.seal.is_some() && self.plans.is_none()
    }

    /// Whether `server`'s share of the coin is on the board.
    pub fn has_coin_share(&self, server: ServerId) -> bool {
        self.coin_shares.contains_key(&server)
    }

    /// What `server` is to give its share of the early coin on, while the board wants that share.
    pub fn early_coin_due(&self, server: ServerId) -> Option<Digest> {
        let early = self.early_seal.as_ref().filter(|_| !self.closed() && self.mix.is_none())?;
        (!early.coin_shares.contains_key(&server)).then_some(early.root)
    }

    /// The mix of all inputs, once the coin on the real seal is open.
    pub fn sealed_mix(&self) -> Option<&Mix> {
        self.mix.as_ref().filter(|mix| !mix.is_early())
    }

    /// The early work, if the real seal has dropped it. Nothing of it is in any record.
    pub fn dropped_mix(&self) -> Option<&Mix> {
        self.early_seal.as_ref()?.dropped.as_deref()
    }

    /// The mix, once a coin is open. It may be [early](Mix::is_early).
    pub fn mix(&self) -> Option<&Mix> {
        self.mix.as_ref()
    }

    /// The servers proved to have lied.
    pub fn blamed(&self) -> &Blamed {
        &self.blamed
    }

    /// The servers that have asked to abort, and why.
    pub fn abort_requests(&self) -> &BTreeMap<ServerId, String> {
        &self.abort_requests
    }

    /// How the round ended. While a remix is under way there is none, even after a result: see [`Self::ended`].
    pub fn ending(&self) -> Option<&Ending> {
        self.ending.as_ref().map(|(ending, _)| ending)
    }

    /// The block in which it ended, which is the last of the record.
    pub fn end_height(&self) -> Option<u64> {
        self.ending.as_ref().map(|(_, height)| *height)
    }

    /// The round as it stood when it last ended. Its record stays valid while a remix is under way.
    pub fn ended(&self) -> Option<&Self> {
        if self.ending.is_some() { Some(self) } else { self.reopened.as_deref() }
    }

    /// The nodes that have said that they hold the latest record, and have verified it.
    pub fn archived_by(&self) -> &BTreeSet<NodeId> {
        &self.archived_by
    }

    /// Whether nothing will ever be mixed or decrypted again, so that every round secret may go (spec 3.18).
    ///
    /// That follows an abort, or the word of all nodes but T that they hold the record. T nodes that never give theirs
    /// cannot prevent it, and T that give it falsely leave n − 2T true copies.
    pub fn is_key_retired(&self) -> bool {
        let enough = self.round.archivists() - usize::from(self.round.manifest().tolerate);
        self.stage() == Stage::Aborted || self.archived_by.len() >= enough
    }

    /// With comments apart, the round as it stood when the answers were last published.
    ///
    /// It looks like a round that ended there, so it has a result and a record of its own. Both are final,
    /// whatever becomes of the comments, since no abort is valid any more.
    pub fn answers(&self) -> Option<&Arc<Self>> {
        self.answers.as_ref()
    }

    pub(super) fn pass_deadlines(&mut self, time_ms: u64, parent: Digest) {
        let before_ms = self.passed_ms;
        while let Some(deadline) = self.next_deadline_ms().filter(|&next| next <= time_ms) {
            self.passed_ms = deadline;
        }
        if self.ending.is_some() {
            return;
        }
        self.keygen.advance(&self.round, self.passed_ms);
        if self.passed_ms >= self.cutoff_ms() && self.seal.is_none() {
            self.seal = Some(Seal { root: parent, inputs: self.inputs });
            self.speeds.seal(self.cutoff_ms());
            self.plan_tracks();
        }
        let early_seal_ms = self.round.manifest().times.early_seal_ms;
        if (before_ms + 1..=self.passed_ms).contains(&early_seal_ms) && self.seal.is_none() {
            self.speeds.seal(early_seal_ms);
            self.early_seal = EarlySeal::new(&self.round, &self.turnout, parent);
        }
        self.lift_embargo_if_over();
    }

    fn plan_tracks(&mut self) {
        let mut tracks = partition::tracks(&self.round, &self.turnout);
        if let Some((early, mix)) = self.early_seal.as_mut().zip(self.mix.take()) {
            self.mix = early.decide(&self.round, &self.turnout, mix, tracks.as_deref_mut());
        }
        self.plans = tracks.map(Arc::from);
    }

    /// A mix begins under embargo, and only a block's time lifts it. Voters check that time by their own clocks.
    fn lift_embargo_if_over(&mut self) {
        if !self.is_embargoed()
            && let Some(mix) = &mut self.mix
        {
            mix.lift_embargo();
        }
    }

    /// Applies an entry that the inputs and the credentials allow, in a block of this time.
    pub(super) fn take(&mut self, entry: &Entry, at: Place, time_ms: u64) -> Result<(), Invalid> {
        match entry {
            Entry::Submission(submission) => self.count_input(submission)?,
            Entry::Statement(signed) => self.apply(signed, at)?,
            Entry::Opening(stage) => self.open(*stage, at, time_ms)?,
            Entry::Close(close) => self.bring_close_forward(&close.body, at)?,
            Entry::Withdrawal(withdrawal) => self.withdraw(&withdrawal.body)?,
            Entry::Inherited(mark) => self.inherit(*mark, at)?,
            Entry::Change(change) => self.credentials.apply(change, at),
        }
        Ok(())
    }

    pub(super) fn counts(&self) -> Counts {
        Counts {
            inputs: self.inputs,
            with_changed_keys: self.credentials.inputs,
            turnout: self
                .turnout
                .iter()
                .map(|it| (it.inputs, it.late_inputs, it.by_proxy))
                .collect(),
        }
    }

    pub(super) fn set_counts(&mut self, Counts { inputs, with_changed_keys, turnout }: Counts) {
        (self.inputs, self.credentials.inputs) = (inputs, with_changed_keys);
        self.turnout = turnout
            .into_iter()
            .map(|(inputs, late_inputs, by_proxy)| Turnout { inputs, late_inputs, by_proxy })
            .collect();
    }

    /// Whatever this changes must be among the [`Counts`].
    fn count_input(&mut self, submission: &Submission) -> Result<(), Invalid> {
        match self.stage() {
            Stage::KeyGeneration | Stage::Ready => return Err(Invalid::NotOpen),
            Stage::Intake => self.inputs += 1,
            _ => return Err(Reason::Closed.into()),
        }
        self.credentials.count_input(submission);
        let member = submission.member();
        let constituency = self.round.constituencies().of(member);
        if let Some(turnout) =
            constituency.and_then(|id| Arc::make_mut(&mut self.turnout).get_mut(id.index()))
        {
            turnout.inputs += 1;
            if submission.is_by_proxy() {
                turnout.by_proxy += 1;
            } else if submission.is_late(&self.round, self.credentials.inputs) {
                turnout.late_inputs += 1;
            }
        }
        Ok(())
    }

    /// Nodes that have lost their journals may begin the board again until `deal_by_ms` (spec 2.7), so it takes no
    /// change before a block has passed that. Version 3 had no such rule, and a register has its own.
    pub(super) fn may_begin_again(&self) -> bool {
        let manifest = self.round.manifest();
        manifest.version >= 4
            && manifest.register.is_none()
            && self.passed_ms < manifest.times.deal_by_ms
    }
}
