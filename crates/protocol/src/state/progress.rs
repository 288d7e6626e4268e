//! The course of a round, from key generation to its ending.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{
    Digest, PublicKey, ServerId,
    coin::{self, CoinShare},
    keygen::RoundKeys,
};
use serde::{Deserialize, Serialize};

use super::{Blamed, Credentials, Keygen, Mix, Offered, Place, early::EarlySeal, speeds::Speeds};
use crate::{
    BadExtension, Entry, Extension, Held, Invalid, Loss, MAX_REASON_BYTES, Mark, Reason, Remix,
    Round, Signed, Statement, Submission,
    ballot::Comments,
    constituency::Turnout,
    manifest::Times,
    outcome::Candidate,
    partition::{self, TrackPlan},
    register::Act,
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
    /// Each constituency's inputs, and its late ones.
    pub turnout: Vec<(u32, u32)>,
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
    turnout: Vec<Turnout>,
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
    archived_by: BTreeSet<ServerId>,
}

impl Progress {
    pub(super) fn new(round: Arc<Round>) -> Self {
        Self {
            credentials: Credentials::new(&round),
            turnout: vec![Turnout::default(); round.constituencies().count()],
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

    /// The servers that have said that they hold the latest record, and have verified it.
    pub fn archived_by(&self) -> &BTreeSet<ServerId> {
        &self.archived_by
    }

    /// Whether nothing will ever be mixed or decrypted again, so that every round secret may go (spec 3.18).
    ///
    /// That follows an abort, or the word of M − T servers that they hold the record. T servers that never give theirs
    /// cannot prevent it, and T that give it falsely leave M − 2T true copies.
    pub fn is_key_retired(&self) -> bool {
        let manifest = self.round.manifest();
        let enough = manifest.servers.len() - usize::from(manifest.tolerate);
        self.stage() == Stage::Aborted || self.archived_by.len() >= enough
    }

    /// With comments apart, the round as it stood when the answers were last published.
    ///
    /// It looks like a round that ended there, so it has a result and a record of its own. Both are final,
    /// whatever becomes of the comments, since no abort is valid any more.
    pub fn answers(&self) -> Option<&Arc<Self>> {
        self.answers.as_ref()
    }

    /// The offers whose blobs belong to the record: those accepted, and those that are evidence.
    ///
    /// An aborted round has none. It is never mixed again, so one lost blob would leave it without a record.
    pub fn recorded(&self) -> Vec<&Offered> {
        self.recorded_mix().map(|mix| mix.recorded(&self.blamed)).unwrap_or_default()
    }

    /// The mix, if its blobs belong to the record.
    pub fn recorded_mix(&self) -> Option<&Mix> {
        self.mix.as_ref().filter(|_| self.stage() != Stage::Aborted)
    }

    /// The blob of the record that `loss` names, if there is one.
    pub fn find_recorded(&self, loss: Loss) -> Option<Held> {
        self.recorded_mix()?.find_recorded(loss, &self.blamed)
    }

    /// The blob of the record that has this hash, if there is one.
    pub fn record_blob(&self, digest: Digest) -> Option<Held> {
        self.recorded().into_iter().find_map(|offered| {
            offered.held_at(offered.offer().blobs.iter().position(|blob| blob.digest == digest)?)
        })
    }

    /// The blobs of the record so far. Equal blobs may appear more than once.
    pub fn record_blobs(&self) -> Vec<Held> {
        self.recorded().into_iter().flat_map(Offered::held).collect()
    }

    /// The blobs that were in the record until a remix replaced their attempt, or the round was aborted.
    pub fn replaced_blobs(&self) -> Vec<Held> {
        let mut blobs = Vec::new();
        for remix in self.mix.iter().flat_map(Mix::remixes) {
            let convicted =
                remix.replaced.offers().filter(|it| it.accusers().len() >= self.round.threshold());
            blobs.extend(remix.replaced.accepted_offers().chain(convicted).flat_map(Offered::held));
        }
        if let Some(mix) = self.mix.as_ref().filter(|_| self.stage() == Stage::Aborted) {
            blobs.extend(mix.recorded(&self.blamed).into_iter().flat_map(Offered::held));
        }
        blobs
    }

    /// The blobs that their holders must keep when the round has ended.
    pub fn lasting_blobs(&self) -> Vec<Held> {
        // A remix of one track lets the board judge the other's offers again. One more accusation can then put
        // an offer into the record, on the strength of its earlier accusers' word that they hold it.
        let offers = self.mix.iter().flat_map(Mix::offers);
        let disputed = offers
            .filter(|it| !it.accusers().is_empty() && !self.blamed.contains_key(&it.id().author));
        let disputed = disputed.flat_map(Offered::held).collect();
        [self.record_blobs(), self.replaced_blobs(), disputed].concat()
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
            turnout: self.turnout.iter().map(|it| (it.inputs, it.late_inputs)).collect(),
        }
    }

    pub(super) fn set_counts(&mut self, Counts { inputs, with_changed_keys, turnout }: Counts) {
        (self.inputs, self.credentials.inputs) = (inputs, with_changed_keys);
        self.turnout = turnout
            .into_iter()
            .map(|(inputs, late_inputs)| Turnout { inputs, late_inputs })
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
        if let Some(turnout) = constituency.and_then(|id| self.turnout.get_mut(id.index())) {
            turnout.inputs += 1;
            turnout.late_inputs += u32::from(member.0 >= self.round.manifest().members);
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

    /// Whether its own chain allows an opening next, in a section of this time. Its register must allow it too.
    pub fn may_open(&self, time_ms: u64) -> bool {
        let manifest = self.round.manifest();
        let close_ms = self.cutoff_ms() - self.times.closing_ms();
        let leaves_window = |least_ms| time_ms.saturating_add(least_ms) <= close_ms;
        manifest.register.is_some()
            && self.stage() == Stage::Ready
            && time_ms >= self.times.open_ms
            && manifest.series.is_none_or(|series| leaves_window(series.least_window_ms))
    }

    fn open(&mut self, stage: u32, place: Place, time_ms: u64) -> Result<(), Invalid> {
        if stage.is_multiple_of(2) || !self.may_open(time_ms) {
            return Err(Invalid::OutOfTurn);
        }
        self.opening = Some(Opened { stage, place, time_ms });
        Ok(())
    }

    /// Whether the chair could bring the close forward to `close_ms` next.
    pub fn allows_close(&self, close_ms: u64) -> Result<(), Invalid> {
        let manifest = self.round.manifest();
        let series = manifest.series.ok_or(Reason::OutsideSeries)?;
        if self.closed() {
            return Err(Reason::Closed.into());
        }
        let opened = self.opening.ok_or(Invalid::NotOpen)?;
        if self.times != manifest.times {
            return Err(Reason::AlreadyDone.into());
        }
        // The servers extend a round that members could not reach, and the chair must not undo that.
        if !self.extensions.is_empty() {
            return Err(Reason::Settled.into());
        }
        let earliest_ms = opened.time_ms + series.least_window_ms;
        if !(earliest_ms..self.times.close_ms).contains(&close_ms) {
            return Err(Reason::OutsideSeries.into());
        }
        Ok(())
    }

    fn bring_close_forward(&mut self, act: &Act, at: Place) -> Result<(), Invalid> {
        let &Act::Close { round, close_ms } = act else { return Err(Invalid::Malformed) };
        if round != self.round.id() {
            return Err(Reason::OtherRound.into());
        }
        self.allows_close(close_ms)?;
        self.times =
            Times { close_ms, cutoff_ms: close_ms + self.times.closing_ms(), ..self.times };
        self.close_place = Some(at);
        Ok(())
    }

    fn inherit(&mut self, mark: Mark, at: Place) -> Result<(), Invalid> {
        // Before the opening no member has voted, so no slot gets both a mark and an input.
        if self.round.manifest().follows.is_none() || self.opening().is_some() || self.closed() {
            return Err(Invalid::OutOfTurn);
        }
        self.credentials.inherit(mark, at)
    }

    /// The candidates who have withdrawn.
    pub fn withdrawn(&self) -> &BTreeSet<Candidate> {
        &self.withdrawn
    }

    fn withdraw(&mut self, act: &Act) -> Result<(), Invalid> {
        let &Act::WithdrawCandidate { round, candidate } = act else {
            return Err(Invalid::Malformed);
        };
        if round != self.round.id() {
            return Err(Reason::OtherRound.into());
        }
        candidate.election(&self.round.manifest().form).ok_or(Invalid::Malformed)?;
        // Whoever had seen the counts could choose the winner, by choosing who withdraws.
        if self.closed() {
            return Err(Reason::Closed.into());
        }
        let is_new = Arc::make_mut(&mut self.withdrawn).insert(candidate);
        if is_new { Ok(()) } else { Err(Reason::AlreadyDone.into()) }
    }

    fn apply(&mut self, signed: &Signed<Statement>, at: Place) -> Result<(), Invalid> {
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
    pub(super) fn record_of_answers(&self) -> Option<Self> {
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
        if self.archived_by.insert(server) { Ok(()) } else { Err(Invalid::Repeated) }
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
