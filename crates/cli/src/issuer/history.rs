//! The changes to the roll by member's id, and which of them a corrected round still lacks.
//!
//! A change is on one round's board, and a correction begins with an empty board. So each change is also noted
//! here, before it is sent. One that got no certain answer may be on the old board, and counts as made there.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsString,
    fmt,
    os::unix::ffi::OsStringExt,
    path::PathBuf,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_client::printable;
use parmix_crypto::{Digest, MemberId, RoundId, sign::VerifyingKey};
use parmix_protocol::{Action, SignedChange};

const MAX_LEADING_ZEROS: usize = 12;

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// A command is about to make a change. `run` is drawn once for the command, and `column` is where the
    /// members' list has its ids. There is a `slot` if the change goes on the board as this issuer's.
    Asked {
        round: RoundId,
        run: Digest,
        column: String,
        id: Vec<u8>,
        slot: Option<MemberId>,
        change: Change,
    },
    /// That change is on the board, or was refused for good.
    Answered { run: Digest, id: Vec<u8>, is_made: bool },
    /// The events of a replaced round were copied from this folder, whose issuer has this key.
    Copied { round: RoundId, folder: Vec<u8>, key: [u8; 32] },
    /// The digest of an addition that is about to be sent. Another copy may offer the same slot to someone else.
    Adding(Digest),
    /// This round has been matched against the boards of all those that it replaces.
    Matched(RoundId),
    /// These ids differ only by leading zeros, and each had a slot of its own in this round. The lesser is first.
    Namesakes { round: RoundId, ids: [Vec<u8>; 2] },
    /// The other issuer of some round has this key.
    Partner([u8; 32]),
    /// In a replaced round the other issuer made the mark with this digest, for the member who has this pseudonym
    /// under that `order`. That issuer owes it, and this one only hands out no second paper.
    MarkedByOther { digest: Digest, order: [u8; 32], who: [u8; 16] },
    /// The board of this replaced round has this revocation or mark, in borsh, and its member could not be named.
    Strange { round: RoundId, change: Vec<u8> },
}

/// Constituencies are named as in the members' list. The name is empty in a round that has none.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Revoke {
        from: String,
    },
    Add {
        to: String,
    },
    Paper,
    /// The member's revocations and additions in earlier rounds are not to be made again.
    Drop,
    /// Nor is their mark, in this one round.
    DropPaper,
}

impl Change {
    fn is_drop(&self) -> bool {
        matches!(self, Self::Drop | Self::DropPaper)
    }
}

/// Events, oldest first.
#[derive(Default)]
pub struct History {
    events: Vec<Event>,
    known: HashSet<Event>,
}

/// What the changes so far have made of one member, and in which round.
#[derive(Default)]
struct Standing<'a> {
    place: Option<(RoundId, Place<'a>)>,
    /// What the current round's own changes have made of the member. That overrides its list.
    now: Option<Place<'a>>,
    /// A revocation that may be the first half of a move being made again. It counts if that move is dropped.
    revoked_meanwhile: Option<RoundId>,
    /// Whether `place` took over from that of an earlier round.
    is_made_again: bool,
    /// Whether a change has undone another. A list of what to make again may then be out of date.
    has_turned: bool,
    /// Whether such a last change was a revocation, and has been made again. That may be half of an outdated move.
    repeats_last_word: bool,
    /// The additions whose slots have not been revoked, and their constituencies.
    added: Vec<(RoundId, MemberId, &'a str)>,
    has_paper: bool,
    is_marked_now: bool,
    /// Whether the current round has given up that mark.
    is_paper_dropped: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Place<'a> {
    Revoked,
    Added(&'a str),
}

/// A change of an earlier round that this one lacks.
pub struct Owed {
    pub id: Vec<u8>,
    pub change: Change,
    /// The column that the id is from, if the round takes its ids from another.
    pub other_column: Option<String>,
}

/// What a round has of the changes of those that it replaces.
#[derive(Default)]
pub struct Balance {
    pub owed: Vec<Owed>,
    /// This issuer has made these again. A second issuer may not have.
    pub made_again: Vec<Owed>,
    /// The ids that were revoked, and are not in the round's list.
    pub left: Vec<Vec<u8>>,
    /// The changes of other rounds that undid an earlier one. They are undone in turn only once they are dropped.
    pub last_words: Vec<Owed>,
    /// The marks that were given up. Their members may still have the paper.
    pub dropped_marks: Vec<Owed>,
}

impl History {
    /// Returns whether the event is new.
    pub fn insert(&mut self, event: Event) -> bool {
        let is_new = self.known.insert(event.clone());
        if is_new {
            self.events.push(event);
        }
        is_new
    }

    pub fn into_events(self) -> Vec<Event> {
        self.events
    }

    /// Each round that events were copied for, with the folder and the key that they came from.
    pub fn sources(&self) -> Vec<(RoundId, PathBuf, [u8; 32])> {
        let mut sources = Vec::new();
        for event in &self.events {
            if let Event::Copied { round, folder, key } = event {
                sources.push((*round, OsString::from_vec(folder.clone()).into(), *key));
            }
        }
        sources
    }

    /// `column` is where the round's list has its ids, and `listed` gives a member's constituency in that list, if
    /// they are in it.
    pub fn balance<'a>(
        &self,
        round: RoundId,
        column: &str,
        listed: impl Fn(&[u8]) -> Option<&'a str>,
    ) -> Balance {
        let mut balance = Balance::default();
        for ((id, its_column), standing) in self.standings(round) {
            // An id from another column says nothing about who is in the list.
            let other_column = (its_column != column).then(|| its_column.to_owned());
            let entry =
                |change| Owed { id: id.to_vec(), change, other_column: other_column.clone() };
            if let Some((made_in, place)) = standing.place {
                let change = match place {
                    Place::Revoked => Change::Revoke { from: String::new() },
                    Place::Added(to) => Change::Add { to: to.into() },
                };
                let holds = match (place, standing.now) {
                    (Place::Revoked, None) => spellings(id).all(|id| listed(&id).is_none()),
                    (Place::Added(to), None) => listed(id).is_some_and(|home| is_same(to, home)),
                    (Place::Revoked, Some(now)) => matches!(now, Place::Revoked),
                    (Place::Added(to), Some(now)) => {
                        matches!(now, Place::Added(home) if is_same(to, home))
                    }
                };
                if (made_in != round && standing.has_turned) || standing.repeats_last_word {
                    balance.last_words.push(entry(change.clone()));
                }
                if made_in == round {
                    balance.made_again.extend(standing.is_made_again.then(|| entry(change)));
                } else if !holds || other_column.is_some() {
                    balance.owed.push(entry(change));
                } else if matches!(place, Place::Revoked) {
                    balance.left.push(id.to_vec());
                }
            }
            // No addition followed it in its own round, so it may have been meant for good.
            if standing.revoked_meanwhile.is_some_and(|made_in| made_in != round) {
                balance.owed.push(entry(Change::Revoke { from: String::new() }));
            }
            if standing.has_paper && !standing.is_marked_now {
                match standing.is_paper_dropped {
                    true => balance.dropped_marks.push(entry(Change::Paper)),
                    false => balance.owed.push(entry(Change::Paper)),
                }
            }
        }
        balance
    }

    /// How many changes this issuer is known to have on the board of `round`, and the others that got no answer.
    pub fn sent_to(&self, round: RoundId) -> (usize, Vec<(MemberId, &Change)>) {
        let (answers, mut made, mut unanswered) = (self.answers(), HashSet::new(), HashSet::new());
        for event in &self.events {
            if let Event::Asked { round: of, run, id, slot: Some(slot), change, .. } = event
                && *of == round
            {
                match answers.get(&(run, id)) {
                    Some(true) => _ = made.insert((*slot, change)),
                    Some(false) => {}
                    None => _ = unanswered.insert((*slot, change)),
                }
            }
        }
        (made.len(), unanswered.difference(&made).copied().collect())
    }

    /// The slots of the members whose mark in `round` was asked for, and is not known to be made or refused.
    pub fn unanswered_marks(&self, round: RoundId) -> HashMap<Vec<u8>, MemberId> {
        let (answers, mut made, mut unanswered) = (self.answers(), HashSet::new(), HashMap::new());
        for event in &self.events {
            if let Event::Asked { round: of, run, id, slot, change: Change::Paper, .. } = event
                && *of == round
            {
                match answers.get(&(run, id)) {
                    Some(true) => _ = made.insert(id),
                    Some(false) => {}
                    None => unanswered.extend(slot.map(|slot| (id.clone(), slot))),
                }
            }
        }
        unanswered.retain(|id, _| !made.contains(id));
        unanswered
    }

    pub fn partners(&self) -> Vec<VerifyingKey> {
        let mut keys = Vec::new();
        for event in &self.events {
            if let Event::Partner(key) = event {
                keys.push(VerifyingKey(*key));
            }
        }
        keys
    }

    pub fn events(&self) -> &[Event] {
        &self.events
    }

    pub fn has(&self, event: &Event) -> bool {
        self.known.contains(event)
    }

    pub fn is_matched(&self, round: RoundId) -> bool {
        self.known.contains(&Event::Matched(round))
    }

    /// Whether two ids that differ only by leading zeros were two members of an earlier round than `current`.
    pub fn were_two_members(&self, current: RoundId, one: &[u8], other: &[u8]) -> bool {
        let pair = [one.min(other), one.max(other)];
        self.events.iter().any(|event| match event {
            // An id may have been mended by revoking one spelling and adding the other.
            Event::Namesakes { round, ids } if *round != current && *ids == pair => {
                !pair.iter().any(|id| self.may_end_revoked(*round, id))
            }
            _ => false,
        })
    }

    /// Whether a member may have had every slot of theirs in `round` revoked.
    fn may_end_revoked(&self, round: RoundId, member: &[u8]) -> bool {
        let (mut revoked, mut added, answers) = (HashSet::new(), Vec::new(), self.answers());
        for event in &self.events {
            if let Event::Asked { round: of, run, id, slot, change, .. } = event
                && *of == round
                && id == member
            {
                match (change, answers.get(&(run, id))) {
                    (Change::Revoke { .. }, None | Some(true)) => _ = revoked.insert(slot),
                    (Change::Add { .. }, Some(true)) => added.push(slot),
                    _ => {}
                }
            }
        }
        !revoked.is_empty() && added.iter().all(|slot| revoked.contains(slot))
    }

    /// Whether there is any sign of another round than this.
    pub fn knows_other_than(&self, current: RoundId) -> bool {
        self.events.iter().any(|event| match event {
            Event::Asked { round, .. } | Event::Copied { round, .. } | Event::Matched(round) => {
                *round != current
            }
            Event::Answered { .. }
            | Event::Adding(_)
            | Event::Namesakes { .. }
            | Event::Partner(_)
            | Event::Strange { .. }
            | Event::MarkedByOther { .. } => false,
        })
    }

    /// Those of the changes on the board of `round` for which no event stands.
    pub fn unnoted(
        &self,
        round: RoundId,
        on_board: impl Iterator<Item = SignedChange>,
    ) -> Vec<SignedChange> {
        let (mut revoked, mut marked, answers) = (HashSet::new(), HashSet::new(), self.answers());
        for event in &self.events {
            if let Event::Asked { round: of, run, id, slot: Some(slot), change, .. } = event
                && *of == round
                && answers.get(&(run, id)) != Some(&false)
            {
                revoked.extend(matches!(change, Change::Revoke { .. }).then_some(*slot));
                marked.extend((*change == Change::Paper).then_some(*slot));
            }
        }
        let is_noted = |change: &SignedChange| match change.body.action {
            Action::Issue(_) => self.known.contains(&Event::Adding(change.digest())),
            Action::Revoke => revoked.contains(&change.body.member),
            Action::Paper => marked.contains(&change.body.member),
        };
        on_board.filter(|change| !is_noted(change)).collect()
    }

    /// The members whose slots in `round` have certainly changed.
    pub fn ids_by_slot(&self, round: RoundId) -> HashMap<MemberId, &[u8]> {
        let (mut ids, answers) = (HashMap::new(), self.answers());
        for event in &self.events {
            if let Event::Asked { round: of, run, id, slot: Some(slot), .. } = event
                && *of == round
                && answers.get(&(run, id)) == Some(&true)
            {
                ids.insert(*slot, id.as_slice());
            }
        }
        ids
    }

    /// The slots of `round` that have certainly been given to a late member.
    pub fn filled_in(&self, round: RoundId) -> HashSet<MemberId> {
        let (mut filled, answers) = (HashSet::new(), self.answers());
        for event in &self.events {
            if let Event::Asked { round: of, run, id, slot, change: Change::Add { .. }, .. } = event
                && *of == round
                && answers.get(&(run, id)) == Some(&true)
            {
                filled.extend(*slot);
            }
        }
        filled
    }

    /// The revocations, marks and additions that were asked for in `round`, and their answers.
    pub fn into_changes_in(self, round: RoundId) -> Vec<Event> {
        let mut runs = HashSet::new();
        let is_wanted = |event: &Event| match event {
            Event::Asked { round: of, run, change, .. } if *of == round => {
                runs.insert(*run);
                !change.is_drop()
            }
            Event::Answered { run, .. } => runs.contains(run),
            _ => false,
        };
        self.events.into_iter().filter(is_wanted).collect()
    }

    /// For each member who was ever to be added, the rounds and the slots.
    pub fn additions(&self) -> HashMap<&[u8], Vec<(RoundId, MemberId)>> {
        let mut additions = HashMap::<_, Vec<_>>::new();
        for event in &self.events {
            if let Event::Asked {
                round, id, slot: Some(slot), change: Change::Add { .. }, ..
            } = event
            {
                additions.entry(id.as_slice()).or_default().push((*round, *slot));
            }
        }
        additions
    }

    /// Where the list of `round` had its ids, if any change says so.
    pub fn column_in(&self, round: RoundId) -> Option<&str> {
        self.events.iter().find_map(|event| match event {
            Event::Asked { round: of, column, slot: Some(_), .. } if *of == round => {
                Some(column.as_str())
            }
            _ => None,
        })
    }

    /// Whether each change was made, by its run and its member.
    fn answers(&self) -> HashMap<(&Digest, &Vec<u8>), bool> {
        let mut answers = HashMap::new();
        for event in &self.events {
            if let Event::Answered { run, id, is_made } = event {
                answers.insert((run, id), *is_made);
            }
        }
        answers
    }

    /// By id and column.
    fn standings(&self, current: RoundId) -> BTreeMap<(&[u8], &str), Standing<'_>> {
        let answers = self.answers();
        let mut standings = BTreeMap::<_, Standing<'_>>::new();
        let (mut revoked, mut changed) = (HashSet::new(), HashSet::new());
        for event in &self.events {
            if let Event::Asked { round, run, id, change, .. } = event
                && !change.is_drop()
                && answers.get(&(run, id)) != Some(&false)
            {
                changed.insert((round, id));
            }
        }
        for event in &self.events {
            let Event::Asked { round, run, column, id, slot, change } = event else { continue };
            // A drop asks no board, and its round may never have taken over. A change there shows that it did.
            let outlasts_round = match change {
                Change::Drop => changed.contains(&(round, id)),
                Change::DropPaper => false,
                Change::Revoke { .. } | Change::Add { .. } | Change::Paper => true,
            };
            if *round != current && !outlasts_round {
                continue;
            }
            let answer = answers.get(&(run, id)).copied();
            // An uncertain change may need making again, and never shows that another has been.
            if !answer.unwrap_or(*round != current) {
                continue;
            }
            let standing = standings.entry((id.as_slice(), column.as_str())).or_default();
            // The events of several folders come in any order. On the board a slot is revoked for good, and a
            // member gets another only after that.
            let place = match (change, *slot) {
                (Change::Add { .. }, Some(slot)) if revoked.contains(&(*round, slot)) => {
                    standing.has_turned = true;
                    continue;
                }
                (Change::Add { to }, slot) => {
                    let certain = slot.filter(|_| answer.is_some());
                    standing.added.extend(certain.map(|slot| (*round, slot, to.as_str())));
                    Some(Place::Added(to))
                }
                (Change::Revoke { .. }, slot) => {
                    revoked.extend(slot.filter(|_| answer.is_some()).map(|slot| (*round, slot)));
                    standing.added.retain(|&(of, added, _)| (of, Some(added)) != (*round, slot));
                    let later = standing.added.iter().rfind(|(of, ..)| of == round);
                    Some(later.map_or(Place::Revoked, |&(.., to)| Place::Added(to)))
                }
                (Change::Paper | Change::Drop | Change::DropPaper, _) => None,
            };
            standing.apply(*round, change);
            if let (Change::Revoke { .. }, Some(later @ Place::Added(_))) = (change, place) {
                standing.put(*round, later, false);
            }
            if *round == current {
                standing.now = place.or(standing.now);
                standing.is_marked_now |= *change == Change::Paper;
            }
        }
        standings
    }
}

impl<'a> Standing<'a> {
    fn apply(&mut self, round: RoundId, change: &'a Change) {
        let earlier = self.place.filter(|&(made_in, _)| made_in != round).map(|(_, place)| place);
        match (change, earlier) {
            // Half of a move has been made again. The other half is still owed.
            (Change::Revoke { from }, Some(Place::Added(to))) if !is_same(from, to) => {
                self.revoked_meanwhile = Some(round);
            }
            (Change::Revoke { .. }, _) => self.put(round, Place::Revoked, earlier.is_some()),
            (Change::Add { to }, _) => self.put(round, Place::Added(to), earlier.is_some()),
            (Change::Paper, _) => (self.has_paper, self.is_paper_dropped) = (true, false),
            (Change::DropPaper, _) => self.is_paper_dropped = true,
            // What was made in this very round is on its board, and stays.
            (Change::Drop, _) => {
                if earlier.is_some() {
                    let made_here = self.revoked_meanwhile.filter(|&made_in| made_in == round);
                    self.place = made_here.map(|round| (round, Place::Revoked));
                }
                self.revoked_meanwhile = None;
                (self.is_made_again, self.repeats_last_word) = (false, false);
            }
        }
    }

    fn put(&mut self, round: RoundId, place: Place<'a>, follows_earlier: bool) {
        let is_repeated = place == Place::Revoked && self.place.is_some_and(|(_, it)| it == place);
        self.repeats_last_word =
            is_repeated && (self.repeats_last_word || (follows_earlier && self.has_turned));
        self.has_turned |= self.place.is_some_and(|(_, before)| before != place);
        (self.place, self.revoked_meanwhile) = (Some((round, place)), None);
        self.is_made_again |= follows_earlier;
    }
}

/// An id, and what a spreadsheet may have made of it by adding or dropping leading zeros.
pub fn spellings(id: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let digits = without_zeros(id);
    let zeros = id.len() - digits.len();
    (0..=zeros.max(MAX_LEADING_ZEROS)).map(move |zeros| [&vec![b'0'; zeros], digits].concat())
}

fn without_zeros(id: &[u8]) -> &[u8] {
    let zeros = id.iter().take_while(|&&byte| byte == b'0').count();
    id.get(zeros..).unwrap_or_default()
}

/// A correction may bring constituencies in or take them out, and then any will do.
fn is_same(constituency: &str, other: &str) -> bool {
    constituency == other || constituency.is_empty() || other.is_empty()
}

impl Owed {
    /// Whether it may be about the member who has this id now.
    pub fn concerns(&self, id: &[u8]) -> bool {
        self.other_column.is_none() && without_zeros(&self.id) == without_zeros(id)
    }

    /// Whether `change` would leave the member otherwise than this one did. The first half of a move does not.
    pub fn is_undone_by(&self, change: &Change) -> bool {
        match (&self.change, change) {
            (Change::Revoke { .. }, Change::Add { .. }) => true,
            (Change::Add { to }, Change::Revoke { from }) => is_same(from, to),
            (Change::Add { to }, Change::Add { to: other }) => !is_same(to, other),
            _ => false,
        }
    }
}

/// Changes, by their members' ids without leading zeros.
pub struct ByMember(HashMap<Vec<u8>, Vec<Owed>>);

impl ByMember {
    pub fn of(changes: Vec<Owed>) -> Self {
        let mut by_id = HashMap::<_, Vec<_>>::new();
        for change in changes {
            by_id.entry(without_zeros(&change.id).to_vec()).or_default().push(change);
        }
        Self(by_id)
    }

    /// Those that may be about the member who has this id now.
    pub fn about(&self, id: &[u8]) -> impl Iterator<Item = &Owed> {
        self.0.get(without_zeros(id)).into_iter().flatten().filter(|it| it.other_column.is_none())
    }
}

impl fmt::Display for Owed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} was ", printable(&String::from_utf8_lossy(&self.id)))?;
        match &self.change {
            Change::Revoke { .. } => write!(f, "revoked"),
            Change::Add { to } if to.is_empty() => write!(f, "added"),
            Change::Add { to } => write!(f, "added or moved to {}", printable(to)),
            Change::Paper => write!(f, "marked for paper"),
            Change::Drop | Change::DropPaper => write!(f, "dropped"),
        }?;
        match &self.other_column {
            Some(column) => write!(
                f,
                ", when ids were in the column {column:?}. Make that again under the new id, and drop this one"
            ),
            None => Ok(()),
        }
    }
}

#[test]
fn a_late_change_to_the_old_round_is_owed_though_it_undoes_one_that_was_made_again() {
    let [old, new] = [1, 2].map(|byte| RoundId(Digest([byte; 32])));
    let (revoke, add) = (Change::Revoke { from: String::new() }, Change::Add { to: String::new() });
    let mut history = History::default();
    let mut runs = (0..).map(|number| Digest([number; 32]));
    for (round, of_listed, of_late) in
        [(old, &revoke, &add), (new, &revoke, &add), (old, &add, &revoke)]
    {
        for ((id, change), run) in [("3", of_listed), ("eve", of_late)].into_iter().zip(&mut runs) {
            let (column, change) = ("id".to_owned(), change.clone());
            history.insert(Event::Asked { round, run, column, id: id.into(), slot: None, change });
            history.insert(Event::Answered { run, id: id.into(), is_made: true });
        }
    }
    let owed = history.balance(new, "id", |id| (id == b"3").then_some("")).owed;
    assert_eq!(
        Vec::from_iter(owed.iter().map(Owed::to_string)),
        ["3 was added", "eve was revoked"]
    );
}

#[test]
fn dropping_a_move_keeps_a_mark_of_the_current_round() {
    let [old, new, next] = [1, 2, 3].map(|byte| RoundId(Digest([byte; 32])));
    let mut history = History::default();
    let changes =
        [(old, Change::Add { to: "Isles".into() }), (new, Change::Paper), (new, Change::Drop)];
    for ((round, change), run) in changes.into_iter().zip((0..).map(|it| Digest([it; 32]))) {
        let column = "id".to_owned();
        history.insert(Event::Asked { round, run, column, id: "3".into(), slot: None, change });
        history.insert(Event::Answered { run, id: "3".into(), is_made: true });
    }
    let owed = history.balance(next, "id", |_| Some("North")).owed;
    assert_eq!(Vec::from_iter(owed.iter().map(Owed::to_string)), ["3 was marked for paper"]);
}
