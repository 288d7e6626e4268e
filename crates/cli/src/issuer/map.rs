//! `issuer.secret`: the issuer's key, and the map from people to their slots on the roll.
//!
//! The board shows which slots were used, and must not show which people those are. So within each constituency
//! the roll is in the order of *pseudonyms*, which are members' ids hashed with a secret.
//!
//! The file is a [`Notebook`], whose head is the seed and the order's secret. A folder can see several rounds, one
//! correcting the other, so every [`Note`] names the roll or the round that it belongs to. [`Map::open`] is the one
//! place that reads them for a round.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    ops::Range,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::Issuer;
use parmix_crypto::{Digest, MemberId, RoundId};
use parmix_protocol::{
    IssuerId, Round, SignedChange, Stub, constituency::ConstituencyId, manifest::IssuerInfo,
};
use rayon::prelude::*;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::{
    list::List,
    notebook::{self, Contents, Notebook},
    old_notes::{self, Event},
};
use crate::{
    files,
    names::{self, normalised},
    plan::{Part, Plan, RollSummary},
};

pub const FILE: &str = "issuer.secret";
const HEAD_LEN: usize = 64;
const PSEUDONYM_LEN: usize = 16;

pub type Pseudonym = [u8; PSEUDONYM_LEN];

/// The secret that orders the roll. Two issuers share it, so that each gives a person the same slot.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct Order(pub [u8; 32]);

impl Order {
    pub fn pseudonym(&self, id: &[u8]) -> Pseudonym {
        let digest = Digest::tagged("parmix v3 issuer order", &[self.0.as_slice(), id]).0;
        *digest.first_chunk().expect("a pseudonym is shorter than a digest")
    }

    pub fn sort(&self, list: &List, plan: &Plan) -> Result<People> {
        let members = list.members();
        u32::try_from(members.len()).context("the list is too long")?;
        let mut people =
            People { parts: Vec::new(), pseudonyms: Vec::with_capacity(members.len()) };
        for (name, rows) in list.by_constituency(plan.constituency_column.as_deref())? {
            let ids = rows.par_iter().filter_map(|&row| members.get(row));
            let mut own: Vec<_> = ids.map(|member| self.pseudonym(&member.id)).collect();
            own.par_sort_unstable();
            people.parts.push(Part { name, members: own.len() as u32 });
            people.pseudonyms.extend(own);
        }
        Ok(people)
    }
}

/// Who is on the roll, and in which constituency.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct People {
    parts: Vec<Part>,
    /// In the order of the roll: through the parts, and ascending within each.
    pseudonyms: Vec<Pseudonym>,
}

impl People {
    pub fn digest(&self) -> Result<Digest> {
        Ok(Digest::of(&borsh::to_vec(self)?))
    }

    pub fn summary(&self, issuers: Vec<IssuerInfo>) -> Result<RollSummary> {
        Ok(RollSummary {
            issuers,
            parts: self.parts.clone(),
            people: self.digest()?,
            replaces: None,
        })
    }

    /// The constituency that the members' list calls `name`.
    pub fn constituency(&self, name: &str) -> Option<ConstituencyId> {
        let position = names::find(self.parts.iter().map(|part| part.name.as_str()), name)?;
        Some(ConstituencyId(position.try_into().ok()?))
    }

    /// The slot of a member who was in this constituency when the roll was made.
    pub fn slot_in(&self, round: &Round, id: ConstituencyId, who: &Pseudonym) -> Option<MemberId> {
        let slots = round.constituencies().slots(id);
        let own = self.pseudonyms.get(slots.start as usize..slots.end as usize)?;
        own.binary_search(who).ok().map(|place| MemberId(slots.start + place as u32))
    }

    /// The slot of a member who was on the list when the roll was made.
    pub fn slot(&self, round: &Round, who: &Pseudonym) -> Option<MemberId> {
        round.constituencies().iter().find_map(|(id, _)| self.slot_in(round, id, who))
    }

    /// What the members' list calls the constituency of a slot.
    pub fn home_of(&self, round: &Round, slot: MemberId) -> &str {
        let part = round.constituencies().of(slot).and_then(|id| self.parts.get(id.index()));
        part.map_or("", |part| &part.name)
    }

    /// An organiser who moved a border in the manifest could leave a member in a constituency of its own voters.
    fn are_divided_as_in(&self, round: &Round) -> bool {
        let listed = round.constituencies().iter().map(|(_, constituency)| constituency.members);
        listed.eq(self.parts.iter().map(|part| part.members))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Note {
    /// Who has which slot on the roll with this digest.
    Roll {
        roll: Digest,
        order: Order,
        people: People,
    },
    Slot(RoundId, MemberId, SlotNote),
    /// Only parmix 0.3.0 wrote this.
    Event(Event),
    /// This round has letters. The letters' secret says so too, but only until it is destroyed.
    Letters(RoundId),
    /// This change has been on that round's board.
    Confirmed(RoundId, SignedChange),
    /// Only parmix 0.3.0 wrote this.
    Restoring(RoundId, bool),
    /// The id of a late member, who may be on no list that the folder keeps.
    LateId(String),
    /// The second issuer has made a roll for a correction of this round, and so gives no letters for it.
    Replaced(RoundId),
}

/// What an issuer must remember about one slot of one round.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum SlotNote {
    /// It is set aside for this late member. The board may not have agreed.
    Late(Pseudonym),
    /// This reissue is about to be sent.
    Reissuing(Reissue),
    /// The credential of this version has been handed over.
    Delivered(u8),
    /// The credential of this version is about to be handed over, by a command for the list with this digest.
    Showing { version: u8, list: Digest },
    /// It has its new credential from a command for the list with this digest, which failed for others on it.
    DoneIn(Digest),
    /// That list has since been finished.
    ListFinished,
    /// This member is being moved to the constituency of this late slot, where one place is kept for them.
    Moving(Pseudonym),
    /// That place is no longer kept.
    NotMoving(Pseudonym),
    /// A mark with this stub is about to be sent.
    Marking(Stub),
    /// The line that says to hand out its paper has been shown.
    MarkAnswered,
    /// The member for whom it is set aside was added so many times before. Without this note, never.
    Earlier(u32),
}

/// All that is needed to make a reissue, and its credential, again.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Reissue {
    /// The version that it replaces.
    pub version: u8,
    pub salt: [u8; 32],
}

type Secrets = Contents<HEAD_LEN, Note>;

fn split_head(secrets: &Secrets) -> (Zeroizing<[u8; 32]>, Order) {
    let seed = secrets.head.first_chunk().expect("the head holds a seed");
    let order = secrets.head.last_chunk().expect("the head holds an order");
    (Zeroizing::new(*seed), Order(*order))
}

/// The issuer's seed and the order of the roll. They are drawn if the file is not there yet.
pub fn secrets() -> Result<(Zeroizing<[u8; 32]>, Order)> {
    let path = Path::new(FILE);
    if !files::exists(path)? {
        let drawn = Zeroizing::new([*files::random_seed()?, *files::random_seed()?]);
        files::create_secret(path, drawn.as_flattened())?;
    }
    Ok(split_head(&notebook::read(path)?))
}

/// Notes who is on the roll with this digest. No other roll's map changes.
pub fn note_roll(roll: Digest, order: Order, people: People) -> Result<()> {
    let (mut notebook, secrets): (_, Secrets) = Notebook::open(Path::new(FILE))?;
    for note in &secrets.notes {
        if let Note::Roll { roll: noted, people: others, .. } = note
            && *noted == roll
        {
            ensure!(
                others.digest()? == people.digest()?,
                "roll.bin was made from another list of members; get it from the second issuer again"
            );
            return notebook.append::<Note>(&[]);
        }
    }
    notebook.append(&[Note::Roll { roll, order, people }])
}

/// Notes that these rounds get no letters from this folder.
pub fn note_replaced(rounds: &[RoundId]) -> Result<()> {
    let (mut notebook, _): (_, Secrets) = Notebook::open(Path::new(FILE))?;
    notebook.append(&Vec::from_iter(rounds.iter().copied().map(Note::Replaced)))
}

/// Whether any round's board has confirmed a change to this folder.
pub fn has_confirmed_a_change() -> Result<bool> {
    let secrets: Secrets = notebook::read(Path::new(FILE))?;
    Ok(secrets.notes.iter().any(|note| matches!(note, Note::Confirmed(..))))
}

/// What the file says of one round. It is locked: one command at a time may use it.
pub struct Map {
    /// Signs changes, and is the source of the credentials that they issue.
    pub issuer: Issuer,
    pub id: IssuerId,
    pub order: Order,
    pub people: People,
    round: RoundId,
    has_letters: bool,
    is_replaced: bool,
    late_ids: HashMap<Pseudonym, String>,
    late: HashMap<Pseudonym, Vec<MemberId>>,
    set_aside: HashMap<MemberId, Pseudonym>,
    earlier: HashMap<MemberId, u32>,
    /// With a late slot of the constituency that each is moving to.
    moving: HashMap<Pseudonym, MemberId>,
    /// With the slot that has since been set aside for each.
    moved: HashMap<Pseudonym, MemberId>,
    undelivered: HashMap<MemberId, Vec<Reissue>>,
    shown: HashMap<MemberId, (u8, Digest)>,
    /// With the number of reissues that had been delivered by then.
    done_in: HashMap<MemberId, (Digest, usize)>,
    /// Where each slot's last delivered reissue comes among all of them, counted from 1.
    reissued_as: HashMap<MemberId, usize>,
    reissues_delivered: usize,
    /// The slots of which a new code may have been handed over.
    handed_over: HashSet<MemberId>,
    stubs: HashMap<Stub, MemberId>,
    /// The highest stub of each desk.
    last_stubs: HashMap<[u8; 24], u32>,
    unanswered_stubs: HashMap<MemberId, Stub>,
    confirmed: Vec<SignedChange>,
    confirmed_by_slot: HashMap<MemberId, Vec<SignedChange>>,
    /// None after [`Self::unlock`].
    notebook: Option<Notebook>,
    unsaved: Vec<Note>,
}

impl Map {
    /// Fails unless the file is that of one of the round's issuers, and knows the round's very roll.
    pub fn open(round: &Round) -> Result<Self> {
        let (notebook, secrets) = Notebook::open(Path::new(FILE))?;
        Self::of(round, notebook, secrets).with_context(|| {
            format!(
                "{FILE} does not fit this manifest; they have other issuers, members or constituencies. If this \
                 is the right folder, someone has changed your keys: send no letters, and tell the bodies"
            )
        })
    }

    fn of(round: &Round, notebook: Notebook, secrets: Secrets) -> Option<Self> {
        let (seed, _) = split_head(&secrets);
        let key = Issuer::new(&seed).key().public();
        let issuers = (0..).map(IssuerId).zip(&round.manifest().issuing.issuers);
        let (id, _) = issuers.into_iter().find(|(_, issuer)| issuer.key == key)?;

        let (mut own_roll, mut slot_notes, mut ids) = (None, Vec::new(), Vec::new());
        let (mut has_letters, mut is_replaced, mut confirmed) = (false, false, Vec::new());
        for note in secrets.notes {
            match note {
                Note::Roll { roll, order, people } if roll == round.manifest().roll => {
                    own_roll = Some((order, people));
                }
                Note::Slot(of, slot, note) if of == round.id() => slot_notes.push((slot, note)),
                Note::LateId(id) => ids.push(id),
                Note::Event(Event::Asked { id, change: old_notes::Change::Add(_), .. }) => {
                    ids.push(String::from_utf8_lossy(&id).into_owned());
                }
                Note::Letters(of) => has_letters |= of == round.id(),
                Note::Confirmed(of, change) if of == round.id() => confirmed.push(change),
                Note::Replaced(of) => is_replaced |= of == round.id(),
                Note::Roll { .. }
                | Note::Slot(..)
                | Note::Confirmed(..)
                | Note::Event(_)
                | Note::Restoring(..) => {}
            }
        }
        let (order, people) = own_roll.filter(|(_, people)| people.are_divided_as_in(round))?;
        let late_ids =
            ids.into_iter().map(|id| (order.pseudonym(normalised(&id).as_bytes()), id)).collect();
        let mut map = Self {
            issuer: Issuer::at(id, &seed),
            id,
            order,
            people,
            round: round.id(),
            has_letters,
            is_replaced,
            late_ids,
            late: HashMap::new(),
            set_aside: HashMap::new(),
            earlier: HashMap::new(),
            moving: HashMap::new(),
            moved: HashMap::new(),
            undelivered: HashMap::new(),
            shown: HashMap::new(),
            done_in: HashMap::new(),
            reissued_as: HashMap::new(),
            reissues_delivered: 0,
            handed_over: HashSet::new(),
            stubs: HashMap::new(),
            last_stubs: HashMap::new(),
            unanswered_stubs: HashMap::new(),
            confirmed: Vec::new(),
            confirmed_by_slot: HashMap::new(),
            notebook: Some(notebook),
            unsaved: Vec::new(),
        };
        slot_notes.into_iter().for_each(|(slot, note)| map.apply(slot, note));
        confirmed.into_iter().for_each(|change| map.keep_confirmed(change));
        Some(map)
    }

    /// The slots that were set aside for a late member, oldest first. The board may not have agreed.
    pub fn late(&self, who: &Pseudonym) -> &[MemberId] {
        self.late.get(who).map_or(&[], Vec::as_slice)
    }

    /// How often the member for whom a late slot is set aside was added before.
    pub fn earlier(&self, slot: MemberId) -> u32 {
        self.earlier.get(&slot).copied().unwrap_or(0)
    }

    pub fn has_letters(&self) -> bool {
        self.has_letters
    }

    pub fn note_letters(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_letters, true) {
            self.unsaved.push(Note::Letters(self.round));
        }
        self.save()
    }

    /// Whether this issuer has made a roll for a correction of the round.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// The ids of those whom this folder has added, or tried to.
    pub fn late_ids(&self) -> &HashMap<Pseudonym, String> {
        &self.late_ids
    }

    /// Notes a late member's id, as it was given.
    pub fn note_id(&mut self, who: Pseudonym, id: String) {
        if let Entry::Vacant(free) = self.late_ids.entry(who) {
            self.unsaved.push(Note::LateId(free.insert(id).clone()));
        }
    }

    /// Whether any code of this slot that `add` or `reissue` made may have been handed over.
    pub fn may_be_delivered(&self, slot: MemberId) -> bool {
        self.handed_over.contains(&slot)
    }

    /// The stub with which this folder last tried to mark a slot, unless it has said to hand that paper out.
    pub fn unanswered_stub(&self, slot: MemberId) -> Option<Stub> {
        self.unanswered_stubs.get(&slot).copied()
    }

    /// The slot that this folder has tried to mark with a stub.
    pub fn holder_of(&self, stub: Stub) -> Option<MemberId> {
        self.stubs.get(&stub).copied()
    }

    /// The stub after all those that this folder has used at the desk of `pad`.
    pub fn next_stub(&self, pad: Stub) -> Stub {
        Stub {
            number: self.last_stubs.get(&pad.desk).map_or(1, |last| last.saturating_add(1)),
            ..pad
        }
    }

    pub fn is_set_aside(&self, slot: MemberId) -> bool {
        self.set_aside.contains_key(&slot)
    }

    pub fn set_aside_for(&self, slot: MemberId) -> Option<&Pseudonym> {
        self.set_aside.get(&slot)
    }

    /// Each member for whom a place is kept, and a late slot of the constituency that they are moving to.
    pub fn moving(&self) -> &HashMap<Pseudonym, MemberId> {
        &self.moving
    }

    /// Each member who was moving and has had a slot set aside since, and that slot. The board may not have agreed.
    pub fn moved(&self) -> &HashMap<Pseudonym, MemberId> {
        &self.moved
    }

    /// The members for whom a place is kept among these `late` slots, until they are added.
    pub fn moving_to(&self, late: &Range<u32>) -> HashSet<Pseudonym> {
        let moving = self.moving.iter().filter(|(_, slot)| late.contains(&slot.0));
        moving.map(|(who, _)| *who).collect()
    }

    /// Keeps a place for a member in the constituency of the late slot `to`, or nowhere.
    pub fn keep_place(&mut self, who: Pseudonym, to: Option<MemberId>) {
        match (to, self.moving.get(&who).or(self.moved.get(&who)).copied()) {
            (Some(slot), _) => self.note(slot, SlotNote::Moving(who)),
            (None, Some(slot)) => self.note(slot, SlotNote::NotMoving(who)),
            (None, None) => {}
        }
    }

    /// The reissues of a slot that may be on the board, and whose credentials a command for `list` may hand over.
    /// One that may have been seen is only for the very command that was cut short. Any other means to void it.
    pub fn undelivered(&self, slot: MemberId, list: Digest) -> Vec<Reissue> {
        let seen = self.shown.get(&slot).filter(|&&(_, shown_for)| shown_for != list);
        let first_unseen = seen.map_or(0, |&(version, _)| version);
        let all = self.undelivered.get(&slot).into_iter().flatten();
        all.filter(|reissue| reissue.version >= first_unseen).copied().collect()
    }

    /// Whether an unfinished command for `list` has given this slot its new credential.
    pub fn is_done_in(&self, slot: MemberId, list: Digest) -> bool {
        self.done_in.get(&slot).is_some_and(|&(of, _)| of == list)
    }

    /// Notes a `list` as finished if each member for whom it failed has since had a reissue from another command.
    /// `slots` are those of all its members.
    pub fn finish_list_if_done_apart(&mut self, list: Digest, slots: &[MemberId]) {
        let (done, failed): (Vec<MemberId>, Vec<MemberId>) =
            slots.iter().partition(|&&slot| self.is_done_in(slot, list));
        let last_run =
            done.iter().filter_map(|slot| self.done_in.get(slot)).map(|&(_, at)| at).max();
        let has_code = |slot| self.reissued_as.get(slot).copied() > last_run;
        if !failed.is_empty() && failed.iter().all(has_code) {
            done.into_iter().for_each(|slot| self.note(slot, SlotNote::ListFinished));
        }
    }

    /// The changes that this round's board has confirmed, oldest first.
    pub fn confirmed(&self) -> &[SignedChange] {
        &self.confirmed
    }

    /// Those of them that concern one slot.
    pub fn confirmed_in(&self, slot: MemberId) -> &[SignedChange] {
        self.confirmed_by_slot.get(&slot).map_or(&[], Vec::as_slice)
    }

    /// Notes those that are new.
    pub fn note_confirmed(&mut self, changes: Vec<SignedChange>) {
        let mut known: HashSet<_> = self.confirmed.iter().map(SignedChange::digest).collect();
        for change in changes.into_iter().filter(|change| known.insert(change.digest())) {
            self.unsaved.push(Note::Confirmed(self.round, change.clone()));
            self.keep_confirmed(change);
        }
    }

    fn keep_confirmed(&mut self, change: SignedChange) {
        self.confirmed_by_slot.entry(change.body.member).or_default().push(change.clone());
        self.confirmed.push(change);
    }

    /// Nothing may be done that relies on the note until [`Self::save`] has succeeded.
    pub fn note(&mut self, slot: MemberId, note: SlotNote) {
        self.apply(slot, note);
        self.unsaved.push(Note::Slot(self.round, slot, note));
    }

    /// When this returns, every note is on the disk, also those that earlier commands failed to sync.
    pub fn save(&mut self) -> Result<()> {
        let notebook = self.notebook.as_mut().context("the notes are no longer locked")?;
        notebook.append(&std::mem::take(&mut self.unsaved))
    }

    /// Lets other commands use the file. Nothing can be saved afterwards, since that would cut off their notes.
    pub fn unlock(&mut self) {
        self.notebook = None;
    }

    fn apply(&mut self, slot: MemberId, note: SlotNote) {
        match note {
            SlotNote::Earlier(earlier) => _ = self.earlier.insert(slot, earlier),
            SlotNote::Late(who) => {
                if let Entry::Vacant(free) = self.set_aside.entry(slot) {
                    free.insert(who);
                    self.late.entry(who).or_default().push(slot);
                    if self.moving.remove(&who).is_some() || self.moved.contains_key(&who) {
                        self.moved.insert(who, slot);
                    }
                }
            }
            SlotNote::Moving(who) => _ = (self.moved.remove(&who), self.moving.insert(who, slot)),
            SlotNote::NotMoving(who) => _ = (self.moved.remove(&who), self.moving.remove(&who)),
            SlotNote::Reissuing(reissue) => self.undelivered.entry(slot).or_default().push(reissue),
            SlotNote::Showing { version, list } => {
                self.shown.insert(slot, (version, list));
                self.handed_over.insert(slot);
            }
            SlotNote::Marking(stub) => {
                self.stubs.insert(stub, slot);
                self.unanswered_stubs.insert(slot, stub);
                let last = self.last_stubs.entry(stub.desk).or_default();
                *last = stub.number.max(*last);
            }
            SlotNote::MarkAnswered => _ = self.unanswered_stubs.remove(&slot),
            SlotNote::DoneIn(list) => {
                _ = self.done_in.insert(slot, (list, self.reissues_delivered))
            }
            SlotNote::ListFinished => _ = self.done_in.remove(&slot),
            SlotNote::Delivered(version) => {
                self.handed_over.insert(slot);
                let undelivered = self.undelivered.entry(slot).or_default();
                if undelivered.iter().any(|it| it.version < version) {
                    self.reissues_delivered += 1;
                    self.reissued_as.insert(slot, self.reissues_delivered);
                }
                undelivered.retain(|it| it.version >= version);
            }
        }
    }
}

/// In that folder members 1 and 5 were revoked, 2 was marked and eve was added. The round was then corrected, all but
/// the change to 5 were made again, the letters were made, and 3 was reissued.
#[test]
#[allow(clippy::unwrap_used, reason = "this is a test")]
fn a_secret_of_version_0_3_0_opens_with_all_that_it_noted() {
    let round = include_bytes!("../../tests/fixtures/issuer-0.3.0/manifest.json");
    let (round, file) = (Round::parse(round).unwrap(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, include_bytes!("../../tests/fixtures/issuer-0.3.0/issuer.secret"))
        .unwrap();
    let open = || {
        let (notebook, secrets) = Notebook::open(file.path()).unwrap();
        Map::of(&round, notebook, secrets).unwrap()
    };
    let mut map = open();
    map.note_id(map.order.pseudonym(b"fay"), "Fay".into());
    map.save().unwrap();
    drop(map);

    let map = open();
    let changes = |id: &str| {
        let slot = map.people.slot(&round, &map.order.pseudonym(id.as_bytes())).unwrap();
        Vec::from_iter(map.confirmed_in(slot).iter().map(|it| it.body.action))
    };
    use parmix_protocol::Action::{Issue, MarkWithoutStub, Revoke};
    assert_eq!(["1", "2", "5"].map(changes), [vec![Revoke], vec![MarkWithoutStub], vec![]]);
    assert!(matches!(changes("3")[..], [Issue(_)]) && map.has_letters());
    let eve = map.order.pseudonym(b"eve");
    assert!(map.late(&eve) == [MemberId(10)] && map.may_be_delivered(MemberId(10)));
    assert_eq!(
        HashSet::<_>::from_iter(map.late_ids().values().map(String::as_str)),
        HashSet::from(["eve", "Fay"])
    );
}
