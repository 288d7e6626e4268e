//! What the issuers have changed on the roll.
//!
//! A member's place on the roll is a *slot*. It has a *half* for each issuer: a key, and a version that counts
//! the keys that the issuer has given it on the board. Versions only rise, and a version's key never changes.
//! So a submission that is authentic, replaced, revoked or voided for paper stays so, whatever blocks follow.
//!
//! A register keeps one [`Credentials`]. Each of its rounds keeps another, with the same changes and its own marks.

use std::{ops::Range, sync::Arc};

use parmix_crypto::{MemberId, sign::VerifyingKey};
use rpds::{HashTrieMapSync, ListSync, RedBlackTreeMapSync};
use serde::{Deserialize, Serialize};

use super::{Place, requests::Requests};
use crate::{
    Action, Change, Invalid, IssuerId, MAX_VERSION, Mark, Pseudonym, Reason, RequestId, Round,
    SignedChange, Stub, Submission,
    electors::Slots,
    is_zero,
    manifest::{Issuing, MAX_ISSUERS, Manifest},
};

/// So many neighbouring slots share an entry of the map. An entry for each would take five times the memory.
const SLOTS_PER_GROUP: u32 = 64;

/// The changes on the board. The map is persistent, so that a draft or a snapshot copies only the groups that it alters.
#[derive(Clone)]
pub struct Credentials {
    issuers: usize,
    members: u32,
    /// The roll's members, and the late ones that the manifest allows.
    slot_count: u32,
    /// The slots that may vote, if a round has its own electorate.
    electors: Option<Arc<Slots>>,
    /// How many of those slots, or else of all, hold a member.
    entitled: u32,
    most_reissues: u32,
    most_revocations: u32,
    most_marks: u32,
    /// In version 3 no change has a stamp, a pseudonym or a stub.
    is_version_3: bool,
    /// The late slots that each issuer has given each pseudonym, the latest first, each with its request.
    pseudonyms: HashTrieMapSync<(IssuerId, Pseudonym), ListSync<(MemberId, RequestId)>>,
    /// The slot and the version that each request's change names. For a move, those of its addition. Only a
    /// register keeps this, since no result depends on it.
    requests: Option<Requests>,
    register_changes: usize,
    inherited_marks: usize,
    /// The late slots to which some issuer has given a key, as runs: the end of each by its start.
    taken: RedBlackTreeMapSync<u32, u32>,
    marks: HashTrieMapSync<MemberId, (Applied, Option<Stub>)>,
    /// Each group is sorted by slot and issuer, and then in the board's order.
    groups: HashTrieMapSync<u32, Vec<Applied>>,
    reissued: [u32; MAX_ISSUERS],
    revocations: [u32; MAX_ISSUERS],
    marked: [u32; MAX_ISSUERS],
    altered: [u32; MAX_ISSUERS],
    added: u32,
    revoked: u32,
    pub(super) inputs: u32,
}

/// A change that is on the board, or one [part](Change::parts) of a move.
#[derive(Clone)]
struct Applied {
    member: MemberId,
    issuer: IssuerId,
    /// A revocation or a mark has none.
    key: Option<VerifyingKey>,
    fingerprint: [u8; 12],
    /// Its [`Place`], which as one field would take eight bytes more.
    height: u64,
    index: u32,
}

/// Tells a change from others of its half. A collision would only get its own issuer a receipt that does not fit.
fn fingerprint(change: &SignedChange) -> [u8; 12] {
    change.digest().0.first_chunk().copied().unwrap_or_default()
}

/// One issuer's part of a slot, as its changes have left it. Only the last of them can revoke.
#[derive(Clone, Copy)]
pub struct Half<'a> {
    changes: &'a [Applied],
    mark: Option<&'a (Applied, Option<Stub>)>,
}

/// How much the issuers changed the roll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Changes {
    /// For each issuer, how often it replaced a key.
    pub reissued: Vec<u32>,
    /// The late members to whom every issuer gave a key.
    pub added: u32,
    /// The members whom every issuer revoked.
    pub revoked: u32,
    /// The inputs that were signed with a reissued or an added key.
    pub inputs: u32,
    /// The members whom an issuer marked as voting on paper.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub on_paper: u32,
}

/// The members in some part of the roll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Electorate {
    /// Those who are entitled to vote: the roll's and the late ones, less those revoked.
    pub entitled: u32,
    /// Those among them who are marked as voting on paper.
    pub on_paper: u32,
}

impl Half<'_> {
    /// Its version.
    pub fn version(self) -> u8 {
        self.changes.len() as u8 - u8::from(self.is_revoked())
    }

    /// Whether its issuer has revoked it.
    pub fn is_revoked(self) -> bool {
        self.changes.last().is_some_and(|last| last.key.is_none())
    }

    /// Whether its issuer has marked the slot as voting on paper.
    pub fn is_marked(self) -> bool {
        self.mark.is_some()
    }

    /// The stub that its mark names.
    pub fn stub(self) -> Option<Stub> {
        self.mark?.1
    }

    /// The key of a version above 0, if the half has reached it. That of version 0 is on the roll.
    pub(crate) fn key(self, version: u8) -> Option<VerifyingKey> {
        self.changes.get(usize::from(version).checked_sub(1)?)?.key
    }
}

/// Where the changes of one half are in its group.
fn positions(group: &[Applied], member: MemberId, issuer: IssuerId) -> Range<usize> {
    let half_of = |applied: &Applied| (applied.member.0, applied.issuer.0);
    let half = (member.0, issuer.0);
    group.partition_point(|it| half_of(it) < half)..group.partition_point(|it| half_of(it) <= half)
}

impl Credentials {
    pub(super) fn new(round: &Round) -> Self {
        let Manifest { version, members, issuing, .. } = round.manifest();
        let roll = Self::of_register(*members, issuing).among(round.electors().cloned());
        Self { is_version_3: *version < 4, most_marks: issuing.paper, requests: None, ..roll }
    }

    /// The same roll before any change, for a round that may have its own electorate.
    #[must_use]
    pub fn among(self, electors: Option<Arc<Slots>>) -> Self {
        let entitled = electors.as_ref().map_or(self.members, |it| it.count_in(0..self.members));
        Self { electors, entitled, ..self }
    }

    /// How many are entitled to vote: the roll's members and the late ones, less those who are revoked or no electors.
    pub fn entitled(&self) -> u32 {
        self.entitled
    }

    /// Whether a slot is in the electorate, be it filled or not.
    pub fn is_elector(&self, member: MemberId) -> bool {
        self.electors.as_ref().is_none_or(|slots| slots.contains(member))
    }

    /// A register's roll of so many `members`, before any change.
    pub fn of_register(members: u32, issuing: &Issuing) -> Self {
        Self {
            issuers: issuing.issuers.len(),
            members,
            slot_count: members + issuing.late_members,
            electors: None,
            entitled: members,
            most_reissues: issuing.reissues,
            most_revocations: issuing.most_revocations(members),
            most_marks: 0,
            is_version_3: false,
            pseudonyms: HashTrieMapSync::new_sync(),
            requests: Some(Requests::default()),
            register_changes: 0,
            inherited_marks: 0,
            taken: RedBlackTreeMapSync::new_sync(),
            marks: HashTrieMapSync::new_sync(),
            groups: HashTrieMapSync::new_sync(),
            reissued: [0; MAX_ISSUERS],
            revocations: [0; MAX_ISSUERS],
            marked: [0; MAX_ISSUERS],
            altered: [0; MAX_ISSUERS],
            added: 0,
            revoked: 0,
            inputs: 0,
        }
    }

    /// The most memory that one issuer's changes can take in a round.
    pub fn most_bytes_per_issuer(manifest: &Manifest) -> u64 {
        Self::most_bytes(manifest, 0)
    }

    /// The same in that round's register.
    pub fn most_bytes_per_issuer_in_register(manifest: &Manifest) -> u64 {
        Self::most_bytes(manifest, Requests::BYTES_EACH)
    }

    fn most_bytes(manifest: &Manifest, index_bytes: u64) -> u64 {
        // What the map and the allocator add, with some slack.
        const GROUP_BYTES: u64 = 192;
        const ADDITION_BYTES: u64 = 288;
        const MARK_BYTES: u64 = 128;
        let issuing = &manifest.issuing;
        let slots = u64::from(manifest.members) + u64::from(issuing.late_members);
        let reissues = u64::from(issuing.reissues).min(slots * u64::from(MAX_VERSION));
        let voided = (u64::from(manifest.most_revocations()) + u64::from(issuing.paper)).min(slots);
        let changes = reissues + voided + u64::from(issuing.late_members);
        let groups = slots.div_ceil(SLOTS_PER_GROUP.into()).min(changes);
        changes * (size_of::<Applied>() as u64 + index_bytes)
            + u64::from(issuing.paper).min(slots) * MARK_BYTES
            + groups * GROUP_BYTES
            + u64::from(issuing.late_members) * ADDITION_BYTES
    }

    /// A slot's halves, in the order of the issuers.
    pub fn halves(&self, member: MemberId) -> impl Iterator<Item = Half<'_>> + Clone {
        let group = self.groups.get(&(member.0 / SLOTS_PER_GROUP)).map_or(&[][..], Vec::as_slice);
        let mark = self.marks.get(&member);
        (0..self.issuers as u8).map(IssuerId).map(move |issuer| Half {
            changes: group.get(positions(group, member, issuer)).unwrap_or_default(),
            mark: mark.filter(|(mark, _)| mark.issuer == issuer),
        })
    }

    /// The slots that are marked as voting on paper, in no order, each with its stub.
    pub fn marks(&self) -> impl Iterator<Item = (MemberId, Option<Stub>)> {
        self.marks.iter().map(|(member, (_, stub))| (*member, *stub))
    }

    /// Where this very change is on the board, if it is.
    pub fn place_of(&self, change: &SignedChange) -> Option<Place> {
        let Change { member, issuer, version, action, .. } = change.body;
        let half = self.halves(member).nth(issuer.index())?;
        // Each change names the version that those before it have made.
        let applied = if action.is_mark() {
            half.mark.map(|(mark, _)| mark)
        } else {
            half.changes.get(usize::from(version))
        }?;
        (applied.fingerprint == fingerprint(change))
            .then_some(Place { height: applied.height, index: applied.index })
    }

    /// If a change has carried out this request: the slot that it changed last, and the version that it found there.
    pub fn done_for(&self, issuer: IssuerId, request: RequestId) -> Option<(MemberId, u8)> {
        self.requests.as_ref()?.get(issuer, request)
    }

    /// The late slots that an issuer has given one person, the latest first, each with its request.
    pub fn slots_of(
        &self,
        issuer: IssuerId,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = (MemberId, RequestId)> {
        self.pseudonyms.get(&(issuer, pseudonym)).into_iter().flatten().copied()
    }

    /// The first of these late slots to which no issuer has given a key.
    pub fn first_free(&self, late: Range<u32>) -> Option<MemberId> {
        let from = late.start.max(self.members);
        let run_end = self.taken.range(..=from).next_back().map_or(0, |(_, &end)| end);
        let free = from.max(run_end);
        (free < late.end.min(self.slot_count)).then_some(MemberId(free))
    }

    /// How many more halves an issuer may revoke.
    pub fn revocations_left(&self, issuer: IssuerId) -> u32 {
        self.revocations.get(issuer.index()).map_or(0, |made| self.most_revocations - made)
    }

    /// How many of the register's changes this holds.
    pub fn register_changes(&self) -> usize {
        self.register_changes
    }

    /// How many of its marks were made in earlier rounds.
    pub fn inherited_marks(&self) -> usize {
        self.inherited_marks
    }

    /// The counts for the result, if there has been a change.
    pub fn changes(&self) -> Option<Changes> {
        let &Self { added, revoked, inputs, .. } = self;
        let reissued = self.reissued.into_iter().take(self.issuers).collect();
        let on_paper = self.marked.iter().sum();
        let is_changed = !self.groups.is_empty() || !self.marks.is_empty();
        is_changed.then_some(Changes { reissued, added, revoked, inputs, on_paper })
    }

    /// For each issuer, its changes other than reissues: the halves that it has added, revoked or marked.
    pub fn alterations(&self) -> Vec<u32> {
        self.altered.into_iter().take(self.issuers).collect()
    }

    /// The members in these ranges of slots. A late slot holds one only once every issuer has given it a key.
    pub fn electorate_in(&self, ranges: &[Range<u32>]) -> Electorate {
        let is_in = |member: MemberId| {
            self.is_elector(member) && ranges.iter().any(|range| range.contains(&member.0))
        };
        let mut electorate = Electorate::default();
        for range in ranges {
            let on_roll = range.start..range.end.min(self.members);
            let all = on_roll.len() as u32;
            electorate.entitled += self.electors.as_ref().map_or(all, |it| it.count_in(on_roll));
        }
        let slots =
            self.groups.values().flat_map(|group| group.chunk_by(|a, b| a.member == b.member));
        for member in slots.filter_map(|changes| Some(changes.first()?.member)) {
            if !is_in(member) {
                continue;
            }
            electorate.entitled += u32::from(member.0 >= self.members && self.is_filled(member));
            // A half is revoked only once it has a key, so a revoked slot has been counted.
            electorate.entitled -= u32::from(self.halves(member).all(Half::is_revoked));
        }
        electorate.on_paper = self.marks.keys().filter(|&&member| is_in(member)).count() as u32;
        electorate
    }

    /// Whether a submission names a version that its slot may yet reach. It cannot be checked until then.
    pub fn is_early(&self, submission: &Submission) -> bool {
        self.knows_parties(submission) == Err(Invalid::Early)
    }

    /// Succeeds if a submission's signer has the keys that it names, and its slot has been given a member.
    pub(crate) fn knows_parties(&self, submission: &Submission) -> Result<(), Invalid> {
        self.knows(submission.signer(), submission.versions())?;
        let is_empty = submission.is_by_proxy() && !self.is_filled(submission.member());
        if is_empty { Err(Invalid::Early) } else { Ok(()) }
    }

    /// Succeeds if each version of a member's credential has a key.
    pub(crate) fn knows(&self, member: MemberId, versions: &[u8]) -> Result<(), Invalid> {
        if versions.iter().any(|&version| !self.can_have_key(member, version)) {
            return Err(Reason::NotOnRoll.into());
        }
        let mut halves = self.halves(member).zip(versions);
        if halves.any(|(half, &named)| named > half.version()) {
            Err(Invalid::Early)
        } else {
            Ok(())
        }
    }

    /// Succeeds if a submission is for a member who may vote, and names the credential that its signer has now.
    pub(super) fn admits(&self, submission: &Submission) -> Result<(), Invalid> {
        let member = submission.member();
        if !submission.is_by_proxy() {
            return self.admits_versions(member, submission.versions());
        }
        self.knows_parties(submission)?;
        self.is_in_force(submission.signer(), submission.versions())?;
        if self.is_on_paper(member) {
            Err(Reason::OnPaper.into())
        } else if !self.holds_member(member) {
            Err(Reason::Revoked.into())
        } else {
            Ok(())
        }
    }

    /// The same for anything that a member signs for themselves, with these versions of their credential.
    pub(crate) fn admits_versions(&self, member: MemberId, versions: &[u8]) -> Result<(), Invalid> {
        self.is_in_force(member, versions)?;
        if self.is_elector(member) { Ok(()) } else { Err(Reason::NotAnElector.into()) }
    }

    fn is_in_force(&self, member: MemberId, versions: &[u8]) -> Result<(), Invalid> {
        self.knows(member, versions)?;
        let halves = self.halves(member);
        if self.is_on_paper(member) {
            Err(Reason::OnPaper.into())
        } else if halves.clone().all(Half::is_revoked) {
            Err(Reason::Revoked.into())
        } else if halves.zip(versions).any(|(half, &named)| named < half.version()) {
            Err(Reason::Replaced.into())
        } else {
            Ok(())
        }
    }

    /// Succeeds if a register at `stage` can take a change. Each of its pending rounds must allow the change too.
    pub fn allows_at(&self, stage: u32, change: &Change) -> Result<(), Invalid> {
        let stamp = change.stamp.ok_or(Reason::Malformed)?;
        if self.done_for(change.issuer, stamp.request).is_some() {
            return Err(Reason::RequestUsed.into());
        }
        stamp.fits(stage)?;
        self.allows(change)
    }

    /// Succeeds if a change fits its slots, and its issuer's allowance. A round ignores the stamp.
    pub fn allows(&self, change: &Change) -> Result<(), Invalid> {
        self.check_form(change)?;
        change.parts().try_for_each(|part| self.allows_part(&part, change.member))
    }

    /// Succeeds if a change has a form that this version knows.
    fn check_form(&self, change: &Change) -> Result<(), Reason> {
        let has_stamp = change.stamp.is_some();
        let is_for_register = has_stamp && !self.is_version_3;
        let is_of_version_3 = !has_stamp && self.is_version_3;
        let is_well_formed = match change.action {
            Action::Issue(_) => {
                is_of_version_3 || (is_for_register && change.is_reissue(self.members))
            }
            Action::Revoke => is_of_version_3 || is_for_register,
            Action::MarkWithoutStub => is_of_version_3,
            Action::Mark(_) => !has_stamp && !self.is_version_3,
            Action::Add { .. } | Action::Return { .. } => {
                is_for_register && change.is_addition(self.members)
            }
            Action::Move { to, .. } => is_for_register && to.0 >= self.members,
        };
        if is_well_formed { Ok(()) } else { Err(Reason::Malformed) }
    }

    /// The table of spec 3.15, for one part of a change to the slot `first`.
    fn allows_part(&self, part: &Change, first: MemberId) -> Result<(), Invalid> {
        let &Change { stamp, member, issuer, version, action } = part;
        let half = self.halves(member).nth(issuer.index()).ok_or(Reason::BadSignature)?;
        let has_key = self.can_have_key(member, version);
        let (issues, marks) = (action.key().is_some(), action.is_mark());
        let is_spent = self.reissued.get(issuer.index()).is_none_or(|&it| it >= self.most_reissues);
        let marks_are_spent =
            self.marked.get(issuer.index()).is_none_or(|&it| it >= self.most_marks);
        // The new code is for later rounds. In this one the mark voids it too.
        let outlasts_mark = stamp.is_some() && part.is_reissue(self.members);
        if member.0 >= self.slot_count || !(has_key || issues) {
            Err(Reason::NotOnRoll.into())
        } else if self.is_on_paper(member) && !outlasts_mark {
            // The paper may be in the member's hands. Another slot would be a second vote.
            Err(Reason::OnPaper.into())
        } else if version > half.version() {
            Err(Invalid::Early)
        } else if half.is_revoked() {
            Err(Reason::Revoked.into())
        } else if version < half.version() {
            Err(Reason::Replaced.into())
        } else if issues && has_key && (is_spent || version == MAX_VERSION) {
            Err(Reason::TooManyReissues.into())
        } else if marks && !self.is_elector(member) {
            Err(Reason::NotAnElector.into())
        } else if marks && marks_are_spent {
            Err(Reason::TooManyMarks.into())
        } else if marks && !self.is_filled(member) {
            // One issuer alone must not turn a spare slot into a paper ballot. The other may yet add the member.
            Err(Invalid::Early)
        } else if action == Action::Revoke && self.revocations_left(issuer) == 0 {
            Err(Reason::TooManyRevocations.into())
        } else if let Action::Add { pseudonym, earlier, .. } = action {
            // The other issuer has taken its addition back, and that must not need this one's consent.
            if self.halves(member).any(Half::is_revoked) {
                return Err(Reason::Revoked.into());
            }
            self.allows_pseudonym(issuer, pseudonym, earlier, first)
        } else {
            Ok(())
        }
    }

    /// Succeeds if an addition is the next with its pseudonym, and the half of the one before is revoked, or is in
    /// the slot that the person is `leaving`.
    fn allows_pseudonym(
        &self,
        issuer: IssuerId,
        pseudonym: Pseudonym,
        earlier: u32,
        leaving: MemberId,
    ) -> Result<(), Invalid> {
        let slots = self.pseudonyms.get(&(issuer, pseudonym));
        let count = slots.map_or(0, |slots| slots.len() as u32);
        let last = slots.and_then(|slots| Some(slots.first()?.0)).filter(|&slot| slot != leaving);
        let is_revoked = |slot| self.halves(slot).nth(issuer.index()).is_some_and(Half::is_revoked);
        if earlier < count {
            Err(Reason::PseudonymUsed.into())
        } else if earlier > count || last.is_some_and(|slot| !is_revoked(slot)) {
            // A revocation could make it valid, so no server may sign a refusal.
            Err(Invalid::Early)
        } else {
            Ok(())
        }
    }

    /// Applies a change that [`Credentials::allows`].
    pub fn apply(&mut self, change: &SignedChange, at: Place) {
        let fingerprint = fingerprint(change);
        self.register_changes += usize::from(change.body.stamp.is_some());
        for part in change.body.parts() {
            self.store(&part, fingerprint, at);
            self.count(&part);
        }
    }

    /// Takes over a mark of an earlier round. It uses up its issuer's allowance, which cannot refuse it.
    pub(super) fn inherit(
        &mut self,
        Mark { member, issuer, stub }: Mark,
        at: Place,
    ) -> Result<(), Invalid> {
        if self.most_marks == 0 || issuer.index() >= self.issuers {
            return Err(Invalid::Malformed);
        } else if !self.holds_member(member) {
            return Err(Reason::NotOnRoll.into());
        } else if self.is_on_paper(member) {
            return Err(Reason::OnPaper.into());
        }
        let mark = Change { stamp: None, member, issuer, version: 0, action: Action::Mark(stub) };
        self.store(&mark, Default::default(), at);
        self.count(&mark);
        self.inherited_marks += 1;
        Ok(())
    }

    /// Whether the entry before this place, in the same block, gave a half of this late slot its first key.
    pub(super) fn is_added_just_before(&self, member: MemberId, at: Place) -> bool {
        let mut firsts = self.halves(member).filter_map(|half| half.changes.first());
        member.0 >= self.members
            && firsts.any(|it| (it.height, it.index + 1) == (at.height, at.index))
    }

    /// Whether a slot is filled, and not revoked.
    pub(crate) fn holds_member(&self, member: MemberId) -> bool {
        self.is_filled(member) && !self.halves(member).all(Half::is_revoked)
    }

    fn store(&mut self, part: &Change, fingerprint: [u8; 12], at: Place) {
        let &Change { stamp, member, issuer, version, action } = part;
        let applied = Applied {
            member,
            issuer,
            key: action.key(),
            fingerprint,
            height: at.height,
            index: at.index,
        };
        if action.is_mark() {
            let stub = if let Action::Mark(stub) = action { Some(stub) } else { None };
            return self.marks.insert_mut(member, (applied, stub));
        }
        let number = member.0 / SLOTS_PER_GROUP;
        if !self.groups.contains_key(&number) {
            self.groups.insert_mut(number, Vec::new());
        }
        if let Some(group) = self.groups.get_mut(&number) {
            // Room to spare would double what the changes can take.
            group.reserve_exact(1);
            group.insert(positions(group, member, issuer).end, applied);
        }
        let Some(stamp) = stamp else { return };
        if let Some(requests) = &mut self.requests {
            requests.insert(issuer, stamp.request, (member, version));
        }
        if let Action::Add { pseudonym, .. } = action {
            let slots = self.pseudonyms.get(&(issuer, pseudonym)).cloned().unwrap_or_default();
            self.pseudonyms
                .insert_mut((issuer, pseudonym), slots.push_front((member, stamp.request)));
            self.take(member.0);
        }
    }

    /// Notes that a late slot has a key, and joins the runs on either side of it.
    fn take(&mut self, slot: u32) {
        let start = match self.taken.range(..=slot).next_back() {
            Some((_, &end)) if end > slot => return,
            Some((&start, &end)) if end == slot => start,
            _ => slot,
        };
        let end = self.taken.get(&(slot + 1)).copied().unwrap_or(slot + 1);
        self.taken.remove_mut(&(slot + 1));
        self.taken.insert_mut(start, end);
    }

    /// Counts one part of a change, once it is stored.
    fn count(&mut self, part: &Change) {
        let raise = |counts: &mut [u32; MAX_ISSUERS]| {
            if let Some(count) = counts.get_mut(part.issuer.index()) {
                *count += 1;
            }
        };
        if part.is_reissue(self.members) {
            return raise(&mut self.reissued);
        }
        raise(&mut self.altered);
        if part.action == Action::Revoke {
            raise(&mut self.revocations);
            let is_revoked = self.halves(part.member).all(Half::is_revoked);
            self.revoked += u32::from(is_revoked);
            self.entitled -= u32::from(is_revoked && self.is_elector(part.member));
        } else if part.action.is_mark() {
            raise(&mut self.marked);
        } else {
            let is_added = self.is_filled(part.member);
            self.added += u32::from(is_added);
            self.entitled += u32::from(is_added && self.is_elector(part.member));
        }
    }

    pub(super) fn count_input(&mut self, submission: &Submission) {
        self.inputs += u32::from(submission.rests_on_a_change(self.members));
    }

    fn is_on_paper(&self, member: MemberId) -> bool {
        self.halves(member).any(Half::is_marked)
    }

    /// Whether a slot is on the roll, or every issuer has added it.
    pub(crate) fn is_filled(&self, member: MemberId) -> bool {
        member.0 < self.members || self.halves(member).all(|half| half.version() > 0)
    }

    /// Whether any board could give this slot a key at this version.
    fn can_have_key(&self, member: MemberId, version: u8) -> bool {
        let reissues = u32::from(version).checked_sub((member.0 >= self.members).into());
        member.0 < self.slot_count && reissues.is_some_and(|it| it <= self.most_reissues)
    }
}
