//! Whether someone who is to be added may be a member already, under another spelling of their id.
//!
//! The map and the board hold only hashes, so the [`Desk`] finds few spellings on the roll, and
//! cannot read a late member's. The ids themselves are in the members' list, and in the amendments of the desk that added them.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    path::Path,
};

use parmix_desk::{Ask, Desk, Done, Refusal, Request, ids};
use rayon::prelude::*;

use super::{
    add::Destination,
    amendments::Amendments,
    desk::{Counter, Setback},
    late_members::LateMembers,
    list::List,
    map::Map,
    members,
    spelling::{self, Layout, Shape},
};
use crate::plan::Plan;

/// Ids that are drawn at random have a layout each.
const MAX_LAYOUTS: usize = 256;

/// What speaks against each row of a list of additions.
#[derive(Default)]
pub(super) struct Newcomers(Vec<Newcomer>);

struct Newcomer {
    /// A member's id, or an earlier row's, that is another spelling of this one.
    namesake: Option<Vec<u8>>,
    /// How another desk may have spelt it, going by the members' ids.
    spellings: Vec<Vec<u8>>,
    /// Other people's ids with the same letters and digits, as `1-23` is for `12-3`.
    neighbours: Vec<Vec<u8>>,
    is_unusual: bool,
    /// Whether a member's id is laid out like it.
    has_usual_layout: bool,
    /// The same as `namesake`, among other desks' late members.
    late_namesake: Option<Vec<u8>>,
}

impl Newcomer {
    /// How another desk may have spelt it.
    fn guesses<'a>(&'a self, id: &'a [u8]) -> impl Iterator<Item = Vec<u8>> + 'a {
        let with_zeros =
            spelling::with_zeros_for_letters(id).into_iter().flat_map(|it| spelling::guesses(&it));
        let with_letter = String::from_utf8_lossy(id).replacen('0', "o", 1).into_bytes();
        let all = self.spellings.iter().cloned().chain(spelling::guesses(id));
        all.chain(with_zeros).chain([with_letter]).filter(move |other| other != id)
    }

    fn is_namesake(&self, id: &[u8], other: &[u8]) -> bool {
        let wanted = marks(id, true);
        marks(other, false).iter().any(|mark| wanted.contains(mark))
            && !(self.has_usual_layout && spelling::are_apart(other, id))
    }
}

/// What the members' ids have in common with those that are to be added.
struct Survey {
    /// For each of the newcomers' [`marks`], the members who have it.
    alike: HashMap<Mark, Vec<Vec<u8>>>,
    unseen_shapes: HashSet<Shape>,
    layouts: BTreeSet<Layout>,
    /// What comes before the first digit, in the first id of each layout.
    prefixes: BTreeSet<Vec<u8>>,
}

impl Survey {
    /// `is_member` reads the map, so it is asked only about an id that would tell something new.
    fn observe(&mut self, ids: &[&[u8]], is_member: impl Fn(&[u8]) -> bool) {
        let looks = ids.par_iter().map(|id| (marks(id, false), Shape::of(id), Layout::of(id)));
        for (&id, (marks, shape, layout)) in ids.iter().zip(looks.collect::<Vec<_>>()) {
            let is_new_layout = self.layouts.len() < MAX_LAYOUTS && !self.layouts.contains(&layout);
            let is_alike = marks.iter().any(|mark| self.alike.contains_key(mark));
            if (is_alike || is_new_layout || self.unseen_shapes.contains(&shape)) && is_member(id) {
                self.note(id);
                self.unseen_shapes.remove(&shape);
                if is_new_layout {
                    self.layouts.insert(layout);
                    self.prefixes.extend(id.split(u8::is_ascii_digit).next().map(Vec::from));
                }
            }
        }
    }

    fn note(&mut self, member: &[u8]) {
        for mark in marks(member, false) {
            self.alike.entry(mark).and_modify(|alike| alike.push(member.to_vec()));
        }
    }

    /// A sign in a place where no member has one is more likely a slip than another branch.
    fn are_apart(&self, other: &[u8], newcomer: &[u8]) -> bool {
        self.layouts.contains(&Layout::of(newcomer)) && spelling::are_apart(other, newcomer)
    }

    fn neighbours(&self, id: &[u8], key: &str) -> Vec<Vec<u8>> {
        let laid_out = self.layouts.iter().filter_map(|layout| layout.spell(key));
        laid_out.filter(|other| self.are_apart(other, id)).collect()
    }

    fn spellings(&self, id: &[u8], key: &str) -> Vec<Vec<u8>> {
        // The layout of one email address says nothing of another's.
        if id.contains(&b'@') {
            return Vec::new();
        }
        let mut keys = BTreeSet::from([key.to_owned()]);
        if key.bytes().all(|it| it.is_ascii_digit()) {
            keys.extend(self.prefixes.iter().map(|prefix| spelling::key(prefix) + key));
        }
        let laid_out =
            self.layouts.iter().flat_map(|it| keys.iter().filter_map(|key| it.spell(key)));
        let mut tried = HashSet::from([ids::bare(id)]);
        let all = [key.as_bytes().to_vec()].into_iter().chain(laid_out);
        all.filter(|other| !self.are_apart(other, id) && tried.insert(ids::bare(other))).collect()
    }
}

impl Newcomers {
    /// Reads the whole members' list, unless the clerk has vouched for these people.
    pub fn of(
        plan: &Plan,
        map: &Map,
        list: &List,
        destination: &Destination,
    ) -> anyhow::Result<Self> {
        if destination.other_person {
            return Ok(Self::default());
        }
        Ok(Self::beside(&Amendments::read(&plan.folder)?, plan, map, list, destination))
    }

    /// The same, with the `late` members whom this desk has on file.
    pub fn beside(
        late: &Amendments,
        plan: &Plan,
        map: &Map,
        list: &List,
        destination: &Destination,
    ) -> Self {
        let wanted = list.ids().into_iter().flat_map(|id| marks(id, true));
        let mut survey = Survey {
            alike: wanted.map(|mark| (mark, Vec::new())).collect(),
            unseen_shapes: list.ids().into_iter().map(Shape::of).collect(),
            layouts: BTreeSet::new(),
            prefixes: BTreeSet::new(),
        };
        // The list may have been exported anew since the roll was made.
        let read = members::scan(plan, map.id(), |chunk| {
            survey.observe(&chunk.ids(), |id| map.has(id));
            Ok(true)
        });
        if let Err(error) = read {
            plan.folder.say(format!("Warning: not all members' ids could be compared: {error:#}"));
            survey.unseen_shapes.extend(list.ids().into_iter().map(Shape::of));
        } else {
            survey.observe(&Vec::from_iter(late.0.keys().map(String::as_bytes)), |_| true);
        }

        let mut newcomers = Vec::new();
        for id in list.ids() {
            let is_unusual =
                !destination.unusual_id && survey.unseen_shapes.contains(&Shape::of(id));
            let key = spelling::key(id);
            let (spellings, neighbours) = (survey.spellings(id, &key), survey.neighbours(id, &key));
            let wanted = marks(id, true);
            let mut alike = wanted.iter().filter_map(|mark| survey.alike.get(mark)).flatten();
            let namesake =
                alike.find(|other| *other != id && !survey.are_apart(other, id)).cloned();
            // A desk may lack the list, or the list a member's row.
            let mut guesses = spellings.iter().flat_map(|it| ids::spellings(it));
            let namesake = namesake.or_else(|| guesses.find(|it| map.has(it)));
            if !is_unusual {
                survey.note(id);
            }
            let has_usual_layout = survey.layouts.contains(&Layout::of(id));
            newcomers.push(Newcomer {
                namesake,
                spellings,
                neighbours,
                is_unusual,
                has_usual_layout,
                late_namesake: None,
            });
        }
        Self(newcomers)
    }

    /// Looks on the board for namesakes that were added first. Returns the rows that have one, each with that id.
    pub async fn compare_with_board(
        &mut self,
        counter: &Counter,
        list: &List,
    ) -> Result<Vec<(usize, Vec<u8>)>, parmix_client::Error> {
        if !self.0.is_empty() {
            let late = LateMembers::of(&counter.register.changes_after(0).await?);
            self.compare_with(counter.desk(), &late, list);
        }
        let rows = self.0.iter().enumerate();
        Ok(rows.filter_map(|(row, it)| Some((row, it.late_namesake.clone()?))).collect())
    }

    fn compare_with(&mut self, desk: &Desk, late: &LateMembers, list: &List) {
        self.0.par_iter_mut().zip(list.ids()).for_each(|(newcomer, id)| {
            let own = late.position(desk, id).unwrap_or(usize::MAX);
            let found = newcomer.guesses(id).find(|other| {
                late.position(desk, other).is_some_and(|it| it < own)
                    && newcomer.is_namesake(id, other)
            });
            newcomer.late_namesake = found;
        });
    }

    /// As [`Counter::carry`], unless the request of this row could give a member a second vote.
    pub async fn carry(
        &self,
        counter: &Counter,
        row: usize,
        mut request: Request,
        sign_of_sending: Option<&Path>,
        has_receipt: &mut bool,
    ) -> Result<Done, Setback> {
        self.check(counter, row, &request).await?;
        let outcome = counter.carry(request.clone(), sign_of_sending, has_receipt).await;
        if !matches!(outcome, Err(Setback::Refused(Refusal::LateNamesake))) {
            return outcome;
        }
        // This is asked only now, since a neighbour may be added at the same moment.
        let facts = counter.facts(&request).await?;
        let neighbours = self.0.get(row).map_or(&[][..], |newcomer| &newcomer.neighbours);
        if let Ask::Add(placing) = &mut request.ask
            && neighbours.iter().any(|id| counter.desk().holds_shared_pseudonym(id, &facts))
        {
            placing.other_person = true;
            return counter.carry(request, sign_of_sending, has_receipt).await;
        }
        outcome
    }

    async fn check(&self, counter: &Counter, row: usize, request: &Request) -> Result<(), Setback> {
        let Some(Newcomer { namesake, late_namesake, is_unusual, .. }) = self.0.get(row) else {
            return Ok(());
        };
        if namesake.is_none() && late_namesake.is_none() && !is_unusual {
            return Ok(());
        }
        let (desk, facts) = (counter.desk(), counter.facts(request).await?);
        let is_newcomer = desk.is_newcomer(request, &facts);
        // The later of two that were added at once gets no code unasked, by a new request or by a repeat. If they share a
        // key, the board has seen to it that somebody was asked.
        let late_namesake = late_namesake.as_ref().filter(|other| {
            let may_be_unasked = spelling::key(other) != spelling::key(&request.id);
            is_newcomer
                || desk.needs_change(request, &facts)
                || (may_be_unasked && !desk.has_slot_already(request, &facts))
        });
        if let Some(other) = namesake.as_ref().filter(|_| is_newcomer).or(late_namesake) {
            let has_slot = !is_newcomer && !desk.needs_change(request, &facts);
            let refusal = if has_slot { Refusal::AddedAfter } else { Refusal::OtherSpelling };
            return Err(Setback::Refused(refusal(other.clone())));
        }
        if *is_unusual && is_newcomer { Err(Setback::Refused(Refusal::UnusualId)) } else { Ok(()) }
    }
}

/// What two ids that may be one person's have in common.
#[derive(PartialEq, Eq, Hash)]
enum Mark {
    Key(String),
    /// Fixed letters come and go with a spreadsheet's format, so 315 may be M0315. K0315 is someone else.
    Number {
        digits: String,
        has_letters: bool,
    },
}

/// An id's own marks, or those that a namesake `of_another` spelling would have.
fn marks(id: &[u8], of_another: bool) -> Vec<Mark> {
    let mut keys = spelling::keys(id);
    keys.extend(spelling::with_zeros_for_letters(id).iter().flat_map(|it| spelling::keys(it)));
    let number = keys.first().and_then(|key| {
        let digits = String::from_iter(key.matches(|it: char| it.is_ascii_digit()));
        let has_letters = (digits != *key) != of_another;
        (!digits.is_empty()).then_some(Mark::Number { digits, has_letters })
    });
    keys.into_iter().map(Mark::Key).chain(number).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::issuer::{
        members::tests::{HEADINGS, with_roll},
        spelling::tests::{any_id, respelt},
    };

    fn judged(members: &[&str], late: &[&str]) -> Vec<Newcomer> {
        let rows = String::from_iter(members.iter().map(|id| format!("\"{id}\",Ann,North\n")));
        let (_dir, plan, map) = with_roll(&format!("{HEADINGS}{rows}"));
        let late = List::of_ids(late, "id").unwrap();
        Newcomers::of(&plan, &map, &late, &Destination::default()).unwrap().0
    }

    proptest! {
        #[test]
        fn no_respelling_of_a_members_id_becomes_a_second_member_unasked(
            (listed, late) in any_id().prop_flat_map(|(letters, number)| {
                (respelt(&letters, number), respelt(&letters, number))
            })
        ) {
            let [listed_id, late_id] = [&listed, &late].map(|it| crate::names::normalised(it));
            prop_assume!(listed_id != late_id);
            let namesake = judged(&[&listed], &[&late]).remove(0).namesake;
            prop_assert_eq!(namesake, Some(listed_id.clone().into_bytes()));

            prop_assume!(!spelling::are_apart(listed_id.as_bytes(), late_id.as_bytes()));
            let both = format!("{HEADINGS}\"{listed}\",Ann,North\n\"{late}\",Bo,North\n");
            let (_dir, mut plan, map) = with_roll(&both);
            plan.member_count = Some(1);
            let refusal = members::Members::for_new_roll(&plan, map.id()).err().unwrap();
            prop_assert!(refusal.to_string().contains("line 3: "));
        }
    }

    #[test]
    fn an_id_is_unusual_if_no_member_has_its_kinds_of_character() {
        for (member, usual, unusual) in [
            ("315", "123456", &["M0315", "late.csv", "2000,", "Total", "20 00"][..]),
            ("M0315", "K12", &["315", "М0315", "Member 315"]),
            ("ann@example.org", "bo.o'berg+7@mail-2.example", &["mailto:ann@example.org", "ann"]),
        ] {
            assert!(!judged(&[member], &[usual])[0].is_unusual, "{usual}");
            assert!(judged(&[member], unusual).iter().all(|it| it.is_unusual), "{unusual:?}");
        }
    }

    #[test]
    fn an_id_is_a_members_with_or_without_fixed_letters_and_the_zeros_of_any_number() {
        assert_eq!(judged(&["2024-0315"], &["2024-315"])[0].namesake, Some(b"2024-0315".to_vec()));
        assert_eq!(judged(&["315", "M0400"], &["M0315"])[0].namesake, Some(b"315".to_vec()));
        assert_eq!(judged(&["M0315"], &["315"])[0].namesake, Some(b"m0315".to_vec()));
        assert_eq!(judged(&["A01B02"], &["A1B2"])[0].namesake, Some(b"a01b02".to_vec()));
        assert_eq!(judged(&["M0315"], &["MO315"])[0].namesake, Some(b"m0315".to_vec()));
        assert!(spelling::are_apart(b"a01b2", b"a1b02"));
        assert_eq!(judged(&["M0315"], &["K0315"])[0].namesake, None);
    }

    #[test]
    fn ids_of_a_branch_and_a_number_are_compared_number_by_number() {
        let ids = (0..15).flat_map(|branch| (0..40).map(move |it| format!("s{branch}-{it}")));
        let rows = String::from_iter(ids.map(|id| id + ",Ann,North\n"));
        let (_dir, mut plan, map) = with_roll(&format!("{HEADINGS}{rows}"));
        plan.member_count = Some(600);
        assert_eq!(members::Members::for_new_roll(&plan, map.id()).unwrap().count(), 600);
        let late = judged(&["s2-9", "s1-23", "s14-5"], &["s0-29", "s12-3", "s02-09", "s12/3"]);
        assert_eq!(
            Vec::from_iter(late.iter().map(|it| it.namesake.is_some())),
            [false, false, true, true]
        );
        assert!(!late[1].spellings.contains(&b"s1-23".to_vec()));
    }

    #[test]
    fn a_misplaced_hyphen_makes_no_neighbour_of_another_desks_late_member() {
        let slip = judged(&["1000-0001"], &["12345-678"]).remove(0);
        assert!(slip.spellings.contains(&b"1234-5678".to_vec()) && slip.neighbours.is_empty());
        assert_eq!(judged(&["s2-19", "s14-5"], &["s12-3"])[0].neighbours, [b"s1-23"]);
    }

    #[test]
    fn an_id_is_compared_with_those_that_only_the_board_has() {
        let one_person = [
            ("2024-0315", "2024-315"),
            ("2024/315", "2024-00315"),
            ("a01b02", "a1b2"),
            ("a1b2", "a01-b02"),
            ("k-70", "k70"),
            ("m0315", "mo315"),
            ("mo315", "m0315"),
            ("k 0070", "k.70"),
            ("12-345", "12345"),
            ("m0315", "315"),
            ("315", "m0315"),
            ("abc-0315", "315"),
        ];
        let two_people = [
            ("2024-315", "2024-3150"),
            ("k70", "m70"),
            ("101", "11"),
            ("s1-23", "s12-3"),
            ("s10-2", "s1-2"),
        ];
        let (_dir, plan, map) =
            with_roll(&format!("{HEADINGS}s14-5,Ann,North\nABC-0001,Bo,North\n"));
        for pair @ (first, second) in one_person.into_iter().chain(two_people) {
            let list = List::of_ids(&[second], "id").unwrap();
            let mut newcomers = Newcomers::of(&plan, &map, &list, &Destination::default()).unwrap();
            for late in LateMembers::under_each_pseudonym(&map.0, first) {
                newcomers.compare_with(&map.0, &late, &list);
                let expected = one_person.contains(&pair).then(|| first.as_bytes().to_vec());
                assert_eq!(newcomers.0[0].late_namesake, expected, "{pair:?}");
            }
        }
    }

    #[test]
    fn a_late_id_is_compared_with_earlier_rows_and_with_what_other_desks_may_have_added() {
        let late = judged(&["AB-0315"], &["AB-77", "AB-077"]);
        assert_eq!(late[0].spellings, [&b"ab77"[..], b"ab-0077"]);
        assert_eq!((&late[0].namesake, &late[1].namesake), (&None, &Some(b"ab-77".to_vec())));
    }
}
