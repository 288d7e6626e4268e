//! What the issuers have changed on the roll.
//!
//! A member's place on the roll is a *slot*. It has a *half* for each issuer: a key, and a version that counts
//! the keys that the issuer has given it on the board. Versions only rise, and a version's key never changes.
//! So a submission that is authentic, replaced, revoked or voided for paper stays so, whatever blocks follow.

use std::ops::Range;

use parmix_crypto::{Digest, MemberId, sign::VerifyingKey};
use rpds::HashTrieMapSync;
use serde::{Deserialize, Serialize};

use super::Place;
use crate::{
    Action, Change, Invalid, IssuerId, MAX_VERSION, Reason, Round, SignedChange, Stub, Submission,
    manifest::{MAX_ISSUERS, Manifest, is_zero},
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
    most_reissues: u32,
    most_revocations: u32,
    most_marks: u32,
    /// From version 4 on, every mark names a stub. Before that, none does.
    marks_name_stubs: bool,
    /// From version 4 on, every addition has a pseudonym. Before that, none does.
    additions_have_pseudonyms: bool,
    /// For each issuer's pseudonym, how many additions have had it, and the slot of the last.
    pseudonyms: HashTrieMapSync<(IssuerId, [u8; 16]), (u32, MemberId)>,
    /// Each group is sorted by slot and issuer, and then in the board's order.
    groups: HashTrieMapSync<u32, Vec<Applied>>,
    reissued: [u32; MAX_ISSUERS],
    revocations: [u32; MAX_ISSUERS],
    marked: [u32; MAX_ISSUERS],
    altered: [u32; MAX_ISSUERS],
    added: u32,
    revoked: u32,
    inputs: u32,
}

/// A change that is on the board.
#[derive(Clone)]
struct Applied {
    change: Change,
    digest: Digest,
    at: Place,
}

/// One issuer's part of a slot, as its changes have left it. Only the last of them can revoke or mark.
#[derive(Clone, Copy)]
pub struct Half<'a>(&'a [Applied]);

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
        self.0.len() as u8 - u8::from(self.is_revoked() || self.is_marked())
    }

    /// Whether its issuer has revoked it.
    pub fn is_revoked(self) -> bool {
        self.0.last().is_some_and(|last| last.change.action == Action::Revoke)
    }

    /// Whether its issuer has marked the slot as voting on paper.
    pub fn is_marked(self) -> bool {
        self.0.last().is_some_and(|last| last.change.action.is_mark())
    }

    /// The stub that its mark names.
    pub fn stub(self) -> Option<Stub> {
        if let Action::Mark(stub) = self.0.last()?.change.action { Some(stub) } else { None }
    }

    /// The key of a version above 0, if the half has reached it. That of version 0 is on the roll.
    pub(crate) fn key(self, version: u8) -> Option<VerifyingKey> {
        self.0.get(usize::from(version).checked_sub(1)?)?.change.action.key()
    }
}

/// Where the changes of one half are in its group.
fn positions(group: &[Applied], member: MemberId, issuer: IssuerId) -> Range<usize> {
    let half_of = |applied: &Applied| (applied.change.member.0, applied.change.issuer.0);
    let half = (member.0, issuer.0);
    group.partition_point(|it| half_of(it) < half)..group.partition_point(|it| half_of(it) <= half)
}

impl Credentials {
    pub(super) fn new(round: &Round) -> Self {
        let (members, issuing) = (round.manifest().members, &round.manifest().issuing);
        Self {
            issuers: issuing.issuers.len(),
            members,
            slot_count: members + issuing.late_members,
            most_reissues: issuing.reissues,
            most_revocations: round.manifest().most_revocations(),
            most_marks: issuing.paper,
            marks_name_stubs: round.manifest().version >= 4,
            additions_have_pseudonyms: round.manifest().version >= 4,
            pseudonyms: HashTrieMapSync::new_sync(),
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

    /// The most memory that one issuer's changes can take.
    pub fn most_bytes_per_issuer(manifest: &Manifest) -> u64 {
        // What the map and the allocator add, with some slack.
        const GROUP_BYTES: u64 = 192;
        const PSEUDONYM_BYTES: u64 = 192;
        let issuing = &manifest.issuing;
        let slots = u64::from(manifest.members) + u64::from(issuing.late_members);
        let reissues = u64::from(issuing.reissues).min(slots * u64::from(MAX_VERSION));
        let voided = (u64::from(manifest.most_revocations()) + u64::from(issuing.paper)).min(slots);
        let changes = reissues + voided + u64::from(issuing.late_members);
        let groups = slots.div_ceil(SLOTS_PER_GROUP.into()).min(changes);
        changes * size_of::<Applied>() as u64
            + groups * GROUP_BYTES
            + u64::from(issuing.late_members) * PSEUDONYM_BYTES
    }

    /// A slot's halves, in the order of the issuers.
    pub fn halves(&self, member: MemberId) -> impl Iterator<Item = Half<'_>> + Clone {
        let group = self.groups.get(&(member.0 / SLOTS_PER_GROUP)).map_or(&[][..], Vec::as_slice);
        let half = move |issuer| group.get(positions(group, member, issuer)).unwrap_or_default();
        (0..self.issuers as u8).map(IssuerId).map(half).map(Half)
    }

    /// Where this very change is on the board, if it is.
    pub fn place_of(&self, change: &SignedChange) -> Option<Place> {
        let Change { member, issuer, version, .. } = change.body;
        // Each change names the version that those before it have made.
        let applied = self.halves(member).nth(issuer.index())?.0.get(usize::from(version))?;
        (applied.digest == change.digest()).then_some(applied.at)
    }

    /// The counts for the result, if there has been a change.
    pub fn changes(&self) -> Option<Changes> {
        let &Self { added, revoked, inputs, .. } = self;
        let reissued = self.reissued.into_iter().take(self.issuers).collect();
        let on_paper = self.marked.iter().sum();
        (!self.groups.is_empty()).then_some(Changes { reissued, added, revoked, inputs, on_paper })
    }

    /// For each issuer, its changes other than reissues: the halves that it has added, revoked or marked.
    pub fn alterations(&self) -> Vec<u32> {
        self.altered.into_iter().take(self.issuers).collect()
    }

    /// The members in these ranges of slots. A late slot holds one only once every issuer has given it a key.
    pub fn electorate_in(&self, ranges: &[Range<u32>]) -> Electorate {
        let mut electorate = Electorate::default();
        for range in ranges {
            electorate.entitled += range.end.min(self.members).saturating_sub(range.start);
        }
        let slots = self
            .groups
            .values()
            .flat_map(|group| group.chunk_by(|a, b| a.change.member == b.change.member));
        for member in slots.filter_map(|changes| Some(changes.first()?.change.member)) {
            if !ranges.iter().any(|range| range.contains(&member.0)) {
                continue;
            }
            electorate.entitled += u32::from(member.0 >= self.members && self.is_filled(member));
            // A half is revoked only once it has a key, so a revoked slot has been counted.
            electorate.entitled -= u32::from(self.halves(member).all(Half::is_revoked));
            electorate.on_paper += u32::from(self.is_on_paper(member));
        }
        electorate
    }

    /// Whether a submission names a version that its slot may yet reach. It cannot be checked until then.
    pub fn is_early(&self, submission: &Submission) -> bool {
        self.knows(submission) == Err(Invalid::Early)
    }

    /// Succeeds if each version that a submission names has a key.
    pub(crate) fn knows(&self, submission: &Submission) -> Result<(), Invalid> {
        let member = submission.member();
        if submission.versions().iter().any(|&version| !self.can_have_key(member, version)) {
            return Err(Reason::NotOnRoll.into());
        }
        let mut halves = self.halves(member).zip(submission.versions());
        if halves.any(|(half, &named)| named > half.version()) {
            Err(Invalid::Early)
        } else {
            Ok(())
        }
    }

    /// Succeeds if a submission names the credential that its slot has now.
    pub(super) fn admits(&self, submission: &Submission) -> Result<(), Invalid> {
        self.knows(submission)?;
        let halves = self.halves(submission.member());
        if self.is_on_paper(submission.member()) {
            Err(Reason::OnPaper.into())
        } else if halves.clone().all(Half::is_revoked) {
            Err(Reason::Revoked.into())
        } else if halves.zip(submission.versions()).any(|(half, &named)| named < half.version()) {
            Err(Reason::Replaced.into())
        } else {
            Ok(())
        }
    }

    /// Succeeds if a change fits its half, and its issuer's allowance.
    pub(super) fn allows(&self, change: &Change) -> Result<(), Invalid> {
        let &Change { member, issuer, version, action } = change;
        let half = self.halves(member).nth(issuer.index()).ok_or(Reason::BadSignature)?;
        let has_key = self.can_have_key(member, version);
        let (issues, marks) = (action.key().is_some(), action.is_mark());
        let is_spent = self.reissued.get(issuer.index()).is_none_or(|&it| it >= self.most_reissues);
        let marks_are_spent =
            self.marked.get(issuer.index()).is_none_or(|&it| it >= self.most_marks);
        let revocations_are_spent =
            self.revocations.get(issuer.index()).is_none_or(|&it| it >= self.most_revocations);
        let needs_pseudonym = self.additions_have_pseudonyms && change.is_addition(self.members);
        if (marks && matches!(action, Action::Mark(_)) != self.marks_name_stubs)
            || matches!(action, Action::Add { .. }) != needs_pseudonym
        {
            Err(Reason::Malformed.into())
        } else if member.0 >= self.slot_count || !(has_key || issues) {
            Err(Reason::NotOnRoll.into())
        } else if self.is_on_paper(member) {
            // The paper may be in the member's hands. A new code would be a second vote.
            Err(Reason::OnPaper.into())
        } else if version > half.version() {
            Err(Invalid::Early)
        } else if half.is_revoked() {
            Err(Reason::Revoked.into())
        } else if version < half.version() {
            Err(Reason::Replaced.into())
        } else if issues && has_key && (is_spent || version == MAX_VERSION) {
            Err(Reason::TooManyReissues.into())
        } else if marks && marks_are_spent {
            Err(Reason::TooManyMarks.into())
        } else if marks && !self.is_filled(member) {
            // One issuer alone must not turn a spare slot into a paper ballot. The other may yet add the member.
            Err(Invalid::Early)
        } else if action == Action::Revoke && revocations_are_spent {
            Err(Reason::TooManyRevocations.into())
        } else if let Action::Add { pseudonym, earlier, .. } = action {
            self.allows_pseudonym(issuer, pseudonym, earlier)
        } else {
            Ok(())
        }
    }

    /// Succeeds if an addition is the next with its pseudonym, and the half of the one before is revoked.
    fn allows_pseudonym(
        &self,
        issuer: IssuerId,
        pseudonym: [u8; 16],
        earlier: u32,
    ) -> Result<(), Invalid> {
        let last = self.pseudonyms.get(&(issuer, pseudonym));
        let count = last.map_or(0, |&(count, _)| count);
        let is_revoked = |slot| self.halves(slot).nth(issuer.index()).is_some_and(Half::is_revoked);
        if earlier < count {
            Err(Reason::PseudonymUsed.into())
        } else if earlier > count || last.is_some_and(|&(_, slot)| !is_revoked(slot)) {
            // A revocation could make it valid, so no server may sign a refusal.
            Err(Invalid::Early)
        } else {
            Ok(())
        }
    }

    /// Applies a change that [`Credentials::allows`].
    pub(super) fn apply(&mut self, change: &SignedChange, at: Place) {
        let Change { member, issuer, version, action } = change.body;
        let number = member.0 / SLOTS_PER_GROUP;
        if !self.groups.contains_key(&number) {
            self.groups.insert_mut(number, Vec::new());
        }
        if let Some(group) = self.groups.get_mut(&number) {
            let applied = Applied { change: change.body, digest: change.digest(), at };
            // Room to spare would double what the changes can take.
            group.reserve_exact(1);
            group.insert(positions(group, member, issuer).end, applied);
        }
        if let Action::Add { pseudonym, earlier, .. } = action {
            self.pseudonyms.insert_mut((issuer, pseudonym), (earlier + 1, member));
        }
        let issuer = issuer.index();
        let is_reissue = matches!(action, Action::Issue(_)) && self.can_have_key(member, version);
        if let Some(altered) = self.altered.get_mut(issuer) {
            *altered += u32::from(!is_reissue);
        }
        if action == Action::Revoke {
            let is_revoked = self.halves(member).all(Half::is_revoked);
            self.revoked += u32::from(is_revoked);
            if let Some(revocations) = self.revocations.get_mut(issuer) {
                *revocations += 1;
            }
        } else if action.is_mark() {
            if let Some(marked) = self.marked.get_mut(issuer) {
                *marked += 1;
            }
        } else if !self.can_have_key(member, version) {
            self.added += u32::from(self.is_filled(member));
        } else if let Some(reissued) = self.reissued.get_mut(issuer) {
            *reissued += 1;
        }
    }

    pub(super) fn count_input(&mut self, submission: &Submission) {
        self.inputs += u32::from(submission.versions().iter().any(|&version| version > 0));
    }

    fn is_on_paper(&self, member: MemberId) -> bool {
        self.halves(member).any(Half::is_marked)
    }

    /// Whether a slot is on the roll, or every issuer has added it.
    fn is_filled(&self, member: MemberId) -> bool {
        member.0 < self.members || self.halves(member).all(|half| half.version() > 0)
    }

    /// Whether any board could give this slot a key at this version.
    fn can_have_key(&self, member: MemberId, version: u8) -> bool {
        let reissues = u32::from(version).checked_sub((member.0 >= self.members).into());
        member.0 < self.slot_count && reissues.is_some_and(|it| it <= self.most_reissues)
    }
}
