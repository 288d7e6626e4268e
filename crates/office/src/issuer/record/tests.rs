#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "these are tests")]

use std::collections::HashSet;

use proptest::prelude::*;

use super::*;

const NAME: usize = 1;
const EMAIL: usize = 2;
const STREET: usize = 4;
const TOWN: usize = 5;
const EDIT: Edit = Edit(0);

fn columns() -> Columns {
    let postal = vec![STREET, TOWN];
    Columns { id: 0, home: Some(3), names: vec![NAME], postal, mailbox: Some(EMAIL) }
}

fn row(name: &str, email: &str) -> Given {
    vec![(0, "11".into()), (NAME, name.into()), (EMAIL, email.into())]
}

fn at(street: &str, town: &str) -> Given {
    vec![(STREET, street.into()), (TOWN, town.into())]
}

fn listed(email: &str) -> Record {
    Record::of(["11", "Ann", email, "North", "3 High St", "Leeds"].into_iter())
}

fn added(name: &str, email: &str) -> Record {
    let mut record = Record::of(["11"].into_iter());
    record.admit_newcomer(&columns(), &row(name, email), EDIT);
    record
}

/// Where a code would go.
fn mailbox(record: &Record) -> Option<&str> {
    record.objection().is_none().then(|| record.cell(EMAIL))
}

fn amend(record: &mut Record, email: &str) {
    record.amend(&columns(), &vec![(EMAIL, email.into())], EDIT);
}

fn import<'a>(record: &'a mut Record, email: &str) -> Option<&'a str> {
    record.follow_list(&columns(), &row("Ann", email), EDIT);
    mailbox(record)
}

#[test]
fn cells_are_compared_exactly_but_for_spaces_encoding_and_a_domains_case() {
    let are_equal = |column, one, other| columns().are_equal(column, one, other);
    for (one, other) in [("01067", "1067"), ("Håbo", "Habo"), ("12 Mill", "1/2 Mill"), ("A", "a")]
    {
        assert!(!are_equal(TOWN, one, other), "{one}");
    }
    assert!(are_equal(TOWN, " Malmö", "Malmo\u{308} "));
    assert!(are_equal(EMAIL, "Ann@Bücher.Test", "Ann@xn--bcher-kva.test"));
    assert!(
        !are_equal(EMAIL, "Ann@m.test", "ann@m.test") && !are_equal(EMAIL, "04@m.test", "4@m.test")
    );
}

#[test]
fn a_mistaken_import_is_undone_by_the_next() {
    let mut record = listed("ann@");
    assert_eq!(import(&mut record, "bob@"), Some("bob@"));
    assert_eq!(import(&mut record, "ann@"), Some("ann@"));
    amend(&mut record, "new@");
    assert_eq!(import(&mut record, "bob@"), None);
    assert_eq!(import(&mut record, "ann@"), Some("new@"));
}

#[test]
fn a_list_may_lag_or_follow_or_move_on_but_undoes_no_amendment() {
    let mut record = listed("old@");
    amend(&mut record, "new@");
    assert_eq!(import(&mut record, "old@"), Some("new@"));
    assert_eq!(import(&mut record, "new@"), Some("new@"));
    assert_eq!(import(&mut record.clone(), "third@"), Some("third@"));
    assert_eq!(import(&mut record, "old@"), None);
    amend(&mut record, "new@");
    assert_eq!(import(&mut record, "old@"), Some("new@"));
}

#[test]
fn an_address_is_one_value() {
    let mut record = listed("ann@");
    for (street, town) in [("2 Mill Road", "York"), ("9 Park Lane", "Leeds")] {
        record.follow_list(&columns(), &at(street, town), EDIT);
        assert_eq!([record.cell(STREET), record.cell(TOWN)], [street, town]);
    }
    record.amend(&columns(), &vec![(STREET, "1 Low Road".into())], EDIT);
    record.follow_list(&columns(), &at("9 Park Lane", "Hull"), EDIT);
    assert_eq!((record.cell(TOWN), record.conflicts()), ("Leeds", at("9 Park Lane", "Hull")));
    amend(&mut record, "new@");
    record.amend(&columns(), &vec![(TOWN, "Hull".into())], EDIT);
    assert!(record.objection().is_some(), "the street is still open");
    record.take_row(&columns(), &at("9 Park Lane", "Hull"), EDIT);
    assert!(record.objection().is_none() && record.cell(STREET) == "9 Park Lane");
}

#[test]
fn a_row_with_another_name_and_address_is_a_conflict() {
    for merge in [Record::follow_list, Record::take_row] {
        for (name, is_conflict) in [("Bob Lee", true), ("", true), ("LEE, Ann", false)] {
            let mut record = added("Ann Lee", "ann@");
            merge(&mut record, &columns(), &row(name, "new@"), EDIT);
            assert_eq!(mailbox(&record), (!is_conflict).then_some("new@"), "{name}");
        }
    }
}

#[test]
fn a_strangers_row_that_was_turned_down_takes_no_code_later() {
    let mut record = listed("");
    record.follow_list(&columns(), &[row("Zed", ""), at("9 Oak Lane", "Hull")].concat(), EDIT);
    record.amend(&columns(), &[row("Ann", ""), at("3 High St", "Leeds")].concat(), EDIT);
    assert_eq!(mailbox(&record), Some(""));
    record.follow_list(&columns(), &row("Zed", "zed@"), EDIT);
    assert_eq!(mailbox(&record), None);

    let mut married = listed("ann@");
    married.amend(&columns(), &vec![(NAME, "Ann Berg".into())], EDIT);
    assert_eq!(import(&mut married, "new@"), Some("new@"));
}

#[test]
fn a_name_in_two_columns_shows_another_person_too() {
    let columns = Columns { names: vec![NAME, STREET], postal: Vec::new(), ..columns() };
    let given = vec![(NAME, "Bob".into()), (EMAIL, "bob@".into()), (STREET, "Lee".into())];
    let ann = Record::of(["11", "Ann", "ann@", "North", "Lee"].into_iter());
    for merge in [Record::follow_list, Record::take_row] {
        let mut record = ann.clone();
        merge(&mut record, &columns, &given, EDIT);
        assert_eq!(mailbox(&record), None);
    }
    assert_eq!(ann.clone().mend(&columns, &given, EDIT), Mend::OtherName);
    assert!(ann.clone().admit(&columns, &given, EDIT));
}

#[test]
fn no_list_changes_an_id_or_a_constituency() {
    let mut record = listed("ann@");
    record.follow_list(&columns(), &vec![(0, "011".into()), (3, "Isles".into())], EDIT);
    assert_eq!(record, listed("ann@"));
}

#[test]
fn each_row_of_an_addition_counts_once() {
    let mend = |record: &mut Record, name, email| record.mend(&columns(), &row(name, email), EDIT);
    let mut record = added("Ann", "wrong@");
    assert_eq!((mend(&mut record, "Ann", ""), mailbox(&record)), (Mend::Merged, Some("")));
    amend(&mut record, "later@");
    for old in ["", "wrong@"] {
        assert!(matches!(mend(&mut record, "Ann", old), Mend::Repeated(_)));
    }
    assert_eq!(
        (mend(&mut record, "Bob", "bob@"), mailbox(&record)),
        (Mend::OtherName, Some("later@"))
    );
    assert_eq!((mend(&mut record, "Ann", "third@"), mailbox(&record)), (Mend::Merged, None));
}

#[test]
fn a_member_who_returns_keeps_what_the_row_leaves_empty_and_loses_no_amendment() {
    let mut record = added("Ann", "old@");
    amend(&mut record, "ann@");
    for (email, goes_to) in [("", Some("ann@")), ("third@", Some("third@")), ("old@", None)] {
        assert!(!record.admit(&columns(), &row("", email), EDIT));
        assert_eq!(mailbox(&record), goes_to);
    }
}

#[test]
fn a_returning_members_old_row_undoes_no_imported_one() {
    for mut record in [listed("old@"), added("Ann", "old@")] {
        record.take_row(&columns(), &row("Ann", "new@"), EDIT);
        record.admit(&columns(), &row("Ann", "old@"), EDIT);
        assert_eq!(mailbox(&record), None);
    }
}

#[test]
fn a_newcomer_gets_nothing_of_their_ids_last_holder() {
    let mut record = listed("");
    assert!(record.admit(&columns(), &row("Bob", ""), EDIT));
    assert_eq!(record.cells, ["11", "Bob", "", "North", "", ""]);
    assert_eq!(import(&mut record, ""), Some(""));
    assert_eq!(import(&mut record, "ann@"), None);
}

#[test]
fn only_news_vouches_for_an_id_that_another_copy_has_added_again() {
    let mut record = Record { doubt: Some(Doubt::AddedElsewhere(EDIT)), ..listed("ann@") };
    assert_eq!(import(&mut record, "ann@"), None);
    record.follow_list(&columns(), &row("Zed", "zed@"), EDIT);
    assert_eq!((mailbox(&record), record.cell(STREET)), (Some("zed@"), ""));
}

#[test]
fn a_leavers_mended_row_passes_no_mailbox_to_the_next_holder() {
    let mut record = added("Zed Young", "zed@");
    record.amend(&columns(), &vec![(NAME, "Sam Lee".into())], EDIT);
    record.mend(&columns(), &row("Zed Young", "young@"), EDIT);
    record.admit(&columns(), &row("Sam Lee", ""), EDIT);
    assert_eq!(mailbox(&record), None);
}

/// One copy of a desk, and beside it a model: each amendment that it has heard of, with those that its author had.
#[derive(Clone)]
struct Copy {
    record: Record,
    edits: HashSet<Edit>,
    heard: BTreeMap<usize, (&'static str, Vec<usize>)>,
}

impl Copy {
    /// The values of the amendments that no other has replaced.
    fn latest(&self) -> BTreeSet<&str> {
        let is_replaced = |step| self.heard.values().any(|(_, seen)| seen.contains(step));
        self.heard
            .iter()
            .filter(|(step, _)| !is_replaced(step))
            .map(|(_, (value, _))| *value)
            .collect()
    }
}

const PEOPLE: [&str; 3] = ["Ann Lee", "Sam Lee", "Zed Young"];
const STREETS: [&str; 5] = ["12 Mill Rd", "1/2 Mill Rd", "012 Mill Rd", "12 Míll Rd", ""];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// Only an amendment, or a list that settles an open conflict, brings back a mailbox that an amendment has replaced.
    #[test]
    fn no_order_of_lists_and_requests_undoes_an_amendment(
        steps in prop::collection::vec((0..5, 0..5), 0..20)
    ) {
        let (mut record, mut replaced) = (added("Ann", "0@"), BTreeSet::new());
        let (mut listed, mut rows) = ("0@".to_owned(), vec!["0@".to_owned()]);
        for (way, number) in steps {
            let (email, before, conflicts) = (format!("{number}@"), record.cell(EMAIL).to_owned(), record.conflicts());
            let given = row("Ann", &email);
            match way {
                0 => amend(&mut record, &email),
                1 => record.follow_list(&columns(), &given, EDIT),
                2 => record.take_row(&columns(), &given, EDIT),
                3 => _ = record.mend(&columns(), &given, EDIT),
                _ => _ = record.admit(&columns(), &given, EDIT),
            }
            let now = record.cell(EMAIL).to_owned();
            prop_assert!(now == before || now == email);
            let is_settled = (way == 2 && !conflicts.is_empty()) || (way == 1 && conflicts.contains(&(EMAIL, email.clone())));
            let is_repeat = (way == 1 && listed == email) || (way >= 3 && rows.contains(&email));
            if way == 0 {
                prop_assert_eq!(mailbox(&record), Some(&*email));
                replaced.insert(before);
            } else if now != before {
                prop_assert!(is_settled || !(replaced.contains(&now) || is_repeat), "{} is back", now);
            } else if email != now && !is_repeat && way != 1 {
                prop_assert_eq!(mailbox(&record), None, "{} is dropped in silence", email);
            }
            replaced.remove(&now);
            match way {
                1 => listed = email,
                3.. => rows.push(email),
                _ => {}
            }
        }
    }

    /// Each person has mailboxes of their own, and a row has its person's or none. Whoever calls the desk has the name on file.
    #[test]
    fn an_id_that_passes_in_any_way_takes_no_mailbox_along_and_forgets_no_row(
        steps in prop::collection::vec((0..6, 0..PEOPLE.len(), 0..3), 0..12)
    ) {
        let frozen = Record::of(["11", PEOPLE[0], "Ann Lee 1@"].into_iter());
        let (mut record, mut rows) = (frozen.clone(), Vec::new());
        for (way, person, number) in steps {
            let name = if way == 0 { record.cell(NAME).to_owned() } else { PEOPLE[person].into() };
            let email = if number == 0 { String::new() } else { format!("{name} {number}@") };
            let (given, before) = (row(&name, &email), record.cells.clone());
            // An officer who settles a conflict by another person's row has chosen that mailbox.
            if way == 3 && record.objection().is_some() && name != record.cell(NAME) {
                continue;
            }
            rows.push(before);
            match way {
                0 => amend(&mut record, &email),
                1 => record.amend(&columns(), &vec![(NAME, name.clone())], EDIT),
                2 => record.follow_list(&columns(), &given, EDIT),
                3 => record.take_row(&columns(), &given, EDIT),
                4 => _ = record.mend(&columns(), &given, EDIT),
                _ => {
                    if record.admit(&columns(), &given, EDIT) {
                        rows.clear();
                    }
                    let goes_to = mailbox(&record).unwrap_or_default();
                    prop_assert!(goes_to.is_empty() || goes_to.starts_with(&name), "{goes_to}");
                }
            }
            let known = record.other_rows(&columns(), Some(frozen.clone()));
            for row in rows.iter().filter(|row| **row != record.cells) {
                prop_assert!(known.iter().any(|it| it.cells == *row), "{row:?} is forgotten");
            }
            if way == 5 && record.objection().is_some() {
                record.amend(&columns(), &row(&name, ""), EDIT);
                record.admit(&columns(), &row(&name, ""), EDIT);
                rows.clear();
            }
        }
    }

    #[test]
    fn copies_that_amend_and_merge_in_any_order_lose_no_amendment(
        steps in prop::collection::vec((0..3_usize, 0..3_usize, 0..STREETS.len()), 0..16)
    ) {
        let heard = BTreeMap::from([(0, ("3 High St", Vec::new()))]);
        let mut copies = vec![Copy { record: listed("ann@"), edits: HashSet::new(), heard }; 3];
        let mut has_forked = false;
        for ((own, other, value), step) in steps.into_iter().zip(1..) {
            let (edit, theirs) = (Edit(step as i64), copies[other].clone());
            let copy = &mut copies[own];
            if own == other {
                copy.record.amend(&columns(), &vec![(STREET, STREETS[value].into())], edit);
                copy.heard.insert(step, (STREETS[value], copy.heard.keys().copied().collect()));
                prop_assert!(copy.record.objection().is_none());
            } else {
                let knowledge =
                    Knowledge { own: copy.edits.clone(), theirs: theirs.edits.clone(), has_one_origin: true };
                copy.record.merge((&columns(), &knowledge), &theirs.record, (&[STREET, TOWN], |_| false), edit);
                copy.edits.extend(theirs.edits);
                copy.heard.extend(theirs.heard);
            }
            copy.edits.insert(edit);
            let latest = copy.latest();
            has_forked |= latest.len() > 1;
            match copy.record.objection() {
                None => prop_assert!(latest.contains(copy.record.cell(STREET)), "{latest:?}"),
                Some(_) => prop_assert!(has_forked || copy.heard.len() > 2),
            }
            prop_assert!(latest.len() == 1 || copy.record.objection().is_some(), "{latest:?}");
        }
    }
}
